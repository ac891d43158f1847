//! Decides whether a payment and a record with another transfer id can be one payment.
//!
//! A gateway can drop, add or replace an id in a resend, and the resend can overtake its original.

use zledger_types::{PaymentAttribute, PaymentKey, SharedId, Status, TransferRecord};

use crate::Instruction;

/// A key that the original or a resend of a payment can have.
pub(crate) struct CandidateKey {
    pub key: PaymentKey,
    /// Whether every record with the key matters. An overtaking resend is among the newest.
    pub needs_all_records: bool,
}

impl Instruction {
    /// Returns the keys of the records to compare with [`Self::may_duplicate`].
    pub(crate) fn list_candidate_keys(&self) -> Vec<CandidateKey> {
        let Self { ref details, amount, currency, origin, .. } = *self;
        let (payment_type, has_uetr) = (details.payment_type, details.uetr.is_some());
        let mut ids: Vec<_> = details.list_shared_ids().collect();
        ids.retain(|id| !matches!(id, SharedId::Absent { .. }));
        if details.get_end_to_end_id().is_none() {
            ids.push(SharedId::Absent { has_uetr: false });
            ids.extend((!has_uetr).then_some(SharedId::Absent { has_uetr: true }));
        }
        let mut attributes =
            vec![(PaymentAttribute::FlaggedFingerprint(origin.fingerprint), false)];
        attributes.extend(self.id_without_uetr.map(|id| (PaymentAttribute::TransferId(id), true)));
        for id in ids {
            let finds_original =
                origin.is_flagged || (!has_uetr && matches!(id, SharedId::Transaction(_)));
            let create_attribute = match finds_original {
                true => PaymentAttribute::IdWithAmount,
                false => PaymentAttribute::FlaggedIdWithAmount,
            };
            // Banks reuse these ids, and `EndToEndId` finds the same originals.
            let is_redundant = details.get_end_to_end_id().is_some()
                && (matches!(id, SharedId::Instruction(_))
                    || (has_uetr && matches!(id, SharedId::Transaction(_))));
            attributes.push((
                create_attribute(id, payment_type, amount, currency),
                finds_original && !is_redundant,
            ));
        }
        let create_key = |(attribute, needs_all_records): (PaymentAttribute<'_>, _)| CandidateKey {
            key: attribute.compute_key(),
            needs_all_records,
        };
        attributes.into_iter().map(create_key).collect()
    }

    /// Returns whether `record`, which has one of the candidate keys, can be this payment.
    pub(crate) fn may_duplicate(&self, record: &TransferRecord) -> bool {
        let (own, transfer) = (&self.details, &record.transfer);
        let Some(other) = transfer.get_payment() else { return false };
        if (transfer.amount, transfer.currency) != (self.amount, self.currency) {
            return false;
        }
        let transaction_ids = own.get_transaction_id().zip(other.get_transaction_id());
        let has_same_transaction_id = Some(transfer.id) == self.id_without_uetr
            || transaction_ids.is_some_and(|(own, other)| own == other);
        let has_other_end_to_end_id =
            are_different(own.get_end_to_end_id().zip(other.get_end_to_end_id()));
        let has_other_uetr = are_different(own.uetr.zip(other.uetr));
        if has_other_uetr && has_other_end_to_end_id {
            return false;
        }
        let has_replaced_id =
            has_other_uetr || has_other_end_to_end_id || are_different(transaction_ids);
        let has_shared_id = own.list_shared_ids().any(|id| {
            !matches!(id, SharedId::Absent { .. }) && other.list_shared_ids().any(|it| it == id)
        });
        let has_matching_ids = has_same_transaction_id || (has_shared_id && !has_replaced_id);
        if self.origin.is_flagged {
            // A rejection is final, so the status of the original does not matter.
            return has_matching_ids || self.has_content_of(transfer);
        }
        // After a rejection, an unflagged payment with a new transfer id is the correction.
        if !is_paid(record) {
            return false;
        }
        let is_overtaken = other.origin.is_some_and(|origin| {
            let days = self.origin.settlement_day.zip(origin.settlement_day);
            origin.is_flagged
                && days.is_none_or(|(original_day, resend_day)| original_day <= resend_day)
                && (has_matching_ids
                    || origin.fingerprint == self.origin.fingerprint
                    || (!has_replaced_id && self.has_content_of(transfer)))
        });
        is_overtaken || (has_same_transaction_id && !has_replaced_id)
    }
}

/// Returns whether the money of `record` has left the debit account.
pub(crate) fn is_paid(record: &TransferRecord) -> bool {
    matches!(record.status, Status::Settled | Status::Held)
}

pub(crate) fn are_different<T: PartialEq>(pair: Option<(T, T)>) -> bool {
    pair.is_some_and(|(left, right)| left != right)
}
