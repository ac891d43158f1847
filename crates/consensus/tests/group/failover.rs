//! Leader changes.

use crate::cluster::{Cluster, Options, STEPS_PER_TICK};

/// Crashes the leader under load. Returns the steps until a new proposal commits.
fn measure_failover(seed: u64, has_hint: bool, detects_silence: bool) -> u64 {
    let mut cluster = Cluster::start(Options { seed, detects_silence, ..Options::new(7) });
    let (leader, followers) = cluster.get_roles();
    // Followers that miss the last entry cannot win if they are a minority.
    cluster.cut_links = followers[..seed as usize % 4].iter().map(|&to| (leader, to)).collect();
    cluster.commit_proposal();
    cluster.crash_members(&[leader]);
    let first_step = cluster.step_count;
    for &follower in followers.iter().filter(|_| has_hint) {
        cluster.get_process(follower).consensus.handle_disconnect(leader);
    }
    cluster.commit_proposal();
    assert_eq!(cluster.checker.violation, None);
    cluster.step_count - first_step
}

#[test]
fn disconnect_hint_elects_a_leader_within_half_an_election_timeout() {
    let [with_hint, without_hint] = [true, false].map(|has_hint| {
        let mut steps: Vec<u64> =
            (0..100).map(|seed| measure_failover(seed, has_hint, false)).collect();
        steps.sort_unstable();
        println!("hint {has_hint}: median {} steps, maximum {}", steps[50], steps[99]);
        steps
    });
    assert!(with_hint[99] < 15 * STEPS_PER_TICK, "{with_hint:?}");
    assert!(without_hint[0] > 25 * STEPS_PER_TICK, "{without_hint:?}");
}

#[test]
fn disconnected_minority_does_not_depose_the_leader() {
    for member_count in [3, 7] {
        let mut cluster = Cluster::start(Options::new(member_count));
        let (leader, followers) = cluster.get_roles();
        let term = cluster.get_status(leader).term;
        for &follower in &followers[..usize::from(member_count / 2)] {
            cluster.cut_links.extend([(leader, follower), (follower, leader)]);
            cluster.get_process(follower).consensus.handle_disconnect(leader);
        }
        cluster.run_ticks(300);
        cluster.partition(&[]);
        cluster.assert_convergence();
        assert_eq!((cluster.find_leader(), cluster.get_status(leader).term), (Some(leader), term));
    }
}

#[test]
fn entry_that_takes_several_election_timeouts_to_arrive_deposes_no_leader() {
    let mut cluster = Cluster::start(Options { detects_silence: true, ..Options::new(7) });
    let (leader, followers) = cluster.get_roles();
    cluster.commit_proposal();
    let term = cluster.get_status(leader).term;
    let index = cluster.propose(leader, 8).unwrap();
    cluster.partition(&[leader]);
    for _ in 0..200 {
        for &follower in &followers {
            cluster.get_process(follower).consensus.handle_progress(leader);
            cluster.get_process(leader).consensus.handle_progress(follower);
        }
        cluster.run_ticks(1);
        for status in cluster.list_members().into_iter().map(|it| cluster.get_status(it)) {
            assert_eq!((status.leader, status.term), (Some(leader), term));
            assert!(!status.is_isolated && status.commit_index < index, "{status:?}");
        }
    }
    cluster.run_ticks(100);
    assert!(cluster.get_status(followers[0]).term > term, "the end of the progress is a silence");
}

#[test]
fn isolated_leader_steps_down() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, _) = cluster.get_roles();
    cluster.partition(&[leader]);
    cluster.run_ticks(61);
    assert_eq!(cluster.propose(leader, 8), None);
}

#[test]
fn transfer_keeps_the_pending_proposals() {
    let mut cluster = Cluster::start(Options::new(7));
    let (leader, _) = cluster.get_roles();
    let term = cluster.get_status(leader).term;
    let index = cluster.propose(leader, 8).unwrap();
    cluster.get_process(leader).consensus.transfer_leadership();
    cluster.run_ticks(3);
    assert!(cluster.find_leader().is_some_and(|successor| successor != leader));
    assert_eq!(cluster.checker.committed[index as usize - 1].term, term);
}

