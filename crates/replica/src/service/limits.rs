//! The checks of a bank's limits by the replica that receives a write.

use std::collections::BTreeSet;

use zledger_types::service::{LimitRefusal, MemoryStatus, ServiceError};
use zledger_types::{BankId, Request};

use super::Service;
use crate::Ports;
use crate::limiter::count_openings;

impl<P: Ports> Service<P> {
    /// Tells the replica how much memory is left. Until the first call, memory limits no bank.
    pub fn record_memory(&self, memory: MemoryStatus) {
        self.context.limiter.record_memory(memory);
    }

    /// Returns the limit that refuses `bank`'s unrecorded `requests`, before they reach the leader.
    pub(super) async fn find_limit_refusal(
        &self,
        bank: BankId,
        requests: &[Request],
    ) -> Result<Option<LimitRefusal>, ServiceError> {
        let limiter = &self.context.limiter;
        if let Err(refusal) = limiter.check_requests(requests, self.ports.now()) {
            return Ok(Some(refusal));
        }
        if limiter.check_accounts(bank, count_openings(requests)).is_ok() {
            return Ok(None);
        }
        let ids = requests.iter().filter_map(|request| match *request {
            Request::OpenAccount(id, _) => Some(id),
            _ => None,
        });
        let accounts = self.read_accounts(BTreeSet::from_iter(ids).into_iter().collect()).await?;
        let new_count = accounts.iter().filter(|account| account.is_none()).count();
        Ok(limiter.check_accounts(bank, new_count as u64).err())
    }

    pub(super) fn create_limit_error(&self, refusal: LimitRefusal) -> ServiceError {
        self.context.limiter.record_refusal(refusal.limit);
        ServiceError::Limited(refusal)
    }
}
