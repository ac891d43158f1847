//! Cancellation of holds that never left their source, against heals, deposed leaders and restores.
//!
//! A channel batch has one transfer. An expiry is a cancellation that the leader originates, so one
//! action stands for both. A message that was sent can arrive at any later step, repeatedly or
//! never, and a leader can change the link's mode at any step. That covers every time of a cut and
//! of a heal. The retransmission of channel batches is the subject of the channel's model.
//!
//! A release plan is a function of an outcome and of the outbox, which has no masks. So a plan that
//! any leader could have built can be executed at any later step, repeatedly or never.

use std::collections::{BTreeSet, VecDeque};

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const NEVER_BOTH: &str = "no hold is credited and refunded, or refunded twice";
const NEVER_NEITHER: &str = "every hold is credited or refunded once the faults stop";
const MAX_PROPOSAL_COUNT: usize = 2;

/// The protocol, or a weakening of it that the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Complete,
    /// Only the leader checks that the hold is outside the tree, when it proposes the cancellation.
    NoTreeCheckAtExecution,
    /// Execution does not check that the hold is still open.
    NoRepeatCheck,
    /// The destination accepts a hold that the head only counts, so a leader can send it as soon
    /// as it has proposed the heal.
    NoTreeProof,
    /// The destination credits a hold in spite of its mask.
    MaskIgnored,
    /// The refusal of a cancelled hold refunds it like any other.
    NoSkip,
    /// A restart loses the masks.
    VolatileMasks,
    /// A restored region cancels at once.
    NoRestoreFence,
    /// A restored region cancels once the link answers, whatever the destination has recorded.
    ConfirmationByProbe,
    /// The destination decides a hold without recording the head whose tree has it.
    UnrecordedHead,
    /// The source does not send a cancelled hold.
    CancelledHoldOmitted,
    /// Execution refunds a plan's refused hold without consulting the mask.
    PlanIgnoresMask,
    /// Execution applies a plan that does not start at the cursor.
    PlanOffCursor,
}

/// The branch of the source's chain that a head is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Branch {
    #[default]
    BeforeBackup,
    AfterBackup,
    AfterRestore,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Hold {
    is_masked: bool,
    refund_count: u8,
}

