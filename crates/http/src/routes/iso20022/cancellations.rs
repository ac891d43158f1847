//! Cancels the payments that a camt.056 names.

use zledger_iso20022::{Cancellation, CancellationReport, CancellationStatus, QueryContext};
use zledger_types::service::{ReceiptMode, RequestResult};
use zledger_types::{BankId, CredentialId, Receipt};

use super::queries::{list_records, read_sent_records};
use crate::{Backend, error::Result, service::Service};

/// Returns the report of each transaction, and the receipts of the accepted ones.
pub(super) async fn cancel_payments<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    cancellations: Vec<Cancellation>,
) -> Result<(Vec<CancellationReport>, Vec<Receipt>)> {
    // This read makes the lookup linearizable.
    let directory = service.read_directory().await?;
    let (cancellations, sent) =
        read_sent_records(service, bank, cancellations, |cancellation| &cancellation.query).await?;
    let (genesis, item_count) = (service.renderer.genesis.clone(), cancellations.len());
    let region = service.region;
    let create_report = move |mut cancellation: Cancellation| {
        let mut records = list_records(&sent, &mut cancellation.query);
        // The id alone selects the transfer to cancel, among those that this region has sent.
        records.retain(|record| record.transfer.debit_account.region() == region);
        let context = QueryContext { genesis: &genesis, directory: &directory, bank };
        cancellation.create_report(&records, context)
    };
    let create_reports = move || Ok(Vec::from_iter(cancellations.into_iter().map(create_report)));
    let mut reports = service.run_job(item_count, create_reports).await?;
    let ids: Vec<_> = reports.iter().filter_map(|report| report.transfer_id).collect();
    if ids.is_empty() {
        return Ok((reports, Vec::new()));
    }
    let acknowledgement =
        service.backend.cancel_transfers(credential, bank, ids, ReceiptMode::Shared).await?;
    let found = reports.iter_mut().filter(|report| report.transfer_id.is_some());
    for (report, result) in found.zip(acknowledgement.results) {
        report.status = match result {
            RequestResult::Recorded { status, position, .. } => {
                CancellationStatus::Accepted(status, position)
            }
            RequestResult::TooLate(status) => CancellationStatus::TooLate(status),
            RequestResult::HeadUnconfirmed => CancellationStatus::HeadUnconfirmed,
            RequestResult::NotFound | RequestResult::Conflict => CancellationStatus::NotFound,
        };
    }
    Ok((reports, acknowledgement.receipts))
}
