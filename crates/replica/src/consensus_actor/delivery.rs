//! A channel batch on its way from the gateway into a block.
//!
//! The gateway's thread or its packer encodes and hashes it, so the consensus actor, which every commit waits
//! for, only copies bytes.

use std::ops::Range;

use bytes::Bytes;
use zledger_merkle::hash_leaf;
use zledger_types::encoding::Format;
use zledger_types::{Block, Command, Hash, MAX_DETAILS_BYTES, ProtocolVersion, RegionId};

/// What a [`Delivery`] carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DeliveryKind {
    /// Holds from the region. They must be executed in their order.
    Holds(RegionId),
    /// Outcomes from the region.
    Outcomes(RegionId),
    /// This region's overdue holds.
    Expiry,
}

/// An encoded command that delivers holds or outcomes, or expires holds.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub(super) bytes: Bytes,
    /// Bounds the size of the holds in its events: the length of `bytes`, of the details that may be
    /// compressed in them, and of the details that its refunds may have.
    pub(super) expanded_byte_count: usize,
    pub(super) weight: usize,
    pub(super) kind: DeliveryKind,
    /// A refusal does not show whether its hold is a return.
    pub(super) may_refund_return: bool,
    /// Those of its holds, which the block's time decides.
    deadlines_ms: Vec<u64>,
    version: ProtocolVersion,
    /// The hash of `bytes`, if they travel ahead of their block.
    pub(super) prefetch_hash: Option<Hash>,
    /// The batch in which they did.
    pub(super) batch_number: Option<u64>,
}

impl Delivery {
    /// A command that lists or sums at least `min_prefetch_count` holds is prefetched.
    ///
    /// # Panics
    ///
    /// If `command` is a [`Command::Control`].
    pub fn new(command: &Command, min_prefetch_count: usize) -> Self {
        let (bytes, weight) = (Bytes::from(command.encode_in_block()), command.get_weight());
        let (kind, deadlines_ms) = match command {
            Command::DeliverHolds(source, _) | Command::DeliverPackedHolds(source, _) => {
                let (_, holds) = command.get_holds().expect("the command delivers holds");
                let deadlines_ms = holds.transfers.iter().filter_map(|hold| hold.deadline_ms);
                (DeliveryKind::Holds(*source), deadlines_ms.collect())
            }
            Command::ExpireHolds(holds) => {
                let deadlines_ms = holds.iter().filter_map(|hold| hold.transfer.deadline_ms);
                (DeliveryKind::Expiry, deadlines_ms.collect())
            }
            Command::DeliverOutcomes(source, _)
            | Command::DeliverPlannedOutcomes(source, ..)
            | Command::DeliverLateOutcomes(source, ..)
            | Command::ApplyVerdict(source, _) => (DeliveryKind::Outcomes(*source), Vec::new()),
            Command::DeliverFinalOutcomes(certified, ..) => {
                (DeliveryKind::Outcomes(certified.head.region), Vec::new())
            }
            Command::Control(_) => panic!("`command` is a control command, which is not paced"),
        };
        let may_refund_return = match command {
            Command::ExpireHolds(holds) => {
                holds.iter().any(|it| it.transfer.get_return().is_some())
            }
            Command::DeliverOutcomes(_, outcomes)
            | Command::DeliverPlannedOutcomes(_, outcomes, _) => !outcomes.refusals.is_empty(),
            _ => matches!(kind, DeliveryKind::Outcomes(_)),
        };
        let has_holds = !matches!(kind, DeliveryKind::Outcomes(_))
            || matches!(command, Command::DeliverPlannedOutcomes(..));
        let prefetch_hash = (has_holds && weight >= min_prefetch_count).then(|| hash_leaf(&bytes));
        let version = command.get_version();
        let expanded_byte_count = bytes.len()
            + command.count_details_bytes()
            + command.count_unplanned_refunds() * MAX_DETAILS_BYTES;
        Self {
            bytes,
            expanded_byte_count,
            weight,
            kind,
            may_refund_return,
            deadlines_ms,
            version,
            prefetch_hash,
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

    /// Removes the holds with a deadline outside of `range_ms` from an expiry, and returns their
    /// expiry, if there are any. Unlike a channel's holds, they do not depend on each other.
    pub(super) fn split_off_decidable_expiry(&mut self, range_ms: &Range<u64>) -> Option<Self> {
        let is_decidable = |deadline_ms: &u64| !range_ms.contains(deadline_ms);
        (self.kind == DeliveryKind::Expiry && self.deadlines_ms.iter().any(is_decidable))
            .then_some(())?;
        let Command::ExpireHolds(holds) = self.decode_command() else { return None };
        let (decidable, undecidable) = (holds.into_iter())
            .partition(|hold| hold.transfer.deadline_ms.as_ref().is_none_or(is_decidable));
        let create_expiry = |holds| Self::new(&Command::ExpireHolds(holds), usize::MAX);
        *self = create_expiry(undecidable);
        Some(create_expiry(decidable))
    }

    /// Returns the command that it encodes.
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