/// The source's replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    holds: Vec<Hold>,
    tree_size: usize,
    resolved_count: usize,
    is_autonomous: bool,
    is_unconfirmed: bool,
    branch: Branch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Command {
    SetAutonomous(bool),
    Cancel(usize),
    Confirm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct ChannelBatch {
    branch: Branch,
    sequence: usize,
    is_masked: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    source: Source,
    proposals: VecDeque<Command>,
    /// The last state that a deposed leader executed, and whether it had proposed a heal.
    deposed: Option<(Source, bool)>,
    backup: Option<Source>,
    channel_batches: BTreeSet<ChannelBatch>,
    /// The destination's recorded head, its alarm, and whether it credited each hold.
    recorded_head: Branch,
    is_stopped: bool,
    decisions: Vec<bool>,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Hold,
    Propose(Command),
    Commit,
    SigningPoint,
    Send { sequence: usize, is_deposed: bool },
    RecordHead,
    Decide { channel_batch: ChannelBatch, is_creditable: bool },
    Resolve,
    ResolveByPlan { sequence: usize, is_deposed: bool },
    Backup,
    Fault(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The old leader keeps sending. Its first `kept_count` proposals still commit.
    ChangeLeader {
        kept_count: usize,
    },
    Restart,
    /// Without a comparison with the destination, which is impossible during an outage.
    Restore,
}

#[derive(Clone, Copy)]
struct Cancellation {
    variant: Variant,
    hold_count: usize,
    max_fault_count: u8,
}

impl Cancellation {
    /// Returns `None`, with `state` unchanged, if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let source = &mut state.source;
        match action {
            Action::Hold => (source.holds.len() < self.hold_count)
                .then(|| source.holds.push(Hold::default()))?,
            Action::Propose(command) => {
                self.can_propose(state, command).then(|| state.proposals.push_back(command))?;
            }
            Action::Commit => self.execute_command(source, state.proposals.pop_front()?),
            Action::SigningPoint => (!source.is_autonomous
                && source.tree_size < source.holds.len())
            .then(|| source.tree_size += 1)?,
            Action::Send { sequence, is_deposed } => {
                let (view, has_proposed_heal) = match is_deposed {
                    true => state.deposed.as_ref().map(|(view, position)| (view, *position))?,
                    false => (&state.source, state.has_proposed_heal()),
                };
                let is_masked = view.holds.get(sequence)?.is_masked;
                let is_provable = sequence < view.tree_size
                    || (self.variant == Variant::NoTreeProof && has_proposed_heal);
                let is_omitted = is_masked && self.variant == Variant::CancelledHoldOmitted;
                let channel_batch = ChannelBatch { branch: view.branch, sequence, is_masked };
                (is_provable && !is_omitted)
                    .then(|| state.channel_batches.insert(channel_batch))?;
            }
            Action::RecordHead => state.record_head(state.source.branch),
            Action::Decide { channel_batch, is_creditable } => {
                (channel_batch.sequence == state.decisions.len()).then_some(())?;
                let recorded_head = state.recorded_head;
                state.record_head(channel_batch.branch);
                if self.variant == Variant::UnrecordedHead {
                    state.recorded_head = recorded_head;
                }
                let is_cancelled = channel_batch.is_masked && self.variant != Variant::MaskIgnored;
                state
                    .decisions
                    .extend((!state.is_stopped).then_some(is_creditable && !is_cancelled));
            }
            Action::Resolve => {
                let sequence = source.resolved_count;
                let is_credited = *state.decisions.get(sequence)?;
                source.resolve_hold(sequence, is_credited, self.variant != Variant::NoSkip)?;
            }
            Action::ResolveByPlan { sequence, is_deposed } => {
                let view = if is_deposed { &state.deposed.as_ref()?.0 } else { &*source };
                let is_credited = *state.decisions.get(sequence)?;
                let is_at_cursor = sequence == source.resolved_count;
                let is_applied = is_at_cursor || self.variant == Variant::PlanOffCursor;
                (sequence < view.tree_size && is_applied).then_some(())?;
                let consults_mask = self.variant != Variant::PlanIgnoresMask;
                source.resolve_hold(sequence, is_credited, consults_mask)?;
            }
            Action::Backup => {
                (source.branch == Branch::BeforeBackup).then_some(())?;
                state.backup = Some(source.clone());
                source.branch = Branch::AfterBackup;
            }
            Action::Fault(fault) => {
                self.inject_fault(state, fault)?;
                state.fault_count += 1;
            }
        }
        Some(())
    }

    fn can_propose(&self, state: &State, command: Command) -> bool {
        let source = &state.source;
        state.proposals.len() < MAX_PROPOSAL_COUNT
            && match command {
                Command::SetAutonomous(is_autonomous) => is_autonomous != source.is_autonomous,
                Command::Cancel(sequence) => {
                    let hold = source.holds.get(sequence);
                    sequence >= source.tree_size && hold.is_some_and(|hold| !hold.is_masked)
                }
                Command::Confirm => {
                    let is_accepted =
                        state.recorded_head == Branch::AfterRestore && !state.is_stopped;
                    source.is_unconfirmed
                        && (is_accepted || self.variant == Variant::ConfirmationByProbe)
                }
            }
    }

    fn execute_command(&self, source: &mut Source, command: Command) {
        match command {
            Command::SetAutonomous(is_autonomous) => source.is_autonomous = is_autonomous,
            Command::Confirm => source.is_unconfirmed = false,
            Command::Cancel(sequence) => {
                let hold = &mut source.holds[sequence];
                if (sequence >= source.tree_size || self.variant == Variant::NoTreeCheckAtExecution)
                    && (!hold.is_masked || self.variant == Variant::NoRepeatCheck)
                    && !source.is_unconfirmed
                {
                    (hold.is_masked, hold.refund_count) = (true, hold.refund_count + 1);
                }
            }
        }
    }

    fn inject_fault(&self, state: &mut State, fault: Fault) -> Option<()> {
        match fault {
            Fault::ChangeLeader { kept_count } => {
                (kept_count <= state.proposals.len()).then_some(())?;
                state.deposed = Some((state.source.clone(), state.has_proposed_heal()));
                state.proposals.truncate(kept_count);
            }
            Fault::Restart => {
                state.proposals.clear();
                if self.variant == Variant::VolatileMasks {
                    state.source.holds.iter_mut().for_each(|hold| hold.is_masked = false);
                }
            }
            Fault::Restore => {
                let is_unconfirmed = self.variant != Variant::NoRestoreFence;
                let backup = state.backup.take()?;
                state.source = Source { is_unconfirmed, branch: Branch::AfterRestore, ..backup };
                state.proposals.clear();
            }
        }
        Some(())
    }

    /// Returns whether a heal and a fair schedule without faults end every hold as the destination
    /// decided, unless an alarm stops the channel.
    fn can_drain(&self, state: &State) -> bool {
        let mut state = state.clone();
        while self.apply_action(&mut state, Action::Commit).is_some() {}
        state.source.is_autonomous = false;
        state.record_head(state.source.branch);
        for sequence in 0..state.source.holds.len() {
            state.channel_batches.clear();
            self.apply_action(&mut state, Action::SigningPoint);
            self.apply_action(&mut state, Action::Send { sequence, is_deposed: false });
            if let Some(channel_batch) = state.channel_batches.pop_first() {
                self.apply_action(
                    &mut state,
                    Action::Decide { channel_batch, is_creditable: true },
                );
            }
            self.apply_action(&mut state, Action::Resolve);
        }
        let mut endings = state.source.holds.iter().zip(&state.decisions);
        state.is_stopped
            || (state.source.resolved_count == state.source.holds.len()
                && endings.all(|(hold, &is_credited)| is_credited || hold.refund_count > 0))
    }
}

impl Source {
    /// Returns `None` unless the hold is in the tree.
    fn resolve_hold(
        &mut self,
        sequence: usize,
        is_credited: bool,
        consults_mask: bool,
    ) -> Option<()> {
        let hold = self.holds[..self.tree_size].get_mut(sequence)?;
        let is_skipped = hold.is_masked && consults_mask;
        hold.refund_count += u8::from(!is_credited && !is_skipped);
        self.resolved_count = sequence + 1;
        Some(())
    }
}

impl State {
    fn has_proposed_heal(&self) -> bool {
        self.proposals.contains(&Command::SetAutonomous(false))
    }

    /// A head from after the backup and one from after the restore contradict each other.
    fn record_head(&mut self, branch: Branch) {
        self.is_stopped |=
            branch != self.recorded_head && branch.min(self.recorded_head) == Branch::AfterBackup;
        if !self.is_stopped {
            self.recorded_head = self.recorded_head.max(branch);
        }
    }

    fn has_no_double_payment(&self) -> bool {
        self.source.holds.iter().enumerate().all(|(sequence, hold)| {
            hold.refund_count + u8::from(self.decisions.get(sequence) == Some(&true)) <= 1
        })
    }
}

impl Model for Cancellation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Hold, Commit, SigningPoint, RecordHead, Resolve]);
        let commands = [Command::SetAutonomous(true), Command::SetAutonomous(false)];
        actions.extend(commands.into_iter().chain([Command::Confirm]).map(Propose));
        for sequence in 0..self.hold_count {
            actions.push(Propose(Command::Cancel(sequence)));
            actions.extend([false, true].map(|is_deposed| Send { sequence, is_deposed }));
            actions.extend([false, true].map(|is_deposed| ResolveByPlan { sequence, is_deposed }));
        }
        for &channel_batch in &state.channel_batches {
            actions
                .extend([false, true].map(|is_creditable| Decide { channel_batch, is_creditable }));
        }
        if state.fault_count < self.max_fault_count {
            use self::Fault::*;
            let changes = (0..=MAX_PROPOSAL_COUNT).map(|kept_count| ChangeLeader { kept_count });
            actions.extend(changes.chain([Restart, Restore]).map(Fault).chain([Backup]));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_BOTH, |_, state: &State| state.has_no_double_payment()),
            Property::always(NEVER_NEITHER, Self::can_drain),
            Property::sometimes("a restored region cancels again", |_, state: &State| {
                let Source { holds, branch, .. } = &state.source;
                *branch == Branch::AfterRestore
                    && holds.iter().any(|hold| hold.is_masked)
                    && state.proposals.iter().any(|proposal| matches!(proposal, Command::Cancel(_)))
                    && !state.source.is_unconfirmed
            }),
            Property::sometimes("a cancelled hold is skipped", |_, state: &State| {
                let resolved = &state.source.holds[..state.source.resolved_count];
                state.deposed.is_some() && resolved.iter().any(|hold| hold.is_masked)
            }),
        ]
    }
}

