//! The bound of the block cache.

use std::sync::Arc;

use zledger_state::{Execution, Ledger};
use zledger_storage::{Disk, Index, IndexOptions, Log, LogOptions, MemoryDisk};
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
        history.append(block, header_hash, &[], None, height).unwrap();
    }
    let cached_count = Arc::strong_count(&head) - 1;
    assert!((1..=MAX_CACHE_WEIGHT / currency_count).contains(&cached_count), "{cached_count}");
}
