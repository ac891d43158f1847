//! Adds an alarm, and the closure of both channels, ahead of the readmission.
//!
//! The region first runs a *rolled-back* chain, which is a copy of the old one from before or after
//! the backup. That chain and the peer end holds by each other's final heads, and the peer also by
//! an operator's verdict. [`crate::closure`] checks when evidence suffices. Here the peer may skip or
//! refund any hold that the old chain has decided and the rolled-back one has not.

use stateright::Property;

use super::{
    CONSERVED, Chain, NEVER_BOTH, NEVER_NEITHER, PEER, Phase, RESTORED, ROLLED_BACK, Readmission,
    State, Variant,
};
use crate::{assert_counterexample, assert_properties};

const NO_DOUBLE_PAYMENT: &str = "no hold that a closure has refunded is credited";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ClosureStep {
    RollBack,
    /// The peer records the alarm, and its head becomes final.
    RaiseAlarm,
    /// The peer's operator declares the loss, before the approval or before the channel reopens.
    DeclareLoss,
    /// The rolled-back chain ends its next hold. The peer's answer may be delayed for any time.
    EndOwnHold,
    /// The peer ends its hold with this sequence number, and skips the open ones before it.
    EndPeerHold(usize),
    /// An operator releases or refunds the peer's oldest open hold.
    ApplyVerdict {
        is_released: bool,
    },
}

impl Chain {
    fn end_hold(&mut self, index: usize, is_credited: bool) {
        let is_cancelled = self.holds[index].1;
        self.tree_size = self.holds.len();
        self.final_outcomes[index] = Some(is_credited && !is_cancelled);
        self.balance += i8::from(!is_credited && !is_cancelled);
    }

    fn find_open_hold(&self) -> Option<usize> {
        (self.outcomes.len()..self.holds.len()).find(|&index| self.final_outcomes[index].is_none())
    }
}

impl Readmission {
    pub(super) fn list_closure_steps(&self) -> impl Iterator<Item = ClosureStep> {
        use ClosureStep::*;
        let verdicts = [false, true].map(|is_released| ApplyVerdict { is_released });
        let steps = [RollBack, RaiseAlarm, DeclareLoss, EndOwnHold, EndPeerHold(0), EndPeerHold(1)];
        steps.into_iter().chain(verdicts).filter(|_| self.has_closure)
    }

    pub(super) fn list_closure_properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(NO_DOUBLE_PAYMENT, |_, state: &State| {
            // A later hold with the same id is the bank's own resend.
            let decisions = state.chains[PEER].decisions.iter().take(state.backup_hold_count);
            let mut pairs = decisions.zip(state.chains[ROLLED_BACK].final_outcomes);
            pairs.all(|(decision, outcome)| !(decision.1 && outcome == Some(false)))
        })];
        if self.id_counts[1] > 1 {
            properties.push(Property::sometimes("a skipped hold ends", |_, state: &State| {
                let peer = &state.chains[PEER];
                peer.final_outcomes == [None, Some(false)] && peer.outcomes == [true, false]
            }));
        }
        properties
    }
}

impl State {
    /// Returns `None` if `step` is not enabled.
    pub(super) fn apply_closure_step(&mut self, step: ClosureStep, variant: Variant) -> Option<()> {
        let [old, restored, peer, rolled_back] = &mut self.chains;
        let is_peer_stopped = self.final_count.is_some()
            && (self.phase < Phase::Approved
                || variant == Variant::NoRetirement
                    && self.backup.is_none()
                    && self.phase < Phase::Reopened);
        match step {
            ClosureStep::RollBack => (!self.has_rolled_back && self.phase < Phase::Approved)
                .then(|| (*rolled_back, self.has_rolled_back) = (old.clone(), true)),
            ClosureStep::RaiseAlarm => {
                (self.has_rolled_back && self.final_count.is_none() && self.phase < Phase::Approved)
                    .then(|| self.final_count = Some(peer.decisions.len()))
            }
            ClosureStep::DeclareLoss => {
                let backup = self.backup.take()?;
                self.final_count.get_or_insert(peer.decisions.len());
                if variant != Variant::NoRetirement {
                    (*restored, self.phase, self.indeterminate) = (backup, Phase::BackedUp, 0..0);
                }
                Some(())
            }
            ClosureStep::EndOwnHold => {
                let index = rolled_back.find_open_hold()?;
                let decision = peer.decisions[..self.final_count?].get(index);
                rolled_back.end_hold(index, decision.is_some_and(|decision| decision.1));
                Some(())
            }
            ClosureStep::EndPeerHold(index) => {
                let can_skip = |index: usize| {
                    peer.final_outcomes[index].is_some()
                        || (rolled_back.decisions.len()..old.decisions.len()).contains(&index)
                };
                let is_next = (peer.outcomes.len()..peer.holds.len()).contains(&index)
                    && (peer.outcomes.len()..index).all(can_skip)
                    && peer.final_outcomes[index..].iter().all(Option::is_none);
                let is_credited = rolled_back.decisions.get(index).is_some_and(|it| it.1);
                (is_peer_stopped && self.has_rolled_back && is_next)
                    .then(|| peer.end_hold(index, is_credited))
            }
            ClosureStep::ApplyVerdict { is_released } => {
                let index = peer.find_open_hold().filter(|_| is_peer_stopped)?;
                peer.end_hold(index, is_released);
                Some(())
            }
        }
    }

    /// Returns whether the backup has decided a hold otherwise than the peer has ended it.
    pub(super) fn is_backup_contradicted(&self) -> bool {
        let mut pairs =
            self.chains[RESTORED].decisions.iter().zip(self.chains[PEER].final_outcomes);
        pairs.any(|(decision, outcome)| outcome == Some(!decision.1))
    }
}

fn create_model(variant: Variant, id_counts: [u8; 2]) -> Readmission {
    Readmission { variant, id_counts, has_closure: true }
}

#[test]
fn every_hold_ends_once_after_a_closure() {
    for id_counts in [[2, 0], [0, 2], [1, 1]] {
        assert_properties(create_model(Variant::Complete, id_counts));
    }
}

#[test]
fn readmission_that_delivers_undecided_holds_after_an_alarm_pays_twice() {
    assert_counterexample(create_model(Variant::NoAbandonment, [1, 0]), NO_DOUBLE_PAYMENT);
}

#[test]
fn every_rule_for_final_outcomes_is_necessary() {
    for (variant, property) in [
        (Variant::NoFinalEvidence, NEVER_BOTH),
        (Variant::NoFinalEvidence, CONSERVED),
        (Variant::NoBackupCheck, NEVER_BOTH),
        (Variant::NoLateDelivery, NEVER_NEITHER),
        (Variant::RepeatedEnding, CONSERVED),
        (Variant::NoRetirement, NEVER_BOTH),
    ] {
        assert_counterexample(create_model(variant, [0, 2]), property);
    }
}
