//! The append-only file of the entries that do not yet fill a file of blocks.
//!
//! It is a sequence of frames: a length of 4 bytes, little-endian, and a checksummed page. Only the
//! length in the manifest counts, so a torn append is ignored, and a shortened file is an error.

use std::fs::{File, OpenOptions};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zledger_config::open_private_file;
use zledger_consensus::Entry;

use crate::archive::{MAX_FILE_BYTES, decode_page, encode_page};

pub(crate) const TAIL_PREFIX: &str = "tail-";

/// The durable part of a tail file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tail {
    /// The height of its first block.
    pub first_height: u64,
    /// Its length in bytes.
    pub length: u64,
}

impl Tail {
    pub(crate) fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{TAIL_PREFIX}{:020}", self.first_height))
    }

    pub(crate) fn read_entries(&self, directory: &Path) -> Result<Vec<Entry>> {
        let (mut contents, mut entries, expected) = (Vec::new(), Vec::new(), self.length);
        let file = File::open(self.get_path(directory))?;
        let length = file.take(expected.min(MAX_FILE_BYTES)).read_to_end(&mut contents)?;
        ensure!(length as u64 == expected, "it has {length} bytes; the manifest has {expected}");
        let mut frames = &contents[..];
        while !frames.is_empty() {
            let frame = frames.split_first_chunk().and_then(|(length, rest)| {
                rest.split_at_checked(u32::from_le_bytes(*length) as usize)
            });
            let page;
            (page, frames) = frame.context("a frame exceeds the manifest's length")?;
            entries.extend(decode_page(page)?);
        }
        Ok(entries)
    }

    /// Appends `entries` durably, over any torn frame, and returns the longer tail.
    pub(crate) fn append_entries(self, directory: &Path, entries: Vec<Entry>) -> Result<Self> {
        let page = encode_page(entries);
        let frame = [&u32::try_from(page.len())?.to_le_bytes()[..], &page].concat();
        let mut options = OpenOptions::new();
        options.write(true).create(self.length == 0);
        let file = open_private_file(&self.get_path(directory), &mut options)?;
        file.write_all_at(&frame, self.length)?;
        file.sync_data()?;
        if self.length == 0 {
            File::open(directory)?.sync_all()?;
        }
        Ok(Self { length: self.length + frame.len() as u64, ..self })
    }
}
