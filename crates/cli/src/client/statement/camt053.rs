//! What a camt.053 needs besides the JSON pages of its statement.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use jiff::Timestamp;
use zledger_client::api::{AccountId, EntryKind, Problem, StatementEntry, Transfer};
use zledger_client::{Client, Error, Origin, StatementQuery};
use zledger_iso20022::convert_payment;
use zledger_types::PaymentDetails;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns `None` if the period is closed. Otherwise returns the current ledger time, once no
/// further entry can be booked before it.
pub async fn find_interim_end(
    client: &Client,
    account: &AccountId,
    (from, to): (Option<Timestamp>, Option<Timestamp>),
    timeout_seconds: u32,
) -> Result<Option<Timestamp>> {
    let is_closed_at = async |to| {
        let query = StatementQuery { from, to, limit: Some(1), ..StatementQuery::default() };
        client.get_account_statement(account, &query).await.map(|page| page.summary.is_closed)
    };
    if is_closed_at(to).await? {
        return Ok(None);
    }
    let clock = client.get_current_status(account.get_region()).await?.clock;
    // Release 0.1 does not report its clock.
    let (time, lead_ms) = clock.map_or((Timestamp::now(), 0), |it| (it.time, it.ledger_lead_ms));
    let now =
        Timestamp::from_millisecond(time.as_millisecond().saturating_add_unsigned(lead_ms + 1))?;
    if from > Some(now) {
        return Ok(from);
    }
    let (start, end) = (Instant::now(), to.map_or(now, |to| to.min(now)));
    while !is_closed_at(Some(end)).await? {
        ensure!(
            start.elapsed().as_secs() < timeout_seconds.into(),
            "ledger time has not passed {end}, so an interim camt.053 has no exact end; give an \
             earlier --to, or use another format"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(Some(end))
}

/// Adds the ids of the payments of protocol version 1, which a JSON statement omits. Only their
/// transfers tell them from a sender's text of the same form.
pub async fn add_summarized_payments(
    client: &Client,
    account: &AccountId,
    entries: &mut [StatementEntry],
) -> Result<()> {
    let mut by_payer = BTreeMap::<_, Vec<_>>::new();
    for entry in entries.iter_mut().filter(|entry| entry.iso20022.is_none()) {
        if parse_summary(entry).is_some() {
            let payer = entry.counterparty.as_ref().filter(|_| entry.kind == EntryKind::Credit);
            let payer = payer.unwrap_or(account);
            let bank: Option<u16> = payer.split(':').nth(1).and_then(|bank| bank.parse().ok());
            by_payer.entry((payer.get_region().to_owned(), bank)).or_default().push(entry);
        }
    }
    for ((region, bank), entries) in by_payer {
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
        let origin = Origin { bank, source_region: Some(&region) };
        set_payments(entries, client.lookup_transfers(account.get_region(), &ids, origin).await)?;
    }
    Ok(())
}

fn set_payments(
    entries: Vec<&mut StatementEntry>,
    lookup_result: Result<Vec<Option<Transfer>>, Error>,
) -> Result<()> {
    match lookup_result {
        // Release 0.1 refuses the parameter. It runs only protocol version 1, in which every summary
        // is a payment's.
        Err(error) if error.get_problem().is_some_and(is_source_region_unknown) => {
            for entry in entries {
                entry.iso20022 = parse_summary(entry).map(|it| convert_payment(Cow::Owned(it)));
            }
        }
        result => {
            for (entry, transfer) in entries.into_iter().zip(result?) {
                entry.iso20022 = transfer.and_then(|transfer| transfer.iso20022);
            }
        }
    }
    Ok(())
}

fn parse_summary(entry: &StatementEntry) -> Option<PaymentDetails> {
    PaymentDetails::parse_summary(entry.id.into(), entry.reference.as_deref()?)
}

fn is_source_region_unknown(problem: &Problem) -> bool {
    problem.field.as_deref() == Some("source_region") && problem.detail.contains("unknown field")
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use zledger_client::api::ProblemCode;

    use super::*;

    #[test]
    fn summary_is_a_payment_if_a_replica_of_release_0_1_refuses_the_lookup() {
        let id = "0f8fad5b-d9cb-469f-a165-70867728950e";
        let mut entry: StatementEntry = serde_json::from_value(json!({
            "number": 1, "kind": "debit", "direction": "debit", "time": "2026-03-02T12:00:00Z",
            "position": {"region": "sg", "height": 1, "index": 0}, "id": id,
            "amount": "1.00", "balance": "1.00",
            "reference": format!("E-1 [pacs.008 digest=084e4a751f1abe8f uetr={id}]"),
        }))
        .unwrap();
        let create_refusal = |detail: &str| {
            let problem = Problem::new(ProblemCode::InvalidRequest, detail);
            Err(Error::Refused(problem.with_field("source_region").into()))
        };
        assert!(set_payments(vec![&mut entry], create_refusal("unknown region")).is_err());
        set_payments(vec![&mut entry], create_refusal("unknown field `source_region`")).unwrap();
        assert_eq!(entry.iso20022.unwrap().end_to_end_id.as_deref(), Some("E-1"));
    }
}
