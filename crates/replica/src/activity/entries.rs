//! The one definition of which entries an event has, shared by the indexer and the readers.

use std::ops::Range;

use zledger_state::CommandResult;
use zledger_types::service::{AccountEntry, Direction, EntryKind};
use zledger_types::{
    AccountAction, AccountId, Amount, Currency, Event, Outcome, Position, Reason, RegionId,
    Request, Transfer, TransferId, get_unix_ms,
};

use super::ChannelCounts;
use crate::history::ExecutedBlock;

/// What an event contributes to feeds and statements.
pub(super) enum Activity<'a> {
    Entry(BorrowedEntry<'a>),
    /// One entry for each hold. The event does not name the accounts.
    Release(Release),
}

/// An [`AccountEntry`] that costs nothing to skip.
pub(super) struct BorrowedEntry<'a> {
    pub kind: EntryKind,
    pub account: AccountId,
    pub event_index: u32,
    pub subject: Subject<'a>,
    /// The destination and the sequence number of a hold, or of one that a refund resolves.
    pub hold: Option<(RegionId, u64)>,
    reason: Option<Reason>,
    original_time_ms: Option<u64>,
}

pub(super) enum Subject<'a> {
    Transfer(&'a Transfer),
    Supply(TransferId, Amount, Currency, Option<&'a str>),
    Status(TransferId),
}

pub(super) struct Release {
    pub position: Position,
    pub destination: RegionId,
    pub sequences: Range<u64>,
}

impl Activity<'_> {
    /// Advances the count of the channel in which this resolves holds, if it does.
    pub fn update_resolved_counts(&self, counts: &mut ChannelCounts) {
        let (destination, resolved_count) = match *self {
            Self::Entry(BorrowedEntry { kind: EntryKind::Refund, hold: Some(hold), .. }) => {
                (hold.0, hold.1.saturating_add(1))
            }
            Self::Entry(_) => return,
            Self::Release(ref release) => (release.destination, release.sequences.end),
        };
        if let Some(count) = counts.get_mut(destination.index()) {
            *count = resolved_count.max(*count);
        }
    }
}

impl<'a> BorrowedEntry<'a> {
    fn new(kind: EntryKind, account: AccountId, event_index: u32, subject: Subject<'a>) -> Self {
        let (hold, reason, original_time_ms) = (None, None, None);
        Self { kind, account, event_index, subject, hold, reason, original_time_ms }
    }

    /// Returns the payee's entry if `kind` is a credit, and the payer's otherwise.
    pub fn for_transfer(kind: EntryKind, event_index: u32, transfer: &'a Transfer) -> Self {
        let is_payee = kind == EntryKind::Credit;
        let account = if is_payee { transfer.credit_account } else { transfer.debit_account };
        Self::new(kind, account, event_index, Subject::Transfer(transfer))
    }

    /// Returns the direction and the amount by which `available` changes.
    pub fn get_movement(&self) -> Option<(Direction, Amount)> {
        self.kind.get_direction().zip(self.get_money().map(|(amount, _)| amount))
    }

    pub fn get_balance_change(&self) -> Option<i64> {
        self.get_movement().map(|(direction, amount)| match direction {
            Direction::Credit => amount.get() as i64,
            Direction::Debit => -(amount.get() as i64),
        })
    }

    /// `block` is the one that has the entry.
    pub fn to_entry(&self, block: &ExecutedBlock) -> AccountEntry {
        let (id, counterparty, reference) = match self.subject {
            Subject::Transfer(transfer) => {
                let is_payee = self.kind == EntryKind::Credit;
                let other = if is_payee { transfer.debit_account } else { transfer.credit_account };
                (transfer.id, Some(other), transfer.reference.clone())
            }
            Subject::Supply(id, .., reference) => (id, None, reference.map(Into::into)),
            Subject::Status(id) => (id, None, None),
        };
        let time_ms = block.record.header.time_ms;
        AccountEntry {
            kind: self.kind,
            account: self.account,
            position: Position { height: block.height(), index: self.event_index },
            time_ms,
            // The source region's time may be in the future.
            original_time_ms: self
                .original_time_ms
                .map(|original_time_ms| original_time_ms.min(get_unix_ms(time_ms))),
            id,
            counterparty,
            money: self.get_money(),
            reference,
            reason: self.reason,
        }
    }

    fn get_money(&self) -> Option<(Amount, Currency)> {
        match self.subject {
            Subject::Transfer(transfer) => Some((transfer.amount, transfer.currency)),
            Subject::Supply(_, amount, currency, _) => Some((amount, currency)),
            Subject::Status(_) => None,
        }
    }
}

