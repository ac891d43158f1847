//! Leader changes.

use crate::cluster::{Cluster, Options, STEPS_PER_TICK};

/// Crashes the leader under load. Returns the steps until a new proposal commits.
fn measure_failover(seed: u64, has_hint: bool) -> u64 {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(7) });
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
        let mut steps: Vec<u64> = (0..100).map(|seed| measure_failover(seed, has_hint)).collect();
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
