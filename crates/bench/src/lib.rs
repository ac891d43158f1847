//! Runs a scenario against real replica processes, and checks every answer that clients received.
//!
//! [`run_scenario`] starts a cluster, opens and funds the accounts, and runs the load while it
//! performs the steps. It then ends all faults, looks up the final state through the public API,
//! checks the clients' record against the ledger's promises, and returns a [`Report`].

mod accounts;
mod backlog;
mod check;
mod collect;
mod context;
mod credit_reads;
mod data_directories;
mod deferred_work;
mod demo;
mod deployment;
mod documents;
mod drain_cost;
mod evidence;
mod expectations;
mod history;
mod history_requests;
mod limits;
mod load;
mod metrics;
mod monitor;
mod parallel;
mod payment_details;
mod plot;
mod process_counters;
mod progress;
mod report;
mod runner;
mod saved_receipts;
pub mod scenario;
mod session;
mod setup;
mod summary;
mod usage;
mod validity;
mod workload;

pub use check::{Violation, ViolationKind};
pub use demo::{build_demo_scenario, format_demo_result};
pub use deployment::ClusterLocation;
pub use plot::draw_timeline;
pub use process_counters::ThreadUsage;
pub use progress::Progress;
pub use report::{
    BacklogAtHeal, Checked, DeferredWork, DrainReport, LinkDrain, PacerRate, PhaseReport,
    RegionReport, Report, RequestErrors, RoleCost, RoleCosts, RoleUsage, TimelinePoint,
};
pub use runner::{RunOptions, run_scenario};
pub use scenario::Scenario;
pub use summary::format_summary;
