//! Keeps other web origins and other local users from using the console's credential.
//!
//! | Threat | Defense |
//! |---|---|
//! | A site points its own name at 127.0.0.1 (DNS rebinding) | `Host` must name loopback |
//! | A site sends requests, or embeds a reply | `Origin` and `Sec-Fetch-Site` must be the page's own |
//! | Another local user connects | Data needs the token of this run |
//! | A site frames the page, or text becomes markup | The content security policy |
//!
//! The token travels in a header, not a cookie: browsers send a cookie to every port of a host.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

const RESPONSE_HEADERS: [(&str, &str); 7] = [
    ("content-security-policy", CONTENT_SECURITY_POLICY),
    ("x-frame-options", "DENY"),
    ("x-content-type-options", "nosniff"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("cache-control", "no-store"),
];

pub(crate) async fn guard_request(
    State(token): State<Arc<str>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match check_request(&request, &token) {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn check_request(request: &Request, token: &str) -> Result<(), (StatusCode, String)> {
    let get_header =
        |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let refuse = |name, value| {
        Err((StatusCode::FORBIDDEN, format!("{name} {value:?} is not the console's own")))
    };
    let host = get_header("host").unwrap_or_default();
    // Any port is accepted, because an SSH tunnel may use another one.
    if !host
        .parse::<Authority>()
        .is_ok_and(|authority| matches!(authority.host(), "127.0.0.1" | "localhost" | "[::1]"))
    {
        return refuse("Host", host);
    }
    if let Some(origin) =
        get_header("origin").filter(|header| header.strip_prefix("http://") != Some(host))
    {
        return refuse("Origin", origin);
    }
    if let Some(site) =
        get_header("sec-fetch-site").filter(|header| !matches!(*header, "same-origin" | "none"))
    {
        return refuse("Sec-Fetch-Site", site);
    }
    if request.method() != Method::GET {
        return Err((StatusCode::METHOD_NOT_ALLOWED, "the console is read-only".into()));
    }
    // The page's own files hold no data, and a browser loads them without the token.
    let presented = get_header("authorization").and_then(|header| header.strip_prefix("Bearer "));
    let is_authorized =
        presented.is_some_and(|presented| presented.as_bytes().ct_eq(token.as_bytes()).into());
    if request.uri().path().starts_with("/api/") && !is_authorized {
        let detail = "the token is missing or wrong; open the URL that `zledger console` printed";
        return Err((StatusCode::UNAUTHORIZED, detail.into()));
    }
    Ok(())
}
