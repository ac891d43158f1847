//! The loss of two regions that have published checkpoints without the third.

use zledger_types::RegionId;

use super::run_script;
use crate::Options;
use crate::check::Verdict;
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
    world.lose_two_regions(backup, other_backup);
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
