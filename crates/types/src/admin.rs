//! Administration: the operator's commands, and the replicated settings that they change.
//!
//! A command is an ordinary [`Request`](crate::Request). Its id therefore has one outcome forever,
//! which makes a retry safe, and its event has a receipt and names the operator. Each region
//! records its own commands, so a region that is cut off can still be administered.

mod approvals;
mod drain;
mod remote_debits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::approvals::{
    Approval, ApprovalSubject, ApprovalThreshold, Approvals, ThresholdChange,
};
pub use self::drain::{DrainCountdown, DrainLimit};
use crate::{
    BankId, CredentialId, Credentials, DebitScope, Directory, DirectoryChange, Genesis,
    InitialCredential, IssuedCredential, LinkSettings, ProtocolVersion, RegionId, TransferId,
};

/// The valid values of [`Administration::recovery_quorum`].
pub const RECOVERY_QUORUMS: RangeInclusive<u8> = 6..=9;

/// An operator's command to one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminRequest {
    /// Chosen by the operator. The same id may be used in every region.
    pub id: TransferId,
    /// The credential that sent the first attempt. It is the treasury's for a change of routing or
    /// of a threshold, and for an approval.
    pub operator: CredentialId,
    /// The change.
    pub action: AdminAction,
}

impl AdminRequest {
    /// Returns whether the command records the credential that sends it.
    pub fn is_self_issuance(&self) -> bool {
        matches!(self.action, AdminAction::IssueCredential { credential, .. } if credential == self.operator)
    }
}

/// A change to a region's [`Administration`]. None of them moves money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminAction {
    /// Replaces the thresholds of this region's end of every link.
    SetLinkSettings(LinkSettings),
    /// Limits the rate at which this region credits incoming transfers.
    LimitDrain {
        /// The sending region, or `None` for each of them.
        source: Option<RegionId>,
        /// The limit for each source. 0 pauses the drain.
        transfers_per_second: u32,
        /// The time from this command's block until the limit expires.
        duration_ms: u64,
    },
    /// Removes the limit for the sending region, or for each of them.
    ResumeDrain(Option<RegionId>),
    /// Makes a certificate that the authority has signed valid.
    IssueCredential {
        /// Its key.
        credential: CredentialId,
        /// What is recorded about it.
        record: IssuedCredential,
        /// A credential of the same role that is revoked in the same step.
        replaces: Option<CredentialId>,
    },
    /// Makes a credential invalid forever.
    RevokeCredential(CredentialId),
    /// Changes the bank directory, in all of these ways or in none.
    ChangeDirectory(Vec<DirectoryChange>),
    /// Derives the region's next member set, which becomes [pending](crate::Membership::pending).
    ChangeMembers(crate::MemberChange),
    /// Records that the leader is to transfer the leadership to the voter with the index, or else
    /// to any.
    TransferLeadership(Option<u8>),
    /// Raises [`Administration::protocol_version`], from the next event on.
    ActivateProtocolVersion(ProtocolVersion),
    /// Raises [`Administration::time_epoch`], so that a later block may have an earlier Unix time.
    /// It ends every drain limit, whose expiry may be in the future too.
    ResetTime,
    /// Lists the credentials that were generated with a ledger of version 1, and sets
    /// [`Administration::listing_height`]. The sender must be listed afterwards.
    RecordInitialCredentials(Vec<InitialCredential>),
    /// Changes [`Administration::bank_limits`].
    SetLimits(crate::LimitChange),
    /// Sets [`Administration::has_resumed_local_writes`].
    ResumeLocalWrites,
    /// Changes [`Administration::detours`].
    SetDetour {
        /// The region at the link's other end, or `None` for each of them.
        peer: Option<RegionId>,
        /// Whether the link's session may pass through a third region.
        is_allowed: bool,
    },
    /// Changes [`Administration::suspended_banks`].
    SetSuspension {
        /// A member bank.
        bank: BankId,
        /// False resumes the bank.
        is_suspended: bool,
    },
    /// Approves another region's new epoch. It removes that region's recorded head, which freezes
    /// the cursors of both channels until a head of the epoch is recorded, and resolves its alarm.
    ApproveReadmission(crate::ReadmissionRequest),
    /// Records that the shortfalls of transfers were covered, for example by a redemption.
    ClearShortfalls {
        /// Each has a shortfall.
        transfers: Vec<crate::RequestKey>,
        /// How they were covered.
        justification: String,
    },
    /// Records how the open holds of a stopped channel end, where no evidence decides them. The
    /// leader then proposes [`Command::ApplyVerdict`](crate::Command::ApplyVerdict).
    DecideHolds(crate::ChannelVerdict),
    /// Sets [`Administration::recovery_quorum`], to one of [`RECOVERY_QUORUMS`] or to `None`.
    SetRecoveryQuorum(Option<u8>),
    /// Records an [`AlarmKind::Lost`](crate::AlarmKind::Lost) about another region, unless it has
    /// an alarm. That retires its epoch, started or only approved, until a later approval.
    /// In either case, a global quorum no longer waits for the checkpoints that only it may have.
    DeclareLoss {
        /// The lost region.
        region: RegionId,
        /// The operator's reason.
        justification: String,
    },
    /// Lets another treasury credential send one request with this content.
    Approve(ApprovalSubject),
    /// Changes [`Approvals::thresholds`]. It always needs an approval.
    SetApprovalThreshold(ThresholdChange),
}

