//! Whole replicas on disks that lose power, flip bits, lose files, fill up, fail and stall.

mod corruption;
mod devices;
mod limits;
mod members;
mod old_blocks;
mod quarantine;
mod region;
mod rejoin;
mod repair;
mod resumption;
mod revocation;
mod snapshots;
