//! Blocks: the input of the state machine, and the header that commits to its output.

pub(crate) mod request_frames;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::request_frames::REQUESTS_PER_FRAME;
use crate::encoding::compression::MIN_COMPRESSED_DETAILS_BYTES;
use crate::encoding::{Format, Tag, append_encoding, deliveries};
use crate::{
    Alarm, CertifiedHead, GlobalEntry, Hash, HoldBatch, LinkState, MAX_CHANNEL_BATCH_SIZE,
    NumberedHold, OutcomeBatch, PackedHolds, ProtocolVersion, RegionId, ReleasePlan, Request,
    TreeHead,
};

/// The payload of one entry of a region's log. An entry without a payload is an empty block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// A packed [`LedgerTime`](crate::LedgerTime) that a majority's clocks support, or 0. Execution
    /// raises it to the previous block's time if it is lower.
    pub time_ms: u64,
    /// Whether every replica signs its head after this block.
    pub is_signing_point: bool,
    /// Executed first. Request `i` is event `i`. No key occurs twice in a region's log.
    pub requests: Vec<Request>,
    /// Executed after the requests.
    pub commands: Vec<Command>,
}

impl Block {
    /// Returns the start of the encoding of this block with `command_count` further commands, whose
    /// highest version is `version`. Their [encodings](Command::encode_in_block) complete it.
    /// Requests with details are compressed.
    pub fn encode_prefix(&self, command_count: usize, version: ProtocolVersion) -> Vec<u8> {
        let Self { time_ms, is_signing_point, requests, commands } = self;
        let mut buffer = Vec::with_capacity(128);
        buffer.extend_from_slice(&[Self::TAG as u8, self.get_version().max(version).0]);
        if self.count_request_details_bytes() < MIN_COMPRESSED_DETAILS_BYTES {
            append_encoding(&(time_ms, is_signing_point, requests), &mut buffer);
        } else {
            request_frames::write_fields(self, &mut buffer);
        }
        // A sequence is its length and its elements.
        append_encoding(&(commands.len() + command_count), &mut buffer);
        commands.iter().for_each(|command| append_encoding(command, &mut buffer));
        buffer
    }

    /// Returns the total length of the details in the requests and the delivered holds.
    pub fn count_details_bytes(&self) -> usize {
        let commands = self.commands.iter().map(Command::count_details_bytes);
        self.count_request_details_bytes() + commands.sum::<usize>()
    }

    fn count_request_details_bytes(&self) -> usize {
        self.requests.iter().map(Request::count_details_bytes).sum()
    }
}

impl Format for Block {
    const TAG: Tag = Tag::Block;

    fn read_body(input: &mut &[u8]) -> Option<Self> {
        deliveries::read_block(input)
    }

    fn get_version(&self) -> ProtocolVersion {
        let commands = self.commands.iter().map(Command::get_version);
        ProtocolVersion::find_highest(
            self.requests.iter().map(Request::get_version).chain(commands),
        )
    }
}

/// A write that the region's own leader originates. A stale or repeated one has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Credits or refuses the next channel batch from the region. A recorded head must cover it.
    DeliverHolds(RegionId, HoldBatch),
    /// Releases or refunds the next holds for the region. A recorded head must cover it.
    DeliverOutcomes(RegionId, OutcomeBatch),
    /// Changes state other than balances.
    Control(Control),
    /// Releases or refunds the next holds of a stopped channel, by the destination's
    /// [final](crate::Head::find_final_count) head. The parcel is no leaf of a stream. It follows
    /// the given number of holds, which stay open.
    DeliverFinalOutcomes(Arc<CertifiedHead>, OutcomeBatch, u64),
    /// Refunds each of these holds whose deadline has passed, if it never left the region.
    ExpireHolds(Vec<NumberedHold>),
    /// Like `DeliverHolds`, in fewer bytes.
    DeliverPackedHolds(RegionId, Box<PackedHolds>),
    /// Like `DeliverOutcomes`, with what execution would otherwise read from the outbox.
    DeliverPlannedOutcomes(RegionId, OutcomeBatch, Box<ReleasePlan>),
    /// Like `DeliverOutcomes`, for the channel batch at this index of a readmitted region's stream.
    /// It passes over the holds that have ended while the channel was stopped.
    DeliverLateOutcomes(RegionId, u64, OutcomeBatch),
    /// Ends the oldest open holds for the region, below this sequence number, by the recorded
    /// verdict. It covers at most [`MAX_CHANNEL_BATCH_SIZE`] sequence numbers.
    ApplyVerdict(RegionId, u64),
}

