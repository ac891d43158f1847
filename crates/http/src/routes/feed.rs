//! A bank's event feed.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use axum::{Extension, extract::State, response::Response};
use futures_util::future::OptionFuture;
use serde::Deserialize;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};
use utoipa::IntoParams;
use zledger_api::{self as api, FeedFormat, ProblemCode};
use zledger_types::{AccountEntry, BankId, FeedPage, Principal, ServiceError};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    activity::{
        FeedCursors, FeedPosition, NDJSON_CONTENT_TYPE, PageSource, STREAM_PAGE_ITEMS,
        append_json_line, stream_pages, validate_limit,
    },
    decode::Query,
    error::{Error, Result},
    service::Service,
};

/// How often a following stream looks for new events.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A following stream ends after this time, which bounds the life of an abandoned one.
const FOLLOW_DURATION: Duration = Duration::from_secs(60);
/// The pages that a stream reads in parallel while it is behind. Most of a block's events belong to
/// other banks, so reading a page takes longer than encoding it.
const PARALLEL_PAGE_COUNT: usize = 3;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct FeedQuery {
    /// The `cursor` of the last event that was processed. Absent or empty for the start.
    cursor: Option<String>,
    /// The bank. Defaults to the caller, and is required of the auditor and the operator.
    #[param(minimum = 1, maximum = 16383)]
    bank: Option<u16>,
    /// The most events in a page, by default 1,000. Only for `format=json`.
    #[param(minimum = 1, maximum = 8192)]
    limit: Option<usize>,
    /// One page, or a stream up to the latest event.
    #[serde(default)]
    format: FeedFormat,
    /// Whether the stream also waits for new events, for one minute. Only for `format=ndjson`.
    #[serde(default)]
    follow: bool,
}

/// Reads, in order and without gaps, what happened to a bank's accounts in this region.
#[utoipa::path(
    get, path = "/v1/events", params(FeedQuery),
    responses((status = OK, description = "The events after the cursor", content(
        (api::FeedPage = "application/json"), (String = "application/x-ndjson")
    )))
)]
pub(crate) async fn get_events<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    Query(query): Query<FeedQuery>,
) -> Result<Response> {
    check_role(principal, Operation::ReadActivity)?;
    let bank = service.validate(principal, |it| it.resolve_sender(query.bank)).await?;
    if matches!(principal, Principal::Bank(own) if own != bank) {
        let detail = format!("a bank may read only its own feed; the credential is {principal}");
        return Err(Error::for_field(ProblemCode::Forbidden, "bank", bank, detail));
    }
    let is_paged = query.format == FeedFormat::Json;
    if is_paged && query.follow {
        return Err(Error::for_invalid_field("follow", true, "only format=ndjson can follow"));
    }
    let cursors = FeedCursors::new(&service.renderer.genesis, service.region, bank);
    let start = cursors.decode(query.cursor.as_deref().unwrap_or_default())?;
    let limit = validate_limit(query.limit, is_paged)?;
    check_position(&*service.backend, start).await?;
    let mut sequence = start.sequence;
    if is_paged {
        let FeedPage { entries, has_more } =
            read_page(service.clone(), bank, sequence, limit).await?;
        return (service.render_reply(entries.len(), move |renderer| {
            let end_sequence = sequence + entries.len() as u64;
            let end = entries.last().map_or(start, |entry| FeedPosition::new(entry, end_sequence));
            let next_cursor = cursors.encode(end);
            let events = renderer.render_events(entries, sequence, &cursors).collect();
            Ok(api::FeedPage { events, next_cursor, has_more })
        }))
        .await;
    }
    let reader = FeedReader {
        service: service.clone(),
        bank,
        sequence,
        has_more: true,
        end_time: Instant::now() + if query.follow { FOLLOW_DURATION } else { Duration::ZERO },
        started_reads: VecDeque::new(),
    };
    let renderer = service.renderer.clone();
    let encode_page = move |entries, output: &mut Vec<u8>| {
        for event in renderer.render_events(entries, sequence, &cursors) {
            append_json_line(&event, output);
            sequence = event.sequence;
        }
    };
    stream_pages(service, NDJSON_CONTENT_TYPE, reader, encode_page).await
}

/// Fails unless the chain has the block of `position`.
async fn check_position(backend: &impl Backend, position: FeedPosition) -> Result<()> {
    let FeedPosition { height, time_ms, sequence } = position;
    if sequence == 0 {
        return Ok(());
    }
    let proofs = match backend.prove_headers(vec![height], height).await {
        Err(ServiceError::NotFound(_)) => Vec::new(),
        result => result?,
    };
    if proofs.iter().any(|proof| proof.header.time_ms == time_ms) {
        return Ok(());
    }
    let detail = format!(
        "the region's chain lacks the block of event {sequence}, at height {height}, as after a \
         restore from a backup; read the feed from its start, and compare it with your books"
    );
    Err(Error::new(ProblemCode::NotFound, detail))
}

async fn read_page<B: Backend>(
    service: Arc<Service<B>>,
    bank: BankId,
    after_sequence: u64,
    limit: usize,
) -> Result<FeedPage> {
    Ok(service.page_queue.run_read(service.backend.read_feed(bank, after_sequence, limit)).await?)
}

struct FeedReader<B> {
    service: Arc<Service<B>>,
    bank: BankId,
    /// The sequence number of the last event that was read.
    sequence: u64,
    has_more: bool,
    /// Until then, a stream that has every event waits for more.
    end_time: Instant,
    /// The reads of the pages after `sequence`, on the assumption that each of them is full.
    started_reads: VecDeque<JoinHandle<Result<FeedPage>>>,
}

impl<B: Backend> FeedReader<B> {
    async fn read_entries(&mut self) -> Result<Vec<AccountEntry>> {
        // A read can have started before the feed reached its cursor, so a failure is not final.
        let FeedPage { entries, has_more } =
            match OptionFuture::from(self.started_reads.pop_front()).await {
                Some(Ok(Ok(page))) => page,
                _ => self.read_page(0).await?,
            };
        (self.sequence, self.has_more) = (self.sequence + entries.len() as u64, has_more);
        if has_more && entries.len() == STREAM_PAGE_ITEMS {
            for page_offset in self.started_reads.len()..PARALLEL_PAGE_COUNT {
                self.started_reads.push_back(tokio::spawn(self.read_page(page_offset)));
            }
        } else {
            self.started_reads.drain(..).for_each(|read| read.abort());
        }
        Ok(entries)
    }

    fn read_page(&self, page_offset: usize) -> impl Future<Output = Result<FeedPage>> + use<B> {
        let after_sequence = self.sequence + (page_offset * STREAM_PAGE_ITEMS) as u64;
        read_page(self.service.clone(), self.bank, after_sequence, STREAM_PAGE_ITEMS)
    }
}

impl<B: Backend> PageSource for FeedReader<B> {
    type Page = Vec<AccountEntry>;

    /// The first page may be empty, so that the reply starts at once.
    async fn read_next_page(&mut self) -> Result<Option<Self::Page>> {
        if self.has_more {
            return self.read_entries().await.map(Some);
        }
        while Instant::now() < self.end_time {
            sleep(POLL_INTERVAL).await;
            let entries = self.read_entries().await?;
            if !entries.is_empty() {
                return Ok(Some(entries));
            }
        }
        Ok(None)
    }

    fn count_items(page: &Self::Page) -> usize {
        page.len()
    }
}
