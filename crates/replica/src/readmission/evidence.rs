//! Collects what one peer has consumed beyond a backup.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use zledger_state::Ledger;
use zledger_types::encoding::Format;
use zledger_types::service::{ChannelStatement, ChannelTraffic, EvidencePage, EvidenceQuery};
use zledger_types::view::PeerView;
use zledger_types::{
    AccountId, CertifiedHead, ChannelSummary, Currency, Flows, Genesis, Hash, Head, HoldBatch,
    Membership, NumberedHold, OutcomeBatch, ReadmissionRequest, Reason, RegionId, Tally, Transfer,
};

use super::require;

/// Pages through one peer's evidence. It reads the peer's blocks backwards, until it has all that
/// the backup lacks.
pub struct EvidenceCollector {
    /// The region whose evidence it is.
    pub peer: RegionId,
    /// The backup's cursors.
    pub(super) base: PeerView,
    /// Whether the evidence precedes the approval.
    is_preview: bool,
    /// The number of the backup's holds for the peer before the first that has not ended.
    pub(super) base_resolved_count: u64,
    /// The number of the backup's outcomes that it knows the peer to have applied.
    pub(super) base_applied_count: u64,
    base_flows: BTreeMap<Currency, Flows>,
    base_height: u64,
    base_epoch: u32,
    membership: Arc<Membership>,
    statement: Option<Box<ChannelStatement>>,
    /// The peer's last block that was not read.
    next_height: u64,
    /// The peer's holds from `base.decided_count` to the end of its tree, with their Unix times.
    sent_holds: VecDeque<(NumberedHold, u64)>,
    /// The height and hash of the last heads that the peer has recorded up to `base_height`.
    base_heads: Vec<(u64, Hash)>,
    /// The channel batches that the peer has applied, and that end above `base_resolved_count`.
    pub(super) received_holds: VecDeque<HoldBatch>,
    /// The channel batches that the peer has applied, and that end above `base.decided_count`.
    pub(super) received_outcomes: VecDeque<OutcomeBatch>,
    /// Those that start below `base.decided_count`, and end above `base_applied_count`.
    pub(super) base_outcomes: VecDeque<OutcomeBatch>,
    /// The peer's channel batches that the backup has not applied.
    pub(super) sent_outcomes: Vec<OutcomeBatch>,
    /// The reasons of the peer's cancelled holds that no applied channel batch has refused.
    cancellations: BTreeMap<u64, Reason>,
    /// The endings that final heads and verdicts gave to the peer's holds, by their end sequence.
    final_outcomes: BTreeMap<u64, OutcomeBatch>,
    /// The number of holds in `final_outcomes`.
    final_count: u64,
    /// Whether the peer has recorded a final head at a height of the backup, and not of an earlier epoch.
    pub(super) has_final_head_in_base: bool,
}

impl EvidenceCollector {
    /// `ledger` is the state at the end of the backup.
    pub fn new(ledger: &Ledger, peer: RegionId) -> Self {
        let view = ledger.get_view();
        let resolved_count = view.peers[peer.index()].resolved_count;
        let side = view.foreign_heads.get_channel(peer, view.membership.region);
        Self {
            peer,
            base: view.peers[peer.index()].clone(),
            is_preview: false,
            base_resolved_count: (view.channels[peer.index()].closure)
                .get_resolved_prefix(resolved_count),
            base_applied_count: side.map_or(0, |side| side.resolved_count),
            base_flows: view.channels[peer.index()].flows.clone(),
            base_height: view.height,
            base_epoch: view.administration.readmissions.get_epoch(view.membership.region),
            membership: view.membership,
            statement: None,
            next_height: 0,
            sent_holds: VecDeque::new(),
            base_heads: Vec::new(),
            received_holds: VecDeque::new(),
            received_outcomes: VecDeque::new(),
            base_outcomes: VecDeque::new(),
            sent_outcomes: Vec::new(),
            cancellations: BTreeMap::new(),
            final_outcomes: BTreeMap::new(),
            final_count: 0,
            has_final_head_in_base: false,
        }
    }

