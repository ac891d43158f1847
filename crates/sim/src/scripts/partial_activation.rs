//! Links between a region that has activated protocol version 4 and one that has not.

use zledger_types::{ProtocolVersion, RegionId};

use super::run_script;
use crate::Options;
use crate::client::Operation;
use crate::coverage::Counter;
use crate::scenario::{MILLISECOND_US, SECOND_US};

/// The link has no detour, and a relay could read the destination's event.
#[test]
fn proof_waits_for_the_link_while_only_its_destination_has_activated_version_4() {
    let options = Options { size: Some((3, 1)), outage_hours: Some(0), ..Options::default() };
    run_script(9, options, |world| {
        let (source, destination) = (RegionId(0), RegionId(1));
        assert_eq!(world.scenario.initial_version, ProtocolVersion::V3);
        world.scenario.settings.disabled_detours.clear();
        world.finish_upgrade();
        world.run_until(world.scenario.safety_end_us)?;
        world.run_recovery()?;
        let activation = world.create_activation();
        world.require_operation(destination, None, activation);
        world.wait_for_replies("the destination activates the version")?;

        world.send_small_transfers(source, destination);
        let end_us = world.now_us + 10 * SECOND_US;
        while world.checker.find_undelivered_outcome(source).is_none() {
            assert!(world.now_us < end_us, "the destination has decided no hold");
            world.run_until(world.now_us + MILLISECOND_US)?;
        }
        world.cut_link(source, destination, false, u64::MAX);
        world.run_recovery()?;
        let held = world.checker.find_undelivered_outcome(source).expect("the link is cut");
        let key = held.get_key();
        let counters = [Counter::PartialProof, Counter::FetchedProof];
        let [partial_count, fetched_count] = counters.map(|it| world.coverage.get_count(it));
        world.require_operation(source, None, Operation::Prove(key));
        world.wait_for_replies("the proof names the destination as unavailable")?;
        let expected_counts = [partial_count + 1, fetched_count];
        assert_eq!(counters.map(|it| world.coverage.get_count(it)), expected_counts);
        world.wan.repair_paths();
        world.require_operation(source, None, Operation::Prove(key));
        world.wait_for_replies("the proof has the destination's decision")?;
        let versions = [source, destination].map(|region| world.checker.get_version(region));
        assert_eq!(versions, [ProtocolVersion::V3, ProtocolVersion::LATEST]);
        Ok(())
    });
}
