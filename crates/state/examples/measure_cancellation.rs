//! Times the execution of an outage's backlog on one thread, by the share of it that is cancelled.
//!
//! `cargo run --release -p zledger-state --example measure_cancellation`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/region.rs"]
mod region;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use region::{A, B, TestRegion, create_id, create_transfer, get_euro};
use rustix::time::{ClockId, clock_gettime};
use zledger_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_SIZE: usize = 2048;
const ACCOUNT_COUNT: u64 = 2000 * BLOCK_SIZE as u64;
const HOLD_COUNT: u64 = 1000 * BLOCK_SIZE as u64;

fn main() {
    for cancelled_percent in [0, 10, 100] {
        print!("{cancelled_percent}% cancelled, ns for each:");
        measure_outage(cancelled_percent);
        println!();
    }
}

fn measure_outage(cancelled_percent: u32) {
    let [mut a, mut b] = [A, B].map(create_region);
    let mut random = StdRng::seed_from_u64(1);
    set_link_mode(&mut a, LinkMode::Autonomous);
    let holds = Vec::from_iter((0..HOLD_COUNT).map(|sequence| {
        let [payer, payee] = [A, B].map(|id| create_id(id, random.random_range(0..ACCOUNT_COUNT)));
        NumberedHold { sequence, transfer: create_transfer(payer, payee, 1) }
    }));
    let requests = holds.iter().map(|hold| Request::Transfer(hold.transfer.clone()));
    time_requests("hold", &mut a, requests.collect());
    let cancelled = holds.into_iter().filter(|_| random.random_ratio(cancelled_percent, 100));
    time_requests(
        "cancel",
        &mut a,
        cancelled.map(|hold| Request::Cancel(Box::new(hold))).collect(),
    );

    set_link_mode(&mut a, LinkMode::Reconciling);
    let channel_batch_count = a.outbox.get_channel_batches(B, Stream::Holds).len() as u64;
    while a.add_signing_point().head.channels[B.index()].holds.size < channel_batch_count {}
    time_deliveries("decide", &mut b, &mut a, Stream::Holds);
    time_deliveries("resolve", &mut a, &mut b, Stream::Outcomes);
    assert_eq!(a.ledger.get_view().peers[B.index()].resolved_count, HOLD_COUNT);
}

fn create_region(id: RegionId) -> TestRegion {
    let mut region = TestRegion::new(id, &[]);
    for first in (0..ACCOUNT_COUNT).step_by(BLOCK_SIZE) {
        let ids = (first..first + BLOCK_SIZE as u64).map(|number| create_id(id, number));
        let items = ids.clone().map(|id| (id, Amount::new(1000).unwrap())).collect();
        let issuance = BulkIssuance { id: TransferId([0; 16]), currency: get_euro(), items };
        let openings = ids.map(|id| Request::OpenAccount(id, get_euro()));
        let requests = openings.chain([Request::IssueBulk(issuance)]).collect();
        region.execute(Block { requests, is_signing_point: true, ..Block::default() });
    }
    region
}

fn set_link_mode(region: &mut TestRegion, mode: LinkMode) {
    let target_count = if mode == LinkMode::Autonomous { 0 } else { HOLD_COUNT };
    let state = LinkState { mode, target_count, ..LinkState::default() };
    region.apply(Command::Control(Control::SetLinkState(B, state)));
}

fn time_requests(name: &str, region: &mut TestRegion, requests: Vec<Request>) {
    let blocks = requests
        .chunks(BLOCK_SIZE)
        .map(|chunk| Block { requests: chunk.into(), ..Block::default() });
    time_blocks(name, region, blocks.collect());
}

fn time_deliveries(name: &str, region: &mut TestRegion, peer: &mut TestRegion, stream: Stream) {
    region.record_head(peer);
    let masks = peer.ledger.get_view().channels[region.id.index()].cancellations.masks.clone();
    let mut deliveries = peer.list_deliveries(region.id, stream);
    for delivery in &mut deliveries {
        if let Command::DeliverHolds(_, channel_batch) = delivery {
            channel_batch.mask =
                masks.get_mask(channel_batch.first_sequence).copied().map(Box::new);
        }
    }
    let blocks =
        deliveries.chunks(8).map(|chunk| Block { commands: chunk.into(), ..Block::default() });
    time_blocks(name, region, blocks.collect());
}

/// Prints the median CPU time for each item of a block of `BLOCK_SIZE` items.
fn time_blocks(name: &str, region: &mut TestRegion, blocks: Vec<Block>) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let mut durations = Vec::from_iter(blocks.into_iter().map(|block| {
        let (block, start) = (Block { time_ms: region.time_ms, ..block }, get_cpu_time());
        region.ledger.execute(&block, &mut region.outbox).unwrap();
        get_cpu_time() - start
    }));
    durations.sort_unstable();
    if let Some(median) = durations.get(durations.len() / 2) {
        print!(" {name} {}", median.as_nanos() / BLOCK_SIZE as u128);
    }
}
