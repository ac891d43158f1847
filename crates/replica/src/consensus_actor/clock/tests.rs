//! One replica's estimate, from replies that other `RegionClock`s create.

use zledger_types::TimeBounds;

use super::rounds::MAX_VOTER_AGE_MS;
use super::*;

const START_UNIX_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;

fn create_now(elapsed_ms: u64, offset_ms: i64) -> Now {
    let unix_ms = (START_UNIX_MS + elapsed_ms).saturating_add_signed(offset_ms);
    Now { monotonic_us: elapsed_ms * 1000, unix_ms }
}

/// Returns what the clocks of `clock` show, if its wall clock has not stepped since its last round.
fn read_own_clocks(clock: &RegionClock, elapsed_ms: u64) -> Now {
    let now = create_now(elapsed_ms, 0);
    Now { unix_ms: extrapolate(clock.last_round_start, now), ..now }
}

/// Returns replica 0 of a ledger of three regions.
fn create_clock(voter_count: u8) -> RegionClock {
    RegionClock::new(3, 0, (0..voter_count).collect(), create_now(0, 0))
}

/// Returns a clock whose correct time the other regions confirmed at 200 ms.
fn create_confirmed_clock(voter_count: u8) -> RegionClock {
    let mut clock = create_clock(voter_count);
    sample_voters(&mut clock, 0, &vec![0; voter_count.into()]);
    sample_regions(&mut clock, 0, &[0, 0]);
    assert!(clock.has_reference());
    clock
}

/// Delivers the reply of `replica` to the request of `requested_at_ms`, which it creates at `now`.
fn send_reply(clock: &mut RegionClock, replica: u8, requested_at_ms: u64, now: Now, delay_ms: u64) {
    let reply = ClockMessage::Reply(create_clock(1).create_replica_reply(requested_at_ms, now));
    clock.handle_replica_reply(
        replica,
        reply,
        read_own_clocks(clock, now.monotonic_ms() + delay_ms),
    );
}

/// Samples replicas 0 and up, whose clocks have `offsets_ms`, over an instant network.
fn sample_voters(clock: &mut RegionClock, elapsed_ms: u64, offsets_ms: &[i64]) {
    let (voters, peer_count) = (clock.voters.clone(), clock.peer_count);
    clock.start_round(voters, peer_count, create_now(elapsed_ms, offsets_ms[0]));
    for (replica, &offset_ms) in (1..).zip(&offsets_ms[1..]) {
        send_reply(clock, replica, elapsed_ms, create_now(elapsed_ms, offset_ms), 0);
    }
}

/// Samples regions 1 and up, with a round trip of 200 ms from `elapsed_ms` on.
fn sample_regions(clock: &mut RegionClock, elapsed_ms: u64, offsets_ms: &[i64]) {
    for (region, &offset_ms) in (1..).zip(offsets_ms) {
        let mut other = create_clock(1);
        sample_voters(&mut other, elapsed_ms, &[offset_ms]);
        let reply = other.create_region_reply(
            RegionId(region),
            elapsed_ms,
            create_now(elapsed_ms + 100, offset_ms),
        );
        clock.handle_region_reply(
            RegionId(region),
            reply.unwrap(),
            read_own_clocks(clock, elapsed_ms + 200),
        );
    }
}

/// Returns how far each bound is ahead of the true time.
fn measure_bounds(clock: &RegionClock, elapsed_ms: u64) -> Option<[i64; 2]> {
    let now = create_now(elapsed_ms, 0);
    let TimeBounds { earliest_ms, latest_ms } =
        clock.estimate_time(read_own_clocks(clock, elapsed_ms)).bounds?;
    Some([earliest_ms, latest_ms].map(|it| it as i64 - now.unix_ms as i64))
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
        sample_voters(&mut clock, 0, &[offset_ms, offset_ms, offset_ms, 0, 0, 0, 0]);
        assert_eq!(measure_error(&clock, 900, offset_ms), (TimeSource::Majority, 0));
        assert_eq!(clock.estimate_time(create_now(900, offset_ms)).skew_ms, Some(offset_ms));
    }
}

#[test]
fn disagreement_and_old_samples_leave_no_source() {
    let mut clock = create_clock(7);
    sample_voters(&mut clock, 0, &[0, 0, 0, HOUR_MS, HOUR_MS, HOUR_MS, -HOUR_MS]);
    assert_eq!(measure_error(&clock, 0, 0).0, TimeSource::None);
    assert!(clock.create_region_reply(RegionId(0), 0, create_now(0, 0)).is_none());
    sample_voters(&mut clock, 1000, &[0, 0, 0, 900]);
    assert_eq!(measure_error(&clock, 1000, 0), (TimeSource::Majority, 0));
    assert_eq!(measure_error(&clock, 1001 + MAX_VOTER_AGE_MS, 0).0, TimeSource::None);
}

