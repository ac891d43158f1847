//! The recovery of a region, and the replicas that took no part in it.

use std::collections::BTreeMap;

use zledger_replica::epoch::{
    RecoveryOptions, RecoveryOutcome, RecoveryStep, RecoveryTransport, ReplicaReport,
    recover_region,
};
use zledger_replica::{DiskOrigin, Service};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::{AuditTree, CredentialId, ProtocolVersion, QuarantineKind};

use crate::corruption::list_segments;
use crate::region::{Region, TestPorts, assert_waiting};

const OPERATOR: CredentialId = CredentialId([0; 32]);

pub struct Services {
    pub services: BTreeMap<u8, Service<TestPorts>>,
    /// The replicas that get no [`RecoveryStep::Start`].
    pub unstarted: Vec<u8>,
}

impl RecoveryTransport for Services {
    async fn run_step(&self, replica: u8, step: RecoveryStep) -> Result<ReplicaReport, String> {
        if matches!(step, RecoveryStep::Start(_)) && self.unstarted.contains(&replica) {
            return Err("the connection was lost".to_owned());
        }
        let report = self.services[&replica].run_recovery_step(step, OPERATOR, Vec::new()).await;
        report.map_err(|error| error.to_string())
    }
}

pub fn run_recovery(
    region: &mut Region,
    accepted_loss_height: Option<u64>,
    unstarted: &[u8],
) -> Result<RecoveryOutcome, String> {
    let (running, stopped): (Vec<_>, Vec<_>) =
        region.list_indexes().partition(|&index| region.machines[index].replica.is_some());
    let services = running.iter().map(|&index| (index as u8, region.get_service(index))).collect();
    let services = Services { services, unstarted: unstarted.to_vec() };
    let options = RecoveryOptions {
        replicas: services.services.keys().copied().collect(),
        absent_replicas: stopped.into_iter().map(|index| index as u8).collect(),
        statement: "case 4711".to_owned(),
        accepted_loss_height,
        time_ms: region.get_true_time_ms() + region.operator_clock_lead_ms,
        // Of two epochs with one number, the later gets the lower id.
        random: !(region.get_true_time_ms() << 20),
        ..RecoveryOptions::default()
    };
    region.run_to_completion(recover_region(&services, &options))
}

/// Recovers the running replicas, whose disks must exclude a loss.
pub fn recover_without_loss(region: &mut Region) {
    assert!(!run_recovery(region, None, &[]).unwrap().record.start.may_lack_commits);
}

pub fn require_refusal(region: &mut Region) -> String {
    run_recovery(region, None, &[]).unwrap_err()
}

/// Returns the height that the refusal of a possible loss names, and that refusal.
fn require_loss_refusal(region: &mut Region) -> (u64, String) {
    let refusal = require_refusal(region);
    let (_, height) = refusal.rsplit_once("--accept-loss-above ").expect(&refusal);
    (height.parse().unwrap(), refusal)
}

/// Recovers the running replicas, which must be refused until the operator accepts a loss.
pub fn recover_with_loss(region: &mut Region) {
    let (height, _) = require_loss_refusal(region);
    assert!(run_recovery(region, Some(height), &[]).unwrap().record.start.may_lack_commits);
}

/// Recovers the running replicas, and accepts a loss if they show one.
pub fn recover_regardless(region: &mut Region) {
    if run_recovery(region, None, &[]).is_err() {
        recover_with_loss(region);
    }
}

fn cut_power_and_start(region: &mut Region, started: &[usize]) {
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    started.iter().for_each(|&index| region.start(index));
    region.run_for(3000);
}

fn count_in_chain(region: &mut Region, text: &str) -> usize {
    let leader = region.wait_for_leader();
    let (service, height) = (region.get_service(leader), region.get_status(leader).height);
    let chain = region.run_to_completion(service.read_page(AuditTree::Blocks, 1..=height)).unwrap();
    String::from_utf8_lossy(&chain).matches(text).count()
}

