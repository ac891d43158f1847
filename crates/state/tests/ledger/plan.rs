//! Planned outcomes have the effect of plain ones without a read, and a wrong plan stops nothing.

use rand::rngs::StdRng;
use rand::seq::IndexedMutRandom;
use rand::{RngExt, SeedableRng};
use zledger_state::{CommandResult, Outbox};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::cancellation::{receive_holds, stop_channel};
use crate::region::*;
use crate::stopped_channels::{administer, approve_readmission, create_verdict, raise_alarm};

const OPENING_BALANCE: u64 = 1_000_000;
const PAYER_COUNT: u64 = 12;
const HOLD_COUNT: u64 = 1200;

/// A source after an outage, which has recorded a head that decides all of its holds.
struct Drain {
    source: TestRegion,
    destination: TestRegion,
    /// Each transfer, and whether its money returns to the payer.
    holds: Vec<(Transfer, bool)>,
    outcomes: Vec<OutcomeBatch>,
}

/// Payers have one of two banks, and one of two currencies.
fn get_payer(number: u64) -> (AccountId, Currency) {
    let account = AccountId::new(A, BankId(1 + 2 * (number % 2) as u16), number).unwrap();
    (account, if number.is_multiple_of(3) { "USD".parse().unwrap() } else { get_euro() })
}

fn set_link_mode(region: &mut TestRegion, mode: LinkMode) {
    let state = LinkState { mode, ..LinkState::default() };
    region.apply(Command::Control(Control::SetLinkState(B, state)));
}

impl Drain {
    /// The first hold batch is short, so that each outcome batch spans two.
    fn create(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut source, mut destination) = (TestRegion::new(A, &[]), TestRegion::new(B, &[0]));
        destination.submit(Request::OpenAccount(create_id(B, 1), get_payer(0).1));
        for (account, currency) in (0..PAYER_COUNT).map(get_payer) {
            source.submit(Request::OpenAccount(account, currency));
            let issuance = create_supply_change(account, OPENING_BALANCE);
            source.submit(Request::Issue(SupplyChange { currency, ..issuance }));
        }
        let (outage_sequence, mut holds) = (random.random_range(1..200), Vec::new());
        for sequence in 0..HOLD_COUNT {
            if sequence == outage_sequence {
                source.add_signing_point();
                set_link_mode(&mut source, LinkMode::Autonomous);
            }
            source.time_ms += random.random_range(0..3);
            let (payer, currency) = get_payer(random.random_range(0..PAYER_COUNT));
            let is_refused = random.random_bool(0.1);
            let payee = create_id(B, if is_refused { 9 } else { (currency != get_euro()).into() });
            let amount = random.random_range(2..100);
            let transfer = Transfer { currency, ..create_transfer(payer, payee, amount) };
            source.submit(Request::Transfer(transfer.clone()));
            let is_cancelled = sequence >= outage_sequence && random.random_bool(0.05);
            if is_cancelled {
                let hold = NumberedHold { sequence, transfer: transfer.clone() };
                assert_eq!(source.submit(Request::Cancel(hold.into())), Outcome::Settled);
            }
            holds.push((transfer, is_refused || is_cancelled));
        }
        set_link_mode(&mut source, LinkMode::Reconciling);
        receive_holds(&mut destination, &mut source);
        source.record_head(&mut destination);
        let outcomes = destination.outbox.get_channel_batches(A, Stream::Outcomes).iter();
        let outcomes = outcomes.map(|bytes| OutcomeBatch::decode(bytes).unwrap()).collect();
        Self { source, destination, holds, outcomes }
    }

    fn create_plan(&self, index: usize) -> ReleasePlan {
        let (outcomes, mut window) = (&self.outcomes[index], HoldWindow::default());
        let read = |index| self.source.outbox.read_channel_batch(B, Stream::Holds, index);
        window.load_holds(outcomes.first_sequence..outcomes.get_end() + 1, read).unwrap();
        window.create_plan(outcomes).unwrap()
    }

    /// Returns the result, and the root of the events.
    fn deliver_outcomes(
        &mut self,
        index: usize,
        plan: Option<ReleasePlan>,
    ) -> (CommandResult, TreeHead) {
        let outcomes = self.outcomes[index].clone();
        let mut execution = self.source.apply(match plan {
            Some(plan) => Command::DeliverPlannedOutcomes(B, outcomes, plan.into()),
            None => Command::DeliverOutcomes(B, outcomes),
        });
        (execution.results.commands.remove(0), execution.header.events)
    }

    /// Delivers the right plan while every read of the outbox fails.
    fn deliver_without_outbox(&mut self, index: usize) -> (CommandResult, TreeHead) {
        let plan = self.create_plan(index);
        let outbox = std::mem::take(&mut self.source.outbox);
        let result = self.deliver_outcomes(index, Some(plan));
        self.source.outbox = outbox;
        result
    }

    /// Adds a signing point, which checks the invariants.
    fn capture_state(&mut self) -> impl PartialEq + std::fmt::Debug + use<> {
        let head = self.source.add_signing_point().head.clone();
        let view = self.source.ledger.get_view();
        let channel = format!("{:?}", (&view.peers[B.index()], &view.channels[B.index()]));
        (head, channel, self.source.ledger.compute_state_digest())
    }

    #[track_caller]
    fn assert_final_balances(&self) {
        for (payer, _) in (0..PAYER_COUNT).map(get_payer) {
            let paid = self
                .holds
                .iter()
                .filter(|(hold, is_returned)| hold.debit_account == payer && !is_returned);
            let paid_amount: u64 = paid.map(|(hold, _)| hold.amount.get()).sum();
            let account = self.source.ledger.get_account(payer).unwrap();
            assert_eq!((account.available, account.held), (OPENING_BALANCE - paid_amount, 0));
        }
    }
}

