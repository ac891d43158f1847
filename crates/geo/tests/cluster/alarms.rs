//! A region that contradicts its signed history is stopped, and the others continue.

use zledger_types::{AlarmKind, Head, RegionId};

use crate::harness::Cluster;

const FAULTY: usize = 2;

fn get_alarm_kind(cluster: &Cluster, observer: usize) -> Option<AlarmKind> {
    cluster.regions[observer].view.peers[FAULTY].alarm.as_ref().map(|alarm| alarm.kind)
}

/// Checks the alarm of `observer`, and that regions 0 and 1 keep settling and checkpointing.
#[track_caller]
fn check_alarm(cluster: &mut Cluster, observer: usize, expected_kind: AlarmKind) {
    cluster.run_until(5000, |cluster| get_alarm_kind(cluster, observer).is_some());
    let peer = cluster.regions[observer].view.peers[FAULTY].clone();
    let alarm = peer.alarm.unwrap();
    assert_eq!(alarm.kind, expected_kind);
    assert_eq!(alarm.evidence.len(), if expected_kind == AlarmKind::InvalidHead { 1 } else { 2 });
    for certified in &alarm.evidence {
        assert_eq!(certified.head.region.index(), FAULTY);
        certified.verify(&cluster.regions[observer].config.genesis).unwrap();
    }
    let number = cluster.get_checkpoint_number(0);
    cluster.submit_transfer(FAULTY, observer);
    cluster.submit_transfer(0, 1);
    cluster.run_for(15_000);
    assert!(cluster.get_checkpoint_number(0) >= number + 8);
    assert_eq!(cluster.regions[observer].view.peers[FAULTY].decided_count, peer.decided_count);
    let honest_link = &cluster.regions[0].view.peers[1];
    assert_eq!(honest_link.resolved_count, honest_link.sent_count);
    assert!(honest_link.alarm.is_none() && cluster.regions[1].view.peers[0].alarm.is_none());
}

/// Makes the leader of the faulty region send an altered copy of its last head.
fn send_altered_head(cluster: &mut Cluster, alter_head: impl FnOnce(&mut Head)) {
    let now = cluster.get_now();
    let region = &mut cluster.regions[FAULTY];
    let mut head = region.cut.get_head(RegionId(FAULTY as u8)).unwrap().clone();
    alter_head(&mut head);
    let mut cut = region.cut.clone();
    cut.0[FAULTY] = Some(region.certify_head(head));
    region.gateway.handle_head(now, cut);
}

/// Runs until the faulty region has a block after its last seal, which `send_altered_head` claims.
fn start_with_unsealed_block() -> (Cluster, u64) {
    let mut cluster = Cluster::start();
    cluster.run_until(2000, |cluster| {
        let region = &cluster.regions[FAULTY];
        region.view.height > region.cut.get_height(RegionId(FAULTY as u8))
    });
    let height = cluster.regions[FAULTY].view.height;
    (cluster, height)
}

/// Restores the faulty region to its present height after `run_original`.
fn rewrite_history(cluster: &mut Cluster, run_original: impl FnOnce(&mut Cluster)) {
    let height = cluster.regions[FAULTY].view.height;
    run_original(cluster);
    cluster.restore_region(FAULTY, height);
}

#[test]
fn region_restored_from_a_backup_raises_a_rollback_alarm() {
    let mut cluster = Cluster::start();
    rewrite_history(&mut cluster, |cluster| cluster.run_with_load(3000));
    check_alarm(&mut cluster, 0, AlarmKind::Rollback);
    assert_eq!(get_alarm_kind(&cluster, 1), Some(AlarmKind::Rollback));
}

#[test]
fn longer_rewritten_chain_raises_a_fork_alarm() {
    let mut cluster = Cluster::start();
    rewrite_history(&mut cluster, |cluster| {
        cluster.run_for(600);
        cluster.network.isolate_region(FAULTY);
    });
    cluster.run_with_load(5000);
    cluster.network.heal_links();
    check_alarm(&mut cluster, 0, AlarmKind::Fork);
    assert_eq!(get_alarm_kind(&cluster, 1), Some(AlarmKind::Fork));
}

#[test]
fn fork_from_a_relayed_head_is_detected_at_the_next_contact() {
    let mut cluster = Cluster::start();
    cluster.network.cut_links(|low, high| (low, high) == (0, FAULTY));
    cluster.run_for(4000);
    rewrite_history(&mut cluster, |cluster| {
        cluster.run_for(3000);
        cluster.network.isolate_region(FAULTY);
    });
    cluster.run_with_load(5000);
    cluster.change_leader(0);
    cluster.network.cut_links(|low, high| (low, high) == (1, FAULTY));
    check_alarm(&mut cluster, 0, AlarmKind::Fork);
}

#[test]
fn head_with_another_root_raises_a_fork_alarm() {
    let (mut cluster, height) = start_with_unsealed_block();
    send_altered_head(&mut cluster, |head| head.blocks.size = height);
    check_alarm(&mut cluster, 0, AlarmKind::Fork);
}

#[test]
fn head_that_creates_money_raises_an_alarm() {
    let (mut cluster, height) = start_with_unsealed_block();
    send_altered_head(&mut cluster, |head| {
        head.blocks.size = height;
        head.totals.values_mut().for_each(|totals| totals.available += 1);
    });
    check_alarm(&mut cluster, 0, AlarmKind::InvalidHead);
}
