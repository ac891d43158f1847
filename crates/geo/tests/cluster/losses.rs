//! What a region does about the blocks that it, or a majority of the regions, has lost.

use zledger_geo::BlockLoss;
use zledger_types::{
    AdminAction, Checkpoint, Command, Control, HoldEnding, LinkMode, ProtocolVersion, RegionId,
    get_unix_ms,
};

use crate::closure::{record_verdict, submit_action};
use crate::harness::Cluster;
use crate::restore::{declare_loss, mark_as_restored};

/// Restores `region` to `height`, as a recovery that accepts the loss of the later blocks does.
fn restore_with_loss(cluster: &mut Cluster, region: usize, height: u64) {
    let state = &mut cluster.regions[region];
    state.config.restore_height = height + 1;
    state.config.last_loss = Some(BlockLoss { base_height: height });
    cluster.allow_several_exclusions();
    cluster.allow_divergent_checkpoints();
    cluster.restore_region(region, height);
}

/// Lets regions 1 and 2 publish checkpoints for `duration_ms` without region 0, and then cuts all
/// links. Returns the checkpoints, and a height of each from before those that the other has not
/// exceeded. For odd seeds region 0 was the leader, and has uncommitted entries.
fn publish_without_third_region(
    seed: u64,
    duration_ms: u64,
) -> (Cluster, Vec<Checkpoint>, [u64; 3]) {
    let mut cluster = Cluster::new(3, 200, seed);
    cluster.step_ms = 20;
    cluster.network.isolate_region(if seed.is_multiple_of(2) { 0 } else { 2 });
    cluster.run_for(5000);
    cluster.network.heal_links();
    cluster.run_for(3000);
    cluster.network.cut_links(|_, _| true);
    cluster.run_for(4000);
    let heights = [0, 1, 2].map(|region| cluster.regions[region].view.height);
    cluster.network.isolate_region(0);
    cluster.run_for(duration_ms);
    cluster.network.cut_links(|_, _| true);
    cluster.run_for(4000);
    let published = cluster.regions[1].list_checkpoints();
    assert!(published.len() as u64 > cluster.get_checkpoint_number(0) + 3);
    (cluster, published, heights)
}

/// Waits until `region` has a new checkpoint, and compares its numbers with `published`.
fn assert_no_number_is_reused(cluster: &mut Cluster, region: usize, published: &[Checkpoint]) {
    let height = cluster.regions[region].view.height;
    cluster.run_until(60_000, |cluster| {
        cluster.regions[region].view.get_checkpointed_head().is_some_and(|it| it.height() > height)
    });
    cluster.run_for(3000);
    let checkpoints = cluster.regions[region].list_checkpoints();
    for (new, old) in checkpoints.iter().zip(published) {
        assert!(new.is_placeholder() || new == old, "checkpoint {} has two values", old.number);
    }
    assert!(!checkpoints.last().unwrap().is_placeholder());
}

#[test]
fn numbers_that_two_restored_regions_have_lost_are_skipped() {
    let mut has_stale_entry = false;
    for seed in 0..8 {
        let (mut cluster, published, heights) = publish_without_third_region(seed, 10_000);
        has_stale_entry |= !cluster.regions[0].view.global.uncommitted.is_empty();
        (1..3).for_each(|region| restore_with_loss(&mut cluster, region, heights[region]));
        cluster.network.heal_links();
        (0..3).for_each(|region| assert_no_number_is_reused(&mut cluster, region, &published));
        let chains = [0, 1, 2].map(|region| cluster.regions[region].list_checkpoints());
        assert!(chains.iter().all(|chain| chain.iter().zip(&chains[0]).all(|(a, b)| a == b)));
    }
    assert!(has_stale_entry, "no seed left the third region with an uncommitted entry");
}

#[test]
fn numbers_that_a_declared_loss_gives_up_are_skipped() {
    for seed in 0..8 {
        let (mut cluster, published, heights) = publish_without_third_region(seed, 10_000);
        restore_with_loss(&mut cluster, 2, heights[2]);
        cluster.network.isolate_region(1);
        declare_loss(&mut cluster, 1);
        assert_no_number_is_reused(&mut cluster, 0, &published);
    }
}

