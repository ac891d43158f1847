//! Reads of large stored blocks by their digests and by their outlines.

use std::io;

use zledger_consensus::{Entry, HardState};
use zledger_state::{BlockResults, CommandResult};
use zledger_storage::{LogWriter, run_without_waiting};

use zledger_types::{ProtocolVersion, TransferDetails};

use super::*;
use crate::activity::ActivityMaintainer;
use crate::history::{EventSource, HistoryReader};

const PEER: RegionId = RegionId(1);

/// A history of one block, which is not cached.
struct StoredBlock {
    history: History,
    disk: MemoryDisk,
    writer: LogWriter,
    block: Block,
}

fn create_transfer(number: u64) -> Transfer {
    let create_account = |region| AccountId::new(RegionId(region), BankId(1), number).unwrap();
    Transfer {
        id: TransferId(u128::from(number).to_le_bytes()),
        debit_account: create_account(1),
        credit_account: create_account(0),
        amount: Amount::new(100).unwrap(),
        currency: "JPY".parse().unwrap(),
        reference: number.is_multiple_of(7).then(|| "invoice".into()),
        deadline_ms: None,
    }
}

/// Returns a block with `request_count` requests, and `round_count` rounds of every form of delivery.
fn create_block(request_count: u64, round_count: u64) -> (Block, BlockResults) {
    let requests = (0..request_count).map(create_transfer).map(Request::Transfer).collect();
    let outcomes = (0..request_count).map(|_| Outcome::Settled).collect();
    let mut pairs = Vec::new();
    for round in 0..round_count {
        let first_sequence = 10_000 * (round + 1);
        let create_holds = |count| {
            let transfers = (first_sequence..first_sequence + count).map(create_transfer).collect();
            HoldBatch { first_sequence, transfers, ..HoldBatch::default() }
        };
        let refusals = vec![Refusal { offset: 1, reason: Reason::AccountNotFound }];
        let decided = CommandResult::Decided(refusals.clone());
        let outcomes = OutcomeBatch { first_sequence, count: 256, refusals };
        let shared = PackedHolds::new(create_holds(256 - round)).with_shared_leaf();
        let packed = PackedHolds::new(create_holds(128));
        let transfers = create_holds(256).transfers;
        let next_hold =
            HoldLocation { channel_batch_index: 1, first_sequence: outcomes.get_end(), time_ms: 0 };
        let plan = ReleasePlan::new(&outcomes, &transfers, next_hold).unwrap();
        pairs.extend([
            (
                Command::DeliverPlannedOutcomes(PEER, outcomes.clone(), plan.into()),
                CommandResult::Resolved(vec![transfers[1].clone()]),
            ),
            (Command::DeliverOutcomes(PEER, outcomes.clone()), CommandResult::Ignored),
            (Command::DeliverPackedHolds(PEER, shared.into()), decided.clone()),
            (Command::DeliverHolds(PEER, create_holds(50)), CommandResult::Ignored),
            (Command::DeliverPackedHolds(PEER, packed.into()), decided.clone()),
            (Command::DeliverHolds(PEER, create_holds(30)), decided),
            (
                Command::DeliverOutcomes(PEER, outcomes),
                CommandResult::Resolved(vec![create_transfer(1)]),
            ),
        ]);
    }
    let (commands, results) = pairs.into_iter().unzip();
    (Block { requests, commands, ..Block::default() }, BlockResults { outcomes, commands: results })
}

/// Returns the bytes that a leader proposes.
fn encode_payload(block: &Block) -> Vec<u8> {
    block.encode_prefix(0, ProtocolVersion::V1)
}

/// Adds details of 1,000 bytes to each request.
fn add_details((mut block, results): (Block, BlockResults)) -> (Block, BlockResults) {
    for request in &mut block.requests {
        let Request::Transfer(transfer) = request else { unreachable!() };
        let text = format!("{:-<1000}", transfer.id).into();
        *transfer =
            transfer.clone().with_details(TransferDetails::Open { salt: transfer.id.0, text });
    }
    (block, results)
}

