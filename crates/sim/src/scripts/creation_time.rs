//! Replicas that do not know their cluster's creation time.

use std::sync::atomic::Ordering;

use zledger_replica::load_host_record;
use zledger_storage::Disk;
use zledger_types::RegionId;

use super::{archive_present_blocks, run_script};
use crate::Options;
use crate::check::Verdict;
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::SECOND_US;
use crate::world::World;

const REGION: RegionId = RegionId(0);
/// The scenario of this seed has an archive and no upgrade.
const SEED: u64 = 8;

fn create_options() -> Options {
    Options { size: Some((1, 3)), outage_hours: Some(0), ..Options::default() }
}

/// No block has a time while no majority of the clocks agrees.
fn spread_clocks(world: &mut World) -> Vec<Address> {
    let replicas = Vec::from_iter(world.list_replicas(REGION));
    for (&address, offset_ms) in replicas.iter().zip([0, 3_600_000, 7_200_000]) {
        world.machines[address].clock_offset_ms = offset_ms;
    }
    world.scenario.safety_end_us = 20 * SECOND_US;
    replicas
}

/// Rolls every data directory back by 3 s.
fn check_rollback_is_detected(world: &mut World, replicas: &[Address]) -> Verdict {
    let (copied_height, rollback_us) =
        (world.checker.get_height(REGION), world.now_us + 3 * SECOND_US);
    world.prepare_region_rollback(REGION, rollback_us);
    world.run_until(rollback_us - 1)?;
    assert!(world.checker.get_height(REGION) > copied_height);
    assert_eq!(world.checker.find_highest_unix_ms(REGION), 0);
    world.run_until(rollback_us + 3 * SECOND_US / 2)?;
    assert!(world.coverage.has_reached(Counter::RegionRollback));
    assert!(world.is_true_on(replicas, |status| {
        let damage = status.storage.last_damage.as_ref();
        status.leader.is_none() && damage.is_some_and(|cause| cause.contains("older copy"))
    }));
    world.run_until(world.scenario.safety_end_us)?;
    replicas.iter().for_each(|&address| world.machines[address].clock_offset_ms = 0);
    world.run_recovery()
}

#[test]
fn rollback_of_a_region_without_a_creation_time_is_detected() {
    run_script(SEED, create_options(), |world| {
        let replicas = spread_clocks(world);
        world.run_until(3 * SECOND_US)?;
        check_rollback_is_detected(world, &replicas)
    });
}

/// Release 0.3 creates a cluster again without removing the records beside the signing keys.
#[test]
fn rollback_is_detected_beside_the_record_of_an_earlier_cluster_with_a_creation_time() {
    let mut key_disks = Vec::new();
    run_script(SEED, create_options(), |world| {
        let machines = |world: &World| Vec::from_iter(world.list_replicas(REGION));
        world.wait_until("every record has a creation time", |world| {
            machines(world).into_iter().map(|address| &world.machines[address]).all(|machine| {
                let record = load_host_record(&machine.key_disk, &machine.signer);
                record.is_some_and(|entry| entry.creation_time_ms > 0)
            })
        })?;
        key_disks.extend(world.machines.0[0].iter().map(|machine| machine.key_disk.deep_copy()));
        Ok(())
    });
    run_script(SEED, create_options(), |world| {
        let replicas = spread_clocks(world);
        world.run_until(6 * SECOND_US)?;
        for (&address, key_disk) in replicas.iter().zip(key_disks) {
            world.kill_process(address);
            world.machines[address].key_disk = key_disk;
            world.start_process(address)?;
        }
        world.run_until(9 * SECOND_US)?;
        check_rollback_is_detected(world, &replicas)
    });
}

/// Without its derived files and the stored time, a replica finds the time only in the archive.
#[test]
fn rebuilding_replica_waits_for_the_archive_to_find_the_creation_time() {
    run_script(SEED, create_options(), |world| {
        let settings = &mut world.scenario.settings;
        (settings.snapshot_interval, settings.state_root_interval) = (200, 200);
        settings.background_bytes_per_second = 16 << 20;
        world.run_until(world.scenario.safety_end_us)?;
        archive_present_blocks(world, REGION)?;
        let address = Address { region: REGION, replica: 2 };
        world.kill_process(address);
        let machine = &mut world.machines[address];
        machine.has_reported_fault = true;
        for name in ["creation-time", "derived-blocks.tree.start"] {
            let file = machine.disk.open(name).expect("the replica has written the file");
            file.write_at(0, &[0xff; 16]).expect("the disk has no faults");
        }
        for store in &world.scenario.archives {
            store.is_down.store(true, Ordering::Relaxed);
        }
        world.coverage.count(Counter::ArchiveOutage);
        world.start_process(address)?;
        world.run_until(world.now_us + 5 * SECOND_US)?;
        // It cannot distinguish the leader from one of another cluster.
        assert!(world.is_true_on(&[address], |status| status.leader.is_none()));
        world.end_archive_outage();
        world.run_recovery()
    });
}

/// A host has recorded the first block with a time as committed, and no data directory has.
#[test]
fn recovery_just_after_the_first_block_with_a_time_lists_no_loss() {
    for seed in 0..8 {
        run_script(seed, create_options(), |world| {
            let replicas = Vec::from_iter(world.list_replicas(REGION));
            let has_recorded_time = |world: &World, address: Address| {
                let machine = &world.machines[address];
                load_host_record(&machine.key_disk, &machine.signer)
                    .is_some_and(|entry| entry.creation_time_ms > 0)
            };
            let witness = loop {
                assert!(world.now_us < 10 * SECOND_US, "no host has recorded a time");
                world.run_until(world.now_us + 20)?;
                if let Some(&address) = replicas.iter().find(|&&it| has_recorded_time(world, it)) {
                    break address;
                }
            };
            let key_disk = world.machines[witness].key_disk.deep_copy();
            let (absent, present): (Vec<_>, Vec<_>) =
                replicas.iter().partition(|it| it.replica == (witness.replica + 1) % 3);
            for &address in &replicas {
                world.cut_power(address);
                world.machines[address].is_retired = absent.contains(&address);
                world.schedule_restart(address);
            }
            world.machines[witness].key_disk = key_disk;
            // The power loss can drop these two writes, and keep the record beside the key.
            for &address in &present {
                let disk = &world.machines[address].disk;
                for name in disk.list().expect("the disk has no fault") {
                    if ["commit-index", "creation-time"].contains(&name.as_str()) {
                        disk.remove(&name).expect("the disk has no fault");
                    }
                }
            }
            world.wait_until("the recovery ends", |world| {
                world
                    .is_true_on(&present, |status| status.epoch > 0 && status.waiting_for.is_none())
            })?;
            world.end_permanent_faults();
            world.run_recovery()
        });
    }
}
