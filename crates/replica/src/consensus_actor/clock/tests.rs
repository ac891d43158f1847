//! One replica's estimate, from replies that other `RegionClock`s create.

use super::*;

const START_UNIX_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;

fn create_now(elapsed_ms: u64, offset_ms: i64) -> Now {
    let unix_ms = (START_UNIX_MS + elapsed_ms).saturating_add_signed(offset_ms);
    Now { monotonic_us: elapsed_ms * 1000, unix_ms }
}

/// Returns replica 0 of a ledger of three regions.
fn create_clock(voter_count: u8) -> RegionClock {
    RegionClock::new(3, 0, (0..voter_count).collect(), create_now(0, 0))
}

/// Samples replicas 1 and up, whose clocks have `offsets_ms`, over an instant network.
fn sample_voters(clock: &mut RegionClock, elapsed_ms: u64, offsets_ms: &[i64]) {
    for (replica, &offset_ms) in (1..).zip(offsets_ms) {
        let reply =
            create_clock(1).create_replica_reply(elapsed_ms, create_now(elapsed_ms, offset_ms));
        clock.handle_replica_reply(replica, reply, create_now(elapsed_ms, 0));
    }
}

/// Samples regions 1 and up, with a round trip of 200 ms that ends at 200 ms.
fn sample_regions(clock: &mut RegionClock, offsets_ms: &[i64]) {
    for (region, &offset_ms) in (1..).zip(offsets_ms) {
        let reply = create_clock(1).create_region_reply(0, create_now(100, offset_ms)).unwrap();
        clock.handle_region_reply(RegionId(region), reply, create_now(200, 0));
    }
}

/// Returns the source, and how far the estimate is ahead of the true time.
fn measure_error(clock: &RegionClock, elapsed_ms: u64, own_offset_ms: i64) -> (TimeSource, i64) {
    let status = clock.estimate_time(create_now(elapsed_ms, own_offset_ms));
    (status.source, status.unix_ms as i64 - create_now(elapsed_ms, 0).unix_ms as i64)
}

#[test]
fn wrong_minority_has_no_effect_and_shows_as_skew() {
    for offset_ms in [HOUR_MS, -HOUR_MS, 2000, -2000] {
        let mut clock = create_clock(7);
        sample_voters(&mut clock, 0, &[offset_ms, offset_ms, 0, 0, 0, 0]);
        assert_eq!(measure_error(&clock, 900, offset_ms), (TimeSource::Majority, 0));
        assert_eq!(clock.estimate_time(create_now(900, offset_ms)).skew_ms, Some(offset_ms));
    }
}

#[test]
fn disagreement_and_old_samples_leave_no_source() {
    let mut clock = create_clock(7);
    sample_voters(&mut clock, 0, &[0, 0, HOUR_MS, HOUR_MS, HOUR_MS, -HOUR_MS]);
    assert_eq!(measure_error(&clock, 0, 0).0, TimeSource::None);
    assert!(clock.create_region_reply(0, create_now(0, 0)).is_none());
    sample_voters(&mut clock, 1000, &[0, 0, 900]);
    assert_eq!(measure_error(&clock, 1000, 0), (TimeSource::Majority, 0));
    assert_eq!(measure_error(&clock, 1001 + MAX_VOTER_AGE_MS, 0).0, TimeSource::None);
}

#[test]
fn slow_reply_is_no_skew_and_supports_no_later_time() {
    let mut clock = create_clock(3);
    for replica in 1..3 {
        let reply = create_clock(1).create_replica_reply(0, create_now(0, 0));
        clock.handle_replica_reply(replica, reply, create_now(3000, 0));
    }
    assert_eq!(clock.estimate_time(create_now(3000, 0)).skew_ms, Some(0));
    for own_offset_ms in [0, HOUR_MS] {
        assert_eq!(measure_error(&clock, 3000, own_offset_ms), (TimeSource::Majority, -3000));
    }
}

#[test]
fn reordered_reply_does_not_replace_a_newer_sample() {
    let mut clock = create_clock(2);
    sample_voters(&mut clock, 1000, &[0]);
    let reply = create_clock(1).create_replica_reply(0, create_now(0, HOUR_MS));
    clock.handle_replica_reply(1, reply, create_now(1100, 0));
    assert_eq!(measure_error(&clock, 1100, 0), (TimeSource::Majority, 0));
}

#[test]
fn majority_of_regions_outvotes_only_a_region_that_is_ahead() {
    let mut clock = create_clock(1);
    sample_regions(&mut clock, &[0, 0]);
    assert_eq!(measure_error(&clock, 500, HOUR_MS), (TimeSource::OtherRegions, -100));
    assert_eq!(measure_error(&clock, 500, -HOUR_MS), (TimeSource::Majority, -HOUR_MS));
    let get_skew_ms = |offset_ms| clock.estimate_time(create_now(500, offset_ms)).region_skew_ms;
    assert_eq!(
        [HOUR_MS, 0, -HOUR_MS].map(get_skew_ms),
        [HOUR_MS - 100, 0, 100 - HOUR_MS].map(Some)
    );
}

#[test]
fn one_wrong_region_neither_moves_nor_alerts_another() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut clock = create_clock(1);
        sample_regions(&mut clock, &[offset_ms, 0]);
        assert_eq!(measure_error(&clock, 500, 0), (TimeSource::Majority, 0));
        assert_eq!(clock.estimate_time(create_now(500, 0)).region_skew_ms, Some(0));
    }
}

#[test]
fn follower_gets_the_samples_of_other_regions_with_their_age() {
    let (mut leader, mut follower) = (create_clock(1), create_clock(1));
    sample_regions(&mut leader, &[0, 0]);
    let now = create_now(30_000, HOUR_MS);
    assert!(follower.can_be_outvoted(now.unix_ms, now));
    follower.handle_replica_reply(1, leader.create_replica_reply(30_000, now), now);
    assert!(!follower.can_be_outvoted(create_now(30_000, 0).unix_ms, now));
    assert_eq!(measure_error(&follower, MAX_REGION_AGE_MS, HOUR_MS).0, TimeSource::OtherRegions);
    assert_eq!(measure_error(&follower, MAX_REGION_AGE_MS + 1, HOUR_MS).0, TimeSource::Majority);
}

#[test]
fn among_version_1_voters_time_advances_and_ignores_a_short_step() {
    let mut clock = create_clock(3);
    for (elapsed_ms, offset_ms, expected_ms) in [
        (1000, 0, 0),
        (2000, HOUR_MS, 0),
        (4000, 0, 0),
        (70_000, HOUR_MS, 0),
        (129_000, HOUR_MS, 0),
        (130_000, HOUR_MS, HOUR_MS),
    ] {
        clock.update(vec![0, 1, 2], true, create_now(elapsed_ms, offset_ms));
        let actual = measure_error(&clock, elapsed_ms, offset_ms);
        assert_eq!(actual, (TimeSource::Minority, expected_ms), "at {elapsed_ms} ms");
    }
}
