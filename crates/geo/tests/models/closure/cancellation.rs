//! Adds the cancellation of holds to the closure's model.
//!
//! A source cancels a hold that is not in its tree, before or after any alarm. The refund is
//! immediate, and the hold keeps its sequence number, so the outcome stream or the closure ends it
//! once more. A fork of the source is a restore: the original chain is lost but may continue, and
//! the copy cancels nothing until a destination has accepted its head. Deposed leaders and
//! uncommitted commands are the subject of [`crate::cancellation`].

use stateright::Property;

use super::{
    BOTH_FAULTY, Closure, Destination, Ending, FAULTY_DESTINATION, FAULTY_SOURCE, Source, State,
    TRANSFER_COUNT, Variant,
};
use crate::{assert_counterexample, assert_properties};

const SINGLE_REFUND: &str = "no chain refunds a hold twice";
const NO_RELEASE: &str = "no chain releases a hold that it has cancelled";
const NO_CREDIT: &str = "no destination credits a hold that the surviving source has cancelled";

/// The chain of the source that a head is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Branch {
    #[default]
    BeforeFork,
    Lost,
    Restored,
}

/// The part of a source's state that cancellation adds. The arrays are indexed by sequence number.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Cancellations {
    tree_size: usize,
    pub is_masked: [bool; TRANSFER_COUNT as usize],
    refund_counts: [u8; TRANSFER_COUNT as usize],
    pub branch: Branch,
    needs_confirmation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum CancellationStep {
    /// An expiry has the same effect.
    Cancel(usize),
    /// A signing point adds the next hold to the tree, with its mask.
    ExtendTree,
    /// The destination accepts a head of the restored chain.
    ConfirmHead,
}

impl Destination {
    /// Heads of two branches contradict each other.
    pub(super) fn accepts_branch(&self, branch: Branch) -> bool {
        [Branch::BeforeFork, branch].contains(&self.source_branch)
    }
}

impl Closure {
    pub(super) fn list_cancellation_steps(&self) -> impl Iterator<Item = CancellationStep> {
        use CancellationStep::*;
        let steps = (0..TRANSFER_COUNT.into()).map(Cancel).chain([ExtendTree, ConfirmHead]);
        steps.filter(|_| self.has_cancellations)
    }

    /// Returns `None` if `step` is not enabled between these chains.
    pub(super) fn apply_cancellation_step(
        &self,
        source: &mut Source,
        destination: &mut Destination,
        step: CancellationStep,
    ) -> Option<()> {
        let (hold_count, state) = (source.holds.len(), &mut source.cancellations);
        match step {
            CancellationStep::Cancel(sequence) => {
                let is_unsent = (state.tree_size..hold_count).contains(&sequence);
                (is_unsent && !state.is_masked[sequence] && !state.needs_confirmation).then(|| {
                    state.is_masked[sequence] = true;
                    state.refund_counts[sequence] += 1;
                })
            }
            CancellationStep::ExtendTree => {
                (state.tree_size < hold_count).then(|| state.tree_size += 1)
            }
            CancellationStep::ConfirmHead => (state.needs_confirmation
                && destination.alarm.is_none()
                && destination.accepts_branch(state.branch))
            .then(|| (state.needs_confirmation, destination.source_branch) = (false, state.branch)),
        }
    }

    /// Returns the new chain of a fork of `original`.
    pub(super) fn fork_source(&self, original: &mut Source) -> Source {
        let mut copy = original.clone();
        if self.has_cancellations {
            original.cancellations.branch = Branch::Lost;
            copy.cancellations.branch = Branch::Restored;
            copy.cancellations.needs_confirmation = self.variant != Variant::NoRestoreFence;
        }
        copy
    }

    pub(super) fn is_in_tree(&self, source: &Source, sequence: usize) -> bool {
        !self.has_cancellations || sequence < source.cancellations.tree_size
    }

