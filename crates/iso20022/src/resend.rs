//! Decides, from one lookup, which payments of a message are new.
//!
//! Each payment first claims the record that it provably is. A payment without one is new only if
//! no unclaimed record can be the same payment. The caller submits the message on the condition
//! that the keys of the lookup have no newer record, so that concurrent messages see each other.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use uuid::Uuid;
use zledger_types::{
    Amount, PaymentAttribute, PaymentKey, PaymentLookup, PaymentRecords, PaymentType,
    ProtocolVersion, RegionId, Transfer, TransferId, TransferRecord,
};

use crate::resemblance::is_paid;
use crate::{Instruction, Payment, PaymentStatus, ReasonCode, StatusReason};

/// The largest number of records of one key with which a payment is compared. If there are more,
/// the payment is not known to be new.
const MAX_CANDIDATE_COUNT: usize = 8;

/// What becomes of a payment.
#[derive(Debug)]
pub(crate) enum Resolution {
    /// It is routed, and recorded under the transfer id.
    New(TransferId),
    /// It is recorded as rejected, whatever its route is.
    Rejected(StatusReason),
    /// It is recorded as the transfer.
    Resend(Box<Transfer>),
    /// Its transfer id is that of other content.
    Conflict,
    /// It gets the status, and its transfer id stays unused.
    Unrecorded(PaymentStatus),
}

/// Returns the lookup whose result [`resolve_payments`] needs.
pub fn create_lookup(payments: &[Payment]) -> PaymentLookup {
    let (mut lookup, mut ids) = (PaymentLookup::default(), BTreeSet::new());
    for instruction in payments.iter().flat_map(|payment| &payment.instruction) {
        if let Some(sibling_ids) = &instruction.sibling_ids
            && !ids.contains(&instruction.id)
        {
            ids.extend(sibling_ids.iter());
        }
        ids.extend([instruction.id].into_iter().chain(instruction.placeholder_id));
        lookup.needs_activation_time |= instruction.placeholder_id.is_some();
        let keys = instruction.list_candidate_keys().into_iter().map(|it| it.key);
        for key in keys.chain(instruction.get_fingerprint_key()) {
            // Each payment with the key can claim one of its records.
            *lookup.keys.entry(key).or_insert(MAX_CANDIDATE_COUNT) += 1;
        }
    }
    PaymentLookup { ids: Vec::from_iter(ids), ..lookup }
}

/// Returns the transfer ids under which another region may have the original of a flagged payment
/// that `records` lack.
pub fn list_unknown_flagged_ids(payments: &[Payment], records: &PaymentRecords) -> Vec<TransferId> {
    let instructions = payments.iter().flat_map(|payment| &payment.instruction);
    let flagged = instructions.filter(|it| it.origin.is_flagged && it.check_message().is_none());
    let unknown = flagged.filter(|instruction| records.get_by_id(instruction.id).is_empty());
    unknown.flat_map(Instruction::list_original_ids).collect()
}

/// Decides what becomes of each of `payments` in `region`, whose active protocol version is
/// `version`. It replaces the result of an earlier call.
pub fn resolve_payments(
    payments: &mut [Payment],
    records: &PaymentRecords,
    region: RegionId,
    version: ProtocolVersion,
) {
    let mut pending: Vec<_> = payments.iter_mut().flat_map(|it| &mut it.instruction).collect();
    let mut resolver = Resolver {
        records,
        region,
        version,
        claimed_ids: HashSet::new(),
        siblings: HashMap::new(),
        vacated_ids: HashMap::new(),
        candidates: HashMap::new(),
        resent_placeholder_ids: HashSet::new(),
    };
    resolver.run_pass(&mut pending, Resolver::find_paid_placeholder_record);
    resolver.run_pass(&mut pending, |resolver, it| resolver.claim_own_record(it, true));
    resolver.collect_siblings(&pending);
    resolver.run_pass(&mut pending, Resolver::claim_sibling_record);
    resolver.run_pass(&mut pending, |resolver, it| resolver.claim_own_record(it, false));
    resolver.collect_siblings(&pending);
    resolver.run_pass(&mut pending, |resolver, it| Some(resolver.resolve_unrecorded(it)));
}

