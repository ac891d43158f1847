//! Reads and encodes the pages of a feed or a statement ahead of their client.
//!
//! One task reads the pages in order, and each page is encoded by a task of its own, so reading,
//! encoding and sending overlap. All of them wait for the client. A slow client therefore holds a
//! few pages, and no thread, lock or state of the replica.

use std::sync::Arc;

use axum::{
    body::Body,
    http::{HeaderValue, header},
    response::Response,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::{sync::mpsc, task::JoinHandle};
use zledger_api::ProblemCode;

use crate::{
    Backend,
    error::{Error, Result},
    fair_queue::spawn_as_caller,
    service::{MAX_INLINE_ITEMS, Service},
};

/// The pages that are read or encoded after the one that the client is waiting for.
const PIPELINE_DEPTH: usize = 2;

/// The consecutive pages of a feed or a statement.
pub(crate) trait PageSource: Send + 'static {
    type Page: Send;

    /// Returns the next page, or `None` at the end. The first call never returns `None`.
    fn read_next_page(&mut self) -> impl Future<Output = Result<Option<Self::Page>>> + Send;

    fn count_items(page: &Self::Page) -> usize;
}

/// Encodes one page, independently of the others.
pub(crate) trait EncodePage<Page, Output>:
    Fn(Page) -> Output + Send + Sync + 'static
{
}

impl<Page, Output, F: Fn(Page) -> Output + Send + Sync + 'static> EncodePage<Page, Output> for F {}

/// A page that is being encoded, or `None` after the last one.
type PendingPage<Output> = Result<Option<JoinHandle<Result<Output>>>>;

/// Encoded pages, in order. Dropping it stops the reading.
pub(crate) struct Pipeline<Output>(mpsc::Receiver<PendingPage<Output>>);

impl<Output: Send + 'static> Pipeline<Output> {
    pub fn start<B: Backend, Source: PageSource>(
        service: Arc<Service<B>>,
        mut source: Source,
        encode_page: Arc<impl EncodePage<Source::Page, Output>>,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(PIPELINE_DEPTH);
        let start_encoding = move |page| {
            spawn_as_caller(run_encoder::<_, Source, _>(service.clone(), page, encode_page.clone()))
        };
        spawn_as_caller(async move {
            while let Ok(slot) = sender.reserve().await {
                let result = tokio::select! {
                    result = source.read_next_page() => result,
                    () = sender.closed() => return,
                };
                let is_last = !matches!(result, Ok(Some(_)));
                slot.send(result.map(|page| page.map(&start_encoding)));
                if is_last {
                    return;
                }
            }
        });
        Self(receiver)
    }

    /// Returns the next page, or `None` at the end.
    pub async fn receive_page(&mut self) -> Result<Option<Output>> {
        let pending_page = self.0.recv().await.ok_or_else(|| {
            Error::new(ProblemCode::InternalError, "the task that reads the pages stopped")
        })?;
        let Some(task) = pending_page? else { return Ok(None) };
        task.await.map_err(|error| Error::new(ProblemCode::InternalError, error))?.map(Some)
    }
}

/// Encodes a large page at low priority, so that it delays no transfer.
pub(super) async fn run_encoder<B: Backend, Source: PageSource, Output: Send>(
    service: Arc<Service<B>>,
    page: Source::Page,
    encode_page: Arc<impl EncodePage<Source::Page, Output>>,
) -> Result<Output> {
    if Source::count_items(&page) <= MAX_INLINE_ITEMS {
        return Ok(encode_page(page));
    }
    let encode = async { service.backend.run_at_low_priority(|| encode_page(page)) };
    Ok(service.encode_queue.run_in_turn(encode).await?)
}

/// Builds a streamed 200 reply. A failure of the first page is a problem document. A later one
/// aborts the reply, so that a client cannot mistake it for a complete one.
pub(crate) async fn stream_pages<B: Backend, Source: PageSource>(
    service: Arc<Service<B>>,
    content_type: &'static str,
    source: Source,
    encode_page: impl EncodePage<Source::Page, Vec<u8>>,
) -> Result<Response> {
    let mut pipeline = Pipeline::start(service.clone(), source, Arc::new(encode_page));
    let first_chunk = pipeline.receive_page().await?;
    let later_chunks = stream::try_unfold((service, pipeline), async |(service, mut pipeline)| {
        let Some(chunk) = pipeline.receive_page().await? else { return Ok(None) };
        service.wait_for_revocations().await?;
        Ok(Some((chunk, (service, pipeline))))
    });
    let chunks = stream::iter(first_chunk.map(Ok)).chain(later_chunks);
    let mut response = Response::new(Body::from_stream(chunks.map_err(|Error(problem)| problem)));
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    Ok(response)
}