#[test]
fn slow_reply_is_no_skew_and_supports_no_later_time() {
    for own_offset_ms in [0, HOUR_MS] {
        let mut clock = create_clock(3);
        sample_voters(&mut clock, 0, &[own_offset_ms]);
        (1..3).for_each(|replica| send_reply(&mut clock, replica, 0, create_now(0, 0), 3000));
        let skew_ms = clock.estimate_time(create_now(3000, own_offset_ms)).skew_ms;
        assert_eq!(skew_ms, Some(own_offset_ms));
        assert_eq!(measure_error(&clock, 3000, own_offset_ms), (TimeSource::Majority, -3000));
    }
}

#[test]
fn reordered_reply_does_not_replace_a_newer_sample() {
    let mut clock = create_clock(2);
    sample_voters(&mut clock, 0, &[HOUR_MS]);
    sample_voters(&mut clock, 1000, &[0, 0]);
    send_reply(&mut clock, 1, 0, create_now(0, HOUR_MS), 1100);
    assert_eq!(measure_error(&clock, 1100, 0), (TimeSource::Majority, 0));
}

#[test]
fn majority_of_regions_outvotes_only_a_region_that_is_ahead() {
    for (offset_ms, expected, skew_ms) in [
        (HOUR_MS, (TimeSource::OtherRegions, -100), HOUR_MS - 100),
        (0, (TimeSource::Majority, 0), 0),
        (-HOUR_MS, (TimeSource::Majority, -HOUR_MS), 100 - HOUR_MS),
    ] {
        let mut clock = create_clock(1);
        sample_voters(&mut clock, 0, &[offset_ms]);
        assert_eq!(clock.estimate_time(create_now(0, offset_ms)).bounds, Some(TimeBounds::UNKNOWN));
        sample_regions(&mut clock, 0, &[0, 0]);
        assert_eq!(measure_error(&clock, 500, offset_ms), expected);
        assert_eq!(clock.estimate_time(create_now(500, offset_ms)).region_skew_ms, Some(skew_ms));
        assert_eq!(measure_bounds(&clock, 500), (offset_ms < 0).then_some([offset_ms, 100]));
    }
}

#[test]
fn one_wrong_region_neither_moves_nor_alerts_another() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut clock = create_clock(1);
        sample_voters(&mut clock, 0, &[0]);
        sample_regions(&mut clock, 0, &[offset_ms, 0]);
        assert_eq!(measure_error(&clock, 500, 0), (TimeSource::Majority, 0));
        assert_eq!(clock.estimate_time(create_now(500, 0)).region_skew_ms, Some(0));
    }
}

#[test]
fn follower_gets_the_samples_of_other_regions_with_their_age() {
    let (leader, mut follower) = (create_confirmed_clock(1), create_clock(1));
    let now = create_now(30_000, HOUR_MS);
    sample_voters(&mut follower, 30_000, &[HOUR_MS]);
    follower.handle_replica_reply(
        1,
        ClockMessage::Reply(leader.create_replica_reply(30_000, read_own_clocks(&leader, 30_000))),
        now,
    );
    // The other regions' rounds were 100 ms old when they answered.
    for (elapsed_ms, source) in [
        (MAX_REGION_AGE_MS - 100, TimeSource::OtherRegions),
        (MAX_REGION_AGE_MS - 99, TimeSource::Majority),
    ] {
        sample_voters(&mut follower, elapsed_ms, &[HOUR_MS]);
        assert_eq!(measure_error(&follower, elapsed_ms, HOUR_MS), (source, -100));
    }
}

/// The simulator excuses a channel by the leader's own bounds, so it cannot check this.
#[test]
fn wrong_minority_makes_no_deadline_undecidable() {
    for offset_ms in [HOUR_MS, -HOUR_MS, 2000, -2000] {
        let mut clock = create_confirmed_clock(7);
        sample_voters(&mut clock, 1000, &[offset_ms, offset_ms, offset_ms, 0, 0, 0, 0]);
        assert_eq!(clock.estimate_time(create_now(1500, offset_ms)).bounds, None);
    }
}

#[test]
fn successive_minorities_are_no_majority() {
    let mut clock = create_clock(7);
    sample_voters(&mut clock, 0, &[0, HOUR_MS, HOUR_MS, HOUR_MS, 0, 0, 0]);
    assert_eq!(measure_error(&clock, 500, HOUR_MS).0, TimeSource::None);
    // The next round's first reply is that of another wrong clock.
    sample_voters(&mut clock, 1000, &[0]);
    send_reply(&mut clock, 4, 1000, create_now(1000, HOUR_MS), 0);
    assert_eq!(measure_error(&clock, 1000, 0), (TimeSource::Majority, 0));
    sample_voters(&mut clock, 2000, &[HOUR_MS, 0, 0, 0, 0]);
    assert_eq!(measure_error(&clock, 2000, HOUR_MS), (TimeSource::Majority, 0));
}

