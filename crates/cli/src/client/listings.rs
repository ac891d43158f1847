//! `zledger transfer list` and `holds`, `zledger account list` and `zledger audit-trail`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{
    AccountId, AuditRecord, Currency, HoldFilter, ListPage, ListedAccount, MAX_PAGE_ITEMS, Transfer,
};
use zledger_client::{Client, Error, ListQuery};

use super::output::{format_status, format_table, write_output};
use super::{Options, run_to_completion};

/// The arguments that all listings have.
#[derive(Args)]
struct Selection {
    /// List only what concerns this bank
    #[arg(long)]
    bank: Option<u16>,
    /// The region to ask [default: the account's, or else the bank's home region]
    #[arg(long)]
    region: Option<String>,
    /// The inclusive start, such as 2027-01-08T00:00:00+08:00
    #[arg(long, value_name = "TIME", value_parser = super::parse_time)]
    from: Option<Timestamp>,
    /// The exclusive end
    #[arg(long, value_name = "TIME", value_parser = super::parse_time)]
    to: Option<Timestamp>,
    /// Print one page of up to this many items, and its cursor on stderr [default: all pages]
    #[arg(long)]
    limit: Option<usize>,
    /// Continue after the page that printed this cursor
    #[arg(long)]
    cursor: Option<String>,
}

#[derive(Args)]
pub struct Search {
    /// List only what concerns this account
    #[arg(long)]
    account: Option<AccountId>,
    /// The whole reference, or a payment's EndToEndId, InstrId, TxId or UETR
    #[arg(long)]
    reference: Option<String>,
    #[command(flatten)]
    selection: Selection,
}

#[derive(Args)]
pub struct HoldArguments {
    /// The bank that sent the holds, or that they are for
    #[arg(long)]
    bank: u16,
    /// List only the holds to the bank, or only those from it
    #[arg(long, default_value = "all", value_parser = ["incoming", "outgoing", "all"])]
    direction: String,
    /// The source region to ask. It can be repeated [default: every region]
    #[arg(long = "region", value_name = "REGION")]
    regions: Vec<String>,
}

#[derive(Args)]
pub struct AccountArguments {
    /// List only the accounts in this currency
    #[arg(long)]
    currency: Option<Currency>,
    #[command(flatten)]
    selection: Selection,
}

#[derive(Args)]
pub struct AuditArguments {
    /// List only this kind [default: all that the credential may read]
    #[arg(long, value_parser = ["supply", "account_status", "directory", "administration"])]
    kind: Option<String>,
    #[command(flatten)]
    search: Search,
    #[command(flatten)]
    options: Options,
}

impl Search {
    async fn open_listing(self, options: &Options, credential: Option<&str>) -> Result<Listing> {
        let Self { account, reference, selection } = self;
        selection
            .open_listing(
                options,
                credential,
                ListQuery { account, reference, ..ListQuery::default() },
            )
            .await
    }
}

impl Selection {
    /// The default `credential` is that of the selected bank, or else the auditor's.
    async fn open_listing(
        self,
        options: &Options,
        credential: Option<&str>,
        query: ListQuery,
    ) -> Result<Listing> {
        let Self { bank, region, from, to, limit, cursor } = self;
        let owner = (bank.or_else(|| query.account.as_ref()?.split(':').nth(1)?.parse().ok()))
            .or_else(|| options.parse_credential_bank());
        let default = owner.map_or_else(|| "auditor".to_owned(), |bank| format!("bank-{bank}"));
        let session = options.open_session(credential.unwrap_or(&default))?;
        let region = match region.or_else(|| Some(query.account.as_ref()?.get_region().to_owned()))
        {
            Some(region) => region,
            None => session.find_home_region(owner.context("pass --region or --bank")?).await?,
        };
        let query = ListQuery { bank, from, to, limit, cursor, ..query };
        Ok(Listing { client: session.client, region, query, json: options.json })
    }
}

struct Listing {
    client: Client,
    region: String,
    query: ListQuery,
    json: bool,
}

impl Listing {
    /// Prints a table for each page, or one JSON document on each line.
    async fn print_pages<Item: Serialize, const N: usize>(
        self,
        read_page: impl AsyncFn(&Client, &str, &ListQuery) -> Result<ListPage<Item>, Error>,
        header: [&str; N],
        format_row: impl Fn(Item) -> [String; N],
    ) -> Result<()> {
        let Self { client, region, mut query, json } = self;
        let is_single_page = query.limit.is_some();
        query.limit.get_or_insert(MAX_PAGE_ITEMS);
        loop {
            let ListPage { items, next_cursor } = read_page(&client, &region, &query).await?;
            let text: String = match json {
                true => items
                    .iter()
                    .map(|item| Ok(serde_json::to_string(item)? + "\n"))
                    .collect::<Result<_>>()?,
                false => format_table(header, items.into_iter().map(&format_row)),
            };
            let is_read = write_output(text.as_bytes())?.is_continue();
            let Some(cursor) = next_cursor.filter(|_| is_read) else { return Ok(()) };
            if is_single_page {
                eprintln!("Continue with --cursor {cursor}");
                return Ok(());
            }
            query.cursor = Some(cursor);
        }
    }
}

