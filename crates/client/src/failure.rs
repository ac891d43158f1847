//! Classifies the failure of one attempt.

use std::time::Duration;

use bytes::Bytes;
use http::{Response, StatusCode, header};
use zledger_api::{Problem, ProblemCode};

use crate::connection::TransportError;

/// Why an attempt did not succeed.
pub(crate) enum Failure {
    /// Every attempt would get this reply.
    Refused(Box<Problem>),
    /// The replica asked for a delay.
    Throttled(Box<Problem>, Duration),
    /// Another replica, or a later attempt, may succeed.
    Transient { cause: String, may_have_applied: bool, has_reply: bool },
}

impl From<TransportError> for Failure {
    fn from(error: TransportError) -> Self {
        let (cause, may_have_applied) = match error {
            TransportError::NotSent(cause) => (cause, false),
            TransportError::NoReply(cause) => (cause, true),
        };
        Self::Transient { cause, may_have_applied, has_reply: false }
    }
}

pub(crate) fn classify_response(response: &Response<Bytes>, is_write: bool) -> Failure {
    let status = response.status();
    let Ok(problem) = serde_json::from_slice::<Box<Problem>>(response.body()) else {
        let cause = format!("HTTP {status} without a problem document");
        return Failure::Transient { cause, may_have_applied: true, has_reply: true };
    };
    if status == StatusCode::TOO_MANY_REQUESTS {
        let seconds = response.headers().get(header::RETRY_AFTER);
        let seconds = seconds.and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        return Failure::Throttled(problem, Duration::from_secs(seconds.unwrap_or(1).into()));
    }
    match problem.code {
        ProblemCode::Unavailable | ProblemCode::RequestTimeout => Failure::Transient {
            cause: problem.to_string(),
            may_have_applied: false,
            has_reply: true,
        },
        ProblemCode::ChannelStopped => Failure::Refused(problem),
        _ if status.is_client_error() => Failure::Refused(problem),
        _ if status == StatusCode::INTERNAL_SERVER_ERROR && !is_write => Failure::Refused(problem),
        _ => Failure::Transient {
            cause: problem.to_string(),
            may_have_applied: true,
            has_reply: true,
        },
    }
}
