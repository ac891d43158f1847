//! Recovery from a data directory, and the wiring of the actors.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use zledger_consensus::{Consensus, Recovered, RejoinConfig};
use zledger_mirror::{Mirror, MirrorConfig};
use zledger_state::Ledger;
use zledger_storage::{Disk, Index, Log, SnapshotReader};
use zledger_types::encoding::Format;
use zledger_types::{Genesis, Signer};

use crate::context::Context;
use crate::history::{DERIVED_PREFIX, FileLengths, Files, History};
use crate::identity::Identity;
use crate::node::{StoredMarker, TICK_US};
use crate::{
    CallHost, Executor, GatewayHost, LogHost, Maintenance, MirrorHost, Node, Ports, Preallocation,
    Service, Settings,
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
    /// The last value passed to [`Ports::store_marker`], if it survived.
    pub marker: Option<Vec<u8>>,
    /// Random for each start.
    pub incarnation: u64,
}

/// The actors of one replica, and the service in front of them.
#[allow(missing_docs, reason = "each field is described by its type")]
pub struct Replica<P> {
    pub node: Node,
    pub log: LogHost,
    pub preallocation: Preallocation,
    pub executor: Executor,
    pub gateway: GatewayHost,
    pub mirror: MirrorHost,
    pub calls: CallHost,
    pub maintenance: Maintenance,
    pub service: Service<P>,
}

impl<P: Ports> Replica<P> {
    /// Loads the latest snapshot. The actors then execute the rest of the log.
    pub fn open(config: ReplicaConfig, ports: P) -> io::Result<Self> {
        let identity = Identity::load(&*config.disk, &config.signer)?;
        let (writer, log) = Log::open(config.disk.clone(), config.settings.log)?;
        let (ledger, files, index) =
            load_derived(&config, log.get_last_index()).or_else(|error| {
                tracing::warn!(%error, "the derived data is damaged; rebuilding it from the log");
                remove_derived(&*config.disk)?;
                load_derived(&config, log.get_last_index())
            })?;
        let recovered = Recovered {
            hard_state: writer.get_hard_state(),
            last_index: log.get_last_index(),
            applied_index: ledger.height(),
        };
        tracing::info!(recovered.applied_index, recovered.last_index, "opened the data directory");
        let consensus =
            Consensus::new(configure_consensus(&config, &identity), recovered, log.clone())
                .map_err(io::Error::other)?;

        let ReplicaConfig { genesis, signer, settings, disk, incarnation, .. } = config;
        let replica_count = genesis.regions()[signer.region.index()].replica_keys.len() as u8;
        let mirror_config = MirrorConfig {
            genesis: genesis.clone(),
            region: signer.region,
            replica: signer.replica,
            holder_count: settings.mirror_holder_count.min(replica_count),
        };
        let (mirror, mirror_reader) = Mirror::open(mirror_config, disk.clone())?;
        let preallocation = Preallocation(log.get_preallocator());
        let (secret, cache_weight) = (&identity.index_secret, settings.block_cache_weight);
        let context = Arc::new(Context {
            history: History::new(log, files, index, secret, cache_weight, ledger.get_view()),
            genesis,
            signer,
            settings,
            mirror: mirror_reader,
            consensus_status: Mutex::new(consensus.get_status()),
            round_trips_ms: Mutex::default(),
            certified_head: Mutex::default(),
            is_writing_snapshot: false.into(),
            is_maintaining_index: false.into(),
            is_updating_mirror: false.into(),
        });
        Ok(Self {
            node: Node::new(context.clone(), consensus, incarnation),
            log: LogHost::new(writer),
            preallocation,
            executor: Executor::new(context.clone(), ledger),
            gateway: GatewayHost::new(context.clone(), incarnation),
            mirror: MirrorHost::new(context.clone(), mirror),
            calls: CallHost::new(context.clone(), incarnation),
            maintenance: Maintenance::new(context.clone(), disk),
            service: Service::new(context, ports),
        })
    }
}

fn configure_consensus(config: &ReplicaConfig, identity: &Identity) -> zledger_consensus::Config {
    let Signer { region, replica, .. } = *config.signer;
    let election_ticks = (config.settings.election_timeout_ms * 1000 / TICK_US).max(6) as u32;
    // An unreadable marker proves nothing, which is the same as having none.
    let marker = config.marker.as_deref().and_then(|bytes| StoredMarker::decode(bytes).ok());
    zledger_consensus::Config {
        member: replica,
        member_count: config.genesis.regions()[region.index()].replica_keys.len() as u8,
        heartbeat_ticks: election_ticks / 6,
        election_ticks,
        max_message_bytes: 512 << 10,
        max_inflight_messages: 64,
        cache_bytes: 32 << 20,
        seed: config.incarnation,
        rejoin: Some(RejoinConfig {
            incarnation: config.incarnation,
            marker: marker.map(|marker| marker.0),
            tolerated_rollbacks: config.settings.tolerated_rollbacks,
            disk: identity.get_origin(),
        }),
    }
}

/// Loads the state at the latest snapshot, or at height 0, and the files as of that height.
fn load_derived(config: &ReplicaConfig, last_index: u64) -> io::Result<(Ledger, Files, Index)> {
    let ReplicaConfig { genesis, disk, .. } = config;
    let (lengths, ledger) = match SnapshotReader::open_latest(disk.clone())? {
        None => (FileLengths::default(), Ledger::new(genesis.clone(), config.signer.region)),
        Some(mut reader) => {
            let mut read_chunk = || reader.read_chunk()?.ok_or(io::ErrorKind::UnexpectedEof.into());
            let lengths =
                read_chunk().and_then(|chunk| io::Result::Ok(FileLengths::decode(&chunk)?))?;
            (lengths, Ledger::load_snapshot(genesis.clone(), read_chunk)?)
        }
    };
    let index = Index::open(disk.clone(), &format!("{DERIVED_PREFIX}ids"), config.settings.index)?;
    let (height, index_height) = (ledger.height(), index.get_durable_height());
    if height > index_height.min(last_index) {
        return Err(io::Error::other(format!(
            "the snapshot at height {height} is ahead of the index ({index_height}) or the log ({last_index})"
        )));
    }
    Ok((ledger, Files::open(disk, genesis.regions().len(), &lengths)?, index))
}

fn remove_derived(disk: &dyn Disk) -> io::Result<()> {
    let is_derived =
        |name: &String| name.starts_with(DERIVED_PREFIX) || name.starts_with("snapshot");
    disk.list()?.into_iter().filter(is_derived).try_for_each(|name| disk.remove(&name))?;
    disk.sync_directory()
}
