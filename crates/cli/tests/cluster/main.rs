//! End-to-end tests on real replica processes, through the public API and the `zledger` command.
//!
//! Amounts are in yen, which has no decimals, so a number in a test is a count of minor units.
//! Tests poll for conditions under a generous timeout and assert nothing about speed.

mod account_status;
mod activity;
mod administration;
mod amounts;
mod approvals;
mod archive;
mod auditing;
mod backup;
mod bench_command;
mod cancellations;
mod checkpoints;
mod clocks;
mod command_output;
mod compatibility;
mod credentials;
mod deployment_guide;
mod details;
mod detours;
mod dev_command;
mod double_rollback;
mod drain_faults;
mod error_messages;
mod failover;
mod floors;
mod holds;
mod hot_account;
mod idempotency;
mod imports;
mod init_command;
mod installation;
mod internal_ports;
mod iso20022;
mod limits;
mod listings;
mod membership;
mod overload;
mod proofs;
mod reconciliation;
mod recovery_quorum;
mod replica_faults;
mod reports;
mod rolling_restart;
mod state_audit;
mod storage_faults;
mod support;
mod suspension;
mod sync;
mod tampering;
mod upgrade;
