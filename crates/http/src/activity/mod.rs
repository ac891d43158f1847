//! What the routes of feeds and statements share: cursors, rendering and streaming.

mod cursor;
mod render;
mod stream;

use serde::Serialize;
use tokio::sync::Semaphore;
use zledger_api::{self as api, StatementEncoder, StatementLine};

pub(crate) use self::cursor::{
    FeedCursors, FeedPosition, decode_statement_cursor, encode_statement_cursor,
};
pub(crate) use self::stream::{PageSource, stream_pages};
use crate::error::{Error, Result};

/// The number of items in each page of a stream: about 2.6 MB.
pub(crate) const STREAM_PAGE_ITEMS: usize = api::MAX_PAGE_ITEMS;
/// The most pages that are read at once, each of which occupies a thread.
const MAX_CONCURRENT_PAGES: usize = 4;
pub(crate) const NDJSON_CONTENT_TYPE: &str = "application/x-ndjson";

/// Lets reads of pages take turns, in the order of their arrival.
pub(crate) struct PageQueue(Semaphore);

impl PageQueue {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_CONCURRENT_PAGES))
    }

    pub async fn run_read<T>(&self, read: impl Future<Output = T>) -> T {
        let _permit = self.0.acquire().await.expect("never closed");
        read.await
    }
}

/// Validates the `limit` parameter, which only the paged format takes.
pub(crate) fn validate_limit(limit: Option<usize>, is_paged: bool) -> Result<usize> {
    match limit {
        None if is_paged => Ok(api::DEFAULT_PAGE_ITEMS),
        None => Ok(STREAM_PAGE_ITEMS),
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

pub(crate) fn append_json_line(document: &impl Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(&mut *output, document).expect("reply documents are serializable");
    output.push(b'\n');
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
