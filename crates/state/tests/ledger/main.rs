//! Tests of the state machine through its public interface.

mod administration;
mod approvals;
mod auditor_rules;
mod bank_report;
mod cancellation;
mod channel;
mod model;
mod packed;
mod plan;
mod region;
mod rules;
mod snapshot;
mod stopped_channels;
