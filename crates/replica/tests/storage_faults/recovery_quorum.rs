//! A power cut with one dead host, in a region of seven replicas.

use zledger_types::service::{ServiceError, Status};
use zledger_types::{AdminAction, ProtocolVersion};

use crate::members::build_command;
use crate::region::{Region, assert_waiting};

const DEAD_INDEX: usize = 6;

pub fn set_recovery_quorum(region: &mut Region, id_byte: u8, voter_count: Option<u8>) {
    let command = build_command(id_byte, AdminAction::SetRecoveryQuorum(voter_count));
    assert_eq!(region.submit(0, command).unwrap()[0].0, Status::Settled);
}

fn create_region() -> Region {
    let mut region = Region::create(7, 4);
    set_recovery_quorum(&mut region, 201, Some(6));
    region.send_transfers(4);
    region.run_for(1000);
    region
}

fn cut_all_power(region: &mut Region) {
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
}

fn start_survivors(region: &mut Region) {
    (0..DEAD_INDEX).for_each(|index| region.start(index));
}

/// Cuts the power, and waits until all replicas but the last are ready.
pub fn resume_without_dead_host(region: &mut Region) {
    cut_all_power(region);
    start_survivors(region);
    region.run_for(9000);
    assert_eq!(region.get_status(0).leader, None);
    region.wait_until("six are ready", |it| (0..DEAD_INDEX).all(|index| it.is_ready(index)));
}

fn assert_wait_for_dead_host(region: &mut Region) {
    start_survivors(region);
    region.run_for(25_000);
    assert_waiting(region, 0, "waiting for voters [6]");
    region.start(DEAD_INDEX);
    region.wait_until_repaired();
    region.check_history();
}

#[test]
fn six_replicas_resume_and_the_seventh_rejoins() {
    let mut region = create_region();
    resume_without_dead_host(&mut region);
    region.send_transfers(4);
    region.start(DEAD_INDEX);
    region.wait_until_repaired();
    region.check_history();
}

#[test]
fn region_without_the_setting_waits() {
    let mut region = Region::create(7, 4);
    cut_all_power(&mut region);
    assert_wait_for_dead_host(&mut region);
}

/// No replica has stored a commit index that covers the command.
#[test]
fn setting_that_was_cleared_just_before_the_power_cut_does_not_apply() {
    let mut region = create_region();
    set_recovery_quorum(&mut region, 202, None);
    cut_all_power(&mut region);
    assert_wait_for_dead_host(&mut region);
}

#[test]
fn replica_with_its_key_on_the_data_volume_does_not_count() {
    let mut region = create_region();
    cut_all_power(&mut region);
    region.machines[3].is_key_on_data_volume = true;
    assert_wait_for_dead_host(&mut region);
}

#[test]
fn replica_with_an_old_data_directory_does_not_count() {
    let mut region = create_region();
    let old_disk = region.machines[3].disk.deep_copy();
    region.send_transfers(4);
    region.run_for(3000);
    cut_all_power(&mut region);
    region.machines[3].disk = old_disk;
    assert_wait_for_dead_host(&mut region);
}

#[test]
fn setting_is_refused_before_version_4() {
    let mut region = Region::create_at_version(7, 4, ProtocolVersion::V3);
    let command = build_command(201, AdminAction::SetRecoveryQuorum(Some(6)));
    let result = region.submit(0, command);
    assert!(matches!(result, Err(ServiceError::Unsupported(_))), "{result:?}");
    cut_all_power(&mut region);
    assert_wait_for_dead_host(&mut region);
}
