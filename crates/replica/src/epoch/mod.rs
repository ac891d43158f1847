//! The recovery of a region that has no quorum, which starts a new [epoch](zledger_consensus::Epoch).
//!
//! The operator's client runs [`recover_region`], which sends each replica [`RecoveryStep`]s. The
//! identity of a data directory has the epoch's id from the seal on, and the [`EpochRecord`] is a
//! file. So a replica that loses the file is sealed, and gets it again from a peer.

mod comparison;
mod coordinator;
mod loss;
mod unsent_holds;

use std::io;

pub use coordinator::{
    CredentialState, PeerEvidence, RecoveryOptions, RecoveryOutcome, RecoveryTransport,
    recover_region,
};
pub(crate) use loss::find_last_loss;
use serde::{Deserialize, Serialize};
pub use unsent_holds::{UnsentHoldPage, UnsentHoldQuery};
use zledger_consensus::{EpochStart, LogReport, get_epoch_number};
use zledger_merkle::hash_leaf;
use zledger_storage::Disk;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{
    AdminAction, CredentialId, Extended, Hash, MemberSet, ProtocolVersion, PublicKey, RegionId,
    Request, TransferId, TreeHead,
};

use crate::CommittedEntry;
use crate::checksummed_file::{load_checksummed_file, replace_checksummed_file};

/// The largest length of [`EpochRecord::statement`]. The chain's text adds the epoch and its base.
pub const MAX_STATEMENT_BYTES: usize = 160;
/// The largest encoding of a [`RecoveryStep`].
pub const MAX_STEP_BYTES: usize = 512 << 10;
/// Follows the base in the chain's record of an epoch that has lost nothing.
const LOSSLESS_TEXT: &str = "no block is lost";
const FILE_NAMES: [&str; 2] = ["epoch", "epoch.copy"];

/// How an epoch starts. All of its replicas have the same record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// The epoch's id and base.
    pub start: EpochStart,
    /// The [creation time](crate::cluster_id) of the cluster, unless its log has none yet.
    pub creation_time_ms: Option<u64>,
    /// The Unix time of the recovery, which exceeds that of each earlier one that it knew of.
    pub time_ms: u64,
    /// The operator's text: who recovers the region, and on what grounds.
    pub statement: String,
    /// The hashes of the member sets that the base lacks.
    pub lost_sets: Vec<Hash>,
    /// The commands of the epoch's first block. Its leader replaces their ids.
    pub requests: Vec<Request>,
}

impl Format for EpochRecord {
    const TAG: Tag = Tag::EpochRecord;

    fn get_version(&self) -> ProtocolVersion {
        self.requests.iter().map(Request::get_version).fold(ProtocolVersion::V4, Ord::max)
    }
}

impl EpochRecord {
    /// Returns the epoch's number, which counts the region's recoveries.
    pub fn get_number(&self) -> u64 {
        get_epoch_number(self.start.id)
    }

    /// Returns the text that the chain records.
    pub fn format_reason(&self) -> String {
        let (number, EpochStart { base, may_lack_commits, .. }) = (self.get_number(), self.start);
        let loss = if may_lack_commits { "later blocks may be lost" } else { LOSSLESS_TEXT };
        format!("epoch {number} starts after height {}; {loss}: {}", base.index, self.statement)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        validate_statement(&self.statement)?;
        let is_permitted = |request: &Request| matches!(request, Request::Administer(it) if is_recovery_action(&it.action));
        self.requests.iter().all(is_permitted).then_some(()).ok_or_else(|| {
            "the first block of an epoch may only repeat changes of credentials and resume local \
             writes; send other commands to /v1/admin/commands"
                .to_owned()
        })
    }

    /// Returns `requests` with ids that follow from `block_tree`, the tree of all earlier blocks. No
    /// leader has looked up the sender's ids, and no earlier block can contain a hash of itself.
    pub(crate) fn assign_request_ids(&self, block_tree: TreeHead) -> Vec<Request> {
        let mut requests = self.requests.clone();
        for (index, request) in (0_u64..).zip(&mut requests) {
            if let Request::Administer(command) = request {
                let hash = hash_leaf(&[&block_tree.root.0[..], &index.to_le_bytes()].concat());
                command.id = TransferId(*hash.0.first_chunk().expect("a hash has 32 bytes"));
            }
        }
        requests
    }

    /// Returns the later of the intact copies.
    pub(crate) fn load(disk: &dyn Disk) -> Option<Self> {
        let load_copy = |name| Self::decode(&load_checksummed_file(disk, name)?).ok();
        FILE_NAMES.into_iter().filter_map(load_copy).max_by_key(|it| (it.get_number(), it.time_ms))
    }

    pub(crate) fn store(&self, disk: &dyn Disk) -> io::Result<()> {
        FILE_NAMES
            .into_iter()
            .try_for_each(|name| replace_checksummed_file(disk, name, &self.encode()))
    }
}

