//! A slowdown of every disk that reaches the leader first.

use zledger_types::RegionId;

use super::run_script;
use crate::Options;
use crate::scenario::{MILLISECOND_US, SECOND_US};

/// An idle leader has few writes by which to notice that its followers have slowed down too.
#[test]
fn idle_leader_stays_if_its_followers_slow_down_within_1400_ms() {
    for (write_delay_ms, follower_delay_ms) in [(0, 1100), (450, 600), (700, 1400), (900, 1200)] {
        let options = Options { size: Some((1, 3)), outage_hours: Some(0), ..Options::default() };
        run_script(0, options, |world| {
            let (region, sync_us) = (RegionId(0), 4 * SECOND_US);
            let scenario = &mut world.scenario;
            (scenario.lan_loss_probability, scenario.lan_reorder_probability) = (0.0, 0.0);
            scenario.preemption_probability = 0.0;
            world.run_until(world.scenario.safety_end_us + 5 * SECOND_US)?;
            let (leader, term) = world.wait_for_leader(region)?;
            let height = world.checker.get_height(region);
            while world.checker.get_height(region) == height {
                world.run_until(world.now_us + MILLISECOND_US)?;
            }
            world.run_until(world.now_us + write_delay_ms * MILLISECOND_US)?;
            let end_us = world.now_us + 20 * SECOND_US;
            world.slow_down_disks(&[leader], sync_us, end_us);
            let operation = world.draw_local_write(region);
            world.require_operation(region, Some(leader.replica), operation);
            world.run_until(world.now_us + follower_delay_ms * MILLISECOND_US)?;
            world.slow_down_disks(&world.list_voters(region), sync_us, end_us);
            world.run_until(end_us + SECOND_US)?;
            let delays_ms = (write_delay_ms, follower_delay_ms);
            assert_eq!(world.wait_for_leader(region)?, (leader, term), "delays {delays_ms:?} ms");
            Ok(())
        });
    }
}
