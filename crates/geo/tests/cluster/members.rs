//! Member sets reach every region, and two successors of one set are a fork.

use std::sync::{Arc, Mutex};

use tracing::subscriber::DefaultGuard;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::alarms::check_checkpoints_resume;
use crate::harness::{Cluster, NetworkEvent, Region};

const ORIGIN: usize = 2;

fn get_set_number(cluster: &Cluster, observer: usize) -> u32 {
    cluster.regions[observer].view.membership.history.get_latest(RegionId(ORIGIN as u8)).number
}

fn get_alarm(cluster: &Cluster, observer: usize) -> Option<Arc<Alarm>> {
    cluster.regions[observer].view.peers[ORIGIN].alarm.clone()
}

/// Returns the trust root with the sets that `observer` has recorded.
fn get_genesis(cluster: &Cluster, observer: usize) -> Genesis {
    let Region { view, config, .. } = &cluster.regions[observer];
    config.genesis.with_member_history(view.membership.history.clone())
}

/// The chain and the signing key of `ORIGIN`.
struct Backup {
    height: u64,
    signer: Arc<Signer>,
}

impl Backup {
    fn create(cluster: &Cluster) -> Self {
        let region = &cluster.regions[ORIGIN];
        Self { height: region.view.height, signer: region.config.signer.clone() }
    }

    fn restore(self, cluster: &mut Cluster) {
        cluster.regions[ORIGIN].config.signer = self.signer;
        cluster.restore_region(ORIGIN, self.height);
    }
}

/// Commits both blocks of `change`. The region's only voter keeps its key.
fn change_members(cluster: &mut Cluster, change: MemberChange) {
    change_members_and_signer(cluster, change, cluster.regions[ORIGIN].config.signer.clone());
}

/// Commits both blocks of `change`. `signer` certifies the heads from the second block on.
fn change_members_and_signer(cluster: &mut Cluster, change: MemberChange, signer: Arc<Signer>) {
    let (id, action) = (TransferId([0xad; 16]), AdminAction::ChangeMembers(change));
    let request = AdminRequest { id, operator: CredentialId::default(), action };
    cluster.regions[ORIGIN].pending.requests.push(Request::Administer(Box::new(request)));
    cluster.run_until(100, |cluster| cluster.regions[ORIGIN].view.membership.pending.is_some());
    let region = &mut cluster.regions[ORIGIN];
    let set = region.view.membership.pending.clone().unwrap();
    let mut signatures =
        Vec::from([&region.config.signer, &signer].map(|it| it.sign(set.compute_hash())));
    signatures.dedup_by_key(|signature| signature.replica);
    region.config.signer = signer;
    let control = Control::RecordMemberSet(Arc::new(EndorsedMemberSet { set, signatures }));
    region.pending.commands.push(Command::Control(control));
    cluster.run_until(100, |cluster| cluster.regions[ORIGIN].view.membership.pending.is_none());
}

fn add_learner(cluster: &mut Cluster, replica: u8, key_byte: u8) -> Arc<Signer> {
    let key = SigningKey::from_bytes(&[key_byte; 32]);
    let signer = Signer { replica, key, ..Signer::clone(&cluster.regions[ORIGIN].config.signer) };
    let (address, api_url) = ("10.0.0.1:1".to_owned(), "https://10.0.0.1".to_owned());
    let endpoints = Endpoints { peer_address: address.clone(), wan_address: address, api_url };
    let enrollment = Enrollment::new(&signer, Some(endpoints));
    change_members(cluster, MemberChange::AddLearner(Box::new(enrollment)));
    Arc::new(signer)
}

/// The gateway keeps its old key, like a deposed leader that learns of the new set from a peer.
fn rotate_key(cluster: &mut Cluster, key_byte: u8) {
    let key = SigningKey::from_bytes(&[key_byte; 32]);
    let signer = Signer { key, ..Signer::clone(&cluster.regions[ORIGIN].config.signer) };
    let change = MemberChange::RotateKey(Box::new(Enrollment::new(&signer, None)));
    change_members_and_signer(cluster, change, Arc::new(signer));
}

