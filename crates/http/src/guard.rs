//! The middleware around every route: limits on the way in, metrics and headers on the way out.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request, State},
    http::{HeaderMap, header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout, timeout_at};
use zledger_api::{LEADER_HEADER, NO_WAIT_PREFERENCE, PREFER_HEADER, ProblemCode};
use zledger_types::{ClientIdentity, Principal};

use crate::{
    Backend,
    access::check_route,
    admission::{Permit, Share},
    cancellation::{run_inline, run_spawned},
    connections::get_share,
    credentials::{CredentialCheck, RouteRule},
    error::{Error, Result},
    fair_queue::run_as_caller,
    pools::{Pools, RouteClass},
    routes::table::RouteClasses,
    service::Service,
    write_timeout::attach_owner,
};

/// How far a body may fall behind [`MIN_BODY_BYTES_PER_SECOND`].
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// Half of the slowest supported link, which a retry can share with its abandoned attempt.
const MIN_BODY_BYTES_PER_SECOND: u32 = 16_000;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// A larger body can list enough ids for its handler to block a thread.
const MAX_INLINE_BODY_BYTES: usize = 1024;
/// A smaller reply to a read is covered by the permit of its request.
const MIN_RESERVED_REPLY_BYTES: u64 = 4 << 10;

/// A request that may run, with its whole body.
struct Admission<B> {
    check: CredentialCheck<B>,
    rule: RouteRule,
    share: Share,
    /// `None` for an unrecorded credential, which only the limit on open requests bounds.
    permit: Option<Permit<Principal>>,
    body: Bytes,
}

pub(crate) async fn guard_request<B: Backend>(
    State((service, classes)): State<(Arc<Service<B>>, Arc<RouteClasses>)>,
    request: Request,
    next: Next,
) -> Response {
    let start_time = Instant::now();
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    let (parts, mut body) = request.into_parts();
    let class = classes.find_class(route, &parts.method);
    let mut response = match admit_request(&service, route, class, &parts, &mut body).await {
        Ok(Admission { check, rule, share, permit, body }) => {
            let (identity, body_bytes) = (check.identity, body.len());
            let is_large = body_bytes > MAX_INLINE_BODY_BYTES;
            let mut request = Request::from_parts(parts, body.into());
            // Read handlers take this extension. Write handlers take the `ClientIdentity`.
            let read_scope = identity.principal.get_read_scope();
            request.extensions_mut().insert(read_scope);
            let handler = run_as_caller(read_scope, check.run_handler(rule, next.run(request)));
            // The wait follows the body, which would otherwise fill its connection's window.
            let meter = match read_scope {
                Principal::Bank(bank) if class.takes_list() => {
                    Some(service.cpu_budgets.start_request(bank, body_bytes).await)
                }
                _ => None,
            };
            let handler = async {
                let response = match meter {
                    Some(meter) => meter.run_handler(Box::pin(handler)).await,
                    None => handler.await,
                };
                attach_permit(response, permit).await
            };
            let response =
                if is_large { run_spawned(handler).await } else { run_inline(handler).await };
            reserve_read_reply(&service.pools, class, share, response).await
        }
        Err(error) => {
            discard_body(parts, body);
            error.into_response()
        }
    };
    if let Some(leader_url) = service.get_leader_header() {
        response.headers_mut().insert(LEADER_HEADER, leader_url);
    }
    service.metrics.record_request(route, response.status(), start_time.elapsed());
    response
}

/// Checks the credential, reserves capacity for the request, and only then reads its body.
async fn admit_request<B: Backend>(
    service: &Service<B>,
    route: &str,
    class: RouteClass,
    parts: &Parts,
    body: &mut Body,
) -> Result<Admission<B>> {
    let &identity = parts.extensions.get::<ClientIdentity>().ok_or_else(|| {
        let detail = "the client certificate names no client role";
        Error::new(ProblemCode::Forbidden, detail)
    })?;
    let check = CredentialCheck { backend: service.backend.clone(), identity };
    let rule = check.select_rule(route, &parts.method);
    check.require_access(rule).await?;
    check_route(identity.principal, route, &parts.method)?;
    let limit = class.get_max_body_bytes();
    let length = body.size_hint().lower();
    if length > limit as u64 {
        let detail = format!("the body exceeds this route's limit of {limit} bytes");
        return Err(Error::for_field(ProblemCode::TooLarge, "Content-Length", length, detail));
    }
    if let Principal::Bank(bank) = identity.principal
        && class.takes_list()
        && prefers_no_wait(&parts.headers)
        && service.cpu_budgets.is_exhausted(bank)
    {
        let detail = "the bank's CPU time would delay this request, which has Prefer: wait=0";
        return Err(Error::new(ProblemCode::Overloaded, detail));
    }
    let target_bytes = parts.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let share = get_share(Some(&check));
    let mut permit = None;
    if let Share::Role(principal) = share {
        let request_bytes = target_bytes.max(length as usize);
        let acquired = service.pools.try_acquire(principal.get_read_scope(), class, request_bytes);
        permit = Some(acquired.ok_or_else(describe_full_share)?);
    }
    // A body without `Content-Length` is charged as it arrives.
    let check_length = |length: usize| {
        if length > limit {
            let detail = format!("the body exceeds this route's limit of {limit} bytes");
            return Err(Error::new(ProblemCode::TooLarge, detail));
        }
        let fits = permit.as_mut().is_none_or(|permit| permit.try_grow(class.compute_cost(length)));
        fits.then_some(()).ok_or_else(describe_full_share)
    };
    let body = read_body(body, check_length).await?;
    Ok(Admission { check, rule, share, permit, body })
}

