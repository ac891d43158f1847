//! Tests of the state machine through its public interface.

mod administration;
mod bank_report;
mod channel;
mod model;
mod region;
mod rules;
mod snapshot;
