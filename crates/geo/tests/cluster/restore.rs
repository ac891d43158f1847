//! A region that is restored to the highest head that its peers know. That raises no alarm, and yet
//! it has forgotten the global votes and entries in its later blocks.

use zledger_types::{
    AdminAction, Alarm, AlarmKind, Amount, Checkpoint, Command, Control, LinkMode, RegionId,
    Request,
};

use crate::closure::submit_action;
use crate::harness::{Cluster, Region};

const RESTORED: usize = 0;

/// Returns the highest height of `RESTORED` that another region has in its chain.
fn get_known_height(cluster: &Cluster) -> u64 {
    let known = cluster.regions[1..].iter().map(|region| region.view.collect_known_heads());
    known.map(|cut| cut.get_height(RegionId(RESTORED as u8))).max().unwrap()
}

/// Cuts all links, and restores `RESTORED`. Unless `is_marked`, its gateways do not know of that.
fn restore_to_known_height(cluster: &mut Cluster, is_marked: bool) {
    cluster.network.cut_links(|_, _| true);
    cluster.run_for(4000);
    let height = get_known_height(cluster);
    cluster.regions[RESTORED].config.restore_height = if is_marked { height + 1 } else { 0 };
    cluster.restore_region(RESTORED, height);
}

/// Loses `RESTORED` `delay_ms` after it has committed a checkpoint with region 1, and then connects
/// it to region 2 alone, which has missed several checkpoints.
fn restore_between_partitions(seed: u64, delay_ms: u64, is_marked: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 200, seed);
    cluster.step_ms = 20;
    // The seed's parity decides which of the two regions leads.
    cluster.network.isolate_region(if seed.is_multiple_of(2) { 2 } else { RESTORED });
    cluster.run_for(5000);
    cluster.network.heal_links();
    cluster.run_for(3000);
    cluster.network.isolate_region(2);
    let number = cluster.get_checkpoint_number(1) + 3;
    cluster.run_until(20_000, |cluster| cluster.get_checkpoint_number(1) >= number);
    cluster.run_for(delay_ms);
    restore_to_known_height(&mut cluster, is_marked);
    cluster.allow_divergent_checkpoints();
    cluster.network.isolate_region(1);
    cluster.run_for(15_000);
    assert!(
        cluster
            .regions
            .iter()
            .flat_map(|region| &region.view.peers)
            .all(|peer| peer.alarm.is_none())
    );
    cluster
}

fn list_cases() -> impl Iterator<Item = (u64, u64)> {
    (0..4).flat_map(|seed| (0..1000).step_by(200).map(move |delay_ms| (seed, delay_ms)))
}

fn has_diverged(cluster: &Cluster) -> bool {
    let [first, second]: [Vec<Checkpoint>; 2] =
        [1, 2].map(|region| cluster.regions[region].list_checkpoints());
    first.iter().zip(&second).any(|(first, second)| first != second)
}

#[test]
fn region_that_does_not_know_of_its_restore_splits_the_checkpoints() {
    let is_split =
        |(seed, delay_ms)| has_diverged(&restore_between_partitions(seed, delay_ms, false));
    assert!(list_cases().any(is_split));
}

#[test]
fn restored_region_completes_a_majority_only_after_the_others_have_committed() {
    for (seed, delay_ms) in list_cases() {
        let mut cluster = restore_between_partitions(seed, delay_ms, true);
        // Region 0 relays, and its new leader must abstain too.
        cluster.change_leader(RESTORED);
        cluster.run_for(8000);
        assert!(cluster.get_checkpoint_number(2) <= cluster.get_checkpoint_number(1));
        cluster.network.cut_links(|low, _| low != RESTORED);
        cluster.wait_for_covering_checkpoint(20_000);

        cluster.network.isolate_region(1);
        let number = cluster.get_checkpoint_number(1);
        cluster.run_until(20_000, |cluster| cluster.get_checkpoint_number(2) > number + 3);
        cluster.network.heal_links();
        cluster.wait_for_covering_checkpoint(20_000);
        assert!(!has_diverged(&cluster), "seed {seed}, delay_ms {delay_ms}");
    }
}

#[test]
fn checkpoints_resume_after_a_restore_with_any_region_count() {
    for region_count in [2, 4, 5] {
        let mut cluster = Cluster::new(region_count, 200, 1);
        cluster.step_ms = 20;
        cluster.run_for(5000);
        restore_to_known_height(&mut cluster, true);
        cluster.network.heal_links();
        cluster.wait_for_covering_checkpoint(20_000);
    }
}