#[test]
fn interrupted_skip_covers_a_long_loss_and_does_not_start_over() {
    let (mut cluster, published, heights) = publish_without_third_region(0, 400_000);
    (1..3).for_each(|region| restore_with_loss(&mut cluster, region, heights[region]));
    cluster.network.heal_links();
    cluster.run_until(60_000, |cluster| cluster.get_checkpoint_number(0) > 200);
    (0..3).for_each(|region| cluster.change_leader(region));
    assert_no_number_is_reused(&mut cluster, 0, &published);
    let elapsed_s = cluster.get_now().monotonic_ms() / 1000;
    assert!(cluster.get_checkpoint_number(0) < 2 * elapsed_s + 100);
}

#[test]
fn clocks_of_one_region_do_not_lengthen_a_skip() {
    for fast_region in 0..3 {
        let (mut cluster, published, heights) = publish_without_third_region(0, 10_000);
        (1..3).for_each(|region| restore_with_loss(&mut cluster, region, heights[region]));
        cluster.clock_offsets_ms[fast_region] = 12 * 3_600_000;
        cluster.network.heal_links();
        assert_no_number_is_reused(&mut cluster, 0, &published);
        assert!(cluster.get_checkpoint_number(0) < 400, "region {fast_region} is ahead");
    }
}

#[test]
fn only_region_skips_the_numbers_that_it_has_lost() {
    let mut cluster = Cluster::new(1, 200, 1);
    cluster.run_for(3000);
    let height = cluster.regions[0].view.height;
    cluster.run_for(10_000);
    let published = cluster.regions[0].list_checkpoints();
    restore_with_loss(&mut cluster, 0, height);
    assert_no_number_is_reused(&mut cluster, 0, &published);
}

#[test]
fn no_number_is_skipped_after_power_cuts_and_the_loss_of_a_minority() {
    for version in [ProtocolVersion::V4, ProtocolVersion::LATEST] {
        let mut cluster = Cluster::with_protocol_version(3, 200, 1, version);
        cluster.run_for(5000);
        mark_as_restored(&mut cluster, 3);
        let height = cluster.regions[0].view.height;
        restore_with_loss(&mut cluster, 0, height);
        cluster.wait_for_covering_checkpoint(20_000);
        assert!(!cluster.regions[1].list_checkpoints().iter().any(Checkpoint::is_placeholder));
    }
}

/// Restores region 0 to its present height, at which it has sent none of its holds for region 1.
fn restore_with_unsent_holds(cluster: &mut Cluster) {
    let (height, link) = (cluster.regions[0].view.height, cluster.regions[0].view.peers[1].link);
    restore_with_loss(cluster, 0, height);
    let first_block = [
        Control::SetHeadConfirmed(RegionId(1), false),
        Control::SetLinkState(RegionId(1), link.with_send_limit(0)),
    ];
    cluster.regions[0].pending.commands.extend(first_block.map(Command::Control));
    cluster.run_for(1000);
}

/// The 700 holds fill two channel batches, and a part of the open one.
#[test]
fn holds_that_the_lost_blocks_may_have_cancelled_are_refunded_and_later_ones_are_sent() {
    for leader_change_ms in [0, 300, 600, 900, 1200] {
        let mut cluster = Cluster::new(2, 200, 1);
        cluster.run_for(3000);
        cluster.network.cut_links(|_, _| true);
        cluster
            .run_until(10_000, |it| it.regions[0].view.peers[1].link.mode == LinkMode::Autonomous);
        (0..700).for_each(|_| cluster.submit_transfer(0, 1));
        cluster.run_for(1000);
        restore_with_unsent_holds(&mut cluster);
        (0..9).for_each(|_| cluster.submit_transfer(0, 1));
        cluster.run_for(40_000);
        assert_eq!(cluster.regions[0].view.peers[1].refunded_count, 0, "no head is confirmed");
        cluster.network.heal_links();
        cluster.run_for(leader_change_ms);
        cluster.change_leader(0);
        cluster.run_until(60_000, Cluster::is_drained);
        assert_eq!(cluster.regions[0].view.peers[1].refunded_count, 700);
        assert_eq!(cluster.regions[1].view.peers[0].decided_count, 709);
        cluster
            .run_until(60_000, |it| it.regions[0].view.peers[1].link.mode == LinkMode::Connected);
    }
}

/// Corrects the clocks of `region`, which must be ahead, and resets its time.
fn reset_time(cluster: &mut Cluster, region: usize) {
    cluster.clock_offsets_ms[region] = 0;
    submit_action(cluster, region, AdminAction::ResetTime);
    cluster.run_for(1000);
    let time_ms = get_unix_ms(cluster.regions[region].ledger.time_ms());
    assert!(time_ms <= cluster.get_now().unix_ms, "the time is reset");
}

