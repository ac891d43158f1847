//! Elections without a silent voter, in a group that has a recovery quorum.

use zledger_consensus::{DiskOrigin, RecordedVoters, RecoveryQuorum, WriteFence};

use crate::checker::Violation;
use crate::cluster::{Cluster, Options};
use crate::disk::Disk;
use crate::voter_wait::list_write_fences;

const TIMEOUT_TICKS: u64 = 1000;
const QUORUM: RecoveryQuorum = RecoveryQuorum { voter_count: 6, timeout_ticks: TIMEOUT_TICKS };
const SURVIVORS: [u8; 6] = [1, 2, 3, 4, 5, 6];

fn create_options(member_count: u8) -> Options {
    Options { recovery_quorum: Some(QUORUM), ..Options::new(member_count) }
}

fn start_and_cut_power(member_count: u8) -> Cluster {
    let mut cluster = Cluster::start(create_options(member_count));
    cluster.cut_power(&cluster.list_members());
    cluster
}

#[track_caller]
fn assert_no_resumption(cluster: &mut Cluster) {
    let leader_count = cluster.checker.leaders.len();
    cluster.run_ticks(2 * TIMEOUT_TICKS);
    assert_eq!((cluster.find_leader(), cluster.checker.leaders.len()), (None, leader_count));
}

#[test]
fn six_voters_resume_after_the_timeout_and_mark_their_election() {
    let mut cluster = start_and_cut_power(7);
    cluster.start_members(&SURVIVORS[1..]);
    assert_no_resumption(&mut cluster);
    // The timeout of the last voter to start counts.
    cluster.start_members(&SURVIVORS);
    cluster.run_ticks(TIMEOUT_TICKS - 1);
    assert_eq!(cluster.find_leader(), None);
    cluster.run_ticks(4 * u64::from(cluster.options.election_ticks));
    assert!(cluster.find_leader().is_some());
    cluster.assert_convergence();
    assert_eq!(list_write_fences(&cluster), [WriteFence::Start; 2]);
    cluster.start_members(&[0]);
    cluster.assert_convergence();
}

#[test]
fn group_resumes_only_with_the_voters_that_its_size_requires() {
    for (member_count, required_count) in [(3, 3), (5, 5), (6, 6), (7, 6), (8, 6), (9, 7)] {
        let mut cluster = start_and_cut_power(member_count);
        cluster.start_members(&Vec::from_iter(1..required_count));
        assert_no_resumption(&mut cluster);
        cluster.start_members(&[0]);
        cluster.assert_convergence();
    }
}

#[test]
fn creation_needs_every_voter() {
    let mut cluster = Cluster::format(create_options(7));
    cluster.start_members(&SURVIVORS);
    assert_no_resumption(&mut cluster);
}

#[test]
fn epoch_needs_every_voter_until_it_has_committed_an_entry() {
    let mut cluster = Cluster::start(create_options(7));
    cluster.recover_members(&cluster.list_members());
    // The members store the epoch's term.
    cluster.run_ticks(1);
    cluster.cut_power(&cluster.list_members());
    cluster.start_members(&SURVIVORS);
    assert_no_resumption(&mut cluster);
    cluster.start_members(&[0]);
    cluster.assert_convergence();
    cluster.cut_power(&cluster.list_members());
    cluster.start_members(&SURVIVORS);
    cluster.assert_convergence();
}

#[test]
fn voter_without_consent_or_with_a_larger_quorum_does_not_count() {
    for recovery_quorum in [None, Some(RecoveryQuorum { voter_count: 7, ..QUORUM })] {
        let mut cluster = start_and_cut_power(7);
        cluster.start_members(&SURVIVORS);
        cluster.get_process(3).consensus.set_recovery_quorum(recovery_quorum);
        assert_no_resumption(&mut cluster);
        cluster.get_process(3).consensus.set_recovery_quorum(Some(QUORUM));
        cluster.assert_convergence();
    }
}

#[test]
fn empty_disk_does_not_count() {
    let mut cluster = start_and_cut_power(7);
    cluster.replace_disk(3, Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&SURVIVORS);
    assert_no_resumption(&mut cluster);
}

#[test]
fn disk_that_ends_before_its_recorded_commit_does_not_count() {
    let mut cluster = Cluster::start(create_options(7));
    let backup = cluster.get_disk(3).clone();
    (0..3).for_each(|_| cluster.assert_convergence());
    cluster.cut_power(&cluster.list_members());
    let recorded = cluster.get_disk(3).find_last_commit();
    cluster.get_member(3).recorded_commit = recorded;
    cluster.replace_disk(3, backup);
    cluster.start_members(&SURVIVORS);
    assert_no_resumption(&mut cluster);
}