#[test]
fn step_needs_a_majority_of_regions_that_were_sampled_after_it() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut clock = create_confirmed_clock(3);
        sample_regions(&mut clock, 100_000, &[offset_ms]);
        for elapsed_ms in [101_000, 102_000, 500_000] {
            sample_voters(&mut clock, elapsed_ms, &[offset_ms; 3]);
            assert_eq!(measure_error(&clock, elapsed_ms, offset_ms).1, offset_ms.min(0));
            assert_eq!(
                measure_bounds(&clock, elapsed_ms),
                Some([offset_ms.min(0), offset_ms.max(0)])
            );
        }
        sample_regions(&mut clock, 501_000, &[offset_ms]);
        assert_eq!(measure_error(&clock, 501_200, offset_ms), (TimeSource::Majority, offset_ms));
        assert_eq!(measure_bounds(&clock, 501_200), None);
    }
}

#[test]
fn one_other_region_confirms_the_time_before_a_forward_step() {
    let mut clock = create_confirmed_clock(3);
    sample_voters(&mut clock, 100_000, &[HOUR_MS; 3]);
    sample_regions(&mut clock, 100_000, &[0]);
    assert_eq!(measure_error(&clock, 100_200, HOUR_MS), (TimeSource::OtherRegions, 0));
    assert_eq!(measure_bounds(&clock, 100_200), None);
}

#[test]
fn only_region_accepts_a_step_that_lasts() {
    let mut clock = RegionClock::new(1, 0, vec![0], create_now(0, 0));
    sample_voters(&mut clock, 0, &[0]);
    clock.accept_clocks(create_now(0, 0));
    for (elapsed_ms, expected_ms) in [(1000, 0), (60_000, 0), (61_000, HOUR_MS)] {
        sample_voters(&mut clock, elapsed_ms, &[HOUR_MS]);
        assert_eq!(measure_error(&clock, elapsed_ms, HOUR_MS).1, expected_ms);
    }
}

#[test]
fn other_voters_replace_a_missing_reference_and_that_of_a_suspended_machine() {
    let other = create_confirmed_clock(3);
    for mut clock in [create_clock(3), create_confirmed_clock(3)] {
        // The monotonic clock has missed an hour.
        let (now, other_now) =
            (create_now(100_000, HOUR_MS), create_now(100_000 + HOUR_MS as u64, 0));
        sample_voters(&mut clock, 100_000, &[HOUR_MS]);
        for replica in 1..3 {
            let reply =
                other.add_reference(other.create_replica_reply(100_000, other_now), other_now);
            clock.handle_replica_reply(replica, reply, now);
        }
        let status = clock.estimate_time(now);
        assert_eq!((status.unix_ms, status.bounds), (now.unix_ms, None));
    }
}

#[test]
fn estimate_without_a_majority_ignores_a_step_of_the_own_clock() {
    let mut clock = create_confirmed_clock(3);
    for (elapsed_ms, offset_ms) in
        [(10_000, 0), (11_000, HOUR_MS), (13_000, 0), (200_000, -HOUR_MS)]
    {
        sample_voters(&mut clock, elapsed_ms, &[offset_ms]);
        let actual = measure_error(&clock, elapsed_ms, offset_ms);
        assert_eq!(actual, (TimeSource::None, 0), "at {elapsed_ms} ms");
    }
}

#[test]
fn drift_away_from_the_only_sampled_region_is_a_step() {
    for (sign, expected_bounds) in [(1, None), (-1, Some([-20_000, -100]))] {
        let mut clock = create_confirmed_clock(3);
        for index in 0..=40 {
            sample_regions(&mut clock, 100_000 + 1000 * index, &[0]);
            sample_voters(&mut clock, 100_500 + 1000 * index, &[sign * 500 * index as i64; 3]);
        }
        let (_, error_ms) = measure_error(&clock, 140_500, sign * 20_000);
        assert!(error_ms <= 100, "the time is {error_ms} ms ahead");
        assert_eq!(measure_bounds(&clock, 140_500), expected_bounds);
    }
}

#[test]
fn time_stays_confirmed_while_the_only_sampled_region_or_both_drift() {
    for (own_rate, other_rate) in [(0, 300), (0, -300), (300, 300), (-300, -300)] {
        let mut clock = create_confirmed_clock(3);
        for index in 0..=40 {
            let (elapsed_ms, offset_ms) = (100_500 + 1000 * index as u64, own_rate * index);
            sample_regions(&mut clock, elapsed_ms - 500, &[other_rate * index]);
            sample_voters(&mut clock, elapsed_ms, &[offset_ms; 3]);
            assert_eq!(measure_error(&clock, elapsed_ms, offset_ms).1, offset_ms);
            assert_eq!(measure_bounds(&clock, elapsed_ms), None);
        }
    }
}