#[test]
fn planned_outcomes_read_no_outbox_and_have_the_effect_of_plain_ones() {
    for seed in 0..10 {
        let [mut plain, mut planned] = [seed; 2].map(Drain::create);
        let last_index = plain.outcomes.len() - 1;
        for index in 0..=last_index {
            let expected = plain.deliver_outcomes(index, None);
            assert!(matches!(expected.0, CommandResult::ResolvedWithSkips(..)));
            let is_planned = index < last_index && index as u64 != seed;
            let actual = match is_planned {
                true => planned.deliver_without_outbox(index),
                false => planned.deliver_outcomes(index, None),
            };
            assert_eq!(actual, expected, "seed {seed}, batch {index}");
            assert_eq!(
                planned.capture_state(),
                plain.capture_state(),
                "seed {seed}, batch {index}"
            );
        }
        planned.assert_final_balances();
    }
}

#[test]
fn plan_off_the_cursor_is_ignored() {
    let mut drain = Drain::create(0);
    assert!(drain.deliver_without_outbox(0).0.is_resolution());
    for index in [0, 2] {
        assert_eq!(drain.deliver_without_outbox(index).0, CommandResult::Ignored);
    }
    (1..drain.outcomes.len()).for_each(|index| _ = drain.deliver_outcomes(index, None));
    drain.assert_final_balances();
}

/// Returns the transfer of the first refusal that is, or is not, of a cancelled hold.
fn find_refused<'a>(
    plan: &'a mut ReleasePlan,
    outcomes: &OutcomeBatch,
    is_cancelled: bool,
) -> &'a mut Transfer {
    let is_match = |refusal: &Refusal| (refusal.reason == Reason::Cancelled) == is_cancelled;
    &mut plan.refused[outcomes.refusals.iter().position(is_match).unwrap()]
}

