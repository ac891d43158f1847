//! A backup's directory: a manifest, and immutable files of consecutive log entries.
//!
//! A file is named after its first height, and holds a hash and the encoded [`LogPage`]. The
//! manifest is replaced after each file, so an interrupted backup is valid and can be resumed.
//! A continuous backup keeps its newest entries in a [`Tail`] until they fill a file.
//!
//! Nothing that a manifest refers to is modified, so a reader needs no lock.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use zledger_config::{
    Access, create_directory, is_temporary_name, read_json, write_file, write_json,
};
use zledger_consensus::Entry;
use zledger_merkle::hash_leaf;
use zledger_replica::LogPage;
use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, EndorsedMemberSet, Genesis, Hash, RegionId};

use crate::tail::{TAIL_PREFIX, Tail};

const MANIFEST_FILE: &str = "backup.json";
const VERSION: u8 = 1;
/// The version of a manifest that can have `tail` and `complete_until`.
const CONTINUOUS_VERSION: u8 = 2;
/// A file ends with the first page that takes it beyond this size.
const TARGET_FILE_BYTES: usize = 32 << 20;
pub(crate) const MAX_FILE_BYTES: u64 = 256 << 20;
/// The least that the scrub charges for a file, since opening one has a cost too.
const MIN_SCRUB_CHARGE_BYTES: u64 = 16 << 10;
/// The memory that an entry takes besides its payload.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>();

/// What a backup contains.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The format's version.
    pub version: u8,
    /// The ledger id.
    pub ledger: Hash,
    /// The region's name.
    pub region: String,
    /// The height of the last block.
    pub height: u64,
    /// The first height of the last file.
    pub last_file_height: u64,
    /// The encoded `CertifiedHead` at which the last online backup ended, in base64.
    pub head: Option<String>,
    /// The first height of the file with which the next online backup continues to verify checksums.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_height: Option<u64>,
    /// The blocks after the last file, up to `height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tail: Option<Tail>,
    /// Every block that was committed before this time, by the follower's clock, is stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete_until: Option<Timestamp>,
    /// The last block that is known to be committed, if later ones were copied from a disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_height: Option<u64>,
}

impl Manifest {
    /// Reads the manifest of the backup in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let manifest @ Self { version, .. } = read_json(&directory.join(MANIFEST_FILE))?;
        ensure!(
            (VERSION..=CONTINUOUS_VERSION).contains(&version),
            "the backup has version {version}; expected {VERSION} or {CONTINUOUS_VERSION}"
        );
        Ok(manifest)
    }

    /// Returns the height of the last block that no leader can have replaced.
    pub(crate) fn get_committed_height(&self) -> u64 {
        self.committed_height.map_or(self.height, |height| height.min(self.height))
    }

    /// Returns the height of the last block that is in a file of blocks.
    fn get_sealed_height(&self) -> u64 {
        self.tail.map_or(self.height, |tail| tail.first_height.saturating_sub(1))
    }
}

/// A backup, as of its opening. One that is open for appending is locked against other writers.
pub struct Archive {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
    pub(crate) region: RegionId,
    /// The entries after the last file. Those up to the manifest's height are in the tail.
    unsealed: Vec<Entry>,
    unsealed_bytes: usize,
    /// Reads omit the blocks above this height.
    max_height: u64,
    _lock: Option<File>,
}

impl Archive {
    /// Opens the backup in `directory` for reading. It must be of the ledger `genesis`.
    pub fn open(directory: &Path, genesis: &Genesis) -> Result<Self> {
        loop {
            let manifest = Manifest::load(directory)?;
            let sealed_height = manifest.get_sealed_height();
            match Self::new(directory, manifest, genesis, None) {
                // A writer has replaced the tail with a file of blocks.
                Err(_) if Manifest::load(directory)?.get_sealed_height() > sealed_height => {}
                result => return result,
            }
        }
    }

