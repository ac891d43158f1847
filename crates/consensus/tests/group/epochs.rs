//! Recoveries, with a harness that separates the epochs as a replica does.

use std::collections::BTreeMap;

use rand::RngExt;
use zledger_consensus::{
    BaseSelection, DiskOrigin, Epoch, EpochStart, RejoinWait, create_epoch_id, select_base,
};

use crate::cluster::{Cluster, Options};
use crate::disk::Disk;

impl Cluster {
    /// Seals `members` for a new epoch, and returns its id and the selection from their logs.
    pub fn seal_members(&mut self, members: &[u8]) -> (u64, BaseSelection) {
        let get_term = |&it: &u8| self.get_status(it).term.max(self.get_disk(it).epoch.id);
        let max_term = members.iter().map(get_term).max().unwrap();
        let (id, mut reports) = (create_epoch_id(max_term, self.random.random()), BTreeMap::new());
        for &member in members {
            self.get_disk(member).epoch.id = id;
            let consensus = &mut self.get_process(member).consensus;
            consensus.seal_log(id);
            reports.insert(member, consensus.get_log_report());
        }
        (id, select_base(&reports).unwrap())
    }

    pub fn start_epoch(&mut self, members: &[u8], (id, selection): (u64, BaseSelection)) {
        assert!(selection.has_majority, "{:?}", self.options);
        let BaseSelection { base, may_lack_commits, .. } = selection;
        let start = EpochStart { id, base, may_lack_commits };
        for &member in members {
            let mut disk = self.get_disk(member);
            (disk.epoch.start, disk.origin) = (start, DiskOrigin::Existing);
            drop(disk);
            self.get_member(member).recorded_commit = None;
            self.get_process(member).consensus.start_epoch(start);
        }
    }

    /// Returns whether the recovery of `members` declares a loss.
    pub fn recover_members(&mut self, members: &[u8]) -> bool {
        let plan = self.seal_members(members);
        self.start_epoch(members, plan);
        plan.1.may_lack_commits
    }

    /// Restarts `member` in the leader's epoch.
    pub fn join_epoch(&mut self, member: u8) {
        let start = self.get_disk(self.find_leader().unwrap()).epoch.start;
        let epoch = Epoch { id: start.id, start };
        let disk = Disk { epoch, origin: DiskOrigin::RolledBack, ..self.get_disk(member).clone() };
        self.replace_disk(member, disk);
        self.start_members(&[member]);
    }
}

/// Commits on members 0 to 3 only, and cuts the power of all seven.
fn cut_power_after_bare_majority(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(7) });
    cluster.crash_members(&[4, 5, 6]);
    (0..5).for_each(|_| _ = cluster.commit_proposal());
    cluster.cut_power(&cluster.list_members());
    cluster
}

#[test]
fn majority_with_one_current_log_loses_nothing_and_the_others_join() {
    for seed in 0..20 {
        let mut cluster = cut_power_after_bare_majority(seed);
        cluster.start_members(&[3, 4, 5, 6]);
        cluster.assert_leaderless();
        assert!(!cluster.recover_members(&[3, 4, 5, 6]));
        cluster.assert_convergence();
        (0..3).for_each(|member| cluster.join_epoch(member));
        cluster.assert_convergence();
        cluster.crash_members(&[4, 5, 6]);
        cluster.assert_convergence();
    }
}

#[test]
fn empty_disks_elect_only_the_member_with_the_base() {
    for seed in 0..10 {
        let mut cluster = cut_power_after_bare_majority(seed);
        (1..7).for_each(|it| cluster.replace_disk(it, Disk::format(DiskOrigin::Replaced)));
        cluster.start_members(&cluster.list_members());
        assert!(cluster.recover_members(&cluster.list_members()));
        cluster.crash_members(&[0]);
        cluster.assert_leaderless();
        cluster.start_members(&[0]);
        cluster.assert_convergence();
    }
}

#[test]
fn sealed_members_stop_their_group_also_after_a_restart() {
    for member_count in [1, 3] {
        let mut cluster = Cluster::start(Options::new(member_count));
        let sealed = Vec::from_iter(0..=member_count / 2);
        cluster.seal_members(&sealed);
        cluster.run_ticks(2 * u64::from(cluster.options.election_ticks));
        cluster.assert_leaderless();
        cluster.crash_members(&sealed);
        cluster.start_members(&sealed);
        cluster.assert_leaderless();
        assert_eq!(cluster.get_status(0).rejoin_wait, Some(RejoinWait::EpochStart(1)));
        assert!(!cluster.recover_members(&cluster.list_members()));
        cluster.assert_convergence();
    }
}

#[test]
fn minority_is_no_base_of_an_epoch() {
    let mut cluster = cut_power_after_bare_majority(0);
    cluster.start_members(&[0, 1, 2]);
    assert!(!cluster.seal_members(&[0, 1, 2]).1.has_majority);
}

#[test]
fn repeated_recovery_declares_the_loss_that_an_interrupted_one_accepted() {
    let mut cluster = Cluster::start(Options::new(3));
    (0..3).for_each(|it| cluster.replace_disk(it, Disk::format(DiskOrigin::Replaced)));
    cluster.start_members(&[0, 1, 2]);
    for _ in 0..2 {
        assert!(cluster.recover_members(&[0, 1, 2]));
    }
}
