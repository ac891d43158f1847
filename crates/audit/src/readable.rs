//! Derives readable fields from evidence, and compares them with a document's.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use jiff::Timestamp;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use zledger_api as api;
use zledger_types::encoding::Format;
use zledger_types::{AccountId, Genesis, Reason, RegionId, Transfer};

use crate::AuditError;

/// The name of each region, by index.
pub struct RegionNames<'a>(pub Vec<&'a str>);

impl RegionNames<'_> {
    pub fn get_name(&self, region: RegionId) -> Result<api::RegionName, AuditError> {
        self.0.get(region.index()).map(|&name| name.into()).ok_or(AuditError::UnknownRegion(region))
    }

    pub fn format_account_id(&self, id: AccountId) -> Result<api::AccountId, AuditError> {
        Ok(api::AccountId::new(&self.get_name(id.region())?, id.bank().0, id.number()))
    }

    pub fn convert_transfer(
        &self,
        transfer: &Transfer,
    ) -> Result<api::TransferContent, AuditError> {
        Ok(api::TransferContent {
            id: transfer.id.into(),
            debit_account: self.format_account_id(transfer.debit_account)?,
            credit_account: self.format_account_id(transfer.credit_account)?,
            amount: transfer.currency.format_amount(transfer.amount).into(),
            currency: transfer.currency.code().into(),
            reference: transfer.get_reference_text().map(str::to_owned),
            details: transfer.get_details().map(str::to_owned),
            min_available: (transfer.get_min_available())
                .map(|floor| transfer.currency.format_amount(floor).into()),
            deadline: transfer.deadline_ms.map(convert_time),
        })
    }
}

/// Saturates at the last time that RFC 3339 can express, as the API does.
pub fn convert_time(unix_ms: u64) -> Timestamp {
    // `Timestamp::from_millisecond` refuses the fraction of the last second.
    Timestamp::UNIX_EPOCH
        .checked_add(std::time::Duration::from_millis(unix_ms))
        .unwrap_or(Timestamp::MAX)
}

/// Returns the deadline to compare with `stated`. Releases 0.1 and 0.2 rendered each fraction of the
/// last representable second as [`Timestamp::MAX`].
pub fn select_deadline(signed: Option<Timestamp>, stated: Option<Timestamp>) -> Option<Timestamp> {
    let was_saturated =
        |it: Timestamp| it.as_second() == Timestamp::MAX.as_second() && it.subsec_nanosecond() > 0;
    if stated == Some(Timestamp::MAX) && signed.is_some_and(was_saturated) {
        stated
    } else {
        signed
    }
}

pub fn convert_reason(reason: Reason) -> api::Reason {
    serde_json::from_value(reason.as_str().into()).unwrap_or(api::Reason::Unknown)
}

/// Decodes the canonical encoding of a value from base64.
pub fn decode_evidence<T: Format + DeserializeOwned>(base64: &str) -> Result<T, AuditError> {
    Ok(T::decode_canonical(&BASE64_STANDARD.decode(base64).map_err(AuditError::Base64)?)?)
}

pub fn encode_base64(value: &impl Format) -> String {
    BASE64_STANDARD.encode(value.encode())
}

/// Returns the name of `region`, which is in `genesis`.
pub fn get_region_name(genesis: &Genesis, region: RegionId) -> &str {
    &genesis.regions()[region.index()].name
}

/// Fails with the path of the first JSON value in which `actual` and `expected` differ.
pub fn check_field<T: PartialEq + Serialize + ?Sized>(
    field: &str,
    actual: &T,
    expected: &T,
) -> Result<(), AuditError> {
    if actual == expected {
        return Ok(());
    }
    let to_json = |value| serde_json::to_value(value).expect("documents are serializable");
    Err(describe_mismatch(field.to_owned(), &to_json(actual), &to_json(expected)))
}

fn describe_mismatch(field: String, actual: &Value, expected: &Value) -> AuditError {
    let inner = match (actual, expected) {
        (Value::Object(left), Value::Object(right)) => (left.keys().chain(right.keys()))
            .map(|key| (format!("{field}.{key}"), &actual[key], &expected[key]))
            .find(|(_, actual, expected)| actual != expected),
        (Value::Array(left), Value::Array(right)) => (0..left.len().max(right.len()))
            .map(|index| (format!("{field}[{index}]"), &actual[index], &expected[index]))
            .find(|(_, actual, expected)| actual != expected),
        _ => None,
    };
    match inner {
        Some((field, actual, expected)) => describe_mismatch(field, actual, expected),
        None => AuditError::FieldMismatch {
            field: field.trim_start_matches('.').to_owned(),
            actual: actual.to_string(),
            expected: expected.to_string(),
        },
    }
}
