//! The mirror replica: applies what its leader sends to the [`Store`], and reports its progress.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;

use zledger_types::view::RegionView;
use zledger_types::{ProtocolVersion, RegionId};

use crate::MirrorConfig;
use crate::change_buffer::Delta;
use crate::copier::Copier;
use crate::message::{
    MirrorReplicaMessage, MirrorReplicaStatus, OriginStatus, Outbox, ScanChunk, SessionId,
};
use crate::pacer::Pacer;
use crate::rebuild::RebuildSchedule;
use crate::store::{LayerWriter, Store};
use crate::target::Target;

/// The leader's windows keep the queue far shorter. Further messages are dropped.
const MAX_QUEUED_MESSAGES: usize = 64;
/// Messages that wait for a checkpoint leave the rest of the queue free. Further ones are dropped.
const MAX_POSTPONED_MESSAGES: usize = MAX_QUEUED_MESSAGES / 2;
const STATUS_INTERVAL_MS: u64 = 250;
/// Changes that no checkpoint has committed are committed after this long.
const COMMIT_DELAY_MS: u64 = 3000;
const SCAN_TIMEOUT_MS: u64 = 30_000;
/// A scan without a chunk for this long no longer defers copies. The leader may have excluded this
/// mirror replica from it.
const SCAN_IDLE_MS: u64 = 5000;
/// After its legacy layers are discarded, a mirror replica waits this long for a scan. A copy could be of
/// another mirror replica's legacy layers.
const REBUILD_COPY_DELAY_MS: u64 = 10_000;

/// A scan whose chunks are being written.
struct ScanWriter {
    id: SessionId,
    writer: LayerWriter,
    written_count: u64,
    written_at_ms: u64,
}

/// See the module documentation.
pub struct MirrorReplica {
    store: Store,
    pacer: Pacer,
    /// Large merges are charged to both pacers.
    large_merge_pacer: Pacer,
    queue: VecDeque<MirrorReplicaMessage>,
    target: Option<Target>,
    /// Indexed by origin.
    scans: Vec<Option<ScanWriter>>,
    copiers: BTreeMap<RegionId, Copier>,
    rebuild_schedule: RebuildSchedule,
    copies_deferred_until_ms: u64,
    clean_at_ms: u64,
    sent_status: Option<(MirrorReplicaStatus, u64)>,
}

impl MirrorReplica {
    pub fn new(store: Store, config: &MirrorConfig) -> Self {
        let copiers = config.iter_origins().map(|origin| (origin, Copier::new(origin, &store)));
        Self {
            copiers: copiers.collect(),
            store,
            pacer: Pacer::default(),
            large_merge_pacer: Pacer::default(),
            queue: VecDeque::new(),
            target: None,
            scans: config.genesis.region_ids().map(|_| None).collect(),
            rebuild_schedule: RebuildSchedule::new(config),
            copies_deferred_until_ms: 0,
            clean_at_ms: 0,
            sent_status: None,
        }
    }

    pub fn handle_message(&mut self, message: MirrorReplicaMessage) {
        let is_valid = match &message {
            MirrorReplicaMessage::Target(target) => target.heads.len() == self.scans.len(),
            MirrorReplicaMessage::Delta { origin, .. }
            | MirrorReplicaMessage::ScanChunk { origin, .. } => origin.index() < self.scans.len(),
            MirrorReplicaMessage::CopyReply(_) => true,
        };
        if is_valid && self.queue.len() < MAX_QUEUED_MESSAGES {
            self.queue.push_back(message);
        }
    }

    pub fn handle_fetching(&mut self, now_ms: u64, mirror_replica: u8) {
        self.rebuild_schedule.handle_fetching(now_ms, mirror_replica);
    }

    /// See [`RebuildSchedule::announce_fetching`].
    pub fn announce_fetching(&mut self, view: &RegionView, outbox: &mut Outbox) {
        let is_view_current = self.is_view_current(view);
        self.rebuild_schedule.announce_fetching(view, is_view_current, &self.store, outbox);
    }

