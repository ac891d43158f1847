//! The holds of the channels that an alarm has stopped.

use zledger_types::{AdminAction, AdminRequest, CredentialId, Request, TransferId};

use crate::harness::{Cluster, OPENING_BALANCE, get_account_id};

const FAULTY: usize = 2;

fn submit_transfers(cluster: &mut Cluster, source: usize, destination: usize, count: usize) {
    (0..count).for_each(|_| cluster.submit_transfer(source, destination));
}

fn count_open(cluster: &Cluster, source: usize, destination: usize) -> u64 {
    let peer = &cluster.regions[source].view.peers[destination];
    peer.sent_count - peer.resolved_count
}

/// Lets region 0 and the faulty one decide each other's holds only after their link is cut.
fn decide_after_cut(cluster: &mut Cluster) {
    cluster.regions.iter_mut().for_each(|region| region.is_replay_paused = true);
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    cluster.regions.iter_mut().for_each(|region| region.is_replay_paused = false);
    cluster.run_for(100);
}

fn wait_for_own_alarm(cluster: &mut Cluster) {
    cluster.run_until(10_000, |it| it.regions[FAULTY].view.peers[FAULTY].alarm.is_some());
}

fn resume_local_writes(cluster: &mut Cluster) {
    let (id, operator) = (TransferId([0xff; 16]), CredentialId([0; 32]));
    let request = AdminRequest { id, operator, action: AdminAction::ResumeLocalWrites };
    cluster.regions[FAULTY].pending.requests.push(Request::Administer(request.into()));
}

fn roll_back(cluster: &mut Cluster, height: u64) {
    cluster.restore_region(FAULTY, height);
    cluster.network.heal_links();
    wait_for_own_alarm(cluster);
}

/// Both directions have decided holds whose outcomes never arrived, and undelivered ones.
#[test]
fn holds_end_as_the_surviving_chain_decided_and_conserve_money() {
    let mut cluster = Cluster::start();
    let corridors = [(0, FAULTY), (FAULTY, 0)];
    corridors.iter().for_each(|&(from, to)| submit_transfers(&mut cluster, from, to, 600));
    decide_after_cut(&mut cluster);
    cluster.run_for(5000);
    corridors.iter().for_each(|&(from, to)| submit_transfers(&mut cluster, from, to, 300));
    cluster.run_for(100);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(3000);
    assert_eq!(corridors.map(|(from, to)| count_open(&cluster, from, to)), [900; 2]);
    roll_back(&mut cluster, height);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 900, "no chain is selected");

    resume_local_writes(&mut cluster);
    cluster.run_until(5000, |it| count_open(it, 0, FAULTY) < 900);
    cluster.change_leader(0);
    cluster.run_until(20_000, Cluster::is_drained);
    for (from, to) in corridors {
        assert_eq!(cluster.regions[from].view.peers[to].refunded_count, 60 + 300);
    }
    let get_account =
        |index: usize| cluster.regions[index].ledger.get_account(get_account_id(index, 1));
    assert_eq!(
        (0..3).map(|it| get_account(it).unwrap().available).sum::<u64>(),
        3 * OPENING_BALANCE
    );
    cluster.submit_transfer(0, 1);
    cluster.run_until(5000, Cluster::is_drained);
    crate::alarms::check_checkpoints_resume(&mut cluster);
}

/// Region 1 alone gets the head of a lost block that credits the first of two holds of region 0.
fn lose_certified_credit() -> Cluster {
    let mut cluster = Cluster::start();
    let height = cluster.regions[FAULTY].view.height;
    cluster.submit_transfer(0, FAULTY);
    decide_after_cut(&mut cluster);
    cluster.submit_transfer(0, FAULTY);
    cluster.run_for(4000);
    cluster.restore_region(FAULTY, height);
    wait_for_own_alarm(&mut cluster);
    resume_local_writes(&mut cluster);
    cluster.network.isolate_region(1);
    cluster.run_for(10_000);
    cluster.network.heal_links();
    cluster.run_for(10_000);
    cluster
}

#[test]
fn hold_that_another_region_knows_as_credited_is_not_refunded() {
    assert_eq!(lose_certified_credit().regions[0].view.peers[FAULTY].refunded_count, 0);
}

