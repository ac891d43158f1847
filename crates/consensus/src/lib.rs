//! Sans-IO Raft driver with linearizable reads and safe rejoin.

mod log;

pub use log::{Entry, HardState, LogSource};
