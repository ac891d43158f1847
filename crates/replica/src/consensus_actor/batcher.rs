//! The leader's queues, and the blocks that it forms from them.
//!
//! Blocks are proposed in *rounds*, each replicated and synced as a whole. A round takes small
//! submissions first, then large ones, control commands, and the deliveries that the pacer allows.
//! If the rest is heavy, the small submissions get a block of their own. Their receipts then need
//! only that block, and the rest executes while the next round commits.
//!
//! A request waits for the end of one round and then for its own. On a fast disk, a round with a
//! delivery batch takes a second sync, so the next one takes no deliveries if requests are waiting.
//! See `journal/replay-pacing.md`.

mod approvals;
mod drain_clock;
mod head_secret;
mod holds;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{
    AdminAction, Administration, Block, Command, Control, DirectoryChange, Now, Position, RegionId,
    Request, Transfer,
};

pub(super) use self::approvals::is_dated_by_approvals;
use self::drain_clock::DrainClock;
pub(crate) use self::head_secret::HeadSecretProposal;
use self::holds::{Holds, group_holds};
use super::admission::RecentKeys;
use super::delivery::DeliveryKind;
use super::intake::{Intake, MAX_SMALL_WEIGHT};
use super::pacer::Pacer;
use super::repeat_filter::RepeatFilter;
use super::signing_point_timer::{PendingContent, SigningPointTimer};
use super::{AssignedPositions, Delivery, Submission, SubmitError};

/// A round takes no further small submission, large submission or control command, respectively,
/// once that queue has contributed this much.
const ROUND_WEIGHTS: [usize; 3] = [4096, 2048, 4096];
/// A round takes no further delivery once it has this many bytes of them, decompressed. With its
/// requests, a block then fits a frame between replicas.
const ROUND_DELIVERY_BYTES: usize = 4 << 20;
/// One delivery batch executes while the next commits. A third would wait, and local requests
/// behind it.
const MAX_UNEXECUTED_DELIVERY_BATCH_COUNT: usize = 2;
/// More queued delivery weight than this is a backlog, and not live traffic.
const BACKLOG_WEIGHT: usize = 1024;

/// The replica that a submission came from, and its id there.
pub(super) type Origin = (u8, u64);
pub(super) type Answer = (Origin, Result<AssignedPositions, SubmitError>);

struct Queue<T> {
    items: VecDeque<(T, usize)>,
    weight: usize,
}

impl<T> Queue<T> {
    fn new() -> Self {
        Self { items: VecDeque::new(), weight: 0 }
    }

    fn push(&mut self, item: T, weight: usize) {
        self.items.push_back((item, weight));
        self.weight += weight;
    }

    fn pop_if(&mut self, is_accepted: impl FnOnce(usize) -> bool) -> Option<T> {
        let (item, weight) = self.items.pop_front_if(|(_, weight)| is_accepted(*weight))?;
        self.weight -= weight;
        Some(item)
    }

    /// Removes items until their weight reaches `limit`.
    fn take(&mut self, limit: usize) -> Vec<T> {
        let remaining = self.weight.checked_sub(limit);
        std::iter::from_fn(|| {
            let is_below_limit = remaining.is_none_or(|remaining| self.weight > remaining);
            self.pop_if(|_| is_below_limit)
        })
        .collect()
    }
}

/// A proposed block that the leader has not executed yet.
struct Unexecuted {
    height: u64,
    has_delivery_batch: bool,
    /// The arrival of each of its small submissions that a follower forwarded. The service measures
    /// the others, with their wait for its threads.
    arrival_times_us: Vec<u64>,
}

/// The time of a round's blocks.
#[derive(Default)]
pub(super) struct RoundTime {
    /// A time of 0 pauses ledger time.
    pub time_ms: u64,
    /// A local transfer with such a deadline is refused. An expiry waits. So does a hold batch, and
    /// the later ones from its source.
    pub undecidable_deadlines_ms: Range<u64>,
    /// Whether ledger time stands still, because no majority of the clocks agrees.
    pub is_paused: bool,
    /// Whether `time_ms` may be in the past, so that no block starts the epoch of a time reset.
    pub is_behind: bool,
    /// Whether ledger time is after a time that may be the true one.
    pub is_ahead: bool,
    /// The last executed block, and the settings as of that or a later one.
    pub settings: (u64, Arc<Administration>),
}

