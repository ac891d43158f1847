//! Which credentials may send a request.

use zledger_types::{
    AdminAction, Administration, Control, CredentialId, DebitScope, DirectoryChange, Event,
    Outcome, Principal, ProtocolVersion, ReadmissionRecord, Reason, Request,
};

use super::require;

/// The bits of an epoch's id below its number.
const EPOCH_TERM_BIT_COUNT: u32 = 44;

pub(super) fn is_routing_change(change: &DirectoryChange) -> bool {
    match change {
        DirectoryChange::AddBank { .. } => false,
        DirectoryChange::SetDebitScope(_, scope) => *scope != DebitScope::HomeChecked,
        _ => true,
    }
}

pub(super) fn evaluate_command_sender(
    settings: &Administration,
    sender: CredentialId,
    action: &AdminAction,
) -> Result<(), Reason> {
    evaluate_role(settings, sender, |role| match (role, action) {
        (_, AdminAction::Approve(_) | AdminAction::SetApprovalThreshold(_)) => {
            role == Principal::Treasury
        }
        (Principal::Treasury, AdminAction::ChangeDirectory(_)) => true,
        (Principal::Operator, AdminAction::ChangeDirectory(changes)) => {
            !changes.iter().any(is_routing_change)
        }
        _ => role == Principal::Operator,
    })
}

pub(super) fn evaluate_attributed_sender(
    settings: &Administration,
    request: &Request,
) -> Result<(), Reason> {
    let Request::Attributed(attributed) = request else { return Ok(()) };
    evaluate_role(settings, attributed.credential, |role| match (role, &attributed.operation) {
        (Principal::Operator, Request::ChangeAccount(change)) => change.is_by_operator,
        (Principal::Bank(bank), Request::ChangeAccount(change)) => {
            !change.is_by_operator && change.account.bank() == bank
        }
        (Principal::Treasury, operation) => !matches!(operation, Request::ChangeAccount(_)),
        _ => false,
    })
}

fn evaluate_role(
    settings: &Administration,
    sender: CredentialId,
    is_permitted: impl FnOnce(Principal) -> bool,
) -> Result<(), Reason> {
    match settings.credentials.issued.get(&sender) {
        Some(record) if settings.protocol_version >= ProtocolVersion::V5 => {
            require(is_permitted(record.principal), Reason::RoleMismatch)
        }
        _ => Ok(()),
    }
}

/// If `events` are the first block of a recovery's epoch, describes a settled command that no
/// recovery sends, or that names a second sender. Release 0.4 let an operator record those.
pub fn find_forged_command(events: &[Event]) -> Option<String> {
    let Event::Control(control) = events.last()? else { return None };
    let Control::RecordAttestation(attestation) = &**control else { return None };
    let epoch = attestation.statement.incarnation >> EPOCH_TERM_BIT_COUNT;
    if !attestation.statement.reason.starts_with(&format!("epoch {epoch} starts after height ")) {
        return None;
    }
    let mut commands = events.iter().filter_map(|event| match event {
        Event::Request { request, outcome: Outcome::Settled } => match &**request {
            Request::Administer(command) => Some(command),
            _ => None,
        },
        _ => None,
    });
    let sender = commands.clone().next()?.operator;
    let forged = commands.find(|it| it.operator != sender || !is_recovery_action(&it.action))?;
    Some(format!(
        "the recovery of epoch {epoch} recorded the command {} ({}) in the name of credential {}, \
         which need not have sent it",
        forged.id,
        forged.action.get_name(),
        forged.operator
    ))
}

fn is_recovery_action(action: &AdminAction) -> bool {
    match action {
        AdminAction::IssueCredential { replaces, .. } => replaces.is_none(),
        AdminAction::ActivateProtocolVersion(version) => *version == ProtocolVersion::V2,
        AdminAction::RecordInitialCredentials(listed) => listed.is_empty(),
        AdminAction::RevokeCredential(_) | AdminAction::ResumeLocalWrites => true,
        _ => false,
    }
}

/// Returns the credential of the approval `record`, if it counts once in all regions.
pub fn find_exclusive_approver(
    settings: &Administration,
    record: &ReadmissionRecord,
) -> Option<CredentialId> {
    let is_rebuilt = (settings.readmissions.records.iter())
        .any(|own| (own.height..own.start_height).contains(&record.height));
    let is_exempt = settings.protocol_version < ProtocolVersion::V5
        || record.height < settings.version_5_height
        || is_rebuilt;
    (!is_exempt).then_some(record.operator)
}
