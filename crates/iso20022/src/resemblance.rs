//! Decides whether a payment and a record with another transfer id can be one payment.
//!
//! A gateway can drop, add or replace an id in a resend, and the resend can overtake its original.

use zledger_types::{
    MAX_PAYMENT_ID_LENGTH, PaymentAttribute, PaymentKey, PaymentOrigin, SharedId, Status,
    TransferRecord,
};

use crate::Instruction;

/// The largest number of records of one key with which a payment is compared. If there are more,
/// the payment is not known to be new.
pub(crate) const MAX_CANDIDATE_COUNT: usize = 8;

/// A key that the original or a resend of a payment can have.
pub(crate) struct CandidateKey {
    pub key: PaymentKey,
    /// False if banks reuse the key's id, and a key with `EndToEndId` finds the same payments.
    pub needs_all_records: bool,
    /// Whether it is [`PaymentAttribute::SummaryWithUetr`].
    pub is_summary_key: bool,
    /// The largest number of records with which the payment is compared.
    pub max_record_count: usize,
}

/// How a payment is related to a record with another transfer id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Resemblance {
    Distinct,
    /// It is the record's original, or the next of a series of equal payments.
    Ambiguous,
    Duplicate,
}

impl Instruction {
    /// Returns the keys of the records to pass to [`Self::compare_record`].
    pub(crate) fn list_candidate_keys(&self) -> Vec<CandidateKey> {
        let Self { ref details, amount, currency, origin, .. } = *self;
        let (payment_type, [has_uetr, has_transaction_id]) =
            (details.payment_type, details.get_own_ids());
        let has_end_to_end_id = details.get_end_to_end_id().is_some();
        let mut ids: Vec<_> = details.list_shared_ids().collect();
        ids.retain(|id| !matches!(id, SharedId::Absent { .. }));
        let mut attributes = vec![(PaymentAttribute::FlaggedFingerprint(self.fingerprint), true)];
        attributes.extend(self.id_without_uetr.map(|id| (PaymentAttribute::TransferId(id), true)));
        for is_flagged in [true, false].into_iter().filter(|&it| it || origin.is_flagged) {
            let origin = PaymentOrigin { is_flagged, ..origin };
            attributes.push((PaymentAttribute::from_origin(origin, !has_end_to_end_id), true));
        }
        if !origin.is_flagged {
            // These keys omit the flagged payments whose ids or content tell them from this one, so
            // that any number of those leaves the search complete.
            let create_attribute =
                |&id| PaymentAttribute::FlaggedIdWithContent(id, origin.content_digest);
            attributes.extend(ids.iter().map(|id| (create_attribute(id), true)));
            for own_ids in [[true, false], [false, true], [true, true]] {
                if !(own_ids[0] && has_uetr || own_ids[1] && has_transaction_id) {
                    attributes.push((
                        details.get_flagged_attribute(origin, own_ids, (amount, currency)),
                        true,
                    ));
                }
            }
            if has_transaction_id && !has_uetr {
                attributes.push((details.get_summary_attribute(amount, currency), true));
            }
            ids.retain(|id| matches!(id, SharedId::Transaction(_)));
        } else if !has_end_to_end_id {
            ids.extend((has_uetr && !ids.is_empty()).then_some(SharedId::UNKNOWN_TRANSACTION_ID));
            ids.push(SharedId::Absent { has_uetr: false });
            ids.extend((!has_uetr).then_some(SharedId::Absent { has_uetr: true }));
        } else if details.end_to_end_id.len() > MAX_PAYMENT_ID_LENGTH {
            ids.push(SharedId::UNKNOWN_END_TO_END_ID);
        }
        for id in ids {
            let create_attribute = match origin.is_flagged || !has_uetr {
                true => PaymentAttribute::IdWithAmount,
                false => PaymentAttribute::FlaggedIdWithAmount,
            };
            let is_redundant = has_end_to_end_id
                && (matches!(id, SharedId::Instruction(_))
                    || (has_uetr && matches!(id, SharedId::Transaction(_))));
            attributes.push((create_attribute(id, payment_type, amount, currency), !is_redundant));
        }
        let create_key = |(attribute, needs_all_records): (PaymentAttribute<'_>, _)| {
            let is_summary_key = matches!(attribute, PaymentAttribute::SummaryWithUetr(..));
            let max_record_count =
                if is_summary_key { self.max_summary_count } else { MAX_CANDIDATE_COUNT };
            CandidateKey {
                key: attribute.compute_key(),
                needs_all_records,
                is_summary_key,
                max_record_count,
            }
        };
        attributes.into_iter().map(create_key).collect()
    }

