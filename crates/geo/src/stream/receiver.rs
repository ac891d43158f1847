//! Receives one stream from one peer, and proposes its channel batches in order.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_merkle::{narrow_range_proof, verify_range};
use zledger_types::view::{CancellationView, PeerView, RegionView};
use zledger_types::{
    Alarm, AlarmKind, AlarmProof, CertifiedHead, ChannelBatch, ChannelBatchProof, Command, Hash,
    HoldBatch, MAX_CHANNEL_BATCH_SIZE, Now, RegionId, Stream, TreeHead, hash_stream_item,
};

use super::credit::Credit;
use super::get_profile;
use crate::amounts::StreamTotals;
use crate::heads::HeadReceiver;
use crate::message::{ChannelBatchRange, Epoch, StreamCursor};
use crate::output::Outputs;
use crate::{GatewayOutput, GatewayStore};

/// Bounds the transfers that are proposed and not yet applied.
const MAX_PROPOSED_TRANSFERS: u64 = 256 * MAX_CHANNEL_BATCH_SIZE as u64;
/// Bounds the same in channel batches, which hold few transfers if they were closed in real time.
const MAX_PROPOSED_CHANNEL_BATCHES: u64 = 4096;
/// The largest range that is accepted. The last channel batch of a range may exceed the profile's
/// size.
const MAX_RANGE_BYTES: u64 = 1 << 20;
/// About 2 minutes of heads under load, for ranges that a slow link delays behind their heads.
const MAX_HEAD_COUNT: usize = 8192;

/// Outlives sessions, so that a reconnect loses nothing that was received.
pub(crate) struct StreamReceiver {
    region: RegionId,
    peer: RegionId,
    stream: Stream,
    epoch: Epoch,
    /// Verified heads, by the size of the stream's tree.
    heads: BTreeMap<u64, Arc<CertifiedHead>>,
    /// Unverified ranges without gaps, up to `received_count`. Each has its head if that was known
    /// on arrival.
    queue: VecDeque<(ChannelBatchRange, Option<Arc<CertifiedHead>>)>,
    queued_bytes: u64,
    credit: Credit,
    received_count: u64,
    /// The range that contains channel batch `proposed_count`.
    verified: Option<VerifiedRange>,
    proposed_count: u64,
    /// The sequence number with which channel batch `proposed_count` must start.
    next_sequence: u64,
    /// Whether it may also start lower, because a closure may have ended the holds in between.
    may_be_late: bool,
    /// Of the proposed channel batches.
    totals: StreamTotals,
    /// See [`GatewayConfig::min_planned_backlog`](crate::GatewayConfig::min_planned_backlog).
    pub min_planned_backlog: u64,
}

/// Channel batches that a verified head commits to.
struct VerifiedRange {
    head: Arc<CertifiedHead>,
    first_index: u64,
    channel_batches: Vec<Bytes>,
    proof: Vec<Hash>,
}

impl StreamReceiver {
    pub fn new(
        (region, peer): (RegionId, RegionId),
        stream: Stream,
        view: &RegionView,
        epoch: Epoch,
        min_planned_backlog: u64,
    ) -> Self {
        let totals = StreamTotals::new(peer, stream, view);
        let may_be_late = stream == Stream::Outcomes
            && view.administration.readmissions.find_last_alarm_epoch(peer) > 0;
        let (closure, view) = (&view.channels[peer.index()].closure, &view.peers[peer.index()]);
        let (channel_batch_count, mut next_sequence) = get_applied_counts(view, stream);
        if stream == Stream::Outcomes {
            next_sequence = closure.get_resolved_prefix(next_sequence);
        }
        let mut receiver = Self {
            region,
            peer,
            stream,
            epoch,
            heads: BTreeMap::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            credit: Credit::new(get_profile(stream).window_bytes),
            received_count: channel_batch_count,
            verified: None,
            proposed_count: channel_batch_count,
            next_sequence,
            may_be_late,
            totals,
            min_planned_backlog,
        };
        if let Some(recorded_head) = &view.recorded_head {
            receiver.handle_verified_head(recorded_head);
        }
        receiver
    }

    /// Forgets the ranges from the first whose head was lost with the previous session. That one
    /// can never be verified, and a restart after the first status would repeat a whole window.
    pub fn open_session(&mut self) {
        self.credit = Credit::new(get_profile(self.stream).window_bytes);
        let is_orphan = |(range, head): &(ChannelBatchRange, Option<_>)| {
            head.is_none() && !self.heads.contains_key(&range.tree_size)
        };
        let Some(index) = self.queue.iter().position(is_orphan) else { return };
        self.received_count = self.queue[index].0.first_index.max(self.proposed_count);
        let costs = self.queue.drain(index..).map(|(range, _)| range.get_window_cost());
        self.queued_bytes -= costs.sum::<u64>();
    }

