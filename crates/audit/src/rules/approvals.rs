//! The thresholds of issuances and redemptions, and the approvals that exceed them.

use zledger_types::{
    Administration, Approval, ApprovalSubject, ApprovalThreshold, CredentialId, DirectoryChange,
    Principal, ProtocolVersion, Reason, Request, ThresholdChange,
};

use super::{BlockRules, DAY_MS, require, require_valid, senders};

const MAX_APPROVAL_COUNT: usize = 256;
const MAX_ITEMS_PER_APPROVAL: usize = 8192;
const MAX_TOTAL_ITEM_COUNT: usize = 32_768;

impl BlockRules<'_> {
    /// Executes a request of a client. `post` applies it to the accounts, unless it is an issuance or
    /// a redemption that lacks a required approval. After a rejection, `settings` is unchanged.
    pub fn execute_with_approval(
        &self,
        settings: &mut Administration,
        request: &Request,
        post: impl FnOnce() -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        senders::evaluate_attributed_sender(settings, request)?;
        let subject = match request.get_operation() {
            Request::Issue(it) => {
                ApprovalSubject::Issuance(it.currency, vec![(it.account, it.amount)])
            }
            Request::IssueBulk(it) => ApprovalSubject::Issuance(it.currency, it.items.clone()),
            Request::Redeem(it) => {
                ApprovalSubject::Redemption(it.currency, (it.account, it.amount))
            }
            _ => return post(),
        };
        let sender = request.get_credential();
        if sender.is_some_and(|sender| self.is_approved(settings, &subject, sender)) {
            post()?;
            settings.approvals.open.retain(|approval| approval.subject != subject);
            return Ok(());
        }
        let thresholds = &mut settings.approvals.thresholds;
        let Some(threshold) = subject.get_currency().and_then(|it| thresholds.get_mut(&it)) else {
            return post();
        };
        let day = self.unix_ms / DAY_MS;
        let mut used_amount = if threshold.day == day { threshold.used_amount } else { 0 };
        for (_, amount) in subject.get_items() {
            require(
                amount.get() <= threshold.amount.saturating_sub(used_amount),
                Reason::ApprovalRequired,
            )?;
            used_amount += amount.get();
        }
        post()?;
        (threshold.day, threshold.used_amount) = (day, used_amount);
        Ok(())
    }

    pub(super) fn add_approval(
        &self,
        settings: &mut Administration,
        subject: &ApprovalSubject,
        approver: CredentialId,
    ) -> Result<(), Reason> {
        require(is_treasury(settings, approver), Reason::RoleMismatch)?;
        let item_count = subject.count_items();
        require_valid(item_count > 0 || matches!(subject, ApprovalSubject::Threshold(_)))?;
        require_valid(item_count <= MAX_ITEMS_PER_APPROVAL)?;
        let mut kept: Vec<_> = (settings.approvals.open.iter())
            .filter(|approval| approval.subject != *subject && self.is_usable(settings, approval))
            .cloned()
            .collect();
        let total = kept.iter().fold(item_count, |sum, it| sum + it.subject.count_items());
        require_valid(kept.len() < MAX_APPROVAL_COUNT && total <= MAX_TOTAL_ITEM_COUNT)?;
        kept.push(Approval { subject: subject.clone(), approver, time_ms: self.unix_ms });
        settings.approvals.open = kept;
        Ok(())
    }

    pub(super) fn change_threshold(
        &self,
        settings: &mut Administration,
        change: ThresholdChange,
        sender: CredentialId,
    ) -> Result<(), Reason> {
        let subject = ApprovalSubject::Threshold(change);
        require(is_treasury(settings, sender), Reason::RoleMismatch)?;
        require(self.is_approved(settings, &subject, sender), Reason::ApprovalRequired)?;
        let approvals = &mut settings.approvals;
        approvals.open.retain(|approval| approval.subject != subject);
        if change.amount.is_none() || settings.protocol_version < ProtocolVersion::V5 {
            approvals.thresholds.remove(&change.currency);
        }
        if let Some(amount) = change.amount {
            let unused = ApprovalThreshold { amount, day: 0, used_amount: 0 };
            approvals.thresholds.entry(change.currency).or_insert(unused).amount = amount;
        }
        Ok(())
    }

    /// Returns the subject of the approval that `changes` use up, if they have one.
    pub(super) fn evaluate_directory_approval(
        &self,
        settings: &Administration,
        changes: &[DirectoryChange],
        sender: CredentialId,
    ) -> Result<Option<ApprovalSubject>, Reason> {
        let subject = ApprovalSubject::Directory(changes.to_vec());
        let is_approved = self.is_approved(settings, &subject, sender);
        let is_exempt = settings.protocol_version < ProtocolVersion::V5
            || settings.approvals.thresholds.is_empty()
            || !changes.iter().any(senders::is_routing_change);
        require(is_approved || is_exempt, Reason::ApprovalRequired)?;
        Ok(is_approved.then_some(subject))
    }

    fn is_approved(
        &self,
        settings: &Administration,
        subject: &ApprovalSubject,
        sender: CredentialId,
    ) -> bool {
        let approval = settings.approvals.open.iter().find(|approval| approval.subject == *subject);
        approval.is_some_and(|it| it.approver != sender && self.is_usable(settings, it))
    }

    fn is_usable(&self, settings: &Administration, approval: &Approval) -> bool {
        self.unix_ms.checked_sub(approval.time_ms).is_some_and(|age_ms| age_ms < DAY_MS)
            && !settings.credentials.revoked.contains_key(&approval.approver)
    }
}

fn is_treasury(settings: &Administration, id: CredentialId) -> bool {
    settings.credentials.issued.get(&id).is_some_and(|it| it.principal == Principal::Treasury)
}

/// Applies the first block of a new time epoch, whose Unix time is `unix_ms`, before its events.
pub fn start_time_epoch(settings: &mut Administration, unix_ms: u64) {
    if settings.protocol_version < ProtocolVersion::V5 {
        return;
    }
    settings.approvals.open.retain(|approval| unix_ms >= approval.time_ms);
    for threshold in settings.approvals.thresholds.values_mut() {
        if threshold.day * DAY_MS > unix_ms {
            threshold.day = unix_ms / DAY_MS;
        }
    }
}
