//! Feeds and statements. They are read in pages, so a failover loses and repeats nothing.

use std::fmt::Display;

use jiff::Timestamp;
use zledger_api::{AccountId, Direction, FeedPage, StatementPage};

use crate::replies::{accept_reply, check_feed_page, check_statement_page};
use crate::{Client, Error, operations::format_account_path};

/// Selects a page of a feed. The default is the start of the caller's own feed.
#[derive(Clone, Debug, Default)]
pub struct FeedQuery {
    /// The `cursor` of the last processed event, or the `next_cursor` of the last processed page.
    pub cursor: Option<String>,
    /// The bank, which the auditor and the operator must name.
    pub bank: Option<u16>,
    /// The most events in the page, from 1 to 8,192.
    pub limit: Option<usize>,
}

/// Selects a page of a statement. The default is the first page of the account's whole history.
#[derive(Clone, Debug, Default)]
pub struct StatementQuery {
    /// The inclusive start of the period.
    pub from: Option<Timestamp>,
    /// The exclusive end of the period.
    pub to: Option<Timestamp>,
    /// Lists only the entries in this direction.
    pub direction: Option<Direction>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The most entries and open holds in the page, from 1 to 8,192.
    pub limit: Option<usize>,
}

impl FeedQuery {
    pub(crate) fn format_path(&self) -> String {
        let parameters = format_query([
            ("cursor", format_value(&self.cursor)),
            ("bank", format_value(&self.bank)),
            ("limit", format_value(&self.limit)),
        ]);
        format!("/v1/events?{parameters}")
    }
}

impl StatementQuery {
    pub(crate) fn format_path(&self, id: &AccountId) -> Result<String, Error> {
        let parameters = format_query([
            ("from", format_value(&self.from)),
            ("to", format_value(&self.to)),
            ("direction", format_value(&self.direction)),
            ("cursor", format_value(&self.cursor)),
            ("limit", format_value(&self.limit)),
        ]);
        Ok(format!("{}/statement?{parameters}", format_account_path(id)?))
    }
}

/// What happened to a bank's accounts. A [`Pager`](crate::Pager) reads many pages faster.
impl Client {
    /// Reads the next events of a bank's accounts in `region`.
    pub async fn get_events(&self, region: &str, query: &FeedQuery) -> Result<FeedPage, Error> {
        let page = self.send_large_read(region, query.format_path()).await?;
        accept_reply(page, |page| check_feed_page(page, self.get_answering_region(region), query))
    }

    /// Reads one page of a statement from the account's region.
    pub async fn get_account_statement(
        &self,
        id: &AccountId,
        query: &StatementQuery,
    ) -> Result<StatementPage, Error> {
        let page = self.send_large_read(id.get_region(), query.format_path(id)?).await?;
        accept_reply(page, |page| check_statement_page(page, id, query))
    }
}

pub(crate) fn format_value(value: &Option<impl Display>) -> Option<String> {
    value.as_ref().map(ToString::to_string)
}

pub(crate) fn format_query<const N: usize>(parameters: [(&str, Option<String>); N]) -> String {
    let pairs = parameters.into_iter().filter_map(|(name, value)| Some((name, value?)));
    form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish()
}
