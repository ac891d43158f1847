//! The loss of regions that have published or served checkpoints after their backups.

use zledger_types::RegionId;

use super::run_script;
use crate::Options;
use crate::check::Verdict;
use crate::client::{Job, Operation};
use crate::scenario::SECOND_US;
use crate::world::World;

const LOST_REGIONS: [RegionId; 2] = [RegionId(0), RegionId(1)];
const SURVIVOR: RegionId = RegionId(2);

fn lose_only_copies_of_checkpoints(world: &mut World) -> Verdict {
    world.run_until(world.scenario.safety_end_us)?;
    world.run_recovery()?;
    world.isolate_region(SURVIVOR, u64::MAX);
    world.run_until(world.now_us + SECOND_US)?;
    let [backup, other_backup] = LOST_REGIONS
        .map(|region| world.checker.create_backup(region).expect("version 4 is active"));
    for _ in 0..10 {
        let operation = world.draw_local_write(LOST_REGIONS[0]);
        world.require_operation(LOST_REGIONS[0], None, operation);
        world.run_until(world.now_us + SECOND_US)?;
    }
    world.wait_for_replies("the lost regions record their transfers")?;
    world.lose_regions(backup, Some(other_backup));
    world.wan.repair_paths();
    world.finish_readmission()?;
    world.run_recovery()?;
    assert!(world.checker.count_skipped_checkpoints() >= 3);
    Ok(())
}

#[test]
fn numbers_that_only_two_lost_regions_had_get_no_other_root() {
    for (seed, size) in [(0, (3, 1)), (2, (3, 1)), (4, (3, 3))] {
        let options = Options { size: Some(size), outage_hours: Some(0), ..Options::default() };
        run_script(seed, options, lose_only_copies_of_checkpoints);
    }
}

fn read_remote_accounts_across_readmission(world: &mut World) -> Verdict {
    let region = LOST_REGIONS[0];
    let read_for = |world: &mut World, duration_s| {
        (0..20 * duration_s).try_for_each(|_| {
            let operation = Operation::ReadRemote(world.draw_account(SURVIVOR), 0);
            world.start_job(Job { region, replica: None, operation, is_required: false });
            let write = world.draw_local_write(SURVIVOR);
            world.require_operation(SURVIVOR, None, write);
            world.run_until(world.now_us + SECOND_US / 20)
        })
    };
    world.run_until(world.scenario.safety_end_us)?;
    world.run_recovery()?;
    let backup = world.checker.create_backup(region).expect("version 4 is active");
    read_for(world, 10)?;
    world.lose_regions(backup, None);
    world.finish_readmission()?;
    read_for(world, 30)?;
    world.run_recovery()
}

#[test]
fn remote_reads_do_not_go_backward_after_a_readmission() {
    for (seed, size) in [(0, (3, 1)), (2, (3, 3))] {
        let options = Options { size: Some(size), outage_hours: Some(0), ..Options::default() };
        run_script(seed, options, read_remote_accounts_across_readmission);
    }
}
