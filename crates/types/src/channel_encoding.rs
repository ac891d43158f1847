//! The layout of a [`ChannelSummary`]. Without a cancellation, it is that of protocol version 1.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{ChannelSummary, Currency, Tally};

/// The last field of a [`ChannelSummary`], which is a `bool` in version 1.
#[derive(Serialize, Deserialize)]
enum Condition<'a> {
    Running,
    Stopped,
    WithCancellations { is_stopped: bool, cancelled: Cow<'a, BTreeMap<Currency, Tally>> },
}

impl Serialize for ChannelSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let condition = match (self.is_stopped, self.cancelled.is_empty()) {
            (false, true) => Condition::Running,
            (true, true) => Condition::Stopped,
            (is_stopped, false) => Condition::WithCancellations {
                is_stopped,
                cancelled: Cow::Borrowed(&self.cancelled),
            },
        };
        let counts = (self.sent_count, self.resolved_count, self.decided_count);
        (self.holds, self.outcomes, counts, &self.flows, condition).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ChannelSummary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (holds, outcomes, (sent_count, resolved_count, decided_count), flows, condition) =
            Deserialize::deserialize(deserializer)?;
        let (is_stopped, cancelled) = match condition {
            Condition::Running => (false, BTreeMap::new()),
            Condition::Stopped => (true, BTreeMap::new()),
            Condition::WithCancellations { cancelled, .. } if cancelled.is_empty() => {
                return Err(de::Error::custom("the tallies of cancelled holds are empty"));
            }
            Condition::WithCancellations { is_stopped, cancelled } => {
                (is_stopped, cancelled.into_owned())
            }
        };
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
