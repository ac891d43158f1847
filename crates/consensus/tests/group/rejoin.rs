//! Restarts with current, restored and empty disks.

use zledger_consensus::{DiskOrigin, RejoinWait, Tally};

use crate::checker::Violation;
use crate::cluster::{Cluster, Options};
use crate::disk::Disk;

/// Commits on four of seven, then lets one of the four return to the other three with an older
/// disk. Returns the cluster and that member.
fn reconnect_restored_member(
    tolerated_rollbacks: Option<u8>,
    has_watermark: bool,
) -> (Cluster, u8) {
    let mut cluster = Cluster::start(Options { tolerated_rollbacks, ..Options::new(7) });
    let (leader, followers) = cluster.get_roles();
    let restored = followers[3];
    cluster.partition(&followers[..3]);
    let backup = cluster.get_disk(restored).clone();
    cluster.commit_proposal();
    cluster.crash_members(&[leader, restored, followers[4], followers[5]]);
    cluster.replace_disk(restored, backup);
    if !has_watermark {
        cluster.cut_power(&[restored]);
    }
    cluster.partition(&[]);
    cluster.start_members(&[restored]);
    (cluster, restored)
}

#[test]
fn restored_disk_cannot_elect_a_leader_that_lacks_committed_entries() {
    for has_watermark in [true, false] {
        let (mut cluster, restored) = reconnect_restored_member(Some(1), has_watermark);
        cluster.assert_leaderless();
        let mut stopped = cluster.list_members();
        stopped.retain(|&it| !cluster.is_running(it));
        let unreachable = stopped.iter().copied().collect();
        let (data_lost_count, unverified_count) = (has_watermark.into(), (!has_watermark).into());
        let reachable = Tally { recovered_count: 3, unverified_count, data_lost_count };
        let expected = RejoinWait::Voters { reachable, unreachable, recovery_quorum: None };
        assert_eq!(cluster.get_status(restored).rejoin_wait, Some(expected));
        cluster.start_members(&stopped[..1]);
        cluster.assert_convergence();
    }
}

#[test]
fn restored_disk_loses_committed_entries_without_rejoin() {
    let (mut cluster, _) = reconnect_restored_member(None, false);
    cluster.commit_proposal();
    assert!(matches!(cluster.checker.violation, Some(Violation::CommittedEntryChanged { .. })));
}

#[test]
fn any_majority_resumes_after_process_crashes() {
    for member_count in 1..=9 {
        let mut cluster = Cluster::start(Options::new(member_count));
        let members = cluster.list_members();
        cluster.crash_members(&members);
        cluster.start_members(&members[..=members.len() / 2]);
        assert!(cluster.get_status(0).is_recovered);
        cluster.assert_convergence();
    }
}

#[test]
fn new_group_and_power_cut_require_every_voter() {
    for member_count in [1, 2, 3, 4, 5, 7, 9] {
        let mut cluster = Cluster::format(Options::new(member_count));
        let members = cluster.list_members();
        for _ in 0..2 {
            cluster.start_members(&members[1..]);
            cluster.assert_leaderless();
            cluster.start_members(&[0]);
            cluster.assert_convergence();
            cluster.cut_power(&members);
        }
    }
}

#[test]
fn wiped_member_catches_up_whatever_its_role() {
    for member_count in [2, 3, 4, 7] {
        let mut cluster = Cluster::start(Options::new(member_count));
        for member in cluster.list_members() {
            cluster.replace_disk(member, Disk::format(DiskOrigin::Replaced));
            cluster.start_members(&[member]);
            assert!(!cluster.get_status(member).is_recovered);
            cluster.assert_convergence();
            assert_eq!(cluster.get_disk(member).entries, cluster.checker.committed);
        }
    }
}

#[test]
fn wiped_member_does_not_count_toward_a_commit() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    cluster.crash_members(&followers);
    cluster.replace_disk(followers[0], Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&followers[..1]);
    let index = cluster.propose(leader, 8).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(followers[0]).durable_index > index);
    let expected = RejoinWait::Commit { index: index + 1 };
    assert_eq!(cluster.get_status(followers[0]).rejoin_wait, Some(expected));
    cluster.assert_leaderless();
    assert_eq!(cluster.get_status(leader).commit_index, index - 1);
}

#[test]
fn replacement_disk_counts_after_a_power_cut_only_if_it_had_rejoined() {
    for has_rejoined in [true, false] {
        let mut cluster = Cluster::start(Options::new(3));
        let (leader, followers) = cluster.get_roles();
        let replaced = followers[0];
        (0..200).for_each(|_| _ = cluster.propose(leader, 1000));
        cluster.commit_proposal();
        cluster.replace_disk(replaced, Disk::format(DiskOrigin::Replaced));
        cluster.start_members(&[replaced]);
        // The copied log includes the rejoin entry of the member's first incarnation.
        let copied_index = cluster.checker.committed.len() as u64;
        cluster.wait_until(|cluster| {
            let status = cluster.get_status(replaced);
            status.durable_index >= copied_index && status.is_recovered == has_rejoined
        });
        cluster.cut_power(&[0, 1, 2]);
        cluster.start_members(&[0, 1, 2]);
        if has_rejoined { cluster.assert_convergence() } else { cluster.assert_leaderless() }
    }
}

#[test]
fn leader_admits_rebooted_followers_in_its_term_only_with_a_recovered_quorum() {
    for (rebooted_count, running_count, keeps_term) in [(3, 3, true), (6, 6, false)] {
        let mut cluster = Cluster::start(Options::new(7));
        let (leader, followers) = cluster.get_roles();
        let term = cluster.get_status(leader).term;
        cluster.cut_power(&followers[..rebooted_count]);
        cluster.start_members(&followers[..running_count]);
        cluster.assert_convergence();
        assert_eq!(cluster.get_status(leader).term == term, keeps_term);
    }
}

#[test]
fn restored_leader_cannot_lead_its_term_again() {
    let mut cluster = Cluster::start(Options::new(7));
    let backups: Vec<Disk> = (0..7).map(|member| cluster.get_disk(member).clone()).collect();
    let (previous_leader, _) = cluster.get_roles();
    cluster.get_process(previous_leader).consensus.transfer_leadership();
    cluster.wait_until(|cluster| cluster.find_leader().is_some());
    // No voter receives the new leader's first entry, so all would repeat their votes.
    let (leader, _) = cluster.get_roles();
    cluster.partition(&[leader]);
    cluster.run_ticks(1);
    cluster.replace_disk(leader, backups[usize::from(leader)].clone());
    cluster.cut_power(&[leader]);
    cluster.partition(&[]);
    cluster.start_members(&[leader]);
    (0..60).for_each(|_| cluster.get_process(leader).consensus.tick());
    cluster.assert_convergence();
}

#[test]
fn votes_for_an_earlier_incarnation_do_not_elect_a_restored_member() {
    let mut cluster = Cluster::format(Options::new(3));
    cluster.capture = Some(Vec::new());
    cluster.start_members(&[0, 1, 2]);
    cluster.assert_convergence();
    let (leader, _) = cluster.get_roles();
    cluster.replace_disk(leader, Disk::format(DiskOrigin::Existing));
    cluster.cut_power(&[leader]);
    cluster.partition(&[leader]);
    cluster.start_members(&[leader]);
    cluster.run_ticks(60);
    for packet in cluster.capture.take().unwrap().into_iter().filter(|packet| packet.to == leader) {
        cluster.deliver_packet(packet);
        cluster.run_step();
        assert!(!cluster.get_status(leader).is_leader);
    }
}