#[test]
fn contradiction_outlasts_an_outage_and_the_restart_of_a_replica() {
    for (offset_ms, expected) in [(HOUR_MS, [-100, HOUR_MS]), (-HOUR_MS, [-HOUR_MS, 100])] {
        let (mut clock, mut restarted) = (create_clock(3), create_clock(3));
        sample_voters(&mut clock, 0, &[offset_ms; 3]);
        sample_regions(&mut clock, 0, &[0]);
        let elapsed_ms = 2 * MAX_REGION_AGE_MS;
        let now = create_now(elapsed_ms, offset_ms);
        sample_voters(&mut clock, elapsed_ms, &[offset_ms; 3]);
        sample_voters(&mut restarted, elapsed_ms, &[offset_ms]);
        let reply = ClockMessage::Reply(clock.create_replica_reply(elapsed_ms, now));
        restarted.handle_replica_reply(1, reply, now);
        for mut clock in [clock, restarted] {
            clock.accept_clocks(now);
            assert_eq!(measure_bounds(&clock, elapsed_ms), Some(expected));
            sample_voters(&mut clock, elapsed_ms + 1000, &[0; 3]);
            clock.accept_clocks(create_now(elapsed_ms + 1000, 0));
            assert_eq!(measure_bounds(&clock, elapsed_ms + 1000), None);
        }
    }
}

#[test]
fn later_time_of_most_regions_outlasts_an_outage() {
    let mut clock = create_confirmed_clock(3);
    sample_voters(&mut clock, 1000, &[0; 3]);
    sample_regions(&mut clock, 1000, &[HOUR_MS, HOUR_MS]);
    let elapsed_ms = 2 * MAX_REGION_AGE_MS;
    sample_voters(&mut clock, elapsed_ms, &[0; 3]);
    assert_eq!(measure_bounds(&clock, elapsed_ms), Some([0, HOUR_MS + 100]));
    sample_regions(&mut clock, elapsed_ms + 1000, &[0]);
    assert_eq!(measure_bounds(&clock, elapsed_ms + 1200), None);
}

#[test]
fn one_region_contradicts_clocks_that_were_accepted_without_a_witness() {
    for (offset_ms, expected) in [(HOUR_MS, [-100, HOUR_MS]), (-HOUR_MS, [-HOUR_MS, 100])] {
        let [mut clock, mut isolated] = [(); 2].map(|()| {
            let mut clock = create_clock(3);
            sample_voters(&mut clock, 0, &[offset_ms; 3]);
            clock.accept_clocks(create_now(0, offset_ms));
            assert_eq!(measure_bounds(&clock, 0), None);
            clock
        });
        sample_regions(&mut clock, 1000, &[0]);
        assert_eq!(measure_bounds(&clock, 1200), Some(expected));
        // In a later outage, a voter that has missed the contradiction relays its reference.
        let (elapsed_ms, now) = (120_000, create_now(120_000, offset_ms));
        sample_voters(&mut clock, elapsed_ms, &[offset_ms; 3]);
        sample_voters(&mut isolated, elapsed_ms, &[offset_ms; 3]);
        let reply = isolated.add_reference(isolated.create_replica_reply(elapsed_ms, now), now);
        clock.handle_replica_reply(1, reply, now);
        clock.accept_clocks(now);
        assert_eq!(measure_bounds(&clock, elapsed_ms), Some(expected));
    }
}

#[test]
fn one_wrong_region_does_not_end_a_peer_confirmed_reference_that_was_relayed() {
    let (other, mut restarted) = (create_confirmed_clock(3), create_clock(3));
    let now = create_now(120_000, 0);
    sample_voters(&mut restarted, 120_000, &[0; 3]);
    let reply = other.add_reference(other.create_replica_reply(120_000, now), now);
    restarted.handle_replica_reply(1, reply, now);
    sample_regions(&mut restarted, 120_000, &[-HOUR_MS]);
    assert_eq!(measure_bounds(&restarted, 120_200), None);
}

#[test]
fn one_wrong_region_does_not_end_a_peer_confirmed_reference_that_was_recorded() {
    let record = create_confirmed_clock(3).create_record((0, 200), 1, create_now(200, 0)).unwrap();
    let mut restarted = create_clock(3);
    restarted.restore_record(record, 200, create_now(200, 0));
    sample_voters(&mut restarted, 120_000, &[0; 3]);
    sample_regions(&mut restarted, 120_000, &[-HOUR_MS]);
    restarted.compare_with_disk(START_UNIX_MS, create_now(120_200, 0));
    assert_eq!(measure_bounds(&restarted, 120_200), None);
}

/// Returns the bounds of a region with correct clocks that reboots twice for 60 s, and each time
/// samples only a region whose clocks have `offset_ms`.
fn measure_bounds_beside_wrong_region(offset_ms: i64) -> Option<[i64; 2]> {
    let (mut clock, mut elapsed_ms) = (create_confirmed_clock(3), 200);
    for is_sampled_first in [false, true] {
        let record = clock.create_record((0, elapsed_ms), 1, create_now(elapsed_ms, 0)).unwrap();
        elapsed_ms += 60_000;
        clock = create_clock(3);
        clock.restore_record(record, 0, create_now(elapsed_ms, 0));
        sample_voters(&mut clock, elapsed_ms, &[0; 3]);
        if is_sampled_first {
            sample_regions(&mut clock, elapsed_ms, &[offset_ms]);
        }
        clock.compare_with_disk(START_UNIX_MS, create_now(elapsed_ms + 200, 0));
        clock.accept_clocks(create_now(elapsed_ms + 200, 0));
        sample_regions(&mut clock, elapsed_ms + 1000, &[offset_ms]);
        elapsed_ms += 2 * HOUR_MS as u64;
        sample_voters(&mut clock, elapsed_ms, &[0; 3]);
    }
    measure_bounds(&clock, elapsed_ms)
}

