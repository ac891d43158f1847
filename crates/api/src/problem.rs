//! RFC 9457 problem documents.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The maximum number of characters of request input that a problem repeats in one member.
const MAX_ECHO_CHARACTERS: usize = 300;

/// An RFC 9457 problem document: the body of every reply whose status is not 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A URI that identifies the kind of problem.
    #[serde(rename = "type")]
    pub type_uri: String,
    /// A summary of the kind of problem.
    pub title: String,
    /// The HTTP status code.
    pub status: u16,
    /// The kind of problem, for programs.
    pub code: ProblemCode,
    /// An explanation of this occurrence.
    pub detail: String,
    /// The offending field or parameter, such as `items[3].amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// The offending value, truncated if long.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    /// For an account of another region that was not found, the checkpoint that was read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<u64>,
    /// For a 429 at one of the sender's limits, the limit's name, such as `write_burst`. For one that
    /// another replica may not give, `replica_load`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<String>,
    /// With `limit`, the value of `Retry-After`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_seconds: Option<u32>,
}

/// The kind of a problem. Only `outcome_unknown` and `internal_error` can follow a write that
/// took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    /// 400: the request is malformed.
    InvalidRequest,
    /// 400: the request belongs to another region.
    WrongRegion,
    /// 400: transfers from several regions have the id; name one region as `source_region`.
    AmbiguousId,
    /// 403: the credential does not permit the request.
    Forbidden,
    /// 404: the route or resource does not exist.
    NotFound,
    /// 405: the route does not accept the method.
    MethodNotAllowed,
    /// 408: the body did not arrive in time.
    RequestTimeout,
    /// 409: the id was already used with another body.
    IdConflict,
    /// 409: the transfer cannot be cancelled, because it may have been sent or has ended.
    TooLate,
    /// 413: the body or the item count exceeds its limit.
    TooLarge,
    /// 429: too much work is in flight, or the sender has reached a limit; retry after `Retry-After` seconds.
    Overloaded,
    /// 503: the replica could not serve the request, and this attempt changed nothing.
    Unavailable,
    /// 503: the write may or may not take effect; resend it with the same id.
    OutcomeUnknown,
    /// 503: an alarm has stopped the channel with the other region, so no retry can succeed.
    ChannelStopped,
    /// 500: the replica failed to serve the request.
    #[serde(other)]
    InternalError,
}

impl ProblemCode {
    /// Returns the HTTP status code and the title.
    fn get_properties(self) -> (u16, &'static str) {
        match self {
            Self::InvalidRequest => (400, "Invalid request"),
            Self::WrongRegion => (400, "Wrong region"),
            Self::AmbiguousId => (400, "Ambiguous id"),
            Self::Forbidden => (403, "Forbidden"),
            Self::NotFound => (404, "Not found"),
            Self::MethodNotAllowed => (405, "Method not allowed"),
            Self::RequestTimeout => (408, "Request timeout"),
            Self::IdConflict => (409, "Id conflict"),
            Self::TooLate => (409, "Too late"),
            Self::TooLarge => (413, "Request too large"),
            Self::Overloaded => (429, "Overloaded"),
            Self::Unavailable => (503, "Unavailable"),
            Self::OutcomeUnknown => (503, "Outcome unknown"),
            Self::ChannelStopped => (503, "Channel stopped"),
            Self::InternalError => (500, "Internal error"),
        }
    }
}

const REPLICA_LOAD_LIMIT: &str = "replica_load";

impl Problem {
    /// Builds the 429 of an overloaded replica.
    pub fn for_replica_load() -> Self {
        let detail = "the replica is overloaded, and the bank has used its share of it";
        Self {
            limit: Some(REPLICA_LOAD_LIMIT.into()),
            retry_after_seconds: Some(1),
            ..Self::new(ProblemCode::Overloaded, detail)
        }
    }

    /// Returns whether this is [`Self::for_replica_load`].
    pub fn is_replica_load(&self) -> bool {
        self.limit.as_deref() == Some(REPLICA_LOAD_LIMIT)
    }

    /// Builds a problem that is about no particular field.
    pub fn new(code: ProblemCode, detail: impl fmt::Display) -> Self {
        let (status, title) = code.get_properties();
        let type_uri = format!("urn:zledger:problem:{code}");
        let detail = truncate_text(detail);
        Self {
            type_uri,
            title: title.into(),
            status,
            code,
            detail,
            field: None,
            value: None,
            checkpoint: None,
            limit: None,
            retry_after_seconds: None,
        }
    }

    /// Names the offending field.
    pub fn with_field(self, field: impl fmt::Display) -> Self {
        Self { field: Some(truncate_text(field)), ..self }
    }

    /// Names the offending value.
    pub fn with_value(self, value: impl fmt::Display) -> Self {
        Self { value: Some(truncate_text(value)), ..self }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (HTTP {}): ", self.title, self.status)?;
        match (&self.field, &self.value) {
            (Some(field), Some(value)) => write!(formatter, "{field} = {value:?}: ")?,
            (Some(field), None) => write!(formatter, "{field}: ")?,
            (None, _) => {}
        }
        formatter.write_str(&self.detail)?;
        self.checkpoint.map_or(Ok(()), |number| write!(formatter, " as of checkpoint {number}"))
    }
}

impl std::error::Error for Problem {}

fn truncate_text(text: impl fmt::Display) -> String {
    let text = text.to_string();
    match text.char_indices().nth(MAX_ECHO_CHARACTERS) {
        Some((offset, _)) => format!("{}...", &text[..offset]),
        None => text,
    }
}
