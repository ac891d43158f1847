//! The middleware around every route: limits on the way in, metrics and headers on the way out.

use std::{pin::Pin, sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request, State},
    http::{Method, header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::time::{Instant, timeout};
use zledger_api::{LEADER_HEADER, MAX_BATCH_BODY_BYTES, MAX_SINGLE_BODY_BYTES, ProblemCode};
use zledger_types::{ClientIdentity, Principal};

use crate::{
    Backend,
    admission::{FairPool, Permit},
    credentials::CredentialCheck,
    error::{Error, Result},
    service::Service,
};

/// The capacity for writes that hold no list of items.
pub(crate) const SINGLE_CAPACITY_REQUESTS: usize = 32_768;
/// The capacity for the other writes, in body bytes: about 400,000 transfers.
const BATCH_CAPACITY_BYTES: usize = 64 << 20;
const MIN_BATCH_COST_BYTES: usize = 4 << 10;
/// The capacity for reads of one item.
const READ_CAPACITY_REQUESTS: usize = 8192;
/// The capacity for lookups, proofs and audit reads, each of which may occupy a thread.
const LARGE_READ_CAPACITY_BYTES: usize = 8 << 20;
const MIN_LARGE_READ_COST_BYTES: usize = 64 << 10;
/// The capacity for feeds and statements, each of which holds one page of at most 4 MB.
const ACTIVITY_CAPACITY_REQUESTS: usize = 128;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

/// Separate pools, so that a bank's reads and batches cannot starve its own single writes.
pub(crate) struct Pools {
    single: Arc<FairPool<Principal>>,
    batch: Arc<FairPool<Principal>>,
    read: Arc<FairPool<Principal>>,
    large_read: Arc<FairPool<Principal>>,
    activity: Arc<FairPool<Principal>>,
}

impl Pools {
    pub fn new() -> Self {
        Self {
            single: FairPool::new(SINGLE_CAPACITY_REQUESTS),
            batch: FairPool::new(BATCH_CAPACITY_BYTES),
            read: FairPool::new(READ_CAPACITY_REQUESTS),
            large_read: FairPool::new(LARGE_READ_CAPACITY_BYTES),
            activity: FairPool::new(ACTIVITY_CAPACITY_REQUESTS),
        }
    }
}

/// A handler that runs to its end even if its client cancels the request. The replica's queues
/// still hold the work, so releasing its permit early would let a retry storm grow them.
struct Uncancellable(Option<Pin<Box<dyn Future<Output = Response> + Send>>>);

impl Uncancellable {
    async fn run(handler: impl Future<Output = Response> + Send + 'static) -> Response {
        let mut this = Self(Some(Box::pin(handler)));
        let response = this.0.as_mut().expect("just stored").await;
        this.0 = None;
        response
    }
}

impl Drop for Uncancellable {
    fn drop(&mut self) {
        if let (Some(handler), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current())
            && !std::thread::panicking()
        {
            runtime.spawn(handler);
        }
    }
}

pub(crate) async fn guard_request<B: Backend>(
    State(service): State<Arc<Service<B>>>,
    request: Request,
    next: Next,
) -> Response {
    let start_time = Instant::now();
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    let (parts, mut body) = request.into_parts();
    let mut response = match admit_request(&service.pools, route, &parts, &mut body).await {
        Ok((identity, permit, bytes)) => {
            let check = CredentialCheck { backend: service.backend.clone(), identity };
            let rule = check.select_rule(route, &parts.method);
            let mut request = Request::from_parts(parts, bytes.into());
            request.extensions_mut().insert(identity.principal);
            let handler = check.run_handler(rule, next.run(request));
            Uncancellable::run(async { attach_permit(handler.await, permit).await }).await
        }
        Err(error) => {
            discard_body(&parts, body);
            error.into_response()
        }
    };
    if let Some(leader_url) = service.get_leader_header() {
        response.headers_mut().insert(LEADER_HEADER, leader_url);
    }
    service.metrics.record_request(route, response.status(), start_time.elapsed());
    response
}

/// Reserves capacity for the request, and only then reads its body.
async fn admit_request(
    pools: &Pools,
    route: &str,
    parts: &Parts,
    body: &mut Body,
) -> Result<(ClientIdentity, Permit<Principal>, Bytes)> {
    let &identity = parts.extensions.get::<ClientIdentity>().ok_or_else(|| {
        let detail = "the client certificate names no bank, treasury, operator or auditor";
        Error::new(ProblemCode::Forbidden, detail)
    })?;
    let last_segment = route.rsplit('/').next();
    let is_batch = matches!(last_segment, Some("batch" | "bulk" | "lookup" | "iso20022"));
    let is_large_read = matches!(last_segment, Some("lookup" | "proof" | "log" | "reconciliation"))
        || route.starts_with("/v1/audit/");
    let limit = if is_batch { MAX_BATCH_BODY_BYTES } else { MAX_SINGLE_BODY_BYTES };
    let length = body.size_hint().exact().unwrap_or(limit as u64);
    if length > limit as u64 {
        let detail = format!("the body exceeds this route's limit of {limit} bytes");
        return Err(Error::for_field(ProblemCode::TooLarge, "Content-Length", length, detail));
    }
    let (pool, cost) = if is_large_read {
        (&pools.large_read, (length as usize).max(MIN_LARGE_READ_COST_BYTES))
    } else if matches!(last_segment, Some("events" | "statement")) {
        (&pools.activity, 1)
    } else if is_batch {
        (&pools.batch, (length as usize).max(MIN_BATCH_COST_BYTES))
    } else if parts.method == Method::POST {
        (&pools.single, 1)
    } else {
        (&pools.read, 1)
    };
    let permit = pool.try_acquire(identity.principal, cost).ok_or_else(|| {
        Error::new(ProblemCode::Overloaded, "this credential has too many requests in flight")
    })?;
    Ok((identity, permit, read_body(body, limit).await?))
}

async fn read_body(body: &mut Body, limit: usize) -> Result<Bytes> {
    match timeout(BODY_TIMEOUT, Limited::new(body, limit).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            let detail = format!("the body exceeds this route's limit of {limit} bytes");
            Err(Error::new(ProblemCode::TooLarge, detail))
        }
        Ok(Err(error)) => {
            Err(Error::new(ProblemCode::InvalidRequest, format!("cannot read the body: {error}")))
        }
        Err(_) => {
            let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            Err(Error::new(ProblemCode::RequestTimeout, detail))
        }
    }
}

/// Reads the rest of a refused body in the background. Otherwise the connection or stream is
/// reset, and a client that is still writing sees that in place of the problem document.
fn discard_body(parts: &Parts, mut body: Body) {
    // With `Expect: 100-continue`, reading would ask the client to send the body.
    if !body.is_end_stream() && !parts.headers.contains_key(header::EXPECT) {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
            while let Some(Ok(_)) = body.frame().await {}
        }));
    }
}

/// Keeps `permit` until the reply is written, so that replies which a client does not read count
/// against its share.
async fn attach_permit(response: Response, permit: Permit<Principal>) -> Response {
    struct ReplyBuffer {
        bytes: Bytes,
        _permit: Permit<Principal>,
    }

    impl AsRef<[u8]> for ReplyBuffer {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    let (parts, body) = response.into_parts();
    if body.size_hint().exact().is_none() {
        let body = body.map_frame(move |frame| {
            let _permit = &permit;
            frame
        });
        return Response::from_parts(parts, Body::new(body));
    }
    let bytes = body.collect().await.expect("a body of known size is in memory").to_bytes();
    Response::from_parts(parts, Bytes::from_owner(ReplyBuffer { bytes, _permit: permit }).into())
}