    /// See [`Store::set_valid_heights`].
    pub fn set_valid_heights(&mut self, origin: RegionId, valid_heights: RangeInclusive<u64>) {
        self.store.set_valid_heights(origin.index(), valid_heights);
    }

    pub fn set_write_rate(&mut self, bytes_per_second: u64) {
        self.pacer.set_rate(bytes_per_second);
    }

    pub fn set_large_merge_rate(&mut self, bytes_per_second: u64) {
        self.large_merge_pacer.set_rate(bytes_per_second);
    }

    /// Applies queued messages and then merges, as far as the pacers allow.
    pub fn run_step(
        &mut self,
        now_ms: u64,
        view: Option<&RegionView>,
        defer_large: bool,
    ) -> io::Result<()> {
        if let Some(view) = view {
            self.store.set_readable_checkpoint(view.readable_checkpoint);
            if view.administration.protocol_version >= ProtocolVersion::V3 && self.store.is_legacy()
            {
                self.rebuild_if_due(now_ms, view, defer_large)?;
            }
        }
        self.store.discard_corrupted_layers();
        self.pacer.refill(now_ms);
        while self.pacer.has_budget()
            && let Some(message) = self.pop_ready_message()
        {
            self.apply_message(now_ms, message)?;
        }
        self.large_merge_pacer.refill(now_ms);
        while self.pacer.has_budget()
            && self.store.run_merge_step(
                &mut self.pacer,
                &mut self.large_merge_pacer,
                defer_large,
            )?
        {}
        for scan in &mut self.scans {
            scan.take_if(|scan| now_ms >= scan.written_at_ms + SCAN_TIMEOUT_MS);
        }
        if self.store.is_dirty() && now_ms >= self.clean_at_ms + COMMIT_DELAY_MS {
            self.store.commit()?;
        }
        if !self.store.is_dirty() {
            self.clean_at_ms = now_ms;
        }
        Ok(())
    }

    /// Removes the first message that is not postponed.
    fn pop_ready_message(&mut self) -> Option<MirrorReplicaMessage> {
        let Some(index) = self.queue.iter().position(|it| !self.is_postponed(it)) else {
            self.queue.truncate(MAX_POSTPONED_MESSAGES);
            return None;
        };
        self.queue.remove(index)
    }

    /// Returns whether `message` needs a checkpoint that this replica has not executed. The store
    /// would refuse it, and a follower often executes a checkpoint just after its leader's messages.
    fn is_postponed(&self, message: &MirrorReplicaMessage) -> bool {
        match message {
            MirrorReplicaMessage::Target(target) => self.copiers.keys().any(|origin| {
                target.heads[origin.index()]
                    .is_some_and(|head| self.store.is_future_height(origin.index(), head.height))
            }),
            MirrorReplicaMessage::Delta { origin, delta } => {
                self.store.is_future_height(origin.index(), delta.height)
            }
            MirrorReplicaMessage::ScanChunk { origin, chunk } => {
                chunk.is_last && self.store.is_future_height(origin.index(), chunk.height)
            }
            MirrorReplicaMessage::CopyReply(_) => false,
        }
    }

    fn rebuild_if_due(
        &mut self,
        now_ms: u64,
        view: &RegionView,
        is_deferred: bool,
    ) -> io::Result<()> {
        if self.store.has_layers() {
            // A replica that still executes its log sees advances of the past.
            if !self.is_view_current(view)
                || !self.rebuild_schedule.poll_is_due(now_ms, view, is_deferred)
            {
                return Ok(());
            }
            tracing::info!("rebuilding the mirrors from before protocol version 3");
            self.copies_deferred_until_ms = now_ms + REBUILD_COPY_DELAY_MS;
        }
        self.scans.fill_with(|| None);
        self.store.clear()
    }