impl AdminAction {
    /// Returns the lowest version that has the action.
    pub fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::ChangeDirectory(changes)
                if changes.iter().any(|it| matches!(it, DirectoryChange::SetDebitScope(..))) =>
            {
                ProtocolVersion::V4
            }
            Self::IssueCredential { record, .. } if record.principal.requires_version_4() => {
                ProtocolVersion::V4
            }
            Self::RecordInitialCredentials(credentials)
                if credentials.iter().any(|it| it.principal.requires_version_4()) =>
            {
                ProtocolVersion::V4
            }
            Self::SetLinkSettings(_)
            | Self::LimitDrain { .. }
            | Self::ResumeDrain(_)
            | Self::IssueCredential { .. }
            | Self::RevokeCredential(_)
            | Self::ChangeDirectory(_)
            | Self::ChangeMembers(_)
            | Self::TransferLeadership(_) => ProtocolVersion::V1,
            Self::ResetTime | Self::RecordInitialCredentials(_) => ProtocolVersion::V2,
            Self::SetLimits(_) | Self::ResumeLocalWrites => ProtocolVersion::V2,
            Self::SetDetour { .. } | Self::SetSuspension { .. } => ProtocolVersion::V4,
            Self::ApproveReadmission(_) | Self::ClearShortfalls { .. } => ProtocolVersion::V4,
            Self::DecideHolds(_) | Self::SetRecoveryQuorum(_) => ProtocolVersion::V4,
            Self::DeclareLoss { .. } => ProtocolVersion::V4,
            Self::Approve(ApprovalSubject::Directory(_)) => ProtocolVersion::V5,
            Self::Approve(_) | Self::SetApprovalThreshold(_) => ProtocolVersion::V4,
            // A replica that does not support the version must not get past its activation.
            Self::ActivateProtocolVersion(version) => ProtocolVersion::V2.max(*version),
        }
    }

    /// Returns whether the action can end the validity of a credential.
    pub fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::RevokeCredential(_)
                | Self::RecordInitialCredentials(_)
                | Self::IssueCredential { replaces: Some(_), .. }
        )
    }

    /// Returns the name that the API publishes.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::SetLinkSettings(_) => "set_link_settings",
            Self::LimitDrain { .. } => "limit_drain",
            Self::ResumeDrain(_) => "resume_drain",
            Self::ChangeMembers(_) => "change_members",
            Self::TransferLeadership(_) => "transfer_leadership",
            Self::IssueCredential { replaces: None, .. } => "issue_credential",
            Self::IssueCredential { .. } => "rotate_credential",
            Self::RevokeCredential(_) => "revoke_credential",
            Self::ChangeDirectory(_) => "change_directory",
            Self::SetLimits(_) => "set_limits",
            Self::ActivateProtocolVersion(_) => "activate_protocol_version",
            Self::ResetTime => "reset_time",
            Self::SetDetour { .. } => "set_detour",
            Self::ApproveReadmission(_) => "approve_readmission",
            Self::ClearShortfalls { .. } => "clear_shortfalls",
            Self::DecideHolds(_) => "decide_holds",
            Self::SetRecoveryQuorum(_) => "set_recovery_quorum",
            Self::DeclareLoss { .. } => "declare_loss",
            Self::Approve(ApprovalSubject::Issuance(..)) => "approve_issuance",
            Self::Approve(ApprovalSubject::Redemption(..)) => "approve_redemption",
            Self::Approve(ApprovalSubject::Threshold(_)) => "approve_threshold",
            Self::Approve(ApprovalSubject::Directory(_)) => "approve_directory",
            Self::SetApprovalThreshold(_) => "set_approval_threshold",
            Self::SetSuspension { is_suspended: true, .. } => "suspend_bank",
            Self::SetSuspension { .. } => "resume_bank",
            Self::ResumeLocalWrites => "resume_local_writes",
            Self::RecordInitialCredentials(_) => "record_initial_credentials",
        }
    }
}

