//! This region's member of the global consensus group, whose entries become checkpoints.
//!
//! The member's term, vote and entries are stored through the regional log, so the region acts as
//! one member whose storage never rolls back, and a regional leader change is a restart of that
//! member. A deposed regional leader cannot commit a write, and so can neither vote nor
//! acknowledge an entry.
//!
//! A region that is restored from a backup is the exception: it has forgotten votes and entries. It
//! [abstains](GlobalMember::find_log_state) until the others have made up for that. If a majority has
//! lost blocks, the log [skips](number_skip) the numbers that it may have published.
//!
//! The global leader proposes its own newest head with the foreign heads recorded at that signing
//! point. Heads already travel with their dependencies, so no region needs to report to it.

mod catch_up;
mod divergence;
mod log;
mod number_skip;
mod stale_head;
mod tick;
mod time;
mod unanimity;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_consensus::{Config, Consensus, Entry, HardState, Message, Recovered, WriteBatch};
use zledger_types::encoding::Format;
use zledger_types::view::{GlobalState, RegionView};
use zledger_types::{
    Checkpoint, CheckpointProposal, Control, Cut, GlobalBase, GlobalEntry, Now, PriorityClass,
    ProtocolVersion, RegionId, get_unix_ms,
};

use self::catch_up::CatchUpPacer;
use self::divergence::Relation;
use self::log::{GlobalLog, decode_entry};
use self::number_skip::{MAX_UNCOMMITTED_PLACEHOLDERS, NumberSkip, compute_skip_term};
use self::stale_head::StaleHeadDetector;
use self::tick::compute_tick_ms;
use self::time::compute_checkpoint_time;
pub(crate) use self::unanimity::LogState;
use self::unanimity::UnanimityGate;
use crate::GatewayStore;
use crate::heads::HeadReceiver;
use crate::message::{Content, LogSummary};
use crate::output::Outputs;
use crate::peer::LinkDelay;
use crate::routing::Router;

const HEARTBEAT_TICKS: u32 = 5;
const ELECTION_TICKS: u32 = 20;
const CHECKPOINT_INTERVAL_MS: u64 = 1000;
/// A leader that cannot commit stops proposing at this many entries.
const MAX_UNCOMMITTED_COUNT: u64 = 4;
/// About 25 entries of three regions, whose certificates take about 15 ms to verify.
const MAX_MESSAGE_BYTES: u64 = 64 << 10;
const MAX_INFLIGHT_MESSAGES: usize = 8;
/// Cached entries bypass the [`CatchUpPacer`].
const CACHE_BYTES: u64 = MAX_MESSAGE_BYTES;
/// Bounds the messages that wait for verification. Raft repeats those that are dropped.
const MAX_INBOX_LENGTH: usize = 128;
/// A poll takes no further message once it has verified this many entries.
const MAX_ENTRIES_PER_POLL: usize = 8;
/// The number of entries below a base that one block stores and commits.
const MAX_FILL_COUNT: u64 = 16;
/// A base is at most this far above the checkpoints of every known head.
const MAX_BASE_DISTANCE: u64 = 1024;
/// A region's newest head is at most this old, unless its replica's clock is wrong.
const MAX_HEAD_AGE_MS: u64 = 60_000;

/// What a member knows of its region's past. See [`GatewayConfig`](crate::GatewayConfig).
#[derive(Clone, Copy)]
pub(crate) struct RegionHistory {
    pub restore_height: u64,
    /// The first height after the last loss that a recovery has accepted, or 0.
    pub loss_height: u64,
    pub creation_time_ms: u64,
}

/// The reason why a message's entries cannot be stored.
#[derive(PartialEq, Eq)]
enum Refusal {
    /// No honest leader sends them.
    Invalid,
    /// A stopped region signed one of their heads with the keys of another fork of its members.
    /// The sender cannot retract them, so both logs must resume at a base.
    UnverifiableFork,
}

