//! Decides which payments of a message are new. The first row that applies wins.
//!
//! | The payment | Result |
//! |---|---|
//! | Has neither UETR nor `TxId` | `RJCT FF01`, or `PDNG NARR` if an earlier release may have paid it |
//! | Has a transfer id that this region has sent | That transfer's status; `RJCT AM05` for other content |
//! | Has a transfer id that another region has sent | `PDNG DUPL` |
//! | Is a copy or an advice, or has malformed terms | `RJCT` |
//! | Arrives below protocol version 3 | `PDNG NARR` |
//! | Shares its `TxId` with another, and either lacks a UETR | `RJCT AM05`, recorded; `PDNG DUPL` in a region that its bank may not debit |
//! | Has the `TxId` that a statement substitutes for another's, and is flagged or lacks a UETR | `PDNG DUPL` |
//! | Shares a key with another, and either is flagged | `PDNG DUPL` |
//! | Can be an old record that lacks its UETR or `TxId` | `PDNG DUPL` |
//! | Arrives in a region that its bank may not debit, or is flagged and outside the home region | `PDNG NARR` |
//! | Any other | It is routed and recorded |
//!
//! If the bank can have debited another region, the table is applied again with the other regions'
//! records before a payment is recorded or rejected. If a required region does not answer, it is `PDNG DUPL`.
//!
//! The caller submits the message on the condition that the keys of the lookup have no newer record,
//! so that concurrent messages see each other.
//!
//! The keys of a flagged payment are `TxId`; `MsgId` with `EndToEndId`; `EndToEndId` with the amount;
//! and `InstrId` with the amount, if no UETR or `TxId` tells the two apart. With a placeholder in
//! `EndToEndId`, they must share all other content, and `MsgId` too if only one has the placeholder. A
//! record from before release 0.4 may lack `MsgId` and its content digest. It then counts as having any
//! `MsgId`, and its own digest decides the content, or the amount alone if both have a placeholder. An unflagged resend of a whole message
//! of such records without ids is recognized by `MsgId`, `EndToEndId` and the amount. The rejection of a
//! pacs.009 with `COVE` or a reimbursement agent leaves its id unused, because its cover shares the UETR.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use uuid::Uuid;
use zledger_types::PaymentAttribute::{
    Content, InstructionId, MessageContent, MessageWithoutOwnId, SummaryWithUetr, TransactionId,
    UnknownContent, UnknownMessage, UnknownMessageContent,
};
use zledger_types::service::ServiceError;
use zledger_types::{
    Amount, DebitScope, PaymentKey, PaymentLookup, PaymentRecords, PaymentType, ProtocolVersion,
    RegionId, Transfer, TransferId,
};

use crate::identification::is_substitute_id;
use crate::known_transfers::KnownTransfers;
use crate::{Instruction, Payment, PaymentStatus, ReasonCode, StatusReason};

/// The number of records of a key that are read beyond one for each payment that has the key. If the
/// key has that many, it conflicts whatever they are.
const EXTRA_RECORD_COUNT: usize = 8;

/// The number of old records of one amount that are read to compare their content. If that amount has
/// as many, it conflicts whatever they are.
const MAX_COMPARED_RECORD_COUNT: usize = 256;

/// The state of the region that receives a message.
#[derive(Clone, Copy)]
pub struct IdentityContext {
    /// The region.
    pub region: RegionId,
    /// Whether it is the sender's home region.
    pub is_home_region: bool,
    /// The sender's scope.
    pub debit_scope: DebitScope,
    /// Whether a command has set that scope, which may then have been `any`.
    pub has_recorded_scope: bool,
    /// The active protocol version.
    pub version: ProtocolVersion,
    /// The protocol version with which the ledger was created.
    pub initial_version: ProtocolVersion,
}

/// What becomes of a payment.
#[derive(Debug)]
pub(crate) enum Resolution {
    /// It is routed and recorded.
    New,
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
    let (mut ids, mut keys) = (BTreeSet::new(), BTreeMap::new());
    for instruction in payments.iter().flat_map(|payment| &payment.instruction) {
        ids.extend([instruction.id, instruction.fallback_id]);
        ids.extend(instruction.id_without_uetr.into_iter().chain(instruction.placeholder_id));
        ids.extend(instruction.substitute_id);
        let shared_keys = instruction.list_shared_keys().into_iter().map(|(key, _)| key);
        for key in instruction.list_transaction_keys().into_iter().chain(shared_keys) {
            *keys.entry(key).or_insert(EXTRA_RECORD_COUNT) += 1;
        }
    }
    let instructions = payments.iter().flat_map(|payment| &payment.instruction);
    for key in instructions.flat_map(Instruction::list_amount_keys) {
        let limit = keys.entry(key).or_default();
        *limit = MAX_COMPARED_RECORD_COUNT.max(*limit);
    }
    PaymentLookup { ids: Vec::from_iter(ids), keys }
}