/// Runs under load for `tick_count` ticks.
fn run_load(cluster: &mut Cluster, leader: u8, tick_count: u64) {
    for _ in 0..tick_count {
        cluster.propose(leader, 8);
        cluster.run_ticks(1);
    }
}

/// Drops the messages of `leader` for `tick_count` ticks, as if its process were not scheduled.
fn delay_leader(cluster: &mut Cluster, leader: u8, tick_count: u64) {
    cluster.partition(&[leader]);
    cluster.run_ticks(tick_count);
    cluster.partition(&[]);
    run_load(cluster, leader, 20);
}

#[test]
fn candidate_with_a_short_log_does_not_delay_the_failover() {
    let mut steps: Vec<u64> = (0..200).map(|seed| measure_failover(seed, true, true)).collect();
    steps.sort_unstable();
    println!("median {} steps, maximum {}", steps[100], steps[199]);
    assert!(steps[199] < 4 * STEPS_PER_TICK, "{steps:?}");
}

#[test]
fn silent_leader_is_replaced_before_the_election_timeout() {
    let mut steps: Vec<u64> = (0..200).map(|seed| measure_failover(seed, false, true)).collect();
    steps.sort_unstable();
    println!("median {} steps, maximum {}", steps[100], steps[199]);
    assert!(steps[199] < 26 * STEPS_PER_TICK, "{steps:?}");
}

#[test]
fn late_heartbeats_lengthen_the_silence_timeout_for_a_while() {
    let mut cluster = Cluster::start(Options { detects_silence: true, ..Options::new(7) });
    let (leader, _) = cluster.get_roles();
    let term = cluster.get_status(leader).term;
    for tick_count in [10, 22, 24, 22] {
        delay_leader(&mut cluster, leader, tick_count);
        assert_eq!(cluster.get_status(leader).term, term, "a delay of {tick_count} ticks");
    }
    cluster.run_ticks(101 * 30);
    delay_leader(&mut cluster, leader, 22);
    assert!(cluster.get_status(leader).term > term);
}

#[test]
fn slow_network_causes_no_election_and_does_not_prevent_one() {
    for seed in 0..20 {
        let mut cluster =
            Cluster::start(Options { seed, detects_silence: true, ..Options::new(7) });
        // With a tick of 10 ms, a commit takes over 20 ms.
        cluster.faults.latency_steps = STEPS_PER_TICK;
        cluster.faults.slow_sync = 0.5;
        let (leader, followers) = cluster.get_roles();
        let term = cluster.get_status(leader).term;
        run_load(&mut cluster, leader, 200);
        cluster.run_ticks(200);
        let statuses = cluster.list_members().into_iter().map(|member| cluster.get_status(member));
        assert!(statuses.into_iter().all(|status| status.term == term && !status.is_isolated));
        cluster.crash_members(&[leader]);
        let step_count = cluster.wait_until(|cluster| {
            assert!(followers.iter().all(|&member| !cluster.get_status(member).is_isolated));
            cluster.find_leader().is_some()
        });
        assert!(step_count < 45 * STEPS_PER_TICK, "seed {seed}: {step_count} steps");
    }
}

#[test]
fn minority_knows_that_it_is_isolated_until_the_partition_ends() {
    let mut cluster = Cluster::start(Options { detects_silence: true, ..Options::new(7) });
    let (leader, followers) = cluster.get_roles();
    let list_isolated = |cluster: &Cluster| -> Vec<u8> {
        cluster
            .list_members()
            .into_iter()
            .filter(|&member| cluster.get_status(member).is_isolated)
            .collect()
    };
    let mut minority = vec![leader, followers[0], followers[1]];
    cluster.partition(&minority);
    cluster.run_ticks(22);
    assert_eq!(list_isolated(&cluster), [leader]);
    cluster.run_ticks(80);
    minority.sort_unstable();
    assert_eq!(list_isolated(&cluster), minority);
    cluster.partition(&[]);
    cluster.run_ticks(8);
    assert_eq!(list_isolated(&cluster), [0; 0]);
}
