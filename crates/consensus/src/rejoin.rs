//! Decides a member's own [`RecoveryState`].
//!
//! At its start, a member inherits the recovery state in its [`Watermark`] if its disk holds all
//! that the watermark records. Otherwise it is recovering until it durably holds a committed
//! *rejoin entry* that names its incarnation. That entry is newer than anything the member has
//! forgotten, and a quorum holds it. So the member again has every entry that a forgotten
//! acknowledgement can commit, and a candidate that holds a forgotten vote fails that quorum's log
//! comparison.
//!
//! A member that is behind does not advance its stored commit index until it has rejoined. So a
//! replacement disk has rejoined exactly if that index is above 0, even once the watermark is lost.

use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::message::Position;
use crate::{
    Config, DiskOrigin, Entry, HardState, LogSource, MemberMask, RecordedCommit, Recovered,
    RecoveryState, RejoinConfig, Tally,
};

const WATERMARK_VERSION: u8 = 1;

/// First byte of the context of a rejoin entry. Records of a member and an incarnation follow.
const REJOIN_ENTRY_VERSION: u8 = 1;

/// A summary of a member's durable state, kept outside its data directory so that a rollback of
/// that directory can be detected.
///
/// The caller stores it where it survives a process crash but never a reboot, and is never restored
/// from a backup. It needs no sync. For a watermark of an earlier group, see
/// [`DiskOrigin::Reformatted`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermark {
    version: u8,
    recovery_state: RecoveryState,
    term: u64,
    vote: Option<u8>,
    last: Position,
}

impl Watermark {
    /// Returns whether a disk holds the vote and the entries that the watermark records. `find_term`
    /// returns the term of its entry at an index above 0, if it has one.
    pub fn is_covered_by(
        &self,
        hard_state: HardState,
        find_term: impl FnOnce(u64) -> io::Result<Option<u64>>,
    ) -> io::Result<bool> {
        let HardState { term, vote, .. } = hard_state;
        let has_vote =
            term > self.term || (term == self.term && (self.vote.is_none() || vote == self.vote));
        let Position { index, term } = self.last;
        Ok(has_vote && (index == 0 || find_term(index)? == Some(term)))
    }
}

/// What a recovering member waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejoinWait {
    /// There is no leader, and too many voters are behind for a quorum.
    Members {
        /// This member and those that it heard from recently.
        reachable: Tally,
        /// How many more members must be attested.
        missing_count: u8,
    },
    /// There is no recovered quorum, so an election needs every voter.
    Voters {
        /// This member and those that it heard from recently.
        reachable: Tally,
        /// The voters that this member has not heard from recently.
        unreachable: MemberMask,
        /// How many more recovered members would make them unnecessary.
        attestation_count: u8,
    },
    /// This member's log is restored, so an election without a recovered quorum needs every learner too.
    Learners {
        /// The learners that have not reported the end of their logs.
        learners: MemberMask,
        /// The voters that this member has not heard from recently.
        voters: MemberMask,
        /// How many more recovered members would make them all unnecessary.
        attestation_count: u8,
    },
    /// The reachable members are a quorum, and have yet to elect a leader.
    Election,
    /// The member's log ends before the recorded member set at this index, which a leader must have.
    RecordedSet(u64),
    /// The member's log ends before the recorded commit at this index, which a leader must have.
    RecordedCommit(u64),
    /// A restored log lacks the entries that an unrestored one has from this index on. One of the
    /// two is this member's.
    Restore(u64),
    /// This member's log is restored, and these running members have not reported the end of theirs.
    LogEnds(MemberMask),
    /// These running members have committed entries that contradict this member's log.
    Fork(MemberMask),
    /// The member is copying the log, up to the entry that admits it.
    CatchUp {
        /// The last index that is durable on this member.
        durable_index: u64,
        /// The leader's commit index.
        leader_commit_index: u64,
    },
    /// The entry that admits the member is not yet committed.
    Commit {
        /// Index of that entry.
        index: u64,
    },
}

