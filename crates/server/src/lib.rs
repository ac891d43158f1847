//! The replica process: threads, sockets and files.
//!
//! Each actor of [`zledger_replica`] has its own thread. The consensus actor's thread also does the
//! I/O of the connections between replicas, so that a consensus message crosses no thread boundary.
//! The HTTP API and the links to other regions have a runtime each, so that a drain delays no
//! request.

mod archive;
mod authenticator;
mod backend;
mod consensus_queue;
mod directory;
mod disk_failure;
mod epoch_probe;
mod host;
mod identity;
mod issuer_log;
mod members;
mod memory;
mod peers;
mod ports;
mod process;
mod queue;
mod readers;
mod resolver;
mod scheduling;
mod shutdown;
mod threads;
mod wan;
mod watermark;

pub use archive::{build_archive_settings, check_archive};
pub use backend::ServiceBackend;
pub use directory::format_directory;
pub use disk_failure::{
    DISK_FAILURE_EXIT_CODE, DiskFailure, check_disk_failure, clear_disk_failure,
};
pub use host::HostMonitor;
pub use identity::load_identity;
pub use peers::read_frame;
pub use process::{Exit, run_replica};
pub use watermark::get_watermark_path;
pub use zledger_replica::DiskOrigin;
