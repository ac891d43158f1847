//! The indexer takes a backlog's released holds from the outbox, as far as that has them.

use zledger_merkle::hash_leaf;
use zledger_state::Outbox;

use super::*;

const PEER: RegionId = RegionId(1);

/// Returns a model that has released a part of a backlog. Its outbox has the holds after
/// `edit_hold`, and has discarded the first channel batches.
fn create_drained_model(edit_hold: impl Fn(&mut Transfer)) -> Model {
    let mut model = Model::new();
    while model.channels[0].0.len() < 20_000 {
        (0..100).for_each(|_| model.add_transfer());
        model.finish_block();
    }
    let mut files = model.history.files.clone();
    for (index, chunk) in (0..).zip(model.channels[0].0[..3000].chunks(200)) {
        let mut transfers = chunk.to_vec();
        transfers.iter_mut().for_each(&edit_hold);
        let record =
            HoldBatch { first_sequence: 200 * index, transfers, ..HoldBatch::default() }.encode();
        files.append_channel_batch(PEER, Stream::Holds, &record).unwrap();
        files.append_leaf(PEER, Stream::Holds, hash_leaf(&record)).unwrap();
    }
    files.sync().unwrap();
    files.discard_resolved_holds(&[0, 5, 0], u64::MAX).unwrap();
    while model.channels[0].1 < 5000 {
        (0..20).for_each(|_| model.add_outcome_delivery());
        model.finish_block();
    }
    // The scrub verifies only complete leaves.
    (0..100).for_each(|_| model.append_block());
    model.run_maintainer(&mut ActivityMaintainer::default(), usize::MAX);
    model
}

#[test]
fn index_is_the_same_from_a_partial_outbox() {
    let mut model = create_drained_model(|_| {});
    model.verify_index().unwrap();
    model.check_reads();
}

#[test]
fn scrub_compares_the_counts_from_the_outbox_with_the_blocks() {
    let model = create_drained_model(|hold| hold.debit_account = create_account(HOME, BANKS[2], 1));
    let error = model.verify_index().unwrap_err();
    assert!(error.to_string().contains("was not derived from the blocks"), "{error}");
}

#[test]
fn feed_takes_the_released_holds_that_the_outbox_has() {
    let model = create_drained_model(|hold| hold.reference = Some("outbox".into()));
    let (reader, bank) = (model.create_reader(), BANKS[0]);
    let mut actual = Vec::new();
    loop {
        let page = reader.read_feed(bank, actual.len() as u64, 700).unwrap().unwrap();
        actual.extend(page.entries);
        if !page.has_more {
            break;
        }
    }
    let expected = Vec::from_iter(model.entries.iter().filter(|it| it.account.bank() == bank));
    assert_eq!(actual.len(), expected.len());
    let mut outbox_count = 0;
    for (actual, expected) in actual.into_iter().zip(expected) {
        outbox_count += usize::from(actual != *expected);
        assert!(actual == *expected || actual.reference == Some("outbox".into()));
        assert_eq!(AccountEntry { reference: expected.reference.clone(), ..actual }, *expected);
    }
    assert!(outbox_count > 500, "{outbox_count}");
}
