//! How the sender of a return chooses its id and its amount.
//!
//! The n-th return of an original has an id that follows from n, so the rule of one outcome per id
//! orders concurrent returns. A sender submits under the first free id after the last return that it
//! has read, and reads on after a conflict. Two senders that have read the same returns therefore
//! compete for one id, whichever ids the bank uses for other requests. An earlier return can only
//! change from held, which counts as paid, to settled or refunded, so what the sender read never
//! understates their total.

use std::collections::{HashMap, HashSet};

use crate::service::{Status, TransferRecord};
use crate::{
    AccountId, Amount, BankId, Currency, MAX_RETURN_COUNT, Reference, ReturnContent, ReturnDetails,
    Transfer, TransferId,
};

/// A return that has no number yet.
#[derive(Clone, Debug)]
pub struct ReturnRequest {
    /// The amount to pay back.
    pub amount: Amount,
    /// The currency of `amount`.
    pub currency: Currency,
    /// See [`Transfer::deadline_ms`].
    pub deadline_ms: Option<u64>,
    /// For a pacs.004: its digest in another version of the schema, if that differs.
    pub alternative_digest: Option<[u8; 8]>,
    /// The rest of the request.
    pub content: ReturnContent,
}

impl ReturnRequest {
    /// Returns whether `transfer` is a return with this request's key.
    pub fn has_key_of(&self, transfer: &Transfer) -> bool {
        transfer
            .get_return()
            .is_some_and(|details| details.content.return_id == self.content.return_id)
    }

    /// Returns whether `transfer` is the record of this request.
    pub fn is_recorded_as(&self, transfer: &Transfer) -> bool {
        let Some(ReturnDetails { content: recorded, .. }) = transfer.get_return() else {
            return false;
        };
        let contents = [&self.content, recorded];
        let [sent, recorded] = contents.map(|it| (&it.return_id, &it.reason_code, &it.text));
        let [sent_digest, digest] = contents.map(|it| it.payment.as_ref().map(|it| it.digest));
        sent == recorded
            && (sent_digest == digest || (digest.is_some() && self.alternative_digest == digest))
            && (transfer.amount, transfer.currency) == (self.amount, self.currency)
    }
}

/// The state after reading the first returns of one original.
#[derive(Clone, Debug)]
pub struct ReturnCursor {
    original: TransferRecord,
    read_count: u8,
    returnable_amount: u64,
}

impl ReturnCursor {
    /// Starts before the first return of `original`, a record of its credit account's region.
    /// Returns `None` unless it is settled.
    pub fn new(original: TransferRecord) -> Option<Self> {
        let returnable_amount = original.transfer.amount.get();
        let is_settled = original.status == Status::Settled;
        is_settled.then_some(Self { original, read_count: 0, returnable_amount })
    }

    /// Returns the record of the original.
    pub fn get_original(&self) -> &TransferRecord {
        &self.original
    }

    /// The original's amount less the settled and held returns read so far, in minor units.
    pub fn returnable_amount(&self) -> u64 {
        self.returnable_amount
    }

    /// Iterates over the transfer ids that are not read yet, in order.
    pub fn list_next_ids(&self) -> impl Iterator<Item = TransferId> {
        let Transfer { id, debit_account: payer, .. } = self.original.transfer;
        let (region, bank) = ([payer.region().0], payer.bank().0.to_be_bytes());
        (self.read_count + 1..=MAX_RETURN_COUNT).map(move |number| {
            TransferId::hash_parts(&[b"return", &region, &bank, &id.0, &[number]])
        })
    }

    /// Moves past the last return in `records`, and then to the first id that is neither in `records`
    /// nor in `used_ids`. An id before that return can be free, because a region's rebuild restores
    /// the returns that were credited, but not the rejected ones.
    pub fn skip_used_ids(
        &mut self,
        records: &HashMap<TransferId, TransferRecord>,
        used_ids: &HashSet<TransferId>,
    ) {
        let ids = Vec::from_iter(self.list_next_ids());
        let has_return = |id| records.get(id).is_some_and(|it| it.transfer.get_return().is_some());
        let last_index = ids.iter().rposition(has_return);
        for (index, id) in ids.iter().enumerate() {
            if Some(index) > last_index && !records.contains_key(id) && !used_ids.contains(id) {
                return;
            }
            self.advance(records.get(id));
        }
    }

    /// Moves past the next id, which has `record`. The returning bank can have used that id for a
    /// request that is no return, which counts for nothing.
    pub fn advance(&mut self, record: Option<&TransferRecord>) {
        self.read_count += 1;
        if let Some(TransferRecord { transfer, status: Status::Settled | Status::Held, .. }) =
            record
            && transfer.get_return().is_some()
        {
            // An earlier return can have been read as held, and refunded before this one.
            self.returnable_amount = self.returnable_amount.saturating_sub(transfer.amount.get());
        }
    }

