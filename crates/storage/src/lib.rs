//! Log segments, snapshots, append-only files and indexes.
