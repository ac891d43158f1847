//! A write's precondition is never dropped, although a leader of an earlier release cannot check it.

use zledger_replica::{NodeInput, Ports};
use zledger_types::{
    BankId, CredentialId, PaymentKey, PaymentLookup, Precondition, ProtocolVersion, ReceiptMode,
    ServiceError,
};

use crate::region::{Region, build_transfer, get_account};

#[test]
fn conditional_write_is_refused_if_the_leader_turns_out_to_run_an_earlier_release() {
    let mut region = Region::create(3, 0);
    let leader = region.wait_for_leader();
    let follower = (leader + 1) % 3;
    let service = region.get_service(follower);
    for version in [ProtocolVersion::V2, ProtocolVersion::LATEST] {
        // The node handles this after the service has checked the precondition.
        region.machines[follower].ports.send(NodeInput::PeerVersion(leader as u8, Some(version)));
        let is_earlier = version == ProtocolVersion::V2;
        if !is_earlier {
            region.run_for(100);
        }
        let result = region.run_to_completion(service.submit_conditionally(
            CredentialId::default(),
            vec![build_transfer(0, get_account(0, 2))],
            ReceiptMode::Shared,
            Precondition { height: 0, keys: [PaymentKey([1; 16])].into() },
        ));
        match is_earlier {
            true => {
                assert!(matches!(result, Err(ServiceError::PreconditionFailed(_))), "{result:?}")
            }
            false => assert!(result.is_ok(), "{result:?}"),
        }
        let lookup = service.find_payments(BankId(1), PaymentLookup::default());
        assert_eq!(region.run_to_completion(lookup).unwrap().has_earlier_leader, is_earlier);
    }
}
