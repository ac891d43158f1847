//! The wiring of the actors.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_mirror::{Mirror, MirrorConfig};
use zledger_storage::Disk;
use zledger_types::{Genesis, Signer};

use crate::consensus_actor::clock::RegionClock;
use crate::context::Context;
use crate::history::{History, KeyHasher};
use crate::installation::Probe;
use crate::keys::SigningKeys;
use crate::limiter::Limiter;
use crate::peer_copy::PeerCopy;
use crate::peer_versions::PeerVersions;
use crate::published::{ExecutorStatus, NodeStatus, Published};
use crate::read_queue::ReadQueues;
use crate::recovery::{StoredState, Suspension, recover_state};
use crate::{
    CallActor, ConsensusActor, Executor, GatewayActor, Health, LogActor, Maintenance, MirrorActor,
    Ports, Preallocation, Service, Settings,
};

/// What a replica starts from.
pub struct ReplicaConfig {
    /// The trust root.
    pub genesis: Arc<Genesis>,
    /// The replica's identity and key.
    pub signer: Arc<Signer>,
    /// The tuning parameters.
    pub settings: Settings,
    /// The formatted data directory.
    pub disk: Arc<dyn Disk>,
    /// The last value passed to [`Ports::store_watermark`], if it survived.
    pub watermark: Option<Vec<u8>>,
    /// Random for each start.
    pub incarnation: u64,
}

/// The actors of one replica, and the service in front of them.
#[allow(missing_docs, reason = "each field is described by its type")]
pub struct Replica<P> {
    pub consensus_actor: ConsensusActor,
    pub log: LogActor,
    pub preallocation: Preallocation,
    pub executor: Executor,
    pub gateway: GatewayActor,
    pub mirror: MirrorActor,
    pub calls: CallActor,
    pub maintenance: Maintenance,
    pub service: Service<P>,
    pub health: Arc<Health>,
}

impl<P: Ports> Replica<P> {
    /// Loads the latest snapshot. The actors then execute the rest of the log.
    ///
    /// If the log is corrupted, the actors only repair it, and one of them then fails with an error
    /// whose recovery is [`Recovery::Reopen`](crate::Recovery::Reopen).
    pub fn open(config: ReplicaConfig, ports: P) -> io::Result<Self> {
        let health = Arc::new(Health::open(&config)?);
        let (state, suspension) = recover_state(&config, &health)?;
        let StoredState {
            disk,
            writer,
            log,
            ledger,
            base_height,
            state_root,
            files,
            archive,
            index,
            consensus,
            log_loader,
        } = state;
        let suspension_reason = suspension.as_ref().map(Suspension::describe_wait);
        let (repair, peer_copy) = match suspension {
            Some(Suspension::Repair(repair)) => (Some(repair), None),
            Some(Suspension::Installation(installer)) => (None, Some(PeerCopy::Install(installer))),
            Some(Suspension::RangeRepair(repair)) => (None, Some(PeerCopy::RepairRange(repair))),
            Some(Suspension::Quarantine(_)) => (None, None),
            None => (
                None,
                Probe::start(&disk, consensus.get_recovery_state(), ledger.height())?
                    .map(PeerCopy::Probe),
            ),
        };
        let ReplicaConfig { genesis, signer, settings, incarnation, .. } = config;
        let mirror_config = MirrorConfig {
            genesis: genesis.clone(),
            region: signer.region,
            replica: signer.replica,
            mirror_replica_count: settings
                .mirror_replica_count
                .min(genesis.get_replica_count(signer.region)),
        };
        let (mirror, mirror_reader) = Mirror::open(mirror_config, disk.clone())?;
        let (hasher, cache_weight) =
            (KeyHasher::new(&health.get_identity()), settings.block_cache_weight);
        let voters = ledger.get_view().membership.get_current().list_voters().collect();
        let clock = RegionClock::new(genesis.regions().len(), signer.replica, voters, ports.now());
        let context = Arc::new(Context {
            clock: Mutex::new(clock),
            consensus_actor: Published::new(NodeStatus::new(consensus.get_status())),
            executor: Published::new(ExecutorStatus {
                executed_time_ms: ledger.time_ms(),
                ..Default::default()
            }),
            gateway: Published::default(),
            activity_count: 0.into(),
            next_head_request_us: 0.into(),
            incarnation,
            health: health.clone(),
            is_suspended: suspension_reason.is_some(),
            suspension_reason: Mutex::new(suspension_reason),
            is_awaiting_offer: matches!(peer_copy, Some(PeerCopy::Probe(_))).into(),
            recovered_height: log.get_last_index(),
            limiter: Arc::new(Limiter::new(&ledger)),
            history: History::new(log, files, index, hasher, cache_weight, ledger.get_view()),
            archive,
            reads: ReadQueues::default(),
            genesis,
            keys: SigningKeys::new(signer.clone()),
            heard_replicas: Mutex::default(),
            peer_versions: PeerVersions::new(signer.replica),
            signer,
            settings,
            mirror: mirror_reader,
            write_latencies_us: Mutex::default(),
            delta_row_count: 0.into(),
            is_writing_snapshot: false.into(),
            is_maintaining_index: false.into(),
            is_updating_mirror: false.into(),
        });
        state_root.inspect(|root| context.history.raise_state_root(root));
        Ok(Self {
            consensus_actor: ConsensusActor::new(
                context.clone(),
                consensus,
                log_loader,
                incarnation,
            ),
            log: LogActor::new(writer, health.clone()),
            preallocation: Preallocation::new(context.clone()),
            executor: Executor::new(context.clone(), ledger),
            gateway: GatewayActor::new(context.clone(), incarnation),
            mirror: MirrorActor::new(context.clone(), mirror),
            calls: CallActor::new(context.clone(), incarnation, repair),
            maintenance: Maintenance::new(context.clone(), disk, base_height, peer_copy),
            service: Service::new(context, ports),
            health,
        })
    }
}
