//! An exhaustive model of a recovery, which uses the production [`select_base`].
//!
//! Raft is abstract: an election is one step, and replication copies the whole log. A leader counts
//! acknowledgements at any later time, also those that their members have forgotten. The operator
//! starts a recovery at any time, with any majority, and may abandon it after any step. Members
//! outside it keep running. A lost disk is detected, as the operator states.

use std::collections::BTreeMap;

use stateright::{Checker, HasDiscoveries, Model, Property};
use zledger_consensus::{
    Epoch, EpochStart, LogPosition, LogReport, create_epoch_id, has_epoch_boundary,
    is_loss_excluded, select_base,
};

/// The protocol, or the omission of one rule, which the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Complete,
    /// A member reports its log, and continues in its epoch until it starts the next.
    NoSeal,
    /// A member votes for a log that ends before the base.
    NoMinimumLog,
    /// Members of different epochs vote for each other.
    NoSeparation,
    /// A member that joins an epoch counts at once.
    TrustedJoin,
    /// A recovery ignores that an interrupted one accepted a loss.
    NoInheritedLoss,
    /// A recovery ignores the base of an interrupted one.
    NoInheritedBase,
    /// A member that is not intact starts before the intact ones.
    NoStartOrder,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    epoch: Epoch,
    term: u64,
    /// The term of each entry.
    log: Vec<u64>,
    commit_index: usize,
    is_behind: bool,
    /// Whether it is behind only because it has joined an epoch.
    has_joined_intact: bool,
    /// On a leader, the members that have acknowledged its log.
    acknowledgements: Option<u8>,
    /// On a leader, whether a later epoch had committed an entry before its last proposal.
    is_superseded: bool,
}

impl Member {
    fn get_position(&self, index: usize) -> LogPosition {
        let term = index.checked_sub(1).map_or(0, |offset| self.log[offset]);
        LogPosition { term, index: index as u64 }
    }