#[test]
fn majority_resumes_after_a_power_cut_and_the_dead_hosts_join_later() {
    for version in [ProtocolVersion::V1, ProtocolVersion::V3, ProtocolVersion::LATEST] {
        let mut region = Region::create_at_version(7, 20, version);
        let refusal = require_refusal(&mut region);
        assert!(refusal.contains("needs no recovery"), "{refusal}");
        (4..7).for_each(|index| region.kill(index));
        region.send_transfers(8);
        cut_power_and_start(&mut region, &[3, 4, 5, 6]);
        assert_waiting(&mut region, 3, "`zledger region recover`");
        recover_without_loss(&mut region);
        region.send_transfers(4);
        assert_eq!(count_in_chain(&mut region, "no block is lost: case 4711"), 1);
        (0..3).for_each(|index| region.start(index));
        region.check_history();
        assert!(region.list_indexes().all(|index| region.get_status(index).epoch == 1));
        cut_power_and_start(&mut region, &[0, 1, 2, 3, 4, 5, 6]);
        region.check_history();
    }
}

#[test]
fn empty_and_old_disks_join_the_epoch_as_behind() {
    let mut region = Region::create(5, 20);
    let old_disk = region.machines[1].disk.deep_copy();
    cut_power_and_start(&mut region, &[0, 1, 2, 3]);
    recover_without_loss(&mut region);
    region.start(4);
    region.send_transfers(4);
    region.check_history();
    [0, 1].into_iter().for_each(|index| region.cut_power(index, 0));
    region.format(0, DiskOrigin::Replaced);
    region.restore_machine(1, old_disk);
    [0, 1].into_iter().for_each(|index| region.start(index));
    region.check_history();
}

#[test]
fn replica_that_loses_its_epoch_record_gets_it_from_a_peer() {
    let mut region = Region::create(3, 20);
    cut_power_and_start(&mut region, &[0, 1]);
    recover_without_loss(&mut region);
    region.start(2);
    region.check_history();
    region.kill(0);
    ["epoch", "epoch.copy"].iter().for_each(|it| region.machines[0].disk.remove(it).unwrap());
    region.start(0);
    assert!(region.get_status(0).waiting_for.unwrap().contains("sealed for epoch 1"));
    region.check_history();
}

#[test]
fn minority_and_an_unnamed_absence_are_refused_without_a_seal() {
    let mut region = Region::create(5, 20);
    cut_power_and_start(&mut region, &[0, 1]);
    let refusal = require_refusal(&mut region);
    assert!(refusal.contains("needs a majority"), "{refusal}");
    region.start(2);
    let services = (0..3).map(|index| (index as u8, region.get_service(index))).collect();
    let services = Services { services, unstarted: Vec::new() };
    for (absent_replicas, expected) in [([3, 3, 3], "--without 4"), ([2, 3, 4], "2 is running")] {
        let options = RecoveryOptions {
            replicas: (0..3).collect(),
            absent_replicas: absent_replicas.into(),
            statement: "case 4711".to_owned(),
            ..RecoveryOptions::default()
        };
        let refusal = region.run_to_completion(recover_region(&services, &options)).unwrap_err();
        assert!(refusal.contains(expected), "{refusal}");
    }
    (3..5).for_each(|index| region.start(index));
    region.check_history();
    assert_eq!(region.get_status(0).epoch, 0);
}

/// No commit index survives that shows the last transfers.
#[test]
fn loss_that_no_evidence_shows_or_excludes_needs_consent_and_is_recorded() {
    let mut region = Region::create(3, 20);
    region.kill(2);
    region.send_transfers(8);
    region.run_for(3000);
    region.kill_all();
    region.format(1, DiskOrigin::Replaced);
    region.machines[1].key_disk = Default::default();
    cut_power_and_start(&mut region, &[1, 2]);
    let (height, refusal) = require_loss_refusal(&mut region);
    assert!(refusal.contains("too few disks are intact"), "{refusal}");
    run_recovery(&mut region, Some(height + 1), &[]).unwrap_err();

    // The first attempt starts only replica 1, whose disk then no longer counts as behind.
    run_recovery(&mut region, Some(height), &[2]).unwrap_err();
    assert_waiting(&mut region, 2, "sealed for epoch 1");
    recover_with_loss(&mut region);
    let expected = format!("epoch 2 starts after height {height}; later blocks may be lost");
    assert_eq!(count_in_chain(&mut region, &expected), 1);

    region.start(0);
    region.run_for(3000);
    let quarantine = region.get_status(0).storage.quarantine.unwrap();
    assert_eq!(quarantine.kind, QuarantineKind::Divergence);
    assert!(quarantine.cause.contains("may be their only copy"), "{}", quarantine.cause);
}

