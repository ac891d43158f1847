//! The origin's end of one scan.

use std::collections::BTreeMap;

use zledger_types::{PriorityClass, RegionId};

use super::send_cursor::SendCursor;
use crate::chunk::{Chunk, MAX_CHUNK_ACCOUNTS};
use crate::message::{Outbox, RegionMessage, ScanChunk, ScanRequest, SessionId};
use crate::{AccountScan, MirrorOutput};

/// The largest number of chunks that are sent and not yet written by the holders.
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
    request: ScanRequest,
    source: SessionId,
    heard_at_ms: u64,
    accounts: AccountSource,
    window: BTreeMap<u64, ScanChunk>,
    encoded_count: u64,
    cursor: SendCursor,
}

enum AccountSource {
    Pending { request_at_ms: u64 },
    Open(AccountScan),
    Exhausted,
}

impl ScanSender {
    pub fn new(now_ms: u64, requester: RegionId, request: ScanRequest, source: SessionId) -> Self {
        Self {
            requester,
            request,
            source,
            heard_at_ms: now_ms,
            accounts: AccountSource::Pending { request_at_ms: now_ms },
            window: BTreeMap::new(),
            encoded_count: 0,
            cursor: SendCursor::new(RETRANSMISSION_TIMEOUT_MS),
        }
    }

    /// Returns `false` if `request` acknowledges chunks that this sender did not send.
    pub fn handle_request(&mut self, now_ms: u64, request: ScanRequest) -> bool {
        let is_valid = request.source.is_none_or(|source| source == self.source)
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

    /// Encodes at most one chunk, and sends those that are due.
    pub fn poll(&mut self, now_ms: u64, outbox: &mut Outbox) {
        if let AccountSource::Pending { request_at_ms } = &mut self.accounts
            && now_ms >= *request_at_ms
        {
            *request_at_ms = now_ms + ACCOUNT_SCAN_TIMEOUT_MS;
            outbox.0.push(MirrorOutput::RequestScan { since_height: self.request.since_height });
        }
        let window_bytes: usize = self.window.values().map(|c| c.accounts.get_byte_count()).sum();
        if (self.window.len() as u64) < WINDOW_CHUNKS && window_bytes < WINDOW_BYTES {
            self.encode_chunk();
        }
        for (_, chunk) in self.window.range(self.cursor.poll_indexes(now_ms, self.encoded_count)) {
            let message = RegionMessage::ScanChunk(chunk.clone());
            outbox.send_to_region(self.requester, PriorityClass::Background, message);
        }
    }

    fn encode_chunk(&mut self) {
        let AccountSource::Open(scan) = &mut self.accounts else { return };
        let accounts: Vec<_> = scan.accounts.by_ref().take(MAX_CHUNK_ACCOUNTS).collect();
        let chunk = ScanChunk {
            scan: self.request.scan,
            source: self.source,
            since_height: scan.since_height,
            height: scan.height,
            index: self.encoded_count,
            is_last: accounts.len() < MAX_CHUNK_ACCOUNTS,
            accounts: Chunk::encode(accounts),
        };
        if chunk.is_last {
            self.accounts = AccountSource::Exhausted;
        }
        self.window.insert(chunk.index, chunk);
        self.encoded_count += 1;
    }
}