    /// Returns whether `view` has the checkpoint of the leader's target.
    fn is_view_current(&self, view: &RegionView) -> bool {
        let latest_number = view.global.latest_checkpoint.as_ref().map_or(0, |it| it.number);
        let queued_target = self.queue.iter().rev().find_map(|message| match message {
            MirrorReplicaMessage::Target(target) => Some(target),
            _ => None,
        });
        queued_target.or(self.target.as_ref()).is_some_and(|target| target.number <= latest_number)
    }

    fn apply_message(&mut self, now_ms: u64, message: MirrorReplicaMessage) -> io::Result<()> {
        match message {
            MirrorReplicaMessage::Target(target) => self.target = Some(target),
            MirrorReplicaMessage::Delta { origin, delta } => {
                self.apply_delta(origin.index(), &delta)?
            }
            MirrorReplicaMessage::ScanChunk { origin, chunk } => {
                self.apply_scan_chunk(now_ms, origin.index(), &chunk)?;
            }
            MirrorReplicaMessage::CopyReply(reply) => {
                if let Some(copier) = self.copiers.get_mut(&reply.request.origin) {
                    copier.apply_reply(now_ms, reply, &mut self.store, &mut self.pacer)?;
                }
            }
        }
        if let Some(target) = &self.target {
            let is_lost = |origin: usize| {
                self.copiers.get(&RegionId(origin as u8)).is_some_and(Copier::has_no_source)
            };
            self.store.pin_if_reached(target, is_lost)?;
        }
        if !self.store.is_dirty() {
            self.clean_at_ms = now_ms;
        }
        Ok(())
    }

    fn apply_delta(&mut self, origin: usize, delta: &Delta) -> io::Result<()> {
        if !self.store.can_apply(origin, delta.since_height, delta.height) {
            return Ok(());
        }
        self.scans[origin] = None;
        self.pacer.charge(&delta.accounts);
        let mut writer = self.store.create_writer(false)?;
        writer.append(&delta.accounts)?;
        self.store.push_layer(origin, writer, delta.height)
    }

    fn apply_scan_chunk(
        &mut self,
        now_ms: u64,
        origin: usize,
        chunk: &ScanChunk,
    ) -> io::Result<()> {
        let can_write = if chunk.is_last { Store::can_apply } else { Store::can_extend };
        if !can_write(&self.store, origin, chunk.since_height, chunk.height) {
            return Ok(());
        }
        let slot = &mut self.scans[origin];
        if chunk.index == 0 && slot.as_ref().is_none_or(|scan| scan.id < chunk.scan) {
            let writer = self.store.create_writer(!chunk.is_last)?;
            *slot = Some(ScanWriter { id: chunk.scan, writer, written_count: 0, written_at_ms: 0 });
        }
        let is_next =
            |scan: &&mut ScanWriter| (scan.id, scan.written_count) == (chunk.scan, chunk.index);
        let Some(scan) = slot.as_mut().filter(is_next) else { return Ok(()) };
        self.pacer.charge(&chunk.accounts);
        scan.writer.append(&chunk.accounts)?;
        scan.written_count += 1;
        scan.written_at_ms = now_ms;
        match slot.take_if(|_| chunk.is_last) {
            Some(scan) => self.store.push_layer(origin, scan.writer, chunk.height),
            None => Ok(()),
        }
    }

    /// Asks other mirror replicas for the origins that this one cannot serve.
    pub fn poll_copies(
        &mut self,
        now_ms: u64,
        view: &RegionView,
        has_leader: bool,
        defer_large: bool,
        outbox: &mut Outbox,
    ) {
        let is_active = |scan: &ScanWriter| now_ms < scan.written_at_ms + SCAN_IDLE_MS;
        let is_deferred = defer_large
            || now_ms < self.copies_deferred_until_ms
            || self.scans.iter().flatten().any(is_active);
        let is_view_current = has_leader && self.is_view_current(view);
        for copier in self.copiers.values_mut() {
            copier.poll_request(now_ms, view, is_view_current, &self.store, is_deferred, outbox);
        }
    }