    /// Executes `ending` for the next hold of `source`. Returns `None` if that hold cannot end yet.
    pub(super) fn end_hold(&self, source: &mut Source, mut ending: Ending) -> Option<()> {
        let sequence = source.endings.len();
        if self.has_cancellations {
            (self.is_in_tree(source, sequence) || self.variant == Variant::NoTreeCheck)
                .then_some(())?;
            let is_mask_ignored = match self.variant {
                Variant::FinalOutcomeIgnoresMask => !matches!(ending, Ending::Streamed { .. }),
                Variant::LaterOutcomeIgnoresMask => source.endings.contains(&Ending::Skipped),
                Variant::VerdictIgnoresMask => ending == Ending::Released,
                _ => false,
            };
            let state = &mut source.cancellations;
            let is_cancelled = state.is_masked[sequence] && !is_mask_ignored;
            match ending {
                Ending::Streamed { is_credited: false } | Ending::Refused | Ending::Undecided => {
                    state.refund_counts[sequence] += u8::from(!is_cancelled);
                }
                Ending::Released if is_cancelled => ending = Ending::Skipped,
                Ending::Streamed { is_credited: true } | Ending::Released | Ending::Skipped => {}
            }
        }
        source.endings.push(ending);
        Some(())
    }

    pub(super) fn list_cancellation_properties(&self) -> Vec<Property<Self>> {
        if !self.has_cancellations {
            return Vec::new();
        }
        vec![
            Property::always(SINGLE_REFUND, |_, state: &State| {
                let mut counts = state.sources.iter().flat_map(|it| it.cancellations.refund_counts);
                counts.all(|refund_count| refund_count <= 1)
            }),
            Property::always(NO_RELEASE, |_, state: &State| {
                !state.has_cancelled_ending(Ending::Released)
                    && !state.has_cancelled_ending(Ending::Streamed { is_credited: true })
            }),
            Property::always(NO_CREDIT, |_, state: &State| {
                let decisions = state.destinations.iter().flat_map(|it| &it.decisions);
                decisions.filter(|(_, is_credited)| *is_credited).all(|&(id, _)| {
                    let mut sources = state.sources.iter();
                    !sources
                        .any(|it| it.cancellations.branch != Branch::Lost && it.is_cancelled(id))
                })
            }),
            Property::sometimes("the closure ends a refused cancellation", |_, state: &State| {
                state.has_cancelled_ending(Ending::Refused)
            }),
            Property::sometimes(
                "the closure ends an undecided cancellation",
                |_, state: &State| state.has_cancelled_ending(Ending::Undecided),
            ),
        ]
    }
}

impl Source {
    pub(super) fn is_cancelled(&self, id: u8) -> bool {
        self.holds.iter().zip(self.cancellations.is_masked).any(|hold| hold == (&id, true))
    }
}

impl State {
    fn has_cancelled_ending(&self, expected: Ending) -> bool {
        self.list_endings()
            .any(|(source, id, ending)| ending == expected && source.is_cancelled(id))
    }
}

#[test]
fn closure_with_cancellations_is_safe_whichever_region_forks() {
    for model in [FAULTY_SOURCE, FAULTY_DESTINATION, BOTH_FAULTY] {
        assert_properties(Closure { has_cancellations: true, ..model });
    }
}

#[test]
fn final_outcome_that_ignores_the_mask_refunds_twice() {
    for model in [FAULTY_SOURCE, FAULTY_DESTINATION] {
        let variant = Variant::FinalOutcomeIgnoresMask;
        assert_counterexample(Closure { variant, has_cancellations: true, ..model }, SINGLE_REFUND);
    }
}

#[test]
fn closure_with_cancellations_without_any_one_guard_is_refuted() {
    for (variant, model, property) in [
        (Variant::LaterOutcomeIgnoresMask, FAULTY_DESTINATION, SINGLE_REFUND),
        (Variant::NoTreeCheck, FAULTY_SOURCE, SINGLE_REFUND),
        (Variant::VerdictIgnoresMask, FAULTY_SOURCE, NO_RELEASE),
        (Variant::NoRestoreFence, FAULTY_SOURCE, NO_CREDIT),
    ] {
        assert_counterexample(Closure { variant, has_cancellations: true, ..model }, property);
    }
}
