//! Pays back the payments that a pacs.004 names.

use zledger_iso20022::{PaymentReturn, RoutingContext, report_returns};
use zledger_types::{BankId, CredentialId, LinkMode, Principal};

use super::{
    Answer,
    payments::{create_unclear_schedule_error, read_times},
    queries::{list_ids, read_received_records},
};
use crate::{Backend, error::Result, service::Service};

pub(super) async fn return_payments<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    returns: Vec<PaymentReturn>,
) -> Result<Answer> {
    let (ids, item_count) =
        (list_ids(returns.iter().map(|payment_return| &payment_return.query)), returns.len());
    let links = service.backend.get_status().links;
    let has_delayed_link = links.iter().any(|link| link.state.mode != LinkMode::Connected);
    let received = read_received_records(service, bank, ids).await?;
    let settings = service.backend.read_settings().await?;
    let times_ms = match returns.iter().any(PaymentReturn::has_schedule) {
        true => read_times(&*service.backend).await?,
        false => [settings.time_ms; 2],
    };
    let validator = service.create_validator(Principal::Bank(bank));
    let create_requests = move || {
        let (genesis, version) = (&*validator.genesis, settings.administration.protocol_version);
        let directory = &settings.administration.get_directory(genesis);
        let context = RoutingContext { genesis, directory, version, time_ms: times_ms[0] };
        let (mut requests, mut unrecorded_statuses) = (Vec::new(), Vec::new());
        for item in &returns {
            let records = received.list_records(&item.query);
            let original = item.select_original(records, bank, context, has_delayed_link);
            if let Ok(record) = original {
                let (region, id) = (record.transfer.credit_account.region(), record.transfer.id);
                validator.check_region(region, "OrgnlClrSysRef", &id.to_string())?;
                if !item.has_same_schedule_at(times_ms) {
                    return Err(create_unclear_schedule_error(&id.to_string()));
                }
            }
            let request = original.and_then(|original| item.create_request(original, context));
            unrecorded_statuses.push(request.map(|request| requests.push(request)).err());
        }
        Ok((returns, requests, unrecorded_statuses))
    };
    let (returns, requests, statuses) = service.run_job(item_count, create_requests).await?;
    let (results, receipts) = service.record_returns(credential, bank, requests).await?;
    let mut results = results.into_iter();
    let results = (statuses.into_iter())
        .filter_map(move |status| status.map(Err).or_else(|| results.next().map(Ok)));
    let create_reports = move || Ok((report_returns(returns.into_iter().zip(results)), receipts));
    service.run_job(item_count, create_reports).await
}
