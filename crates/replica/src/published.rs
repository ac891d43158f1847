//! The status that each actor publishes for the others.
//!
//! A status has one writer. A reader gets a consistent copy, and never holds the lock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_consensus::{MemberMask, Status};
use zledger_geo::DrainDemand;
use zledger_types::service::DetourStatus;
use zledger_types::{Cut, Head, RegionId};

use crate::consensus_actor::{HeadVerdict, Leadership};
use crate::link_silence::LinkSilence;

/// The latest status of one actor.
#[derive(Default)]
pub(crate) struct Published<T>(Mutex<T>);

impl<T: Clone> Published<T> {
    pub fn new(status: T) -> Self {
        Self(Mutex::new(status))
    }

    pub fn get(&self) -> T {
        self.0.lock().clone()
    }

    /// Only the actor itself calls this. `change` runs under the lock, and must not block.
    pub fn update(&self, change: impl FnOnce(&mut T)) {
        change(&mut self.0.lock());
    }
}

/// What [`ConsensusActor`](crate::ConsensusActor) publishes.
#[derive(Clone)]
pub(crate) struct ConsensusActorStatus {
    pub consensus: Status,
    /// Whether writes wait for [`GatewayStatus::head_verdict`].
    pub is_waiting_for_regions: bool,
    /// See [`EpochNotice::is_open`](crate::epoch::EpochNotice::is_open).
    pub is_epoch_open: bool,
    /// Whether this replica stays out of elections, because another has started a later epoch.
    pub is_epoch_superseded: bool,
    /// Whether this replica, when it last led, held writes until its clocks were confirmed.
    pub is_waiting_for_time: bool,
    /// Whether the pending member set has waited for longer than a healthy region needs.
    pub is_endorsement_overdue: bool,
    /// The commit index when this incarnation first had a leader and no rejoin to wait for.
    pub joined_commit_index: Option<u64>,
    /// The holds and outcomes per second that the pacer allowed when this replica last led.
    pub pacer_rate: u64,
}

impl ConsensusActorStatus {
    pub fn new(consensus: Status) -> Self {
        Self {
            consensus,
            is_waiting_for_regions: false,
            is_epoch_open: false,
            is_epoch_superseded: false,
            is_waiting_for_time: false,
            is_endorsement_overdue: false,
            joined_commit_index: None,
            pacer_rate: 0,
        }
    }
}

/// What [`Executor`](crate::Executor) publishes.
#[derive(Clone, Default)]
pub(crate) struct ExecutorStatus {
    /// The `time_ms` of the last executed block.
    pub executed_time_ms: u64,
    /// The monotonic time at which the last signing point was executed.
    pub signing_point_at_ms: u64,
    /// Whether there has been no request or delivery for about a second.
    pub is_idle: bool,
    /// Whether a snapshot is due, but waits for a burst of work or the previous snapshot to end.
    pub is_snapshot_postponed: bool,
    /// False while the accounts are from a snapshot that the peers have not confirmed.
    pub are_accounts_confirmed: bool,
}

/// What [`GatewayActor`](crate::GatewayActor) publishes. A copy allocates nothing.
#[derive(Clone, Default)]
pub(crate) struct GatewayStatus {
    /// The highest height at which this replica's head matched a certified one.
    pub confirmed_height: u64,
    /// The head of the last executed signing point.
    pub executed_head: Option<Arc<Head>>,
    /// The highest head that this replica certified as a leader, and the heads that it depends on.
    pub certified_cut: Option<Arc<Cut>>,
    /// What the other regions say about the heads of a leadership.
    pub head_verdict: Option<(Leadership, HeadVerdict)>,
    /// The gateway's input to the pacer in a leadership.
    pub drain_demand: Option<(Leadership, DrainDemand)>,
    /// The regions that the gateway of a leadership finds [silent](zledger_geo::Gateway::is_silent).
    pub silent_regions: Option<(Leadership, MemberMask)>,
    /// The leader's median round trip to each region.
    pub round_trips_ms: Arc<[Option<u32>]>,
    /// The leader's detours, by the region at their other end.
    pub detours: Arc<BTreeMap<RegionId, DetourStatus>>,
    /// What those two have shown over time, by the index of the region.
    pub link_silences: Arc<[LinkSilence]>,
}

/// What [`MirrorActor`](crate::MirrorActor) publishes.
#[derive(Clone, Default)]
pub(crate) struct MirrorStatus {
    /// Whether the mirror has background work.
    pub is_updating: bool,
    /// See [`Mirror::list_uncopied_origins`](zledger_mirror::Mirror::list_uncopied_origins).
    pub uncopied_origins: Vec<RegionId>,
}

/// What [`CallActor`](crate::CallActor) publishes.
#[derive(Clone, Default)]
pub(crate) struct CallStatus {
    /// The replicas that could not fill the gap at which a repair of the log waits.
    pub peers_lacking_gap: BTreeSet<u8>,
    pub debit_keys: crate::calls::SharedDebitKeys,
}
