//! The report of each bank's outgoing transfers.

use std::io;

use zledger_types::{BankId, BankReport, ServiceError, get_unix_ms};

use super::Service;
use crate::Ports;
use crate::history::{History, HistoryReader, Side};

impl<P: Ports> Service<P> {
    /// Reads, linearizably, the cross-region transfers from this region of `bank`, or of all banks.
    pub async fn read_bank_report(&self, bank: Option<BankId>) -> Result<BankReport, ServiceError> {
        let history = &self.context.history;
        let draft = self
            .read_state(self.get_deadline_us(), move |ledger| ledger.draft_bank_report(bank))
            .await?;
        let resolved_count = draft.count_resolved_holds();
        let complete_report = || read_hold_times(history, draft.complete(&history.files)?);
        self.ports.run_blocking(complete_report).map_err(|error| {
            let view = history.get_view();
            // A snapshot discards resolved parcels, so the error need not mean damage.
            if view.peers.iter().map(|peer| peer.resolved_count).sum::<u64>() > resolved_count {
                return ServiceError::Unavailable(format!("cannot read the oldest holds: {error}"));
            }
            self.create_storage_error(error)
        })
    }
}

/// Gives each oldest hold the time of its block. A parcel has that of a hold from before protocol
/// version 3 only if the hold is its first.
fn read_hold_times(history: &History, mut report: BankReport) -> io::Result<BankReport> {
    let mut reader = HistoryReader::new(history);
    let mut holds = Vec::from_iter(report.rows.iter_mut().filter_map(|it| it.oldest_hold.as_mut()));
    // The reader keeps the last few blocks.
    holds.sort_by_key(|hold| hold.time_ms);
    for hold in holds {
        let key = hold.transfer.get_key();
        if let Some((position, _)) = reader.find_first_event(Side::Source, None, key)? {
            hold.time_ms = get_unix_ms(reader.read_block(position)?.record.header.time_ms);
        }
    }
    Ok(report)
}