    /// Opens the backup of `region` in `directory` to extend it, or starts one if that is empty.
    pub fn open_for_append(directory: &Path, genesis: &Genesis, region: &str) -> Result<Self> {
        let context = || format!("cannot create a backup in {directory:?}");
        create_directory(directory, Access::OwnerOnly).with_context(context)?;
        let (lock, path) = (Some(lock_directory(directory)?), directory.join(MANIFEST_FILE));
        let names = fs::read_dir(directory).with_context(context)?.map(|it| Ok(it?.file_name()));
        let names = names.collect::<Result<Vec<_>>>().with_context(context)?;
        let is_empty = names.iter().all(|name| name == "lost+found" || is_temporary_name(name));
        if is_empty || path.exists() {
            for name in names.iter().filter(|name| is_temporary_name(name)) {
                fs::remove_file(directory.join(name)).with_context(context)?;
            }
        }
        if is_empty {
            let (ledger, region) = (genesis.id(), region.to_owned());
            let manifest = Manifest {
                version: VERSION,
                ledger,
                region,
                height: 0,
                last_file_height: 0,
                head: None,
                scrub_height: None,
                tail: None,
                complete_until: None,
                committed_height: None,
            };
            let archive = Self::new(directory, manifest, genesis, lock)?;
            return Ok(write_json(&path, &archive.manifest).map(|()| archive)?);
        }
        let manifest =
            Manifest::load(directory).context("the directory is neither empty nor a backup")?;
        ensure!(
            manifest.region == region,
            "{directory:?} is a backup of {}, not {region}",
            manifest.region
        );
        let tail_path = manifest.tail.map(|tail| tail.get_path(directory));
        let archive = Self::new(directory, manifest, genesis, lock)?;
        for path in names.iter().map(|name| directory.join(name)) {
            if has_name_prefix(&path, TAIL_PREFIX) && Some(&path) != tail_path.as_ref() {
                remove_file(&path)?;
            }
        }
        Ok(archive)
    }

