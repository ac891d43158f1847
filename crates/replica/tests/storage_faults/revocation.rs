//! Writes on a replica whose executor lags behind a revocation.

use std::pin::pin;
use std::task::{Context, Waker};

use zledger_types::service::{ReceiptMode, ServiceError, Status};
use zledger_types::{AdminAction, AdminRequest, CredentialId, Request, TransferId};

use crate::region::{OPENING_BALANCE, Region, build_transfer, get_account};

const REVOKED: CredentialId = CredentialId([7; 32]);

/// Returns a region that has committed the revocation, and a follower that has not executed it.
fn create_lagging_follower() -> (Region, usize) {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    let follower = (leader + 1) % 3;
    region.machines[follower].is_executor_stalled = true;
    let command = Request::Administer(Box::new(AdminRequest {
        id: TransferId([2; 16]),
        operator: CredentialId::default(),
        action: AdminAction::RevokeCredential(REVOKED),
    }));
    assert_eq!(region.submit(leader, vec![command]).unwrap()[0].0, Status::Settled);
    assert!(!has_executed_revocation(&region, follower));
    (region, follower)
}

fn has_executed_revocation(region: &Region, index: usize) -> bool {
    region.get_service(index).get_administration().credentials.revoked.contains_key(&REVOKED)
}

fn build_transfers() -> Vec<Request> {
    vec![build_transfer(0, get_account(0, 2))]
}

/// Asserts that no transfer is recorded, and that another credential can still record it.
fn assert_unrecorded(region: &mut Region, index: usize) {
    let service = region.get_service(index);
    let accounts = region.run_to_completion(service.read_accounts(vec![get_account(0, 1)]));
    assert_eq!(accounts.unwrap()[0].unwrap().available, OPENING_BALANCE);
    assert_eq!(region.submit(index, build_transfers()).unwrap()[0].0, Status::Settled);
}

#[test]
fn revocation_between_the_callers_check_and_the_lookup_refuses_the_write() {
    let (mut region, follower) = create_lagging_follower();
    let service = region.get_service(follower);
    let write = service.submit(REVOKED, build_transfers(), ReceiptMode::Shared);
    region.machines[follower].is_executor_stalled = false;
    region.wait_until("the revocation is executed", |region| {
        has_executed_revocation(region, follower)
    });
    let error = region.run_to_completion(write).err();
    assert!(matches!(error, Some(ServiceError::Revoked(_))), "{error:?}");
    assert_unrecorded(&mut region, follower);
}

#[test]
fn revocation_between_the_lookup_and_its_retry_refuses_the_write() {
    let (mut region, follower) = create_lagging_follower();
    let service = region.get_service(follower);
    let mut write = pin!(service.submit(REVOKED, build_transfers(), ReceiptMode::Shared));
    assert!(write.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    region.machines[follower].is_executor_stalled = false;
    let error = region.run_to_completion(write).err();
    assert!(matches!(error, Some(ServiceError::Revoked(_))), "{error:?}");
    assert_unrecorded(&mut region, follower);
}
