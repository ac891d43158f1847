//! The tests of the target `group`, in the mode of the global group.

#[path = "group/checker.rs"]
mod checker;
#[path = "group/cluster.rs"]
mod cluster;
#[path = "group/disk.rs"]
mod disk;
#[path = "group/epochs.rs"]
mod epochs;
#[path = "group/failover.rs"]
mod failover;
#[path = "group/malformed.rs"]
mod malformed;
#[path = "group/membership.rs"]
mod membership;
#[path = "group/randomized.rs"]
mod randomized;
#[path = "group/reads.rs"]
mod reads;
#[path = "group/recorded_commit.rs"]
mod recorded_commit;
#[path = "group/rejoin.rs"]
mod rejoin;
#[path = "group/replication.rs"]
mod replication;
#[path = "group/slow_disks.rs"]
mod slow_disks;
#[path = "group/voter_wait.rs"]
mod voter_wait;

const DETECTS_SILENCE: bool = false;
