//! An exhaustive model of the rejoin rule, which uses the production [`QuorumRule`].
//!
//! A vote or acknowledgement is recorded by its recipient when it is given, and counted by a
//! separate action at any later time. That covers messages that outlive the memory of their
//! sender. Replication copies the whole log. Some members' disks are restored once, together.
//!
//! The pre-vote is one step, in which all voters compare their logs with the candidate's.
//!
//! Seven independent members have too many states. So a member of the model may represent several
//! replicas that take each step together, and the rule counts all of them.

use std::iter::repeat_n;

use stateright::{Checker, Model, Property};
use zledger_consensus::{QuorumRule, RecoveryState, Tally};

const RECOVERY_QUORUM: u8 = 6;

/// The rule, or a weakening of it that the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    /// The quorum rule alone, as if the wait for all voters could expire.
    Complete,
    /// That wait never expires, as in the driver.
    AllVoters,
    /// As `AllVoters`, but a leader counts an unverified incarnation that it has not waited for.
    AllVotersOnlyInElections,
    /// As `AllVoters`, but a pre-vote may instead have [`RECOVERY_QUORUM`] voters, at any time.
    RecoveryQuorum,
    /// As `RecoveryQuorum`, but the votes and commits of that term follow the ordinary rule.
    RecoveryQuorumOnlyInPreVotes,
    /// A restored member is trusted at once.
    PlainRaft,
    /// A member is recovered once its log matches that of the leader that it helped to elect.
    RecoveredByMatchingLog,
    /// A voter repeats its vote for the same candidate and term, as in plain Raft.
    RepeatedVote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    vote: Option<usize>,
    log: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    disk: Disk,
    recovery_state: RecoveryState,
    role: Role,
    /// Per member: a candidate's votes, or the log lengths acknowledged to a leader.
    replies: Vec<Option<(usize, RecoveryState)>>,
    /// The entries in which this incarnation is admitted, as (term, log length).
    admissions: Vec<(u8, usize)>,
    has_voted: bool,
    /// The members, as a bit set, whose unverified incarnation counts for this candidate or leader.
    electorate: u8,
    /// Whether `electorate` is a recovery quorum, and not all voters.
    has_recovery_quorum: bool,
    /// The position of the last committed entry that the disk had before its restore, if recorded.
    recorded_commit: (Option<u8>, usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: Vec<Member>,
    /// One disk for each restored member.
    backups: Option<Vec<Disk>>,
    is_restored: bool,
    reboot_count: u8,
    committed: Vec<Entry>,
    /// The terms that had a leader, as a bit set.
    led_terms: u8,
    is_violated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign { candidate: usize, term: u8 },
    CampaignWithRecoveryQuorum { candidate: usize, term: u8 },
    Vote { candidate: usize, voter: usize },
    Win(usize),
    Admit(usize),
    Replicate { leader: usize, follower: usize },
    Commit(usize),
    Prove(usize),
    Reboot(usize),
    BackUp,
    Restore(RecoveryState),
}

#[derive(Clone, Copy)]
struct Group {
    variant: Variant,
    member_count: usize,
    /// The number of replicas that each member represents. A member without an item represents one.
    replica_counts: &'static [usize],
    /// Each member that campaigns, with the terms in which it does.
    campaigns: &'static [(usize, &'static [u8])],
    restored_members: &'static [usize],
    /// The other members that lose power at the restore.
    rebooted_members: &'static [usize],
    max_reboot_count: u8,
    /// Whether a restore leaves the member a record of its last committed entry.
    has_commit_records: bool,
    /// Whether a second leader of one term is a violation.
    checks_unique_leaders: bool,
}

impl Member {
    fn observe_term(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.vote, self.has_voted) = (term, None, false);
            self.set_role(Role::Follower);
        }
    }

    fn set_role(&mut self, role: Role) {
        self.role = role;
        self.replies.fill(None);
        if role == Role::Follower {
            (self.electorate, self.has_recovery_quorum) = (0, false);
        }
    }

    fn restart(&mut self, recovery_state: RecoveryState) {
        self.set_role(Role::Follower);
        (self.recovery_state, self.has_voted) = (recovery_state, false);
        self.admissions.clear();
    }

    fn get_log_position(&self) -> (Option<u8>, usize) {
        (self.disk.log.last().map(|entry| entry.term), self.disk.log.len())
    }

    fn accepts_position(&self, position: (Option<u8>, usize)) -> bool {
        position >= self.get_log_position()
            && (self.recovery_state != RecoveryState::Unverified
                || position >= self.recorded_commit)
    }
}

