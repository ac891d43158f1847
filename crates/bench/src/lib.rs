//! Scenario runner, load generator and history checker.
