//! The holds of the channels that an alarm has stopped.

use zledger_types::{
    AdminAction, AdminRequest, Alarm, AlarmKind, Amount, ChannelVerdict, Command, Control,
    CredentialId, HoldEnding, LinkMode, NumberedHold, RegionId, Request, TransferId,
};

use crate::harness::{Cluster, OPENING_BALANCE, get_account_id};

const FAULTY: usize = 2;

fn submit_transfers(cluster: &mut Cluster, source: usize, destination: usize, count: usize) {
    (0..count).for_each(|_| cluster.submit_transfer(source, destination));
}

fn count_open(cluster: &Cluster, source: usize, destination: usize) -> u64 {
    let peer = &cluster.regions[source].view.peers[destination];
    peer.sent_count - peer.resolved_count
}

fn list_open(cluster: &Cluster, source: usize, destination: usize) -> Vec<u64> {
    let view = &cluster.regions[source].view;
    let sequences = 0..view.peers[destination].sent_count;
    sequences.filter(|&it| !view.is_resolved(RegionId(destination as u8), it)).collect()
}

fn get_balances(cluster: &Cluster, region: usize) -> (u64, u64) {
    let account = cluster.regions[region].ledger.get_account(get_account_id(region, 1)).unwrap();
    (account.available, account.held)
}

/// Lets region 0 and the faulty one decide each other's holds only after their link is cut.
fn decide_after_cut(cluster: &mut Cluster) {
    cluster.regions.iter_mut().for_each(|region| region.is_drain_paused = true);
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    cluster.regions.iter_mut().for_each(|region| region.is_drain_paused = false);
    cluster.run_for(100);
}

fn wait_for_own_alarm(cluster: &mut Cluster) {
    cluster.run_until(10_000, |it| it.regions[FAULTY].view.peers[FAULTY].alarm.is_some());
}

pub fn resume_local_writes(cluster: &mut Cluster) {
    resume_region(cluster, FAULTY);
}

fn resume_region(cluster: &mut Cluster, region: usize) {
    submit_action(cluster, region, AdminAction::ResumeLocalWrites);
}

pub fn record_verdict(
    cluster: &mut Cluster,
    (source, destination): (usize, usize),
    ending: HoldEnding,
) {
    let (destination, justification) = (RegionId(destination as u8), "case 7".into());
    let verdict = ChannelVerdict { destination, ending, exceptions: Vec::new(), justification };
    submit_action(cluster, source, AdminAction::DecideHolds(verdict));
}

pub fn submit_action(cluster: &mut Cluster, region: usize, action: AdminAction) {
    let request =
        AdminRequest { id: TransferId([0xff; 16]), operator: CredentialId([0; 32]), action };
    cluster.regions[region].pending.requests.push(Request::Administer(request.into()));
}

fn roll_back(cluster: &mut Cluster, height: u64) {
    cluster.restore_region(FAULTY, height);
    cluster.network.heal_links();
    wait_for_own_alarm(cluster);
}

/// Both directions have decided holds whose outcomes never arrived, and undelivered ones.
#[test]
fn holds_end_as_the_surviving_chain_decided_and_conserve_money() {
    let mut cluster = Cluster::start();
    let corridors = [(0, FAULTY), (FAULTY, 0)];
    corridors.iter().for_each(|&(from, to)| submit_transfers(&mut cluster, from, to, 600));
    decide_after_cut(&mut cluster);
    cluster.run_for(5000);
    corridors.iter().for_each(|&(from, to)| submit_transfers(&mut cluster, from, to, 300));
    cluster.run_for(100);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(3000);
    assert_eq!(corridors.map(|(from, to)| count_open(&cluster, from, to)), [900; 2]);
    roll_back(&mut cluster, height);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 900, "no chain is selected");

    resume_local_writes(&mut cluster);
    cluster.run_until(5000, |it| count_open(it, 0, FAULTY) < 900);
    cluster.change_leader(0);
    cluster.run_until(20_000, Cluster::is_drained);
    for (from, to) in corridors {
        assert_eq!(cluster.regions[from].view.peers[to].refunded_count, 60 + 300);
    }
    let get_account =
        |index: usize| cluster.regions[index].ledger.get_account(get_account_id(index, 1));
    assert_eq!(
        (0..3).map(|it| get_account(it).unwrap().available).sum::<u64>(),
        3 * OPENING_BALANCE
    );
    cluster.submit_transfer(0, 1);
    cluster.run_until(5000, Cluster::is_drained);
    crate::alarms::check_checkpoints_resume(&mut cluster);
}

