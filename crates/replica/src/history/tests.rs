//! The bound of the block cache, and the verification of hold batches.

mod stored_blocks;

use std::sync::Arc;

use zledger_merkle::hash_leaf;
use zledger_state::{Execution, Ledger, Outbox};
use zledger_storage::{Disk, Index, IndexOptions, Log, LogOptions, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::*;

use super::{BlockRecord, ExecutedBlock, Files, History};

#[test]
fn cache_counts_each_currency_of_a_recorded_head() {
    const MAX_CACHE_WEIGHT: usize = 2000;
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    Log::format(&disk).unwrap();
    let (_, log) = Log::open(disk.clone(), LogOptions::default()).unwrap();
    let mut files = Files::open(&disk, 1, &Default::default(), 1).unwrap();
    let index = Index::open(disk, "ids", IndexOptions::default()).unwrap();
    let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
    let region = Region { name: "a".to_owned(), banks: vec![BankId(1)], replica_keys };
    let genesis = Arc::new(Genesis::new(vec![region]).unwrap());
    let create_ledger = || Ledger::new(genesis.clone(), RegionId(0));

    let sealed_block = Block { is_signing_point: true, ..Block::default() };
    let mut head =
        create_ledger().execute(&sealed_block, &mut files).unwrap().signing_point.unwrap().head;
    let currencies = (0..1000_u16).filter_map(|code| Currency::try_from(code).ok());
    head.channels[0].flows = currencies.map(|currency| (currency, Flows::default())).collect();
    let currency_count = head.channels[0].flows.len();
    let head = Arc::new(CertifiedHead { head, signatures: Vec::new() });

    let mut ledger = create_ledger();
    let view = ledger.get_view();
    let history =
        History::new(genesis, log, files.clone(), index, &[0; 16], MAX_CACHE_WEIGHT, view);
    for height in 1..=300 {
        let control = Control::RecordHeads { head: head.clone(), dependencies: Vec::new() };
        let block = Block { commands: vec![Command::Control(control)], ..Block::default() };
        let Execution { header, header_hash, results, tree, .. } =
            ledger.execute(&block, &mut files).unwrap();
        let block = ExecutedBlock::new(block, BlockRecord::new(header, results, &tree), Some(tree));
        history.append(block, &[], header_hash, &[], None, height).unwrap();
    }
    let cached_count = Arc::strong_count(&head) - 1;
    assert!((1..=MAX_CACHE_WEIGHT / currency_count).contains(&cached_count), "{cached_count}");
}

/// Returns files with three hold batches: a plain one, one whose leaf has a mask, and an unsent one.
fn create_outbox(disk: &Arc<dyn Disk>, time_ms: u64, masks: &MaskTable) -> (Files, Vec<Vec<u8>>) {
    let mut files = Files::open(disk, 2, &Default::default(), 1).unwrap();
    let encode =
        |first_sequence| HoldBatch { first_sequence, time_ms, ..HoldBatch::default() }.encode();
    let records = Vec::from_iter((0..3).map(encode));
    for record in &records {
        files.append_channel_batch(RegionId(1), Stream::Holds, record).unwrap();
    }
    let masked_leaf = masks.get_mask(1).unwrap().compute_leaf(hash_leaf(&records[1]));
    for leaf in [hash_leaf(&records[0]), masked_leaf] {
        files.append_leaf(RegionId(1), Stream::Holds, leaf).unwrap();
    }
    files.sync().unwrap();
    (files, records)
}

#[test]
fn unsent_and_masked_hold_batches_are_verified() {
    let [disk, foreign_disk]: [Arc<dyn Disk>; 2] =
        [(); 2].map(|()| Arc::new(MemoryDisk::new()) as _);
    let mut masks = MaskTable::default();
    masks.insert(1, 0, Reason::Cancelled);
    let (running, records) = create_outbox(&disk, 1, &masks);
    let restarted = Files::open(&disk, 2, &running.get_lengths(), 1).unwrap();
    restarted.peers[1]
        .holds
        .load_record_hashes([hash_leaf(&records[2])].into_iter(), masks.clone());
    let outboxes = [&running.peers[1].holds, &restarted.peers[1].holds];
    for outbox in outboxes {
        assert_eq!(outbox.read_verified_range(0..3).unwrap(), records);
        outbox.verify_items(0..3).unwrap();
    }

    create_outbox(&foreign_disk, 2, &masks);
    let source = foreign_disk.open("derived-holds-1").unwrap();
    let mut bytes = vec![0; source.get_length().unwrap() as usize];
    source.read_at(0, &mut bytes).unwrap();
    disk.open("derived-holds-1").unwrap().write_at(0, &bytes).unwrap();
    for (outbox, index) in outboxes.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        assert_ne!(outbox.records.read(index).unwrap(), records[index as usize]);
        let error = outbox.read_verified_record(index).unwrap_err();
        assert!(error.to_string().contains("another history"), "{error}");
        outbox.verify_items(index..index + 1).unwrap_err();
    }
}
