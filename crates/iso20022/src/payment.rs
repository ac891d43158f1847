//! Reads the transactions of a pacs.008 or pacs.009.
//!
//! Only direct children of `CdtTrfTxInf` are interpreted, so the underlying payment of a cover
//! payment is never booked.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use uuid::Uuid;
use zledger_types::{MAX_BATCH_SIZE, PaymentDetails, PaymentOrigin, PaymentType, TransferId};

use crate::amount::{Decimal, read_amount};
use crate::canonical_form::CanonicalForm;
use crate::details::{MessageFrame, PaymentDocument};
use crate::digest::{Content, EncodedElement, compute_message_digest};
use crate::envelope::Envelope;
use crate::identification::{derive_fallback_id, read_id};
use crate::identity::Resolution;
use crate::instruction::MessageDetails;
use crate::party::Party;
use crate::schedule::parse_day;
use crate::terms::Terms;
use crate::xml::Element;
use crate::{Instruction, Payment, PaymentIds, ReasonCode, StatusReason};

pub(crate) fn read_payments(
    message: &Element,
    envelope: &Envelope<'_>,
    payment_type: PaymentType,
    (message_id, message_name): (&str, &str),
) -> Result<Vec<Payment>, StatusReason> {
    let header = message.require_element("GrpHdr")?;
    let transactions = list_transactions(message, "CdtTrfTxInf")?;
    check_count(header, transactions.len(), "CdtTrfTxInf")?;
    let amounts =
        transactions.iter().map(|transaction| transaction.require_element("IntrBkSttlmAmt"));
    check_totals(header, &amounts.collect::<Result<Vec<_>, _>>()?)?;
    let group_terms = Terms::read_group(header, envelope);
    let accounts = group_terms.iter().flat_map(|terms| &terms.settlement_accounts);
    let details = MessageDetails {
        id: message_id.to_owned(),
        settlement_accounts: accounts.map(|account| account.id.to_string()).collect(),
        is_flagged: envelope.is_flagged,
        is_copy: envelope.is_copy,
    };
    let reader = PaymentReader {
        message: Arc::new(details),
        frame: Arc::new(MessageFrame::new(message, header, message_name)),
        payment_type,
        group_agents: GroupAgents::read(header)?,
        group_date: read_id(header, "IntrBkSttlmDt")?,
        group_terms,
    };
    let all_ids = transactions.iter().map(|it| read_payment_ids(it));
    let all_ids = all_ids.collect::<Result<Vec<_>, _>>()?;
    let mut counts = HashMap::<Option<String>, usize>::new();
    let payments = transactions.into_iter().zip(all_ids).map(|(transaction, ids)| {
        let count = counts.entry(ids.end_to_end_id.clone()).or_default();
        *count += 1;
        reader.read_payment(transaction, ids, *count - 1)
    });
    let mut payments = payments.collect::<Result<Vec<_>, _>>()?;
    reject_repeats(&mut payments);
    Ok(payments)
}

fn read_payment_ids(transaction: &Element) -> Result<PaymentIds, StatusReason> {
    let ids = PaymentIds::read(transaction.require_element("PmtId")?, "")?;
    let is_complete = ids.end_to_end_id.is_some();
    is_complete.then_some(ids).ok_or_else(|| transaction.describe_absence("PmtId/EndToEndId"))
}

/// The ledger would take a second payment with one id for a resend, and report it as settled too.
fn reject_repeats(payments: &mut [Payment]) {
    let mut used_ids = HashSet::new();
    for payment in payments {
        if payment.instruction.as_ref().is_ok_and(|instruction| !used_ids.insert(instruction.id)) {
            let name = if payment.ids.uetr.is_some() { "UETR" } else { "TxId" };
            let detail = format!("an earlier payment of this message has the same {name}");
            payment.instruction = Err(ReasonCode::Duplication.with_detail(detail));
        }
    }
}

/// Returns the children called `name`, of which there must be 1 to [`MAX_BATCH_SIZE`].
pub(crate) fn list_transactions<'a>(
    message: &'a Element,
    name: &str,
) -> Result<Vec<&'a Element>, StatusReason> {
    let transactions: Vec<_> = message.list_children(name).collect();
    match transactions.len() {
        0 => Err(message.describe_absence(name)),
        1..=MAX_BATCH_SIZE => Ok(transactions),
        count => Err(ReasonCode::InvalidNumberOfTransactions
            .with_detail(format!("the message has {count} {name}; the limit is {MAX_BATCH_SIZE}"))),
    }
}

pub(crate) fn check_count(header: &Element, count: usize, name: &str) -> Result<(), StatusReason> {
    let stated = header.require_element("NbOfTxs")?.get_value()?;
    if stated.parse() == Ok(count) {
        return Ok(());
    }
    let detail = format!("the message has {count} {name}, but NbOfTxs is {stated:?}");
    Err(ReasonCode::InvalidNumberOfTransactions.with_detail(detail))
}

