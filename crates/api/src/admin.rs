//! The operator's commands, and the settings that they change.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::RegionName;

/// A command to the region that receives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdminRequest {
    /// Chosen by the operator. It has one outcome in each region, so resending it is safe.
    pub id: Uuid,
    /// The change.
    pub action: AdminAction,
}

/// A change to a region's settings: an object whose only key names the action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminAction {
    /// Replaces the thresholds of this region's end of every link.
    SetLinkSettings(LinkSettings),
    /// Limits the rate at which this region credits incoming transfers, new ones included.
    LimitDrain {
        /// The sending region. The default is each of them.
        source: Option<RegionName>,
        /// The limit for each source. 0 pauses the drain.
        transfers_per_second: u32,
        /// The time until the limit expires.
        #[schema(minimum = 1, maximum = 86_400)]
        duration_seconds: u32,
    },
    /// Removes a limit of `limit_drain`.
    ResumeDrain {
        /// The sending region. The default is each of them.
        source: Option<RegionName>,
    },
    /// Allows or forbids detours for a link. It takes one only if both of its ends allow that.
    SetDetour {
        /// The region at the link's other end. The default is each of them.
        peer: Option<RegionName>,
        /// Whether its transfers may pass through a third region, encrypted, when it fails.
        is_allowed: bool,
    },
    /// Sets how many voters resume the region after a power cut, once the others have been silent
    /// for 10 s. With 6 of 7, three machines restored from images can lose acknowledged transfers.
    SetRecoveryQuorum {
        /// The least number of voters. The default is all of them.
        #[schema(minimum = 6, maximum = 9)]
        voter_count: Option<u8>,
    },
    /// Sets or removes a currency's threshold, as the treasury. Another treasury credential must have
    /// approved the change with `POST /v1/approvals`.
    SetApprovalThreshold(crate::ThresholdChange),
    /// Changes limits on a bank's writes to this region. Those that it omits keep their values.
    SetLimits {
        /// The bank, or 0 for the treasury. The default is every bank without a value of its own.
        #[schema(maximum = 16383)]
        bank: Option<u16>,
        /// By name: `writes_per_second`, `write_burst`, `peak_writes_per_second`,
        /// `rejections_per_second`, `rejection_burst` or `max_accounts`. `null` removes a value.
        limits: BTreeMap<String, Option<u64>>,
    },
    /// Makes a certificate that the authority has signed valid in this region.
    IssueCredential {
        /// The SHA-256 hash of its SubjectPublicKeyInfo, in hex.
        credential: String,
        /// Its role: `bank-N`, `bank-N-reader`, `treasury`, `operator`, `auditor` or `monitor`.
        principal: String,
        /// Who holds the private key, in 1 to 140 bytes without control characters.
        holder: String,
        /// When it expires.
        #[schema(value_type = String, format = DateTime)]
        expires_at: Timestamp,
        /// A credential of the same role to revoke in the same step.
        replaces: Option<String>,
    },
    /// Makes a credential other than the sender's invalid in this region, forever.
    RevokeCredential {
        /// The SHA-256 hash of its SubjectPublicKeyInfo, in hex.
        credential: String,
    },
    /// Lists the credentials that were generated with a ledger of protocol version 1. From then on,
    /// only listed credentials and replicas work in this region. The sender must be listed.
    RecordInitialCredentials {
        /// Every initial credential that is to keep working.
        credentials: Vec<InitialCredential>,
    },
    /// Changes the bank directory, in all of these ways or in none. Every change but `add_bank` and
    /// the debit scope `home_checked` needs the treasury's credential.
    ChangeDirectory {
        /// The changes, in order.
        #[schema(min_items = 1)]
        changes: Vec<crate::DirectoryChange>,
    },
    /// Stops a bank from opening accounts in this region, and from sending or receiving new
    /// transfers. Its open holds still end.
    SuspendBank {
        /// The bank.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
    },
    /// Reverses `suspend_bank`.
    ResumeBank {
        /// The bank.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
    },
    /// Adds a replica that only copies the log. Only the leader takes this and the following
    /// actions, and only if the region keeps a majority; other replicas answer 503.
    AddLearner {
        /// From the new replica's `POST /v1/admin/enrollments`.
        enrollment: String,
    },
    /// Makes the learner a voter, if it has caught up.
    PromoteLearner {
        /// Its index.
        #[schema(maximum = 255)]
        replica: u8,
    },
    /// Removes a voter or the learner for good.
    RemoveReplica {
        /// Its index.
        #[schema(maximum = 255)]
        replica: u8,
    },
    /// Replaces a replica's signing key.
    RotateKey {
        /// From that replica's `POST /v1/admin/enrollments`.
        enrollment: String,
    },
    /// Makes the leader transfer the leadership.
    TransferLeadership {
        /// The new leader. The default is the follower with the longest log.
        #[schema(maximum = 255)]
        replica: Option<u8>,
    },
    /// Brings the region's ledger time, and the checkpoints' time, back to what the clocks show.
    /// It ends the region's drain limits.
    ResetTime {},
    /// Makes a region with a `rollback`, `fork` or `lost` alarm about itself accept local writes again,
    /// although money whose debit it has lost can then be spent twice. Its channels stay stopped.
    ResumeLocalWrites {},
    /// Approves another region's new epoch. This region then accepts nothing more from that one's
    /// old chain, for good, and its alarm about it is resolved.
    ApproveReadmission(crate::ReadmissionRequest),
    /// Records that shortfalls of this region are repaid or written off. It moves no money.
    ClearShortfalls {
        /// The transfers, each of which must have a shortfall.
        #[schema(min_items = 1)]
        transfers: Vec<crate::TransferKey>,
        /// The reason, in up to 1,024 bytes.
        justification: String,
    },
    /// Records how the open holds of a channel that an alarm has stopped end. The destination's
    /// evidence takes precedence, and a later verdict replaces this one for the holds still open.
    DecideHolds(crate::ChannelVerdict),
    /// Stops the channels with a silent region by the alarm `lost`, so that `decide_holds` can end
    /// their holds. It also withdraws an approved readmission. Only a new one resolves the alarm.
    DeclareLoss {
        /// The lost region.
        region: RegionName,
        /// The reason, in up to 1,024 bytes.
        justification: String,
    },
    /// Raises the region's protocol version for good. It is refused unless every replica of every
    /// region that no alarm has stopped is reachable and supports the version.
    ActivateProtocolVersion {
        /// The new version.
        #[schema(minimum = 2, maximum = 255)]
        version: u8,
    },
}