pub(crate) struct GlobalMember<S: GatewayStore> {
    region: RegionId,
    seed: u64,
    history: RegionHistory,
    /// The result of [`Self::find_log_state`] at the last poll.
    log_state: LogState,
    number_skip: Option<NumberSkip>,
    /// Whether a promise was withheld for lack of `number_skip`.
    needs_number_skip: bool,
    /// The number of the last write that was proposed.
    issued_write_count: u64,
    consensus: Consensus<GlobalLog<S>>,
    log: GlobalLog<S>,
    /// The view's `write_count` before this member's first write.
    initial_write_count: u64,
    /// The highest index for which a commit was proposed.
    commit_index: u64,
    /// The base that the log is being filled up to. Meanwhile `consensus` is obsolete and idle.
    pending_base: Option<GlobalBase>,
    unanimity: UnanimityGate,
    /// The arguments of [`Self::handle_message`].
    inbox: VecDeque<(RegionId, LogSummary, Message, LogState)>,
    /// Whether each region was reachable at the last poll.
    reachability: Vec<bool>,
    catch_up: CatchUpPacer,
    next_tick_ms: u64,
    next_proposal_ms: u64,
    stale_head: StaleHeadDetector,
}

impl<S: GatewayStore> GlobalMember<S> {
    pub fn new(
        region: RegionId,
        seed: u64,
        history: RegionHistory,
        store: S,
        view: Arc<RegionView>,
    ) -> io::Result<Self> {
        Self::start((region, seed, history), store, view, None)
    }

    /// With `number_skip`, the member starts in its term, and ignores the uncommitted entries. Its
    /// next write replaces them.
    fn start(
        (region, seed, history): (RegionId, u64, RegionHistory),
        store: S,
        view: Arc<RegionView>,
        number_skip: Option<NumberSkip>,
    ) -> io::Result<Self> {
        let config = Config {
            member: region.0,
            member_count: view.peers.len() as u8,
            heartbeat_ticks: HEARTBEAT_TICKS,
            election_ticks: ELECTION_TICKS,
            max_message_bytes: MAX_MESSAGE_BYTES,
            max_inflight_messages: MAX_INFLIGHT_MESSAGES,
            cache_bytes: CACHE_BYTES,
            seed,
            rejoin: None,
            epoch: Default::default(),
        };
        let GlobalState { term, vote, write_count, ref uncommitted, base, .. } = view.global;
        let commit_index = view.global.get_checkpoint_number();
        let recovered = Recovered {
            hard_state: HardState {
                term: number_skip.map_or(term, |skip| skip.term),
                vote: vote.filter(|_| number_skip.is_none()).map(|region| region.0),
                commit_index,
                configuration_index: 0,
            },
            last_index: number_skip
                .map_or(commit_index + uncommitted.len() as u64, |it| it.last_index),
            applied_index: commit_index,
        };
        let reachability = vec![false; view.peers.len()];
        let log = GlobalLog::new(store, view);
        Ok(Self {
            region,
            seed,
            history,
            log_state: LogState::Intact,
            number_skip,
            needs_number_skip: false,
            issued_write_count: 0,
            consensus: Consensus::new(config, recovered, log.clone())?,
            log,
            initial_write_count: write_count,
            commit_index,
            pending_base: (commit_index < base.number).then_some(base),
            unanimity: UnanimityGate::default(),
            inbox: VecDeque::new(),
            reachability,
            catch_up: CatchUpPacer::default(),
            next_tick_ms: 0,
            next_proposal_ms: 0,
            stale_head: StaleHeadDetector::default(),
        })
    }

    pub fn handle_view(&mut self, view: Arc<RegionView>) {
        let durable_count = view.global.write_count - self.initial_write_count;
        self.log.set_view(view);
        if self.pending_base.is_none() {
            self.consensus.handle_persisted(durable_count);
        }
    }

    pub fn handle_message(
        &mut self,
        from: RegionId,
        summary: LogSummary,
        message: Message,
        sender_state: LogState,
    ) {
        if self.inbox.len() < MAX_INBOX_LENGTH {
            self.inbox.push_back((from, summary, message, sender_state));
        }
    }

