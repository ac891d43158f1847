//! The second approval, where the replica and not the state machine enforces it.

use zledger_types::service::{ReceiptMode, RequestResult, Status};
use zledger_types::{
    AdminAction, AdminRequest, Amount, Approval, ApprovalSubject, BankId, CredentialId, Currency,
    DirectoryChange, IssuedCredential, Principal, ProtocolVersion, Reason, Request, SupplyChange,
    ThresholdChange, TransferId,
};

use crate::region::{Region, build_transfer, get_account};

const SENDER: CredentialId = CredentialId([1; 32]);
const APPROVER: CredentialId = CredentialId([2; 32]);

struct Treasury {
    region: Region,
    currency: Currency,
    request_count: u8,
}

impl Treasury {
    /// Returns a region with two treasury credentials and a threshold of 100.
    fn create(version: ProtocolVersion) -> Self {
        let Request::Transfer(transfer) = build_transfer(0, get_account(0, 2)) else { panic!() };
        let region = Region::create_at_version(3, 4, version);
        let mut treasury = Self { region, currency: transfer.currency, request_count: 0 };
        for credential in [SENDER, APPROVER] {
            let (principal, holder) = (Principal::Treasury, "treasurer".into());
            let record = IssuedCredential { principal, holder, expires_at_ms: 1 };
            let action = AdminAction::IssueCredential { credential, record, replaces: None };
            assert_eq!(treasury.send_command(CredentialId::default(), action), Ok(Status::Settled));
        }
        assert_eq!(treasury.set_threshold(100), Ok(Status::Settled));
        treasury
    }

    fn send_request(
        &mut self,
        sender: CredentialId,
        build_request: impl FnOnce(TransferId) -> Request,
    ) -> Result<Status, String> {
        self.request_count += 1;
        let requests = vec![build_request(TransferId([100 + self.request_count; 16]))];
        let leader = self.region.wait_for_leader();
        let service = self.region.get_service(leader);
        let write = service.submit(sender, requests, ReceiptMode::Shared);
        match &self.region.run_to_completion(write).map_err(|it| it.to_string())?.results[0] {
            RequestResult::Recorded { status, .. } => Ok(*status),
            other => panic!("the request is not recorded: {other:?}"),
        }
    }

    fn send_command(
        &mut self,
        operator: CredentialId,
        action: AdminAction,
    ) -> Result<Status, String> {
        self.send_request(operator, |id| {
            Request::Administer(AdminRequest { id, operator, action }.into())
        })
    }

    fn set_threshold(&mut self, amount: u64) -> Result<Status, String> {
        let change = ThresholdChange { currency: self.currency, amount: Some(amount) };
        self.send_command(APPROVER, AdminAction::Approve(ApprovalSubject::Threshold(change)))?;
        self.send_command(SENDER, AdminAction::SetApprovalThreshold(change))
    }

    fn issue_money(&mut self, amount: u64) -> Result<Status, String> {
        let (account, amount, currency) =
            (get_account(0, 2), Amount::new(amount).unwrap(), self.currency);
        self.send_request(SENDER, |id| {
            Request::Issue(SupplyChange { id, account, amount, currency }).with_credential(SENDER)
        })
    }

    /// Restarts the region a day and an hour later, with these further errors of its clocks.
    fn restart_next_day(&mut self, errors_ms: [i64; 3]) {
        self.region.list_indexes().for_each(|index| self.region.cut_power(index, 0));
        for (machine, error_ms) in self.region.machines.iter().zip(errors_ms) {
            machine.ports.clock_offset_ms.set(Approval::LIFETIME_MS as i64 + 3_600_000 + error_ms);
        }
        self.region.start_all();
        self.region.run_for(15_000);
    }
}

#[test]
fn paused_time_neither_revives_an_approval_nor_charges_the_previous_day() {
    let mut treasury = Treasury::create(ProtocolVersion::LATEST);
    let items = vec![(get_account(0, 2), Amount::new(5000).unwrap())];
    let approval = AdminAction::Approve(ApprovalSubject::Issuance(treasury.currency, items));
    assert_eq!(treasury.send_command(APPROVER, approval), Ok(Status::Settled));
    treasury.restart_next_day([0, 5000, 10_000]);
    for amount in [5000, 100] {
        let result = treasury.issue_money(amount);
        assert!(
            result.as_ref().is_err_and(|it| it.contains("paused or unconfirmed")),
            "{result:?}"
        );
    }
    treasury.restart_next_day([0; 3]);
    assert_eq!(treasury.issue_money(5000), Ok(Status::Rejected(Reason::ApprovalRequired)));
    assert_eq!(treasury.issue_money(100), Ok(Status::Settled));
}

#[test]
fn commands_that_version_4_would_execute_around_the_approval_are_refused() {
    let mut treasury = Treasury::create(ProtocolVersion::V4);
    assert_eq!(treasury.issue_money(90), Ok(Status::Settled));
    let routing = DirectoryChange::AddIdentifier(BankId(1), "AAAASGSG".parse().unwrap());
    let routing = treasury.send_command(SENDER, AdminAction::ChangeDirectory(vec![routing]));
    for result in [routing, treasury.set_threshold(95)] {
        assert!(result.as_ref().is_err_and(|it| it.contains("activate-version 5")), "{result:?}");
    }
    assert_eq!(treasury.set_threshold(0), Ok(Status::Settled));
}