/// Region 1 alone gets the head of a lost block that credits the first hold of region 0, which
/// then takes `later_count` more.
fn lose_certified_credit(later_count: usize) -> Cluster {
    let mut cluster = Cluster::start();
    let height = cluster.regions[FAULTY].view.height;
    cluster.submit_transfer(0, FAULTY);
    decide_after_cut(&mut cluster);
    submit_transfers(&mut cluster, 0, FAULTY, later_count);
    cluster.run_for(4000);
    cluster.restore_region(FAULTY, height);
    wait_for_own_alarm(&mut cluster);
    resume_local_writes(&mut cluster);
    cluster.network.isolate_region(1);
    cluster.run_for(10_000);
    cluster.network.heal_links();
    cluster.run_for(10_000);
    cluster
}

#[test]
fn hold_that_another_region_knows_as_credited_is_not_refunded() {
    assert_eq!(list_open(&lose_certified_credit(0), 0, FAULTY), [0]);
}

#[test]
fn hold_whose_certified_credit_is_lost_ends() {
    for later_count in [0, 3000] {
        let mut cluster = lose_certified_credit(later_count);
        let (available, _) = get_balances(&cluster, 0);
        record_verdict(&mut cluster, (0, FAULTY), HoldEnding::Release);
        cluster.run_for(5000);
        assert_eq!(count_open(&cluster, 0, FAULTY), 0, "the hold stays open");
        assert_eq!(get_balances(&cluster, 0), (available, 0));
        crate::alarms::check_checkpoints_resume(&mut cluster);
    }
}

/// The verdict is recorded before the destination answers, and would release the refunded holds.
#[test]
fn evidence_takes_precedence_over_a_verdict() {
    let mut cluster = Cluster::start();
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    cluster.network.isolate_region(0);
    submit_transfers(&mut cluster, 0, FAULTY, 600);
    roll_back(&mut cluster, height);
    cluster.run_until(5000, |it| it.regions[0].view.peers[FAULTY].alarm.is_some());
    record_verdict(&mut cluster, (0, FAULTY), HoldEnding::Release);
    cluster.run_for(3000);
    assert_eq!(cluster.regions[0].view.administration.readmissions.verdicts.len(), 1);
    resume_local_writes(&mut cluster);
    cluster.run_until(20_000, Cluster::is_drained);
    assert_eq!(get_balances(&cluster, 0), (OPENING_BALANCE, 0));
}

/// The same holds if only retired keys sign the answers, none of which is then valid.
#[test]
fn verdict_ends_the_holds_for_a_destination_that_never_answers() {
    let mut cluster = Cluster::start();
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    cluster.network.isolate_region(0);
    submit_transfers(&mut cluster, 0, FAULTY, 600);
    roll_back(&mut cluster, height);
    cluster.run_for(5000);
    cluster.network.isolate_region(FAULTY);
    record_verdict(&mut cluster, (0, FAULTY), HoldEnding::Refund);
    cluster.run_until(20_000, |it| count_open(it, 0, FAULTY) < 600);
    cluster.change_leader(0);
    cluster.run_until(20_000, Cluster::is_drained);
    assert_eq!(get_balances(&cluster, 0), (OPENING_BALANCE, 0));
}

