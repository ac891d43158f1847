//! Scenario runner, load generator and history checker.
#![allow(dead_code)]
mod accounts;
mod check;
mod history;
mod parallel;
pub mod scenario;
mod workload;
