//! A hold whose block is archived before its link returns.

use std::sync::atomic::Ordering;

use zledger_types::RegionId;

use super::{archive_present_blocks, run_script};
use crate::Options;
use crate::scenario::{HOUR_US, SECOND_US};

/// The run counts no outage, so an indexer that logs a failed read of the archive fails it.
#[test]
fn release_of_an_archived_hold_is_indexed_while_the_archive_is_down() {
    let options = Options { size: Some((2, 3)), outage_hours: Some(0), ..Options::default() };
    run_script(8, options, |world| {
        let settings = &mut world.scenario.settings;
        (settings.snapshot_interval, settings.state_root_interval) = (200, 200);
        (settings.background_bytes_per_second, settings.scrub_bytes_per_second) = (16 << 20, 0);
        world.run_until(world.scenario.safety_end_us)?;
        world.run_recovery()?;
        let (source, destination) = (RegionId(0), RegionId(1));
        world.isolate_region(destination, world.now_us + HOUR_US);
        (0..4).for_each(|_| world.send_small_transfers(source, destination));
        world.run_until(world.now_us + SECOND_US)?;
        archive_present_blocks(world, source)?;
        assert!(world.checker.count_open_holds(|_, _| true) > 0);
        let stores = world.scenario.archives.iter();
        stores.for_each(|store| store.is_down.store(true, Ordering::Relaxed));
        world.wan.repair_paths();
        world.wait_until("the holds end", |it| it.checker.count_open_holds(|_, _| true) == 0)?;
        world.run_until(world.now_us + 10 * SECOND_US)
    });
}