#[test]
fn region_behind_a_peer_confirmed_time_contradicts_no_clocks_after_a_reboot() {
    assert_eq!(measure_bounds_beside_wrong_region(-HOUR_MS), None);
    assert_eq!(measure_bounds_beside_wrong_region(HOUR_MS), Some([0, HOUR_MS + 100]));
}

/// A known issue. The region sees the same as after a shorter downtime with its own clocks ahead.
#[test]
#[should_panic(expected = "transfers are booked early")]
fn region_behind_by_less_than_the_downtime_moves_no_booking_time() {
    let bounds = measure_bounds_beside_wrong_region(-20_000);
    assert!(bounds.is_none_or(|it| it[0] >= -1000), "transfers are booked early: {bounds:?}");
}

#[test]
fn stopped_regions_do_not_count_toward_a_confirmation() {
    let mut clock = RegionClock::new(4, 0, vec![0], create_now(0, 0));
    clock.peer_count = 1;
    sample_voters(&mut clock, 0, &[0]);
    sample_regions(&mut clock, 0, &[0]);
    assert_eq!(measure_bounds(&clock, 200), None);
}

#[test]
fn contradiction_expires_once_no_peer_can_answer() {
    let mut clock = create_clock(1);
    sample_voters(&mut clock, 0, &[0]);
    sample_regions(&mut clock, 0, &[HOUR_MS]);
    clock.peer_count = 0;
    for (elapsed_ms, is_accepted) in [(59_000, false), (61_000, true), (200_000, true)] {
        sample_voters(&mut clock, elapsed_ms, &[0]);
        clock.accept_clocks(create_now(elapsed_ms, 0));
        assert_eq!(measure_bounds(&clock, elapsed_ms).is_none(), is_accepted);
    }
}

/// Outside the fault model. The only sampled region has the true time, and this region's wall and
/// monotonic clocks both gain 300 ms a second.
#[test]
#[should_panic(expected = "the wrong time is confirmed")]
fn drift_that_the_monotonic_clocks_share_is_not_confirmed() {
    let mut clock = create_confirmed_clock(3);
    for index in 0..=40 {
        sample_regions(&mut clock, 100_000 + 1000 * index, &[-300 * index as i64]);
        sample_voters(&mut clock, 100_500 + 1000 * index, &[0; 3]);
    }
    assert!(measure_bounds(&clock, 140_500).is_some(), "the wrong time is confirmed");
}

/// Delivers the reply of `other`, at `other_now`, to the last request of `clock`.
fn relay_reference(clock: &mut RegionClock, from: u8, other: &RegionClock, other_now: Now) {
    let now = clock.last_round_start;
    let reply = other.create_replica_reply(now.monotonic_ms(), other_now);
    clock.handle_replica_reply(from, other.add_reference(reply, other_now), now);
}

const SUSPENSION_MS: i64 = 20_000;

#[test]
fn samples_from_before_a_suspension_confirm_no_time() {
    // The monotonic clocks miss the suspension, so the true time is that of the offset.
    let mut clock = create_confirmed_clock(3);
    let check_deadlines = |clock: &RegionClock, now: Now| {
        let status = clock.estimate_time(now);
        assert!(status.bounds.is_some(), "{status:?}");
        let latest_ms = status.bounds.unwrap().latest_ms;
        assert!(latest_ms >= now.unix_ms, "{status:?}");
    };
    check_deadlines(&clock, create_now(500, SUSPENSION_MS));
    sample_voters(&mut clock, 500, &[SUSPENSION_MS; 3]);
    check_deadlines(&clock, create_now(500, SUSPENSION_MS));
    // This reply was sent before the suspension.
    sample_regions(&mut clock, 400, &[0, 0]);
    check_deadlines(&clock, create_now(600, SUSPENSION_MS));
    sample_regions(&mut clock, 1000, &[SUSPENSION_MS]);
    assert_eq!(measure_error(&clock, 1200, SUSPENSION_MS), (TimeSource::Majority, SUSPENSION_MS));
    assert_eq!(measure_bounds(&clock, 1200), None);
}

