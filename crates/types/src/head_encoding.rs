//! The layout of a [`Head`]. Without a readmission, it is that of protocol version 1.
//!
//! A region has no channel with itself. So the tree of holds in its own summary stores the
//! [`Concealment`], with a marker as its size, and one decoder reads the heads of every version.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Concealment, Extended, Head, TreeHead};

/// No tree reaches these sizes.
const SALT_MARKER: u64 = u64::MAX;
const COMMITMENT_MARKER: u64 = u64::MAX - 1;

impl Serialize for Head {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { region, blocks, time_ms, totals, checkpoints, .. } = self;
        let mut channels = Cow::from(&self.channels);
        if let Some(concealment) = self.concealment
            && let Some(own) = channels.to_mut().get_mut(region.index())
        {
            own.holds = match concealment {
                Concealment::Salt(root) => TreeHead { size: SALT_MARKER, root },
                Concealment::Commitment(root) => TreeHead { size: COMMITMENT_MARKER, root },
            };
        }
        let extended = Extended(self.accounts_height, self.readmissions.as_ref());
        (region, blocks, time_ms, extended, totals, channels, checkpoints).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Head {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (region, blocks, time_ms, extended, totals, channels, checkpoints) =
            Deserialize::deserialize(deserializer)?;
        let Extended(accounts_height, readmissions) = extended;
        let mut head = Self {
            region,
            blocks,
            time_ms,
            accounts_height,
            totals,
            channels,
            checkpoints,
            readmissions,
            concealment: None,
        };
        let own = head.channels.get_mut(region.index());
        if let Some(own) = own.filter(|own| own.holds.size >= COMMITMENT_MARKER) {
            head.concealment = Some(match std::mem::take(&mut own.holds) {
                TreeHead { size: SALT_MARKER, root } => Concealment::Salt(root),
                TreeHead { root, .. } => Concealment::Commitment(root),
            });
        }
        if head.is_concealed() && head != head.to_counts() {
            return Err(de::Error::custom("a concealed head has sums"));
        }
        Ok(head)
    }
}
