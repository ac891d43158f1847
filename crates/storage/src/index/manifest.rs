//! The atomically replaced list of an index's runs.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};

use super::run::{format_run_name, format_run_prefix};
use crate::Disk;
use crate::error::create_corruption_error;
use crate::format::{Magic, read_value, store_value};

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
            if names.contains(&name) { read_value(disk, &name, MAGIC)? } else { Self::default() };
        let listed_names: BTreeSet<_> =
            manifest.runs.iter().map(|run| format_run_name(index_name, run.0)).collect();
        if let Some(name) = listed_names.iter().find(|name| names.binary_search(name).is_err()) {
            return Err(create_corruption_error(name, 0, "the file is missing"));
        }
        let prefix = format_run_prefix(index_name);
        (names.iter().filter(|name| name.starts_with(&prefix) && !listed_names.contains(*name)))
            .try_for_each(|name| disk.remove(name))?;
        Ok(manifest)
    }

    /// Replaces the stored manifest durably. The contents of its runs must be durable.
    pub fn store(&self, disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        store_value(disk, format_manifest_name(index_name), MAGIC, self)
    }

    /// Checks that the stored manifest exists and is intact.
    pub fn verify(disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        read_value::<Self>(disk, &format_manifest_name(index_name), MAGIC).map(drop)
    }
}

fn format_manifest_name(index_name: &str) -> String {
    format!("{index_name}.manifest")
}
