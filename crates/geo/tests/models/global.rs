//! Global consensus among three regions whose members are stored through their regional logs.
//!
//! A regional leader change starts a new gateway from the region's replicated state. The deposed
//! gateway keeps running: it receives, answers and may still lead, but commits no write. A reply is
//! recorded by its recipient when it is sent, and counted by a separate action at any later time.
//! Replication copies the whole log, and each global leader appends one entry.
//!
//! A restore returns a region to any state that it has stored, and ends its gateways. Its replies
//! stay recorded. A leader appends a second entry once the restore has happened, which stands for
//! one with a new head of that region.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const REGION_COUNT: usize = 3;
const RESTORED: usize = 0;
const AGREEMENT: &str = "all regions derive the same checkpoints";

/// The protocol, or a weakening of it that the checker must refute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    Complete,
    /// A vote is sent before the regional log commits it.
    EarlyVote,
    /// An entry is acknowledged before the regional log commits it.
    EarlyAcknowledgement,
    /// The global leader counts its own entries before its regional log commits them.
    EarlySelfCount,
    /// The regional log accepts writes of a deposed gateway.
    UnfencedWrite,
    /// A new gateway starts before its predecessor's last write is applied.
    StaleView,
    /// Stored entries become checkpoints although a pending write replaces them.
    UnboundedCommitIndex,
    /// A restored region votes and campaigns at once.
    VoteAfterRestore,
    /// A restored region acknowledges uncommitted entries at once.
    AcknowledgementAfterRestore,
    /// Any checkpoint ends the abstention, also one from before the restore.
    AbstentionUntilAnyCheckpoint,
}

/// The term, the gateway that created the entry, and whether that was after the restore.
type Entry = (u8, u8, bool);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Storage {
    term: u8,
    vote: Option<u8>,
    log: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    region: u8,
    is_deposed: bool,
    current: Storage,
    /// The last write that this gateway saw committed.
    durable: Storage,
    role: Role,
    /// The gateway that is owed a vote, or an acknowledgement of the whole log.
    pending_reply: Option<(u8, Role)>,
    /// Per region: whether it voted for this candidate, or acknowledged this leader's log.
    replies: [bool; REGION_COUNT],
    /// Whether the reply of region `RESTORED` is from its abstention, and so needs all the others.
    is_reply_provisional: bool,
    commit_index: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    regions: [Storage; REGION_COUNT],
    gateways: Vec<Gateway>,
    /// The longest sequence of entries that any gateway committed or any region recorded.
    chain: Vec<Entry>,
    has_conflict: bool,
    /// The state of region `RESTORED` that a restore returns to.
    backup: Storage,
    is_restored: bool,
    /// Whether region `RESTORED` abstains.
    is_abstaining: bool,
}

/// Each names gateways by index.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    RequestVote { from: usize, to: usize },
    Replicate { from: usize, to: usize },
    Reply(usize),
    CountReplies(usize),
    CommitWrite(usize),
    RecordCheckpoints(usize),
    Depose(usize),
    BackUp,
    Restore,
    AppendEntry(usize),
}

#[derive(Clone, Copy)]
struct Group {
    variant: Variant,
    /// The highest term in which each region campaigns.
    max_terms: [u8; REGION_COUNT],
    max_change_count: usize,
    can_restore: bool,
}

impl Gateway {
    fn observe_term(&mut self, term: u8) {
        if term > self.current.term {
            (self.current.term, self.current.vote) = (term, None);
            self.set_role(Role::Follower);
        }
    }

    fn set_role(&mut self, role: Role) {
        (self.role, self.pending_reply, self.replies) = (role, None, Default::default());
        self.is_reply_provisional = false;
    }

    fn is_synced(&self) -> bool {
        self.current == self.durable
    }
}

impl State {
    fn extend_chain(&mut self, entries: &[Entry]) {
        self.has_conflict |= self.chain.iter().zip(entries).any(|(old, new)| old != new);
        self.chain.extend(entries.iter().skip(self.chain.len()));
    }
}

impl Group {
    /// Returns whether `gateway` counts only in a unanimous election, or else commit.
    fn is_abstaining(&self, state: &State, gateway: usize, role: Role) -> bool {
        let is_omitted = matches!(
            (self.variant, role),
            (Variant::VoteAfterRestore, Role::Candidate)
                | (Variant::AcknowledgementAfterRestore, Role::Leader)
        );
        state.is_abstaining
            && usize::from(state.gateways[gateway].region) == RESTORED
            && !is_omitted
    }

