//! The actor that runs on every replica, and dispatches to its current roles.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_storage::Disk;
use zledger_types::encoding::Format;
use zledger_types::view::RegionView;
use zledger_types::{
    Account, AccountChanges, Control, Genesis, Hash, Now, PriorityClass, ProtocolVersion, RegionId,
    TreeHead,
};

use crate::MirrorReader;
use crate::backlog::BacklogMonitor;
use crate::change_buffer::{ChangeBuffer, Delta};
use crate::epochs::{find_start_height, find_valid_heights};
use crate::leader::{Context, Leader, Prober, PushReceiver};
use crate::message::{LinkedDelta, Message, MirrorReplicaMessage, Outbox};
use crate::mirror_replica::MirrorReplica;
use crate::store::Store;
use crate::unencoded::UnencodedChanges;

/// The memory for recent changes, which the regions share equally.
const CHANGE_BUFFER_BYTES: usize = 48 << 20;
/// After a disk error, the mirror replica pauses for this long and then reopens its files.
const REOPEN_DELAY_MS: u64 = 2000;

/// Identifies the replica.
#[derive(Clone, Debug)]
pub struct MirrorConfig {
    /// The trust root.
    pub genesis: Arc<Genesis>,
    /// The replica's region.
    pub region: RegionId,
    /// The replica's index.
    pub replica: u8,
    /// Unique to the data directory. An earlier cluster can have had the same trust root.
    pub directory_id: Hash,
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
    /// Those of other regions contain only changes that a checkpoint covers.
    buffers: Vec<ChangeBuffer>,
    /// Empty on the leader.
    unencoded: UnencodedChanges,
    push_receivers: BTreeMap<RegionId, PushReceiver>,
    /// The block tree at the last call of [`Self::handle_changes`].
    last_seal: Option<TreeHead>,
    prober: Prober,
    leader_replica: Option<u8>,
    leader: Option<Leader>,
    mirror_replica: Option<MirrorReplica>,
    /// Set while the store is not open, unless there is no other region.
    open_store_at_ms: Option<u64>,
    outbox: Outbox,
}

impl Mirror {
    /// Opens the files in `disk` whose names start with `mirror-`, and discards damaged ones.
    pub fn open(config: MirrorConfig, disk: Arc<dyn Disk>) -> (Self, MirrorReader) {
        let regions = config.genesis.regions();
        let is_mirror_replica = regions.len() > 1;
        let buffer_bytes = CHANGE_BUFFER_BYTES / regions.len();
        let mut mirror = Self {
            buffers: regions.iter().map(|_| ChangeBuffer::new(buffer_bytes)).collect(),
            unencoded: UnencodedChanges::new(buffer_bytes),
            push_receivers: config.iter_origins().map(|it| (it, PushReceiver::default())).collect(),
            config,
            disk,
            reader: MirrorReader::default(),
            last_seal: None,
            prober: Prober::default(),
            view: None,
            backlog: BacklogMonitor::default(),
            leader_replica: None,
            leader: None,
            mirror_replica: None,
            open_store_at_ms: is_mirror_replica.then_some(0),
            outbox: Outbox::default(),
        };
        mirror.poll_mirror_replica(0);
        let reader = mirror.reader.clone();
        (mirror, reader)
    }

    /// Call at every seal, and when the latest or the readable checkpoint changes.
    pub fn handle_view(&mut self, now: Now, view: Arc<RegionView>) {
        self.backlog.handle_view(now.monotonic_ms(), self.config.region, &view);
        for origin in self.config.iter_origins() {
            self.buffers[origin.index()].set_start_height(find_start_height(&view, origin));
        }
        self.view = Some(view);
    }

    /// Call when the region's leader or term changes.
    pub fn handle_leader(&mut self, leader: Option<u8>, term: u64) {
        self.leader_replica = leader;
        let is_leader = leader == Some(self.config.replica) && self.has_origins();
        let current = self.leader.take().filter(|leader| leader.term() == term);
        self.leader = is_leader.then(|| current.unwrap_or_else(|| Leader::new(&self.config, term)));
        while is_leader && let Some(delta) = self.unencoded.pop_delta() {
            self.buffers[self.config.region.index()].insert(delta);
        }
    }