#[test]
fn checkpoints_resume_only_with_all_regions_after_several_restores() {
    for (restored_count, lagging) in [(2, 0), (2, 1), (2, 2), (3, 0), (3, 2)] {
        let mut cluster = Cluster::start();
        cluster.step_ms = 20;
        cluster.network.isolate_region(lagging);
        cluster.run_for(8000);
        cluster.network.cut_links(|_, _| true);
        cluster.run_for(4000);
        mark_as_restored(&mut cluster, restored_count);
        let list_numbers =
            |cluster: &Cluster| [0, 1, 2].map(|region| cluster.get_checkpoint_number(region));
        let numbers = list_numbers(&cluster);
        for absent in 0..3 {
            cluster.network.isolate_region(absent);
            cluster.run_for(10_000);
            assert_eq!(list_numbers(&cluster), numbers, "without region {absent}");
            cluster.network.cut_links(|_, _| true);
            cluster.run_for(4000);
        }
        cluster.network.heal_links();
        cluster.wait_for_covering_checkpoint(20_000);
        cluster.network.isolate_region(2);
        let number = cluster.get_checkpoint_number(0);
        cluster.run_until(20_000, |cluster| cluster.get_checkpoint_number(0) > number + 3);
    }
}

/// Isolates `stopped`, and records an alarm about it in every other region.
fn stop_region(cluster: &mut Cluster, stopped: usize) {
    cluster.network.isolate_region(stopped);
    let alarm = Alarm::create_unproven(RegionId(stopped as u8), AlarmKind::Rollback);
    for (_, region) in cluster.regions.iter_mut().enumerate().filter(|it| it.0 != stopped) {
        region.pending.commands.push(Command::Control(Control::RaiseAlarm(alarm.clone().into())));
    }
}

pub fn declare_loss(cluster: &mut Cluster, lost: usize) {
    for region in (0..cluster.regions.len()).filter(|&region| region != lost) {
        let justification = "case 7".into();
        let action = AdminAction::DeclareLoss { region: RegionId(lost as u8), justification };
        submit_action(cluster, region, action);
    }
}

/// Restarts the first `count` regions as restored ones, without a loss of blocks.
pub fn mark_as_restored(cluster: &mut Cluster, count: usize) {
    let now = cluster.get_now();
    for (index, region) in cluster.regions.iter_mut().enumerate().take(count) {
        region.config.restore_height = region.view.height + 1;
        region.restore_backup(region.view.height, now);
        cluster.network.close_sessions(index, now.monotonic_ms());
    }
}

/// Runs for 15 s, and returns whether a checkpoint has a head of `RESTORED` from after its restore.
fn have_checkpoints_resumed(cluster: &mut Cluster) -> bool {
    cluster.run_for(15_000);
    let Region { view, config, .. } = &cluster.regions[RESTORED];
    view.get_checkpointed_head().unwrap().height() >= config.restore_height
}

#[test]
fn alarm_about_the_only_region_with_a_checkpoint_does_not_split_the_checkpoints() {
    for (seed, delay_ms) in list_cases() {
        let mut cluster = restore_between_partitions(seed, delay_ms, true);
        stop_region(&mut cluster, 1);
        cluster.run_for(15_000);
        assert!(!has_diverged(&cluster), "seed {seed}, delay_ms {delay_ms}");
    }
}

#[test]
fn checkpoints_wait_for_a_declared_loss_only_if_restored_and_stopped_regions_are_a_majority() {
    for (region_count, restored_count) in [(3, 1), (3, 2), (4, 1), (4, 2), (5, 1), (5, 2)] {
        let (mut cluster, stopped) = (Cluster::new(region_count, 200, 1), region_count - 1);
        cluster.step_ms = 20;
        cluster.run_for(5000);
        mark_as_restored(&mut cluster, restored_count);
        stop_region(&mut cluster, stopped);
        let case = format!("{restored_count} of {region_count} regions are restored");
        let is_majority = 2 * (restored_count + 1) > region_count;
        assert_eq!(have_checkpoints_resumed(&mut cluster), !is_majority, "{case}");
        declare_loss(&mut cluster, stopped);
        assert!(have_checkpoints_resumed(&mut cluster), "{case}");
    }
}