/// Decides what becomes of each of `payments`, as far as this region's `records` show. It replaces the
/// result of an earlier call.
pub fn resolve_payments(
    payments: &mut [Payment],
    records: &PaymentRecords,
    context: IdentityContext,
) {
    resolve_with_transfers(payments, &KnownTransfers::new(records, &[]), context);
}

/// Returns whether the result of [`resolve_payments`] needs [`apply_remote_lookup`].
pub fn needs_remote_lookup(payments: &[Payment], context: IdentityContext) -> bool {
    payments.iter().flat_map(|it| &it.instruction).any(|it| it.needs_remote_lookup(context))
}

/// Resolves `payments` again with `remote_transfers`, the other regions' result for the lookup of
/// `records`. If that is an error, it withholds each payment that depends on it.
pub fn apply_remote_lookup(
    payments: &mut [Payment],
    records: &PaymentRecords,
    context: IdentityContext,
    remote_transfers: Result<Vec<Transfer>, ServiceError>,
) {
    match remote_transfers {
        Ok(transfers) if transfers.is_empty() => {}
        Ok(transfers) => {
            resolve_with_transfers(payments, &KnownTransfers::new(records, &transfers), context);
        }
        Err(error) => {
            let detail = format!("another region may have this payment, so resend it: {error}");
            let instructions = payments.iter_mut().flat_map(|payment| &mut payment.instruction);
            for instruction in instructions.filter(|it| it.needs_remote_lookup(context)) {
                instruction.resolution = withhold_payment(ReasonCode::DuplicatePayment, &detail);
            }
        }
    }
}

fn resolve_with_transfers(
    payments: &mut [Payment],
    transfers: &KnownTransfers<'_>,
    context: IdentityContext,
) {
    let mut resolver = Resolver {
        transfers,
        context,
        resent_ids: HashSet::new(),
        message_keys: HashMap::new(),
        fallback_records: HashMap::new(),
        key_counts: HashMap::new(),
        latest_records: HashMap::new(),
    };
    let mut pending = Vec::new();
    for instruction in payments.iter_mut().flat_map(|payment| &mut payment.instruction) {
        let shared_keys = instruction.list_shared_keys();
        shared_keys.iter().for_each(|it| *resolver.key_counts.entry(it.0).or_default() += 1);
        for transfer in transfers.get_by_id(instruction.fallback_id) {
            let key = (instruction.end_to_end_id().to_owned(), transfer.amount);
            resolver.fallback_records.insert(key, transfer.id);
        }
        match resolver.resolve_by_id(instruction) {
            Some(resolution) => resolver.set_resolution(instruction, resolution),
            None => pending.push((instruction, shared_keys)),
        }
    }
    for (instruction, shared_keys) in pending {
        let resolution = resolver.resolve_by_keys(instruction, &shared_keys);
        resolver.set_resolution(instruction, resolution);
    }
}

/// A key, and the earliest settlement day of a record with it that can be the same payment.
type SharedKey = (PaymentKey, u32);

struct Resolver<'a> {
    transfers: &'a KnownTransfers<'a>,
    context: IdentityContext,
    /// The records of the message's other payments, which are distinct from a new one.
    resent_ids: HashSet<TransferId>,
    /// The `TxId` keys of the message's payments that are or will be recorded.
    message_keys: HashMap<PaymentKey, TransferId>,
    /// By `EndToEndId` and amount: the records of this `MsgId` that lack UETR and `TxId`.
    fallback_records: HashMap<(String, Amount), TransferId>,
    /// The number of the message's payments that have each shared key.
    key_counts: HashMap<PaymentKey, usize>,
    /// For each shared key: the latest settlement day of a record outside `resent_ids`, and its id.
    latest_records: HashMap<PaymentKey, Option<(u32, TransferId)>>,
}

