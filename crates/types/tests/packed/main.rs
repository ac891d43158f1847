//! Seeded properties of packed holds, release plans and shared leaves.

mod workload;

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use workload::{DESTINATION, SOURCE, Workload, create_plan, draw_outcomes, encode_commands};
use zledger_types::encoding::Format;
use zledger_types::*;

const FIRST_INDEX: u32 = 300;

/// Calls `check` with batches of every workload, many sizes and every share of refusals.
fn check_batches(mut check: impl FnMut(HoldBatch, OutcomeBatch, &mut StdRng)) {
    for seed in 0..180 {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let count = [1, 2, 255, 256, random.random_range(3..255)][seed % 5];
        let holds = Workload::ALL[seed % 3].draw_holds(count, random);
        let outcomes = draw_outcomes(&holds, [0.0, 0.01, 0.3, 1.0][seed % 4], random);
        check(holds, outcomes, random);
    }
}

fn create_commands(holds: &HoldBatch, outcomes: &OutcomeBatch) -> Vec<Command> {
    let (packed, plan) = (PackedHolds::new(holds.clone()), create_plan(holds, outcomes).unwrap());
    vec![
        Command::DeliverPackedHolds(SOURCE, packed.clone().with_shared_leaf().into()),
        Command::DeliverPackedHolds(SOURCE, packed.into()),
        Command::DeliverPlannedOutcomes(DESTINATION, outcomes.clone(), plan.into()),
    ]
}

fn create_decision_batch(holds: &HoldBatch, outcomes: &OutcomeBatch) -> DecisionBatch {
    let packed = PackedHolds::new(holds.clone()).with_shared_leaf();
    packed.create_decision_batch(FIRST_INDEX, &outcomes.refusals).unwrap()
}

#[test]
fn commands_decode_to_what_was_encoded() {
    check_batches(|holds, outcomes, _| {
        let commands = create_commands(&holds, &outcomes);
        let block = Block::decode_canonical(&encode_commands(commands.clone())).unwrap();
        assert_eq!(block.commands, commands);
        assert_eq!(block.commands[0].get_holds(), Some((SOURCE, &holds)));
        assert_eq!(block.get_version(), ProtocolVersion::V4);
    });
}

#[test]
fn details_are_compressed_and_counted_without_decoding_them() {
    check_batches(|mut holds, _, random| {
        for transfer in holds.transfers.iter_mut().step_by(2) {
            let text = format!("{:-<1000}", transfer.id).into();
            let details = TransferDetails::Open { salt: random.random(), text };
            *transfer = transfer.clone().with_details(details);
        }
        let command = Command::DeliverPackedHolds(SOURCE, PackedHolds::new(holds.clone()).into());
        let (bytes, details_bytes) = (encode_commands(vec![command]), holds.count_details_bytes());
        assert!(holds.transfers.len() < 100 || bytes.len() < details_bytes / 2, "{}", bytes.len());
        let block = Block::decode_canonical(&bytes).unwrap();
        assert_eq!(block.commands[0].get_holds(), Some((SOURCE, &holds)));
        assert_eq!(block.count_details_bytes(), details_bytes);
    });
}

#[test]
fn full_batches_stay_within_their_byte_limits() {
    let limits = [(Workload::Reference, 24, 6), (Workload::Uniform, 33, 9)];
    for (workload, max_hold_bytes, max_plan_bytes) in limits {
        let random = &mut StdRng::seed_from_u64(1);
        let holds = workload.draw_holds(MAX_CHANNEL_BATCH_SIZE, random);
        let commands = create_commands(&holds, &draw_outcomes(&holds, 0.01, random));
        let get_bytes = |index: usize| commands[index].encode_in_block().len();
        assert!(get_bytes(0) <= max_hold_bytes * MAX_CHANNEL_BATCH_SIZE, "{}", get_bytes(0));
        assert!(get_bytes(2) <= max_plan_bytes * MAX_CHANNEL_BATCH_SIZE, "{}", get_bytes(2));
    }
}

/// A replica does not verify the root, so its leaf must depend on every byte that it executes.
#[test]
fn changed_packed_holds_are_refused_or_have_another_leaf() {
    let random = &mut StdRng::seed_from_u64(1);
    let compute_leaf = |bytes: &[u8]| match Block::decode(bytes).ok()?.commands.pop()? {
        Command::DeliverPackedHolds(_, packed) => {
            Some(packed.create_decision_batch(0, &[])?.compute_hash())
        }
        _ => None,
    };
    for workload in Workload::ALL {
        let packed = PackedHolds::new(workload.draw_holds(9, random)).with_shared_leaf();
        let command = Command::DeliverPackedHolds(SOURCE, packed.into());
        // The command's first two bytes are its variant and its source.
        let packed_length = command.encode_in_block().len() - 2;
        let bytes = encode_commands(vec![command]);
        let leaf = compute_leaf(&bytes).unwrap();
        for offset in bytes.len() - packed_length..bytes.len() {
            assert_eq!(compute_leaf(&bytes[..offset]), None);
            let mut changed = bytes.clone();
            for difference in 1..=u8::MAX {
                changed[offset] = bytes[offset] ^ difference;
                assert_ne!(compute_leaf(&changed), Some(leaf), "{workload:?} at {offset}");
            }
        }
    }
}

#[test]
fn root_of_other_transfers_is_detected() {
    let holds = Workload::Reference.draw_holds(3, &mut StdRng::seed_from_u64(1));
    let root = compute_transfer_root(&holds.transfers);
    let packed = PackedHolds::new(holds).with_shared_leaf();
    assert!(packed.has_valid_root());
    let mut bytes = encode_commands(vec![Command::DeliverPackedHolds(SOURCE, packed.into())]);
    let offset = bytes.windows(32).position(|window| window == root.0).unwrap();
    bytes[offset] ^= 1;
    let commands = Block::decode(&bytes).unwrap().commands;
    assert!(matches!(&commands[0], Command::DeliverPackedHolds(_, it) if !it.has_valid_root()));
}

