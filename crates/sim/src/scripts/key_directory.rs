//! Rollbacks beside a missing or unreadable record in the signing key's directory.

use zledger_replica::remove_host_record;
use zledger_storage::Fault;
use zledger_types::RegionId;

use super::{run_script, try_script};
use crate::coverage::Counter;
use crate::scenario::SECOND_US;
use crate::{Options, Property};

#[test]
fn detected_rollback_outlasts_a_restart_with_an_unreadable_key_directory() {
    for replica_count in [1, 3] {
        let size = Some((1, replica_count));
        run_script(0, Options { size, outage_hours: Some(0), ..Options::default() }, |world| {
            let region = RegionId(0);
            let replicas = Vec::from_iter(world.list_replicas(region));
            world.scenario.safety_end_us = 20 * SECOND_US;
            world.run_until(3 * SECOND_US)?;
            world.prepare_region_rollback(region, 6 * SECOND_US);
            world.run_until(6 * SECOND_US + SECOND_US / 10)?;
            assert!(world.coverage.has_reached(Counter::RegionRollback));
            for &address in &replicas {
                world.kill_process(address);
                world.machines[address].key_disk.set_fault(Some(Fault::FailReads));
                world.start_process(address)?;
            }
            world.run_until(8 * SECOND_US - 1)?;
            assert!(world.is_true_on(&replicas, |status| status.leader.is_none()));
            world.run_until(world.scenario.safety_end_us)?;
            world.run_recovery()
        });
    }
}

/// The fault must not depend on the record that it tests.
#[test]
fn missing_record_is_caught_by_a_rollback() {
    let options = Options { size: Some((1, 3)), outage_hours: Some(0), ..Options::default() };
    let verdict = try_script(0, options, |world| {
        let region = RegionId(0);
        world.scenario.safety_end_us = 20 * SECOND_US;
        world.run_until(3 * SECOND_US)?;
        world.prepare_region_rollback(region, 6 * SECOND_US);
        world.run_until(6 * SECOND_US - 1)?;
        for address in world.list_replicas(region) {
            let machine = &world.machines[address];
            remove_host_record(&machine.key_disk, &machine.signer).expect("the disk has no faults");
        }
        world.run_until(8 * SECOND_US - 1)
    });
    let violation = verdict.expect_err("the region is not rolled back, or does not resume");
    assert_eq!(violation.property, Property::Durability, "{violation}");
}