#[test]
fn long_chain_arrives_through_a_relay_after_an_outage() {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(0);
    add_and_remove_learners(&mut cluster, 150, 100);
    assert_eq!(get_set_number(&cluster, 0), 0);
    cluster.network.cut_links(|from, to| from != 1 && to != 1);
    cluster.run_until(10_000, |cluster| get_set_number(cluster, 0) == 300);
    cluster.network.heal_links();
    cluster.submit_transfer(ORIGIN, 0);
    cluster.drain_and_check(20_000);
}

/// Appends `2 * learner_count` sets, which differ for each `first_key_byte`.
fn add_and_remove_learners(cluster: &mut Cluster, learner_count: u8, first_key_byte: u8) {
    for replica in 1..=learner_count {
        add_learner(cluster, replica, first_key_byte + replica);
        change_members(cluster, MemberChange::Remove(replica));
    }
}

/// Restores `ORIGIN` between two calls of `extend_chain`, which get the branch 0 and 1.
fn assert_fork_raises_an_alarm_in_every_region(extend_chain: fn(&mut Cluster, u8)) {
    let mut cluster = Cluster::start();
    let backup = Backup::create(&cluster);
    extend_chain(&mut cluster, 0);
    cluster
        .run_until(2000, |cluster| get_set_number(cluster, 0) == get_set_number(cluster, ORIGIN));
    cluster.network.isolate_region(ORIGIN);
    backup.restore(&mut cluster);
    extend_chain(&mut cluster, 1);
    cluster.network.heal_links();
    cluster.run_until(8000, |cluster| (0..3).all(|region| get_alarm(cluster, region).is_some()));
    let alarm = get_alarm(&cluster, 0).unwrap();
    assert!(matches!(alarm.proof, Some(AlarmProof::MemberSets(_))), "{alarm:?}");
    assert_eq!(alarm.verify(&cluster.regions[0].config.genesis), Ok(()));
}

#[test]
fn two_successors_raise_a_fork_alarm_in_every_region() {
    assert_fork_raises_an_alarm_in_every_region(|cluster, branch| {
        add_learner(cluster, 1, 101 + branch);
    });
}

#[test]
fn fork_is_found_behind_more_sets_than_one_cursor_is_answered_with() {
    assert_fork_raises_an_alarm_in_every_region(|cluster, branch| {
        add_and_remove_learners(cluster, 150, 100 + branch);
        // Otherwise the heads would reveal the fork.
        rotate_key(cluster, 252 + branch);
    });
}

/// Makes `destination`, which alone is connected, credit a hold under the key with `key_byte`.
fn deliver_with_new_key(cluster: &mut Cluster, destination: usize, key_byte: u8) {
    cluster.network.cut_links(|_, _| true);
    rotate_key(cluster, key_byte);
    cluster.run_for(500);
    cluster.network.isolate_region(1 - destination);
    cluster.submit_transfer(ORIGIN, destination);
    cluster.run_until(20_000, |cluster| {
        cluster.regions[destination].view.peers[ORIGIN].decided_count == 1
    });
}

/// Makes regions 0 and 1 accept different keys of `ORIGIN`, and commit checkpoints with it for
/// their `durations_ms`.
fn fork_keys(cluster: &mut Cluster, durations_ms: [u64; 2]) {
    cluster.allow_divergent_checkpoints();
    cluster.exclude_region(ORIGIN);
    let backup = Backup::create(cluster);
    deliver_with_new_key(cluster, 0, 101);
    cluster.run_for(durations_ms[0]);
    cluster.network.cut_links(|_, _| true);
    backup.restore(cluster);
    deliver_with_new_key(cluster, 1, 102);
    cluster.run_for(durations_ms[1]);
}