pub(crate) fn prefers_no_wait(headers: &HeaderMap) -> bool {
    headers.get(PREFER_HEADER).is_some_and(|value| value == NO_WAIT_PREFERENCE)
}

fn describe_full_share() -> Error {
    Error::new(ProblemCode::Overloaded, "this credential has too many requests in flight")
}

/// Copies each chunk, because one of a single byte would retain a whole read buffer.
async fn read_body(
    body: &mut Body,
    mut check_length: impl FnMut(usize) -> Result<()>,
) -> Result<Bytes> {
    let mut bytes = Vec::with_capacity(body.size_hint().lower() as usize);
    let describe_timeout = |_| {
        let detail = format!(
            "the body fell {BODY_TIMEOUT:?} behind {MIN_BODY_BYTES_PER_SECOND} bytes per second"
        );
        Error::new(ProblemCode::RequestTimeout, detail)
    };
    let mut deadline = Instant::now() + BODY_TIMEOUT;
    while let Some(frame) = timeout_at(deadline, body.frame()).await.map_err(describe_timeout)? {
        let frame = frame.map_err(|error| {
            Error::new(ProblemCode::InvalidRequest, format!("cannot read the body: {error}"))
        })?;
        if let Some(chunk) = frame.data_ref() {
            check_length(bytes.len() + chunk.len())?;
            bytes.extend_from_slice(chunk);
            deadline += Duration::from_secs(chunk.len() as u64) / MIN_BODY_BYTES_PER_SECOND;
            deadline = deadline.min(Instant::now() + BODY_TIMEOUT);
        }
    }
    Ok(bytes.into())
}

/// Reads the rest of a refused body in the background. Otherwise the connection or stream is
/// reset, and a client that is still writing sees that in place of the problem document.
fn discard_body(Parts { headers, extensions, .. }: Parts, mut body: Body) {
    // With `Expect: 100-continue`, reading would ask the client to send the body.
    if !body.is_end_stream() && !headers.contains_key(header::EXPECT) {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
            // They keep the request counted as open.
            let _extensions = extensions;
            while let Some(Ok(_)) = body.frame().await {}
        }));
    }
}

/// Counts a large reply to a read by its size. A read has no effect, so it can still be refused.
async fn reserve_read_reply(
    pools: &Pools,
    class: RouteClass,
    share: Share,
    response: Response,
) -> Response {
    let length = response.body().size_hint().lower();
    if length < MIN_RESERVED_REPLY_BYTES
        || !matches!(class, RouteClass::Read | RouteClass::LargeRead | RouteClass::Lookup)
    {
        return response;
    }
    match pools.reserve_reply(share, length as usize) {
        Ok(permit) => attach_permit(response, permit).await,
        Err(error) => error.into_response(),
    }
}

/// Keeps `permit` until the reply is written, so that replies which a client does not read count
/// against its share.
pub(crate) async fn attach_permit(response: Response, permit: impl Send + 'static) -> Response {
    let (parts, body) = response.into_parts();
    if body.size_hint().exact().is_none() {
        let body = body.map_frame(move |frame| {
            let _permit = &permit;
            frame
        });
        return Response::from_parts(parts, Body::new(body));
    }
    let bytes = body.collect().await.expect("a body of known size is in memory").to_bytes();
    Response::from_parts(parts, attach_owner(bytes, permit).into())
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn body_times_out_only_below_the_minimum_rate() {
        for (chunk_bytes, interval_seconds, is_read) in
            [(16_000, 1, true), (8000, 1, false), (2 << 20, 31, false)]
        {
            let chunks = futures_util::stream::unfold(0, move |index| async move {
                tokio::time::sleep(Duration::from_secs(interval_seconds * index.min(1))).await;
                (index < 100).then(|| (Ok::<_, Infallible>(vec![0_u8; chunk_bytes]), index + 1))
            });
            let result = read_body(&mut Body::from_stream(chunks), |_| Ok(())).await;
            assert_eq!(result.is_ok(), is_read, "{chunk_bytes} bytes every {interval_seconds} s");
        }
    }

    #[tokio::test]
    async fn body_retains_none_of_its_chunks() {
        let read_buffer = Arc::new(());
        let chunks = (0..100).map(move |index| {
            assert_eq!(Arc::strong_count(&read_buffer), 1, "a chunk before {index} is retained");
            Ok::<_, Infallible>(attach_owner([index], read_buffer.clone()))
        });
        let mut body = Body::from_stream(futures_util::stream::iter(chunks));
        assert_eq!(read_body(&mut body, |_| Ok(())).await.unwrap(), Vec::from_iter(0..100));
    }
}