#[test]
fn suspended_voter_sets_no_time_back_beside_one_other() {
    let [mut healthy, mut suspended] = [(); 2].map(|()| create_confirmed_clock(3));
    suspended.replica = 1;
    let (now, suspended_now) = (create_now(20_500, 0), create_now(500, SUSPENSION_MS));
    sample_voters(&mut healthy, 20_500, &[0]);
    // It answers before it starts a round.
    relay_reference(&mut healthy, 1, &suspended, suspended_now);
    sample_voters(&mut suspended, 500, &[SUSPENSION_MS]);
    relay_reference(&mut suspended, 0, &healthy, now);
    for status in [healthy.estimate_time(now), suspended.estimate_time(suspended_now)] {
        assert_eq!((status.unix_ms, status.bounds), (now.unix_ms, None));
    }
}

/// Outside the fault model. The region sees the same as after a forward step of its wall clocks.
#[test]
#[should_panic(expected = "transfers are booked early")]
fn hypervisor_pause_of_a_cut_off_region_moves_no_booking_time() {
    let mut clock = create_confirmed_clock(3);
    sample_voters(&mut clock, 500, &[SUSPENSION_MS; 3]);
    let (_, offset_ms) = measure_error(&clock, 500, SUSPENSION_MS);
    assert!(offset_ms == SUSPENSION_MS, "transfers are booked early: {offset_ms}");
}

#[test]
fn successive_wrong_regions_are_no_majority() {
    let (mut clock, mut other) = (create_confirmed_clock(3), create_clock(1));
    // The other region is corrected after this round, and before this region's step.
    sample_voters(&mut other, 10_000, &[HOUR_MS]);
    sample_voters(&mut clock, 10_400, &[HOUR_MS; 3]);
    let reply = other.create_region_reply(RegionId(1), 10_500, create_now(10_600, 0)).unwrap();
    clock.handle_region_reply(RegionId(1), reply, create_now(10_700, HOUR_MS));
    assert_eq!(measure_error(&clock, 10_700, HOUR_MS).1, 0);
}

/// Returns a clock that has rebooted 60 s after a peer-confirmed time, and ignores a region that is behind.
fn create_clock_beside_refuted_region() -> RegionClock {
    let record = create_confirmed_clock(3).create_record((0, 200), 1, create_now(200, 0)).unwrap();
    let mut clock = create_clock(3);
    clock.restore_record(record, 0, create_now(60_000, 0));
    sample_voters(&mut clock, 60_000, &[0; 3]);
    sample_regions(&mut clock, 60_000, &[-HOUR_MS]);
    clock.accept_clocks(create_now(60_200, 0));
    assert_eq!(measure_bounds(&clock, 60_200), None);
    clock
}

#[test]
fn voter_without_a_record_learns_the_peer_confirmed_time() {
    let (other, mut wiped) = (create_clock_beside_refuted_region(), create_clock(3));
    sample_voters(&mut wiped, 61_000, &[0]);
    relay_reference(&mut wiped, 1, &other, create_now(61_000, 0));
    assert_eq!(measure_bounds(&wiped, 61_000), None);
}

#[test]
fn newer_record_without_a_witness_keeps_the_peer_confirmed_time() {
    let (mut clock, mut other) = (create_clock_beside_refuted_region(), create_clock(3));
    let now = create_now(61_000, 0);
    sample_voters(&mut other, 61_000, &[0; 3]);
    other.accept_clocks(now);
    clock.merge_record(other.create_record((0, 0), 2, now).unwrap(), now);
    sample_voters(&mut clock, 61_000, &[0; 3]);
    assert_eq!(measure_bounds(&clock, 61_000), None);
}

#[test]
fn contradicted_clocks_report_the_time_of_their_blocks() {
    let mut clock = create_clock(3);
    sample_voters(&mut clock, 0, &[HOUR_MS; 3]);
    sample_regions(&mut clock, 0, &[0]);
    assert_eq!(measure_error(&clock, 200, HOUR_MS).1, -100);
}

#[test]
fn slow_sample_that_fits_the_previous_time_confirms_no_step() {
    for offset_ms in [6000, -6000] {
        let mut clock = create_confirmed_clock(3);
        for elapsed_ms in (100_000..=114_000).step_by(1000) {
            sample_voters(&mut clock, elapsed_ms, &[offset_ms; 3]);
        }
        // The round trip is 12 s.
        let mut other = create_clock(1);
        sample_voters(&mut other, 108_000, &[0]);
        for region in [1, 2].map(RegionId) {
            let reply = other.create_region_reply(region, 102_000, create_now(108_000, 0));
            clock.handle_region_reply(region, reply.unwrap(), create_now(114_000, offset_ms));
        }
        let (_, error_ms) = measure_error(&clock, 114_000, offset_ms);
        let [earliest_ms, latest_ms] = measure_bounds(&clock, 114_000).unwrap_or([error_ms; 2]);
        assert!(earliest_ms <= 0 && latest_ms >= 0, "the time is {error_ms} ms ahead");
    }
}