    /// Returns the transfer that records `request` under the next id, if there is one. A return to
    /// reject credits the null account, `REGION:0:0`, which no bank can open.
    pub fn create_transfer(&self, request: &ReturnRequest) -> Option<Transfer> {
        let TransferRecord { transfer: original, position, .. } = &self.original;
        let debit_account = original.credit_account;
        let is_valid =
            request.amount.get() <= self.returnable_amount && !request.content.has_rejection_code();
        let null_account =
            AccountId::new(debit_account.region(), BankId::TREASURY, 0).expect("the region exists");
        let details = ReturnDetails {
            original_id: original.id,
            original_position: *position,
            number: self.read_count + 1,
            returnable_amount: self.returnable_amount,
            content: request.content.clone(),
        };
        Some(Transfer {
            id: self.list_next_ids().next()?,
            debit_account,
            credit_account: if is_valid { original.debit_account } else { null_account },
            amount: request.amount,
            currency: request.currency,
            reference: Some(Reference::Return(details.into()).into()),
            deadline_ms: request.deadline_ms,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, RegionId};

    fn create_record(transfer: Transfer) -> TransferRecord {
        let position = Position { height: 1, index: 0 };
        TransferRecord { transfer, status: Status::Settled, position, time_ms: 0 }
    }

    /// Returns an original, and a request to return all of it.
    fn create_original_and_request() -> (Transfer, ReturnRequest) {
        let [payer, payee] =
            [1, 2].map(|bank| AccountId::new(RegionId(0), BankId(bank), 1).unwrap());
        let (amount, currency) = (Amount::new(100).unwrap(), "EUR".parse().unwrap());
        let original = Transfer {
            id: TransferId([1; 16]),
            debit_account: payer,
            credit_account: payee,
            amount,
            currency,
            reference: None,
            deadline_ms: None,
        };
        let content = ReturnContent {
            return_id: "R".into(),
            reason_code: None,
            text: None,
            payment: None,
            is_flagged: false,
        };
        (
            original,
            ReturnRequest {
                amount,
                currency,
                deadline_ms: None,
                alternative_digest: None,
                content,
            },
        )
    }

    #[test]
    fn returns_never_exceed_their_original_in_any_order_with_other_uses_of_their_ids() {
        let (original, request) = create_original_and_request();
        let start = ReturnCursor::new(create_record(original.clone())).unwrap();
        let ids = Vec::from_iter(start.list_next_ids());
        // Each digit is a step: one of two senders reads or submits, or the bank uses one of three ids.
        for schedule in 0..5_u32.pow(6) {
            let (mut records, mut pending) = (HashMap::new(), [None, None]);
            for step in (0..6).map(|index| (schedule / 5_u32.pow(index) % 5) as usize) {
                let transfer = match pending.get_mut(step) {
                    None => Some(Transfer { id: ids[[0, 1, 31][step - 2]], ..original.clone() }),
                    Some(slot @ None) => {
                        let mut cursor = start.clone();
                        cursor.skip_used_ids(&records, &HashSet::new());
                        *slot = cursor.create_transfer(&request);
                        None
                    }
                    Some(slot) => slot.take(),
                };
                if let Some(transfer) = transfer {
                    records.entry(transfer.id).or_insert(create_record(transfer));
                }
            }
            let paid = records.values().filter(|it| it.transfer.credit_account.bank() == BankId(1));
            assert!(paid.count() <= 1, "schedule {schedule} returns the original twice");
        }
    }

    #[test]
    fn another_request_under_the_last_id_uses_up_only_that_id() {
        let (original, request) = create_original_and_request();
        let mut cursor = ReturnCursor::new(create_record(original)).unwrap();
        cursor.skip_used_ids(&HashMap::new(), &cursor.list_next_ids().skip(1).collect());
        assert_eq!(cursor.create_transfer(&request).unwrap().get_return().unwrap().number, 1);
    }

    #[test]
    fn return_after_a_lost_one_still_counts() {
        let (original, request) = create_original_and_request();
        let mut cursor = ReturnCursor::new(create_record(original)).unwrap();
        let mut after_first = cursor.clone();
        after_first.advance(None);
        let second = after_first.create_transfer(&request).unwrap();
        cursor.skip_used_ids(&[(second.id, create_record(second))].into(), &HashSet::new());
        let third = cursor.create_transfer(&request).unwrap();
        assert_eq!(third.get_return().unwrap().number, 3);
        assert_eq!(third.credit_account.bank(), BankId::TREASURY);
    }
}
