//! Converts entries to the documents of feeds and statements.

use zledger_api as api;
use zledger_iso20022::{convert_payment, convert_return};
use zledger_types::Reference;
use zledger_types::service::{
    AccountEntry, Direction, EntryKind, StatementCursor, StatementEntry, StatementPage,
    StatementSection,
};

use super::{FeedCursors, FeedPosition, encode_statement_cursor};
use crate::render::{Renderer, convert_reason, convert_time, render_tally};

impl Renderer {
    /// Renders `entries`, which follow `after_sequence`.
    pub fn render_events(
        &self,
        entries: Vec<AccountEntry>,
        after_sequence: u64,
        cursors: &FeedCursors,
    ) -> impl Iterator<Item = api::FeedEvent> {
        entries.into_iter().zip(1..).map(move |(entry, offset)| api::FeedEvent {
            sequence: after_sequence + offset,
            cursor: cursors.encode(FeedPosition::new(&entry, after_sequence + offset)),
            kind: convert_kind(entry.kind),
            time: convert_time(entry.time_ms),
            original_time: entry.original_time_ms.map(convert_time),
            position: self.render_position(entry.position),
            id: entry.id.into(),
            account: self.render_account_id(entry.account),
            counterparty: entry.counterparty.map(|id| self.render_account_id(id)),
            amount: render_amount(&entry),
            currency: entry.money.map(|(_, currency)| currency.code().into()),
            iso20022: render_payment(&entry, true),
            return_of: convert_return(entry.reference.as_deref()),
            details: entry.get_details().map(str::to_owned),
            reference: entry.reference.and_then(|reference| reference.get_text().map(Into::into)),
            reason: entry.reason.map(convert_reason),
        })
    }

    /// Release 0.1 read the summaries of payments only for a camt.053, and a closed statement never
    /// changes. So only that format has `parses_summaries`.
    pub fn render_statement_page(
        &self,
        page: StatementPage,
        parses_summaries: bool,
    ) -> api::StatementPage {
        let StatementPage { entries, open_holds, cursor, revision } = page;
        let totals = render_totals(&cursor);
        api::StatementPage {
            summary: self.render_summary(&cursor, revision),
            entries: entries
                .into_iter()
                .map(|entry| self.render_entry(entry, parses_summaries))
                .collect(),
            open_holds: open_holds
                .into_iter()
                .map(|hold| self.render_open_hold(hold, parses_summaries))
                .collect(),
            next_cursor: totals.is_none().then(|| encode_statement_cursor(&self.genesis, &cursor)),
            totals,
        }
    }

    fn render_summary(&self, cursor: &StatementCursor, revision: u16) -> api::StatementSummary {
        let StatementCursor { query, currency, .. } = cursor;
        api::StatementSummary {
            account: self.render_account_id(query.account),
            currency: currency.code().into(),
            from: query.from_ms.map(convert_time),
            to: query.to_ms.map(convert_time),
            direction: query.direction.map(convert_direction),
            is_closed: cursor.is_closed,
            revision: (revision > 0).then_some(revision),
            opening_balance: currency.format_amount(cursor.opening_balance).into(),
            closing_balance: currency.format_amount(cursor.closing_balance).into(),
        }
    }

    fn render_entry(&self, item: StatementEntry, parses_summaries: bool) -> api::StatementEntry {
        let StatementEntry { number, balance, entry } = item;
        let (direction, (amount, currency)) = (entry.kind.get_direction().zip(entry.money))
            .expect("a statement's entry changes the balance");
        api::StatementEntry {
            number,
            kind: convert_kind(entry.kind),
            direction: convert_direction(direction),
            time: convert_time(entry.time_ms),
            original_time: entry.original_time_ms.map(convert_time),
            position: self.render_position(entry.position),
            id: entry.id.into(),
            counterparty: entry.counterparty.map(|id| self.render_account_id(id)),
            amount: currency.format_amount(amount).into(),
            balance: currency.format_amount(balance).into(),
            iso20022: render_payment(&entry, parses_summaries),
            return_of: convert_return(entry.reference.as_deref()),
            details: entry.get_details().map(str::to_owned),
            reference: entry.reference.and_then(|reference| reference.get_text().map(Into::into)),
            reason: entry.reason.map(convert_reason),
        }
    }

    fn render_open_hold(&self, entry: AccountEntry, parses_summaries: bool) -> api::OpenHold {
        let (payee, amount) =
            entry.counterparty.zip(render_amount(&entry)).expect("a hold is a transfer");
        api::OpenHold {
            time: convert_time(entry.time_ms),
            position: self.render_position(entry.position),
            id: entry.id.into(),
            counterparty: self.render_account_id(payee),
            amount,
            iso20022: render_payment(&entry, parses_summaries),
            return_of: convert_return(entry.reference.as_deref()),
            reference: entry.reference.and_then(|reference| reference.get_text().map(Into::into)),
        }
    }
}

fn render_payment(
    entry: &AccountEntry,
    parses_summaries: bool,
) -> Option<Box<api::Iso20022Payment>> {
    let is_shown =
        |reference: &&Reference| parses_summaries || !matches!(reference, Reference::Text(_));
    convert_payment(entry.id, entry.reference.as_deref().filter(is_shown))
}

fn render_amount(entry: &AccountEntry) -> Option<api::Amount> {
    entry.money.map(|(amount, currency)| currency.format_amount(amount).into())
}

/// Returns `None` before the end of the statement.
pub(crate) fn render_totals(cursor: &StatementCursor) -> Option<api::StatementTotals> {
    (cursor.section == StatementSection::End).then(|| api::StatementTotals {
        credits: render_tally(cursor.currency, cursor.credits),
        debits: render_tally(cursor.currency, cursor.debits),
        open_holds: render_tally(cursor.currency, cursor.open_holds),
    })
}

fn convert_direction(direction: Direction) -> api::Direction {
    match direction {
        Direction::Credit => api::Direction::Credit,
        Direction::Debit => api::Direction::Debit,
    }
}

fn convert_kind(kind: EntryKind) -> api::EntryKind {
    match kind {
        EntryKind::Debit => api::EntryKind::Debit,
        EntryKind::Credit => api::EntryKind::Credit,
        EntryKind::Hold => api::EntryKind::Hold,
        EntryKind::Release => api::EntryKind::Release,
        EntryKind::Refund => api::EntryKind::Refund,
        EntryKind::Rejection => api::EntryKind::Rejection,
        EntryKind::Issuance => api::EntryKind::Issuance,
        EntryKind::Redemption => api::EntryKind::Redemption,
        EntryKind::Freeze => api::EntryKind::Freeze,
        EntryKind::Unfreeze => api::EntryKind::Unfreeze,
        EntryKind::Close => api::EntryKind::Close,
    }
}
