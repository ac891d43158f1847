//! The closure of one direction of a channel, either or both of whose regions fork.
//!
//! A fork copies a chain, and both copies may continue at any time. That includes every rollback,
//! every return to an earlier disk, and removed hosts that start again. A source's forks give
//! sequence numbers to the transfers in any order. Alarms arrive at each chain separately, and an
//! answer may be delayed for any time. A third region, the *witness*, never forks.

mod cancellation;

use stateright::{Model, Property};

use self::cancellation::{Branch, CancellationStep, Cancellations};
use crate::{assert_counterexample, assert_properties};

const NEVER_BOTH: &str = "the closure refunds no transfer that the surviving chain credited";
const NEVER_NEITHER: &str = "the closure releases only transfers that the surviving chain credited";
const CREDIT_STANDS: &str = "no surviving checkpoint credits a transfer refunded as undecided";
const RECORD_STANDS: &str = "an honest source refunds no transfer that its recorded head credits";
const SKIP_IS_NEEDED: &str = "with one faulty region, only a lost decision leaves a hold open";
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
    /// A destination without an alarm about itself answers before a checkpoint has its final head.
    NoCoverageCheck,
    /// A decision applies to whichever hold has its sequence number.
    NoTransferCheck,
    /// A hold counts as undecided if its number is at or above the final head's count.
    NoKeyLookup,
    /// The source ignores the heads that it recorded before the alarm.
    NoRecordedCheck,
    /// The source reads only its latest checkpoint.
    NoCheckpointSearch,
    /// The source reads its checkpoints only if it has an alarm about the destination.
    NoSearchAtStoppedSource,
    /// The source does not wait for a checkpoint that shows the witness's alarm.
    NoWitnessWait,
    /// A stopped source refunds by the answer of a stopped destination.
    NoDoubleLossCheck,
    /// It does so if this evidence of the witness, which has stopped the destination, clears the hold.
    WitnessClearance(Clearance),
    /// A final outcome ends a cancelled hold like any other.
    FinalOutcomeIgnoresMask,
    /// It does so only behind a skipped hold.
    LaterOutcomeIgnoresMask,
    /// The destination's credit releases a cancelled hold.
    VerdictIgnoresMask,
    /// The closure ends a hold that is not in the tree, and so can still be cancelled.
    NoTreeCheck,
    /// A restored source cancels at once.
    NoRestoreFence,
}

/// Candidate rules for a hold between two stopped regions. The gateway implements none of them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Clearance {
    /// No checkpoint has decided the hold's sequence number.
    SequenceAboveCount,
    /// No checkpoint has decided more holds than the final head.
    CountNotAboveFinal,
    /// Like `SequenceAboveCount`, and the decided holds are a prefix of the source's.
    SourcePrefix,
    /// The checkpointed decisions are a prefix of those under the final head.
    DestinationPrefix,
}

