//! Commands about members that are resent, or whose check becomes outdated while they wait.

use std::io;
use std::pin::pin;
use std::task::{Context, Waker};

use zledger_replica::{ConsensusInput, KeyStore, Ports};
use zledger_types::service::{ReceiptMode, RequestResult, ServiceError, Status};
use zledger_types::{
    AdminAction, AdminRequest, CredentialId, Endpoints, Hash, MemberChange, ProtocolVersion,
    ReadmissionRequest, RegionId, Request, SigningKey, TransferId, TreeHead,
};

use crate::epochs::recover_regardless;
use crate::region::Region;

pub fn build_command(id_byte: u8, action: AdminAction) -> Vec<Request> {
    let (id, operator) = (TransferId([id_byte; 16]), CredentialId::default());
    vec![Request::Administer(Box::new(AdminRequest { id, operator, action }))]
}

fn build_removal(replica: usize) -> Vec<Request> {
    build_command(2, AdminAction::ChangeMembers(MemberChange::Remove(replica as u8)))
}

pub fn count_voters(region: &Region, index: usize) -> usize {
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
    let mut region = Region::create(4, 0);
    region.run_for(200);
    let leader = region.wait_for_leader();
    let (follower, removed) = ((leader + 1) % 4, (leader + 2) % 4);
    let expected = region.submit(leader, build_removal(removed)).unwrap();
    region.run_for(200);
    assert_eq!(region.submit(follower, build_removal(removed)).unwrap(), expected);
}

