//! What a replica's service takes and returns.
//!
//! No block, head, proof or snapshot has these types, so most can change freely. One that derives
//! `Serialize` is in a cursor or a message, whose [version](crate::ProtocolVersion) it shares.

mod activity;
mod bank_flows;
mod channel_evidence;
mod detour;
mod limit_usage;
mod period_flows;
mod postings;
mod reply;
mod returns;
mod status;

pub use activity::{
    AccountEntry, AuditKind, AuditRecord, Direction, EntryKind, FeedPage, ListItem, ListPage,
    ListQuery, ListSubject, StatementCursor, StatementEntry, StatementPage, StatementQuery,
    StatementSection,
};
pub use bank_flows::{BankFlows, BankReport, OldestHold, OutgoingCursors};
pub use channel_evidence::{ChannelStatement, ChannelTraffic, EvidencePage, EvidenceQuery};
pub use detour::{DetourPolicy, DetourStatus};
pub use limit_usage::{LimitRefusal, LimitStatus, LimitUsage, MemoryStatus};
pub use period_flows::{BankPair, ChannelFlows, FlowReport, HoldPeriod, PairFlows};
pub use postings::SupplyPostings;
pub use reply::{
    Acknowledgement, PublishedCheckpoint, PublishedProof, ReceiptMode, RemoteAccount,
    RequestResult, ServiceError, StateQuery, Status, TransferRecord,
};
pub use returns::{ReturnCursor, ReturnRequest};
pub use status::{
    ClockStatus, HostStatus, LinkStatus, RegionSettings, ReplicaStatus, StorageStatus, TimeSource,
};