/// The first of [`Instruction::sibling_ids`], an amount, and the fingerprint if one is recorded.
type SiblingKey = (TransferId, Amount, Option<[u8; 8]>);

struct Resolver<'a> {
    records: &'a PaymentRecords,
    region: RegionId,
    version: ProtocolVersion,
    /// The transfer ids that belong to a payment of the message.
    claimed_ids: HashSet<TransferId>,
    /// The unclaimed records that have the `MsgId` and `EndToEndId` of a payment without own ids.
    siblings: HashMap<SiblingKey, VecDeque<&'a TransferRecord>>,
    /// By the first sibling id: the unused ids of payments that have claimed a sibling's id.
    vacated_ids: HashMap<TransferId, VecDeque<TransferId>>,
    /// The unclaimed records of each candidate key, of which at most one exceeds the limit.
    candidates: HashMap<PaymentKey, Vec<&'a TransferRecord>>,
    /// The placeholders' ids whose paid records equal a payment of the message.
    resent_placeholder_ids: HashSet<TransferId>,
}

impl<'a> Resolver<'a> {
    /// Removes the instructions from `pending` for which `resolve` has a result.
    fn run_pass(
        &mut self,
        pending: &mut Vec<&mut Instruction>,
        resolve: impl Fn(&mut Self, &Instruction) -> Option<Resolution>,
    ) {
        pending.retain_mut(|instruction| {
            resolve(self, instruction).map(|it| instruction.resolution = it).is_none()
        });
    }