/// One follower of five voters is down. Another is isolated `delay_ms` after the leader got the
/// removal of a third.
#[test]
fn removal_counts_no_follower_that_has_just_become_silent() {
    for delay_ms in (0..).step_by(5) {
        let mut region = Region::create(5, 4);
        region.run_for(200);
        let leader = region.wait_for_leader();
        let [silent, removed, dead] = [1, 2, 3].map(|offset| (leader + offset) % 5);
        region.kill(dead);
        let (service, requests) = (region.get_service(leader), build_removal(removed));
        let mut command = pin!(service.submit(Default::default(), requests, ReceiptMode::Shared));
        for _ in 0..delay_ms / 5 {
            assert!(command.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            region.run_for(5);
        }
        let is_recorded = service.get_membership().pending.is_some();
        region.machines[silent].is_isolated = true;
        let result = region.run_to_completion(command);
        assert!(delay_ms > 0 || matches!(result, Err(ServiceError::Unavailable(_))), "{result:?}");
        region.run_for(2000);
        region.send_transfers(4);
        assert_eq!(count_voters(&region, leader), 5, "after {delay_ms} ms");
        if is_recorded {
            break;
        }
    }
}

#[test]
fn resent_or_conflicting_command_does_not_move_the_leadership() {
    let mut region = Region::create(3, 0);
    region.run_for(200);
    let initial = region.wait_for_leader();
    let (first, second) = ((initial + 1) % 3, (initial + 2) % 3);
    for (id_byte, successor, is_conflict, expected_leader) in [
        (2, first, false, first),
        (3, second, false, second),
        (2, first, false, second),
        (2, initial, true, second),
    ] {
        let leader = region.wait_for_leader();
        let service = region.get_service(leader);
        let requests =
            build_command(id_byte, AdminAction::TransferLeadership(Some(successor as u8)));
        let command = service.submit(Default::default(), requests, ReceiptMode::Shared);
        let results = region.run_to_completion(command).unwrap().results;
        assert_eq!(results == [RequestResult::Conflict], is_conflict);
        region.run_for(2000);
        assert_eq!(region.wait_for_leader(), expected_leader);
    }
}

/// Records the removal of one follower among five voters, and kills two others. Returns the leader.
fn create_pending_removal() -> (Region, usize) {
    let mut region = Region::create(5, 4);
    region.run_for(200);
    let leader = region.wait_for_leader();
    region.submit(leader, build_removal((leader + 1) % 5)).unwrap();
    region.kill((leader + 2) % 5);
    region.kill((leader + 3) % 5);
    region.run_for(3000);
    (region, leader)
}

#[test]
fn endorsed_sets_are_readable_while_a_removal_stays_pending() {
    let (mut region, leader) = create_pending_removal();
    let service = region.get_service(leader);
    assert!(region.run_to_completion(service.read_membership()).unwrap().pending.is_some());
}

#[test]
fn recovery_counts_the_voter_whose_removal_is_pending() {
    let (mut region, leader) = create_pending_removal();
    let survivors = [0, 1, 4].map(|offset| (leader + offset) % 5);
    survivors.into_iter().for_each(|index| region.cut_power(index, 0));
    survivors.into_iter().for_each(|index| region.start(index));
    region.run_for(3000);
    recover_regardless(&mut region);
    region.start((leader + 2) % 5);
    region.wait_until("the removal takes effect", |region| count_voters(region, leader) == 4);
    region.send_transfers(4);
}

/// A known issue: the pending set is signed, so that any other successor would be a fork.
#[test]
#[should_panic(expected = "member set 1 is not endorsed yet")]
fn lost_voter_can_be_removed_while_the_pending_set_needs_it() {
    let (mut region, leader) = create_pending_removal();
    let change = MemberChange::Remove((leader as u8 + 2) % 5);
    region.submit(leader, build_command(3, AdminAction::ChangeMembers(change))).unwrap();
}

#[test]
fn removal_that_leaves_two_voters_is_refused_and_the_region_survives_a_loss() {
    let mut region = Region::create(3, 4);
    region.run_for(200);
    let leader = region.wait_for_leader();
    let error = region.submit(leader, build_removal((leader + 2) % 3)).unwrap_err();
    assert!(
        matches!(&error, ServiceError::Unsupported(it) if it.contains("leave 2 voters")),
        "{error}"
    );
    region.kill((leader + 1) % 3);
    region.run_for(3000);
    region.send_transfers(4);
    assert_eq!(region.get_service(leader).get_membership().pending, None);
    assert_eq!(count_voters(&region, leader), 3);
}

#[test]
fn removal_counts_no_voter_that_has_lost_its_key() {
    let mut region = Region::create(5, 4);
    let leader = region.wait_for_leader();
    region.kill((leader + 3) % 5);
    let keyless = (leader + 1) % 5;
    region.get_service(keyless).attach_key_store(ReplacedKey).unwrap();
    region.run_for(2000);
    let error = region.submit(leader, build_removal((leader + 2) % 5)).unwrap_err();
    assert!(error.to_string().contains("would have no majority"), "{error}");
}

/// Has one key, which no member set lists.
struct ReplacedKey;

impl KeyStore for ReplacedKey {
    fn load_keys(&self) -> io::Result<Vec<SigningKey>> {
        Ok(vec![self.generate_key()])
    }

    fn save_keys(&self, _: &[SigningKey]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn generate_key(&self) -> SigningKey {
        SigningKey::from_bytes(&[99; 32])
    }

    fn get_endpoints(&self) -> Option<Endpoints> {
        None
    }
}

/// The link is recorded as autonomous, and a new leader has no round trip of it either way.
#[test]
fn new_leader_declares_a_loss_only_after_its_own_silence_timeouts() {
    let mut region = Region::create(3, 0);
    region.run_for(60_000);
    let leader = region.wait_for_leader();
    region.kill(leader);
    region.run_for(2000);
    let action = AdminAction::DeclareLoss { region: RegionId(1), justification: "case 1".into() };
    let command = build_command(9, action);
    for index in [1, 2].map(|offset| (leader + offset) % 3) {
        let error = region.submit(index, command.clone()).unwrap_err();
        assert!(
            matches!(&error, ServiceError::Unavailable(it) if it.contains("too new")),
            "{error}"
        );
    }
    region.run_for(9000);
    assert_eq!(region.submit((leader + 1) % 3, command).unwrap()[0].0, Status::Settled);
}

#[test]
fn declared_loss_is_not_forwarded_to_a_leader_of_an_earlier_release() {
    let mut region = Region::create(3, 0);
    region.run_for(60_000);
    let leader = region.wait_for_leader();
    let follower = (leader + 1) % 3;
    let version = ConsensusInput::PeerVersion(leader as u8, Some(ProtocolVersion::V4));
    region.machines[follower].ports.send(version);
    region.run_for(10);
    let action = AdminAction::DeclareLoss { region: RegionId(1), justification: "case 1".into() };
    let error = region.submit(follower, build_command(9, action)).unwrap_err();
    assert!(error.to_string().contains("runs an earlier release"), "{error}");
}

#[test]
fn approval_of_a_readmission_is_accepted_by_default() {
    let mut region = Region::create(1, 0);
    // The link to the other region becomes autonomous.
    region.run_for(60_000);
    let base = TreeHead { size: 1, root: Hash::default() };
    let request =
        ReadmissionRequest { region: RegionId(1), epoch: 1, base, attestation: "stopped".into() };
    let command = build_command(9, AdminAction::ApproveReadmission(request));
    assert_eq!(region.submit(0, command).unwrap()[0].0, Status::Settled);
}
