//! An exhaustive model of the rejoin rule, which uses the production [`QuorumRule`].
//!
//! A vote or acknowledgement is recorded by its recipient when it is given, and counted by a
//! separate action at any later time. That covers messages that outlive the memory of their
//! sender. Replication copies the whole log. One member's disk is restored once.

use stateright::{Checker, Model, Property};
use zledger_consensus::{QuorumRule, Trust};

/// The rule, or a weakening of it that the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Complete,
    /// A restored member is trusted at once.
    PlainRaft,
    /// A member is proven once its log matches that of the leader that it helped to elect.
    ProvenByMatchingLog,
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
    trust: Trust,
    role: Role,
    /// Per member: a candidate's votes, or the log lengths acknowledged to a leader.
    replies: Vec<Option<(usize, Trust)>>,
    /// The entries in which this incarnation is admitted, as (term, log length).
    admissions: Vec<(u8, usize)>,
    has_voted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: Vec<Member>,
    backup: Option<Disk>,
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
    Vote { candidate: usize, voter: usize },
    Win(usize),
    Admit(usize),
    Replicate { leader: usize, follower: usize },
    Commit(usize),
    Prove(usize),
    Reboot(usize),
    BackUp,
    Restore(Trust),
}

#[derive(Clone, Copy)]
struct Group {
    variant: Variant,
    member_count: usize,
    /// Each member that campaigns, with the terms in which it does.
    campaigns: &'static [(usize, &'static [u8])],
    restored_member: usize,
    max_reboot_count: u8,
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
    }

    fn restart(&mut self, trust: Trust) {
        self.set_role(Role::Follower);
        (self.trust, self.has_voted) = (trust, false);
        self.admissions.clear();
    }

    fn get_log_position(&self) -> (Option<u8>, usize) {
        (self.disk.log.last().map(|entry| entry.term), self.disk.log.len())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Group {
    fn get_rule(&self) -> QuorumRule {
        QuorumRule::new(self.member_count as u8, 1)
    }

    /// Returns whether `member` and the members that replied with `log_length` or more are a quorum.
    fn has_quorum(&self, member: &Member, log_length: usize) -> bool {
        let replies = member.replies.iter().flatten().filter(|reply| reply.0 >= log_length);
        self.get_rule().is_quorum(replies.map(|reply| reply.1).chain([member.trust]).collect())
    }

    fn start_campaign(&self, member: &mut Member, index: usize, term: u8) -> Option<()> {
        require(member.disk.term < term && self.get_rule().is_voter(member.trust))?;
        member.observe_term(term);
        member.disk.vote = Some(index);
        member.set_role(Role::Candidate);
        Some(())
    }

    fn grant_vote(&self, state: &mut State, candidate_index: usize, index: usize) -> Option<()> {
        let [candidate, voter] = state.members.get_disjoint_mut([candidate_index, index]).ok()?;
        require(candidate.role == Role::Candidate && candidate.disk.term >= voter.disk.term)?;
        require(self.get_rule().is_voter(voter.trust))?;
        voter.observe_term(candidate.disk.term);
        let may_repeat = matches!(self.variant, Variant::RepeatedVote | Variant::PlainRaft);
        let is_free = voter.disk.vote.is_none_or(|vote| may_repeat && vote == candidate_index);
        if is_free && candidate.get_log_position() >= voter.get_log_position() {
            voter.disk.vote = Some(candidate_index);
            voter.has_voted = self.variant == Variant::ProvenByMatchingLog;
            candidate.replies[index] = Some((0, voter.trust));
        }
        Some(())
    }

    fn win_election(&self, state: &mut State, index: usize) -> Option<()> {
        let member = &mut state.members[index];
        require(member.role == Role::Candidate && self.has_quorum(member, 0))?;
        member.set_role(Role::Leader);
        let term = member.disk.term;
        member.disk.log.push(Entry { term });
        state.is_violated |= state.led_terms & (1 << term) != 0;
        state.led_terms |= 1 << term;
        Some(())
    }

    /// Appends an entry that admits the unproven members that have none of the leader's term.
    fn admit_members(&self, state: &mut State, leader: usize) -> Option<()> {
        require(state.members[leader].role == Role::Leader)?;
        let Disk { term, ref log, .. } = state.members[leader].disk;
        let admission = (term, log.len() + 1);
        let mut is_required = false;
        for member in &mut state.members {
            if member.trust != Trust::Proven && member.admissions.iter().all(|it| it.0 != term) {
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
            follower.trust = Trust::Proven;
        }
        leader.replies[index] = Some((leader.disk.log.len(), follower.trust));
        Some(())
    }

    /// Commits the longest prefix that a quorum holds. Any reply covers an entry of this term.
    fn commit_log(&self, state: &mut State, index: usize) -> Option<()> {
        let leader = &state.members[index];
        require(leader.role == Role::Leader)?;
        let length = (1..=leader.disk.log.len()).rfind(|&it| self.has_quorum(leader, it))?;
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
        require(admissions.any(|it| holds(&state.committed, it) && holds(&member.disk.log, it)))?;
        member.trust = Trust::Proven;
        Some(())
    }

    fn reboot_member(&self, state: &mut State, index: usize) -> Option<()> {
        state.members[index].restart(Trust::Unverified);
        state.reboot_count += 1;
        require(state.reboot_count <= self.max_reboot_count)
    }

    fn restore_disk(&self, state: &mut State, trust: Trust) -> Option<()> {
        let member = &mut state.members[self.restored_member];
        member.disk = state.backup.take()?;
        member.restart(if self.variant == Variant::PlainRaft { Trust::Proven } else { trust });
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
            trust: Trust::Proven,
            role: Role::Follower,
            replies: vec![None; self.member_count],
            admissions: Vec::new(),
            has_voted: false,
        };
        vec![State {
            members: vec![member; self.member_count],
            backup: Some(Disk::default()),
            is_restored: false,
            reboot_count: 0,
            committed: Vec::new(),
            led_terms: 0,
            is_violated: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([BackUp, Restore(Trust::Unverified), Restore(Trust::Behind)]);
        for member in 0..self.member_count {
            actions.extend([Prove(member), Reboot(member)]);
        }
        for &(leader, terms) in self.campaigns {
            actions.extend(terms.iter().map(|&term| Campaign { candidate: leader, term }));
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
            Action::Campaign { candidate, term } => {
                self.start_campaign(&mut state.members[candidate], candidate, term)?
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
                *state.backup.as_mut()? = state.members[self.restored_member].disk.clone();
            }
            Action::Restore(trust) => self.restore_disk(state, trust)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &State| !state.is_violated),
            Property::sometimes("rejoin", |group: &Self, state: &State| {
                state.is_restored && state.members[group.restored_member].trust == Trust::Proven
            }),
        ]
    }
}

const THREE_MEMBERS: Group = Group {
    variant: Variant::Complete,
    member_count: 3,
    campaigns: &[(0, &[1, 2]), (1, &[1, 2]), (2, &[1, 2])],
    restored_member: 0,
    max_reboot_count: 0,
};

/// The smallest group in which a forgotten vote can elect a leader after the rollback.
const FIVE_MEMBERS: Group = Group {
    member_count: 5,
    campaigns: &[(0, &[1]), (1, &[2])],
    restored_member: 2,
    ..THREE_MEMBERS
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
    assert_counterexample(Group { variant: Variant::ProvenByMatchingLog, ..FIVE_MEMBERS });
}