#[test]
fn commit_index_beside_a_key_contradicts_disks_that_appear_intact() {
    let mut region = Region::create(3, 20);
    let old_disks = [0, 1, 2].map(|index| region.machines[index].disk.deep_copy());
    region.send_transfers(8);
    region.run_for(3000);
    region.kill_all();
    let key_disk = region.machines[2].key_disk.clone();
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    region.machines[2].key_disk = key_disk;
    cut_power_and_start(&mut region, &[0, 1, 2]);
    let (height, refusal) = require_loss_refusal(&mut region);
    assert!(refusal.contains(&format!("lacks at least heights {} to", height + 1)), "{refusal}");
}

#[test]
fn interrupted_recovery_of_a_running_region_is_repeated_without_a_loss() {
    for sealed_count in 1..=3 {
        let mut region = Region::create(3, 20);
        for index in 0..sealed_count {
            let service = region.get_service(index);
            let step = service.run_recovery_step(RecoveryStep::Seal(1 << 44), OPERATOR, Vec::new());
            region.run_to_completion(step).unwrap();
        }
        region.start(0);
        region.run_for(3000);
        assert_waiting(&mut region, 0, "sealed for epoch 1");
        recover_without_loss(&mut region);
        region.send_transfers(4);
        region.check_history();
        assert_eq!(region.get_status(0).epoch, 2);
    }
}

/// A replica that refuses its start may have lost its seal, and acknowledged more than it reported.
#[test]
fn replaced_disk_starts_only_after_the_disks_that_exclude_a_loss() {
    let mut region = Region::create(3, 20);
    region.kill_all();
    region.format(0, DiskOrigin::Replaced);
    // The seal keeps the region from resuming by itself.
    cut_power_and_start(&mut region, &[0, 1]);
    let service = region.get_service(1);
    let seal = service.run_recovery_step(RecoveryStep::Seal(1 << 44), OPERATOR, Vec::new());
    region.run_to_completion(seal).unwrap();
    region.start(2);
    region.run_for(3000);
    let error = run_recovery(&mut region, None, &[2]).unwrap_err();
    assert!(error.contains("too few replicas have started"), "{error}");
    assert_waiting(&mut region, 0, "sealed for epoch 2");
    recover_without_loss(&mut region);
    region.check_history();
}

/// The disk could be a copy from before the start, and have forgotten the epoch's entries.
#[test]
fn start_is_refused_after_a_restart() {
    let mut region = Region::create(3, 20);
    cut_power_and_start(&mut region, &[0, 1, 2]);
    region.wait_for_leader();
    cut_power_and_start(&mut region, &[0, 1]);
    let record = run_recovery(&mut region, None, &[]).unwrap().record;
    region.start(0);
    let service = region.get_service(0);
    let step = service.run_recovery_step(RecoveryStep::Start(record.into()), OPERATOR, Vec::new());
    let error = region.run_to_completion(step).unwrap_err();
    assert!(error.to_string().contains("not sealed"), "{error}");
}