/// Any other action has checks in the API or in the leader, which an epoch's first block bypasses.
fn is_recovery_action(action: &AdminAction) -> bool {
    match action {
        AdminAction::RecordInitialCredentials(credentials) => credentials.is_empty(),
        AdminAction::IssueCredential { replaces: None, .. }
        | AdminAction::RevokeCredential(_)
        | AdminAction::ActivateProtocolVersion(ProtocolVersion::V2)
        | AdminAction::ResumeLocalWrites => true,
        _ => false,
    }
}

fn validate_statement(statement: &str) -> Result<(), String> {
    let is_valid = !statement.trim().is_empty() && statement.len() <= MAX_STATEMENT_BYTES;
    is_valid.then_some(()).ok_or_else(|| {
        format!("the statement must not be blank or exceed {MAX_STATEMENT_BYTES} bytes")
    })
}

/// What a replica tells another of the epoch that it has started.
#[derive(Clone, Debug)]
pub struct EpochNotice {
    /// The epoch's record, without its requests.
    pub record: EpochRecord,
    /// Whether the epoch's first block is committed. Only then may another replica join it.
    pub is_open: bool,
    /// Whether the sender knows a leader, so that a majority runs in the epoch.
    pub has_leader: bool,
}

/// A request to one replica, whose reply is its [`ReplicaReport`] after the step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Changes nothing.
    Report {
        /// Selects [`ReplicaReport::terms`].
        heights: Vec<u64>,
        /// Selects [`ReplicaReport::are_trees_contained`].
        block_trees: Vec<TreeHead>,
    },
    /// Seals the replica for the epoch with this id.
    Seal(u64),
    /// Starts the epoch for which the same process was sealed.
    Start(Box<EpochRecord>),
}

impl RecoveryStep {
    /// Asks for a report without any comparison.
    pub const REPORT: Self = Self::Report { heights: Vec::new(), block_trees: Vec::new() };

    /// Returns whether only the operator that the replica's host names may send the step. Epoch numbers
    /// are finite, so an API credential alone could otherwise make every later recovery impossible.
    pub fn needs_host_consent(&self) -> bool {
        matches!(*self, Self::Seal(id) if get_epoch_number(id) > zledger_consensus::MAX_EPOCH_NUMBER / 2)
    }

    /// Fails if the step has a command in the name of a credential other than `sender`.
    pub(crate) fn check_sender(&self, sender: CredentialId) -> Result<(), String> {
        let Self::Start(record) = self else { return Ok(()) };
        match record.requests.iter().filter_map(Request::get_credential).find(|it| *it != sender) {
            Some(named) => {
                Err(format!("credential {sender} sent a command in the name of {named}"))
            }
            None => Ok(()),
        }
    }
}

impl Format for RecoveryStep {
    const TAG: Tag = Tag::RecoveryStep;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

/// What one replica's host still has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The replica's region and index.
    pub address: (RegionId, u8),
    /// Its log, which is empty during a suspension.
    pub log: LogReport,
    /// What it waits for, if it is quarantined or under repair.
    pub suspension: Option<String>,
    /// Whether it knows a leader.
    pub has_leader: bool,
    /// See [`EpochRecord::creation_time_ms`].
    pub creation_time_ms: Option<u64>,
    /// The time of the first block in its log that has one, committed or not. Without
    /// `creation_time_ms`, it is searched only for a [`RecoveryStep::Report`] with heights.
    pub first_block_time_ms: Option<u64>,
    /// The [`EpochRecord::time_ms`] of its last record, or 0.
    pub epoch_time_ms: u64,
    /// The commit index beside its signing key.
    pub recorded_commit: Option<CommittedEntry>,
    /// The commit index in its data directory, which can outlive the end of the log. For a
    /// [`RecoveryStep::Report`] with heights, the extension has the log's last readmission.
    pub recorded_height: Extended<zledger_types::EpochStart>,
    /// The member sets beside its signing key.
    pub recorded_sets: Vec<MemberSet>,
    /// Its signing keys.
    pub keys: Vec<PublicKey>,
    /// The last block that it has executed. The next three fields are as of that or a later one.
    pub executed_height: u64,
    /// The region's member sets, with the one that is not endorsed yet.
    pub member_sets: Vec<MemberSet>,
    /// The region's credentials.
    pub credentials: CredentialState,
    /// Whether the region has an alarm about its own history.
    pub has_history_alarm: bool,
    /// Whether its log ends within the rebuild blocks of a readmission.
    pub has_partial_rebuild: bool,
    /// The term at each selected height, or 0 beyond the end of the log.
    pub terms: Vec<u64>,
    /// Whether the log has each selected tree, or `None` if it is not stored that far.
    pub are_trees_contained: Vec<Option<bool>>,
}

impl Format for ReplicaReport {
    const TAG: Tag = Tag::ReplicaReport;

    fn get_version(&self) -> ProtocolVersion {
        self.recorded_height.1.map_or(ProtocolVersion::V4, |_| ProtocolVersion::V5)
    }
}
