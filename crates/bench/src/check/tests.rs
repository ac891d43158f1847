//! Each test plants a fault in a valid history and expects exactly the matching violations.

use uuid::Uuid;

use super::ViolationKind::*;
use super::*;
use crate::accounts::Account;
use crate::accounts::tests::build_scenario;
use crate::history::*;

const LOCAL: usize = 0;
const OUTGOING: usize = 1;
const TO_CLOSED: usize = 2;
const OVERDRAFT: usize = 3;
const INCOMING: usize = 4;
const SPENDS_INCOMING: usize = 5;

/// Two regions whose accounts open with 1,000 minor units. Transfer `n` runs from time
/// `100 * (n + 1)` for 10 microseconds, and is alone in block `n + 1`.
struct Fixture {
    layout: AccountLayout,
    transfers: Vec<TransferRecord>,
    history: History,
}

fn get_sg_account(index: u32) -> Account {
    Account::new(0, index)
}

fn get_fra_account(index: u32) -> Account {
    Account::new(1, index)
}

impl Fixture {
    fn new() -> Self {
        let (_, layout) = build_scenario("");
        let (sg, fra) = (get_sg_account, get_fra_account);
        let closed = fra(layout.get_closed_range().start);
        let transfers = [
            (sg(0), sg(1), 100, Status::Settled),
            (sg(0), fra(0), 200, Status::Settled),
            (sg(0), closed, 300, Status::Refunded(Reason::AccountClosed)),
            (sg(1), sg(2), 1101, Status::Rejected(Reason::InsufficientFunds)),
            (fra(1), sg(2), 500, Status::Settled),
            (sg(2), sg(3), 1400, Status::Settled),
        ];
        let transfers = (1..).zip(transfers).map(|(height, (debit, credit, amount, status))| {
            let transfer = Transfer { id: Uuid::from_u128(height.into()), debit, credit, amount };
            let outcome = Outcome { position: Position { height, index: 0 }, status };
            let first_status = if transfer.is_cross_region() { Status::Held } else { status };
            TransferRecord {
                transfer,
                scheduled_at: u64::from(height) * 100,
                completed_at: u64::from(height) * 100 + 10,
                acknowledged: Some(Outcome { status: first_status, ..outcome }),
                final_outcome: Some(outcome),
            }
        });
        let totals: Vec<_> = (0..3)
            .map(|currency| i128::from(layout.count_funded_accounts(currency)) * 2000)
            .map(|issued| Totals { issued, available: issued, ..Totals::default() })
            .collect();
        let checkpoints = [(1, 0), (2, 1), (3, 9)].map(|(number, height)| Checkpoint {
            number,
            root: format!("root {number}"),
            heights: vec![height; 2],
            totals: totals.clone(),
        });
        let build_region = |balances: &[(Account, i64)]| RegionHistory {
            final_balances: balances
                .iter()
                .map(|&(account, available)| (account, Some(Balance { available, held: 0 })))
                .collect(),
            checkpoints: checkpoints.to_vec(),
            ..RegionHistory::default()
        };
        let regions = vec![
            build_region(&[(sg(0), 700), (sg(1), 1100), (sg(2), 100), (sg(3), 2400)]),
            build_region(&[(fra(0), 1200), (fra(1), 500)]),
        ];
        let history = History { regions, initial_totals: vec![Totals::default(); 3] };
        Self { layout, transfers: transfers.collect(), history }
    }

    /// Changes a transfer's outcome in both its acknowledgement and its final lookup.
    fn change_outcome(&mut self, transfer: usize, change: impl Fn(&mut Outcome)) {
        let record = &mut self.transfers[transfer];
        record.acknowledged.iter_mut().chain(&mut record.final_outcome).for_each(change);
    }

    /// Cancels `TO_CLOSED` from time 350 to 360, in the block of the next transfer.
    fn cancel_hold(&mut self) {
        self.get_final_outcome(TO_CLOSED).status = CANCELLED;
        let outcome =
            Some(Outcome { position: Position { height: 3, index: 1 }, status: CANCELLED });
        self.history.regions[0].cancellations.push(TransferRecord {
            scheduled_at: 350,
            completed_at: 360,
            acknowledged: outcome,
            final_outcome: outcome,
            ..self.transfers[TO_CLOSED]
        });
    }

