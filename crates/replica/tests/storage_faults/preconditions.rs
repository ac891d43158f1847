//! A conditional write fails if a payment with one of its keys was recorded after its lookup, or if
//! its bank has another debit scope.

use std::task::{Context, Waker};

use zledger_types::service::{ReceiptMode, ServiceError};
use zledger_types::{
    AdminAction, AdminRequest, BankId, CredentialId, DebitScope, DirectoryChange, PaymentKey,
    PaymentLookup, Precondition, Request, Transfer, TransferId,
};

use crate::region::{Region, build_transfer, get_account};

#[test]
fn conditional_write_is_refused_only_after_a_later_record_of_its_key() {
    let mut region = Region::create(3, 0);
    let follower = (region.wait_for_leader() + 1) % 3;
    let service = region.get_service(follower);
    let Request::Transfer(transfer) = build_transfer(0, get_account(0, 2)) else { unreachable!() };
    let reference = Some("E [pacs.008 digest=0123456789abcdef]".into());
    let payment = Transfer { id: TransferId([0x80; 16]), reference, ..transfer };
    let keys = payment.list_payment_keys();
    region.submit(follower, vec![Request::Transfer(payment)]).unwrap();
    let lookup = service.find_payments(BankId(1), PaymentLookup::default());
    let current_height = region.run_to_completion(lookup).unwrap().height;
    for height in [0, current_height] {
        let result = region.run_to_completion(service.submit_conditionally(
            CredentialId::default(),
            vec![build_transfer(0, get_account(0, 2))],
            ReceiptMode::Shared,
            Precondition { height, keys: keys.clone().into(), debit_scope: None, claim: None },
        ));
        match height {
            0 => assert!(matches!(result, Err(ServiceError::PreconditionFailed(_))), "{result:?}"),
            _ => assert!(result.is_ok(), "{result:?}"),
        }
    }
}

#[test]
fn conditional_write_is_refused_after_a_change_of_scope_that_its_replica_has_not_executed() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    let follower = (leader + 1) % 3;
    region.run_for(500);
    region.machines[follower].is_executor_stalled = true;
    let change = DirectoryChange::SetDebitScope(BankId(1), DebitScope::HomeChecked);
    let command = AdminRequest {
        id: TransferId([7; 16]),
        operator: CredentialId::default(),
        action: AdminAction::ChangeDirectory(vec![change]),
    };
    region.submit(leader, vec![Request::Administer(command.into())]).unwrap();
    let service = region.get_service(follower);
    let submit_transfer = |scope| {
        let keys = [PaymentKey::VERSION_MARKER].into();
        service.submit_conditionally(
            CredentialId::default(),
            vec![build_transfer(0, get_account(0, 2))],
            ReceiptMode::Shared,
            Precondition { height: 0, keys, debit_scope: Some(scope), claim: None },
        )
    };
    let mut write = std::pin::pin!(submit_transfer(DebitScope::Home));
    assert!(write.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    region.run_for(100);
    region.machines[follower].is_executor_stalled = false;
    let result = region.run_to_completion(write);
    assert!(matches!(result, Err(ServiceError::PreconditionFailed(_))), "{result:?}");
    region.run_to_completion(submit_transfer(DebitScope::HomeChecked)).unwrap();
}

#[test]
fn conditional_write_is_refused_after_the_end_of_its_claim() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    let (service, term) = (region.get_service(leader), region.get_status(leader).term);
    for (term, expiry_us, is_valid) in
        [(term - 1, u64::MAX, false), (term, 0, false), (term, u64::MAX, true)]
    {
        let claim = Some(zledger_types::PaymentClaim { term, expiry_us });
        let result = region.run_to_completion(service.submit_conditionally(
            CredentialId::default(),
            vec![build_transfer(0, get_account(0, 2))],
            ReceiptMode::Shared,
            Precondition { claim, ..Precondition::default() },
        ));
        match is_valid {
            true => assert!(result.is_ok(), "{result:?}"),
            false => {
                assert!(matches!(result, Err(ServiceError::PreconditionFailed(_))), "{result:?}")
            }
        }
    }
}
