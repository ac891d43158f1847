//! The expiry of unsent holds in an isolated region whose clocks have stepped back.

use zledger_types::service::ReceiptMode;
use zledger_types::{Amount, RegionId, Request, SupplyChange, Transfer, TransferId};

use super::run_script;
use crate::Options;
use crate::check::Verdict;
use crate::client::Operation;
use crate::scenario::SECOND_US;
use crate::workload::{create_account_id, get_currency};
use crate::world::World;

const SOURCE: RegionId = RegionId(0);
const DESTINATION: RegionId = RegionId(1);
const HOUR_MS: u64 = 3_600_000;

/// Submits one batch with a hold for each of `deadlines_ms`, and runs for 5 s. The batch funds its
/// payer first, because the workload may have emptied any account.
fn submit_holds(world: &mut World, deadlines_ms: &[u64]) -> Verdict {
    let [account, credit_account] = [SOURCE, DESTINATION].map(|it| create_account_id(it, 0));
    let (id, currency) = (TransferId(world.random.draw_bytes()), get_currency(account));
    let amount = Amount::new(deadlines_ms.len() as u64).expect("`deadlines_ms` is not empty");
    let mut requests = vec![Request::Issue(SupplyChange { id, account, amount, currency })];
    requests.extend(deadlines_ms.iter().map(|&deadline_ms| {
        Request::Transfer(Transfer {
            id: TransferId(world.random.draw_bytes()),
            debit_account: account,
            credit_account,
            amount: Amount::new(1).expect("1 is positive"),
            currency,
            reference: None,
            deadline_ms: Some(deadline_ms),
        })
    }));
    world.require_operation(SOURCE, None, Operation::Submit(requests, ReceiptMode::Shared));
    world.wait_for_replies("the holds are recorded")?;
    world.run_until(world.now_us + 5 * SECOND_US)
}

fn list_unsent_deadlines_ms(world: &World) -> Vec<u64> {
    let holds = world.checker.list_cancellable(SOURCE, DESTINATION);
    holds.into_iter().filter_map(|hold| hold.deadline_ms).collect()
}

/// The region cannot tell whether its clocks or its last block have the true time.
#[test]
fn only_holds_with_an_undecidable_deadline_wait_for_the_clocks() {
    let options = Options { size: Some((2, 3)), outage_hours: Some(0), ..Options::default() };
    run_script(0, options, |world| {
        world.run_until(world.scenario.safety_end_us)?;
        world.run_recovery()?;
        world.isolate_region(SOURCE, u64::MAX);
        world.run_until(world.now_us + 10 * SECOND_US)?;
        for address in world.list_voters(SOURCE) {
            world.set_clock_offset(address, -(HOUR_MS as i64));
        }
        world.run_until(world.now_us + 5 * SECOND_US)?;

        let ledger_ms = world.checker.get_ledger_time_ms(SOURCE);
        let (expired_ms, undecidable_ms) = (ledger_ms - 2 * HOUR_MS, ledger_ms - 1000);
        submit_holds(world, &[expired_ms, undecidable_ms])?;
        assert_eq!(list_unsent_deadlines_ms(world), [undecidable_ms]);
        submit_holds(world, &[expired_ms])?;
        assert_eq!(list_unsent_deadlines_ms(world), [undecidable_ms]);
        world.run_recovery()?;

        world.correct_clocks();
        world.wait_until("the hold expires", |world| {
            !list_unsent_deadlines_ms(world).contains(&undecidable_ms)
        })
    });
}
