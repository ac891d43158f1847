//! The format of an archived object: an index of fixed size, then one [`LogPage`] for each section.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_consensus::LogSource;
use zledger_merkle::hash_leaf;
use zledger_types::encoding::{Format, Tag};
use zledger_types::{Genesis, Hash, ProtocolVersion, RegionId};

use crate::LogPage;
use crate::history::Section;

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

/// Returns the error for an object that is not what was stored.
pub(super) fn create_alteration_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("it was altered: {cause}"))
}

impl ObjectIndex {
    /// Decodes the start of an object that has `page_count` pages.
    pub fn parse(bytes: &[u8], page_count: u64) -> io::Result<Self> {
        let encoding = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize));
        let index = encoding.and_then(|encoding| Self::decode(encoding).ok());
        let is_valid = |index: &Self| {
            index.pages.len() as u64 == page_count
                && (0..index.pages.len()).all(|page| !index.get_offsets(page..page + 1).is_empty())
        };
        index.filter(is_valid).ok_or_else(|| create_alteration_error("its index is malformed"))
    }

    /// Returns the bytes of the object that the non-empty range `pages` occupies.
    pub fn get_offsets(&self, pages: Range<usize>) -> Range<u64> {
        let get_end = |page: usize| u64::from(self.pages[page].end_offset);
        pages.start.checked_sub(1).map_or(INDEX_BYTES, get_end)..get_end(pages.end - 1)
    }

    /// Checks that the entry of `page` describes `section`.
    pub fn check_section(&self, page: usize, section: &Section) -> io::Result<()> {
        let PageEntry { last_height, hash, .. } = self.pages[page];
        let is_equal = (last_height, hash) == (section.totals.height, section.entries)
            && (page > 0 || self.first_height == section.first_height);
        let cause =
            || format!("page {page} is not the history from height {}", section.first_height);
        is_equal.then_some(()).ok_or_else(|| create_alteration_error(cause()))
    }

    /// Returns `page` from `bytes`, which start at `start_offset` of the object, if it has its hash.
    pub fn verify_page(&self, page: usize, bytes: &Bytes, start_offset: u64) -> io::Result<Bytes> {
        let Range { start, end } = self.get_offsets(page..page + 1);
        let encoding = bytes.get((start - start_offset) as usize..(end - start_offset) as usize);
        match encoding.filter(|encoding| hash_leaf(encoding) == self.pages[page].hash) {
            Some(encoding) => Ok(bytes.slice_ref(encoding)),
            None => Err(create_alteration_error(format!("page {page} has another hash"))),
        }
    }
}

/// Checks every byte of `object` against its `sections`.
pub(super) fn verify_object(object: &Bytes, sections: &[Section]) -> io::Result<()> {
    let index = ObjectIndex::parse(object, sections.len() as u64)?;
    for (page, section) in sections.iter().enumerate() {
        index.check_section(page, section)?;
        index.verify_page(page, object, 0)?;
    }
    let is_exact = index.get_offsets(0..sections.len()).end == object.len() as u64
        && object.starts_with(&encode_index(&index));
    is_exact.then_some(()).ok_or_else(|| create_alteration_error("it has further bytes"))
}

/// Builds the object of `sections` from the entries in `log`.
pub(super) fn build_object(log: &impl LogSource, sections: &[Section]) -> io::Result<Bytes> {
    let mut object = vec![0; INDEX_BYTES as usize];
    let mut index = ObjectIndex { first_height: sections[0].first_height, pages: Vec::new() };
    for section in sections {
        let (last_height, mut page) = (section.totals.height, LogPage(Vec::new()));
        while let height = section.first_height + page.0.len() as u64
            && height <= last_height
        {
            page.0.extend(log.read_entries(height, last_height + 1, u64::MAX)?);
        }
        let start_offset = object.len();
        page.encode_into(&mut object);
        if hash_leaf(&object[start_offset..]) != section.entries {
            let message = format!("the log up to height {last_height} contradicts its section");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let end_offset = u32::try_from(object.len()).expect("a block has a few MiB at most");
        index.pages.push(PageEntry { last_height, end_offset, hash: section.entries });
    }
    object[..INDEX_BYTES as usize].copy_from_slice(&encode_index(&index));
    Ok(object.into())
}

fn encode_index(index: &ObjectIndex) -> Vec<u8> {
    let encoding = index.encode();
    let mut bytes = [&(encoding.len() as u32).to_le_bytes(), &encoding[..]].concat();
    assert!(bytes.len() <= INDEX_BYTES as usize, "an object has at most 128 sections");
    bytes.resize(INDEX_BYTES as usize, 0);
    bytes
}
