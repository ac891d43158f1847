//! The atomically replaced list of an index's runs.
//!
//! The index of an earlier release has other keys, and is built again. A replica may return to that
//! release, which needs an index that covers its snapshot. So the earlier manifest and its runs stay
//! until the new index is as high, and until then its manifest has another name.

use std::io;

use serde::{Deserialize, Serialize};

use super::run::{RunDescriptor, format_run_name, parse_run_name};
use super::summary::is_summary_file_name;
use crate::Disk;
use crate::error::create_corruption_error;
use crate::format::{
    CHECKSUM_SIZE, HEADER_SIZE, Magic, StoredFile, compute_checksum, decode_value, encode_value,
    remove_obsolete_file,
};

const MAGIC: Magic = *b"ZLIDXMAN";
const TEMPORARY_SUFFIX: &str = ".tmp";

#[derive(Default)]
pub(super) struct Manifest {
    /// The runs hold exactly the entries up to this height.
    pub durable_height: u64,
    /// The caller's fingerprint of those entries.
    pub fingerprint: u64,
    /// The highest durable height of a manifest that was discarded as that of an earlier release.
    pub discarded_height: u64,
    pub next_run_id: u64,
    pub runs: Vec<RunDescriptor>,
    /// See [`IndexOptions::key_version`](super::IndexOptions::key_version). It is the second
    /// parameter of the header. Releases up to 0.3 write 0 there, and ignore it.
    pub key_version: u64,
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
    pub fn recover(disk: &dyn Disk, index_name: &str, key_version: u64) -> io::Result<Self> {
        // A power loss must not bring back an older manifest after its runs were removed.
        disk.sync_directory()?;
        let (names, name) = (disk.list()?, format_manifest_name(index_name));
        let read_current = |name| {
            let (manifest, run_ids) = Self::read(disk, name)?;
            io::Result::Ok((manifest.discard_unless_version(key_version), run_ids))
        };
        let (mut manifest, mut run_ids) =
            if names.contains(&name) { read_current(&name)? } else { Default::default() };
        let rebuild_name = format_rebuild_name(index_name);
        if names.contains(&rebuild_name) {
            let rebuild = manifest.is_rebuilding().then(|| read_current(&rebuild_name));
            // An earlier release may have crashed while it removed the files of the rebuild.
            let is_stored = |&id: &u64| names.contains(&format_run_name(index_name, id));
            match rebuild.transpose()?.filter(|(_, ids)| ids.iter().all(is_stored)) {
                Some((rebuild, ids)) => {
                    manifest = rebuild;
                    run_ids.extend(ids);
                }
                None => {
                    disk.remove(&rebuild_name)?;
                    disk.sync_directory()?;
                }
            }
        }
        // A start does not open the runs that the summary covers.
        let mut run_names = manifest.runs.iter().map(|run| format_run_name(index_name, run.id));
        if let Some(name) = run_names.find(|name| names.binary_search(name).is_err()) {
            return Err(create_corruption_error(&name, 0, "the file is missing"));
        }
        run_ids.sort_unstable();
        let is_unlisted = |id| run_ids.binary_search(&id).is_err();
        for name in
            names.iter().filter(|it| parse_run_name(index_name, it).is_some_and(is_unlisted))
        {
            disk.remove(name)?;
        }
        Ok(manifest)
    }

    fn discard_unless_version(self, key_version: u64) -> Self {
        if self.key_version == key_version {
            return self;
        }
        let discarded_height = self.discarded_height.max(self.durable_height);
        Self { discarded_height, next_run_id: self.next_run_id, key_version, ..Self::default() }
    }

    fn is_rebuilding(&self) -> bool {
        self.durable_height < self.discarded_height
    }

    /// Replaces the stored manifest, which has `stored_height`, durably. The contents of its runs
    /// must be durable.
    pub fn store(&self, disk: &dyn Disk, index_name: &str, stored_height: u64) -> io::Result<()> {
        let (name, rebuild_name) =
            (format_manifest_name(index_name), format_rebuild_name(index_name));
        if self.is_rebuilding() {
            return self.write(disk, index_name, rebuild_name);
        }
        if stored_height >= self.discarded_height {
            return self.write(disk, index_name, name);
        }
        let (_, mut obsolete_ids) = Self::read(disk, &name)?;
        obsolete_ids.retain(|&id| self.runs.iter().all(|run| run.id != id));
        self.write(disk, index_name, name)?;
        let run_names = obsolete_ids.into_iter().map(|id| format_run_name(index_name, id));
        run_names.chain([rebuild_name]).try_for_each(|name| remove_obsolete_file(disk, &name))
    }

    fn write(&self, disk: &dyn Disk, index_name: &str, name: String) -> io::Result<()> {
        let Self { durable_height, fingerprint, discarded_height, next_run_id, .. } = *self;
        let runs = self.runs.iter().map(|run| (run.id, run.page_count)).collect();
        let mut bytes = encode_value(&Body { durable_height, next_run_id, runs });
        let runs = self.runs.iter().map(|run| (run.fingerprint, run.has_bound_pages)).collect();
        let trailer = encode_value(&Trailer { fingerprint, discarded_height, runs });
        let temporary_name = format_manifest_name(index_name) + TEMPORARY_SUFFIX;
        let mut file = StoredFile::create(
            disk,
            &temporary_name,
            MAGIC,
            [bytes.len() as u64, self.key_version],
        )?;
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

    /// A manifest without a trailer is read as an empty one. Also returns the ids of the runs
    /// that the file lists.
    fn read(disk: &dyn Disk, name: &str) -> io::Result<(Self, Vec<u64>)> {
        let (file, [size, key_version]) = StoredFile::open(disk, name, MAGIC)?;
        let report_malformed = || file.create_corruption_error(HEADER_SIZE, "malformed manifest");
        let size = (size as usize).saturating_add(CHECKSUM_SIZE);
        let body = file.read_block(HEADER_SIZE, size, [0, HEADER_SIZE])?;
        let Body { durable_height, next_run_id, runs } =
            decode_value(&body).ok_or_else(report_malformed)?;
        let run_ids = runs.iter().map(|&(id, _)| id).collect();
        let offset = HEADER_SIZE + size as u64;
        let Some(trailer) = file.read_trailer(offset, [0, offset])? else {
            let manifest =
                Self { discarded_height: durable_height, next_run_id, ..Self::default() };
            return Ok((manifest, run_ids));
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
        Ok((
            Self { durable_height, fingerprint, discarded_height, next_run_id, runs, key_version },
            run_ids,
        ))
    }
}

/// Returns whether `name` is that of a file of the index `index_name`.
pub fn is_index_file_name(index_name: &str, name: &str) -> bool {
    name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name) == format_manifest_name(index_name)
        || name == format_rebuild_name(index_name)
        || parse_run_name(index_name, name).is_some()
        || is_summary_file_name(index_name, name)
}

/// Has the prefix of a run, so that releases 0.1 and 0.2 remove it with the runs that it lists.
fn format_rebuild_name(index_name: &str) -> String {
    format!("{index_name}.run-manifest")
}

fn format_manifest_name(index_name: &str) -> String {
    format!("{index_name}.manifest")
}