#[test]
fn voter_whose_clocks_both_stopped_sets_no_time_back() {
    let [mut healthy, other, mut frozen] = [(); 3].map(|()| create_confirmed_clock(3));
    frozen.replica = 2;
    for elapsed_ms in [0, 1000] {
        // The frozen voter's clocks have missed 30 s.
        let (now, frozen_now) =
            (create_now(30_500 + elapsed_ms, 0), create_now(500 + elapsed_ms, 0));
        sample_voters(&mut healthy, now.monotonic_ms(), &[0]);
        relay_reference(&mut healthy, 1, &other, now);
        relay_reference(&mut healthy, 2, &frozen, frozen_now);
        let status = healthy.estimate_time(now);
        assert_eq!((status.unix_ms, status.bounds), (now.unix_ms, None));
        sample_voters(&mut frozen, frozen_now.monotonic_ms(), &[0]);
        (0..2).for_each(|from| relay_reference(&mut frozen, from, &other, now));
    }
    let status = frozen.estimate_time(create_now(1500, 0));
    assert_eq!((status.unix_ms, status.bounds), (create_now(31_500, 0).unix_ms, None));
}

#[test]
fn voter_whose_clocks_both_stopped_sets_no_time_back_while_another_is_down() {
    let [mut healthy, frozen] = [(); 2].map(|()| create_confirmed_clock(3));
    sample_voters(&mut healthy, 30_500, &[0]);
    relay_reference(&mut healthy, 1, &frozen, create_now(500, 0));
    // Its wall clock is corrected.
    sample_voters(&mut healthy, 33_000, &[0]);
    relay_reference(&mut healthy, 1, &frozen, create_now(3000, 30_000));
    assert_eq!(measure_error(&healthy, 33_000, 0), (TimeSource::Majority, 0));
    assert_eq!(measure_bounds(&healthy, 33_000), None);
}

/// Runs one round of each of `clocks`, whose wall clocks have `offsets_ms`, over an instant network.
fn exchange_samples(clocks: &mut [RegionClock], elapsed_ms: u64, offsets_ms: &[i64]) {
    let get_now = |index: usize| create_now(elapsed_ms, offsets_ms[index]);
    for index in 0..clocks.len() {
        let voters = clocks[index].voters.clone();
        clocks[index].start_round(voters, 2, get_now(index));
        for other in (0..clocks.len()).filter(|&it| it != index) {
            let reply = clocks[other].create_replica_reply(elapsed_ms, get_now(other));
            let reply = clocks[other].add_reference(reply, get_now(other));
            clocks[index].handle_replica_reply(other as u8, reply, get_now(index));
        }
    }
}

#[test]
fn connected_region_does_not_return_to_accepted_clocks_that_are_ahead() {
    const LEAD_MS: i64 = 10_000;
    for (voter_count, running_count, leader_offset_ms, is_peer_confirmed) in [
        (3, 3, LEAD_MS, false),
        (3, 3, 0, false),
        (3, 2, LEAD_MS, false),
        (3, 3, LEAD_MS, true),
        (7, 7, LEAD_MS, false),
        (7, 7, 0, true),
    ] {
        let mut offsets_ms = vec![LEAD_MS; running_count.into()];
        offsets_ms[0] = leader_offset_ms;
        let create_voter = |it: u8| {
            let now = create_now(0, offsets_ms[usize::from(it)]);
            RegionClock::new(3, it, (0..voter_count).collect(), now)
        };
        let mut clocks: Vec<_> = (0..running_count).map(create_voter).collect();
        exchange_samples(&mut clocks, 0, &offsets_ms);
        clocks[0].accept_clocks(create_now(0, leader_offset_ms));
        clocks[0].is_peer_confirmed = is_peer_confirmed;
        exchange_samples(&mut clocks, 1000, &offsets_ms);
        for second in 2..80 {
            sample_regions(&mut clocks[0], 1000 * second - 500, &[0, 0]);
            exchange_samples(&mut clocks, 1000 * second, &offsets_ms);
            // The followers get the samples from the leader.
            let checked_count = if second < 6 { 1 } else { clocks.len() };
            for (index, clock) in
                clocks.iter().enumerate().take(checked_count).filter(|_| second > 2)
            {
                let (_, error_ms) = measure_error(clock, 1000 * second, offsets_ms[index]);
                assert_eq!(
                    (error_ms.abs() <= 200, measure_bounds(clock, 1000 * second)),
                    (true, None),
                    "voter {index} of {offsets_ms:?} is {error_ms} ms ahead after {second} s"
                );
            }
        }
    }
}

#[test]
fn samples_of_a_voter_whose_clocks_stop_twice_are_never_trusted() {
    let [mut healthy, mut frozen] = [(); 2].map(|()| create_confirmed_clock(3));
    for second in 0..10 {
        sample_voters(&mut healthy, 30_500 + 1000 * second, &[0]);
        relay_reference(&mut healthy, 1, &frozen, create_now(500 + 1000 * second, 0));
        assert_eq!(
            healthy
                .read_regions(healthy.last_round_start)
                .iter()
                .filter(|it| it.latest_ms < healthy.last_round_start.unix_ms)
                .count(),
            0
        );
    }
    // It takes correct samples, and then misses another 10 s.
    sample_regions(&mut frozen, 10_000, &[30_000, 30_000]);
    sample_voters(&mut healthy, 50_500, &[0]);
    relay_reference(&mut healthy, 1, &frozen, create_now(10_500, 0));
    let now = healthy.last_round_start;
    assert!(healthy.read_regions(now).iter().all(|it| it.latest_ms >= now.unix_ms));
}

