//! The atomically replaced list of an index's runs.

use std::io;

use serde::{Deserialize, Serialize};

use super::run::{format_run_name, format_run_prefix};
use crate::Disk;
use crate::format::{
    CHECKSUM_SIZE, HEADER_SIZE, Magic, StoredFile, compute_checksum, decode_value, encode_value,
};

const MAGIC: Magic = *b"ZLIDXMAN";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// The runs hold exactly the entries up to this height.
    pub durable_height: u64,
    pub next_run_id: u64,
    /// The id and the page count of each run.
    pub runs: Vec<(u64, u64)>,
}

impl Manifest {
    /// Reads the manifest, or returns an empty one, and removes the runs that it does not list.
    pub fn recover(disk: &dyn Disk, index_name: &str) -> io::Result<Self> {
        // A power loss must not bring back an older manifest after its runs were removed.
        disk.sync_directory()?;
        let (names, name) = (disk.list()?, format_manifest_name(index_name));
        let manifest =
            if names.contains(&name) { Self::read(disk, &name)? } else { Self::default() };
        let prefix = format_run_prefix(index_name);
        for name in names.iter().filter(|name| name.starts_with(&prefix)) {
            if !manifest.runs.iter().any(|run| format_run_name(index_name, run.0) == *name) {
                disk.remove(name)?;
            }
        }
        Ok(manifest)
    }

    /// Replaces the stored manifest durably. The contents of its runs must be durable.
    pub fn store(&self, disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        let mut body = encode_value(self);
        let name = format_manifest_name(index_name);
        let mut file =
            StoredFile::create(disk, &format!("{name}.tmp"), MAGIC, [body.len() as u64, 0])?;
        body.extend(compute_checksum([0, HEADER_SIZE], &body));
        file.write_at(HEADER_SIZE, &body)?;
        // The name of a new run must be durable before the manifest that lists it.
        disk.sync_directory()?;
        file.publish_as(disk, name)
    }

    /// Checks that the stored manifest exists and is intact.
    pub fn verify(disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        Self::read(disk, &format_manifest_name(index_name)).map(drop)
    }

    fn read(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let (file, [size, _]) = StoredFile::open(disk, name, MAGIC)?;
        let body = file.read_block(
            HEADER_SIZE,
            (size as usize).saturating_add(CHECKSUM_SIZE),
            [0, HEADER_SIZE],
        )?;
        decode_value(&body)
            .ok_or_else(|| file.create_corruption_error(HEADER_SIZE, "malformed manifest"))
    }
}

fn format_manifest_name(index_name: &str) -> String {
    format!("{index_name}.manifest")
}
