//! The middleware around every route: limits on the way in, metrics and headers on the way out.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request, State},
    http::{header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::time::{Instant, timeout};
use zledger_api::{LEADER_HEADER, ProblemCode};
use zledger_types::{ClientIdentity, Principal};

use crate::{
    Backend,
    admission::Permit,
    cancellation::{run_inline, run_spawned},
    credentials::CredentialCheck,
    error::{Error, Result},
    fair_queue::run_as_caller,
    pools::{Pools, RouteClass},
    routes::table::RouteClasses,
    service::Service,
};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// A larger body can list enough ids for its handler to block a thread.
const MAX_INLINE_BODY_BYTES: usize = 1024;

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
    let mut response = match admit_request(&service.pools, class, &parts, &mut body).await {
        Ok((identity, permit, bytes)) => {
            let check = CredentialCheck { backend: service.backend.clone(), identity };
            let rule = check.select_rule(route, &parts.method);
            let body_bytes = bytes.len();
            let is_large = body_bytes > MAX_INLINE_BODY_BYTES;
            let mut request = Request::from_parts(parts, bytes.into());
            request.extensions_mut().insert(identity.principal);
            let handler =
                run_as_caller(identity.principal, check.run_handler(rule, next.run(request)));
            // The wait follows the body, which would otherwise fill its connection's window.
            let meter = match identity.principal {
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
            if is_large { run_spawned(handler).await } else { run_inline(handler).await }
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
    class: RouteClass,
    parts: &Parts,
    body: &mut Body,
) -> Result<(ClientIdentity, Permit<Principal>, Bytes)> {
    let &identity = parts.extensions.get::<ClientIdentity>().ok_or_else(|| {
        let detail = "the client certificate names no bank, treasury, operator or auditor";
        Error::new(ProblemCode::Forbidden, detail)
    })?;
    let limit = class.get_max_body_bytes();
    let length = body.size_hint().exact().unwrap_or(limit as u64);
    if length > limit as u64 {
        let detail = format!("the body exceeds this route's limit of {limit} bytes");
        return Err(Error::for_field(ProblemCode::TooLarge, "Content-Length", length, detail));
    }
    let permit = pools.try_acquire(identity.principal, class, length as usize);
    let permit = permit.ok_or_else(|| {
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
pub(crate) async fn attach_permit(response: Response, permit: Permit<Principal>) -> Response {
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