    /// See [`Mirror::list_uncopied_origins`](crate::Mirror::list_uncopied_origins).
    pub fn list_uncopied_origins(&self, now_ms: u64) -> Vec<RegionId> {
        let pending = self.copiers.iter().filter(|(_, it)| it.is_first_copy_pending(now_ms));
        pending.map(|(&origin, _)| origin).collect()
    }

    /// Returns the status if it changed or is due again.
    pub fn poll_status(&mut self, now_ms: u64) -> Option<MirrorReplicaStatus> {
        let origins = self.scans.iter().enumerate().map(|(origin, scan)| OriginStatus {
            height: self.store.get_height(origin),
            scan: scan.as_ref().map(|scan| (scan.id, scan.written_count)),
        });
        let status = MirrorReplicaStatus {
            target_number: self.target.as_ref().map_or(0, |target| target.number),
            checkpoints: self.store.get_checkpoint_numbers(),
            origins: origins.collect(),
        };
        let is_due = (self.sent_status.as_ref())
            .is_none_or(|(sent, at_ms)| *sent != status || now_ms >= at_ms + STATUS_INTERVAL_MS);
        is_due.then(|| self.sent_status.insert((status, now_ms)).0.clone())
    }

    pub fn take_damage(&mut self) -> Vec<String> {
        self.store.take_damage()
    }

    pub fn has_background_work(&self) -> bool {
        self.scans.iter().any(Option::is_some) || self.store.has_large_merge()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zledger_storage::{Disk, MemoryDisk};
    use zledger_types::{AccountId, Genesis, Hash, Region, SigningKey};

    use super::*;
    use crate::chunk::Chunk;
    use crate::message::{CopyReply, CopyRequest};
    use crate::store::PinnedHead;

    const ORIGIN: RegionId = RegionId(1);
    const READABLE_CHECKPOINT: u64 = 3;

    /// Returns the height of a store that was at 200, and whether it serves the origin, after
    /// another replica's copy at `layer_height`.
    fn receive_copy(valid_heights: RangeInclusive<u64>, layer_height: u64) -> (u64, bool) {
        let regions = ["sg", "fra"].map(|name| Region {
            name: name.to_owned(),
            banks: Vec::new(),
            replica_keys: vec![(&SigningKey::from_bytes(&[1; 32])).into()],
        });
        let genesis = Arc::new(Genesis::new(regions.into()).unwrap());
        let config = MirrorConfig {
            genesis,
            region: RegionId(0),
            replica: 0,
            directory_id: Hash::default(),
        };
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let mut store = Store::open(&config, &disk, Default::default()).unwrap();
        let writer = store.create_writer(false).unwrap();
        store.push_layer(ORIGIN.index(), writer, 200).unwrap();
        store.set_readable_checkpoint(READABLE_CHECKPOINT);

        let mut replica = MirrorReplica::new(store, &config);
        let first_id = AccountId::from_bits(0);
        replica.handle_message(MirrorReplicaMessage::CopyReply(CopyReply {
            request: CopyRequest { origin: ORIGIN, checkpoint: READABLE_CHECKPOINT, first_id },
            head: PinnedHead { layer_height, time_ms: 0 },
            accounts: Chunk::encode(Vec::new()),
            next_id: None,
            is_legacy: false,
        }));
        replica.set_valid_heights(ORIGIN, valid_heights);
        replica.run_step(10_000, None, false).unwrap();
        (replica.store.get_height(ORIGIN.index()), replica.store.is_readable(ORIGIN.index()))
    }

    #[test]
    fn readmission_discards_the_layers_and_copies_of_an_earlier_epoch() {
        assert_eq!(receive_copy(0..=300, 99), (200, true));
        assert_eq!(receive_copy(100..=300, 100), (200, true));
        assert_eq!(receive_copy(100..=300, 99), (200, false));
        assert_eq!(receive_copy(201..=300, 200), (0, false));
    }

    #[test]
    fn copy_is_refused_below_layers_of_an_unknown_epoch() {
        assert_eq!(receive_copy(0..=199, 99), (200, false));
    }
}
