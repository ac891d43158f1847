//! `zledger events`.

use std::{fmt::Write, time::Duration};

use anyhow::Result;
use clap::Args;
use zledger_client::{
    FeedQuery, Pager,
    api::{FeedEvent, MAX_PAGE_ITEMS},
};

use super::{Options, output::write_output, run_to_completion};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Arguments {
    /// The bank whose accounts the events are about
    bank: u16,
    /// The region of the accounts [default: the bank's own]
    #[arg(long)]
    region: Option<String>,
    /// Start after the event that has this cursor [default: at the first event]
    #[arg(long)]
    cursor: Option<String>,
    /// Keep waiting for new events
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    options: Options,
}

/// Prints one event on each line, also with `--json`.
pub fn run(Arguments { bank, region, cursor, follow, options }: Arguments) -> Result<()> {
    run_to_completion(async {
        let (client, region) = options.open_sender_route(Some(bank), region).await?;
        let mut query = FeedQuery { cursor, bank: Some(bank), limit: Some(MAX_PAGE_ITEMS) };
        let mut pager = Pager::new(&client, &region);
        loop {
            let page = pager.get_events(&query).await?;
            let mut text = String::new();
            for event in &page.events {
                let line =
                    if options.json { serde_json::to_string(event)? } else { format_event(event) };
                writeln!(text, "{line}")?;
            }
            if write_output(text.as_bytes())?.is_break() || !(page.has_more || follow) {
                return Ok(());
            }
            if !page.has_more {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            query.cursor = Some(page.next_cursor);
        }
    })
}

fn format_event(event: &FeedEvent) -> String {
    let FeedEvent { cursor, time, kind, id, account, .. } = event;
    let money = event.amount.as_ref().zip(event.currency.as_ref());
    let details = [
        money.map(|(amount, currency)| format!("  {amount} {currency}")),
        event.counterparty.as_ref().map(|counterparty| format!("  {counterparty}")),
        event.reason.map(|reason| format!("  {reason}")),
        event.reference.as_ref().map(|reference| format!("  {reference:?}")),
    ];
    let details: String = details.into_iter().flatten().collect();
    format!("{cursor}  {time:.3}  {:10}  {id}  {account}{details}", kind.to_string())
}