    pub fn get_cursor(&self) -> StreamCursor {
        StreamCursor {
            epoch: self.epoch,
            next_index: self.received_count,
            window_bytes: self.credit.get_window_bytes().saturating_sub(self.queued_bytes),
        }
    }

    /// Returns the number of channel batches in the newest verified head, and of those that were
    /// proposed.
    pub fn get_progress(&self) -> (u64, u64) {
        (self.heads.last_key_value().map_or(0, |(size, _)| *size), self.proposed_count)
    }

    pub fn handle_verified_head(&mut self, certified: &Arc<CertifiedHead>) {
        self.heads.insert(self.get_tree(certified).size, certified.clone());
        while self.heads.first_key_value().is_some_and(|(size, _)| *size <= self.proposed_count)
            || self.heads.len() > MAX_HEAD_COUNT
        {
            self.heads.pop_first();
        }
    }

    pub fn handle_range(&mut self, range: ChannelBatchRange) {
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
            let head = self.heads.get(&range.tree_size).cloned();
            self.queue.push_back((range, head));
        }
    }

    /// Proposes channel batches up to sequence number `max_sequence`, while few enough are waiting
    /// to be applied. It checks every condition of the state machine, which therefore ignores none.
    pub fn poll_deliveries(
        &mut self,
        now: Now,
        view: &RegionView,
        max_sequence: u64,
        store: &impl GatewayStore,
        heads: &mut HeadReceiver,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let CancellationView { masks, sendable_count, .. } =
            &view.channels[self.peer.index()].cancellations;
        let has_backlog = view.expects_release_plans(self.peer, self.min_planned_backlog);
        self.totals.skip_resolved_batches(view.channels[self.peer.index()].resolving_index);
        let view = &view.peers[self.peer.index()];
        let is_starved = self.queue.is_empty() && self.get_progress().0 > self.received_count;
        self.credit.advance(now, is_starved);
        let (applied_channel_batches, applied_transfers) = get_applied_counts(view, self.stream);
        while self.proposed_count < applied_channel_batches + MAX_PROPOSED_CHANNEL_BATCHES
            && self.next_sequence < applied_transfers + MAX_PROPOSED_TRANSFERS
            && !heads.alarms.is_stopped(self.peer)
            && let Some(result) = self.decode_next_channel_batch()
        {
            let channel_batch = match result {
                Ok(channel_batch) => channel_batch,
                Err(alarm) => {
                    heads.alarms.raise_alarm(alarm);
                    break;
                }
            };
            let (end_sequence, key) = (channel_batch.get_sequences().end, (self.peer, self.stream));
            if end_sequence > max_sequence {
                break;
            }
            let counts = (self.proposed_count + 1, end_sequence);
            let Some(recorded_head) = heads.acquire_recorded_head(now, key, counts, outputs) else {
                break;
            };
            let plan = match &channel_batch {
                ChannelBatch::Outcomes(outcomes)
                    if has_backlog
                        && end_sequence < *sendable_count
                        && !self.totals.is_late(outcomes.first_sequence) =>
                {
                    self.totals.create_plan(outcomes, store)
                }
                _ => Ok(None),
            };
            let add_channel_batch =
                |plan| self.totals.add_channel_batch(&channel_batch, store).map(|()| plan);
            let plan = match plan.and_then(add_channel_batch) {
                // Only a deposed leader finds a hold that it has not resolved discarded.
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                result => result?,
            };
            let summary = &recorded_head.head.channels[self.region.index()];
            let ignores_mask = matches!(&channel_batch, ChannelBatch::Outcomes(outcomes) if masks.list_refused_offsets(outcomes).is_none());
            if ignores_mask || !self.totals.matches_summary(summary, end_sequence) {
                heads.alarms.raise_invalid_head(recorded_head);
                break;
            }
            (self.proposed_count, self.next_sequence) = (self.proposed_count + 1, end_sequence);
            self.may_be_late = false;
            outputs.push(GatewayOutput::Propose(match channel_batch {
                ChannelBatch::Holds(channel_batch) => {
                    Command::DeliverHolds(self.peer, channel_batch)
                }
                ChannelBatch::Outcomes(outcomes)
                    if self.totals.is_late(outcomes.first_sequence) =>
                {
                    Command::DeliverLateOutcomes(self.peer, self.proposed_count - 1, outcomes)
                }
                ChannelBatch::Outcomes(outcomes) => match plan {
                    Some(plan) => Command::DeliverPlannedOutcomes(self.peer, outcomes, plan.into()),
                    None => Command::DeliverOutcomes(self.peer, outcomes),
                },
            }));
        }
        Ok(())
    }

    /// Returns channel batch `proposed_count`, after verifying the next range if necessary.
    fn decode_next_channel_batch(&mut self) -> Option<Result<ChannelBatch, Alarm>> {
        let index = self.proposed_count;
        self.verified
            .take_if(|range| range.first_index + range.channel_batches.len() as u64 <= index);
        if self.verified.is_none() {
            self.verified = self.verify_next_range();
        }
        let range = self.verified.as_ref()?;
        let bytes = &range.channel_batches[(index - range.first_index) as usize];
        let channel_batch =
            ChannelBatch::decode_certified(bytes, &range.head.head, self.region, self.stream)
                .filter(|channel_batch| {
                    let start = channel_batch.get_sequences().start;
                    start == self.next_sequence || self.may_be_late && start < self.next_sequence
                });
        Some(channel_batch.ok_or_else(|| self.create_alarm(range)))
    }

    fn verify_next_range(&mut self) -> Option<VerifiedRange> {
        let (range, head) = self.queue.front()?;
        // Without a tree this large, the range's head is still in transit.
        let head = head.as_ref().or_else(|| Some(self.heads.range(range.tree_size..).next()?.1));
        let head = head?.clone();
        let (range, _) = self.queue.pop_front()?;
        self.queued_bytes -= range.get_window_cost();
        self.credit.record_consumption(range.get_window_cost());
        let channel_batches =
            range.split_channel_batches().map(decompress_items).filter(|channel_batches| {
                let leaves = hash_channel_batches(channel_batches);
                verify_range(&leaves, range.first_index, &range.proof, &self.get_tree(&head))
                    .is_ok()
            });
        let ChannelBatchRange { first_index, proof, .. } = range;
        if channel_batches.is_none() {
            let (peer, stream) = (self.peer, self.stream);
            tracing::debug!(%peer, ?stream, first_index, "discarded an unverifiable range");
            self.queue.clear();
            (self.queued_bytes, self.received_count) = (0, self.proposed_count);
            self.epoch = self.epoch.wrapping_add(1);
        }
        Some(VerifiedRange { head, first_index, channel_batches: channel_batches?, proof })
    }

    /// Returns the evidence against channel batch `proposed_count`. It includes the previous
    /// channel batch if `range` does, which proves a gap or an overlap between the two.
    fn create_alarm(&self, range: &VerifiedRange) -> Alarm {
        let VerifiedRange { head, first_index, channel_batches, proof } = range;
        let indexes =
            self.proposed_count.saturating_sub(1).max(*first_index)..self.proposed_count + 1;
        let get_channel_batch = |index| channel_batches[(index - first_index) as usize].to_vec();
        let (leaves, size) = (hash_channel_batches(channel_batches), self.get_tree(head).size);
        let proof = ChannelBatchProof {
            peer: self.region,
            stream: self.stream,
            first_index: indexes.start,
            channel_batches: indexes.clone().map(get_channel_batch).collect(),
            hashes: narrow_range_proof(&leaves, *first_index, proof, size, indexes),
        };
        Alarm {
            region: self.peer,
            kind: AlarmKind::InvalidHead,
            evidence: vec![head.clone()],
            proof: Some(AlarmProof::ChannelBatches(proof)),
        }
    }

    fn get_tree(&self, certified: &CertifiedHead) -> TreeHead {
        certified.head.channels[self.region.index()].get_tree(self.stream)
    }
}

/// A malformed frame stays as it is, so the proof or the decoder refuses it.
fn decompress_items(items: Vec<Bytes>) -> Vec<Bytes> {
    let decompress = |item: Bytes| HoldBatch::decompress_item(&item).map_or(item, Bytes::from);
    items.into_iter().map(decompress).collect()
}

fn hash_channel_batches(channel_batches: &[Bytes]) -> Vec<Hash> {
    channel_batches.iter().map(|channel_batch| hash_stream_item(channel_batch)).collect()
}

/// Returns the number of the stream's channel batches that were applied, and of the transfers in
/// them.
fn get_applied_counts(view: &PeerView, stream: Stream) -> (u64, u64) {
    match stream {
        Stream::Holds => (view.delivered_hold_batches, view.decided_count),
        Stream::Outcomes => (view.delivered_outcome_batches, view.resolved_count),
    }
}
