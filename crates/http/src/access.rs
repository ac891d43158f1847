//! What each role may do.

use axum::http::Method;
use zledger_api::{self as api, Problem, ProblemCode};
use zledger_types::service::{AuditKind, Status, TransferRecord};
use zledger_types::{AccountId, BankId, Principal};

use crate::credentials::{MONITORING_ROUTES, OPEN_ROUTES};
use crate::error::{Error, Result};

/// The routes whose `POST` only reads.
const LOOKUP_ROUTES: [&str; 2] = ["/v1/accounts/lookup", "/v1/transfers/lookup"];

/// An operation that some roles may not perform. Every role may read checkpoints, the
/// status and the metrics, which hold only aggregates.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    OpenAccount,
    ChangeAccount,
    SendTransfer,
    ChangeSupply,
    Approve,
    ReadApprovals,
    ReadTransfer,
    ReadActivity,
    ReadHeads,
    ReadSupply,
    ExportBlocks,
    Administer,
    AddBank,
    ChangeRouting,
    BackUp,
    ReadSettings,
}

impl Operation {
    /// Whoever chooses the account that a BIC stands for can take the payments to it. That is the
    /// treasury, which also redeems from any account and issues to any other.
    pub fn classify_action(action: &api::AdminAction) -> Self {
        match action {
            api::AdminAction::ChangeDirectory { changes } => {
                match changes.iter().any(api::DirectoryChange::affects_routing) {
                    true => Self::ChangeRouting,
                    false => Self::AddBank,
                }
            }
            api::AdminAction::SetApprovalThreshold(_) => Self::Approve,
            _ => Self::Administer,
        }
    }
}

/// Confines a reader and the monitor before any handler runs, so that a new `POST` route is closed
/// to both by default. A read handler then gets [`Principal::get_read_scope`].
pub(crate) fn check_route(principal: Principal, route: &str, method: &Method) -> Result<()> {
    let (is_permitted, rule) = match principal {
        Principal::Reader(_) => (
            matches!(*method, Method::GET | Method::HEAD) || LOOKUP_ROUTES.contains(&route),
            "a reader may send only GET requests and lookups",
        ),
        Principal::Monitor => (
            MONITORING_ROUTES.contains(&route) || OPEN_ROUTES.contains(&route),
            "the monitor may read only the status and the metrics",
        ),
        Principal::Bank(_) | Principal::Treasury | Principal::Operator | Principal::Auditor => {
            return Ok(());
        }
    };
    require_permission(is_permitted, rule, principal)
}

/// Checks the role alone. A bank is further limited by [`can_access_account`] and
/// [`can_read_transfer`].
pub(crate) fn check_role(principal: Principal, operation: Operation) -> Result<()> {
    use Principal::{Auditor, Bank, Operator, Treasury};

    let is_bank = matches!(principal, Bank(_));
    let (is_permitted, rule) = match operation {
        Operation::OpenAccount => (is_bank, "only a bank may open an account"),
        Operation::ChangeAccount => (
            is_bank || principal == Operator,
            "only its bank or the operator may freeze, unfreeze or close an account",
        ),
        Operation::SendTransfer => (is_bank, "only a bank may send a transfer"),
        Operation::ChangeSupply => {
            (principal == Treasury, "only the treasury may issue or redeem money")
        }
        Operation::Approve => {
            (principal == Treasury, "only the treasury may approve a request or set a threshold")
        }
        Operation::ReadApprovals => (!is_bank, "a bank may not read thresholds or approvals"),
        Operation::ReadHeads => (
            !is_bank,
            "a bank may not read a signed head, whose sums include other banks' transfers",
        ),
        Operation::ReadSupply => {
            (!is_bank, "a bank reads issuances only in its feed and statements")
        }
        Operation::ExportBlocks => {
            (principal == Auditor, "only the auditor may export blocks or a state")
        }
        Operation::ReadActivity => (
            principal != Treasury,
            "only a bank, the operator or the auditor may read a feed or a statement",
        ),
        Operation::Administer => (principal == Operator, "only the operator may administer"),
        Operation::AddBank => (
            matches!(principal, Operator | Treasury),
            "only the operator or the treasury may send an administration command",
        ),
        Operation::ChangeRouting => {
            (principal == Treasury, "only the treasury may change a BIC or a settlement account")
        }
        Operation::BackUp => (principal == Operator, "only the operator may back up a region"),
        Operation::ReadSettings => (
            matches!(principal, Operator | Auditor),
            "only the operator or the auditor may read the settings",
        ),
        Operation::ReadTransfer => {
            (principal != Treasury, "only a bank, the operator or the auditor may read a transfer")
        }
    };
    require_permission(is_permitted, rule, principal)
}

fn require_permission(is_permitted: bool, rule: &str, principal: Principal) -> Result<()> {
    if is_permitted {
        return Ok(());
    }
    let detail = format!("{rule}; the credential is {principal}");
    Err(Error::new(ProblemCode::Forbidden, detail))
}

/// Depends on the id alone, so that a refusal does not reveal whether the account exists.
pub(crate) fn can_access_account(principal: Principal, account: AccountId) -> bool {
    !matches!(principal, Principal::Bank(bank) if bank != account.bank())
}

/// A receiving bank cannot read a rejected transfer, whose reason describes the payer's account.
pub(crate) fn can_read_transfer(principal: Principal, record: &TransferRecord) -> bool {
    let is_rejected = matches!(record.status, Status::Rejected(_));
    can_access_account(principal, record.transfer.debit_account)
        || (!is_rejected && can_access_account(principal, record.transfer.credit_account))
}

/// A bank is further limited to its own accounts. A bulk issuance names those of other banks.
pub(crate) fn can_read_audit_kind(principal: Principal, kind: AuditKind) -> bool {
    match principal {
        Principal::Monitor => false,
        Principal::Bank(_) | Principal::Reader(_) => kind == AuditKind::AccountStatus,
        Principal::Treasury => matches!(kind, AuditKind::Supply | AuditKind::Directory),
        Principal::Operator | Principal::Auditor => true,
    }
}

/// Returns the sender of a transfer that is read without a `bank` parameter.
pub(crate) fn get_default_sender(principal: Principal) -> Result<BankId> {
    match principal {
        Principal::Bank(bank) => Ok(bank),
        _ => {
            let detail = "the bank is required unless the credential is a bank's";
            Err(Problem::new(ProblemCode::InvalidRequest, detail).with_field("bank").into())
        }
    }
}
