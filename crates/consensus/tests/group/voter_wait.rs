//! More undetected rollbacks than the quorum rule tolerates.

use zledger_consensus::{DiskOrigin, RecordedVoters, RecoveryState, RejoinWait, WriteFence};

use crate::cluster::{Cluster, Options, STEPS_PER_TICK};
use crate::disk::Disk;

/// A minute, at 10 ms per tick.
const LONG_WAIT_TICKS: u64 = 6000;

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

pub fn list_write_fences(cluster: &Cluster) -> Vec<WriteFence> {
    cluster.checker.committed.iter().filter_map(WriteFence::from_entry).collect()
}

#[test]
fn current_disk_keeps_every_entry_however_late_it_starts() {
    for seed in 0..40 {
        let mut cluster = restore_two_disks(seed);
        cluster.start_members(&[2, 3, 4, 5, 6]);
        for member in [0, 1] {
            cluster.run_ticks(seed % 4 * LONG_WAIT_TICKS / 3);
            assert_eq!(cluster.find_leader(), None, "seed {seed}");
            cluster.start_members(&[member]);
        }
        cluster.assert_convergence();
    }
}

#[test]
fn power_cut_needs_every_voter_that_is_not_known_to_be_behind() {
    for intact_count in [7, 6, 5] {
        let mut cluster = Cluster::start(Options::new(7));
        let members = cluster.list_members();
        let (intact, lost) = members.split_at(intact_count);
        cluster.cut_power(&members);
        cluster.start_members(intact);
        cluster.run_ticks(LONG_WAIT_TICKS);
        let unreachable = lost.iter().copied().collect();
        let reachable = intact.iter().map(|_| RecoveryState::Unverified).collect();
        let expected = RejoinWait::Voters { reachable, unreachable, recovery_quorum: None };
        assert_eq!(cluster.get_status(0).rejoin_wait, (!lost.is_empty()).then_some(expected));
        lost.iter().for_each(|&it| cluster.replace_disk(it, Disk::format(DiskOrigin::Replaced)));
        cluster.start_members(lost);
        let tick_count = cluster.wait_until(|it| it.find_leader().is_some()) / STEPS_PER_TICK;
        assert!(tick_count <= 4 * u64::from(cluster.options.election_ticks), "{tick_count}");
        cluster.assert_convergence();
        assert_eq!(list_write_fences(&cluster), [WriteFence::Start; 2]);
    }
}

/// A known issue: the member is indistinguishable from one that was only paused.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn member_resumed_from_a_memory_snapshot_loses_no_entry() {
    let mut cluster = Cluster::start(Options::new(7));
    cluster.crash_members(&[4, 5, 6]);
    let (watermark, disk) = (cluster.get_member(3).watermark, cluster.get_disk(3).clone());
    cluster.commit_proposal();
    let committed = cluster.checker.committed.clone();
    cluster.crash_members(&[0, 1, 2]);
    cluster.replace_disk(3, disk);
    cluster.get_member(3).watermark = watermark;
    cluster.run_ticks(1);
    cluster.start_members(&[3, 4, 5, 6]);
    cluster.run_ticks(LONG_WAIT_TICKS);
    let has_entries = |leader| cluster.get_disk(leader).entries.starts_with(&committed);
    assert!(cluster.find_leader().is_none_or(has_entries), "a committed entry is lost");
}

#[test]
fn recovered_quorum_neither_waits_nor_marks_its_election() {
    let mut cluster = Cluster::start(Options::new(7));
    cluster.crash_members(&[0, 1, 2, 3]);
    cluster.cut_power(&[4, 5, 6]);
    cluster.start_members(&[0, 1, 2, 3, 4]);
    cluster.run_ticks(3 * u64::from(cluster.options.election_ticks));
    assert!(cluster.get_status(4).is_recovered);
    assert_eq!(list_write_fences(&cluster), [WriteFence::Start], "only that of the creation");
}