/// The part of a region's replicated state that [`AdminAction`]s change.
///
/// The fields after `protocol_version` are stored only from version 2 on, and so must keep their
/// defaults until then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Administration {
    /// The height of the last command that took effect, or 0.
    pub changed_height: u64,
    /// If present, it overrides each replica's configuration file.
    pub link: Option<LinkSettings>,
    /// By sending region, before version 4. Use [`Self::get_drain_limit`], which omits the expired ones.
    pub drain_limits: BTreeMap<RegionId, DrainLimit>,
    /// The client credentials that were issued or revoked.
    pub credentials: Credentials,
    /// `None` until its first change. Use [`Self::get_directory`].
    pub directory: Option<Arc<Directory>>,
    /// The version whose rules execution follows.
    pub protocol_version: ProtocolVersion,
    /// The highest [`LedgerTime::epoch`](crate::LedgerTime::epoch) that a later block may have.
    pub time_epoch: u16,
    /// The height after which only listed credentials and replicas work: 0 unless the trust root has
    /// version 1, and then that of the first [`AdminAction::RecordInitialCredentials`].
    pub listing_height: Option<u64>,
    /// The limits on each bank's writes that differ from the defaults.
    pub bank_limits: crate::BankLimits,
    /// Whether the region accepts local writes despite an alarm about its own history.
    /// [`Control::StopLocalWrites`](crate::Control::StopLocalWrites) clears it. Before version 4, a
    /// replica clears it without an event. So no outcome may depend on it, and the activation of
    /// version 4 clears it too, which gives it one value for all who execute the blocks.
    pub has_resumed_local_writes: bool,
    /// Stored from version 4 on. Use [`Self::get_debit_scope`].
    #[serde(skip)]
    pub debit_scopes: BTreeMap<BankId, DebitScope>,
    /// Replaces `drain_limits` from version 4 on.
    #[serde(skip)]
    pub drain_countdowns: BTreeMap<RegionId, DrainCountdown>,
    /// By other region, from version 4 on an upgraded ledger. Use [`Self::may_have_debits`].
    #[serde(skip)]
    pub debited_banks: BTreeMap<RegionId, BTreeSet<BankId>>,
    /// Whether the link to a region may take a detour. An entry overrides the configuration files.
    #[serde(skip)]
    pub detours: BTreeMap<RegionId, bool>,
    /// The banks that open no account, and neither send nor receive a new transfer.
    #[serde(skip)]
    pub suspended_banks: BTreeSet<BankId>,
    /// The readmissions of this and of other regions.
    #[serde(skip)]
    pub readmissions: crate::Readmissions,
    /// Determines the [salt](crate::Concealment) of each head. No bank may learn it.
    #[serde(skip)]
    pub head_secret: Option<crate::Hash>,
    /// How many voters resume the region after a power cut, or `None` if it needs all of them.
    #[serde(skip)]
    pub recovery_quorum: Option<u8>,
    /// The dual control of issuances and redemptions. They change it without `changed_height`.
    #[serde(skip)]
    pub approvals: Approvals,
    /// The block that activated version 5, or 0. Use [`Self::is_approval_exclusive`].
    #[serde(skip)]
    pub version_5_height: u64,
}