impl RoundTime {
    fn is_undecidable(&self, transfer: &Transfer) -> bool {
        transfer.deadline_ms.is_some_and(|it| self.undecidable_deadlines_ms.contains(&it))
    }
}

/// One or two blocks, which are replicated and synced together.
pub(super) struct Round {
    pub blocks: Vec<Block>,
    /// They follow the commands of the last block.
    pub deliveries: Vec<Delivery>,
    /// To the submissions that the round took.
    pub responses: Vec<Answer>,
}

/// The state of one uninterrupted leadership.
pub(super) struct Batcher {
    region: RegionId,
    keys: RecentKeys,
    /// The block of the last member command, which outdates the check of any other.
    member_command_height: u64,
    /// The last block that can have added a threshold or an approval.
    approvals_height: u64,
    repeats: RepeatFilter,
    intake: Intake,
    holds: Holds,
    are_submissions_paused: bool,
    /// The next round's time. Without one, a round has only control commands.
    time: Option<RoundTime>,
    controls: Queue<Command>,
    deliveries: Queue<Delivery>,
    /// Whether the previous round had a delivery batch.
    had_delivery_batch: bool,
    /// The deliveries that wait for a deadline to become decidable, in order.
    deferred_deliveries: Vec<Delivery>,
    deferred_sources: BTreeSet<RegionId>,
    unexecuted: VecDeque<Unexecuted>,
    pub pacer: Pacer,
    signing_point_timer: SigningPointTimer,
    drain_clock: DrainClock,
    pub head_secret: HeadSecretProposal,
}

impl Batcher {
    /// `last_height` is the end of the log, none of which this leadership has proposed.
    pub fn new(region: RegionId, last_height: u64, intake: Intake, pacer: Pacer, now: Now) -> Self {
        Self {
            region,
            keys: RecentKeys::new(last_height),
            member_command_height: 0,
            approvals_height: last_height,
            repeats: RepeatFilter::default(),
            intake,
            holds: Holds::default(),
            are_submissions_paused: false,
            time: Some(RoundTime::default()),
            controls: Queue::new(),
            deliveries: Queue::new(),
            had_delivery_batch: false,
            deferred_deliveries: Vec::new(),
            deferred_sources: BTreeSet::new(),
            unexecuted: VecDeque::new(),
            pacer,
            signing_point_timer: SigningPointTimer::new(),
            drain_clock: DrainClock::new(now),
            head_secret: HeadSecretProposal::default(),
        }
    }

    /// Ignores a second copy of a submission.
    pub fn push_submission(
        &mut self,
        origin: Origin,
        submission: Submission,
        now: Now,
    ) -> Result<(), SubmitError> {
        if !self.record_origin(origin) {
            return Ok(());
        }
        self.queue_submission(origin, submission, now)
    }

    /// Returns whether `origin` is new. Call it in the order in which the submissions arrive.
    pub fn record_origin(&mut self, origin: Origin) -> bool {
        self.repeats.record_origin(origin)
    }

    /// Queues a submission whose `origin` [`Self::record_origin`] has accepted.
    pub fn queue_submission(
        &mut self,
        origin: Origin,
        submission: Submission,
        now: Now,
    ) -> Result<(), SubmitError> {
        let (covered_height, floor_height) = (submission.covered_height, self.keys.floor_height());
        let groups = group_holds(&submission.requests, self.region);
        if !groups.iter().all(|group| self.holds.is_covered(group, covered_height, floor_height)) {
            return Err(SubmitError::StaleLookup);
        }
        self.intake.raise_floor(floor_height);
        self.intake.push_submission(origin, submission, now)?;
        self.holds.record_arrival(origin, groups);
        Ok(())
    }

    /// `read_outboxes` returns a view that includes `executed_height`, and its `max_buffered_count`.
    pub fn record_outboxes(
        &mut self,
        executed_height: u64,
        read_outboxes: impl FnOnce() -> (Arc<RegionView>, u64),
    ) {
        self.holds.record_execution(executed_height, || {
            let outboxes = read_outboxes();
            self.drain_clock.record_settings(&outboxes.0.administration);
            self.head_secret.record_settings(&outboxes.0.administration);
            outboxes
        });
    }

    /// Makes every submission repeat its checks until its replica has executed `height`.
    pub fn outdate_lookups(&mut self, height: u64) {
        self.keys.raise_floor(height);
    }

