//! Reads a pacs.004, which names each original payment as a status query does.
//!
//! A return always reverses the accounts of its original, so the message can only contradict them.
//!
//! A return is identified among those of its original by `RtrId`, with the rules of a payment. The
//! first row that applies wins.
//!
//! | The return | Result |
//! |---|---|
//! | Has no `RtrId` | `RJCT FF01` |
//! | Is recorded, with the same content, as a return of a payment with its ids | That record's status |
//! | Names no original, or several | `PDNG AG09` or `NARR` |
//! | Has the `RtrId` of a record | That record's status; `RJCT AM05` for other content |
//! | Is a copy, or has malformed terms | `RJCT` |
//! | Has the amount of a record that is not in its message, and either is flagged | `PDNG DUPL` |
//! | Any other | It is recorded |
//!
//! `AM09` is not recorded for a refused original, or for one that has 64 returns.

use std::collections::HashSet;

use uuid::Uuid;
use zledger_types::service::{ReturnCursor, ReturnRequest, TransferRecord};
use zledger_types::{
    BankId, Genesis, MAX_RETURN_COUNT, MAX_RETURN_ID_BYTES, PaymentDetails, PaymentType,
    ReturnContent, Transfer, TransferId, is_placeholder, is_reason_code,
};

use crate::amount::read_amount;
use crate::canonical_form::{CanonicalForm, convert_parties};
use crate::digest::Content;
use crate::envelope::Envelope;
use crate::identification::read_id;
use crate::party::{NamedAccount, Party};
use crate::payment::{GroupAgents, check_count, check_totals, list_transactions};
use crate::query_fields::{QueryContext, QueryType};
use crate::status_query::{read_group, read_query};
use crate::terms::{CREDIT_ACCOUNT_NAMES, DEBIT_ACCOUNT_NAMES, Terms, read_accounts};
use crate::xml::Element;
use crate::{
    PaymentStatus, ReasonCode, RoutingContext, StatusQuery, StatusReason, TransactionReport,
};

const AMOUNT_NAME: &str = "RtrdIntrBkSttlmAmt";

/// One `TxInf`.
#[derive(Debug)]
pub struct PaymentReturn {
    /// The original payment.
    pub query: StatusQuery,
    /// What to record, or a rejection that depends on the message alone and is not recorded.
    request: Result<ReturnRequest, StatusReason>,
    /// A failure is recorded, so that an earlier outcome under the same key takes precedence.
    terms: Result<Terms, StatusReason>,
    is_copy: bool,
    instructing_agent: Party,
    instructed_agent: Party,
    chain: ReturnChain,
}

/// What `RtrChain` says about the return's own payee, which is the original's payer.
#[derive(Debug, Default)]
struct ReturnChain {
    agents: Party,
    /// Those of the debit side and of the credit side.
    accounts: [Vec<NamedAccount>; 2],
}

impl ReturnChain {
    fn read(transaction: &Element) -> Result<Self, StatusReason> {
        let mut chain = Self::default();
        let Some(element) = transaction.find_element("RtrChain")? else { return Ok(chain) };
        for name in ["IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3", "CdtrAgt", "Cdtr/Agt"] {
            chain.agents.add_agent(element.find_element(name)?)?;
        }
        chain.accounts = [
            read_accounts(element, DEBIT_ACCOUNT_NAMES)?,
            read_accounts(element, CREDIT_ACCOUNT_NAMES)?,
        ];
        Ok(chain)
    }

    /// Returns whether each ledger account in the chain is that of a return of `original`.
    fn has_accounts_of(&self, original: &Transfer, genesis: &Genesis) -> bool {
        let sides = self.accounts.iter().zip([original.credit_account, original.debit_account]);
        sides.into_iter().all(|(names, account)| {
            let mut names = names.iter().filter(|name| name.has_ledger_notation(genesis));
            names.all(|name| name.id == genesis.format_account_id(account))
        })
    }
}

/// A return whose original is known.
#[derive(Debug)]
pub struct ReturnSubmission {
    /// The state before the original's first return.
    pub cursor: ReturnCursor,
    /// What to record.
    pub request: ReturnRequest,
    /// The result unless the return is recorded already. It leaves the key to a later message.
    pub unrecorded_rejection: Option<StatusReason>,
}

