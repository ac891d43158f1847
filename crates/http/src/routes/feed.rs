//! A bank's event feed.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use axum::{Extension, extract::State, response::Response};
use futures_util::future::OptionFuture;
use serde::Deserialize;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};
use utoipa::IntoParams;
use zledger_api::{self as api, FeedFormat, ProblemCode};
use zledger_types::service::{AccountEntry, FeedPage, ServiceError};
use zledger_types::{BankId, Hash, Principal, ProtocolVersion};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    activity::{
        FeedCursors, FeedPosition, JsonPage, NDJSON_CONTENT_TYPE, PageKey, PageSource, PageStart,
        create_page_buffer, serve_page, stream_pages, validate_limit,
    },
    decode::Query,
    error::{Error, Result},
    fair_queue::spawn_as_caller,
    guard::attach_permit,
    render::{Renderer, append_json_line},
    service::Service,
};

/// How often a following stream looks for new events.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A following stream ends after this time, which bounds the life of an abandoned one.
const FOLLOW_DURATION: Duration = Duration::from_secs(60);
/// The pages that are read in parallel for a client that is behind. Most of a block's events belong to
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
    /// The seconds without an event after which the stream sends an empty line. By default it sends
    /// none. Only for `follow=true`.
    #[param(minimum = 1, maximum = 59)]
    heartbeat: Option<u8>,
}

impl FeedQuery {
    fn get_heartbeat_interval(&self) -> Result<Option<Duration>> {
        let Some(seconds) = self.heartbeat else { return Ok(None) };
        let detail = match seconds {
            1..=59 if self.follow => return Ok(Some(Duration::from_secs(seconds.into()))),
            1..=59 => "only follow=true has a heartbeat",
            _ => "expected 1 to 59 seconds",
        };
        Err(Error::for_invalid_field("heartbeat", seconds, detail))
    }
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
    let bank = service.validate(principal, |service| service.resolve_sender(query.bank)).await?;
    if matches!(principal, Principal::Bank(own) if own != bank) {
        let detail = format!("a bank may read only its own feed; the credential is {principal}");
        return Err(Error::for_field(ProblemCode::Forbidden, "bank", bank, detail));
    }
    let is_paged = query.format == FeedFormat::Json;
    if is_paged && query.follow {
        return Err(Error::for_invalid_field("follow", true, "only format=ndjson can follow"));
    }
    let heartbeat_interval = query.get_heartbeat_interval()?;
    let cursors = FeedCursors::new(&service.renderer.genesis, service.region, bank);
    let start = cursors.decode(query.cursor.as_deref().unwrap_or_default())?;
    let request_count = service.pools.count_activity_requests(principal);
    let limit = validate_limit(query.limit, is_paged, request_count)?;
    let permit = service.pools.reserve_pages(principal, limit, is_paged)?;
    let block_hash = check_position(&service, bank, start).await?;
    let reader = FeedReader {
        service: service.clone(),
        bank,
        limit,
        position: start,
        block_hash,
        has_more: true,
        is_behind: false,
        end_time: Instant::now() + if query.follow { FOLLOW_DURATION } else { Duration::ZERO },
        heartbeat_interval,
        started_reads: VecDeque::new(),
    };
    let encoder = FeedEncoder { renderer: service.renderer.clone(), cursors };
    if !is_paged {
        let encode_page = move |page| encoder.encode_lines(page);
        let response = stream_pages(service, NDJSON_CONTENT_TYPE, reader, encode_page).await?;
        return Ok(attach_permit(response, permit).await);
    }
    let build_key =
        move |after_sequence| PageKey { start: PageStart::Feed { bank, after_sequence }, limit };
    let encode_page = move |page: EventPage| {
        let next_key = page.has_more.then(|| build_key(page.end.sequence));
        JsonPage { body: encoder.encode_document(page), next_key }
    };
    let key = build_key(start.sequence);
    let response = serve_page(service, key, start.sequence > 0, reader, encode_page).await?;
    Ok(attach_permit(response, permit).await)
}

/// Fails unless the feed of `bank` has an event at `position`. Returns the hash of its block.
async fn check_position<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    position: FeedPosition,
) -> Result<Option<Hash>> {
    let FeedPosition { height, sequence, .. } = position;
    if sequence == 0 {
        return Ok(None);
    }
    let read = service.backend.read_feed(bank, sequence - 1, 1);
    let page = match service.read_queue.run_in_turn(read).await {
        Err(ServiceError::NotFound(_)) => FeedPage::default(),
        result => result?,
    };
    if position.matches_first_event(&page) {
        return Ok(page.block_hashes.get(&height).copied());
    }
    let detail = format!(
        "the region's chain lacks the block of event {sequence}, at height {height}, as after a \
         restore from a backup, or the cursor is damaged; read the feed from its start, and \
         compare it with your books"
    );
    Err(Error::new(ProblemCode::NotFound, detail))
}