    fn get_sent_record(&self, id: TransferId) -> Option<&'a TransferRecord> {
        self.records.get_by_id(id).iter().find(|record| self.is_sent(record))
    }

    fn is_sent(&self, record: &TransferRecord) -> bool {
        record.transfer.debit_account.region() == self.region
    }

    fn claim_record(&mut self, record: &TransferRecord) -> Option<Resolution> {
        let is_unclaimed = self.claimed_ids.insert(record.transfer.id);
        is_unclaimed.then(|| Resolution::Resend(record.transfer.clone().into()))
    }

    /// Release 0.1 gave all payments with one placeholder in `TxId` one transfer id, and kept no
    /// `MsgId`. A payment that equals its record is therefore a resend or a new payment.
    fn find_paid_placeholder_record(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let find_paid_record = |id| {
            let record = self.get_sent_record(id);
            record.filter(|it| is_paid(it) && instruction.is_recorded_as(&it.transfer))
        };
        let id = find_paid_record(instruction.placeholder_id?)?.transfer.id;
        if find_paid_record(instruction.id).is_some() {
            return None;
        }
        self.resent_placeholder_ids.insert(id);
        Some(report_ambiguity(id))
    }

    /// With `needs_instruction_id`, a sibling whose `InstrId` is the record's has precedence.
    fn claim_own_record(
        &mut self,
        instruction: &Instruction,
        needs_instruction_id: bool,
    ) -> Option<Resolution> {
        let record = self.get_sent_record(instruction.id)?;
        let is_deferred = needs_instruction_id
            && instruction.sibling_ids.is_some()
            && !instruction.has_instruction_id_of(record);
        let is_own = !is_deferred && instruction.is_recorded_as(&record.transfer);
        is_own.then(|| self.claim_record(record))?
    }

    fn collect_siblings(&mut self, pending: &[&mut Instruction]) {
        let (mut first_ids, mut keys) = (HashSet::new(), HashSet::new());
        let mut visited_ids = self.claimed_ids.clone();
        self.siblings.clear();
        for instruction in pending {
            let Some(ids) = &instruction.sibling_ids else { continue };
            let mut records = Vec::new();
            if first_ids.insert(ids[0]) {
                records.extend(ids.iter().filter_map(|&id| self.get_sent_record(id)));
            }
            if let Some(key) = instruction.get_fingerprint_key().filter(|&key| keys.insert(key)) {
                records.extend(self.records.get_by_key(key).iter().filter(|it| self.is_sent(it)));
            }
            for record in records.into_iter().filter(|it| visited_ids.insert(it.transfer.id)) {
                let origin = record.transfer.get_payment().and_then(|payment| payment.origin);
                let key = (ids[0], record.transfer.amount, origin.map(|it| it.fingerprint));
                self.siblings.entry(key).or_default().push_back(record);
            }
        }
    }

    /// Finds a payment whose transfer id has changed, because its message was edited.
    fn claim_sibling_record(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let keys = instruction.list_sibling_keys()?;
        let record = keys.into_iter().find_map(|key| {
            let records = self.siblings.get_mut(&key)?;
            let index = records.iter().take(MAX_CANDIDATE_COUNT).position(|record| {
                instruction.has_instruction_id_of(record)
                    && instruction.is_recorded_as(&record.transfer)
            })?;
            records.remove(index)
        })?;
        if self.records.get_by_id(instruction.id).is_empty() {
            self.vacated_ids.entry(keys[0].0).or_default().push_back(instruction.id);
        }
        self.claim_record(record)
    }

    fn resolve_unrecorded(&mut self, instruction: &Instruction) -> Resolution {
        if let Some(id) = self.find_similar_sibling(instruction) {
            return report_ambiguity(id);
        }
        let Some(id) = self.find_unused_id(instruction) else { return Resolution::Conflict };
        let resolution = instruction.check_message().or_else(|| {
            self.check_placeholder(instruction).or_else(|| self.check_candidates(instruction))
        });
        match resolution {
            // A replica of release 0.1 would pay the same message unless its id is used.
            Some(Resolution::Unrecorded(PaymentStatus::Rejected(reason)))
                if self.version < ProtocolVersion::V2 =>
            {
                Resolution::Rejected(reason)
            }
            resolution => resolution.unwrap_or(Resolution::New(id)),
        }
    }

    /// Returns a sibling's record that may be `instruction` with another `InstrId` or content.
    fn find_similar_sibling(&self, instruction: &Instruction) -> Option<TransferId> {
        let keys = instruction.list_sibling_keys()?;
        keys.iter().filter_map(|key| self.siblings.get(key)).find_map(|records| {
            let mut others = records.iter().filter(|it| it.transfer.id != instruction.id);
            let mut compared = others.by_ref().take(MAX_CANDIDATE_COUNT);
            let similar = compared.find(|record| instruction.has_content_of(&record.transfer));
            similar.or_else(|| others.next()).map(|record| record.transfer.id)
        })
    }

    /// A record from another region uses up its id too.
    fn find_unused_id(&mut self, instruction: &Instruction) -> Option<TransferId> {
        if self.records.get_by_id(instruction.id).is_empty() {
            return Some(instruction.id);
        }
        let first_id = instruction.sibling_ids.as_ref()?[0];
        let is_displaced = self.claimed_ids.contains(&instruction.id);
        self.vacated_ids.get_mut(&first_id).filter(|_| is_displaced)?.pop_front()
    }

    /// Release 0.1 records the first payment with a placeholder in `TxId`, and rejects all later
    /// ones without a record. Both releases must give a message the same outcome.
    fn check_placeholder(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let (id, is_version_1) = (instruction.placeholder_id?, self.version < ProtocolVersion::V2);
        let Some(record) = self.get_sent_record(id) else {
            return (is_version_1 && self.claimed_ids.insert(id)).then_some(Resolution::New(id));
        };
        // `CreDtTm` can omit the fraction of a second.
        let times_ms = instruction.message.creation_time_ms.zip(self.records.activation_time_ms);
        let is_new_message = !self.resent_placeholder_ids.contains(&id)
            && times_ms
                .is_some_and(|(created, activated)| created / 1000 >= activated as i64 / 1000);
        if is_new_message {
            return None;
        }
        let is_own = instruction.is_recorded_as(&record.transfer);
        is_own.then(|| self.claim_record(record)).flatten().or_else(|| {
            (!is_version_1).then(|| {
                Resolution::Rejected(ReasonCode::Duplication.with_detail(
                    "TxId is a placeholder, and CreDtTm may precede the end of protocol version 1, \
                     which rejected such a payment; give it a UETR or a TxId",
                ))
            })
        })
    }

    fn check_candidates(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let mut ids = instruction.list_original_ids();
        let remote_id = ids.find(|id| self.records.remotely_used_ids.contains(id));
        let record = instruction.list_candidate_keys().into_iter().find_map(|candidate| {
            let records = self.candidates.entry(candidate.key).or_insert_with(|| {
                let records = self.records.get_by_key(candidate.key).iter();
                let unclaimed = records.filter(|it| !self.claimed_ids.contains(&it.transfer.id));
                unclaimed.take(MAX_CANDIDATE_COUNT + 1).collect()
            });
            let excess = records.get(MAX_CANDIDATE_COUNT).filter(|_| candidate.needs_all_records);
            records.iter().find(|record| instruction.may_duplicate(record)).or(excess).copied()
        });
        let id = record.map(|record| record.transfer.id).or(remote_id)?;
        Some(Resolution::Rejected(ReasonCode::Duplication.with_detail(format!(
            "this copy is not paid: it may be the payment with ClrSysRef {}, which has other ids or \
             is in another region. A distinct payment needs ids that no other has",
            Uuid::from(id).simple()
        ))))
    }
}

