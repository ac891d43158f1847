//! Measures the bytes and the time per transfer of a delivery's plain and packed forms.
//!
//! `cargo run --release -p zledger-types --example measure_packing`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/packed/workload.rs"]
mod workload;

use std::borrow::Cow;
use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use workload::{DESTINATION, SOURCE, Workload, create_plan, draw_outcomes, encode_commands};
use zledger_merkle::{MemoryTree, hash_leaf};
use zledger_types::encoding::Format;
use zledger_types::*;

const BATCH_COUNT: usize = 2000;

fn main() {
    for workload in [Workload::Reference, Workload::Uniform] {
        println!("{workload:?}");
        let random = &mut StdRng::seed_from_u64(1);
        let draw_holds = |_| workload.draw_holds(MAX_CHANNEL_BATCH_SIZE, random);
        let batches = Vec::from_iter((0..BATCH_COUNT).map(draw_holds));
        measure_holds(&batches);
        for refusal_share in [0.01, 0.3] {
            let pairs = batches.iter().map(|it| (it, draw_outcomes(it, refusal_share, random)));
            println!(" with a refusal share of {refusal_share}");
            measure_outcomes(pairs.collect());
        }
    }
}

fn measure_holds(batches: &[HoldBatch]) {
    let plain = batches.iter().map(|holds| Command::DeliverHolds(SOURCE, holds.clone()));
    measure_commands("plain holds", plain.collect());
    time_step("hash the plain bytes", batches.iter().map(Format::encode), |it| hash_leaf(&it));
    time_step("hash a leaf per decision, and the tree", batches, |holds| {
        let create_event = |(sequence, transfer)| {
            let transfer = Cow::Borrowed(transfer);
            Event::Decision { sequence, transfer, refusal: None, batch_proof: None }
        };
        let events = (holds.first_sequence..).zip(&holds.transfers).map(create_event);
        MemoryTree::from_leaves(compute_event_leaves(&Vec::from_iter(events), 0).unwrap())
    });
    let packed = time_step("pack (leader)", batches.iter().cloned(), PackedHolds::new);
    let packed = time_step("hash the transfers (leader)", packed, PackedHolds::with_shared_leaf);
    time_step("hash a shared leaf, and the tree", &packed, |packed| {
        // One other event comes first, so that the run is not a subtree.
        let leaf = packed.create_decision_batch(1, &[]).unwrap().compute_hash();
        let mut leaves = vec![leaf; 1 + MAX_CHANNEL_BATCH_SIZE];
        leaves[0] = Hash::default();
        black_box(MemoryTree::from_leaves(leaves));
    });
    let commands = packed.into_iter().map(|it| Command::DeliverPackedHolds(SOURCE, it.into()));
    measure_commands("packed holds", commands.collect());
}

fn measure_outcomes(pairs: Vec<(&HoldBatch, OutcomeBatch)>) {
    let commands = time_step("plan (leader)", pairs, |(holds, outcomes)| {
        let plan = create_plan(holds, &outcomes).unwrap();
        Command::DeliverPlannedOutcomes(DESTINATION, outcomes, plan.into())
    });
    measure_commands("planned outcomes", commands);
}

fn measure_commands(name: &str, commands: Vec<Command>) {
    time_step(&format!("encode {name} (leader)"), &commands, Command::encode_in_block);
    let payloads = Vec::from_iter(commands.into_iter().map(|it| encode_commands(vec![it])));
    time_step(&format!("decode {name}"), &payloads, |it| _ = black_box(Block::decode(it).unwrap()));
    let byte_count: usize = payloads.iter().map(Vec::len).sum();
    println!(
        "  {name}: {:.1} B",
        byte_count as f64 / (BATCH_COUNT * MAX_CHANNEL_BATCH_SIZE) as f64
    );
}

/// Prints the lower quartile of the times, which other processes disturb less than the mean.
fn time_step<I, O>(
    name: &str,
    inputs: impl IntoIterator<Item = I>,
    mut run: impl FnMut(I) -> O,
) -> Vec<O> {
    let time_input = |input| {
        let start = Instant::now();
        (black_box(run(input)), start.elapsed())
    };
    let (outputs, mut durations): (Vec<_>, Vec<_>) = inputs.into_iter().map(time_input).unzip();
    durations.sort_unstable();
    let quartile_ns = durations[durations.len() / 4].as_nanos();
    println!("  {name}: {} ns", quartile_ns / MAX_CHANNEL_BATCH_SIZE as u128);
    outputs
}