#[test]
fn honest_regions_keep_settling_and_checkpointing_after_they_accepted_different_keys() {
    for seed in 0..18 {
        let mut cluster = Cluster::new(3, 200, seed);
        cluster.step_ms = 20;
        cluster.run_for(5000);
        fork_keys(
            &mut cluster,
            [seed, seed / 3].map(|choice| [0, 4000, 12_000][choice as usize % 3]),
        );
        cluster.network.heal_links();
        cluster.submit_transfer(0, 1);
        cluster.submit_transfer(1, 0);
        cluster.run_until(60_000, |cluster| {
            let is_settled =
                |region: usize| cluster.regions[region].view.peers[1 - region].resolved_count == 1;
            (0..2).all(|region| get_alarm(cluster, region).is_some() && is_settled(region))
        });
        check_checkpoints_resume(&mut cluster);
        cluster.change_leader(seed as usize % 2);
        check_checkpoints_resume(&mut cluster);
        for (index, Region { view, .. }) in cluster.regions[..ORIGIN].iter().enumerate() {
            let genesis = get_genesis(&cluster, index);
            let cut = &view.global.latest_checkpoint.as_ref().unwrap().cut;
            assert_eq!(cut.iter().try_for_each(|certified| certified.verify(&genesis)), Ok(()));
            assert!(cut.reconcile().is_ok(), "seed {seed}");
        }
    }
}

#[test]
fn rollback_to_before_a_rotation_raises_an_alarm_in_every_region() {
    // The restored chain is above the rotation's height, and ends below or above the lost one.
    for (lost_ms, restored_ms, expected_kind) in
        [(20_000, 3000, AlarmKind::Rollback), (1000, 20_000, AlarmKind::Fork)]
    {
        let mut cluster = Cluster::start();
        let backup = Backup::create(&cluster);
        cluster.network.cut_links(|low, high| (low, high) == (0, 1));
        rotate_key(&mut cluster, 101);
        cluster.run_for(lost_ms);
        cluster.network.isolate_region(ORIGIN);
        backup.restore(&mut cluster);
        cluster.run_for(restored_ms);
        cluster.network.heal_links();
        cluster
            .run_until(5000, |cluster| (0..3).all(|region| get_alarm(cluster, region).is_some()));
        let (alarm, genesis) = (get_alarm(&cluster, 0).unwrap(), get_genesis(&cluster, 0));
        assert_eq!((alarm.kind, alarm.verify(&genesis)), (expected_kind, Ok(())));
        assert!(alarm.evidence[1].verify(&genesis).is_err(), "expected a retired key");
        check_checkpoints_resume(&mut cluster);
    }
}

/// The rotation retires the key of the lost head, which every later checkpoint keeps.
#[test]
fn rotation_below_a_lost_head_does_not_split_the_checkpoints() {
    for (is_rotation_first, is_lagging) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start();
        let backup = Backup::create(&cluster);
        if is_lagging {
            cluster.network.isolate_region(1);
        }
        cluster.run_with_load(20_000);
        if is_rotation_first {
            cluster.network.isolate_region(ORIGIN);
        }
        backup.restore(&mut cluster);
        cluster.run_for(3000);
        cluster.allow_retired_head(ORIGIN);
        rotate_key(&mut cluster, 101);
        cluster.run_for(1000);
        cluster.network.heal_links();
        cluster.run_until(8000, |cluster| {
            (0..2).all(|it| get_alarm(cluster, it).is_some() && get_set_number(cluster, it) == 1)
        });
        for region in 0..2 {
            cluster.change_leader(region);
            cluster.run_for(5000);
            check_checkpoints_resume(&mut cluster);
        }
        assert_eq!([0, 1].map(|it| cluster.regions[it].view.global.base.number), [0, 0]);
    }
}

