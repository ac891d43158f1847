//! The text of cursors.
//!
//! A cursor has no secret and grants no access: the credential and the path select the data. One
//! of another ledger, region or bank fails its checksum, and so does a damaged statement cursor. A
//! feed cursor states its own length, and is compared with its event. So none is a silent gap.

use std::{collections::BTreeMap, fmt::Write};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use zledger_types::service::{AccountEntry, FeedPage, ListQuery, StatementCursor};
use zledger_types::{BankId, Genesis, Hash, Position, RegionId, encoding::Format};

use crate::error::{Error, Result};

const CHECKSUM_SIZE: usize = 4;
const MAX_FEED_CURSOR_LENGTH: usize = 82;

fn compute_checksum(genesis: &Genesis, data: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let hash = zledger_merkle::hash_leaf(&[&genesis.id().0, data].concat());
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// An event of a feed, or by default its start.
///
/// A region that is restored from a backup gives the sequence numbers of its lost events to new
/// ones. The height and tag of the event's block tell the two apart.
#[derive(Clone, Copy, Default)]
pub(crate) struct FeedPosition {
    pub height: u64,
    /// The block's time, or the start of its hash. Only the hash differs while the time is paused,
    /// and only the time is known to replicas below protocol version 3.
    pub block_tag: u64,
    pub sequence: u64,
}

impl FeedPosition {
    pub fn new(entry: &AccountEntry, sequence: u64) -> Self {
        Self { height: entry.position.height, block_tag: entry.time_ms, sequence }
    }

    /// Returns whether the first event of `page` is in this position's block.
    pub fn matches_first_event(&self, page: &FeedPage) -> bool {
        let hash_tag = page.block_hashes.get(&self.height).map(compute_block_tag);
        page.entries.first().is_some_and(|entry| {
            entry.position.height == self.height
                && (entry.time_ms == self.block_tag || hash_tag == Some(self.block_tag))
        })
    }
}

/// The tag has no more digits than a time.
fn compute_block_tag(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")) >> 20
}

fn count_digits(number: u64) -> usize {
    number.checked_ilog10().unwrap_or(0) as usize + 1
}

/// The cursors of one feed: its identity and a [`FeedPosition`], separated by hyphens.
///
/// From protocol version 3, the sequence number has a leading zero for each digit after its first,
/// because a truncated number can be that of another event in the same block.
#[derive(Clone)]
pub(crate) struct FeedCursors {
    prefix: String,
    block_hashes: BTreeMap<u64, Hash>,
}

impl FeedCursors {
    pub fn new(genesis: &Genesis, region: RegionId, bank: BankId) -> Self {
        let [high, low] = bank.0.to_be_bytes();
        let checksum = compute_checksum(genesis, &[region.0, high, low]);
        Self {
            prefix: format!("{:08x}-", u32::from_be_bytes(checksum)),
            block_hashes: BTreeMap::new(),
        }
    }

    /// Returns cursors that have the form of protocol version 3 for the blocks of `block_hashes`.
    pub fn with_block_hashes(&self, block_hashes: BTreeMap<u64, Hash>) -> Self {
        Self { prefix: self.prefix.clone(), block_hashes }
    }

    pub fn encode(&self, FeedPosition { height, block_tag, sequence }: FeedPosition) -> String {
        let (block_tag, width) = match self.block_hashes.get(&height) {
            Some(hash) => (compute_block_tag(hash), 2 * count_digits(sequence) - 1),
            None => (block_tag, 0),
        };
        // `format!` would grow its string several times, for every event.
        let mut text = String::with_capacity(MAX_FEED_CURSOR_LENGTH);
        write!(text, "{}{height:x}-{block_tag:x}-{sequence:0width$}", self.prefix)
            .expect("a string accepts every write");
        text
    }

    /// The empty string and `0` are the start of every feed.
    pub fn decode(&self, text: &str) -> Result<FeedPosition> {
        if matches!(text, "" | "0") {
            return Ok(FeedPosition::default());
        }
        let parse_position = || {
            let (height, rest) = text.strip_prefix(&self.prefix)?.split_once('-')?;
            let (block_tag, sequence) = rest.split_once('-')?;
            let position = FeedPosition {
                height: u64::from_str_radix(height, 16).ok()?,
                block_tag: u64::from_str_radix(block_tag, 16).ok()?,
                sequence: sequence.parse().ok()?,
            };
            let is_whole = sequence.len() < 2 * count_digits(position.sequence);
            (is_whole && (position.height == 0) == (position.sequence == 0)).then_some(position)
        };
        parse_position().ok_or_else(|| {
            let detail =
                "expected a whole cursor of this bank's feed in this region of this ledger";
            Error::for_invalid_field("cursor", text, detail)
        })
    }
}

/// The block tag follows the cursor's own encoding, which release 0.4 decodes only without it.
pub(crate) fn encode_statement_cursor(genesis: &Genesis, cursor: &StatementCursor) -> String {
    let mut bytes = cursor.encode();
    bytes.extend(cursor.block_tag.into_iter().flat_map(u64::to_be_bytes));
    bytes.extend(compute_checksum(genesis, &bytes));
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

pub(crate) fn decode_statement_cursor(genesis: &Genesis, text: &str) -> Result<StatementCursor> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let cursor = bytes
        .split_last_chunk()
        .filter(|&(data, checksum)| compute_checksum(genesis, data) == *checksum)
        .and_then(|(data, _)| {
            StatementCursor::decode(data).ok().or_else(|| {
                let (data, tag) = data.split_last_chunk()?;
                let block_tag = Some(u64::from_be_bytes(*tag));
                Some(StatementCursor { block_tag, ..StatementCursor::decode(data).ok()? })
            })
        });
    cursor.ok_or_else(|| {
        let detail = "expected the next_cursor of a statement of this ledger";
        Error::for_invalid_field("cursor", text, detail)
    })
}

/// Where the next page of a listing starts.
///
/// A region that is restored from a backup gives the positions of its lost events to new ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ListPosition {
    pub position: Position,
    /// The start of the root of the blocks up to the position's.
    chain_tag: u64,
}

