//! Pays back the payments that a pacs.004 names.

use std::collections::BTreeSet;

use zledger_iso20022::{PaymentReturn, PaymentStatus, RoutingContext, report_returns};
use zledger_types::service::{ReturnCursor, TransferRecord};
use zledger_types::{BankId, CredentialId, Principal, TimeBounds};

use super::{
    Answer,
    payments::{create_unclear_schedule_error, read_times},
    queries::{create_lookup, list_records, read_received_records, read_sent_records},
};
use crate::{Backend, error::Result, service::Service};

/// One message searches the returns of at most this many payments for its resends.
const MAX_CANDIDATE_COUNT: usize = 256;

/// The payment that a return names, or else why it names none.
struct Selection {
    original: std::result::Result<TransferRecord, PaymentStatus>,
    /// Without an `original`, the received payments that have the return's ids.
    candidates: Vec<ReturnCursor>,
}

impl Selection {
    /// Takes at most `remaining_count` of `cursors`. If it omits one, a pending status says so.
    fn new(
        mut original: std::result::Result<TransferRecord, PaymentStatus>,
        mut cursors: impl Iterator<Item = ReturnCursor>,
        remaining_count: &mut usize,
    ) -> Self {
        let candidates = Vec::from_iter(cursors.by_ref().take(*remaining_count));
        *remaining_count -= candidates.len();
        if let (Err(PaymentStatus::Unknown(reason)), Some(_)) = (&mut original, cursors.next()) {
            reason.detail = format!(
                "this return may already be recorded: the search stopped at the limit of \
                 {MAX_CANDIDATE_COUNT} payments per message; split the message, or give OrgnlUETR \
                 or OrgnlClrSysRef"
            );
        }
        Self { original, candidates }
    }
}

pub(super) async fn return_payments<B: Backend>(
    service: &Service<B>,
    credential: CredentialId,
    bank: BankId,
    returns: Vec<PaymentReturn>,
) -> Result<Answer> {
    let item_count = returns.len();
    // This read makes the lookups linearizable.
    let settings = service.backend.read_settings().await?;
    let directory = settings.administration.get_directory(&service.renderer.genesis);
    // The original can be a payment between two accounts of the bank.
    let (mut returns, sent) = read_sent_records(service, bank, returns, |item| &item.query).await?;
    let lookup = create_lookup(returns.iter().map(|item| &item.query));
    let received = read_received_records(service, bank, &directory, lookup).await?;
    let later_times_ms = [settings.time_ms, TimeBounds::UNKNOWN.latest_ms];
    if !returns.iter().all(|item| item.has_same_schedule_at(later_times_ms)) {
        service.backend.check_clock().await?;
    }
    let times_ms = match returns.iter().any(PaymentReturn::has_schedule) {
        true => read_times(&*service.backend).await?,
        false => [settings.time_ms; 2],
    };
    let validator = service.create_validator(Principal::Bank(bank));
    let (genesis, selection_directory) = (validator.genesis.clone(), directory.clone());
    let select_originals = move || {
        let (genesis, directory) = (&*genesis, &*selection_directory);
        let context = RoutingContext { genesis, directory, time_ms: times_ms[0] };
        let mut remaining_count = MAX_CANDIDATE_COUNT;
        let select_original = |item: &mut PaymentReturn| {
            let mut records = list_records(&received, &mut item.query);
            records.extend(list_records(&sent, &mut item.query));
            let original = item.select_original(records.clone(), bank, context).cloned();
            records.retain(|it| original.is_err() && it.transfer.credit_account.bank() == bank);
            let cursors = records.into_iter().filter_map(|it| ReturnCursor::new(it.clone()));
            Selection::new(original, cursors, &mut remaining_count)
        };
        let selections = Vec::from_iter(returns.iter_mut().map(select_original));
        Ok((returns, selections))
    };
    let (returns, mut selections) = service.run_job(item_count, select_originals).await?;
    select_originals_of_resends(service, bank, &returns, &mut selections).await?;
    let create_requests = move || {
        let context = RoutingContext {
            genesis: &validator.genesis,
            directory: &directory,
            time_ms: times_ms[0],
        };
        let (mut requests, mut unrecorded_statuses) = (Vec::new(), Vec::new());
        for (item, Selection { original, .. }) in returns.iter().zip(selections) {
            if let Ok(record) = &original {
                let (region, id) = (record.transfer.credit_account.region(), record.transfer.id);
                validator.check_region(region, "OrgnlClrSysRef", &id.to_string())?;
                if !item.has_same_schedule_at(times_ms) {
                    return Err(create_unclear_schedule_error(&id.to_string()));
                }
            }
            let request = original.and_then(|original| item.create_submission(&original, context));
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

/// A return's ids can become ambiguous after it is recorded. Its resend then still names the payment
/// among whose returns it is.
async fn select_originals_of_resends<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    returns: &[PaymentReturn],
    selections: &mut [Selection],
) -> Result<()> {
    let candidates = selections.iter().flat_map(|selection| &selection.candidates);
    let ids = BTreeSet::from_iter(candidates.flat_map(ReturnCursor::list_next_ids));
    let records = service.read_sent_transfers(bank, Vec::from_iter(ids)).await?;
    for (item, selection) in returns.iter().zip(selections) {
        let has_return = |cursor: &&ReturnCursor| {
            let mut recorded = cursor.list_next_ids().filter_map(|id| records.get(&id));
            recorded.any(|record| item.has_content_of(&record.transfer))
        };
        if let Some(cursor) = selection.candidates.iter().find(has_return) {
            selection.original = Ok(cursor.get_original().clone());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use zledger_iso20022::{ReasonCode, StatusReason};
    use zledger_types::service::Status;
    use zledger_types::{AccountId, Amount, Position, RegionId, Transfer, TransferId};

    use super::*;

    fn create_cursor() -> ReturnCursor {
        let create_account = |bank| AccountId::new(RegionId(0), BankId(bank), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([1; 16]),
            debit_account: create_account(1),
            credit_account: create_account(2),
            amount: Amount::new(100).unwrap(),
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        let (status, position) = (Status::Settled, Position { height: 1, index: 0 });
        ReturnCursor::new(TransferRecord { time_ms: 0, transfer, status, position }).unwrap()
    }

    #[test]
    fn return_with_unsearched_candidates_reports_that_it_may_be_recorded() {
        let mut remaining_count = 3;
        for (cursor_count, expected_count, is_truncated) in
            [(2, 2, false), (2, 1, true), (2, 0, true), (0, 0, false)]
        {
            let reason = StatusReason { code: ReasonCode::Narrative, detail: "ambiguous".into() };
            let cursors = (0..cursor_count).map(|_| create_cursor());
            let selection =
                Selection::new(Err(PaymentStatus::Unknown(reason)), cursors, &mut remaining_count);
            assert_eq!(selection.candidates.len(), expected_count);
            let Err(PaymentStatus::Unknown(reason)) = selection.original else {
                panic!("the status is not pending");
            };
            assert_eq!(reason.detail.contains("may already be recorded"), is_truncated, "{reason}");
        }
    }
}
