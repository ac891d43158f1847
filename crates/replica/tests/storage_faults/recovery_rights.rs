//! What an operator's credential can do through the steps of a recovery.

use zledger_consensus::EpochStart;
use zledger_replica::epoch::{EpochRecord, RecoveryStep, ReplicaReport};
use zledger_types::service::ServiceError;
use zledger_types::{
    AdminAction, AdminRequest, ApprovalSubject, CredentialId, Request, ThresholdChange, TransferId,
};

use crate::region::Region;

const OPERATOR: CredentialId = CredentialId([0; 32]);
const OTHER: CredentialId = CredentialId([1; 32]);
const FIRST_EPOCH_ID: u64 = 1 << 44;
const COMMAND_ID: TransferId = TransferId([7; 16]);

fn run_step(region: &mut Region, step: RecoveryStep) -> Result<ReplicaReport, ServiceError> {
    let service = region.get_service(0);
    region.run_to_completion(service.run_recovery_step(step, OPERATOR, Vec::new()))
}

/// Seals the only replica, and returns a record without commands.
fn seal_replica(region: &mut Region, id: u64) -> EpochRecord {
    let report = run_step(region, RecoveryStep::Seal(id)).unwrap();
    EpochRecord {
        start: EpochStart { id, base: report.log.last, may_lack_commits: false },
        creation_time_ms: report.creation_time_ms,
        time_ms: region.get_true_time_ms(),
        statement: "case 4711".to_owned(),
        lost_sets: Vec::new(),
        requests: Vec::new(),
    }
}

fn create_start(record: &EpochRecord, operator: CredentialId, action: AdminAction) -> RecoveryStep {
    let requests =
        vec![Request::Administer(AdminRequest { id: COMMAND_ID, operator, action }.into())];
    RecoveryStep::Start(EpochRecord { requests, ..record.clone() }.into())
}

#[test]
fn first_block_takes_no_command_of_another_sender_or_purpose() {
    let mut region = Region::create(1, 4);
    let record = seal_replica(&mut region, FIRST_EPOCH_ID);
    let change = ThresholdChange { currency: "EUR".parse().unwrap(), amount: None };
    for (sender, action, expected) in [
        (OTHER, AdminAction::RevokeCredential(OPERATOR), "in the name of"),
        (OTHER, AdminAction::Approve(ApprovalSubject::Threshold(change)), "in the name of"),
        (OPERATOR, AdminAction::ChangeDirectory(Vec::new()), "may only repeat"),
        (OPERATOR, AdminAction::ResetTime, "may only repeat"),
    ] {
        let error = run_step(&mut region, create_start(&record, sender, action)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    run_step(&mut region, create_start(&record, OPERATOR, AdminAction::RevokeCredential(OTHER)))
        .unwrap();
    region.send_transfers(1);
    let revoked = region.get_service(0).get_administration().credentials.revoked.clone();
    assert_eq!(Vec::from_iter(revoked.into_keys()), [OTHER]);
}

#[test]
fn sender_cannot_choose_the_ids_of_the_first_block() {
    let mut region = Region::create(1, 4);
    let record = seal_replica(&mut region, FIRST_EPOCH_ID);
    run_step(&mut region, create_start(&record, OPERATOR, AdminAction::RevokeCredential(OTHER)))
        .unwrap();
    region.send_transfers(1);
    let service = region.get_service(0);
    assert!(service.get_administration().credentials.revoked.contains_key(&OTHER));
    assert_eq!(region.run_to_completion(service.read_command(COMMAND_ID)).unwrap(), None);
}
