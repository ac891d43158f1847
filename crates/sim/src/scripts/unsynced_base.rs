//! Remote reads at a replica that executes the base of its epoch before its disk has it.

use zledger_types::RegionId;

use super::run_script;
use crate::Options;
use crate::check::Verdict;
use crate::client::{Job, Operation};
use crate::coverage::Counter;
use crate::machine::Address;
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::World;

const REGION: RegionId = RegionId(0);
const REMOTE_REGION: RegionId = RegionId(1);
const SYNC_DELAY_US: u64 = 60 * MILLISECOND_US;
const READ_INTERVAL_US: u64 = 10 * MILLISECOND_US;

/// Unlike [`World::cut_paths`], it also works after the safety phase.
fn cut_paths_to(world: &mut World, recipients: &[Address], until_us: u64) {
    for sender in world.list_voters(REGION) {
        for recipient in recipients {
            world.lan.get_path(sender, recipient.replica).cut_until_us = until_us;
        }
    }
}

/// No replica restarts. A follower's reads would then wait for the confirmation of its state, and a
/// leader would send the base in a message of its own.
fn read_remote_accounts_at_lagging_follower(world: &mut World) -> Verdict {
    world.run_until(world.scenario.safety_end_us)?;
    world.run_recovery()?;
    // A checkpoint above the base would make the search of the log unnecessary.
    world.isolate_region(REMOTE_REGION, u64::MAX);
    let (voters, (leader, _)) = (world.list_voters(REGION), world.wait_for_leader(REGION)?);
    let follower = *voters.iter().find(|&&it| it != leader).expect("the region has 3 voters");
    cut_paths_to(world, &[follower], u64::MAX);
    let operation = world.draw_local_write(REGION);
    world.require_operation(REGION, Some(leader.replica), operation);
    world.wait_for_replies("a transfer is recorded without the follower")?;

    cut_paths_to(world, &voters, u64::MAX);
    world.wait_until("the region has no leader", |world| {
        world.is_true_on(&voters, |status| status.leader.is_none())
    })?;
    world.begin_recovery(REGION, false);
    world.wait_until("the epoch starts", |world| {
        world.coverage.has_reached(Counter::LosslessRecovery)
    })?;
    world.scenario.sync_delay_us = SYNC_DELAY_US;
    cut_paths_to(world, &voters, world.now_us);
    // The follower then gets the base in one message with the commit index.
    cut_paths_to(world, &[follower], world.now_us + 2 * SECOND_US);
    let (replica, end_us) = (Some(follower.replica), world.now_us + 4 * SECOND_US);
    while world.now_us < end_us {
        let operation = Operation::ReadRemote(world.draw_account(REMOTE_REGION), 0);
        world.start_job(Job { region: REGION, replica, operation, is_required: false });
        world.run_until(world.now_us + READ_INTERVAL_US)?;
    }
    let operation = Operation::ReadRemote(world.draw_account(REMOTE_REGION), 0);
    world.require_operation(REGION, replica, operation);
    world.wait_for_replies("the follower answers a remote read")
}

#[test]
fn remote_read_before_the_base_is_durable_causes_no_storage_error() {
    for seed in [0, 2, 4] {
        let options = Options { size: Some((2, 3)), outage_hours: Some(0), ..Options::default() };
        run_script(seed, options, read_remote_accounts_at_lagging_follower);
    }
}
