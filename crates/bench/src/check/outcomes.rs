//! Checks each transfer by itself: it has the right final outcome, and every reply agrees with it.

use super::order::Order;
use super::{ViolationKind, Violations};
use crate::accounts::{AccountKind, AccountLayout};
use crate::history::{CANCELLED, Outcome, Reason, RegionHistory, Status, Transfer, TransferRecord};

pub fn check_outcomes(
    layout: &AccountLayout,
    history: &RegionHistory,
    order: &Order,
    violations: &mut Violations,
) {
    for record in history.iter_transfers() {
        let Some(outcome) = record.final_outcome else {
            // Transfers with an unknown outcome were resent, so every transfer must exist.
            let (id, acknowledged) = (record.transfer.id, record.acknowledged);
            let description =
                format_args!("transfer {id} is not found; its first reply was {acknowledged:?}");
            violations.add(ViolationKind::LostTransfer, description);
            continue;
        };
        let is_cancelled = order.cancellation_indexes.contains_key(&record.transfer.id);
        check_final_status(layout, &record.transfer, is_cancelled, outcome.status, violations);
        check_replies(order, record, outcome, violations);
    }
}

/// Whether a rejection for funds is justified depends on the order, and is checked by the replay.
fn check_final_status(
    layout: &AccountLayout,
    transfer: &Transfer,
    is_cancelled: bool,
    status: Status,
    violations: &mut Violations,
) {
    let expected = match layout.get_kind(transfer.credit) {
        _ if is_cancelled => CANCELLED,
        AccountKind::Ordinary | AccountKind::Hot => Status::Settled,
        AccountKind::Closed => Status::Refunded(Reason::AccountClosed),
        AccountKind::Unknown => Status::Refunded(Reason::AccountNotFound),
    };
    if status != expected && (is_cancelled || status != Status::Rejected(Reason::InsufficientFunds))
    {
        let is_stranded = status == Status::Held && transfer.is_cross_region();
        let kind =
            if is_stranded { ViolationKind::StrandedHold } else { ViolationKind::WrongOutcome };
        let (id, credit) = (transfer.id, layout.format_account(transfer.credit));
        violations.add(
            kind,
            format_args!("transfer {id} to {credit} is {status:?}, expected {expected:?}"),
        );
    }
}

fn check_replies(
    order: &Order,
    record: &TransferRecord,
    last: Outcome,
    violations: &mut Violations,
) {
    let id = record.transfer.id;
    let was_held = record.transfer.is_cross_region() && !matches!(last.status, Status::Rejected(_));
    let final_at = order.find_first_reply(record, |status| status != Status::Held);
    for reply in order.iter_replies(record) {
        let Some(outcome) = reply.outcome else {
            if order.find_first_reply(record, |_| true) < reply.invoked_at {
                let description =
                    format_args!("transfer {id} was not found after its acknowledgement");
                violations.add(ViolationKind::LostTransfer, description);
            }
            continue;
        };
        let is_status_valid = outcome.status == last.status
            || (outcome.status == Status::Held && was_held && reply.invoked_at <= final_at);
        if outcome.position != last.position || !is_status_valid {
            let time = reply.completed_at;
            let description =
                format_args!("transfer {id} was {outcome:?} at {time} us, but ended as {last:?}");
            violations.add(ViolationKind::ChangedOutcome, description);
        }
    }
}
