//! The format of an archived object: an index of fixed size, then one [`LogPage`] for each section.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_consensus::LogSource;
use zledger_merkle::hash_leaf;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Genesis, Hash, ProtocolVersion, RegionId};

use super::StoreError;
use crate::LogPage;
use crate::history::Section;

/// An object up to this size is encoded once. The later pages of a larger one are encoded twice.
const MAX_RETAINED_BYTES: u64 = 32 << 20;

/// The length of the encoded index (4 bytes), that index, and zeros.
pub(super) const INDEX_BYTES: u64 = 8 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ObjectIndex {
    pub first_height: u64,
    pub pages: Vec<PageEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PageEntry {
    pub last_height: u64,
    /// The offset in the object after the page.
    pub end_offset: u32,
    /// [`Section::entries`].
    pub hash: Hash,
}

impl Format for ObjectIndex {
    const TAG: Tag = Tag::ArchiveIndex;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V4
    }
}

/// A rewritten or restored region can have another history under the same number, so the name is only
/// a location. The sections decide whether its contents are right.
pub(super) fn format_name(genesis: &Genesis, region: RegionId, number: u64) -> String {
    format!("{}/{}/blocks-{number:08}", genesis.id(), genesis.get_region_name(region))
}

/// Returns the error for the object `name`, which is not what was stored.
pub(super) fn create_alteration_error(name: &str, cause: impl std::fmt::Display) -> StoreError {
    StoreError::Altered(format!("{name}: it was altered: {cause}"))
}

impl ObjectIndex {
    /// Decodes the start of an object that has `page_count` pages.
    pub fn parse(bytes: &[u8], page_count: u64) -> Option<Self> {
        let encoding = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize));
        let index = encoding.and_then(|encoding| Self::decode(encoding).ok());
        let is_valid = |index: &Self| {
            index.pages.len() as u64 == page_count
                && (0..index.pages.len()).all(|page| !index.get_offsets(page..page + 1).is_empty())
        };
        index.filter(is_valid)
    }

    /// Returns the bytes of the object that the non-empty range `pages` occupies.
    pub fn get_offsets(&self, pages: Range<usize>) -> Range<u64> {
        let get_end = |page: usize| u64::from(self.pages[page].end_offset);
        pages.start.checked_sub(1).map_or(INDEX_BYTES, get_end)..get_end(pages.end - 1)
    }

    pub fn get_last_height(&self) -> u64 {
        self.pages.last().map_or(0, |page| page.last_height)
    }

    /// Returns the page that has the block at `height`.
    pub fn find_page(&self, height: u64) -> Option<usize> {
        let page = self.pages.iter().position(|page| page.last_height >= height);
        page.filter(|_| height >= self.first_height)
    }

    /// Returns whether the entry of `page` describes `section`.
    pub fn has_section(&self, page: usize, section: &Section) -> bool {
        let PageEntry { last_height, hash, .. } = self.pages[page];
        (last_height, hash) == (section.totals.height, section.entries)
            && (page > 0 || self.first_height == section.first_height)
    }

    pub fn has_sections(&self, sections: &[Section]) -> bool {
        sections.iter().enumerate().all(|(page, section)| self.has_section(page, section))
    }
}

/// Yields the bytes of an object, of which it holds at most [`MAX_RETAINED_BYTES`] and one page.
pub(super) struct ObjectEncoder<'a, L> {
    log: &'a L,
    pub size: u64,
    retained_chunks: VecDeque<Bytes>,
    /// Those whose pages follow `retained_chunks`.
    remaining_sections: &'a [Section],
    /// Why the iteration has ended early.
    pub error: Option<io::Error>,
}

impl<'a, L: LogSource> ObjectEncoder<'a, L> {
    /// Reads the entries of all `sections` from `log`, because the index has the pages' sizes.
    pub fn new(log: &'a L, sections: &'a [Section]) -> io::Result<Self> {
        let mut index = ObjectIndex { first_height: sections[0].first_height, pages: Vec::new() };
        let (mut size, mut retained_chunks) = (INDEX_BYTES, VecDeque::new());
        for section in sections {
            let page = encode_page(log, section)?;
            size += page.len() as u64;
            let end_offset = u32::try_from(size).map_err(io::Error::other)?;
            let (last_height, hash) = (section.totals.height, section.entries);
            index.pages.push(PageEntry { last_height, end_offset, hash });
            retained_chunks.extend((size <= MAX_RETAINED_BYTES).then_some(page));
        }
        let remaining_sections = &sections[retained_chunks.len()..];
        retained_chunks.push_front(encode_index(&index).into());
        Ok(Self { log, size, retained_chunks, remaining_sections, error: None })
    }
}

impl<L: LogSource> Iterator for ObjectEncoder<'_, L> {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        self.retained_chunks.pop_front().or_else(|| {
            let section =
                self.remaining_sections.split_off_first().filter(|_| self.error.is_none())?;
            encode_page(self.log, section).map_err(|error| self.error = Some(error)).ok()
        })
    }
}

fn encode_page(log: &impl LogSource, section: &Section) -> io::Result<Bytes> {
    let (last_height, mut page) = (section.totals.height, LogPage(Vec::new()));
    while let height = section.first_height + page.0.len() as u64
        && height <= last_height
    {
        page.0.extend(log.read_entries(height, last_height + 1, u64::MAX)?);
    }
    let encoding = page.encode();
    if hash_leaf(&encoding) != section.entries {
        let message = format!("the log up to height {last_height} contradicts its section");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(encoding.into())
}

pub(super) fn encode_index(index: &ObjectIndex) -> Vec<u8> {
    let encoding = index.encode();
    let mut bytes = [&(encoding.len() as u32).to_le_bytes(), &encoding[..]].concat();
    assert!(bytes.len() <= INDEX_BYTES as usize, "an object has at most 128 sections");
    bytes.resize(INDEX_BYTES as usize, 0);
    bytes
}
