//! Resends and lookups whose blocks are no longer cached.

use zledger_types::service::{Acknowledgement, ReceiptMode, RequestResult};
use zledger_types::{BankId, CredentialId, Event, QuarantineKind, Request, TransferId};

use crate::corruption::rewrite_first_transfer;
use crate::region::{IS_REQUEST_CANCELLED, Region, build_transfer, get_account};

/// Enough for the path of one event to need only a part of the block.
const BLOCK_SIZE: usize = 600;
/// More than one reader keeps.
const BLOCK_COUNT: usize = 12;

fn build_transfers(numbers: impl IntoIterator<Item = usize>) -> Vec<Request> {
    numbers.into_iter().map(|number| build_transfer(number, get_account(0, 2))).collect()
}

/// Returns a region with one replica, in which transfer 0 is in the middle of its block.
fn create_region(block_count: usize) -> Region {
    let mut region = Region::create(1, 0);
    region.settings.scrub_bytes_per_second = 0;
    for block_index in 0..block_count {
        let mut requests =
            build_transfers(block_index * BLOCK_SIZE..(block_index + 1) * BLOCK_SIZE);
        requests.rotate_left(BLOCK_SIZE / 2);
        region.submit(0, requests).unwrap();
        region.run_for(500);
    }
    region.start(0);
    region.wait_for_leader();
    region.run_for(3000);
    region
}

/// Resends `numbers`, and checks that each has a valid receipt. Returns the receipt count.
fn resend_transfers(region: &mut Region, numbers: &[usize], mode: ReceiptMode) -> usize {
    let (service, requests) = (region.get_service(0), build_transfers(numbers.iter().copied()));
    let write = service.submit(CredentialId::default(), requests.clone(), mode);
    let Acknowledgement { results, receipts, .. } = region.run_to_completion(write).unwrap();
    receipts.iter().for_each(|receipt| receipt.verify_events().unwrap());
    assert_eq!(results.len(), requests.len());
    for (expected, result) in requests.iter().zip(results) {
        let RequestResult::Recorded { position, receipt_index, .. } = result else {
            panic!("{expected:?} is a conflict");
        };
        let receipt = &receipts[receipt_index];
        assert_eq!(receipt.header.height, position.height);
        let event = &receipt.events[(position.index - receipt.first_index) as usize];
        assert!(matches!(event, Event::Request { request, .. } if **request == *expected));
    }
    receipts.len()
}

#[test]
fn resend_in_any_order_has_valid_receipts() {
    let mut region = create_region(2);
    let scattered = (0..2 * BLOCK_SIZE).map(|index| index * 7 % (2 * BLOCK_SIZE));
    let cases = [
        (vec![5], 1),
        (vec![700, 5, 400], 3),
        (vec![6, 700, 5, 6, 7], 2),
        (Vec::from_iter(scattered), 2),
    ];
    for (numbers, run_count) in cases {
        assert_eq!(resend_transfers(&mut region, &numbers, ReceiptMode::Shared), run_count);
        assert_eq!(resend_transfers(&mut region, &numbers, ReceiptMode::Individual), numbers.len());
    }
}

#[test]
fn resend_reads_no_more_if_it_alternates_between_blocks() {
    let mut region = create_region(BLOCK_COUNT);
    let mut count_read_bytes = |numbers: &[usize]| {
        let before = region.machines[0].disk.get_read_bytes();
        resend_transfers(&mut region, numbers, ReceiptMode::Individual);
        region.machines[0].disk.get_read_bytes() - before
    };
    let get_number = |index| index % BLOCK_COUNT * BLOCK_SIZE + index / BLOCK_COUNT;
    let mut numbers = Vec::from_iter((0..20 * BLOCK_COUNT).map(get_number));
    let alternating_bytes = count_read_bytes(&numbers);
    numbers.sort_unstable();
    let sorted_bytes = count_read_bytes(&numbers);
    assert!(alternating_bytes < 2 * sorted_bytes, "{alternating_bytes} and {sorted_bytes} bytes");
}

#[test]
fn small_lookup_verifies_each_event_of_an_old_block() {
    // The path of the block's first event does not hash transfer 0.
    for numbers in [&[0][..], &[BLOCK_SIZE / 2, 0]] {
        let mut region = create_region(2);
        region.kill(0);
        rewrite_first_transfer(&region.machines[0].disk);
        region.machines[0].is_maintenance_stalled = true;
        region.start(0);
        region.wait_for_leader();
        let ids = numbers.iter().map(|&number| TransferId((number as u128).to_le_bytes()));
        let service = region.get_service(0);
        let read = service.read_transfers(BankId(1), ids.collect());
        assert!(region.run_to_completion(read).is_err(), "{numbers:?}");
        let quarantine = region.get_status(0).storage.quarantine.unwrap();
        assert_eq!(quarantine.kind, QuarantineKind::RewrittenBlock);
    }
}

/// Returns the bytes that the replica has read, apart from the pages of its id index.
fn count_block_bytes(region: &Region) -> u64 {
    const INDEX_PAGE_BYTES: u64 = 4096;
    let index_bytes = region.get_status(0).storage.index_read_count * INDEX_PAGE_BYTES;
    region.machines[0].disk.get_read_bytes() - index_bytes
}

#[test]
fn cancelled_resend_stops_reading_blocks() {
    let mut region = create_region(BLOCK_COUNT);
    let numbers = Vec::from_iter((0..BLOCK_COUNT * BLOCK_SIZE).step_by(100));
    let initial_bytes = count_block_bytes(&region);
    IS_REQUEST_CANCELLED.set(true);
    let (service, requests) = (region.get_service(0), build_transfers(numbers.iter().copied()));
    let write = service.submit(CredentialId::default(), requests, ReceiptMode::Shared);
    assert!(region.run_to_completion(write).is_err());
    assert_eq!(count_block_bytes(&region), initial_bytes);

    IS_REQUEST_CANCELLED.set(false);
    resend_transfers(&mut region, &numbers, ReceiptMode::Shared);
    assert!(count_block_bytes(&region) > initial_bytes);
}