impl Resolver<'_> {
    fn set_resolution(&mut self, instruction: &mut Instruction, resolution: Resolution) {
        let is_original = match &resolution {
            Resolution::Resend(transfer) => {
                self.resent_ids.insert(transfer.id);
                transfer.get_payment().is_some_and(|payment| !payment.is_duplicate())
            }
            resolution => matches!(resolution, Resolution::New),
        };
        let details = &instruction.details;
        if let (true, Some(id)) = (is_original, details.get_transaction_id()) {
            let attribute = TransactionId(id, details.uetr.is_some());
            let key = attribute.compute_key(details.payment_type, false);
            self.message_keys.insert(key, instruction.id);
        }
        instruction.resolution = resolution;
    }

    fn resolve_by_id(&self, instruction: &Instruction) -> Option<Resolution> {
        let IdentityContext { region, version, initial_version, .. } = self.context;
        if !instruction.details.has_own_id() {
            return Some(match initial_version < ProtocolVersion::V4 {
                true => withhold_payment(
                    ReasonCode::Narrative,
                    "a payment needs a UETR or a TxId. An earlier release may have paid this one, so \
                     add one of them and set PssblDplct",
                ),
                false => reject_payment(
                    ReasonCode::InvalidFileFormat
                        .with_detail("a payment needs a UETR, or a TxId that is no placeholder"),
                ),
            });
        }
        if let Some(&transfer) = self.transfers.get_by_id(instruction.id).first() {
            return Some(if transfer.debit_account.region() != region {
                withhold_remote_duplicate(transfer.id)
            } else if instruction.is_recorded_as(transfer) {
                Resolution::Resend(transfer.clone().into())
            } else {
                Resolution::Conflict
            });
        }
        if let Some(reason) = instruction.check_message() {
            return Some(reject_payment(reason));
        }
        let cause =
            "a new payment needs protocol version 3 or later; resend it after the activation";
        (version < ProtocolVersion::V3).then(|| withhold_payment(ReasonCode::Narrative, cause))
    }

    fn resolve_by_keys(&mut self, instruction: &Instruction, keys: &[SharedKey]) -> Resolution {
        let transfers = self.transfers;
        let is_in_scope =
            self.context.is_home_region || self.context.debit_scope == DebitScope::Any;
        let find_record = |key| Some(transfers.get_by_key(key).first()?.id);
        let find_copy = |key| find_record(key).or(self.message_keys.get(&key).copied());
        // A summary has no key of its `TxId`.
        let summary = instruction.id_without_uetr.and_then(|id| transfers.get_by_id(id).first());
        let summary = summary.filter(|transfer| {
            transfer.get_payment().is_some_and(|payment| !payment.is_duplicate())
        });
        let copy_id = instruction.list_transaction_keys().into_iter().find_map(find_copy);
        if let Some(id) = copy_id.or(summary.map(|transfer| transfer.id)) {
            let cause = format!(
                "the payment with ClrSysRef {} has its TxId, and one of them has no UETR",
                Uuid::from(id).simple()
            );
            // The home region would not see a rejection that is recorded outside the scope.
            return match is_in_scope {
                true => Resolution::Rejected(
                    ReasonCode::Duplication.with_detail(format!("this copy is not paid: {cause}")),
                ),
                false => withhold_payment(ReasonCode::DuplicatePayment, &cause),
            };
        }
        let shared_id = keys.iter().find_map(|&(key, earliest_day)| {
            self.find_latest_record(key).filter(|&(day, _)| day >= earliest_day).map(|it| it.1)
        });
        let id = shared_id.or_else(|| self.find_substituted_record(instruction));
        let id = id.or_else(|| self.find_record_with_amount(instruction));
        let Some(id) = id.or_else(|| self.find_fallback_record(instruction)) else {
            return match is_in_scope {
                true if instruction.needs_home_region(self.context) => withhold_payment(
                    ReasonCode::Narrative,
                    "a new payment with a duplicate flag is paid only in the bank's home region, and \
                     no region has this one yet; send it there, or without the flag if no copy of \
                     it went to another region",
                ),
                true => Resolution::New,
                false => withhold_payment(
                    ReasonCode::Narrative,
                    "the bank's payments may debit only its home region, which may have this one; \
                     send it there, with an account of that region. With this debit account, no \
                     region pays it until the treasury gives the bank the debit scope any",
                ),
            };
        };
        let remedy = match instruction.origin.is_flagged {
            true => "send it without the duplicate flag",
            false => "give it a UETR, and a MsgId and other ids of its own",
        };
        let id = Uuid::from(id).simple();
        let detail = format!("this may be the payment with ClrSysRef {id}. If it is not, {remedy}");
        withhold_payment(ReasonCode::DuplicatePayment, &detail)
    }

    /// A record without a date, and the unread ones, can have any day.
    fn find_latest_record(&mut self, key: PaymentKey) -> Option<(u32, TransferId)> {
        *self.latest_records.entry(key).or_insert_with(|| {
            let transfers = self.transfers.get_by_key(key);
            let is_truncated = transfers.len() >= self.key_counts[&key] + EXTRA_RECORD_COUNT;
            let others =
                transfers.iter().filter(|it| is_truncated || !self.resent_ids.contains(&it.id));
            let get_day = |transfer: &Transfer| transfer.get_payment()?.origin?.settlement_day;
            others
                .map(|it| (get_day(it).filter(|_| !is_truncated).unwrap_or(u32::MAX), it.id))
                .max()
        })
    }

    /// Finds the transfer whose `TxId` in a statement the payment has, unless two UETRs tell them apart.
    fn find_substituted_record(&self, instruction: &Instruction) -> Option<TransferId> {
        let details = &instruction.details;
        let id = details.get_transaction_id();
        let id = id.filter(|_| details.uetr.is_none() || instruction.is_flagged())?;
        let transfer = self.transfers.get_by_id(instruction.substitute_id?).first()?;
        let has_type =
            transfer.get_payment().is_none_or(|it| it.payment_type == details.payment_type);
        (has_type && is_substitute_id(id, transfer)).then_some(transfer.id)
    }

    /// Finds an old record of the payment's amount that may have its content, or its `TxId`.
    fn find_record_with_amount(&self, instruction: &Instruction) -> Option<TransferId> {
        let summary_key = instruction.compute_placeholder_summary_key();
        let may_have_payee_of = |transfer: &Transfer| {
            instruction.payee_bank.is_none_or(|bank| bank == transfer.credit_account.bank())
        };
        instruction.list_amount_keys().into_iter().find_map(|key| {
            let transfers = self.transfers.get_by_key(key);
            let is_truncated = transfers.len() >= MAX_COMPARED_RECORD_COUNT;
            // A resend with the `TxId` that a summary omits can have any other content.
            let is_similar = |it: &Transfer| {
                (Some(key) == summary_key && may_have_payee_of(it))
                    || instruction.may_have_content_of(it)
            };
            let can_be_original = |it: &&&Transfer| {
                is_truncated || (!self.resent_ids.contains(&it.id) && is_similar(it))
            };
            transfers.iter().find(can_be_original).map(|it| it.id)
        })
    }

    /// Finds the record, from before protocol version 3, of a payment that has gained its own id.
    fn find_fallback_record(&self, instruction: &Instruction) -> Option<TransferId> {
        let key = (instruction.end_to_end_id().to_owned(), instruction.amount);
        self.fallback_records.get(&key).copied().or_else(|| {
            let mut transfers = self.transfers.get_by_id(instruction.placeholder_id?).iter();
            transfers.find(|it| instruction.has_content_of(it)).map(|it| it.id)
        })
    }
}

