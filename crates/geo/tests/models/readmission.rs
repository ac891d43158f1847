//! The readmission of a restored region, on both ordered channels with one peer.
//!
//! The backup is the region's state at any step. The *old* chain then keeps running for any number
//! of steps, and whatever it certified can arrive at any later step. That covers every time of the
//! loss, every delay, and a false attestation. Every transfer has the amount 1.

mod closure;

use stateright::{Model, Property};

use self::closure::ClosureStep;
use crate::{assert_counterexample, assert_properties};

const NEVER_BOTH: &str = "both ends agree on each outcome, and no id is credited twice";
const NEVER_NEITHER: &str = "every hold can end after the rebuild";
const CONSERVED: &str = "balances and open holds, less the shortfall, equal the issued money";
const NO_SILENT_REVERSAL: &str = "only an indeterminate hold contradicts a lost ending";

const OLD: usize = 0;
const RESTORED: usize = 1;
const PEER: usize = 2;
const ROLLED_BACK: usize = 3;
const ID_COUNT: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Complete,
    NoClosure,
    NoEpochCheck,
    NoHoldRebuild,
    NoDecisionRebuild,
    NoShortfall,
    NoCancellation,
    NoVerdict,
    /// After an alarm, the peer credits the holds of the backup that it had not decided.
    NoAbandonment,
    /// The rebuild reads only the outcomes that the peer got from the stream.
    NoFinalEvidence,
    /// The plan accepts a backup whose decision contradicts the peer's final outcome.
    NoBackupCheck,
    /// The peer takes no outcome batch that starts below an ended hold.
    NoLateDelivery,
    /// It takes it, and ends the hold again.
    RepeatedEnding,
    /// A declared loss permits verdicts, and leaves the approved epoch valid.
    NoRetirement,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd)]
enum Phase {
    #[default]
    Running,
    BackedUp,
    Approved,
    Rebuilt,
    Reopened,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Chain {
    /// The id of each hold, and whether it is cancelled.
    holds: Vec<(u8, bool)>,
    tree_size: usize,
    /// Whether each resolved hold was credited.
    outcomes: Vec<bool>,
    /// The same for each hold that a final head or a verdict has ended, by sequence number.
    final_outcomes: [Option<bool>; ID_COUNT as usize],
    /// The destination must refuse the holds below this that it has not decided.
    abandoned_count: usize,
    /// The id of each decided hold of the other region, and whether it was credited.
    decisions: Vec<(u8, bool)>,
    balance: i8,
    /// Another account, from which a local transfer can fund `balance`.
    reserve: i8,
    shortfall: i8,
}

impl Chain {
    fn send_hold(&mut self, id: u8) {
        self.holds.push((id, false));
        self.balance -= 1;
    }

    fn cancel_hold(&mut self, index: usize) {
        self.balance += i8::from(!std::mem::replace(&mut self.holds[index].1, true));
    }

    fn decide_hold(&mut self, source: &Self, is_accepted: bool) -> Option<()> {
        let &(id, is_cancelled) = source.holds[..source.tree_size].get(self.decisions.len())?;
        let is_credited =
            is_accepted && !is_cancelled && self.decisions.len() >= source.abandoned_count;
        self.decisions.push((id, is_credited));
        self.balance += i8::from(is_credited);
        Some(())
    }

    fn resolve_hold(&mut self, destination: &Self, variant: Variant) -> Option<()> {
        let &(_, is_cancelled) = self.holds[..self.tree_size].get(self.outcomes.len())?;
        let &(_, is_credited) = destination.decisions.get(self.outcomes.len())?;
        let is_late = self.final_outcomes[self.outcomes.len()..].iter().any(Option::is_some);
        (!is_late || variant != Variant::NoLateDelivery).then_some(())?;
        let has_ended = self.final_outcomes[self.outcomes.len()].is_some()
            && variant != Variant::RepeatedEnding;
        self.outcomes.push(is_credited);
        self.balance += i8::from(!is_credited && !is_cancelled && !has_ended);
        Some(())
    }

    /// Counts the balances, and the holds that are neither refunded nor credited.
    fn count_money(&self, destination: &Self) -> i8 {
        let is_open = |&index: &usize| {
            !self.holds[index].1
                && self.final_outcomes[index].is_none()
                && destination.decisions.get(index).is_none_or(|decision| !decision.1)
        };
        let open_count = (self.outcomes.len()..self.holds.len()).filter(is_open).count();
        self.balance + self.reserve - self.shortfall + open_count as i8
    }

