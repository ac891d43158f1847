//! Rollbacks that only the commit recorded outside the data directory shows.

use zledger_consensus::{LogPosition, RecoveryState, RejoinWait};

use crate::cluster::{Cluster, Options};

/// Commits while `lagging` are down, cuts the power of all, and gives `restored` their old disks.
fn restore_disks(options: Options, restored: &[u8], lagging: &[u8]) -> Cluster {
    let mut cluster = Cluster::start(options);
    let backups = Vec::from_iter(restored.iter().map(|&it| (it, cluster.get_disk(it).clone())));
    // The lagging members have longer logs than the old disks.
    cluster.assert_convergence();
    cluster.crash_members(lagging);
    (0..3).for_each(|_| _ = cluster.commit_proposal());
    let last = cluster.checker.committed.last().unwrap();
    let recorded = LogPosition { term: last.term, index: last.index };
    cluster.cut_power(&cluster.list_members());
    for (member, disk) in backups {
        cluster.replace_disk(member, disk);
        cluster.get_member(member).recorded_commit = Some(recorded);
    }
    cluster.start_members(&cluster.list_members());
    cluster
}

#[test]
fn group_resumes_if_any_disk_has_the_recorded_commit() {
    for member_count in 2..=7 {
        for (restored_count, seed) in (1..=member_count / 2).flat_map(|it| [(it, 0), (it, 1)]) {
            let restored = Vec::from_iter(0..restored_count);
            // With seed 1, only a majority has the commit.
            let lagging =
                Vec::from_iter((member_count / 2 + 1..member_count).filter(|_| seed == 1));
            let options = Options { seed, ..Options::new(member_count) };
            restore_disks(options, &restored, &lagging).assert_convergence();
        }
    }
}

#[test]
fn group_does_not_resume_if_no_disk_has_the_recorded_commit() {
    for member_count in 1..=7 {
        for restored_count in [member_count / 2 + 1, member_count] {
            let members = Vec::from_iter(0..member_count);
            let (restored, lagging) = members.split_at(restored_count.into());
            let mut cluster = restore_disks(Options::new(member_count), restored, lagging);
            cluster.assert_leaderless();
            let index = cluster.get_member(0).recorded_commit.unwrap().index;
            assert_eq!(cluster.get_status(0).rejoin_wait, Some(RejoinWait::RecordedCommit(index)));
        }
    }
}

#[test]
fn recovery_declares_the_loss_of_the_recorded_commit() {
    let mut cluster = restore_disks(Options::new(3), &[0, 1, 2], &[]);
    cluster.assert_leaderless();
    assert!(cluster.recover_members(&[0, 1]));
    cluster.wait_until(|cluster| cluster.find_leader().is_some());
}

#[test]
fn watermark_does_not_prove_a_disk_that_lacks_the_recorded_commit() {
    let mut cluster = Cluster::start(Options::new(3));
    cluster.crash_members(&[0]);
    let index = cluster.get_disk(0).entries.len() as u64 + 1;
    let term = cluster.get_disk(0).hard_state.term;
    cluster.get_member(0).recorded_commit = Some(LogPosition { term, index });
    cluster.start_members(&[0]);
    assert_eq!(cluster.get_process(0).consensus.get_recovery_state(), RecoveryState::Unverified);
}
