//! The mirror replica: applies what its leader sends to the [`Store`], and reports its progress.

use std::collections::VecDeque;
use std::io;

use crate::MirrorConfig;
use crate::change_buffer::Delta;
use crate::copier::Copier;
use crate::message::{
    CopyReply, CopyRequest, MirrorReplicaMessage, MirrorReplicaStatus, OriginStatus, ScanChunk,
    SessionId,
};
use crate::pacer::Pacer;
use crate::store::{LayerWriter, Store};
use crate::target::Target;

/// The leader's windows keep the queue far shorter. Further messages are dropped.
const MAX_QUEUED_MESSAGES: usize = 64;
const STATUS_INTERVAL_MS: u64 = 250;
/// Changes that no checkpoint has committed are committed after this long.
const COMMIT_DELAY_MS: u64 = 3000;
const SCAN_TIMEOUT_MS: u64 = 30_000;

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
    queue: VecDeque<MirrorReplicaMessage>,
    target: Option<Target>,
    /// Indexed by origin.
    scans: Vec<Option<ScanWriter>>,
    /// One for each origin.
    copiers: Vec<Copier>,
    copy_replies: VecDeque<CopyReply>,
    clean_at_ms: u64,
    sent_status: Option<(MirrorReplicaStatus, u64)>,
}

impl MirrorReplica {
    pub fn new(store: Store, config: &MirrorConfig) -> Self {
        Self {
            store,
            pacer: Pacer::default(),
            queue: VecDeque::new(),
            target: None,
            scans: config.genesis.region_ids().map(|_| None).collect(),
            copiers: config.iter_origins().map(Copier::new).collect(),
            copy_replies: VecDeque::new(),
            clean_at_ms: 0,
            sent_status: None,
        }
    }

    pub fn handle_message(&mut self, message: MirrorReplicaMessage) {
        let is_valid = match &message {
            MirrorReplicaMessage::Target(target) => target.heads.len() == self.scans.len(),
            MirrorReplicaMessage::Delta { origin, .. }
            | MirrorReplicaMessage::ScanChunk { origin, .. } => origin.index() < self.scans.len(),
        };
        if is_valid && self.queue.len() < MAX_QUEUED_MESSAGES {
            self.queue.push_back(message);
        }
    }

    pub fn respond_to_copy_request(&self, request: CopyRequest) -> Option<CopyReply> {
        self.store.read_copy(request)
    }

    pub fn handle_copy_reply(&mut self, reply: CopyReply) {
        if self.copy_replies.len() < MAX_QUEUED_MESSAGES {
            self.copy_replies.push_back(reply);
        }
    }

    /// Returns the requests for what this mirror replica lacks of checkpoint `readable`, each with
    /// a number that selects its recipient.
    pub fn poll_copy_requests(&mut self, now_ms: u64, readable: u64) -> Vec<(usize, CopyRequest)> {
        if !self.pacer.has_budget() {
            return Vec::new();
        }
        let copiers = self.copiers.iter_mut();
        copiers.filter_map(|copier| copier.poll_request(now_ms, &self.store, readable)).collect()
    }

    /// See [`Store::discard_origin_below`]. A peer that has not executed the readmission still
    /// sends such copies. They would replace the new epoch's layers before those are pinned.
    pub fn discard_origin_below(&mut self, origin: usize, start_height: u64) {
        self.store.discard_origin_below(origin, start_height);
        self.copy_replies.retain(|reply| {
            reply.request.origin.index() != origin || reply.head.layer_height >= start_height
        });
    }

    pub fn set_write_rate(&mut self, bytes_per_second: u64) {
        self.pacer.set_rate(bytes_per_second);
    }

