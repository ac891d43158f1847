//! A region that contradicts its signed history is stopped, and the others continue.

use std::sync::Arc;

use zledger_types::{
    Alarm, AlarmError, AlarmKind, AlarmProof, Amount, Head, PrefixProof, RegionId, Stream, Tree,
};

use crate::harness::{ChannelBatchEdit, Cluster};

const FAULTY: usize = 2;

fn get_alarm_kind(cluster: &Cluster, observer: usize) -> Option<AlarmKind> {
    cluster.regions[observer].view.peers[FAULTY].alarm.as_ref().map(|alarm| alarm.kind)
}

/// Checks the alarm of `observer`, that every region records one, and that regions 0 and 1 keep
/// settling and checkpointing.
#[track_caller]
fn check_alarm(cluster: &mut Cluster, observer: usize, expected_kind: AlarmKind) -> Arc<Alarm> {
    cluster.run_until(5000, |cluster| get_alarm_kind(cluster, observer).is_some());
    let peer = cluster.regions[observer].view.peers[FAULTY].clone();
    let alarm = peer.alarm.unwrap();
    assert_eq!(alarm.kind, expected_kind);
    assert_eq!(alarm.evidence.len(), if expected_kind == AlarmKind::InvalidHead { 1 } else { 2 });
    assert_eq!(alarm.region.index(), FAULTY);
    alarm.verify(&cluster.regions[observer].config.genesis).unwrap();
    let number = cluster.get_checkpoint_number(0);
    cluster.submit_transfer(FAULTY, observer);
    cluster.submit_transfer(0, 1);
    cluster.run_for(15_000);
    assert!(cluster.get_checkpoint_number(0) >= number + 8);
    assert_eq!(cluster.regions[observer].view.peers[FAULTY].decided_count, peer.decided_count);
    let honest_link = &cluster.regions[0].view.peers[1];
    assert_eq!(honest_link.resolved_count, honest_link.sent_count);
    assert!(honest_link.alarm.is_none() && cluster.regions[1].view.peers[0].alarm.is_none());
    assert!((0..3).all(|region| get_alarm_kind(cluster, region).is_some()));
    alarm
}

/// Makes the leader of the faulty region send an altered copy of its last head.
fn send_altered_head(cluster: &mut Cluster, alter_head: impl FnOnce(&mut Head)) {
    let region = &mut cluster.regions[FAULTY];
    let mut head = region.cut.get_head(RegionId(FAULTY as u8)).unwrap().clone();
    alter_head(&mut head);
    let mut cut = region.cut.clone();
    cut.0[FAULTY] = Some(region.certify_head(head));
    region.gateway.handle_head(cut);
}