impl Command {
    /// Returns the source and the channel batch, if the command delivers holds in either form.
    pub fn get_holds(&self) -> Option<(RegionId, &HoldBatch)> {
        match self {
            Self::DeliverHolds(source, holds) => Some((*source, holds)),
            Self::DeliverPackedHolds(source, packed) => Some((*source, packed.get_holds())),
            _ => None,
        }
    }

    /// Returns the deciding region and the channel batch, if the command delivers a leaf of that
    /// region's outcome stream in either form.
    pub fn get_outcomes(&self) -> Option<(RegionId, &OutcomeBatch)> {
        match self {
            Self::DeliverOutcomes(peer, outcomes)
            | Self::DeliverLateOutcomes(peer, _, outcomes)
            | Self::DeliverPlannedOutcomes(peer, outcomes, _) => Some((*peer, outcomes)),
            _ => None,
        }
    }

    /// Returns the total length of the details of the delivered or expired holds. It decodes no packed ones.
    pub fn count_details_bytes(&self) -> usize {
        match self {
            Self::DeliverHolds(_, holds) => holds.count_details_bytes(),
            Self::DeliverPackedHolds(_, packed) => packed.get_details_byte_count(),
            Self::ExpireHolds(holds) => {
                holds.iter().map(|it| it.transfer.count_details_bytes()).sum()
            }
            _ => 0,
        }
    }

    /// Returns an upper bound of the refunded holds that execution reads from the outbox, and so adds
    /// to the block's events.
    pub fn count_unplanned_refunds(&self) -> usize {
        match self {
            Self::DeliverOutcomes(_, outcomes)
            | Self::DeliverLateOutcomes(_, _, outcomes)
            | Self::DeliverFinalOutcomes(_, outcomes, _) => outcomes.refusals.len(),
            Self::ApplyVerdict(..) => MAX_CHANNEL_BATCH_SIZE,
            _ => 0,
        }
    }

    /// Returns the bytes that the command has in the encoding of a block.
    pub fn encode_in_block(&self) -> Vec<u8> {
        let mut buffer = Vec::new();
        deliveries::write_command(self, &mut buffer);
        buffer
    }

    /// Returns the lowest version that has the command.
    pub fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::DeliverHolds(_, channel_batch) => channel_batch.get_version(),
            Self::DeliverOutcomes(_, channel_batch) => channel_batch.get_version(),
            Self::Control(control) => control.get_version(),
            Self::DeliverFinalOutcomes(certified, channel_batch, _) => {
                ProtocolVersion::V3.max(certified.get_version()).max(channel_batch.get_version())
            }
            Self::ExpireHolds(_)
            | Self::DeliverPackedHolds(..)
            | Self::DeliverPlannedOutcomes(..)
            | Self::DeliverLateOutcomes(..)
            | Self::ApplyVerdict(..) => ProtocolVersion::V4,
        }
    }

    /// Returns the cost of ordering and executing the command, in units of one transfer.
    pub fn get_weight(&self) -> usize {
        match self {
            Self::DeliverHolds(_, channel_batch) => channel_batch.transfers.len(),
            Self::DeliverPackedHolds(_, packed) => packed.get_transfer_count(),
            Self::DeliverOutcomes(_, channel_batch)
            | Self::DeliverPlannedOutcomes(_, channel_batch, _)
            | Self::DeliverLateOutcomes(_, _, channel_batch)
            | Self::DeliverFinalOutcomes(_, channel_batch, _) => channel_batch.count as usize,
            Self::ApplyVerdict(..) => MAX_CHANNEL_BATCH_SIZE,
            Self::Control(Control::WriteGlobalLog { entries, .. }) => 1 + 64 * entries.len(),
            Self::Control(_) => 1,
            Self::ExpireHolds(holds) => holds.len(),
        }
    }
}

