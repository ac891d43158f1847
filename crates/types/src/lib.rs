//! Identifiers, commands, events, heads, checkpoints and their canonical encoding.
//!
//! A leader orders client [`Request`]s and gateway [`Command`]s into a [`Block`]. Executing the
//! block yields [`Event`]s, which are the leaves under its [`BlockHeader`]. Headers are the leaves
//! under a region's [`Head`], and one [`CertifiedHead`] per region forms a [`Checkpoint`].
//!
//! The crate's root has the frozen formats: the order of their fields and enum variants is part of
//! the stored, signed and wire bytes. They name nothing in [`service`] or [`view`], which have the
//! internal types. The rules that execute them are in the state machine, and again in the auditor.

mod account;
mod admin;
mod admin_encoding;
mod alarm;
mod attribution;
mod audit;
mod audit_state;
mod block;
mod cancellation;
mod channel;
mod channel_encoding;
mod checkpoint;
mod concealment;
mod credential;
mod decision_batch;
mod details;
mod directory;
mod disk;
mod drain_timer;
pub mod encoding;
mod event;
mod event_encoding;
mod extension;
mod genesis;
mod head;
mod head_encoding;
mod hold_window;
mod ids;
mod limits;
mod link;
mod members;
mod membership;
mod money;
mod note;
mod packed_holds;
mod payment_key;
mod performance;
mod proof;
mod readmission;
mod receipt;
mod reference;
mod release_plan;
mod replica_proof;
mod request;
pub mod service;
mod signing;
mod state_root;
mod time;
mod verdict;
mod version;
pub mod view;

pub use account::{Account, AccountChanges, AccountStatus};
pub use admin::{
    AdminAction, AdminRequest, Administration, Approval, ApprovalSubject, ApprovalThreshold,
    Approvals, DrainCountdown, DrainLimit, RECOVERY_QUORUMS, ThresholdChange,
};
pub use alarm::{Alarm, AlarmError, AlarmKind, AlarmProof, ChannelBatchProof, PrefixProof};
pub use attribution::AttributedRequest;
pub use audit::{
    AuditTree, BlockPage, CheckpointPage, ExportedBlock, HeaderProof, SignedTreeHead, TreeHeadClaim,
};
pub use audit_state::{
    AuditState, CHANNEL_BATCHES_PER_PAGE, CancellationSet, ChannelBatchPage, ChannelState,
};
pub use block::{Block, BlockHeader, Command, Control, REQUESTS_PER_FRAME};
pub use cancellation::{CancellationMask, MaskTable, NumberedHold, hash_stream_item};
pub use channel::{
    ChannelBatch, ChannelSummary, Flows, HoldBatch, MAX_CHANNEL_BATCH_SIZE, OutcomeBatch, Refusal,
    Stream, TimeChange,
};
pub use checkpoint::{
    Checkpoint, CheckpointProposal, Corridor, Cut, CutError, GlobalBase, GlobalEntry, GlobalTotals,
    Reconciliation,
};
pub use concealment::Concealment;
pub use credential::{
    ClientIdentity, CredentialId, CredentialStatus, Credentials, INITIAL_HOLDER, InitialCredential,
    IssuedCredential, MAX_CREDENTIAL_COUNT, MAX_HOLDER_BYTES,
};
pub use decision_batch::{
    BatchProof, DecisionBatch, InvalidBatchProof, compute_event_leaves, compute_transfer_root,
};
pub use details::{
    DetailedReference, MAX_BATCH_DETAILS_BYTES, MAX_CHANNEL_BATCH_DETAILS_BYTES, MAX_DETAILS_BYTES,
    TransferDetails, split_into_batches,
};
pub use directory::{
    BankIdentifier, DebitScope, Directory, DirectoryChange, MAX_DIRECTORY_ENTRY_COUNT,
    MalformedBankIdentifier,
};
pub use disk::{
    DiskAttestation, DiskStatement, MAX_ATTESTATION_REASON_BYTES, Quarantine, QuarantineKind,
};
pub use drain_timer::DrainTimer;
pub use event::Event;
pub use extension::Extended;
pub use genesis::{AccountIdError, Genesis, GenesisError, Region};
pub use head::{CertifiedHead, Head, Totals, Tree};
pub use hold_window::HoldWindow;
pub use ids::{
    AccountId, BankId, MAX_REGION_COUNT, MAX_REPLICA_COUNT, Position, Principal, RegionId,
    RequestKey, TransferId,
};
pub use limits::{BankLimits, IMPORT_MARKER_PREFIX, Limit, LimitChange};
pub use link::{LinkMode, LinkSettingError, LinkSettings, LinkState, PriorityClass};
pub use members::{
    EndorsedMemberSet, Endpoints, LATEST_HEIGHT, Member, MemberHistory, MemberSet, MemberSetError,
};
pub use membership::{Applicant, Enrollment, InvalidEndpoints, MemberChange, Membership};
pub use money::{Amount, AmountError, Currency, CurrencyMap, Tally, UnknownCurrency};
pub use note::sign_checkpoint_note;
pub use packed_holds::PackedHolds;
pub use payment_key::{
    PaymentAttribute, PaymentClaim, PaymentKey, PaymentLookup, PaymentRecords, Precondition,
    RemoteLookup, RemotePayments, is_placeholder,
};
pub use performance::{SyncStatus, WriteCounts, WriteStatus};
pub use proof::{EarlierCheckpoint, EventProof, EventRangeProof, OutcomeProof, TransferProof};
pub use readmission::{
    Adoption, EpochStart, HoldDecision, HoldVerdict, LateEnding, LostWrite,
    MAX_JUSTIFICATION_BYTES, ReadmissionRecord, ReadmissionRequest, ReadmissionSummary,
    Readmissions, RebuildStep, Shortfall, is_approval_majority, is_valid_justification,
};
pub use receipt::{Receipt, ReceiptError};
pub use reference::{BalanceFloor, MAX_PAYMENT_ID_LENGTH, MAX_TRANSFER_BYTES};
pub use reference::{PaymentDetails, PaymentOrigin, PaymentSummary, PaymentType, Reference};
pub use release_plan::{HoldLocation, PayerSum, ReleasePlan};
pub use replica_proof::{Listing, ReplicaProof};
pub use request::{
    AccountAction, BulkIssuance, MAX_BATCH_SIZE, MAX_REFERENCE_BYTES, MAX_RETURN_COUNT,
    MAX_RETURN_ID_BYTES, Outcome, Reason, Request, ReturnContent, ReturnDetails, StatusChange,
    SupplyChange, Transfer, is_reason_code,
};
pub use signing::{PublicKey, ReplicaSignature, SignatureError, Signer, SigningKey};
pub use state_root::{
    ACCOUNTS_PER_PAGE, AccountPage, AccountState, CertifiedStateRoot, DetailedStatus, StateRoot,
};
pub use time::{CLOCK_TOLERANCE_MS, LedgerTime, Now, TimeBounds, get_unix_ms};
pub use verdict::{ChannelVerdict, HoldEnding, VerdictRecord};
pub use version::ProtocolVersion;
pub use zledger_merkle::{Hash, TreeHead};
