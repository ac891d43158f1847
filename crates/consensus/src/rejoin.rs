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
    Config, DiskOrigin, Entry, HardState, LogSource, MemberMask, Recovered, RecoveryState,
    RejoinConfig, Tally,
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
    /// Returns whether the disk holds the vote and the entries that the watermark records.
    fn is_covered(&self, recovered: &Recovered, log: &impl LogSource) -> io::Result<bool> {
        let HardState { term, vote, .. } = recovered.hard_state;
        let has_vote =
            term > self.term || (term == self.term && (self.vote.is_none() || vote == self.vote));
        let Position { index, term } = self.last;
        Ok(has_vote
            && index <= recovered.last_index
            && (index == 0 || log.get_term(index)? == term))
    }
}

/// What a recovering member waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejoinWait {
    /// There is no leader, and the reachable members are not a quorum.
    Members {
        /// This member and those that it heard from recently.
        reachable: Tally,
        /// How many more members must start, or be attested.
        missing_count: u8,
    },
    /// The reachable members are a quorum but not a recovered one, and wait a limited time for
    /// these voters.
    Voters(MemberMask),
    /// The reachable members are a quorum, and have yet to elect a leader.
    Election,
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
                "waiting for {missing_count} more member(s) to start or be attested; reachable: \
                 {} proven, {} unverified, {} behind",
                reachable.recovered_count, reachable.unverified_count, reachable.data_lost_count
            ),
            Self::Voters(voters) => write!(
                formatter,
                "no proven quorum; waiting a limited time for voters {:?}, which may have newer logs",
                Vec::from_iter(voters.iter())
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
            recovery_state,
            entry_index: None,
            is_enabled: config.rejoin.is_some(),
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
        (self.incarnation, self.recovery_state)
    }

    pub fn is_recovered(&self) -> bool {
        self.recovery_state == RecoveryState::Recovered
    }

    pub fn get_entry_index(&self) -> Option<u64> {
        self.entry_index
    }

    pub fn mark_recovered(&mut self) {
        self.recovery_state = RecoveryState::Recovered;
        self.entry_index = None;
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
        let watermark = Watermark {
            version: WATERMARK_VERSION,
            recovery_state: self.recovery_state,
            term,
            vote,
            last,
        };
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
    Ok(match config.watermark.filter(|watermark| watermark.version == WATERMARK_VERSION) {
        None => RecoveryState::Unverified,
        Some(watermark) if watermark.is_covered(recovered, log)? => watermark.recovery_state,
        Some(_) => RecoveryState::DataLost,
    })
}
