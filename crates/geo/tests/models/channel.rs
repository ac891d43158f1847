//! One direction of a channel: holds to the destination, and outcomes back to the source.
//!
//! A channel batch has one transfer. The destination may credit or refuse each delivery, so a
//! second decision could differ from the first. Link modes only delay sending, which every schedule
//! covers.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const HOLDS: usize = 0;
const OUTCOMES: usize = 1;
const EXACTLY_ONCE: &str = "each hold ends at most once, as the destination decided";
const PROGRESS: &str = "every hold ends once the faults stop";

/// The protocol, or a weakening of it that the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Complete,
    /// The state machine applies a delivery that is not at its cursor.
    NoCursorCheck,
    /// The source refunds its oldest hold on a timer.
    RefundOnTimeout,
    /// An outcome is sent when it is proposed, before the destination's log commits it.
    UncommittedOutcome,
    /// An idle sender does not announce its position.
    NoPositionMessage,
    /// The receiver does not change the epoch at a gap.
    NoEpochChange,
    /// A new receiver starts at its predecessor's cursor instead of the replicated one.
    VolatileCursor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ChannelBatch {
    sequence: u8,
    /// The destination's decision. In a hold, it is fixed when the delivery is proposed.
    is_credited: bool,
}

/// A receiver's incarnation, and its count of gaps.
type Epoch = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cursor {
    epoch: Epoch,
    next_index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Range {
    position: Cursor,
    /// Absent if the range only shows the sender's position.
    channel_batch: Option<ChannelBatch>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stream {
    /// Replicated at the sending region.
    outbox: Vec<ChannelBatch>,
    /// The sending gateway's position, and the index that the last status reported.
    sender: Option<(Cursor, u8)>,
    ranges: VecDeque<Range>,
    /// A delayed status. Without one, the sender receives the present cursor.
    status: Option<Cursor>,
    receiver: Cursor,
    /// Proposed to the receiving region's log, and not yet committed.
    proposed: VecDeque<ChannelBatch>,
    /// Replicated at the receiving region. Its length is the cursor.
    applied: Vec<ChannelBatch>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    streams: [Stream; 2],
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Hold,
    SendRange(usize),
    ReceiveRange { stream: usize, is_credited: bool },
    ReceiveStatus(usize),
    Commit(usize),
    Timeout,
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Lose(usize),
    Duplicate(usize),
    Reorder(usize),
    DelayStatus(usize),
    /// Replaces the leader of the region that receives `stream`. Messages in transit remain. Kept
    /// proposals commit after the new gateway has read the cursor.
    ChangeLeader {
        stream: usize,
        are_proposals_kept: bool,
    },
}

#[derive(Clone, Copy)]
struct Channel {
    variant: Variant,
    hold_count: usize,
    max_fault_count: u8,
}

impl Channel {
    fn list_regular_actions() -> impl Iterator<Item = Action> {
        let list_actions = |stream| {
            [
                Action::SendRange(stream),
                Action::ReceiveRange { stream, is_credited: true },
                Action::ReceiveRange { stream, is_credited: false },
                Action::ReceiveStatus(stream),
                Action::Commit(stream),
            ]
        };
        [HOLDS, OUTCOMES].into_iter().flat_map(list_actions).chain([Action::Hold])
    }

    /// Returns `None`, with `state` unchanged, if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let streams = &mut state.streams;
        match action {
            Action::Hold => {
                let outbox = &mut streams[HOLDS].outbox;
                let channel_batch =
                    ChannelBatch { sequence: outbox.len() as u8, is_credited: true };
                (outbox.len() < self.hold_count).then(|| outbox.push(channel_batch))?;
            }
            Action::SendRange(stream) => self.send_range(&mut streams[stream])?,
            Action::ReceiveRange { stream, is_credited } => {
                let decision = (stream == HOLDS).then_some(is_credited);
                let channel_batch = self.receive_range(&mut streams[stream], decision)?;
                if stream == HOLDS && self.variant == Variant::UncommittedOutcome {
                    let outbox = &mut streams[OUTCOMES].outbox;
                    outbox.extend(
                        channel_batch.filter(|batch| usize::from(batch.sequence) == outbox.len()),
                    );
                }
            }
            Action::ReceiveStatus(stream) => {
                let Stream { status, sender, receiver, .. } = &mut streams[stream];
                let cursor = status.take().unwrap_or(*receiver);
                let position = sender.filter(|(cursor_sent, _)| cursor_sent.epoch == cursor.epoch);
                let next_index =
                    position.map_or(0, |(sent, _)| sent.next_index).max(cursor.next_index);
                *sender = Some((Cursor { next_index, ..cursor }, cursor.next_index));
            }
            Action::Commit(stream) => {
                let Stream { proposed, applied, .. } = &mut streams[stream];
                let channel_batch = proposed.pop_front()?;
                let is_next = usize::from(channel_batch.sequence) == applied.len();
                if is_next || self.variant == Variant::NoCursorCheck {
                    applied.push(channel_batch);
                    if stream == HOLDS && self.variant != Variant::UncommittedOutcome {
                        streams[OUTCOMES].outbox.push(channel_batch);
                    }
                }
            }
            Action::Timeout => {
                let hold = *streams[HOLDS].outbox.get(streams[OUTCOMES].applied.len())?;
                streams[OUTCOMES].applied.push(ChannelBatch { is_credited: false, ..hold });
            }
            Action::Fault(fault) => {
                self.inject_fault(streams, fault)?;
                state.fault_count += 1;
            }
        }
        Some(())
    }

    fn send_range(&self, stream: &mut Stream) -> Option<()> {
        let (position, reported_index) = stream.sender.as_mut()?;
        let channel_batch = stream.outbox.get(usize::from(position.next_index)).copied();
        let is_announced = position.next_index > *reported_index
            && stream.ranges.is_empty()
            && self.variant != Variant::NoPositionMessage;
        (channel_batch.is_some() || is_announced).then_some(())?;
        stream.ranges.push_back(Range { position: *position, channel_batch });
        position.next_index += u8::from(channel_batch.is_some());
        Some(())
    }

    /// Returns the channel batch that was proposed, if any.
    fn receive_range(
        &self,
        stream: &mut Stream,
        decision: Option<bool>,
    ) -> Option<Option<ChannelBatch>> {
        let (Range { position, channel_batch }, receiver) =
            (stream.ranges.pop_front()?, &mut stream.receiver);
        let is_gap = position.next_index > receiver.next_index && position.epoch == receiver.epoch;
        if is_gap && self.variant != Variant::NoEpochChange {
            receiver.epoch.1 += 1;
        }
        let channel_batch = channel_batch.filter(|_| position.next_index == receiver.next_index);
        let channel_batch = channel_batch.map(|batch| ChannelBatch {
            is_credited: decision.unwrap_or(batch.is_credited),
            ..batch
        });
        receiver.next_index += u8::from(channel_batch.is_some());
        stream.proposed.extend(channel_batch);
        Some(channel_batch)
    }

    fn inject_fault(&self, streams: &mut [Stream; 2], fault: Fault) -> Option<()> {
        match fault {
            Fault::Lose(stream) => drop(streams[stream].ranges.pop_front()?),
            Fault::Duplicate(stream) => {
                let ranges = &mut streams[stream].ranges;
                ranges.push_back(*ranges.front()?);
            }
            Fault::DelayStatus(stream) => streams[stream].status = Some(streams[stream].receiver),
            Fault::Reorder(stream) => {
                let ranges = &mut streams[stream].ranges;
                (ranges.len() > 1).then(|| ranges.rotate_left(1))?;
            }
            Fault::ChangeLeader { stream, are_proposals_kept } => {
                streams[1 - stream].sender = None;
                let Stream { receiver, proposed, applied, .. } = &mut streams[stream];
                proposed.retain(|_| are_proposals_kept);
                receiver.epoch = (receiver.epoch.0 + 1, 0);
                if self.variant != Variant::VolatileCursor {
                    receiver.next_index = applied.len() as u8;
                }
            }
        }
        Some(())
    }

    fn is_drained(&self, state: &State) -> bool {
        state.streams[OUTCOMES].applied.len() >= self.hold_count
    }

    /// Returns whether a fair schedule without faults ends every hold. The checker's `eventually`
    /// is unsound on graphs with cycles, which repeated statuses create.
    fn can_drain(&self, state: &State) -> bool {
        let mut state = state.clone();
        (0..40).any(|_| {
            Self::list_regular_actions()
                .for_each(|action| _ = self.apply_action(&mut state, action));
            self.is_drained(&state)
        })
    }
}

impl Model for Channel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(Self::list_regular_actions());
        actions.extend((self.variant == Variant::RefundOnTimeout).then_some(Action::Timeout));
        for stream in
            [HOLDS, OUTCOMES].into_iter().filter(|_| state.fault_count < self.max_fault_count)
        {
            let changes = [false, true]
                .map(|are_proposals_kept| Fault::ChangeLeader { stream, are_proposals_kept });
            let faults = [Fault::Lose, Fault::Duplicate, Fault::Reorder, Fault::DelayStatus]
                .map(|create| create(stream));
            actions.extend(faults.into_iter().chain(changes).map(Action::Fault));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACTLY_ONCE, |_, state: &State| {
                let [decisions, endings] = state.streams.each_ref().map(|stream| &stream.applied);
                let is_ordered = |channel_batches: &[ChannelBatch]| {
                    channel_batches.iter().zip(0..).all(|(batch, n)| batch.sequence == n)
                };
                is_ordered(decisions)
                    && is_ordered(endings)
                    && decisions.iter().zip(endings).all(|(decision, ending)| decision == ending)
            }),
            Property::always("resolved <= decided <= sent", |_, state: &State| {
                let [holds, outcomes] = &state.streams;
                [&outcomes.applied, &holds.applied, &holds.outbox].map(Vec::len).is_sorted()
            }),
            Property::always(PROGRESS, Self::can_drain),
            Property::sometimes("a release and a refund after a restart", |_, state: &State| {
                let Stream { applied, receiver, .. } = &state.streams[OUTCOMES];
                receiver.epoch.1 > 0
                    && applied
                        .windows(2)
                        .any(|window| window[0].is_credited != window[1].is_credited)
            }),
        ]
    }
}

const CHANNEL: Channel = Channel { variant: Variant::Complete, hold_count: 2, max_fault_count: 1 };

#[test]
fn protocol_is_safe_and_live() {
    assert_properties(CHANNEL);
}

#[test]
#[ignore = "explores millions of states"]
fn protocol_is_safe_and_live_with_two_faults() {
    assert_properties(Channel { max_fault_count: 2, ..CHANNEL });
}

#[test]
#[ignore = "explores millions of states"]
fn protocol_is_safe_and_live_with_three_holds() {
    assert_properties(Channel { hold_count: 3, ..CHANNEL });
}

#[test]
fn unsafe_variants_are_refuted() {
    for variant in [Variant::NoCursorCheck, Variant::RefundOnTimeout, Variant::UncommittedOutcome] {
        assert_counterexample(Channel { variant, ..CHANNEL }, EXACTLY_ONCE);
    }
}

#[test]
fn variants_that_strand_a_hold_are_refuted() {
    use Variant::*;
    for variant in [NoPositionMessage, NoEpochChange, VolatileCursor] {
        assert_counterexample(Channel { variant, ..CHANNEL }, PROGRESS);
    }
}
