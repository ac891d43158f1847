//! The checks of a bank's limits by the replica that receives a write.

use std::collections::BTreeSet;

use zledger_types::{BankId, LimitRefusal, MemoryStatus, Request, ServiceError};

use super::Service;
use crate::Ports;
use crate::limiter::count_openings;

impl<P: Ports> Service<P> {
    /// Tells the replica how much memory is left. Until the first call, memory limits no bank.
    pub fn record_memory(&self, memory: MemoryStatus) {
        self.context.limiter.record_memory(memory);
    }

    /// Refuses `bank`'s unrecorded `requests` at a limit, before they cost the leader anything.
    pub(super) async fn check_limits(
        &self,
        bank: BankId,
        requests: &[Request],
    ) -> Result<(), ServiceError> {
        let limiter = &self.context.limiter;
        limiter.check_requests(requests, self.ports.now()).map_err(|it| self.report_refusal(it))?;
        if limiter.check_accounts(bank, count_openings(requests)).is_ok() {
            return Ok(());
        }
        let ids = requests.iter().filter_map(|request| match *request {
            Request::OpenAccount(id, _) => Some(id),
            _ => None,
        });
        let accounts = self.read_accounts(BTreeSet::from_iter(ids).into_iter().collect()).await?;
        let new_count = accounts.iter().filter(|account| account.is_none()).count();
        limiter.check_accounts(bank, new_count as u64).map_err(|it| self.report_refusal(it))
    }

    pub(super) fn report_refusal(&self, refusal: LimitRefusal) -> ServiceError {
        self.context.limiter.record_refusal(refusal.limit);
        ServiceError::Limited(refusal)
    }
}
