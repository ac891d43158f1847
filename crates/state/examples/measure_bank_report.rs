//! Times the report of 14 banks with a day's backlog, before and during its drain.
//!
//! `cargo run --release -p zledger-state --example measure_bank_report`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/region.rs"]
mod region;

use std::time::Instant;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use region::{A, B, TestRegion, create_id, create_supply_change, create_transfer, get_euro};
use zledger_types::{AccountId, BankId, Block, Request, Stream};

const BANK_COUNT: u16 = 14;
const BLOCK_SIZE: u64 = 2000;
const HOLD_COUNT: u64 = 39_000_000;

fn main() {
    let (mut source, mut destination) = (TestRegion::new(A, &[]), TestRegion::new(B, &[0]));
    let create_payer = |bank| AccountId::new(A, BankId(bank), 0).unwrap();
    for payer in (1..=BANK_COUNT).map(create_payer) {
        source.submit(Request::OpenAccount(payer, get_euro()));
        source.submit(Request::Issue(create_supply_change(payer, HOLD_COUNT)));
    }
    // Each bank sends a quarter as often as the previous one, so some have only a few holds.
    let mut random = StdRng::seed_from_u64(1);
    let mut draw_request = |_| {
        let bank = (random.random::<u64>().leading_zeros() as u16 / 2) % BANK_COUNT + 1;
        Request::Transfer(create_transfer(create_payer(bank), create_id(B, 0), 1))
    };
    for _ in 0..HOLD_COUNT / BLOCK_SIZE {
        let requests = (0..BLOCK_SIZE).map(&mut draw_request).collect();
        source.execute(Block { requests, ..Block::default() });
    }
    source.add_signing_point();
    println!(
        "snapshot summary: {} bytes",
        source.ledger.create_snapshot().encode_chunks(0)[0].len()
    );
    time_report(&source);

    destination.record_head(&mut source);
    let holds = source.list_deliveries(B, Stream::Holds);
    holds.into_iter().take(4000).for_each(|command| _ = destination.apply(command));
    source.record_head(&mut destination);
    for commands in destination.list_deliveries(A, Stream::Outcomes).chunks(500) {
        source.execute(Block { commands: commands.into(), ..Block::default() });
        time_report(&source);
    }
}

fn time_report(region: &TestRegion) {
    let start = Instant::now();
    let draft = region.ledger.draft_bank_report(None);
    let draft_time = start.elapsed();
    let report = draft.complete(&region.outbox).unwrap();
    let open_count: u64 = report.rows.iter().map(|row| row.compute_open().count).sum();
    println!("{open_count} open: {draft_time:?} on the executor, {:?} in all", start.elapsed());
}
