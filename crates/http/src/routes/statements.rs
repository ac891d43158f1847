//! Account statements.

use std::sync::Arc;

use axum::{Extension, extract::State, response::Response};
use jiff::Timestamp;
use serde::Deserialize;
use utoipa::IntoParams;
use zledger_api::{self as api, CsvEncoder, StatementEncoder, StatementFormat};
use zledger_iso20022::Camt053Encoder;
use zledger_types::{
    AccountId, Direction, StatementCursor, StatementPage, StatementQuery, StatementSection,
};

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    activity::{
        NdjsonEncoder, PageSource, STREAM_PAGE_ITEMS, decode_statement_cursor, stream_pages,
        validate_limit,
    },
    decode::{PathParameter, Query},
    error::{Error, Result},
    service::Service,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct StatementParameters {
    /// The inclusive start of the period. Defaults to the start of the ledger.
    from: Option<Timestamp>,
    /// The exclusive end of the period. Defaults to now.
    to: Option<Timestamp>,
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
    let account = service.validate(principal, |it| it.parse_local_account("id", &id)).await?;
    let query = parameters.to_query(account)?;
    let encoder: Option<Box<dyn StatementEncoder>> = match parameters.format {
        StatementFormat::Json => None,
        StatementFormat::Ndjson => Some(Box::new(NdjsonEncoder)),
        StatementFormat::Camt053 => Some(Box::new(Camt053Encoder::new(Timestamp::now()))),
        StatementFormat::Csv => Some(Box::new(CsvEncoder::default())),
    };
    let limit = validate_limit(parameters.limit, encoder.is_none())?;
    let cursor = match parameters.cursor.as_deref().filter(|text| !text.is_empty()) {
        None => service.page_queue.run_read(service.backend.open_statement(query)).await?,
        Some(text) if encoder.is_none() => resume_statement(&service, text, query)?,
        Some(text) => {
            return Err(Error::for_invalid_field("cursor", text, "only format=json has pages"));
        }
    };
    if let Some(encoder) = encoder {
        return stream_statement(service, cursor, encoder).await;
    }
    let page = read_page(&service, cursor, limit).await?;
    let item_count = StatementReader::<B>::count_items(&page);
    service.render_reply(item_count, |renderer| Ok(renderer.render_statement_page(page))).await
}

impl StatementParameters {
    fn to_query(&self, account: AccountId) -> Result<StatementQuery> {
        if let Some((from, to)) = self.from.zip(self.to).filter(|(from, to)| from > to) {
            return Err(Error::for_invalid_field("from", from, format!("expected at most {to}")));
        }
        let direction = self.direction.map(|direction| match direction {
            api::Direction::Credit => Direction::Credit,
            api::Direction::Debit => Direction::Debit,
        });
        let [from_ms, to_ms] = [self.from, self.to].map(|time| time.map(round_up_to_ms));
        Ok(StatementQuery { account, from_ms, to_ms, direction })
    }
}

/// Block times are whole milliseconds from 1970 on, so the result selects the same blocks.
fn round_up_to_ms(time: Timestamp) -> u64 {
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

async fn read_page<B: Backend>(
    service: &Service<B>,
    cursor: StatementCursor,
    limit: usize,
) -> Result<StatementPage> {
    Ok(service.page_queue.run_read(service.backend.read_statement(cursor, limit)).await?)
}

async fn stream_statement<B: Backend>(
    service: Arc<Service<B>>,
    cursor: StatementCursor,
    mut encoder: Box<dyn StatementEncoder>,
) -> Result<Response> {
    let (content_type, renderer) = (encoder.get_content_type(), service.renderer.clone());
    let mut is_first = true;
    let encode_page = move |page, output: &mut Vec<u8>| {
        let lines = renderer.render_statement_page(page).into_lines(std::mem::take(&mut is_first));
        lines.for_each(|line| encoder.encode_line(&line, output));
    };
    let reader = StatementReader { service: service.clone(), cursor };
    stream_pages(service, content_type, reader, encode_page).await
}

struct StatementReader<B> {
    service: Arc<Service<B>>,
    cursor: StatementCursor,
}

impl<B: Backend> PageSource for StatementReader<B> {
    type Page = StatementPage;

    async fn read_next_page(&mut self) -> Result<Option<StatementPage>> {
        if self.cursor.section == StatementSection::End {
            return Ok(None);
        }
        let page = read_page(&self.service, self.cursor.clone(), STREAM_PAGE_ITEMS).await?;
        self.cursor = page.cursor.clone();
        Ok(Some(page))
    }

    fn count_items(page: &StatementPage) -> usize {
        page.entries.len() + page.open_holds.len()
    }
}
