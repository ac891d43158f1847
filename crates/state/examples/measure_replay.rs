//! Times holding, crediting and releasing uniformly spread transfers on one thread.
//!
//! `cargo run --release -p zledger-state --example measure_replay`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/region.rs"]
mod region;

use std::time::Instant;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use region::{A, B, TestRegion, create_id, create_transfer, get_euro};
use zledger_types::{Amount, Block, BulkIssuance, Request, Stream, TransferId};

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
            region.execute(Block { requests, is_sealed: true, ..Block::default() });
        }
        region
    });
    let mut random = StdRng::seed_from_u64(1);
    let mut draw_request = |_| {
        let [payer, payee] = [A, B].map(|id| create_id(id, random.random_range(0..ACCOUNT_COUNT)));
        Request::Transfer(create_transfer(payer, payee, 1))
    };
    let blocks = (0..TRANSFER_COUNT / BLOCK_SIZE).map(|_| Block {
        requests: (0..BLOCK_SIZE).map(&mut draw_request).collect(),
        ..Block::default()
    });
    time_blocks("hold", &mut a, blocks.collect());
    time_deliveries("credit", &mut b, &mut a, Stream::Holds);
    time_deliveries("release", &mut a, &mut b, Stream::Outcomes);
    assert_eq!(a.ledger.get_view().peers[B.index()].resolved_count, TRANSFER_COUNT);
}

fn time_deliveries(name: &str, region: &mut TestRegion, peer: &mut TestRegion, stream: Stream) {
    region.record_head(peer);
    let deliveries = peer.list_deliveries(region.id, stream);
    let blocks =
        deliveries.chunks(8).map(|chunk| Block { commands: chunk.into(), ..Block::default() });
    time_blocks(name, region, blocks.collect());
}

fn time_blocks(name: &str, region: &mut TestRegion, blocks: Vec<Block>) {
    let start = Instant::now();
    for block in &blocks {
        region.ledger.execute(block, &mut region.outbox).unwrap();
    }
    println!("{name}: {} ns per transfer", start.elapsed().as_nanos() / u128::from(TRANSFER_COUNT));
}