impl ReturnSubmission {
    /// Returns the result that follows from the original's `returns`, or `None` if the request is to
    /// be recorded. `is_in_message` says whether a return of this message has a given `return_id`.
    pub fn resolve_result(
        &self,
        returns: &[&TransferRecord],
        is_in_message: impl Fn(&str) -> bool,
    ) -> Option<ReturnResult> {
        let request = &self.request;
        if let Some(&record) = returns.iter().find(|record| request.has_key_of(&record.transfer)) {
            return Some(match request.is_recorded_as(&record.transfer) {
                true => ReturnResult::Recorded(record.clone()),
                false => ReturnResult::Conflict,
            });
        }
        if let Some(reason) = &self.unrecorded_rejection {
            return Some(ReturnResult::Rejected(reason.clone()));
        }
        let can_be_copy = |transfer: &&Transfer| {
            transfer.get_return().is_some_and(|details| {
                (details.content.is_flagged || request.content.is_flagged)
                    && (transfer.amount, transfer.currency) == (request.amount, request.currency)
                    && !is_in_message(&details.content.return_id)
            })
        };
        // A JSON request has no delayed copy under another key.
        request.content.payment.as_ref()?;
        let copy = returns.iter().map(|record| &record.transfer).find(can_be_copy)?;
        Some(ReturnResult::PossibleDuplicate(copy.id))
    }
}

/// What the ledger has for a [`ReturnSubmission`].
#[derive(Clone, Debug)]
pub enum ReturnResult {
    /// The request is in the chain, from this submission or an earlier one.
    Recorded(TransferRecord),
    /// Another return of the original has the same key.
    Conflict,
    /// The original has [`MAX_RETURN_COUNT`] other returns.
    LimitReached,
    /// It has no record, and gets [`ReturnSubmission::unrecorded_rejection`].
    Rejected(StatusReason),
    /// It has no record, but can be a copy of the return with this transfer id.
    PossibleDuplicate(TransferId),
}

impl PaymentReturn {
    /// Returns whether the return's outcome depends on the time.
    pub fn has_schedule(&self) -> bool {
        self.terms.as_ref().is_ok_and(|terms| !terms.schedule.is_empty())
    }

    /// Returns whether the return's dates and times give one result at both Unix times.
    pub fn has_same_schedule_at(&self, times_ms: [u64; 2]) -> bool {
        self.terms.iter().all(|terms| terms.schedule.has_same_result_at(times_ms))
    }

