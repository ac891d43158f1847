//! Every replica compares the leader's release plans with its own outbox.

use std::ops::Range;
use std::sync::Arc;

use zledger_replica::{ConsensusInput, DiskOrigin, Ports};
use zledger_state::{Ledger, MemoryOutbox};
use zledger_storage::Disk;
use zledger_types::service::{Acknowledgement, ReceiptMode, RequestResult};
use zledger_types::{
    Amount, Block, CertifiedHead, Command, Control, HoldLocation, LinkMode, LinkState,
    OutcomeBatch, RegionId, ReleasePlan, Request, SupplyChange, Transfer, TransferId,
};

use crate::installation::wait_until_installed;
use crate::region::{Region, build_transfer, get_account};
use crate::state_roots::enable_roots;

const PEER: RegionId = RegionId(1);
const RIGHT_PAYER: u64 = 1;
const WRONG_PAYER: u64 = 2;

/// Returns a hold of 1 from the account `payer`.
fn create_hold(sequence: u64, payer: u64) -> Transfer {
    let request = build_transfer((1 << 20) + sequence as usize, get_account(1, 1));
    let Request::Transfer(transfer) = request else { unreachable!() };
    Transfer { debit_account: get_account(0, payer), ..transfer }
}

pub fn propose_commands(region: &mut Region, commands: impl IntoIterator<Item = Command>) {
    send_commands(region, commands);
    region.run_for(2000);
}

pub fn send_commands(region: &mut Region, commands: impl IntoIterator<Item = Command>) {
    let leader = region.wait_for_leader();
    let ports = &region.machines[leader].ports;
    for command in commands {
        ports.send(ConsensusInput::create_proposal(ports.leadership.get().unwrap(), command, 1));
    }
}

/// Returns a region with `count` holds of `RIGHT_PAYER`, which a recorded head decides, and a last
/// one of `WRONG_PAYER`. Also returns the time of each hold.
fn create_region_with_decided_holds(count: u64) -> (Region, Vec<u64>) {
    let mut region = Region::create(3, 4);
    let Transfer { debit_account: account, currency, .. } = create_hold(0, RIGHT_PAYER);
    let amount = Amount::new(count).unwrap();
    let issuance =
        Request::Issue(SupplyChange { id: TransferId([2; 16]), account, amount, currency });
    let holds =
        (0..count).map(|it| create_hold(it, RIGHT_PAYER)).chain([create_hold(count, WRONG_PAYER)]);
    let leader = region.wait_for_leader();
    region.submit(leader, vec![issuance]).unwrap();
    let (service, requests) = (region.get_service(leader), holds.map(Request::Transfer).collect());
    let write = service.submit(Default::default(), requests, ReceiptMode::Shared);
    let Acknowledgement { results, receipts, .. } = region.run_to_completion(write).unwrap();
    let times_ms = results.iter().map(|result| match *result {
        RequestResult::Recorded { receipt_index, .. } => receipts[receipt_index].header.time_ms,
        _ => panic!("a hold is not recorded: {result:?}"),
    });

    let block = Block { is_signing_point: true, ..Block::default() };
    let execution =
        Ledger::new(region.genesis.clone(), PEER).execute(&block, &mut MemoryOutbox::default());
    let mut head = execution.unwrap().signing_point.unwrap().head;
    head.channels[0].decided_count = count;
    let head = Arc::new(CertifiedHead { head, signatures: Vec::new() });
    let flush =
        LinkState { mode: LinkMode::Autonomous, target_count: count + 1, ..LinkState::default() };
    let controls =
        [Control::SetLinkState(PEER, flush), Control::RecordHeads { head, dependencies: vec![] }];
    propose_commands(&mut region, controls.map(Command::Control));
    (region, times_ms.collect())
}

/// Releases each hold of `sequences` by a plan of its own. The last one names `last_payer`.
fn release_holds(region: &mut Region, sequences: Range<u64>, last_payer: u64, times_ms: &[u64]) {
    let count = sequences.end;
    let create_command = |first_sequence| {
        let outcomes = OutcomeBatch { first_sequence, count: 1, refusals: Vec::new() };
        let payer = if outcomes.get_end() == count { last_payer } else { RIGHT_PAYER };
        let (index, time_ms) = (outcomes.get_end() / 256, times_ms[outcomes.get_end() as usize]);
        let next_hold =
            HoldLocation { channel_batch_index: index, first_sequence: 256 * index, time_ms };
        let plan = ReleasePlan::new(&outcomes, [&create_hold(first_sequence, payer)], next_hold);
        Command::DeliverPlannedOutcomes(PEER, outcomes, plan.unwrap().into())
    };
    propose_commands(region, sequences.map(create_command));
    region.wait_until("every replica has released the holds", |region| {
        region.list_indexes().all(|index| region.get_status(index).links[0].resolved_count == count)
    });
}