impl fmt::Display for RejoinWait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Members { reachable, missing_count } => write!(
                formatter,
                "waiting for {missing_count} more member(s) to be attested; reachable: {reachable}"
            ),
            Self::Voters { reachable, unreachable, attestation_count } => write!(
                formatter,
                "no proven quorum; waiting for voters {:?}, which may have newer logs, to start, or \
                 for {attestation_count} more current disk(s) to be attested \
                 (docs/operators/disk-faults.md, Resuming after a power loss); \
                 reachable: {reachable}",
                Vec::from_iter(unreachable.iter())
            ),
            Self::Learners { learners, voters, attestation_count } => {
                write!(formatter, "waiting for learners {:?}", Vec::from_iter(learners.iter()))?;
                if voters.count_members() > 0 {
                    write!(formatter, " and voters {:?}", Vec::from_iter(voters.iter()))?;
                }
                write!(
                    formatter,
                    ", which may have blocks that the restored log lacks, to start; to give up those \
                     blocks instead, attest {attestation_count} more restored voter(s) \
                     (docs/operators/recovery.md, Restoring a region)"
                )
            }
            Self::RecordedSet(index) => write!(
                formatter,
                "waiting for a candidate with the member set of height {index}, which this host has \
                 recorded; if every disk is older, see docs/operators/recovery.md, Restoring a \
                 region"
            ),
            Self::RecordedCommit(index) => write!(
                formatter,
                "waiting for a candidate with the committed index {index}, which this host has \
                 recorded and its data directory lacks (docs/operators/disk-faults.md, Rollback \
                 detection)"
            ),
            Self::Election => write!(formatter, "waiting for an election"),
            Self::Restore(index) => write!(
                formatter,
                "only some members were restored from a backup, and it lacks another's entries from \
                 index {index} on; stop them all, and repeat the restore with every disk, or with one \
                 result of `backup readmit`"
            ),
            Self::LogEnds(members) => write!(
                formatter,
                "waiting for the running replicas {:?} to report the end of their logs, which the \
                 restored one may lack; if one is under repair, quarantined or refused, stop them \
                 all, and repeat the restore with every disk; if one is down, stop any proxy at \
                 its peer_address (docs/operators/recovery.md, Restoring a region)",
                Vec::from_iter(members.iter())
            ),
            Self::Fork(members) => write!(
                formatter,
                "replicas {:?} have committed other blocks than this one, so a restore or an \
                 attestation gave up one side; stop the replicas of that side, and attest a majority \
                 of the others (docs/operators/recovery.md, Restoring a region)",
                Vec::from_iter(members.iter())
            ),
            Self::CatchUp { durable_index, leader_commit_index } => write!(
                formatter,
                "catching up: at index {durable_index}, leader committed {leader_commit_index}"
            ),
            Self::Commit { index } => {
                write!(formatter, "waiting for the rejoin entry at index {index} to commit")
            }
        }
    }
}

/// Returns the context of the entry that admits the given incarnations of the given members.
pub(crate) fn encode_rejoin_context(members: &[(u8, u64)]) -> Bytes {
    let records = members.iter().flat_map(|&(member, id)| encode_record(member, id));
    [REJOIN_ENTRY_VERSION].into_iter().chain(records).collect()
}

fn encode_record(member: u8, incarnation: u64) -> [u8; 9] {
    let mut record = [member; 9];
    record[1..].copy_from_slice(&incarnation.to_le_bytes());
    record
}

/// An attestation that neither a leader's commit nor a rejoin entry has confirmed yet.
#[derive(Default)]
struct Attestation {
    /// The term and the candidate of the last vote that this member sent as attested.
    vote: Option<(u64, u8)>,
}

/// The identity and trust of this incarnation.
pub(crate) struct Rejoin {
    member: u8,
    incarnation: u64,
    /// The trust without `attestation`. A restart returns to it.
    lasting_trust: RecoveryState,
    attestation: Option<Attestation>,
    /// Index of the first entry in the log that admits this incarnation.
    entry_index: Option<u64>,
    is_enabled: bool,
    /// Whether the disk is [`DiskOrigin::Reformatted`], and the group is not yet known to be new.
    may_be_new_group: bool,
    /// Whether a member has announced a term above 0.
    has_seen_election: bool,
    emitted_watermark: Option<Watermark>,
}