impl StoredBlock {
    fn new((block, results): (Block, BlockResults)) -> Self {
        let disk = MemoryDisk::new();
        let shared: Arc<dyn Disk> = Arc::new(disk.clone());
        Log::format(&shared).unwrap();
        let (writer, log) = Log::open(shared.clone(), LogOptions::default()).unwrap();
        let files = Files::open(&shared, 2, &Default::default(), 1).unwrap();
        let index = Index::open(shared, "ids", IndexOptions::default()).unwrap();
        let replica_keys = vec![(&SigningKey::from_bytes(&[1; 32])).into()];
        let region = Region { name: "a".to_owned(), banks: vec![BankId(1)], replica_keys };
        let genesis = Arc::new(Genesis::new(vec![region]).unwrap());
        let view = Ledger::new(genesis.clone(), RegionId(0)).get_view();
        let history = History::new(genesis, log, files, index, &[0; 16], 0, view);
        let tree = results.build_tree(&block);
        let header = BlockHeader {
            region: RegionId(0),
            height: 1,
            previous: Hash::default(),
            time_ms: 0,
            is_signing_point: false,
            events: tree.head(),
        };
        let record = BlockRecord::new(header, results, &tree);
        let executed = ExecutedBlock::new(block.clone(), record, Some(tree));
        history
            .append(executed, &encode_payload(&block), header.compute_hash(), &[], None, 1)
            .unwrap();
        let mut stored = Self { history, disk, writer, block };
        stored.write_entry();
        stored
    }

    /// Replaces the log's entry, with valid checksums.
    fn write_entry(&mut self) {
        let payload = encode_payload(&self.block).into();
        let entry = Entry { index: 1, term: 1, context: Default::default(), payload };
        self.writer.append(&HardState { term: 1, ..HardState::default() }, &[entry]).unwrap();
        self.writer.sync().unwrap();
    }

    /// Changes the amount of the request `index`, and not the size of the payload.
    fn rewrite_request(&mut self, index: usize) {
        let Request::Transfer(transfer) = &mut self.block.requests[index] else { unreachable!() };
        transfer.amount = Amount::new(101).unwrap();
        self.write_entry();
    }

    fn read_event(&self, index: u32) -> io::Result<EventSource> {
        HistoryReader::new(&self.history).read_event(Position { height: 1, index })
    }

    fn scan_block(&self) -> io::Result<Arc<ExecutedBlock>> {
        self.history.scan_blocks(1..=1).next().unwrap()
    }
}

fn assert_rewritten<T>(result: io::Result<T>) {
    let error = result.err().expect("the block was rewritten");
    assert!(error.to_string().contains("was rewritten"), "{error}");
}

#[test]
fn excerpt_has_the_events_and_the_proofs_of_the_whole_block() {
    let blocks = [(384, 0), (700, 0), (0, 2), (128, 1), (77, 3)]
        .map(|(request_count, round_count)| create_block(request_count, round_count));
    for block in blocks.clone().into_iter().chain(blocks.map(add_details)) {
        let (request_count, stored) = (block.0.requests.len(), StoredBlock::new(block));
        let block = stored.history.read_block(1).unwrap();
        let (header, whole) = (block.record.header, EventSource::Block(block));
        for index in 0..header.events.size as u32 {
            let source = stored.read_event(index).unwrap();
            assert!(matches!(source, EventSource::Excerpt(_)), "{index} of {request_count}");
            assert_eq!(source.get_header(), &header);
            assert_eq!(source.get_event(index).unwrap(), whole.get_event(index).unwrap());
            assert_eq!(source.get_request(index), whole.get_request(index));
            assert_eq!(source.prove_event(index).unwrap(), whole.prove_event(index).unwrap());
        }
    }
}

