//! More undetected rollbacks than the quorum rule tolerates.

use zledger_consensus::{RejoinWait, Resumption};

use crate::cluster::{Cluster, Options, STEPS_PER_TICK};

/// Commits on members 0 to 3 only, cuts the power of all seven, and restores the disks of 2 and 3.
/// Depending on `seed`, the lost entries are of the restored term or of a later one.
fn restore_two_disks(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(7) });
    let backups = [2, 3].map(|member| (member, cluster.get_disk(member).clone()));
    cluster.crash_members(&[4, 5, 6]);
    (0..5).for_each(|_| _ = cluster.commit_proposal());
    cluster.cut_power(&cluster.list_members());
    backups.into_iter().for_each(|(member, disk)| cluster.replace_disk(member, disk));
    cluster
}

fn list_resumptions(cluster: &Cluster) -> Vec<Resumption> {
    cluster.checker.committed.iter().filter_map(Resumption::from_entry).collect()
}

#[test]
fn current_disk_that_starts_within_the_wait_keeps_every_entry() {
    for seed in 0..40 {
        let mut cluster = restore_two_disks(seed);
        cluster.start_members(&[2, 3, 4, 5, 6]);
        // From a simultaneous start to one that is just in time.
        let options = &cluster.options;
        let max_delay_ticks = options.get_voter_wait_ticks() - 2 * options.election_ticks;
        cluster.run_ticks(seed % 4 * u64::from(max_delay_ticks) / 3);
        cluster.start_members(if seed < 20 { &[0, 1] } else { &[0] });
        cluster.assert_convergence();
    }
}

#[test]
fn all_voters_resume_without_the_wait_and_five_resume_after_it() {
    for (running_count, is_delayed) in [(7, false), (6, true), (5, true)] {
        let mut cluster = Cluster::start(Options::new(7));
        let members = cluster.list_members();
        cluster.cut_power(&members);
        cluster.start_members(&members[..running_count]);
        let wait_ticks = u64::from(cluster.options.get_voter_wait_ticks());
        cluster.run_ticks(wait_ticks - 1);
        let expected = RejoinWait::Voters(members[running_count..].iter().copied().collect());
        assert_eq!(cluster.get_status(0).rejoin_wait, is_delayed.then_some(expected));
        let tick_count =
            cluster.wait_until(|cluster| cluster.find_leader().is_some()) / STEPS_PER_TICK;
        assert!(tick_count <= 4 * u64::from(cluster.options.election_ticks), "{tick_count}");
        cluster.assert_convergence();
        assert_eq!(list_resumptions(&cluster), [Resumption::Unconfirmed; 2]);
    }
}

#[test]
fn recovered_quorum_neither_waits_nor_marks_its_election() {
    let mut cluster = Cluster::start(Options::new(7));
    cluster.crash_members(&[0, 1, 2, 3]);
    cluster.cut_power(&[4, 5, 6]);
    cluster.start_members(&[0, 1, 2, 3, 4]);
    cluster.run_ticks(3 * u64::from(cluster.options.election_ticks));
    assert!(cluster.get_status(4).is_recovered);
    assert_eq!(list_resumptions(&cluster), [Resumption::Unconfirmed], "only that of the creation");
}

#[test]
fn voter_that_can_never_win_delays_the_election_only_for_a_limited_time() {
    let mut cluster = Cluster::start(Options::new(7));
    let (leader, followers) = cluster.get_roles();
    cluster.partition(&[leader]);
    cluster.propose(leader, 8);
    cluster.run_ticks(1);
    cluster.cut_power(&cluster.list_members());
    // The others hear the member with the longest log, which hears nobody.
    cluster.cut_links = followers.iter().map(|&follower| (follower, leader)).collect();
    cluster.start_members(&cluster.list_members());
    cluster.assert_leaderless();
    cluster.commit_proposal();
    assert_eq!(cluster.checker.violation, None);
}

#[test]
fn paused_leader_does_not_commit_with_two_disks_that_forgot_its_successor() {
    let mut cluster = Cluster::start(Options::new(7));
    let (leader, followers) = cluster.get_roles();
    let (stale, restored, current) = (&followers[..2], &followers[2..4], &followers[4..]);
    let backups =
        Vec::from_iter(restored.iter().map(|&member| (member, cluster.get_disk(member).clone())));
    let paused_process = cluster.get_member(leader).process.take();
    cluster.partition(stale);
    cluster.commit_proposal();
    cluster.crash_members(current);
    cluster.cut_power(restored);
    backups.into_iter().for_each(|(member, disk)| cluster.replace_disk(member, disk));
    cluster.run_ticks(1);
    cluster.partition(&[]);
    cluster.start_members(restored);
    cluster.get_member(leader).process = paused_process;
    cluster.propose(leader, 8).unwrap();
    cluster.run_ticks(3 * u64::from(cluster.options.election_ticks));
    cluster.start_members(current);
    cluster.assert_convergence();
}

#[test]
fn member_that_starts_after_the_wait_keeps_its_committed_entries_and_reports_the_conflict() {
    for seed in 0..20 {
        let mut cluster = restore_two_disks(seed);
        cluster.start_members(&[2, 3, 4, 5, 6]);
        // The new log is shorter or longer than the lost one.
        (0..=seed % 2 * 20).for_each(|_| _ = cluster.commit_proposal());
        let commit_index = cluster.get_disk(0).hard_state.commit_index;
        let entries = cluster.get_disk(0).entries.clone();
        cluster.start_members(&[0]);
        cluster
            .wait_until(|cluster| cluster.get_process(0).consensus.get_conflict_index().is_some());
        let index = cluster.get_process(0).consensus.get_conflict_index().unwrap();
        assert!(index <= commit_index, "seed {seed}: {index} > {commit_index}");
        cluster.run_ticks(100);
        assert_eq!(cluster.get_disk(0).entries, entries, "seed {seed}");
        assert!(!cluster.get_status(0).is_recovered, "seed {seed}");
    }
}