    pub fn tick(&mut self, now: Now, delays: &[LinkDelay]) {
        if now.monotonic_ms() >= self.next_tick_ms && self.pending_base.is_none() {
            let tick_ms = compute_tick_ms(delays, self.reachability.len());
            self.next_tick_ms = now.monotonic_ms() + tick_ms;
            let queue_delay_ms = delays.iter().map(LinkDelay::exclude_loss_ms).max().unwrap_or(0);
            let budget = self.catch_up.poll_budget(tick_ms, queue_delay_ms);
            self.consensus.set_catch_up_bytes_per_tick(budget);
            self.consensus.tick();
        }
    }

    /// Processes received messages, and proposes `cut` if this region leads and it is time.
    pub fn poll_output(
        &mut self,
        now: Now,
        cut: &Cut,
        heads: &mut HeadReceiver,
        router: &Router,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        if self.needs_number_skip {
            self.start_number_skip(now, cut, heads)?;
        }
        // The only region is a majority, and has no promise to withhold.
        if self.reachability.len() == 1
            && self.number_skip.is_none()
            && self.find_log_state() == LogState::Truncated
        {
            return self.start_number_skip(now, cut, heads);
        }
        let log_state = self.find_log_state();
        if std::mem::replace(&mut self.log_state, log_state) != log_state {
            tracing::info!(?log_state, "the restored region's part in the global vote changed");
        }
        self.process_inbox(cut, heads, outputs)?;
        if let Some(base) = self.pending_base {
            return self.fill_log(base, outputs);
        }
        self.transfer_leadership_if_stale(now, cut, heads);
        self.propose_checkpoint(now, cut);
        self.flush_consensus(router, outputs)?;
        if self.update_reachability(router) {
            self.start_campaign(router, outputs)?;
        }
        // The durable index counts only entries that are stored and not being replaced.
        let status = self.consensus.get_status();
        let commit_index = status.commit_index.min(status.durable_index);
        if commit_index > self.commit_index {
            self.commit_index = commit_index;
            outputs.propose_control(Control::CommitGlobalLog(commit_index));
        }
        Ok(())
    }

    /// Unless its log is intact, this region abstains: it counts only in a [unanimous](unanimity) quorum.
    ///
    /// That lasts from a restore until a checkpoint has a head from after it. A majority of the
    /// others stored that entry, later than all that this region forgot. So its log again has every
    /// entry that it acknowledged, and a candidate with a forgotten vote can no longer win.
    fn find_log_state(&self) -> LogState {
        let height = self.log.get_view().get_checkpointed_head().map_or(0, |head| head.height());
        if height < self.history.loss_height {
            LogState::Truncated
        } else if height < self.history.restore_height {
            LogState::Unverified
        } else {
            LogState::Intact
        }
    }

    /// Restarts the member for a [`NumberSkip`]. It does nothing until its region has
    /// a head and has committed all that the member has proposed.
    fn start_number_skip(&mut self, now: Now, cut: &Cut, heads: &HeadReceiver) -> io::Result<()> {
        let view = self.log.get_view();
        let last_index = view.global.get_checkpoint_number();
        let is_stored = self.pending_base.is_none()
            && self.commit_index == last_index
            && view.global.write_count - self.initial_write_count == self.issued_write_count;
        let Some(head) = cut.get_head(self.region).filter(|_| is_stored) else { return Ok(()) };
        // The median keeps one region's wrong clocks from lengthening the skip. Of two, the later is safe.
        let peers = (0..self.reachability.len() as u8).map(RegionId);
        let peers = peers.filter(|&peer| peer != self.region && !heads.alarms.is_stopped(peer));
        let head_times_ms = peers.filter_map(|peer| heads.get_highest_time_ms(peer));
        let mut head_times_ms =
            Vec::from_iter(head_times_ms.chain([head.time_ms]).map(get_unix_ms));
        head_times_ms.sort_unstable();
        let unix_ms = head_times_ms[head_times_ms.len() / 2];
        let times_ms =
            (self.history.creation_time_ms, now.unix_ms.clamp(unix_ms, unix_ms + MAX_HEAD_AGE_MS));
        let store = self.log.store.clone();
        let term = compute_skip_term(view.global.latest_checkpoint.as_deref(), times_ms, &store)?
            .max(self.consensus.get_status().term.max(view.global.term) + 1);
        tracing::warn!(
            first_number = last_index + 1,
            last_number = Checkpoint::get_skipped_number(term),
            "a majority of the regions has lost blocks; skipping the checkpoint numbers that it may \
             have published"
        );
        let number_skip = Some(NumberSkip { term, last_index, leader_term: None });
        // Replies to the earlier member must not count for this one.
        let seed = self.seed.wrapping_add(term);
        *self = Self::start((self.region, seed, self.history), store, view, number_skip)?;
        Ok(())
    }

