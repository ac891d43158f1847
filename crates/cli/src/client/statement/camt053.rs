//! What a camt.053 needs besides the JSON pages of its statement.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use zledger_client::api::{AccountId, EntryKind, StatementEntry};
use zledger_client::{Client, Origin, StatementQuery};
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
    let clock =
        clock.context("the replica reports no clock; upgrade it to release 0.3 or later")?;
    let (time, lead_ms) = (clock.time, clock.ledger_lead_ms);
    let now =
        Timestamp::from_millisecond(time.as_millisecond().saturating_add_unsigned(lead_ms + 1))?;
    if let Some(from) = from.filter(|&from| from > now) {
        bail!(
            "the period begins at {from}, after the ledger's time {now}, so a camt.053 has no \
             opening balance yet; check --date and --time-zone"
        );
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
        let transfers = client.lookup_transfers(account.get_region(), &ids, origin).await?;
        for (entry, transfer) in entries.into_iter().zip(transfers) {
            entry.iso20022 = transfer.and_then(|transfer| transfer.iso20022);
        }
    }
    Ok(())
}

fn parse_summary(entry: &StatementEntry) -> Option<PaymentDetails> {
    PaymentDetails::parse_summary(entry.id.into(), entry.reference.as_deref()?)
}
