//! The stored layouts of [`HoldBatch`], which is also nested in blocks and snapshots.
//!
//! Without time changes it has the layout of protocol version 1. With them, a marker takes the
//! position of `first_sequence`, and all fields but the mask follow. With a mask, another marker
//! precedes all fields.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{HoldBatch, TimeChange};
use crate::ProtocolVersion;
use crate::encoding::deliveries::read_value;

/// No channel reaches this sequence number.
const VERSION_3_MARKER: u64 = u64::MAX;
const VERSION_4_MARKER: u64 = u64::MAX - 1;
/// Starts the [compressed](super::compressed) form, which is never nested.
pub(super) const COMPRESSED_MARKER: u64 = u64::MAX - 2;

impl HoldBatch {
    /// Returns the version that introduced the layout.
    pub(crate) fn get_layout(&self) -> ProtocolVersion {
        match (&self.mask, self.time_changes.is_empty()) {
            (Some(_), _) => ProtocolVersion::V4,
            (None, false) => ProtocolVersion::V3,
            (None, true) => ProtocolVersion::V1,
        }
    }
}

/// Returns the value that precedes `first_sequence` in `layout`.
pub(crate) fn get_marker(layout: ProtocolVersion) -> Option<u64> {
    match layout {
        ProtocolVersion::V3 => Some(VERSION_3_MARKER),
        ProtocolVersion::V4 => Some(VERSION_4_MARKER),
        _ => None,
    }
}

/// Reads the layout and `first_sequence` from the start of `input`.
pub(crate) fn read_start(input: &mut &[u8]) -> Option<(ProtocolVersion, u64)> {
    let layout = match read_value(input)? {
        VERSION_3_MARKER => ProtocolVersion::V3,
        VERSION_4_MARKER => ProtocolVersion::V4,
        COMPRESSED_MARKER => return None,
        first_sequence => return Some((ProtocolVersion::V1, first_sequence)),
    };
    Some((layout, read_value(input)?))
}

impl Serialize for HoldBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { first_sequence, time_ms, transfers, time_changes, mask } = self;
        if let Some(mask) = mask {
            let fields = (first_sequence, time_ms, transfers, time_changes, mask);
            return (VERSION_4_MARKER, fields).serialize(serializer);
        }
        if time_changes.is_empty() {
            return (first_sequence, (time_ms, transfers)).serialize(serializer);
        }
        (VERSION_3_MARKER, (first_sequence, time_ms, transfers, time_changes)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for HoldBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, LayoutVisitor)
    }
}

struct LayoutVisitor;

impl<'de> Visitor<'de> for LayoutVisitor {
    type Value = HoldBatch;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence number or a version marker, and the other fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<HoldBatch, A::Error> {
        let create_error = |length| de::Error::invalid_length(length, &self);
        let first_sequence = parts.next_element()?.ok_or_else(|| create_error(0))?;
        if first_sequence == COMPRESSED_MARKER {
            return Err(de::Error::custom("the compressed batch is malformed or nested"));
        }
        if first_sequence == VERSION_4_MARKER {
            let (first_sequence, time_ms, transfers, time_changes, mask) =
                parts.next_element()?.ok_or_else(|| create_error(1))?;
            return Ok(HoldBatch {
                first_sequence,
                time_ms,
                transfers,
                time_changes,
                mask: Some(mask),
            });
        }
        if first_sequence != VERSION_3_MARKER {
            let (time_ms, transfers) = parts.next_element()?.ok_or_else(|| create_error(1))?;
            return Ok(HoldBatch { first_sequence, time_ms, transfers, ..HoldBatch::default() });
        }
        let (first_sequence, time_ms, transfers, time_changes): (_, _, _, Vec<TimeChange>) =
            parts.next_element()?.ok_or_else(|| create_error(1))?;
        if time_changes.is_empty() {
            return Err(de::Error::custom("the version 3 layout has an empty time_changes"));
        }
        Ok(HoldBatch { first_sequence, time_ms, transfers, time_changes, mask: None })
    }
}
