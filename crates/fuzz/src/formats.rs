//! Targets for the canonical encodings, and for the state machine that consumes them.

use std::fmt::Debug;
use std::sync::{Arc, LazyLock};

use serde::de::DeserializeOwned;
use zledger_state::{Execution, Ledger, MemoryOutbox};
use zledger_types::encoding::Format;
use zledger_types::{
    Alarm, AlarmKind, AlarmProof, Block, BlockHeader, ChannelBatchProof, Checkpoint,
    CheckpointProposal, Event, Head, HoldBatch, OutcomeBatch, RegionId, Stream,
};

use crate::edit::{Edits, select_item};
use crate::fixture::FIXTURE;

/// Executes the fixture's blocks, after `edit_block` has seen each with its index.
fn replay_blocks(
    mut edit_block: impl FnMut(usize, &[u8]) -> Vec<u8>,
    mut inspect: impl FnMut(&Block, Execution, &MemoryOutbox),
) -> Ledger {
    let mut ledger = Ledger::new(FIXTURE.genesis.clone(), RegionId(0));
    let mut outbox = MemoryOutbox::default();
    let blocks = FIXTURE.blocks.iter().enumerate().map(|(index, bytes)| edit_block(index, bytes));
    let signing_point = Block { is_signing_point: true, ..Block::default() };
    for block in blocks.filter_map(|bytes| Block::decode(&bytes).ok()).chain([signing_point]) {
        inspect(&block, ledger.execute(&block, &mut outbox).unwrap(), &outbox);
    }
    ledger
}

/// Any block must execute, and leave the region's money balanced.
pub fn execute_blocks((selector, edits): (u8, Edits)) {
    let edited_index = usize::from(selector) % FIXTURE.blocks.len();
    let mut ledger = replay_blocks(
        |index, bytes| if index == edited_index { edits.apply(bytes) } else { bytes.to_vec() },
        |_, execution, _| {
            assert!(
                execution.signing_point.is_none_or(|signing_point| signing_point.head.is_valid(2))
            )
        },
    );
    // Writing a snapshot compares the balances with the totals.
    ledger.create_snapshot().encode_chunks(0);
}

pub fn load_state_snapshot((selector, edits): (u8, Edits)) {
    static CHUNKS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        replay_blocks(|_, bytes| bytes.to_vec(), |_, _, _| {}).create_snapshot().encode_chunks(0)
    });
    let mut chunks = CHUNKS.clone();
    let index = usize::from(selector) % chunks.len();
    chunks[index] = edits.apply(&chunks[index]);
    if let Ok(ledger) =
        Ledger::load_snapshot(FIXTURE.genesis.clone(), chunks.into_iter().map(Ok), None)
    {
        ledger.get_view();
    }
}

pub fn decode_formats((selector, edits): (u16, Edits)) {
    static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(collect_samples);
    let bytes = edits.apply(select_item::<Vec<_>>(&SAMPLES, selector));
    check_round_trip::<Block>(&bytes);
    check_round_trip::<BlockHeader>(&bytes);
    check_round_trip::<Event>(&bytes);
    check_round_trip::<HoldBatch>(&bytes);
    check_round_trip::<OutcomeBatch>(&bytes);
    if let Some(head) = check_round_trip::<Head>(&bytes) {
        assert!(head.can_precede(&head));
        head.is_valid(2);
    }
    let checkpoint_cut = check_round_trip::<Checkpoint>(&bytes).map(|checkpoint| checkpoint.cut);
    if let Some(cut) = check_round_trip::<CheckpointProposal>(&bytes)
        .map(|proposal| proposal.cut)
        .or(checkpoint_cut)
    {
        _ = cut.reconcile();
    }
    if let Some(alarm) = check_round_trip::<Alarm>(&bytes) {
        assert!(alarm.verify(&FIXTURE.genesis).is_err(), "an alarm convicts an honest region");
    }
}

fn check_round_trip<T: Format + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let value = T::decode(bytes).ok()?;
    assert_eq!(T::decode(&value.encode()).as_ref(), Ok(&value));
    Some(value)
}

fn collect_samples() -> Vec<Vec<u8>> {
    let mut samples = Vec::new();
    replay_blocks(
        |_, bytes| bytes.to_vec(),
        |block, execution, outbox| {
            samples.extend([block.encode(), execution.header.encode()]);
            execution.results.visit_events(block, |event| samples.push(event.encode()));
            samples
                .extend(execution.signing_point.map(|signing_point| signing_point.head.encode()));
            for checkpoint in execution.checkpoints {
                let proposal = CheckpointProposal { time_ms: 1, cut: checkpoint.cut.clone() };
                samples.extend([checkpoint.encode(), proposal.encode()]);
                samples.extend(create_alarms(&checkpoint, outbox).iter().map(Alarm::encode));
            }
            for stream in [Stream::Holds, Stream::Outcomes] {
                samples.extend(
                    outbox
                        .get_channel_batches(RegionId(1), stream)
                        .iter()
                        .map(|channel_batch| channel_batch.to_vec()),
                );
            }
        },
    );
    samples
}

/// Returns false accusations of region 0, with valid signatures.
fn create_alarms(checkpoint: &Checkpoint, outbox: &MemoryOutbox) -> Vec<Alarm> {
    let (region, peer, stream) = (RegionId(0), RegionId(1), Stream::Holds);
    let heads: Vec<Arc<_>> = checkpoint.cut.0[0].iter().cloned().collect();
    let channel_batches = outbox
        .get_channel_batches(peer, stream)
        .iter()
        .map(|channel_batch| channel_batch.to_vec())
        .collect();
    let proof =
        ChannelBatchProof { peer, stream, first_index: 0, channel_batches, hashes: Vec::new() };
    let proof = Some(AlarmProof::ChannelBatches(proof));
    vec![
        Alarm { region, kind: AlarmKind::Fork, evidence: [&heads[..]; 2].concat(), proof: None },
        Alarm { region, kind: AlarmKind::InvalidHead, evidence: heads, proof },
    ]
}
