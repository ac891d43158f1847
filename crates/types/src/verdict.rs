//! An operator's verdict on the holds of a stopped channel that no evidence decides.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{CredentialId, Reason, RegionId, RequestKey};

/// How a hold ends at its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldEnding {
    /// The payer gets the money back, with [`Reason::ChannelStopped`].
    Refund,
    /// The transfer counts as credited.
    Release,
}

/// What the operator states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelVerdict {
    /// The region that the holds are for.
    pub destination: RegionId,
    /// The ending of each open hold that is not in `exceptions`, and not cancelled.
    pub ending: HoldEnding,
    /// The transfers that get the other ending.
    pub exceptions: Vec<RequestKey>,
    /// The operator's reason.
    pub justification: String,
}

impl ChannelVerdict {
    /// Returns the reason for the refund of the transfer `key`, or `None` for its release.
    pub fn get_refusal(&self, key: RequestKey) -> Option<Reason> {
        let is_refund = (self.ending == HoldEnding::Refund) != self.exceptions.contains(&key);
        is_refund.then_some(Reason::ChannelStopped)
    }

    /// Returns whether `other` states the same `ending` and `exceptions`, in any order.
    pub fn has_same_endings(&self, other: &Self) -> bool {
        self.ending == other.ending
            && BTreeSet::from_iter(&self.exceptions) == BTreeSet::from_iter(&other.exceptions)
    }
}

/// A [`ChannelVerdict`] in the source's chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictRecord {
    /// The verdict.
    pub verdict: ChannelVerdict,
    /// The credential that recorded it.
    pub operator: CredentialId,
    /// The block that recorded it.
    pub height: u64,
    /// The channel's number of holds at that time. The verdict covers no later one.
    pub end_sequence: u64,
}