#[test]
fn plan_has_the_sums_and_refusals_of_a_sequential_pass() {
    check_batches(|holds, outcomes, _| {
        let (mut expected_sums, mut expected_refused) = (BTreeMap::new(), Vec::new());
        for (sequence, transfer) in (holds.first_sequence..).zip(&holds.transfers) {
            if outcomes.find_refusal(sequence).is_some() {
                expected_refused.push(transfer.clone());
                continue;
            }
            let payer = transfer.debit_account;
            let sum = expected_sums.entry(payer).or_insert(PayerSum { payer, count: 0, amount: 0 });
            (sum.count, sum.amount) = (sum.count + 1, sum.amount + transfer.amount.get());
        }
        let plan = create_plan(&holds, &outcomes).unwrap();
        assert_eq!(plan.releases, Vec::from_iter(expected_sums.into_values()));
        assert_eq!(plan.refused, expected_refused);
    });
}

#[test]
fn plan_of_another_shape_is_invalid() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut holds = Workload::Uniform.draw_holds(40, random);
    let outcomes = draw_outcomes(&holds, 0.3, random);
    let edits: [fn(&mut ReleasePlan); _] = [
        |plan| _ = plan.releases.pop(),
        |plan| plan.releases[1].payer = plan.releases[0].payer,
        |plan| plan.releases[0].amount = 0,
        |plan| (plan.releases[0].count, plan.releases[1].count) = (0, 2),
        |plan| plan.releases[0].count += u32::from(plan.refused.pop().is_some()),
        |plan| plan.next_hold.first_sequence += 1,
        |plan| plan.next_hold.first_sequence -= 256,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut plan = create_plan(&holds, &outcomes).unwrap();
        edit(&mut plan);
        assert!(!plan.is_valid(&outcomes), "edit {index}");
    }
    let transfer = Transfer { amount: Amount::MAX, ..holds.transfers[0].clone() };
    holds.transfers.fill(transfer);
    assert_eq!(create_plan(&holds, &outcomes), None);
}

#[test]
fn every_run_proves_the_shared_leaf() {
    check_batches(|holds, outcomes, random| {
        let (batch, count) = (create_decision_batch(&holds, &outcomes), outcomes.count);
        let start = random.random_range(0..count);
        for offsets in [0..count, start..start + 1, start..random.random_range(start..count) + 1] {
            let events = batch.prove_run(&holds, offsets.clone());
            let events = Vec::from_iter(events.iter().map(|event| {
                Event::decode_canonical(&event.encode()).expect("the event was encoded here")
            }));
            let leaves = compute_event_leaves(&events, FIRST_INDEX + offsets.start);
            assert_eq!(leaves, Ok(vec![batch.compute_hash(); offsets.len()]));
            for (offset, event) in offsets.zip(events) {
                let Event::Decision { sequence, transfer, refusal, .. } = event else {
                    panic!("{event:?} is no decision")
                };
                assert_eq!(sequence, holds.first_sequence + u64::from(offset));
                assert_eq!(*transfer, holds.transfers[offset as usize]);
                assert_eq!(refusal, outcomes.find_refusal(sequence));
            }
        }
    });
}

#[test]
fn proof_of_one_decision_has_no_other_transfer() {
    check_batches(|holds, outcomes, random| {
        let offset = random.random_range(0..outcomes.count);
        let events = create_decision_batch(&holds, &outcomes).prove_run(&holds, offset..offset + 1);
        let bytes = events[0].encode();
        for (other_offset, transfer) in (0..).zip(&holds.transfers) {
            let has_id = bytes.windows(16).any(|window| window == transfer.id.0);
            assert_eq!(has_id, other_offset == offset);
        }
    });
}

#[test]
fn changed_run_does_not_prove_the_shared_leaf() {
    let random = &mut StdRng::seed_from_u64(2);
    let holds = Workload::Reference.draw_holds(11, random);
    let refusals = [2, 4].map(|offset| Refusal { offset, reason: Reason::AccountClosed }).into();
    let outcomes = OutcomeBatch { first_sequence: holds.first_sequence, count: 11, refusals };
    let batch = create_decision_batch(&holds, &outcomes);
    let (events, index) = (batch.prove_run(&holds, 3..6), FIRST_INDEX + 3);
    let is_proven = |events: &[Event<'_>], index| {
        let expected = vec![batch.compute_hash(); events.len()];
        compute_event_leaves(events, index) == Ok(expected)
    };
    assert!(is_proven(&events, index));
    assert!(!is_proven(&events, index + 1) && !is_proven(&events, index - 1));
    assert!(!is_proven(&events[..2], index) && !is_proven(&events[1..], index + 1));
    for (event_index, event) in events.iter().enumerate() {
        let (bytes, mut changed_events) = (event.encode(), events.clone());
        for (offset, difference) in (2..bytes.len()).flat_map(|it| (1..=255).map(move |d| (it, d)))
        {
            let mut changed = bytes.clone();
            changed[offset] ^= difference;
            let Ok(changed) = Event::decode_canonical(&changed) else { continue };
            changed_events[event_index] = changed;
            assert!(!is_proven(&changed_events, index), "{:?}", changed_events[event_index]);
        }
    }
    let mut as_credit = events.clone();
    if let Event::Decision { refusal, .. } = &mut as_credit[1] {
        assert!(refusal.take().is_some());
    }
    assert_eq!(compute_event_leaves(&as_credit, index), Err(InvalidBatchProof { index: 303 }));
}
