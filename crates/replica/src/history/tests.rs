//! The block cache, the keys of a block, and the verification of hold batches.

mod stored_blocks;

use std::sync::Arc;

use zledger_merkle::hash_leaf;
use zledger_state::{BlockResults, CommandResult, Execution, Ledger, MemoryOutbox, Outbox};
use zledger_storage::{Disk, Index, IndexOptions, Log, LogOptions, MemoryDisk};
use zledger_types::encoding::Format;
use zledger_types::*;

use super::{BlockRecord, ExecutedBlock, Files, History, pack_position};
use crate::history_loader::HistoryLoader;

const MAX_CACHE_WEIGHT: usize = 2000;

/// Returns an empty history, whose only founding bank is 1.
fn create_history() -> History {
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    Log::format(&disk).unwrap();
    let (_, log) = Log::open(disk.clone(), LogOptions::default()).unwrap();
    let files = Files::open(&disk, 1, &Default::default(), 1).unwrap();
    let index = Index::open(disk, "ids", IndexOptions::default()).unwrap();
    let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
    let region = Region { name: "a".to_owned(), banks: vec![BankId(1)], replica_keys };
    let genesis = Arc::new(Genesis::new(vec![region]).unwrap());
    let view = Ledger::new(genesis.clone(), RegionId(0)).get_view();
    History::new(genesis, log, files, index, &[0; 16], MAX_CACHE_WEIGHT, view)
}

#[test]
fn cache_counts_each_currency_of_a_recorded_head() {
    let history = create_history();
    let mut files = history.files.clone();
    let create_ledger = || Ledger::new(history.genesis.clone(), RegionId(0));

    let sealed_block = Block { is_signing_point: true, ..Block::default() };
    let mut head = create_ledger()
        .execute(&sealed_block, &mut MemoryOutbox::default())
        .unwrap()
        .signing_point
        .unwrap()
        .head;
    let currencies = (0..1000_u16).filter_map(|code| Currency::try_from(code).ok());
    head.channels[0].flows = currencies.map(|currency| (currency, Flows::default())).collect();
    let currency_count = head.channels[0].flows.len();
    let head = Arc::new(CertifiedHead { head, signatures: Vec::new() });

    let mut ledger = create_ledger();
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

/// Returns a block of a control command and one batch of three holds for each of `payer_banks`.
pub(crate) fn create_drain_block(payer_banks: &[u16]) -> ExecutedBlock {
    let mut commands = vec![Command::Control(Control::SetReadableCheckpoint(1))];
    let mut results = BlockResults { outcomes: Vec::new(), commands: vec![CommandResult::Applied] };
    for (first_id, &bank) in (0..).step_by(3).zip(payer_banks) {
        let create_transfer = |id| Transfer {
            id: TransferId([id; 16]),
            debit_account: AccountId::new(RegionId(1), BankId(bank), 1).unwrap(),
            credit_account: AccountId::new(RegionId(0), BankId(1), 1).unwrap(),
            amount: Amount::MAX,
            currency: "EUR".parse().unwrap(),
            reference: None,
            deadline_ms: None,
        };
        let transfers = (first_id..first_id + 3).map(create_transfer).collect();
        let packed = PackedHolds::new(HoldBatch { transfers, ..HoldBatch::default() });
        commands.push(Command::DeliverPackedHolds(RegionId(1), packed.with_shared_leaf().into()));
        let refusal = Refusal { offset: 1, reason: Reason::AccountNotFound };
        results.commands.push(CommandResult::Decided(vec![refusal]));
    }
    let block = Block { commands, ..Block::default() };
    let tree = results.build_tree(&block);
    let header = BlockHeader {
        region: RegionId(0),
        height: 1,
        previous: Hash::default(),
        time_ms: 0,
        is_signing_point: false,
        events: tree.head(),
    };
    ExecutedBlock::new(block, BlockRecord::new(header, results, &tree), Some(tree))
}

#[test]
fn batches_with_and_without_secondary_keys_have_the_pairs_of_their_events() {
    let (history, block) = (create_history(), create_drain_block(&[1, 2, 1]));
    let mut expected = Vec::new();
    for index in 0..10 {
        let position = pack_position(Position { height: 1, index });
        history.append_pairs(&block.get_event(index).unwrap(), position, &mut expected);
    }
    assert_eq!(expected.len(), 3 + 2 * 3 + 3);
    assert_eq!(history.list_pairs(&block), expected);
}

#[test]
fn cached_drain_block_rebuilds_its_events_and_its_tree() {
    let (history, expected) = (create_history(), create_drain_block(&[1, 1]));
    let header_hash = expected.record.header.compute_hash();
    history.append(create_drain_block(&[1, 1]), &[], header_hash, &[], None, 0).unwrap();
    let cached = history.get_cached_block(1).unwrap();
    assert!(!cached.has_tree());
    for index in 0..7 {
        assert_eq!(cached.get_event(index).unwrap(), expected.get_event(index).unwrap());
        assert_eq!(cached.prove_event(index).unwrap(), expected.prove_event(index).unwrap());
    }
    assert_eq!(cached.get_tree().unwrap(), expected.get_tree().unwrap());
}

#[test]
fn interleaved_readers_of_a_backlog_get_their_own_records() {
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let files = Files::open(&disk, 2, &Default::default(), 1).unwrap();
    let (file, tree) = (&files.peers[1].outcomes, Tree::Stream(RegionId(1), Stream::Outcomes));
    (0..100).for_each(|byte| file.append(&[0, byte], hash_leaf(&[0, byte])).unwrap());
    let loader = HistoryLoader::default();
    for first_indexes in [&[0, 3, 50][..], &[0, 1, 2, 20, 49]] {
        for index in (0..50).flat_map(|offset| first_indexes.iter().map(move |it| it + offset)) {
            assert_eq!(loader.try_read_record(tree, file, index).unwrap()[..], [0, index as u8]);
        }
    }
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