#[test]
fn voter_with_the_longest_log_is_awaited_behind_a_one_way_partition() {
    let mut cluster = Cluster::start(Options::new(7));
    let (leader, followers) = cluster.get_roles();
    cluster.partition(&[leader]);
    cluster.propose(leader, 8);
    cluster.run_ticks(1);
    cluster.cut_power(&cluster.list_members());
    // The others hear the member with the longest log, which hears nobody.
    cluster.cut_links = followers.iter().map(|&follower| (follower, leader)).collect();
    cluster.start_members(&cluster.list_members());
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.assert_leaderless();
    cluster.partition(&[]);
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
fn member_that_starts_after_a_recovery_from_old_disks_keeps_its_committed_entries_and_reports_the_conflict()
 {
    for seed in 0..20 {
        let mut cluster = restore_two_disks(seed);
        cluster.start_members(&[2, 3, 4, 5, 6]);
        cluster.recover_members(&[2, 3, 4, 5, 6]);
        // The new log is shorter or longer than the lost one.
        (0..=seed % 2 * 20).for_each(|_| _ = cluster.commit_proposal());
        let commit_index = cluster.get_disk(0).hard_state.commit_index;
        let entries = cluster.get_disk(0).entries.clone();
        cluster.join_epoch(0);
        cluster
            .wait_until(|cluster| cluster.get_process(0).consensus.get_conflict_index().is_some());
        let index = cluster.get_process(0).consensus.get_conflict_index().unwrap();
        assert!(index <= commit_index, "seed {seed}: {index} > {commit_index}");
        cluster.run_ticks(100);
        assert_eq!(cluster.get_disk(0).entries, entries, "seed {seed}");
        assert!(!cluster.get_status(0).is_recovered, "seed {seed}");
    }
}

#[test]
fn member_that_recorded_added_voters_refuses_a_candidate_that_missed_them() {
    let mut cluster = Cluster::start(Options::new(3));
    cluster.cut_power(&[0, 1, 2]);
    let min_index = cluster.checker.committed.len() as u64 + 1;
    let recorded = RecordedVoters { min_index, voters: (0..7).collect() };
    (0..2).for_each(|member| cluster.get_member(member).recorded_voters = Some(recorded));
    cluster.start_members(&[0, 1, 2]);
    cluster.assert_leaderless();
}

#[test]
fn member_that_has_rejoined_waits_for_no_voter_of_a_lost_configuration() {
    let mut cluster = Cluster::start(Options::new(3));
    cluster.cut_power(&[0]);
    let recorded = RecordedVoters { min_index: 1000, voters: (0..4).collect() };
    cluster.get_member(0).recorded_voters = Some(recorded);
    cluster.start_members(&[0]);
    cluster.assert_convergence();
    cluster.wait_until(|cluster| {
        if let Some(leader) = cluster.find_leader().filter(|&it| it != 0) {
            cluster.get_process(leader).consensus.transfer_leadership_to([0].into_iter().collect());
        }
        cluster.find_leader() == Some(0)
    });
    cluster.assert_convergence();
    // Only member 0 gets this entry, so no other can win.
    cluster.cut_power(&[1, 2]);
    cluster.propose(0, 8).unwrap();
    cluster.wait_until(|cluster| cluster.find_leader().is_none());
    cluster.start_members(&[1, 2]);
    cluster.assert_convergence();
}

#[test]
fn first_election_waits_for_a_formatted_voter_that_has_not_heard_from_every_other() {
    for member_count in 3..=7 {
        let mut cluster = Cluster::format(Options::new(member_count));
        let members = cluster.list_members();
        members
            .iter()
            .for_each(|&it| cluster.replace_disk(it, Disk::format(DiskOrigin::Reformatted)));
        cluster.cut_links.insert((1, 0));
        cluster.start_members(&members);
        cluster.assert_leaderless();
        cluster.partition(&[]);
        cluster.wait_until(|cluster| cluster.find_leader().is_some());
        for member in members {
            assert_ne!(
                cluster.get_process(member).consensus.get_recovery_state(),
                RecoveryState::DataLost
            );
        }
        cluster.assert_convergence();
    }
}

#[test]
fn election_does_not_wait_for_a_voter_that_is_formatted_as_new_by_mistake() {
    let mut cluster = Cluster::start(Options::new(5));
    cluster.cut_power(&cluster.list_members());
    cluster.replace_disk(0, Disk::format(DiskOrigin::Reformatted));
    cluster.start_members(&cluster.list_members());
    cluster.assert_convergence();
}
