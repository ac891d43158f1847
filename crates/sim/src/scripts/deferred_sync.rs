//! Power cuts that follow an acknowledgement at once.

use zledger_types::RegionId;

use super::assert_bug_is_caught;
use crate::check::Verdict;
use crate::scenario::SECOND_US;
use crate::world::World;
use crate::{InjectedBug, Options, Property};

/// A power cut keeps each unsynced write by chance, so one may lose nothing.
const POWER_CUT_COUNT: usize = 40;

fn cut_power_after_acknowledgements(world: &mut World) -> Verdict {
    let region = RegionId(0);
    world.run_until(world.scenario.safety_end_us)?;
    for _ in 0..POWER_CUT_COUNT {
        world.run_recovery()?;
        let (operation, end_us) = (world.draw_local_write(region), world.now_us + 60 * SECOND_US);
        let height = world.checker.get_height(region);
        world.require_operation(region, None, operation);
        while world.checker.get_height(region) == height {
            assert!(world.now_us < end_us, "no block is committed after {height}");
            world.run_until(world.now_us + 10)?;
        }
        world.list_replicas(region).for_each(|address| world.cut_power(address));
    }
    world.run_recovery()
}

#[test]
fn acknowledgement_before_sync_is_caught() {
    let (size, injected_bug) = (Some((1, 1)), Some(InjectedBug::AcknowledgeBeforeSync));
    let options = Options { size, injected_bug, outage_hours: Some(0), ..Options::default() };
    assert_bug_is_caught(
        options,
        Property::Durability,
        "and another in term",
        cut_power_after_acknowledgements,
    );
}
