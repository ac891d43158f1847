//! The closure of one direction of a channel, one of whose regions forks.
//!
//! A fork copies a chain, and both copies may continue at any time. That includes every rollback,
//! and every return to an earlier disk. A source's forks give sequence numbers to the transfers in
//! any order. Alarms arrive at each chain separately, and a final head may be delayed for any time.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const NEVER_BOTH: &str = "the closure refunds no transfer that the surviving chain credited";
const NEVER_NEITHER: &str = "the closure releases only transfers that the surviving chain credited";
const CREDIT_STANDS: &str = "no transfer that a recorded head credited is refunded as undecided";
const TRANSFER_COUNT: u8 = 2;

/// The rules, or a weakening of them that the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Complete,
    /// A head from before the destination's alarm counts as final.
    NoFinalityCheck,
    /// A queued delivery executes after the destination's alarm, as at protocol version 2.
    DeliveryAfterAlarm,
    /// A fork that no operator has selected answers.
    NoSelection,
    /// The operator selects two forks.
    SecondSelection,
    /// A decision applies to whichever hold has its sequence number.
    NoTransferCheck,
    /// The source ignores the heads that it recorded before the alarm.
    NoRecordedCheck,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Ending {
    /// By the outcome stream, before the alarm.
    Streamed {
        is_credited: bool,
    },
    Released,
    Refused,
    Undecided,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Source {
    /// Transfer ids, by sequence number.
    holds: Vec<u8>,
    endings: Vec<Ending>,
    /// The decisions under the recorded head that has the most. The rules read only their number.
    recorded: Vec<(u8, bool)>,
    is_stopped: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Destination {
    /// Each transfer's id and whether it was credited, by sequence number.
    decisions: Vec<(u8, bool)>,
    /// A hold that is proposed and not yet executed.
    queued: Option<u8>,
    is_stopped: bool,
    is_selected: bool,
    /// The `decided_count` of the head that it sent as final.
    final_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    sources: Vec<Source>,
    destinations: Vec<Destination>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Fork,
    Hold(u8),
    SendHold,
    Decide { is_credited: bool },
    RecordHead,
    SendOutcome,
    StopSource,
    StopDestination,
    Select,
    SendFinalHead,
    Close,
}

#[derive(Clone, Copy)]
struct Closure {
    variant: Variant,
    is_source_faulty: bool,
    max_chain_count: usize,
}

impl Closure {
    /// Returns `None` if `step` is not enabled between these two chains.
    fn apply_step(
        &self,
        source: &mut Source,
        destination: &mut Destination,
        step: Step,
    ) -> Option<()> {
        let decisions = &mut destination.decisions;
        // The consistency proofs of the two stream trees.
        let is_connected = !source.is_stopped
            && decisions.iter().enumerate().all(|(index, &(id, is_credited))| {
                source.holds.get(index) == Some(&id)
                    && source
                        .endings
                        .get(index)
                        .is_none_or(|it| *it == Ending::Streamed { is_credited })
            })
            && source.endings.len() <= decisions.len();
        match step {
            Step::Fork => None,
            Step::Hold(id) => (!source.holds.contains(&id)).then(|| source.holds.push(id)),
            Step::SendHold => {
                let id = *source.holds.get(decisions.len())?;
                is_connected.then(|| destination.queued = Some(id))
            }
            Step::Decide { is_credited } => {
                let id = destination.queued.take()?;
                (!destination.is_stopped || self.variant == Variant::DeliveryAfterAlarm)
                    .then(|| decisions.push((id, is_credited)))
            }
            // Another region relays the head, so it can be of any fork.
            Step::RecordHead => (!source.is_stopped && decisions.len() > source.recorded.len())
                .then(|| source.recorded.clone_from(decisions)),
            Step::SendOutcome => {
                let &(_, is_credited) = decisions.get(source.endings.len())?;
                is_connected.then(|| source.endings.push(Ending::Streamed { is_credited }))
            }
            Step::StopSource => (!source.is_stopped).then(|| source.is_stopped = true),
            Step::StopDestination => {
                (!destination.is_stopped).then(|| destination.is_stopped = true)
            }
            Step::Select => destination.is_stopped.then(|| destination.is_selected = true),
            Step::SendFinalHead => {
                let is_final = destination.is_stopped || self.variant == Variant::NoFinalityCheck;
                let is_selected = destination.is_selected || self.variant == Variant::NoSelection;
                (is_final && is_selected).then(|| destination.final_count = Some(decisions.len()))
            }
            Step::Close => {
                self.derive_ending(source, destination).map(|it| source.endings.push(it))
            }
        }
    }

    fn derive_ending(&self, source: &Source, destination: &Destination) -> Option<Ending> {
        let sequence = source.endings.len();
        let held_id = *source.holds.get(sequence).filter(|_| source.is_stopped)?;
        if sequence < destination.final_count? {
            let (id, is_credited) = destination.decisions[sequence];
            let ending = if is_credited { Ending::Released } else { Ending::Refused };
            return (id == held_id || self.variant == Variant::NoTransferCheck).then_some(ending);
        }
        (sequence >= source.recorded.len() || self.variant == Variant::NoRecordedCheck)
            .then_some(Ending::Undecided)
    }
}

impl State {
    /// Iterates over each ending on any chain of the source, with that chain and the transfer's id.
    fn list_endings(&self) -> impl Iterator<Item = (&Source, u8, Ending)> {
        self.sources.iter().flat_map(|source| {
            source.holds.iter().zip(&source.endings).map(move |(&id, &ending)| (source, id, ending))
        })
    }

    fn is_credited(&self, id: u8) -> bool {
        self.destinations.iter().any(|it| it.is_selected && it.decisions.contains(&(id, true)))
    }
}

impl Model for Closure {
    type State = State;
    /// The indexes of a source's and a destination's chain, and their step.
    type Action = (usize, usize, Step);

    fn init_states(&self) -> Vec<State> {
        let destination =
            Destination { is_selected: self.is_source_faulty, ..Destination::default() };
        vec![State { sources: vec![Source::default()], destinations: vec![destination] }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let steps = [
            Fork,
            SendHold,
            RecordHead,
            SendOutcome,
            StopSource,
            StopDestination,
            Select,
            SendFinalHead,
            Close,
        ];
        let decisions = [true, false].map(|is_credited| Decide { is_credited });
        for step in steps.into_iter().chain(decisions).chain((0..TRANSFER_COUNT).map(Hold)) {
            for source in 0..state.sources.len() {
                actions.extend(
                    (0..state.destinations.len()).map(|destination| (source, destination, step)),
                );
            }
        }
    }

    fn next_state(
        &self,
        state: &State,
        (source, destination, step): Self::Action,
    ) -> Option<State> {
        let State { mut sources, mut destinations } = state.clone();
        let can_select = self.variant == Variant::SecondSelection
            || destinations.iter().all(|it| !it.is_selected);
        match step {
            Step::Fork if sources.len().max(destinations.len()) == self.max_chain_count => {
                return None;
            }
            Step::Fork if self.is_source_faulty => sources.push(sources[source].clone()),
            // A restore ends the selection.
            Step::Fork => destinations
                .push(Destination { is_selected: false, ..destinations[destination].clone() }),
            Step::Select if !can_select => return None,
            _ => self.apply_step(&mut sources[source], &mut destinations[destination], step)?,
        }
        // The order of a region's chains has no meaning.
        sources.sort();
        destinations.sort();
        Some(State { sources, destinations })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use Ending::*;
        vec![
            Property::always(NEVER_BOTH, |_, state: &State| {
                !state
                    .list_endings()
                    .any(|(_, id, it)| matches!(it, Refused | Undecided) && state.is_credited(id))
            }),
            Property::always(NEVER_NEITHER, |_, state: &State| {
                state.list_endings().all(|(_, id, it)| it != Released || state.is_credited(id))
            }),
            Property::always(CREDIT_STANDS, |_, state: &State| {
                !state.list_endings().any(|(source, id, it)| {
                    it == Undecided && source.recorded.contains(&(id, true))
                })
            }),
            Property::sometimes("a release and a refund after a fork", |_, state: &State| {
                state.sources.len() + state.destinations.len() > 2
                    && state.sources.iter().any(|it| it.endings == [Released, Undecided])
            }),
        ]
    }
}

fn create_model(variant: Variant, is_source_faulty: bool) -> Closure {
    Closure { variant, is_source_faulty, max_chain_count: 2 }
}

#[test]
fn closure_is_safe_whichever_region_forks() {
    for is_source_faulty in [false, true] {
        assert_properties(create_model(Variant::Complete, is_source_faulty));
    }
}

#[test]
#[ignore = "explores millions of states"]
fn closure_is_safe_with_three_chains() {
    for is_source_faulty in [false, true] {
        assert_properties(Closure {
            max_chain_count: 3,
            ..create_model(Variant::Complete, is_source_faulty)
        });
    }
}

#[test]
fn closure_without_any_one_guard_is_refuted() {
    for (variant, is_source_faulty, property) in [
        (Variant::NoFinalityCheck, true, NEVER_BOTH),
        (Variant::DeliveryAfterAlarm, false, NEVER_BOTH),
        (Variant::NoSelection, false, NEVER_BOTH),
        (Variant::SecondSelection, false, NEVER_BOTH),
        (Variant::NoTransferCheck, true, NEVER_BOTH),
        (Variant::NoTransferCheck, true, NEVER_NEITHER),
        (Variant::NoRecordedCheck, false, CREDIT_STANDS),
    ] {
        assert_counterexample(create_model(variant, is_source_faulty), property);
    }
}
