//! The zledger command.

fn main() {}
