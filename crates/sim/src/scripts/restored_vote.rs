//! A restored region that has forgotten a committed global entry, beside one that never had it.

use zledger_types::{Control, RegionId};

use super::assert_bug_is_caught;
use crate::check::Verdict;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::World;
use crate::{InjectedBug, Options, Property};

const LAGGING_REGION: RegionId = RegionId(2);

/// Returns whether a backup of the last signing point of `region` lacks the entry of a checkpoint.
fn has_unsigned_checkpoint_entry(world: &World, region: RegionId) -> bool {
    let controls = world.checker.list_controls_after_signing_point(region).unwrap_or_default();
    controls.iter().any(|control| {
        matches!(control, Control::WriteGlobalLog { first_index, entries, .. }
            if entries.first().is_some_and(|entry| entry.proposal.is_some())
                && world.checker.get_checkpoint(*first_index).is_some())
    })
}

fn restore_region_beside_a_lagging_one(world: &mut World) -> Verdict {
    world.run_until(world.scenario.safety_end_us)?;
    world.run_recovery()?;
    world.isolate_region(LAGGING_REGION, u64::MAX);
    world.run_until(world.now_us + SECOND_US)?;
    let (regions, end_us) = ([RegionId(0), RegionId(1)], world.now_us + 60 * SECOND_US);
    let [lost, witness] = 'search: loop {
        for [lost, witness] in [regions, [regions[1], regions[0]]] {
            assert!(world.now_us < end_us, "a signing point follows every global entry");
            let operation = world.draw_local_write(witness);
            world.require_operation(witness, None, operation);
            for _ in 0..3000 {
                world.run_until(world.now_us + MILLISECOND_US)?;
                if has_unsigned_checkpoint_entry(world, lost) {
                    break 'search [lost, witness];
                }
            }
        }
    };
    world.restore_from_last_signing_point(lost);
    world.run_until(world.now_us + 2 * SECOND_US)?;
    world.wan.repair_paths();
    world.isolate_region(witness, u64::MAX);
    world.start_region(lost);
    world.run_until(world.now_us + 40 * SECOND_US)?;
    world.wan.repair_paths();
    world.run_recovery()
}

#[test]
fn vote_with_restored_region_is_caught() {
    let (size, injected_bug) = (Some((3, 7)), Some(InjectedBug::VoteWithRestoredRegion));
    let options = Options { size, injected_bug, outage_hours: Some(0), ..Options::default() };
    assert_bug_is_caught(
        options,
        Property::Verifiability,
        "has two values",
        restore_region_beside_a_lagging_one,
    );
}
