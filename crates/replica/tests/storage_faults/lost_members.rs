//! The hosts of a member set that a recovery has given up.

use zledger_types::{AdminAction, MemberChange, QuarantineKind};

use crate::epochs::{recover_with_loss, run_recovery};
use crate::members::{build_command, count_voters};
use crate::region::{Region, assert_waiting};

const RESTORED_REPLICAS: [usize; 3] = [0, 1, 2];
/// A majority of the lost set, whose third voter is replica 2.
const LOST_REPLICAS: [usize; 2] = [3, 4];

/// Removes replicas 0 and 1 of five, and restarts [`RESTORED_REPLICAS`] from before that.
/// [`LOST_REPLICAS`] are stopped, and keep their watermarks.
fn restore_before_removal() -> Region {
    let mut region = Region::create(5, 4);
    region.run_for(200);
    let old_disks = RESTORED_REPLICAS.map(|index| region.machines[index].disk.deep_copy());
    for removed in [0, 1] {
        region.kill(removed.into());
        region.run_for(2000);
        let (leader, change) = (region.wait_for_leader(), MemberChange::Remove(removed));
        region
            .submit(leader, build_command(removed + 2, AdminAction::ChangeMembers(change)))
            .unwrap();
        let voter_count = usize::from(4 - removed);
        region.wait_until("it is removed", |region| count_voters(region, leader) == voter_count);
    }
    region.run_for(1000);
    region.kill_all();
    for (index, disk) in old_disks.into_iter().enumerate() {
        region.restore_machine(index, disk);
        region.start(index);
    }
    region.run_for(3000);
    region
}

fn recover_before_removal() -> Region {
    let mut region = restore_before_removal();
    recover_with_loss(&mut region);
    region.wait_for_leader();
    region
}

/// Cuts the links between each of `first` and each of `second`.
fn cut_links(region: &mut Region, first: &[usize], second: &[usize]) {
    for (senders, recipients) in [(first, second), (second, first)] {
        senders.iter().for_each(|&it| region.machines[it].unreachable_peers.extend(recipients));
    }
}

fn assert_no_lost_leader(region: &mut Region) {
    for _ in 0..600 {
        region.run_for(5);
        let is_leader = |&index: &usize| {
            region.machines[index].replica.is_some()
                && region.get_status(index).leader == Some(index as u8)
        };
        assert!(!LOST_REPLICAS.iter().any(is_leader), "a member that a restore gave up leads");
    }
}

#[test]
fn proven_majority_of_a_lost_configuration_elects_no_leader_beside_a_restored_voter() {
    for delay_ms in (0..500).step_by(100) {
        let mut region = recover_before_removal();
        cut_links(&mut region, &[0, 1], &LOST_REPLICAS);
        region.run_for(delay_ms);
        LOST_REPLICAS.into_iter().for_each(|index| region.start(index));
        assert_no_lost_leader(&mut region);
        let quarantine = region.get_status(3).storage.quarantine.unwrap();
        assert_eq!(quarantine.kind, QuarantineKind::Divergence);
        region.send_transfers(4);
    }
}

#[test]
fn proven_majority_of_a_lost_configuration_elects_no_leader_while_the_restored_voters_restart() {
    let mut region = recover_before_removal();
    LOST_REPLICAS.into_iter().for_each(|index| region.start(index));
    RESTORED_REPLICAS.into_iter().for_each(|index| region.kill(index));
    assert_no_lost_leader(&mut region);
    LOST_REPLICAS.into_iter().for_each(|index| region.start(index));
    assert_no_lost_leader(&mut region);
    RESTORED_REPLICAS.into_iter().for_each(|index| region.start(index));
    region.send_transfers(4);
}

/// Replica 3 has rebooted, so an election needs replica 2, which is in the new epoch and sends no vote.
/// Either only replica 3, or only replica 4, reaches the restored voters.
#[test]
fn proven_majority_of_a_lost_configuration_elects_no_rebooted_member() {
    for [connected, disconnected] in [[3, 4], [4, 3]] {
        let mut region = recover_before_removal();
        region.cut_power(3, 0);
        cut_links(&mut region, &RESTORED_REPLICAS, &[disconnected]);
        LOST_REPLICAS.into_iter().for_each(|index| region.start(index));
        region.run_for(10);
        assert!(region.get_status(connected).storage.quarantine.is_some());
        assert_no_lost_leader(&mut region);
    }
}

#[test]
fn lost_configuration_elects_no_leader_before_the_first_block_of_the_epoch() {
    let mut region = restore_before_removal();
    let refusal = run_recovery(&mut region, None, &[]).unwrap_err();
    let height = refusal.rsplit_once("--accept-loss-above ").unwrap().1.parse().unwrap();
    run_recovery(&mut region, Some(height), &[0, 1]).unwrap_err();
    LOST_REPLICAS.into_iter().for_each(|index| region.start(index));
    assert_no_lost_leader(&mut region);
    assert_waiting(&mut region, 3, "a later epoch");
}

/// A stated limit: no input of these members differs from that of a majority in a partition.
#[test]
#[should_panic(expected = "a member that a restore gave up leads")]
fn proven_majority_of_a_lost_configuration_elects_no_leader_in_a_partition() {
    let mut region = recover_before_removal();
    cut_links(&mut region, &RESTORED_REPLICAS, &LOST_REPLICAS);
    LOST_REPLICAS.into_iter().for_each(|index| region.start(index));
    assert_no_lost_leader(&mut region);
}
