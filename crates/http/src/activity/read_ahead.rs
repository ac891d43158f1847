//! Serves JSON pages, and prepares the next ones while the client decodes.
//!
//! A client learns a cursor only from the previous page, so it cannot overlap its requests. The
//! replica therefore keeps a [`Pipeline`] between them. That is only a cache, and changes no reply:
//! a prepared page is used only if another one follows it, and such a page never changes.

use std::{sync::Arc, time::Duration};

use axum::response::Response;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};
use zledger_api::DEFAULT_PAGE_ITEMS;
use zledger_types::BankId;
use zledger_types::service::StatementCursor;

use super::pipeline::{EncodePage, PageSource, Pipeline, run_encoder};
use crate::{Backend, error::Result, render::build_json_reply, service::Service};

/// Further clients get no read-ahead, instead of evicting pages that were not yet used.
const MAX_PIPELINE_COUNT: usize = 8;
/// The time for which a pipeline waits for its client's next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Where a page starts. The caller must be authorized to read that bank or account.
#[derive(PartialEq)]
pub(crate) enum PageStart {
    Feed { bank: BankId, after_sequence: u64 },
    Statement(StatementCursor),
}

/// Everything that determines a page.
#[derive(PartialEq)]
pub(crate) struct PageKey {
    pub start: PageStart,
    pub limit: usize,
}

pub(crate) struct JsonPage {
    pub body: Vec<u8>,
    /// `None` if no page is known to follow.
    pub next_key: Option<PageKey>,
}

struct Prefetch {
    pipeline: Pipeline<JsonPage>,
    _permit: OwnedSemaphorePermit,
}

struct IdlePrefetch {
    /// The key of the pipeline's next page.
    key: PageKey,
    expiry_time: Instant,
    prefetch: Prefetch,
}

/// The pipelines of the clients that are reading pages.
pub(crate) struct ReadAhead {
    idle: Arc<Mutex<Vec<IdlePrefetch>>>,
    permits: Arc<Semaphore>,
}

impl ReadAhead {
    pub fn new() -> Self {
        Self { idle: Arc::default(), permits: Arc::new(Semaphore::new(MAX_PIPELINE_COUNT)) }
    }

    /// Returns the body of the page `key`, if it was prepared and cannot be stale.
    async fn take_page(&self, key: &PageKey) -> Option<Vec<u8>> {
        let mut prefetch =
            self.idle.lock().extract_if(.., |idle| idle.key == *key).next()?.prefetch;
        let JsonPage { body, next_key } = prefetch.pipeline.receive_page().await.ok()??;
        self.store_prefetch(next_key?, prefetch);
        Some(body)
    }

    fn store_prefetch(&self, key: PageKey, prefetch: Prefetch) {
        let (idle, expiry_time) = (self.idle.clone(), Instant::now() + IDLE_TIMEOUT);
        idle.lock().push(IdlePrefetch { key, expiry_time, prefetch });
        tokio::spawn(async move {
            sleep_until(expiry_time).await;
            idle.lock().retain(|prefetch| prefetch.expiry_time > expiry_time);
        });
    }
}

/// Replies with the page `key`, which is the first of `source`. Reading ahead starts only with a
/// request that `has_cursor` and a large limit, because many clients read just one page.
pub(crate) async fn serve_page<B: Backend, Source: PageSource>(
    service: Arc<Service<B>>,
    key: PageKey,
    has_cursor: bool,
    mut source: Source,
    encode_page: impl EncodePage<Source::Page, JsonPage>,
) -> Result<Response> {
    let read_ahead = &service.read_ahead;
    if let Some(body) = read_ahead.take_page(&key).await {
        service.wait_for_revocations().await?;
        return Ok(build_json_reply(body));
    }
    let page = source.read_next_page().await?.expect("a source has a first page");
    let encode_page = Arc::new(encode_page);
    let JsonPage { body, next_key } =
        run_encoder::<_, Source, _>(service.clone(), page, encode_page.clone()).await?;
    if let Some(next_key) = next_key
        && has_cursor
        && key.limit >= DEFAULT_PAGE_ITEMS
        && let Ok(_permit) = read_ahead.permits.clone().try_acquire_owned()
    {
        let pipeline = Pipeline::start(service.clone(), source, encode_page);
        read_ahead.store_prefetch(next_key, Prefetch { pipeline, _permit });
    }
    Ok(build_json_reply(body))
}
