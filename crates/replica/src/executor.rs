//! The execution actor: it owns the state machine, and turns committed entries into history.

mod ending_reserve;
mod outbox;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use zledger_consensus::{Entry, LogSource};
use zledger_mirror::AccountScan;
use zledger_state::{BlockResults, Execution, Ledger, SigningPoint};
use zledger_types::view::RegionView;
use zledger_types::{
    Block, CLOCK_TOLERANCE_MS, Command, Control, Outcome, ProtocolVersion, Request, get_unix_ms,
};

use self::outbox::ReadAheadOutbox;
use crate::account_check::{AccountCheck, AccountMessage, Sample};
use crate::context::Context;
use crate::history::{
    BlockRecord, ExecutedBlock, decode_block, find_capture, require_open_details,
};
use crate::restore::may_follow_loss;
use crate::settings::TICK_US;
use crate::snapshot_schedule::{Conditions, SnapshotSchedule, Urgency};
use crate::state_root::Capture;
use crate::{
    Actor, ConsensusInput, GatewayInput, MaintenanceInput, MirrorInput, Ports, SnapshotJob,
    StateRootInput,
};

/// A read of the state, which runs between two blocks.
pub type Query = Box<dyn FnOnce(&Ledger) + Send>;

/// An input of [`Executor`].
pub enum ExecutorInput {
    /// Executes committed entries, then runs queries.
    Execute {
        /// The entries after the last executed one.
        entries: Vec<Entry>,
        /// The queries.
        queries: Vec<Query>,
        /// Whether the consensus actor waits for [`ConsensusInput::Executed`].
        needs_reply: bool,
    },
    /// Runs a query that takes about as long as a large block, after the blocks that are waiting.
    LargeQuery(Query),
    /// Gives the mirror the accounts that changed after this height, as of the next signing point.
    RequestScan(u64),
    /// A message from the replica with the index.
    Accounts(u8, AccountMessage),
}

/// The execution actor.
pub struct Executor {
    context: Arc<Context>,
    ledger: Ledger,
    /// The term of the last entry that this incarnation executed.
    executed_term: Option<u64>,
    outbox: ReadAheadOutbox,
    scan_requests: Vec<u64>,
    /// The inputs that wait for the id index. The consensus actor's window bounds them.
    deferred: VecDeque<ExecutorInput>,
    large_queries: VecDeque<Query>,
    schedule: SnapshotSchedule,
    account_check: AccountCheck,
}

impl Executor {
    pub(crate) fn new(context: Arc<Context>, ledger: Ledger) -> Self {
        let outbox = ReadAheadOutbox::new(&context, &ledger.get_view());
        Self {
            context,
            ledger,
            executed_term: None,
            outbox,
            scan_requests: Vec::new(),
            deferred: VecDeque::new(),
            large_queries: VecDeque::new(),
            schedule: SnapshotSchedule::default(),
            account_check: AccountCheck::default(),
        }
    }