fn reject_payment(reason: StatusReason) -> Resolution {
    Resolution::Unrecorded(PaymentStatus::Rejected(reason))
}

/// Neither `ACSC` nor `RJCT` is known to be true of the payment.
fn withhold_payment(code: ReasonCode, cause: &str) -> Resolution {
    let reason = code.with_detail(format!("nothing was paid now: {cause}"));
    Resolution::Unrecorded(PaymentStatus::Unknown(reason))
}

fn withhold_remote_duplicate(id: TransferId) -> Resolution {
    let id = Uuid::from(id).simple();
    let detail = format!("another region has the payment with ClrSysRef {id}; query it there");
    withhold_payment(ReasonCode::DuplicatePayment, &detail)
}

pub(crate) fn describe_conflict() -> StatusReason {
    ReasonCode::Duplication.with_detail(
        "the id was already used with other content; that payment's status is unchanged",
    )
}

impl Instruction {
    /// Returns the rejection of a message that shares its id with one that is still to come.
    fn check_message(&self) -> Option<StatusReason> {
        match &self.terms {
            _ if self.message.is_copy => Some(ReasonCode::TransactionNotSupported.with_detail(
                "CpyDplct marks the message as a copy for information; its original is not \
                 recorded under this id here, and may be paid",
            )),
            Err(reason) => (reason.code == ReasonCode::InvalidFileFormat).then(|| reason.clone()),
            Ok(terms) => terms.method_rejection.clone().filter(|_| {
                terms.has_cover && self.details.payment_type == PaymentType::Institution
            }),
        }
    }

    /// Returns the keys of the payments with this `TxId`, if they or this one lack a UETR.
    fn list_transaction_keys(&self) -> Vec<PaymentKey> {
        let Some(id) = self.details.get_transaction_id() else { return Vec::new() };
        let attribute = TransactionId(id, self.details.uetr.is_none());
        [false, true].map(|it| attribute.compute_key(self.details.payment_type, it)).into()
    }

