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
    Config, DiskOrigin, Entry, HardState, LogPosition, LogSource, MemberMask, Recovered,
    RecoveryState, RejoinConfig, Tally,
};

const RECOVERY_STEP: &str = "`zledger region recover` (docs/operators/recovery.md)";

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
    },
    /// There is no recovered quorum, so an election needs every voter.
    Voters {
        /// This member and those that it heard from recently.
        reachable: Tally,
        /// The voters that this member has not heard from recently.
        unreachable: MemberMask,
        /// The size of the recovery quorum to which this member consents.
        recovery_quorum: Option<u8>,
    },
    /// The member is sealed for the epoch with this number.
    EpochStart(u64),
    /// The reachable members are a quorum, and have yet to elect a leader.
    Election,
    /// The member's log ends before the recorded member set at this index, which a leader must have.
    RecordedSet(u64),
    /// The member's log ends before the recorded commit at this index, which a leader must have.
    RecordedCommit(u64),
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
            Self::Members { reachable } => write!(
                formatter,
                "too many disks are behind for a quorum; waiting for {RECOVERY_STEP}; reachable: \
                 {reachable}"
            ),
            Self::Voters { reachable, unreachable, recovery_quorum } => {
                let voters = Vec::from_iter(unreachable.iter());
                write!(
                    formatter,
                    "no proven quorum; waiting for voters {voters:?}, which may have newer logs, to \
                     start, "
                )?;
                if let Some(voter_count) = recovery_quorum {
                    write!(formatter, "for a recovery quorum of {voter_count}, ")?;
                }
                write!(formatter, "or for {RECOVERY_STEP}; reachable: {reachable}")
            }
            Self::EpochStart(number) => write!(
                formatter,
                "sealed for epoch {number}; if its recovery was interrupted, repeat {RECOVERY_STEP}"
            ),
            Self::RecordedSet(index) => write!(
                formatter,
                "waiting for a candidate with the member set of height {index}, which this host has \
                 recorded, or for {RECOVERY_STEP}"
            ),
            Self::RecordedCommit(index) => write!(
                formatter,
                "waiting for a candidate with the committed index {index}, which this host has \
                 recorded and its data directory lacks (docs/operators/disk-faults.md, Rollback \
                 detection)"
            ),
            Self::Election => write!(formatter, "waiting for an election"),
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

/// The identity and trust of this incarnation.
pub(crate) struct Rejoin {
    member: u8,
    incarnation: u64,
    recovery_state: RecoveryState,
    /// Index of the first entry in the log that admits this incarnation.
    entry_index: Option<u64>,
    is_enabled: bool,
    /// Whether the disk is [`DiskOrigin::Joined`], and no watermark shows a loss since.
    has_joined_intact: bool,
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
        let has_joined_intact = match &config.rejoin {
            Some(rejoin) if rejoin.disk == DiskOrigin::Joined => {
                check_watermark(rejoin, recovered, log)? != Some(false)
            }
            _ => false,
        };
        Ok(Self {
            member: config.member,
            has_joined_intact,
            incarnation,
            recovery_state,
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
        self.recovery_state
    }

    pub fn get_identity(&self) -> (u64, RecoveryState) {
        (self.incarnation, self.get_recovery_state())
    }

    pub fn is_recovered(&self) -> bool {
        self.get_recovery_state() == RecoveryState::Recovered
    }

    /// Returns whether this member is behind only because it has joined an epoch.
    pub fn has_joined_intact(&self) -> bool {
        self.has_joined_intact && !self.is_recovered()
    }

    pub fn get_entry_index(&self) -> Option<u64> {
        self.entry_index
    }

    pub fn mark_recovered(&mut self) {
        self.recovery_state = RecoveryState::Recovered;
        self.entry_index = None;
    }

    /// Takes a reformatted disk to be one of a new group. That is no proof, so the first election
    /// still waits for every voter, and is marked like one after a power cut.
    pub fn mark_group_new(&mut self) {
        if std::mem::take(&mut self.may_be_new_group)
            && self.recovery_state == RecoveryState::DataLost
        {
            self.recovery_state = RecoveryState::Unverified;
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

    /// Looks for this incarnation's rejoin entry in `entries`, which replace a suffix of the log.
    pub fn scan_entries(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().filter(|_| !self.is_recovered()) else { return };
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
        let recovery_state = self.recovery_state;
        let watermark = Watermark { version: WATERMARK_VERSION, recovery_state, term, vote, last };
        (self.is_enabled && self.emitted_watermark.replace(watermark) != Some(watermark))
            .then_some(watermark)
    }
}

/// Returns whether the disk has all that the watermark records, or `None` without a watermark.
fn check_watermark(
    config: &RejoinConfig,
    recovered: &Recovered,
    log: &impl LogSource,
) -> io::Result<Option<bool>> {
    let find_term =
        |index| (index <= recovered.last_index).then(|| log.get_term(index)).transpose();
    let watermark = config.watermark.filter(|watermark| watermark.version == WATERMARK_VERSION);
    watermark.map(|watermark| watermark.is_covered_by(recovered.hard_state, find_term)).transpose()
}

fn assess_disk(
    config: &RejoinConfig,
    recovered: &Recovered,
    log: &impl LogSource,
) -> io::Result<RecoveryState> {
    let is_behind = match config.disk {
        DiskOrigin::Existing => false,
        DiskOrigin::Replaced => recovered.hard_state.commit_index == 0,
        DiskOrigin::RolledBack | DiskOrigin::Reformatted | DiskOrigin::Joined => true,
    };
    if is_behind {
        return Ok(RecoveryState::DataLost);
    }
    let recovery_state = match check_watermark(config, recovered, log)?.zip(config.watermark) {
        None => RecoveryState::Unverified,
        Some((true, watermark)) => watermark.recovery_state,
        Some((false, _)) => RecoveryState::DataLost,
    };
    let index = recovered.last_index;
    let term = if index == 0 { 0 } else { log.get_term(index)? };
    let is_older_copy = config.recorded_commit > Some(LogPosition { term, index });
    Ok(if is_older_copy { recovery_state.min(RecoveryState::Unverified) } else { recovery_state })
}