#[test]
fn checkpoints_resume_after_restores_that_follow_a_checkpoint_with_the_alarm() {
    for region_count in 3..=5 {
        let (mut cluster, stopped) = (Cluster::new(region_count, 200, 1), region_count - 1);
        cluster.step_ms = 20;
        cluster.run_for(5000);
        stop_region(&mut cluster, stopped);
        cluster.run_for(10_000);
        mark_as_restored(&mut cluster, stopped);
        assert!(have_checkpoints_resumed(&mut cluster), "{region_count} regions");
    }
}

#[test]
fn restored_region_catches_up_on_many_checkpoints_while_it_abstains() {
    let mut cluster = Cluster::start();
    cluster.step_ms = 100;
    restore_to_known_height(&mut cluster, true);
    cluster.network.isolate_region(RESTORED);
    cluster.run_for(300_000);
    cluster.step_ms = 10;
    cluster.network.heal_links();
    cluster.wait_for_covering_checkpoint(6000);
}

/// The global leader's head reaches a checkpoint before the other regions record it.
#[test]
fn loss_of_a_head_that_only_the_global_log_has_raises_an_alarm() {
    let mut cluster = Cluster::start();
    let get_recorded_height = |cluster: &Cluster| {
        let cuts = cluster.regions[1..].iter().map(|region| &region.view.foreign_heads);
        cuts.map(|cut| cut.get_height(RegionId(RESTORED as u8))).max().unwrap()
    };
    cluster.run_until(10_000, |cluster| get_known_height(cluster) > get_recorded_height(cluster));
    cluster.network.cut_links(|_, _| true);
    for region in [1, 2] {
        cluster.regions[region].pending.commands.clear();
        cluster.change_leader(region);
    }
    cluster.restore_region(RESTORED, get_recorded_height(&cluster));
    cluster.run_for(10_000);
    cluster.network.heal_links();
    cluster.run_until(5000, |cluster| cluster.regions[1].view.peers[RESTORED].alarm.is_some());
}

/// Its heads are then lower and older than the known ones, like those of a deposed leader.
#[test]
fn rollback_together_with_the_clocks_raises_an_alarm_in_every_region() {
    let mut cluster = Cluster::start();
    let height = cluster.regions[RESTORED].view.height;
    cluster.network.cut_links(|low, _| low != RESTORED);
    cluster.run_for(60_000);
    cluster.clock_offsets_ms[RESTORED] = -60_000;
    cluster.restore_region(RESTORED, height);
    cluster.run_until(1000, |cluster| cluster.regions[RESTORED].gateway.has_lost_history());
    cluster.run_until(3000, |cluster| {
        cluster.regions.iter().all(|region| region.view.peers[RESTORED].alarm.is_some())
    });
}

/// Region 1 has credited a lost hold, whose number the restored region gives to a smaller one. Their
/// link fails after the heads have crossed, and before the alarm of region 1 arrives.
#[test]
fn rolled_back_region_accuses_no_peer_of_a_wrong_total() {
    let submit_transfer = |cluster: &mut Cluster, amount| {
        cluster.submit_transfer(RESTORED, 1);
        if let [Request::Transfer(transfer)] = &mut cluster.regions[RESTORED].pending.requests[..] {
            transfer.amount = Amount::new(amount).unwrap();
        }
    };
    for is_marked in [true, false] {
        let mut cluster = Cluster::start();
        cluster.allow_divergent_checkpoints();
        cluster.network.isolate_region(2);
        cluster.run_for(4000);
        let height = cluster.regions[RESTORED].view.height;
        submit_transfer(&mut cluster, 300);
        cluster.run_for(8000);
        cluster.network.cut_links(|_, _| true);
        let lost_height = cluster.regions[RESTORED].view.height;
        cluster.regions[RESTORED].config.restore_height = if is_marked { height + 1 } else { 0 };
        cluster.restore_region(RESTORED, height);
        submit_transfer(&mut cluster, 1);
        cluster.run_until(600_000, |it| it.regions[RESTORED].view.height > lost_height + 20);
        cluster.network.isolate_region(2);
        // Two round trips for the handshake, one way for the statuses, and half of one for the heads.
        cluster.run_for(550);
        cluster.network.cut_links(|_, _| true);
        cluster.run_for(6000);
        assert!(cluster.regions[1].view.peers[RESTORED].alarm.is_some());
        assert!(cluster.regions[RESTORED].view.peers.iter().all(|peer| peer.alarm.is_none()));
        cluster.network.isolate_region(1);
        cluster.run_for(15_000);
        assert!(!is_marked || !has_diverged(&cluster));
    }
}

