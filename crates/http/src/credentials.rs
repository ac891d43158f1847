//! Refuses credentials that are revoked, or that neither the trust root nor the chain lists.
//!
//! The check is repeated whenever a handler or a reply body is polled. A handler resumes from a
//! ReadIndex or a commit only after the replica has executed everything before it, so even a replica
//! that was behind when the request arrived gives no data to a credential that was revoked by then.
//! A revocation can also be executed during a poll, so [`Backend::submit`] checks each write itself.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use zledger_api::ProblemCode;
use zledger_types::{ClientIdentity, CredentialStatus, Principal};

use crate::Backend;
use crate::error::{Error, Result};

/// These hold nothing about the ledger.
pub(crate) const OPEN_ROUTES: [&str; 3] = ["/healthz", "/readyz", "/openapi.json"];
/// These hold only aggregates, and must answer on a replica that has no state to check against.
pub(crate) const MONITORING_ROUTES: [&str; 2] = ["/v1/status", "/metrics"];
/// Its handler lets an unrecorded operator record itself, and nothing else.
const COMMAND_ROUTE: &str = "/v1/admin/commands";
/// A replica gets no chain in which to find the operator's credential until its key is listed. It
/// only states its public key there, which takes effect through a recorded operator's command.
const ENROLLMENT_ROUTE: &str = "/v1/admin/enrollments";
/// A replica without a leader may not have executed the operator's record. Its host can name it.
const RECOVERY_ROUTE: &str = "/v1/admin/recovery";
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

    /// Fails unless the credential, an operator's, may record itself.
    pub async fn require_admission(&self) -> Result<()> {
        let administration = self.backend.read_settings().await?.administration;
        let is_admitted = self.get_status() == CredentialStatus::Active
            || administration.admits_unlisted_operator()
            || self.backend.is_recovery_operator(self.identity.credential);
        is_admitted.then_some(()).ok_or_else(|| {
            let cause = "cannot record itself, because the region has an operator, who must run \
                         `zledger admin credential issue` for it; if that one's key is lost or \
                         expired, install this certificate as recovery-operator.pem on the \
                         region's hosts";
            self.create_refusal(ProblemCode::Forbidden, cause)
        })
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

    /// The handshake has only checked the certificate against this machine's clock.
    pub fn has_expired(&self) -> bool {
        self.backend.get_wall_clock_ms() > self.identity.expires_at_ms
    }

    /// Returns once the certificate has expired or lost its validity, so that its connection can be closed.
    pub async fn wait_until_invalid(self) {
        let mut was_active = false;
        while !self.has_become_invalid(was_active) && !self.has_expired() {
            was_active |= self.is_active();
            tokio::time::sleep(CONNECTION_CHECK_INTERVAL).await;
        }
    }

    pub fn select_rule(&self, route: &str, method: &Method) -> RouteRule {
        let is_open_to_operators = route == COMMAND_ROUTE
            || (route == ENROLLMENT_ROUTE && self.may_be_unlisted())
            || (route == RECOVERY_ROUTE
                && self.backend.is_recovery_operator(self.identity.credential));
        let may_be_unrecorded = (is_open_to_operators
            && self.identity.principal == Principal::Operator)
            || OPEN_ROUTES.contains(&route)
            || (MONITORING_ROUTES.contains(&route) && !self.can_refuse_monitoring());
        RouteRule { may_be_unrecorded, may_write: method != Method::GET }
    }

    /// Fails unless the credential may use a route that has `rule`.
    pub async fn require_access(&self, rule: RouteRule) -> Result<()> {
        if rule.may_be_unrecorded && !self.is_revoked() {
            return Ok(());
        }
        self.require_active().await
    }

    /// Runs `handler` for as long as the credential is valid.
    pub async fn run_handler(
        self,
        rule @ RouteRule { may_be_unrecorded, may_write }: RouteRule,
        handler: impl Future<Output = Response>,
    ) -> Response {
        if let Err(error) = self.require_access(rule).await {
            return error.into_response();
        }
        let (mut handler, was_active) = (pin!(handler), !may_be_unrecorded || self.is_active());
        let response = poll_fn(|context| match self.has_become_invalid(was_active) {
            true => Poll::Ready(None),
            false => handler.as_mut().poll(context).map(Some),
        });
        // The handler's last ReadIndex can have ended within its last poll.
        match response.await.filter(|_| !self.has_become_invalid(was_active)) {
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
        self.backend.get_administration().get_credential_status(&self.identity)
    }

    pub fn is_active(&self) -> bool {
        self.get_status() == CredentialStatus::Active
    }

    /// An initial credential also becomes invalid when the enforcement starts without it.
    fn has_become_invalid(&self, was_active: bool) -> bool {
        if was_active { !self.is_active() } else { self.is_revoked() }
    }

    /// Returns whether the replica awaits its addition, or has no leader, as when its peers refuse it.
    fn may_be_unlisted(&self) -> bool {
        let (membership, status) = (self.backend.get_membership(), self.backend.get_status());
        let next_index = membership.history.get_next_index(membership.region);
        u16::from(status.replica) >= next_index || status.leader.is_none()
    }

    fn can_refuse_monitoring(&self) -> bool {
        self.backend.get_administration().is_listing_enforced()
            && self.backend.get_status().waiting_for.is_none()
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
        match self.check.has_become_invalid(true) {
            true => Poll::Ready(Some(Err(axum::Error::new("the credential was revoked")))),
            false => frame,
        }
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
