//! Streamed replies.
//!
//! A stream is a sequence of pages. One task reads a page while the reply's body encodes the
//! previous one, and both wait for the client. A slow reader therefore holds a few pages, and no
//! thread, lock or state of the replica.

use std::sync::Arc;

use axum::{
    body::Body,
    http::{HeaderValue, header},
    response::Response,
};
use futures_util::{TryStreamExt, stream};
use tokio::sync::mpsc;
use zledger_api::ProblemCode;

use crate::{
    Backend,
    error::{Error, Result},
    service::Service,
};

/// The encoded size of a typical item.
const ITEM_BYTES: usize = 320;

/// The pages of a streamed reply.
pub(crate) trait PageSource: Send + 'static {
    type Page: Send;

    /// Returns the next page, or `None` at the end.
    fn read_next_page(&mut self) -> impl Future<Output = Result<Option<Self::Page>>> + Send;

    fn count_items(page: &Self::Page) -> usize;
}

/// Builds a streamed 200 reply. A failure of the first page is a problem document. A later one
/// aborts the reply, so that a client cannot mistake it for a complete one.
pub(crate) async fn stream_pages<B: Backend, Source: PageSource>(
    service: Arc<Service<B>>,
    content_type: &'static str,
    mut source: Source,
    encode_page: impl FnMut(Source::Page, &mut Vec<u8>) + Send + 'static,
) -> Result<Response> {
    let first_page = source.read_next_page().await?;
    let (sender, receiver) = mpsc::channel(1);
    assert!(sender.try_send(Ok(first_page)).is_ok(), "the channel is new");
    tokio::spawn(read_ahead(source, sender));
    let state = (service, receiver, encode_page);
    let chunks = stream::try_unfold(state, |(service, mut receiver, mut encode_page)| async move {
        let result = receiver.recv().await.ok_or_else(|| {
            Error::new(ProblemCode::InternalError, "the task that reads the pages stopped")
        })?;
        let Some(page) = result? else { return Ok(None) };
        let item_count = Source::count_items(&page);
        let encode_chunk = move || {
            let mut chunk = Vec::with_capacity(item_count * ITEM_BYTES);
            encode_page(page, &mut chunk);
            Ok((chunk, encode_page))
        };
        let (chunk, encode_page) = service.run_job(item_count, encode_chunk).await?;
        Ok(Some((chunk, (service, receiver, encode_page))))
    });
    let mut response = Response::new(Body::from_stream(chunks.map_err(|Error(problem)| problem)));
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    Ok(response)
}

/// Sends pages up to the end or an error. It stops at once if the reply is dropped.
async fn read_ahead<Source: PageSource>(
    mut source: Source,
    sender: mpsc::Sender<Result<Option<Source::Page>>>,
) {
    while let Ok(slot) = sender.reserve().await {
        let result = tokio::select! {
            result = source.read_next_page() => result,
            () = sender.closed() => return,
        };
        let is_last = !matches!(result, Ok(Some(_)));
        slot.send(result);
        if is_last {
            return;
        }
    }
}
