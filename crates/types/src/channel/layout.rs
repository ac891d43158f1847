//! The stored layouts of [`HoldParcel`], which is also nested in blocks and snapshots.
//!
//! Without time changes it has the layout of protocol version 1. With them, a marker takes the
//! position of `first_sequence`, and all fields follow.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{HoldBatch, TimeChange};

/// No channel reaches this sequence number.
const VERSION_3_MARKER: u64 = u64::MAX;

impl Serialize for HoldBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { first_sequence, time_ms, transfers, time_changes } = self;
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
        if first_sequence != VERSION_3_MARKER {
            let (time_ms, transfers) = parts.next_element()?.ok_or_else(|| create_error(1))?;
            return Ok(HoldBatch { first_sequence, time_ms, transfers, time_changes: Vec::new() });
        }
        let (first_sequence, time_ms, transfers, time_changes): (_, _, _, Vec<TimeChange>) =
            parts.next_element()?.ok_or_else(|| create_error(1))?;
        if time_changes.is_empty() {
            return Err(de::Error::custom("the version 3 layout has an empty time_changes"));
        }
        Ok(HoldBatch { first_sequence, time_ms, transfers, time_changes })
    }
}
