//! Account statements.

use std::{sync::Arc, time::Duration};

use axum::{Extension, extract::State, response::Response};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api::{self as api, CsvEncoder, StatementEncoder, StatementFormat, StatementLine};
use zledger_iso20022::{
    BusinessCalendar, Camt053Encoder, MAX_SUMMARIZED_ITEM_COUNT, get_day_bounds, parse_time_zone,
    select_bics,
};
use zledger_types::service::{
    Direction, ServiceError, StatementCursor, StatementPage, StatementQuery, StatementSection,
};
use zledger_types::{AccountId, Position};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    activity::{
        JsonPage, NdjsonEncoder, PageKey, PageSource, PageStart, create_page_buffer,
        decode_statement_cursor, render_totals, serve_page, stream_pages, validate_limit,
    },
    decode::{PathParameter, Query},
    error::{Error, Result},
    guard::attach_permit,
    render::{Renderer, append_json_line, convert_time},
    service::Service,
};

/// An idle region has a block every second.
const INTERIM_TIMEOUT: Duration = Duration::from_secs(3);
const INTERIM_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The argument is the position of the last entry of the earlier pages.
type CreateEncoder = Arc<dyn Fn(Option<Position>) -> Box<dyn StatementEncoder> + Send + Sync>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct StatementParameters {
    /// The inclusive start of the period. Defaults to the start of the ledger.
    from: Option<Timestamp>,
    /// The exclusive end of the period. Defaults to now.
    to: Option<Timestamp>,
    /// One business day in `time_zone`, in place of `from` and `to`.
    #[param(value_type = Option<String>, format = Date)]
    date: Option<Date>,
    /// The IANA time zone of `date`, by default UTC. With either, a camt.053 has business dates in
    /// place of times, its totals before its entries, and the counterparties' BICs.
    #[param(example = "Asia/Singapore")]
    time_zone: Option<String>,
    /// Lists only the entries in this direction. Open holds count as debits.
    direction: Option<api::Direction>,
    /// One page, or a stream of the whole statement.
    #[serde(default)]
    format: StatementFormat,
    /// The most entries and open holds in a page, by default 1,000. Only for `format=json`.
    #[param(minimum = 1, maximum = 8192)]
    limit: Option<usize>,
    /// The `next_cursor` of the previous page, which keeps `from`, `to` and `direction`. Only for
    /// `format=json`.
    cursor: Option<String>,
}

/// Reads the balances, entries and open holds of an account of this region for a period.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/statement",
    params(("id" = api::AccountId, Path), StatementParameters),
    responses((status = OK, description = "The statement", content(
        (api::StatementPage = "application/json"),
        (String = "application/x-ndjson"),
        (String = "application/xml"),
        (String = "text/csv"),
    )))
)]
pub(crate) async fn get_account_statement<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    PathParameter(id): PathParameter,
    Query(parameters): Query<StatementParameters>,
) -> Result<Response> {
    check_role(principal, Operation::ReadActivity)?;
    let account =
        service.validate(principal, |service| service.parse_local_account("id", &id)).await?;
    let time_zone = parameters.parse_time_zone()?;
    let query = parameters.to_query(account, &time_zone)?;
    let is_camt053 = parameters.format == StatementFormat::Camt053;
    let is_paged = parameters.format == StatementFormat::Json;
    let request_count = service.pools.count_activity_requests(principal);
    let limit = validate_limit(parameters.limit, is_paged, request_count)?;
    let permit = service.pools.reserve_pages(principal, limit, is_paged)?;
    let cursor_text = parameters.cursor.as_deref().filter(|text| !text.is_empty());
    let cursor = match cursor_text {
        None if is_camt053 => open_dated_statement(&service, query).await?,
        None => service.read_queue.run_in_turn(service.backend.open_statement(query)).await?,
        Some(text) if is_paged => resume_statement(&service, text, query)?,
        Some(text) => {
            return Err(Error::for_invalid_field("cursor", text, "only format=json has pages"));
        }
    };
    let end = convert_time(cursor.query.to_ms.unwrap_or_default());
    let key = PageKey { start: PageStart::Statement(cursor.clone()), limit };
    let reader = StatementReader {
        service: service.clone(),
        cursor,
        limit,
        is_first: true,
        last_position: None,
    };
    let renderer = service.renderer.clone();
    let create_encoder: CreateEncoder = match parameters.format {
        StatementFormat::Ndjson => Arc::new(|_| Box::new(NdjsonEncoder)),
        StatementFormat::Csv => Arc::new(|_| Box::new(CsvEncoder::default())),
        StatementFormat::Camt053 => {
            let calendar = match parameters.date.is_some() || parameters.time_zone.is_some() {
                true => Some(Arc::new(reader.read_calendar(time_zone).await?)),
                false => None,
            };
            Arc::new(move |position| {
                let encoder = Camt053Encoder::new(end).with_calendar(calendar.clone());
                Box::new(encoder.with_previous_position(position))
            })
        }
        StatementFormat::Json => {
            let encode_page = move |(page, _, _)| encode_document(&renderer, page, limit);
            let response =
                serve_page(service, key, cursor_text.is_some(), reader, encode_page).await?;
            return Ok(attach_permit(response, permit).await);
        }
    };
    let content_type = create_encoder(None).get_content_type();
    let encode_page = move |(page, is_first, previous_position)| {
        encode_lines(&renderer, &mut *create_encoder(previous_position), page, is_first, is_camt053)
    };
    let response = stream_pages(service, content_type, reader, encode_page).await?;
    Ok(attach_permit(response, permit).await)
}

