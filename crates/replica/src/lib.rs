//! One replica, composed from the protocol and storage crates.
//!
//! A replica is a set of [`Actor`]s that exchange [`Effect`]s, and a [`Service`] that answers
//! clients. None of them reads a clock, opens a socket or starts a thread: a driver supplies
//! those through [`Ports`], and storage through [`zledger_storage::Disk`]. The server gives each
//! actor a thread; a simulator can run them all on one.
//!
//! ```text
//! Service -> Node -> LogHost                  ordering and durability
//!             |
//!          Executor -> History -> Service     execution, then the answer
//!             |
//!          GatewayHost, MirrorHost            other regions
//!          Maintenance                        snapshots, indexes and the scrub
//! ```

mod account_check;
mod activity;
mod actor;
mod calls;
mod certifier;
mod cluster_id;
mod commit_record;
mod consensus_actor;
mod context;
mod executor;
mod fair_queue;
mod gateway_actor;
mod health;
mod hint_file;
mod history;
mod host_record;
mod host_record_writer;
mod identity;
mod keys;
mod limiter;
mod log_host;
mod maintenance;
mod message;
mod mirror_actor;
mod peer_versions;
mod read_wait;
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
mod sync_monitor;

pub use actor::{Actor, Effect, Ports, WanCommand};
pub use calls::{Address, Call, CallActor, CallInput, CallResult};
pub use commit_record::find_recorded_log_end;
pub use consensus_actor::{ConsensusActor, ConsensusInput, Leadership, Reachability};
pub use executor::{Executor, ExecutorInput};
pub use gateway_actor::{GatewayActor, GatewayInput, WanInput};
pub use health::{Health, Recovery};
pub use history::decode_block;
pub use host_record::{KeyDirectory, remove_host_record};
pub use host_record_writer::HostRecordWriter;
pub use identity::{format_directory, has_rejoined};
pub use keys::KeyStore;
pub use log_host::{LogActor, Preallocation};
pub use maintenance::Maintenance;
pub use message::PeerMessage;
pub use mirror_actor::{MirrorActor, MirrorInput};
pub use replica::{Replica, ReplicaConfig};
pub use restore::{
    LogPage, RestoreScope, create_restore_entry, is_restore_entry, is_restored_between,
    restore_directory,
};
pub use service::Service;
pub use settings::Settings;
pub use shedding::SheddingClass;
pub use snapshots::SnapshotJob;
pub use zledger_consensus::{DiskOrigin, WriteBatch};