    fn get_final_outcome(&mut self, transfer: usize) -> &mut Outcome {
        self.transfers[transfer].final_outcome.as_mut().unwrap()
    }

    fn get_final_balance(&mut self, account: Account) -> &mut Balance {
        let balances = &mut self.history.regions[account.get_region()].final_balances;
        balances[account.get_index() as usize].1.as_mut().unwrap()
    }

    fn add_observation(&mut self, transfer: usize, time: Timestamp, status: Option<Status>) {
        let record = self.transfers[transfer];
        let outcome = status.map(|status| Outcome { status, ..record.final_outcome.unwrap() });
        let observation = Observation {
            id: record.transfer.id,
            invoked_at: time,
            completed_at: time + 1,
            outcome,
        };
        self.history.regions[record.transfer.debit.get_region()].observations.push(observation);
    }

    fn add_read(&mut self, index: u32, time: Timestamp, available: i64, held: i64) {
        self.history.regions[0].local_reads.push(build_read(index, time, available, held));
    }

    /// Adds a read of account 0 of sg, served by fra.
    fn add_remote_read(
        &mut self,
        time: Timestamp,
        min_checkpoint: u64,
        checkpoint: u64,
        available: i64,
    ) {
        let read = build_read(0, time, available, 0);
        self.history.regions[1].remote_reads.push(RemoteRead { read, min_checkpoint, checkpoint });
    }

    fn change_checkpoint(&mut self, index: usize, change: impl Fn(&mut Checkpoint)) {
        self.history.regions.iter_mut().for_each(|region| change(&mut region.checkpoints[index]));
    }
}

fn build_read(index: u32, time: Timestamp, available: i64, held: i64) -> AccountRead {
    let balance = Some(Balance { available, held });
    AccountRead {
        account: get_sg_account(index),
        invoked_at: time,
        completed_at: time + 1,
        balance,
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], change: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    change(&mut fixture);
    for record in fixture.transfers {
        fixture.history.regions[record.transfer.debit.get_region()].live_transfers.push(record);
    }
    let violations = check_history(&fixture.layout, &fixture.history).into_list();
    let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected, "{violations:#?}");
}

#[test]
fn accepts_a_valid_history() {
    assert_violations(&[], |fixture| {
        fixture.transfers[LOCAL].acknowledged = None;
        fixture.add_observation(OUTGOING, 205, None);
        fixture.add_observation(OUTGOING, 250, Some(Status::Held));
        fixture.add_observation(OUTGOING, 260, Some(Status::Settled));
        fixture.add_remote_read(700, 0, 2, 900);
        fixture.add_remote_read(710, 3, 3, 700);
    });
}

#[test]
fn accepts_either_state_during_a_concurrent_write_or_an_uncertain_credit() {
    assert_violations(&[], |fixture| {
        fixture.add_read(0, 102, 1000, 0);
        fixture.add_read(0, 105, 900, 0);
        fixture.add_read(0, 320, 400, 500);
        fixture.add_read(0, 330, 700, 0);
        fixture.add_read(2, 520, 1000, 0);
        fixture.add_read(2, 530, 1500, 0);
    });
}

#[test]
fn detects_a_lost_transfer() {
    assert_violations(&[LostTransfer], |fixture| fixture.transfers[OVERDRAFT].final_outcome = None);
    assert_violations(&[LostTransfer, NonLinearizableRead], |fixture| {
        fixture.add_observation(LOCAL, 150, None)
    });
}