fn get_ledger_time_ms<B: Backend>(service: &Service<B>) -> u64 {
    let clock = service.backend.get_status().clock;
    clock.unix_ms + clock.ledger_lead_ms
}

/// Opens a statement that states its end. An unfinished period ends at the current ledger time, once
/// a later block shows that no further entry can be booked before it.
async fn open_dated_statement<B: Backend>(
    service: &Service<B>,
    query: StatementQuery,
) -> Result<StatementCursor> {
    let open = |query| service.read_queue.run_in_turn(service.backend.open_statement(query));
    let current = open(query).await?;
    if current.is_closed {
        return Ok(current);
    }
    let create_query = || {
        let now_ms = get_ledger_time_ms(service) + 1;
        if let Some(from_ms) = query.from_ms.filter(|&from_ms| from_ms > now_ms) {
            let detail = format!(
                "the period begins after the ledger's time {}, so a camt.053 has no opening \
                 balance yet",
                convert_time(now_ms)
            );
            return Err(Error::for_invalid_field("from", convert_time(from_ms), detail));
        }
        Ok(StatementQuery { to_ms: Some(now_ms.min(query.to_ms.unwrap_or(u64::MAX))), ..query })
    };
    let (start, mut interim) = (tokio::time::Instant::now(), create_query()?);
    loop {
        let cursor = open(interim).await?;
        if cursor.last_height < current.last_height {
            // The leader's clock is ahead of this replica's estimate.
            interim = create_query()?;
        } else if cursor.is_closed {
            return Ok(StatementCursor { is_closed: false, ..cursor });
        }
        if start.elapsed() > INTERIM_TIMEOUT {
            let cause = "ledger time is paused, so an interim camt.053 has no exact end; give an \
                         earlier to, or use another format";
            return Err(ServiceError::Unavailable(cause.to_owned()).into());
        }
        tokio::time::sleep(INTERIM_POLL_INTERVAL).await;
    }
}

impl StatementParameters {
    fn parse_time_zone(&self) -> Result<TimeZone> {
        self.time_zone.as_ref().map_or(Ok(TimeZone::UTC), |name| {
            parse_time_zone(name)
                .map_err(|error| Error::for_invalid_field("time_zone", name, error))
        })
    }

    fn to_query(&self, account: AccountId, time_zone: &TimeZone) -> Result<StatementQuery> {
        check_period(self.from, self.to)?;
        let period = match (self.date, self.from.or(self.to)) {
            (None, _) => [self.from, self.to],
            (Some(date), None) => get_day_bounds(date, time_zone)
                .map_err(|error| Error::for_invalid_field("date", date, error))?
                .map(Some),
            (Some(date), Some(_)) => {
                return Err(Error::for_invalid_field("date", date, "it excludes from and to"));
            }
        };
        let direction = self.direction.map(|direction| match direction {
            api::Direction::Credit => Direction::Credit,
            api::Direction::Debit => Direction::Debit,
        });
        let [from_ms, to_ms] = period.map(|time| time.map(round_up_to_ms));
        Ok(StatementQuery { account, from_ms, to_ms, direction })
    }
}

pub(super) fn check_period(from: Option<Timestamp>, to: Option<Timestamp>) -> Result<()> {
    match from.zip(to).filter(|(from, to)| from > to) {
        Some((from, to)) => {
            Err(Error::for_invalid_field("from", from, format!("expected at most {to}")))
        }
        None => Ok(()),
    }
}