    /// Applies queued messages and then merges, as far as the pacer allows.
    pub fn run_step(&mut self, now_ms: u64, readable: u64, defer_large: bool) -> io::Result<()> {
        self.store.set_readable_checkpoint(readable);
        self.store.discard_corrupted_layers();
        self.pacer.refill(now_ms);
        while let Some(reply) = self.copy_replies.pop_front() {
            let origin = reply.request.origin;
            if let Some(copier) =
                self.copiers.iter_mut().find(|copier| copier.get_origin() == origin)
            {
                copier.handle_reply(now_ms, reply, &mut self.store, &mut self.pacer)?;
                self.pin_target()?;
            }
        }
        while self.pacer.has_budget()
            && let Some(message) = self.queue.pop_front()
        {
            self.apply_message(now_ms, message)?;
        }
        while self.pacer.has_budget() && self.store.run_merge_step(&mut self.pacer, defer_large)? {}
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

    fn apply_message(&mut self, now_ms: u64, message: MirrorReplicaMessage) -> io::Result<()> {
        match message {
            MirrorReplicaMessage::Target(target) => self.target = Some(target),
            MirrorReplicaMessage::Delta { origin, delta } => {
                self.apply_delta(origin.index(), &delta)?
            }
            MirrorReplicaMessage::ScanChunk { origin, chunk } => {
                self.apply_scan_chunk(now_ms, origin.index(), &chunk)?;
            }
        }
        self.pin_target()?;
        if !self.store.is_dirty() {
            self.clean_at_ms = now_ms;
        }
        Ok(())
    }

    fn pin_target(&mut self) -> io::Result<()> {
        self.target.as_ref().map_or(Ok(()), |target| self.store.pin_if_reached(target))
    }

    fn apply_delta(&mut self, origin: usize, delta: &Delta) -> io::Result<()> {
        if !self.store.can_apply(origin, delta.since_height, delta.height) {
            return Ok(());
        }
        self.scans[origin] = None;
        self.copiers
            .iter_mut()
            .filter(|copier| copier.get_origin().index() == origin)
            .for_each(Copier::reset);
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
        if !self.store.can_apply(origin, chunk.since_height, chunk.height) {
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
        // Until the scan ends, this mirror replica can pin no origin, and would copy all of them.
        self.copiers.iter_mut().filter(|copier| !copier.is_copying()).for_each(Copier::reset);
        self.pacer.charge(&chunk.accounts);
        scan.writer.append(&chunk.accounts)?;
        scan.written_count += 1;
        scan.written_at_ms = now_ms;
        match slot.take_if(|_| chunk.is_last) {
            Some(scan) => self.store.push_layer(origin, scan.writer, chunk.height),
            None => Ok(()),
        }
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

    pub fn has_background_work(&self) -> bool {
        self.scans.iter().any(Option::is_some)
            || self.copiers.iter().any(Copier::is_copying)
            || self.store.has_large_merge()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zledger_storage::{Disk, MemoryDisk};
    use zledger_types::{Genesis, Region, RegionId, SigningKey};

    use super::*;
    use crate::chunk::Chunk;
    use crate::store::PinnedHead;

    const ORIGIN: usize = 1;
    const READABLE_CHECKPOINT: u64 = 3;

    /// Returns the height of a store that was at 200, after a peer's copy at `layer_height`.
    fn receive_copy(start_height: u64, layer_height: u64) -> u64 {
        let regions = ["sg", "fra"].map(|name| Region {
            name: name.to_owned(),
            banks: Vec::new(),
            replica_keys: vec![(&SigningKey::from_bytes(&[1; 32])).into()],
        });
        let genesis = Arc::new(Genesis::new(regions.into()).unwrap());
        let config =
            MirrorConfig { genesis, region: RegionId(0), replica: 0, mirror_replica_count: 1 };
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let mut store = Store::open(&config, &disk, Default::default()).unwrap();
        let writer = store.create_writer(false).unwrap();
        store.push_layer(ORIGIN, writer, 200).unwrap();

        let mut replica = MirrorReplica::new(store, &config);
        replica.run_step(1000, READABLE_CHECKPOINT, false).unwrap();
        assert!(replica.poll_copy_requests(1000, READABLE_CHECKPOINT).is_empty());
        let (_, request) = replica.poll_copy_requests(10_000, READABLE_CHECKPOINT).remove(0);
        let (head, accounts) = (PinnedHead { layer_height, time_ms: 0 }, Chunk::encode(Vec::new()));
        replica.handle_copy_reply(CopyReply { request, head, accounts, is_last: true });
        replica.discard_origin_below(ORIGIN, start_height);
        replica.run_step(10_000, READABLE_CHECKPOINT, false).unwrap();
        replica.store.get_height(ORIGIN)
    }

    #[test]
    fn copy_replaces_later_layers_only_within_their_epoch() {
        assert_eq!(receive_copy(0, 99), 99);
        assert_eq!(receive_copy(100, 100), 100);
        assert_eq!(receive_copy(100, 99), 200);
    }
}
