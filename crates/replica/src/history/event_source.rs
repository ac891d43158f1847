//! What a lookup reads an event from: a block, or an excerpt of a large one.

use std::io;
use std::sync::Arc;

use zledger_types::{BlockHeader, Event, Hash, Request};

use super::ExecutedBlock;
use super::outline::Excerpt;

/// Has the verified event that it was read for. Only that event may be taken from it.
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
