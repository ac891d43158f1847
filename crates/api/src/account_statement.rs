//! Account statements.
//!
//! A statement follows the account's `available` balance. A hold is booked as a debit when it is
//! made, and its refund is a separate credit with the same `id`, so a closed statement never
//! changes.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Amount, Currency, EntryKind, Position, Reason, Tally};

/// One page of a statement. All entries precede all open holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    /// The same on every page.
    #[serde(flatten)]
    pub summary: StatementSummary,
    /// The next entries, in booking order.
    pub entries: Vec<StatementEntry>,
    /// The next holds that were open at the end of the period, including those of earlier periods.
    pub open_holds: Vec<OpenHold>,
    /// Present on the last page only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub totals: Option<StatementTotals>,
    /// The `cursor` of the next page, which any replica of the region accepts. Absent on the last
    /// page. A page can be short although it is not the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

impl StatementPage {
    /// Returns the page as lines for a [`StatementEncoder`], with the summary if it `is_first`.
    pub fn into_lines(self, is_first: bool) -> impl Iterator<Item = StatementLine> {
        (is_first.then_some(StatementLine::Summary(self.summary)).into_iter())
            .chain(self.entries.into_iter().map(StatementLine::Entry))
            .chain(self.open_holds.into_iter().map(StatementLine::OpenHold))
            .chain(self.totals.map(StatementLine::Totals))
    }
}

/// What is known about a statement before its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementSummary {
    /// The account.
    pub account: AccountId,
    /// The currency of every amount.
    pub currency: Currency,
    /// The inclusive start of the period. Absent if it starts with the account's first entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<Timestamp>,
    /// The exclusive end of the period. Absent if it ends at the time of the first request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<Timestamp>,
    /// If present, only the entries in this direction are listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub direction: Option<Direction>,
    /// Whether the ledger's time has reached `to`, so that the statement can never change.
    pub is_closed: bool,
    /// How often a time reset has reopened the period. Absent if none has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u16>,
    /// `available` at the start of the period.
    pub opening_balance: Amount,
    /// `available` at the end of the period.
    pub closing_balance: Amount,
}

/// One change of the account's `available` balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementEntry {
    /// The entry's number in the statement without a `direction` filter, from 1.
    pub number: u64,
    /// What happened.
    pub kind: EntryKind,
    /// Whether the balance rose or fell.
    pub direction: Direction,
    /// The booking time, which determines the period.
    pub time: Timestamp,
    /// For a credit from another region, the time at which that region held the amount.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original_time: Option<Timestamp>,
    /// The ledger event.
    pub position: Position,
    /// The id of the transfer, issuance or redemption, chosen by its sender.
    pub id: Uuid,
    /// The other account of a transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty: Option<AccountId>,
    /// The positive amount.
    pub amount: Amount,
    /// `available` after this entry.
    pub balance: Amount,
    /// The sender's free text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The sender's party and remittance data. For an ISO 20022 payment, it is the sender's pacs.008
    /// or pacs.009 with only this transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<String>,
    /// The ids of a transfer that was sent as an ISO 20022 payment, from protocol version 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iso20022: Option<Box<crate::Iso20022Payment>>,
    /// Present if the transfer is a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<Box<crate::ReturnLink>>,
    /// The cause of a `refund`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
}

/// A transfer to another region that was neither released nor refunded at the end of the period.
/// Its amount is not part of the closing balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenHold {
    /// The time at which the amount was held.
    pub time: Timestamp,
    /// The ledger event that held the amount.
    pub position: Position,
    /// The transfer's id.
    pub id: Uuid,
    /// The account to credit.
    pub counterparty: AccountId,
    /// The held amount.
    pub amount: Amount,
    /// The sender's free text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The ids of a transfer that was sent as an ISO 20022 payment, from protocol version 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iso20022: Option<Box<crate::Iso20022Payment>>,
    /// Present if the transfer is a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<Box<crate::ReturnLink>>,
}

/// The counts and sums of a whole statement, whatever its `direction` filter. The opening balance
/// plus `credits` minus `debits` is the closing balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementTotals {
    /// The entries that raised the balance.
    pub credits: Tally,
    /// The entries that lowered the balance.
    pub debits: Tally,
    /// The open holds. Their sum is the account's `held` at the end of the period.
    pub open_holds: Tally,
}

/// The effect of an entry on the balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// It raised the balance.
    Credit,
    /// It lowered the balance.
    Debit,
}

/// One line of a statement in the `ndjson` format. A complete stream ends with `totals`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementLine {
    /// The first line.
    Summary(StatementSummary),
    /// An entry.
    Entry(StatementEntry),
    /// An open hold.
    OpenHold(OpenHold),
    /// The last line.
    Totals(StatementTotals),
}

/// The representation of a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementFormat {
    /// One `StatementPage`.
    #[default]
    Json,
    /// The whole statement, streamed with one `StatementLine` on each line.
    Ndjson,
    /// The whole statement, streamed as RFC 4180 CSV.
    Csv,
    /// The whole statement, streamed as ISO 20022 camt.053.001.08.
    #[serde(alias = "camt.053")]
    Camt053,
}

/// Renders one statement as a stream of bytes.
pub trait StatementEncoder: Send {
    /// Returns the media type of the output.
    fn get_content_type(&self) -> &'static str;

    /// Appends `line` to `output`. The lines are the summary, every entry, every open hold and the
    /// totals, in that order. The output depends on no earlier line but the summary, if the encoder
    /// is for a [`StatementFormat`], so a replica encodes pages in parallel.
    fn encode_line(&mut self, line: &StatementLine, output: &mut Vec<u8>);
}
