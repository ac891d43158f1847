//! Decides, from one lookup, which payments of a message are new.
//!
//! Each payment first claims the record that it provably is. A payment without one is new only if
//! no unclaimed record can be the same payment. The caller submits the message on the condition
//! that the keys of the lookup have no newer record, so that concurrent messages see each other.
//!
//! Wherever a search is incomplete, ambiguous or unordered, nothing is paid or recorded, and the
//! status says so.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use uuid::Uuid;
use zledger_types::{
    Amount, Currency, MAX_BATCH_SIZE, PaymentAttribute, PaymentKey, PaymentLookup, PaymentOrigin,
    PaymentRecords, PaymentType, ProtocolVersion, RegionId, Transfer, TransferId, TransferRecord,
};

use crate::resemblance::{MAX_CANDIDATE_COUNT, Resemblance, are_different, is_paid};
use crate::search::{Search, SearchResults, SearchTarget};
use crate::siblings::Siblings;
use crate::summary_budget::UNBUDGETED_COUNT;
use crate::{Instruction, Payment, PaymentStatus, ReasonCode, StatusReason};

/// With at most this many scanned sequences, a message's precondition has all their ids.
const MAX_GUARDED_SCAN_COUNT: usize = 4;

/// What becomes of a payment.
#[derive(Debug)]
pub(crate) enum Resolution {
    /// It is routed, and recorded under the transfer id.
    New(TransferId),
    /// It is recorded as rejected under the transfer id, whatever its route is.
    Rejected(TransferId, StatusReason),
    /// It is recorded as the transfer.
    Resend(Box<Transfer>),
    /// Its transfer id is that of other content.
    Conflict,
    /// It gets the status, and its transfer id stays unused.
    Unrecorded(PaymentStatus),
}

/// Returns the lookup whose result [`resolve_payments`] needs.
pub fn create_lookup(payments: &[Payment]) -> PaymentLookup {
    let mut lookup =
        PaymentLookup { keys: compute_key_limits(payments), ..PaymentLookup::default() };
    let (mut ids, mut guarded_ids) = (BTreeSet::new(), BTreeSet::new());
    for instruction in payments.iter().flat_map(|payment| &payment.instruction) {
        if let Some(sibling_ids) = &instruction.sibling_ids
            && !guarded_ids.contains(&instruction.id)
        {
            guarded_ids.extend(sibling_ids.iter());
        }
        if instruction.max_summary_count > MAX_CANDIDATE_COUNT {
            lookup.budgeted_keys.insert(instruction.compute_summary_key(), UNBUDGETED_COUNT);
        }
        guarded_ids.extend(instruction.derive_rejection_id());
        ids.extend([instruction.id].into_iter().chain(instruction.placeholder_id));
        lookup.needs_activation_time |= instruction.placeholder_id.is_some();
    }
    // A concurrent message can record a payment under any of these ids.
    let keys = guarded_ids.iter().map(|&id| PaymentAttribute::TransferId(id).compute_key());
    lookup.keys.extend(keys.map(|key| (key, 0)));
    let sequences = list_searched_instructions(payments).filter_map(Instruction::get_id_sequence);
    lookup.keys.extend(sequences.map(|sequence| (sequence.compute_key(false), 0)));
    PaymentLookup { ids: ids.union(&guarded_ids).copied().collect(), ..lookup }
}

/// Returns the search for the payments' records from before protocol version 3.
pub fn create_search(payments: &[Payment]) -> Search {
    let mut targets = HashMap::new();
    for instruction in list_searched_instructions(payments) {
        let Some((ids, sequence)) =
            instruction.sibling_ids.as_ref().zip(instruction.get_id_sequence())
        else {
            continue;
        };
        let create_target = || SearchTarget { sequence, known_ids: ids.clone(), amounts: None };
        let target = targets.entry(ids[0]).or_insert_with(create_target);
        target.amounts.get_or_insert_default().insert(instruction.amount);
    }
    Search { targets: targets.into_values().collect(), is_received: false }
}

