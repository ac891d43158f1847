//! Layers: immutable sets of accounts, with their values at one height.

use std::io;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use zledger_types::{Account, AccountId};

use super::files::{DataFile, Extent, FileSet};
use crate::chunk::{Chunk, PageDecoder};

/// What the manifest records about a layer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LayerDescriptor {
    pub height: u64,
    pub account_count: u64,
    file_id: u64,
    index: Extent,
}

/// The index entry of one page.
#[derive(Serialize, Deserialize)]
pub struct PageEntry {
    first_id: AccountId,
    pub last_id: AccountId,
    extent: Extent,
}

/// Pages in increasing order of id.
pub type Run = Vec<PageEntry>;

/// Disjoint runs in one file, with their index in memory. A scan arrives unsorted and so has many
/// runs, until it is merged. Every other layer has at most one.
pub struct Layer {
    pub descriptor: LayerDescriptor,
    pub runs: Vec<Run>,
    file: Arc<DataFile>,
    /// The first read error.
    corruption: OnceLock<String>,
}

impl Layer {
    pub fn open(files: &FileSet, descriptor: LayerDescriptor) -> io::Result<Self> {
        let file = files.get_file(descriptor.file_id)?;
        let runs = postcard::from_bytes_exact(&file.read(descriptor.index)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.to_string()))?;
        Ok(Self { descriptor, runs, file, corruption: OnceLock::new() })
    }

    pub fn height(&self) -> u64 {
        self.descriptor.height
    }

    pub fn is_corrupted(&self) -> bool {
        self.get_damage().is_some()
    }

    pub fn get_damage(&self) -> Option<&String> {
        self.corruption.get()
    }

    /// Records a read error, so that the mirror replica discards the layer.
    pub fn mark_corrupted(&self, error: &io::Error) {
        if self.corruption.set(error.to_string()).is_ok() {
            tracing::warn!(%error, height = self.height(), "a mirror layer is damaged");
        }
    }

    pub fn read_page(&self, page: &PageEntry) -> io::Result<PageDecoder> {
        Ok(PageDecoder::new(self.file.read(page.extent)?.into()))
    }

    /// Returns the size of `page`, if its checksum is right.
    pub fn verify_page(&self, page: &PageEntry) -> io::Result<u64> {
        Ok(self.file.read(page.extent)?.len() as u64)
    }

    pub fn find_account(&self, id: AccountId) -> io::Result<Option<Account>> {
        let pages = (self.runs.iter())
            .filter_map(|run| run.get(run.partition_point(|page| page.last_id < id)))
            .filter(|page| page.first_id <= id);
        for page in pages {
            for account in self.read_page(page)? {
                let account = account?;
                if account.id == id {
                    return Ok(Some(account));
                } else if account.id > id {
                    break;
                }
            }
        }
        Ok(None)
    }
}

/// Writes one layer.
pub struct LayerWriter {
    file: Arc<DataFile>,
    runs: Vec<Run>,
    account_count: u64,
}

impl LayerWriter {
    pub fn new(file: Arc<DataFile>) -> Self {
        Self { file, runs: Vec::new(), account_count: 0 }
    }

    /// Extends the last run with `chunk` if the ids allow it, and otherwise starts a run.
    pub fn append(&mut self, chunk: &Chunk) -> io::Result<()> {
        let Some(first_page) = chunk.pages.first() else { return Ok(()) };
        let extents = self.file.append(chunk.pages.iter().map(|page| &page.data[..]))?;
        let entries = chunk.pages.iter().zip(extents).map(|(page, extent)| PageEntry {
            first_id: page.first_id,
            last_id: page.last_id,
            extent,
        });
        match self.runs.last_mut() {
            Some(run) if run[run.len() - 1].last_id < first_page.first_id => run.extend(entries),
            _ => self.runs.push(entries.collect()),
        }
        self.account_count += chunk.get_account_count() as u64;
        Ok(())
    }

    /// Writes the index. The layer is durable after [`FileSet::sync`].
    pub fn finish(self, height: u64) -> io::Result<Layer> {
        let Self { file, runs, account_count } = self;
        let mut encoded_index = Vec::new();
        postcard::to_extend(&runs, &mut encoded_index).expect("runs have known lengths");
        let index = file.append([&encoded_index[..]].into_iter())?[0];
        let descriptor = LayerDescriptor { height, account_count, file_id: file.id, index };
        Ok(Layer { descriptor, runs, file, corruption: OnceLock::new() })
    }
}