    /// What the backup contains.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn new(
        directory: &Path,
        manifest: Manifest,
        genesis: &Genesis,
        lock: Option<File>,
    ) -> Result<Self> {
        let (Manifest { ledger, region, .. }, expected) = (&manifest, genesis.id());
        ensure!(
            *ledger == expected,
            "the backup is of ledger {ledger}; the trust root's is {expected}"
        );
        let region =
            genesis.find_region(region).with_context(|| format!("unknown region {region:?}"))?;
        let read_tail = |tail: Tail| {
            let entries = tail.read_entries(directory)?;
            check_heights(&entries, tail.first_height)?;
            let (actual, expected) = (entries[entries.len() - 1].index, manifest.height);
            ensure!(actual == expected, "it ends at height {actual}; the manifest has {expected}");
            Ok(entries)
        };
        let unsealed = match manifest.tail {
            Some(tail) => read_tail(tail)
                .with_context(|| format!("cannot read {:?}", tail.get_path(directory)))?,
            None => Vec::new(),
        };
        let (directory, unsealed_bytes) = (directory.to_owned(), count_bytes(&unsealed));
        Ok(Self {
            directory,
            manifest,
            region,
            unsealed,
            unsealed_bytes,
            max_height: u64::MAX,
            _lock: lock,
        })
    }

    /// Makes reads end at `height`, unless that would omit a block which is known to be committed.
    pub(crate) fn omit_uncommitted_blocks(&mut self, height: u64) {
        if height >= self.manifest.get_committed_height() {
            self.max_height = height;
        }
    }

    /// Iterates over the entries of each file and of the tail, in order. It ends after an error.
    pub fn read_files(&self) -> impl Iterator<Item = Result<Vec<Entry>>> {
        self.read_files_from(1)
    }

    /// Like [`Self::read_files`], without the entries below `first_height`.
    pub(crate) fn read_files_from(
        &self,
        first_height: u64,
    ) -> impl Iterator<Item = Result<Vec<Entry>>> {
        let sealed_height = self.manifest.get_sealed_height();
        let heights = first_height..=self.manifest.height.min(self.max_height);
        let file_heights = [sealed_height + 1, self.manifest.last_file_height, 1];
        let mut next_height = file_heights.into_iter().find(|it| (1..=first_height).contains(it));
        std::iter::from_fn(move || {
            let height = next_height.take().filter(|height| height <= heights.end())?;
            let entries = match height <= sealed_height {
                true => self.read_file(height),
                false => Ok(self.unsealed[..self.count_tail_entries()].to_vec()),
            };
            Some(entries.map(|mut entries| {
                next_height = Some(height + entries.len() as u64);
                entries.retain(|entry| heights.contains(&entry.index));
                entries
            }))
        })
    }

    /// Verifies about `max_bytes` of the files, from where the previous call stopped. That position
    /// is durable after [`Self::flush`] or [`Self::flush_tail`].
    pub(crate) fn scrub_files(&mut self, max_bytes: u64) -> Result<()> {
        let (mut height, mut byte_count) = (self.manifest.scrub_height.unwrap_or(1), 0);
        let sealed_height = self.manifest.get_sealed_height();
        while height <= sealed_height && byte_count < max_bytes {
            let entries = (self.read_file(height))
                .context("the backup is damaged; start a new one in an empty directory")?;
            let length = fs::metadata(self.get_file_path(height))?.len();
            byte_count += length.max(MIN_SCRUB_CHARGE_BYTES);
            height += entries.len() as u64;
        }
        self.manifest.scrub_height = (height <= sealed_height).then_some(height);
        Ok(())
    }

    /// Verifies the tail's file. If that is damaged, stores its entries, which are also in memory, as
    /// a file of blocks.
    pub(crate) fn scrub_tail(&mut self) -> Result<()> {
        match self.manifest.tail {
            Some(tail) if tail.read_entries(&self.directory).is_err() => self.flush(),
            _ => Ok(()),
        }
    }

    /// Returns the last entry that was appended.
    pub(crate) fn read_last_entry(&self) -> Result<Option<Entry>> {
        if self.max_height < self.manifest.height {
            let last_page = self.read_files_from(self.max_height).last().transpose()?;
            return Ok(last_page.and_then(|mut entries| entries.pop()));
        }
        match (self.unsealed.last(), self.manifest.height) {
            (None, 1..) => Ok(self.read_file(self.manifest.last_file_height)?.pop()),
            (last, _) => Ok(last.cloned()),
        }
    }

    /// Returns the height of the first block that was not appended.
    pub(crate) fn get_next_height(&self) -> u64 {
        self.manifest.get_sealed_height() + self.unsealed.len() as u64 + 1
    }

    /// Appends `entries`, which must continue the backup. They are durable after [`Self::flush`]
    /// or [`Self::flush_tail`].
    pub(crate) fn append(&mut self, entries: Vec<Entry>) -> Result<()> {
        check_heights(&entries, self.get_next_height())?;
        self.unsealed_bytes += count_bytes(&entries);
        self.unsealed.extend(entries);
        if self.unsealed_bytes >= TARGET_FILE_BYTES { self.flush() } else { Ok(()) }
    }

    /// Stores the tail and the appended entries as a file of blocks.
    pub(crate) fn flush(&mut self) -> Result<()> {
        let first_height = self.manifest.get_sealed_height() + 1;
        let next_height = self.get_next_height();
        if first_height < next_height {
            let contents = encode_page(std::mem::take(&mut self.unsealed));
            write_file(&self.get_file_path(first_height), &contents, Access::OwnerOnly)?;
            (self.manifest.last_file_height, self.manifest.height) =
                (first_height, next_height - 1);
            self.unsealed_bytes = 0;
        }
        let tail = self.manifest.tail.take();
        self.write_manifest()?;
        tail.map_or(Ok(()), |tail| remove_file(&tail.get_path(&self.directory)))
    }

    /// Stores the appended entries in the tail, and writes no other entry again.
    pub(crate) fn flush_tail(&mut self, complete_until: Option<Timestamp>) -> Result<()> {
        let entries = self.unsealed[self.count_tail_entries()..].to_vec();
        if !entries.is_empty() {
            let (directory, height) = (&self.directory, self.get_next_height() - 1);
            let empty = Tail { first_height: self.manifest.height + 1, length: 0 };
            let tail = self.manifest.tail.unwrap_or(empty);
            let context = || format!("cannot write {:?}", tail.get_path(directory));
            let tail = tail.append_entries(directory, entries).with_context(context)?;
            (self.manifest.tail, self.manifest.height) = (Some(tail), height);
        }
        self.manifest.version = CONTINUOUS_VERSION;
        self.manifest.complete_until = complete_until.or(self.manifest.complete_until);
        self.write_manifest()
    }

    fn count_tail_entries(&self) -> usize {
        (self.manifest.height - self.manifest.get_sealed_height()) as usize
    }

    fn write_manifest(&self) -> Result<()> {
        let mut manifest = self.manifest.clone();
        manifest.committed_height.take_if(|height| *height >= manifest.height);
        Ok(write_json(&self.directory.join(MANIFEST_FILE), &manifest)?)
    }

    fn read_file(&self, first_height: u64) -> Result<Vec<Entry>> {
        let path = self.get_file_path(first_height);
        let read_entries = || {
            let length = fs::metadata(&path)?.len();
            ensure!(
                length <= MAX_FILE_BYTES,
                "it has {length} bytes; the limit is {MAX_FILE_BYTES}"
            );
            let entries = decode_page(&fs::read(&path)?)?;
            let last_height = first_height + entries.len() as u64 - 1;
            ensure!(
                last_height <= self.manifest.get_sealed_height(),
                "it ends beyond the manifest's height"
            );
            check_heights(&entries, first_height).map(|()| entries)
        };
        read_entries().with_context(|| format!("cannot read {path:?}"))
    }

    fn get_file_path(&self, first_height: u64) -> PathBuf {
        self.directory.join(format!("blocks-{first_height:020}"))
    }
}

