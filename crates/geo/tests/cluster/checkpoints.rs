//! The global chain advances whenever a majority of regions can communicate. The harness checks
//! that all regions derive the same checkpoints, and that each is a consistent cut.

use zledger_types::{Command, Control, Cut, RegionId};

use crate::harness::Cluster;

#[test]
fn first_checkpoint_needs_no_election_timeout() {
    for region_count in [1, 2, 3, 8] {
        let mut cluster = Cluster::new(region_count, 200, 1);
        let elapsed_ms = cluster.run_until(1500, |cluster| cluster.get_checkpoint_number(0) > 0);
        let covering_ms = elapsed_ms + cluster.wait_for_covering_checkpoint(3000);
        println!("{region_count} regions: first at {elapsed_ms} ms, covering at {covering_ms} ms");
    }
}

#[test]
fn corrupted_checkpoint_fails_a_new_gateway_as_invalid_data() {
    let mut cluster = Cluster::start();
    cluster.run_until(3000, |cluster| cluster.get_checkpoint_number(0) > 0);
    let error = cluster.regions[0].start_gateway_without_history().err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
}

#[test]
fn checkpoints_come_once_a_second() {
    let mut cluster = Cluster::start();
    let initial_number = cluster.get_checkpoint_number(0);
    cluster.run_with_load(10_000);
    assert!((9..=11).contains(&(cluster.get_checkpoint_number(0) - initial_number)));
}

#[test]
fn all_regions_checkpoint_with_any_one_link_cut() {
    for pair in [(0, 1), (0, 2), (1, 2)] {
        let mut cluster = Cluster::start();
        cluster.run_with_load(1000);
        cluster.network.cut_links(|low, high| (low, high) == pair);
        cluster.run_with_load(8000);
        cluster.wait_for_covering_checkpoint(3000);
        let link = &cluster.regions[pair.0].view.peers[pair.1];
        assert!(link.sent_count > link.resolved_count, "holds are never relayed");
        cluster.network.heal_links();
        cluster.drain_and_check(4000);
    }
}

#[test]
fn two_regions_checkpoint_without_the_third() {
    for absent in 0..3 {
        let present = (absent + 1) % 3;
        let mut cluster = Cluster::start();
        cluster.network.isolate_region(absent);
        cluster.run_with_load(500);
        let number = cluster.get_checkpoint_number(absent);
        let failover_ms =
            cluster.run_until(6000, |cluster| cluster.get_checkpoint_number(present) > number + 1);
        println!("without region {absent}: the next checkpoints after {} ms", failover_ms + 500);
        cluster.run_with_load(10_000);
        assert!(cluster.get_checkpoint_number(present) >= number + 10);
        assert_eq!(cluster.get_checkpoint_number(absent), number);
        let checkpoint = cluster.regions[present].view.global.latest_checkpoint.clone().unwrap();
        assert!(checkpoint.cut.get_height(RegionId(absent as u8)) > 0);
        cluster.network.heal_links();
        cluster.drain_and_check(4000);
        cluster.wait_for_covering_checkpoint(3000);
    }
}

#[test]
fn checkpoints_survive_relays_over_links_of_700_ms() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(3, 700, seed);
        cluster.network.cut_links(|low, high| (low, high) == (0, 2));
        cluster.wait_for_covering_checkpoint(15_000);
        cluster.change_leader(0);
        cluster.wait_for_covering_checkpoint(15_000);
        let term = cluster.regions[1].view.global.term;
        cluster.run_for(30_000);
        cluster.wait_for_covering_checkpoint(6000);
        assert_eq!(cluster.regions[1].view.global.term, term, "leadership is stable");
    }
}

#[test]
fn eight_regions_in_a_line_checkpoint_and_then_drain() {
    let mut cluster = Cluster::new(8, 100, 1);
    cluster.step_ms = 25;
    cluster.network.cut_links(|low, high| high != low + 1);
    cluster.run_with_load(5000);
    cluster.wait_for_covering_checkpoint(10_000);
    cluster.network.heal_links();
    cluster.drain_and_check(4000);
    cluster.wait_for_covering_checkpoint(5000);
}

