//! A local cluster of real replica processes, with emulated WAN links and fault injection.
//!
//! A [`Cluster`] owns the processes. A [`Controller`] injects faults through the control socket in
//! the cluster's directory, so it works the same in the owning process and in any other.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use zledger_testbed::{Cluster, ClusterOptions, ReplicaName, Topology};
//!
//! let topology = Topology::new(&["sg", "fra"], 3, 2);
//! let cluster = Cluster::start(ClusterOptions::new("cluster", "target/release/zledger", topology)).await?;
//! let controller = cluster.get_controller();
//! controller.cut(Some(["sg", "fra"]), false).await?;
//! controller.kill(&ReplicaName::new("sg", 0)).await?;
//! # Ok(())
//! # }
//! ```

mod cluster;
mod control;
mod controller;
mod corruption;
mod directory;
mod disk;
mod links;
mod log_tail;
mod options;
mod parent_death;
mod peer_proxy;
mod ports;
mod process;
mod provision;
mod readiness;
pub mod relay;
mod replica_config;
mod runtime_directory;
mod status;
mod supervisor;
mod tamper;
mod throttle;

pub use cluster::Cluster;
pub use control::ReplicaAction;
pub use controller::Controller;
pub use directory::load_topology;
pub use log_tail::read_log_tail;
pub use options::{
    ClusterOptions, LinkOptions, ReplicaName, Topology, get_default_link_conditions,
};
pub use parent_death::bind_to_supervisor;
pub use status::{ClusterStatus, Isolation, LinkStatus, ProcessState, ReplicaExit, ReplicaStatus};
pub use tamper::{Alteration, Rewrite, Tampering};
pub use throttle::Throttle;
