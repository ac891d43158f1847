//! Links of 1 Mbit/s, on which a large message takes longer than every retransmission timeout.

use crate::cluster::Cluster;
use crate::{ALL_REGIONS, LARGE_CHANGE_COUNT, start_loaded_cluster};

const NARROW_BYTES_PER_MS: u64 = 125;

/// Compares the bytes that `change_accounts` costs with those on unlimited links.
fn assert_no_duplicates(change_accounts: impl Fn(&mut Cluster)) {
    let [expected, actual] = [u64::MAX, NARROW_BYTES_PER_MS].map(|rate| {
        let mut cluster = start_loaded_cluster(&[100, 400_000, 100]);
        cluster.regions.iter_mut().for_each(|region| region.changes_per_signing_point = 0);
        (cluster.priority_class_bytes_per_ms, cluster.wan_bytes) = (rate, 0);
        change_accounts(&mut cluster);
        cluster.run_for(1000);
        cluster.run_until_current(60_000, ALL_REGIONS);
        cluster.wan_bytes
    });
    assert!(actual < expected * 3 / 2, "{actual} bytes; expected about {expected}");
}

#[test]
fn slow_pull_reply_is_not_requested_again() {
    assert_no_duplicates(|cluster| (0..30).for_each(|_| cluster.signing_point(1, 8192)));
}

#[test]
fn slow_scan_chunk_is_not_sent_again() {
    assert_no_duplicates(|cluster| cluster.signing_point(1, 2 * LARGE_CHANGE_COUNT));
}

#[test]
fn pushes_do_not_accumulate_on_the_control_priority_class() {
    let mut cluster = start_loaded_cluster(&[100, 2000, 100]);
    cluster.priority_class_bytes_per_ms = NARROW_BYTES_PER_MS;
    cluster.regions[1].changes_per_signing_point = 600;
    cluster.run_for(10_000);
    assert!(cluster.max_control_delay_ms < 1200, "{} ms", cluster.max_control_delay_ms);
    cluster.regions[1].changes_per_signing_point = 5;
    cluster.run_until_current(60_000, ALL_REGIONS);
}