/// Adds the `results` of [`create_search`] to what [`create_lookup`] returns. Returns whether that
/// has changed.
pub fn extend_lookup(payments: &mut [Payment], results: &SearchResults) -> bool {
    let (mut groups, mut indexes) = (Vec::<Vec<&mut Instruction>>::new(), HashMap::new());
    for instruction in payments.iter_mut().flat_map(|payment| &mut payment.instruction) {
        let Some(ids) = &instruction.sibling_ids else { continue };
        let index = *indexes.entry(ids[0]).or_insert(groups.len());
        groups.resize_with(indexes.len(), Vec::new);
        groups[index].push(instruction);
    }
    let scan_count = results.0.values().filter(|it| it.scan_depth.is_some()).count()
        + groups.iter().filter(|group| group[0].has_all_sibling_ids()).count();
    let guards_ids = scan_count <= MAX_GUARDED_SCAN_COUNT;
    let mut has_changed = false;
    for group in groups {
        let sequence = group[0].get_id_sequence().expect("each group has sibling ids");
        let Some(result) = results.0.get(&sequence) else { continue };
        let known_ids = group[0].sibling_ids.as_deref().unwrap_or_default();
        let ids: Arc<[_]> = if guards_ids && result.scan_depth.is_some() {
            sequence.list_ids().collect()
        } else {
            let known_set = HashSet::<_>::from_iter(known_ids);
            let new_ids = result.ids.iter().filter(|id| !known_set.contains(id));
            known_ids.iter().chain(new_ids).copied().collect()
        };
        has_changed |= ids.len() > known_ids.len();
        group.into_iter().for_each(|it| it.sibling_ids = Some(ids.clone()));
    }
    has_changed
}

/// Omits the payments whose lookup has every id that they can have. Those ids are then guarded
/// instead of the key of a common `EndToEndId`, for which messages would contend, and all of whose
/// index entries a precondition would read.
fn list_searched_instructions(payments: &[Payment]) -> impl Iterator<Item = &Instruction> {
    payments.iter().flat_map(|payment| &payment.instruction).filter(|it| !it.has_all_sibling_ids())
}

/// Returns the number of records to read for each key.
fn compute_key_limits(payments: &[Payment]) -> BTreeMap<PaymentKey, usize> {
    let mut limits = BTreeMap::new();
    for instruction in payments.iter().flat_map(|payment| &payment.instruction) {
        let keys =
            instruction.list_candidate_keys().into_iter().map(|it| (it.key, it.max_record_count));
        let sibling_keys = instruction.list_sibling_keys().into_iter();
        for (key, count) in keys.chain(sibling_keys.map(|key| (key, MAX_CANDIDATE_COUNT))) {
            // Each payment with the key can claim one of its records.
            *limits.entry(key).or_insert(count) += 1;
        }
    }
    limits
}

/// Returns the transfer ids under which another region may have the original of a flagged payment
/// that `records` lack.
pub fn list_unknown_flagged_ids(payments: &[Payment], records: &PaymentRecords) -> Vec<TransferId> {
    let instructions = payments.iter().flat_map(|payment| &payment.instruction);
    let flagged =
        instructions.filter(|it| it.origin.is_flagged && it.check_message(it.id).is_none());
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
    let mut resolver = Resolver {
        records,
        region,
        version,
        key_limits: compute_key_limits(payments),
        claimed_ids: HashSet::new(),
        siblings: Siblings::default(),
        vacated_ids: HashMap::new(),
        first_unpaid_indexes: HashMap::new(),
        candidates: HashMap::new(),
        transactions: HashMap::new(),
        resent_placeholder_ids: HashSet::new(),
    };
    let mut pending: Vec<_> = payments.iter_mut().flat_map(|it| &mut it.instruction).collect();
    resolver.run_pass(&mut pending, Resolver::find_paid_placeholder_record);
    let mut resends = resolver.run_pass(&mut pending, Resolver::claim_own_record);
    resolver.collect_siblings(&pending);
    resends.extend(resolver.run_pass(&mut pending, Resolver::claim_sibling_record));
    resolver.collect_siblings(&pending);
    resends.extend(resolver.run_pass(&mut pending, Resolver::claim_record_by_index));
    resolver.collect_siblings(&resends);
    resolver.run_pass(&mut resends, Resolver::check_resend);
    resolver.collect_siblings(&pending);
    for instruction in pending {
        instruction.resolution = resolver.resolve_unrecorded(instruction);
        if matches!(instruction.resolution, Resolution::New(_)) {
            instruction.compared_height = records.height;
        }
    }
}

