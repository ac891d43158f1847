//! The layout of a [`ChannelSummary`]. Without a cancellation, it is that of protocol version 1.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ChannelSummary, Currency, Tally};

/// Takes the position of the `bool` of version 1 if that and the cancelled holds follow.
const CANCELLATION_MARKER: u8 = 2;

impl Serialize for ChannelSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let counts = (self.sent_count, self.resolved_count, self.decided_count);
        let fields = (self.holds, self.outcomes, counts, &self.flows);
        match self.cancelled.is_empty() {
            true => (fields, self.is_stopped).serialize(serializer),
            false => (fields, CANCELLATION_MARKER, self.is_stopped, &self.cancelled)
                .serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for ChannelSummary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (holds, outcomes, counts, flows, Condition(is_stopped, cancelled)) =
            Deserialize::deserialize(deserializer)?;
        let (sent_count, resolved_count, decided_count) = counts;
        Ok(Self {
            holds,
            outcomes,
            sent_count,
            resolved_count,
            decided_count,
            flows,
            is_stopped,
            cancelled,
        })
    }
}

/// `is_stopped` and `cancelled`.
struct Condition(bool, BTreeMap<Currency, Tally>);

impl<'de> Deserialize<'de> for Condition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ConditionVisitor)
    }
}

struct ConditionVisitor;

impl<'de> Visitor<'de> for ConditionVisitor {
    type Value = Condition;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a flag, or a marker with the flag and the tallies of cancelled holds")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Condition, A::Error> {
        let create_error = |length| de::Error::invalid_length(length, &self);
        match parts.next_element()?.ok_or_else(|| create_error(0))? {
            flag @ (0 | 1) => Ok(Condition(flag == 1, BTreeMap::new())),
            CANCELLATION_MARKER => {
                let (is_stopped, cancelled): (_, BTreeMap<_, _>) =
                    parts.next_element()?.ok_or_else(|| create_error(1))?;
                match cancelled.is_empty() {
                    true => Err(de::Error::custom("the tallies of cancelled holds are empty")),
                    false => Ok(Condition(is_stopped, cancelled)),
                }
            }
            other => Err(de::Error::invalid_value(de::Unexpected::Unsigned(other.into()), &self)),
        }
    }
}
