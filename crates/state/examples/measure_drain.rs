//! Times decoding and executing uniformly spread holds, credits and releases on one thread, and
//! then hashing, encoding and loading snapshots of the result.
//!
//! `cargo run --release -p zledger-state --example measure_drain [-- --plans]`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/region.rs"]
mod region;

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use region::{A, B, TestRegion, create_genesis, create_id, create_transfer, get_euro};
use rustix::time::{ClockId, clock_gettime};
use zledger_merkle::hash_leaf;
use zledger_state::{Ledger, Outbox, Snapshot};
use zledger_types::encoding::Format;
use zledger_types::{
    Amount, Block, BulkIssuance, Command, HoldWindow, Request, Stream, TransferId,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_SIZE: u64 = 2000;
const ACCOUNT_COUNT: u64 = 9000 * BLOCK_SIZE;
const TRANSFER_COUNT: u64 = 1000 * BLOCK_SIZE;

fn main() {
    let [mut a, mut b] = [A, B].map(|id| {
        let mut region = TestRegion::new(id, &[]);
        for first in (0..ACCOUNT_COUNT).step_by(BLOCK_SIZE as usize) {
            let ids = (first..first + BLOCK_SIZE).map(|number| create_id(id, number));
            let items = ids.clone().map(|id| (id, Amount::new(1000).unwrap())).collect();
            let issuance = BulkIssuance { id: TransferId([0; 16]), currency: get_euro(), items };
            let openings = ids.map(|id| Request::OpenAccount(id, get_euro()));
            let requests = openings.chain([Request::IssueBulk(issuance)]).collect();
            region.execute(Block { requests, is_signing_point: true, ..Block::default() });
        }
        region
    });
    let (base_height, snapshot) = (a.ledger.height(), a.ledger.create_snapshot());
    let base = time_snapshot_step("encode a base", || snapshot.encode_chunks(0));
    let mut random = StdRng::seed_from_u64(1);
    let mut draw_request = |_| {
        let [payer, payee] = [A, B].map(|id| create_id(id, random.random_range(0..ACCOUNT_COUNT)));
        let is_refused = random.random_bool(0.01);
        let payee = if is_refused { create_id(B, ACCOUNT_COUNT) } else { payee };
        Request::Transfer(create_transfer(payer, payee, 1))
    };
    let blocks = (0..TRANSFER_COUNT / BLOCK_SIZE).map(|_| Block {
        requests: (0..BLOCK_SIZE).map(&mut draw_request).collect(),
        ..Block::default()
    });
    time_blocks("hold", &mut a, blocks.collect());
    // One signing point adds only about a million holds to the tree.
    a.add_signing_point();
    time_deliveries("credit", &mut b, &mut a, Stream::Holds);
    time_deliveries("release", &mut a, &mut b, Stream::Outcomes);
    assert_eq!(a.ledger.get_view().peers[B.index()].resolved_count, TRANSFER_COUNT);

    a.add_signing_point();
    let snapshot = time_snapshot_step("capture", || a.ledger.create_snapshot());
    let byte_count = time_snapshot_step("hash the accounts", || hash_accounts(&snapshot));
    println!("{byte_count} bytes");
    let delta = time_snapshot_step("encode a delta", || snapshot.encode_chunks(base_height));
    let [base, delta] = [base, delta].map(|chunks| {
        println!("{} bytes", chunks.iter().map(Vec::len).sum::<usize>());
        chunks.into_iter().map(Ok)
    });
    time_snapshot_step("load", || {
        Ledger::load_snapshot(create_genesis(), base, Some(delta)).unwrap()
    });
}

/// Hashes the leaves of a state root's tree of accounts, and returns their total size.
fn hash_accounts(snapshot: &Snapshot) -> usize {
    let mut buffer = Vec::new();
    let sizes = (0..snapshot.get_account_page_count()).map(|index| {
        buffer.clear();
        snapshot.get_account_page(index).encode_into(&mut buffer);
        std::hint::black_box(hash_leaf(&buffer));
        buffer.len()
    });
    sizes.sum()
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn time_snapshot_step<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let (start, cpu_start) = (Instant::now(), get_cpu_time());
    let result = run();
    println!("{name}: {:.1?}, {:.1?} of CPU time", start.elapsed(), get_cpu_time() - cpu_start);
    result
}

fn time_deliveries(name: &str, region: &mut TestRegion, peer: &mut TestRegion, stream: Stream) {
    region.record_head(peer);
    let mut deliveries = peer.list_deliveries(region.id, stream);
    if stream == Stream::Outcomes && std::env::args().any(|argument| argument == "--plans") {
        add_plans(deliveries.split_last_mut().unwrap().1, region);
    }
    let blocks =
        deliveries.chunks(8).map(|chunk| Block { commands: chunk.into(), ..Block::default() });
    time_blocks(name, region, blocks.collect());
}

fn add_plans(deliveries: &mut [Command], source: &TestRegion) {
    let mut window = HoldWindow::default();
    for delivery in deliveries {
        let (peer, outcomes) = delivery.get_outcomes().unwrap();
        let read = |index| source.outbox.read_channel_batch(peer, Stream::Holds, index);
        window.load_holds(outcomes.first_sequence..outcomes.get_end() + 1, read).unwrap();
        let plan = window.create_plan(outcomes).unwrap();
        *delivery = Command::DeliverPlannedOutcomes(peer, outcomes.clone(), plan.into());
    }
}

/// Prints the lower quartile of each step's times, which other processes disturb less than the mean.
fn time_blocks(name: &str, region: &mut TestRegion, blocks: Vec<Block>) {
    let payloads = Vec::from_iter(blocks.iter().map(Block::encode));
    let mut samples = Samples::new();
    let TestRegion { ledger, outbox, .. } = region;
    for payload in &payloads {
        let block = time_step(&mut samples, "decode", || Block::decode(payload).unwrap());
        time_step(&mut samples, "execute", || ledger.execute(&block, outbox).unwrap());
    }
    for (step, mut durations) in samples {
        durations.sort_unstable();
        let total_ns = durations[durations.len() / 4].as_nanos() * payloads.len() as u128;
        println!("{name}, {step}: {} ns per transfer", total_ns / u128::from(TRANSFER_COUNT));
    }
}

type Samples = std::collections::BTreeMap<&'static str, Vec<Duration>>;

fn time_step<T>(samples: &mut Samples, step: &'static str, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = run();
    samples.entry(step).or_default().push(start.elapsed());
    result
}
