//! The second approval. Every step also compares the state machine with the auditor's rules.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zledger_types::Outcome::{Rejected, Settled};
use zledger_types::*;

use crate::auditor_rules::{Comparison, OPERATOR};
use crate::region::*;

const DAY_MS: u64 = 86_400_000;
const SENDER: CredentialId = CredentialId([1; 32]);
const APPROVER: CredentialId = CredentialId([2; 32]);
const UNAPPROVED: Outcome = Rejected(Reason::ApprovalRequired);
const INVALID: Outcome = Rejected(Reason::InvalidCommand);

fn create_item(account_number: u64, amount: u64) -> (AccountId, Amount) {
    (create_id(A, account_number), Amount::new(amount).unwrap())
}

fn create_issuance(amount: u64) -> ApprovalSubject {
    ApprovalSubject::Issuance(get_euro(), vec![create_item(0, amount)])
}

fn create_redemption(amount: u64) -> ApprovalSubject {
    ApprovalSubject::Redemption(get_euro(), create_item(0, amount))
}

fn create_threshold(amount: Option<u64>) -> ApprovalSubject {
    ApprovalSubject::Threshold(ThresholdChange { currency: get_euro(), amount })
}

fn create_routing_change(bank: u16) -> ApprovalSubject {
    let change = DirectoryChange::AddIdentifier(BankId(bank), "AAAASGSG".parse().unwrap());
    ApprovalSubject::Directory(vec![change])
}

impl Comparison {
    /// Returns a region with two treasury credentials, two empty accounts and this threshold.
    fn with_threshold(amount: u64) -> Self {
        let mut comparison = Self::new(ProtocolVersion::V4);
        for number in 0..2 {
            comparison.region.submit(Request::OpenAccount(create_id(A, number), get_euro()));
        }
        comparison.add_treasury(SENDER, None);
        comparison.add_treasury(APPROVER, None);
        assert_eq!(comparison.send_subject(SENDER, &create_threshold(Some(amount))), UNAPPROVED);
        assert_eq!(comparison.send_approved(&create_threshold(Some(amount))), Settled);
        comparison
    }

    fn activate_version_5(mut self) -> Self {
        let activation = AdminAction::ActivateProtocolVersion(ProtocolVersion::V5);
        assert_eq!(self.compare_command(OPERATOR, activation), Settled);
        self
    }

    fn add_treasury(&mut self, credential: CredentialId, replaces: Option<CredentialId>) {
        let record = IssuedCredential {
            principal: Principal::Treasury,
            holder: "a".into(),
            expires_at_ms: 1,
        };
        let action = AdminAction::IssueCredential { credential, record, replaces };
        assert_eq!(self.compare_command(OPERATOR, action), Settled);
    }

    fn approve_subject(&mut self, approver: CredentialId, subject: &ApprovalSubject) -> Outcome {
        self.compare_command(approver, AdminAction::Approve(subject.clone()))
    }

    fn send_subject(&mut self, sender: CredentialId, subject: &ApprovalSubject) -> Outcome {
        let (id, currency) = (TransferId([0; 16]), get_euro());
        let request = match (subject, subject.get_items()) {
            (&ApprovalSubject::Threshold(change), _) => {
                return self.compare_command(sender, AdminAction::SetApprovalThreshold(change));
            }
            (ApprovalSubject::Directory(changes), _) => {
                return self.compare_command(sender, AdminAction::ChangeDirectory(changes.clone()));
            }
            (&ApprovalSubject::Redemption(_, (account, amount)), _) => {
                Request::Redeem(SupplyChange { id, account, amount, currency })
            }
            (_, &[(account, amount)]) => {
                Request::Issue(SupplyChange { id, account, amount, currency })
            }
            (_, items) => Request::IssueBulk(BulkIssuance { id, currency, items: items.to_vec() }),
        };
        self.compare_supply_change(request.with_credential(sender))
    }

    fn send_approved(&mut self, subject: &ApprovalSubject) -> Outcome {
        assert_eq!(self.approve_subject(APPROVER, subject), Settled);
        self.send_subject(SENDER, subject)
    }

    fn get_balance(&self) -> u64 {
        self.region.ledger.get_account(create_id(A, 0)).unwrap().available
    }
}

#[test]
fn threshold_limits_the_daily_sum_of_all_credentials_and_request_types() {
    let mut region = Comparison::with_threshold(100);
    let bulk = ApprovalSubject::Issuance(get_euro(), vec![create_item(0, 20), create_item(1, 11)]);
    assert_eq!(region.send_subject(SENDER, &create_issuance(101)), UNAPPROVED);
    assert_eq!(region.send_subject(SENDER, &create_issuance(60)), Settled);
    assert_eq!(region.send_subject(APPROVER, &create_redemption(10)), Settled);
    assert_eq!(region.send_subject(SENDER, &bulk), UNAPPROVED);
    assert_eq!(region.send_approved(&create_issuance(1000)), Settled);
    assert_eq!(region.send_subject(SENDER, &create_issuance(30)), Settled);
    region.region.time_ms = DAY_MS - 1;
    assert_eq!(region.send_subject(SENDER, &create_redemption(1)), UNAPPROVED);
    let unattributed = Request::Issue(create_supply_change(create_id(A, 0), 1));
    assert_eq!(region.compare_supply_change(unattributed), UNAPPROVED);
    assert_eq!(region.get_balance(), 1080);
    region.region.time_ms = DAY_MS;
    assert_eq!(region.send_subject(SENDER, &create_redemption(100)), Settled);
}