impl Rejoin {
    pub fn new(config: &Config, recovered: &Recovered, log: &impl LogSource) -> io::Result<Self> {
        let (incarnation, recovery_state) = match &config.rejoin {
            Some(rejoin) => (rejoin.incarnation, assess_disk(rejoin, recovered, log)?),
            None => (config.seed, RecoveryState::Recovered),
        };
        Ok(Self {
            member: config.member,
            incarnation,
            lasting_trust: recovery_state,
            attestation: None,
            entry_index: None,
            is_enabled: config.rejoin.is_some(),
            may_be_new_group: config.rejoin.is_some_and(|it| it.disk == DiskOrigin::Reformatted),
            has_seen_election: false,
            emitted_watermark: None,
        })
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn get_recovery_state(&self) -> RecoveryState {
        if self.attestation.is_some() { RecoveryState::Recovered } else { self.lasting_trust }
    }

    pub fn get_lasting_trust(&self) -> RecoveryState {
        self.lasting_trust
    }

    /// Returns the trust with which `leader` may count this member in `term`. An attestation counts
    /// only for a leader whose election it took part in. Any other may have been deposed with a vote
    /// that the disk has forgotten.
    pub fn get_trust_for_leader(&self, term: u64, leader: u8) -> RecoveryState {
        let has_voted = self.attestation.as_ref().is_some_and(|it| it.vote == Some((term, leader)));
        if has_voted || leader == self.member {
            self.get_recovery_state()
        } else {
            self.lasting_trust
        }
    }

    pub fn record_vote(&mut self, term: u64, candidate: u8) {
        if let Some(attestation) = &mut self.attestation {
            attestation.vote = Some((term, candidate));
        }
    }

    pub fn get_identity(&self) -> (u64, RecoveryState) {
        (self.incarnation, self.get_recovery_state())
    }

    pub fn is_recovered(&self) -> bool {
        self.get_recovery_state() == RecoveryState::Recovered
    }

    pub fn has_lasting_proof(&self) -> bool {
        self.lasting_trust == RecoveryState::Recovered
    }

    pub fn get_entry_index(&self) -> Option<u64> {
        self.entry_index
    }

    pub fn mark_recovered(&mut self) {
        self.lasting_trust = RecoveryState::Recovered;
        self.attestation = None;
        self.entry_index = None;
    }

    /// Takes a reformatted disk to be one of a new group. That is no proof, so the first election
    /// still waits for every voter, and is marked like one after a power cut.
    pub fn mark_group_new(&mut self) {
        if std::mem::take(&mut self.may_be_new_group)
            && self.lasting_trust == RecoveryState::DataLost
        {
            self.lasting_trust = RecoveryState::Unverified;
        }
    }

    pub fn record_announced_term(&mut self, term: u64) {
        self.has_seen_election |= term > 0;
    }

    /// Returns whether this member, which is in `term`, is behind only until it has heard from every
    /// voter. It then takes no part in elections, and announces itself as unverified, so that the first
    /// election waits for it. That election would otherwise end term 0, and leave it behind.
    pub fn is_awaiting_creation(&self, term: u64) -> bool {
        self.may_be_new_group
            && term == 0
            && !self.has_seen_election
            && self.get_recovery_state() == RecoveryState::DataLost
    }

    pub fn mark_attested(&mut self) {
        self.attestation.get_or_insert_default();
    }

    /// Takes an unverified disk to be behind, since another has entries that it lacks.
    pub fn mark_behind(&mut self) {
        if self.get_recovery_state() == RecoveryState::Unverified {
            self.lasting_trust = RecoveryState::DataLost;
        }
    }

    /// Looks for this incarnation's rejoin entry in `entries`, which replace a suffix of the log.
    pub fn scan_entries(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().filter(|_| !self.has_lasting_proof()) else { return };
        let record = encode_record(self.member, self.incarnation);
        let is_admission = |entry: &&Entry| match entry.context.split_first() {
            Some((&REJOIN_ENTRY_VERSION, records)) => records.as_chunks().0.contains(&record),
            _ => false,
        };
        let retained = self.entry_index.filter(|index| *index < first.index);
        self.entry_index = retained.or_else(|| Some(entries.iter().find(is_admission)?.index));
    }

    /// Returns whether storing `commit_index` completes the rejoin.
    pub fn is_admitted_by(&self, commit_index: u64) -> bool {
        self.entry_index.is_some_and(|index| index <= commit_index)
    }

    /// Returns the watermark of the given durable state, if it differs from the previous one.
    pub fn update_watermark(&mut self, hard_state: HardState, last: Position) -> Option<Watermark> {
        let HardState { term, vote, .. } = hard_state;
        // The origin says as much, and this marker would outlast it in a new group.
        if self.may_be_new_group && term == 0 {
            return None;
        }
        let recovery_state = self.lasting_trust;
        let watermark = Watermark { version: WATERMARK_VERSION, recovery_state, term, vote, last };
        (self.is_enabled && self.emitted_watermark.replace(watermark) != Some(watermark))
            .then_some(watermark)
    }
}

fn assess_disk(
    config: &RejoinConfig,
    recovered: &Recovered,
    log: &impl LogSource,
) -> io::Result<RecoveryState> {
    let is_behind = match config.disk {
        DiskOrigin::Existing => false,
        DiskOrigin::Replaced => recovered.hard_state.commit_index == 0,
        DiskOrigin::RolledBack | DiskOrigin::Reformatted => true,
    };
    if is_behind {
        return Ok(RecoveryState::DataLost);
    }
    let find_term =
        |index| (index <= recovered.last_index).then(|| log.get_term(index)).transpose();
    let recovery_state =
        match config.watermark.filter(|watermark| watermark.version == WATERMARK_VERSION) {
            None => RecoveryState::Unverified,
            Some(watermark) if watermark.is_covered_by(recovered.hard_state, find_term)? => {
                watermark.recovery_state
            }
            Some(_) => RecoveryState::DataLost,
        };
    let index = recovered.last_index;
    let term = if index == 0 { 0 } else { log.get_term(index)? };
    let is_older_copy = config.recorded_commit > Some(RecordedCommit { term, index });
    Ok(if is_older_copy { recovery_state.min(RecoveryState::Unverified) } else { recovery_state })
}
