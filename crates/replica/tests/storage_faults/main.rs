//! Whole replicas on disks that lose power, flip bits, lose files, fill up, fail and stall.

mod age;
mod archive;
mod corruption;
mod devices;
mod installation;
mod limits;
mod members;
mod old_blocks;
mod quarantine;
mod range_repair;
mod region;
mod rejoin;
mod repair;
mod resumption;
mod revocation;
mod snapshots;
mod state_roots;
