//! Submits the payments of a pacs.008 or pacs.009 like a batch of JSON transfers.

use zledger_api::ProblemCode;
use zledger_iso20022::{
    IdentityContext, Instruction, Payment, Route, Router, RoutingContext, apply_remote_lookup,
    create_lookup, list_previous_release_keys, needs_remote_lookup, resolve_payments,
};
use zledger_types::service::{
    Acknowledgement, ClockStatus, RegionSettings, RequestResult, ServiceError, TimeSource,
    TransferRecord,
};
use zledger_types::{
    BankId, CredentialId, MAX_BATCH_DETAILS_BYTES, PaymentKey, Precondition, Principal,
    ProtocolVersion, Receipt, RemoteLookup, Request, TimeBounds, Transfer, get_unix_ms,
};

use super::Answer;
use crate::{
    Backend,
    error::{Error, Result},
    service::{Service, exempt_new_writes},
    validate::generate_salt,
};

/// How often a message is resolved while concurrent messages record payments with its keys.
const MAX_ATTEMPT_COUNT: usize = 16;

pub(super) async fn settle_payments<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    mut payments: Vec<Payment>,
) -> Result<Answer> {
    let (item_count, mut attempt_count) = (payments.len(), 0);
    let (routes, (records, receipts)) = loop {
        let (precondition, routes, transfers);
        let settings = service.backend.read_settings().await?;
        (payments, precondition) = find_resends(service, bank, &settings, payments).await?;
        let routed = route_payments(service, bank, settings, payments).await?;
        (payments, routes, transfers) = create_transfers(service, routed).await?;
        attempt_count += 1;
        match record_transfers(service, credential, bank, transfers, precondition).await {
            Err(ServiceError::PreconditionFailed(_)) if attempt_count < MAX_ATTEMPT_COUNT => {}
            result => break (routes, result?),
        }
    };
    let create_reports = move || {
        let (mut routes, mut records) = (routes.iter(), records.into_iter());
        let create_report = |payment: Payment| {
            let instruction = payment.instruction.as_ref().ok();
            let route = instruction.and_then(|it| routes.next().filter(|_| it.is_recorded()));
            let record = route.and_then(|_| records.next()?);
            payment.create_report(route, record)
        };
        Ok((payments.into_iter().map(create_report).collect(), receipts))
    };
    service.run_job(item_count, create_reports).await
}

/// Compares `payments` with the history, which is current as of the read of `settings`. The result
/// is valid while the returned precondition holds.
async fn find_resends<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    settings: &RegionSettings,
    payments: Vec<Payment>,
) -> Result<(Vec<Payment>, Precondition)> {
    let (administration, genesis) = (&settings.administration, &service.renderer.genesis);
    let home_region = administration.get_directory(genesis).get_home_region(bank);
    let context = IdentityContext {
        region: service.region,
        is_home_region: home_region == Some(service.region),
        debit_scope: administration.get_debit_scope(genesis, bank),
        has_recorded_scope: administration.debit_scopes.contains_key(&bank),
        version: administration.protocol_version,
        initial_version: genesis.protocol_version(),
    };
    let item_count = payments.len();
    let (lookup, mut payments) =
        service.run_job(item_count, move || Ok((create_lookup(&payments), payments))).await?;
    let mut keys = Vec::from_iter(lookup.keys.keys().copied().chain([PaymentKey::VERSION_MARKER]));
    let records = service.backend.find_payments(bank, lookup.clone()).await?;
    let (job_genesis, job_administration, time_ms) =
        (genesis.clone(), administration.clone(), settings.time_ms);
    let resolve = move || {
        let (genesis, directory) = (&*job_genesis, &job_administration.get_directory(&job_genesis));
        if let Some(router) = Router::new(RoutingContext { genesis, directory, time_ms }, bank) {
            router.set_payee_banks(&mut payments);
        }
        resolve_payments(&mut payments, &records, context);
        Ok((payments, records))
    };
    let (mut payments, records) = service.run_job(item_count, resolve).await?;
    let (mut remote_transfers, mut claim) = (None, None);
    if needs_remote_lookup(&payments, context) {
        let is_flagged = list_instructions(&payments).any(Instruction::is_flagged);
        let new = list_instructions(&payments).filter(|it| it.needs_new_record());
        let directory = &administration.get_directory(genesis);
        let router =
            Router::new(RoutingContext { genesis, directory, time_ms: settings.time_ms }, bank);
        let is_local = |it: &Instruction| {
            let route = router.as_ref().map(|router| router.route_payment(it));
            route.is_some_and(|route| route.debit_account().region() == service.region)
        };
        // A message for another region is refused, and a claim would keep that region from paying it.
        let new_ids = new.map(|it| is_local(it).then_some(it.id)).collect::<Option<_>>();
        let request = RemoteLookup { lookup, is_flagged, new_ids: new_ids.unwrap_or_default() };
        let result = match service.backend.find_remote_payments(bank, request).await {
            // The failure ends with a failover or with the link, so the client's retry gets an answer.
            Err(error) if !context.debit_scope.requires_remote_answer(is_flagged) => {
                return Err(error.into());
            }
            result => result,
        };
        claim = result.as_ref().ok().and_then(|found| found.claim);
        remote_transfers = Some(result.map(|found| found.transfers));
    }
    let create_precondition = move || {
        if let Some(transfers) = remote_transfers {
            apply_remote_lookup(&mut payments, &records, context, transfers);
        }
        if !list_instructions(&payments).any(Instruction::needs_new_record) {
            keys.clear();
            claim = None;
        } else if context.version < ProtocolVersion::V4 {
            keys.extend(list_instructions(&payments).flat_map(list_previous_release_keys));
        }
        let debit_scope = Some(context.debit_scope);
        Ok((
            payments,
            Precondition { height: records.height, keys: keys.into(), debit_scope, claim },
        ))
    };
    service.run_job(item_count, create_precondition).await
}

