//! Copies an origin's accounts from another mirror replica, if the leader cannot supply them.
//!
//! In an outage, that is the only way to replace a mirror replica or to repair a corrupted one. The
//! accounts of an origin at one height are the same on every mirror replica, and a request names
//! the last id that it has. So the sender keeps no state, and lost or repeated messages need no
//! other handling.

use std::io;

use zledger_types::{AccountId, RegionId};

use crate::message::{CopyReply, CopyRequest};
use crate::pacer::Pacer;
use crate::store::{LayerWriter, Store};

/// A copy starts once the leader has supplied nothing for this long. A scan starts sooner.
const START_DELAY_MS: u64 = 3000;
/// After this long without a reply, the next mirror replica is asked.
const REPLY_TIMEOUT_MS: u64 = 1000;

/// The accounts at `height`, up to `last_id`.
struct PartialCopy {
    height: u64,
    last_id: Option<AccountId>,
    writer: LayerWriter,
}

/// The receiving end for one origin.
pub struct Copier {
    origin: RegionId,
    /// Present while the store lacks this origin at the readable checkpoint.
    next_request_ms: Option<u64>,
    /// Increases with each timeout, and selects the mirror replica to ask.
    timeout_count: usize,
    is_reply_pending: bool,
    partial: Option<PartialCopy>,
}

impl Copier {
    pub fn new(origin: RegionId) -> Self {
        Self {
            origin,
            next_request_ms: None,
            timeout_count: 0,
            is_reply_pending: false,
            partial: None,
        }
    }

    pub fn get_origin(&self) -> RegionId {
        self.origin
    }

    pub fn is_copying(&self) -> bool {
        self.partial.is_some()
    }

    /// Abandons any copy, and restarts the delay of the next.
    pub fn reset(&mut self) {
        *self = Self::new(self.origin);
    }

    /// Returns the request that is due, with a number that selects its recipient.
    pub fn poll_request(
        &mut self,
        now_ms: u64,
        store: &Store,
        checkpoint: u64,
    ) -> Option<(usize, CopyRequest)> {
        if checkpoint == 0 || store.find_pinned_head(self.origin.index(), checkpoint).is_some() {
            self.reset();
            return None;
        }
        if now_ms < *self.next_request_ms.get_or_insert(now_ms + START_DELAY_MS) {
            return None;
        }
        self.timeout_count += usize::from(std::mem::replace(&mut self.is_reply_pending, true));
        self.next_request_ms = Some(now_ms + REPLY_TIMEOUT_MS);
        let after_id = self.partial.as_ref().and_then(|partial| partial.last_id);
        Some((self.timeout_count, CopyRequest { origin: self.origin, checkpoint, after_id }))
    }

    pub fn handle_reply(
        &mut self,
        now_ms: u64,
        CopyReply { request, head, accounts, is_last }: CopyReply,
        store: &mut Store,
        pacer: &mut Pacer,
    ) -> io::Result<()> {
        let (origin, height) = (self.origin.index(), head.layer_height);
        let last_id = self.partial.as_ref().and_then(|partial| partial.last_id);
        if !self.is_reply_pending || request.after_id != last_id {
            return Ok(());
        }
        (self.is_reply_pending, self.next_request_ms) = (false, Some(now_ms));
        if store.is_top_height(origin, height) {
            self.reset();
            return store.install_copy(origin, (request.checkpoint, head), None);
        }
        let mut partial = match self.partial.take() {
            Some(partial) if partial.height == height => partial,
            // The readable checkpoint has another head now.
            Some(_) => return Ok(()),
            None => PartialCopy { height, last_id: None, writer: store.create_writer(true)? },
        };
        pacer.charge(&accounts);
        partial.writer.append(&accounts)?;
        partial.last_id = accounts.pages.last().map(|page| page.last_id).or(last_id);
        if is_last {
            self.reset();
            return store.install_copy(origin, (request.checkpoint, head), Some(partial.writer));
        }
        self.partial = Some(partial);
        Ok(())
    }
}
