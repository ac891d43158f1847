//! The requester's end of one scan, which crosses the wide-area link once for several mirror replicas.

use std::collections::BTreeMap;

use zledger_types::{PriorityClass, RegionId};

use super::scan_sender::WINDOW_CHUNKS;
use super::send_cursor::SendCursor;
use crate::message::{
    MirrorReplicaMessage, OriginStatus, Outbox, RegionMessage, RelayScope, ScanChunk, ScanRequest,
    SessionId,
};

const MIRROR_REPLICA_WINDOW_CHUNKS: u64 = 1;
const MIRROR_REPLICA_RETRANSMISSION_TIMEOUT_MS: u64 = 300;
/// A mirror replica that is this far behind the fastest one is excluded, and gets its own scan later.
const MAX_MIRROR_REPLICA_LAG_MS: u64 = 2000;
const REQUEST_INTERVAL_MS: u64 = 500;
/// The scan is abandoned after this long without a new chunk.
const PROGRESS_TIMEOUT_MS: u64 = 20_000;

/// A third region that is asked for its mirror of the origin.
#[derive(Clone, Copy)]
pub struct Relay {
    pub region: RegionId,
    /// See [`RelayScope::max_height`].
    pub max_height: u64,
}

/// Acknowledges the sender's chunks, and forwards them to the participating mirror replicas.
pub struct ScanReceiver {
    origin: RegionId,
    relay: Option<Relay>,
    request: ScanRequest,
    sent_request: Option<(ScanRequest, u64)>,
    /// Known from the first chunk.
    height: Option<u64>,
    /// The chunks that some mirror replica has not written.
    window: BTreeMap<u64, ScanChunk>,
    mirror_replicas: BTreeMap<u8, SendCursor>,
    /// The fastest mirror replica's written count at `lag_sampled_at_ms`.
    lag_sample_count: u64,
    lag_sampled_at_ms: u64,
    received_at_ms: u64,
}

impl ScanReceiver {
    /// `holders` maps each participant to its height, and must not be empty.
    pub fn new(
        now_ms: u64,
        origin: RegionId,
        relay: Option<Relay>,
        scan: SessionId,
        mirror_replicas: &BTreeMap<u8, u64>,
    ) -> Self {
        let since_height = mirror_replicas.values().copied().min().unwrap_or(0);
        let create_cursor = |&mirror_replica| {
            (mirror_replica, SendCursor::new(MIRROR_REPLICA_RETRANSMISSION_TIMEOUT_MS))
        };
        let request =
            ScanRequest { scan, since_height, source: None, received_count: 0, written_count: 0 };
        Self {
            origin,
            relay,
            request,
            sent_request: None,
            height: None,
            window: BTreeMap::new(),
            mirror_replicas: mirror_replicas.keys().map(create_cursor).collect(),
            lag_sample_count: 0,
            lag_sampled_at_ms: now_ms,
            received_at_ms: now_ms,
        }
    }

    pub fn get_sender(&self) -> RegionId {
        self.relay.map_or(self.origin, |relay| relay.region)
    }

    pub fn has_mirror_replica(&self, mirror_replica: u8) -> bool {
        self.mirror_replicas.contains_key(&mirror_replica)
    }

    pub fn handle_chunk(&mut self, now_ms: u64, chunk: ScanChunk) {
        let request = &mut self.request;
        let acceptable = request.received_count..request.written_count + WINDOW_CHUNKS;
        if *request.source.get_or_insert(chunk.source) != chunk.source
            || !acceptable.contains(&chunk.index)
        {
            return;
        }
        self.height = Some(chunk.height);
        self.received_at_ms = now_ms;
        self.window.insert(chunk.index, chunk);
        while self.window.contains_key(&request.received_count) {
            request.received_count += 1;
        }
    }

    /// Records a mirror replica's progress, and excludes it if it has finished or cannot continue.
    pub fn handle_status(&mut self, now_ms: u64, mirror_replica: u8, status: OriginStatus) {
        let Some(cursor) = self.mirror_replicas.get_mut(&mirror_replica) else { return };
        let scan = status.scan.filter(|(scan, _)| *scan == self.request.scan);
        let is_applicable =
            (self.request.since_height..self.height.unwrap_or(u64::MAX)).contains(&status.height);
        let has_restarted = scan.is_none() && cursor.get_acknowledged_count() > 0;
        if !is_applicable || has_restarted {
            self.mirror_replicas.remove(&mirror_replica);
        } else if let Some((_, written_count)) = scan {
            cursor.acknowledge(now_ms, written_count.min(self.request.received_count));
        }
    }

    /// Sends what is due. Returns `false` once the scan has ended. A relayed one ends unless
    /// `needs_relay`.
    pub fn poll(&mut self, now_ms: u64, needs_relay: bool, outbox: &mut Outbox) -> bool {
        self.exclude_lagging_mirror_replicas(now_ms);
        let written_count =
            self.mirror_replicas.values().map(SendCursor::get_acknowledged_count).min();
        let is_stalled = now_ms >= self.received_at_ms + PROGRESS_TIMEOUT_MS;
        let is_obsolete = self.relay.is_some() && !needs_relay;
        let Some(written_count) = written_count.filter(|_| !is_stalled && !is_obsolete) else {
            let message = RegionMessage::ScanCancel(self.request.scan);
            outbox.send_to_region(self.get_sender(), PriorityClass::Control, message);
            return false;
        };
        self.request.written_count = written_count;
        self.window = self.window.split_off(&written_count);
        self.forward_chunks(now_ms, outbox);
        let is_due = self.sent_request.is_none_or(|(sent, at_ms)| {
            sent != self.request || now_ms >= at_ms + REQUEST_INTERVAL_MS
        });
        if is_due {
            self.sent_request = Some((self.request, now_ms));
            let message = match self.relay {
                Some(Relay { max_height, .. }) => {
                    let scope = RelayScope { origin: self.origin, max_height };
                    RegionMessage::RelayedScanRequest(scope, self.request)
                }
                None => RegionMessage::ScanRequest(self.request),
            };
            outbox.send_to_region(self.get_sender(), PriorityClass::Control, message);
        }
        true
    }

    fn exclude_lagging_mirror_replicas(&mut self, now_ms: u64) {
        if now_ms >= self.lag_sampled_at_ms + MAX_MIRROR_REPLICA_LAG_MS {
            self.mirror_replicas
                .retain(|_, cursor| cursor.get_acknowledged_count() >= self.lag_sample_count);
            let counts = self.mirror_replicas.values().map(SendCursor::get_acknowledged_count);
            self.lag_sample_count = counts.max().unwrap_or(0);
            self.lag_sampled_at_ms = now_ms;
        }
    }

    fn forward_chunks(&mut self, now_ms: u64, outbox: &mut Outbox) {
        for (&mirror_replica, cursor) in &mut self.mirror_replicas {
            let window_end = cursor.get_acknowledged_count() + MIRROR_REPLICA_WINDOW_CHUNKS;
            let end_index = window_end.min(self.request.received_count);
            let indexes = cursor.poll_indexes(now_ms, end_index, || true);
            for (_, chunk) in self.window.range(indexes) {
                let message =
                    MirrorReplicaMessage::ScanChunk { origin: self.origin, chunk: chunk.clone() };
                outbox.send_to_mirror_replica(mirror_replica, message);
            }
        }
    }
}