/// Returns the simulated time from the heal until region 2 has the checkpoints that it missed.
fn measure_catch_up(missed_count: u64) -> u64 {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(2);
    cluster.step_ms = 100;
    [(0, 2), (1, 2), (2, 0)].into_iter().for_each(|(from, to)| cluster.submit_transfer(from, to));
    let number = cluster.get_checkpoint_number(2) + missed_count;
    cluster.run_until(missed_count * 2000, |cluster| cluster.get_checkpoint_number(0) >= number);
    cluster.step_ms = 10;
    cluster.network.heal_links();
    let drain_ms = cluster.drain_and_check(1500);
    println!("drained in {drain_ms} ms");
    assert!(cluster.get_checkpoint_number(2) < number, "the drain does not wait for checkpoints");
    let elapsed_ms =
        drain_ms + cluster.run_until(60_000, |cluster| cluster.get_checkpoint_number(2) >= number);
    assert!(cluster.network.largest_message_bytes < 70_000);
    cluster.wait_for_covering_checkpoint(3000);
    elapsed_ms
}

#[test]
fn region_catches_up_from_checkpoints_in_bounded_messages() {
    assert!(measure_catch_up(2000) < 5000);
}

#[test]
#[ignore = "simulates four hours"]
fn region_catches_up_after_four_hours() {
    let elapsed_ms = measure_catch_up(14_400);
    println!("caught up in {elapsed_ms} ms");
    assert!(elapsed_ms < 30_000);
}

#[test]
fn wrong_time_of_one_region_does_not_reach_the_checkpoints() {
    for (region, offset_ms) in
        (0..3).flat_map(|region| [(region, 86_400_000), (region, -86_400_000)])
    {
        let mut cluster = Cluster::start();
        cluster.clock_offsets_ms[region] = offset_ms;
        cluster.run_with_load(6000);
        let checkpoint = cluster.regions[0].view.global.latest_checkpoint.as_ref().unwrap();
        let lead_ms = checkpoint.time_ms as i64 - cluster.get_now().unix_ms as i64;
        assert!((-3000..=1000).contains(&lead_ms), "region {region}: {lead_ms} ms ahead");
    }
}

/// A write of the global log waits for a regional commit, which takes up to two syncs.
#[test]
fn regions_with_slow_disks_elect_a_global_leader_and_keep_it() {
    for (seed, sync_ms) in (0..4).flat_map(|seed| [(seed, 2000), (seed, 4000)]) {
        let mut cluster = Cluster::new(3, 200, seed);
        cluster.step_ms = 50;
        cluster.wait_for_covering_checkpoint(10_000);
        for (index, region) in (0..).zip(&mut cluster.regions) {
            region.commit_interval_ms = 2 * sync_ms - 150 * index * seed;
        }
        let get_term = |cluster: &Cluster| cluster.regions[0].view.global.term;
        let term = get_term(&cluster);
        cluster.run_for(30 * sync_ms);
        assert_eq!(get_term(&cluster), term, "seed {seed}, sync_ms {sync_ms}");
        for region in 0..3 {
            cluster.change_leader(region);
            cluster.regions[region].stop_deposed_leader();
        }
        let elapsed_ms = cluster.run_until(20 * sync_ms, |cluster| {
            let checkpoint = cluster.regions[0].view.global.latest_checkpoint.as_ref();
            checkpoint.is_some_and(|checkpoint| checkpoint.term > term)
        });
        println!("a checkpoint after {:.1} syncs", elapsed_ms as f64 / sync_ms as f64);
    }
}

/// An approval of a readmission can overtake a proposed record, which then has no effect.
#[test]
fn recorded_head_depends_on_no_uncommitted_record() {
    let mut cluster = Cluster::start();
    // After a heal, long steps bring the heads of both other regions into one block.
    for step_ms in [5, 50, 100, 200] {
        cluster.step_ms = step_ms;
        cluster.network.isolate_region(2);
        cluster.run_with_load(2000);
        cluster.network.heal_links();
        cluster.run_with_load(5000);
    }
    let mut committed = Cut::new(3);
    for block in &cluster.regions[2].log {
        let previous = committed.clone();
        for command in &block.commands {
            let Command::Control(Control::RecordHeads { head, dependencies }) = command else {
                continue;
            };
            let mut cut = previous.clone();
            for certified in dependencies.iter().chain([head]) {
                cut.raise_head(certified);
                committed.raise_head(certified);
            }
            let (region, other) = (head.head.region, RegionId(1 - head.head.region.0));
            let sent_count = cut.get_channel(other, region).map_or(0, |channel| channel.sent_count);
            assert!(head.head.channels[other.index()].decided_count <= sent_count, "{block:?}");
        }
    }
}
