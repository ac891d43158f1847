//! The leader's pacing and limits, on a virtual clock.

use zledger_types::{MAX_DETAILS_BYTES, TransferDetails};

use super::*;
use crate::limiter::tests::{TestLedger, build_openings, build_transfers};

const FLOODING_BANK: u16 = 1;
const OTHER_BANK: u16 = 2;

struct Leader {
    intake: Intake,
    ledger: TestLedger,
    now: Now,
    submission_count: u64,
    /// The requests of each round. The first has height 1.
    blocks: Vec<Vec<Request>>,
    responses: Vec<Result<Vec<Position>, SubmitError>>,
}

impl Leader {
    fn new(bandwidth_mbit: u32) -> Self {
        let ledger = TestLedger::new();
        Self {
            intake: Intake::new(ledger.limiter.clone(), 0, vec![0, bandwidth_mbit]),
            ledger,
            now: Now { monotonic_us: 0, unix_ms: 0 },
            submission_count: 0,
            blocks: Vec::new(),
            responses: Vec::new(),
        }
    }

    fn submit(&mut self, covered_height: u64, requests: Vec<Request>) -> Result<(), SubmitError> {
        self.submission_count += 1;
        let submission = Submission::new(covered_height, requests);
        self.intake.push_submission((0, self.submission_count), submission, self.now)
    }

    /// Runs a round and lets a millisecond pass. Returns the number of requests in the round.
    fn run_round(&mut self, is_lookup_stale: bool) -> usize {
        let (height, mut block) = (self.blocks.len() as u64 + 1, Vec::new());
        let small = self.intake.take_small(4096);
        for part in small.into_iter().chain(self.intake.take_large(2048, self.now)) {
            let assign = |submission: Submission| {
                if is_lookup_stale {
                    return Err(SubmitError::StaleLookup);
                }
                let first_index = block.len() as u32;
                block.extend(submission.requests);
                let indexes = first_index..block.len() as u32;
                let positions = indexes.map(|index| Position { height, index }).collect();
                Ok(AssignedPositions { height, positions })
            };
            let Some((header, admitted)) = self.intake.admit_part(part, self.now) else { continue };
            let response = self.intake.record_result(header, height, admitted.and_then(assign));
            self.responses
                .extend(response.map(|(_, result)| result.map(|result| result.positions)));
        }
        self.now.monotonic_us += 1000;
        self.blocks.push_mut(block).len()
    }

    /// Returns how many requests are proposed in 2 s in which `batch` arrives every millisecond.
    fn run_flood(&mut self, batch: &[Request]) -> usize {
        let run_millisecond = |_| {
            _ = self.submit(0, batch.to_vec());
            self.run_round(false)
        };
        (0..2000).map(run_millisecond).sum()
    }
}

#[test]
fn local_batch_of_the_only_writer_is_not_cut() {
    let mut leader = Leader::new(1000);
    leader.submit(0, build_transfers(FLOODING_BANK, 0, MAX_BATCH_SIZE)).unwrap();
    assert_eq!(leader.run_round(false), MAX_BATCH_SIZE);
}

/// Returns the largest batch with the longest details.
fn build_detailed_batch(destination: u8) -> Vec<Request> {
    let text: Arc<str> = "x".repeat(MAX_DETAILS_BYTES).into();
    let add_details = |request| {
        let Request::Transfer(transfer) = request else { unreachable!() };
        let details = TransferDetails::Open { salt: [0; 16], text: text.clone() };
        Request::Transfer(transfer.with_details(details))
    };
    build_transfers(FLOODING_BANK, destination, 1900).into_iter().map(add_details).collect()
}

#[test]
fn details_of_the_only_writer_are_cut_into_consecutive_rounds() {
    let (mut leader, batch) = (Leader::new(1000), build_detailed_batch(0));
    leader.submit(0, batch.clone()).unwrap();
    assert!((0..8).all(|_| leader.run_round(false) * MAX_DETAILS_BYTES <= 5 << 18));
    assert_eq!(leader.blocks.concat(), batch);
    assert!(matches!(&leader.responses[..], [Ok(positions)] if positions.len() == batch.len()));
}

#[test]
fn largest_batches_get_a_quarter_of_a_narrow_link() {
    let (mut leader, batch) = (Leader::new(20), build_detailed_batch(1));
    let mut count = 0;
    for _ in 0..50 {
        _ = leader.submit(0, batch.clone());
        count += (0..1000).map(|_| leader.run_round(false)).sum::<usize>();
    }
    // 50 s at 5 Mbit/s.
    assert_eq!(count, 4 * batch.len());
    leader.submit(0, build_transfers(FLOODING_BANK, 1, 1)).unwrap();
}

#[test]
fn excess_on_a_narrow_link_refuses_no_local_batch() {
    let mut leader = Leader::new(20);
    leader.submit(0, build_transfers(OTHER_BANK, 0, 1)).unwrap();
    leader.submit(0, build_detailed_batch(1)).unwrap();
    (0..2000).for_each(|_| _ = leader.run_round(false));
    assert!(leader.submit(0, build_transfers(FLOODING_BANK, 1, 1000)).is_err());
    leader.submit(0, build_transfers(FLOODING_BANK, 0, 1000)).unwrap();
}

