//! The role that a request needs, from version 5 on.

use zledger_types::{
    AdminAction, Administration, CredentialId, DirectoryChange, Principal, ProtocolVersion, Reason,
    Request,
};

use super::require;

/// Fails if `sender` is recorded with a role that may not send `action`.
pub(super) fn check_command_sender(
    current: &Administration,
    sender: CredentialId,
    action: &AdminAction,
) -> Result<(), Reason> {
    let roles: &[Principal] = match action {
        AdminAction::Approve(_) | AdminAction::SetApprovalThreshold(_) => &[Principal::Treasury],
        AdminAction::ChangeDirectory(changes) => {
            match changes.iter().any(DirectoryChange::affects_routing) {
                true => &[Principal::Treasury],
                false => &[Principal::Operator, Principal::Treasury],
            }
        }
        _ => &[Principal::Operator],
    };
    check_role(current, sender, roles)
}

/// Fails if a status change, issuance or redemption names a credential of another role.
pub(crate) fn check_attributed_sender(
    current: &Administration,
    request: &Request,
) -> Result<(), Reason> {
    let Some(sender) = request.get_credential() else { return Ok(()) };
    let role = match request.get_operation() {
        Request::ChangeAccount(change) if change.is_by_operator => Principal::Operator,
        Request::ChangeAccount(change) => Principal::Bank(change.account.bank()),
        _ => Principal::Treasury,
    };
    check_role(current, sender, &[role])
}

/// Only the API knows the role of a credential without a record, such as a recovery operator's.
fn check_role(
    current: &Administration,
    sender: CredentialId,
    roles: &[Principal],
) -> Result<(), Reason> {
    let record = current.credentials.issued.get(&sender);
    let is_permitted = current.protocol_version < ProtocolVersion::V5
        || record.is_none_or(|record| roles.contains(&record.principal));
    require(is_permitted, Reason::RoleMismatch)
}
