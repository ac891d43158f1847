//! Elections whose syncs take longer than the election timeout.

use rand::RngExt;

use crate::cluster::{Cluster, Options, STEPS_PER_TICK};

/// 2 s at the 10 ms per tick of a region.
const SYNC_STEPS: u64 = 200 * STEPS_PER_TICK;
const MAX_SYNC_COUNT: u64 = 8;

/// Returns the steps until a leader has committed an entry of its term, or fails at `max_steps`.
#[track_caller]
fn measure_election(cluster: &mut Cluster, max_steps: u64) -> u64 {
    let step_count = (0..max_steps).find(|_| {
        cluster.run_step();
        let status = cluster.find_leader().map(|leader| cluster.get_status(leader));
        status.is_some_and(|status| status.commit_index >= status.term_start_index)
    });
    assert_eq!(cluster.checker.violation, None);
    step_count.unwrap_or_else(|| panic!("no commit in {max_steps} steps: {:?}", cluster.options))
}

/// Crashes the leader while the followers sync an entry.
fn crash_leader(cluster: &mut Cluster, has_hint: bool) {
    let (leader, followers) = cluster.get_roles();
    cluster.propose(leader, 8);
    cluster.run_ticks(1);
    cluster.crash_members(&[leader]);
    for &follower in followers.iter().filter(|_| has_hint) {
        cluster.get_process(follower).consensus.handle_disconnect(leader);
    }
}

fn slow_down_all_disks(cluster: &mut Cluster, steps: u64) {
    cluster.members.iter_mut().for_each(|member| member.sync_steps = Some(steps..=steps));
}

#[test]
fn any_set_of_slow_disks_elects_within_a_few_syncs() {
    let measure_seed = |seed: u64| {
        let member_count = [3, 5, 7][seed as usize % 3];
        // The global group has no rejoin.
        let tolerated_rollbacks = (!seed.is_multiple_of(5)).then_some(1);
        let options = Options { seed, tolerated_rollbacks, ..Options::new(member_count) };
        let mut cluster = Cluster::start(options);
        let slow_probability = [0.3, 0.6, 1.0][cluster.random.random_range(0..3)];
        for member in &mut cluster.members {
            let min_steps = [0, SYNC_STEPS / 4, SYNC_STEPS][cluster.random.random_range(0..3)];
            member.sync_steps =
                cluster.random.random_bool(slow_probability).then_some(min_steps..=SYNC_STEPS);
        }
        crash_leader(&mut cluster, seed.is_multiple_of(2));
        measure_election(&mut cluster, MAX_SYNC_COUNT * SYNC_STEPS)
    };
    let mut steps: Vec<u64> = (0..300).map(measure_seed).collect();
    steps.sort_unstable();
    println!("median {} steps, maximum {}, at {SYNC_STEPS} per sync", steps[150], steps[299]);
}

#[test]
fn leadership_transfer_and_reboot_elect_on_slow_disks() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(Options { seed, ..Options::new(7) });
        slow_down_all_disks(&mut cluster, SYNC_STEPS);
        let (leader, _) = cluster.get_roles();
        cluster.get_process(leader).consensus.transfer_leadership();
        measure_election(&mut cluster, MAX_SYNC_COUNT * SYNC_STEPS);
        let members = cluster.list_members();
        cluster.cut_power(&members);
        cluster.start_members(&members);
        measure_election(&mut cluster, MAX_SYNC_COUNT * SYNC_STEPS);
    }
}

#[test]
fn disks_that_seem_stalled_at_first_elect() {
    let mut cluster = Cluster::start(Options::new(5));
    let sync_steps = 100 * u64::from(cluster.options.election_ticks) * STEPS_PER_TICK;
    slow_down_all_disks(&mut cluster, sync_steps);
    // Only a member with a fast disk times out.
    let (_, followers) = cluster.get_roles();
    cluster.get_member(followers[0]).sync_steps = None;
    crash_leader(&mut cluster, false);
    measure_election(&mut cluster, MAX_SYNC_COUNT * sync_steps);
}

#[test]
fn candidate_with_a_stalled_disk_never_leads_and_delays_the_election_briefly() {
    let mut cluster = Cluster::start(Options::new(7));
    let (leader, _) = cluster.get_roles();
    let (term, first_candidate) = (cluster.get_status(leader).term, (leader + 1) % 7);
    cluster.get_member(first_candidate).is_sync_stalled = true;
    crash_leader(&mut cluster, true);
    measure_election(&mut cluster, 20 * STEPS_PER_TICK);
    let (successor, _) = cluster.get_roles();
    assert_ne!(successor, first_candidate);
    assert_eq!(cluster.get_status(successor).term, term + 2);
}

#[test]
fn stalled_vote_does_not_block_an_election_that_needs_every_voter() {
    let mut cluster = Cluster::start(Options::new(7));
    let (members, term) = (cluster.list_members(), cluster.get_status(0).term);
    cluster.cut_power(&members);
    cluster.start_members(&members);
    let has_voted = |cluster: &Cluster, member| cluster.get_status(member).term > term;
    cluster.wait_until(|cluster| members.iter().any(|&member| has_voted(cluster, member)));
    let candidate = *members.iter().find(|&&member| has_voted(&cluster, member)).unwrap();
    cluster.get_member(candidate).is_sync_stalled = true;
    cluster.commit_proposal();
    assert_eq!(cluster.checker.violation, None);
}

/// An isolated replica refuses its clients at once.
#[test]
fn election_on_slow_disks_isolates_no_member() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(Options { seed, ..Options::new(7) });
        slow_down_all_disks(&mut cluster, SYNC_STEPS);
        let (_, followers) = cluster.get_roles();
        crash_leader(&mut cluster, seed.is_multiple_of(2));
        for step in 0..MAX_SYNC_COUNT * SYNC_STEPS {
            cluster.run_step();
            let isolated = followers.iter().find(|&&member| cluster.get_status(member).is_isolated);
            assert_eq!(isolated, None, "seed {seed}, step {step}");
        }
        assert!(cluster.find_leader().is_some());
    }
}