impl Clearance {
    /// `decisions` are those under the final head.
    fn clears_next_hold(
        self,
        source: &Source,
        decisions: &[Decision],
        commitment: &SignedCommitment,
    ) -> bool {
        let count = commitment.decisions.len();
        let is_above_count = source.endings.len() >= count;
        match self {
            Self::SequenceAboveCount => is_above_count,
            Self::CountNotAboveFinal => count <= decisions.len(),
            Self::SourcePrefix => {
                is_above_count
                    && commitment.decisions.iter().map(|it| &it.0).eq(&source.holds[..count])
            }
            Self::DestinationPrefix => decisions.starts_with(&commitment.decisions),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Side {
    Source,
    Destination,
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
    /// The hold stays open, and later ones can end.
    Skipped,
}

/// A transfer's id, and whether it was credited.
type Decision = (u8, bool);

/// What some heads of the destination have decided. The rules read only `max_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Heads {
    is_credited: [bool; TRANSFER_COUNT as usize],
    max_count: usize,
}

impl Heads {
    fn add_head(&mut self, decisions: &[Decision]) {
        for &(id, is_credited) in decisions {
            self.is_credited[usize::from(id)] |= is_credited;
        }
        self.max_count = self.max_count.max(decisions.len());
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Source {
    /// Transfer ids, by sequence number.
    holds: Vec<u8>,
    endings: Vec<Ending>,
    recorded: Heads,
    checkpointed: Heads,
    has_witness_alarm: bool,
    /// The subject of its alarm.
    alarm: Option<Side>,
    cancellations: Cancellations,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Destination {
    /// By sequence number.
    decisions: Vec<Decision>,
    /// A hold that is proposed and not yet executed, and whether it is masked.
    queued: Option<(u8, bool)>,
    /// The branch of the source's recorded head.
    source_branch: Branch,
    alarm: Option<Side>,
    /// Whether the chain survives: by the operator's choice if the alarm is about itself, and
    /// otherwise because a checkpoint has its final head.
    is_selected: bool,
    /// The `decided_count` of the head that it sent as final.
    final_count: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct SignedCommitment {
    /// Those of the destination's head in its latest checkpoint.
    decisions: Vec<Decision>,
    is_head_final: bool,
    has_stopped_destination: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    sources: Vec<Source>,
    destinations: Vec<Destination>,
    commitment: SignedCommitment,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Fork(Side),
    Hold(u8),
    SendHold,
    Decide {
        is_credited: bool,
    },
    RecordHead,
    SendOutcome,
    /// The destination and the other region are a majority.
    CheckpointWithWitness,
    CheckpointWithSource,
    /// The source gets the witness's checkpoints.
    CatchUp,
    /// A higher head of another fork replaces the one in the source's latest checkpoint.
    ReplaceHead,
    StopWitness,
    StopSource(Side),
    StopDestination(Side),
    Select,
    /// A chain answers although it is not selected.
    SendEarlyAnswer,
    Close,
    Cancellation(CancellationStep),
}

#[derive(Clone, Copy)]
struct Closure {
    variant: Variant,
    /// Whether an alarm can name the source, and the destination.
    is_faulty: [bool; 2],
    /// The numbers of chains of the source and of the destination.
    max_chain_counts: [usize; 2],
    /// Without it, the model has no refusal, no queued delivery and no recorded head.
    is_detailed: bool,
    /// Without it, each hold is in the tree at once, and none is cancelled.
    has_cancellations: bool,
}

impl Closure {
    fn is_faulty(&self, side: Side) -> bool {
        self.is_faulty[side as usize]
    }

    /// Returns `None` if `step` is not enabled between these chains.
    fn apply_step(
        &self,
        (source, destination, commitment): (&mut Source, &mut Destination, &mut SignedCommitment),
        step: Step,
    ) -> Option<()> {
        let has_same_branch = destination.accepts_branch(source.cancellations.branch);
        let decisions = &mut destination.decisions;
        // A session needs the consistency proofs of the stream trees, and of the dependencies.
        let has_decided_holds = |decisions: &[Decision]| {
            let ids = decisions.iter().map(|it| it.0);
            ids.eq(source.holds.iter().copied().take(decisions.len()))
        };
        let outcomes = decisions.iter().map(|it| Ending::Streamed { is_credited: it.1 });
        let is_connected = source.alarm.is_none()
            && has_same_branch
            && has_decided_holds(decisions)
            && outcomes.take(source.endings.len()).eq(source.endings.iter().copied());
        match step {
            Step::Fork(_) => None,
            Step::Hold(id) => (!source.holds.contains(&id)).then(|| source.holds.push(id)),
            Step::SendHold => {
                let id = *source.holds.get(decisions.len()).filter(|_| is_connected)?;
                self.is_in_tree(source, decisions.len()).then_some(())?;
                destination.source_branch = source.cancellations.branch;
                let is_masked = source.is_cancelled(id);
                match self.is_detailed {
                    true => destination.queued = Some((id, is_masked)),
                    false if destination.alarm.is_none() => decisions.push((id, !is_masked)),
                    false => return None,
                }
                Some(())
            }
            Step::Decide { is_credited } => {
                let (id, is_masked) = destination.queued.take()?;
                (destination.alarm.is_none() || self.variant == Variant::DeliveryAfterAlarm)
                    .then(|| decisions.push((id, is_credited && !is_masked)))
            }
            // Another region relays the head, so it can be of any fork.
            Step::RecordHead => {
                (self.is_detailed && self.is_faulty(Side::Destination) && source.alarm.is_none())
                    .then(|| source.recorded.add_head(decisions))
            }
            Step::SendOutcome => {
                let &(_, is_credited) = decisions.get(source.endings.len())?;
                is_connected.then(|| self.end_hold(source, Ending::Streamed { is_credited }))?
            }
            Step::CheckpointWithWitness => {
                let is_final = destination.alarm == Some(Side::Source);
                let is_extension = match commitment.is_head_final {
                    true => is_final && *decisions == commitment.decisions,
                    false => decisions.starts_with(&commitment.decisions),
                };
                let is_stopped = commitment.has_stopped_destination
                    || destination.alarm == Some(Side::Destination);
                (is_extension && !is_stopped).then(|| {
                    commitment.decisions.clone_from(decisions);
                    (commitment.is_head_final, destination.is_selected) = (is_final, is_final);
                })
            }
            Step::CheckpointWithSource => (is_connected && destination.alarm.is_none())
                .then(|| source.checkpointed.add_head(decisions)),
            Step::CatchUp => (source.alarm != Some(Side::Source)
                && has_decided_holds(&commitment.decisions))
            .then(|| {
                source.checkpointed.add_head(&commitment.decisions);
                source.has_witness_alarm = commitment.has_stopped_destination;
            }),
            // It changes nothing that a search of all checkpoints finds.
            Step::ReplaceHead => (self.variant == Variant::NoCheckpointSearch).then(|| {
                source.checkpointed.max_count = source.checkpointed.max_count.min(decisions.len());
            }),
            Step::StopWitness => {
                self.is_faulty(Side::Destination).then(|| commitment.has_stopped_destination = true)
            }
            Step::StopSource(subject) => {
                (source.alarm.is_none() && self.is_faulty(subject)).then_some(())?;
                source.alarm = Some(subject);
                Some(())
            }
            Step::StopDestination(subject) => {
                (destination.alarm.is_none() && self.is_faulty(subject)).then_some(())?;
                destination.alarm = Some(subject);
                Some(())
            }
            Step::Select => (destination.alarm == Some(Side::Destination))
                .then(|| destination.is_selected = true),
            Step::SendEarlyAnswer => {
                let unchecked_variant = match destination.alarm {
                    None => Variant::NoFinalityCheck,
                    Some(Side::Source) => Variant::NoCoverageCheck,
                    Some(Side::Destination) => Variant::NoSelection,
                };
                (self.variant == unchecked_variant)
                    .then(|| destination.final_count = Some(decisions.len()))
            }
            Step::Close => self
                .derive_ending(source, destination, commitment)
                .and_then(|ending| self.end_hold(source, ending)),
            Step::Cancellation(step) => self.apply_cancellation_step(source, destination, step),
        }
    }

    fn derive_ending(
        &self,
        source: &Source,
        destination: &Destination,
        commitment: &SignedCommitment,
    ) -> Option<Ending> {
        let (sequence, is_source_stopped) = (source.endings.len(), source.alarm? == Side::Source);
        let (held_id, final_count) = (*source.holds.get(sequence)?, destination.final_count?);
        let decisions = &destination.decisions[..final_count];
        let index = match self.variant {
            Variant::NoTransferCheck => (sequence < final_count).then_some(sequence),
            Variant::NoKeyLookup if sequence >= final_count => None,
            _ => decisions.iter().position(|it| it.0 == held_id),
        };
        match index {
            Some(index) if index != sequence && !is_source_stopped => return Some(Ending::Skipped),
            Some(index) if decisions[index].1 => return Some(Ending::Released),
            Some(_) => return Some(Ending::Refused),
            None => {}
        }
        let is_double_loss = is_source_stopped
            && destination.alarm == Some(Side::Destination)
            && match self.variant {
                Variant::NoDoubleLossCheck => false,
                Variant::WitnessClearance(rule) => {
                    commitment.has_stopped_destination.then_some(())?;
                    !rule.clears_next_hold(source, decisions, commitment)
                }
                _ => true,
            };
        let has_checkpoints =
            is_source_stopped || source.has_witness_alarm || self.variant == Variant::NoWitnessWait;
        let is_checkpointed = sequence < source.checkpointed.max_count
            && !(is_source_stopped && self.variant == Variant::NoSearchAtStoppedSource);
        let is_recorded = sequence.max(final_count) < source.recorded.max_count
            && self.variant != Variant::NoRecordedCheck;
        let is_number_decided = !is_source_stopped && sequence < final_count;
        let is_skipped = is_double_loss || is_checkpointed || is_recorded || is_number_decided;
        has_checkpoints.then_some(if is_skipped { Ending::Skipped } else { Ending::Undecided })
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

    /// Returns whether the operator has selected a chain, and another one survives too.
    fn has_second_selection(&self) -> bool {
        let selected = || self.destinations.iter().filter(|it| it.is_selected);
        selected().count() > 1 && selected().any(|it| it.alarm == Some(Side::Destination))
    }
}

impl Model for Closure {
    type State = State;
    /// The indexes of a source's and a destination's chain, and their step.
    type Action = (usize, usize, Step);

    fn init_states(&self) -> Vec<State> {
        // Only forks need the holds to arrive over time.
        let hold_count = if self.max_chain_counts[0] == 1 { TRANSFER_COUNT } else { 0 };
        let sources = vec![Source { holds: (0..hold_count).collect(), ..Source::default() }];
        vec![State {
            sources,
            destinations: vec![Destination::default()],
            commitment: SignedCommitment::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let sides = [Side::Source, Side::Destination];
        for source in 0..state.sources.len() {
            let steps = [Fork(Side::Source), CatchUp].into_iter().chain(sides.map(StopSource));
            actions.extend(steps.chain((0..TRANSFER_COUNT).map(Hold)).map(|it| (source, 0, it)));
        }
        for destination in 0..state.destinations.len() {
            let steps = [Fork(Side::Destination), CheckpointWithWitness, Select, SendEarlyAnswer];
            let decisions = [true, false].map(|is_credited| Decide { is_credited });
            let steps = steps.into_iter().chain(decisions).chain(sides.map(StopDestination));
            actions.extend(steps.map(|step| (0, destination, step)));
            let steps =
                [SendHold, RecordHead, SendOutcome, CheckpointWithSource, ReplaceHead, Close];
            for source in 0..state.sources.len() {
                let steps =
                    steps.into_iter().chain(self.list_cancellation_steps().map(Cancellation));
                actions.extend(steps.map(|step| (source, destination, step)));
            }
        }
        actions.push((0, 0, StopWitness));
    }

    fn next_state(
        &self,
        state: &State,
        (source, destination, step): Self::Action,
    ) -> Option<State> {
        let mut next = state.clone();
        let State { sources, destinations, commitment } = &mut next;
        let [max_source_count, max_destination_count] = self.max_chain_counts;
        match step {
            // The ids are symmetric.
            Step::Hold(1..) if sources.iter().all(|it| it.holds.is_empty()) => return None,
            Step::Fork(Side::Source) if sources.len() < max_source_count => {
                let copy = self.fork_source(&mut sources[source]);
                sources.push(copy);
            }
            // A restore ends the selection.
            Step::Fork(Side::Destination) if destinations.len() < max_destination_count => {
                let original = destinations[destination].clone();
                destinations.push(Destination {
                    is_selected: false,
                    final_count: None,
                    ..original
                });
            }
            _ => self.apply_step(
                (&mut sources[source], &mut destinations[destination], commitment),
                step,
            )?,
        }
        for destination in destinations.iter_mut().filter(|it| it.is_selected) {
            destination.final_count.get_or_insert(destination.decisions.len());
        }
        // The order of a region's chains has no meaning.
        sources.sort();
        destinations.sort();
        (self.variant == Variant::SecondSelection || !next.has_second_selection()).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use Ending::*;
        let mut properties = vec![
            Property::always(NEVER_BOTH, |_, state: &State| {
                !state
                    .list_endings()
                    .any(|(_, id, it)| matches!(it, Refused | Undecided) && state.is_credited(id))
            }),
            Property::always(NEVER_NEITHER, |_, state: &State| {
                state.list_endings().all(|(_, id, it)| it != Released || state.is_credited(id))
            }),
            Property::always(CREDIT_STANDS, |_, state: &State| {
                !state.list_endings().filter(|it| it.2 == Undecided).any(|(source, id, _)| {
                    source.checkpointed.is_credited[usize::from(id)]
                        || state.commitment.decisions.contains(&(id, true))
                })
            }),
            Property::always(RECORD_STANDS, |model: &Self, state: &State| {
                model.is_faulty(Side::Source)
                    || !state.list_endings().any(|(source, id, it)| {
                        it == Undecided && source.recorded.is_credited[usize::from(id)]
                    })
            }),
            Property::always(SKIP_IS_NEEDED, |model: &Self, state: &State| {
                model.is_faulty(Side::Source) && model.is_faulty(Side::Destination)
                    || state.list_endings().filter(|it| it.2 == Skipped).all(|(source, id, _)| {
                        let destinations = state.destinations.iter();
                        let mut lost = destinations.filter(|it| !it.is_selected);
                        source.is_cancelled(id)
                            || lost.any(|it| it.decisions.iter().any(|it| it.0 == id))
                    })
            }),
            Property::sometimes(
                "the rules end a hold after a loss",
                |model: &Self, state: &State| {
                    let expected = match model.is_faulty {
                        [false, _] => [Skipped, Undecided],
                        [_, false] => [Undecided, Released],
                        _ if model.max_chain_counts[0] == 1 => [Released, Skipped],
                        _ => [Skipped, Released],
                    };
                    state.sources.iter().any(|it| it.endings == expected)
                },
            ),
        ];
        properties.extend(self.list_cancellation_properties());
        properties
    }
}

const FAULTY_SOURCE: Closure = Closure {
    variant: Variant::Complete,
    is_faulty: [true, false],
    max_chain_counts: [2, 1],
    is_detailed: true,
    has_cancellations: false,
};
const FAULTY_DESTINATION: Closure =
    Closure { is_faulty: [false, true], max_chain_counts: [1, 2], ..FAULTY_SOURCE };
const BOTH_FAULTY: Closure =
    Closure { is_faulty: [true, true], is_detailed: false, ..FAULTY_DESTINATION };

#[test]
fn closure_is_safe_whichever_region_forks() {
    [FAULTY_SOURCE, FAULTY_DESTINATION, BOTH_FAULTY].into_iter().for_each(assert_properties);
}

#[test]
#[ignore = "explores millions of states"]
fn closure_is_safe_with_more_chains() {
    assert_properties(Closure { max_chain_counts: [3, 1], ..FAULTY_SOURCE });
    assert_properties(Closure { max_chain_counts: [1, 3], ..FAULTY_DESTINATION });
    assert_properties(Closure { is_detailed: true, ..BOTH_FAULTY });
    assert_properties(Closure { max_chain_counts: [2, 2], ..BOTH_FAULTY });
}

fn create_clearance_model(rule: Clearance) -> Closure {
    Closure { variant: Variant::WitnessClearance(rule), max_chain_counts: [2, 2], ..BOTH_FAULTY }
}

/// The witness's heads have only counts, and a rolled-back source reuses sequence numbers.
#[test]
fn counts_of_the_witness_cannot_clear_a_hold_between_two_stopped_regions() {
    for rule in [Clearance::SequenceAboveCount, Clearance::CountNotAboveFinal] {
        assert_counterexample(create_clearance_model(rule), CREDIT_STANDS);
    }
}

#[test]
#[ignore = "explores millions of states"]
fn prefix_proofs_to_the_witness_can_clear_a_hold_between_two_stopped_regions() {
    for rule in [Clearance::SourcePrefix, Clearance::DestinationPrefix] {
        assert_properties(create_clearance_model(rule));
    }
}

#[test]
fn closure_without_any_one_guard_is_refuted() {
    for (variant, model, property) in [
        (Variant::NoFinalityCheck, FAULTY_SOURCE, NEVER_BOTH),
        (Variant::DeliveryAfterAlarm, FAULTY_DESTINATION, NEVER_BOTH),
        (Variant::NoSelection, FAULTY_DESTINATION, NEVER_BOTH),
        (Variant::SecondSelection, FAULTY_DESTINATION, NEVER_BOTH),
        (Variant::NoCoverageCheck, BOTH_FAULTY, NEVER_BOTH),
        (Variant::NoCoverageCheck, BOTH_FAULTY, CREDIT_STANDS),
        (Variant::NoTransferCheck, FAULTY_SOURCE, NEVER_BOTH),
        (Variant::NoTransferCheck, FAULTY_SOURCE, NEVER_NEITHER),
        (Variant::NoKeyLookup, FAULTY_SOURCE, NEVER_BOTH),
        (Variant::NoRecordedCheck, FAULTY_DESTINATION, RECORD_STANDS),
        (Variant::NoCheckpointSearch, FAULTY_DESTINATION, CREDIT_STANDS),
        (Variant::NoSearchAtStoppedSource, BOTH_FAULTY, CREDIT_STANDS),
        (Variant::NoWitnessWait, FAULTY_DESTINATION, CREDIT_STANDS),
        (Variant::NoDoubleLossCheck, BOTH_FAULTY, CREDIT_STANDS),
    ] {
        assert_counterexample(Closure { variant, ..model }, property);
    }
}