/// Adds one transfer for each of `payments` that is or will be recorded.
async fn create_transfers<B: Backend>(
    service: &Service<B>,
    (payments, routes): (Vec<Payment>, Vec<Route>),
) -> Result<(Vec<Payment>, Vec<Route>, Vec<Transfer>)> {
    let (item_count, accounts) =
        (payments.len(), routes.iter().map(Route::debit_account).collect());
    let accounts = service.backend.read_accounts(accounts).await?;
    let create = move || {
        let items = list_instructions(&payments).zip(&routes).zip(accounts);
        let transfers = (items.filter(|((it, _), _)| it.is_recorded()))
            .map(|((it, route), account)| route.create_transfer(it, account.is_some()))
            .collect();
        Ok((payments, routes, transfers))
    };
    service.run_job(item_count, create).await
}

/// Returns `payments` with one route for each valid one.
async fn route_payments<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    settings: RegionSettings,
    mut payments: Vec<Payment>,
) -> Result<(Vec<Payment>, Vec<Route>)> {
    let later_times_ms = [settings.time_ms, TimeBounds::UNKNOWN.latest_ms];
    if !list_instructions(&payments).all(|it| it.has_same_schedule_at(later_times_ms)) {
        service.backend.check_clock().await?;
    }
    let [time_ms, ledger_time_ms] =
        match list_instructions(&payments).any(Instruction::has_schedule) {
            true => read_times(&*service.backend).await?,
            false => [settings.time_ms; 2],
        };
    let (validator, item_count) = (service.create_validator(Principal::Bank(bank)), payments.len());
    let route = move || {
        let genesis = &*validator.genesis;
        let directory = &settings.administration.get_directory(genesis);
        let context = RoutingContext { genesis, directory, time_ms };
        let router = Router::new(context, bank).ok_or_else(|| {
            let detail = format!("this region's directory has no bank {bank}");
            Error::new(ProblemCode::Forbidden, detail)
        })?;
        let has_details = settings.administration.protocol_version >= ProtocolVersion::V4;
        if has_details {
            check_details_bytes(&payments)?;
        }
        let route_payment = |instruction: &mut Instruction| {
            let mut route = router.route_payment(instruction);
            let id = instruction.end_to_end_id();
            validator.check_region(route.debit_account().region(), "EndToEndId", id)?;
            // The result is final, so one machine's clock must not decide it.
            if !instruction.has_same_schedule_at([time_ms, ledger_time_ms]) {
                return Err(create_unclear_schedule_error(id));
            }
            if has_details {
                route.add_details(instruction, generate_salt());
            }
            Ok(route)
        };
        let instructions = payments.iter_mut().flat_map(|payment| &mut payment.instruction);
        let routes = instructions.map(route_payment).collect::<Result<_>>()?;
        Ok((payments, routes))
    };
    service.run_job(item_count, route).await
}

/// Each payment repeats the group header, so the details can be larger than the message.
fn check_details_bytes(payments: &[Payment]) -> Result<()> {
    let byte_count: usize =
        list_instructions(payments).map(Instruction::count_new_details_bytes).sum();
    if byte_count <= MAX_BATCH_DETAILS_BYTES {
        return Ok(());
    }
    let detail = format!(
        "with a group header each, the new payments have {byte_count} bytes, and the limit is \
         {MAX_BATCH_DETAILS_BYTES}; nothing was submitted, so split the message"
    );
    Err(Error::new(ProblemCode::TooLarge, detail))
}

pub(super) fn create_unclear_schedule_error(id: &str) -> Error {
    Error::from(ServiceError::Unavailable(format!(
        "a date or time of payment {id:?} lies between the region's clocks and the ledger's time; \
         nothing was submitted, so resend the message"
    )))
}

/// Returns the region's Unix time, and a second one that the result of a payment must agree with.
pub(super) async fn read_times(backend: &impl Backend) -> Result<[u64; 2]> {
    let ClockStatus { unix_ms, source, ledger_lead_ms, bounds, .. } = backend.get_status().clock;
    if bounds.is_none() && matches!(source, TimeSource::Majority | TimeSource::OtherRegions) {
        return Ok([unix_ms, unix_ms + ledger_lead_ms]);
    }
    let ledger_time_ms = get_unix_ms(backend.read_certified_head().await?.head.time_ms);
    let Some(TimeBounds { earliest_ms, latest_ms }) = bounds else {
        return Ok([unix_ms, ledger_time_ms]);
    };
    Ok([if earliest_ms == 0 { ledger_time_ms } else { earliest_ms }, latest_ms.max(ledger_time_ms)])
}

fn list_instructions(payments: &[Payment]) -> impl Iterator<Item = &Instruction> {
    payments.iter().filter_map(|payment| payment.instruction.as_ref().ok())
}

/// Submits `transfers`, and returns the record under each id, unless that is another type of
/// request. A concurrent copy of a payment can be another transfer and so a conflict; that one is
/// then returned, and its digest decides.
async fn record_transfers<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    transfers: Vec<Transfer>,
    precondition: Precondition,
) -> std::result::Result<(Vec<Option<TransferRecord>>, Vec<Receipt>), ServiceError> {
    if transfers.is_empty() {
        return Ok(Default::default());
    }
    let requests = transfers.iter().cloned().map(Request::Transfer).collect();
    let submission = service.backend.submit_conditionally(credential, requests, precondition);
    let Acknowledgement { results, mut receipts, .. } =
        submission.await.inspect(exempt_new_writes)?;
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