/// The base has 300 holds, half of them with a time in the future. 300 follow it.
#[test]
fn holds_are_refunded_after_a_loss_by_their_height_and_not_by_their_time() {
    #[derive(Debug, PartialEq)]
    enum Reset {
        BeforeLoss,
        AfterLoss,
        Never,
    }
    let submit_holds = |cluster: &mut Cluster, count| {
        (0..count).for_each(|_| cluster.submit_transfer(0, 1));
        cluster.run_for(1000);
    };
    for reset in [Reset::BeforeLoss, Reset::AfterLoss, Reset::Never] {
        let mut cluster = Cluster::new(2, 200, 1);
        cluster.run_for(3000);
        cluster.network.cut_links(|_, _| true);
        cluster
            .run_until(10_000, |it| it.regions[0].view.peers[1].link.mode == LinkMode::Autonomous);
        cluster.clock_offsets_ms[0] = 3_600_000;
        submit_holds(&mut cluster, 150);
        cluster.clock_offsets_ms[0] = 0;
        if reset == Reset::BeforeLoss {
            reset_time(&mut cluster, 0);
        }
        submit_holds(&mut cluster, 150);
        restore_with_unsent_holds(&mut cluster);
        if reset == Reset::AfterLoss {
            reset_time(&mut cluster, 0);
        }
        submit_holds(&mut cluster, 300);
        cluster.change_leader(0);
        cluster.network.heal_links();
        cluster.run_until(60_000, Cluster::is_drained);
        // The destination refuses every tenth hold that it receives.
        assert_eq!(cluster.regions[0].view.peers[1].refunded_count, 300 + 30, "{reset:?}");
        assert_eq!(cluster.regions[1].view.peers[0].decided_count, 600, "{reset:?}");
    }
}

/// A known issue: a stopped channel ignores the send limit, and its destination confirms no head.
#[test]
#[should_panic(expected = "a hold that the lost blocks may have cancelled is released")]
fn hold_that_the_lost_blocks_may_have_cancelled_is_refunded_after_a_declared_loss() {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(1);
    cluster.run_until(10_000, |it| it.regions[0].view.peers[1].link.mode == LinkMode::Autonomous);
    cluster.submit_transfer(0, 1);
    cluster.run_for(1000);
    restore_with_unsent_holds(&mut cluster);
    cluster.exclude_region(1);
    declare_loss(&mut cluster, 1);
    cluster.run_for(5000);
    record_verdict(&mut cluster, (0, 1), HoldEnding::Release);
    cluster.run_until(60_000, Cluster::is_drained);
    let refunded_count = cluster.regions[0].view.peers[1].refunded_count;
    assert_eq!(refunded_count, 1, "a hold that the lost blocks may have cancelled is released");
}

/// A known issue: the skip counts from the time of the last surviving checkpoint.
#[test]
#[should_panic(expected = "has two values")]
fn lost_numbers_are_skipped_if_the_last_surviving_checkpoint_is_in_the_future() {
    let mut cluster = Cluster::new(1, 200, 1);
    cluster.clock_offsets_ms[0] = 3_600_000;
    cluster.run_for(3000);
    let height = cluster.regions[0].view.height;
    reset_time(&mut cluster, 0);
    cluster.run_for(100_000);
    let published = cluster.regions[0].list_checkpoints();
    restore_with_loss(&mut cluster, 0, height);
    assert_no_number_is_reused(&mut cluster, 0, &published);
}

#[test]
fn region_is_silent_only_if_an_established_leader_has_no_path_to_it() {
    let is_silent =
        |cluster: &Cluster| cluster.regions[0].gateway.is_silent(cluster.get_now(), RegionId(1));
    let mut cluster = Cluster::start();
    cluster.network.cut_links(|low, high| (low, high) == (0, 1));
    for _ in 0..2 {
        for _ in 0..200 {
            cluster.run_for(100);
            assert!(!is_silent(&cluster), "region 2 reaches it");
        }
        cluster.change_leader(0);
    }
    cluster.run_for(20_000);
    cluster.network.isolate_region(1);
    assert!(cluster.run_until(10_000, is_silent) >= 1000);
    cluster.change_leader(0);
    assert!(cluster.run_until(10_000, is_silent) >= 9000);
}
