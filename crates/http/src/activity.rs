//! What the routes of feeds and statements share: cursors, rendering, streaming and read-ahead.

mod cursor;
mod pipeline;
mod read_ahead;
mod render;

use zledger_api::{self as api, StatementEncoder, StatementLine};

pub(crate) use self::cursor::{
    FeedCursors, FeedPosition, ListCursors, ListPosition, decode_statement_cursor,
    encode_statement_cursor,
};
pub(crate) use self::pipeline::{PageSource, stream_pages};
pub(crate) use self::read_ahead::{JsonPage, PageKey, PageStart, ReadAhead, serve_page};
use crate::error::{Error, Result};
use crate::fair_queue::FairQueue;
use crate::render::append_json_line;
pub(crate) use render::render_totals;

/// The number of items in each page of a stream: about 2.6 MB.
const STREAM_PAGE_ITEMS: usize = api::MAX_PAGE_ITEMS;
/// An unread stream holds a few pages. So each of a caller's streams beyond this many has pages of
/// half the size of the one before, down to [`MIN_STREAM_PAGE_ITEMS`].
const FULL_SIZE_STREAM_COUNT: usize = 2;
const MIN_STREAM_PAGE_ITEMS: usize = 128;
/// The most pages that are read at once, and the most that are encoded. Each occupies a thread.
const MAX_CONCURRENT_PAGES: usize = 4;
/// Above the size of a typical item in JSON, so that few buffers have to grow.
const ITEM_BYTES: usize = 384;
pub(crate) const NDJSON_CONTENT_TYPE: &str = "application/x-ndjson";

/// Limits the concurrent jobs on pages, whose callers take turns.
pub(crate) struct PageQueue(FairQueue);

impl PageQueue {
    pub fn new() -> Self {
        Self(FairQueue::new(MAX_CONCURRENT_PAGES).without_reserve())
    }

    pub async fn run_in_turn<T>(&self, job: impl Future<Output = T>) -> T {
        let _slot = self.0.acquire_slot().await;
        job.await
    }
}

/// Validates the `limit` parameter, which only the paged format takes. `request_count` is the
/// number of the caller's feed and statement requests in flight, this one included.
pub(crate) fn validate_limit(
    limit: Option<usize>,
    is_paged: bool,
    request_count: usize,
) -> Result<usize> {
    match limit {
        None if is_paged => Ok(api::DEFAULT_PAGE_ITEMS),
        None => {
            let shift = request_count.saturating_sub(FULL_SIZE_STREAM_COUNT) as u32;
            Ok(STREAM_PAGE_ITEMS.unbounded_shr(shift).max(MIN_STREAM_PAGE_ITEMS))
        }
        Some(limit) if !is_paged => {
            Err(Error::for_invalid_field("limit", limit, "only format=json has pages"))
        }
        Some(limit @ 1..=api::MAX_PAGE_ITEMS) => Ok(limit),
        Some(limit) => {
            let detail = format!("expected 1 to {}", api::MAX_PAGE_ITEMS);
            Err(Error::for_invalid_field("limit", limit, detail))
        }
    }
}

/// Returns an empty buffer with the capacity for `item_count` typical items.
pub(crate) fn create_page_buffer(item_count: usize) -> Vec<u8> {
    Vec::with_capacity((item_count + 1) * ITEM_BYTES)
}

/// Renders a statement as one JSON document on each line.
pub(crate) struct NdjsonEncoder;

impl StatementEncoder for NdjsonEncoder {
    fn get_content_type(&self) -> &'static str {
        NDJSON_CONTENT_TYPE
    }

    fn encode_line(&mut self, line: &StatementLine, output: &mut Vec<u8>) {
        append_json_line(line, output);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_64_streams_of_one_caller_are_as_large_as_those_of_4() {
        let get_size = |request_count| validate_limit(None, false, request_count).unwrap();
        assert_eq!(get_size(1), api::MAX_PAGE_ITEMS);
        assert!((1..=64).map(get_size).sum::<usize>() <= 4 * api::MAX_PAGE_ITEMS);
        assert_eq!(get_size(128), MIN_STREAM_PAGE_ITEMS);
    }
}
