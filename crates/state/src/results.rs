//! The results of a block, from which its events can be rebuilt without the state.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use zledger_merkle::MemoryTree;
use zledger_types::{
    Block, Command, Control, Event, HoldBatch, NumberedHold, Outcome, OutcomeBatch, Reason,
    Refusal, RegionId, Request, Transfer,
};

use crate::prepared::EventHasher;

/// What execution adds to a [`Block`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockResults {
    /// One per request.
    pub outcomes: Vec<Outcome>,
    /// One per command.
    pub commands: Vec<CommandResult>,
}

/// The result of a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandResult {
    /// The command was stale, repeated or invalid, and has no event.
    Ignored,
    /// A control command was applied.
    Applied,
    /// Holds were delivered, and these were refused.
    Decided(Vec<Refusal>),
    /// Outcomes were delivered, and these transfers were refunded.
    Resolved(Vec<Transfer>),
    /// The same, and the refusals at these offsets were of cancelled holds.
    ResolvedWithSkips(Vec<Transfer>, Vec<u32>),
    /// Whether each hold expired.
    Expired(Vec<bool>),
}

impl CommandResult {
    /// Returns whether outcomes were delivered.
    pub fn is_resolution(&self) -> bool {
        self.get_resolution().is_some()
    }

    /// Returns the refunded transfers and the offsets of cancelled holds, if outcomes were delivered.
    pub fn get_resolution(&self) -> Option<(&[Transfer], &[u32])> {
        match self {
            Self::Resolved(refunded) => Some((refunded, &[])),
            Self::ResolvedWithSkips(refunded, skips) => Some((refunded, skips)),
            _ => None,
        }
    }
}

impl BlockResults {
    /// Calls `visit` with each event of `block`, in order.
    pub fn visit_events<'a>(&'a self, block: &'a Block, mut visit: impl FnMut(Event<'a>)) {
        for (request, &outcome) in block.requests.iter().zip(&self.outcomes) {
            visit(create_request_event(request, outcome));
        }
        for pair in block.commands.iter().zip(&self.commands) {
            visit_command_events(pair, &mut visit);
        }
    }

    /// Returns the event of `block` at `index`. It skips a batch of holds in constant time.
    pub fn get_event<'a>(&'a self, block: &'a Block, index: usize) -> Option<Event<'a>> {
        let Some(mut offset) = index.checked_sub(block.requests.len()) else {
            return Some(create_request_event(&block.requests[index], *self.outcomes.get(index)?));
        };
        for pair in block.commands.iter().zip(&self.commands) {
            if let (Command::DeliverHolds(_, channel_batch), CommandResult::Decided(_)) = pair
                && offset >= channel_batch.transfers.len()
            {
                offset -= channel_batch.transfers.len();
                continue;
            }
            let (mut event_count, mut found) = (0, None);
            visit_command_events(pair, &mut |event| {
                if event_count == offset {
                    found = Some(event);
                }
                event_count += 1;
            });
            if found.is_some() {
                return found;
            }
            offset -= event_count;
        }
        None
    }

    /// Hashes the events of `block`.
    pub fn build_tree(&self, block: &Block) -> MemoryTree {
        let mut event_count = 0;
        self.visit_events(block, |_| event_count += 1);
        let mut hasher = EventHasher::with_capacity(event_count);
        self.visit_events(block, |event| hasher.push_event(&event));
        MemoryTree::from_leaves(hasher.leaves)
    }
}

pub(crate) fn create_request_event(request: &Request, outcome: Outcome) -> Event<'_> {
    match (request, outcome) {
        (Request::Cancel(hold), Outcome::Settled) => create_cancellation(hold, Reason::Cancelled),
        _ => Event::Request { request: Cow::Borrowed(request), outcome },
    }
}

fn create_cancellation(hold: &NumberedHold, reason: Reason) -> Event<'_> {
    Event::Cancellation { sequence: hold.sequence, transfer: Cow::Borrowed(&hold.transfer), reason }
}

pub(crate) fn visit_command_events<'a>(
    pair: (&'a Command, &'a CommandResult),
    visit: &mut impl FnMut(Event<'a>),
) {
    match pair {
        (Command::DeliverHolds(_, channel_batch), CommandResult::Decided(refusals)) => {
            visit_decisions(channel_batch, refusals, visit);
        }
        (Command::DeliverOutcomes(peer, channel_batch), result)
            if let Some((refunded, skips)) = result.get_resolution() =>
        {
            visit_resolutions(*peer, channel_batch, refunded, skips, visit)
        }
        (Command::ExpireHolds(holds), CommandResult::Expired(flags)) => {
            let expired = holds.iter().zip(flags).filter(|&(_, &is_expired)| is_expired);
            expired.for_each(|(hold, _)| visit(create_cancellation(hold, Reason::DeadlineExpired)));
        }
        (Command::DeliverFinalOutcomes(certified, channel_batch, _), result)
            if let Some((refunded, skips)) = result.get_resolution() =>
        {
            visit(Event::Control(Cow::Owned(Control::RecordFinalHead(certified.clone()))));
            visit_resolutions(certified.head.region, channel_batch, refunded, skips, visit);
        }
        (Command::Control(control), CommandResult::Applied) => {
            visit(Event::Control(Cow::Borrowed(control)));
        }
        // The command was ignored, or the stored block was rewritten and has another root.
        _ => {}
    }
}

fn visit_decisions<'a>(
    channel_batch: &'a HoldBatch,
    refusals: &[Refusal],
    visit: &mut impl FnMut(Event<'a>),
) {
    let mut refusals = refusals.iter().peekable();
    for (offset, transfer) in (0..).zip(&channel_batch.transfers) {
        visit(Event::Decision {
            sequence: channel_batch.first_sequence + u64::from(offset),
            transfer: Cow::Borrowed(transfer),
            refusal: refusals.next_if(|next| next.offset == offset).map(|next| next.reason),
        });
    }
}

/// Emits one skip for each run of `skips`, one refund for each other refusal, and one release for
/// each run of credits between them.
fn visit_resolutions<'a>(
    destination: RegionId,
    channel_batch: &OutcomeBatch,
    refunded: &'a [Transfer],
    skips: &[u32],
    visit: &mut impl FnMut(Event<'a>),
) {
    let create_release = |start: u32, end: u32| {
        let first_sequence = channel_batch.first_sequence + u64::from(start);
        (start < end).then(|| Event::Release { destination, first_sequence, count: end - start })
    };
    let mut skipped_runs = skips.chunk_by(|first, next| first.wrapping_add(1) == *next).peekable();
    let (mut start, mut refunded) = (0, refunded.iter());
    for &Refusal { offset, reason } in &channel_batch.refusals {
        if offset < start {
            continue;
        }
        create_release(start, offset).map(&mut *visit);
        let sequence = channel_batch.first_sequence + u64::from(offset);
        start = offset + 1;
        if let Some(run) = skipped_runs.next_if(|run| run[0] == offset) {
            let count = run.len() as u32;
            visit(Event::Skip { destination, first_sequence: sequence, count });
            start = offset + count;
        } else if let Some(transfer) = refunded.next() {
            visit(Event::Refund { sequence, transfer: Cow::Borrowed(transfer), reason });
        }
    }
    create_release(start, channel_batch.count).map(visit);
}