    /// Like [`Self::new`], for a request that is not approved yet. A plan from this evidence only
    /// shows that a rebuild is possible, because the peer's cursors can still move.
    pub fn create_preview(ledger: &Ledger, peer: RegionId) -> Self {
        Self { is_preview: true, ..Self::new(ledger, peer) }
    }

    /// Returns the next query for the peer, or `None` once the evidence is complete.
    pub fn get_next_query(&self) -> Option<EvidenceQuery> {
        let Some(statement) = &self.statement else {
            return Some(if self.is_preview {
                EvidenceQuery::Preview
            } else {
                EvidenceQuery::Statement
            });
        };
        let summary = self.get_summary();
        let first_sent = self
            .sent_holds
            .front()
            .map_or(statement.sendable_count, |sent_hold| sent_hold.0.sequence);
        let first_hold =
            self.received_holds.front().map(|channel_batch| channel_batch.first_sequence);
        let first_outcome = self.base_outcomes.front().or(self.received_outcomes.front());
        let first_outcome = first_outcome.map_or(statement.streamed_count, |it| it.first_sequence);
        if first_sent > self.base.decided_count
            || first_outcome > self.base_applied_count.min(self.base.decided_count)
            || self.final_count < statement.final_count
            || first_hold.unwrap_or(summary.decided_count) > self.base_resolved_count
            || self.base_heads.is_empty() && self.find_lost_head().is_some() && self.next_height > 0
        {
            return Some(EvidenceQuery::Blocks(self.next_height));
        }
        let index = self.base.delivered_outcome_batches + self.sent_outcomes.len() as u64;
        (index < summary.outcomes.size).then_some(EvidenceQuery::Outcomes(index))
    }