#[test]
fn plan_that_contradicts_the_state_is_replaced_by_the_outbox() {
    type Edit = fn(&mut ReleasePlan, &OutcomeBatch, &TestRegion);
    fn get_held(source: &TestRegion, payer: AccountId) -> u64 {
        source.ledger.get_account(payer).unwrap().held
    }
    let edits: [(&str, Edit); 14] = [
        ("a missing refusal", |plan, _, _| _ = plan.refused.pop()),
        ("a wrong count", |plan, _, _| plan.releases[0].count += 1),
        ("a repeated payer", |plan, _, _| plan.releases[1].payer = plan.releases[0].payer),
        ("an unknown payer", |plan, _, _| {
            plan.releases[0].payer = AccountId::new(A, BankId(0), 0).unwrap()
        }),
        ("a sum above `held`", |plan, _, source| {
            plan.releases[0].amount = get_held(source, plan.releases[0].payer) + 1
        }),
        ("a sum and a refund above `held`", |plan, outcomes, source| {
            let payer = find_refused(plan, outcomes, false).debit_account;
            let sum = plan.releases.iter_mut().find(|sum| sum.payer == payer).unwrap();
            sum.amount = get_held(source, payer);
        }),
        ("a count above the bank's", |plan, outcomes, source| {
            // Bank 1 has about 150 open holds in dollars.
            let (payer, count) = (get_payer(0).0, outcomes.count - plan.refused.len() as u32);
            plan.releases = vec![PayerSum { payer, count, amount: get_held(source, payer) / 2 }];
        }),
        ("a refund in another currency", |plan, outcomes, _| {
            let refund = find_refused(plan, outcomes, false);
            refund.currency = get_payer((refund.currency != get_euro()).into()).1;
        }),
        ("a refund of another channel", |plan, outcomes, _| {
            find_refused(plan, outcomes, false).credit_account = create_id(A, 0)
        }),
        ("a skip above the cancelled sum", |plan, outcomes, _| {
            find_refused(plan, outcomes, true).amount = Amount::new(OPENING_BALANCE).unwrap()
        }),
        ("a resolved hold batch", |plan, _, _| plan.next_hold.channel_batch_index -= 2),
        ("the resolving hold batch", |plan, _, _| plan.next_hold.channel_batch_index -= 1),
        ("a later hold batch", |plan, _, _| plan.next_hold.channel_batch_index += 1),
        ("a hold batch outside the tree", |plan, _, _| {
            plan.next_hold.channel_batch_index = u64::MAX
        }),
    ];
    let mut plain = Drain::create(1);
    plain.deliver_outcomes(0, None);
    let (expected, expected_events) = plain.deliver_outcomes(1, None);
    let expected_state = plain.capture_state();
    for (name, edit) in edits {
        let mut drain = Drain::create(1);
        drain.deliver_without_outbox(0);
        let mut plan = drain.create_plan(1);
        edit(&mut plan, &drain.outcomes[1], &drain.source);
        let (result, events) = drain.deliver_outcomes(1, Some(plan));
        assert!(matches!(result, CommandResult::ResolvedWithoutPlan(..)), "{name}");
        assert_eq!(
            (result.get_resolution(), events),
            (expected.get_resolution(), expected_events),
            "{name}"
        );
        assert_eq!(drain.capture_state(), expected_state, "{name}");
    }
}

#[test]
fn outcomes_whose_money_a_wrong_plan_has_released_are_ignored() {
    let mut drain = Drain::create(2);
    let mut plan = drain.create_plan(0);
    let [first, second] =
        [2, 4].map(|it| plan.releases.iter().position(|sum| sum.payer == get_payer(it).0).unwrap());
    plan.releases[first].amount += 1;
    plan.releases[second].amount -= 1;
    assert!(matches!(
        drain.deliver_outcomes(0, Some(plan)).0,
        CommandResult::ResolvedWithSkips(..)
    ));
    let last_index = drain.outcomes.len() - 1;
    (1..last_index)
        .for_each(|index| assert!(drain.deliver_without_outbox(index).0.is_resolution()));
    let get_state = |drain: &mut Drain| {
        drain.source.add_signing_point();
        (
            drain.source.ledger.get_accounts_digest(),
            drain.source.ledger.get_view().peers[B.index()].clone(),
        )
    };
    let expected = get_state(&mut drain);
    assert_eq!(drain.deliver_outcomes(last_index, None).0, CommandResult::Ignored);
    assert_eq!(get_state(&mut drain), expected);
}