    fn execute(&mut self, entry: &Entry, ports: &impl Ports) -> io::Result<()> {
        assert_eq!(entry.index, self.ledger.height() + 1, "entries are executed in order");
        let has_stopped_writes = self.execute_implied_stop(entry)?;
        let block = decode_block(entry)?;
        let previous_settings = self.ledger.administration().clone();
        require_open_details(&block, entry.index, &previous_settings)?;
        let Execution { header, header_hash, results, tree, checkpoints, signing_point } =
            self.ledger.execute(&block, &mut self.outbox)?;
        self.context.executor.update(|status| status.executed_time_ms = header.time_ms);
        let changes_settings = self.ledger.administration().changed_height == entry.index;
        let concerns_gateway = !block.commands.is_empty() || changes_settings;
        // The outbox limit must count every acknowledged hold.
        let has_holds =
            results.outcomes.iter().any(|outcome| matches!(outcome, Outcome::Held { .. }));
        let has_cancellations =
            block.requests.iter().any(|request| matches!(request, Request::Cancel(_)));
        let changes_view = block.is_signing_point
            || concerns_gateway
            || has_holds
            || has_cancellations
            // An issuance can use an approval or a threshold.
            || !Arc::ptr_eq(&previous_settings, self.ledger.administration())
            || has_stopped_writes;
        // A lookup that covers the block relies on its accounts being counted.
        let (Context { limiter, health, .. }, now) =
            (&*self.context, self.context.read_time(ports.now()));
        let events = (&block.requests[..], &results.outcomes[..]);
        // While ledger time stands still, only the leader can tell that a block is new, and charges it.
        let ledger_ms = get_unix_ms(header.time_ms);
        let is_dated = get_unix_ms(block.time_ms) + CLOCK_TOLERANCE_MS >= ledger_ms;
        if is_dated {
            limiter.record_block(&self.ledger, events, ledger_ms, now);
        } else if !block.requests.is_empty() {
            // An entry without a payload, such as a leader's first, has no time either.
            limiter.record_block(&self.ledger, events, now.unix_ms, now);
            if entry.index <= self.context.recovered_height
                || !self.context.consensus_actor.get().consensus.is_leader
            {
                limiter.expire_usage();
            }
        }
        if block.is_signing_point {
            limiter.record_storage(&health.get_status(now.monotonic_us / 1000));
        }
        let capture = find_capture(&block, &results);
        self.record_state_roots(&block, &results, ports);
        if !block.commands.is_empty() {
            let previous_view = self.context.history.get_view();
            self.context.plans.record_block(&previous_view, entry.index, &block, &results);
        }
        let block = ExecutedBlock::new(block, BlockRecord::new(header, results, &tree), Some(tree));
        self.record_work(&block, ports);
        let history = &self.context.history;
        let status = self.context.consensus_actor.get().consensus;
        let new_view = changes_view.then(|| Arc::new(self.ledger.get_view()));
        history.append(
            block,
            &entry.payload,
            header_hash,
            &checkpoints,
            new_view.clone(),
            status.durable_index,
        )?;
        if signing_point.is_some() {
            let (height, digest) = (entry.index, self.ledger.compute_state_digest());
            self.account_check
                .record_sample(Sample { height, header_hash, digest }, &self.context)?;
        }
        if let Some((SigningPoint { head, .. }, is_retained)) = signing_point.as_ref().zip(capture)
        {
            let mut capture = Capture::new(&mut self.ledger, head, entry.term, &history.files);
            // Nobody waits for a capture that a restart executes again.
            capture.is_retained =
                is_retained && entry.index > self.context.recovered_height && status.is_recovered;
            ports.send(StateRootInput::Capture(capture.into()));
        }
        if let Some(view) = new_view {
            if signing_point.is_some() || concerns_gateway {
                self.outbox.release_resolved(&view);
                self.outbox.read_ahead(&view, &self.context.reads, ports);
            }
            match signing_point {
                Some(signing_point) => {
                    self.publish_signing_point(signing_point, view, entry.term, ports)
                }
                None if status.is_leader && concerns_gateway => {
                    ports.send(GatewayInput::View(view))
                }
                None => {}
            }
        }
        Ok(())
    }

    /// A log of versions 1 to 3 has no [`Control::StopLocalWrites`], and implies one wherever blocks
    /// may be missing before `entry`. Returns whether that changed the state.
    fn execute_implied_stop(&mut self, entry: &Entry) -> io::Result<bool> {
        let previous_term = self.executed_term.replace(entry.term);
        let administration = self.ledger.administration();
        if !administration.has_resumed_local_writes
            || administration.protocol_version >= ProtocolVersion::V4
        {
            return Ok(false);
        }
        let previous_term =
            previous_term.map_or_else(|| self.context.history.log.get_term(entry.index - 1), Ok)?;
        let may_follow_loss = may_follow_loss(previous_term, entry);
        if may_follow_loss {
            self.ledger.stop_local_writes();
        }
        Ok(may_follow_loss)
    }

    fn record_work(&mut self, executed: &ExecutedBlock, ports: &impl Ports) {
        let Block { requests, commands, is_signing_point, .. } = &executed.block;
        let is_delivery = |command| !matches!(command, &Command::Control(_));
        let has_writes = !requests.is_empty() || commands.iter().any(is_delivery);
        if has_writes || !commands.iter().all(is_periodic) {
            self.context.activity_count.fetch_add(1, Ordering::Relaxed);
        }
        let was_idle = self.schedule.is_idle();
        self.schedule.record_block(executed.get_weight() as u64, has_writes);
        let prepared = commands.iter().filter(|command| {
            matches!(command, Command::DeliverPackedHolds(..) | Command::DeliverPlannedOutcomes(..))
        });
        self.schedule.record_prepared_deliveries(prepared.map(|it| it.get_weight() as u64).sum());
        if *is_signing_point {
            let now = ports.now();
            self.schedule.record_signing_point(now.monotonic_us);
            self.context.executor.update(|status| status.signing_point_at_ms = now.monotonic_ms());
        }
        if self.schedule.is_idle() != was_idle {
            self.context.executor.update(|status| status.is_idle = !was_idle);
        }
    }

    fn record_state_roots(&self, block: &Block, results: &BlockResults, ports: &impl Ports) {
        for control in results.list_applied_controls(block) {
            if let Control::RecordStateRoot(certified) = control {
                self.context.history.raise_state_root(certified);
                ports.send(StateRootInput::Record(certified.clone()));
            }
        }
    }

