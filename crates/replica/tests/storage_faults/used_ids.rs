//! A replica never denies an acknowledged transfer to a region that asks about a flagged payment.

use futures_channel::oneshot;
use zledger_replica::{Address, Call, CallInput, CallResult, Ports};
use zledger_types::{BankId, PaymentLookup, RegionId, TransferId};

use crate::region::Region;

/// The id of the second transfer of [`Region::send_transfers`].
const TRANSFER_ID: TransferId = TransferId(1_u128.to_le_bytes());

fn list_calls() -> [Call; 2] {
    let lookup = PaymentLookup { ids: vec![TRANSFER_ID], ..PaymentLookup::default() };
    [Call::FindUsedIds(BankId(1), vec![TRANSFER_ID]), Call::FindPayments(BankId(1), lookup)]
}

fn start_call(region: &Region, index: usize, call: Call) -> oneshot::Receiver<CallResult> {
    let to = Address { region: RegionId(0), replica: Some(index as u8) };
    let (reply, receiver) = oneshot::channel();
    region.machines[index].ports.send(CallInput::Start { to, call, timeout_us: 10_000_000, reply });
    receiver
}

#[test]
fn deposed_leader_does_not_deny_a_transfer_of_its_successor() {
    let mut region = Region::create(3, 1);
    let leader = region.wait_for_leader();
    region.machines[leader].is_isolated = true;
    region.wait_until("another replica leads", |region| {
        let is_leader = |index: usize| region.get_status(index).leader == Some(index as u8);
        !is_leader(leader) && region.list_indexes().any(is_leader)
    });
    region.send_transfers(1);
    for receiver in list_calls().map(|call| start_call(&region, leader, call)) {
        let result = region.run_to_completion(receiver);
        assert!(matches!(result, Ok(CallResult::Unavailable)), "{result:?}");
    }
}

#[test]
fn replica_answers_only_after_it_has_executed_the_acknowledged_transfers() {
    let mut region = Region::create(3, 1);
    let follower = (region.wait_for_leader() + 1) % 3;
    region.run_for(500);
    region.machines[follower].is_executor_stalled = true;
    region.send_transfers(1);
    let [id_receiver, payment_receiver] =
        list_calls().map(|call| start_call(&region, follower, call));
    region.run_for(100);
    region.machines[follower].is_executor_stalled = false;
    let result = region.run_to_completion(id_receiver);
    assert!(matches!(&result, Ok(CallResult::UsedIds(ids)) if *ids == [TRANSFER_ID]), "{result:?}");
    let result = region.run_to_completion(payment_receiver);
    let Ok(CallResult::Payments(transfers)) = result else { panic!("{result:?}") };
    assert_eq!(Vec::from_iter(transfers.iter().map(|it| it.id)), [TRANSFER_ID]);
}