impl State {
    fn restart_member(&mut self, index: usize, recovery_state: RecoveryState) {
        self.members[index].restart(recovery_state);
        self.members.iter_mut().for_each(|member| member.electorate &= !(1 << index));
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Group {
    fn get_rule(&self) -> QuorumRule {
        let replica_count: usize = (0..self.member_count).map(|it| self.count_replicas(it)).sum();
        QuorumRule::new(replica_count as u8, 1)
    }

    fn count_replicas(&self, index: usize) -> usize {
        self.replica_counts.get(index).copied().unwrap_or(1)
    }

    fn tally_replicas(&self, members: impl Iterator<Item = (usize, RecoveryState)>) -> Tally {
        members.flat_map(|(index, it)| repeat_n(it, self.count_replicas(index))).collect()
    }

    fn allows_recovery_quorum(&self) -> bool {
        matches!(self.variant, Variant::RecoveryQuorum | Variant::RecoveryQuorumOnlyInPreVotes)
    }

    /// Returns whether `member` and the members that replied with `log_length` or more are a quorum.
    fn has_quorum(&self, member: &Member, index: usize, log_length: usize) -> bool {
        let replies = member.replies.iter().enumerate().filter_map(|(sender, reply)| {
            Some((sender, reply.filter(|reply| reply.0 >= log_length)?.1))
        });
        let own_recovery_state =
            self.get_counted_recovery_state(member, index, member.recovery_state);
        let rule = match member.has_recovery_quorum {
            true => self.get_rule().with_recovery_quorum(RECOVERY_QUORUM),
            false => self.get_rule(),
        };
        rule.is_quorum(self.tally_replicas(replies.chain([(index, own_recovery_state)])))
    }

    /// Returns how the member at `index`, which has `recovery_state`, counts for `recipient`.
    fn get_counted_recovery_state(
        &self,
        recipient: &Member,
        index: usize,
        recovery_state: RecoveryState,
    ) -> RecoveryState {
        let needs_wait = match self.variant {
            Variant::AllVoters => true,
            Variant::AllVotersOnlyInElections => recipient.role != Role::Leader,
            _ => self.allows_recovery_quorum(),
        };
        let is_excluded = needs_wait && recipient.electorate & (1 << index) == 0;
        if recovery_state == RecoveryState::Unverified && is_excluded {
            RecoveryState::DataLost
        } else {
            recovery_state
        }
    }

    fn start_campaign(&self, state: &mut State, index: usize, term: u8) -> Option<()> {
        let position = state.members[index].get_log_position();
        let is_granting =
            |member: &Member| member.disk.term < term && member.accepts_position(position);
        let has_wait = self.allows_recovery_quorum()
            || matches!(self.variant, Variant::AllVoters | Variant::AllVotersOnlyInElections);
        let has_all_voters = has_wait && state.members.iter().all(is_granting);
        let member = &mut state.members[index];
        require(member.disk.term < term && self.get_rule().is_voter(member.recovery_state))?;
        require(member.accepts_position(position))?;
        member.observe_term(term);
        member.electorate = if has_all_voters { u8::MAX } else { 0 };
        member.disk.vote = Some(index);
        member.set_role(Role::Candidate);
        Some(())
    }

    /// The timeout has no part in safety, so the model has none.
    fn start_recovery_campaign(&self, state: &mut State, index: usize, term: u8) -> Option<()> {
        require(self.allows_recovery_quorum())?;
        let position = state.members[index].get_log_position();
        let grants = state.members.iter().enumerate().filter(|(_, member)| {
            member.disk.term < term
                && member.accepts_position(position)
                && member.accepts_position(member.get_log_position())
        });
        let electorate = grants.clone().map(|(voter, _)| 1 << voter).sum();
        let tally = self.tally_replicas(grants.map(|(voter, it)| (voter, it.recovery_state)));
        require(tally.unverified_count > 0)?;
        require(self.get_rule().with_recovery_quorum(RECOVERY_QUORUM).is_quorum(tally))?;
        self.start_campaign(state, index, term)?;
        let member = &mut state.members[index];
        member.electorate = electorate;
        member.has_recovery_quorum = self.variant == Variant::RecoveryQuorum;
        Some(())
    }

    fn grant_vote(&self, state: &mut State, candidate_index: usize, index: usize) -> Option<()> {
        let [candidate, voter] = state.members.get_disjoint_mut([candidate_index, index]).ok()?;
        require(candidate.role == Role::Candidate && candidate.disk.term >= voter.disk.term)?;
        require(self.get_rule().is_voter(voter.recovery_state))?;
        voter.observe_term(candidate.disk.term);
        let may_repeat = matches!(self.variant, Variant::RepeatedVote | Variant::PlainRaft);
        let is_free = voter.disk.vote.is_none_or(|vote| may_repeat && vote == candidate_index);
        if is_free && voter.accepts_position(candidate.get_log_position()) {
            voter.disk.vote = Some(candidate_index);
            voter.has_voted = self.variant == Variant::RecoveredByMatchingLog;
            candidate.replies[index] =
                Some((0, self.get_counted_recovery_state(candidate, index, voter.recovery_state)));
        }
        Some(())
    }

    fn win_election(&self, state: &mut State, index: usize) -> Option<()> {
        let member = &mut state.members[index];
        require(member.role == Role::Candidate && self.has_quorum(member, index, 0))?;
        member.set_role(Role::Leader);
        let term = member.disk.term;
        member.disk.log.push(Entry { term });
        state.is_violated |= self.checks_unique_leaders && state.led_terms & (1 << term) != 0;
        state.led_terms |= 1 << term;
        Some(())
    }

    /// Appends an entry that admits the recovering members that have none of the leader's term.
    fn admit_members(&self, state: &mut State, leader: usize) -> Option<()> {
        require(state.members[leader].role == Role::Leader)?;
        let Disk { term, ref log, .. } = state.members[leader].disk;
        let admission = (term, log.len() + 1);
        let mut is_required = false;
        for member in &mut state.members {
            if member.recovery_state != RecoveryState::Recovered
                && member.admissions.iter().all(|admission| admission.0 != term)
            {
                member.admissions.push(admission);
                is_required = true;
            }
        }
        state.members[leader].disk.log.push(Entry { term });
        require(is_required)
    }

    fn replicate_log(&self, state: &mut State, leader: usize, index: usize) -> Option<()> {
        let [leader, follower] = state.members.get_disjoint_mut([leader, index]).ok()?;
        require(leader.role == Role::Leader && leader.disk.term >= follower.disk.term)?;
        follower.observe_term(leader.disk.term);
        follower.set_role(Role::Follower);
        follower.disk.log.clone_from(&leader.disk.log);
        if follower.has_voted {
            follower.recovery_state = RecoveryState::Recovered;
        }
        let recovery_state =
            self.get_counted_recovery_state(leader, index, follower.recovery_state);
        leader.replies[index] = Some((leader.disk.log.len(), recovery_state));
        Some(())
    }

    /// Commits the longest prefix that a quorum holds. Any reply covers an entry of this term.
    fn commit_log(&self, state: &mut State, index: usize) -> Option<()> {
        let leader = &state.members[index];
        require(leader.role == Role::Leader)?;
        let length =
            (1..=leader.disk.log.len()).rfind(|&length| self.has_quorum(leader, index, length))?;
        let prefix = &leader.disk.log[..length];
        if prefix.starts_with(&state.committed) {
            state.committed = prefix.to_vec();
        }
        state.is_violated |= !state.committed.starts_with(prefix);
        Some(())
    }

    fn prove_member(&self, state: &mut State, index: usize) -> Option<()> {
        let member = &mut state.members[index];
        let holds = |log: &[Entry], (term, length): (u8, usize)| {
            log.get(length - 1).is_some_and(|entry| entry.term == term)
        };
        let mut admissions = member.admissions.drain(..);
        require(admissions.any(|admission| {
            holds(&state.committed, admission) && holds(&member.disk.log, admission)
        }))?;
        member.recovery_state = RecoveryState::Recovered;
        Some(())
    }

    fn reboot_member(&self, state: &mut State, index: usize) -> Option<()> {
        state.restart_member(index, RecoveryState::Unverified);
        state.reboot_count += 1;
        require(state.reboot_count <= self.max_reboot_count)
    }

    fn list_restored_disks(&self, members: &[Member]) -> Vec<Disk> {
        self.restored_members.iter().map(|&index| members[index].disk.clone()).collect()
    }

    fn restore_disks(&self, state: &mut State, recovery_state: RecoveryState) -> Option<()> {
        let recovery_state = if self.variant == Variant::PlainRaft {
            RecoveryState::Recovered
        } else {
            recovery_state
        };
        for (&index, disk) in self.restored_members.iter().zip(state.backups.take()?) {
            let member = &mut state.members[index];
            if self.has_commit_records {
                let pairs = member.disk.log.iter().zip(&state.committed);
                let length = pairs.take_while(|(own, committed)| own == committed).count();
                member.recorded_commit =
                    (state.committed[..length].last().map(|it| it.term), length);
            }
            member.disk = disk;
            state.restart_member(index, recovery_state);
        }
        for &index in self.rebooted_members {
            state.restart_member(index, RecoveryState::Unverified);
        }
        state.is_restored = true;
        Some(())
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let member = Member {
            disk: Disk::default(),
            recovery_state: RecoveryState::Recovered,
            role: Role::Follower,
            replies: vec![None; self.member_count],
            admissions: Vec::new(),
            has_voted: false,
            electorate: 0,
            has_recovery_quorum: false,
            recorded_commit: (None, 0),
        };
        vec![State {
            members: vec![member; self.member_count],
            backups: Some(vec![Disk::default(); self.restored_members.len()]),
            is_restored: false,
            reboot_count: 0,
            committed: Vec::new(),
            led_terms: 0,
            is_violated: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            BackUp,
            Restore(RecoveryState::Unverified),
            Restore(RecoveryState::DataLost),
        ]);
        for member in 0..self.member_count {
            actions.extend([Prove(member), Reboot(member)]);
        }
        for &(leader, terms) in self.campaigns {
            actions.extend(terms.iter().map(|&term| Campaign { candidate: leader, term }));
            actions.extend(
                terms.iter().map(|&term| CampaignWithRecoveryQuorum { candidate: leader, term }),
            );
            actions.extend([Win(leader), Admit(leader), Commit(leader)]);
            for follower in 0..self.member_count {
                actions.push(Vote { candidate: leader, voter: follower });
                actions.push(Replicate { leader, follower });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut next = previous.clone();
        let state = &mut next;
        match action {
            Action::Campaign { candidate, term } => self.start_campaign(state, candidate, term)?,
            Action::CampaignWithRecoveryQuorum { candidate, term } => {
                self.start_recovery_campaign(state, candidate, term)?
            }
            Action::Vote { candidate, voter } => self.grant_vote(state, candidate, voter)?,
            Action::Win(index) => self.win_election(state, index)?,
            Action::Admit(leader) => self.admit_members(state, leader)?,
            Action::Replicate { leader, follower } => {
                self.replicate_log(state, leader, follower)?
            }
            Action::Commit(leader) => self.commit_log(state, leader)?,
            Action::Prove(index) => self.prove_member(state, index)?,
            Action::Reboot(index) => self.reboot_member(state, index)?,
            Action::BackUp => {
                *state.backups.as_mut()? = self.list_restored_disks(&state.members);
            }
            Action::Restore(recovery_state) => self.restore_disks(state, recovery_state)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("safety", |_, state: &State| !state.is_violated),
            Property::sometimes("rejoin", |group: &Self, state: &State| {
                let is_recovered = |&index: &usize| {
                    state.members[index].recovery_state == RecoveryState::Recovered
                };
                state.is_restored && group.restored_members.iter().all(is_recovered)
            }),
        ];
        if self.variant == Variant::RecoveryQuorum {
            properties.push(Property::sometimes("resumption", |_, state: &State| {
                let is_resumed = |it: &Member| {
                    it.has_recovery_quorum
                        && it.recovery_state == RecoveryState::Recovered
                        && it.electorate.count_ones() < state.members.len() as u32
                        && state.committed.last().is_some_and(|last| last.term == it.disk.term)
                };
                state.members.iter().any(is_resumed)
            }));
        }
        properties
    }
}

const THREE_MEMBERS: Group = Group {
    variant: Variant::Complete,
    member_count: 3,
    replica_counts: &[],
    campaigns: &[(0, &[1, 2]), (1, &[1, 2]), (2, &[1, 2])],
    restored_members: &[0],
    rebooted_members: &[],
    max_reboot_count: 0,
    has_commit_records: false,
    checks_unique_leaders: true,
};

/// The smallest group in which a forgotten vote can elect a leader after the rollback.
const FIVE_MEMBERS: Group = Group {
    member_count: 5,
    campaigns: &[(0, &[1]), (1, &[2])],
    restored_members: &[2],
    ..THREE_MEMBERS
};

/// The smallest group in which two restored disks and the stale ones are a quorum.
const TWO_ROLLBACKS: Group = Group { restored_members: &[2, 3], ..FIVE_MEMBERS };

/// Seven replicas: the first leader, a candidate with two stale followers, two restored disks, and
/// the fourth holder of the leader's entries.
const SIX_OF_SEVEN: Group = Group {
    variant: Variant::RecoveryQuorum,
    member_count: 4,
    replica_counts: &[1, 3, 2, 1],
    rebooted_members: &[0, 1, 3],
    ..FIVE_MEMBERS
};

fn assert_safety(group: Group) {
    let checker = group.checker().spawn_bfs().join();
    println!("{} members: {} states", group.member_count, checker.unique_state_count());
    checker.assert_properties();
}

fn assert_counterexample(group: Group) {
    let path = group.checker().spawn_bfs().join().assert_any_discovery("safety");
    println!("{:?}", path.into_actions());
}

#[test]
fn rule_is_safe_for_two_members() {
    let campaigns = &THREE_MEMBERS.campaigns[..2];
    assert_safety(Group { member_count: 2, campaigns, max_reboot_count: 2, ..THREE_MEMBERS });
}

#[test]
fn rule_is_safe_for_three_members() {
    assert_safety(THREE_MEMBERS);
}

#[test]
#[ignore = "explores over a million states"]
fn rule_is_safe_for_three_members_with_a_reboot() {
    assert_safety(Group { max_reboot_count: 1, ..THREE_MEMBERS });
}

#[test]
fn rule_is_safe_for_five_members() {
    assert_safety(FIVE_MEMBERS);
}

#[test]
fn plain_raft_is_unsafe() {
    assert_counterexample(Group { variant: Variant::PlainRaft, ..THREE_MEMBERS });
}

#[test]
fn repeating_a_vote_is_unsafe() {
    assert_counterexample(Group { variant: Variant::RepeatedVote, ..THREE_MEMBERS });
}

#[test]
fn proof_by_matching_log_is_unsafe() {
    assert_counterexample(Group { variant: Variant::RecoveredByMatchingLog, ..FIVE_MEMBERS });
}

#[test]
#[ignore = "explores over a million states"]
fn two_rollbacks_are_safe_while_elections_wait_for_all_voters() {
    assert_safety(Group { variant: Variant::AllVoters, ..TWO_ROLLBACKS });
}

#[test]
fn two_rollbacks_are_unsafe_once_the_wait_expires() {
    assert_counterexample(TWO_ROLLBACKS);
}

#[test]
fn two_rollbacks_are_unsafe_if_a_leader_counts_them_without_an_election() {
    assert_counterexample(Group { variant: Variant::AllVotersOnlyInElections, ..TWO_ROLLBACKS });
}

#[test]
fn rule_is_safe_for_three_members_with_commit_records() {
    assert_safety(Group { has_commit_records: true, ..THREE_MEMBERS });
}

/// Two of three disks are restored, so they may be all that had a committed entry. They can also
/// elect a second leader in one term, which no record of commits prevents.
#[test]
fn rollback_of_a_majority_keeps_committed_entries_only_with_commit_records() {
    let group = Group {
        variant: Variant::AllVoters,
        campaigns: &[(0, &[1]), (2, &[2])],
        restored_members: &[0, 1],
        checks_unique_leaders: false,
        ..THREE_MEMBERS
    };
    assert_counterexample(group);
    assert_safety(Group { has_commit_records: true, ..group });
}

/// The first leader may also keep running, as behind a partition, and so may the fourth holder.
#[test]
fn recovery_quorum_is_safe_with_two_rollbacks() {
    for rebooted_members in [&[0, 1, 3][..], &[1, 3], &[1]] {
        assert_safety(Group { rebooted_members, ..SIX_OF_SEVEN });
    }
}

#[test]
fn recovery_quorum_is_safe_beside_a_candidate_with_forgotten_votes_of_a_later_term() {
    assert_safety(Group {
        campaigns: &[(0, &[2]), (1, &[1])],
        rebooted_members: &[1, 3],
        ..SIX_OF_SEVEN
    });
}

#[test]
fn three_rollbacks_are_safe_with_all_voters_but_not_with_a_recovery_quorum() {
    let group = Group { restored_members: &[2, 3], rebooted_members: &[0, 1], ..SIX_OF_SEVEN };
    let group = Group { checks_unique_leaders: false, ..group };
    assert_safety(Group { variant: Variant::AllVoters, ..group });
    assert_counterexample(group);
}

#[test]
fn recovery_quorum_is_safe_with_three_rollbacks_that_commit_records_detect() {
    let group = Group { restored_members: &[2, 3], rebooted_members: &[0, 1], ..SIX_OF_SEVEN };
    assert_safety(Group { has_commit_records: true, ..group });
}

/// The first leader commits after the pre-vote, with two forgotten acknowledgements.
#[test]
fn recovery_quorum_is_unsafe_unless_its_whole_term_needs_it() {
    let variant = Variant::RecoveryQuorumOnlyInPreVotes;
    assert_counterexample(Group { variant, rebooted_members: &[1], ..SIX_OF_SEVEN });
}