/// The first epoch's only surviving host has a higher number than a recovery that knew nothing of it.
#[test]
fn host_of_a_forgotten_epoch_does_not_take_over_the_region() {
    let mut region = Region::create(3, 20);
    let old_disks = [0, 1].map(|index| region.machines[index].disk.deep_copy());
    for _ in 0..2 {
        cut_power_and_start(&mut region, &[1, 2]);
        recover_without_loss(&mut region);
        region.wait_for_leader();
        region.run_for(3000);
    }
    region.kill_all();
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    cut_power_and_start(&mut region, &[0, 1]);
    recover_without_loss(&mut region);
    region.start(2);
    region.run_for(3000);
    region.send_transfers(4);
    assert_eq!([0, 1, 2].map(|index| region.get_status(index).epoch), [1, 1, 2]);
    assert_waiting(&mut region, 2, "these are in others");
}

#[test]
fn host_of_a_forgotten_epoch_with_the_same_number_is_quarantined() {
    let mut region = Region::create(3, 20);
    let old_disk = region.machines[1].disk.deep_copy();
    cut_power_and_start(&mut region, &[0, 1]);
    recover_without_loss(&mut region);
    region.send_transfers(8);
    let forgotten_term = region.get_status(0).term;
    region.kill_all();
    region.restore_machine(1, old_disk);
    region.format(1, DiskOrigin::Replaced);
    cut_power_and_start(&mut region, &[1, 2]);
    recover_with_loss(&mut region);
    region.wait_for_leader();
    region.start(0);
    region.run_for(3000);
    let quarantine = region.get_status(0).storage.quarantine.unwrap();
    assert!(quarantine.cause.contains("may be their only copy"), "{}", quarantine.cause);
    assert!(region.get_status(2).term < forgotten_term);
}

#[test]
fn host_of_a_forgotten_epoch_with_a_later_time_does_not_stop_the_region() {
    let mut region = Region::create(3, 20);
    let old_disks = [0, 1].map(|index| region.machines[index].disk.deep_copy());
    region.operator_clock_lead_ms = 8 * 3_600_000;
    cut_power_and_start(&mut region, &[1, 2]);
    recover_without_loss(&mut region);
    region.wait_for_leader();
    region.run_for(3000);
    region.kill_all();
    region.operator_clock_lead_ms = 0;
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    cut_power_and_start(&mut region, &[0, 1]);
    recover_without_loss(&mut region);
    region.send_transfers(4);
    region.start(2);
    region.run_for(3000);
    region.send_transfers(4);
    assert_waiting(&mut region, 2, "these are in others");
}

/// Returns a stopped region whose machines were all rolled back once, and the data directory and
/// the key directory of replica 2 from before that. They have other blocks at the same heights.
fn create_forked_region() -> (Region, [MemoryDisk; 2]) {
    let mut region = Region::create(3, 20);
    let old_disks = [0, 1, 2].map(|index| region.machines[index].disk.deep_copy());
    region.send_transfers(8);
    region.run_for(3000);
    region.kill_all();
    let lost_disks = [&region.machines[2].disk, &region.machines[2].key_disk].map(Clone::clone);
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    cut_power_and_start(&mut region, &[0, 1, 2]);
    region.wait_for_leader();
    region.run_for(30_000);
    region.kill_all();
    (region, lost_disks)
}

#[test]
fn log_with_other_committed_blocks_is_refused() {
    let (mut region, [disk, _]) = create_forked_region();
    region.restore_machine(2, disk);
    cut_power_and_start(&mut region, &[0, 2]);
    let expected = "replica 2 has committed blocks that the selected log of replica 0 lacks";
    let refusal = require_refusal(&mut region);
    assert!(refusal.contains(expected) && !refusal.contains("--accept-loss-above"), "{refusal}");
}

#[test]
fn commit_index_of_another_term_is_a_loss_below_the_end_of_the_log() {
    let (mut region, [_, key_disk]) = create_forked_region();
    assert_other_blocks_are_named(&mut region, key_disk);
}

/// Gives replica 2 an empty data directory and `key_disk`, whose commit index the recovery must name.
fn assert_other_blocks_are_named(region: &mut Region, key_disk: MemoryDisk) {
    region.format(2, DiskOrigin::Replaced);
    region.machines[2].key_disk = key_disk;
    cut_power_and_start(region, &[0, 2]);
    let (_, refusal) = require_loss_refusal(region);
    assert!(refusal.contains("replica 2 has recorded height"), "{refusal}");
    assert!(refusal.contains("the log has other blocks up to there"), "{refusal}");
}