/// Runs until the faulty region has a block after its last signing point, which `send_altered_head`
/// claims.
fn start_with_block_after_signing_point() -> (Cluster, u64) {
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

fn submit_transfers(cluster: &mut Cluster, destination: usize, count: usize) {
    (0..count).for_each(|_| cluster.submit_transfer(FAULTY, destination));
}

/// Makes regions 0 and 1 credit holds of different forks, each while it is cut off from the other
/// for its duration.
fn deliver_two_forks(cluster: &mut Cluster, first_ms: u64, second_ms: u64) {
    rewrite_history(cluster, |cluster| {
        cluster.network.isolate_region(1);
        submit_transfers(cluster, 0, 3);
        cluster.run_until(1000, |cluster| cluster.regions[0].view.peers[FAULTY].decided_count == 3);
        cluster.run_for(first_ms);
        cluster.network.isolate_region(0);
    });
    submit_transfers(cluster, 1, 2);
    cluster.run_until(8000, |cluster| cluster.regions[1].view.peers[FAULTY].decided_count == 2);
    cluster.run_for(second_ms);
    assert!((0..3).all(|region| get_alarm_kind(cluster, region).is_none()));
}

/// Edits the faulty region's two hold batches for region 0, when only the first was delivered.
fn edit_channel_batches(edit: ChannelBatchEdit) -> Cluster {
    let mut cluster = Cluster::start();
    submit_transfers(&mut cluster, 0, 2);
    cluster.drain_and_check(1000);
    cluster.exclude_region(FAULTY);
    submit_transfers(&mut cluster, 0, 2);
    cluster.regions[FAULTY].channel_batch_edit = Some(edit);
    cluster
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
    let (mut cluster, height) = start_with_block_after_signing_point();
    send_altered_head(&mut cluster, |head| head.blocks.size = height);
    check_alarm(&mut cluster, 0, AlarmKind::Fork);
}

#[test]
fn head_that_creates_money_raises_an_alarm() {
    let (mut cluster, height) = start_with_block_after_signing_point();
    send_altered_head(&mut cluster, |head| {
        head.blocks.size = height;
        head.totals.values_mut().for_each(|totals| totals.available += 1);
    });
    check_alarm(&mut cluster, 0, AlarmKind::InvalidHead);
}

#[test]
fn restored_region_gets_no_vote_whichever_region_leads() {
    // Isolating a region moves the global leadership away from it.
    for (seed, absent) in (0..6).flat_map(|seed| (0..2).map(move |absent| (seed, absent))) {
        let mut cluster = Cluster::new(3, 200, seed);
        cluster.step_ms = 20;
        cluster.network.isolate_region(0);
        cluster.run_for(6000);
        cluster.network.isolate_region(absent);
        cluster.run_for(8000);
        cluster.network.heal_links();
        cluster.wait_for_covering_checkpoint(10_000);
        rewrite_history(&mut cluster, |cluster| cluster.run_for(3000));
        let restored = cluster.regions[FAULTY].view.global.clone();
        check_alarm(&mut cluster, 0, AlarmKind::Rollback);
        assert_eq!(cluster.regions[FAULTY].view.global, restored);
    }
}

#[test]
fn region_that_missed_the_lost_history_adopts_the_alarm() {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(1);
    rewrite_history(&mut cluster, |cluster| cluster.run_with_load(8000));
    cluster.run_until(3000, |cluster| get_alarm_kind(cluster, FAULTY).is_some());
    cluster.change_leader(0);
    cluster.change_leader(FAULTY);
    cluster.network.heal_links();
    check_alarm(&mut cluster, 1, AlarmKind::Rollback);
}

#[test]
fn checkpoints_exclude_a_region_whose_forks_were_both_consumed() {
    let mut cluster = Cluster::start();
    deliver_two_forks(&mut cluster, 0, 0);
    cluster.network.cut_links(|_, high| high == FAULTY);
    cluster.run_until(5000, |cluster| get_alarm_kind(cluster, 0).is_some());
    cluster.network.heal_links();
    let kind = get_alarm_kind(&cluster, 0).unwrap();
    check_alarm(&mut cluster, 0, kind);
    let checkpoint = cluster.regions[1].view.global.latest_checkpoint.clone().unwrap();
    let reconciliation = checkpoint.cut.reconcile().unwrap();
    assert_eq!(reconciliation.excluded_regions, [RegionId(FAULTY as u8)]);
    let heads = checkpoint.cut.iter().take(2);
    let available: u64 =
        heads.flat_map(|head| head.head.totals.values()).map(|totals| totals.available).sum();
    let totals = reconciliation.totals.values().next().unwrap();
    assert_eq!((totals.issued, totals.available), (available.into(), available.into()));
}

/// Requires checkpoints in both honest regions that cover their present heights, with equal cuts.
#[track_caller]
pub fn check_checkpoints_resume(cluster: &mut Cluster) {
    let get_latest = |cluster: &Cluster, region: usize| {
        cluster.regions[region].view.global.latest_checkpoint.clone().unwrap()
    };
    let heights = [0, 1].map(|region| cluster.regions[region].view.height);
    cluster.run_until(20_000, |cluster| {
        let [first, second] = [0, 1].map(|region| get_latest(cluster, region));
        first.number == second.number
            && first.cut.0[..FAULTY] == second.cut.0[..FAULTY]
            && (0..2).all(|index| first.cut.get_height(RegionId(index as u8)) > heights[index])
    });
}

/// Two quorums of regions intersect only in the faulty one, so no protocol prevents the divergence.
#[test]
fn checkpoints_resume_after_each_fork_committed_some() {
    let mut base_count = 0;
    for seed in 0..24 {
        let mut cluster = Cluster::new(3, 200, seed);
        cluster.step_ms = 20;
        cluster.run_for(5000);
        cluster.allow_divergent_checkpoints();
        let durations_ms = [0, 1500, 4000, 8000, 30_000];
        let [first_ms, second_ms] =
            [seed, seed / 5].map(|choice| durations_ms[choice as usize % 5]);
        deliver_two_forks(&mut cluster, first_ms, second_ms);
        cluster.network.heal_links();
        cluster.run_until(5000, |cluster| {
            (0..3).all(|region| get_alarm_kind(cluster, region).is_some())
        });
        for _ in 0..seed % 4 {
            cluster.run_for(700);
            cluster.change_leader(seed as usize / 4 % 2);
        }
        check_checkpoints_resume(&mut cluster);
        let kind = get_alarm_kind(&cluster, 0).unwrap();
        check_alarm(&mut cluster, 0, kind);
        let [first, second] = [0, 1].map(|region| cluster.regions[region].view.global.base);
        assert_eq!(first, second);
        base_count += u32::from(first.number > 0);
    }
    assert!(base_count >= 12, "only {base_count} runs diverged");
}

/// No counter of either fork contradicts the other, and the faulty region proves nothing.
#[test]
fn region_that_committed_two_checkpoint_chains_is_named_in_its_absence() {
    let mut cluster = Cluster::start();
    cluster.allow_divergent_checkpoints();
    rewrite_history(&mut cluster, |cluster| {
        cluster.network.isolate_region(1);
        cluster.run_for(8000);
        cluster.network.isolate_region(0);
    });
    cluster.run_for(25_000);
    cluster.network.cut_links(|_, _| true);
    // A new leader has only the last head of the second fork.
    cluster.change_leader(1);
    cluster.run_for(4000);
    cluster.network.isolate_region(FAULTY);
    check_checkpoints_resume(&mut cluster);
    for region in &cluster.regions[..FAULTY] {
        let alarm = region.view.peers[FAULTY].alarm.clone().unwrap();
        assert!(matches!(alarm.proof, Some(AlarmProof::Prefix(Tree::Checkpoints, _))));
        alarm.verify(&region.config.genesis).unwrap();
    }
}

#[test]
fn rewritten_stream_raises_a_fork_alarm() {
    let mut cluster = edit_channel_batches(|channel_batches| {
        channel_batches[0].transfers[0].amount = Amount::new(1000).unwrap()
    });
    let alarm = check_alarm(&mut cluster, 0, AlarmKind::Fork);
    let tree = Tree::Stream(RegionId(0), Stream::Holds);
    assert!(matches!(alarm.proof, Some(AlarmProof::Prefix(actual, _)) if actual == tree));
}

#[test]
fn channel_batch_that_the_state_machine_would_ignore_raises_an_alarm() {
    let edits: [ChannelBatchEdit; 3] = [
        |channel_batches| {
            channel_batches[1].transfers[1].credit_account =
                channel_batches[1].transfers[1].debit_account
        },
        |channel_batches| channel_batches[1].transfers.clear(),
        |channel_batches| channel_batches[1].first_sequence = u64::MAX,
    ];
    for edit in edits {
        let alarm = check_alarm(&mut edit_channel_batches(edit), 0, AlarmKind::InvalidHead);
        assert!(matches!(alarm.proof, Some(AlarmProof::ChannelBatches(_))));
    }
}

/// Checks that region 0 stops the faulty one without moving money, and that checkpoints continue.
#[track_caller]
fn check_totals_alarm(cluster: &mut Cluster) {
    let get_counts = |cluster: &Cluster| {
        let peer = &cluster.regions[0].view.peers[FAULTY];
        (peer.decided_count, peer.resolved_count)
    };
    let counts = get_counts(cluster);
    cluster.run_until(5000, |cluster| get_alarm_kind(cluster, 0) == Some(AlarmKind::InvalidHead));
    cluster.submit_transfer(0, 1);
    cluster.run_for(2000);
    assert_eq!(get_counts(cluster), counts);
    assert!(cluster.regions[1].view.peers[0].alarm.is_none());
    check_checkpoints_resume(cluster);
}

#[test]
fn holds_whose_amounts_differ_from_the_head_are_refused() {
    let edits: [ChannelBatchEdit; 3] = [
        |channel_batches| channel_batches[1].transfers[0].amount = Amount::new(1000).unwrap(),
        |channel_batches| {
            channel_batches[1]
                .transfers
                .iter_mut()
                .for_each(|transfer| transfer.amount = Amount::new(1).unwrap())
        },
        |channel_batches| channel_batches[1].transfers[1].currency = "EUR".parse().unwrap(),
    ];
    edits.into_iter().for_each(|edit| check_totals_alarm(&mut edit_channel_batches(edit)));
}

#[test]
fn outcomes_whose_amounts_differ_from_the_head_are_refused() {
    /// Changes the amount credited from region 0, and keeps the head balanced.
    fn shift_credited_amount(head: &mut Head, offset: i8) {
        for (currency, flows) in &mut head.channels[0].flows {
            let available = &mut head.totals.get_mut(currency).unwrap().available;
            *available = available.strict_add_signed(offset.into());
            flows.credited.amount = flows.credited.amount.strict_add_signed(offset.into());
        }
    }
    let edits: [fn(&mut Head); 2] =
        [|head| shift_credited_amount(head, -1), |head| shift_credited_amount(head, 1)];
    for edit in edits {
        let mut cluster = Cluster::start();
        cluster.exclude_region(FAULTY);
        cluster.regions[FAULTY].head_edit = edit;
        cluster.submit_transfer(0, FAULTY);
        check_totals_alarm(&mut cluster);
    }
}

#[test]
fn channel_batches_that_overlap_raise_an_alarm() {
    let mut cluster = Cluster::start();
    cluster.exclude_region(FAULTY);
    submit_transfers(&mut cluster, 0, 600);
    cluster.regions[FAULTY].channel_batch_edit =
        Some(|channel_batches| channel_batches[1].first_sequence -= 1);
    cluster.run_until(1000, |cluster| cluster.regions[0].view.peers[FAULTY].decided_count > 0);
    check_alarm(&mut cluster, 0, AlarmKind::InvalidHead);
}

#[test]
fn evidence_from_an_honest_chain_proves_nothing() {
    let mut cluster = Cluster::start();
    let get_head = |cluster: &Cluster| cluster.regions[FAULTY].cut.0[FAULTY].clone().unwrap();
    let old = get_head(&cluster);
    cluster.run_with_load(1000);
    let new = get_head(&cluster);
    let (region, genesis) = (RegionId(FAULTY as u8), &cluster.regions[0].config.genesis);
    let valid = cluster.regions[FAULTY].prove_prefix(old.head.height(), new.head.height());
    let corrupted = PrefixProof { root: new.head.blocks.root, ..valid.clone() };
    let proofs = [valid, corrupted].map(|proof| Some(AlarmProof::Prefix(Tree::Blocks, proof)));
    for kind in [AlarmKind::Fork, AlarmKind::Rollback, AlarmKind::InvalidHead] {
        for heads in [&[&old, &new][..], &[&new, &old], &[&new, &new], &[&new], &[]] {
            for proof in proofs.iter().cloned().chain([None]) {
                let evidence = heads.iter().copied().cloned().collect();
                let alarm = Alarm { region, kind, evidence, proof };
                assert_eq!(alarm.verify(genesis), Err(AlarmError::Unproven(kind)));
            }
        }
    }
    let mut unsigned = Arc::unwrap_or_clone(new);
    unsigned.head.channels.clear();
    let evidence = vec![Arc::new(unsigned)];
    let alarm = Alarm { region, kind: AlarmKind::InvalidHead, evidence, proof: None };
    assert!(matches!(alarm.verify(genesis), Err(AlarmError::Signature(_))));
}

/// The faulty region overstates its credits from region 0, in heads that only region 1 receives.
fn overstate_to_third_region() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.submit_transfer(0, FAULTY);
    cluster.drain_and_check(1000);
    cluster.network.cut_links(|low, high| (low, high) == (0, FAULTY));
    cluster.exclude_region(FAULTY);
    cluster.regions[FAULTY].head_edit = |head| {
        head.totals.values_mut().for_each(|totals| totals.available += 1);
        head.channels[0].flows.values_mut().for_each(|flows| flows.credited.amount += 1);
    };
    cluster.run_for(10_000);
    cluster
}

