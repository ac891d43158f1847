//! What all of a replica's actors can read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use zledger_mirror::MirrorReader;
use zledger_types::view::RegionView;
use zledger_types::{AlarmKind, Genesis, LinkSettings, Membership, Now, RegionId, Signer};

use crate::archive::Archive;
use crate::cluster_id::ClusterId;
use crate::consensus_actor::clock::RegionClock;
use crate::history::History;
use crate::keys::SigningKeys;
use crate::limiter::Limiter;
use crate::peer_versions::PeerVersions;
use crate::plan_check::PlanQueue;
use crate::published::{
    CallStatus, ExecutorStatus, GatewayStatus, MirrorStatus, NodeStatus, Published,
};
use crate::read_queue::ReadQueues;
use crate::sync_monitor::SyncMonitor;
use crate::{Health, Settings};

/// The replica's identity, its history, and what its actors publish.
pub(crate) struct Context {
    pub genesis: Arc<Genesis>,
    /// The replica's identity. What it signs with depends on the height, and is in `keys`.
    pub signer: Arc<Signer>,
    pub keys: SigningKeys,
    /// While suspended or awaiting an offer, the replicas that sent consensus messages. Its own
    /// state names none.
    pub heard_replicas: Mutex<BTreeSet<u8>>,
    /// Whether another replica has shown a member set that removes this one.
    pub is_removed: AtomicBool,
    pub peer_versions: PeerVersions,
    pub cluster_id: ClusterId,
    pub settings: Settings,
    pub incarnation: u64,
    pub health: Arc<Health>,
    /// Whether the replica takes no part in its region. Its history is then empty.
    pub is_suspended: bool,
    pub suspension_reason: Mutex<Option<String>>,
    /// The stored commit index, if the suspension is for a repair of the log.
    pub repair_commit_index: Option<u64>,
    /// Whether the consensus actor ignores consensus, because the replica may be about to install a
    /// snapshot.
    pub is_awaiting_offer: AtomicBool,
    /// The end of the log at the start.
    pub recovered_height: u64,
    pub history: History,
    pub plans: PlanQueue,
    pub archive: Arc<Archive>,
    pub reads: ReadQueues,
    pub limiter: Arc<Limiter>,
    pub mirror: MirrorReader,
    pub consensus_actor: Published<NodeStatus>,
    pub executor: Published<ExecutorStatus>,
    pub gateway: Published<GatewayStatus>,
    pub mirror_actor: Published<MirrorStatus>,
    pub call_actor: Published<CallStatus>,
    pub clock: Mutex<RegionClock>,
    pub log_syncs: SyncMonitor,
    /// Grows with each executed block that has anything but the periodic traffic of heads,
    /// checkpoints and state roots, and with each request for current heads.
    pub activity_count: AtomicU64,
    /// The monotonic time before which this replica makes no further such request.
    pub next_head_request_us: AtomicU64,
    /// The latencies of the small writes that this replica served while it led, until the pacer
    /// takes them.
    pub write_latencies_us: Mutex<Vec<u64>>,
    /// About how many accounts the latest delta snapshot has.
    pub delta_row_count: AtomicU64,
    pub is_writing_snapshot: AtomicBool,
    pub is_maintaining_index: AtomicBool,
    /// The share of its budget that the mirror may use for large merges. It is low after a drain.
    pub mirror_merge_percent: AtomicU64,
}

impl Context {
    /// Returns the last index that is both committed and durable on this replica.
    pub fn get_durable_commit_index(&self) -> u64 {
        let status = self.consensus_actor.get().consensus;
        status.commit_index.min(status.durable_index)
    }

    /// Returns the disk bandwidth that maintenance may use now, and the mirror likewise.
    pub fn get_background_bytes_per_second(&self) -> u64 {
        /// No client waits for the disk of an idle replica.
        const IDLE_FACTOR: u64 = 16;
        let factor = if self.executor.get().is_idle { IDLE_FACTOR } else { 1 };
        factor * self.settings.background_bytes_per_second
    }

    pub fn region(&self) -> RegionId {
        self.signer.region
    }

    pub fn replica(&self) -> u8 {
        self.signer.replica
    }

    /// Returns the other replicas, as far as a suspended one knows them.
    pub fn list_known_peers(&self) -> BTreeSet<u8> {
        let mut peers = self.heard_replicas.lock().clone();
        peers.extend(self.peer_versions.list_replicas());
        peers.extend(0..self.replica_count().max(self.replica()));
        peers.remove(&self.replica());
        peers
    }

    /// Returns whether the consensus actor drops the messages of other nodes.
    pub fn is_ignoring_peers(&self) -> bool {
        self.is_suspended || self.is_awaiting_offer.load(Ordering::Relaxed)
    }

    /// Returns the height of the last block that is both executed and durable.
    pub fn get_stored_height(&self) -> u64 {
        self.history.get_height().min(self.consensus_actor.get().consensus.durable_index)
    }

    /// Returns the members as far as this replica has executed.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.history.get_view().membership.clone()
    }

    /// The number of replicas that the region started with.
    pub fn replica_count(&self) -> u8 {
        self.genesis.get_replica_count(self.region())
    }

    /// Returns the thresholds that an operator has set as of `view`, or else the configured ones.
    pub fn get_link_settings(&self, view: &RegionView) -> LinkSettings {
        view.administration.link.unwrap_or(self.settings.link)
    }

    /// Returns whether a certified head and the peers confirm what the start read from the disk.
    /// Until then the state may come from a rewritten log or snapshot, and answers no client.
    pub fn is_execution_confirmed(&self) -> bool {
        self.gateway.get().confirmed_height >= self.recovered_height
            && self.executor.get().are_accounts_confirmed
    }

    /// Returns the kind of the executed alarm that says that this region lost or forked its history,
    /// or that the others have declared it lost.
    pub fn get_history_alarm_kind(&self) -> Option<AlarmKind> {
        let kind = self.history.get_view().peers[self.region().index()].alarm.as_ref()?.kind;
        (kind != AlarmKind::InvalidHead).then_some(kind)
    }

    /// Returns `now` with the region's time in place of this machine's.
    pub fn read_time(&self, now: Now) -> Now {
        Now { unix_ms: self.clock.lock().estimate_time(now).unix_ms, ..now }
    }

    pub fn get_leader(&self) -> Option<u8> {
        self.consensus_actor.get().consensus.leader.filter(|_| !self.health.has_failed())
    }
}
