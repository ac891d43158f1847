//! A leader's distributor against the caches of followers 1 to 3, of which 3 is a non-quorum
//! follower.

use zledger_consensus::Entry;
use zledger_types::encoding::Format;
use zledger_types::{
    AccountId, Amount, BankId, Block, Command, Control, Currency, HoldBatch, LinkState,
    OutcomeBatch, RegionId, Transfer, TransferId,
};

use super::cache::{MAX_ACKNOWLEDGEMENT_DELAY_US, MAX_CACHED_BYTES};
use super::distributor::{
    ACKNOWLEDGEMENT_TIMEOUT_US, BATCH_BYTES, BATCH_INTERVAL_US, PARTIAL_BATCH_INTERVAL_US,
};
use super::*;
use crate::consensus_actor::Delivery;
use crate::consensus_actor::delivery::encode_block;

const TERM: u64 = 3;
const MIN_PREFETCH_COUNT: usize = 32;

fn create_holds(first_sequence: u64, count: u8) -> Command {
    let create_account = |region| AccountId::new(RegionId(region), BankId(1), 7).unwrap();
    let transfers = (0..count).map(|id| Transfer {
        id: TransferId([id; 16]),
        debit_account: create_account(1),
        credit_account: create_account(0),
        amount: Amount::new(first_sequence + 1).unwrap(),
        currency: "EUR".parse::<Currency>().unwrap(),
        reference: None,
        deadline_ms: None,
    });
    let channel_batch = HoldBatch {
        first_sequence,
        time_ms: 5,
        transfers: transfers.collect(),
        ..Default::default()
    };
    Command::DeliverHolds(RegionId(1), channel_batch)
}

/// Two large channel batches, with deliveries that are not prefetched before, between and after
/// them.
fn create_commands() -> Vec<Command> {
    let outcomes = OutcomeBatch { first_sequence: 0, count: 256, refusals: Vec::new() };
    let outcomes = Command::DeliverOutcomes(RegionId(1), outcomes);
    let [first, second, third, fourth] =
        [(0, 2), (2, 200), (202, 100), (302, 31)].map(|(first, count)| create_holds(first, count));
    vec![first, second, outcomes, third, fourth]
}

struct Region {
    distributor: Distributor,
    caches: [PrefetchCache; 4],
    batch_number: u64,
}

impl Region {
    /// The batch with the channel batches of [`create_commands`] has reached only `acknowledged_followers`.
    fn new(acknowledged_followers: &[u8]) -> Self {
        let mut distributor = Distributor::new(TERM);
        for command in create_commands() {
            distributor.push_delivery(Delivery::new(&command, MIN_PREFETCH_COUNT));
        }
        let followers = Followers { current: vec![1, 2, 3], non_quorum: vec![3, 4] };
        let Some((3, PrefetchMessage::Batch { batch, recipients })) =
            distributor.create_batch(&followers, 0)
        else {
            panic!("expected a batch for the non-quorum follower that is current");
        };
        assert_eq!((batch.channel_batches.len(), recipients), (2, followers.current));
        let mut caches: [PrefetchCache; 4] = Default::default();
        for &follower in acknowledged_followers {
            let cache = &mut caches[usize::from(follower)];
            cache.insert_batch(batch.clone(), 0);
            let numbers = cache.poll_acknowledgement(true, 0).unwrap();
            distributor.record_acknowledgement(follower, &numbers);
        }
        Self { distributor, caches, batch_number: batch.number }
    }

    fn take_deliveries(&mut self, now_us: u64) -> Vec<Delivery> {
        std::iter::from_fn(|| self.distributor.take_ready_delivery(now_us)).collect()
    }

    /// Proposes all deliveries, and returns an append of that entry and an empty one.
    fn propose_block(&mut self) -> Message {
        let now_us = ACKNOWLEDGEMENT_TIMEOUT_US;
        let control = Command::Control(Control::SetLinkState(RegionId(1), LinkState::default()));
        let mut block = Block { time_ms: 9, commands: vec![control], ..Block::default() };
        let deliveries = self.take_deliveries(now_us);
        let payload = encode_block(&block, &deliveries);
        block.commands.extend(create_commands());
        assert_eq!(payload, block.encode());
        self.distributor.record_entry(8, &payload, &deliveries, now_us);
        let create_entry =
            |index, payload| Entry { index, term: TERM, payload, ..Entry::default() };
        Message::create_append(vec![create_entry(7, Bytes::new()), create_entry(8, payload.into())])
    }

    fn compact_message(&mut self, follower: u8, append: &Message) -> (Message, Vec<Reference>) {
        const CREATION_TIME_MS: u64 = 77;
        match self.distributor.compact_message(follower, Some(CREATION_TIME_MS), append.clone()) {
            ConsensusActorMessage::Prefetch(PrefetchMessage::Append(
                Some(CREATION_TIME_MS),
                message,
                references,
            )) => (message, references),
            ConsensusActorMessage::ClusterConsensus(CREATION_TIME_MS, message) => {
                (message, Vec::new())
            }
            other => panic!("expected an append with the creation time, got {other:?}"),
        }
    }
}

#[test]
fn follower_restores_the_entry_from_an_append_without_its_large_channel_batches() {
    let mut region = Region::new(&[1, 2, 3]);
    let append = region.propose_block();
    let (compact, references) = region.compact_message(1, &append);
    let get_size = |message: &Message| message.get_entries()[1].payload.len();
    assert!(get_size(&compact) < get_size(&append) / 5, "{} bytes", get_size(&compact));
    assert_eq!(region.caches[1].restore_append(compact, &references), Some(append));
}

