//! When an issuance, a redemption, or a change of a threshold or of routing needs an approval.

use zledger_types::{
    Administration, Approval, ApprovalSubject, ApprovalThreshold, Approvals, CredentialId,
    Currency, DirectoryChange, MAX_BATCH_SIZE, Principal, ProtocolVersion, Reason, Request,
    ThresholdChange,
};

use super::require;

/// What permits an issuance or a redemption, and is used up if it settles.
pub(crate) enum Authorization {
    /// The index in [`Approvals::open`].
    Approval(usize),
    /// The currency's threshold, with the request in its usage.
    Threshold(Currency, ApprovalThreshold),
}

impl Authorization {
    pub fn consume(self, approvals: &mut Approvals) {
        match self {
            Self::Approval(index) => _ = approvals.open.remove(index),
            Self::Threshold(currency, used) => _ = approvals.thresholds.insert(currency, used),
        }
    }
}

/// Returns `None` if `request` needs no authorization and matches no approval.
pub(crate) fn authorize_supply_change(
    current: &Administration,
    request: &Request,
    unix_ms: u64,
) -> Result<Option<Authorization>, Reason> {
    let Approvals { thresholds, open } = &current.approvals;
    if thresholds.is_empty() && open.is_empty() {
        return Ok(None);
    }
    let Some(postings) = request.get_supply_postings() else { return Ok(None) };
    let currency = postings.currency;
    let subject = match postings.is_debit {
        true => ApprovalSubject::Redemption(currency, postings.items[0]),
        false => ApprovalSubject::Issuance(currency, postings.items.into_owned()),
    };
    let sender = request.get_credential();
    if let Some(index) = sender.and_then(|it| find_approval(current, &subject, it, unix_ms)) {
        return Ok(Some(Authorization::Approval(index)));
    }
    let Some(threshold) = thresholds.get(&currency).map(|it| it.advance_to(unix_ms)) else {
        return Ok(None);
    };
    let used_amount = u64::try_from(u128::from(threshold.used_amount) + subject.sum_amounts());
    let used_amount =
        used_amount.ok().filter(|&sum| sum <= threshold.amount).ok_or(Reason::ApprovalRequired)?;
    Ok(Some(Authorization::Threshold(currency, ApprovalThreshold { used_amount, ..threshold })))
}

pub(super) fn record_approval(
    next: &mut Administration,
    subject: &ApprovalSubject,
    approver: CredentialId,
    time_ms: u64,
) -> Result<(), Reason> {
    require_treasury(next, approver)?;
    if let ApprovalSubject::Issuance(..) | ApprovalSubject::Directory(_) = subject {
        require((1..=MAX_BATCH_SIZE).contains(&subject.count_items()), Reason::InvalidCommand)?;
    }
    let open = &mut next.approvals.open;
    open.retain(|it| it.is_valid(&next.credentials, time_ms) && it.subject != *subject);
    open.push(Approval { subject: subject.clone(), approver, time_ms });
    let item_count: usize = open.iter().map(|it| it.subject.count_items()).sum();
    let has_room =
        open.len() <= Approvals::MAX_OPEN_COUNT && item_count <= Approvals::MAX_ITEM_COUNT;
    require(has_room, Reason::InvalidCommand)
}

/// Even the first threshold needs an approval, which shows that two credentials exist.
pub(super) fn set_threshold(
    next: &mut Administration,
    change: ThresholdChange,
    sender: CredentialId,
    unix_ms: u64,
) -> Result<(), Reason> {
    require_treasury(next, sender)?;
    let index = find_approval(next, &ApprovalSubject::Threshold(change), sender, unix_ms);
    next.approvals.open.remove(index.ok_or(Reason::ApprovalRequired)?);
    let thresholds = &mut next.approvals.thresholds;
    let previous = thresholds.remove(&change.currency);
    let (day, used_amount) = (previous.filter(|_| next.protocol_version >= ProtocolVersion::V5))
        .map_or((0, 0), |it| (it.day, it.used_amount));
    let threshold = change.amount.map(|amount| ApprovalThreshold { amount, day, used_amount });
    thresholds.extend(threshold.map(|threshold| (change.currency, threshold)));
    Ok(())
}

/// Whoever routes a bank's payments can take any amount, so every threshold covers that too.
pub(super) fn authorize_directory_change(
    next: &mut Administration,
    changes: &[DirectoryChange],
    sender: CredentialId,
    unix_ms: u64,
) -> Result<(), Reason> {
    let subject = ApprovalSubject::Directory(changes.to_vec());
    if let Some(index) = find_approval(next, &subject, sender, unix_ms) {
        next.approvals.open.remove(index);
        return Ok(());
    }
    let is_required =
        next.protocol_version >= ProtocolVersion::V5 && next.approvals.is_required_for(changes);
    require(!is_required, Reason::ApprovalRequired)
}

fn find_approval(
    current: &Administration,
    subject: &ApprovalSubject,
    sender: CredentialId,
    unix_ms: u64,
) -> Option<usize> {
    current.approvals.open.iter().position(|approval| {
        approval.subject == *subject
            && approval.approver != sender
            && approval.is_valid(&current.credentials, unix_ms)
    })
}

fn require_treasury(current: &Administration, sender: CredentialId) -> Result<(), Reason> {
    let role = current.credentials.issued.get(&sender).map(|record| record.principal);
    require(role == Some(Principal::Treasury), Reason::RoleMismatch)
}