#[test]
fn random_wrong_plans_break_no_invariant() {
    let mut applied_count = 0;
    for seed in 0..60 {
        let (mut drain, random) = (Drain::create(seed % 3), &mut StdRng::seed_from_u64(seed));
        let last_index = drain.outcomes.len() - 1;
        for index in 0..last_index {
            let mut plan = drain.create_plan(index);
            let sum = &mut plan.releases[random.random_range(0..PAYER_COUNT as usize)];
            let refused = plan.refused.choose_mut(random).unwrap();
            match random.random_range(0..6) {
                0 => sum.amount = random.random_range(1..3000),
                1 => refused.amount = Amount::new(random.random_range(1..500)).unwrap(),
                2 => {
                    (refused.debit_account, refused.currency) =
                        get_payer(random.random_range(0..PAYER_COUNT))
                }
                3 => {
                    plan.next_hold.first_sequence =
                        drain.outcomes[index].get_end() - random.random_range(0..256)
                }
                4 => plan.next_hold.channel_batch_index = random.random_range(0..7),
                _ => plan.next_hold.time_ms = random.random(),
            }
            let result = drain.deliver_outcomes(index, Some(plan)).0;
            applied_count += u32::from(matches!(result, CommandResult::ResolvedWithSkips(..)));
            drain.capture_state();
        }
        drain.deliver_outcomes(last_index, None);
        drain.capture_state();
    }
    assert!(applied_count > 100, "only {applied_count} plans were applied");
}

#[test]
fn channel_that_stops_inside_a_hold_batch_after_planned_outcomes_ends_every_hold() {
    let mut drain = Drain::create(3);
    (0..2).for_each(|index| _ = drain.deliver_without_outbox(index));
    stop_channel([&mut drain.source, &mut drain.destination]);
    let final_head = drain.destination.add_signing_point();
    assert_eq!(drain.deliver_without_outbox(2).0, CommandResult::Ignored);
    for outcomes in drain.outcomes[2..].iter().cloned() {
        let execution =
            drain.source.apply(Command::DeliverFinalOutcomes(final_head.clone(), outcomes, 0));
        assert!(execution.results.commands[0].is_resolution());
    }
    drain.assert_final_balances();
}

/// The ways in which the holds of a stopped channel end.
#[derive(Clone, Copy, Debug)]
enum Ending {
    FinalOutcomes,
    Verdict,
    Readmission,
}

type PlanEdit = fn(&mut ReleasePlan, &OutcomeBatch);

/// Wrong plans that the state admits, after which some open holds cannot end.
const WRONG_PLAN_EDITS: [PlanEdit; 3] = [
    // The excess is above the amount of a skipped hold.
    |plan, _| plan.releases[0].amount += 100,
    |plan, outcomes| {
        let hold = find_refused(plan, outcomes, true);
        hold.amount = Amount::new(hold.amount.get() + 1).unwrap();
    },
    |plan, _| plan.next_hold.channel_batch_index += 1,
];