    fn agrees_with(&self, destination: &Self) -> bool {
        let decisions = &destination.decisions;
        let outcomes: Vec<_> = decisions.iter().map(|proposal| proposal.1).collect();
        outcomes.starts_with(&self.outcomes)
            && outcomes
                .iter()
                .zip(self.final_outcomes)
                .all(|(&actual, ended)| ended != Some(!actual))
            && decisions.iter().enumerate().filter(|(_, entry)| entry.1).all(|(index, decision)| {
                self.holds.get(index) == Some(&(decision.0, false))
                    && !decisions[..index].contains(decision)
            })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    chains: [Chain; 4],
    phase: Phase,
    has_rolled_back: bool,
    /// The number of the peer's decisions at its alarm.
    final_count: Option<usize>,
    backup_hold_count: usize,
    /// It is kept until the one declared loss, after which a second rebuild starts from it.
    backup: Option<Chain>,
    indeterminate: std::ops::Range<usize>,
}

/// The first index is of the chain that acts, and the second of the one whose message it takes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Fund(usize),
    Send(usize, u8),
    Cancel(usize, u8),
    SigningPoint(usize),
    Decide(usize, usize, bool),
    Resolve(usize, usize),
    /// Takes the next step of the procedure. A rebuild credits the indeterminate holds if it is set.
    Advance(bool),
    Closure(ClosureStep),
}

struct Readmission {
    variant: Variant,
    /// The number of transfers from the lost region, and from the peer.
    id_counts: [u8; 2],
    has_closure: bool,
}

impl Readmission {
    fn rebuild_region(&self, state: &mut State, is_delivered: bool) {
        let ([_, region, peer, _], variant) = (&mut state.chains, self.variant);
        if state.final_count.is_some() && variant != Variant::NoAbandonment {
            region.abandoned_count = region.tree_size;
        }
        while variant != Variant::NoDecisionRebuild
            && let Some(&is_credited) = peer.outcomes.get(region.decisions.len())
        {
            region.decide_hold(peer, is_credited);
        }
        while variant != Variant::NoHoldRebuild
            && let Some(&(id, _)) = peer.decisions.get(region.holds.len())
        {
            region.send_hold(id);
        }
        if variant != Variant::NoVerdict {
            state.indeterminate = region.decisions.len()..peer.tree_size;
            for index in state.indeterminate.clone() {
                let ended =
                    peer.final_outcomes[index].filter(|_| variant != Variant::NoFinalEvidence);
                region.decide_hold(peer, ended.unwrap_or(is_delivered));
            }
        }
        if variant != Variant::NoCancellation {
            let unsent = region.tree_size.max(peer.decisions.len())..region.holds.len();
            unsent.for_each(|index| region.cancel_hold(index));
        }
        region.tree_size = region.holds.len();
        while region.resolve_hold(peer, variant).is_some() {}
        let shortfall = (-region.balance).max(0);
        region.balance += shortfall;
        region.shortfall = if variant == Variant::NoShortfall { 0 } else { shortfall };
    }