    /// While set, submissions stay queued and rounds have only commands.
    pub fn set_submissions_paused(&mut self, is_paused: bool) {
        self.are_submissions_paused = is_paused;
    }

    /// Sets the time of the next round. `None` keeps submissions and deliveries queued.
    pub fn set_time(&mut self, time: Option<RoundTime>) {
        if let Some(time) = &time
            && !(time.undecidable_deadlines_ms.is_empty() && self.deferred_deliveries.is_empty())
        {
            self.defer_undecidable_deliveries(time);
        }
        self.time = time;
    }

    /// Divides all deliveries between the queue and `deferred_deliveries`.
    fn defer_undecidable_deliveries(&mut self, time: &RoundTime) {
        let mut deliveries = self.deliveries.take(usize::MAX);
        deliveries.append(&mut self.deferred_deliveries);
        self.deferred_sources.clear();
        let range_ms = &time.undecidable_deadlines_ms;
        for mut delivery in deliveries {
            if !delivery.has_deadline_in(range_ms) {
                self.push_delivery(delivery);
                continue;
            }
            if let Some(expiry) = delivery.split_off_decidable_expiry(range_ms) {
                self.push_delivery(expiry);
            }
            if let DeliveryKind::Holds(source) = delivery.kind {
                self.deferred_sources.insert(source);
            }
            self.deferred_deliveries.push(delivery);
        }
    }

    pub fn has_time(&self) -> bool {
        self.time.is_some()
    }

    /// The gateway and the mirror bound how many commands they have outstanding.
    pub fn push_control(&mut self, control: Control) {
        let command = Command::Control(control);
        let weight = command.get_weight();
        self.controls.push(command, weight);
    }

    pub fn push_delivery(&mut self, delivery: Delivery) {
        let weight = delivery.weight;
        match delivery.kind {
            DeliveryKind::Holds(source) if self.deferred_sources.contains(&source) => {
                self.deferred_deliveries.push(delivery);
            }
            _ => self.deliveries.push(delivery, weight),
        }
    }

    pub fn discard_deliveries(&mut self, source: RegionId) {
        self.deferred_deliveries.retain(|delivery| !delivery.is_from(source));
        self.deferred_sources.remove(&source);
        self.deliveries.items.retain(|(delivery, _)| !delivery.is_from(source));
        self.deliveries.weight = self.deliveries.items.iter().map(|(_, weight)| weight).sum();
    }

    /// Advances the pacer's clock, and accounts for the blocks up to `executed_height`.
    pub fn advance_time(&mut self, now: Now, executed_height: u64) {
        self.intake.record_execution(executed_height);
        self.record_execution(executed_height, now.monotonic_us);
        self.pacer.advance_time(now.monotonic_us, self.deliveries.weight > BACKLOG_WEIGHT);
    }

    /// Gives the pacer the latencies of the blocks up to `height`, which were executed by `time_us`.
    pub fn record_execution(&mut self, height: u64, time_us: u64) {
        while let Some(block) = self.unexecuted.pop_front_if(|block| block.height <= height) {
            for arrived_at_us in block.arrival_times_us {
                self.pacer.record_latency(time_us - arrived_at_us);
            }
        }
    }

    /// Returns whether the execution of a block can make a round due.
    pub fn is_waiting_for_executor(&self) -> bool {
        !self.can_propose_delivery_batch()
            || self.unexecuted.iter().any(|block| block.has_delivery_batch)
    }

    /// Returns the time from which there is a reason to propose a block.
    pub fn get_due_time_us(&self) -> u64 {
        let mut due_time_us =
            self.signing_point_timer.get_due_time_us().min(self.drain_clock.get_due_time_us());
        if self.can_take_submissions() {
            due_time_us = due_time_us.min(self.intake.get_due_time_us());
        }
        if !self.controls.items.is_empty() {
            0
        } else if !self.deliveries.items.is_empty() && self.can_propose_delivery_batch() {
            self.pacer.get_ready_time_us().min(due_time_us)
        } else {
            due_time_us
        }
    }

