//! Receives one stream from one peer, and proposes its parcels in order.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use zledger_merkle::{hash_leaf, verify_range};
use zledger_types::encoding::Format;
use zledger_types::{
    Alarm, AlarmKind, ChannelSummary, Command, HoldParcel, MAX_PARCEL_SIZE, Now, OutcomeParcel,
    PeerView, RegionId, Stream, TreeHead,
};

use super::get_profile;
use crate::GatewayOutput;
use crate::heads::HeadReceiver;
use crate::message::{Epoch, ParcelRange, StreamCursor};
use crate::output::Outputs;

/// Bounds the transfers that are proposed and not yet applied.
const MAX_PROPOSED_TRANSFERS: u64 = 128 * MAX_PARCEL_SIZE as u64;
/// Bounds the same in parcels, which hold few transfers if they were sealed in real time.
const MAX_PROPOSED_PARCELS: u64 = 4096;
/// The largest range that is accepted. The last parcel of a range may exceed the profile's size.
const MAX_RANGE_BYTES: u64 = 1 << 20;
/// About 2 minutes of heads under load, for ranges that a slow link delays behind their heads.
const MAX_TREE_COUNT: usize = 8192;

/// Outlives sessions, so that a reconnect loses nothing that was received.
pub(crate) struct StreamReceiver {
    region: RegionId,
    peer: RegionId,
    stream: Stream,
    epoch: Epoch,
    /// The stream's trees in proven heads, by size.
    trees: BTreeMap<u64, TreeHead>,
    /// Unverified ranges without gaps, up to `received_count`. Each has its tree if that was known
    /// on arrival.
    queue: VecDeque<(ParcelRange, Option<TreeHead>)>,
    queued_bytes: u64,
    received_count: u64,
    /// Verified parcels, from index `proposed_count` on.
    verified: VecDeque<Bytes>,
    proposed_count: u64,
    /// The sequence number with which parcel `proposed_count` must start.
    next_sequence: u64,
}

impl StreamReceiver {
    pub fn new(
        (region, peer): (RegionId, RegionId),
        stream: Stream,
        view: &PeerView,
        epoch: Epoch,
    ) -> Self {
        let (parcel_count, next_sequence) = get_applied_counts(view, stream);
        let mut receiver = Self {
            region,
            peer,
            stream,
            epoch,
            trees: BTreeMap::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            received_count: parcel_count,
            verified: VecDeque::new(),
            proposed_count: parcel_count,
            next_sequence,
        };
        if let Some(anchor) = &view.anchor {
            receiver.handle_summary(&anchor.head.channels[region.index()]);
        }
        receiver
    }

    pub fn get_cursor(&self) -> StreamCursor {
        StreamCursor {
            epoch: self.epoch,
            next_index: self.received_count,
            window_bytes: get_profile(self.stream).window_bytes.saturating_sub(self.queued_bytes),
        }
    }

    /// Takes the peer's side of the channel from a newly proven head.
    pub fn handle_summary(&mut self, summary: &ChannelSummary) {
        let tree = summary.get_tree(self.stream);
        self.trees.insert(tree.size, tree);
        while self.trees.first_key_value().is_some_and(|(size, _)| *size <= self.proposed_count)
            || self.trees.len() > MAX_TREE_COUNT
        {
            self.trees.pop_first();
        }
    }

    pub fn handle_range(&mut self, range: ParcelRange) {
        let cost = range.get_window_cost();
        let capacity = get_profile(self.stream).window_bytes + MAX_RANGE_BYTES;
        if range.first_index > self.received_count {
            if range.epoch == self.epoch {
                self.epoch = self.epoch.wrapping_add(1);
            }
        } else if range.get_end_index() > self.received_count
            && cost <= MAX_RANGE_BYTES
            && self.queued_bytes + cost <= capacity
        {
            self.received_count = range.get_end_index();
            self.queued_bytes += cost;
            let tree = self.trees.get(&range.tree_size).copied();
            self.queue.push_back((range, tree));
        }
    }