    /// Call at every seal, on every replica. `root` is that of the block tree in the seal's head.
    pub fn handle_changes(&mut self, now: Now, changes: Arc<AccountChanges>, root: Hash) {
        if !self.has_origins() {
            return;
        }
        let previous = self.last_seal.replace(TreeHead { size: changes.height, root });
        let since_root = previous.filter(|it| it.size == changes.previous_height).map(|it| it.root);
        if self.leader.is_none() && self.backlog.poll_should_defer(now.monotonic_ms()) {
            return self.unencoded.push(changes);
        }
        // Changes that are too large leave a gap in the buffer, which a scan covers.
        let Some(delta) = Delta::encode(changes) else { return };
        let linked = LinkedDelta { delta, since_root, root };
        self.run_as_leader(now, |leader, context| leader.push_delta(context, &linked));
        self.buffers[self.config.region.index()].insert(linked.delta);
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
            Ok(Message::Fetching) => {
                if let Some(mirror_replica) = &mut self.mirror_replica {
                    mirror_replica.handle_fetching(now.monotonic_ms(), from);
                }
            }
            Ok(Message::CopyRequest(request)) => {
                // A replica that follows no leader may have the disk of another cluster.
                if self.leader_replica.is_some()
                    && let Some(reply) = self.reader.read_accounts(request)
                {
                    self.outbox
                        .send_to_mirror_replica(from, MirrorReplicaMessage::CopyReply(reply));
                }
            }
            Ok(Message::SharedPushes(origin, pushes)) => {
                if let Some(receiver) = self.push_receivers.get_mut(&origin) {
                    pushes.into_iter().for_each(|linked| receiver.handle_push(linked));
                }
            }
            Ok(Message::Standby | Message::Assignment(..)) => {}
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

    /// Limits the mirror replica's disk writes, if its store is open.
    pub fn set_write_rate(&mut self, bytes_per_second: u64) {
        if let Some(mirror_replica) = &mut self.mirror_replica {
            mirror_replica.set_write_rate(bytes_per_second);
        }
    }

    /// Limits the part of those writes that large merges take. At 0, none starts.
    pub fn set_large_merge_rate(&mut self, bytes_per_second: u64) {
        if let Some(mirror_replica) = &mut self.mirror_replica {
            mirror_replica.set_large_merge_rate(bytes_per_second);
        }
    }

    /// Does a bounded step of work. Call after inputs, and about every 10 ms. Disk errors are
    /// logged and retried instead of returned, because a mirror can be rebuilt.
    pub fn poll_output(&mut self, now: Now) -> io::Result<Vec<MirrorOutput>> {
        self.poll_mirror_replica(now.monotonic_ms());
        if !self.backlog.poll_should_defer(now.monotonic_ms())
            && let Some(delta) = self.unencoded.pop_delta()
        {
            self.buffers[self.config.region.index()].insert(delta);
        }
        let mut outputs = Vec::new();
        self.flush_outbox(now, &mut outputs);
        if let Some(view) = self.view.clone() {
            self.confirm_pushes(&view);
            self.run_as_leader(now, |leader, context| leader.poll(context, &view));
        }
        self.flush_outbox(now, &mut outputs);
        Ok(outputs)
    }

    /// Returns the error of each layer that was discarded as damaged since the previous call.
    pub fn take_damage(&mut self) -> Vec<String> {
        self.mirror_replica.as_mut().map_or_else(Vec::new, MirrorReplica::take_damage)
    }

    /// Returns whether a scan or a large merge is in progress or waiting.
    pub fn has_background_work(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::has_background_work)
            || self.mirror_replica.as_ref().is_some_and(MirrorReplica::has_background_work)
    }

    /// Lists the regions whose accounts this replica has lacked since its start, and may yet copy
    /// from another replica. Replacing that replica's disk could lose them until their region returns.
    pub fn list_uncopied_origins(&self, now: Now) -> Vec<RegionId> {
        let mirror_replica = self.mirror_replica.as_ref();
        mirror_replica.map_or_else(Vec::new, |mirror_replica| {
            mirror_replica.list_uncopied_origins(now.monotonic_ms())
        })
    }

    fn has_origins(&self) -> bool {
        self.buffers.len() > 1
    }

    fn confirm_pushes(&mut self, view: &RegionView) {
        let Some(checkpoint) = &view.global.latest_checkpoint else { return };
        for (&origin, receiver) in &mut self.push_receivers {
            if let Some(head) = checkpoint.cut.get_head(origin) {
                receiver.confirm_deltas(head.blocks, &mut self.buffers[origin.index()]);
            }
        }
    }

    fn run_as_leader(&mut self, now: Now, action: impl FnOnce(&mut Leader, &mut Context)) {
        let Some(leader) = &mut self.leader else { return };
        let mut context = Context {
            now_ms: now.monotonic_ms(),
            config: &self.config,
            buffers: &mut self.buffers,
            push_receivers: &mut self.push_receivers,
            outbox: &mut self.outbox,
            prober: &mut self.prober,
            reader: &self.reader,
            view: self.view.as_deref(),
            has_linked_pushes: (self.view.as_ref())
                .is_some_and(|view| view.administration.protocol_version >= ProtocolVersion::V3),
            should_defer: self.backlog.poll_should_defer(now.monotonic_ms()),
        };
        action(leader, &mut context);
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
            self.mirror_replica = Some(MirrorReplica::new(store, &self.config));
        }
        let Some(mirror_replica) = &mut self.mirror_replica else { return Ok(()) };
        let (view, should_defer) = (self.view.as_deref(), self.backlog.poll_should_defer(now_ms));
        if let Some(view) = view {
            for origin in self.config.iter_origins() {
                mirror_replica.set_valid_heights(origin, find_valid_heights(view, origin));
            }
        }
        mirror_replica.run_step(now_ms, view, should_defer)?;
        if let Some(view) = view {
            let has_leader = self.leader_replica.is_some();
            mirror_replica.poll_copies(now_ms, view, has_leader, should_defer, &mut self.outbox);
        }
        if let Some(leader) = self.leader_replica
            && let Some(status) = mirror_replica.poll_status(now_ms)
        {
            self.outbox.send_to_replica(leader, &Message::Status(status));
            if let Some(view) = view {
                mirror_replica.announce_fetching(view, &mut self.outbox);
            }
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
