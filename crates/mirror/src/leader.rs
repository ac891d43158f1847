//! What the leader does for one term: it serves other regions, and coordinates its own holders.

mod assignment;
mod coordinator;
mod feed;
mod scan_receiver;
mod scan_sender;
mod send_cursor;

use std::collections::BTreeMap;

use zledger_types::{MAX_REGION_COUNT, MAX_REPLICA_COUNT, PriorityClass, RegionId, RegionView};

use self::coordinator::Coordinator;
use self::feed::Feed;
use self::scan_sender::ScanSender;
use crate::change_buffer::{ChangeBuffer, Delta};
use crate::message::{MirrorReplicaStatus, Outbox, RegionMessage, ScanRequest, SessionId};
use crate::{AccountScan, MirrorConfig};

/// Changes up to this size use [`Lane::Control`]. Larger ones are only sent when pulled.
pub const MAX_CONTROL_CLASS_BYTES: usize = 8 << 10;
const MAX_SCAN_SENDERS: usize = MAX_REGION_COUNT + MAX_REPLICA_COUNT;

/// The parts of the mirror that outlive a term.
pub struct Context<'a> {
    pub now_ms: u64,
    pub config: &'a MirrorConfig,
    /// Indexed by region.
    pub buffers: &'a mut [ChangeBuffer],
    pub outbox: &'a mut Outbox,
    /// Whether a replay has priority over large transfers.
    pub should_defer: bool,
}

/// See the module documentation.
pub struct Leader {
    coordinator: Coordinator,
    scan_senders: BTreeMap<(RegionId, SessionId), ScanSender>,
    source_ids: SessionId,
}

impl Leader {
    pub fn new(config: &MirrorConfig, term: u64) -> Self {
        Self {
            coordinator: Coordinator::new(config, term),
            scan_senders: BTreeMap::new(),
            source_ids: SessionId { term, sequence: 0 },
        }
    }

    pub fn term(&self) -> u64 {
        self.source_ids.term
    }

    pub fn handle_status(
        &mut self,
        context: &Context,
        mirror_replica: u8,
        status: MirrorReplicaStatus,
    ) {
        if status.origins.len() == context.buffers.len() {
            self.coordinator.handle_status(context.now_ms, mirror_replica, status);
        }
    }

    pub fn handle_standby(&mut self, now_ms: u64, replica: u8) {
        self.coordinator.assigner.handle_report(now_ms, replica, None);
    }

    pub fn handle_scan(&mut self, scan: AccountScan) {
        if let Some(sender) = self.scan_senders.values_mut().find(|s| s.is_waiting_for(&scan)) {
            sender.start(scan);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: RegionId,
        message: RegionMessage,
    ) {
        let Some(feed) = self.coordinator.feeds.get_mut(&from) else { return };
        match message {
            RegionMessage::Push(delta) => context.buffers[from.index()].insert(delta),
            RegionMessage::Pull { origin, since_height, max_height } => {
                respond_to_pull(context, from, origin, since_height, max_height);
            }
            RegionMessage::PullReply { origin, since_height, deltas } => {
                let Some(buffer) = context.buffers.get_mut(origin.index()) else { return };
                deltas.into_iter().for_each(|delta| buffer.insert(delta));
                if origin == from && !buffer.has_successor(since_height) {
                    feed.handle_origin_miss(since_height);
                }
            }
            RegionMessage::ScanRequest(request) => self.handle_scan_request(context, from, request),
            RegionMessage::ScanChunk(chunk) => {
                if let Some(receiver) = feed.scans.get_mut(&chunk.scan) {
                    receiver.handle_chunk(context.now_ms, chunk);
                }
            }
            RegionMessage::ScanCancel(scan) => drop(self.scan_senders.remove(&(from, scan))),
            RegionMessage::ScanAbort(scan) => drop(feed.scans.remove(&scan)),
        }
    }

    fn handle_scan_request(&mut self, context: &mut Context, from: RegionId, request: ScanRequest) {
        let (key, now_ms) = ((from, request.scan), context.now_ms);
        if request.source.is_none() && self.scan_senders.len() < MAX_SCAN_SENDERS {
            self.scan_senders.entry(key).or_insert_with(|| {
                ScanSender::new(now_ms, from, request, self.source_ids.allocate_next())
            });
        }
        let sender = self.scan_senders.get_mut(&key);
        if !sender.is_some_and(|sender| sender.handle_request(now_ms, request)) {
            let message = RegionMessage::ScanAbort(request.scan);
            context.outbox.send_to_region(from, PriorityClass::Control, message);
        }
    }

    pub fn poll(&mut self, context: &mut Context, view: &RegionView) {
        self.scan_senders.retain(|_, sender| !sender.is_expired(context.now_ms));
        for sender in self.scan_senders.values_mut() {
            sender.poll(context.now_ms, context.outbox);
        }
        self.coordinator.poll(context, view);
    }

    pub fn has_background_work(&self) -> bool {
        !self.scan_senders.is_empty()
            || self.coordinator.feeds.values().any(Feed::has_background_work)
    }
}

fn respond_to_pull(
    context: &mut Context,
    requester: RegionId,
    origin: RegionId,
    since_height: u64,
    max_height: u64,
) {
    let Some(buffer) = context.buffers.get(origin.index()) else { return };
    let deltas: Vec<_> = buffer.get_chain(since_height, max_height).into_iter().cloned().collect();
    let is_small =
        deltas.iter().map(Delta::get_byte_count).sum::<usize>() <= MAX_CONTROL_CLASS_BYTES;
    let lane = if is_small { PriorityClass::Control } else { PriorityClass::Background };
    let message = RegionMessage::PullReply { origin, since_height, deltas };
    context.outbox.send_to_region(requester, lane, message);
}