/// Region 0 has a hold for `ORIGIN`, which loses `lost_change`, and rotates its key after the alarm if
/// `is_rotated`. Returns whether the hold ends.
fn is_hold_ended_after_lost_set(is_rotated: bool, lost_change: fn(&mut Cluster)) -> bool {
    let mut cluster = Cluster::start();
    let backup = Backup::create(&cluster);
    lost_change(&mut cluster);
    cluster.run_for(3000);
    backup.restore(&mut cluster);
    cluster.regions[ORIGIN].has_keys = true;
    cluster.submit_transfer(0, ORIGIN);
    cluster.run_until(8000, |cluster| (0..3).all(|it| get_alarm(cluster, it).is_some()));
    if is_rotated {
        rotate_key(&mut cluster, 102);
    }
    cluster.run_for(10_000);
    cluster.change_leader(ORIGIN);
    crate::closure::resume_local_writes(&mut cluster);
    cluster.run_for(20_000);
    check_checkpoints_resume(&mut cluster);
    let peer = &cluster.regions[0].view.peers[ORIGIN];
    assert_eq!(peer.sent_count, 1);
    peer.resolved_count == 1
}

#[test]
fn final_head_of_a_fork_of_the_sets_ends_a_hold() {
    assert!(is_hold_ended_after_lost_set(true, |cluster| _ = add_learner(cluster, 1, 101)));
}

/// The lost set needs two signatures of a head, and the surviving chain has one voter.
#[test]
fn final_head_above_a_lost_promotion_ends_a_hold() {
    assert!(is_hold_ended_after_lost_set(false, |cluster| {
        add_learner(cluster, 1, 101);
        cluster.regions[ORIGIN].has_keys = false;
        change_members(cluster, MemberChange::Promote(1));
        cluster.run_for(1000);
    }));
}

/// Whoever kept the retired keys could sign the same fork.
#[test]
fn fork_that_only_retired_keys_endorsed_ends_no_hold() {
    assert!(!is_hold_ended_after_lost_set(true, |cluster| rotate_key(cluster, 101)));
}

/// The peers have the set, but no head of the lost blocks.
#[test]
fn region_that_lost_its_own_set_raises_an_alarm_about_itself() {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(ORIGIN);
    cluster.run_for(1000);
    let backup = Backup::create(&cluster);
    rotate_key(&mut cluster, 101);
    let endorsed = cluster.regions[ORIGIN].view.membership.history.list_endorsed().last().cloned();
    let control = Control::RecordMemberSet(endorsed.unwrap());
    cluster.regions[0].pending.commands.push(Command::Control(control));
    backup.restore(&mut cluster);
    cluster.run_for(1000);
    // A gateway reads other regions' recorded sets only at its start.
    cluster.change_leader(0);
    cluster.run_for(2000);
    cluster.network.heal_links();
    cluster.run_until(5000, |cluster| get_alarm(cluster, ORIGIN).is_some());
    assert_eq!(get_alarm(&cluster, ORIGIN).unwrap().kind, AlarmKind::Rollback);
    check_checkpoints_resume(&mut cluster);
}

/// Restores `ORIGIN` to long before a rotation, with the key that `select_signer` takes from the
/// old and the new one. It certifies no head, and reaches region 0 alone.
fn restore_without_heads(select_signer: fn([Arc<Signer>; 2]) -> Arc<Signer>) -> Cluster {
    let mut cluster = Cluster::start();
    let Backup { height, signer: old } = Backup::create(&cluster);
    cluster.run_with_load(5000);
    rotate_key(&mut cluster, 101);
    cluster.run_for(1000);
    let signer = select_signer([old, cluster.regions[ORIGIN].config.signer.clone()]);
    cluster.network.cut_links(|low, high| (low, high) == (1, ORIGIN));
    Backup { height, signer }.restore(&mut cluster);
    cluster.regions[ORIGIN].has_keys = false;
    cluster.run_until(4000, |cluster| get_alarm(cluster, ORIGIN).is_some());
    cluster
}

#[test]
fn region_without_its_old_keys_admits_its_rollback_to_every_region() {
    let mut cluster = restore_without_heads(|[_, new]| new);
    cluster.run_until(1000, |cluster| (0..3).all(|region| get_alarm(cluster, region).is_some()));
    check_checkpoints_resume(&mut cluster);
}

#[test]
fn admission_with_a_retired_key_stops_no_channel() {
    let mut cluster = restore_without_heads(|[old, _]| old);
    cluster.run_for(5000);
    assert_eq!([0, 1].map(|region| get_alarm(&cluster, region)), [None, None]);
}