#[test]
fn detects_a_changed_outcome() {
    assert_violations(&[ChangedOutcome], |fixture| {
        fixture.get_final_outcome(LOCAL).position.index = 1
    });
    assert_violations(&[ChangedOutcome], |fixture| {
        fixture.add_observation(LOCAL, 105, Some(Status::Held))
    });
    assert_violations(&[ChangedOutcome], |fixture| {
        fixture.add_observation(TO_CLOSED, 900, Some(Status::Settled))
    });
    assert_violations(&[ChangedOutcome, NonLinearizableRead], |fixture| {
        fixture.add_observation(OUTGOING, 250, Some(Status::Settled));
        fixture.add_observation(OUTGOING, 260, Some(Status::Held));
    });
}

#[test]
fn detects_a_duplicate_position() {
    assert_violations(&[DuplicatePosition], |fixture| {
        fixture.transfers[LOCAL].completed_at = 250;
        fixture.change_outcome(OUTGOING, |outcome| outcome.position.height = 1);
    });
}

#[test]
fn detects_positions_that_contradict_real_time() {
    assert_violations(&[RealTimeOrder], |fixture| {
        fixture.change_outcome(OUTGOING, |outcome| outcome.position.height = 0);
    });
}

#[test]
fn detects_a_stranded_hold() {
    assert_violations(&[StrandedHold], |fixture| {
        fixture.get_final_outcome(OUTGOING).status = Status::Held;
        fixture.get_final_balance(get_fra_account(0)).available = 1000;
    });
}

#[test]
fn detects_a_wrong_outcome() {
    assert_violations(&[WrongOutcome], |fixture| {
        fixture.get_final_outcome(TO_CLOSED).status = Status::Refunded(Reason::AccountNotFound);
    });
    assert_violations(&[WrongOutcome], |fixture| {
        fixture.get_final_outcome(OUTGOING).status = Status::Refunded(Reason::Other);
        fixture.get_final_balance(get_sg_account(0)).available += 200;
        fixture.get_final_balance(get_fra_account(0)).available -= 200;
    });
}

#[test]
fn detects_a_double_credit_a_missing_refund_and_a_leftover_hold() {
    assert_violations(&[WrongBalance], |fixture| {
        fixture.get_final_balance(get_fra_account(0)).available += 200
    });
    assert_violations(&[WrongBalance], |fixture| {
        fixture.get_final_balance(get_sg_account(0)).available -= 300
    });
    assert_violations(&[WrongBalance], |fixture| {
        fixture.get_final_balance(get_sg_account(0)).held = 200
    });
    assert_violations(&[WrongBalance], |fixture| fixture.history.regions[1].final_balances.clear());
}

#[test]
fn detects_a_negative_balance() {
    assert_violations(&[NegativeBalance], |fixture| fixture.add_read(0, 50, -1, 0));
    // The credit that the debit spends was not sent until after the debit was acknowledged.
    assert_violations(&[NegativeBalance], |fixture| {
        fixture.transfers[INCOMING].scheduled_at =
            fixture.transfers[SPENDS_INCOMING].completed_at + 1;
        fixture.transfers[INCOMING].completed_at = 900;
    });
    // A hold cannot be funded by its own refund.
    assert_violations(&[NegativeBalance], |fixture| {
        fixture.transfers[TO_CLOSED].transfer.amount = 701
    });
}

#[test]
fn detects_an_unjustified_rejection() {
    assert_violations(&[UnjustifiedRejection], |fixture| {
        fixture.transfers[OVERDRAFT].transfer.amount = 1100
    });
    let reject_spending = |fixture: &mut Fixture| {
        fixture.change_outcome(SPENDS_INCOMING, |outcome| {
            outcome.status = Status::Rejected(Reason::InsufficientFunds)
        });
        fixture.get_final_balance(get_sg_account(2)).available += 1400;
        fixture.get_final_balance(get_sg_account(3)).available -= 1400;
    };
    assert_violations(&[], reject_spending);
    assert_violations(&[UnjustifiedRejection], |fixture| {
        reject_spending(fixture);
        fixture.add_observation(INCOMING, 550, Some(Status::Settled));
    });
}