impl Administration {
    /// Returns the state before the first block.
    pub fn new(genesis: &Genesis) -> Self {
        let (protocol_version, mut credentials) =
            (genesis.protocol_version(), Credentials::default());
        credentials.add_initial(genesis.credentials()).expect("the trust root is validated");
        let listing_height = (protocol_version >= ProtocolVersion::V2).then_some(0);
        Self { protocol_version, credentials, listing_height, ..Self::default() }
    }

    /// Returns whether the link to `peer` may take a detour. `disabled_detours` has the regions
    /// for which the replica's configuration turns it off.
    pub fn is_detour_allowed(&self, peer: RegionId, disabled_detours: &BTreeSet<RegionId>) -> bool {
        self.detours.get(&peer).copied().unwrap_or_else(|| !disabled_detours.contains(&peer))
    }

    /// Returns whether `record` is an approval that counts once with those of its credential in other
    /// regions. Release 0.4 let one credential approve in all, and a rebuild only repeats approvals.
    pub fn is_approval_exclusive(&self, record: &crate::ReadmissionRecord) -> bool {
        self.protocol_version >= ProtocolVersion::V5
            && record.height >= self.version_5_height
            && record.start_height == 0
            && !record.is_adopted()
            && !self.readmissions.is_lost_height(record.height)
    }

    /// Returns the bank directory.
    pub fn get_directory(&self, genesis: &Genesis) -> Arc<Directory> {
        self.directory.clone().unwrap_or_else(|| Arc::new(Directory::new(genesis)))
    }

    /// Returns the scope of `bank`. Before version 4, a replica of release 0.3 debits any region, so on
    /// a ledger that began then, another region is asked while [`Self::may_have_debits`] holds.
    pub fn get_debit_scope(&self, genesis: &Genesis, bank: BankId) -> DebitScope {
        let default = if self.protocol_version < ProtocolVersion::V4 {
            DebitScope::Any
        } else if genesis.protocol_version() < ProtocolVersion::V4 {
            DebitScope::HomeChecked
        } else {
            DebitScope::Home
        };
        self.debit_scopes.get(&bank).copied().unwrap_or(default)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, Principal};

    #[test]
    fn recording_a_reader_or_monitor_requires_version_4() {
        for (principal, is_version_4) in [
            (Principal::Reader(BankId(1)), true),
            (Principal::Monitor, true),
            (Principal::Bank(BankId(1)), false),
        ] {
            let record = IssuedCredential { principal, holder: "job".into(), expires_at_ms: 1 };
            let credential = CredentialId([1; 32]);
            let initial = InitialCredential { id: Hash([1; 32]), principal, expires_at_ms: 1 };
            for action in [
                AdminAction::IssueCredential { credential, record, replaces: None },
                AdminAction::RecordInitialCredentials(vec![initial]),
            ] {
                assert_eq!(action.get_version() == ProtocolVersion::V4, is_version_4, "{action:?}");
            }
        }
    }
}
