//! A bank at its limit, on a follower that has not executed the bank's latest write.

use std::pin::pin;
use std::task::{Context, Waker};

use zledger_types::service::{ReceiptMode, RequestResult, ServiceError};
use zledger_types::{
    AdminAction, AdminRequest, BankId, CredentialId, Limit, LimitChange, Request, TransferId,
};

use crate::region::{Region, build_transfer, get_account};

#[test]
fn resend_to_a_lagging_follower_gets_its_outcome_at_the_limit() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    let follower = (leader + 1) % 3;
    let values = vec![(Limit::WritesPerSecond, Some(0)), (Limit::WriteBurst, Some(10))];
    let command = Request::Administer(Box::new(AdminRequest {
        id: TransferId([2; 16]),
        operator: CredentialId::default(),
        action: AdminAction::SetLimits(LimitChange { bank: Some(BankId(1)), values }),
    }));
    region.submit(follower, vec![command]).unwrap();
    region.machines[follower].is_executor_stalled = true;
    let transfers = Vec::from_iter((0..21).map(|number| build_transfer(number, get_account(0, 2))));
    let (status, position) = region.submit(leader, transfers[..20].to_vec()).unwrap()[0];

    let service = region.get_service(follower);
    let resend = service.submit(Default::default(), transfers[..1].to_vec(), ReceiptMode::Shared);
    let mut resend = pin!(resend);
    for _ in 0..10 {
        let poll = resend.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        assert!(poll.is_pending(), "{poll:?}");
        region.run_for(5);
    }
    region.machines[follower].is_executor_stalled = false;
    let results = region.run_to_completion(resend).unwrap().results;
    assert_eq!(results, [RequestResult::Recorded { status, position, receipt_index: 0 }]);
    let result = region.submit(follower, transfers[19..].to_vec());
    assert!(matches!(result, Err(ServiceError::Limited(_))), "{result:?}");
}
