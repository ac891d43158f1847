//! Whole replicas on disks that lose power, flip bits, lose files, fill up, fail and stall.

mod age;
mod archive;
mod corruption;
mod devices;
<<<<<<< HEAD
mod foreign_files;
mod host_record;
||||||| 8c602e51
=======
mod installation;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
mod limits;
mod log_pages;
mod members;
mod monitoring;
mod old_blocks;
mod other_cluster;
mod preconditions;
mod quarantine;
<<<<<<< HEAD
mod read_errors;
||||||| 8c602e51
=======
mod range_repair;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
mod region;
mod rejoin;
mod repair;
mod resumption;
mod revocation;
mod snapshots;
<<<<<<< HEAD
mod used_ids;
||||||| 8c602e51
=======
mod state_roots;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