/// A `TxId`, an amount, and whether the payment has a UETR.
type TransactionKey = (String, Amount, Currency, bool);

struct Resolver<'a> {
    records: &'a PaymentRecords,
    region: RegionId,
    version: ProtocolVersion,
    key_limits: BTreeMap<PaymentKey, usize>,
    /// The transfer ids that belong to a payment of the message.
    claimed_ids: HashSet<TransferId>,
    siblings: Siblings<'a>,
    /// By the first sibling id: the unused ids of payments that have claimed a sibling's id.
    vacated_ids: HashMap<TransferId, VecDeque<TransferId>>,
    /// By the first sibling id: the lowest index whose id is not known to have a paid record.
    first_unpaid_indexes: HashMap<TransferId, usize>,
    /// The unclaimed records of each candidate key, of which at most one exceeds the limit.
    candidates: HashMap<PaymentKey, Vec<&'a TransferRecord>>,
    /// The transfer id and `EndToEndId` of the message's payments that are or may be paid.
    transactions: HashMap<TransactionKey, Vec<(TransferId, Option<String>)>>,
    /// The placeholders' ids whose paid records equal a payment of the message.
    resent_placeholder_ids: HashSet<TransferId>,
}

impl<'a> Resolver<'a> {
    /// Removes and returns the instructions of `pending` for which `resolve` has a result.
    fn run_pass<'i>(
        &mut self,
        pending: &mut Vec<&'i mut Instruction>,
        resolve: impl Fn(&mut Self, &Instruction) -> Option<Resolution>,
    ) -> Vec<&'i mut Instruction> {
        let resolved = pending.extract_if(.., |instruction| {
            resolve(self, instruction).map(|it| instruction.resolution = it).is_some()
        });
        resolved.collect()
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

    /// Leaves a record with another `InstrId` to a sibling that may have that one.
    fn claim_own_record(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let record = self.get_sent_record(instruction.id)?;
        let is_deferred =
            instruction.sibling_ids.is_some() && !instruction.has_instruction_id_of(record);
        let is_own = !is_deferred && instruction.is_recorded_as(&record.transfer);
        is_own.then(|| self.claim_record(record))?
    }

    fn collect_siblings(&mut self, instructions: &[&mut Instruction]) {
        let instructions = instructions.iter().map(|it| &**it);
        self.siblings =
            Siblings::collect(instructions, self.records, self.region, &self.claimed_ids);
    }

    /// Finds a payment whose transfer id has changed, because its message was edited.
    fn claim_sibling_record(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let first_id = instruction.sibling_ids.as_ref()?[0];
        let record = self.siblings.take_identical(instruction, self.region)?;
        if self.records.get_by_id(instruction.id).is_empty() {
            self.vacated_ids.entry(first_id).or_default().push_back(instruction.id);
        }
        self.claim_record(record)
    }

    /// Claims a record whose `InstrId` the resend has renewed, or that has none as a summary.
    fn claim_record_by_index(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let record = self.get_sent_record(instruction.id);
        let record = record.filter(|it| instruction.is_recorded_as(&it.transfer))?;
        let resolution = self.claim_record(record)?;
        let is_unverified = instruction.has_only_instruction_id(&instruction.details)
            && instruction.details.get_instruction_id().is_some();
        let is_ambiguous = is_unverified || self.may_be_unpaid_sibling(instruction, record);
        let ambiguous_id = (is_ambiguous.then_some(record.transfer.id))
            .or_else(|| self.siblings.find_alternative(instruction, record));
        Some(ambiguous_id.map_or(resolution, report_ambiguity))
    }

    /// Returns whether `instruction` can be another payment of the message of `record`, which is
    /// unpaid and has moved to that index.
    fn may_be_unpaid_sibling(
        &mut self,
        instruction: &Instruction,
        record: &TransferRecord,
    ) -> bool {
        let origin = record.transfer.get_payment().and_then(|payment| payment.origin);
        let (Some(origin), Some(ids)) = (origin, &instruction.sibling_ids) else { return false };
        let first_unpaid_index = self.first_unpaid_indexes.entry(ids[0]).or_insert_with(|| {
            ids.iter().take_while(|&&id| self.records.get_by_id(id).iter().any(is_paid)).count()
        });
        origin.sibling_count != instruction.origin.sibling_count
            && *first_unpaid_index < usize::from(origin.sibling_count)
    }

    /// Withdraws the status of a resend that can also be an omitted payment with another outcome.
    fn check_resend(&mut self, instruction: &Instruction) -> Option<Resolution> {
        let Resolution::Resend(transfer) = &instruction.resolution else { return None };
        let (record, recorded) = (self.get_sent_record(transfer.id)?, transfer.get_payment()?);
        if is_paid(record) || instruction.origin.is_flagged {
            let id = recorded.get_transaction_id().or(instruction.details.get_transaction_id());
            self.add_transaction(instruction, id, transfer.id);
        }
        self.siblings.find_alternative(instruction, record).map(report_ambiguity)
    }

    fn add_transaction(
        &mut self,
        instruction: &Instruction,
        transaction_id: Option<&str>,
        id: TransferId,
    ) {
        let (Instruction { details, amount, currency, .. }, Some(text)) =
            (instruction, transaction_id)
        else {
            return;
        };
        let key = (text.to_owned(), *amount, *currency, details.uetr.is_some());
        let end_to_end_id = details.get_end_to_end_id().map(str::to_owned);
        self.transactions.entry(key).or_default().push((id, end_to_end_id));
    }

    /// Returns a payment of the message whose ids are those of `instruction` with or without a UETR.
    fn find_copy_in_message(&self, instruction: &Instruction) -> Option<TransferId> {
        let Instruction { details, amount, currency, .. } = instruction;
        let key =
            (details.get_transaction_id()?.to_owned(), *amount, *currency, details.uetr.is_none());
        let (mut copies, own_id) =
            (self.transactions.get(&key)?.iter(), details.get_end_to_end_id());
        copies.find(|(_, other_id)| !are_different(own_id.zip(other_id.as_deref()))).map(|it| it.0)
    }

    fn resolve_unrecorded(&mut self, instruction: &Instruction) -> Resolution {
        let rejection_id = instruction.derive_rejection_id();
        if let Some(record) = rejection_id.and_then(|id| self.get_sent_record(id)) {
            return self.claim_record(record).unwrap_or(Resolution::Conflict);
        }
        if let Some(id) = self.siblings.find_similar(instruction) {
            return report_ambiguity(id);
        }
        let Some(id) = self.find_unused_id(instruction) else {
            // At another index the payment would be paid, unless this rejection has a record.
            let is_recorded = |&id: &TransferId| {
                !matches!(instruction.check_message(id), Some(Resolution::Unrecorded(_)))
                    && self.claimed_ids.insert(id)
            };
            let reject = |id| Resolution::Rejected(id, describe_conflict());
            return rejection_id.filter(is_recorded).map_or(Resolution::Conflict, reject);
        };
        let resolution = (instruction.check_message(id))
            .or_else(|| self.check_placeholder(instruction, id))
            .or_else(|| self.check_candidates(instruction, id));
        match resolution {
            // A replica of release 0.1 would pay the same message unless its id is used.
            Some(Resolution::Unrecorded(PaymentStatus::Rejected(reason)))
                if self.version < ProtocolVersion::V2 =>
            {
                Resolution::Rejected(id, reason)
            }
            Some(resolution) => resolution,
            None => {
                self.add_transaction(instruction, instruction.details.get_transaction_id(), id);
                Resolution::New(id)
            }
        }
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
    fn check_placeholder(
        &mut self,
        instruction: &Instruction,
        unused_id: TransferId,
    ) -> Option<Resolution> {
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
                Resolution::Rejected(unused_id, ReasonCode::Duplication.with_detail(
                    "TxId is a placeholder, and CreDtTm may precede the end of protocol version 1, \
                     which rejected such a payment; give it a UETR or a TxId",
                ))
            })
        })
    }

    fn check_candidates(
        &mut self,
        instruction: &Instruction,
        unused_id: TransferId,
    ) -> Option<Resolution> {
        let reject = |id: TransferId| {
            Resolution::Rejected(unused_id, ReasonCode::Duplication.with_detail(format!(
                "this copy is not paid: it may be the payment with ClrSysRef {}, which has other ids \
                 or is in another region. A distinct payment needs ids that no other has",
                Uuid::from(id).simple()
            )))
        };
        let mut ambiguous_id = None;
        for candidate in instruction.list_candidate_keys() {
            let found = self.records.get_by_key(candidate.key);
            let records = self.candidates.entry(candidate.key).or_insert_with(|| {
                let unclaimed =
                    found.iter().filter(|it| !self.claimed_ids.contains(&it.transfer.id));
                unclaimed.take(candidate.max_record_count + 1).collect()
            });
            let skipped_height =
                if candidate.is_summary_key { instruction.compared_height } else { 0 };
            for record in records.iter().filter(|it| it.position.height > skipped_height) {
                match instruction.compare_record(record) {
                    Resemblance::Duplicate => return Some(reject(record.transfer.id)),
                    Resemblance::Ambiguous => ambiguous_id = Some(record.transfer.id),
                    Resemblance::Distinct => {}
                }
            }
            let is_incomplete = records.len() > candidate.max_record_count
                || found.len() >= self.key_limits[&candidate.key]
                || (candidate.is_summary_key
                    && self.records.unread_positions.contains_key(&candidate.key));
            if is_incomplete && candidate.needs_all_records {
                ambiguous_id = ambiguous_id.or(found.last().map(|it| it.transfer.id));
            }
        }
        let mut ids = instruction.list_original_ids();
        let remote_id = ids.find(|id| self.records.remotely_used_ids.contains(id));
        let duplicate_id = remote_id.or_else(|| self.find_copy_in_message(instruction));
        duplicate_id.map(reject).or_else(|| ambiguous_id.map(report_ambiguity))
    }
}

