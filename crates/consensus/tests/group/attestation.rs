//! Attestations that do not precede the whole election of the leader that counts them.

use zledger_consensus::{DiskOrigin, Promise, RecoveryState, Resumption};

use crate::checker::Checker;
use crate::cluster::{Cluster, Options};
use crate::disk::Disk;
use crate::voter_wait::list_resumptions;

/// Starts `member` on an empty disk, and attests that.
fn attest_empty_disk(cluster: &mut Cluster, member: u8) {
    cluster.replace_disk(member, Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&[member]);
    cluster.get_process(member).consensus.attest_disk();
}

/// Pauses `paused` while the others commit an entry and lose their disks. It resumes beside just
/// enough attested empty disks, and must serve neither a read nor a write before a new mark. Its
/// first request is a write, unless `is_read_first`.
fn assert_marked_resumption(mut cluster: Cluster, paused: u8, is_read_first: bool) {
    let others = Vec::from_iter(cluster.list_members().into_iter().filter(|&it| it != paused));
    let committed = cluster.checker.committed.clone();
    let process = cluster.get_member(paused).process.take();
    cluster.start_members(&others);
    cluster.commit_proposal();
    let lost_term = cluster.get_status(cluster.find_leader().unwrap()).term;
    cluster.cut_power(&others);
    cluster.network.clear();
    cluster.checker = Checker { committed, ..Checker::default() };
    let mark_count = list_resumptions(&cluster).len();
    others[..others.len() / 2].iter().for_each(|&it| attest_empty_disk(&mut cluster, it));
    cluster.get_member(paused).process = process;
    if is_read_first {
        cluster.request_read(paused);
        cluster.wait_until(|it| it.get_process(paused).pending_reads.is_empty());
        assert!(cluster.get_status(paused).term > lost_term, "a deposed leader granted a read");
    }
    cluster.commit_proposal();
    assert!(list_resumptions(&cluster).len() > mark_count, "no entry marks the attestation");
    cluster.assert_convergence();
}

#[test]
fn paused_leader_marks_its_resumption_with_an_attested_disk() {
    for (seed, member_count) in (0..12).zip([3, 5, 7].into_iter().cycle()) {
        for is_read_first in [false, true] {
            let cluster = Cluster::start(Options { seed, ..Options::new(member_count) });
            let (leader, _) = cluster.get_roles();
            assert_marked_resumption(cluster, leader, is_read_first);
        }
    }
}

/// The candidate's vote requests wait for its disk, so it sends them after the pause.
#[test]
fn paused_candidate_marks_its_election_by_an_attested_disk() {
    for seed in 0..10 {
        let mut cluster = Cluster::start(Options { seed, ..Options::new(3) });
        let (leader, followers) = cluster.get_roles();
        let term = cluster.get_status(leader).term;
        cluster.crash_members(&[leader]);
        let find_candidate = |cluster: &Cluster| {
            followers.iter().copied().find(|&it| cluster.get_status(it).term > term)
        };
        cluster.wait_until(|cluster| find_candidate(cluster).is_some());
        let candidate = find_candidate(&cluster).unwrap();
        assert_marked_resumption(cluster, candidate, true);
    }
}

#[test]
fn attestation_between_a_vote_request_and_its_grant_is_reported() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    let (candidate, voter) = (followers[0], followers[1]);
    cluster.cut_power(&[leader, voter]);
    cluster.start_members(&[voter]);
    cluster.capture = Some(Vec::new());
    let is_request = |it: &crate::cluster::Packet| {
        (it.from, it.to) == (candidate, voter) && it.message.create_abstention(0, 0).is_some()
    };
    cluster.wait_until(|it| it.capture.iter().flatten().any(is_request));
    cluster.deliver_packet(
        cluster.capture.iter().flatten().find(|it| is_request(it)).unwrap().clone(),
    );
    let consensus = &mut cluster.get_process(voter).consensus;
    consensus.attest_disk();
    let messages = consensus.poll_output().unwrap().messages;
    let is_grant = |promise| matches!(promise, Some(Promise::Vote { .. }));
    let index = messages.iter().position(|it| is_grant(it.1.get_promise())).unwrap();
    assert!(messages[..index].iter().any(|it| it.1.is_attestation_notice()), "{messages:?}");
}

#[test]
fn attestation_in_a_group_with_a_quorum_causes_no_election() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    let term = cluster.get_status(leader).term;
    attest_empty_disk(&mut cluster, followers[0]);
    cluster.assert_convergence();
    assert!(cluster.get_process(followers[0]).consensus.has_lasting_proof());
    cluster.crash_members(&followers[1..]);
    cluster.assert_convergence();
    assert_eq!(cluster.get_status(leader).term, term);
    assert_eq!(list_resumptions(&cluster), [Resumption::Unconfirmed], "only that of the creation");
}

/// The members with a stalled disk answer heartbeats, so the leader passes its check-quorum.
#[test]
fn attestation_resumes_commits_beside_stalled_disks() {
    for (seed, member_count) in (0..24).zip([3, 5, 7].into_iter().cycle()) {
        let mut cluster = Cluster::start(Options { seed, ..Options::new(member_count) });
        let (leader, mut members) = cluster.get_roles();
        let rebooted = members.split_off(members.len() / 2);
        let stalled = if seed % 2 == 0 { members[0] } else { leader };
        cluster.get_member(stalled).is_sync_stalled = true;
        cluster.cut_power(&rebooted);
        cluster.start_members(&rebooted);
        let timeout_ticks = u64::from(cluster.options.election_ticks);
        cluster.run_ticks(5 * timeout_ticks);
        assert!(cluster.get_status(leader).is_leader, "no attestation, seed {seed}");
        let mark_count = list_resumptions(&cluster).len();
        rebooted.iter().for_each(|&it| cluster.get_process(it).consensus.attest_disk());
        cluster.commit_proposal();
        assert!(list_resumptions(&cluster).len() > mark_count, "no mark, seed {seed}");
        cluster.get_member(stalled).is_sync_stalled = false;
        cluster.assert_convergence();
    }
}

#[test]
fn replacement_disk_is_behind_after_a_reboot_that_withdraws_its_attestation() {
    let mut cluster = Cluster::start(Options { max_inflight_messages: 1, ..Options::new(3) });
    let (leader, followers) = cluster.get_roles();
    (0..100).for_each(|_| _ = cluster.propose(leader, 4000));
    cluster.assert_convergence();
    cluster.cut_power(&followers);
    cluster.wait_until(|cluster| cluster.find_leader().is_none());
    attest_empty_disk(&mut cluster, followers[0]);
    cluster.wait_until(|cluster| cluster.get_disk(followers[0]).entries.len() > 50);
    assert!(!cluster.get_process(followers[0]).consensus.has_lasting_proof());
    cluster.cut_power(&followers[..1]);
    cluster.start_members(&followers[..1]);
    assert_eq!(
        cluster.get_process(followers[0]).consensus.get_recovery_state(),
        RecoveryState::DataLost
    );
}
