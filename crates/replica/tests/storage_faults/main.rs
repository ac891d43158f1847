//! Whole replicas on disks that lose power, flip bits, lose files, fill up, fail and stall.

mod corruption;
mod devices;
mod foreign_files;
mod host_record;
mod limits;
mod log_pages;
mod members;
mod monitoring;
mod old_blocks;
mod other_cluster;
mod preconditions;
mod quarantine;
mod read_errors;
mod region;
mod rejoin;
mod remote_debits;
mod repair;
mod resumption;
mod revocation;
mod slow_syncs;
mod snapshots;
mod used_ids;