#[test]
fn batch_beside_another_bank_is_proposed_in_order_and_in_small_parts() {
    let (mut leader, batch) = (Leader::new(1000), build_transfers(FLOODING_BANK, 0, 5000));
    leader.submit(0, build_transfers(OTHER_BANK, 0, 1)).unwrap();
    leader.run_round(false);
    leader.submit(0, batch.clone()).unwrap();
    assert!((0..101).all(|_| leader.run_round(false) <= 250));
    let positions = leader.responses[1].clone().unwrap();
    let get_request =
        |position: &Position| &leader.blocks[position.height as usize - 1][position.index as usize];
    assert!(positions.is_sorted() && positions.iter().map(get_request).eq(&batch));
}

/// The workload of `leader_limits_each_bank_and_alternates_between_them`, with default limits.
#[test]
fn default_limits_bound_each_bank_and_alternate_between_them() {
    let (mut leader, banks) = (Leader::new(1000), [FLOODING_BANK, OTHER_BANK]);
    banks.iter().for_each(|&bank| leader.submit(0, build_transfers(bank, 0, 1)).unwrap());
    leader.run_round(false);
    // 1.5 s at 50,000 writes per second.
    let expected_count = 75_000 / MAX_BATCH_SIZE;
    for bank in banks {
        let batch = build_transfers(bank, 0, MAX_BATCH_SIZE);
        (0..expected_count).for_each(|_| leader.submit(0, batch.clone()).unwrap());
        for _ in expected_count..19 {
            let result = leader.submit(0, batch.clone());
            assert!(
                matches!(&result, Err(SubmitError::Limited(it)) if it.limit == Limit::PeakWritesPerSecond),
                "{result:?}"
            );
        }
    }
    let mut counts = [0_usize; 2];
    for _ in 0..1500 {
        leader.run_round(false);
        for request in leader.blocks.last().unwrap() {
            counts[usize::from(request.get_sender() == BankId(OTHER_BANK))] += 1;
        }
        assert!(counts[0].abs_diff(counts[1]) <= 250, "{counts:?}");
    }
    assert_eq!(counts, [expected_count * MAX_BATCH_SIZE; 2]);
}

#[test]
fn single_transfer_overtakes_the_batch_of_its_bank() {
    let mut leader = Leader::new(1000);
    leader.submit(0, build_transfers(FLOODING_BANK, 1, MAX_BATCH_SIZE)).unwrap();
    leader.submit(0, build_transfers(FLOODING_BANK, 1, 1)).unwrap();
    leader.run_round(false);
    assert_eq!(leader.responses, [Ok(vec![Position { height: 1, index: 0 }])]);
}

#[test]
fn cross_region_flood_gets_the_peak_rate_at_any_batch_size() {
    for batch_size in [MAX_SMALL_WEIGHT, 1000] {
        let (mut leader, batch) =
            (Leader::new(1000), build_transfers(FLOODING_BANK, 1, batch_size));
        // While the schedule fills, small submissions can overtake at a quarter of the rate.
        assert!(leader.run_flood(&batch) <= 125_500);
        (0..3).for_each(|_| _ = leader.run_flood(&batch));
        let count = leader.run_flood(&batch);
        assert!(count.abs_diff(100_000) < 10_000, "{count} in batches of {batch_size}");
        let refusal = (0..2).find_map(|_| leader.submit(0, batch.clone()).err());
        assert!(
            matches!(&refusal, Some(SubmitError::Limited(limited)) if limited.limit == Limit::PeakWritesPerSecond),
            "{refusal:?}"
        );
    }
}

#[test]
fn cross_region_flood_gets_a_quarter_of_a_narrow_link() {
    let count = Leader::new(20).run_flood(&build_transfers(FLOODING_BANK, 1, 1000));
    assert!(count.abs_diff(2 * 5_000_000 / 256) < 500, "{count}");
}

#[test]
fn submission_that_fails_after_its_first_part_has_an_unknown_outcome() {
    let mut leader = Leader::new(1000);
    leader.submit(0, build_transfers(FLOODING_BANK, 1, 1000)).unwrap();
    assert_eq!(leader.run_round(false), 250);
    (0..5).for_each(|_| _ = leader.run_round(true));
    assert!((0..50).all(|_| leader.run_round(false) == 0));
    assert_eq!(leader.responses, [Err(SubmitError::Unknown)]);
}

#[test]
fn queued_submission_is_refused_once_its_bank_reaches_a_limit() {
    let mut leader = Leader::new(1000);
    leader.submit(0, build_transfers(FLOODING_BANK, 1, 1000)).unwrap();
    leader.ledger.set_limit(Limit::RejectionBurst, 5);
    leader.ledger.execute(build_transfers(FLOODING_BANK, 0, 5));
    assert!((0..50).all(|_| leader.run_round(false) == 0));
    assert!(
        matches!(leader.responses[..], [Err(SubmitError::Limited(_))]),
        "{:?}",
        leader.responses
    );
}

#[test]
fn openings_near_the_limit_need_a_lookup_that_covers_the_earlier_ones() {
    let mut leader = Leader::new(1000);
    leader.ledger.set_limit(Limit::MaxAccounts, 10);
    leader.submit(0, build_openings(FLOODING_BANK, 0..4)).unwrap();
    leader.submit(0, build_openings(FLOODING_BANK, 4..8)).unwrap();
    let excess = build_openings(FLOODING_BANK, 8..12);
    assert_eq!(leader.submit(0, excess.clone()), Err(SubmitError::StaleLookup));
    leader.run_round(false);
    assert_eq!(leader.submit(0, excess.clone()), Err(SubmitError::StaleLookup));
    leader.ledger.execute(leader.blocks[0].clone());
    leader.intake.record_execution(1);
    assert_eq!(leader.submit(0, excess), Err(SubmitError::StaleLookup));
    leader.submit(1, build_openings(FLOODING_BANK, 0..8)).unwrap();
}