#[test]
fn approval_permits_one_request_with_its_content_by_another_credential() {
    let mut region = Comparison::with_threshold(0);
    let issuance = create_issuance(50);
    region.approve_subject(APPROVER, &issuance);
    region.approve_subject(APPROVER, &issuance);
    let other_account = ApprovalSubject::Issuance(get_euro(), vec![create_item(1, 50)]);
    for other in [create_issuance(49), create_redemption(50), other_account] {
        assert_eq!(region.send_subject(SENDER, &other), UNAPPROVED);
    }
    assert_eq!(region.send_subject(APPROVER, &issuance), UNAPPROVED);
    assert_eq!(region.send_subject(SENDER, &issuance), Settled);
    assert_eq!(region.send_subject(SENDER, &issuance), UNAPPROVED);
    assert_eq!(region.get_balance(), 50);
}

#[test]
fn rejected_request_uses_neither_its_approval_nor_the_threshold() {
    let mut region = Comparison::with_threshold(10);
    let insufficient = Rejected(Reason::InsufficientFunds);
    assert_eq!(region.send_subject(SENDER, &create_redemption(10)), insufficient);
    assert_eq!(region.send_approved(&create_redemption(7)), insufficient);
    assert_eq!(region.send_subject(SENDER, &create_issuance(10)), Settled);
    assert_eq!(region.send_subject(SENDER, &create_redemption(7)), Settled);
}

#[test]
fn approval_ends_after_a_day_and_with_the_rotation_of_its_credential() {
    let mut region = Comparison::with_threshold(0);
    region.approve_subject(APPROVER, &create_issuance(1));
    region.approve_subject(APPROVER, &create_issuance(2));
    region.region.time_ms += DAY_MS - 1;
    assert_eq!(region.send_subject(SENDER, &create_issuance(1)), Settled);
    region.region.time_ms += 1;
    assert_eq!(region.send_subject(SENDER, &create_issuance(2)), UNAPPROVED);

    let successor = CredentialId([3; 32]);
    region.approve_subject(APPROVER, &create_issuance(3));
    region.add_treasury(successor, Some(APPROVER));
    assert_eq!(region.send_subject(successor, &create_issuance(3)), UNAPPROVED);
}

#[test]
fn only_two_treasury_credentials_change_a_threshold() {
    let mut region = Comparison::with_threshold(10);
    let mismatch = Rejected(Reason::RoleMismatch);
    for change in [Some(11), Some(9), None].map(create_threshold) {
        assert_eq!(region.approve_subject(OPERATOR, &change), mismatch);
        assert_eq!(region.approve_subject(SENDER, &change), Settled);
        assert_eq!(region.send_subject(SENDER, &change), UNAPPROVED);
        assert_eq!(region.send_subject(OPERATOR, &change), mismatch);
        assert_eq!(region.send_subject(APPROVER, &change), Settled);
        assert_eq!(region.send_subject(APPROVER, &change), UNAPPROVED);
    }
    assert_eq!(region.send_subject(SENDER, &create_issuance(1000)), Settled);
}

#[test]
fn open_approvals_are_bounded_until_they_expire() {
    let mut region = Comparison::with_threshold(0);
    let create_bulk =
        |count, amount| ApprovalSubject::Issuance(get_euro(), vec![create_item(0, amount); count]);
    for count in [0, MAX_BATCH_SIZE + 1] {
        assert_eq!(region.approve_subject(APPROVER, &create_bulk(count, 1)), INVALID);
    }
    for (item_count, approval_count) in [(MAX_BATCH_SIZE, 4), (1, 256)] {
        for amount in 1..=approval_count {
            assert_eq!(region.approve_subject(APPROVER, &create_bulk(item_count, amount)), Settled);
        }
        assert_eq!(region.approve_subject(APPROVER, &create_redemption(1)), INVALID);
        region.region.time_ms += DAY_MS;
    }
}

#[test]
fn rebuild_issues_without_an_approval() {
    let mut comparison = Comparison::with_threshold(0);
    let region = &mut comparison.region;
    let (base, attestation) = (region.ledger.get_block_tree(), "stopped".to_owned());
    let request = ReadmissionRequest { region: A, epoch: 1, base, attestation };
    region.apply(Command::Control(Control::Rebuild(RebuildStep::Begin(request, OPERATOR))));
    assert_eq!(region.submit(Request::Issue(create_supply_change(create_id(A, 0), 1))), Settled);
}

