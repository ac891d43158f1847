//! A deterministic simulator of whole clusters.
//!
//! It runs the production [`Replica`](zledger_replica::Replica)s on one thread, with a virtual
//! clock, network and disk. The seed decides the cluster's size and settings, the workload, the
//! faults and the order in which actors run, so [`run_simulation`] replays it exactly.
//!
//! A run has a safety phase, in which clients and faults are active, and a liveness phase, in
//! which everything must settle. The checker sees every commit, head and reply in both.

mod archive_faults;
mod batch;
mod budget;
mod cancellations;
mod check;
mod client;
mod clocks;
mod closure;
mod coverage;
mod declared_loss;
mod disk;
mod disk_faults;
mod double_rollback;
mod epochs;
mod event_queue;
mod faults;
mod injected;
mod installation;
mod lan;
mod local_writes;
mod logs;
mod machine;
mod members;
mod permanent_faults;
mod phases;
mod process;
mod random;
mod readmission;
mod recovery_quorum;
mod region_restore;
mod region_rollback;
mod scenario;
#[cfg(test)]
mod scripts;
mod slow_replicas;
mod upgrade;
mod wan;
mod workload;
mod world;
mod wrong_backups;
mod wrong_restores;

pub use batch::run_seeds;
pub use check::{Property, Violation};
pub use coverage::{Counter, Counts};
pub use injected::InjectedBug;
pub use logs::describe_current_step;
pub use scenario::Options;

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// The number of regions, and of replicas in each.
    pub size: (u8, u8),
    /// What ended the run early.
    pub violation: Option<Violation>,
    /// The virtual time at the end.
    pub elapsed_us: u64,
    /// A hash of every step's time and actor, and of the messages and replies.
    pub trace_hash: u64,
    /// How often each path was reached.
    pub counts: Counts,
}

/// Simulates the cluster that `seed` and `options` describe.
pub fn run_simulation(seed: u64, options: &Options) -> Report {
    logs::capture_logs(seed, options.is_verbose, || world::World::new(seed, options).run())
}