/// Block times are whole milliseconds from 1970 on, so the result selects the same blocks.
pub(super) fn round_up_to_ms(time: Timestamp) -> u64 {
    u128::try_from(time.as_nanosecond()).map_or(0, |time_ns| time_ns.div_ceil(1_000_000) as u64)
}

/// Decodes a cursor, and checks that it agrees with every parameter that was given.
fn resume_statement<B>(
    service: &Service<B>,
    text: &str,
    given: StatementQuery,
) -> Result<StatementCursor> {
    let cursor = decode_statement_cursor(&service.renderer.genesis, text)?;
    let completed = StatementQuery {
        account: given.account,
        from_ms: given.from_ms.or(cursor.query.from_ms),
        to_ms: given.to_ms.or(cursor.query.to_ms),
        direction: given.direction.or(cursor.query.direction),
    };
    if completed != cursor.query {
        let detail =
            "the cursor belongs to a statement with another account, from, to or direction";
        return Err(Error::for_invalid_field("cursor", text, detail));
    }
    Ok(cursor)
}

fn count_items(page: &StatementPage) -> usize {
    page.entries.len() + page.open_holds.len()
}

fn encode_document(renderer: &Renderer, page: StatementPage, limit: usize) -> JsonPage {
    let next_key = (page.cursor.section != StatementSection::End)
        .then(|| PageKey { start: PageStart::Statement(page.cursor.clone()), limit });
    let mut body = create_page_buffer(count_items(&page));
    append_json_line(&renderer.render_statement_page(page, false), &mut body);
    JsonPage { body, next_key }
}

/// Every page has its own `encoder`, which needs the summary even if an earlier page has sent it.
fn encode_lines(
    renderer: &Renderer,
    encoder: &mut dyn StatementEncoder,
    page: StatementPage,
    is_first: bool,
    parses_summaries: bool,
) -> Vec<u8> {
    let mut output = create_page_buffer(count_items(&page));
    for line in renderer.render_statement_page(page, parses_summaries).into_lines(true) {
        encoder.encode_line(&line, &mut output);
        if !is_first && matches!(line, StatementLine::Summary(_)) {
            output.clear();
        }
    }
    output
}

struct StatementReader<B> {
    service: Arc<Service<B>>,
    cursor: StatementCursor,
    limit: usize,
    is_first: bool,
    /// The position of the last entry that was read.
    last_position: Option<Position>,
}

impl<B: Backend> StatementReader<B> {
    async fn read_calendar(&self, time_zone: TimeZone) -> Result<BusinessCalendar> {
        let Service { backend, renderer, .. } = &*self.service;
        // Opening the statement was a linearizable read, so these settings are current.
        let directory = backend.get_administration().get_directory(&renderer.genesis);
        let bics =
            select_bics(directory.list_identifiers().map(|(id, bank)| (bank.0, id.to_string())));
        Ok(BusinessCalendar { time_zone, bics, totals: self.read_totals().await? })
    }

    /// Reads ahead to the end of the statement, unless it is too long to summarize.
    async fn read_totals(&self) -> Result<Option<api::StatementTotals>> {
        let mut reader =
            Self { service: self.service.clone(), cursor: self.cursor.clone(), ..*self };
        let mut item_count = 0;
        while let Some((page, ..)) = reader.read_next_page().await? {
            item_count += count_items(&page);
            if item_count > MAX_SUMMARIZED_ITEM_COUNT {
                return Ok(None);
            }
        }
        Ok(render_totals(&reader.cursor))
    }
}

impl<B: Backend> PageSource for StatementReader<B> {
    /// A page, whether it is the reader's first, and the position of the entry before it.
    type Page = (StatementPage, bool, Option<Position>);

    async fn read_next_page(&mut self) -> Result<Option<Self::Page>> {
        if !self.is_first && self.cursor.section == StatementSection::End {
            return Ok(None);
        }
        let read = self.service.backend.read_statement(self.cursor.clone(), self.limit);
        let page = self.service.read_queue.run_in_turn(read).await?;
        self.cursor = page.cursor.clone();
        let previous_position = self.last_position;
        self.last_position = page.entries.last().map(|it| it.entry.position).or(previous_position);
        Ok(Some((page, std::mem::take(&mut self.is_first), previous_position)))
    }

    fn count_items((page, ..): &Self::Page) -> usize {
        count_items(page)
    }
}