#[test]
fn detects_stale_future_and_invented_reads() {
    assert_violations(&[NonLinearizableRead], |fixture| fixture.add_read(0, 150, 1000, 0));
    assert_violations(&[NonLinearizableRead], |fixture| fixture.add_read(0, 50, 900, 0));
    assert_violations(&[NonLinearizableRead], |fixture| fixture.add_read(0, 105, 950, 0));
    assert_violations(&[NonLinearizableRead], |fixture| fixture.add_read(0, 250, 700, 201));
    assert_violations(&[NonLinearizableRead], |fixture| fixture.add_read(2, 450, 1500, 0));
}

#[test]
fn detects_a_read_that_goes_back_in_time() {
    assert_violations(&[NonLinearizableRead], |fixture| {
        fixture.add_read(1, 102, 1100, 0);
        fixture.add_read(0, 105, 1000, 0);
    });
    assert_violations(&[NonLinearizableRead], |fixture| {
        fixture.add_read(2, 520, 1500, 0);
        fixture.add_read(2, 530, 1000, 0);
    });
    assert_violations(&[NonLinearizableRead], |fixture| {
        fixture.add_observation(INCOMING, 520, Some(Status::Settled));
        fixture.add_read(2, 530, 1000, 0);
    });
}

#[test]
fn detects_balances_that_no_prefix_of_a_channel_explains() {
    // Part of a hold; a hold that overtook the one before it; a refund that left the hold in place;
    // a hold released without its refund; part of a credit.
    for (index, available, held) in
        [(0, 400, 450), (0, 700, 200), (0, 700, 300), (0, 400, 0), (2, 1250, 0)]
    {
        assert_violations(&[NonLinearizableRead], |fixture| {
            fixture.add_read(index, 550, available, held)
        });
    }
}

#[test]
fn detects_a_held_balance_that_goes_back_in_time() {
    for (helds, expected) in [([500, 300], &[][..]), ([300, 500], &[NonLinearizableRead])] {
        assert_violations(expected, |fixture| {
            fixture.add_read(0, 320, 400, helds[0]);
            fixture.add_read(0, 330, 400, helds[1]);
        });
    }
}

/// Expects that `earlier` and `later` are valid in this order, and only in this order.
#[track_caller]
fn assert_order_matters(
    time: Timestamp,
    earlier: impl Fn(&mut Fixture, Timestamp),
    later: impl Fn(&mut Fixture, Timestamp),
) {
    for (offsets, expected) in [([0, 2], &[][..]), ([2, 0], &[NonLinearizableRead])] {
        assert_violations(expected, |fixture| {
            earlier(fixture, time + offsets[0]);
            later(fixture, time + offsets[1]);
        });
    }
}

#[test]
fn detects_status_reads_that_contradict_other_reads() {
    let observe = |transfer, status| {
        move |fixture: &mut Fixture, time| fixture.add_observation(transfer, time, status)
    };
    let read = |index, available, held| {
        move |fixture: &mut Fixture, time| fixture.add_read(index, time, available, held)
    };
    let (held, refunded) = (Some(Status::Held), Some(Status::Refunded(Reason::AccountClosed)));
    assert_order_matters(102, observe(LOCAL, None), read(1, 1100, 0));
    assert_order_matters(250, observe(OUTGOING, held), read(0, 700, 0));
    assert_order_matters(250, read(0, 700, 200), observe(OUTGOING, Some(Status::Settled)));
    assert_order_matters(350, observe(OUTGOING, held), observe(TO_CLOSED, refunded));
}

#[test]
fn detects_reads_that_contradict_another_region() {
    let read_payee = |available| {
        move |fixture: &mut Fixture, time| {
            let read =
                AccountRead { account: get_fra_account(0), ..build_read(0, time, available, 0) };
            fixture.history.regions[1].local_reads.push(read);
        }
    };
    // A release follows its credit, and a credit follows its hold.
    assert_order_matters(250, read_payee(1000), |fixture, time| fixture.add_read(0, time, 700, 0));
    assert_order_matters(202, |fixture, time| fixture.add_read(0, time, 900, 0), read_payee(1200));
}

