//! The results of a block, from which its events can be rebuilt without the state.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zledger_merkle::{Hash, MemoryTree};
use zledger_types::encoding::Format;
use zledger_types::{
    Block, Command, Control, DecisionBatch, Event, HoldBatch, NumberedHold, Outcome, OutcomeBatch,
    Reason, Refusal, RegionId, Request, Transfer,
};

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
    /// These runs of holds ended. The holds between them had ended before.
    ResolvedRuns(Vec<ResolvedRun>),
    /// Like `ResolvedWithSkips`, by the outbox, because the command's plan contradicts the state.
    ResolvedWithoutPlan(Vec<Transfer>, Vec<u32>),
}

/// Consecutive holds that ended after the closure of their channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolvedRun {
    /// Their outcomes.
    pub outcomes: OutcomeBatch,
    /// The transfers that were refunded.
    pub refunded: Vec<Transfer>,
    /// The offsets of the cancelled holds.
    pub skips: Vec<u32>,
    /// Whether a later hold had ended before them.
    pub was_skipped: bool,
}

impl CommandResult {
    /// Returns whether outcomes were delivered.
    pub fn is_resolution(&self) -> bool {
        self.get_resolution().is_some() || matches!(self, Self::ResolvedRuns(_))
    }

    /// Returns the runs of a [`Self::ResolvedRuns`], and none for any other result.
    pub fn get_runs(&self) -> &[ResolvedRun] {
        if let Self::ResolvedRuns(runs) = self { runs } else { &[] }
    }

    /// Returns the refunded transfers and the offsets of cancelled holds, if outcomes were delivered.
    pub fn get_resolution(&self) -> Option<(&[Transfer], &[u32])> {
        match self {
            Self::Resolved(refunded) => Some((refunded, &[])),
            Self::ResolvedWithSkips(refunded, skips)
            | Self::ResolvedWithoutPlan(refunded, skips) => Some((refunded, skips)),
            _ => None,
        }
    }
}

/// Consecutive events of a block. A reader can process a drain's decisions without creating events.
pub enum EventGroup<'a> {
    /// Any event but a decision.
    Single(Event<'a>),
    /// The decisions on all holds of a channel batch, and the refusals among them.
    Decisions(&'a HoldBatch, &'a [Refusal]),
}