    fn accepts_messages(&self, state: &State, recipient: usize, sender: usize) -> bool {
        let phase = state.phase;
        match (recipient, sender, phase) {
            (OLD, PEER, _) | (PEER, OLD, Phase::Running | Phase::BackedUp) => {
                phase < Phase::Approved && (recipient == OLD || state.final_count.is_none())
            }
            (PEER, OLD, Phase::Reopened) => self.variant == Variant::NoEpochCheck,
            (PEER, OLD, _) => self.variant == Variant::NoClosure,
            (PEER, RESTORED, Phase::Reopened) | (RESTORED, PEER, _) => true,
            _ => false,
        }
    }
}

impl Model for Readmission {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let old = Chain { reserve: 1, ..Chain::default() };
        let peer = Chain { balance: 2, ..Chain::default() };
        vec![State { chains: [old, Chain::default(), peer, Chain::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([false, true].map(Action::Advance));
        actions.extend(self.list_closure_steps().map(Action::Closure));
        for side in (0..3).filter(|&side| side != RESTORED || state.phase >= Phase::Rebuilt) {
            let id_count = self.id_counts[usize::from(side == PEER)];
            actions.extend([Action::Fund(side), Action::SigningPoint(side)]);
            actions.extend(
                (0..id_count).flat_map(|id| [Action::Send(side, id), Action::Cancel(side, id)]),
            );
            for sender in (0..3).filter(|&sender| self.accepts_messages(state, side, sender)) {
                actions
                    .extend([false, true].map(|decision| Action::Decide(side, sender, decision)));
                actions.push(Action::Resolve(side, sender));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let chains = &mut state.chains;
        match action {
            Action::Fund(side) => chains[side].balance += std::mem::take(&mut chains[side].reserve),
            // The restored region accepts the resend of an id that it does not know.
            Action::Send(side, id) => {
                let is_next = chains[side].holds.len() == usize::from(id);
                (is_next && chains[side].balance > 0).then(|| chains[side].send_hold(id))?;
            }
            Action::Cancel(side, id) => {
                let unsent = chains[side].tree_size..chains[side].holds.len();
                unsent.contains(&id.into()).then(|| chains[side].cancel_hold(id.into()))?;
            }
            Action::SigningPoint(side) => chains[side].tree_size = chains[side].holds.len(),
            Action::Decide(side, sender, is_accepted) => {
                chains[side].decide_hold(&previous.chains[sender], is_accepted)?
            }
            Action::Resolve(side, sender) => {
                chains[side].resolve_hold(&previous.chains[sender], self.variant)?
            }
            Action::Closure(step) => state.apply_closure_step(step, self.variant)?,
            Action::Advance(is_delivered) => {
                state.phase = match previous.phase {
                    Phase::Running => {
                        chains[RESTORED] = chains[OLD].clone();
                        state.backup_hold_count = chains[OLD].holds.len();
                        state.backup = self.has_closure.then(|| chains[OLD].clone());
                        Phase::BackedUp
                    }
                    Phase::BackedUp => Phase::Approved,
                    Phase::Approved => {
                        (!state.is_backup_contradicted() || self.variant == Variant::NoBackupCheck)
                            .then_some(())?;
                        self.rebuild_region(&mut state, is_delivered);
                        Phase::Rebuilt
                    }
                    Phase::Rebuilt | Phase::Reopened => {
                        state.backup = None;
                        Phase::Reopened
                    }
                };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NEVER_BOTH, |_, state| {
                let [_, region, peer, _] = &state.chains;
                state.phase < Phase::Rebuilt || region.agrees_with(peer) && peer.agrees_with(region)
            }),
            Property::<Self>::always(NEVER_NEITHER, |model, state| {
                let [_, region, peer, _] = &state.chains;
                let can_drain = |(source, destination): (&Chain, &Chain)| {
                    let mut source = Chain { tree_size: source.holds.len(), ..source.clone() };
                    let mut destination = destination.clone();
                    while destination.decide_hold(&source, true).is_some() {}
                    while source.resolve_hold(&destination, model.variant).is_some() {}
                    [source.outcomes.len(), destination.decisions.len()] == [source.holds.len(); 2]
                };
                state.phase < Phase::Rebuilt
                    || [(region, peer), (peer, region)].into_iter().all(can_drain)
            }),
            Property::<Self>::always(CONSERVED, |_, state| {
                let [_, region, peer, _] = &state.chains;
                state.phase < Phase::Rebuilt
                    || region.count_money(peer) + peer.count_money(region) == 3
            }),
            Property::<Self>::always(NO_SILENT_REVERSAL, |_, state| {
                let [old, region, ..] = &state.chains;
                let mut decisions = old.decisions.iter().zip(&region.decisions).enumerate();
                // A later hold with the same id is the bank's own resend.
                let mut holds =
                    old.holds.iter().zip(&region.outcomes).take(state.backup_hold_count);
                decisions
                    .all(|(index, (lost, new))| lost == new || state.indeterminate.contains(&index))
                    && holds
                        .all(|(&(_, is_cancelled), &is_credited)| !(is_cancelled && is_credited))
            }),
        ];
        if self.has_closure {
            properties.extend(self.list_closure_properties());
            return properties;
        }
        properties.extend([
            Property::<Self>::sometimes("a lost local transfer leaves a shortfall", |_, state| {
                state.chains[RESTORED].shortfall > 0
            }),
            Property::<Self>::sometimes("an operator refunds a lost credit", |_, state| {
                let [old, region, ..] = &state.chains;
                old.decisions == [(0, true)] && region.decisions == [(0, false)]
            }),
        ]);
        properties
    }
}

fn create_model(variant: Variant) -> Readmission {
    Readmission { variant, id_counts: [ID_COUNT; 2], has_closure: false }
}

#[test]
fn every_hold_ends_once_with_two_holds_in_each_direction() {
    assert_properties(create_model(Variant::Complete));
}

#[test]
fn every_rule_is_necessary() {
    for (variant, property) in [
        (Variant::NoClosure, NEVER_BOTH),
        (Variant::NoEpochCheck, NEVER_BOTH),
        (Variant::NoHoldRebuild, CONSERVED),
        (Variant::NoHoldRebuild, NEVER_NEITHER),
        (Variant::NoDecisionRebuild, NEVER_BOTH),
        (Variant::NoShortfall, CONSERVED),
        (Variant::NoCancellation, NO_SILENT_REVERSAL),
        (Variant::NoVerdict, NO_SILENT_REVERSAL),
    ] {
        assert_counterexample(create_model(variant), property);
    }
}
