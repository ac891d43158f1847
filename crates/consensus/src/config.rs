//! The parameters of a member, and the state that it starts from.

use std::io;

use crate::{Epoch, HardState, LogPosition, MemberMask, Watermark};

/// The largest number of voters.
pub const MAX_MEMBER_COUNT: u8 = 9;

/// The parameters of one member.
#[derive(Clone, Debug)]
pub struct Config {
    /// Index of this member. From `member_count` on, it waits for a configuration that names it.
    pub member: u8,
    /// Size of the group at its creation, in `1..=MAX_MEMBER_COUNT`.
    pub member_count: u8,
    /// Ticks between two heartbeats of the leader.
    pub heartbeat_ticks: u32,
    /// The election timeout is drawn from `election_ticks..2 * election_ticks`.
    pub election_ticks: u32,
    /// Size limit of the entries in one message. A larger entry is sent alone.
    pub max_message_bytes: u64,
    /// Unacknowledged messages with entries that the leader may have sent to one follower.
    pub max_inflight_messages: usize,
    /// Size of the cache of recent entries. Entries that are not yet durable are never evicted.
    pub cache_bytes: u64,
    /// Seeds the election timeouts. Without `rejoin` it also serves as the incarnation, so it must
    /// then differ at every start of a member that requests reads.
    pub seed: u64,
    /// Enables safe rejoin. `None` asserts that storage never rolls back.
    pub rejoin: Option<RejoinConfig>,
    /// The stored epoch.
    pub epoch: Epoch,
}

/// What a member knows at its start about the age of its disk.
#[derive(Clone, Copy, Debug)]
pub struct RejoinConfig {
    /// Identifies this start of the member. It must be random, because a counter could roll back.
    pub incarnation: u64,
    /// The last watermark that an earlier start stored, if it survived.
    pub watermark: Option<Watermark>,
    /// Number of simultaneous undetected rollbacks to survive. All members must use one value.
    pub tolerated_rollbacks: u8,
    /// The last voters that the caller recorded outside the data directory.
    pub recorded_voters: Option<RecordedVoters>,
    /// The last committed entry that the caller recorded outside the data directory.
    ///
    /// A disk that ends before it was rolled back. The member still votes as an unverified one, but
    /// only for a candidate whose log reaches the entry. Counting it as behind would stop groups that
    /// resume without a loss when the rollback is undetected.
    pub recorded_commit: Option<LogPosition>,
    /// Why the data directory was formatted.
    pub disk: DiskOrigin,
}

/// The voters of a committed configuration.
#[derive(Clone, Copy, Debug)]
pub struct RecordedVoters {
    /// At most the index of its entry, and above that of the preceding configuration.
    pub min_index: u64,
    /// Its voters.
    pub voters: MemberMask,
}

/// What is known about a data directory, apart from the watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum DiskOrigin {
    /// It was formatted when the group was created.
    Existing,
    /// It was formatted empty for a member of an existing group.
    Replaced,
    /// It lost writes, and the member was not recovered since. The caller stores this when a member
    /// starts as [`RecoveryState::DataLost`](crate::RecoveryState::DataLost), because a reboot
    /// erases the watermark.
    RolledBack,
    /// It was formatted for a new group, perhaps by mistake, and the member has yet to find that
    /// out. The member is behind, unless every other member is still in term 0.
    Reformatted,
    /// It was intact when the member joined an epoch that it had not started, and has lost no write
    /// since. The member is behind, because an undetected old copy may have forgotten that epoch. But
    /// a recovery, whose operator rules such copies out, counts the disk as intact.
    ///
    /// It has no encoding, so that an earlier release can read what the caller stores.
    #[serde(skip)]
    Joined,
}

impl DiskOrigin {
    /// Returns whether the disk has a log that a leader may yet have to correct or complete.
    pub fn is_outdated(self) -> bool {
        matches!(self, Self::RolledBack | Self::Joined)
    }
}

/// The durable state that a member starts from.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recovered {
    /// The last stored hard state.
    pub hard_state: HardState,
    /// Index of the last stored entry, or 0.
    pub last_index: u64,
    /// Index of the last entry that the application has applied. It is committed, may exceed
    /// `hard_state.commit_index`, and must not exceed `last_index`.
    pub applied_index: u64,
}

/// Why a member cannot start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A field of [`Config`] is out of range.
    #[error("invalid consensus configuration: {0}")]
    InvalidConfig(String),
    /// The fields of [`Recovered`] contradict each other or the configuration.
    #[error("invalid recovered consensus state: {0}")]
    InvalidRecovered(String),
    /// The log could not be read.
    #[error("cannot read the log: {0}")]
    Io(#[from] io::Error),
}

/// Keeps the kind of a read error, by which callers recognize corrupted data.
impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => error,
            error => Self::other(error),
        }
    }
}

impl Config {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let Self { member_count, heartbeat_ticks, election_ticks, .. } = *self;
        let problem = if !(1..=MAX_MEMBER_COUNT).contains(&member_count) {
            format!("member_count {member_count} is outside 1..={MAX_MEMBER_COUNT}")
        } else if heartbeat_ticks == 0 || heartbeat_ticks >= election_ticks {
            format!(
                "heartbeat_ticks {heartbeat_ticks} must be above 0 and below election_ticks \
                 {election_ticks}"
            )
        } else if self.max_inflight_messages == 0 {
            "max_inflight_messages is 0".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::InvalidConfig(problem))
    }
}

impl Recovered {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let Self { hard_state: HardState { commit_index, .. }, last_index, applied_index } = *self;
        let problem = if applied_index > last_index {
            format!("applied_index {applied_index} exceeds last_index {last_index}")
        } else if commit_index > last_index {
            format!("commit_index {commit_index} exceeds last_index {last_index}")
        } else {
            return Ok(());
        };
        Err(Error::InvalidRecovered(problem))
    }
}