    /// Forms a round whose first block has `height`.
    pub fn build_round(&mut self, height: u64, now: Now) -> Round {
        let [small_weight, large_weight, control_weight] = ROUND_WEIGHTS;
        let (small, large) = if !self.can_take_submissions() {
            Default::default()
        } else {
            (self.intake.take_small(small_weight), self.intake.take_large(large_weight, now))
        };
        let has_alarm = (self.controls.items.iter())
            .any(|(command, _)| matches!(command, Command::Control(Control::RaiseAlarm(_))));
        let mut commands = self.controls.take(control_weight);
        let skips_deliveries =
            self.had_delivery_batch && !small.is_empty() && self.pacer.is_alternating();
        let deliveries = if skips_deliveries { Vec::new() } else { self.take_deliveries() };
        let has_delivery_batch =
            deliveries.iter().map(|delivery| delivery.weight).sum::<usize>() > MAX_SMALL_WEIGHT;
        self.had_delivery_batch = has_delivery_batch;
        let is_split = !small.is_empty() && (has_delivery_batch || !large.is_empty());
        let last = usize::from(is_split);
        let last_height = height + last as u64;
        // A replica that has not executed the alarm may have accepted a write that it forbids.
        if has_alarm {
            self.keys.raise_floor(last_height);
        }

        let forwarded = small.iter().filter(|part| part.is_forwarded());
        let arrival_times_us = forwarded.map(|part| part.arrived_at_us).collect();
        self.unexecuted.push_back(Unexecuted {
            height,
            has_delivery_batch: false,
            arrival_times_us,
        });
        if has_delivery_batch {
            let arrival_times_us = Vec::new();
            self.unexecuted.push_back(Unexecuted {
                height: last_height,
                has_delivery_batch,
                arrival_times_us,
            });
        }
        if !large.is_empty() {
            self.pacer.record_bulk_work();
        }

        let time_ms = self.time.as_ref().map_or(0, |it| it.time_ms);
        let mut blocks = vec![Block { time_ms, ..Block::default() }; last + 1];
        let mut responses = Vec::with_capacity(small.len() + large.len());
        for (parts, index) in [(small, 0), (large, last)] {
            let height = height + index as u64;
            for part in parts {
                let Some((header, admitted)) = self.intake.admit_part(part, now) else { continue };
                let result = admitted.and_then(|it| {
                    self.assign_positions(header.origin, it, height, &mut blocks[index])
                });
                responses.extend(self.intake.record_result(header, height, result));
            }
        }
        responses.iter().for_each(|&(origin, _)| self.holds.record_response(origin, last_height));
        // A block's commands follow its requests.
        if deliveries.iter().any(|delivery| delivery.may_refund_return) {
            self.keys.record_refund(last_height);
        }
        self.keys.evict();
        for request in blocks.iter().flat_map(|block| &block.requests) {
            if let Request::Administer(it) = request {
                self.drain_clock.record_action(&it.action, now);
            }
        }
        commands.extend(self.drain_clock.poll_control(now).map(Command::Control));
        commands.extend(self.head_secret.poll_control().map(Command::Control));
        blocks[last].commands = commands;
        blocks[last].is_signing_point = self.record_round(&blocks, &deliveries, now);
        Round { blocks, deliveries, responses }
    }

    /// Returns whether the last of `blocks` is a signing point.
    fn record_round(&mut self, blocks: &[Block], deliveries: &[Delivery], now: Now) -> bool {
        let requests = blocks.iter().flat_map(|block| &block.requests);
        let weight = requests
            .map(Request::get_weight)
            .chain(deliveries.iter().map(|delivery| delivery.weight))
            .sum();
        let delivered = deliveries.iter().map(|delivery| match delivery.kind {
            DeliveryKind::Holds(_) | DeliveryKind::Expiry => PendingContent::ChannelBatches,
            DeliveryKind::Outcomes(_) => PendingContent::Events,
        });
        let content = blocks.iter().map(|block| self.classify_block(block)).chain(delivered).max();
        self.signing_point_timer.record_block(
            now.monotonic_us,
            content.unwrap_or(PendingContent::Nothing),
            weight,
        )
    }

