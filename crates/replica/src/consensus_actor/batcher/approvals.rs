//! The requests whose second approval depends on the time: an approval expires, and a threshold's
//! usage ends at midnight.

use zledger_types::{AdminAction, Approval, Approvals, Currency, DirectoryChange, Request};

use super::RoundTime;

/// Returns whether `request` can add a threshold or an approval.
pub(super) fn is_approvals_command(request: &Request) -> bool {
    matches!(request, Request::Administer(it)
        if matches!(it.action, AdminAction::Approve(_) | AdminAction::SetApprovalThreshold(_)))
}

/// Returns whether the time of its block can decide the effect of `request`.
pub(crate) fn is_dated_by_approvals(request: &Request, approvals: &Approvals) -> bool {
    is_approvals_command(request)
        || (!approvals.thresholds.is_empty() && find_subject_currency(request).is_some())
}

/// Returns whether `request` could have another effect at the true time than at that of its block.
/// `approvals_height` is the last block that can have added a threshold or an approval.
pub(super) fn is_undecidable(request: &Request, time: &RoundTime, approvals_height: u64) -> bool {
    let (times_ms, (height, settings)) = (&time.undecidable_deadlines_ms, &time.settings);
    if times_ms.is_empty() {
        return false;
    }
    match request {
        // An earlier date only shortens an approval, unless it is expired from the start.
        Request::Administer(it) if matches!(it.action, AdminAction::Approve(_)) => {
            time.is_ahead || times_ms.end - times_ms.start >= Approval::LIFETIME_MS
        }
        _ => find_subject_currency(request).is_some_and(|currency| {
            *height < approvals_height || settings.approvals.varies_within(currency, times_ms)
        }),
    }
}

/// If `request` can need an approval, returns the currency of that approval's subject.
fn find_subject_currency(request: &Request) -> Option<Option<Currency>> {
    let Request::Administer(command) = request else {
        return request.get_supply_postings().map(|postings| Some(postings.currency));
    };
    match &command.action {
        AdminAction::SetApprovalThreshold(change) => Some(Some(change.currency)),
        AdminAction::ChangeDirectory(changes) => {
            changes.iter().any(DirectoryChange::affects_routing).then_some(None)
        }
        _ => None,
    }
}
