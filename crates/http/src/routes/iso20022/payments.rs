//! Submits the payments of a pacs.008 or pacs.009 like a batch of JSON transfers.

use std::collections::BTreeSet;

use zledger_api::ProblemCode;
use zledger_iso20022::{
    Instruction, Payment, Route, Router, RoutingContext, adopt_placeholder_record,
};
use zledger_types::service::{
    Acknowledgement, ClockStatus, ReceiptMode, RegionSettings, RequestResult, ServiceError,
    TimeSource, TransferRecord,
};
use zledger_types::{BankId, CredentialId, Principal, Receipt, Request, Transfer, get_unix_ms};

use super::{Answer, attempts::select_attempts};
use crate::{
    Backend,
    error::{Error, Result},
    service::Service,
};

pub(super) async fn settle_payments<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    mut payments: Vec<Payment>,
    attempt: u8,
) -> Result<Answer> {
    let item_count = payments.len();
    let ids = list_instructions(&payments).filter_map(Instruction::get_placeholder_id);
    let ids = Vec::from_iter(BTreeSet::from_iter(ids));
    for record in service.read_sent_transfers(bank, ids).await?.values() {
        adopt_placeholder_record(&mut payments, &record.transfer);
    }
    let ids = list_instructions(&payments).filter_map(Instruction::get_id_without_uetr).collect();
    let originals = service.read_sent_transfers(bank, ids).await?;
    for instruction in payments.iter_mut().filter_map(|payment| payment.instruction.as_mut().ok()) {
        if let Some(original) = instruction.get_id_without_uetr().and_then(|id| originals.get(&id))
        {
            instruction.reject_duplicate_of(original);
        }
    }
    let settings = service.backend.read_settings().await?;
    let readmissions = &settings.administration.readmissions;
    select_attempts(service, bank, &mut payments, attempt, readmissions).await?;
    let (payments, routes) = route_payments(service, bank, payments, settings).await?;
    let accounts = routes.iter().map(Route::debit_account).collect();
    let accounts = service.backend.read_accounts(accounts).await?;
    let create_transfers = move || {
        let items = list_instructions(&payments).zip(&routes).zip(accounts);
        let transfers = items.map(|((instruction, route), account)| {
            route.create_transfer(instruction, account.is_some())
        });
        let transfers = transfers.collect();
        Ok((payments, routes, transfers))
    };
    let (payments, routes, transfers) = service.run_job(item_count, create_transfers).await?;
    let (records, receipts) = record_transfers(service, credential, bank, transfers).await?;
    let mut outcomes = routes.into_iter().zip(records);
    let create_report = move |payment: Payment| {
        let outcome = payment.instruction.is_ok().then(|| outcomes.next()).flatten();
        payment.create_report(outcome)
    };
    let create_reports = move || Ok((payments.into_iter().map(create_report).collect(), receipts));
    service.run_job(item_count, create_reports).await
}

/// Returns `payments` with one route for each valid one.
async fn route_payments<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    payments: Vec<Payment>,
    settings: RegionSettings,
) -> Result<(Vec<Payment>, Vec<Route>)> {
    let [time_ms, ledger_time_ms] =
        match list_instructions(&payments).any(Instruction::has_schedule) {
            true => read_times(&*service.backend).await?,
            false => [settings.time_ms; 2],
        };
    let (validator, item_count) = (service.create_validator(Principal::Bank(bank)), payments.len());
    let route = move || {
        let (genesis, version) = (&*validator.genesis, settings.administration.protocol_version);
        let directory = &settings.administration.get_directory(genesis);
        let context = RoutingContext { genesis, directory, version, time_ms };
        let router = Router::new(context, bank).ok_or_else(|| {
            let detail = format!("this region's directory has no bank {bank}");
            Error::new(ProblemCode::Forbidden, detail)
        })?;
        let route_payment = |instruction: &Instruction| {
            let (route, id) = (router.route_payment(instruction), instruction.end_to_end_id());
            validator.check_region(route.debit_account().region(), "EndToEndId", id)?;
            // The result is final, so one machine's clock must not decide it.
            if !instruction.has_same_schedule_at([time_ms, ledger_time_ms]) {
                return Err(create_unclear_schedule_error(id));
            }
            Ok(route)
        };
        let routes = list_instructions(&payments).map(route_payment).collect::<Result<_>>()?;
        Ok((payments, routes))
    };
    service.run_job(item_count, route).await
}

pub(super) fn create_unclear_schedule_error(id: &str) -> Error {
    Error::from(ServiceError::Unavailable(format!(
        "a date or time of payment {id:?} lies between the region's clocks and the ledger's time; \
         nothing was submitted, so resend the message"
    )))
}

/// Returns the region's Unix time, and a second one that the result of a payment must agree with.
pub(super) async fn read_times(backend: &impl Backend) -> Result<[u64; 2]> {
    let ClockStatus { unix_ms, source, ledger_lead_ms, .. } = backend.get_status().clock;
    let ledger_time_ms = match source {
        TimeSource::Majority | TimeSource::OtherRegions => unix_ms + ledger_lead_ms,
        TimeSource::Minority | TimeSource::None => {
            get_unix_ms(backend.read_certified_head().await?.head.time_ms)
        }
    };
    Ok([unix_ms, ledger_time_ms])
}

fn list_instructions(payments: &[Payment]) -> impl Iterator<Item = &Instruction> {
    payments.iter().filter_map(|payment| payment.instruction.as_ref().ok())
}

/// Submits `transfers`, and returns the record under each id, unless that is another type of
/// request. After a change of the directory, the time or the protocol version, a resend is another
/// transfer and so a conflict; the original is then returned, and its digest decides.
async fn record_transfers<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    transfers: Vec<Transfer>,
) -> Result<(Vec<Option<TransferRecord>>, Vec<Receipt>)> {
    if transfers.is_empty() {
        return Ok(Default::default());
    }
    let requests = transfers.iter().cloned().map(Request::Transfer).collect();
    let Acknowledgement { results, mut receipts, .. } =
        service.submit_list(credential, requests, ReceiptMode::Shared).await?;
    let conflicts =
        transfers.iter().zip(&results).filter(|(_, result)| **result == RequestResult::Conflict);
    let conflict_ids = conflicts.map(|(transfer, _)| transfer.id).collect();
    let read_originals = async {
        let originals = service.read_sent_transfers(bank, conflict_ids).await?;
        let positions = originals.values().map(|record| record.position).collect();
        receipts.extend(service.backend.create_receipts(bank, positions).await?);
        Ok(originals)
    };
    // The other transfers of the message are recorded by now.
    let mut originals = (read_originals.await)
        .map_err(|error: ServiceError| ServiceError::UnknownOutcome(error.to_string()))?;
    let select_record = |(transfer, result): (Transfer, _)| match result {
        RequestResult::Recorded { status, position, receipt_index } => {
            let time_ms = receipts[receipt_index].header.time_ms;
            Some(TransferRecord { transfer, status, position, time_ms })
        }
        _ => originals.remove(&transfer.id),
    };
    Ok((transfers.into_iter().zip(results).map(select_record).collect(), receipts))
}
