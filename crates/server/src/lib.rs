//! The replica process: threads, sockets and files.
//!
//! Each actor of [`zledger_replica`] has its own thread. The node's thread also does the I/O of
//! the connections between replicas, so that a consensus message crosses no thread boundary. The HTTP
//! API and the links to other regions have a runtime each, so that a replay delays no request.

mod attestation;
mod authenticator;
mod backend;
mod directory;
mod disk_failure;
mod host;
mod identity;
mod members;
mod memory;
mod peers;
mod ports;
mod process;
mod queue;
mod scheduling;
mod shutdown;
mod threads;
mod wan;
mod watermark;

pub use attestation::attest_disk;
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
pub use zledger_replica::{DiskOrigin, RestoreScope};
