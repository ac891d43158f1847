//! A region whose first leader needs a recovery, because a minority of its hosts never started.

use zledger_types::RegionId;

use super::run_script;
use crate::Options;
use crate::check::Verdict;
use crate::scenario::SECOND_US;
use crate::world::World;

const REGION: RegionId = RegionId(0);

fn run_after_initial_recovery(script: fn(&mut World) -> Verdict) {
    let options = Options { size: Some((3, 5)), outage_hours: Some(0), ..Options::default() };
    run_script(0, options, |world| {
        world.isolate_region(RegionId(2), u64::MAX);
        let voters = world.list_voters(REGION);
        let (absent, present) = voters.split_at(2);
        for &address in absent {
            world.machines[address].is_retired = true;
            world.kill_process(address);
        }
        world.wait_until("the recovery ends", |world| {
            world.is_true_on(present, |status| status.epoch > 0 && status.waiting_for.is_none())
        })?;
        script(world)?;
        world.end_permanent_faults();
        world.run_recovery()
    });
}

/// A new disk counts as behind until its replica has heard from every other voter.
#[test]
fn new_region_is_recovered_without_a_minority() {
    run_after_initial_recovery(|_| Ok(()));
}

/// The empty log of a recovery does not show that the region has never voted.
#[test]
fn region_abstains_after_a_recovery_at_height_0() {
    run_after_initial_recovery(|world| {
        world.run_until(world.now_us + 20 * SECOND_US)?;
        assert!(world.checker.get_checkpoint(1).is_none());
        assert_eq!(world.list_connected_regions(), []);
        Ok(())
    });
}