/// Makes the next sessions of `ORIGIN` those of a removed replica.
fn retire_leader(cluster: &mut Cluster) {
    (0..ORIGIN)
        .for_each(|region| cluster.regions[region].retired_peer = Some(RegionId(ORIGIN as u8)));
}

#[test]
fn rollback_is_verified_over_the_session_of_a_removed_replica() {
    let mut cluster = Cluster::start();
    let backup = Backup::create(&cluster);
    cluster.run_with_load(3000);
    retire_leader(&mut cluster);
    backup.restore(&mut cluster);
    cluster.run_until(2000, |cluster| (0..3).all(|region| get_alarm(cluster, region).is_some()));
    assert_eq!(get_alarm(&cluster, 0).unwrap().verify(&get_genesis(&cluster, 0)), Ok(()));
}

#[test]
fn removed_replica_exchanges_no_channel_batch_head_or_vote() {
    let mut cluster = Cluster::start();
    retire_leader(&mut cluster);
    cluster.change_leader(ORIGIN);
    cluster.regions[ORIGIN].stop_deposed_leader();
    cluster.run_for(2000);
    let get_progress = |cluster: &Cluster| {
        let view = &cluster.regions[ORIGIN].view;
        (view.foreign_heads.clone(), view.global.get_checkpoint_number())
    };
    let progress = get_progress(&cluster);
    cluster.submit_transfer(0, ORIGIN);
    cluster.submit_transfer(ORIGIN, 0);
    cluster.run_for(10_000);
    assert_eq!(get_progress(&cluster), progress);
    for (region, peer) in [(0, ORIGIN), (ORIGIN, 0)] {
        assert_eq!(cluster.regions[region].view.peers[peer].decided_count, 0);
    }
    assert_eq!(cluster.regions[0].view.peers[ORIGIN].link.mode, LinkMode::Autonomous);

    (0..ORIGIN).for_each(|region| cluster.regions[region].retired_peer = None);
    cluster.change_leader(ORIGIN);
    cluster.drain_and_check(20_000);
}

/// Replaces the only replica of `ORIGIN`.
fn replace_replica(cluster: &mut Cluster) {
    let successor = add_learner(cluster, 1, 101);
    // The harness signs each head once, which is no majority of two voters.
    cluster.regions[ORIGIN].has_keys = false;
    change_members(cluster, MemberChange::Promote(1));
    change_members_and_signer(cluster, MemberChange::Remove(0), successor);
    cluster.regions[ORIGIN].has_keys = true;
}

/// Starts the replaced replica from an earlier copy, and asserts that no other region has an alarm.
fn start_removed_replica(is_removal_known: bool) {
    let mut cluster = Cluster::start();
    let backup = Backup::create(&cluster);
    cluster.run_with_load(3000);
    if !is_removal_known {
        cluster.network.isolate_region(ORIGIN);
    }
    replace_replica(&mut cluster);
    cluster.run_for(3000);
    if is_removal_known {
        retire_leader(&mut cluster);
    }
    backup.restore(&mut cluster);
    cluster.network.heal_links();
    cluster.run_for(20_000);
    let alarms = [0, 1].map(|it| get_alarm(&cluster, it));
    assert!(alarms == [None, None], "a removed replica raised an alarm about its region");
}

#[test]
fn removed_replicas_alone_raise_no_alarm() {
    start_removed_replica(true);
}

/// Without the set that removes them, their heads equal those of a region that was rolled back.
#[test]
#[should_panic(expected = "a removed replica raised an alarm about its region")]
fn removed_replicas_raise_no_alarm_in_a_region_that_lacks_their_removal() {
    start_removed_replica(false);
}