    fn restore_region(&self, state: &mut State) -> Option<()> {
        (self.can_restore && !state.is_restored).then_some(())?;
        let backup = std::mem::take(&mut state.backup);
        let (current, durable) = (backup.clone(), backup.clone());
        state.gateways[RESTORED] =
            Gateway { region: RESTORED as u8, current, durable, ..Gateway::default() };
        // A grant names its candidate's incarnation. An acknowledgement does not.
        for gateway in &mut state.gateways {
            gateway.pending_reply.take_if(|reply| *reply == (RESTORED as u8, Role::Candidate));
        }
        (state.regions[RESTORED], state.is_restored, state.is_abstaining) = (backup, true, true);
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::BackUp => {
                (self.can_restore && !state.is_restored).then_some(())?;
                state.backup = state.regions[RESTORED].clone();
            }
            Action::Restore => self.restore_region(state)?,
            Action::AppendEntry(index) => {
                let gateway = &mut state.gateways[index];
                let is_new = gateway.current.log.last().is_some_and(|entry| entry.2);
                (gateway.role == Role::Leader && state.is_restored && !is_new).then_some(())?;
                gateway.current.log.push((gateway.current.term, index as u8, true));
                // The replies are for the whole log, so those for the shorter one are void.
                gateway.set_role(Role::Leader);
                for follower in &mut state.gateways {
                    follower.pending_reply.take_if(|reply| *reply == (index as u8, Role::Leader));
                }
            }
            Action::Campaign(index) => {
                let gateway = &mut state.gateways[index];
                let max_term = self.max_terms[usize::from(gateway.region)];
                (gateway.role != Role::Leader && gateway.current.term < max_term).then_some(())?;
                gateway.observe_term(gateway.current.term + 1);
                (gateway.role, gateway.current.vote) = (Role::Candidate, Some(gateway.region));
            }
            Action::RequestVote { from, to } => {
                let [candidate, voter] = state.gateways.get_disjoint_mut([from, to]).ok()?;
                (candidate.role == Role::Candidate && candidate.is_synced()).then_some(())?;
                voter.observe_term(candidate.current.term);
                let get_rank = |storage: &Storage| {
                    (storage.log.last().map(|entry| entry.0), storage.log.len())
                };
                if (voter.current.term, voter.current.vote) == (candidate.current.term, None)
                    && get_rank(&voter.current) <= get_rank(&candidate.current)
                {
                    voter.current.vote = Some(candidate.region);
                    voter.pending_reply = Some((from as u8, Role::Candidate));
                }
            }
            Action::Replicate { from, to } => {
                let [leader, follower] = state.gateways.get_disjoint_mut([from, to]).ok()?;
                let term = leader.current.term;
                (leader.role == Role::Leader && follower.current.term <= term).then_some(())?;
                follower.observe_term(term);
                follower.set_role(Role::Follower);
                follower.current.log.clone_from(&leader.current.log);
                follower.commit_index = follower.commit_index.max(leader.commit_index);
                follower.pending_reply = Some((from as u8, Role::Leader));
            }
            Action::Reply(index) => self.send_reply(state, index)?,
            Action::CountReplies(index) => self.count_replies(state, index)?,
            Action::CommitWrite(index) => {
                let gateway = &mut state.gateways[index];
                (!gateway.is_deposed || self.variant == Variant::UnfencedWrite).then_some(())?;
                (!gateway.is_synced()).then(|| gateway.durable = gateway.current.clone())?;
                state.regions[usize::from(gateway.region)] = gateway.current.clone();
            }
            Action::RecordCheckpoints(index) => {
                let gateway = Some(&state.gateways[index]).filter(|gateway| !gateway.is_deposed)?;
                let stored = &state.regions[usize::from(gateway.region)].log;
                let is_unbounded = self.variant == Variant::UnboundedCommitIndex;
                let pairs =
                    stored.iter().zip(&gateway.current.log).take(gateway.commit_index.into());
                let kept = pairs.take_while(|(stored, current)| stored == current || is_unbounded);
                let entries: Vec<_> = kept.map(|(stored, _)| *stored).collect();
                let is_any = self.variant == Variant::AbstentionUntilAnyCheckpoint;
                if usize::from(gateway.region) == RESTORED
                    && entries.iter().any(|entry| entry.2 || is_any)
                {
                    state.is_abstaining = false;
                }
                state.extend_chain(&entries);
            }
            Action::Depose(index) => {
                (state.gateways.len() < REGION_COUNT + self.max_change_count).then_some(())?;
                let gateway =
                    Some(&mut state.gateways[index]).filter(|gateway| !gateway.is_deposed)?;
                let (region, stored) =
                    (gateway.region, &mut state.regions[usize::from(gateway.region)]);
                let (current, durable) = (stored.clone(), stored.clone());
                gateway.is_deposed = true;
                if self.variant == Variant::StaleView {
                    (gateway.durable, *stored) = (gateway.current.clone(), gateway.current.clone());
                }
                state.gateways.push(Gateway { region, current, durable, ..Gateway::default() });
            }
        }
        Some(())
    }

    fn send_reply(&self, state: &mut State, index: usize) -> Option<()> {
        let (to, role) = state.gateways[index].pending_reply.take()?;
        let is_provisional = self.is_abstaining(state, index, role);
        let [sender, recipient] = state.gateways.get_disjoint_mut([index, to.into()]).ok()?;
        let is_early = matches!(
            (self.variant, role),
            (Variant::EarlyVote, Role::Candidate) | (Variant::EarlyAcknowledgement, Role::Leader)
        );
        (sender.is_synced() || is_early).then_some(())?;
        if (recipient.role, recipient.current.term) == (role, sender.current.term) {
            let has_reply =
                std::mem::replace(&mut recipient.replies[usize::from(sender.region)], true);
            if usize::from(sender.region) == RESTORED {
                recipient.is_reply_provisional =
                    is_provisional && (!has_reply || recipient.is_reply_provisional);
            }
        }
        Some(())
    }

    fn count_replies(&self, state: &mut State, index: usize) -> Option<()> {
        let is_abstaining = self.is_abstaining(state, index, state.gateways[index].role);
        let gateway = &mut state.gateways[index];
        let reply_count = gateway.replies.iter().filter(|reply| **reply).count();
        let is_withheld = is_abstaining || gateway.is_reply_provisional;
        (!is_withheld || reply_count == REGION_COUNT - 1).then_some(())?;
        let has_own = gateway.is_synced() || self.variant == Variant::EarlySelfCount;
        let count = reply_count + usize::from(has_own);
        (2 * count > REGION_COUNT).then_some(())?;
        if gateway.role == Role::Candidate {
            gateway.set_role(Role::Leader);
            gateway.current.log.push((gateway.current.term, index as u8, state.is_restored));
        } else {
            let log = gateway.current.log.clone();
            gateway.commit_index = log.len() as u8;
            state.extend_chain(&log);
        }
        Some(())
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let gateways =
            (0..REGION_COUNT as u8).map(|region| Gateway { region, ..Gateway::default() });
        vec![State { gateways: gateways.collect(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([BackUp, Restore]);
        for (from, gateway) in state.gateways.iter().enumerate() {
            let local = [
                Campaign,
                Reply,
                CountReplies,
                CommitWrite,
                RecordCheckpoints,
                Depose,
                AppendEntry,
            ];
            actions.extend(local.map(|create_action| create_action(from)));
            let peers = state
                .gateways
                .iter()
                .enumerate()
                .filter(|(_, other)| other.region != gateway.region);
            actions.extend(peers.filter_map(|(to, _)| match gateway.role {
                Role::Follower => None,
                Role::Candidate => Some(RequestVote { from, to }),
                Role::Leader => Some(Replicate { from, to }),
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| !state.has_conflict),
            Property::always("a majority stores every checkpoint", |_, state: &State| {
                let holders =
                    state.regions.iter().filter(|region| region.log.starts_with(&state.chain));
                2 * (holders.count() + usize::from(state.is_abstaining)) > REGION_COUNT
            }),
            Property::sometimes("a restored region leads again", |group: &Self, state: &State| {
                !group.can_restore
                    || (state.is_restored && state.gateways[RESTORED].role == Role::Leader)
            }),
            Property::sometimes("a deposed gateway commits", |group: &Self, state: &State| {
                let is_stale = |gateway: &Gateway| {
                    gateway.is_deposed && gateway.role == Role::Leader && !gateway.is_synced()
                };
                group.max_change_count == 0
                    || state
                        .gateways
                        .iter()
                        .any(|gateway| is_stale(gateway) && gateway.commit_index > 0)
            }),
            Property::sometimes("two leaders commit", |_, state: &State| state.chain.len() == 2),
        ]
    }
}

const GROUP: Group = Group {
    variant: Variant::Complete,
    max_terms: [1, 2, 0],
    max_change_count: 1,
    can_restore: false,
};
const RESTORED_GROUP: Group =
    Group { max_terms: [2, 1, 2], max_change_count: 0, can_restore: true, ..GROUP };

#[test]
fn consensus_is_safe_across_a_restore() {
    assert_properties(RESTORED_GROUP);
}

#[test]
fn shorter_abstentions_are_refuted() {
    use Variant::*;
    for variant in [VoteAfterRestore, AcknowledgementAfterRestore, AbstentionUntilAnyCheckpoint] {
        assert_counterexample(Group { variant, ..RESTORED_GROUP }, AGREEMENT);
    }
}

#[test]
fn consensus_is_safe_across_a_leader_change() {
    assert_properties(GROUP);
}

#[test]
#[ignore = "explores millions of states"]
fn consensus_is_safe_when_two_regions_campaign_twice() {
    assert_properties(Group { max_terms: [2, 2, 0], ..GROUP });
}

#[test]
#[ignore = "explores millions of states"]
fn consensus_is_safe_across_two_leader_changes() {
    assert_properties(Group { max_terms: [0, 2, 0], max_change_count: 2, ..GROUP });
}

#[test]
fn unsafe_variants_are_refuted() {
    use Variant::*;
    let early_variants = [EarlyVote, EarlyAcknowledgement, EarlySelfCount];
    for variant in
        early_variants.into_iter().chain([UnfencedWrite, StaleView, UnboundedCommitIndex])
    {
        assert_counterexample(Group { variant, ..GROUP }, AGREEMENT);
    }
}