    fn publish_signing_point(
        &mut self,
        signing_point: SigningPoint,
        view: Arc<RegionView>,
        term: u64,
        ports: &impl Ports,
    ) {
        let root = signing_point.head.blocks.root;
        let change_count = signing_point.changes.accounts.len() as u64;
        self.context
            .background_work
            .account_change_count
            .fetch_add(change_count, Ordering::Relaxed);
        ports.send(GatewayInput::Head(Box::new(signing_point.head), view.clone(), term));
        ports.send(MirrorInput::SigningPoint(Arc::new(signing_point.changes), root, view.clone()));
        for since_height in self.scan_requests.drain(..) {
            let accounts = Box::new(self.ledger.freeze_accounts().into_changed_since(since_height));
            ports.send(MirrorInput::Scan(AccountScan {
                since_height,
                height: view.height,
                accounts,
            }));
        }
        self.capture_snapshot_if_due(&view, term, ports);
    }

    fn capture_snapshot_if_due(&mut self, view: &RegionView, term: u64, ports: &impl Ports) {
        let Context { health, history, background_work, .. } = &*self.context;
        let mut urgency = self.schedule.get_urgency(self.get_snapshot_conditions(view));
        // A snapshot needs its space before the previous one is removed.
        if (urgency == Urgency::Due || health.needs_snapshot.load(Ordering::Relaxed))
            && !health.is_low_on_space()
            && !background_work.is_writing_snapshot.swap(true, Ordering::Relaxed)
        {
            self.schedule.record_snapshot();
            urgency = Urgency::NotDue;
            let needs_base = health.needs_snapshot.swap(false, Ordering::Relaxed);
            let job = SnapshotJob::capture(&mut self.ledger, history, term, needs_base);
            ports.send(MaintenanceInput::Snapshot(job));
        }
        let is_postponed = urgency != Urgency::NotDue && !health.is_low_on_space();
        self.context.executor.update(|status| status.is_snapshot_postponed = is_postponed);
    }

    fn get_snapshot_conditions(&self, view: &RegionView) -> Conditions {
        let members = &view.membership.get_current().members;
        Conditions {
            interval: self.context.settings.snapshot_interval,
            account_count: self.ledger.account_count() as u64,
            delta_row_count: self.context.background_work.delta_row_count.load(Ordering::Relaxed),
            bytes_per_second: self.context.settings.background_bytes_per_second,
            rank: (members.range(..self.context.replica()).count() as u64, members.len() as u64),
            // A snapshot that waits for the comparison or the flushes would make them urgent.
            is_draining: view.is_reconciling()
                || self.context.plans.has_plan_up_to(view.height)
                || self.context.history.index.has_postponed_flushes(),
        }
    }

    /// Handles the deferred inputs, unless the id index cannot take their keys yet.
    fn handle_deferred(&mut self, ports: &impl Ports) -> io::Result<()> {
        while let Some(input) = self.deferred.pop_front_if(|_| self.context.history.can_append()) {
            match input {
                ExecutorInput::Execute { entries, queries, needs_reply } => {
                    entries.iter().try_for_each(|entry| self.execute(entry, ports))?;
                    queries.into_iter().for_each(|query| query(&self.ledger));
                    if needs_reply {
                        let (height, time_us) = (self.ledger.height(), ports.now().monotonic_us);
                        ports.send(ConsensusInput::Executed { height, time_us });
                    }
                }
                ExecutorInput::Accounts(from, message) => {
                    self.account_check.handle_message(from, message, &self.context, ports)?;
                }
                ExecutorInput::LargeQuery(query) => self.large_queries.push_back(query),
                ExecutorInput::RequestScan(since_height) => self.scan_requests.push(since_height),
            }
        }
        Ok(())
    }
}

impl Actor for Executor {
    type Input = ExecutorInput;

    fn handle(&mut self, input: ExecutorInput, ports: &impl Ports) -> io::Result<()> {
        // A query is repeated, and would otherwise accumulate behind the id index.
        if !matches!(input, ExecutorInput::Accounts(..)) || self.context.history.can_append() {
            self.deferred.push_back(input);
        }
        self.handle_deferred(ports)
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        if self.context.history.index_stored_blocks()? {
            return Ok(Some(ports.now().monotonic_us));
        }
        self.handle_deferred(ports)?;
        if let Some(query) = self.large_queries.pop_front() {
            query(&self.ledger);
        }
        let is_current = self.deferred.is_empty() && self.context.history.can_append();
        let delay_us = match (self.large_queries.is_empty(), is_current) {
            (false, _) => Some(0),
            (true, false) => Some(TICK_US),
            (true, true) => None,
        };
        let wake_time_us = delay_us.map(|delay_us| ports.now().monotonic_us + delay_us);
        Ok(wake_time_us.into_iter().chain(self.account_check.poll(&self.context, ports)).min())
    }

    fn is_on_write_path(&self) -> bool {
        self.context.consensus_actor.get().consensus.is_leader
    }
}

/// Returns whether an idle ledger has `command` too.
fn is_periodic(command: &Command) -> bool {
    use Control::*;
    matches!(
        command,
        Command::Control(
            RecordHeads { .. }
                | WriteGlobalLog { .. }
                | CommitGlobalLog(_)
                | SetReadableCheckpoint(_)
                | CaptureState { .. }
                | RecordStateRoot(_)
        )
    )
}