#[test]
fn deliveries_wait_in_order_for_every_acknowledgement_or_the_timeout() {
    let mut region = Region::new(&[1, 3]);
    assert_eq!(region.take_deliveries(ACKNOWLEDGEMENT_TIMEOUT_US - 1).len(), 1);
    assert_eq!(region.distributor.get_wake_time_us(), Some(ACKNOWLEDGEMENT_TIMEOUT_US));
    region.distributor.record_acknowledgement(2, &[region.batch_number]);
    assert_eq!(region.take_deliveries(1).len(), 4);
    assert_eq!(Region::new(&[]).take_deliveries(ACKNOWLEDGEMENT_TIMEOUT_US).len(), 5);
}

#[test]
fn bytes_are_sent_without_an_acknowledgement_after_a_disconnection_and_in_a_retransmission() {
    let mut region = Region::new(&[1, 3]);
    let append = region.propose_block();
    region.distributor.remove_follower(3);
    assert_eq!(region.compact_message(1, &append).1.len(), 2);
    for follower in 1..=3 {
        assert_eq!(region.compact_message(follower, &append), (append.clone(), Vec::new()));
    }
}

#[test]
fn append_with_an_unknown_or_misplaced_reference_is_dropped() {
    let alterations: [fn(&mut Vec<Reference>); 4] = [
        |references| references[1].hash = references[0].hash,
        |references| references[1].offset = usize::MAX,
        |references| references[1].entry_index += 1,
        |references| references.reverse(),
    ];
    for alter in alterations {
        let mut region = Region::new(&[1]);
        let append = region.propose_block();
        let (compact, mut references) = region.compact_message(1, &append);
        alter(&mut references);
        assert_eq!(region.caches[1].restore_append(compact, &references), None);
    }
}

#[test]
fn cache_drops_its_oldest_channel_batches_at_its_size_limit_and_after_the_retention() {
    for (added_bytes, now_us, is_cached) in
        [(1, RETENTION_US - 1, true), (1, RETENTION_US, false), (MAX_CACHED_BYTES - 1024, 1, false)]
    {
        let mut region = Region::new(&[1]);
        let append = region.propose_block();
        let (compact, references) = region.compact_message(1, &append);
        let channel_batches = vec![(Hash([0; 32]), vec![0; added_bytes].into())];
        region.caches[1].insert_batch(PrefetchBatch::new(0, channel_batches), now_us);
        assert_eq!(region.caches[1].restore_append(compact, &references).is_some(), is_cached);
    }
}

#[test]
fn acknowledgement_waits_for_another_message_until_its_deadline() {
    let mut cache = PrefetchCache::default();
    cache.insert_batch(PrefetchBatch::new(4, Vec::new()), 0);
    cache.insert_batch(PrefetchBatch::new(5, Vec::new()), 100);
    assert_eq!(cache.poll_acknowledgement(false, MAX_ACKNOWLEDGEMENT_DELAY_US - 1), None);
    assert_eq!(cache.poll_acknowledgement(false, MAX_ACKNOWLEDGEMENT_DELAY_US), Some(vec![4, 5]));
    assert_eq!(cache.get_wake_time_us(), None);
}

#[test]
fn corrupt_batch_is_neither_cached_nor_acknowledged() {
    let hash = Hash([1; 32]);
    for (actual, is_valid) in
        [((hash, "bytes"), true), ((hash, "bites"), false), ((Hash([2; 32]), "bytes"), false)]
    {
        let mut batch = PrefetchBatch::new(4, vec![(hash, "bytes".into())]);
        batch.channel_batches[0] = (actual.0, actual.1.into());
        let mut cache = PrefetchCache::default();
        cache.insert_batch(batch, 0);
        assert_eq!(cache.poll_acknowledgement(true, 0).is_some(), is_valid);
        let append = Message::create_append(vec![Entry::default()]);
        let reference = Reference { entry_index: 0, offset: 0, hash: actual.0 };
        assert_eq!(cache.restore_append(append, &[reference]).is_some(), is_valid);
    }
}

#[test]
fn partial_batch_waits_longer_than_a_full_one() {
    let mut distributor = Region::new(&[]).distributor;
    let delivery = Delivery::new(&create_holds(333, 200), MIN_PREFETCH_COUNT);
    for _ in 0..BATCH_BYTES / delivery.bytes.len() {
        distributor.push_delivery(delivery.clone());
    }
    assert!(!distributor.has_due_batch(PARTIAL_BATCH_INTERVAL_US - 1));
    assert!(distributor.has_due_batch(PARTIAL_BATCH_INTERVAL_US));
    distributor.push_delivery(delivery);
    assert!(distributor.has_due_batch(BATCH_INTERVAL_US));
}

#[test]
fn leader_without_a_capable_follower_proposes_at_once() {
    let mut distributor = Distributor::new(TERM);
    distributor.push_delivery(Delivery::new(&create_holds(0, 200), MIN_PREFETCH_COUNT));
    assert_eq!(
        distributor.create_batch(&Followers { current: vec![], non_quorum: vec![1] }, 0),
        None
    );
    assert!(distributor.take_ready_delivery(0).is_some());
}