/// After a fork of its member sets, each leader of the restored region has such a session. The tenth
/// transfer of each direction is refused, and no outcome arrives before the alarm.
#[test]
fn closure_completes_over_the_session_of_a_removed_replica() {
    let (mut cluster, stopped) = (Cluster::start(), 2);
    let corridors = [(0, stopped), (stopped, 0)];
    cluster.regions.iter_mut().for_each(|region| region.is_drain_paused = true);
    for (from, to) in corridors {
        (0..600).for_each(|_| cluster.submit_transfer(from, to));
    }
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    cluster.regions.iter_mut().for_each(|region| region.is_drain_paused = false);
    cluster.run_for(100);
    let height = cluster.regions[stopped].view.height;
    cluster.run_for(5000);
    (0..stopped).for_each(|it| cluster.regions[it].retired_peer = Some(RegionId(stopped as u8)));
    cluster.restore_region(stopped, height);
    cluster.network.heal_links();
    crate::closure::resume_local_writes(&mut cluster);
    cluster.run_for(20_000);
    for (from, to) in corridors {
        let peer = &cluster.regions[from].view.peers[to];
        assert_eq!((peer.resolved_count, peer.refunded_count), (600, 60), "from region {from}");
    }
    for (from, to) in corridors {
        assert!(cluster.regions[to].view.is_refusal_refunded(RegionId(from as u8), 9));
    }
}

/// Returns two regions whose link is cut, with one unsent hold in `RESTORED`.
fn start_with_unsent_hold() -> Cluster {
    let mut cluster = Cluster::new(2, 200, 1);
    cluster.run_for(3000);
    cluster.network.cut_links(|_, _| true);
    cluster.run_until(10_000, |it| {
        it.regions[RESTORED].view.peers[1].link.mode == LinkMode::Autonomous
    });
    cluster.submit_transfer(RESTORED, 1);
    cluster.run_for(1000);
    cluster
}

/// Restores `RESTORED` with the fence that stops its cancellations.
fn restore_with_fence(cluster: &mut Cluster, height: u64) {
    cluster.restore_region(RESTORED, height);
    let fence = Command::Control(Control::SetHeadConfirmed(RegionId(1), false));
    cluster.regions[RESTORED].pending.commands.push(fence);
    cluster.run_for(1000);
    assert!(needs_confirmation(cluster));
}

fn needs_confirmation(cluster: &Cluster) -> bool {
    cluster.regions[RESTORED].view.channels[1].cancellations.needs_confirmation
}

#[test]
fn deposed_leader_of_the_destination_confirms_no_head() {
    let mut cluster = start_with_unsent_hold();
    let backup_height = cluster.regions[RESTORED].view.height;
    // It keeps the view from before the credit, and commits nothing.
    let (config, log) = (cluster.regions[1].config.clone(), cluster.regions[1].log.clone());
    let mut deposed = Region::new(config.genesis, config.signer, 2, cluster.get_now());
    deposed.log = log;
    deposed.restore_backup(cluster.regions[1].view.height, cluster.get_now());
    deposed.commit_interval_ms = u64::MAX;
    cluster.network.heal_links();
    cluster.drain_and_check(60_000);
    assert_eq!(cluster.regions[1].view.peers[RESTORED].decided_count, 1);

    cluster.network.cut_links(|_, _| true);
    cluster.run_for(4000);
    restore_with_fence(&mut cluster, backup_height);
    let current = std::mem::replace(&mut cluster.regions[1], deposed);
    cluster.network.heal_links();
    cluster.run_for(15_000);
    let is_accepted = cluster.regions[RESTORED].gateway.is_head_accepted_by_peers();
    assert!(!is_accepted, "the wait of the writes has ended");
    assert!(needs_confirmation(&cluster), "the credited hold can be cancelled");

    cluster.regions[1] = current;
    cluster.change_leader(1);
    cluster.run_until(30_000, |it| it.regions[1].view.peers[RESTORED].alarm.is_some());
    assert!(needs_confirmation(&cluster));
}

#[test]
fn head_is_confirmed_once_the_destination_has_committed_its_record() {
    let mut cluster = start_with_unsent_hold();
    let height = cluster.regions[RESTORED].view.height;
    restore_with_fence(&mut cluster, height);
    cluster.network.heal_links();
    cluster.run_until(10_000, |it| !needs_confirmation(it));
    let recorded_head = cluster.regions[1].view.peers[RESTORED].recorded_head.as_ref();
    assert!(recorded_head.unwrap().head.height() > height);
    cluster.run_until(10_000, |it| it.regions[RESTORED].gateway.is_head_accepted_by_peers());
}
