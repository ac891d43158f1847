//! The client's errors.

use zledger_api::{Problem, ProblemCode};

use crate::tls_alerts::CERTIFICATE_REFUSAL;

/// Why a call has no result. A write took no effect unless the error is [`Error::OutcomeUnknown`].
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The server answered with a problem document, and the call changed nothing.
    #[error("{0}")]
    Refused(Box<Problem>),
    /// No replica served the request before the timeout, and the call changed nothing.
    #[error("region unavailable: {0}")]
    Unavailable(String),
    /// The write may have taken effect, or may still. Resend it with the same id to find out.
    #[error("outcome unknown, resend with the same id: {0}")]
    OutcomeUnknown(String),
    /// The reply to a read is malformed, or contradicts its request or its receipt.
    #[error("invalid reply: {0}")]
    InvalidReply(String),
    /// The configuration or an argument is invalid, and nothing was sent.
    #[error("{0}")]
    InvalidArgument(String),
}

impl Error {
    /// Returns the server's problem document, if it refused the request.
    pub fn get_problem(&self) -> Option<&Problem> {
        match self {
            Self::Refused(problem) => Some(problem),
            _ => None,
        }
    }

    /// Returns whether the server refused the request with `code`.
    pub fn has_code(&self, code: ProblemCode) -> bool {
        self.get_problem().is_some_and(|problem| problem.code == code)
    }

    /// Returns whether the last replica that was tried refused the client's certificate.
    pub fn is_certificate_refused(&self) -> bool {
        matches!(self, Self::Unavailable(cause) if cause.contains(CERTIFICATE_REFUSAL))
    }

    /// Returns whether the write may have taken effect.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
    }
}
