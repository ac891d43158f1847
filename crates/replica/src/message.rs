//! The wire format between the replicas of one region.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zledger_consensus::Entry;
use zledger_types::ProtocolVersion;
use zledger_types::encoding::{Format, Tag};

use crate::account_check::AccountMessage;
use crate::calls::CallMessage;
use crate::certifier::SignatureMessage;
use crate::consensus_actor::ConsensusActorMessage;
use crate::repair::RepairMessage;
use crate::{
    CallInput, ConsensusInput, Effect, ExecutorInput, GatewayInput, MirrorInput, SnapshotMessage,
    StateRootInput,
};

/// A message from an actor to the same actor on another replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Consensus and forwarded requests.
    #[serde(rename = "Node")]
    ConsensusActor(ConsensusActorMessage),
    /// Head signatures.
    #[serde(rename = "Seal")]
    SigningPoint(SignatureMessage),
    /// Mirror deltas.
    Mirror(Bytes),
    /// Reads that another replica must answer.
    Call(Box<CallMessage>),
    /// Entries for a corrupted log.
    Repair(RepairMessage),
    /// Digests of all accounts.
    Accounts(AccountMessage),
    /// State roots.
    Snapshot(Box<SnapshotMessage>),
}

impl Format for PeerMessage {
    const TAG: Tag = Tag::PeerMessage;

    fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::ConsensusActor(message) => message.get_version(),
            Self::SigningPoint(SignatureMessage::Detours(_)) => ProtocolVersion::V4,
            Self::SigningPoint(_) => ProtocolVersion::V1,
            Self::Mirror(payload) => ProtocolVersion::of_encoding(payload),
            Self::Call(message) => message.get_version(),
            Self::Repair(message) => message.get_version(),
            Self::Accounts(_) => ProtocolVersion::V3,
            Self::Snapshot(_) => ProtocolVersion::V4,
        }
    }
}

impl PeerMessage {
    /// Returns whether the encoding that begins with `start` is a [`Self::ConsensusActor`].
    pub fn is_for_consensus_actor(start: &[u8]) -> bool {
        // The tag and the version precede the index of the variant.
        start.get(2) == Some(&0)
    }

    /// Returns the input that the message is for its recipient. `from` is the authenticated sender.
    pub fn into_input(self, from: u8) -> Effect {
        match self {
            Self::ConsensusActor(message) => ConsensusInput::Message(from, message).into(),
            Self::SigningPoint(message) => GatewayInput::SigningPoint(message).into(),
            Self::Mirror(payload) => MirrorInput::ReplicaMessage(from, payload).into(),
            Self::Repair(message) => CallInput::Repair(from, message).into(),
            Self::Accounts(message) => ExecutorInput::Accounts(from, message).into(),
            Self::Call(message) => CallInput::Message(message).into(),
            Self::Snapshot(message) => StateRootInput::Message(from, message).into(),
        }
    }
}

/// Returns the highest version of the blocks in `entries`.
pub(crate) fn find_entry_version(entries: &[Entry]) -> ProtocolVersion {
    let versions = entries.iter().map(|entry| ProtocolVersion::of_encoding(&entry.payload));
    ProtocolVersion::find_highest(versions)
}

#[cfg(test)]
mod tests {
    use zledger_types::encoding::FormatSamples;

    use super::*;

    #[test]
    fn released_variants_are_unchanged() {
        FormatSamples::default()
            .add_shared::<PeerMessage>()
            .add_shared::<crate::gateway_actor::RoutedMessage>()
            .add_local::<crate::history::BlockRecord>()
            .add_local::<crate::identity::Identity>()
            .add_local::<crate::consensus_actor::StoredWatermark>()
            .assert_compatible("replica.txt");
    }
}