/// `CtrlSum` adds up the amounts regardless of currency. The other totals also fix it.
pub(crate) fn check_totals(header: &Element, amounts: &[&Element]) -> Result<(), StatusReason> {
    let read_units = |element: &Element| Decimal::parse(element.get_value().ok()?)?.to_sum_units();
    let sum = amounts.iter().try_fold(0_u128, |sum, amount| sum.checked_add(read_units(amount)?));
    for (name, has_currency) in
        [("CtrlSum", false), ("TtlIntrBkSttlmAmt", true), ("TtlRtrdIntrBkSttlmAmt", true)]
    {
        let Some(total) = header.find_element(name)? else { continue };
        let detail = if sum.is_none() || read_units(total) != sum {
            format!("{name} is not the sum of IntrBkSttlmAmt: {:?}", total.get_text())
        } else if has_currency && amounts.iter().any(|amount| amount.currency != total.currency) {
            format!("not every IntrBkSttlmAmt has the currency of {name}: {:?}", total.currency)
        } else {
            continue;
        };
        return Err(ReasonCode::InvalidControlSum.with_detail(detail));
    }
    Ok(())
}

/// The instructing and instructed agents of transactions that name none.
pub(crate) struct GroupAgents<'a>([Option<(&'a Element, EncodedElement)>; 2]);

impl<'a> GroupAgents<'a> {
    pub fn read(header: &'a Element) -> Result<Self, StatusReason> {
        Ok(Self([read_group_agent(header, "InstgAgt")?, read_group_agent(header, "InstdAgt")?]))
    }

    /// Returns `InstgAgt` and `InstdAgt` of `transaction`, and the encodings of the inherited ones.
    pub fn select_agents(
        &self,
        transaction: &'a Element,
    ) -> Result<([Option<&'a Element>; 2], Vec<EncodedElement>), StatusReason> {
        let mut agents =
            [transaction.find_element("InstgAgt")?, transaction.find_element("InstdAgt")?];
        let mut inherited_agents = Vec::new();
        for (agent, group_agent) in agents.iter_mut().zip(&self.0) {
            if let (None, Some((element, encoded))) = (&agent, group_agent) {
                *agent = Some(element);
                inherited_agents.push(encoded.clone());
            }
        }
        Ok((agents, inherited_agents))
    }
}

/// Every transaction hashes the group's agents, so their size multiplies the work.
fn read_group_agent<'a>(
    header: &'a Element,
    name: &str,
) -> Result<Option<(&'a Element, EncodedElement)>, StatusReason> {
    const MAX_AGENT_BYTES: usize = 4096;
    let agent = header.find_element(name)?;
    if agent.is_some_and(|agent| agent.compute_size() > MAX_AGENT_BYTES) {
        let detail = format!("GrpHdr/{name} exceeds {MAX_AGENT_BYTES} bytes");
        return Err(ReasonCode::InvalidFileFormat.with_detail(detail));
    }
    Ok(agent.map(|agent| (agent, EncodedElement::new(agent))))
}

struct PaymentReader<'a> {
    message: Arc<MessageDetails>,
    frame: Arc<MessageFrame>,
    payment_type: PaymentType,
    group_agents: GroupAgents<'a>,
    /// The settlement date of transactions that have none.
    group_date: Option<String>,
    group_terms: Result<Terms, StatusReason>,
}

impl PaymentReader<'_> {
    /// A structural error rejects the whole message, and an invalid amount only its payment. `index`
    /// is the number of earlier payments with its `EndToEndId`.
    fn read_payment(
        &self,
        transaction: &Element,
        ids: PaymentIds,
        index: usize,
    ) -> Result<Payment, StatusReason> {
        let payment_type = self.payment_type;
        let (agents, inherited_agents) = self.group_agents.select_agents(transaction)?;
        let debtor = Party::read_debtor(transaction, agents[0])?;
        let creditor = Party::read_creditor(transaction, agents[1])?;
        let date = transaction.find_text("IntrBkSttlmDt")?.or(self.group_date.as_deref());
        let terms = self.group_terms.as_ref().map_err(Clone::clone);
        let amount = read_amount(transaction.require_element("IntrBkSttlmAmt")?);
        let instruction = amount.map(|(amount, currency)| {
            let content = Content::new(transaction, inherited_agents.into_iter());
            let end_to_end_id = ids.end_to_end_id.clone().unwrap_or_default();
            let fallback_id =
                derive_fallback_id(payment_type, &self.message.id, &end_to_end_id, index);
            let id = ids.derive_transfer_id(payment_type).unwrap_or(fallback_id);
            let origin = PaymentOrigin {
                message_digest: compute_message_digest(payment_type, &self.message.id),
                content_digest: content.compute_digest(
                    TransferId([0; 16]),
                    [payment_type.as_str()],
                    CanonicalForm::New,
                ),
                settlement_day: date.and_then(parse_day),
                is_flagged: self.message.is_flagged,
                sibling_count: 0,
            };
            Instruction {
                id,
                amount,
                currency,
                debtor,
                creditor,
                terms: terms.and_then(|terms| terms.add_transaction(transaction)),
                details: PaymentDetails {
                    payment_type,
                    end_to_end_id,
                    instruction_id: ids.instruction_id.clone(),
                    transaction_id: ids.transaction_id.clone(),
                    uetr: ids.uetr.map(Uuid::into_bytes),
                    digest: Default::default(),
                    rejection_code: None,
                    origin: Some(origin),
                    summary: None,
                },
                origin,
                content,
                document: PaymentDocument::new(self.frame.clone(), transaction),
                settlement_date: date.map(str::to_owned),
                message: self.message.clone(),
                fallback_id,
                id_without_uetr: ids.derive_id_without_uetr(payment_type),
                placeholder_id: ids.derive_placeholder_id(payment_type),
                substitute_id: ids.parse_substitute_id(),
                payee_bank: None,
                resolution: Resolution::New,
            }
        });
        Ok(Payment { ids, instruction })
    }
}