impl ListPosition {
    pub fn new(position: Position, root: &Hash) -> Self {
        Self { position, chain_tag: compute_block_tag(root) }
    }
}

/// The cursors of one listing: a [`ListPosition`], and a checksum of it and of the listing's filters.
pub(crate) struct ListCursors<'a> {
    pub genesis: &'a Genesis,
    pub region: RegionId,
    pub query: &'a ListQuery,
}

impl ListCursors<'_> {
    pub fn encode(&self, ListPosition { position, chain_tag }: ListPosition) -> String {
        let Position { height, index } = position;
        let data = serde_json::to_vec(&(self.region, self.query, height, index, chain_tag));
        let checksum = compute_checksum(self.genesis, &data.expect("a query is serializable"));
        format!("{height:x}-{index:x}-{chain_tag:x}-{:08x}", u32::from_be_bytes(checksum))
    }

    pub fn decode(&self, text: &str) -> Result<ListPosition> {
        let mut numbers = text.split('-').map_while(|part| u64::from_str_radix(part, 16).ok());
        let mut parse_position = || {
            let height = numbers.next().filter(|&height| height > 0)?;
            let position = Position { height, index: numbers.next()? as u32 };
            Some(ListPosition { position, chain_tag: numbers.next()? })
        };
        parse_position().filter(|&position| self.encode(position) == text).ok_or_else(|| {
            let detail =
                "expected the next_cursor of a listing of this region with the same filters";
            Error::for_invalid_field("cursor", text, detail)
        })
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::service::{StatementQuery, StatementSection};
    use zledger_types::{AccountId, Region, SigningKey, Tally};

    use super::*;

    #[test]
    fn statement_cursor_keeps_its_block_tag_and_needs_none() {
        let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
        let region = Region { name: "sg".into(), banks: vec![BankId(1)], replica_keys };
        let genesis = Genesis::with_protocol_version(vec![region], Default::default()).unwrap();
        let account = AccountId::new(RegionId(0), BankId(1), 1).unwrap();
        for block_tag in [None, Some(0), Some(u64::MAX)] {
            let cursor = StatementCursor {
                query: StatementQuery { account, from_ms: None, to_ms: None, direction: None },
                currency: "EUR".parse().unwrap(),
                is_closed: false,
                opening_balance: 0,
                closing_balance: 5,
                last_height: 9,
                section: StatementSection::Entries,
                next_height: 3,
                consumed_count: 1,
                credits: Tally::default(),
                debits: Tally::default(),
                open_holds: Tally::default(),
                block_tag,
            };
            let text = encode_statement_cursor(&genesis, &cursor);
            assert_eq!(decode_statement_cursor(&genesis, &text).ok(), Some(cursor));
        }
    }
}