impl<'a> EventGroup<'a> {
    /// Calls `visit` with each event, in order.
    #[inline]
    pub fn visit_events(self, mut visit: impl FnMut(Event<'a>)) {
        match self {
            Self::Single(event) => visit(event),
            Self::Decisions(holds, refusals) => visit_decisions(holds, refusals, &mut visit),
        }
    }
}

impl BlockResults {
    /// Calls `visit` with each event of `block`, in order.
    pub fn visit_events<'a>(&'a self, block: &'a Block, mut visit: impl FnMut(Event<'a>)) {
        self.visit_event_groups(block, |_, group| group.visit_events(&mut visit));
    }

    /// Calls `visit` with each group of the events of `block`, in order, and its first event's index.
    pub fn visit_event_groups<'a>(
        &'a self,
        block: &'a Block,
        mut visit: impl FnMut(u32, EventGroup<'a>),
    ) {
        let mut index = 0;
        let mut visit_group = |event_count: usize, group| {
            visit(index, group);
            index += event_count as u32;
        };
        for (request, &outcome) in block.requests.iter().zip(&self.outcomes) {
            visit_group(1, EventGroup::Single(create_request_event(request, outcome)));
        }
        for pair in block.commands.iter().zip(&self.commands) {
            match (pair.0.get_holds(), pair.1) {
                (Some((_, holds)), CommandResult::Decided(refusals)) => {
                    visit_group(holds.transfers.len(), EventGroup::Decisions(holds, refusals));
                }
                _ => visit_command_events(pair, &mut |it| visit_group(1, EventGroup::Single(it))),
            }
        }
    }

    /// Returns the event of `block` at `index`. It skips a batch of holds in constant time.
    pub fn get_event<'a>(&'a self, block: &'a Block, index: usize) -> Option<Event<'a>> {
        let Some(mut offset) = index.checked_sub(block.requests.len()) else {
            return Some(create_request_event(&block.requests[index], *self.outcomes.get(index)?));
        };
        for pair in block.commands.iter().zip(&self.commands) {
            if let (
                Command::DeliverHolds(..) | Command::DeliverPackedHolds(..),
                CommandResult::Decided(_),
            ) = pair
                && let Some(next_offset) = offset.checked_sub(pair.0.get_weight())
            {
                offset = next_offset;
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

    /// Returns the index of each command's first event, and then the number of events of `block`.
    pub fn list_command_starts(&self, block: &Block) -> Vec<u32> {
        let mut index = block.requests.len() as u32;
        let mut starts = vec![index];
        for pair in block.commands.iter().zip(&self.commands) {
            visit_command_events(pair, &mut |_| index += 1);
            starts.push(index);
        }
        starts
    }

    /// Hashes the events of `block`.
    pub fn build_tree(&self, block: &Block) -> MemoryTree {
        MemoryTree::from_leaves(self.list_leaves(block, 0..u32::MAX))
    }

    /// Returns the leaves of those events at `indexes` that `block` has.
    pub fn list_leaves(&self, block: &Block, indexes: Range<u32>) -> Vec<Hash> {
        self.list_leaves_from(block, 0, indexes)
    }

    /// Like [`Self::list_leaves`], for consecutive requests and commands of a larger block, in which
    /// their first event has `first_index`.
    pub fn list_leaves_from(
        &self,
        block: &Block,
        first_index: u32,
        indexes: Range<u32>,
    ) -> Vec<Hash> {
        // A run of releases is one event.
        let estimate_event_count = |command: &Command| match command.get_outcomes() {
            Some((_, outcomes)) => 2 * outcomes.refusals.len() + 1,
            None => command.get_weight(),
        };
        let event_count =
            block.requests.len() + block.commands.iter().map(estimate_event_count).sum::<usize>();
        let mut leaves = Vec::with_capacity(indexes.len().min(event_count));
        let mut buffer = Vec::new();
        self.visit_parts(block, first_index, indexes, |part| match part {
            Part::Event(event) => leaves.push(event.hash_with_buffer(&mut buffer)),
            Part::Run(batch, _, offsets) => {
                leaves.resize(leaves.len() + offsets.len(), batch.compute_hash());
            }
        });
        leaves
    }

    /// Returns those events at `indexes` that `block` has, in the form that evidence needs: each run
    /// of decisions that share a leaf starts with its proof.
    pub fn list_proven_events<'a>(
        &'a self,
        block: &'a Block,
        indexes: Range<u32>,
    ) -> Vec<Event<'a>> {
        self.list_proven_events_from(block, 0, indexes)
    }

    /// Like [`Self::list_proven_events`], with the `first_index` of [`Self::list_leaves_from`].
    pub fn list_proven_events_from<'a>(
        &'a self,
        block: &'a Block,
        first_index: u32,
        indexes: Range<u32>,
    ) -> Vec<Event<'a>> {
        let mut events = Vec::new();
        self.visit_parts(block, first_index, indexes, |part| match part {
            Part::Event(event) => events.push(event),
            Part::Run(batch, holds, offsets) => events.extend(batch.prove_run(holds, offsets)),
        });
        events
    }

    fn visit_parts<'a>(
        &'a self,
        block: &'a Block,
        first_index: u32,
        indexes: Range<u32>,
        mut visit: impl FnMut(Part<'a>),
    ) {
        let requests = block.requests.iter().zip(&self.outcomes);
        let mut index = first_index + requests.len() as u32;
        let [start, end] = [indexes.start, indexes.end].map(|it| it.saturating_sub(first_index));
        for (request, &outcome) in requests.take(end as usize).skip(start as usize) {
            visit(Part::Event(create_request_event(request, outcome)));
        }
        for pair in block.commands.iter().zip(&self.commands) {
            if let (Command::DeliverPackedHolds(_, packed), CommandResult::Decided(refusals)) = pair
                && packed.has_shared_leaf()
            {
                let first_index = index;
                index += packed.get_transfer_count() as u32;
                let (start, end) = (indexes.start.max(first_index), indexes.end.min(index));
                if start < end
                    && let Some(batch) = packed.create_decision_batch(first_index, refusals)
                {
                    let offsets = start - first_index..end - first_index;
                    visit(Part::Run(batch, packed.get_holds(), offsets));
                }
                continue;
            }
            visit_command_events(pair, &mut |event| {
                if indexes.contains(&index) {
                    visit(Part::Event(event));
                }
                index += 1;
            });
        }
    }
}

/// Consecutive events with one leaf.
enum Part<'a> {
    Event(Event<'a>),
    /// The decisions at these offsets.
    Run(DecisionBatch, &'a HoldBatch, Range<u32>),
}

fn create_request_event(request: &Request, outcome: Outcome) -> Event<'_> {
    match (request, outcome) {
        (Request::Cancel(hold), Outcome::Settled) => create_cancellation(hold, Reason::Cancelled),
        _ => Event::Request { request: Cow::Borrowed(request), outcome },
    }
}

fn create_cancellation(hold: &NumberedHold, reason: Reason) -> Event<'_> {
    Event::Cancellation { sequence: hold.sequence, transfer: Cow::Borrowed(&hold.transfer), reason }
}

fn visit_command_events<'a>(
    pair: (&'a Command, &'a CommandResult),
    visit: &mut impl FnMut(Event<'a>),
) {
    match pair {
        (command, CommandResult::Decided(refusals))
            if let Some((_, channel_batch)) = command.get_holds() =>
        {
            visit_decisions(channel_batch, refusals, visit);
        }
        (command, result)
            if let Some((peer, channel_batch)) = command.get_outcomes()
                && let Some((refunded, skips)) = result.get_resolution() =>
        {
            visit_resolutions(peer, channel_batch, refunded, skips, visit)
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
        (
            &(Command::DeliverLateOutcomes(peer, ..) | Command::ApplyVerdict(peer, _)),
            CommandResult::ResolvedRuns(runs),
        ) => {
            if matches!(pair.0, Command::ApplyVerdict(..)) {
                visit(Event::Control(Cow::Owned(Control::CiteVerdict(peer))));
            }
            for run in runs {
                visit_resolutions(peer, &run.outcomes, &run.refunded, &run.skips, visit);
            }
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
            batch_proof: None,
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
