//! Parses JSON so that a verifier sees all that a reader of the document sees.

use serde::Serialize;
use serde::de::{DeserializeOwned, Error as _};
use serde_json::Value;

/// Parses `json`, and refuses a repeated member, and at any depth one that `T` does not have.
/// The API's own types ignore those, so that a client can read the replies of a later release.
pub fn parse_document<T: Serialize + DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let document = serde_json::from_slice(json)?;
    match find_ignored_member(&serde_json::from_slice(json)?, &serde_json::to_value(&document)?) {
        None => Ok(document),
        Some(path) => Err(serde_json::Error::custom(format!(
            "the member `{}` is unknown, so no signature covers it",
            path.trim_start_matches('.').escape_debug()
        ))),
    }
}

/// Returns the path of a value in `input` that `parsed` lacks. `null` and `[]` count as absent.
fn find_ignored_member(input: &Value, parsed: &Value) -> Option<String> {
    match input {
        Value::Null => None,
        Value::Array(items) if items.is_empty() => None,
        _ if parsed.is_null() => Some(String::new()),
        Value::Object(members) => members.iter().find_map(|(name, value)| {
            Some(format!(".{name}{}", find_ignored_member(value, &parsed[name])?))
        }),
        Value::Array(items) => items.iter().enumerate().find_map(|(index, item)| {
            Some(format!("[{index}]{}", find_ignored_member(item, &parsed[index])?))
        }),
        _ => None,
    }
}