    fn get_log_end(&self) -> LogPosition {
        self.get_position(self.log.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Recovery {
    id: u64,
    members: u8,
    reports: BTreeMap<u8, LogReport>,
    /// The intact members that have started an epoch which declares no loss.
    started_members: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    members: Vec<Member>,
    recovery: Recovery,
    recovery_count: u8,
    entry_count: u8,
    loss_count: u8,
    /// The longest committed log of the last epoch that has committed, and that epoch's start.
    committed: (Vec<u64>, EpochStart),
    has_undeclared_loss: bool,
    has_superseded_commit: bool,
    has_lossless_recovery: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Elect { candidate: usize, voters: u8 },
    Propose(usize),
    Replicate { leader: usize, follower: usize },
    Commit(usize),
    LoseDisk(usize),
    BeginRecovery { members: u8 },
    Seal(usize),
    Start(usize),
    Join { member: usize, source: usize },
}

#[derive(Clone, Copy)]
struct Group {
    variant: Variant,
    member_count: usize,
    max_entry_count: u8,
    max_recovery_count: u8,
    max_loss_count: u8,
    /// Whether a recovery can precede the first commit and the loss of a disk.
    has_early_recovery: bool,
}

fn list_members(mask: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |index| mask >> index & 1 == 1)
}

impl Group {
    fn is_majority(&self, mask: u8) -> bool {
        2 * mask.count_ones() as usize > self.member_count
    }

    fn can_exchange(&self, first: &Member, second: &Member) -> bool {
        let is_active = |it: &Member| self.variant == Variant::NoSeal || !it.epoch.is_sealed();
        let is_same_epoch = first.epoch.start.id == second.epoch.start.id;
        is_active(first)
            && is_active(second)
            && (is_same_epoch || self.variant == Variant::NoSeparation)
    }

    fn create_report(&self, member: &Member) -> LogReport {
        let mut epoch = member.epoch;
        epoch.start.may_lack_commits &=
            self.variant != Variant::NoInheritedLoss && !member.has_joined_intact;
        if self.variant == Variant::NoInheritedBase {
            epoch.start.base = LogPosition::default();
        }
        LogReport {
            term: member.term,
            epoch,
            last: member.get_log_end(),
            committed: member.get_position(member.commit_index),
            is_behind: member.is_behind && !member.has_joined_intact,
            voter_groups: vec![(0..self.member_count as u8).collect()],
        }
    }

    fn elect_leader(&self, state: &mut State, index: usize, voters: u8) -> Option<()> {
        let candidate = &state.members[index];
        let is_granted = |voter: &Member| {
            let minimum = match self.variant {
                Variant::NoMinimumLog => voter.get_log_end(),
                _ => voter.get_log_end().max(voter.epoch.start.base),
            };
            self.can_exchange(candidate, voter)
                && !voter.is_behind
                && candidate.get_log_end() >= minimum
        };
        let members = list_members(voters).map(|voter| &state.members[voter]);
        (voters >> index & 1 == 1 && members.clone().all(is_granted)).then_some(())?;
        let term = members.map(|voter| voter.term).max()? + 1;
        for voter in list_members(voters) {
            (state.members[voter].term, state.members[voter].acknowledgements) = (term, None);
        }
        self.propose_entry(state, index)
    }

    fn propose_entry(&self, state: &mut State, index: usize) -> Option<()> {
        state.entry_count += 1;
        let leader = &mut state.members[index];
        leader.log.push(leader.term);
        leader.acknowledgements = Some(1 << index);
        leader.is_superseded = leader.epoch.start.id < state.committed.1.id;
        (state.entry_count <= self.max_entry_count).then_some(())
    }

    fn replicate_log(&self, state: &mut State, index: usize, follower: usize) -> Option<()> {
        let leader = state.members[index].clone();
        let acknowledgements = leader.acknowledgements?;
        // The rejoin entry commits only while a quorum still follows this leader.
        let current = (0..self.member_count).filter(|&it| {
            let member = &state.members[it];
            !member.is_behind && member.term == leader.term && self.can_exchange(&leader, member)
        });
        let can_rejoin = self.is_majority(current.fold(0, |mask, it| mask | 1 << it))
            && leader.commit_index == leader.log.len();
        let member = &mut state.members[follower];
        let has_conflict = !leader.log.starts_with(&member.log[..member.commit_index]);
        (self.can_exchange(&leader, member) && member.term <= leader.term && !has_conflict)
            .then_some(())?;
        (member.term, member.log, member.acknowledgements) = (leader.term, leader.log, None);
        member.commit_index = member.commit_index.max(leader.commit_index);
        member.is_behind &= !can_rejoin;
        member.has_joined_intact &= member.is_behind;
        let mask = u8::from(!member.is_behind) << follower;
        state.members[index].acknowledgements = Some(acknowledgements | mask);
        Some(())
    }

    fn commit_log(&self, state: &mut State, index: usize) -> Option<()> {
        let leader = &mut state.members[index];
        self.is_majority(leader.acknowledgements?).then_some(())?;
        leader.commit_index = leader.log.len();
        let ((committed, last_start), start) = (&state.committed, leader.epoch.start);
        state.has_superseded_commit |= leader.is_superseded;
        if committed.starts_with(&leader.log) {
            return Some(());
        }
        // The ids of two recoveries are in their order, also if a lost disk makes their numbers equal.
        if start.id < last_start.id {
            // The acknowledgements preceded the seal, and the later epoch lacks the entry.
            let has_declaration = state.has_declared_loss();
            state.has_undeclared_loss |= !has_declaration;
            return Some(());
        }
        let is_new_epoch = start.id != last_start.id;
        let is_extension = leader.log.starts_with(committed);
        state.has_undeclared_loss |= !(is_extension || is_new_epoch && start.may_lack_commits);
        state.has_lossless_recovery |= is_new_epoch && !start.may_lack_commits;
        let may_lack_commits = start.may_lack_commits || last_start.may_lack_commits;
        state.committed = (leader.log.clone(), EpochStart { may_lack_commits, ..start });
        Some(())
    }

    fn seal_member(&self, state: &mut State, index: usize) -> Option<()> {
        let (member, recovery) = (&mut state.members[index], &mut state.recovery);
        // The operator sends each step once. A repeated seal could reach a disk that has forgotten it.
        let is_due =
            recovery.members >> index & 1 == 1 && !recovery.reports.contains_key(&(index as u8));
        (is_due && member.epoch.can_seal(recovery.id, member.term)).then_some(())?;
        member.epoch.id = recovery.id;
        member.acknowledgements.take_if(|_| self.variant != Variant::NoSeal);
        recovery.reports.insert(index as u8, self.create_report(member));
        Some(())
    }

    fn start_member(&self, state: &mut State, index: usize) -> Option<()> {
        let (member, Recovery { id, members, reports, started_members }) =
            (&mut state.members[index], &mut state.recovery);
        let is_complete = reports.len() == members.count_ones() as usize;
        (is_complete && member.epoch.id == *id && member.epoch.is_sealed()).then_some(())?;
        let selection = select_base(reports).filter(|it| it.has_majority)?;
        let (base, may_lack_commits) = (selection.base, selection.may_lack_commits);
        if !may_lack_commits && self.variant != Variant::NoStartOrder {
            match reports[&(index as u8)].is_intact() {
                true => *started_members |= 1 << index,
                false => {
                    is_loss_excluded(reports, |it| *started_members >> it & 1 == 1).then_some(())?
                }
            }
        }
        member.epoch.start = EpochStart { id: *id, base, may_lack_commits };
        (member.term, member.is_behind, member.acknowledgements) = (*id, false, None);
        member.has_joined_intact = false;
        Some(())
    }

    fn join_epoch(&self, state: &mut State, index: usize, source: usize) -> Option<()> {
        let source = &state.members[source];
        let start = source.epoch.start;
        (source.get_position(source.commit_index).term >= start.id).then_some(())?;
        let member = &mut state.members[index];
        let is_later = has_epoch_boundary(member.epoch.id, start.id)
            || (member.epoch.id == start.id && member.epoch.is_sealed());
        is_later.then_some(())?;
        member.has_joined_intact = self.create_report(member).is_intact();
        (member.epoch, member.term) = (Epoch { id: start.id, start }, start.id);
        (member.is_behind, member.acknowledgements) = (self.variant != Variant::TrustedJoin, None);
        Some(())
    }
}

impl State {
    /// Returns whether an epoch that has committed an entry declared a loss.
    fn has_declared_loss(&self) -> bool {
        self.committed.1.may_lack_commits
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { members: vec![Member::default(); self.member_count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let majorities = (0..1 << self.member_count).filter(|&mask| self.is_majority(mask));
        let is_late = !state.committed.0.is_empty() && state.loss_count > 0;
        if state.recovery_count < self.max_recovery_count && (is_late || self.has_early_recovery) {
            actions.extend(majorities.clone().map(|members| Action::BeginRecovery { members }));
        }
        for index in 0..self.member_count {
            let smallest = |mask: &u8| mask.count_ones() as usize == self.member_count / 2 + 1;
            // The members are alike, so the first leader is member 0.
            let elections = (majorities.clone().filter(smallest))
                .filter(|_| index == 0 || state.entry_count > 0);
            actions.extend(elections.map(|voters| Action::Elect { candidate: index, voters }));
            actions.extend([Action::Commit(index), Action::Seal(index), Action::Start(index)]);
            if state.members[index].acknowledgements.is_some() {
                actions.push(Action::Propose(index));
            }
            if state.loss_count < self.max_loss_count {
                actions.push(Action::LoseDisk(index));
            }
            for other in (0..self.member_count).filter(|&other| other != index) {
                actions.push(Action::Replicate { leader: index, follower: other });
                actions.push(Action::Join { member: index, source: other });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Elect { candidate, voters } => {
                self.elect_leader(&mut state, candidate, voters)?
            }
            Action::Propose(leader) => self.propose_entry(&mut state, leader)?,
            Action::Replicate { leader, follower } => {
                self.replicate_log(&mut state, leader, follower)?;
            }
            Action::Commit(leader) => self.commit_log(&mut state, leader)?,
            Action::LoseDisk(index) => {
                state.members[index] = Member { is_behind: true, ..Member::default() };
                state.loss_count += 1;
            }
            Action::BeginRecovery { members } => {
                let terms = list_members(members).map(|it| &state.members[it]);
                let max_term = terms.map(|it| it.term.max(it.epoch.id)).max()?;
                state.recovery_count += 1;
                let id = create_epoch_id(max_term, 100 * u64::from(state.recovery_count));
                state.recovery = Recovery { id, members, ..Recovery::default() };
            }
            Action::Seal(index) => self.seal_member(&mut state, index)?,
            Action::Start(index) => self.start_member(&mut state, index)?,
            Action::Join { member, source } => self.join_epoch(&mut state, member, source)?,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DECLARED_LOSS, |_, state: &State| !state.has_undeclared_loss),
            Property::always(SINGLE_EPOCH, |_, state: &State| !state.has_superseded_commit),
            Property::sometimes("a recovery loses nothing", |_, state: &State| {
                state.has_lossless_recovery && state.committed.0.len() > 1 && state.loss_count > 0
            }),
        ]
    }
}

const DECLARED_LOSS: &str = "only an epoch that declares a loss lacks a committed entry";
const SINGLE_EPOCH: &str = "no epoch commits a new entry after a later one has";

const ONE_RECOVERY: Group = Group {
    variant: Variant::Complete,
    member_count: 3,
    max_entry_count: 2,
    max_recovery_count: 1,
    max_loss_count: 1,
    has_early_recovery: true,
};
const TWO_RECOVERIES: Group =
    Group { max_recovery_count: 2, has_early_recovery: false, ..ONE_RECOVERY };

fn assert_safety(group: Group) {
    let checker =
        group.checker().finish_when(HasDiscoveries::AnyFailures).threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_counterexample(variant: Variant, group: Group) {
    let builder = Group { variant, ..group }.checker();
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let path = [DECLARED_LOSS, SINGLE_EPOCH].into_iter().find_map(|name| checker.discovery(name));
    println!("{:?}", path.expect("the variant is unsafe").into_actions());
}

#[test]
fn recovery_of_three_members_is_safe() {
    assert_safety(ONE_RECOVERY);
}

#[test]
fn repeated_recovery_is_safe() {
    assert_safety(TWO_RECOVERIES);
}

#[test]
#[ignore = "explores millions of states"]
fn recovery_with_two_lost_disks_is_safe() {
    assert_safety(Group { max_entry_count: 3, max_loss_count: 2, ..ONE_RECOVERY });
}

#[test]
#[ignore = "explores millions of states"]
fn repeated_recovery_at_any_time_is_safe() {
    assert_safety(Group { has_early_recovery: true, ..TWO_RECOVERIES });
}

#[test]
fn each_rule_of_one_recovery_is_necessary() {
    use Variant::{NoMinimumLog, NoSeparation, TrustedJoin};
    for variant in [NoMinimumLog, NoSeparation, TrustedJoin] {
        assert_counterexample(variant, ONE_RECOVERY);
    }
}

#[test]
fn repeated_recovery_must_inherit_from_the_interrupted_one() {
    for variant in [Variant::NoInheritedLoss, Variant::NoInheritedBase] {
        assert_counterexample(variant, TWO_RECOVERIES);
    }
}

/// It takes five members, which have too many states for a search. Member 1 forgets its
/// acknowledgement, and member 2 gives its own after its report.
#[test]
fn seal_is_necessary() {
    use Action::{BeginRecovery, Commit, Elect, LoseDisk, Replicate, Seal, Start};
    let actions = [
        vec![Elect { candidate: 0, voters: 0b00111 }, Replicate { leader: 0, follower: 1 }],
        vec![LoseDisk(1), BeginRecovery { members: 0b11110 }, Seal(1), Seal(2), Seal(3), Seal(4)],
        vec![Replicate { leader: 0, follower: 2 }, Commit(0)],
        vec![Start(2), Start(3), Start(4), Start(1)],
        vec![Elect { candidate: 3, voters: 0b11010 }, Replicate { leader: 3, follower: 1 }],
        vec![Replicate { leader: 3, follower: 4 }, Commit(3)],
    ];
    for (variant, expected) in [(Variant::NoSeal, Some(true)), (Variant::Complete, None)] {
        let group = Group { variant, member_count: 5, ..ONE_RECOVERY };
        assert_eq!(find_undeclared_loss(group, &actions.concat()), expected);
    }
}

/// Member 2 forgets its seal, and helps to commit an entry that its report lacks. The search needs
/// millions of states for this path.
#[test]
fn intact_members_must_start_first() {
    use Action::{BeginRecovery, Commit, Elect, LoseDisk, Propose, Replicate, Seal, Start};
    let replicate = |leader, follower| Replicate { leader, follower };
    let actions = [
        vec![BeginRecovery { members: 0b111 }, Elect { candidate: 0, voters: 0b011 }],
        vec![replicate(0, 1), Commit(0), Seal(2), LoseDisk(2), replicate(0, 2)],
        vec![Propose(0), replicate(0, 2), Commit(0), LoseDisk(0), Seal(0), Seal(1)],
        vec![Start(1), Start(0), Elect { candidate: 1, voters: 0b011 }, replicate(1, 0), Commit(1)],
    ];
    for (variant, expected) in [(Variant::NoStartOrder, Some(true)), (Variant::Complete, None)] {
        let group = Group { variant, max_entry_count: 3, ..ONE_RECOVERY };
        assert_eq!(find_undeclared_loss(group, &actions.concat()), expected);
    }
}

/// Returns whether `actions` end in an undeclared loss, or `None` if one of them is impossible.
fn find_undeclared_loss(group: Group, actions: &[Action]) -> Option<bool> {
    let take_step = |state: State, &action: &Action| group.next_state(&state, action);
    let last = actions.iter().try_fold(group.init_states().remove(0), take_step)?;
    Some(last.has_undeclared_loss)
}
