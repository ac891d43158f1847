//! Times packed credits, planned releases and their signing points on one thread, with the skew of
//! the reference scenario or with uniformly spread accounts.
//!
//! `cargo run --release -p zledger-state --example measure_delivery [-- --uniform]`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/region.rs"]
mod region;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use region::{A, B, TestRegion, create_transfer};
use zledger_state::Execution;
use zledger_types::encoding::Format;
use zledger_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS_PER_CURRENCY: u64 = 6_000_000;
const BANK_COUNT: u64 = 14;
const BATCHES_PER_BLOCK: usize = 8;
const BLOCK_SIZE: usize = BATCHES_PER_BLOCK * MAX_CHANNEL_BATCH_SIZE;
const BLOCK_COUNT: usize = 1500;
/// About 30,000 deliveries.
const BLOCKS_PER_SIGNING_POINT: usize = 15;

fn main() {
    let currencies: [Currency; 3] = ["SGD", "EUR", "USD"].map(|code| code.parse().unwrap());
    let is_uniform = std::env::args().any(|argument| argument == "--uniform");
    let [mut a, mut b] = [A, B].map(|id| create_region(id, currencies));
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..BLOCK_COUNT {
        let requests = (0..BLOCK_SIZE).map(|_| draw_request(random, currencies, is_uniform));
        let requests = requests.collect();
        execute_block(&mut a, &Block { requests, is_signing_point: true, ..Block::default() });
    }
    let holds = a.outbox.get_channel_batches(B, Stream::Holds).iter();
    let holds = Vec::from_iter(holds.map(|bytes| HoldBatch::decode(bytes).unwrap()));

    b.record_head(&mut a);
    let packed = holds.iter().map(|it| PackedHolds::new(it.clone()).with_shared_leaf());
    time_commands("credit", &mut b, packed.map(|it| Command::DeliverPackedHolds(A, it.into())));

    a.record_head(&mut b);
    let encodings = b.outbox.get_channel_batches(A, Stream::Outcomes);
    let planned = encodings.iter().zip(holds.windows(2)).zip(1..).map(|((bytes, pair), index)| {
        let outcomes = OutcomeBatch::decode(bytes).unwrap();
        let HoldBatch { first_sequence, time_ms, .. } = pair[1];
        let next_hold = HoldLocation { channel_batch_index: index, first_sequence, time_ms };
        let plan = ReleasePlan::new(&outcomes, &pair[0].transfers, next_hold).unwrap();
        Command::DeliverPlannedOutcomes(B, outcomes, plan.into())
    });
    time_commands("release", &mut a, planned);
    let resolved_count = a.ledger.get_view().peers[B.index()].resolved_count;
    assert_eq!(resolved_count, holds.last().unwrap().first_sequence);
}

fn create_account_id(region: RegionId, currency_index: u64, index: u64) -> AccountId {
    let number = currency_index * ACCOUNTS_PER_CURRENCY + index;
    AccountId::new(region, BankId((1 + number % BANK_COUNT) as u16), number).unwrap()
}

fn execute_block(region: &mut TestRegion, block: &Block) -> Execution {
    region.ledger.execute(block, &mut region.outbox).unwrap()
}

fn create_region(id: RegionId, currencies: [Currency; 3]) -> TestRegion {
    let mut region = TestRegion::new(id, &[]);
    for (currency_index, currency) in (0..).zip(currencies) {
        for first in (0..ACCOUNTS_PER_CURRENCY).step_by(2000) {
            let ids = (first..first + 2000).map(|it| create_account_id(id, currency_index, it));
            let items = ids.clone().map(|id| (id, Amount::new(1 << 32).unwrap())).collect();
            let issuance = BulkIssuance { id: TransferId([0; 16]), currency, items };
            let openings = ids.map(|id| Request::OpenAccount(id, currency));
            let requests = openings.chain([Request::IssueBulk(issuance)]).collect();
            let block = Block { requests, is_signing_point: true, ..Block::default() };
            execute_block(&mut region, &block);
        }
    }
    region
}

/// Unless `is_uniform`, two accounts have 50% of the credits and 10% of the debits, and the ranks of
/// the others have a Zipf distribution with the exponent 1.
fn draw_request(random: &mut StdRng, currencies: [Currency; 3], is_uniform: bool) -> Request {
    let percentile = if is_uniform { 100 } else { random.random_range(0..100) };
    let currency_index = random.random_range(0..if percentile < 60 { 2 } else { 3 });
    let [payer, payee] = [(A, 50..60), (B, 0..50)].map(|(region, hot_percentiles)| {
        let rank = (ACCOUNTS_PER_CURRENCY as f64).powf(random.random()) as u64;
        let index = match hot_percentiles.contains(&percentile) {
            true => 0,
            false if is_uniform => random.random_range(0..ACCOUNTS_PER_CURRENCY),
            false => rank * 2_654_435_761 % ACCOUNTS_PER_CURRENCY,
        };
        create_account_id(region, currency_index, index)
    });
    let payee = if random.random_bool(0.01) { create_account_id(B, 3, 0) } else { payee };
    Request::Transfer(Transfer {
        id: TransferId(random.random()),
        currency: currencies[currency_index as usize],
        ..create_transfer(payer, payee, random.random_range(1..1000))
    })
}

/// Prints the median of each step's times, which other processes disturb less than the mean.
fn time_commands(name: &str, region: &mut TestRegion, commands: impl Iterator<Item = Command>) {
    let commands = Vec::from_iter(commands);
    let blocks = commands.chunks(BATCHES_PER_BLOCK);
    let payloads = blocks.map(|it| Block { commands: it.into(), ..Block::default() }.encode());
    let mut samples = BTreeMap::<_, Vec<Duration>>::new();
    let mut changed_count = 0;
    for (number, payload) in (1..).zip(Vec::from_iter(payloads)) {
        let (block, decoding) = time_call(|| Block::decode(&payload).unwrap());
        let (execution, total) = time_call(|| execute_block(region, &block));
        let (_, hashing) = time_call(|| execution.results.build_tree(&block));
        let execution = total.saturating_sub(hashing);
        let mut steps = vec![("decode", decoding), ("execute", execution), ("hash", hashing)];
        if number % BLOCKS_PER_SIGNING_POINT == 0 {
            let block = Block { is_signing_point: true, ..Block::default() };
            let (execution, total) = time_call(|| execute_block(region, &block));
            changed_count = execution.signing_point.unwrap().changes.accounts.len();
            steps.push(("signing point", total / BLOCKS_PER_SIGNING_POINT as u32));
        }
        steps.into_iter().for_each(|(step, time)| samples.entry(step).or_default().push(time));
    }
    print!("{name}, ns per transfer:");
    for (step, mut durations) in samples {
        durations.sort_unstable();
        print!(
            " {step} {:.1};",
            durations[durations.len() / 2].as_nanos() as f64 / BLOCK_SIZE as f64
        );
    }
    println!(" {changed_count} changed accounts per signing point");
}

fn time_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (call(), start.elapsed())
}
