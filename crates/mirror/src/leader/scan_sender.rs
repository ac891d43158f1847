//! The sending end of one scan: the origin, or a third region that relays its mirror of the origin.

use std::collections::BTreeMap;

use zledger_types::{PriorityClass, RegionId};

use super::Context;
use super::send_cursor::SendCursor;
use crate::chunk::{Chunk, MAX_CHUNK_ACCOUNTS};
use crate::message::{RegionMessage, RelayScope, ScanChunk, ScanRequest, SessionId};
use crate::store::LayerScan;
use crate::{AccountScan, MirrorOutput};

/// The largest number of chunks that are sent and not yet written by the mirror replicas.
pub const WINDOW_CHUNKS: u64 = 64;
/// No chunk is added to a window of this size. It allows 16 MB/s at a round trip of 250 ms.
const WINDOW_BYTES: usize = 4 << 20;
const RETRANSMISSION_TIMEOUT_MS: u64 = 2000;
/// A scan pins memory, so it ends when its requester is silent for this long.
const REQUESTER_TIMEOUT_MS: u64 = 5000;
/// The state machine answers at its next seal. A request is repeated after this long.
const ACCOUNT_SCAN_TIMEOUT_MS: u64 = 3000;

/// Encodes an [`AccountScan`] as fast as the requester's window allows.
pub struct ScanSender {
    requester: RegionId,
    /// `None` for a scan of this region's accounts.
    relayed_origin: Option<RegionId>,
    request: ScanRequest,
    source: SessionId,
    heard_at_ms: u64,
    accounts: AccountSource,
    window: BTreeMap<u64, ScanChunk>,
    encoded_count: u64,
    cursor: SendCursor,
    last_sent_ms: u64,
}

enum AccountSource {
    Pending { request_at_ms: u64 },
    Open(AccountScan),
    Mirror(LayerScan),
    Damaged,
    Exhausted,
}

impl ScanSender {
    pub fn new(now_ms: u64, requester: RegionId, request: ScanRequest, source: SessionId) -> Self {
        Self {
            requester,
            relayed_origin: None,
            request,
            source,
            heard_at_ms: now_ms,
            accounts: AccountSource::Pending { request_at_ms: now_ms },
            window: BTreeMap::new(),
            encoded_count: 0,
            cursor: SendCursor::new(RETRANSMISSION_TIMEOUT_MS),
            last_sent_ms: 0,
        }
    }

    /// Makes a new sender read this replica's mirror. Returns `None` if that has nothing for the
    /// requester, or the origin is stopped.
    pub fn into_relay(self, context: &Context, scope: RelayScope) -> Option<Self> {
        if context.view?.peers.get(scope.origin.index())?.alarm.is_some() {
            return None;
        }
        let scan = context.reader.scan_layers(scope, self.request.since_height)?;
        Some(Self {
            relayed_origin: Some(scope.origin),
            accounts: AccountSource::Mirror(scan),
            ..self
        })
    }

    /// Returns `false` if `request` acknowledges chunks that this sender did not send, or the scan
    /// cannot be completed.
    pub fn handle_request(&mut self, now_ms: u64, request: ScanRequest) -> bool {
        let is_valid = request.source.is_none_or(|source| source == self.source)
            && !matches!(self.accounts, AccountSource::Damaged)
            && (request.written_count..=self.encoded_count).contains(&request.received_count);
        if is_valid {
            self.heard_at_ms = now_ms;
            self.cursor.acknowledge(now_ms, request.received_count);
            self.window = self.window.split_off(&request.written_count);
        }
        is_valid
    }

    pub fn is_waiting_for(&self, scan: &AccountScan) -> bool {
        matches!(self.accounts, AccountSource::Pending { .. })
            && scan.since_height == self.request.since_height
    }

    pub fn start(&mut self, scan: AccountScan) {
        self.accounts = AccountSource::Open(scan);
    }

    pub fn is_expired(&self, now_ms: u64) -> bool {
        now_ms >= self.heard_at_ms + REQUESTER_TIMEOUT_MS
    }

    /// Encodes at most one chunk, and sends those that are due. `checkpointed_height` is this
    /// region's height in the latest checkpoint.
    pub fn poll(&mut self, context: &mut Context, checkpointed_height: u64) {
        let now_ms = context.now_ms;
        if let AccountSource::Pending { request_at_ms } = &mut self.accounts
            && now_ms >= *request_at_ms
        {
            *request_at_ms = now_ms + ACCOUNT_SCAN_TIMEOUT_MS;
            let since_height = self.request.since_height;
            context.outbox.0.push(MirrorOutput::RequestScan { since_height });
        }
        let window_bytes: usize = self.window.values().map(|c| c.accounts.get_byte_count()).sum();
        if (self.window.len() as u64) < WINDOW_CHUNKS && window_bytes < WINDOW_BYTES {
            self.encode_chunk();
        }
        // The last chunk makes the scan durable, so it waits until no restore can discard its seal.
        // A relayed scan ends at or below a checkpointed head.
        let is_withheld = self.relayed_origin.is_none()
            && (self.window.last_key_value())
                .is_some_and(|(_, chunk)| chunk.is_last && chunk.height > checkpointed_height);
        let end_index = self.encoded_count - u64::from(is_withheld);
        let indexes = self.cursor.poll_indexes(now_ms, end_index, || {
            context.poll_is_drained(self.requester, PriorityClass::Background, self.last_sent_ms)
        });
        for (_, chunk) in self.window.range(indexes) {
            self.last_sent_ms = now_ms;
            let message = match self.relayed_origin {
                Some(origin) => RegionMessage::RelayedScanChunk(origin, chunk.clone()),
                None => RegionMessage::ScanChunk(chunk.clone()),
            };
            context.outbox.send_to_region(self.requester, PriorityClass::Background, message);
        }
    }

    fn encode_chunk(&mut self) {
        let (height, accounts, is_last) = match &mut self.accounts {
            AccountSource::Open(scan) => {
                let accounts: Vec<_> = scan.accounts.by_ref().take(MAX_CHUNK_ACCOUNTS).collect();
                let is_last = accounts.len() < MAX_CHUNK_ACCOUNTS;
                (scan.height, Chunk::encode(accounts), is_last)
            }
            AccountSource::Mirror(scan) => {
                let Some((accounts, is_last)) = scan.read_chunk() else {
                    self.accounts = AccountSource::Damaged;
                    return;
                };
                (scan.height, accounts, is_last)
            }
            AccountSource::Pending { .. } | AccountSource::Damaged | AccountSource::Exhausted => {
                return;
            }
        };
        let chunk = ScanChunk {
            scan: self.request.scan,
            source: self.source,
            since_height: self.request.since_height,
            height,
            index: self.encoded_count,
            is_last,
            accounts,
        };
        if chunk.is_last {
            self.accounts = AccountSource::Exhausted;
        }
        self.window.insert(chunk.index, chunk);
        self.encoded_count += 1;
    }
}