    /// Takes the answer to [`Self::get_next_query`].
    pub fn add_page(&mut self, page: EvidencePage) -> io::Result<()> {
        match (self.get_next_query(), page) {
            (
                Some(EvidenceQuery::Statement | EvidenceQuery::Preview),
                EvidencePage::Statement(statement),
            ) if statement.cut.get_channel(self.peer, self.membership.region).is_some() => {
                self.next_height = statement.cut.get_height(self.peer);
                let head = statement.cut.get_head(self.membership.region);
                self.add_heads(head.map(|head| (head.height(), head.compute_hash())));
                self.statement = Some(statement);
            }
            (Some(EvidenceQuery::Blocks(height)), EvidencePage::Blocks(traffic))
                if (1..=height).contains(&traffic.first_height) =>
            {
                self.add_traffic(traffic);
            }
            (Some(EvidenceQuery::Outcomes(index)), EvidencePage::Outcomes(channel_batches))
                if !channel_batches.is_empty() =>
            {
                let count = self.get_summary().outcomes.size - index;
                self.sent_outcomes.extend(channel_batches.into_iter().take(count as usize));
            }
            (query, _) => {
                let message = format!("region {} gave an invalid answer to {query:?}", self.peer);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(())
    }

    /// The height and hash of the last heads that the peer has recorded at heights of the backup.
    /// A backup without one of them is a fork of the chain that the peer has followed.
    pub(super) fn get_base_heads(&self) -> &[(u64, Hash)] {
        &self.base_heads
    }

    /// Returns the peer's holds that the lost blocks may have decided, and whose outcome neither
    /// the backup nor the peer has.
    pub(super) fn get_unapplied_sequences(&self) -> Range<u64> {
        let start = self.base.decided_count.max(self.get_statement().streamed_count);
        start..self.get_statement().sendable_count
    }

    /// Returns the sums of the credited holds below [`Self::get_unapplied_sequences`].
    pub(super) fn sum_known_credits(&self) -> Option<BTreeMap<Currency, Tally>> {
        if self.get_statement().streamed_count < self.base.decided_count {
            return Some(
                self.base_flows.iter().map(|(&key, flows)| (key, flows.credited)).collect(),
            );
        }
        let flows = self.get_summary().flows.iter();
        let mut sums = BTreeMap::from_iter(flows.map(|(&key, flows)| (key, flows.released)));
        for (hold, _) in self.list_sent_holds(self.get_unapplied_sequences()) {
            if self.find_final_outcome(hold.sequence) == Some(None) {
                let sum = sums.get_mut(&hold.transfer.currency)?;
                *sum = sum.checked_sub(Tally { count: 1, amount: hold.transfer.amount.into() })?;
            }
        }
        Some(sums)
    }

    /// Returns the reason why the peer cancelled its hold `sequence`, whose outcome it has not applied.
    pub(super) fn find_cancellation(&self, sequence: u64) -> Option<Reason> {
        self.cancellations.get(&sequence).copied()
    }

    /// Returns the refusal that the peer's hold `sequence` must get, if a final head or a verdict
    /// has ended it.
    pub(super) fn find_final_outcome(&self, sequence: u64) -> Option<Option<Reason>> {
        let (_, outcomes) = self.final_outcomes.range(sequence + 1..).next()?;
        (outcomes.first_sequence <= sequence)
            .then(|| self.find_cancellation(sequence).or(outcomes.find_refusal(sequence)))
    }

    /// Iterates over the payees and reasons of the refusals that the peer has and the backup lacks.
    pub(super) fn list_applied_refusals(&self) -> impl Iterator<Item = (AccountId, Reason)> {
        self.received_outcomes.iter().flat_map(|channel_batch| {
            self.list_sent_holds(channel_batch.first_sequence..channel_batch.get_end()).filter_map(
                |(hold, _)| {
                    Some((hold.transfer.credit_account, channel_batch.find_refusal(hold.sequence)?))
                },
            )
        })
    }

    /// Returns the lost region's head in the peer's cut, if it is above the backup.
    pub(super) fn find_lost_head(&self) -> Option<&Arc<CertifiedHead>> {
        let head = self.get_statement().cut.0.get(self.membership.region.index())?.as_ref();
        head.filter(|head| head.head.height() > self.base_height)
    }

    pub(super) fn list_sent_holds(
        &self,
        sequences: Range<u64>,
    ) -> impl Iterator<Item = &(NumberedHold, u64)> {
        let start =
            self.sent_holds.partition_point(|sent_hold| sent_hold.0.sequence < sequences.start);
        self.sent_holds.range(start..).take_while(move |sent| sent.0.sequence < sequences.end)
    }

    /// Returns the peer's copy of the hold `sequence`, which the backup has not resolved, with the
    /// reason of its cancellation. It is `None` if the peer has not decided the hold.
    pub(super) fn find_received_hold(&self, sequence: u64) -> Option<(&Transfer, Option<Reason>)> {
        let count = self.received_holds.partition_point(|it| it.first_sequence <= sequence);
        let channel_batch = &self.received_holds[count.checked_sub(1)?];
        let offset = sequence - channel_batch.first_sequence;
        let cancellation = channel_batch.mask.as_ref().and_then(|mask| mask.get_reason(offset));
        Some((channel_batch.transfers.get(offset as usize)?, cancellation))
    }

    /// Returns the refusal that the peer has given its hold `sequence`, which the backup has
    /// decided, if the hold has ended there.
    pub(super) fn find_applied_outcome(&self, sequence: u64) -> Option<Option<Reason>> {
        let index = self.base_outcomes.partition_point(|it| it.get_end() <= sequence);
        let outcomes = self.base_outcomes.get(index).filter(|it| it.first_sequence <= sequence);
        outcomes.map(|it| it.find_refusal(sequence)).or_else(|| self.find_final_outcome(sequence))
    }

    /// Returns the reason why the peer refused the hold `sequence`, which the backup has not resolved.
    pub(super) fn find_refusal(&self, sequence: u64) -> Option<Reason> {
        let index =
            self.sent_outcomes.partition_point(|channel_batch| channel_batch.get_end() <= sequence);
        self.sent_outcomes.get(index)?.find_refusal(sequence)
    }

    pub(super) fn get_statement(&self) -> &ChannelStatement {
        self.statement.as_ref().expect("the statement is the first page")
    }

    pub(super) fn get_head(&self) -> &Head {
        self.get_statement().cut.get_head(self.peer).expect("`add_page` requires the head")
    }

    /// Returns the peer's certified side of the channels.
    pub(super) fn get_summary(&self) -> &ChannelSummary {
        &self.get_head().channels[self.membership.region.index()]
    }

    /// Checks that the evidence is complete, and that a certified head approves `request`.
    pub(super) fn verify_statement(
        &self,
        genesis: &Genesis,
        request: &ReadmissionRequest,
    ) -> io::Result<()> {
        let name = genesis.get_region_name(self.peer);
        require(self.get_next_query().is_none(), || {
            format!("the evidence of {name} is incomplete")
        })?;
        let ChannelStatement { cut, members, .. } = self.get_statement();
        let mut history = self.membership.history.clone();
        for endorsed in members.list_endorsed() {
            history.insert(endorsed).map_err(io::Error::other)?;
        }
        let genesis = genesis.with_member_history(history);
        cut.iter()
            .try_for_each(|certified| certified.verify(&genesis))
            .map_err(io::Error::other)?;
        let own_side = self.get_head().channels.get(self.peer.index());
        require(own_side.is_some_and(|side| !side.is_stopped), || {
            format!("an alarm has stopped {name} too, so its records may be incomplete")
        })?;
        let approved =
            self.get_head().find_epoch_start(request.region).map(|start| (start.epoch, start.base));
        require(self.is_preview || approved == Some((request.epoch, request.base)), || {
            format!(
                "the last request that {name} has approved is not that of epoch {} with base height {}",
                request.epoch, request.base.size
            )
        })
    }

    fn add_heads(&mut self, heads: impl IntoIterator<Item = (u64, Hash)>) {
        self.base_heads.extend(heads.into_iter().filter(|head| head.0 <= self.base_height));
    }

    fn add_traffic(&mut self, traffic: ChannelTraffic) {
        self.add_heads(traffic.recorded_heads);
        self.next_height = traffic.first_height - 1;
        let streamed_count = self.get_statement().streamed_count;
        let cancellations = traffic.cancellations.into_iter();
        self.cancellations.extend(cancellations.filter(|it| it.0 >= streamed_count));
        for outcomes in traffic.final_outcomes.iter().filter(|it| it.get_end() > streamed_count) {
            let outcomes =
                outcomes.slice(outcomes.first_sequence.max(streamed_count)..outcomes.get_end());
            self.final_count += u64::from(outcomes.count);
            self.final_outcomes.insert(outcomes.get_end(), outcomes);
        }
        self.has_final_head_in_base |= (traffic.final_heads.iter())
            .any(|&(epoch, height)| epoch >= self.base_epoch && height <= self.base_height);
        let undecided = self.base.decided_count..self.get_statement().sendable_count;
        let sent = traffic
            .sent_holds
            .into_iter()
            .filter(|sent_hold| undecided.contains(&sent_hold.0.sequence));
        sent.rev().for_each(|hold| self.sent_holds.push_front(hold));
        let holds = traffic.received_holds.into_iter().rev();
        holds
            .filter(|channel_batch| {
                channel_batch.first_sequence + channel_batch.transfers.len() as u64
                    > self.base_resolved_count
            })
            .for_each(|channel_batch| self.received_holds.push_front(channel_batch));
        for outcomes in traffic.received_outcomes.into_iter().rev() {
            if outcomes.first_sequence < undecided.start
                && outcomes.get_end() > self.base_applied_count
            {
                self.base_outcomes.push_front(outcomes.clone());
            }
            if outcomes.get_end() > undecided.start {
                self.received_outcomes.push_front(outcomes);
            }
        }
    }
}
