//! The execution actor: it owns the state machine, and turns committed entries into history.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use zledger_consensus::Entry;
use zledger_mirror::AccountScan;
use zledger_state::{Execution, Ledger, Seal};
use zledger_types::{Block, Command, Control, LinkMode, RegionView};

use crate::context::Context;
use crate::history::{BlockRecord, ExecutedBlock, Files, decode_block};
use crate::node::TICK_US;
use crate::{Actor, GatewayInput, MirrorInput, NodeInput, Ports, SnapshotJob};

/// While a link reconciles, a snapshot waits until it is overdue by this factor.
const MAX_SNAPSHOT_DELAY_FACTOR: u64 = 3;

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
        /// Whether the node waits for [`NodeInput::Executed`].
        needs_reply: bool,
    },
    /// Runs a query that takes about as long as a large block, after the blocks that are waiting.
    LargeQuery(Query),
    /// Gives the mirror the accounts that changed after this height, as of the next seal.
    RequestScan(u64),
}

/// The execution actor.
pub struct Executor {
    context: Arc<Context>,
    ledger: Ledger,
    outbox: Files,
    scan_requests: Vec<u64>,
    /// The inputs that wait for the id index to flush. The node's window bounds them.
    deferred: VecDeque<ExecutorInput>,
    large_queries: VecDeque<Query>,
    /// The work that a restart would repeat, in units of one transfer.
    weight_since_snapshot: u64,
}

impl Executor {
    pub(crate) fn new(context: Arc<Context>, ledger: Ledger) -> Self {
        let outbox = context.history.files.clone();
        Self {
            context,
            ledger,
            outbox,
            scan_requests: Vec::new(),
            deferred: VecDeque::new(),
            large_queries: VecDeque::new(),
            weight_since_snapshot: 0,
        }
    }

    fn execute(&mut self, entry: &Entry, ports: &impl Ports) -> io::Result<()> {
        assert_eq!(entry.index, self.ledger.height() + 1, "entries are executed in order");
        let block = decode_block(entry)?;
        let Execution { header, header_hash, results, tree, checkpoints, seal } =
            self.ledger.execute(&block, &mut self.outbox)?;
        self.clear_recorded_attestation(&block)?;
        let changes_view = block.is_sealed
            || !block.commands.is_empty()
            || self.ledger.administration().changed_height == entry.index;
        let block = ExecutedBlock::new(block, BlockRecord::new(header, results, &tree), Some(tree));
        self.weight_since_snapshot += block.get_weight() as u64;
        let history = &self.context.history;
        let status = *self.context.consensus_status.lock();
        history.append(block, header_hash, &checkpoints, status.durable_index)?;
        if changes_view {
            let view = Arc::new(self.ledger.get_view());
            history.publish_view(view.clone());
            match seal {
                Some(seal) => self.publish_seal(seal, view, entry.term, ports),
                None if status.is_leader => ports.send(GatewayInput::View(view)),
                None => {}
            }
        }
        Ok(())
    }

    fn clear_recorded_attestation(&self, block: &Block) -> io::Result<()> {
        for command in &block.commands {
            if let Command::Control(Control::RecordAttestation(recorded)) = command {
                self.context.health.update(|identity| {
                    identity
                        .unrecorded_attestation
                        .take_if(|attestation| *attestation == **recorded);
                })?;
            }
        }
        Ok(())
    }

    fn publish_seal(&mut self, seal: Seal, view: Arc<RegionView>, term: u64, ports: &impl Ports) {
        ports.send(GatewayInput::Head(Box::new(seal.head), view.clone(), term));
        ports.send(MirrorInput::Seal(Arc::new(seal.changes), view.clone()));
        for since_height in self.scan_requests.drain(..) {
            let accounts = Box::new(self.ledger.freeze_accounts().into_changed_since(since_height));
            ports.send(MirrorInput::Scan(AccountScan {
                since_height,
                height: view.height,
                accounts,
            }));
        }
        if self.is_snapshot_due(&view)
            && !self.context.is_writing_snapshot.swap(true, Ordering::Relaxed)
        {
            self.weight_since_snapshot = 0;
            self.context.health.needs_snapshot.store(false, Ordering::Relaxed);
            ports.send(SnapshotJob::capture(&mut self.ledger, &self.context.history, term));
        }
    }

    /// The interval differs between replicas, so that they do not all write at once.
    fn is_snapshot_due(&self, view: &RegionView) -> bool {
        let base = self.context.settings.snapshot_interval + self.ledger.account_count() as u64 / 2;
        let members = &view.membership.get_current().members;
        let rank = members.range(..self.context.replica()).count();
        let stagger = base * rank as u64 / members.len() as u64;
        let is_draining = view.peers.iter().any(|peer| peer.link.mode == LinkMode::Reconciling);
        let factor = if is_draining { MAX_SNAPSHOT_DELAY_FACTOR } else { 1 };
        let health = &self.context.health;
        let is_due = self.weight_since_snapshot >= factor * base + stagger
            || health.needs_snapshot.load(Ordering::Relaxed);
        // A snapshot needs its space before the previous one is removed.
        is_due && !health.is_low_on_space()
    }

    /// Handles the deferred inputs, unless the id index has no room for more keys.
    fn handle_deferred(&mut self, ports: &impl Ports) -> io::Result<()> {
        while let Some(input) =
            self.deferred.pop_front_if(|_| !self.context.history.index.is_full())
        {
            match input {
                ExecutorInput::Execute { entries, queries, needs_reply } => {
                    entries.iter().try_for_each(|entry| self.execute(entry, ports))?;
                    queries.into_iter().for_each(|query| query(&self.ledger));
                    if needs_reply {
                        ports.send(NodeInput::Executed);
                    }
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
        self.deferred.push_back(input);
        self.handle_deferred(ports)
    }

    fn poll(&mut self, ports: &impl Ports) -> io::Result<Option<u64>> {
        self.handle_deferred(ports)?;
        if let Some(query) = self.large_queries.pop_front() {
            query(&self.ledger);
        }
        let delay_us = match (self.large_queries.is_empty(), self.deferred.is_empty()) {
            (false, _) => Some(0),
            (true, false) => Some(TICK_US),
            (true, true) => None,
        };
        Ok(delay_us.map(|delay_us| ports.now().monotonic_us + delay_us))
    }

    fn is_on_write_path(&self) -> bool {
        self.context.consensus_status.lock().is_leader
    }
}