    /// Finds the original among the `records` of the query's ids and keys that `bank` may
    /// read. A failure is the return's status, and is not recorded. It is no rejection, because an
    /// earlier or a delayed copy of the return can see other records, and be paid.
    pub fn select_original<'a>(
        &self,
        mut records: Vec<&'a TransferRecord>,
        bank: BankId,
        context: RoutingContext<'_>,
    ) -> Result<&'a TransferRecord, PaymentStatus> {
        self.get_request()?;
        records.retain(|record| record.transfer.credit_account.bank() == bank);
        // Senders choose their ids independently, so the payee can be all that tells them apart.
        let payers = match self.instructed_agent.list_members(context.directory) {
            Some(members) if members.is_empty() => {
                self.chain.agents.list_members(context.directory)
            }
            members => members,
        };
        let is_from_payer = |record: &&TransferRecord| {
            let sender = record.transfer.debit_account.bank();
            payers.as_ref().is_some_and(|it| it.is_empty() || it.contains(&sender))
                && self.chain.has_accounts_of(&record.transfer, context.genesis)
        };
        if !records.is_empty() {
            records.retain(is_from_payer);
            if records.is_empty() {
                let detail =
                    "the payment with this id was not sent by InstdAgt, or contradicts RtrChain";
                return Err(withhold_return(ReasonCode::Narrative, detail));
            }
        }
        let context = QueryContext { genesis: context.genesis, directory: context.directory, bank };
        self.query.select_unique_record(&records, context).map_err(|StatusReason { code, detail }| {
            let cause = match code {
                ReasonCode::PaymentNotReceived => {
                    "the bank has received no such payment in this region; send the return again \
                     once it has"
                }
                _ => &detail,
            };
            withhold_return(code, cause)
        })
    }

    /// Returns whether `transfer`, a return of any payment, has this return's `RtrId` and content.
    pub fn has_content_of(&self, transfer: &Transfer) -> bool {
        self.request.as_ref().is_ok_and(|request| request.is_recorded_as(transfer))
    }

    /// Returns what to record as a return of `original`.
    pub fn create_submission(
        &self,
        original: &TransferRecord,
        context: RoutingContext<'_>,
    ) -> Result<ReturnSubmission, PaymentStatus> {
        let cursor = ReturnCursor::new(original.clone()).ok_or_else(|| {
            let detail = "the original payment was refused, and never credited";
            PaymentStatus::Rejected(ReasonCode::WrongAmount.with_detail(detail))
        })?;
        let (mut request, original) = (self.get_request()?.clone(), &original.transfer);
        let payment = request.content.payment.as_mut().expect("a pacs.004 has a digest");
        if let Some(ids) = original.get_payment_or_return() {
            payment.end_to_end_id.clone_from(&ids.end_to_end_id);
            payment.transaction_id.clone_from(&ids.transaction_id);
            payment.uetr = ids.uetr;
        }
        match self.check_terms(original, request.currency == original.currency, context) {
            Ok(deadline_ms) => request.deadline_ms = deadline_ms,
            Err(reason) => payment.rejection_code = Some(reason.as_str().to_owned()),
        }
        Ok(ReturnSubmission { cursor, request, unrecorded_rejection: self.check_message() })
    }

    /// Returns the rejection of a message that shares its `RtrId` with one that is still to come.
    fn check_message(&self) -> Option<StatusReason> {
        match &self.terms {
            _ if self.is_copy => Some(ReasonCode::TransactionNotSupported.with_detail(
                "CpyDplct marks the message as a copy for information; its original is not \
                 recorded under this RtrId, and may be paid",
            )),
            Err(reason) => (reason.code == ReasonCode::InvalidFileFormat).then(|| reason.clone()),
            Ok(_) => None,
        }
    }

    /// Returns whether `transfer` is the record of this return.
    pub(crate) fn is_recorded_as(&self, transfer: &Transfer) -> bool {
        self.has_content_of(transfer)
            && transfer.get_return().is_some_and(|details| self.query.can_name(details.original_id))
    }

    fn get_request(&self) -> Result<&ReturnRequest, PaymentStatus> {
        self.request.as_ref().map_err(|reason| PaymentStatus::Rejected(reason.clone()))
    }

    /// Returns the deadline of a return that can settle as the message instructs.
    fn check_terms(
        &self,
        original: &Transfer,
        has_same_currency: bool,
        context: RoutingContext<'_>,
    ) -> Result<Option<u64>, ReasonCode> {
        let terms = self.terms.as_ref().map_err(|reason| reason.code)?;
        terms.method_rejection.as_ref().map_or(Ok(()), |reason| Err(reason.code))?;
        let senders = self.instructing_agent.list_members(context.directory);
        let senders = senders.ok_or(ReasonCode::InvalidDebtorBankIdentifier)?;
        if senders.iter().any(|&bank| bank != original.credit_account.bank()) {
            return Err(ReasonCode::TransactionForbidden);
        }
        let accounts = [original.debit_account, original.credit_account]
            .map(|account| context.genesis.format_account_id(account));
        if !terms
            .settlement_accounts
            .iter()
            .all(|account| accounts.iter().any(|id| account.id == id))
        {
            return Err(ReasonCode::InvalidDebtorAccountNumber);
        }
        has_same_currency.then_some(()).ok_or(ReasonCode::NotAllowedCurrency)?;
        terms.schedule.get_deadline_ms(context.time_ms).map_err(|reason| reason.code)
    }
}

/// Returns the report of each return of one message, given its result or its unrecorded status.
pub fn report_returns(
    items: impl Iterator<Item = (PaymentReturn, Result<ReturnResult, PaymentStatus>)>,
) -> Vec<TransactionReport> {
    let mut used_ids = HashSet::new();
    let reject = |code: ReasonCode, detail: &str| PaymentStatus::Rejected(code.with_detail(detail));
    let create_report = |(item, result): (PaymentReturn, _)| {
        let (status, record) = match result {
            Ok(ReturnResult::Recorded(record)) if used_ids.insert(record.transfer.id) => {
                (PaymentStatus::from_ledger(&record.transfer, record.status), Some(record))
            }
            Ok(ReturnResult::Recorded(_) | ReturnResult::Conflict) => {
                let detail = "another return of this payment has the RtrId, and is unchanged";
                (reject(ReasonCode::Duplication, detail), None)
            }
            Ok(ReturnResult::LimitReached) => {
                let detail = format!("the payment already has {MAX_RETURN_COUNT} recorded returns");
                (reject(ReasonCode::WrongAmount, &detail), None)
            }
            Ok(ReturnResult::Rejected(reason)) => (PaymentStatus::Rejected(reason), None),
            Ok(ReturnResult::PossibleDuplicate(id)) => {
                let cause = format!(
                    "this may be the return with ClrSysRef {}. If it is not, send it as JSON",
                    Uuid::from(id).simple()
                );
                (withhold_return(ReasonCode::DuplicatePayment, &cause), None)
            }
            Err(status) => (status, None),
        };
        let (ids, original) = (item.query.query_fields.ids, item.query.original);
        let transfer_id = record.as_ref().map(|record| record.transfer.id);
        TransactionReport { ids, original, transfer_id, status, record, is_received: false }
    };
    items.map(create_report).collect()
}