/// Neither `ACSC` nor `RJCT` is known to be true of a payment that may be the transfer `id`.
fn report_ambiguity(id: TransferId) -> Resolution {
    Resolution::Unrecorded(PaymentStatus::Unknown(ReasonCode::Narrative.with_detail(format!(
        "nothing was paid now, because this may be a resend of the payment with ClrSysRef {}. If \
         it is a new payment, give it a UETR or a TxId",
        Uuid::from(id).simple()
    ))))
}

impl Instruction {
    /// Returns what the message alone determines for a payment that has no record.
    pub(crate) fn check_message(&self) -> Option<Resolution> {
        let reject = |reason| Some(Resolution::Unrecorded(PaymentStatus::Rejected(reason)));
        // Without its own id, a payment's original may be recorded under any other `MsgId`.
        let flag = self.message.duplicate_flag.filter(|_| !self.details.has_own_id());
        let duplication = flag.map(|flag| {
            ReasonCode::Duplication.with_detail(format!(
                "{flag} is set, and without a UETR or TxId only MsgId identifies the original, which \
                 may have settled; this copy is not paid. Query the original with its MsgId"
            ))
        });
        // Each of these shares its id with a message that is still to come.
        match &self.terms {
            _ if self.message.is_copy => reject(duplication.unwrap_or_else(|| {
                ReasonCode::TransactionNotSupported.with_detail(
                    "CpyDplct marks the message as a copy for information; its original is not \
                     recorded, and may still settle",
                )
            })),
            Err(reason) if reason.code == ReasonCode::InvalidFileFormat => reject(reason.clone()),
            Ok(terms)
                if terms.has_cover && self.details.payment_type == PaymentType::Institution =>
            {
                reject(terms.method_rejection.clone()?)
            }
            _ => duplication.map(Resolution::Rejected),
        }
    }

    fn list_original_ids(&self) -> impl Iterator<Item = TransferId> {
        [self.id].into_iter().chain(self.id_without_uetr)
    }

    fn get_fingerprint_key(&self) -> Option<PaymentKey> {
        let attribute = PaymentAttribute::Fingerprint(self.origin.fingerprint);
        self.sibling_ids.is_some().then(|| attribute.compute_key())
    }

    fn list_sibling_keys(&self) -> Option<[SiblingKey; 2]> {
        let first_id = self.sibling_ids.as_ref()?[0];
        Some([Some(self.origin.fingerprint), None].map(|it| (first_id, self.amount, it)))
    }

    fn has_instruction_id_of(&self, record: &TransferRecord) -> bool {
        record.transfer.get_payment().is_some_and(|recorded| {
            // `is_recorded_as` compares the digest of a summary's id.
            recorded.instruction_id == self.details.instruction_id
                || recorded.summary.as_ref().is_some_and(|summary| summary.id_digest.is_some())
        })
    }
}