/// Region 0 records a head of the restored chain that is higher than the one with the credit.
#[test]
fn hold_that_an_earlier_checkpoint_shows_as_credited_is_not_refunded() {
    let mut cluster = Cluster::start();
    cluster.regions[FAULTY].is_drain_paused = true;
    cluster.submit_transfer(0, FAULTY);
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    let height = cluster.regions[FAULTY].view.height;
    cluster.regions[FAULTY].is_drain_paused = false;
    cluster.run_for(10_000);
    let lost_height = cluster.regions[FAULTY].view.height;
    cluster.network.cut_links(|_, _| true);
    cluster.regions[FAULTY].config.restore_height = height + 1;
    cluster.restore_region(FAULTY, height);
    cluster.regions[FAULTY].is_drain_paused = true;
    cluster.run_until(600_000, |it| it.regions[FAULTY].view.height > lost_height + 5);
    cluster.network.heal_links();
    cluster.network.isolate_region(1);
    cluster.run_for(5000);
    cluster.network.heal_links();
    wait_for_own_alarm(&mut cluster);
    cluster.run_for(10_000);
    resume_local_writes(&mut cluster);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 1);
}

#[test]
fn undelivered_hold_behind_an_undecidable_one_is_refunded() {
    let mut cluster = lose_certified_credit(3000);
    assert_eq!(list_open(&cluster, 0, FAULTY), [0]);
    let (available, held) = get_balances(&cluster, 0);
    assert!(available + held == OPENING_BALANCE && held < 100, "{available} and {held}");
    // The next leader continues behind the skipped hold.
    cluster.change_leader(0);
    cluster.submit_transfer(0, FAULTY);
    cluster.run_for(5000);
    assert_eq!(list_open(&cluster, 0, FAULTY), [0]);
    crate::alarms::check_checkpoints_resume(&mut cluster);
}

/// The faulty region loses its hold 1, which region 0 has credited. It gives that number to a new
/// transfer, number 2 to the edited resend of the lost one, and number 3 to another new one.
fn reuse_sequence_numbers(edit_resend: fn(&mut Request)) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.submit_transfer(FAULTY, 0);
    cluster.run_for(50);
    let height = cluster.regions[FAULTY].view.height;
    cluster.submit_transfer(FAULTY, 0);
    let mut resend = cluster.regions[FAULTY].pending.requests[0].clone();
    edit_resend(&mut resend);
    cluster.drain_and_check(2000);
    cluster.network.isolate_region(FAULTY);
    cluster.restore_region(FAULTY, height);
    cluster.submit_transfer(FAULTY, 0);
    cluster.regions[FAULTY].pending.requests.push(resend);
    cluster.submit_transfer(FAULTY, 0);
    cluster.run_for(4000);
    cluster.network.heal_links();
    wait_for_own_alarm(&mut cluster);
    cluster.run_for(15_000);
    assert_eq!(cluster.regions[FAULTY].view.peers[0].refunded_count, 2);
    cluster
}

#[test]
fn holds_with_reused_sequence_numbers_end_by_their_ids() {
    let cluster = reuse_sequence_numbers(|_| {});
    let [(payee, _), (payer, held)] = [0, FAULTY].map(|region| get_balances(&cluster, region));
    assert_eq!((payer + payee, held), (2 * OPENING_BALANCE, 0));
}

#[test]
fn hold_whose_id_was_credited_with_another_amount_stays_open_until_a_verdict() {
    let mut cluster = reuse_sequence_numbers(|request| {
        let Request::Transfer(transfer) = request else { unreachable!() };
        transfer.amount = Amount::new(1000).unwrap();
    });
    assert_eq!(list_open(&cluster, FAULTY, 0), [2]);
    let (available, _) = get_balances(&cluster, FAULTY);
    record_verdict(&mut cluster, (FAULTY, 0), HoldEnding::Release);
    cluster.run_until(5000, |it| get_balances(it, FAULTY) == (available, 0));
}

