//! Downloads and decodes the next page of a feed or a statement while the current one is decoded.
//!
//! The cursor is at the end of a page, where it can be read without decoding the items. That is
//! only a prediction: a download is used if the caller then asks for exactly its path.

use serde::{Deserialize, de::DeserializeOwned};
use tokio::task::{JoinHandle, spawn_blocking};
use zledger_api::{AccountId, FeedPage, StatementPage};

use crate::activity::{FeedQuery, StatementQuery};
use crate::audit::build_large_read;
use crate::client::decode_reply;
use crate::replies::{accept_reply, check_feed_page, check_statement_page};
use crate::{Client, Error};

/// The end of a page that is searched for its cursor.
const MAX_TRAILER_BYTES: usize = 1024;

/// Reads consecutive pages faster than separate calls of the [`Client`] do.
///
/// A page may have been read at any time since the start of the previous call, unless that call
/// returned the last page.
#[derive(Debug)]
pub struct Pager<Page> {
    client: Client,
    region: String,
    download: Option<Download<Page>>,
}

#[derive(Debug)]
struct Download<Page> {
    path: String,
    task: JoinHandle<Result<ReceivedPage<Page>, Error>>,
}

#[derive(Debug)]
struct ReceivedPage<Page> {
    next_cursor: Option<String>,
    decoding: JoinHandle<Result<Page, Error>>,
}

impl<Page> Drop for Download<Page> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// The last members of a page.
#[derive(Deserialize)]
struct Trailer {
    next_cursor: String,
    has_more: Option<bool>,
}

impl Pager<FeedPage> {
    /// Like [`Client::get_events`].
    pub async fn get_events(&mut self, query: &FeedQuery) -> Result<FeedPage, Error> {
        let format_next_path = |cursor| Ok(FeedQuery { cursor, ..query.clone() }.format_path());
        let page = self.read_page(query.format_path(), format_next_path).await?;
        let region = self.client.get_answering_region(&self.region);
        accept_reply(page, |page| check_feed_page(page, region, query))
    }
}

impl Pager<StatementPage> {
    /// Like [`Client::get_account_statement`].
    pub async fn get_account_statement(
        &mut self,
        id: &AccountId,
        query: &StatementQuery,
    ) -> Result<StatementPage, Error> {
        let format_next_path = |cursor| StatementQuery { cursor, ..query.clone() }.format_path(id);
        let page = self.read_page(query.format_path(id)?, format_next_path).await?;
        accept_reply(page, |page| check_statement_page(page, id, query))
    }
}

impl<Page: DeserializeOwned + Send + 'static> Pager<Page> {
    /// Creates a reader of the feeds or the accounts of `region`.
    pub fn new(client: &Client, region: &str) -> Self {
        Self { client: client.clone(), region: region.to_owned(), download: None }
    }

    async fn read_page(
        &mut self,
        path: String,
        format_next_path: impl FnOnce(Option<String>) -> Result<String, Error>,
    ) -> Result<Page, Error> {
        let downloaded = match self.download.take().filter(|download| download.path == path) {
            Some(mut download) => (&mut download.task).await.ok().and_then(Result::ok),
            None => None,
        };
        // A download may have failed long before this call, so its failure is not final.
        let ReceivedPage { next_cursor, decoding } = match downloaded {
            Some(page) => page,
            None => self.receive_page(path).await?,
        };
        if next_cursor.is_some() {
            let path = format_next_path(next_cursor)?;
            self.download =
                Some(Download { task: tokio::spawn(self.receive_page(path.clone())), path });
        }
        decoding.await.map_err(|error| Error::InvalidReply(error.to_string()))?
    }

    fn receive_page(
        &self,
        path: String,
    ) -> impl Future<Output = Result<ReceivedPage<Page>, Error>> + use<Page> {
        let (client, region) = (self.client.clone(), self.region.clone());
        async move {
            let call = build_large_read(path)?;
            let body = client.execute_call(&region, &call).await?;
            let next_cursor = find_next_cursor(&body);
            Ok(ReceivedPage {
                next_cursor,
                decoding: spawn_blocking(move || decode_reply(&call, &body)),
            })
        }
    }
}

/// Returns the `next_cursor` of the page in `body`, if another page follows it.
fn find_next_cursor(body: &[u8]) -> Option<String> {
    let end = String::from_utf8_lossy(&body[body.len().saturating_sub(MAX_TRAILER_BYTES)..]);
    let members = &end[end.rfind("\"next_cursor\":")?..];
    let trailer: Trailer = serde_json::from_str(&format!("{{{members}")).ok()?;
    (trailer.has_more != Some(false)).then_some(trailer.next_cursor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_is_found_only_if_a_page_follows() {
        for (body, expected) in [
            (r#"{"events":[],"next_cursor":"a","has_more":true}"#, Some("a")),
            (r#"{"events":[],"next_cursor":"a","has_more":false}"#, None),
            (r#"{"entries":[],"next_cursor":"b"}"#, Some("b")),
            (r#"{"entries":[{"reference":"\"next_cursor\":\"c\"}"}],"totals":{}}"#, None),
            (r#"{"entries":[{"next_cursor":"d"}]}"#, None),
        ] {
            assert_eq!(find_next_cursor(body.as_bytes()).as_deref(), expected, "{body}");
        }
    }
}
