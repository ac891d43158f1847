//! What readers get while the store has uncommitted layers.

use zledger_storage::{Fault, MemoryDisk};
use zledger_types::{
    Account, AccountId, AccountStatus, BankId, Currency, Genesis, Region, RegionId, SigningKey,
};

use super::*;
use crate::MirrorCursor;
use crate::chunk::Chunk;

const ORIGIN: RegionId = RegionId(1);
const OTHER_ORIGIN: RegionId = RegionId(2);
const CHECKPOINT: u64 = 1;
/// The height of both origins at [`CHECKPOINT`]. Each has this many layers, so a merge is due.
const HEIGHT: u64 = 4;

fn create_account(origin: RegionId, height: u64) -> Account {
    Account {
        id: AccountId::new(origin, BankId(1), 1).unwrap(),
        currency: Currency::try_from(978).unwrap(),
        status: AccountStatus::Open,
        available: height,
        held: 0,
    }
}

fn add_layer(store: &mut Store, origin: RegionId, height: u64) {
    let mut writer = store.create_writer(false).unwrap();
    writer.append(&Chunk::encode(vec![create_account(origin, height)])).unwrap();
    store.push_layer(origin.index(), writer, height).unwrap();
}

/// Returns a store that has committed [`CHECKPOINT`], but not the merges of its layers.
fn create_store_with_uncommitted_merges(disk: Arc<dyn Disk>) -> Store {
    let regions = ["sg", "fra", "nyc"].map(|name| Region {
        name: name.to_owned(),
        banks: Vec::new(),
        replica_keys: vec![(&SigningKey::from_bytes(&[name.as_bytes()[0]; 32])).into()],
    });
    let genesis = Arc::new(Genesis::new(regions.into()).unwrap());
    let config =
        MirrorConfig { genesis, region: RegionId(0), replica: 0, directory_id: Hash::default() };
    let mut store = Store::open(&config, &disk, MirrorReader::default()).unwrap();
    for origin in [ORIGIN, OTHER_ORIGIN] {
        store.set_valid_heights(origin.index(), 0..=u64::MAX);
        (1..=HEIGHT).for_each(|height| add_layer(&mut store, origin, height));
    }
    let head = TargetHead { accounts_height: HEIGHT, height: HEIGHT, ..TargetHead::default() };
    let target = Target { number: CHECKPOINT, heads: vec![Some(head); 3] };
    store.pin_if_reached(&target, |_| false).unwrap();
    let (mut pacer, mut large_pacer) = (Pacer::default(), Pacer::default());
    while store.run_merge_step(&mut pacer, &mut large_pacer, false).unwrap() {}
    assert_eq!(store.contents.layers[ORIGIN.index()].len(), 1);
    assert!(store.is_dirty());
    store
}

fn read_account(reader: &MirrorReader, origin: RegionId) -> Option<Account> {
    reader.read(create_account(origin, HEIGHT).id, CHECKPOINT).unwrap()?.account
}

/// Fails the sync of a commit, drops the store as the mirror does, and returns its reader.
fn fail_commit(mut store: Store, disk: &MemoryDisk) -> MirrorReader {
    disk.set_fault(Some(Fault::FailSync));
    store.commit().unwrap_err();
    disk.set_fault(None);
    store.reader
}

fn verify_pages(reader: &MirrorReader) {
    let mut cursor = MirrorCursor::default();
    while reader.verify_next(&mut cursor).unwrap().is_some() {}
}

#[test]
fn failed_sync_after_a_new_readable_checkpoint_damages_no_published_layer() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = create_store_with_uncommitted_merges(disk.clone());
    add_layer(&mut store, ORIGIN, HEIGHT + 1);
    store.set_readable_checkpoint(CHECKPOINT);

    let reader = fail_commit(store, &disk);
    verify_pages(&reader);
    assert_eq!(read_account(&reader, ORIGIN), Some(create_account(ORIGIN, HEIGHT)));
}

#[test]
fn failed_sync_after_a_discard_damages_no_published_layer() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = create_store_with_uncommitted_merges(disk.clone());
    store.set_valid_heights(OTHER_ORIGIN.index(), HEIGHT + 1..=u64::MAX);

    let reader = fail_commit(store, &disk);
    verify_pages(&reader);
    assert_eq!(read_account(&reader, OTHER_ORIGIN), None);
}

#[test]
fn discard_above_an_uncommitted_merge_keeps_the_committed_layers() {
    let mut store = create_store_with_uncommitted_merges(Arc::new(MemoryDisk::new()));
    add_layer(&mut store, ORIGIN, HEIGHT + 1);
    store.discard_layers(ORIGIN.index(), 1);
    assert_eq!(read_account(&store.reader, ORIGIN), Some(create_account(ORIGIN, HEIGHT)));
    store.discard_layers(ORIGIN.index(), 0);
    assert_eq!(read_account(&store.reader, ORIGIN), None);
}
