//! One channel's outgoing transfers by bank and currency, for the reconciliation report.
//!
//! A hold, release or refund updates one row. The holds themselves stay in the outbox. To find a
//! row's oldest open hold without reading the whole backlog, the row keeps a bounded list of
//! *spans*: ranges of sequence numbers that start and end with one of its holds, and that together
//! contain all of them. Holds are resolved in order, so the oldest open one is in the first span
//! that does not end below the channel's cursor, or after it behind a cancelled or skipped hold.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use zledger_types::{BankId, Currency, Reason, Tally, Transfer};

/// A search reads at most about `4 / MAX_SPAN_COUNT` of the backlog.
const MAX_SPAN_COUNT: usize = 512;

/// The rows of each bank, indexed by its number. A bank uses few currencies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BankCounters(Vec<Vec<CounterRow>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CounterRow {
    pub currency: Currency,
    pub sent: Tally,
    pub released: Tally,
    pub refunds: Vec<(Reason, Tally)>,
    /// In increasing order. Those that are wholly resolved are removed by the next hold.
    spans: VecDeque<Span>,
    /// A span is extended while its `last_sequence - first_sequence` stays within this.
    span_width: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first_sequence: u64,
    /// The index of the hold batch that contains `first_sequence`.
    pub channel_batch_index: u64,
    pub last_sequence: u64,
}

impl BankCounters {
    /// Counts the hold `sequence`, which is in the channel batch at `channel_batch_index`.
    pub fn record_hold(
        &mut self,
        transfer: &Transfer,
        sequence: u64,
        channel_batch_index: u64,
        resolved_count: u64,
    ) {
        let row = self.get_or_insert_row(transfer.debit_account.bank(), transfer.currency);
        row.sent.record(transfer.amount);
        while row.spans.pop_front_if(|span| span.last_sequence < resolved_count).is_some() {}
        if sequence - resolved_count < row.span_width {
            // The backlog has shrunk, so later spans can be narrow again.
            row.span_width = 0;
        }
        row.append_span(Span {
            first_sequence: sequence,
            channel_batch_index,
            last_sequence: sequence,
        });
        while row.spans.len() > MAX_SPAN_COUNT {
            row.widen_spans();
        }
    }

    /// Counts the end of a hold: a release without a `refusal`.
    #[inline]
    pub fn record_resolution(&mut self, transfer: &Transfer, refusal: Option<Reason>) {
        let row = self.get_or_insert_row(transfer.debit_account.bank(), transfer.currency);
        let Some(reason) = refusal else { return row.released.record(transfer.amount) };
        let create_refund = || (reason, Tally::default());
        let (_, tally) = find_or_push(&mut row.refunds, |refund| refund.0 == reason, create_refund);
        tally.record(transfer.amount);
    }

    /// Counts the releases in `tally`.
    pub fn record_releases(&mut self, bank: BankId, currency: Currency, tally: Tally) {
        self.get_or_insert_row(bank, currency).released += tally;
    }

    /// Returns whether the open holds of `bank` in `currency` can include those in `tally`.
    pub fn has_open_holds(&self, bank: BankId, currency: Currency, tally: Tally) -> bool {
        let rows = self.0.get(usize::from(bank.0));
        rows.into_iter().flatten().filter(|row| row.currency == currency).any(|row| {
            let mut ended = row.refunds.iter().map(|refund| refund.1).chain([row.released, tally]);
            ended.try_fold(row.sent, Tally::checked_sub).is_some()
        })
    }

    /// Iterates over the rows of `bank`, or of all banks.
    pub fn list_rows(&self, bank: Option<BankId>) -> impl Iterator<Item = (BankId, &CounterRow)> {
        let banks = (0..).map(BankId).zip(&self.0);
        banks
            .filter(move |(id, _)| bank.is_none_or(|bank| bank == *id))
            .flat_map(|(id, rows)| rows.iter().map(move |row| (id, row)))
    }

    /// Iterates over the banks, with the number of their open holds.
    pub fn list_open_counts(&self) -> impl Iterator<Item = (BankId, u64)> {
        let counts =
            self.0.iter().map(|rows| rows.iter().flat_map(CounterRow::count_open_holds).sum());
        (0..).map(BankId).zip(counts)
    }

    /// Returns whether the rows, which may come from a corrupted snapshot, have `open_count` open
    /// holds in all.
    pub fn has_open_count(&self, open_count: u64) -> bool {
        let mut counts = self.0.iter().flatten().map(CounterRow::count_open_holds);
        self.0.len() <= usize::from(BankId::MAX.0) + 1
            && counts.try_fold(open_count, |rest, count| rest.checked_sub(count?)) == Some(0)
    }

    #[inline]
    fn get_or_insert_row(&mut self, bank: BankId, currency: Currency) -> &mut CounterRow {
        let index = usize::from(bank.0);
        if self.0.len() <= index {
            self.0.resize_with(index + 1, Vec::new);
        }
        find_or_push(
            &mut self.0[index],
            |row| row.currency == currency,
            || CounterRow {
                currency,
                sent: Tally::default(),
                released: Tally::default(),
                refunds: Vec::new(),
                spans: VecDeque::new(),
                span_width: 0,
            },
        )
    }
}

impl CounterRow {
    /// Returns the span at which the search for the row's oldest open hold starts, if it has one.
    pub fn find_open_span(&self, resolved_count: u64) -> Option<Span> {
        self.count_open_holds().filter(|&count| count > 0)?;
        let index = self.spans.partition_point(|span| span.last_sequence < resolved_count);
        self.spans.get(index).copied()
    }

    /// Returns `None` if more holds have ended than were sent.
    fn count_open_holds(&self) -> Option<u64> {
        let mut ended = self.refunds.iter().map(|(_, tally)| tally).chain([&self.released]);
        ended.try_fold(self.sent.count, |rest, tally| rest.checked_sub(tally.count))
    }

    fn append_span(&mut self, span: Span) {
        match self.spans.back_mut() {
            Some(last) if span.last_sequence - last.first_sequence <= self.span_width => {
                last.last_sequence = span.last_sequence;
            }
            _ => self.spans.push_back(span),
        }
    }

    fn widen_spans(&mut self) {
        self.span_width = 2 * self.span_width + 1;
        std::mem::take(&mut self.spans).into_iter().for_each(|span| self.append_span(span));
    }
}

#[inline]
fn find_or_push<T>(
    items: &mut Vec<T>,
    is_match: impl FnMut(&T) -> bool,
    create_item: impl FnOnce() -> T,
) -> &mut T {
    match items.iter().position(is_match) {
        Some(index) => &mut items[index],
        None => items.push_mut(create_item()),
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{AccountId, Amount, RegionId, TransferId};

    use super::*;

    #[test]
    fn more_resolutions_than_holds_match_no_open_count() {
        let account = AccountId::new(RegionId(0), BankId(1), 1).unwrap();
        let transfer = Transfer {
            id: TransferId([0; 16]),
            debit_account: account,
            credit_account: account,
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        let mut counters = BankCounters::default();
        counters.record_hold(&transfer, 0, 0, 0);
        assert!(counters.has_open_count(1) && !counters.has_open_count(0));
        counters.record_resolution(&transfer, None);
        assert!(counters.has_open_count(0));
        counters.record_resolution(&transfer, Some(Reason::AccountClosed));
        assert!(!counters.has_open_count(0) && !counters.has_open_count(u64::MAX));
    }
}