pub(super) async fn print_transfers(options: &Options, search: Search) -> Result<()> {
    print_transfer_pages(search.open_listing(options, None).await?).await
}

/// Prints the holds of every region that answers, and then fails if another one did not.
pub(super) async fn print_holds(options: &Options, arguments: HoldArguments) -> Result<()> {
    let HoldArguments { bank, direction, regions } = arguments;
    let session = options.open_session(&format!("bank-{bank}"))?;
    let mut regions = BTreeSet::from_iter(regions);
    if regions.is_empty() {
        regions.extend(session.cluster.regions.keys().cloned());
    }
    let holds = Some(serde_json::from_value::<HoldFilter>(direction.into())?);
    // Concurrently, so that a region's timeout delays no other region's holds.
    let listings = regions.into_iter().map(async |region| {
        let (client, json) = (session.client.clone(), options.json);
        let query = ListQuery { bank: Some(bank), holds, ..ListQuery::default() };
        let listing = Listing { client, region: region.clone(), query, json };
        Some(format!("{region}: {:#}", print_transfer_pages(listing).await.err()?))
    });
    let failures = Vec::from_iter(join_all(listings).await.into_iter().flatten());
    ensure!(failures.is_empty(), "the list of holds is incomplete. {}", failures.join("; "));
    Ok(())
}

async fn print_transfer_pages(listing: Listing) -> Result<()> {
    let header = ["TIME", "ID", "FROM", "TO", "AMOUNT", "STATUS", "REFERENCE"];
    let format_row = |transfer: Transfer| {
        [
            format!("{:.3}", transfer.time.unwrap_or_default()),
            transfer.id.to_string(),
            transfer.debit_account.to_string(),
            transfer.credit_account.to_string(),
            format!("{} {}", transfer.amount, transfer.currency),
            format_status(transfer.status, transfer.reason),
            transfer.reference.unwrap_or_default(),
        ]
    };
    listing.print_pages(Client::list_transfers, header, format_row).await
}

pub(super) async fn print_accounts(options: &Options, arguments: AccountArguments) -> Result<()> {
    let header = ["OPENED", "ID", "STATUS", "CURRENCY", "AVAILABLE", "HELD"];
    let format_row = |account: ListedAccount| {
        [
            format!("{:.3}", account.opened_at),
            account.id.to_string(),
            account.status.to_string(),
            account.currency.to_string(),
            account.available.to_string(),
            account.held.to_string(),
        ]
    };
    let query = ListQuery { currency: arguments.currency, ..ListQuery::default() };
    let listing = arguments.selection.open_listing(options, None, query).await?;
    listing.print_pages(Client::list_accounts, header, format_row).await
}

pub fn print_audit_trail(AuditArguments { kind, search, options }: AuditArguments) -> Result<()> {
    run_to_completion(async {
        let mut listing = search.open_listing(&options, Some("auditor")).await?;
        listing.query.kind = kind.map(|name| serde_json::from_value(name.into())).transpose()?;
        let header = ["TIME", "ID", "OPERATION", "STATUS", "ROLE", "CREDENTIAL", "DETAILS"];
        listing.print_pages(Client::list_audit_trail, header, format_audit_row).await
    })
}

fn format_audit_row(record: AuditRecord) -> [String; 7] {
    // `amount` is then the total, and `items` has the credits to the selected account.
    let currency = record.currency.as_deref().unwrap_or_default();
    let credits = record.items.iter().map(|it| format!("{} {currency} {}", it.amount, it.account));
    let credits = Vec::from_iter(credits).join(", ");
    let details = [
        (!credits.is_empty()).then(|| format!("{credits}, of a total of")),
        record.amount.map(|amount| amount.to_string()),
        record.currency.map(|currency| currency.to_string()),
        record.account.map(|account| account.to_string()),
        record.reference.map(|reference| format!("{reference:?}")),
        record.command.map(|command| serde_json::json!(command).to_string()),
    ];
    [
        format!("{:.3}", record.time),
        record.id.to_string(),
        record.operation,
        format_status(record.status, record.reason),
        record.role.unwrap_or_default(),
        format!("{:.16}", record.credential.unwrap_or_default()),
        Vec::from_iter(details.into_iter().flatten()).join(" "),
    ]
}
