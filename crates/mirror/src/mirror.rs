//! The actor that runs on every replica, and dispatches to its current roles.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_storage::Disk;
use zledger_types::encoding::Format;
use zledger_types::{
    Account, AccountChanges, Control, Genesis, Now, PriorityClass, RegionId, RegionView,
};

use crate::MirrorReader;
use crate::backlog::BacklogMonitor;
use crate::change_buffer::{ChangeBuffer, Delta};
use crate::leader::{Context, Leader, MAX_CONTROL_CLASS_BYTES};
use crate::message::{Assignment, Message, Outbox, RegionMessage};
use crate::mirror_replica::MirrorReplica;
use crate::store::Store;

/// The memory for recent changes, which the regions share equally.
const CHANGE_BUFFER_BYTES: usize = 48 << 20;
/// After a disk error, the holder pauses for this long and then reopens its files.
const REOPEN_DELAY_MS: u64 = 2000;
const STANDBY_INTERVAL_MS: u64 = 500;

/// Identifies the replica and its region's holders.
#[derive(Clone, Debug)]
pub struct MirrorConfig {
    /// The trust root.
    pub genesis: Arc<Genesis>,
    /// The replica's region.
    pub region: RegionId,
    /// The replica's index.
    pub replica: u8,
    /// The number of replicas that hold mirrors, at first those with the lowest indexes. Usually
    /// 3, or the replica count if that is lower.
    pub mirror_replica_count: u8,
}

impl MirrorConfig {
    /// Iterates over the other regions.
    pub(crate) fn iter_origins(&self) -> impl Iterator<Item = RegionId> {
        self.genesis.region_ids().filter(|&region| region != self.region)
    }
}

/// The answer to [`MirrorOutput::RequestScan`].
pub struct AccountScan {
    /// As requested.
    pub since_height: u64,
    /// The height of a seal.
    pub height: u64,
    /// The values at `height` of at least the accounts that changed after `since_height`, each
    /// once, in any order.
    pub accounts: Box<dyn Iterator<Item = Account> + Send>,
}

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MirrorOutput {
    /// Send up to 1 MiB to another replica of this region. It may be lost.
    SendToReplica(u8, Bytes),
    /// Send up to 4 MiB to another region's leader, by any route. It may be lost.
    SendToRegion(RegionId, PriorityClass, Bytes),
    /// Propose a command. Only the leader does.
    Propose(Control),
    /// Call [`Mirror::handle_scan`] once, at the next seal.
    RequestScan {
        /// See [`AccountScan::since_height`].
        since_height: u64,
    },
}

/// One replica's part in mirroring. It blocks on the disk, so it needs its own thread.
pub struct Mirror {
    config: MirrorConfig,
    disk: Arc<dyn Disk>,
    reader: MirrorReader,
    view: Option<Arc<RegionView>>,
    backlog: BacklogMonitor,
    /// Indexed by region. Followers fill their own region's too, in case they become the leader.
    buffers: Vec<ChangeBuffer>,
    leader_replica: Option<u8>,
    leader: Option<Leader>,
    mirror_replica: Option<MirrorReplica>,
    /// Set while this replica is a holder whose store is not open.
    open_store_at_ms: Option<u64>,
    /// The term and sequence of the last assignment.
    assignment_id: (u64, u64),
    next_standby_ms: u64,
    outbox: Outbox,
}