/// A region certifies no head while a change of its members is pending.
#[test]
fn checkpoints_advance_while_any_region_certifies_no_head() {
    let mut cluster = Cluster::start();
    for stalled in [0, 1, 2, 0, 1, 2] {
        cluster.regions[stalled].has_keys = false;
        cluster.run_for(1000);
        let heights = [0, 1, 2].map(|region| cluster.regions[region].view.height);
        cluster.run_until(20_000, |cluster| {
            (0..3).filter(|&region| region != stalled).all(|region| {
                let checkpoint = cluster.regions[region].view.global.latest_checkpoint.as_ref();
                checkpoint.unwrap().cut.get_height(RegionId(region as u8)) > heights[region]
            })
        });
        cluster.regions[stalled].has_keys = true;
    }
}

/// Collects the warnings and errors that are logged.
#[derive(Clone, Default)]
struct Warnings(Arc<Mutex<Vec<String>>>);

impl Warnings {
    /// Collects this thread's events until the guard is dropped.
    fn capture() -> (Self, DefaultGuard) {
        let warnings = Self::default();
        let subscriber = tracing_subscriber::registry().with(warnings.clone());
        (warnings, tracing::subscriber::set_default(subscriber))
    }
}

impl<S: Subscriber> Layer<S> for Warnings {
    fn on_event(&self, event: &Event<'_>, _context: Context<'_, S>) {
        if *event.metadata().level() <= Level::WARN {
            self.0.lock().unwrap().push(format!("{event:?}"));
        }
    }
}

/// Region 0 hears only `sender`, whose message with the new key of `ORIGIN` is lost with a session.
/// The sender goes on, and does not know of the next session.
fn assert_no_head_is_distrusted_after_a_lost_set(sender: usize) {
    const KEY_BYTE: u8 = 101;
    let public_key = SigningKey::from_bytes(&[KEY_BYTE; 32]).verifying_key().to_bytes();
    let (warnings, _guard) = Warnings::capture();
    // The offset decides whether a head or the cursors follow the lost message.
    for offset_ms in (0..1000).step_by(50) {
        let mut cluster = Cluster::start();
        cluster.network.cut_links(|low, high| low == 0 && high != sender);
        // The session over the cut link ends.
        cluster.run_for(4000 + offset_ms);
        cluster.network.lost_pattern = Some((0, public_key.to_vec()));
        rotate_key(&mut cluster, KEY_BYTE);
        cluster.submit_transfer(ORIGIN, 1);
        cluster.run_until(1000, |cluster| cluster.network.lost_count > 0);
        // The messages from before the lost one arrive first.
        cluster.run_for(95);
        let now = cluster.get_now();
        cluster.regions[0].handle_event(now, RegionId(sender as u8), &NetworkEvent::Connected);
        cluster.run_for(2000);
        assert_eq!(get_set_number(&cluster, 0), 0);

        cluster.network.lost_pattern = None;
        cluster.network.heal_links();
        cluster.submit_transfer(ORIGIN, 0);
        cluster.drain_and_check(20_000);
        assert_eq!(*warnings.0.lock().unwrap(), [""; 0], "offset_ms {offset_ms}");
    }
}

#[test]
fn head_waits_for_the_lost_set_of_its_own_region() {
    assert_no_head_is_distrusted_after_a_lost_set(ORIGIN);
}

#[test]
fn head_waits_for_the_lost_set_of_its_dependency() {
    assert_no_head_is_distrusted_after_a_lost_set(1);
}

#[test]
fn envelope_under_a_retired_key_is_dropped_without_a_warning() {
    let (warnings, _guard) = Warnings::capture();
    let mut cluster = Cluster::start();
    cluster.network.cut_links(|low, high| (low, high) == (0, ORIGIN));
    cluster.run_for(5000);
    let send_payload = |cluster: &mut Cluster| {
        cluster.regions[ORIGIN].gateway.send_routed(
            RegionId(0),
            PriorityClass::Control,
            "payload".into(),
        );
        cluster.run_for(1000);
    };
    send_payload(&mut cluster);
    rotate_key(&mut cluster, 101);
    send_payload(&mut cluster);
    assert_eq!((cluster.routed.len(), get_set_number(&cluster, 0)), (1, 1));
    assert_eq!(*warnings.0.lock().unwrap(), [""; 0]);
}