fn list_findings(region: &Region) -> Vec<Option<String>> {
    region.list_indexes().map(|index| region.get_status(index).storage.wrong_release_plan).collect()
}

fn get_snapshot_height(region: &Region, index: usize) -> u64 {
    let names = region.machines[index].disk.list().unwrap().into_iter();
    names.filter_map(|name| name.strip_prefix("snapshot-")?.parse().ok()).max().unwrap_or(0)
}

/// Runs until every replica has a snapshot of its current height or a later one.
fn wait_for_snapshots(region: &mut Region) {
    let height = region.get_status(0).height;
    region.send_transfers(200);
    region.wait_until("every replica has a new snapshot", |region| {
        region.list_indexes().all(|index| get_snapshot_height(region, index) >= height)
    });
}

#[test]
fn right_plans_raise_no_alarm() {
    let (mut region, times_ms) = create_region_with_decided_holds(600);
    release_holds(&mut region, 0..600, RIGHT_PAYER, &times_ms);
    wait_for_snapshots(&mut region);
    assert_eq!(list_findings(&region), [None, None, None]);
}

#[test]
fn plan_with_another_payer_raises_an_alarm_on_every_replica_and_stops_none() {
    let (mut region, times_ms) = create_region_with_decided_holds(3);
    region.stops_at_failure = true;
    release_holds(&mut region, 0..3, WRONG_PAYER, &times_ms);
    let findings = list_findings(&region);
    let cause = findings[0].clone().unwrap();
    assert!(
        cause.ends_with("differs from the outbox for the holds 2 to 2 to region r1"),
        "{cause}"
    );
    assert_eq!(findings, vec![Some(cause); 3]);

    // No start executes the block again, so the finding is from its file.
    wait_for_snapshots(&mut region);
    region.list_indexes().for_each(|index| region.cut_power(index, 0));
    region.start_all();
    region.send_transfers(4);
    assert_eq!(list_findings(&region), findings);
    for storage in region.list_indexes().map(|index| region.get_status(index).storage) {
        assert_eq!((storage.quarantine, storage.damage_count), (None, 0));
    }
}

#[test]
fn plan_with_another_time_raises_an_alarm() {
    let (mut region, times_ms) = create_region_with_decided_holds(1);
    release_holds(&mut region, 0..1, RIGHT_PAYER, &[times_ms[0], times_ms[1] + 1]);
    assert!(list_findings(&region).iter().all(Option::is_some));
}

#[test]
fn restart_before_the_comparison_does_not_omit_it() {
    let (mut region, times_ms) = create_region_with_decided_holds(1);
    region.machines[0].is_maintenance_stalled = true;
    release_holds(&mut region, 0..1, WRONG_PAYER, &times_ms);
    assert_eq!(list_findings(&region)[0], None);
    region.start(0);
    region.machines[0].is_maintenance_stalled = false;
    region.wait_until("replica 0 has the finding", |region| list_findings(region)[0].is_some());
}

/// The comparison of these plans takes more steps than the snapshot.
#[test]
fn snapshot_waits_for_the_comparison() {
    let (mut region, times_ms) = create_region_with_decided_holds(4000);
    wait_for_snapshots(&mut region);
    region.settings.snapshot_interval = 4000;
    region.start(0);
    region.wait_until("replica 0 is ready", |region| region.is_ready(0));
    let height = get_snapshot_height(&region, 0);
    region.machines[0].is_maintenance_stalled = true;
    release_holds(&mut region, 0..4000, WRONG_PAYER, &times_ms);
    region.run_for(3000);
    region.machines[0].is_maintenance_stalled = false;
    region.wait_until("the next snapshot", |region| get_snapshot_height(region, 0) > height);
    assert!(list_findings(&region)[0].is_some());
}

#[test]
fn replica_that_is_installed_during_a_drain_compares_the_later_plans() {
    let (mut region, times_ms) = create_region_with_decided_holds(600);
    enable_roots(&mut region);
    release_holds(&mut region, 0..300, RIGHT_PAYER, &times_ms);
    let index = (region.wait_for_leader() + 1) % 3;
    region.format(index, DiskOrigin::Replaced);
    region.start(index);
    wait_until_installed(&mut region, index);
    release_holds(&mut region, 300..599, RIGHT_PAYER, &times_ms);
    region.wait_until_repaired();
    assert_eq!(list_findings(&region), [None, None, None]);
    release_holds(&mut region, 599..600, WRONG_PAYER, &times_ms);
    assert!(list_findings(&region).iter().all(Option::is_some));
    assert_eq!(region.get_status(index).storage.damage_count, 0);
}