/// Both ends of a channel are rolled back. Region 0 keeps its credit of the faulty region's lost
/// hold 0, whose resend is hold 1, and has never seen the new hold 0.
fn roll_back_both_regions() -> Cluster {
    let mut cluster = Cluster::start();
    let source_height = cluster.regions[FAULTY].view.height;
    cluster.submit_transfer(FAULTY, 0);
    let resend = cluster.regions[FAULTY].pending.requests[0].clone();
    cluster.drain_and_check(2000);
    let destination_height = cluster.regions[0].view.height;
    cluster.run_for(5000);
    cluster.network.cut_links(|_, _| true);
    cluster.allow_several_exclusions();
    cluster.restore_region(FAULTY, source_height);
    cluster.restore_region(0, destination_height);
    cluster.submit_transfer(FAULTY, 0);
    cluster.regions[FAULTY].pending.requests.push(resend);
    cluster.run_for(100);
    cluster.network.cut_links(|low, high| (low, high) == (0, FAULTY));
    cluster.run_for(10_000);
    cluster.network.heal_links();
    assert!([0, FAULTY].iter().all(|&it| cluster.regions[it].view.peers[it].alarm.is_some()));
    resume_region(&mut cluster, 0);
    cluster.run_for(15_000);
    cluster
}

#[test]
fn decided_hold_between_two_rolled_back_regions_ends() {
    let cluster = roll_back_both_regions();
    assert!(!list_open(&cluster, FAULTY, 0).contains(&1));
    let [(payee, _), (payer, held)] = [0, FAULTY].map(|region| get_balances(&cluster, region));
    assert_eq!(payer + held + payee, 2 * OPENING_BALANCE);
}

#[test]
fn undelivered_hold_between_two_rolled_back_regions_is_refunded() {
    let mut cluster = roll_back_both_regions();
    assert_eq!(list_open(&cluster, FAULTY, 0), [0]);
    record_verdict(&mut cluster, (FAULTY, 0), HoldEnding::Refund);
    cluster.run_for(5000);
    assert!(list_open(&cluster, FAULTY, 0).is_empty(), "the undelivered hold stays open");
    let [(payee, _), (payer, held)] = [0, FAULTY].map(|region| get_balances(&cluster, region));
    assert_eq!((payer + payee, held), (2 * OPENING_BALANCE, 0));
}

#[test]
fn final_head_of_a_region_that_miscalculated_ends_no_hold() {
    let mut cluster = Cluster::start();
    cluster.exclude_region(FAULTY);
    cluster.regions[FAULTY].head_edit =
        |head| head.totals.values_mut().for_each(|it| it.available += 1);
    wait_for_own_alarm(&mut cluster);
    cluster.regions[FAULTY].head_edit = |_| {};
    cluster.submit_transfer(0, FAULTY);
    resume_local_writes(&mut cluster);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 1);
    record_verdict(&mut cluster, (0, FAULTY), HoldEnding::Refund);
    cluster.run_until(5000, |it| get_balances(it, 0) == (OPENING_BALANCE, 0));
    crate::alarms::check_checkpoints_resume(&mut cluster);
}

#[test]
fn decision_that_is_not_under_the_final_head_ends_no_hold() {
    let mut cluster = Cluster::start();
    cluster.submit_transfer(0, FAULTY);
    decide_after_cut(&mut cluster);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    roll_back(&mut cluster, height);
    cluster.regions[FAULTY].head_edit = |head| head.blocks.root.0[0] ^= 1;
    resume_local_writes(&mut cluster);
    cluster.run_for(10_000);
    assert_eq!(count_open(&cluster, 0, FAULTY), 1);
    cluster.regions[FAULTY].head_edit = |_| {};
    cluster.run_until(5000, Cluster::is_drained);
}

/// Region 0 loses its credit of a stopped source's hold, and reaches only that source.
fn lose_credit_of_stopped_source(is_restore_known: bool) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.regions[0].is_drain_paused = true;
    cluster.submit_transfer(FAULTY, 0);
    cluster.run_for(1000);
    cluster.network.isolate_region(0);
    let heights = [0, FAULTY].map(|region| cluster.regions[region].view.height);
    cluster.regions[0].is_drain_paused = false;
    cluster.run_for(5000);
    assert_eq!(cluster.regions[0].view.peers[FAULTY].decided_count, 1);
    cluster.restore_region(FAULTY, heights[1]);
    wait_for_own_alarm(&mut cluster);
    cluster.regions[0].config.restore_height = if is_restore_known { heights[0] + 1 } else { 0 };
    cluster.allow_several_exclusions();
    cluster.restore_region(0, heights[0]);
    cluster.network.isolate_region(1);
    cluster.run_for(20_000);
    cluster
}

