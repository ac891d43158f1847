//! The atomically replaced list of an index's runs.
//!
//! The fingerprints are in a trailer, so releases 0.1 and 0.2 can use the index. They drop the
//! trailer with their first change.

use std::io;

use serde::{Deserialize, Serialize};

use super::run::{RunDescriptor, parse_run_name};
use crate::Disk;
use crate::format::{
    CHECKSUM_SIZE, HEADER_SIZE, Magic, StoredFile, compute_checksum, decode_value, encode_value,
};

const MAGIC: Magic = *b"ZLIDXMAN";
const TEMPORARY_SUFFIX: &str = ".tmp";

#[derive(Default)]
pub(super) struct Manifest {
    /// The runs hold exactly the entries up to this height.
    pub durable_height: u64,
    /// The caller's fingerprint of those entries.
    pub fingerprint: u64,
    /// The highest durable height of a manifest that was discarded for lack of a trailer.
    pub discarded_height: u64,
    pub next_run_id: u64,
    pub runs: Vec<RunDescriptor>,
}

#[derive(Serialize, Deserialize)]
struct Body {
    durable_height: u64,
    next_run_id: u64,
    /// The id and the page count of each run.
    runs: Vec<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    fingerprint: u64,
    discarded_height: u64,
    /// The fingerprint of each run, and whether its pages are bound to that.
    runs: Vec<(u64, bool)>,
}

impl Manifest {
    /// Reads the manifest, or returns an empty one, and removes the runs that it does not list.
    pub fn recover(disk: &dyn Disk, index_name: &str) -> io::Result<Self> {
        // A power loss must not bring back an older manifest after its runs were removed.
        disk.sync_directory()?;
        let (names, name) = (disk.list()?, format_manifest_name(index_name));
        let manifest =
            if names.contains(&name) { Self::read(disk, &name)? } else { Self::default() };
        if manifest.durable_height == 0 && manifest.discarded_height > 0 {
            manifest.store(disk, index_name)?;
        }
        let is_unlisted = |id| manifest.runs.iter().all(|run| run.id != id);
        for name in
            names.iter().filter(|it| parse_run_name(index_name, it).is_some_and(is_unlisted))
        {
            disk.remove(name)?;
        }
        Ok(manifest)
    }

    /// Replaces the stored manifest durably. The contents of its runs must be durable.
    pub fn store(&self, disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        let Self { durable_height, fingerprint, discarded_height, next_run_id, .. } = *self;
        let runs = self.runs.iter().map(|run| (run.id, run.page_count)).collect();
        let mut bytes = encode_value(&Body { durable_height, next_run_id, runs });
        let runs = self.runs.iter().map(|run| (run.fingerprint, run.has_bound_pages)).collect();
        let trailer = encode_value(&Trailer { fingerprint, discarded_height, runs });
        let name = format_manifest_name(index_name);
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let mut file = StoredFile::create(disk, &temporary_name, MAGIC, [bytes.len() as u64, 0])?;
        bytes.extend(compute_checksum([0, HEADER_SIZE], &bytes));
        let checksum = compute_checksum([0, HEADER_SIZE + bytes.len() as u64], &trailer);
        file.write_at(HEADER_SIZE, &[&bytes[..], &trailer, &checksum].concat())?;
        // The name of a new run must be durable before the manifest that lists it.
        disk.sync_directory()?;
        file.publish_as(disk, name)
    }

    /// Checks that the stored manifest exists and is intact.
    pub fn verify(disk: &dyn Disk, index_name: &str) -> io::Result<()> {
        Self::read(disk, &format_manifest_name(index_name)).map(drop)
    }

    /// Nothing identifies the runs of a manifest without a trailer, so it is read as an empty one.
    fn read(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let (file, [size, _]) = StoredFile::open(disk, name, MAGIC)?;
        let report_malformed = || file.report_corruption(HEADER_SIZE, "malformed manifest");
        let size = (size as usize).saturating_add(CHECKSUM_SIZE);
        let body = file.read_block(HEADER_SIZE, size, [0, HEADER_SIZE])?;
        let Body { durable_height, next_run_id, runs } =
            decode_value(&body).ok_or_else(report_malformed)?;
        let offset = HEADER_SIZE + size as u64;
        let Some(trailer) = file.read_trailer(offset, [0, offset])? else {
            return Ok(Self { discarded_height: durable_height, next_run_id, ..Self::default() });
        };
        let trailer = decode_value(&trailer).filter(|it: &Trailer| it.runs.len() == runs.len());
        let Trailer { fingerprint, discarded_height, runs: bindings } =
            trailer.ok_or_else(report_malformed)?;
        let describe_run = |((id, page_count), (fingerprint, has_bound_pages))| RunDescriptor {
            id,
            page_count,
            fingerprint,
            has_bound_pages,
        };
        let runs = runs.into_iter().zip(bindings).map(describe_run).collect();
        Ok(Self { durable_height, fingerprint, discarded_height, next_run_id, runs })
    }
}

/// Returns whether `name` is that of a file of the index `index_name`.
pub fn is_index_file_name(index_name: &str, name: &str) -> bool {
    name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name) == format_manifest_name(index_name)
        || parse_run_name(index_name, name).is_some()
}

fn format_manifest_name(index_name: &str) -> String {
    format!("{index_name}.manifest")
}
