//! Refuses credentials that are revoked, or that no operator has recorded.
//!
//! The check is repeated whenever a handler or a reply body is polled. A handler resumes from a
//! ReadIndex or a commit only after the replica has executed everything before it, so even a replica
//! that was behind when the request arrived gives no data to a credential that was revoked by then.
//! A revocation can also be executed during a poll, so [`Backend::submit`] checks each write itself.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use axum::body::{Body, HttpBody};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use zledger_api::ProblemCode;
use zledger_types::{ClientIdentity, CredentialStatus, Principal};

use crate::Backend;
use crate::error::{Error, Result};

/// These hold only aggregates, and must answer on a replica that has no state to check against.
const MONITORING_ROUTES: [&str; 5] =
    ["/v1/status", "/metrics", "/healthz", "/readyz", "/openapi.json"];
/// Its handler lets an unrecorded operator record itself, and nothing else.
const COMMAND_ROUTE: &str = "/v1/admin/commands";
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How one request is checked.
#[derive(Clone, Copy)]
pub(crate) struct RouteRule {
    may_be_unrecorded: bool,
    may_write: bool,
}

/// Checks one client's credential against one replica's state.
pub(crate) struct CredentialCheck<B> {
    pub backend: Arc<B>,
    pub identity: ClientIdentity,
}

impl<B: Backend> CredentialCheck<B> {
    pub fn is_revoked(&self) -> bool {
        self.get_status() == CredentialStatus::Revoked
    }

    /// Fails unless the credential is active. Only a current state can show that it is unrecorded.
    pub async fn require_active(&self) -> Result<()> {
        let mut status = self.get_status();
        if status == CredentialStatus::Unrecorded {
            self.backend.read_settings().await?;
            status = self.get_status();
        }
        match status {
            CredentialStatus::Active => Ok(()),
            CredentialStatus::Revoked => Err(self.create_refusal(ProblemCode::Forbidden, "is revoked")),
            CredentialStatus::Unrecorded => Err(self.create_refusal(
                ProblemCode::Forbidden,
                "is not recorded in this region; an operator must run `zledger admin credential issue`",
            )),
        }
    }

    /// Returns once the certificate has expired or is revoked, so that its connection can be closed.
    pub async fn wait_until_invalid(self) {
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_millis(self.identity.expires_at_ms);
        while !self.is_revoked() && SystemTime::now() <= expiry {
            tokio::time::sleep(CONNECTION_CHECK_INTERVAL).await;
        }
    }

    pub fn select_rule(&self, route: &str, method: &Method) -> RouteRule {
        let is_own_command =
            route == COMMAND_ROUTE && self.identity.principal == Principal::Operator;
        let may_be_unrecorded = is_own_command || MONITORING_ROUTES.contains(&route);
        RouteRule { may_be_unrecorded, may_write: method != Method::GET }
    }

    /// Runs `handler` for as long as the credential is valid.
    pub async fn run_handler(
        self,
        RouteRule { may_be_unrecorded, may_write }: RouteRule,
        handler: impl Future<Output = Response>,
    ) -> Response {
        if (!may_be_unrecorded || self.is_revoked())
            && let Err(error) = self.require_active().await
        {
            return error.into_response();
        }
        let mut handler = pin!(handler);
        let response = poll_fn(|context| match self.is_revoked() {
            true => Poll::Ready(None),
            false => handler.as_mut().poll(context).map(Some),
        });
        match response.await {
            Some(response) if response.body().size_hint().exact().is_some() => response,
            Some(response) => response.map(|body| Body::new(RevocableBody { body, check: self })),
            None => {
                let code =
                    if may_write { ProblemCode::OutcomeUnknown } else { ProblemCode::Forbidden };
                self.create_refusal(code, "was revoked during the request").into_response()
            }
        }
    }

    fn get_status(&self) -> CredentialStatus {
        self.backend.get_administration().credentials.get_status(&self.identity)
    }

    fn create_refusal(&self, code: ProblemCode, cause: &str) -> Error {
        let ClientIdentity { principal, credential, .. } = self.identity;
        Error::new(code, format!("credential {credential} of {principal} {cause}"))
    }
}

/// A streamed reply that fails in place of its first frame after a revocation.
struct RevocableBody<B> {
    body: Body,
    check: CredentialCheck<B>,
}

impl<B: Backend> HttpBody for RevocableBody<B> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<std::result::Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        match self.check.is_revoked() {
            true => Poll::Ready(Some(Err(axum::Error::new("the credential was revoked")))),
            false => frame,
        }
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
