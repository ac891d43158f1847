//! What the leader does for one term: it serves other regions, and coordinates its own mirror replicas.

mod coordinator;
mod feed;
mod prober;
mod pull_responder;
mod push;
mod scan_receiver;
mod scan_sender;
mod send_cursor;

use std::collections::BTreeMap;

use zledger_types::view::RegionView;
use zledger_types::{MAX_REGION_COUNT, MAX_REPLICA_COUNT, PriorityClass, RegionId};

use self::coordinator::Coordinator;
use self::feed::Feed;
pub use self::prober::Prober;
use self::pull_responder::PullResponder;
pub use self::push::PushReceiver;
use self::push::PushSender;
use self::scan_sender::ScanSender;
use crate::change_buffer::ChangeBuffer;
use crate::message::{
    LinkedDelta, Message, MirrorReplicaStatus, Outbox, RegionMessage, RelayScope, ScanChunk,
    ScanRequest, SessionId,
};
use crate::{AccountScan, MirrorConfig, MirrorReader};

/// Changes up to this size use [`PriorityClass::Control`]. Larger ones are only sent when pulled.
const MAX_CONTROL_CLASS_BYTES: usize = 8 << 10;
const MAX_SCAN_SENDERS: usize = MAX_REGION_COUNT + MAX_REPLICA_COUNT;

/// The parts of the mirror that outlive a term.
pub struct Context<'a> {
    pub now_ms: u64,
    pub config: &'a MirrorConfig,
    /// Indexed by region.
    pub buffers: &'a mut [ChangeBuffer],
    pub push_receivers: &'a mut BTreeMap<RegionId, PushReceiver>,
    pub outbox: &'a mut Outbox,
    /// Whether a replay has priority over large transfers.
    pub should_defer: bool,
    pub prober: &'a mut Prober,
    pub reader: &'a MirrorReader,
    pub view: Option<&'a RegionView>,
    /// Whether protocol version 3 is active, so that every region confirms the pushes it relays.
    pub has_linked_pushes: bool,
}

impl Context<'_> {
    /// See [`Prober::poll_is_drained`].
    fn poll_is_drained(
        &mut self,
        region: RegionId,
        priority_class: PriorityClass,
        sent_at_ms: u64,
    ) -> bool {
        self.prober.poll_is_drained(self.now_ms, (region, priority_class), sent_at_ms, self.outbox)
    }
}

/// See the module documentation.
pub struct Leader {
    coordinator: Coordinator,
    scan_senders: BTreeMap<(RegionId, SessionId), ScanSender>,
    source_ids: SessionId,
    push_senders: Vec<PushSender>,
    pull_responder: PullResponder,
}

impl Leader {
    pub fn new(config: &MirrorConfig, term: u64) -> Self {
        Self {
            coordinator: Coordinator::new(config, term),
            scan_senders: BTreeMap::new(),
            source_ids: SessionId { term, sequence: 0 },
            push_senders: config.iter_origins().map(PushSender::new).collect(),
            pull_responder: PullResponder::default(),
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

    pub fn push_delta(&mut self, context: &mut Context, linked: &LinkedDelta) {
        self.push_senders.iter_mut().for_each(|sender| sender.push_delta(context, linked));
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
        if !self.coordinator.feeds.contains_key(&from) {
            return;
        }
        match message {
            RegionMessage::Push(_) => {}
            RegionMessage::LinkedPush(linked) => {
                if let Some(receiver) = context.push_receivers.get_mut(&from) {
                    receiver.handle_push(linked);
                }
            }
            RegionMessage::Pull { origin, since_height, max_height } => {
                self.pull_responder.respond_to_pull(
                    context,
                    (from, origin),
                    since_height,
                    max_height,
                );
            }
            RegionMessage::PullReply { origin, since_height, deltas } => {
                context.prober.handle_pull_reply(from, since_height);
                if let Some(feed) = self.coordinator.feeds.get_mut(&origin) {
                    feed.handle_pull_reply(context, from, since_height, deltas);
                }
            }
            RegionMessage::ScanRequest(request) => {
                self.handle_scan_request(context, from, request, None)
            }
            RegionMessage::RelayedScanRequest(scope, request) => {
                self.handle_scan_request(context, from, request, Some(scope))
            }
            RegionMessage::ScanChunk(chunk) => self.handle_scan_chunk(context, from, from, chunk),
            RegionMessage::RelayedScanChunk(origin, chunk) => {
                self.handle_scan_chunk(context, from, origin, chunk)
            }
            RegionMessage::ScanCancel(scan) => drop(self.scan_senders.remove(&(from, scan))),
            RegionMessage::ScanAbort(scan) => {
                for feed in self.coordinator.feeds.values_mut() {
                    feed.scans.retain(|&id, receiver| (id, receiver.get_sender()) != (scan, from));
                }
            }
        }
    }

    fn handle_scan_chunk(
        &mut self,
        context: &Context,
        from: RegionId,
        origin: RegionId,
        chunk: ScanChunk,
    ) {
        if let Some(feed) = self.coordinator.feeds.get_mut(&origin)
            && let Some(receiver) = feed.scans.get_mut(&chunk.scan)
            && receiver.get_sender() == from
        {
            receiver.handle_chunk(context.now_ms, chunk);
        }
    }

    fn handle_scan_request(
        &mut self,
        context: &mut Context,
        from: RegionId,
        request: ScanRequest,
        relay_scope: Option<RelayScope>,
    ) {
        let (key, now_ms) = ((from, request.scan), context.now_ms);
        if request.source.is_none()
            && self.scan_senders.len() < MAX_SCAN_SENDERS
            && !self.scan_senders.contains_key(&key)
        {
            let sender = ScanSender::new(now_ms, from, request, self.source_ids.allocate_next());
            let sender = match relay_scope {
                Some(scope) => sender.into_relay(context, scope),
                None => Some(sender),
            };
            self.scan_senders.extend(sender.map(|sender| (key, sender)));
        }
        let sender = self.scan_senders.get_mut(&key);
        if !sender.is_some_and(|sender| sender.handle_request(now_ms, request)) {
            let message = RegionMessage::ScanAbort(request.scan);
            context.outbox.send_to_region(from, PriorityClass::Control, message);
        }
    }

    pub fn poll(&mut self, context: &mut Context, view: &RegionView) {
        self.scan_senders.retain(|_, sender| !sender.is_expired(context.now_ms));
        let cut = view.global.latest_checkpoint.as_ref().map(|checkpoint| &checkpoint.cut);
        let checkpointed_height = cut.map_or(0, |cut| cut.get_height(context.config.region));
        for sender in self.scan_senders.values_mut() {
            sender.poll(context, checkpointed_height);
        }
        self.push_senders.iter_mut().for_each(|sender| sender.advance_window(context));
        for (&origin, receiver) in context.push_receivers.iter_mut() {
            let height = cut.map_or(0, |cut| cut.get_height(origin));
            let pushes = receiver.poll_shared(context.now_ms, height);
            if !pushes.is_empty() {
                let message = Message::SharedPushes(origin, pushes);
                let voters = view.membership.get_current().list_voters();
                for voter in voters.filter(|&voter| voter != context.config.replica) {
                    context.outbox.send_to_replica(voter, &message);
                }
            }
        }
        self.coordinator.poll(context, view);
    }

    pub fn has_background_work(&self) -> bool {
        !self.scan_senders.is_empty()
            || self.coordinator.feeds.values().any(Feed::has_background_work)
    }
}
