//! The wiring of the actors.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_consensus::LogSource;
use zledger_merkle::hash_leaf;
use zledger_mirror::{Mirror, MirrorConfig};
use zledger_storage::Disk;
use zledger_types::{Genesis, MemberSet, Now, Signer};

use crate::background_work::BackgroundWork;
use crate::cluster_id::ClusterId;
use crate::consensus_actor::clock::RegionClock;
use crate::context::Context;
use crate::history::History;
use crate::installation::Probe;
use crate::keys::SigningKeys;
use crate::limiter::Limiter;
use crate::participation::Participation;
use crate::peer_copy::PeerCopy;
use crate::peer_versions::PeerVersions;
use crate::published::{ConsensusActorStatus, ExecutorStatus, MirrorStatus, Published};
use crate::read_queue::ReadQueues;
use crate::recovery::{StoredState, Suspension, recover_state};
use crate::sync_monitor::SyncMonitor;
use crate::{
    CallActor, ConsensusActor, Executor, GatewayActor, Health, HostRecordWriter, KeyDirectory,
    LogActor, Maintenance, MirrorActor, Ports, Preallocation, Service, Settings,
};

/// What a replica starts from.
#[derive(Clone)]
pub struct ReplicaConfig {
    /// The trust root.
    pub genesis: Arc<Genesis>,
    /// The replica's identity and key.
    pub signer: Arc<Signer>,
    /// The tuning parameters.
    pub settings: Settings,
    /// The formatted data directory.
    pub disk: Arc<dyn Disk>,
    /// Holds a second commit index, which shows a rollback of `disk`.
    pub key_directory: KeyDirectory,
    /// The last value passed to [`Ports::store_watermark`], if it survived.
    pub watermark: Option<Vec<u8>>,
    /// The region's last member set that the host recorded outside the data directory.
    pub recorded_set: Option<MemberSet>,
    /// Random for each start.
    pub incarnation: u64,
}

impl ReplicaConfig {
    /// Returns the options of the id index. Version 2 of its keys adds those of payments from before
    /// protocol version 4, so a ledger that has none keeps its index.
    pub(crate) fn get_index_options(&self) -> zledger_storage::IndexOptions {
        let is_upgraded = self.genesis.protocol_version() < zledger_types::ProtocolVersion::V4;
        let key_version = if is_upgraded { 2 } else { 1 };
        zledger_storage::IndexOptions { key_version, ..self.settings.index }
    }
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
    pub host_record: HostRecordWriter,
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
        let repair_commit_index = suspension.as_ref().and_then(Suspension::get_commit_index);
        let executed_term = log.get_term(ledger.height())?;
        let cluster_id = ClusterId::load(&*config.disk, health.get_epoch().id);
        let (repair, peer_copy) = match suspension {
            Some(Suspension::Repair(repair)) => (Some(repair), None),
            Some(Suspension::Installation(installer)) => (None, Some(PeerCopy::Install(installer))),
            Some(Suspension::Quarantine(_) | Suspension::UnreadableIdentity) => (None, None),
            None => (None, Probe::start(&disk, &consensus, ledger.height())?.map(PeerCopy::Probe)),
        };
        let ReplicaConfig { genesis, signer, settings, incarnation, .. } = config;
        let mirror_config = MirrorConfig {
            genesis: genesis.clone(),
            region: signer.region,
            replica: signer.replica,
            directory_id: hash_leaf(&health.get_identity().index_secret),
        };
        let (mirror, mirror_reader) = Mirror::open(mirror_config, disk.clone());
        let voters = ledger.get_view().membership.get_current().list_voters().collect();
        let mut clock =
            RegionClock::new(genesis.regions().len(), signer.replica, voters, ports.now());
        clock.load_record(&*disk, &ports, config.watermark.is_some());
        let context = Arc::new(Context {
            clock: Mutex::new(clock),
            consensus_actor: Published::new(ConsensusActorStatus::new(consensus.get_status())),
            executor: Published::new(ExecutorStatus {
                executed_time_ms: ledger.time_ms(),
                are_accounts_confirmed: ledger.height() == 0,
                ..Default::default()
            }),
            gateway: Published::default(),
            mirror_actor: Published::new(MirrorStatus {
                is_updating: false,
                uncopied_origins: mirror.list_uncopied_origins(Now::default()),
            }),
            call_actor: Published::default(),
            log_syncs: SyncMonitor::default(),
            plans: Default::default(),
            activity_count: 0.into(),
            next_head_request_us: 0.into(),
            incarnation,
            health: health.clone(),
            participation: Participation::new(
                suspension_reason,
                repair_commit_index,
                peer_copy.as_ref(),
            ),
            recovered_height: log.get_last_index(),
            limiter: Arc::new(Limiter::new(&ledger)),
            history: History::new(
                genesis.clone(),
                log,
                files,
                index,
                &health.get_identity().index_secret,
                settings.block_cache_weight,
                ledger.get_view(),
            ),
            archive,
            reads: ReadQueues::default(),
            genesis,
            keys: SigningKeys::new(signer.clone()),
            cluster_id,
            is_removed: false.into(),
            peer_versions: PeerVersions::new(signer.replica),
            signer,
            settings,
            mirror: mirror_reader,
            write_latencies_us: Mutex::default(),
            background_work: BackgroundWork::default(),
        });
        state_root.inspect(|root| context.history.raise_state_root(root));
        Ok(Self {
            consensus_actor: ConsensusActor::new(
                context.clone(),
                consensus,
                log_loader,
                executed_term,
                incarnation,
            ),
            log: LogActor::new(writer, context.clone()),
            preallocation: Preallocation::new(context.clone()),
            executor: Executor::new(context.clone(), ledger),
            gateway: GatewayActor::new(context.clone(), incarnation),
            mirror: MirrorActor::new(context.clone(), mirror),
            calls: CallActor::new(context.clone(), incarnation, repair),
            maintenance: Maintenance::new(context.clone(), disk, base_height, peer_copy),
            host_record: HostRecordWriter::new(context.clone()),
            service: Service::new(context, ports),
            health,
        })
    }
}