/// Executes an edited plan, stops the channel, and tries to end every hold. With `has_skipped_hold`,
/// the closure skips one hold. Returns the number of holds that stay open.
fn end_holds_after_plan(edit: PlanEdit, ending: Ending, has_skipped_hold: bool) -> u64 {
    let mut drain = Drain::create(2);
    // Short hold batches in the tree let the state admit an index that is too high.
    let (payer, currency) = get_payer(PAYER_COUNT - 1);
    for _ in 0..2 {
        let transfer = Transfer { currency, ..create_transfer(payer, create_id(B, 0), 1) };
        drain.source.submit(Request::Transfer(transfer));
        drain.source.add_signing_point();
    }
    let mut plan = drain.create_plan(0);
    edit(&mut plan, &drain.outcomes[0]);
    let result = drain.deliver_outcomes(0, Some(plan)).0;
    assert!(matches!(result, CommandResult::ResolvedWithSkips(..)), "{result:?}");
    let Drain { mut source, mut destination, outcomes, .. } = drain;
    [&mut source, &mut destination].into_iter().for_each(raise_alarm);
    let final_head = destination.add_signing_point();
    let create_final_outcomes = |index: usize| {
        let skipped_count = u64::from(has_skipped_hold && index == 1);
        let sequences = outcomes[index].get_sequences();
        let outcomes = outcomes[index].slice(sequences.start + skipped_count..sequences.end);
        Command::DeliverFinalOutcomes(final_head.clone(), outcomes, skipped_count)
    };
    apply_checked_command(&mut source, create_final_outcomes(1));
    let commands: Vec<_> = match ending {
        Ending::FinalOutcomes => (2..outcomes.len()).map(create_final_outcomes).collect(),
        Ending::Verdict => {
            let verdict = create_verdict(HoldEnding::Refund, &[]);
            assert_eq!(administer(&mut source, verdict), Outcome::Settled);
            vec![Command::ApplyVerdict(B, HOLD_COUNT); outcomes.len()]
        }
        Ending::Readmission => {
            let mut head = approve_readmission(&mut source).add_signing_point();
            std::sync::Arc::make_mut(&mut head).head.channels[A.index()].decided_count = HOLD_COUNT;
            source.apply(Command::Control(Control::RecordHeads { head, dependencies: Vec::new() }));
            let batches = (0..).zip(outcomes.iter().cloned()).skip(1);
            batches.map(|(index, batch)| Command::DeliverLateOutcomes(B, index, batch)).collect()
        }
    };
    commands.into_iter().for_each(|command| apply_checked_command(&mut source, command));
    HOLD_COUNT - source.ledger.get_view().peers[B.index()].resolved_count
}

/// Checks the invariants, and that an ignored `command` changes nothing.
fn apply_checked_command(source: &mut TestRegion, command: Command) {
    let get_state = |source: &mut TestRegion| {
        source.add_signing_point();
        let view = source.ledger.get_view();
        let channel = format!("{:?}", (&view.peers[B.index()], &view.channels[B.index()].closure));
        (channel, source.ledger.get_accounts_digest())
    };
    let previous = get_state(source);
    let result = source.apply(command).results.commands.remove(0);
    let state = get_state(source);
    if result == CommandResult::Ignored {
        assert_eq!(state, previous);
    }
}

fn assert_wrong_plans_leave_holds_open(ending: Ending) {
    for has_skipped_hold in [false, true] {
        let is_skipped = has_skipped_hold && matches!(ending, Ending::FinalOutcomes);
        let expected_count = u64::from(is_skipped);
        assert_eq!(end_holds_after_plan(|_, _| {}, ending, has_skipped_hold), expected_count);
        for (index, edit) in WRONG_PLAN_EDITS.into_iter().enumerate() {
            let open_count = end_holds_after_plan(edit, ending, has_skipped_hold);
            assert!(open_count > expected_count, "edit {index}, skipped: {has_skipped_hold}");
        }
    }
}

#[test]
fn final_outcomes_after_a_wrong_plan_leave_uncovered_holds_open() {
    assert_wrong_plans_leave_holds_open(Ending::FinalOutcomes);
}

#[test]
fn verdict_after_a_wrong_plan_leaves_uncovered_holds_open() {
    assert_wrong_plans_leave_holds_open(Ending::Verdict);
}

#[test]
fn readmission_after_a_wrong_plan_leaves_uncovered_holds_open() {
    assert_wrong_plans_leave_holds_open(Ending::Readmission);
}
