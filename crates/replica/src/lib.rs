//! One replica, composed from the protocol and storage crates.
//!
//! A replica is a set of [`Actor`]s that exchange [`Effect`]s, and a [`Service`] that answers
//! clients. None of them reads a clock, opens a socket or starts a thread: a driver supplies
//! those through [`Ports`], and storage through [`zledger_storage::Disk`]. The server gives each
//! actor a thread; a simulator can run them all on one.
//!
//! ```text
//! Service -> ConsensusActor -> LogActor       ordering and durability
//!             |
//!          Executor -> History -> Service     execution, then the answer
//!             |
//!          GatewayActor, MirrorActor            other regions
//!          Maintenance                        snapshots, indexes and the scrub
//! ```

mod account_check;
mod activity;
mod actor;
mod archive;
mod background_work;
mod calls;
mod certifier;
mod checksummed_file;
mod chunk_queue;
mod cluster_id;
mod commit_record;
mod consensus_actor;
mod context;
mod dispatch;
pub mod epoch;
mod executor;
mod fair_queue;
mod gateway_actor;
mod health;
mod history;
mod history_loader;
mod host_record;
mod host_record_writer;
mod identity;
mod installation;
mod keys;
mod limiter;
mod link_silence;
mod log_actor;
mod log_loader;
pub mod log_proof;
mod maintenance;
mod message;
mod mirror_actor;
mod participation;
mod peer_copy;
mod peer_versions;
mod plan_check;
mod published;
mod read_queue;
mod read_wait;
pub mod readmission;
mod recovery;
mod rejoin_record;
mod repair;
mod replica;
mod restore;
mod scrub;
mod service;
mod settings;
mod shedding;
mod snapshot_schedule;
mod snapshots;
mod state_root;
mod sync_monitor;

pub use actor::{Actor, Effect, Ports, WanCommand};
pub use archive::{
    ArchiveDestination, ArchiveSettings, ArchiveStore, ArchivedLog, MemoryArchive, ObjectPart,
    StoreError, is_archive_error,
};
pub use calls::{Address, Call, CallActor, CallInput, CallResult};
pub use commit_record::find_recorded_log_end;
pub use consensus_actor::{
    ConsensusActor, ConsensusInput, Deferral, Delivery, Leadership, Reachability,
};
pub use dispatch::ActorKind;
pub use executor::{Executor, ExecutorInput};
pub use gateway_actor::{GatewayActor, GatewayInput, WanInput};
pub use health::{Health, Recovery};
pub use history::{decode_block, require_open_details};
pub use host_record::{
    CommittedEntry, KeyDirectory, get_host_record_name, load_host_record, remove_host_record,
};
pub use host_record_writer::HostRecordWriter;
pub use identity::{format_directory, has_rejoined};
pub use keys::KeyStore;
pub use log_actor::{LogActor, Preallocation};
pub use maintenance::{Maintenance, MaintenanceInput};
pub use message::PeerMessage;
pub use mirror_actor::{MirrorActor, MirrorInput};
pub use read_queue::{ReadClass, ReadJob};
pub use replica::{Replica, ReplicaConfig};
pub use restore::{LogPage, create_restore_entry, restore_directory};
pub use service::Service;
pub use settings::Settings;
pub use shedding::SheddingClass;
pub use snapshots::SnapshotJob;
pub use state_root::{SnapshotMessage, StateRootInput};
pub use zledger_consensus::{DiskOrigin, WriteBatch, has_epoch_boundary};
