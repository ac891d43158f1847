//! The records that have the `MsgId` and `EndToEndId` of a payment without UETR and `TxId`.
//!
//! The transfer id of such a payment follows from its index among these *siblings*, which changes if
//! the message is edited. So any of them can be its record.

use std::collections::{HashMap, HashSet, VecDeque};

use zledger_types::{Amount, PaymentRecords, RegionId, TransferId, TransferRecord};

use crate::Instruction;
use crate::resemblance::{MAX_CANDIDATE_COUNT, is_paid};

#[derive(PartialEq, Eq, Hash)]
struct SiblingKey {
    /// The first of [`Instruction::sibling_ids`].
    first_id: TransferId,
    amount: Amount,
    is_paid: bool,
    selector: Selector,
}

/// The fingerprint is absent if the record has none, or debits an account of another region.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Selector {
    Fingerprint(Option<[u8; 8]>),
    InstructionId(String),
    /// The content digest, which omits `InstrId`.
    Content([u8; 8]),
    Both(Option<[u8; 8]>, Option<String>),
}

/// The siblings that no payment of the message had claimed when they were collected.
#[derive(Default)]
pub(crate) struct Siblings<'a>(HashMap<SiblingKey, VecDeque<&'a TransferRecord>>);

impl<'a> Siblings<'a> {
    pub fn collect<'i>(
        instructions: impl Iterator<Item = &'i Instruction>,
        records: &'a PaymentRecords,
        region: RegionId,
        claimed_ids: &HashSet<TransferId>,
    ) -> Self {
        let (mut first_ids, mut keys) = (HashSet::new(), HashSet::new());
        let (mut siblings, mut positions) = (Self::default(), HashSet::new());
        for instruction in instructions {
            let Some(ids) = &instruction.sibling_ids else { continue };
            let mut found = Vec::new();
            if first_ids.insert(ids[0]) {
                found.extend(ids.iter().flat_map(|&id| records.get_by_id(id)));
            }
            let is_sibling = |record: &&TransferRecord| {
                record.transfer.get_payment().is_some_and(|it| {
                    !it.has_own_id() && it.end_to_end_id == instruction.end_to_end_id()
                })
            };
            for key in instruction.list_sibling_keys() {
                if keys.insert((ids[0], key)) {
                    found.extend(records.get_by_key(key).iter().filter(is_sibling));
                }
            }
            for record in found {
                let TransferRecord { transfer, position, .. } = record;
                let is_sent = transfer.debit_account.region() == region;
                if !claimed_ids.contains(&transfer.id)
                    && positions.insert((position.height, position.index))
                {
                    siblings.insert(ids[0], record, is_sent);
                }
            }
        }
        siblings
    }

    fn insert(&mut self, first_id: TransferId, record: &'a TransferRecord, is_sent: bool) {
        let Some(payment) = record.transfer.get_payment() else { return };
        let origin = payment.origin.filter(|_| is_sent);
        let fingerprint = origin.map(|origin| payment.compute_fingerprint(origin));
        let selectors = [
            Selector::Fingerprint(fingerprint),
            Selector::Both(fingerprint, payment.instruction_id.clone()),
        ];
        let by_id = payment.get_instruction_id().map(|id| Selector::InstructionId(id.to_owned()));
        let by_content = origin.map(|origin| Selector::Content(origin.content_digest));
        for selector in selectors.into_iter().chain(by_id).chain(by_content) {
            let (amount, is_paid) = (record.transfer.amount, is_paid(record));
            let key = SiblingKey { first_id, amount, is_paid, selector };
            self.0.entry(key).or_default().push_back(record);
        }
    }

    /// Returns a record of `region` with the `InstrId` and content of `instruction`, which no earlier
    /// call has returned.
    pub fn take_identical(
        &mut self,
        instruction: &Instruction,
        region: RegionId,
    ) -> Option<&'a TransferRecord> {
        list_keys(instruction, list_selectors(instruction, true), &[true, false]).find_map(|key| {
            let records = self.0.get_mut(&key)?;
            let index = records.iter().take(MAX_CANDIDATE_COUNT).position(|record| {
                record.transfer.debit_account.region() == region
                    && instruction.is_recorded_as(&record.transfer)
            })?;
            records.remove(index)
        })
    }

    /// Returns a record that may fit `instruction` as well as `record`, and has the opposite outcome.
    pub fn find_alternative(
        &self,
        instruction: &Instruction,
        record: &TransferRecord,
    ) -> Option<TransferId> {
        let selectors = list_selectors(instruction, instruction.has_instruction_id_of(record));
        list_keys(instruction, selectors, &[!is_paid(record)]).find_map(|key| {
            let records = self.0.get(&key)?;
            let mut compared = records.iter().take(MAX_CANDIDATE_COUNT);
            let equal = compared.find(|it| instruction.is_recorded_as(&it.transfer));
            equal.or(records.get(MAX_CANDIDATE_COUNT)).map(|it| it.transfer.id)
        })
    }

    /// Returns a record under another transfer id that may be `instruction` before an edit. Without
    /// a fingerprint, another date or debit account cannot be told from another payment.
    pub fn find_similar(&self, instruction: &Instruction) -> Option<TransferId> {
        let mut selectors = list_selectors(instruction, false);
        selectors.push(Selector::Content(instruction.origin.content_digest));
        let instruction_id = instruction.details.get_instruction_id();
        selectors.extend(instruction_id.map(|id| Selector::InstructionId(id.to_owned())));
        let lists =
            list_keys(instruction, selectors, &[true, false]).filter_map(|it| self.0.get(&it));
        lists.flatten().map(|record| record.transfer.id).find(|&id| id != instruction.id)
    }
}

fn list_selectors(instruction: &Instruction, has_instruction_id: bool) -> Vec<Selector> {
    let create_selector = |fingerprint| match has_instruction_id {
        true => Selector::Both(fingerprint, instruction.details.instruction_id.clone()),
        false => Selector::Fingerprint(fingerprint),
    };
    [Some(instruction.fingerprint), None].map(create_selector).into()
}

fn list_keys(
    instruction: &Instruction,
    selectors: Vec<Selector>,
    paid_states: &[bool],
) -> impl Iterator<Item = SiblingKey> {
    let (first_id, amount) =
        (instruction.sibling_ids.as_ref().map(|ids| ids[0]), instruction.amount);
    selectors.into_iter().flat_map(move |selector| {
        paid_states.iter().filter_map(move |&is_paid| {
            Some(SiblingKey { first_id: first_id?, amount, is_paid, selector: selector.clone() })
        })
    })
}
