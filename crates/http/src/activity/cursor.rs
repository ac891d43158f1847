//! The text of cursors.
//!
//! A cursor has no secret and grants no access: the credential and the path select the data. Its
//! checksum makes a damaged cursor, or one of another ledger, region or bank, an explicit error
//! instead of a silent gap.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use zledger_types::{BankId, Genesis, RegionId, StatementCursor, encoding::Format};

use crate::error::{Error, Result};

const CHECKSUM_SIZE: usize = 4;

fn compute_checksum(genesis: &Genesis, data: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let hash = zledger_merkle::hash_leaf(&[&genesis.id().0, data].concat());
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// The cursors of one feed: its identity in hex, a hyphen and a sequence number.
#[derive(Clone)]
pub(crate) struct FeedCursors {
    prefix: String,
}

impl FeedCursors {
    pub fn new(genesis: &Genesis, region: RegionId, bank: BankId) -> Self {
        let [high, low] = bank.0.to_be_bytes();
        let checksum = compute_checksum(genesis, &[region.0, high, low]);
        Self { prefix: format!("{:08x}-", u32::from_be_bytes(checksum)) }
    }

    pub fn encode(&self, sequence: u64) -> String {
        [&*self.prefix, &sequence.to_string()].concat()
    }

    /// The empty string and `0` are the start of every feed.
    pub fn decode(&self, text: &str) -> Result<u64> {
        if matches!(text, "" | "0") {
            return Ok(0);
        }
        text.strip_prefix(&self.prefix).and_then(|sequence| sequence.parse().ok()).ok_or_else(
            || {
                let detail = "expected a cursor of this bank's feed in this region of this ledger";
                Error::for_invalid_field("cursor", text, detail)
            },
        )
    }
}

pub(crate) fn encode_statement_cursor(genesis: &Genesis, cursor: &StatementCursor) -> String {
    let mut bytes = cursor.encode();
    bytes.extend(compute_checksum(genesis, &bytes));
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

pub(crate) fn decode_statement_cursor(genesis: &Genesis, text: &str) -> Result<StatementCursor> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let cursor = bytes
        .split_last_chunk()
        .filter(|&(data, checksum)| compute_checksum(genesis, data) == *checksum)
        .and_then(|(data, _)| StatementCursor::decode(data).ok());
    cursor.ok_or_else(|| {
        let detail = "expected the next_cursor of a statement of this ledger";
        Error::for_invalid_field("cursor", text, detail)
    })
}