#[test]
fn wrong_total_that_only_a_third_region_receives_raises_an_alarm() {
    check_totals_alarm(&mut overstate_to_third_region());
}

#[test]
fn third_region_adopts_the_alarm_about_a_wrong_total() {
    let kind = get_alarm_kind(&overstate_to_third_region(), 1);
    assert_eq!(kind, Some(AlarmKind::InvalidHead), "the stalled region has no alarm");
}

/// The faulty region understates what it has sent to region 0, and claims to have stopped that.
/// Region 1 then has heads of the two that contradict each other.
#[test]
fn third_region_adopts_no_false_alarm_about_an_honest_total() {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(1);
    cluster.submit_transfer(FAULTY, 0);
    cluster.drain_and_check(5000);
    cluster.network.cut_links(|_, _| true);
    cluster.allow_several_exclusions();
    [1, FAULTY].into_iter().for_each(|region| cluster.exclude_region(region));
    cluster.regions[FAULTY].head_edit = |head| {
        head.channels[0].is_stopped = true;
        head.totals.values_mut().for_each(|totals| totals.available += 1);
        for flows in head.channels[0].flows.values_mut() {
            flows.sent.amount -= 1;
            flows.released.amount -= 1;
        }
    };
    cluster.run_for(4000);
    cluster.network.isolate_region(0);
    cluster.run_for(5000);
    cluster.network.cut_links(|low, high| (low, high) == (0, FAULTY));
    cluster.run_for(15_000);
    assert!(cluster.regions[1].view.peers[0].alarm.is_none());
    assert!(get_alarm_kind(&cluster, 1).is_some());
}

#[test]
#[should_panic(expected = "one number has two checkpoints")]
fn region_that_hides_its_fork_cannot_split_the_checkpoints() {
    let mut cluster = Cluster::start();
    cluster.allow_divergent_checkpoints();
    deliver_two_forks(&mut cluster, 8000, 8000);
    let [first, second] = [0, 1].map(|region| cluster.regions[region].list_checkpoints());
    let is_prefix = first.iter().zip(&second).all(|(first, second)| first == second);
    assert!(is_prefix, "one number has two checkpoints");
}
