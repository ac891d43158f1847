//! The report of each bank's outgoing transfers.

use zledger_types::{BankId, BankReport, ServiceError};

use super::Service;
use crate::Ports;

impl<P: Ports> Service<P> {
    /// Reads, linearizably, the cross-region transfers from this region of `bank`, or of all banks.
    pub async fn read_bank_report(&self, bank: Option<BankId>) -> Result<BankReport, ServiceError> {
        let history = &self.context.history;
        let draft = self
            .read_state(self.get_deadline_us(), move |ledger| ledger.draft_bank_report(bank))
            .await?;
        let resolved_count = draft.count_resolved_holds();
        self.ports.run_blocking(|| draft.complete(&history.files)).map_err(|error| {
            let view = history.get_view();
            // A snapshot discards resolved parcels, so the error need not mean damage.
            if view.peers.iter().map(|peer| peer.resolved_count).sum::<u64>() > resolved_count {
                return ServiceError::Unavailable(format!("cannot read the oldest holds: {error}"));
            }
            self.create_storage_error(error)
        })
    }
}