#[test]
fn excerpt_serves_no_event_outside_its_subtree() {
    let source = StoredBlock::new(create_block(0, 2)).read_event(0).unwrap();
    source.get_event(127).unwrap();
    source.get_event(128).unwrap_err();
    source.prove_event(128).unwrap_err();
}

#[test]
fn second_lookup_reads_a_fraction_of_the_block() {
    let stored = StoredBlock::new(create_block(4096, 0));
    stored.read_event(0).unwrap();
    let initial_bytes = stored.disk.get_read_bytes();
    stored.read_event(2000).unwrap();
    let read_bytes = stored.disk.get_read_bytes() - initial_bytes;
    assert!(read_bytes < stored.block.encode().len() as u64 / 8, "{read_bytes} bytes");
}

#[test]
fn lookup_detects_a_rewrite_before_and_after_the_outline_is_built() {
    for (has_outline, index) in [(false, 300), (true, 300), (false, 999), (true, 999)] {
        let mut stored = StoredBlock::new(create_block(1000, 0));
        if has_outline {
            stored.read_event(0).unwrap();
        }
        stored.rewrite_request(index as usize);
        assert_rewritten(stored.read_event(index));
    }
}

#[test]
fn repeated_lookup_reads_nothing_and_has_the_event_from_before_a_rewrite() {
    for request_count in [10, 1000] {
        let mut stored = StoredBlock::new(create_block(request_count, 0));
        stored.read_event(5).unwrap();
        let expected = stored.block.requests[5].clone();
        stored.rewrite_request(5);
        let initial_bytes = stored.disk.get_read_bytes();
        assert_eq!(stored.read_event(5).unwrap().get_request(5), Some(&expected));
        assert_eq!(stored.disk.get_read_bytes(), initial_bytes);
    }
}

#[test]
fn first_lookup_after_indexing_reads_one_subtree_and_its_results() {
    let stored = StoredBlock::new(create_block(4096, 0));
    stored.history.files.sync().unwrap();
    ActivityMaintainer::default().run_step(&stored.history, false).unwrap();
    let initial_bytes = stored.disk.get_read_bytes();
    assert!(matches!(stored.read_event(2000).unwrap(), EventSource::Excerpt(_)));
    let read_bytes = stored.disk.get_read_bytes() - initial_bytes;
    assert!(read_bytes < stored.block.encode().len() as u64 / 20, "{read_bytes} bytes");
}

#[test]
fn reader_without_loading_reads_a_small_block_only_on_a_thread_that_may_wait() {
    let position = Position { height: 1, index: 5 };
    for (request_count, is_small) in [(10, true), (4096, false)] {
        let stored = StoredBlock::new(create_block(request_count, 0));
        let mut reader = HistoryReader::without_loading(&stored.history, &[]);
        let error = run_without_waiting(|| reader.read_event(position)).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        assert_eq!(reader.needs_stored_block(), is_small);
        assert_eq!(reader.read_event(position).is_ok(), is_small);
        assert_eq!(reader.missing_position(), (!is_small).then_some(position));
    }
}

#[test]
fn scan_hashes_no_event_of_an_unchanged_block_and_detects_a_rewrite() {
    let mut stored = StoredBlock::new(create_block(1000, 1));
    assert!(!stored.scan_block().unwrap().has_tree());
    stored.rewrite_request(500);
    assert_rewritten(stored.scan_block());
}

#[test]
fn header_path_with_an_outline_equals_that_of_the_tree() {
    let stored = StoredBlock::new(create_block(700, 0));
    stored.read_event(0).unwrap();
    let tree = &stored.history.files.blocks.tree;
    (2..=40).for_each(|height| tree.append(Hash([height; 32])).unwrap());
    for size in (1..=40).chain(1..=40) {
        let expected = zledger_merkle::prove_inclusion(tree, 0, size).unwrap();
        assert_eq!(stored.history.prove_header(1, size).unwrap(), expected);
    }
}