impl Mirror {
    /// Opens the files in `disk` whose names start with `mirror-`, and discards damaged ones.
    /// Fails only if `config` is invalid.
    pub fn open(config: MirrorConfig, disk: Arc<dyn Disk>) -> io::Result<(Self, MirrorReader)> {
        let regions = config.genesis.regions();
        let replica_count = regions.get(config.region.index()).map_or(0, |r| r.replica_keys.len());
        if !(1..=replica_count).contains(&config.mirror_replica_count.into()) {
            let message = format!(
                "holder_count is {}; expected 1 to {replica_count}, the replica count of region {}",
                config.mirror_replica_count, config.region
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let is_mirror_replica = regions.len() > 1
            && (config.replica < config.mirror_replica_count
                || Store::has_files(&*disk).unwrap_or(false));
        let reader = MirrorReader::default();
        reader.publish_mirror_replicas((0..config.mirror_replica_count).collect());
        let buffer_bytes = CHANGE_BUFFER_BYTES / regions.len();
        let mut mirror = Self {
            buffers: regions.iter().map(|_| ChangeBuffer::new(buffer_bytes)).collect(),
            config,
            disk,
            reader,
            view: None,
            backlog: BacklogMonitor::default(),
            leader_replica: None,
            leader: None,
            mirror_replica: None,
            open_store_at_ms: is_mirror_replica.then_some(0),
            assignment_id: (0, 0),
            next_standby_ms: 0,
            outbox: Outbox::default(),
        };
        mirror.poll_mirror_replica(0);
        let reader = mirror.reader.clone();
        Ok((mirror, reader))
    }

    /// Call at every seal, and when the latest or the readable checkpoint changes.
    pub fn handle_view(&mut self, now: Now, view: Arc<RegionView>) {
        self.backlog.handle_view(now.monotonic_ms(), self.config.region, &view);
        self.view = Some(view);
    }

    /// Call when the region's leader or term changes.
    pub fn handle_leader(&mut self, leader: Option<u8>, term: u64) {
        self.leader_replica = leader;
        let is_leader = leader == Some(self.config.replica) && self.has_origins();
        let current = self.leader.take().filter(|leader| leader.term() == term);
        self.leader = is_leader.then(|| current.unwrap_or_else(|| Leader::new(&self.config, term)));
    }

    /// Call at every seal, on every replica.
    pub fn handle_changes(&mut self, changes: Arc<AccountChanges>) {
        if !self.has_origins() {
            return;
        }
        // Changes that are too large leave a gap in the buffer, which a scan covers.
        let Some(delta) = Delta::encode(changes) else { return };
        if self.leader.is_some() && delta.get_byte_count() <= MAX_CONTROL_CLASS_BYTES {
            for region in self.config.iter_origins() {
                let message = RegionMessage::Push(delta.clone());
                self.outbox.send_to_region(region, PriorityClass::Control, message);
            }
        }
        self.buffers[self.config.region.index()].insert(delta);
    }

    /// Call once for each [`MirrorOutput::RequestScan`].
    pub fn handle_scan(&mut self, scan: AccountScan) {
        if let Some(leader) = &mut self.leader {
            leader.handle_scan(scan);
        }
    }

    /// Handles another replica's [`MirrorOutput::SendToReplica`].
    pub fn handle_replica_message(&mut self, now: Now, from: u8, payload: Bytes) {
        match Message::decode(&payload) {
            Ok(Message::Status(status)) => {
                self.run_as_leader(now, |leader, context| {
                    leader.handle_status(context, from, status);
                });
            }
            Ok(Message::MirrorReplica(message)) => {
                if let Some(mirror_replica) = &mut self.mirror_replica {
                    mirror_replica.handle_message(message);
                }
            }
            Ok(Message::Standby) => {
                self.run_as_leader(now, |leader, context| {
                    leader.handle_standby(context.now_ms, from)
                });
            }
            Ok(Message::Assignment(assignment)) if self.leader_replica == Some(from) => {
                self.handle_assignment(assignment);
            }
            Ok(Message::Assignment(_)) => {}
            Ok(Message::Region(_)) => tracing::warn!(from, "a replica sent a region's message"),
            Err(error) => tracing::warn!(%error, from, "dropping a replica's mirror message"),
        }
    }

    /// Handles another region's [`MirrorOutput::SendToRegion`].
    pub fn handle_region_message(&mut self, now: Now, from: RegionId, payload: Bytes) {
        match Message::decode(&payload) {
            Ok(Message::Region(message)) => {
                self.run_as_leader(now, |leader, context| {
                    leader.handle_message(context, from, message);
                });
            }
            Ok(_) => tracing::warn!(%from, "a region sent a replica's message"),
            Err(error) => tracing::warn!(%error, %from, "dropping a region's mirror message"),
        }
    }

    /// Limits the disk writes of this replica's present holder, if it has one.
    pub fn set_write_rate(&mut self, bytes_per_second: u64) {
        if let Some(mirror_replica) = &mut self.mirror_replica {
            mirror_replica.set_write_rate(bytes_per_second);
        }
    }

    /// Does a bounded step of work. Call after inputs, and about every 10 ms. Disk errors are
    /// logged and retried instead of returned, because a mirror can be rebuilt.
    pub fn poll_output(&mut self, now: Now) -> io::Result<Vec<MirrorOutput>> {
        self.poll_mirror_replica(now.monotonic_ms());
        self.poll_standby(now.monotonic_ms());
        let mut outputs = Vec::new();
        self.flush_outbox(now, &mut outputs);
        if let Some(view) = self.view.clone() {
            self.run_as_leader(now, |leader, context| leader.poll(context, &view));
        }
        self.flush_outbox(now, &mut outputs);
        Ok(outputs)
    }

    /// Returns whether a scan or a large merge is in progress or waiting.
    pub fn has_background_work(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::has_background_work)
            || self.mirror_replica.as_ref().is_some_and(MirrorReplica::has_background_work)
    }

    fn has_origins(&self) -> bool {
        self.buffers.len() > 1
    }

    fn run_as_leader(&mut self, now: Now, action: impl FnOnce(&mut Leader, &mut Context)) {
        let Some(leader) = &mut self.leader else { return };
        let mut context = Context {
            now_ms: now.monotonic_ms(),
            config: &self.config,
            buffers: &mut self.buffers,
            outbox: &mut self.outbox,
            should_defer: self.backlog.should_defer(now.monotonic_ms()),
        };
        action(leader, &mut context);
    }

    fn handle_assignment(
        &mut self,
        Assignment { term, sequence, mut mirror_replicas, removed }: Assignment,
    ) {
        if (term, sequence) <= self.assignment_id {
            return;
        }
        self.assignment_id = (term, sequence);
        let is_mirror_replica = self.mirror_replica.is_some() || self.open_store_at_ms.is_some();
        if !is_mirror_replica && mirror_replicas.contains(&self.config.replica) {
            tracing::info!("this replica replaces a mirror holder");
            self.open_store_at_ms = Some(0);
        } else if is_mirror_replica && removed.contains(&self.config.replica) {
            tracing::info!("other replicas hold the mirrors; removing this replica's");
            (self.mirror_replica, self.open_store_at_ms) = (None, None);
            if let Err(error) = Store::remove_files(&*self.disk, &self.reader) {
                tracing::warn!(%error, "the mirror's files stay until the next start");
            }
        }
        // A new leader has not yet heard from every holder.
        let mut previous = self.reader.list_mirror_replicas();
        previous.retain(|mirror_replica| {
            !mirror_replicas.contains(mirror_replica) && !removed.contains(mirror_replica)
        });
        mirror_replicas.extend(previous);
        mirror_replicas.truncate(self.config.mirror_replica_count.into());
        self.reader.publish_mirror_replicas(mirror_replicas);
    }

    fn poll_standby(&mut self, now_ms: u64) {
        let is_standby = self.mirror_replica.is_none() && self.open_store_at_ms.is_none();
        if let Some(leader) = self.leader_replica.filter(|_| is_standby && self.has_origins())
            && now_ms >= self.next_standby_ms
        {
            self.next_standby_ms = now_ms + STANDBY_INTERVAL_MS;
            self.outbox.send_standby(leader);
        }
    }

    fn poll_mirror_replica(&mut self, now_ms: u64) {
        if let Err(error) = self.run_mirror_replica_step(now_ms) {
            tracing::warn!(%error, retry_ms = REOPEN_DELAY_MS, "the mirror's disk access failed");
            self.mirror_replica = None;
            self.open_store_at_ms = Some(now_ms + REOPEN_DELAY_MS);
        }
    }

    fn run_mirror_replica_step(&mut self, now_ms: u64) -> io::Result<()> {
        if self.open_store_at_ms.take_if(|at_ms| now_ms >= *at_ms).is_some() {
            let store = Store::open(&self.config, &self.disk, self.reader.clone())?;
            self.mirror_replica = Some(MirrorReplica::new(store, self.buffers.len()));
        }
        let Some(mirror_replica) = &mut self.mirror_replica else { return Ok(()) };
        let readable_checkpoint = self.view.as_ref().map_or(0, |view| view.readable_checkpoint);
        mirror_replica.run_step(now_ms, readable_checkpoint, self.backlog.should_defer(now_ms))?;
        if let Some(leader) = self.leader_replica
            && let Some(status) = mirror_replica.poll_status(now_ms)
        {
            self.outbox.send_to_leader(leader, status);
        }
        Ok(())
    }

    /// Moves the outbox to `outputs`, except that messages to this replica are delivered.
    fn flush_outbox(&mut self, now: Now, outputs: &mut Vec<MirrorOutput>) {
        for output in std::mem::take(&mut self.outbox.0) {
            match output {
                MirrorOutput::SendToReplica(to, payload) if to == self.config.replica => {
                    self.handle_replica_message(now, to, payload);
                }
                output => outputs.push(output),
            }
        }
    }
}
