//! A model of the second approval at the latest version, for requests of treasury credentials that are never revoked.

use std::collections::BTreeMap;

use zledger_types::{
    AdminAction, ApprovalSubject, CredentialId, Currency, Reason, Request, ThresholdChange,
};

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Default)]
pub(super) struct Approvals {
    /// Each threshold, with the time and amount of every unapproved request since it was first set.
    thresholds: BTreeMap<Currency, (u64, Vec<(u64, u128)>)>,
    /// Each unused approval with its credential and time.
    open: Vec<(ApprovalSubject, CredentialId, u64)>,
}

impl Approvals {
    /// Returns the state that follows if `request` settles, or `None` if that is unchanged.
    pub fn derive_next(&self, request: &Request, time_ms: u64) -> Result<Option<Self>, Reason> {
        let sender = request.get_credential();
        let subject = match (request, request.get_supply_postings()) {
            (_, Some(it)) if it.is_debit => ApprovalSubject::Redemption(it.currency, it.items[0]),
            (_, Some(it)) => ApprovalSubject::Issuance(it.currency, it.items.into_owned()),
            (Request::Administer(command), _) => match command.action {
                AdminAction::SetApprovalThreshold(change) => ApprovalSubject::Threshold(change),
                AdminAction::Approve(ref subject) => {
                    let mut next = self.clone();
                    next.open.retain(|it| it.0 != *subject);
                    next.open.push((subject.clone(), command.operator, time_ms));
                    return Ok(Some(next));
                }
                _ => return Ok(None),
            },
            _ => return Ok(None),
        };
        let mut next = self.clone();
        next.open.retain(|(approved, approver, start_ms)| {
            *approved != subject
                || sender.is_none_or(|sender| sender == *approver)
                || !(*start_ms..start_ms + DAY_MS).contains(&time_ms)
        });
        let is_approved = next.open.len() < self.open.len();
        if let ApprovalSubject::Threshold(ThresholdChange { currency, amount }) = subject {
            let uses = next.thresholds.remove(&currency).map_or(Vec::new(), |it| it.1);
            next.thresholds.extend(amount.map(|amount| (currency, (amount, uses))));
            return if is_approved { Ok(Some(next)) } else { Err(Reason::ApprovalRequired) };
        }
        if !is_approved
            && let Some((limit, uses)) =
                subject.get_currency().and_then(|it| next.thresholds.get_mut(&it))
        {
            uses.retain(|it| it.0 / DAY_MS == time_ms / DAY_MS);
            uses.push((time_ms, subject.sum_amounts()));
            if uses.iter().map(|it| it.1).sum::<u128>() > u128::from(*limit) {
                return Err(Reason::ApprovalRequired);
            }
        }
        Ok(Some(next))
    }
}
