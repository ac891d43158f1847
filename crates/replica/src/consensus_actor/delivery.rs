//! A channel batch on its way from the gateway into a block.
//!
//! The gateway's thread encodes and hashes it, so the consensus actor, which every commit waits
//! for, only copies bytes.

use std::ops::Range;

use bytes::Bytes;
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;
use zledger_types::{Block, Command, Hash, ProtocolVersion, RegionId};

/// What a [`Delivery`] carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DeliveryKind {
    /// Holds from the region. They must be executed in their order.
    Holds(RegionId),
    /// Outcomes from the region.
    Outcomes(RegionId),
    /// This region's overdue holds.
    Expiry,
    /// Bytes that execute nothing.
    Padding,
}

/// An encoded command that delivers holds or outcomes, or expires holds.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub(super) bytes: Bytes,
    pub(super) weight: usize,
    pub(super) kind: DeliveryKind,
    /// Those of its holds, which the block's time decides.
    deadlines_ms: Vec<u64>,
    version: ProtocolVersion,
    /// The hash of `bytes`, if they travel ahead of their block.
    pub(super) prefetch_hash: Option<Hash>,
    /// The batch in which they did.
    pub(super) batch_number: Option<u64>,
}

impl Delivery {
    /// A command with at least `min_prefetch_count` holds is prefetched.
    ///
    /// # Panics
    ///
    /// If `command` is a [`Command::Control`].
    pub fn new(command: &Command, min_prefetch_count: usize) -> Self {
        let (bytes, weight) = (Bytes::from(command.encode_in_block()), command.get_weight());
        let (kind, deadlines_ms) = match command {
            Command::DeliverHolds(source, holds) => {
                let deadlines_ms = holds.transfers.iter().filter_map(|hold| hold.deadline_ms);
                (DeliveryKind::Holds(*source), deadlines_ms.collect())
            }
            Command::ExpireHolds(holds) => {
                let deadlines_ms = holds.iter().filter_map(|hold| hold.transfer.deadline_ms);
                (DeliveryKind::Expiry, deadlines_ms.collect())
            }
            Command::DeliverOutcomes(source, _) => (DeliveryKind::Outcomes(*source), Vec::new()),
            Command::DeliverFinalOutcomes(certified, ..) => {
                (DeliveryKind::Outcomes(certified.head.region), Vec::new())
            }
            Command::Control(_) => panic!("`command` is a control command, which is not paced"),
        };
        let has_holds = !matches!(kind, DeliveryKind::Outcomes(_));
        let prefetch_hash = (has_holds && weight >= min_prefetch_count).then(|| hash_leaf(&bytes));
        let version = command.get_version();
        Self { bytes, weight, kind, deadlines_ms, version, prefetch_hash, batch_number: None }
    }

    pub(super) fn create_padding(bytes: Vec<u8>) -> Self {
        Self {
            prefetch_hash: Some(hash_leaf(&bytes)),
            bytes: bytes.into(),
            weight: 65,
            kind: DeliveryKind::Padding,
            deadlines_ms: Vec::new(),
            version: ProtocolVersion::V1,
            batch_number: None,
        }
    }

    pub(super) fn is_from(&self, source: RegionId) -> bool {
        [DeliveryKind::Holds(source), DeliveryKind::Outcomes(source)].contains(&self.kind)
    }

    pub(super) fn has_deadline(&self) -> bool {
        !self.deadlines_ms.is_empty()
    }

    pub(super) fn has_deadline_in(&self, range_ms: &Range<u64>) -> bool {
        self.deadlines_ms.iter().any(|deadline_ms| range_ms.contains(deadline_ms))
    }

    /// Returns the command, for a driver that inspects or alters inputs.
    pub fn decode_command(&self) -> Command {
        let payload = encode_block(&Block::default(), std::slice::from_ref(self));
        Block::decode(&payload).expect("the delivery was encoded here").commands.remove(0)
    }
}

/// Returns the encoding of `block` with `deliveries` after its commands. Their bytes end it.
pub(super) fn encode_block(block: &Block, deliveries: &[Delivery]) -> Vec<u8> {
    let version = ProtocolVersion::find_highest(deliveries.iter().map(|delivery| delivery.version));
    let mut payload = block.encode_prefix(deliveries.len(), version);
    payload.reserve_exact(deliveries.iter().map(|delivery| delivery.bytes.len()).sum());
    deliveries.iter().for_each(|delivery| payload.extend_from_slice(&delivery.bytes));
    payload
}
