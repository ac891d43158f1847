//! The cells of the CSV files.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use zledger_api::{Uuid, escape_formulas, format_unicode_escape, is_control};
use zledger_types::{
    AccountId, AccountState, Amount, Control, Currency, DetailedStatus, Event, ExportedBlock,
    Genesis, Outcome, Reason, RegionId, Request, Transfer, get_unix_ms,
};

use crate::readable::{RegionNames, convert_time};

pub const BALANCE_COLUMNS: [&str; 6] =
    ["account", "bank", "currency", "status", "available", "held"];
pub const TRANSFER_COLUMNS: [&str; 17] = [
    "region",
    "height",
    "index",
    "time",
    "kind",
    "id",
    "debit_account",
    "credit_account",
    "amount",
    "currency",
    "status",
    "reason",
    "decision",
    "return_of",
    "uetr",
    "reference",
    "details",
];

/// What one side of a channel has recorded about its holds, by sequence number.
#[derive(Default)]
struct ChannelOutcomes {
    /// The end of each range of holds that have an outcome, by the range's start.
    ranges: BTreeMap<u64, u64>,
    /// The holds among them that were refused or refunded.
    reasons: BTreeMap<u64, Reason>,
}

impl ChannelOutcomes {
    fn add_outcome(&mut self, sequences: Range<u64>, reason: Option<Reason>) {
        self.reasons.extend(reason.map(|reason| (sequences.start, reason)));
        match self.ranges.range_mut(..sequences.start).next_back() {
            Some((_, end)) if *end == sequences.start => *end = sequences.end,
            _ => _ = self.ranges.insert(sequences.start, sequences.end),
        }
    }

    fn find_outcome(&self, sequence: u64) -> Option<Result<(), Reason>> {
        let (_, &end) = self.ranges.range(..=sequence).next_back()?;
        (sequence < end).then(|| self.reasons.get(&sequence).copied().map_or(Ok(()), Err))
    }
}

/// The decisions and the endings of all holds, by source and destination.
#[derive(Default)]
pub struct HoldStates {
    decisions: BTreeMap<(RegionId, RegionId), ChannelOutcomes>,
    endings: BTreeMap<(RegionId, RegionId), ChannelOutcomes>,
    /// The number of decisions that precede the destination's start root.
    first_decisions: BTreeMap<(RegionId, RegionId), u64>,
    /// Those of them that the source's ending shows.
    inferred_decisions: BTreeMap<(RegionId, RegionId), ChannelOutcomes>,
}

impl HoldStates {
    /// Records that the export lacks the decisions of `channel` below `sequence`.
    pub fn set_first_decision(&mut self, channel: (RegionId, RegionId), sequence: u64) {
        self.first_decisions.insert(channel, sequence);
    }

    /// Adds the `events` of one block of `region`. It follows every [`Self::set_first_decision`].
    pub fn add_events(&mut self, region: RegionId, events: &[Event]) {
        let mut has_verdict = false;
        for event in events {
            let (outcomes, channel, sequences, reason) = match *event {
                Event::Decision { sequence, ref transfer, refusal, .. } => {
                    (&mut self.decisions, get_channel(transfer), sequence..sequence + 1, refusal)
                }
                Event::Refund { sequence, ref transfer, reason }
                | Event::Cancellation { sequence, ref transfer, reason } => {
                    (&mut self.endings, get_channel(transfer), sequence..sequence + 1, Some(reason))
                }
                Event::Release { destination, first_sequence, count } => {
                    let sequences = first_sequence..first_sequence + u64::from(count);
                    (&mut self.endings, (region, destination), sequences, None)
                }
                Event::Control(ref control) => {
                    has_verdict |= matches!(**control, Control::CiteVerdict(_));
                    continue;
                }
                Event::Request { .. } | Event::Skip { .. } => continue,
            };
            outcomes.entry(channel).or_default().add_outcome(sequences.clone(), reason);
            // Any ending but a verdict's repeats the decision, and a cancelled hold is refused.
            let is_ending = channel.0 == region;
            if is_ending && !has_verdict && self.is_decided_before_start(channel, sequences.start) {
                self.inferred_decisions.entry(channel).or_default().add_outcome(sequences, reason);
            }
        }
    }

