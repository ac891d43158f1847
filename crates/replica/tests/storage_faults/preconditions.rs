//! A conditional write fails if a payment with one of its keys was recorded after its lookup.

use zledger_types::service::{ReceiptMode, ServiceError};
use zledger_types::{
    BankId, CredentialId, PaymentLookup, Precondition, Request, Transfer, TransferId,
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
            Precondition { height, keys: keys.clone().into() },
        ));
        match height {
            0 => assert!(matches!(result, Err(ServiceError::PreconditionFailed(_))), "{result:?}"),
            _ => assert!(result.is_ok(), "{result:?}"),
        }
    }
}
