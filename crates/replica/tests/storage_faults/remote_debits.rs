//! Which remote lookups need an answer from the other region, which never sends one.

use zledger_replica::{ConsensusInput, Leadership, Ports};
use zledger_types::{
    AdminAction, AdminRequest, Alarm, AlarmKind, BankId, Control, CredentialId, ProtocolVersion,
    RegionId, RemoteLookup, Request, TransferId,
};

use crate::region::Region;

fn activate_version_4(region: &mut Region) {
    let command = AdminRequest {
        id: TransferId([7; 16]),
        operator: CredentialId::default(),
        action: AdminAction::ActivateProtocolVersion(ProtocolVersion::V4),
    };
    let leader = region.wait_for_leader();
    region.submit(leader, vec![Request::Administer(command.into())]).unwrap();
    region.run_for(1000);
}

fn propose_control(region: &mut Region, control: Control) {
    let leader = region.wait_for_leader();
    let status = region.get_status(leader);
    // The status lacks `start_height`, and the leader ignores the proposals with a wrong one.
    for start_height in 0..=status.height {
        let leadership = Leadership { term: status.term, start_height };
        let input = ConsensusInput::Propose(leadership, control.clone());
        region.machines[leader].ports.send(input);
    }
    region.run_for(1000);
}

/// Returns whether the remote lookup succeeds for an unflagged payment, and for a flagged one.
fn list_lookup_results(region: &mut Region, bank: BankId) -> [bool; 2] {
    let service = region.get_service(0);
    [false, true].map(|is_flagged| {
        let lookup =
            service.find_remote_payments(bank, RemoteLookup { is_flagged, ..Default::default() });
        region.run_to_completion(lookup).is_ok()
    })
}

#[test]
fn flagged_payment_needs_a_region_that_has_no_iso_20022_payment_of_its_bank() {
    let mut region = Region::create(3, 0);
    assert_eq!(list_lookup_results(&mut region, BankId(1)), [false, false]);
    propose_control(&mut region, Control::RecordDebitedBanks(RegionId(1), vec![BankId(2)]));
    assert_eq!(list_lookup_results(&mut region, BankId(1)), [true, false]);
    assert_eq!(list_lookup_results(&mut region, BankId(2)), [false, false]);
}

#[test]
fn unflagged_payment_does_not_need_a_region_that_was_stopped_before_the_activation() {
    let mut region = Region::create_at_version(1, 0, ProtocolVersion::V3);
    let alarm =
        Alarm { region: RegionId(1), kind: AlarmKind::Rollback, evidence: Vec::new(), proof: None };
    propose_control(&mut region, Control::RaiseAlarm(alarm.into()));
    activate_version_4(&mut region);
    assert_eq!(list_lookup_results(&mut region, BankId(1)), [true, false]);
}