#[test]
fn random_requests_have_the_same_results_for_the_auditor() {
    let (mut random, mut outcomes) = (StdRng::seed_from_u64(1), Vec::new());
    let mut subjects = Vec::from([None, Some(0), Some(5), Some(u64::MAX)].map(create_threshold));
    for amount in [1, 4, 6, Amount::MAX.get()] {
        let bulk = ApprovalSubject::Issuance(get_euro(), vec![create_item(1, amount); 20]);
        subjects.extend([create_issuance(amount), create_redemption(amount), bulk]);
    }
    for run_index in 0..40 {
        let mut region = Comparison::with_threshold(5);
        if run_index == 20 {
            subjects.extend([1, 77].map(create_routing_change));
        }
        if run_index >= 20 {
            region = region.activate_version_5();
        }
        region.add_treasury(CredentialId([3; 32]), None);
        for _ in 0..200 {
            region.region.time_ms += [0, 0, 0, 0, 1, DAY_MS / 4].choose(&mut random).unwrap();
            let sender = CredentialId([random.random_range(0..5); 32]);
            let subject = subjects.choose(&mut random).unwrap();
            outcomes.push(match random.random_range(0..100) {
                0 => region.compare_command(OPERATOR, AdminAction::RevokeCredential(sender)),
                1..50 => region.approve_subject(sender, subject),
                _ => region.send_subject(sender, subject),
            });
        }
    }
    let reasons = [Reason::ApprovalRequired, Reason::CredentialRevoked, Reason::SupplyCapExceeded];
    assert!(reasons.iter().all(|&reason| outcomes.contains(&Rejected(reason))));
}

#[test]
fn request_in_the_name_of_another_role_is_rejected_from_version_5_on() {
    let mut region = Comparison::with_threshold(100);
    let routing = DirectoryChange::RemoveSettlementAccount(BankId(1), get_euro());
    let routing = AdminAction::ChangeDirectory(vec![routing]);
    let (id, account) = (TransferId([0; 16]), create_id(A, 1));
    let freeze = StatusChange { id, account, action: AccountAction::Freeze, is_by_operator: true };
    for (version, expected) in
        [(ProtocolVersion::V4, Settled), (ProtocolVersion::V5, Rejected(Reason::RoleMismatch))]
    {
        region.compare_command(OPERATOR, AdminAction::ActivateProtocolVersion(version));
        assert_eq!(region.compare_command(OPERATOR, routing.clone()), expected);
        assert_eq!(region.compare_command(SENDER, AdminAction::ResumeDrain(None)), expected);
        assert_eq!(region.send_subject(OPERATOR, &create_issuance(1)), expected);
        let request = Request::ChangeAccount(freeze).with_credential(SENDER);
        assert_eq!(region.compare_supply_change(request), expected);
    }
}

#[test]
fn change_of_a_threshold_keeps_the_usage_of_the_day() {
    let mut region = Comparison::with_threshold(1000).activate_version_5();
    assert_eq!(region.send_subject(SENDER, &create_issuance(900)), Settled);
    for amount in [0, 950] {
        assert_eq!(region.send_approved(&create_threshold(Some(amount))), Settled);
        assert_eq!(region.send_subject(SENDER, &create_issuance(51)), UNAPPROVED);
    }
    assert_eq!(region.send_subject(SENDER, &create_issuance(50)), Settled);
}

#[test]
fn change_of_routing_needs_an_approval_while_any_threshold_is_set() {
    let mut region = Comparison::with_threshold(1000).activate_version_5();
    let change = create_routing_change(1);
    assert_eq!(region.send_subject(SENDER, &change), UNAPPROVED);
    assert_eq!(region.approve_subject(APPROVER, &change), Settled);
    assert_eq!(region.send_subject(APPROVER, &change), UNAPPROVED);
    assert_eq!(region.send_subject(SENDER, &create_routing_change(2)), UNAPPROVED);
    assert_eq!(region.send_subject(SENDER, &change), Settled);
    assert_eq!(region.send_subject(SENDER, &change), UNAPPROVED);
    let addition = vec![DirectoryChange::AddBank { bank: BankId(77), home_region: A }];
    assert_eq!(region.send_subject(OPERATOR, &ApprovalSubject::Directory(addition)), Settled);
    assert_eq!(region.approve_subject(APPROVER, &ApprovalSubject::Directory(Vec::new())), INVALID);
    assert_eq!(region.send_approved(&create_threshold(None)), Settled);
    assert_eq!(region.send_subject(SENDER, &change), Settled);
}

#[test]
fn time_reset_revives_no_approval_and_keeps_the_usage() {
    let mut region = Comparison::with_threshold(100).activate_version_5();
    region.region.time_ms = 9 * DAY_MS;
    assert_eq!(region.send_subject(SENDER, &create_issuance(100)), Settled);
    region.approve_subject(APPROVER, &create_issuance(500));
    region.reset_time(DAY_MS);
    assert_eq!(region.send_subject(SENDER, &create_issuance(1)), UNAPPROVED);
    region.region.time_ms += 8 * DAY_MS;
    assert_eq!(region.send_subject(SENDER, &create_issuance(500)), UNAPPROVED);
    assert_eq!(region.send_subject(SENDER, &create_issuance(100)), Settled);
}