#[test]
fn restored_destination_that_no_checkpoint_covers_causes_no_refund() {
    assert_eq!(count_open(&lose_credit_of_stopped_source(true), FAULTY, 0), 1);
}

/// Removed hosts that start from old disks are such a copy, for a source that lacks their removal.
#[test]
fn old_copy_of_the_destination_that_knows_of_no_restore_causes_no_refund() {
    assert_eq!(count_open(&lose_credit_of_stopped_source(false), FAULTY, 0), 1);
}

/// The source and region 0 alone commit a checkpoint with a credit, which region 0 then loses.
#[test]
fn stopped_source_refunds_no_hold_that_its_own_checkpoint_shows_as_credited() {
    let mut cluster = Cluster::start();
    cluster.allow_divergent_checkpoints();
    cluster.network.isolate_region(1);
    cluster.run_for(5000);
    let height = cluster.regions[0].view.height;
    cluster.submit_transfer(FAULTY, 0);
    cluster.run_until(1000, |it| it.regions[0].view.peers[FAULTY].decided_count == 1);
    cluster.regions[FAULTY].is_drain_paused = true;
    cluster.run_for(5000);
    cluster.network.cut_links(|_, _| true);
    cluster.allow_several_exclusions();
    cluster.restore_region(0, height);
    let source_height = cluster.regions[FAULTY].view.height;
    cluster.restore_region(FAULTY, source_height);
    let (region, kind) = (RegionId(FAULTY as u8), AlarmKind::Rollback);
    let alarm = Alarm { region, kind, evidence: Vec::new(), proof: None };
    let command = Command::Control(Control::RaiseAlarm(alarm.into()));
    cluster.regions[FAULTY].pending.commands.push(command);
    cluster.run_for(100);
    cluster.network.heal_links();
    cluster.run_for(30_000);
    assert!(cluster.regions[0].view.peers[0].alarm.is_none());
    assert_eq!(count_open(&cluster, FAULTY, 0), 1);
}

/// The tenth transfer of each direction is refused, and its outcome does not arrive.
#[test]
fn destination_records_that_a_stopped_source_has_ended_a_hold() {
    let mut cluster = Cluster::start();
    let corridors = [(0, FAULTY), (FAULTY, 0)];
    corridors.iter().for_each(|&(from, to)| submit_transfers(&mut cluster, from, to, 10));
    decide_after_cut(&mut cluster);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    roll_back(&mut cluster, height);
    let list_refunds = |cluster: &Cluster| {
        corridors.map(|(from, to)| {
            let is_known = cluster.regions[to].view.is_refusal_refunded(RegionId(from as u8), 9);
            assert!(!is_known || count_open(cluster, from, to) == 0, "the refund has not happened");
            is_known
        })
    };
    cluster.run_until(20_000, |it| list_refunds(it) == [false, true]);
    cluster.run_for(5000);
    resume_local_writes(&mut cluster);
    cluster.run_until(20_000, |it| list_refunds(it) == [true; 2]);
}

#[test]
fn closure_reads_an_outbox_that_is_not_in_memory() {
    let mut cluster = Cluster::start();
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    cluster.network.isolate_region(0);
    submit_transfers(&mut cluster, 0, FAULTY, 600);
    cluster.regions[0].history.fail_hold_reads(std::io::ErrorKind::WouldBlock, 1);
    roll_back(&mut cluster, height);
    resume_local_writes(&mut cluster);
    cluster.run_until(20_000, Cluster::is_drained);
    assert_eq!(get_balances(&cluster, 0), (OPENING_BALANCE, 0));
}