fn report_ambiguity(id: TransferId) -> Resolution {
    Resolution::Unrecorded(describe_ambiguity(id))
}

/// Neither `ACSC` nor `RJCT` is known to be true of a payment that may be the transfer `id`.
pub(crate) fn describe_ambiguity(id: TransferId) -> PaymentStatus {
    PaymentStatus::Unknown(ReasonCode::DuplicatePayment.with_detail(format!(
        "nothing was paid now, because this may be a recorded payment, such as the one with ClrSysRef \
         {}. If it is a new payment, give it a UETR, and only ids that no other has",
        Uuid::from(id).simple()
    )))
}

pub(crate) fn describe_conflict() -> StatusReason {
    ReasonCode::Duplication.with_detail(
        "the id was already used with other content; that payment's status is unchanged",
    )
}

impl Instruction {
    /// Returns what the message alone determines for a payment whose record would have `id`.
    pub(crate) fn check_message(&self, id: TransferId) -> Option<Resolution> {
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
            _ => duplication.map(|reason| Resolution::Rejected(id, reason)),
        }
    }

    fn list_original_ids(&self) -> impl Iterator<Item = TransferId> {
        [self.id].into_iter().chain(self.id_without_uetr)
    }

    fn has_all_sibling_ids(&self) -> bool {
        self.sibling_ids.as_ref().is_some_and(|ids| ids.len() == MAX_BATCH_SIZE)
    }

    /// Without UETR and `TxId`: returns the keys of the records with this `MsgId` and content.
    pub(crate) fn list_sibling_keys(&self) -> Vec<PaymentKey> {
        let mut attributes = vec![PaymentAttribute::Fingerprint(self.fingerprint)];
        // The fingerprint then covers `InstrId`, which a resend may have renumbered.
        if self.details.get_end_to_end_id().is_none() {
            let origin = PaymentOrigin { is_flagged: false, ..self.origin };
            attributes.push(PaymentAttribute::from_origin(origin, false));
        }
        attributes.retain(|_| self.sibling_ids.is_some());
        attributes.into_iter().map(PaymentAttribute::compute_key).collect()
    }

    pub(crate) fn has_instruction_id_of(&self, record: &TransferRecord) -> bool {
        let recorded = record.transfer.get_payment();
        recorded.is_some_and(|recorded| recorded.instruction_id == self.details.instruction_id)
    }
}
