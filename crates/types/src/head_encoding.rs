//! The layout of a [`Head`]. Without a readmission, it is that of protocol version 1.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Extended, Head};

impl Serialize for Head {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { region, blocks, time_ms, totals, channels, checkpoints, .. } = self;
        let extended = Extended(self.accounts_height, self.readmissions.as_ref());
        (region, blocks, time_ms, extended, totals, channels, checkpoints).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Head {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (region, blocks, time_ms, extended, totals, channels, checkpoints) =
            Deserialize::deserialize(deserializer)?;
        let Extended(accounts_height, readmissions) = extended;
        Ok(Self {
            region,
            blocks,
            time_ms,
            accounts_height,
            totals,
            channels,
            checkpoints,
            readmissions,
        })
    }
}