pub(crate) fn decode_head(base64: &str) -> Result<CertifiedHead> {
    Ok(CertifiedHead::decode(&BASE64_STANDARD.decode(base64)?)?)
}

pub(crate) fn decode_member_set(base64: &str) -> Result<EndorsedMemberSet> {
    Ok(EndorsedMemberSet::decode(&BASE64_STANDARD.decode(base64)?)?)
}

fn check_heights(entries: &[Entry], first_height: u64) -> Result<()> {
    let is_consecutive =
        entries.iter().zip(first_height..).all(|(entry, height)| entry.index == height);
    ensure!(
        is_consecutive && !entries.is_empty(),
        "expected consecutive blocks from height {first_height}"
    );
    Ok(())
}

/// Returns a checksum, followed by the [`LogPage`] of `entries`.
pub(crate) fn encode_page(entries: Vec<Entry>) -> Vec<u8> {
    let page = LogPage(entries).encode();
    [&hash_leaf(&page).0[..], &page].concat()
}

pub(crate) fn decode_page(contents: &[u8]) -> Result<Vec<Entry>> {
    let (hash, page) = contents.split_first_chunk().context("it is truncated")?;
    ensure!(hash_leaf(page).0 == *hash, "its contents do not match its checksum");
    Ok(LogPage::decode(page)?.0)
}

fn count_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| ENTRY_OVERHEAD_BYTES + entry.payload.len()).sum()
}

fn has_name_prefix(path: &Path, prefix: &str) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
}

fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {path:?}")),
    }
}

fn lock_directory(directory: &Path) -> Result<File> {
    let file = File::open(directory).with_context(|| format!("cannot open {directory:?}"))?;
    file.try_lock().map_err(|error| anyhow!("another command is using {directory:?}: {error}"))?;
    Ok(file)
}

#[cfg(test)]
pub(crate) mod tests;