/// Like [`create_forked_region`], with the directories of a cluster that the region has replaced.
fn create_second_cluster() -> (Region, [MemoryDisk; 2]) {
    let mut region = Region::create(3, 20);
    region.run_for(3000);
    let machine = &region.machines[2];
    let earlier_disks = [&machine.disk, &machine.key_disk].map(MemoryDisk::deep_copy);
    let earlier_term = region.get_status(2).term;
    region.create_cluster(20);
    region.run_for(30_000);
    assert_eq!(region.get_status(2).term, earlier_term, "only the creation times may differ");
    region.kill_all();
    (region, earlier_disks)
}

#[test]
fn logs_of_different_clusters_are_refused() {
    let (mut region, [disk, _]) = create_second_cluster();
    region.restore_machine(2, disk);
    cut_power_and_start(&mut region, &[0, 2]);
    let refusal = require_refusal(&mut region);
    assert!(refusal.contains("replicas 2 and 0 have logs of different clusters"), "{refusal}");
}

#[test]
fn commit_index_of_another_cluster_is_a_loss_despite_an_equal_term() {
    let (mut region, [_, key_disk]) = create_second_cluster();
    assert_other_blocks_are_named(&mut region, key_disk);
}

#[test]
fn commit_index_of_a_directory_without_a_log_names_the_lost_heights() {
    let mut region = Region::create(3, 20);
    let old_disks = [0, 1].map(|index| region.machines[index].disk.deep_copy());
    region.send_transfers(8);
    let committed_height = region.get_status(2).height;
    region.run_for(3000);
    region.kill_all();
    (0..).zip(old_disks).for_each(|(index, disk)| region.restore_machine(index, disk));
    let disk = region.machines[2].disk.clone();
    list_segments(&disk).iter().for_each(|name| disk.remove(name).unwrap());
    region.restore_machine(2, disk);
    cut_power_and_start(&mut region, &[0, 2]);
    let (height, refusal) = require_loss_refusal(&mut region);
    let prefix = format!("lacks at least heights {} to ", height + 1);
    let last_height = refusal.split_once(&prefix).expect(&refusal).1.lines().next().unwrap();
    assert!(last_height.parse::<u64>().unwrap() >= committed_height, "{refusal}");
}

/// Returns a region whose stopped replica 2 has missed a recovery, and an old copy of its disk.
fn recover_without_last_replica() -> (Region, MemoryDisk) {
    let mut region = Region::create(3, 20);
    let old_disk = region.machines[2].disk.deep_copy();
    region.send_transfers(8);
    region.run_for(3000);
    cut_power_and_start(&mut region, &[0, 1]);
    recover_without_loss(&mut region);
    region.send_transfers(4);
    region.stops_at_failure = true;
    (region, old_disk)
}

fn join_and_cut_power(region: &mut Region) {
    region.start(2);
    region.wait_until("it has joined", |region| region.machines[2].replica.is_none());
    region.stops_at_failure = false;
    cut_power_and_start(region, &[0, 2]);
}

#[test]
fn disk_that_was_intact_when_it_joined_an_epoch_excludes_a_loss() {
    let (mut region, _) = recover_without_last_replica();
    join_and_cut_power(&mut region);
    recover_without_loss(&mut region);
    region.start(1);
    region.check_history();
    assert_eq!(count_in_chain(&mut region, "may be lost"), 0);
}

#[test]
fn old_disk_that_has_joined_an_epoch_excludes_no_loss() {
    let (mut region, old_disk) = recover_without_last_replica();
    region.machines[2].disk = old_disk;
    join_and_cut_power(&mut region);
    let (_, refusal) = require_loss_refusal(&mut region);
    assert!(refusal.contains("too few disks are intact"), "{refusal}");
}
