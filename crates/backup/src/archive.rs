//! A backup's directory: a manifest, and immutable files of consecutive log entries.
//!
//! A file is named after its first height, and holds a hash and the encoded [`LogPage`]. The
//! manifest is replaced after each file, so an interrupted backup is valid and can be resumed.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::{Deserialize, Serialize};
use zledger_config::{Access, create_directory, read_json, write_file, write_json};
use zledger_consensus::Entry;
use zledger_merkle::hash_leaf;
use zledger_replica::LogPage;
use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, EndorsedMemberSet, Genesis, Hash, RegionId};

const MANIFEST_FILE: &str = "backup.json";
const VERSION: u8 = 1;
/// A file ends with the first page that takes it beyond this size.
const TARGET_FILE_BYTES: usize = 32 << 20;
const MAX_FILE_BYTES: u64 = 256 << 20;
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
}

/// A backup, which is locked until the value is dropped.
pub struct Archive {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
    pub(crate) region: RegionId,
    unsealed: Vec<Entry>,
    unsealed_bytes: usize,
    _lock: File,
}

impl Archive {
    /// Opens the backup in `directory` for reading. It must be of the ledger `genesis`.
    pub fn open(directory: &Path, genesis: &Genesis) -> Result<Self> {
        let lock = lock_directory(directory, File::try_lock_shared)?;
        Self::new(directory, read_json(&directory.join(MANIFEST_FILE))?, genesis, lock)
    }

    /// Opens the backup of `region` in `directory` to extend it, or starts one if that is empty.
    pub fn open_for_append(directory: &Path, genesis: &Genesis, region: &str) -> Result<Self> {
        let context = || format!("cannot create a backup in {directory:?}");
        create_directory(directory, Access::OwnerOnly).with_context(context)?;
        let (lock, path) =
            (lock_directory(directory, File::try_lock)?, directory.join(MANIFEST_FILE));
        if fs::read_dir(directory).with_context(context)?.next().is_none() {
            let (ledger, region) = (genesis.id(), region.to_owned());
            let manifest = Manifest {
                version: VERSION,
                ledger,
                region,
                height: 0,
                last_file_height: 0,
                head: None,
            };
            let archive = Self::new(directory, manifest, genesis, lock)?;
            return Ok(write_json(&path, &archive.manifest).map(|()| archive)?);
        }
        let manifest: Manifest =
            read_json(&path).context("the directory is neither empty nor a backup")?;
        ensure!(
            manifest.region == region,
            "{directory:?} is a backup of {}, not {region}",
            manifest.region
        );
        Self::new(directory, manifest, genesis, lock)
    }

    /// What the backup contains.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn new(directory: &Path, manifest: Manifest, genesis: &Genesis, lock: File) -> Result<Self> {
        let (Manifest { version, ledger, region, .. }, expected) = (&manifest, genesis.id());
        ensure!(*version == VERSION, "the backup has version {version}; expected {VERSION}");
        ensure!(
            *ledger == expected,
            "the backup is of ledger {ledger}; the trust root's is {expected}"
        );
        let region =
            genesis.find_region(region).with_context(|| format!("unknown region {region:?}"))?;
        let directory = directory.to_owned();
        Ok(Self {
            directory,
            manifest,
            region,
            unsealed: Vec::new(),
            unsealed_bytes: 0,
            _lock: lock,
        })
    }

    /// Iterates over the entries of each file, in order. It ends after an error.
    pub(crate) fn read_files(&self) -> impl Iterator<Item = Result<Vec<Entry>>> {
        let mut next_height = Some(1);
        std::iter::from_fn(move || {
            let height = next_height.take().filter(|&height| height <= self.manifest.height)?;
            let entries = self.read_file(height);
            next_height = entries.as_ref().ok().map(|entries| height + entries.len() as u64);
            Some(entries)
        })
    }

    pub(crate) fn read_last_entry(&self) -> Result<Option<Entry>> {
        match self.manifest.height {
            0 => Ok(None),
            _ => Ok(self.read_file(self.manifest.last_file_height)?.pop()),
        }
    }

    /// Returns the height of the first block that was not appended.
    pub(crate) fn get_next_height(&self) -> u64 {
        self.manifest.height + self.unsealed.len() as u64 + 1
    }

    /// Appends `entries`, which must continue the backup. They are durable after [`Self::flush`].
    pub(crate) fn append(&mut self, entries: Vec<Entry>) -> Result<()> {
        check_heights(&entries, self.get_next_height())?;
        self.unsealed_bytes +=
            entries.iter().map(|it| ENTRY_OVERHEAD_BYTES + it.payload.len()).sum::<usize>();
        self.unsealed.extend(entries);
        if self.unsealed_bytes >= TARGET_FILE_BYTES { self.flush() } else { Ok(()) }
    }

    pub(crate) fn flush(&mut self) -> Result<()> {
        let (first_height, next_height) = (self.manifest.height + 1, self.get_next_height());
        if first_height < next_height {
            let page = LogPage(std::mem::take(&mut self.unsealed)).encode();
            let contents = [&hash_leaf(&page).0[..], &page].concat();
            write_file(&self.get_file_path(first_height), &contents, Access::OwnerOnly)?;
            (self.manifest.last_file_height, self.manifest.height) =
                (first_height, next_height - 1);
            self.unsealed_bytes = 0;
        }
        Ok(write_json(&self.directory.join(MANIFEST_FILE), &self.manifest)?)
    }

    fn read_file(&self, first_height: u64) -> Result<Vec<Entry>> {
        let path = self.get_file_path(first_height);
        let read_entries = || {
            let length = fs::metadata(&path)?.len();
            ensure!(
                length <= MAX_FILE_BYTES,
                "it has {length} bytes; the limit is {MAX_FILE_BYTES}"
            );
            let contents = fs::read(&path)?;
            let (hash, page) = contents.split_first_chunk().context("it is truncated")?;
            ensure!(hash_leaf(page).0 == *hash, "its contents do not match its checksum");
            let LogPage(entries) = LogPage::decode(page)?;
            let last_height = first_height + entries.len() as u64 - 1;
            ensure!(last_height <= self.manifest.height, "it ends beyond the manifest's height");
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
    let is_consecutive = entries.iter().zip(first_height..).all(|(it, height)| it.index == height);
    ensure!(
        is_consecutive && !entries.is_empty(),
        "expected consecutive blocks from height {first_height}"
    );
    Ok(())
}

fn lock_directory(
    directory: &Path,
    try_lock: fn(&File) -> Result<(), fs::TryLockError>,
) -> Result<File> {
    let file = File::open(directory).with_context(|| format!("cannot open {directory:?}"))?;
    try_lock(&file).map_err(|error| anyhow!("another command is using {directory:?}: {error}"))?;
    Ok(file)
}