/// Returns the latest time that a voter of three considers possible, relative to the true time,
/// `elapsed_ms` after both its clocks have stood still for 30 s. One other voter is down.
fn measure_latest_time_after_freeze(elapsed_ms: u64) -> i64 {
    let [mut frozen, other] = [(); 2].map(|()| create_confirmed_clock(3));
    sample_voters(&mut frozen, elapsed_ms, &[0]);
    relay_reference(&mut frozen, 1, &other, create_now(30_000 + elapsed_ms, 0));
    measure_bounds(&frozen, elapsed_ms).map_or(0, |it| it[1]) - 30_000
}

#[test]
fn paused_time_is_bounded_by_the_latest_reference() {
    assert!(measure_latest_time_after_freeze(MAX_VOTER_AGE_MS + 1) >= 0);
}

#[test]
fn voter_whose_clocks_both_stopped_settles_no_expired_deadline() {
    assert!(measure_latest_time_after_freeze(1000) >= 0, "expired deadlines settle");
}

#[test]
fn late_reply_to_an_old_request_revives_no_round_from_before_a_pause() {
    let [mut frozen, other] = [(); 2].map(|()| create_confirmed_clock(3));
    sample_voters(&mut frozen, 1000, &[0]);
    relay_reference(&mut frozen, 1, &other, create_now(1000, 0));
    // Voter 2 answers that request only after the pause, and then the next one.
    relay_reference(&mut frozen, 2, &other, create_now(31_000, 0));
    sample_voters(&mut frozen, 1010, &[0]);
    relay_reference(&mut frozen, 2, &other, create_now(31_010, 0));
    let latest_ms = measure_bounds(&frozen, 1010).map_or(0, |it| it[1]);
    assert!(latest_ms >= 30_000, "expired deadlines settle");
}

#[test]
fn slow_voter_beside_a_wrong_one_does_not_pause_the_time() {
    let [mut clock, other] = [(); 2].map(|()| create_confirmed_clock(3));
    sample_voters(&mut clock, 1000, &[0]);
    relay_reference(&mut clock, 1, &other, create_now(1000, 0));
    sample_voters(&mut clock, 2000, &[0]);
    relay_reference(&mut clock, 2, &other, create_now(2000, HOUR_MS));
    assert_eq!(measure_error(&clock, 2000, 0), (TimeSource::Majority, 0));
}

#[test]
fn one_right_reference_outweighs_those_of_a_paused_minority() {
    let [mut healthy, frozen] = [(); 2].map(|()| create_confirmed_clock(7));
    sample_voters(&mut healthy, 100_000, &[0]);
    // Three voters are down. The wall clocks of the other three were set after their pause.
    (1..4).for_each(|it| relay_reference(&mut healthy, it, &frozen, create_now(70_000, 30_000)));
    assert_eq!(measure_error(&healthy, 100_000, 0), (TimeSource::Majority, 0));
    assert_eq!(measure_bounds(&healthy, 100_000), None);
}

#[test]
fn voter_that_missed_a_correction_confirms_no_clocks_that_are_ahead() {
    let ([mut clock, other], mut outdated) =
        ([(); 2].map(|()| create_confirmed_clock(3)), create_clock(3));
    sample_voters(&mut outdated, 0, &[HOUR_MS; 3]);
    outdated.accept_clocks(create_now(0, HOUR_MS));
    let now = create_now(200_000, HOUR_MS);
    sample_voters(&mut clock, 200_000, &[HOUR_MS]);
    relay_reference(&mut clock, 1, &outdated, now);
    relay_reference(&mut clock, 2, &other, now);
    assert_eq!(measure_error(&clock, 200_000, HOUR_MS).1, 0);
}

#[test]
fn clock_of_a_voter_without_a_reference_counts_only_while_most_voters_have_none() {
    for (has_second_reference, expected_ms) in [(false, HOUR_MS), (true, 0)] {
        let mut clock = create_confirmed_clock(3);
        sample_voters(&mut clock, 1000, &[0, HOUR_MS]);
        let now = create_now(1000, -HOUR_MS);
        let reply = create_clock(3).create_replica_reply(1000, now);
        let message = match has_second_reference {
            true => create_confirmed_clock(3).add_reference(reply, now),
            false => ClockMessage::Reply(reply),
        };
        clock.handle_replica_reply(2, message, create_now(1000, 0));
        let [_, latest_ms] = measure_bounds(&clock, 1000).unwrap();
        assert!(latest_ms.abs_diff(expected_ms) <= 2 * CLOCK_TOLERANCE_MS, "{latest_ms}");
    }
}
