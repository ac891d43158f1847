//! The time at which this region settled each payment of a pacs.002.

use std::collections::HashMap;

use jiff::Timestamp;
use zledger_iso20022::TransactionReport;
use zledger_types::service::{ServiceError, Status, TransferRecord};
use zledger_types::{BankId, Position};

use crate::{Backend, render::convert_time, service::Service};

/// Returns the time of each settled record of `reports`, by its position. A payment to another
/// region settles here when its hold is released, and any other with its first event.
pub(super) async fn read_settlement_times<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    reports: &[TransactionReport],
) -> Result<HashMap<Position, Timestamp>, ServiceError> {
    let records = reports.iter().filter_map(|report| report.record.as_ref());
    let (credits, holds): (Vec<&TransferRecord>, _) = (records
        .filter(|record| record.status == Status::Settled))
    .partition(|record| record.transfer.credit_account.region() == service.region);
    let mut times = HashMap::from_iter(
        credits.iter().map(|credit| (credit.position, convert_time(credit.time_ms))),
    );
    if !holds.is_empty() {
        let mut positions = Vec::from_iter(holds.iter().map(|record| record.position));
        positions.sort_unstable();
        // The message's other payments can be recorded by now.
        let release_times = (service.backend.read_release_times(bank, positions.clone()).await)
            .map_err(|error| ServiceError::UnknownOutcome(error.to_string()))?;
        let pairs = positions.into_iter().zip(release_times);
        times.extend(
            pairs.filter_map(|(position, time_ms)| Some((position, convert_time(time_ms?)))),
        );
    }
    Ok(times)
}
