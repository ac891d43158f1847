//! The leader builds a release plan from its outbox, and from nothing that it could not read.

use std::io;

use zledger_state::{Ledger, MemoryOutbox, Outbox};
use zledger_types::{Command, HoldWindow, ProtocolVersion, RegionId, Stream};

use crate::harness::Cluster;

const HOLD_COUNT: u64 = 3000;

/// Returns a cluster in which region 1 has decided a backlog, and region 0 has a new leader and has
/// applied no outcome.
fn create_backlog(version: ProtocolVersion) -> Cluster {
    let mut cluster = Cluster::with_protocol_version(2, 200, 0, version);
    cluster.run_for(3000);
    cluster.network.isolate_region(0);
    cluster.run_for(10_000);
    (0..HOLD_COUNT).for_each(|_| cluster.submit_transfer(0, 1));
    cluster.run_for(1000);
    cluster.network.heal_links();
    cluster.regions[0].is_drain_paused = true;
    cluster.run_until(60_000, |it| it.regions[1].view.peers[0].decided_count == HOLD_COUNT);
    cluster.regions[0].pending.commands.clear();
    cluster.change_leader(0);
    cluster.regions[0].is_drain_paused = false;
    cluster
}

/// Compares each plan in the log of region 0 with its outbox, and returns the number of their holds.
fn count_planned_holds(cluster: &Cluster) -> u64 {
    let region = &cluster.regions[0];
    let mut ledger = Ledger::new(region.config.genesis.clone(), RegionId(0));
    let (mut outbox, mut window, mut hold_count) =
        (MemoryOutbox::default(), HoldWindow::default(), 0);
    for block in &region.log {
        ledger.execute(block, &mut outbox).unwrap();
        for command in &block.commands {
            if let Command::DeliverPlannedOutcomes(peer, outcomes, plan) = command {
                let read = |index| outbox.read_channel_batch(*peer, Stream::Holds, index);
                window.load_holds(outcomes.first_sequence..outcomes.get_end() + 1, read).unwrap();
                assert_eq!(window.create_plan(outcomes).as_ref(), Some(&**plan));
                hold_count += u64::from(outcomes.count);
            }
        }
    }
    hold_count
}

#[test]
fn all_but_the_last_outcomes_of_a_backlog_have_plans_despite_delayed_reads() {
    let mut cluster = create_backlog(ProtocolVersion::V4);
    cluster.regions[0].history.fail_hold_reads(io::ErrorKind::WouldBlock, 2);
    cluster.drain_and_check(60_000);
    assert!((HOLD_COUNT - 256..HOLD_COUNT).contains(&count_planned_holds(&cluster)));
}

#[test]
fn outcomes_have_no_plan_before_version_4() {
    let mut cluster = create_backlog(ProtocolVersion::V3);
    cluster.drain_and_check(60_000);
    assert_eq!(count_planned_holds(&cluster), 0);
}

#[test]
fn corrupt_outbox_stops_the_gateway_before_it_proposes_outcomes() {
    let mut cluster = create_backlog(ProtocolVersion::V4);
    cluster.regions[0].history.fail_hold_reads(io::ErrorKind::WouldBlock, 1);
    cluster.run_for(5000);
    let (now, region) = (cluster.get_now(), &mut cluster.regions[0]);
    assert_eq!(region.view.peers[1].resolved_count, 0);
    region.history.fail_hold_reads(io::ErrorKind::InvalidData, 1);
    assert_eq!(region.gateway.poll_output(now).unwrap_err().kind(), io::ErrorKind::InvalidData);
}