/// A command that is recorded as one event and moves no money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// Records verified heads of other regions. Heads below the recorded ones are ignored.
    RecordHeads {
        /// A head whose consistency with the recorded head was verified. It becomes the recorded
        /// head.
        head: Arc<CertifiedHead>,
        /// The heads of third regions that `head` depends on, unless already recorded.
        dependencies: Vec<Arc<CertifiedHead>>,
    },
    /// Records the state of the link to the region.
    SetLinkState(RegionId, LinkState),
    /// Stores this region's state as a member of the global consensus group.
    WriteGlobalLog {
        /// The global term.
        term: u64,
        /// The region that has this region's vote in `term`.
        vote: Option<RegionId>,
        /// The index of `entries[0]`. Uncommitted entries from there on are replaced, unless
        /// `entries` is empty.
        first_index: u64,
        /// The new entries.
        entries: Vec<GlobalEntry>,
    },
    /// Turns the stored global entries up to this index into checkpoints.
    CommitGlobalLog(u64),
    /// Raises the checkpoint at which remote accounts are read.
    SetReadableCheckpoint(u64),
    /// Stops the channels with a region, or all channels if it is this region. Only the first
    /// alarm about a region is kept.
    RaiseAlarm(Arc<Alarm>),
    /// Records that an operator attested the disk of one of this region's replicas. It changes no
    /// state, and may be recorded more than once.
    RecordAttestation(Box<crate::DiskAttestation>),
    /// Raises the base of the global log. It creates no checkpoint by itself.
    SetGlobalBase(crate::GlobalBase),
    /// Records the next member set of another region, or the endorsement of this region's.
    RecordMemberSet(Arc<crate::EndorsedMemberSet>),
    /// The first event of a [`Command::DeliverFinalOutcomes`]. As a command, it sets
    /// [`ClosureState::has_peer_closed`](crate::view::ClosureState::has_peer_closed).
    RecordFinalHead(Arc<CertifiedHead>),
    /// Shortens every drain limit by the milliseconds that the leader's monotonic clock has counted.
    CountDownDrainLimits(u32),
    /// Makes every replica compute the [`StateRoot`](crate::StateRoot) after this block, if it is
    /// sealed. It changes no state.
    CaptureState {
        /// Whether the replicas also keep that state for a while, so that it can be copied.
        is_retained: bool,
    },
    /// Records the root of an earlier block of this region. It changes no state.
    RecordStateRoot(Arc<crate::CertifiedStateRoot>),
    /// Records whether the region has accepted a head from after this region's last restore. The
    /// restored state may have forgotten what was sent, so no hold for it is cancelled until then.
    SetHeadConfirmed(RegionId, bool),
    /// A step of this region's readmission. Only a restore writes it.
    Rebuild(crate::RebuildStep),
    /// Has the effect of an approval, for a readmission that a majority of the others has approved.
    AdoptReadmission(Box<crate::Adoption>),
    /// Clears [`Administration::has_resumed_local_writes`](crate::Administration). A leader records
    /// it ahead of any other block after a restore, or an election without a recovered quorum.
    StopLocalWrites,
    /// Records the only banks of which the region has ISO 20022 payments as their source, or can get
    /// any without a change of their debit scope. Only the first record of a region is kept. The list
    /// is empty if an alarm has stopped the channel before the region answered.
    RecordDebitedBanks(RegionId, Vec<crate::BankId>),
    /// Sets [`Administration::head_secret`](crate::Administration::head_secret), unless it is set.
    SetHeadSecret(Hash),
    /// The first event of a [`Command::ApplyVerdict`]. As a command, it is ignored.
    CiteVerdict(RegionId),
}

impl Control {
    /// Returns the lowest version that has the command.
    pub fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::RecordHeads { head, dependencies } => {
                CertifiedHead::find_version(dependencies.iter().chain([head]))
            }
            Self::WriteGlobalLog { entries, .. } => ProtocolVersion::find_highest(
                entries.iter().flat_map(|entry| &entry.proposal).map(Format::get_version),
            ),
            Self::RaiseAlarm(alarm) => alarm.get_version(),
            Self::SetHeadConfirmed(..) | Self::Rebuild(_) | Self::AdoptReadmission(_) => {
                ProtocolVersion::V4
            }
            Self::SetLinkState(_, state) if state.has_window() => ProtocolVersion::V4,
            Self::SetLinkState(..)
            | Self::CommitGlobalLog(_)
            | Self::SetReadableCheckpoint(_)
            | Self::RecordAttestation(_)
            | Self::SetGlobalBase(_)
            | Self::RecordMemberSet(_) => ProtocolVersion::V1,
            Self::RecordFinalHead(certified) => ProtocolVersion::V3.max(certified.get_version()),
            Self::CountDownDrainLimits(_)
            | Self::RecordDebitedBanks(..)
            | Self::StopLocalWrites
            | Self::CiteVerdict(_)
            | Self::SetHeadSecret(_) => ProtocolVersion::V4,
            Self::CaptureState { .. } | Self::RecordStateRoot(_) => ProtocolVersion::V4,
        }
    }
}

/// The commitment to one executed block. Its hash is leaf `height - 1` of the region's tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHeader {
    /// The region that ordered the block.
    pub region: RegionId,
    /// The index of the block's log entry, from 1.
    pub height: u64,
    /// The hash of the previous header, or the ledger id at height 1.
    pub previous: Hash,
    /// A packed [`LedgerTime`](crate::LedgerTime), which never decreases along the chain.
    pub time_ms: u64,
    /// See [`Block::is_signing_point`].
    pub is_signing_point: bool,
    /// The tree of the block's events.
    pub events: TreeHead,
}

impl Format for BlockHeader {
    const TAG: Tag = Tag::BlockHeader;
}
