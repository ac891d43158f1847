//! Copies an origin's accounts from another mirror replica of the region, when no other region supplies
//! them. Without this, each disk that is lost in an outage would leave one copy fewer.
//!
//! The source keeps no state. Each request names the next account id, so any mirror replica can answer it.

use std::io;

use zledger_types::view::RegionView;
use zledger_types::{AccountId, MAX_REPLICA_COUNT, RegionId};

use crate::message::{CopyReply, CopyRequest, Message, Outbox};
use crate::pacer::Pacer;
use crate::store::{LayerWriter, Store};

/// A copy starts once the origin has been unreadable, without progress, for this long.
const COPY_DELAY_MS: u64 = 3000;
/// The next mirror replica is asked after this long.
const REQUEST_TIMEOUT_MS: u64 = 500;
/// After this many consecutive requests without a reply, no mirror replica has the origin. That takes 9 s,
/// and asks each of them at least twice.
const MAX_UNANSWERED_COUNT: usize = 2 * MAX_REPLICA_COUNT;
/// Other work can defer the first copy for long. Readiness waits for its start at most this long,
/// because every replica of a restored region may lack the origin.
const FIRST_COPY_TIMEOUT_MS: u64 = 120_000;

/// A copy of the accounts at `height`, of which those below `next_id` are written.
struct PartialCopy {
    height: u64,
    next_id: AccountId,
    writer: LayerWriter,
    /// Whether any part came from a legacy store.
    is_legacy: bool,
}

/// The requesting end, for one origin.
pub struct Copier {
    origin: RegionId,
    /// The store's height for `origin` at the last poll.
    height: Option<u64>,
    request_at_ms: u64,
    /// The mirror replica that was asked last, and whether it has answered.
    source: (u8, bool),
    copy: Option<PartialCopy>,
    unanswered_count: usize,
    /// Whether the store has had the origin since it was opened.
    has_had_origin: bool,
    /// The time of the first poll with a current view.
    current_since_ms: Option<u64>,
}

impl Copier {
    pub fn new(origin: RegionId, store: &Store) -> Self {
        Self {
            origin,
            height: None,
            request_at_ms: 0,
            source: (0, false),
            copy: None,
            unanswered_count: 0,
            has_had_origin: store.get_height(origin.index()) > 0,
            current_since_ms: None,
        }
    }

    /// Returns whether no mirror replica answers for the origin. Until then, a checkpoint that is pinned
    /// without the origin could become readable, and so unpin its last copy.
    pub fn has_no_source(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_COUNT
    }

    /// Returns whether the store began without the origin, and another mirror replica may yet supply it.
    pub fn is_first_copy_pending(&self, now_ms: u64) -> bool {
        let is_overdue =
            self.current_since_ms.is_some_and(|ms| now_ms >= ms + FIRST_COPY_TIMEOUT_MS);
        !self.has_had_origin && !self.has_no_source() && (self.copy.is_some() || !is_overdue)
    }

    /// Sends a request if one is due. `is_deferred` cancels the copy in favor of other work.
    /// Unless `is_view_current`, the other mirror replicas may be unreachable, or have unpinned the
    /// checkpoint in `view`, so their silence does not count.
    pub fn poll_request(
        &mut self,
        now_ms: u64,
        view: &RegionView,
        is_view_current: bool,
        store: &Store,
        is_deferred: bool,
        outbox: &mut Outbox,
    ) {
        let (origin, checkpoint) = (self.origin, view.readable_checkpoint);
        let height = store.get_height(origin.index());
        let has_progress = self.height.replace(height) != Some(height);
        let is_needed =
            view.peers[origin.index()].alarm.is_none() && !store.is_readable(origin.index());
        self.has_had_origin |= store.is_readable(origin.index());
        if is_view_current {
            self.current_since_ms.get_or_insert(now_ms);
        }
        if !is_needed {
            self.unanswered_count = 0;
        }
        if has_progress || is_deferred || !is_needed {
            (self.request_at_ms, self.copy) = (now_ms + COPY_DELAY_MS, None);
        }
        if now_ms < self.request_at_ms {
            return;
        }
        let first_source = self.source.0.wrapping_add(u8::from(!self.source.1));
        let members = view.membership.get_current().members.keys().copied();
        let Some(source) = members.min_by_key(|member| member.wrapping_sub(first_source)) else {
            return;
        };
        (self.source, self.request_at_ms) = ((source, false), now_ms + REQUEST_TIMEOUT_MS);
        self.unanswered_count += usize::from(is_view_current);
        // No mirror replica pins checkpoint 0.
        if checkpoint > 0 {
            let request = CopyRequest { origin, checkpoint, first_id: self.get_next_id() };
            outbox.send_to_replica(source, &Message::CopyRequest(request));
        }
    }

    pub fn apply_reply(
        &mut self,
        now_ms: u64,
        CopyReply { request, head, accounts, next_id, is_legacy }: CopyReply,
        store: &mut Store,
        pacer: &mut Pacer,
    ) -> io::Result<()> {
        let (origin, height) = (self.origin.index(), head.layer_height);
        // A reply from before a restart can be newer than a pinned checkpoint.
        let is_too_new = request.checkpoint > store.get_readable_checkpoint();
        if is_too_new || request.first_id != self.get_next_id() || store.is_readable(origin) {
            return Ok(());
        }
        if !store.is_valid_height(origin, height) {
            return Ok(());
        }
        (self.source.1, self.request_at_ms) = (true, now_ms + COPY_DELAY_MS);
        self.unanswered_count = 0;
        let copy = self.copy.take();
        if let Some(head) = store.find_equal_head(origin, head) {
            return store.pin_copy(origin, request.checkpoint, head);
        }
        let is_legacy = is_legacy || copy.as_ref().is_some_and(|copy| copy.is_legacy);
        let mut writer = match copy {
            None => store.create_writer(next_id.is_some())?,
            Some(copy) if copy.height == height => copy.writer,
            Some(_) => return Ok(()),
        };
        pacer.charge(&accounts);
        writer.append(&accounts)?;
        if let Some(next_id) = next_id {
            (self.copy, self.request_at_ms) =
                (Some(PartialCopy { height, next_id, writer, is_legacy }), now_ms);
            return Ok(());
        }
        if is_legacy {
            store.mark_legacy();
        }
        store.replace_lower_layers(origin, writer, height)?;
        store.pin_copy(origin, request.checkpoint, head)
    }

    fn get_next_id(&self) -> AccountId {
        self.copy.as_ref().map_or(AccountId::from_bits(0), |copy| copy.next_id)
    }
}
