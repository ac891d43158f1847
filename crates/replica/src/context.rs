//! What all of a replica's actors can read.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use zledger_consensus::Status;
use zledger_mirror::MirrorReader;
use zledger_types::{
    AlarmKind, CertifiedHead, Genesis, Head, LinkSettings, Membership, Now, RegionId, RegionView,
    Signer,
};

use crate::cluster_id::ClusterId;
use crate::consensus_actor::clock::RegionClock;
use crate::consensus_actor::{HeadVerdict, Leadership};
use crate::history::History;
use crate::keys::SigningKeys;
use crate::limiter::Limiter;
use crate::peer_versions::PeerVersions;
use crate::sync_monitor::SyncMonitor;
use crate::{Health, Settings};

/// The replica's identity, its history, and the figures that actors publish for status reports.
pub(crate) struct Context {
    pub genesis: Arc<Genesis>,
    /// The replica's identity. What it signs with depends on the height, and is in `keys`.
    pub signer: Arc<Signer>,
    pub keys: SigningKeys,
    /// While suspended, the replicas that sent consensus messages. Its own state names none.
    pub heard_replicas: Mutex<BTreeSet<u8>>,
    /// Whether another replica has shown a member set that removes this one.
    pub is_removed: AtomicBool,
    /// Whether the pending member set has waited for longer than a healthy region needs.
    pub is_endorsement_overdue: AtomicBool,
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
    /// The replicas that could not fill the gap at which that repair waits.
    pub peers_lacking_gap: Mutex<BTreeSet<u8>>,
    /// The end of the log at the start.
    pub recovered_height: u64,
    /// The highest height at which this replica's head matched a certified one.
    pub confirmed_height: AtomicU64,
    /// False while the accounts are from a snapshot that the peers have not confirmed.
    pub are_accounts_confirmed: AtomicBool,
    pub history: History,
    pub limiter: Arc<Limiter>,
    pub mirror: MirrorReader,
    pub consensus_status: Mutex<Status>,
    /// The commit index when this incarnation first had a leader and no rejoin to wait for.
    pub joined_commit_index: OnceLock<u64>,
    pub clock: Mutex<RegionClock>,
    /// The `time_ms` of the last executed block.
    pub executed_time_ms: AtomicU64,
    /// The monotonic time at which the last seal was executed.
    pub signing_point_at_ms: AtomicU64,
    pub log_syncs: SyncMonitor,
    /// What the other regions say about the heads of a leadership.
    pub head_verdict: Mutex<Option<(Leadership, HeadVerdict)>>,
    /// Whether writes wait for that verdict.
    pub is_waiting_for_regions: AtomicBool,
    /// Whether this replica, when it last led, held writes until its clocks were confirmed.
    pub is_waiting_for_time: AtomicBool,
    /// The leader's median round trip to each region.
    pub round_trips_ms: Mutex<Vec<Option<u32>>>,
    /// The holds and outcomes per second that the pacer allowed when this replica last led.
    pub pacer_rate: AtomicU64,
    /// The gateway's [`count_arrivals`](zledger_geo::Gateway::count_arrivals) in a leadership.
    pub arrival_count: Mutex<Option<(Leadership, u64)>>,
    /// The head of the last executed seal.
    pub executed_head: Mutex<Option<Head>>,
    /// The highest head that this replica certified as a leader.
    pub certified_head: Mutex<Option<Arc<CertifiedHead>>>,
    /// Whether there has been no request or delivery for about a second.
    pub is_idle: AtomicBool,
    /// About how many accounts the latest delta snapshot has.
    pub delta_row_count: AtomicU64,
    /// Whether a snapshot is due, but waits for a burst of work or the previous snapshot to end.
    pub is_snapshot_postponed: AtomicBool,
    pub is_writing_snapshot: AtomicBool,
    pub is_maintaining_index: AtomicBool,
    pub is_updating_mirror: AtomicBool,
    /// See [`Mirror::list_uncopied_origins`](zledger_mirror::Mirror::list_uncopied_origins).
    pub uncopied_origins: Mutex<Vec<RegionId>>,
}

impl Context {
    /// Returns the last index that is both committed and durable on this replica.
    pub fn get_durable_commit_index(&self) -> u64 {
        let status = self.consensus_status.lock();
        status.commit_index.min(status.durable_index)
    }

    /// Returns the disk bandwidth that maintenance may use now, and the mirror likewise.
    pub fn get_background_bytes_per_second(&self) -> u64 {
        /// No client waits for the disk of an idle replica.
        const IDLE_FACTOR: u64 = 16;
        let factor = if self.is_idle.load(Ordering::Relaxed) { IDLE_FACTOR } else { 1 };
        factor * self.settings.background_bytes_per_second
    }

    pub fn region(&self) -> RegionId {
        self.signer.region
    }

    pub fn replica(&self) -> u8 {
        self.signer.replica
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
        self.confirmed_height.load(Ordering::Relaxed) >= self.recovered_height
            && self.are_accounts_confirmed.load(Ordering::Relaxed)
    }

    /// Returns the kind of the executed alarm that says that this region lost or forked its history.
    pub fn get_history_alarm_kind(&self) -> Option<AlarmKind> {
        let kind = self.history.get_view().peers[self.region().index()].alarm.as_ref()?.kind;
        matches!(kind, AlarmKind::Rollback | AlarmKind::Fork).then_some(kind)
    }

    /// Returns `now` with the region's time in place of this machine's.
    pub fn read_time(&self, now: Now) -> Now {
        Now { unix_ms: self.clock.lock().estimate_time(now).unix_ms, ..now }
    }

    pub fn get_leader(&self) -> Option<u8> {
        self.consensus_status.lock().leader.filter(|_| !self.health.has_failed())
    }
}