#[test]
fn log_that_lacks_the_recorded_member_set_does_not_count() {
    let mut cluster = start_and_cut_power(7);
    cluster.get_member(3).recorded_voters =
        Some(RecordedVoters { min_index: 1, voters: (0..8).collect() });
    cluster.start_members(&SURVIVORS);
    assert_no_resumption(&mut cluster);
}

#[test]
fn voter_that_accepts_connections_is_awaited_without_a_timeout() {
    let mut cluster = start_and_cut_power(7);
    cluster.start_members(&SURVIVORS);
    SURVIVORS.iter().for_each(|&it| cluster.get_process(it).consensus.set_connected(0, true));
    assert_no_resumption(&mut cluster);
    SURVIVORS.iter().for_each(|&it| cluster.get_process(it).consensus.set_connected(0, false));
    cluster.assert_convergence();
}

#[test]
fn voter_that_is_heard_but_hears_nobody_is_awaited_without_a_timeout() {
    let mut cluster = start_and_cut_power(7);
    cluster.cut_links = SURVIVORS.iter().map(|&member| (member, 0)).collect();
    cluster.start_members(&cluster.list_members());
    assert_no_resumption(&mut cluster);
}

/// Commits in a term that only members 0 to 3 know, cuts the power, and restarts all but member 0.
fn resume_with_old_disks(restored: &[u8]) -> Cluster {
    let mut cluster = Cluster::start(create_options(7));
    let backups = Vec::from_iter(restored.iter().map(|&it| (it, cluster.get_disk(it).clone())));
    cluster.crash_members(&cluster.list_members());
    cluster.start_members(&[0, 1, 2, 3]);
    (0..5).for_each(|_| _ = cluster.commit_proposal());
    cluster.cut_power(&cluster.list_members());
    backups.into_iter().for_each(|(member, disk)| cluster.replace_disk(member, disk));
    cluster.start_members(&SURVIVORS);
    cluster.commit_proposal();
    cluster
}

#[test]
fn two_old_disks_lose_nothing() {
    let mut cluster = resume_with_old_disks(&[2, 3]);
    cluster.start_members(&[0]);
    cluster.assert_convergence();
}

#[test]
fn three_old_disks_lose_entries_and_the_silent_voter_keeps_them() {
    let mut cluster = resume_with_old_disks(&[1, 2, 3]);
    assert!(matches!(cluster.checker.violation, Some(Violation::CommittedEntryChanged { .. })));
    (0..10).for_each(|_| _ = cluster.commit_proposal());
    let entries = cluster.get_disk(0).entries.clone();
    cluster.start_members(&[0]);
    cluster.wait_until(|it| it.get_process(0).consensus.get_conflict_index().is_some());
    assert_eq!(cluster.get_disk(0).entries, entries);
}

#[test]
fn votes_of_the_term_need_all_six() {
    let mut cluster = start_and_cut_power(7);
    cluster.start_members(&SURVIVORS);
    cluster.get_member(3).is_sync_stalled = true;
    assert_no_resumption(&mut cluster);
    cluster.get_member(3).is_sync_stalled = false;
    cluster.assert_convergence();
}

#[test]
fn commits_of_the_term_need_all_six_until_they_have_rejoined() {
    let mut cluster = start_and_cut_power(7);
    cluster.start_members(&SURVIVORS);
    cluster.wait_until(|it| it.find_leader().is_some());
    let (leader, followers) = cluster.get_roles();
    let start_index = cluster.get_status(leader).term_start_index;
    cluster.get_member(followers[1]).is_sync_stalled = true;
    cluster.run_ticks(TIMEOUT_TICKS);
    assert!(cluster.get_status(leader).commit_index < start_index);
    cluster.get_member(followers[1]).is_sync_stalled = false;
    cluster.assert_convergence();
    cluster.crash_members(&followers[1..3]);
    cluster.assert_convergence();
}

#[test]
fn old_disks_do_not_resume_with_the_voters_from_before_a_change() {
    let mut cluster = Cluster::start(create_options(7));
    let added = [cluster.add_member(), cluster.add_member()];
    cluster.commit_members(&Vec::from_iter(0..7), &added);
    cluster.assert_convergence();
    let backups = [2, 3].map(|member| (member, cluster.get_disk(member).clone()));
    cluster.crash_members(&[4, 5, 6]);
    cluster.commit_members(&cluster.list_members(), &[]);
    cluster.assert_convergence();
    assert_eq!(cluster.get_configuration(1).voters.count_members(), 9);
    cluster.cut_power(&cluster.list_members());
    backups.into_iter().for_each(|(member, disk)| cluster.replace_disk(member, disk));
    cluster.start_members(&SURVIVORS);
    assert_no_resumption(&mut cluster);
    cluster.start_members(&added[..1]);
    cluster.assert_convergence();
}