    /// An abstaining region withholds every promise, because consensus would add its own to it.
    fn deliver_message(
        &mut self,
        from: RegionId,
        message: Message,
        sender_state: LogState,
        heads: &HeadReceiver,
    ) {
        let view = self.log.get_view();
        // Before protocol version 5, only a readmission shows another region's loss.
        let checkpointed_head =
            view.global.latest_checkpoint.as_ref().and_then(|it| it.cut.get_head(from));
        let is_readmitted = checkpointed_head.map_or(0, |head| head.get_epoch())
            < view.administration.readmissions.get_epoch(from);
        let sender_state = match sender_state {
            LogState::Unverified if is_readmitted => LogState::Truncated,
            state => state,
        };
        let is_withheld = [sender_state, self.log_state] != [LogState::Intact; 2];
        self.unanimity.record_message(from, &message, sender_state, is_withheld);
        let (has_promise, status) = (message.get_promise().is_some(), self.consensus.get_status());
        let message =
            if is_withheld { message.remove_promise(status.commit_index) } else { Some(message) };
        message.into_iter().for_each(|message| self.consensus.handle_message(from.0, message));
        let is_stopped = |region| heads.alarms.is_stopped(region);
        if has_promise
            && let Some(common) =
                self.unanimity.find_unanimous_promise(&view, self.log_state, is_stopped)
        {
            let admit =
                |skip: &mut NumberSkip| skip.admit_promise(common.promise, status.last_index);
            if common.is_majority_lost && !self.number_skip.as_mut().is_some_and(admit) {
                self.needs_number_skip |= status.leader.is_none() || status.is_leader;
                return;
            }
            for (region, message) in self.unanimity.release_messages(common.promise) {
                self.consensus.handle_message(region.0, message);
            }
        }
    }

    fn process_inbox(
        &mut self,
        cut: &Cut,
        heads: &mut HeadReceiver,
        outputs: &mut Outputs,
    ) -> io::Result<()> {
        let mut entry_count = 0;
        while entry_count < MAX_ENTRIES_PER_POLL
            && self.pending_base.is_none()
            && let Some((from, summary, message, sender_state)) = self.inbox.pop_front()
        {
            entry_count += message.get_entries().len();
            let admission = self.admit_entries(message.get_entries(), heads);
            if admission == Err(Refusal::Invalid) {
                tracing::warn!(%from, "dropped global entries with an invalid cut");
            } else if !heads.alarms.is_stopped(from) {
                let (view, term) = (self.log.get_view(), self.consensus.get_status().term);
                match summary.compare_log(&view.global, term, &self.log.store)? {
                    Relation::Compatible if admission.is_ok() => {
                        self.deliver_message(from, message, sender_state, heads);
                    }
                    Relation::Outdated => {}
                    // Without an alarm, the sender may be the faulty region itself.
                    Relation::Diverged if !heads.alarms.has_alarm() => {
                        tracing::error!(%from, "dropped a message of a diverged global log");
                    }
                    Relation::Compatible | Relation::Diverged => {
                        self.propose_base(&summary, cut, outputs);
                    }
                }
            }
        }
        Ok(())
    }

