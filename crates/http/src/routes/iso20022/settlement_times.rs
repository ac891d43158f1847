//! The time at which each payment of a pacs.002 was credited, which is the same for both banks.

use std::collections::HashMap;

use jiff::Timestamp;
use zledger_iso20022::TransactionReport;
use zledger_types::service::{Status, TransferRecord};
use zledger_types::{BankId, Position};

use crate::{Backend, render::convert_time, service::Service};

/// Returns the time of each settled record of `reports`, by its position. Only the destination knows
/// that of a payment to another region, which has none unless that region answers.
pub(super) async fn read_settlement_times<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    reports: &[TransactionReport],
) -> HashMap<Position, Timestamp> {
    let records = reports.iter().filter_map(|report| report.record.as_ref());
    let (credits, holds): (Vec<&TransferRecord>, _) = (records
        .filter(|record| record.status == Status::Settled))
    .partition(|record| record.transfer.credit_account.region() == service.region);
    let transfers = holds.iter().map(|it| (it.transfer.credit_account.region(), it.transfer.id));
    let credit_times_ms = service.backend.read_credit_times(bank, transfers.collect()).await;
    let remote_times = holds.iter().filter_map(|hold| {
        let time = convert_time(*credit_times_ms.get(&hold.transfer.id)?);
        // The regions' clocks can differ, and a verifier refuses a time before the hold's.
        (time >= convert_time(hold.time_ms)).then_some((hold.position, time))
    });
    let local_times = credits.iter().map(|credit| (credit.position, convert_time(credit.time_ms)));
    local_times.chain(remote_times).collect()
}