/// Region 0 records a head of the restored chain that is higher than the one with the credit.
#[test]
fn hold_that_an_earlier_checkpoint_shows_as_credited_is_not_refunded() {
    let mut cluster = Cluster::start();
    cluster.regions[FAULTY].is_replay_paused = true;
    cluster.submit_transfer(0, FAULTY);
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    let height = cluster.regions[FAULTY].view.height;
    cluster.regions[FAULTY].is_replay_paused = false;
    cluster.run_for(10_000);
    let lost_height = cluster.regions[FAULTY].view.height;
    cluster.network.cut_links(|_, _| true);
    cluster.regions[FAULTY].config.restore_height = height + 1;
    cluster.restore_region(FAULTY, height);
    cluster.regions[FAULTY].is_replay_paused = true;
    cluster.run_until(600_000, |it| it.regions[FAULTY].view.height > lost_height + 5);
    cluster.network.heal_links();
    cluster.network.isolate_region(1);
    cluster.run_for(5000);
    cluster.network.heal_links();
    wait_for_own_alarm(&mut cluster);
    cluster.run_for(10_000);
    resume_local_writes(&mut cluster);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 1);
}

#[test]
#[should_panic(expected = "the undelivered hold stays open")]
fn undelivered_hold_behind_an_undecidable_one_is_refunded() {
    assert!(count_open(&lose_certified_credit(), 0, FAULTY) < 2, "the undelivered hold stays open");
}

#[test]
fn hold_with_a_reused_sequence_number_does_not_get_the_outcome_of_the_lost_one() {
    let mut cluster = Cluster::start();
    cluster.submit_transfer(FAULTY, 0);
    cluster.run_for(50);
    let height = cluster.regions[FAULTY].view.height;
    cluster.submit_transfer(FAULTY, 0);
    let credited = cluster.regions[FAULTY].pending.requests[0].clone();
    cluster.drain_and_check(2000);
    cluster.network.isolate_region(FAULTY);
    cluster.restore_region(FAULTY, height);
    cluster.submit_transfer(FAULTY, 0);
    cluster.regions[FAULTY].pending.requests.push(credited);
    cluster.run_for(4000);
    cluster.network.heal_links();
    wait_for_own_alarm(&mut cluster);
    cluster.run_for(10_000);
    let peer = &cluster.regions[FAULTY].view.peers[0];
    assert_eq!((peer.sent_count, peer.resolved_count, peer.refunded_count), (3, 1, 0));
}

#[test]
fn final_head_of_a_region_that_miscalculated_ends_no_hold() {
    let mut cluster = Cluster::start();
    cluster.exclude_region(FAULTY);
    cluster.regions[FAULTY].head_edit =
        |head| head.totals.values_mut().for_each(|it| it.available += 1);
    wait_for_own_alarm(&mut cluster);
    cluster.regions[FAULTY].head_edit = |_| {};
    cluster.submit_transfer(0, FAULTY);
    resume_local_writes(&mut cluster);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 1);
}

#[test]
fn decision_that_is_not_under_the_final_head_ends_no_hold() {
    let mut cluster = Cluster::start();
    cluster.submit_transfer(0, FAULTY);
    decide_after_cut(&mut cluster);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    roll_back(&mut cluster, height);
    cluster.regions[FAULTY].head_edit = |head| head.blocks.root.0[0] ^= 1;
    resume_local_writes(&mut cluster);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 1);
    cluster.regions[FAULTY].head_edit = |_| {};
    cluster.run_until(5000, Cluster::is_drained);
}

#[test]
fn restored_destination_that_no_checkpoint_covers_causes_no_refund() {
    let mut cluster = Cluster::start();
    cluster.regions[0].is_replay_paused = true;
    cluster.submit_transfer(FAULTY, 0);
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    let heights = [0, FAULTY].map(|region| cluster.regions[region].view.height);
    cluster.regions[0].is_replay_paused = false;
    cluster.run_for(5000);
    assert_eq!(cluster.regions[0].view.peers[FAULTY].decided_count, 1);
    cluster.restore_region(FAULTY, heights[1]);
    wait_for_own_alarm(&mut cluster);
    cluster.regions[0].config.restore_height = heights[0] + 1;
    cluster.restore_region(0, heights[0]);
    cluster.network.isolate_region(1);
    cluster.run_for(20_000);
    assert_eq!(count_open(&cluster, FAULTY, 0), 1);
}

/// A known issue. The destination reports a refusal as held until it has recorded such a head.
#[test]
#[should_panic(expected = "the destination does not learn of the ending")]
fn destination_records_that_a_stopped_source_has_ended_a_hold() {
    let mut cluster = Cluster::start();
    cluster.submit_transfer(FAULTY, 0);
    decide_after_cut(&mut cluster);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    roll_back(&mut cluster, height);
    cluster.run_until(20_000, Cluster::is_drained);
    cluster.run_for(10_000);
    let head = &cluster.regions[0].view.foreign_heads.0[FAULTY].as_ref().unwrap().head;
    assert_eq!(head.channels[0].resolved_count, 1, "the destination does not learn of the ending");
}