/// Cuts `source` off, and gives it `count` holds outside its tree.
fn create_unsent_holds(
    source: usize,
    destination: usize,
    count: u64,
) -> (Cluster, Vec<NumberedHold>) {
    let mut cluster = Cluster::start();
    cluster.network.isolate_region(source);
    cluster.run_until(10_000, |it| {
        it.regions[source].view.peers[destination].link.mode == LinkMode::Autonomous
    });
    submit_transfers(&mut cluster, source, destination, count as usize);
    let holds = (0..).zip(&cluster.regions[source].pending.requests).map(|(sequence, request)| {
        let Request::Transfer(transfer) = request else { unreachable!() };
        NumberedHold { sequence, transfer: transfer.clone() }
    });
    let holds = holds.collect();
    cluster.run_for(100);
    (cluster, holds)
}

fn cancel_hold(cluster: &mut Cluster, source: usize, hold: &NumberedHold) {
    let (available, _) = get_balances(cluster, source);
    cluster.regions[source].pending.requests.push(Request::Cancel(hold.clone().into()));
    cluster.run_for(100);
    assert_eq!(get_balances(cluster, source).0, available + hold.transfer.amount.get());
}

#[test]
fn cancelled_hold_of_a_stopped_channel_is_refunded_once() {
    let (mut cluster, holds) = create_unsent_holds(0, FAULTY, 3);
    cancel_hold(&mut cluster, 0, &holds[1]);
    let height = cluster.regions[FAULTY].view.height;
    cluster.run_for(5000);
    cluster.restore_region(FAULTY, height);
    wait_for_own_alarm(&mut cluster);
    cluster.regions[FAULTY].is_drain_paused = true;
    cluster.network.heal_links();
    resume_local_writes(&mut cluster);
    cluster.run_until(20_000, Cluster::is_drained);
    assert_eq!(get_balances(&cluster, 0), (OPENING_BALANCE, 0));
    assert_eq!(cluster.regions[0].view.peers[FAULTY].refunded_count, 3);
    crate::alarms::check_checkpoints_resume(&mut cluster);
}

/// The source knows of no restore, so it cancels a hold that a lost block has sent.
#[test]
fn credit_of_a_cancelled_hold_does_not_block_the_later_holds() {
    let (mut cluster, holds) = create_unsent_holds(FAULTY, 0, 2);
    let height = cluster.regions[FAULTY].view.height;
    cluster.network.heal_links();
    cluster.drain_and_check(60_000);
    cluster.network.isolate_region(FAULTY);
    cluster.restore_region(FAULTY, height);
    cancel_hold(&mut cluster, FAULTY, &holds[0]);
    cluster.network.heal_links();
    wait_for_own_alarm(&mut cluster);
    cluster.run_for(15_000);
    let expected_balance = OPENING_BALANCE - holds[1].transfer.amount.get();
    assert_eq!(get_balances(&cluster, FAULTY), (expected_balance, 0));
}

/// Declares the faulty region lost in `declaring_regions`, and lets it return. Returns whether it
/// has then stopped, or has the other regions' checkpoints.
fn return_after_declared_loss(declaring_regions: &[usize]) -> bool {
    let mut cluster = Cluster::start();
    cluster.run_with_load(1000);
    cluster.network.isolate_region(FAULTY);
    cluster.run_for(5000);
    for &region in declaring_regions {
        let (lost, justification) = (RegionId(FAULTY as u8), "case 7".into());
        submit_action(
            &mut cluster,
            region,
            AdminAction::DeclareLoss { region: lost, justification },
        );
    }
    cluster.run_for(1000);
    cluster.network.heal_links();
    cluster.run_with_load(30_000);
    let number = cluster.get_checkpoint_number(1);
    cluster.run_for(30_000);
    cluster.regions[FAULTY].view.peers[FAULTY].alarm.is_some()
        || cluster.get_checkpoint_number(FAULTY) > number
}

#[test]
fn region_that_returns_stops_if_all_others_have_declared_its_loss_and_continues_if_none_has() {
    assert!(return_after_declared_loss(&[0, 1]));
    assert!(return_after_declared_loss(&[]));
}

/// A known issue: the region has no alarm, and accepts holds that cannot end.
#[test]
#[should_panic(expected = "it has neither an alarm nor new checkpoints")]
fn region_that_returns_after_a_partial_declaration_stops_or_continues() {
    assert!(return_after_declared_loss(&[0]), "it has neither an alarm nor new checkpoints");
}
