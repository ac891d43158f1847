//! Tests of whole groups of the real driver, on a virtual clock, network and disk.

mod checker;
mod cluster;
mod disk;
mod failover;
mod malformed;
mod membership;
mod randomized;
mod reads;
mod rejoin;
mod replication;
mod voter_wait;