    fn assign_positions(
        &mut self,
        origin: Origin,
        submission: Submission,
        height: u64,
        block: &mut Block,
    ) -> Result<AssignedPositions, SubmitError> {
        let is_member_command = submission.is_member_command();
        let has_conflict = self.keys.has_guarded_key(origin, &submission);
        let Submission { covered_height, requests, .. } = submission;
        if covered_height < self.keys.floor_height()
            || has_conflict
            || (is_member_command && covered_height < self.member_command_height)
        {
            return Err(SubmitError::StaleLookup);
        }
        if self.has_undecidable_deadline(&requests) {
            return Err(SubmitError::UndecidableDeadline);
        }
        if is_member_command {
            self.member_command_height = height;
        }
        let positions = requests.into_iter().map(|request| {
            let next = Position { height, index: block.requests.len() as u32 };
            let key = request.get_key();
            let position = key.map_or(next, |key| self.keys.admit(key, covered_height, next));
            if position == next {
                if matches!(&request, Request::Administer(it) if outdates_checks(&it.action)) {
                    self.keys.raise_floor(height);
                }
                if approvals::is_approvals_command(&request) {
                    self.approvals_height = height;
                }
                if let Request::Transfer(transfer) = &request {
                    self.keys.record_payment(origin, transfer, height);
                }
                if matches!(request.get_operation(), Request::Cancel(it) if it.transfer.get_return().is_some()) {
                    self.keys.record_refund(height);
                }
                block.requests.push(request);
            }
            position
        });
        Ok(AssignedPositions { height, positions: positions.collect() })
    }

    /// Only the destination judges the deadline of a cross-region transfer. Before protocol version 4,
    /// a drain limit's end counts from its block's time, so it could have passed already while that time is
    /// paused. A time reset would be acknowledged without effect while that time is behind.
    fn has_undecidable_deadline(&self, requests: &[Request]) -> bool {
        let Some(time) = &self.time else { return false };
        requests.iter().any(|request| match request {
            _ if approvals::is_undecidable(request, time, self.approvals_height) => true,
            Request::Transfer(it) => {
                time.is_undecidable(it) && it.credit_account.region() == self.region
            }
            Request::Administer(it) => match it.action {
                AdminAction::LimitDrain { duration_ms: 1.., .. } => {
                    time.is_paused && self.drain_clock.needs_ledger_time()
                }
                AdminAction::ResetTime => time.is_behind,
                _ => false,
            },
            _ => false,
        })
    }

    /// A delivery may depend on any earlier control command.
    fn take_deliveries(&mut self) -> Vec<Delivery> {
        if !self.controls.items.is_empty() || !self.can_propose_delivery_batch() {
            return Vec::new();
        }
        let (mut deliveries, mut byte_count) = (Vec::new(), 0);
        while byte_count < ROUND_DELIVERY_BYTES
            && let Some(delivery) = self.deliveries.pop_if(|weight| self.pacer.try_spend(weight))
        {
            byte_count += delivery.expanded_byte_count;
            deliveries.push(delivery);
        }
        deliveries
    }

    fn can_take_submissions(&self) -> bool {
        self.has_time() && !self.are_submissions_paused
    }

    fn can_propose_delivery_batch(&self) -> bool {
        self.has_time()
            && self.unexecuted.iter().filter(|block| block.has_delivery_batch).count()
                < MAX_UNEXECUTED_DELIVERY_BATCH_COUNT
    }

    fn classify_block(&self, block: &Block) -> PendingContent {
        let requests = block.requests.iter().map(|request| match request {
            Request::Transfer(transfer) if transfer.credit_account.region() != self.region => {
                PendingContent::ChannelBatches
            }
            _ => PendingContent::Events,
        });
        let commands = block.commands.iter().map(|command| match command {
            // A link that starts to send needs a signing point, which closes its open channel
            // batch.
            Command::Control(Control::SetLinkState(..)) => PendingContent::ChannelBatches,
            Command::Control(Control::CaptureState { .. }) => PendingContent::Capture,
            _ => PendingContent::Nothing,
        });
        requests.chain(commands).max().unwrap_or(PendingContent::Nothing)
    }
}

/// Returns whether a replica that has not executed `action` may accept a write that it forbids.
fn outdates_checks(action: &AdminAction) -> bool {
    action.is_revocation()
        || matches!(action, AdminAction::SetLimits(_) | AdminAction::SetLinkSettings(_))
        // These can change a debit scope.
        || matches!(action, AdminAction::ActivateProtocolVersion(_))
        || matches!(action, AdminAction::ChangeDirectory(changes)
            if changes.iter().any(|it| matches!(it, DirectoryChange::SetDebitScope(..))))
}

#[cfg(test)]
mod tests;