/// Calls `visit` with the activity of each event of `block`, in order.
pub(super) fn visit_activity(block: &ExecutedBlock, mut visit: impl FnMut(Activity<'_>)) {
    let mut hold_times_ms = list_hold_times(block);
    block.visit_events(|index, event| match event {
        Event::Request { request, outcome } => {
            visit_request(index, &request, outcome, |entry| visit(Activity::Entry(entry)));
        }
        Event::Decision { transfer, refusal, .. } => {
            let original_time_ms = hold_times_ms.next();
            if refusal.is_none() {
                let entry = BorrowedEntry::for_transfer(EntryKind::Credit, index, &transfer);
                visit(Activity::Entry(BorrowedEntry { original_time_ms, ..entry }));
            }
        }
        Event::Release { destination, first_sequence, count } => {
            let position = Position { height: block.height(), index };
            let sequences = first_sequence..first_sequence.saturating_add(count.into());
            visit(Activity::Release(Release { position, destination, sequences }));
        }
        Event::Refund { sequence, transfer, reason } => {
            let entry = BorrowedEntry::for_transfer(EntryKind::Refund, index, &transfer);
            let hold = Some((transfer.credit_account.region(), sequence));
            visit(Activity::Entry(BorrowedEntry { hold, reason: Some(reason), ..entry }));
        }
        Event::Cancellation { transfer, reason, .. } => {
            let entry = BorrowedEntry::for_transfer(EntryKind::Refund, index, &transfer);
            visit(Activity::Entry(BorrowedEntry { reason: Some(reason), ..entry }));
        }
        Event::Skip { .. } | Event::Control(_) => {}
    });
}

/// Calls `visit` with each entry of `block` other than its releases.
pub(super) fn visit_entries(block: &ExecutedBlock, mut visit: impl FnMut(BorrowedEntry<'_>)) {
    visit_activity(block, |activity| {
        if let Activity::Entry(entry) = activity {
            visit(entry);
        }
    });
}

/// Returns the time that its channel batch records for the hold of each decision in `block`.
pub(super) fn list_hold_times(block: &ExecutedBlock) -> impl Iterator<Item = u64> {
    let commands = block.block.commands.iter().zip(&block.record.results.commands);
    let channel_batches = commands.filter_map(|pair| match pair {
        (command, CommandResult::Decided(_)) => Some(command.get_holds()?.1),
        _ => None,
    });
    channel_batches.flat_map(|channel_batch| {
        (0..channel_batch.transfers.len()).map(|index| channel_batch.get_time_ms(index))
    })
}

/// An opening has no entry, because a repeated one is indistinguishable from the first.
fn visit_request(
    index: u32,
    request: &Request,
    outcome: Outcome,
    mut visit: impl FnMut(BorrowedEntry<'_>),
) {
    match (request.get_operation(), outcome) {
        (Request::Transfer(transfer), _) => {
            let create_entry = |kind| BorrowedEntry::for_transfer(kind, index, transfer);
            match outcome {
                Outcome::Settled => {
                    visit(create_entry(EntryKind::Debit));
                    visit(create_entry(EntryKind::Credit));
                }
                Outcome::Held { sequence } => {
                    let hold = Some((transfer.credit_account.region(), sequence));
                    visit(BorrowedEntry { hold, ..create_entry(EntryKind::Hold) });
                }
                Outcome::Rejected(reason) => {
                    let reason = Some(reason);
                    visit(BorrowedEntry { reason, ..create_entry(EntryKind::Rejection) });
                }
            }
        }
        (_, Outcome::Held { .. } | Outcome::Rejected(_)) => {}
        (Request::ChangeAccount(change), Outcome::Settled) => {
            let kind = match change.action {
                AccountAction::Freeze => EntryKind::Freeze,
                AccountAction::Unfreeze => EntryKind::Unfreeze,
                AccountAction::Close => EntryKind::Close,
            };
            visit(BorrowedEntry::new(kind, change.account, index, Subject::Status(change.id)));
        }
        (_, Outcome::Settled) => {
            let Some(postings) = request.get_supply_postings() else { return };
            let kind = if postings.is_debit { EntryKind::Redemption } else { EntryKind::Issuance };
            let reference = request.get_attributed_reference();
            for &(account, amount) in postings.items.iter() {
                let subject = Subject::Supply(postings.id, amount, postings.currency, reference);
                visit(BorrowedEntry::new(kind, account, index, subject));
            }
        }
    }
}