    /// Returns the other keys that a copy of this payment can have.
    fn list_shared_keys(&self) -> Vec<SharedKey> {
        let Self { ref details, amount, currency, origin, .. } = *self;
        let mut attributes = Vec::new();
        for attribute in details.list_attributes(amount, currency) {
            match attribute {
                // The transfer id and `list_transaction_keys` cover these.
                TransactionId(_, false) | MessageWithoutOwnId(..) => {}
                Content(_) => attributes.extend([attribute, UnknownContent(amount, currency)]),
                // The copy has added or dropped `EndToEndId`.
                MessageContent(message, content, has_id) => {
                    attributes.push(MessageContent(message, content, !has_id));
                }
                // No UETR or `TxId` tells the copy from this payment.
                InstructionId(id, [has_uetr, has_transaction_id], ..) => {
                    let own_ids = [has_transaction_id, has_uetr];
                    attributes.push(InstructionId(id, own_ids, amount, currency));
                }
                attribute => attributes.push(attribute),
            }
        }
        let instruction_id = details.get_instruction_id();
        attributes.extend(instruction_id.map(|id| InstructionId(id, [false; 2], amount, currency)));
        // No original is dated later than its flagged resend.
        let day = origin.settlement_day.filter(|_| !origin.is_flagged).unwrap_or(0);
        let mut keys = Vec::new();
        for attribute in attributes {
            keys.push((attribute.compute_key(details.payment_type, true), day));
            if origin.is_flagged {
                keys.push((attribute.compute_key(details.payment_type, false), 0));
            }
        }
        let prefix = details.get_end_to_end_id().map(|_| details.get_end_to_end_prefix());
        let old_attributes = [
            Some(MessageWithoutOwnId(
                origin.message_digest,
                self.end_to_end_id(),
                amount,
                currency,
            )),
            prefix
                .filter(|_| details.uetr.is_none())
                .map(|it| SummaryWithUetr(it, amount, currency)),
            prefix.filter(|_| origin.is_flagged).map(UnknownMessage),
        ];
        let old_attributes = old_attributes.into_iter().flatten();
        keys.extend(old_attributes.map(|it| (it.compute_key(details.payment_type, false), 0)));
        keys
    }

    /// Returns the keys of the old records that share only the amount with this payment.
    fn list_amount_keys(&self) -> Vec<PaymentKey> {
        let Self { ref details, amount, currency, origin, .. } = *self;
        // The copy has added or dropped `EndToEndId`.
        let attribute = origin.is_flagged.then_some(match details.get_end_to_end_id() {
            Some(_) => UnknownContent(amount, currency),
            None => UnknownMessageContent(amount, currency),
        });
        let key = attribute.map(|it| it.compute_key(details.payment_type, false));
        key.into_iter().chain(self.compute_placeholder_summary_key()).collect()
    }

    /// Returns the key of the summaries with this payment's placeholder and amount, if it has no UETR.
    fn compute_placeholder_summary_key(&self) -> Option<PaymentKey> {
        let Self { ref details, amount, currency, .. } = *self;
        (details.get_end_to_end_id().is_none() && details.uetr.is_none()).then(|| {
            SummaryWithUetr(details.get_end_to_end_prefix(), amount, currency)
                .compute_key(details.payment_type, false)
        })
    }

    /// Returns whether the payment would be recorded or rejected, although another region may have it.
    fn needs_remote_lookup(&self, context: IdentityContext) -> bool {
        let is_checked = context.debit_scope != DebitScope::Home || context.has_recorded_scope;
        let is_rejected =
            matches!(self.resolution, Resolution::Unrecorded(PaymentStatus::Rejected(_)));
        let is_redirected = self.needs_home_region(context)
            && matches!(&self.resolution, Resolution::Unrecorded(PaymentStatus::Unknown(reason))
                if reason.code == ReasonCode::Narrative);
        is_checked
            && self.details.has_own_id()
            && (is_rejected || is_redirected || self.needs_new_record())
    }

    /// Returns whether the scope `any` does not let this region pay the payment. A [`Precondition`]
    /// orders concurrent copies only within a region, so a single region pays all flagged ones.
    ///
    /// [`Precondition`]: zledger_types::Precondition
    fn needs_home_region(&self, context: IdentityContext) -> bool {
        self.is_flagged() && context.debit_scope == DebitScope::Any && !context.is_home_region
    }

    /// Returns whether the payment's message has a duplicate flag.
    pub fn is_flagged(&self) -> bool {
        self.origin.is_flagged
    }
}
