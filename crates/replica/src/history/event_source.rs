//! What a lookup reads an event from: a block, or an excerpt of a large one.

use std::io;
use std::sync::Arc;

use zledger_types::{Block, BlockHeader, Event, Hash, Position, Request};

use super::outline::{Excerpt, SUBTREE_SIZE};
use super::{ExecutedBlock, History};

/// About 300 excerpts. A request reads each of its events twice, a ReadIndex apart.
pub(super) const MAX_CACHED_SOURCE_BYTES: usize = 8 << 20;

/// A height, and the index of a subtree of that block's events.
pub(super) type SourceKey = (u64, u32);

/// Has the verified event that it was read for. Only that event may be taken from it.
#[derive(Clone)]
pub(crate) enum EventSource {
    Block(Arc<ExecutedBlock>),
    Excerpt(Arc<Excerpt>),
}

impl EventSource {
    pub fn get_header(&self) -> &BlockHeader {
        match self {
            Self::Block(block) => &block.record.header,
            Self::Excerpt(excerpt) => excerpt.get_header(),
        }
    }

    /// Returns the request of the event at `index`, if it has one.
    pub fn get_request(&self, index: u32) -> Option<&Request> {
        match self {
            Self::Block(block) => block.block.requests.get(index as usize),
            Self::Excerpt(excerpt) => excerpt.get_request(index),
        }
    }

    pub fn get_event(&self, index: u32) -> io::Result<Event<'_>> {
        match self {
            Self::Block(block) => block.get_event(index),
            Self::Excerpt(excerpt) => excerpt.get_event(index),
        }
    }

    /// Returns the event at `index` in the form that evidence needs, and its audit path.
    pub fn prove_event(&self, index: u32) -> io::Result<(Event<'static>, Vec<Hash>)> {
        match self {
            Self::Block(block) => {
                let event = block.list_verified_events(index..index + 1)?.remove(0);
                Ok((event, block.prove_event(index)?))
            }
            Self::Excerpt(excerpt) => excerpt.prove_event(index),
        }
    }
}

pub(super) fn get_source_key(position: Position) -> SourceKey {
    (position.height, position.index / SUBTREE_SIZE)
}

/// Estimates the memory of `block`, which `stored_bytes` decode to, with its events' tree.
pub(super) fn estimate_decoded_bytes(block: &Block, stored_bytes: usize) -> usize {
    const BASE_BYTES: usize = 2 << 10;
    const EXPANSION_FACTOR: usize = 6;
    BASE_BYTES + EXPANSION_FACTOR * stored_bytes + block.count_details_bytes()
}

impl History {
    /// Returns whether [`Self::read_source`] reads only a few pages for the block at `height`.
    pub(super) fn has_small_sources(&self, height: u64) -> bool {
        self.has_outline(height) || self.log.is_small_entry(height)
    }

    /// Reads and caches the excerpt for `position` of a stored block, or else that block, verified
    /// as a whole. Returns `None` if the block contradicts its outline.
    pub(super) fn read_source(&self, position: Position) -> io::Result<Option<EventSource>> {
        let mut small_block = None;
        if !self.has_outline(position.height) {
            let (entry, record) = self.read_stored_block(position.height)?;
            let block = self.decode_stored_block(&entry, &record)?;
            let byte_count =
                estimate_decoded_bytes(&block.block, entry.payload.len() + record.len());
            small_block = (!self.add_outline(&block)).then_some((block, byte_count));
        }
        let (source, byte_count) = match small_block {
            Some((block, byte_count)) => {
                block.get_tree()?;
                (EventSource::Block(block), byte_count)
            }
            None => match self.read_excerpt(position)? {
                Some((excerpt, byte_count)) => (EventSource::Excerpt(excerpt.into()), byte_count),
                None => return Ok(None),
            },
        };
        self.sources.insert(get_source_key(position), source.clone(), byte_count);
        Ok(Some(source))
    }
}