    fn is_decided_before_start(&self, channel: (RegionId, RegionId), sequence: u64) -> bool {
        self.first_decisions.get(&channel).is_some_and(|&first| sequence < first)
    }

    /// Returns the cells `status`, `reason` and `decision`.
    fn describe_hold(&self, transfer: &Transfer, sequence: u64) -> [&'static str; 3] {
        let (decisions, absent_decision) =
            match self.is_decided_before_start(get_channel(transfer), sequence) {
                true => (&self.inferred_decisions, "before_start"),
                false => (&self.decisions, ""),
            };
        let [ending, decision] = [&self.endings, decisions]
            .map(|outcomes| outcomes.get(&get_channel(transfer))?.find_outcome(sequence));
        let reason = ending.or(decision).and_then(Result::err);
        [
            ending.map_or("held", |it| if it.is_ok() { "settled" } else { "refunded" }),
            reason.map_or("", Reason::as_str),
            decision.map_or(absent_decision, |it| if it.is_ok() { "credited" } else { "refused" }),
        ]
    }
}

fn get_channel(transfer: &Transfer) -> (RegionId, RegionId) {
    (transfer.debit_account.region(), transfer.credit_account.region())
}

/// The debited account, the credited account and the money of one row.
type Posting = (Option<AccountId>, Option<AccountId>, Amount, Currency);

/// Returns the cell `kind` and the postings of `request`, unless it moves no money.
fn list_postings(request: &Request) -> Option<(&'static str, Vec<Posting>)> {
    Some(match request.get_operation() {
        Request::Transfer(it) => {
            let posting = (Some(it.debit_account), Some(it.credit_account), it.amount, it.currency);
            ("transfer", vec![posting])
        }
        Request::Issue(it) => ("issuance", vec![(None, Some(it.account), it.amount, it.currency)]),
        Request::IssueBulk(bulk) => {
            let convert_item = |&(account, amount)| (None, Some(account), amount, bulk.currency);
            ("issuance", bulk.items.iter().map(convert_item).collect())
        }
        Request::Redeem(it) => {
            ("redemption", vec![(Some(it.account), None, it.amount, it.currency)])
        }
        _ => return None,
    })
}

pub struct RowFormatter<'a>(RegionNames<'a>);

impl<'a> RowFormatter<'a> {
    pub fn new(genesis: &'a Genesis) -> Self {
        Self(RegionNames(genesis.regions().iter().map(|region| &*region.name).collect()))
    }

    pub fn format_balance(
        &self,
        account: &AccountState,
    ) -> Result<[String; BALANCE_COLUMNS.len()]> {
        let status = match account.status {
            DetailedStatus::Open => "open",
            DetailedStatus::FrozenByBank | DetailedStatus::FrozenByOperator => "frozen",
            DetailedStatus::Closed => "closed",
        };
        Ok([
            self.format_account(Some(account.id))?,
            account.id.bank().to_string(),
            account.currency.code().to_owned(),
            status.to_owned(),
            account.currency.format_amount(account.available),
            account.currency.format_amount(account.held),
        ])
    }

    pub fn visit_transfer_rows(
        &self,
        ExportedBlock { header, events }: &ExportedBlock,
        holds: &HoldStates,
        mut visit: impl FnMut(&[String; TRANSFER_COLUMNS.len()]) -> Result<()>,
    ) -> Result<()> {
        let region = self.0.get_name(header.region)?.to_string();
        let time = format!("{:.3}", convert_time(get_unix_ms(header.time_ms)));
        for (index, event) in events.iter().enumerate() {
            let Event::Request { request, outcome } = event else { continue };
            let Some(((kind, postings), key)) = list_postings(request).zip(request.get_key())
            else {
                continue;
            };
            let transfer = event.get_transfer();
            let [status, reason, decision] = match (*outcome, transfer) {
                (Outcome::Rejected(reason), _) => ["rejected", reason.as_str(), ""],
                (Outcome::Held { sequence }, Some(it)) => holds.describe_hold(it, sequence),
                _ => ["settled", "", ""],
            };
            let original_id = transfer.and_then(Transfer::get_return).map(|it| it.original_id);
            let uetr = transfer.and_then(Transfer::get_payment_or_return).and_then(|it| it.uetr);
            let reference = transfer.and_then(Transfer::get_reference_text);
            for (debit_account, credit_account, amount, currency) in postings {
                visit(&[
                    region.clone(),
                    header.height.to_string(),
                    index.to_string(),
                    time.clone(),
                    kind.to_owned(),
                    key.id.to_string(),
                    self.format_account(debit_account)?,
                    self.format_account(credit_account)?,
                    currency.format_amount(amount),
                    currency.code().to_owned(),
                    status.to_owned(),
                    reason.to_owned(),
                    decision.to_owned(),
                    original_id.map(|id| id.to_string()).unwrap_or_default(),
                    uetr.map(|bytes| Uuid::from_bytes(bytes).to_string()).unwrap_or_default(),
                    escape_text(reference.or(request.get_attributed_reference())),
                    escape_text(transfer.and_then(Transfer::get_details)),
                ])?;
            }
        }
        Ok(())
    }

