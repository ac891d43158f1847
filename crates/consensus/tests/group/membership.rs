//! Changes of the configuration.

use zledger_consensus::{Configuration, DiskOrigin};

use crate::cluster::{Cluster, Options};
use crate::disk::Disk;

impl Cluster {
    pub fn get_configuration(&mut self, member: u8) -> Configuration {
        self.get_process(member).consensus.get_configuration()
    }

    pub fn propose_members(&mut self, leader: u8, voters: &[u8], learners: &[u8]) -> Option<u64> {
        let [voters, learners] = [voters, learners].map(|list| list.iter().copied().collect());
        let number = self.get_configuration(leader).number + 1;
        let configuration = Configuration { number, voters, learners };
        self.get_process(leader).consensus.propose_configuration(configuration, "change".into())
    }

    pub fn commit_members(&mut self, voters: &[u8], learners: &[u8]) {
        self.commit_proposal();
        let (leader, _) = self.get_roles();
        let index = self.propose_members(leader, voters, learners).unwrap();
        self.wait_until(|cluster| cluster.get_status(leader).commit_index >= index);
    }
}

#[test]
fn learner_catches_up_and_counts_only_after_its_promotion() {
    let mut cluster = Cluster::start(Options::new(1));
    let learner = cluster.add_member();
    cluster.commit_members(&[0], &[learner]);
    cluster.assert_convergence();
    assert!(cluster.get_process(0).consensus.list_current().contains(learner));
    cluster.crash_members(&[0]);
    cluster.assert_leaderless();
    cluster.start_members(&[0]);
    cluster.crash_members(&[learner]);
    cluster.commit_proposal();

    cluster.start_members(&[learner]);
    cluster.commit_members(&[0, learner], &[]);
    cluster.crash_members(&[learner]);
    cluster.assert_leaderless();
}

#[test]
fn every_initial_member_can_be_replaced_and_a_wiped_one_finds_the_group() {
    let mut cluster = Cluster::start(Options::new(3));
    let mut voters = cluster.list_members();
    for _ in 0..3 {
        let added = cluster.add_member();
        cluster.commit_members(&voters, &[added]);
        cluster.assert_convergence();
        voters.push(added);
        cluster.commit_members(&voters, &[]);
        let removed = voters.remove(0);
        cluster.commit_members(&voters, &[]);
        cluster.crash_members(&[removed]);
    }
    cluster.replace_disk(4, Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&[4]);
    cluster.assert_convergence();
    cluster.cut_power(&voters);
    cluster.start_members(&voters);
    assert_eq!(cluster.get_configuration(4).number, 9);
    cluster.assert_convergence();
}

#[test]
fn isolated_leader_cannot_shrink_the_group_to_itself() {
    let mut cluster = Cluster::start(Options::new(2));
    let (leader, followers) = cluster.get_roles();
    cluster.partition(&[leader]);
    let index = cluster.propose_members(leader, &[leader], &[]).unwrap();
    assert_eq!(cluster.propose_members(leader, &followers, &[]), None);
    cluster.assert_leaderless();
    assert!(cluster.get_status(leader).commit_index < index);
}

#[test]
fn replaced_configuration_entry_is_undone() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    cluster.partition(&[leader]);
    cluster.propose_members(leader, &[leader, followers[0]], &[]).unwrap();
    cluster.wait_until(|cluster| cluster.find_leader().is_some_and(|other| other != leader));
    cluster.crash_members(&[leader]);
    cluster.start_members(&[leader]);
    assert_eq!(cluster.get_configuration(leader).number, 1);
    cluster.partition(&[]);
    cluster.assert_convergence();
    assert_eq!(cluster.get_configuration(leader).number, 0);
}

/// With Raft's rule for single changes, two of the three remaining members commit the removal.
/// Once one of them is wiped, it completes a majority of the old four that has none of their entries.
#[test]
fn removal_needs_a_majority_of_the_old_voters_too() {
    let mut cluster = Cluster::start(Options::new(4));
    let (leader, followers) = cluster.get_roles();
    cluster.partition(&[leader, followers[0]]);
    let remaining = [leader, followers[0], followers[1]];
    let index = cluster.propose_members(leader, &remaining, &[]).unwrap();
    cluster.run_ticks(20);
    assert!(cluster.get_status(leader).commit_index < index);
    cluster.crash_members(&[leader]);
    cluster.replace_disk(followers[0], Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&[followers[0]]);
    cluster.partition(&[]);
    cluster.assert_convergence();
}

#[test]
fn removed_leader_hands_over() {
    let mut cluster = Cluster::start(Options::new(3));
    let (leader, followers) = cluster.get_roles();
    cluster.commit_members(&followers, &[]);
    assert!(!cluster.get_status(leader).is_leader);
    let step_count = cluster.wait_until(|cluster| cluster.find_leader().is_some());
    assert!(step_count < 20, "{step_count}");
    cluster.commit_proposal();
    assert_ne!(cluster.find_leader(), Some(leader));
}

/// The remaining member has the shorter log, and does not know that the removal is committed.
#[test]
fn candidate_learns_of_a_committed_removal_from_the_removed_member() {
    let mut cluster = Cluster::start(Options::new(2));
    let (leader, followers) = cluster.get_roles();
    let index = cluster.propose_members(leader, &followers, &[]).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(followers[0]).last_index == index);
    cluster.cut_links.insert((leader, followers[0]));
    cluster.propose(leader, 8).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(leader).commit_index >= index);
    cluster.run_ticks(2);
    assert!(cluster.get_status(followers[0]).commit_index < index);
    cluster.partition(&[]);
    cluster.commit_proposal();
}

#[test]
fn wiped_member_votes_in_a_group_that_has_become_even() {
    let mut cluster = Cluster::start(Options::new(3));
    cluster.commit_members(&[0, 1], &[]);
    cluster.crash_members(&[2]);
    cluster.assert_convergence();
    cluster.crash_members(&[0]);
    cluster.replace_disk(1, Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&[0, 1]);
    cluster.assert_convergence();
}

#[test]
fn leadership_goes_to_the_chosen_voter_and_never_to_a_learner() {
    let mut cluster = Cluster::start(Options::new(5));
    let (leader, followers) = cluster.get_roles();
    cluster.commit_members(&[leader, followers[0], followers[1], followers[2]], &[followers[3]]);
    for (candidate, expected) in [(followers[3], leader), (followers[1], followers[1])] {
        let candidates = [candidate].into_iter().collect();
        cluster.get_process(leader).consensus.transfer_leadership_to(candidates);
        cluster.assert_convergence();
        assert_eq!(cluster.find_leader(), Some(expected));
    }
}

#[test]
fn added_voters_do_not_wait_for_a_running_one_with_an_empty_disk() {
    let mut cluster = Cluster::start(Options::new(1));
    let voters = [(); 5].map(|()| cluster.add_member());
    cluster.commit_members(&[0], &voters);
    cluster.assert_convergence();
    cluster.commit_members(&voters, &[]);
    cluster.crash_members(&[0]);
    cluster.assert_convergence();
    cluster.cut_power(&voters);
    cluster.replace_disk(voters[0], Disk::format(DiskOrigin::Replaced));
    cluster.start_members(&voters);
    cluster.assert_convergence();
}