    fn propose_base(&mut self, summary: &LogSummary, cut: &Cut, outputs: &mut Outputs) {
        let (own_base, term) = (self.log.get_view().global.base, self.consensus.get_status().term);
        let base = summary.choose_base(own_base, self.commit_index, term);
        let known_count = cut.iter().map(|certified| certified.head.checkpoints.size).max();
        if base.number.saturating_sub(known_count.unwrap_or(0)) <= MAX_BASE_DISTANCE {
            tracing::error!(?base, "the global logs diverged; resuming at a common base");
            self.pending_base = Some(base);
            outputs.propose_control(Control::SetGlobalBase(base));
        }
    }

    /// Commits the next entries below `base`, or restarts the member once all are committed.
    fn fill_log(&mut self, base: GlobalBase, outputs: &mut Outputs) -> io::Result<()> {
        let view = self.log.get_view();
        let number = view.global.get_checkpoint_number();
        if number >= base.number {
            *self = Self::new(self.region, self.seed, self.history, self.log.store.clone(), view)?;
        } else if number >= self.commit_index {
            let (term, count) = (base.term, MAX_FILL_COUNT.min(base.number - number));
            let entries = vec![GlobalEntry { term, proposal: None }; count as usize];
            self.commit_index = number + count;
            let write =
                Control::WriteGlobalLog { term, vote: None, first_index: number + 1, entries };
            outputs.propose_control(write);
            outputs.propose_control(Control::CommitGlobalLog(self.commit_index));
        }
        Ok(())
    }

    fn admit_entries(&self, entries: &[Entry], heads: &mut HeadReceiver) -> Result<(), Refusal> {
        entries.iter().try_for_each(|entry| {
            let GlobalEntry { proposal, .. } = decode_entry(entry).ok_or(Refusal::Invalid)?;
            proposal.map_or(Ok(()), |proposal| self.admit_cut(&proposal.cut, heads))
        })
    }

    fn admit_cut(&self, cut: &Cut, heads: &mut HeadReceiver) -> Result<(), Refusal> {
        let region_count = self.reachability.len();
        if cut.0.len() != region_count {
            return Err(Refusal::Invalid);
        }
        match cut
            .iter()
            .find(|certified| !heads.admit_relayed(certified))
            .map(|certified| certified.head.region)
        {
            None => cut.reconcile().map(drop).map_err(|_| Refusal::Invalid),
            Some(region) if region.index() < region_count && heads.alarms.is_stopped(region) => {
                Err(Refusal::UnverifiableFork)
            }
            Some(_) => Err(Refusal::Invalid),
        }
    }

    fn transfer_leadership_if_stale(&mut self, now: Now, cut: &Cut, heads: &HeadReceiver) {
        if !self.consensus.get_status().is_leader {
            self.stale_head = StaleHeadDetector::default();
            return;
        }
        let regions = (0..self.reachability.len() as u8).map(RegionId);
        let heights: Vec<_> =
            regions.map(|it| cut.get_height(it).max(heads.get_highest_height(it))).collect();
        for successor in
            self.stale_head.list_successors(self.region.0, &heights, now.monotonic_ms())
        {
            self.consensus.transfer_leadership_to([successor].into_iter().collect());
        }
    }