    /// Compares this payment with `record`, which has one of the candidate keys.
    pub(crate) fn compare_record(&self, record: &TransferRecord) -> Resemblance {
        let (own, transfer) = (&self.details, &record.transfer);
        let Some(other) = transfer.get_payment().filter(|it| !it.is_duplicate()) else {
            return Resemblance::Distinct;
        };
        if (transfer.amount, transfer.currency) != (self.amount, self.currency) {
            return Resemblance::Distinct;
        }
        let transaction_ids = own.get_transaction_id().zip(other.get_transaction_id());
        let has_same_transaction_id = Some(transfer.id) == self.id_without_uetr
            || transaction_ids.is_some_and(|(own, other)| own == other);
        let has_other_end_to_end_id =
            are_different(own.get_end_to_end_id().zip(other.get_end_to_end_id()));
        let has_other_uetr = are_different(own.uetr.zip(other.uetr));
        if has_other_uetr && has_other_end_to_end_id {
            return Resemblance::Distinct;
        }
        let has_replaced_id =
            has_other_uetr || has_other_end_to_end_id || are_different(transaction_ids);
        let has_shared_id = own.list_shared_ids().any(|id| {
            !matches!(id, SharedId::Absent { .. }) && other.list_shared_ids().any(|it| it == id)
        });
        let has_same_end_to_end_id = own.get_end_to_end_id() == other.get_end_to_end_id();
        let has_same_message = !has_other_end_to_end_id
            && other.origin.is_some_and(|it| it.message_digest == self.origin.message_digest);
        if self.origin.is_flagged {
            // A rejection is final, so the status of the original does not matter.
            let has_matching_ids = has_same_transaction_id || (has_shared_id && !has_replaced_id);
            let may_have_other_date = match other.origin {
                Some(origin) => {
                    let days = origin.settlement_day.zip(self.origin.settlement_day);
                    origin.content_digest == self.origin.content_digest
                        && days.is_none_or(|(original_day, resend_day)| original_day <= resend_day)
                }
                // The digest of such a record covers its date, which is not known.
                None => other.uetr.is_none() && self.origin.settlement_day.is_some(),
            };
            return if has_matching_ids
                || self.has_content_of(transfer)
                || other.origin.is_some_and(|it| other.compute_fingerprint(it) == self.fingerprint)
            {
                Resemblance::Duplicate
            } else if may_have_other_date && (has_same_end_to_end_id || has_same_message) {
                Resemblance::Ambiguous
            } else {
                Resemblance::Distinct
            };
        }
        if is_paid(record) && has_same_transaction_id && !has_replaced_id {
            return Resemblance::Duplicate;
        }
        // A summary does not show whether it had this `TxId` beside its UETR.
        let may_have_transaction_id =
            other.summary.is_some() && other.uetr.is_some() && own.get_own_ids() == [false, true];
        if is_paid(record) && may_have_transaction_id && self.has_content_of(transfer) {
            return Resemblance::Ambiguous;
        }
        let resend_origin = other.origin.filter(|origin| {
            let days = self.origin.settlement_day.zip(origin.settlement_day);
            origin.is_flagged
                && days.is_none_or(|(original_day, resend_day)| original_day <= resend_day)
        });
        let Some(origin) = resend_origin else { return Resemblance::Distinct };
        let has_same_content = origin.content_digest == self.origin.content_digest;
        let has_same_reference =
            has_same_end_to_end_id && (own.get_end_to_end_id().is_some() || has_same_content);
        let resemblance = if has_same_transaction_id
            || (has_same_reference && !has_replaced_id)
            || other.compute_fingerprint(origin) == self.fingerprint
        {
            Resemblance::Duplicate
        } else if has_same_content
            && (has_same_message || (has_shared_id && (has_same_reference || !has_replaced_id)))
        {
            Resemblance::Ambiguous
        } else {
            Resemblance::Distinct
        };
        // The original of a rejected resend must stay unpaid, and its repetition must settle.
        let is_repetition = has_replaced_id && !has_same_transaction_id && !has_same_message;
        match (is_paid(record), has_same_content && !is_repetition) {
            (true, _) => resemblance,
            (false, true) => resemblance.min(Resemblance::Ambiguous),
            (false, false) => Resemblance::Distinct,
        }
    }
}

/// Returns whether the money of `record` has left the debit account.
pub(crate) fn is_paid(record: &TransferRecord) -> bool {
    matches!(record.status, Status::Settled | Status::Held)
}

pub(crate) fn are_different<T: PartialEq>(pair: Option<(T, T)>) -> bool {
    pair.is_some_and(|(left, right)| left != right)
}
