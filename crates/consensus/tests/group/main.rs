//! Tests of whole groups of the real driver, on a virtual clock, network and disk.

mod checker;
mod cluster;
mod disk;
mod epochs;
mod failover;
mod malformed;
mod membership;
mod randomized;
mod reads;
mod recorded_commit;
mod recovery_quorum;
mod rejoin;
mod replication;
mod slow_disks;
mod voter_wait;

/// The mode of a region's group. The target `group_without_silence_detection` has the other mode.
const DETECTS_SILENCE: bool = true;
