use std::cell::RefCell;
use std::rc::Rc;

use zledger_geo::GatewayStore;
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::{
    BankId, Genesis, Region, RequestKey, Signer, SigningKey, TransferId, TreeHead,
};

use super::*;
use crate::archive::tests::remove_first_entries;
use crate::history::tests::create_drain_block;
use crate::{
    ArchiveDestination, CallInput, DiskOrigin, Effect, KeyDirectory, MemoryArchive, Replica,
    ReplicaConfig, Settings, format_directory,
};

#[derive(Clone, Default)]
pub(super) struct RecordingPorts(pub Rc<RefCell<Vec<Effect>>>);

impl Ports for RecordingPorts {
    fn now(&self) -> Now {
        Now::default()
    }

    fn send(&self, effect: impl Into<Effect>) {
        self.0.borrow_mut().push(effect.into());
    }

    fn store_watermark(&self, _watermark: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn run_blocking<T>(&self, work: impl FnOnce() -> T) -> T {
        work()
    }
}

/// Returns the host of replica 0 in a region of three.
fn open_host(ports: &RecordingPorts, disk: &MemoryDisk) -> GatewayActor {
    open_prepared_host(ports, disk, |_| {})
}

/// Like [`open_host`], but first passes the formatted disk to `prepare_disk`.
fn open_prepared_host(
    ports: &RecordingPorts,
    disk: &MemoryDisk,
    prepare_disk: impl FnOnce(&Arc<dyn Disk>),
) -> GatewayActor {
    let keys = [1, 2, 3].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let replica_keys = keys.iter().map(Into::into).collect();
    let region = Region { name: "sg".into(), banks: Vec::new(), replica_keys };
    let genesis = Arc::new(Genesis::new(vec![region]).unwrap());
    let [key, ..] = keys;
    let signer = Arc::new(Signer { ledger: genesis.id(), region: RegionId(0), replica: 0, key });
    let disk: Arc<dyn Disk> = Arc::new(disk.clone());
    format_directory(
        &disk,
        &KeyDirectory::new(MemoryDisk::new()),
        &signer,
        DiskOrigin::Existing,
        [0; 16],
    )
    .unwrap();
    prepare_disk(&disk);
    let mut settings = Settings { block_cache_weight: 0, ..Settings::default() };
    let store = Arc::new(MemoryArchive::default());
    settings.archive.destinations.push(ArchiveDestination { store, is_replicated: true });
    let config = ReplicaConfig {
        genesis,
        signer,
        settings,
        disk,
        key_directory: KeyDirectory::new(MemoryDisk::new()),
        watermark: None,
        recorded_set: None,
        incarnation: 1,
    };
    Replica::open(config, ports.clone()).unwrap().gateway
}

fn run_loads(host: &GatewayActor, ports: &RecordingPorts) {
    host.loader.start_loads(&host.context.reads, ports, || None);
    for effect in ports.0.take() {
        if let Effect::Call(CallInput::Run(job)) = effect {
            job();
        }
    }
}

#[test]
fn follower_signs_only_the_signing_points_of_the_current_term() {
    let ports = RecordingPorts::default();
    let mut host = open_host(&ports, &MemoryDisk::new());
    host.context
        .consensus_actor
        .update(|status| (status.consensus.term, status.consensus.leader) = (2, Some(1)));
    for (term, expected_count) in [(1, 0), (2, 1)] {
        let head = Head {
            region: RegionId(0),
            blocks: TreeHead { size: term, ..TreeHead::default() },
            time_ms: 0,
            accounts_height: 0,
            readmissions: None,
            concealment: None,
            totals: Default::default(),
            channels: Vec::new(),
            checkpoints: TreeHead::default(),
        };
        let view = host.context.history.get_view();
        host.handle(GatewayInput::Head(Box::new(head), view, term), &ports).unwrap();
        let effects = ports.0.take();
        let messages = effects.iter().filter(|effect| matches!(effect, Effect::Peer(_)));
        assert_eq!(messages.count(), expected_count, "term {term}");
    }
}

#[test]
fn corruption_that_only_a_load_of_checkpoints_meets_is_recorded() {
    let (ports, disk) = (RecordingPorts::default(), MemoryDisk::new());
    let host = open_host(&ports, &disk);
    let records = &host.context.history.files.checkpoints.records;
    (0..2).for_each(|_| records.append(&[1; 100]).unwrap());
    records.sync().unwrap();
    disk.open("derived-checkpoints").unwrap().write_at(200, b"damage").unwrap();
    disk.set_cold(true);
    let store = HistoryStore::new(host.context.clone(), host.loader.clone());
    assert!(!store.prepare_checkpoint(1));
    run_loads(&host, &ports);
    store.prepare_checkpoint(1);
    assert!(host.context.health.get_identity().is_corrupted);
}

/// A release plan is built from these reads, and no follower repeats them before it executes it.
#[test]
fn hold_batch_with_valid_checksums_and_another_leaf_is_never_returned() {
    for is_cold in [false, true] {
        let (ports, disk) = (RecordingPorts::default(), MemoryDisk::new());
        let host = open_host(&ports, &disk);
        let (peer, stream) = (RegionId(0), zledger_types::Stream::Holds);
        let file = host.context.history.files.get_stream(peer, stream);
        file.append(&[2; 100], zledger_merkle::hash_leaf(&[1; 100])).unwrap();
        file.sync().unwrap();
        disk.set_cold(is_cold);
        let store = HistoryStore::new(host.context.clone(), host.loader.clone());
        let get_error_kind = || store.read_channel_batch(peer, stream, 0).unwrap_err().kind();
        if is_cold {
            assert_eq!(get_error_kind(), io::ErrorKind::WouldBlock);
            run_loads(&host, &ports);
        }
        assert_eq!(get_error_kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn query_for_an_archived_decision_is_left_to_be_repeated() {
    let host = open_prepared_host(&RecordingPorts::default(), &MemoryDisk::new(), |disk| {
        remove_first_entries(disk, 2)
    });
    let history = &host.context.history;
    for (height, bank) in [(1, 2), (2, 3)] {
        let mut block = create_drain_block(&[bank]);
        block.record.header.height = height;
        let header_hash = block.record.header.compute_hash();
        history.append(block, &[], header_hash, &[], None, 2).unwrap();
    }
    let store = HistoryStore::new(host.context.clone(), host.loader.clone());
    let key = RequestKey { bank: BankId(2), id: TransferId([0; 16]) };
    let error = store.prove_decisions(RegionId(1), key, &[], 2).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
    assert!(host.context.archive.has_requested_loads());
}