/// The entries after `after_sequence`, up to `end`.
struct EventPage {
    entries: Vec<AccountEntry>,
    /// Empty while a replica may be unable to read a cursor that has a hash.
    block_hashes: BTreeMap<u64, Hash>,
    after_sequence: u64,
    end: FeedPosition,
    has_more: bool,
    /// Whether a stream sends an empty line for this page, which then has no entries.
    is_heartbeat: bool,
}

struct FeedEncoder {
    renderer: Renderer,
    cursors: FeedCursors,
}

impl FeedEncoder {
    fn encode_lines(&self, page: EventPage) -> Vec<u8> {
        if page.is_heartbeat {
            return b"\n".into();
        }
        let mut output = create_page_buffer(page.entries.len());
        let cursors = self.cursors.with_block_hashes(page.block_hashes);
        let events = self.renderer.render_events(page.entries, page.after_sequence, &cursors);
        events.for_each(|event| append_json_line(&event, &mut output));
        output
    }

    fn encode_document(&self, page: EventPage) -> Vec<u8> {
        let EventPage { entries, block_hashes, after_sequence, end, has_more, .. } = page;
        let cursors = self.cursors.with_block_hashes(block_hashes);
        let mut output = create_page_buffer(entries.len());
        let events = self.renderer.render_events(entries, after_sequence, &cursors).collect();
        let next_cursor = cursors.encode(end);
        append_json_line(&api::FeedPage { events, next_cursor, has_more }, &mut output);
        output
    }
}

struct FeedReader<B> {
    service: Arc<Service<B>>,
    bank: BankId,
    limit: usize,
    /// The last event that was read.
    position: FeedPosition,
    /// The hash of its block, which the cursor of an empty page needs.
    block_hash: Option<Hash>,
    has_more: bool,
    /// Whether the last page was full and had a successor.
    is_behind: bool,
    /// Until then, a stream that has every event waits for more.
    end_time: Instant,
    heartbeat_interval: Option<Duration>,
    /// The reads of the pages after `position`, on the assumption that each of them is full.
    started_reads: VecDeque<JoinHandle<Result<FeedPage>>>,
}

impl<B: Backend> FeedReader<B> {
    async fn read_events(&mut self) -> Result<EventPage> {
        if self.is_behind {
            for page_offset in self.started_reads.len()..PARALLEL_PAGE_COUNT {
                self.started_reads.push_back(spawn_as_caller(self.read_page(page_offset)));
            }
        } else {
            self.started_reads.drain(..).for_each(|read| read.abort());
        }
        // A read can have started before the feed reached its cursor, so a failure is not final.
        let FeedPage { entries, mut block_hashes, has_more } =
            match OptionFuture::from(self.started_reads.pop_front()).await {
                Some(Ok(Ok(page))) => page,
                _ => self.read_page(0).await?,
            };
        let after_sequence = self.position.sequence;
        if let Some(entry) = entries.last() {
            self.position = FeedPosition::new(entry, after_sequence + entries.len() as u64);
            self.block_hash = block_hashes.get(&self.position.height).copied();
        }
        block_hashes.extend(self.block_hash.map(|hash| (self.position.height, hash)));
        (self.has_more, self.is_behind) = (has_more, has_more && entries.len() == self.limit);
        if self.service.backend.get_administration().protocol_version < ProtocolVersion::V3 {
            block_hashes.clear();
        }
        Ok(EventPage {
            entries,
            block_hashes,
            after_sequence,
            end: self.position,
            has_more,
            is_heartbeat: false,
        })
    }

    fn read_page(&self, page_offset: usize) -> impl Future<Output = Result<FeedPage>> + use<B> {
        let (service, bank, limit) = (self.service.clone(), self.bank, self.limit);
        let after_sequence = self.position.sequence + (page_offset * limit) as u64;
        async move {
            let read = service.backend.read_feed(bank, after_sequence, limit);
            Ok(service.read_queue.run_in_turn(read).await?)
        }
    }
}

impl<B: Backend> PageSource for FeedReader<B> {
    type Page = EventPage;

    /// The first page may be empty, so that the reply starts at once.
    async fn read_next_page(&mut self) -> Result<Option<EventPage>> {
        if self.has_more {
            return self.read_events().await.map(Some);
        }
        let idle_start = Instant::now();
        while Instant::now() < self.end_time {
            sleep(POLL_INTERVAL).await;
            let page = self.read_events().await?;
            if !page.entries.is_empty() {
                return Ok(Some(page));
            }
            if self.heartbeat_interval.is_some_and(|interval| idle_start.elapsed() >= interval) {
                return Ok(Some(EventPage { is_heartbeat: true, ..page }));
            }
        }
        Ok(None)
    }

    fn count_items(page: &EventPage) -> usize {
        page.entries.len()
    }
}