#[test]
fn detects_concurrent_reads_that_disagree_on_the_order_of_two_events() {
    // The first read has a release but not the last debit. The second lacks the release.
    let add_reads = |fixture: &mut Fixture, second_available| {
        fixture.transfers[SPENDS_INCOMING].transfer.debit = get_sg_account(0);
        fixture.transfers[SPENDS_INCOMING].transfer.amount = 50;
        fixture.get_final_balance(get_sg_account(0)).available -= 50;
        fixture.get_final_balance(get_sg_account(2)).available += 1400;
        fixture.get_final_balance(get_sg_account(3)).available -= 1350;
        fixture.add_read(0, 604, 400, 300);
        fixture.add_read(0, 604, second_available, 500);
    };
    assert_violations(&[], |fixture| add_reads(fixture, 400));
    assert_violations(&[NonLinearizableRead], |fixture| add_reads(fixture, 350));
}

#[test]
fn detects_a_checkpoint_regression() {
    assert_violations(&[CheckpointRegression], |fixture| fixture.add_remote_read(700, 3, 2, 900));
    assert_violations(&[CheckpointRegression], |fixture| {
        fixture.add_remote_read(700, 0, 2, 900);
        fixture.add_remote_read(710, 0, 1, 1000);
    });
}

#[test]
fn detects_a_remote_balance_that_is_not_that_of_its_checkpoint() {
    assert_violations(&[WrongRemoteRead], |fixture| fixture.add_remote_read(700, 0, 2, 1000));
    assert_violations(&[WrongRemoteRead], |fixture| fixture.add_remote_read(700, 0, 4, 700));
    assert_violations(&[WrongRemoteRead], |fixture| {
        fixture.add_remote_read(700, 0, 3, 400);
        fixture.add_remote_read(710, 0, 3, 700);
    });
}

#[test]
fn detects_totals_that_do_not_conserve_money() {
    assert_violations(&[Conservation], |fixture| {
        fixture.change_checkpoint(1, |checkpoint| checkpoint.totals[2].available += 1);
    });
    // These totals agree with each other, but not with what the clients issued.
    assert_violations(&[Conservation], |fixture| {
        fixture.change_checkpoint(2, |checkpoint| {
            checkpoint.totals[0].issued += 1;
            checkpoint.totals[0].available += 1;
        });
    });
}

#[test]
fn detects_forked_and_receding_checkpoints() {
    assert_violations(&[InconsistentCheckpoint], |fixture| {
        fixture.history.regions[1].checkpoints[1].root.push('x')
    });
    assert_violations(&[InconsistentCheckpoint], |fixture| {
        fixture.change_checkpoint(2, |checkpoint| checkpoint.heights[1] = 0);
    });
}

#[test]
fn accepts_a_cancellation_ahead_of_an_earlier_hold() {
    assert_violations(&[], |fixture| {
        fixture.cancel_hold();
        fixture.add_read(0, 320, 400, 500);
        fixture.add_observation(TO_CLOSED, 355, Some(Status::Held));
        fixture.add_observation(TO_CLOSED, 370, Some(CANCELLED));
        fixture.add_observation(OUTGOING, 380, Some(Status::Held));
        fixture.add_read(0, 390, 700, 200);
    });
}

#[test]
fn finds_a_cancellation_that_is_late_unrequested_or_ignored() {
    assert_violations(&[NonLinearizableRead], |fixture| {
        fixture.cancel_hold();
        fixture.add_read(0, 370, 400, 500);
    });
    assert_violations(&[NonLinearizableRead], |fixture| {
        fixture.cancel_hold();
        fixture.add_observation(TO_CLOSED, 370, Some(Status::Held));
    });
    assert_violations(&[WrongOutcome, WrongBalance], |fixture| {
        fixture.get_final_outcome(TO_CLOSED).status = CANCELLED;
    });
    assert_violations(&[WrongOutcome, WrongBalance], |fixture| {
        fixture.cancel_hold();
        fixture.get_final_outcome(TO_CLOSED).status = Status::Refunded(Reason::AccountClosed);
    });
}