/// Neither `ACSC` nor `RJCT` is known to be true of the return.
fn withhold_return(code: ReasonCode, cause: &str) -> PaymentStatus {
    PaymentStatus::Unknown(code.with_detail(format!("nothing was returned now: {cause}")))
}

pub(crate) fn read_returns(
    message: &Element,
    envelope: &Envelope<'_>,
) -> Result<Vec<PaymentReturn>, StatusReason> {
    let header = message.require_element("GrpHdr")?;
    if !matches!(header.find_text("GrpRtr")?, None | Some("false" | "0")) {
        return Err(ReasonCode::TransactionNotSupported.with_detail(
            "a whole message cannot be returned; name each payment in a TxInf, without GrpRtr",
        ));
    }
    let transactions = list_transactions(message, "TxInf")?;
    check_count(header, transactions.len(), "TxInf")?;
    let amounts = transactions.iter().map(|transaction| transaction.require_element(AMOUNT_NAME));
    let amounts = amounts.collect::<Result<Vec<_>, _>>()?;
    check_totals(header, &amounts)?;
    let group_element = message.find_element("OrgnlGrpInf")?;
    let group = group_element.map(read_group).transpose()?;
    let group_code = group_element.map(read_reason_code).transpose()?.flatten();
    let (group_agents, group_terms) =
        (GroupAgents::read(header)?, Terms::read_group(header, envelope));
    let read_return = |(index, transaction): (usize, &Element)| {
        let query = read_query(header, transaction, group.clone(), QueryType::Return)?;
        let return_id = read_return_id(transaction)?.ok_or_else(|| {
            ReasonCode::InvalidFileFormat
                .with_detail("a return needs an RtrId that is no placeholder")
        });
        let terms = group_terms.as_ref().map_err(Clone::clone);
        let terms = terms.and_then(|terms| terms.add_transaction(transaction));
        let ([instructing_agent, instructed_agent], inherited_agents) =
            group_agents.select_agents(transaction)?;
        let compute_digest = |transaction: &Element| {
            let content = Content::new(transaction, inherited_agents.iter().cloned());
            content.compute_digest(TransferId([0; 16]), [], CanonicalForm::New)
        };
        let alternative_digest = convert_parties(transaction).map(|it| compute_digest(&it));
        let payment = PaymentDetails {
            payment_type: PaymentType::Return,
            end_to_end_id: String::new(),
            instruction_id: None,
            transaction_id: None,
            uetr: query.query_fields.ids.uetr.map(Uuid::into_bytes),
            digest: compute_digest(transaction),
            rejection_code: None,
            origin: None,
            summary: None,
        };
        let reason_code = read_reason_code(transaction)?.or(group_code.clone());
        let request = read_amount(amounts[index]).and_then(|(amount, currency)| {
            let content = ReturnContent {
                return_id: return_id?,
                reason_code,
                text: None,
                payment: Some(payment),
                is_flagged: envelope.is_flagged,
            };
            Ok(ReturnRequest { amount, currency, deadline_ms: None, alternative_digest, content })
        });
        Ok(PaymentReturn {
            query,
            request,
            terms,
            is_copy: envelope.is_copy,
            instructing_agent: Party::read_agent(transaction, instructing_agent)?,
            instructed_agent: Party::read_agent(transaction, instructed_agent)?,
            chain: ReturnChain::read(transaction)?,
        })
    };
    transactions.into_iter().enumerate().map(read_return).collect()
}

fn read_return_id(transaction: &Element) -> Result<Option<String>, StatusReason> {
    match read_id(transaction, "RtrId")?.filter(|id| !is_placeholder(id)) {
        Some(id) if id.len() > MAX_RETURN_ID_BYTES => Err(ReasonCode::InvalidFileFormat
            .with_detail(format!("RtrId exceeds {MAX_RETURN_ID_BYTES} bytes in UTF-8: {id:?}"))),
        id => Ok(id),
    }
}

/// Reads the first code among the `RtrRsnInf` of `parent`.
fn read_reason_code(parent: &Element) -> Result<Option<String>, StatusReason> {
    let mut codes = parent.list_children("RtrRsnInf").map(|element| element.find_text("Rsn/Cd"));
    match codes.find_map(Result::transpose).transpose()? {
        Some(code) if !is_reason_code(code) => Err(ReasonCode::InvalidFileFormat.with_detail(
            format!("RtrRsnInf/Rsn/Cd must have 1 to 4 upper-case letters or digits: {code:?}"),
        )),
        code => Ok(code.map(str::to_owned)),
    }
}