    /// Proposes parcels while few enough are waiting to be applied.
    pub fn poll_deliveries(
        &mut self,
        now: Now,
        view: &PeerView,
        heads: &mut HeadReceiver,
        outputs: &mut Outputs,
    ) {
        let (applied_parcels, applied_transfers) = get_applied_counts(view, self.stream);
        while self.proposed_count < applied_parcels + MAX_PROPOSED_PARCELS
            && self.next_sequence < applied_transfers + MAX_PROPOSED_TRANSFERS
            && !heads.has_alarm(self.peer)
            && let Some(parcel) = self.peek_verified()
            && let Some(anchor) =
                heads.acquire_anchor(now, (self.peer, self.stream), self.proposed_count, outputs)
        {
            match self.decode_parcel(&parcel, &anchor.head.channels[self.region.index()]) {
                Some(command) => {
                    self.verified.pop_front();
                    self.proposed_count += 1;
                    self.next_sequence += command.get_weight() as u64;
                    outputs.push(GatewayOutput::Propose(command));
                }
                None => {
                    let (region, kind) = (self.peer, AlarmKind::InvalidHead);
                    heads.raise_alarm(Alarm { region, kind, evidence: vec![anchor] });
                }
            }
        }
    }

    /// Returns parcel `proposed_count`, after verifying the next range if necessary.
    fn peek_verified(&mut self) -> Option<Bytes> {
        if self.verified.is_empty() {
            self.verify_next_range();
        }
        self.verified.front().cloned()
    }

    fn verify_next_range(&mut self) {
        let Some((range, tree)) = self.queue.front() else { return };
        // Without a tree this large, the range's head is still in transit.
        let Some(tree) = tree.or_else(|| Some(*self.trees.range(range.tree_size..).next()?.1))
        else {
            return;
        };
        let parcels = range.split_parcels().filter(|parcels| {
            let leaves: Vec<_> = parcels.iter().map(|parcel| hash_leaf(parcel)).collect();
            verify_range(&leaves, range.first_index, &range.proof, &tree).is_ok()
        });
        if let Some(parcels) = parcels {
            let overlap_count = (self.proposed_count - range.first_index) as usize;
            self.verified.extend(parcels.into_iter().skip(overlap_count));
            self.queued_bytes -= range.get_window_cost();
            self.queue.pop_front();
        } else {
            let (peer, stream, first_index) = (self.peer, self.stream, range.first_index);
            tracing::debug!(%peer, ?stream, first_index, "discarded an unverifiable range");
            self.queue.clear();
            (self.queued_bytes, self.received_count) = (0, self.proposed_count);
            self.epoch = self.epoch.wrapping_add(1);
        }
    }

    /// Returns `None` if a certified parcel contradicts its position or its head's `summary`.
    fn decode_parcel(&self, bytes: &[u8], summary: &ChannelSummary) -> Option<Command> {
        let (first_sequence, end_sequence, command) = match self.stream {
            Stream::Holds => {
                let parcel = HoldParcel::decode(bytes).ok()?;
                (
                    parcel.first_sequence,
                    summary.sent_count,
                    Command::DeliverHolds(self.peer, parcel),
                )
            }
            Stream::Outcomes => {
                let parcel = OutcomeParcel::decode(bytes).ok()?;
                let first_sequence = parcel.first_sequence;
                (first_sequence, summary.decided_count, Command::DeliverOutcomes(self.peer, parcel))
            }
        };
        let count = command.get_weight();
        let is_valid = first_sequence == self.next_sequence
            && (1..=MAX_PARCEL_SIZE).contains(&count)
            && first_sequence + count as u64 <= end_sequence;
        is_valid.then_some(command)
    }
}

/// Returns the number of the stream's parcels that were applied, and of the transfers in them.
fn get_applied_counts(view: &PeerView, stream: Stream) -> (u64, u64) {
    match stream {
        Stream::Holds => (view.delivered_hold_parcels, view.decided_count),
        Stream::Outcomes => (view.delivered_outcome_parcels, view.resolved_count),
    }
}
