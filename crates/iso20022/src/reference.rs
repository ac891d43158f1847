//! The `reference` of a transfer that came from a message, which is all that the chain keeps of it:
//!
//! ```text
//! END_TO_END_ID [pacs.008 digest=HEX uetr=UUID rejected=CODE]
//! ```
//!
//! `uetr` and `rejected` are optional.

use std::fmt::{self, Write};

use uuid::Uuid;
use zledger_types::MAX_REFERENCE_BYTES;

use crate::identification::PaymentType;
use crate::routing::RoutingFailure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reference<'a> {
    pub end_to_end_id: &'a str,
    pub payment_type: PaymentType,
    pub digest: u64,
    pub uetr: Option<Uuid>,
    pub routing_failure: Option<RoutingFailure>,
}

impl<'a> Reference<'a> {
    /// Returns `None` for any other reference.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (end_to_end_id, fields) = text.strip_suffix(']')?.rsplit_once(" [")?;
        let (type_name, fields) = fields.split_once(' ')?;
        let find_field = |key| fields.split(' ').find_map(|field| field.strip_prefix(key));
        Some(Self {
            end_to_end_id,
            payment_type: PaymentType::ALL.into_iter().find(|it| it.as_str() == type_name)?,
            digest: u64::from_str_radix(find_field("digest=")?, 16).ok()?,
            uetr: find_field("uetr=").and_then(|uetr| uetr.parse().ok()),
            routing_failure: find_field("rejected=").and_then(RoutingFailure::from_code),
        })
    }
}

impl fmt::Display for Reference<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = format!(" [{} digest={:016x}", self.payment_type.as_str(), self.digest);
        if let Some(uetr) = self.uetr {
            write!(fields, " uetr={uetr}")?;
        }
        if let Some(failure) = self.routing_failure {
            write!(fields, " rejected={}", failure.get_code().as_str())?;
        }
        // At least 49 bytes remain, so only an id with many non-ASCII characters is shortened.
        let length = self.end_to_end_id.floor_char_boundary(MAX_REFERENCE_BYTES - fields.len() - 1);
        write!(formatter, "{}{fields}]", &self.end_to_end_id[..length])
    }
}