    fn format_account(&self, account: Option<AccountId>) -> Result<String> {
        let id = account.map(|account| self.0.format_account_id(account)).transpose()?;
        Ok(id.map(|id| id.to_string()).unwrap_or_default())
    }
}

/// A spreadsheet that splits on another delimiter ignores the quotes, so a tab or a line end can
/// start a cell too. Any other control could disguise the row, and so could a carriage return alone.
fn escape_text(text: Option<&str>) -> String {
    let (mut characters, mut escaped) =
        (text.unwrap_or_default().chars().peekable(), String::new());
    while let Some(character) = characters.next() {
        match (character, characters.peek()) {
            ('\t' | '\n', _) | ('\r', Some('\n')) => escaped.push(character),
            _ if is_control(character) => escaped += &format_unicode_escape(character),
            _ => escaped.push(character),
        }
    }
    escaped.split_inclusive(['\t', '\r', '\n']).map(escape_formulas).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outcomes_are_found_in_any_order_of_recording() {
        let mut outcomes = ChannelOutcomes::default();
        outcomes.add_outcome(5..6, Some(Reason::Cancelled));
        outcomes.add_outcome(0..2, None);
        outcomes.add_outcome(2..3, Some(Reason::AccountClosed));
        outcomes.add_outcome(4..5, None);
        outcomes.add_outcome(6..7, None);
        let [closed, cancelled] = [Reason::AccountClosed, Reason::Cancelled].map(Err).map(Some);
        let released = Some(Ok(()));
        assert_eq!(
            Vec::from_iter((0..8).map(|sequence| outcomes.find_outcome(sequence))),
            [released, released, closed, None, released, cancelled, released, None]
        );
        assert_eq!(outcomes.ranges.len(), 3);
    }

    #[test]
    fn controls_are_escaped() {
        let actual = escape_text(Some("März\u{1b}[2K\u{9b}\u{202e}\rpaid\r\n"));
        assert_eq!(actual, "März\\u001b[2K\\u009b\\u202e\\u000dpaid\r\n");
    }

    #[test]
    fn decision_before_the_start_root_follows_from_an_ending_by_the_stream() {
        let (source, destination) = (RegionId(0), RegionId(1));
        let create_account = |region| AccountId::new(region, zledger_types::BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: zledger_types::TransferId([1; 16]),
            debit_account: create_account(source),
            credit_account: create_account(destination),
            amount: Amount::new(1).unwrap(),
            currency: "USD".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        let release = |first_sequence| Event::Release { destination, first_sequence, count: 1 };
        let (reason, refunded) = (Reason::AccountClosed, std::borrow::Cow::Borrowed(&transfer));
        let mut holds = HoldStates::default();
        holds.set_first_decision((source, destination), 4);
        holds.add_events(
            source,
            &[release(0), Event::Refund { sequence: 1, transfer: refunded, reason }],
        );
        let verdict = Event::Control(std::borrow::Cow::Owned(Control::CiteVerdict(destination)));
        holds.add_events(source, &[verdict, release(2)]);
        let decisions = [0, 1, 2, 3, 4].map(|sequence| holds.describe_hold(&transfer, sequence)[2]);
        assert_eq!(decisions, ["credited", "refused", "before_start", "before_start", ""]);
    }

    #[test]
    fn no_line_or_tab_starts_a_formula() {
        assert_eq!(escape_text(Some("=1\r\n+2\t@3;-4 a=b")), "'=1\r\n'+2\t'@3;'-4 a=b");
    }
}
