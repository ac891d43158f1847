//! Errors, as problem documents.

use std::fmt::Display;

use axum::{
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use zledger_api::{Problem, ProblemCode};
use zledger_types::AccountIdError;
use zledger_types::service::{LimitRefusal, ServiceError};

use crate::render::encode_json;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// The reply to a request that has no result.
#[derive(Debug)]
pub(crate) struct Error(pub Box<Problem>);

impl Error {
    pub fn new(code: ProblemCode, detail: impl Display) -> Self {
        Problem::new(code, detail).into()
    }

    /// Builds an error about `field`, which has `value`.
    pub fn for_field(
        code: ProblemCode,
        field: &str,
        value: impl Display,
        detail: impl Display,
    ) -> Self {
        Problem::new(code, detail).with_field(field).with_value(value).into()
    }

    /// Returns whether a validator refused a bank that the replica does not know as a member.
    pub fn is_unknown_bank(&self) -> bool {
        self.0.detail == AccountIdError::UnknownBank.to_string()
    }

    /// Builds a 400 error about `field`, which has `value`.
    pub fn for_invalid_field(field: &str, value: impl Display, detail: impl Display) -> Self {
        Self::for_field(ProblemCode::InvalidRequest, field, value, detail)
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        Self(Box::new(problem))
    }
}

impl From<ServiceError> for Error {
    fn from(error: ServiceError) -> Self {
        let code = match error {
            ServiceError::Unavailable(_) | ServiceError::PreconditionFailed(_) => {
                ProblemCode::Unavailable
            }
            ServiceError::UnknownOutcome(_) => ProblemCode::OutcomeUnknown,
            ServiceError::Overloaded(_) => ProblemCode::Overloaded,
            ServiceError::Limited(LimitRefusal { limit, detail, retry_after_seconds }) => {
                return Self::from(Problem {
                    limit: Some(limit.get_name().into()),
                    retry_after_seconds: Some(retry_after_seconds),
                    ..Problem::new(ProblemCode::Overloaded, detail)
                });
            }
            ServiceError::Stopped(_) => ProblemCode::ChannelStopped,
            ServiceError::Revoked(_) => ProblemCode::Forbidden,
            ServiceError::Unsupported(_) => ProblemCode::InvalidRequest,
            ServiceError::NotFound(_) => ProblemCode::NotFound,
            ServiceError::AmbiguousId(_) => ProblemCode::AmbiguousId,
        };
        Self::new(code, error)
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let mut response = encode_json(&self.0);
        *response.status_mut() =
            StatusCode::from_u16(self.0.status).expect("every problem code has a valid status");
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        // A 503 has no `Retry-After`, because the client should try another replica immediately.
        if self.0.code == ProblemCode::Overloaded {
            headers.insert(header::RETRY_AFTER, self.0.retry_after_seconds.unwrap_or(1).into());
        }
        response
    }
}