    fn propose_checkpoint(&mut self, now: Now, cut: &Cut) {
        let status = self.consensus.get_status();
        let skipped_number = Checkpoint::get_skipped_number(status.term);
        if status.is_leader && status.last_index < skipped_number {
            let end_index = skipped_number.min(status.commit_index + MAX_UNCOMMITTED_PLACEHOLDERS);
            (status.last_index..end_index).for_each(|_| _ = self.consensus.propose(Bytes::new()));
            return;
        }
        let is_due = status.is_leader
            && now.monotonic_ms() >= self.next_proposal_ms
            && status.durable_index == status.last_index
            && status.last_index - status.commit_index < MAX_UNCOMMITTED_COUNT
            && cut.get_head(self.region).is_some();
        if !is_due {
            return;
        }
        let (stored, cut) = (self.log.merge_cut(&Cut::new(cut.0.len())), self.log.merge_cut(cut));
        // An idle ledger publishes few heads, and the same cut again would only take space.
        if cut
            .iter()
            .all(|certified| certified.head.height() == stored.get_height(certified.head.region))
        {
            return;
        }
        let previous = (&stored, self.log.get_last_time_ms());
        let Some(time_ms) = compute_checkpoint_time(&cut, previous, now.unix_ms) else { return };
        self.next_proposal_ms = now.monotonic_ms() + CHECKPOINT_INTERVAL_MS;
        let Some(cut) = self.log.select_mergeable(cut) else { return };
        if let Err(error) = cut.reconcile() {
            // The remaining regions can be too few to omit one whose holds they have ended.
            let is_omitted = |region| {
                cut.get_head(self.region).is_some_and(|head| cut.is_excluded_by(head, region))
            };
            let regions = (0..cut.0.len() as u8).map(RegionId);
            if 2 * regions.filter(|&region| !is_omitted(region)).count() > cut.0.len() {
                tracing::error!(%error, "skipped a checkpoint");
            }
            return;
        }
        self.consensus.propose(CheckpointProposal { time_ms, cut }.encode().into());
    }

    /// Tells consensus about lost regions. Returns whether this region should campaign at once: a
    /// majority has just become reachable, and no reachable region has a lower index.
    fn update_reachability(&mut self, router: &Router) -> bool {
        let had_majority = self.has_majority();
        for (member, was_reachable) in (0..).zip(&mut self.reachability) {
            let is_reachable = router.is_reachable(RegionId(member));
            if std::mem::replace(was_reachable, is_reachable) && !is_reachable {
                self.consensus.handle_disconnect(member);
            }
        }
        let is_lowest = !self.reachability[..self.region.index()].contains(&true);
        !had_majority && self.has_majority() && is_lowest
    }

    fn has_majority(&self) -> bool {
        2 * self.reachability.iter().filter(|is_reachable| **is_reachable).count()
            > self.reachability.len()
    }

    /// Skips the rest of the election timeout. The pre-vote keeps this from deposing a leader.
    fn start_campaign(&mut self, router: &Router, outputs: &mut Outputs) -> io::Result<()> {
        for _ in 0..2 * ELECTION_TICKS {
            if self.consensus.get_status().leader.is_some() {
                break;
            }
            self.consensus.tick();
            if self.flush_consensus(router, outputs)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether consensus had any output.
    fn flush_consensus(&mut self, router: &Router, outputs: &mut Outputs) -> io::Result<bool> {
        let output = self.consensus.poll_output()?;
        let has_output = !output.is_empty();
        for (member, message) in output.messages {
            // Its reply would be dropped, and a rolled-back region would write before its alarm.
            if !router.has_verified_path(RegionId(member)) {
                continue;
            }
            let status = self.consensus.get_status();
            let committed =
                message.get_entries().iter().filter(|it| it.index <= status.commit_index);
            committed.for_each(|entry| self.catch_up.record_sent(entry.payload.len()));
            let summary = LogSummary::new(&self.log.get_view().global, &status);
            let version = self.log.get_view().administration.protocol_version;
            let content = match self.log_state {
                _ if message.get_promise().is_none() => Content::Consensus(summary, message),
                LogState::Intact => Content::Consensus(summary, message),
                LogState::Truncated if version >= ProtocolVersion::V5 => {
                    Content::PromiseAfterLoss(summary, message)
                }
                _ => Content::ProvisionalPromise(summary, message),
            };
            router.send(RegionId(member), PriorityClass::Control, content, outputs);
        }
        if let Some(batch) = output.write {
            self.issued_write_count = batch.number;
            outputs.propose_control(convert_write(&batch));
        }
        Ok(has_output)
    }
}

fn convert_write(batch: &WriteBatch) -> Control {
    let entries = batch.entries.iter().map(decode_entry);
    Control::WriteGlobalLog {
        term: batch.hard_state.term,
        vote: batch.hard_state.vote.map(RegionId),
        first_index: batch.entries.first().map_or(0, |entry| entry.index),
        entries: entries.collect::<Option<_>>().expect("entries are validated on arrival"),
    }
}
