//! Commands about members whose check becomes outdated while they wait.

use std::pin::pin;
use std::task::{Context, Waker};

use zledger_types::service::{ReceiptMode, ServiceError, Status};
use zledger_types::{AdminAction, AdminRequest, CredentialId, MemberChange, Request, TransferId};

use crate::region::Region;

fn build_removal(replica: usize) -> Vec<Request> {
    vec![Request::Administer(Box::new(AdminRequest {
        id: TransferId([2; 16]),
        operator: CredentialId::default(),
        action: AdminAction::ChangeMembers(MemberChange::Remove(replica as u8)),
    }))]
}

fn count_voters(region: &Region, index: usize) -> usize {
    region.get_service(index).get_membership().get_current().list_voters().count()
}

/// The leader is isolated `delay_ms` after it got a removal, and returns when the removal would
/// leave 3 of 6 voters.
#[test]
fn removal_that_waited_on_an_isolated_leader_does_not_stop_the_region() {
    for delay_ms in (0..40).step_by(5) {
        let mut region = Region::create(7, 4);
        region.run_for(200);
        let leader = region.wait_for_leader();
        let removed = (leader + 1) % 7;
        let service = region.get_service(leader);
        let requests = build_removal(removed);
        let mut command = pin!(service.submit(Default::default(), requests, ReceiptMode::Shared));
        let mut context = Context::from_waker(Waker::noop());
        let mut has_response = command.as_mut().poll(&mut context).is_ready();
        for _ in 0..delay_ms / 5 {
            region.run_for(5);
            has_response = has_response || command.as_mut().poll(&mut context).is_ready();
        }
        if has_response || region.get_service(leader).get_membership().pending.is_some() {
            assert!(delay_ms > 0);
            break;
        }
        region.machines[leader].is_isolated = true;
        region.run_for(1000);
        let successor = region.wait_for_leader();
        if count_voters(&region, successor) < 7 {
            // The entry left the leader before the isolation, while all replicas were running.
            break;
        }
        let others =
            region.list_indexes().filter(|index| ![leader, removed, successor].contains(index));
        others.take(3).for_each(|index| region.kill(index));
        region.machines[leader].is_isolated = false;
        let error = region.run_to_completion(command).err();
        let is_refused = matches!(error, Some(ServiceError::Unavailable(_)));
        let is_unknown = matches!(error, Some(ServiceError::UnknownOutcome(_)));
        assert!(is_refused || (is_unknown && delay_ms > 0), "after {delay_ms} ms: {error:?}");
        region.run_for(3000);
        region.send_transfers(4);
        assert!(region.get_service(leader).get_membership().pending.is_none());
        assert_eq!(count_voters(&region, leader), 7, "after {delay_ms} ms");
    }
}

#[test]
fn recorded_removal_takes_effect_only_while_the_new_set_has_a_majority() {
    let mut region = Region::create(7, 4);
    region.run_for(200);
    let leader = region.wait_for_leader();
    let [removed, dead @ ..] = [1, 2, 3, 4].map(|offset| (leader + offset) % 7);
    // No majority endorses the new set until these two have executed the command.
    let stalled = [5, 6].map(|offset| (leader + offset) % 7);
    for index in stalled.into_iter().chain(dead) {
        region.machines[index].is_executor_stalled = true;
    }
    assert_eq!(region.submit(leader, build_removal(removed)).unwrap()[0].0, Status::Settled);
    dead.into_iter().for_each(|index| region.kill(index));
    region.machines.iter_mut().for_each(|machine| machine.is_executor_stalled = false);
    region.run_for(3000);
    region.send_transfers(4);
    assert_eq!(count_voters(&region, leader), 7);

    region.start(dead[0]);
    region.wait_until("the removal takes effect", |region| count_voters(region, leader) == 6);
    region.send_transfers(4);
}

#[test]
fn resend_of_a_recorded_removal_gets_its_outcome_from_a_follower() {
    let mut region = Region::create(3, 0);
    region.run_for(200);
    let leader = region.wait_for_leader();
    let (follower, removed) = ((leader + 1) % 3, (leader + 2) % 3);
    let expected = region.submit(leader, build_removal(removed)).unwrap();
    region.run_for(200);
    assert_eq!(region.submit(follower, build_removal(removed)).unwrap(), expected);
}