const CANCELLATION: Cancellation =
    Cancellation { variant: Variant::Complete, hold_count: 1, max_fault_count: 2 };

#[test]
fn protocol_is_safe_and_live() {
    assert_properties(CANCELLATION);
}

#[test]
#[ignore = "explores millions of states"]
fn protocol_is_safe_and_live_with_two_holds() {
    assert_properties(Cancellation { hold_count: 2, max_fault_count: 1, ..CANCELLATION });
}

#[test]
#[ignore = "explores millions of states"]
fn protocol_is_safe_and_live_with_three_faults() {
    assert_properties(Cancellation { max_fault_count: 3, ..CANCELLATION });
}

#[test]
fn variants_that_pay_twice_are_refuted() {
    use Variant::*;
    for variant in [
        NoTreeCheckAtExecution,
        NoRepeatCheck,
        NoTreeProof,
        MaskIgnored,
        NoSkip,
        VolatileMasks,
        NoRestoreFence,
        ConfirmationByProbe,
        UnrecordedHead,
        PlanIgnoresMask,
        PlanOffCursor,
    ] {
        assert_counterexample(Cancellation { variant, ..CANCELLATION }, NEVER_BOTH);
    }
}

#[test]
fn variant_that_strands_a_hold_is_refuted() {
    let variant = Variant::CancelledHoldOmitted;
    assert_counterexample(Cancellation { variant, ..CANCELLATION }, NEVER_NEITHER);
}
