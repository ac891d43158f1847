//! Decodes bodies, query strings and path parameters, with errors that name the field and value.

use std::collections::BTreeMap;

use axum::{
    extract::{FromRequestParts, Path},
    http::request::Parts,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use serde_path_to_error::Segment;
use zledger_api::{Problem, ProblemCode};

use crate::error::{Error, Result};

/// A query string or body that has no field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoFields {}

/// The decoded query string. Every handler takes one, so that no parameter is ignored.
pub(crate) struct Query<T = NoFields>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let result = serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs));
        result.map(Self).map_err(|error| {
            let detail = format!("invalid query parameter: {}", error.inner());
            let name = get_named_field(&error.inner().to_string())
                .map_or_else(|| error.path().to_string(), str::to_owned);
            let value = pairs.filter(|(key, _)| *key == name).map(|(_, value)| value).last();
            Error::for_invalid_field(&name, value.unwrap_or_default(), detail)
        })
    }
}

/// The percent-decoded text of a route's only path parameter.
pub(crate) struct PathParameter(pub String);

impl<S: Send + Sync> FromRequestParts<S> for PathParameter {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(text)) => Ok(Self(text)),
            Err(error) => Err(Error::for_invalid_field("path", parts.uri.path(), error)),
        }
    }
}

/// Decodes a JSON object. Only a failure pays for tracking the path, in a second pass.
pub(crate) fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    // serde would also accept an array of a struct's fields.
    if !body.trim_ascii_start().starts_with(b"{") {
        let start = String::from_utf8_lossy(&body[..body.len().min(64)]);
        return Err(Error::for_invalid_field("body", start, "expected a JSON object"));
    }
    serde_json::from_slice(body).map_err(|error| describe_json_error::<T>(body, &error).into())
}

fn describe_json_error<T: DeserializeOwned>(body: &[u8], error: &serde_json::Error) -> Problem {
    let message = error.to_string();
    let problem = Problem::new(ProblemCode::InvalidRequest, &message);
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let path = match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
        Err(tracked) if error.is_data() => tracked.path().clone(),
        _ => return problem.with_field("body"),
    };
    match get_named_field(&message) {
        Some(name) if path.iter().len() == 0 => problem.with_field(name),
        Some(name) => problem.with_field(format!("{path}.{name}")),
        None => match find_json_value(body, &path) {
            Some(value) => problem.with_field(path).with_value(value),
            None => problem.with_field(path),
        },
    }
}

/// Returns the name in serde's message for an error whose path ends at the enclosing object.
fn get_named_field(message: &str) -> Option<&str> {
    let prefixes = ["missing field `", "duplicate field `"];
    prefixes.iter().find_map(|prefix| message.strip_prefix(prefix))?.split('`').next()
}

/// Returns the value at `path`: a string's content, or the source text of any other value.
fn find_json_value(body: &[u8], path: &serde_path_to_error::Path) -> Option<String> {
    let mut value: &RawValue = serde_json::from_slice(body).ok()?;
    for segment in path {
        value = match segment {
            Segment::Seq { index } => *Vec::<&RawValue>::deserialize(value).ok()?.get(*index)?,
            Segment::Map { key } => {
                *BTreeMap::<String, &RawValue>::deserialize(value).ok()?.get(key)?
            }
            Segment::Enum { .. } | Segment::Unknown => return None,
        };
    }
    Some(String::deserialize(value).unwrap_or_else(|_| value.get().to_owned()))
}