/// A credential that was generated together with the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InitialCredential {
    /// The SHA-256 hash of its SubjectPublicKeyInfo, in hex.
    pub credential: String,
    /// Its role: `bank-N`, `bank-N-reader`, `treasury`, `operator`, `auditor` or `monitor`.
    pub principal: String,
    /// When it expires.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
}

/// A region's present settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Settings {
    /// The region.
    pub region: RegionName,
    /// The height of the last command that took effect, or 0.
    pub changed_height: u64,
    /// The thresholds of this region's end of every link.
    pub link: LinkSettings,
    /// Whether this end allows a detour, for the link to each other region.
    #[serde(default)]
    pub detours: BTreeMap<RegionName, bool>,
    /// How many voters resume the region after a power cut. It is absent if all are needed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 255)]
    pub recovery_quorum: Option<u8>,
    /// The limits in force, by sending region.
    pub drain_limits: BTreeMap<RegionName, DrainLimit>,
    /// The limits on each bank's writes.
    #[serde(default)]
    pub limits: crate::LimitSettings,
    /// The active protocol version.
    #[serde(default = "get_first_protocol_version")]
    #[schema(maximum = 255)]
    pub protocol_version: u8,
}

/// A replica that reports no version supports only the first.
pub(crate) fn get_first_protocol_version() -> u8 {
    1
}

/// A credential that a region has issued or revoked. One that was only revoked has no details.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credential {
    /// The SHA-256 hash of its SubjectPublicKeyInfo, in hex.
    pub id: String,
    /// Its role.
    pub principal: Option<String>,
    /// Who holds the private key.
    pub holder: Option<String>,
    /// When its certificate expires.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// The height at which it was revoked.
    pub revoked_height: Option<u64>,
}

/// The thresholds of the link modes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkSettings {
    /// A link becomes autonomous after this long without a probe reply.
    #[schema(minimum = 100, maximum = 86_400_000)]
    pub silence_timeout_ms: u64,
    /// A link becomes autonomous when the median round trip exceeds this.
    #[schema(minimum = 1, maximum = 86_400_000)]
    pub enter_rtt_ms: u64,
    /// The period over which the median round trip is taken.
    #[schema(minimum = 100, maximum = 86_400_000)]
    pub rtt_window_ms: u64,
    /// The round trip must stay under this during the hold-down.
    #[schema(minimum = 1, maximum = 86_400_000)]
    pub leave_rtt_ms: u64,
    /// The hold-down without a recent relapse.
    #[schema(minimum = 0, maximum = 86_400_000)]
    pub hold_down_ms: u64,
    /// Each relapse multiplies the hold-down by this.
    #[schema(minimum = 1, maximum = 1000)]
    pub hold_down_factor: u64,
    /// The longest hold-down.
    #[schema(minimum = 0, maximum = 86_400_000)]
    pub max_hold_down_ms: u64,
    /// Each period of this length without a mode change cancels one relapse.
    #[schema(minimum = 1, maximum = 86_400_000)]
    pub relapse_decay_ms: u64,
    /// An autonomous link that answers probes is flushed when its oldest hold is this old.
    #[schema(minimum = 1, maximum = 86_400_000)]
    pub flush_age_ms: u64,
    /// The capacity of the outbox for one region, of which one bank gets at most half.
    #[schema(minimum = 1)]
    pub max_buffered_count: u64,
}

/// An operator's limit on the rate at which a region's transfers are credited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrainLimit {
    /// 0 if the drain is paused.
    pub transfers_per_second: u32,
    /// When the limit ends by itself.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
}

impl std::fmt::Display for DrainLimit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.transfers_per_second {
            0 => write!(formatter, "paused until {:.0}", self.expires_at),
            rate => write!(formatter, "limited to {rate}/s until {:.0}", self.expires_at),
        }
    }
}

/// The regions in which a bank's ISO 20022 payments are debited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DebitScope {
    /// Its home region.
    Home,
    /// Its home region, once every other region has confirmed that it lacks the payment.
    HomeChecked,
    /// Any region. An unflagged resend that debits another region is paid again.
    Any,
}
