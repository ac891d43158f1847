//! Member sets reach every region, and two successors of one set are a fork.

use std::sync::{Arc, Mutex};

use tracing::subscriber::DefaultGuard;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::harness::{Cluster, NetworkEvent};

const ORIGIN: usize = 2;

fn get_set_number(cluster: &Cluster, observer: usize) -> u32 {
    cluster.regions[observer].view.membership.history.get_latest(RegionId(ORIGIN as u8)).number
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
    let signatures = vec![region.config.signer.sign(set.compute_hash())];
    region.config.signer = signer;
    let control = Control::RecordMemberSet(Arc::new(EndorsedMemberSet { set, signatures }));
    region.pending.commands.push(Command::Control(control));
    cluster.run_until(100, |cluster| cluster.regions[ORIGIN].view.membership.pending.is_none());
}

fn add_learner(cluster: &mut Cluster, replica: u8, key_byte: u8) {
    let key = SigningKey::from_bytes(&[key_byte; 32]);
    let signer = Signer { replica, key, ..Signer::clone(&cluster.regions[ORIGIN].config.signer) };
    let (address, api_url) = ("10.0.0.1:1".to_owned(), "https://10.0.0.1".to_owned());
    let endpoints = Endpoints { peer_address: address.clone(), wan_address: address, api_url };
    let enrollment = Enrollment::new(&signer, Some(endpoints));
    change_members(cluster, MemberChange::AddLearner(Box::new(enrollment)));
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
    let region = &cluster.regions[ORIGIN];
    let (height, signer) = (region.view.height, region.config.signer.clone());
    extend_chain(&mut cluster, 0);
    cluster.run_until(2000, |it| get_set_number(it, 0) == get_set_number(it, ORIGIN));
    cluster.network.isolate_region(ORIGIN);
    cluster.regions[ORIGIN].config.signer = signer;
    cluster.restore_region(ORIGIN, height);
    extend_chain(&mut cluster, 1);
    cluster.network.heal_links();
    let get_alarm = |cluster: &Cluster, observer: usize| {
        cluster.regions[observer].view.peers[ORIGIN].alarm.clone()
    };
    cluster.run_until(8000, |cluster| (0..3).all(|it| get_alarm(cluster, it).is_some()));
    let alarm = get_alarm(&cluster, 0).unwrap();
    assert!(matches!(alarm.proof, Some(AlarmProof::MemberSets(_))), "{alarm:?}");
    assert_eq!(alarm.verify(&cluster.regions[0].config.genesis), Ok(()));
}

#[test]
fn two_successors_raise_a_fork_alarm_in_every_region() {
    assert_fork_raises_an_alarm_in_every_region(|cluster, branch| {
        add_learner(cluster, 1, 101 + branch)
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
    cluster.run_until(20_000, |it| it.regions[destination].view.peers[ORIGIN].decided_count == 1);
}

#[test]
fn honest_regions_keep_settling_after_they_accepted_different_keys() {
    let mut cluster = Cluster::start();
    cluster.allow_divergent_checkpoints();
    cluster.exclude_region(ORIGIN);
    let region = &cluster.regions[ORIGIN];
    let (height, signer) = (region.view.height, region.config.signer.clone());
    deliver_with_new_key(&mut cluster, 0, 101);
    cluster.network.cut_links(|_, _| true);
    cluster.regions[ORIGIN].config.signer = signer;
    cluster.restore_region(ORIGIN, height);
    deliver_with_new_key(&mut cluster, 1, 102);
    cluster.network.heal_links();
    cluster.submit_transfer(0, 1);
    cluster.submit_transfer(1, 0);
    cluster.run_until(60_000, |cluster| {
        let is_stopped = |it: usize| cluster.regions[it].view.peers[ORIGIN].alarm.is_some();
        let is_settled = |it: usize| cluster.regions[it].view.peers[1 - it].resolved_count == 1;
        (0..2).all(|region| is_stopped(region) && is_settled(region))
    });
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
        cluster.regions[ORIGIN].gateway.send_routed(RegionId(0), Lane::Control, "payload".into());
        cluster.run_for(1000);
    };
    send_payload(&mut cluster);
    rotate_key(&mut cluster, 101);
    send_payload(&mut cluster);
    assert_eq!((cluster.routed.len(), get_set_number(&cluster, 0)), (1, 1));
    assert_eq!(*warnings.0.lock().unwrap(), [""; 0]);
}
