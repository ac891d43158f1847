//! Reads the transactions of a pacs.008 or pacs.009.
//!
//! Only direct children of `CdtTrfTxInf` are interpreted, so the underlying payment of a cover
//! payment is never booked.

use std::collections::BTreeMap;

use uuid::Uuid;
use zledger_types::{Amount, Currency, MAX_BATCH_SIZE, Status, Transfer, TransferId};

use crate::amount::{Decimal, read_amount};
use crate::digest::compute_digest;
use crate::identification::{PaymentType, derive_fallback_id, read_id};
use crate::reference::Reference;
use crate::routing::Party;
use crate::xml::Element;
use crate::{PaymentIds, PaymentStatus, ReasonCode, StatusReason};

/// One `CdtTrfTxInf`.
#[derive(Debug)]
pub struct Payment {
    /// The sender's ids.
    pub ids: PaymentIds,
    /// What to settle, or a rejection that depends on the message alone.
    pub instruction: Result<Instruction, StatusReason>,
}

/// A valid payment, before the directory is consulted.
#[derive(Debug)]
pub struct Instruction {
    /// The ledger's id of the payment.
    pub id: TransferId,
    pub(crate) amount: Amount,
    pub(crate) currency: Currency,
    pub(crate) debtor: Party,
    pub(crate) creditor: Party,
    payment_type: PaymentType,
    end_to_end_id: String,
    uetr: Option<Uuid>,
    digest: u64,
}

impl Instruction {
    /// `EndToEndId`.
    pub fn end_to_end_id(&self) -> &str {
        &self.end_to_end_id
    }

    /// Returns this payment's status, given the transfer that the ledger has under its id.
    pub fn get_status(&self, recorded: Option<(&Transfer, Status)>) -> PaymentStatus {
        let reference = recorded.and_then(|(it, _)| Reference::parse(it.reference.as_deref()?));
        let reference = reference.filter(|reference| reference.digest == self.digest);
        match (recorded, reference.map(|reference| reference.routing_failure)) {
            (Some((_, Status::Rejected(_))), Some(Some(failure))) => {
                PaymentStatus::Rejected(failure.to_status_reason(self))
            }
            (Some((transfer, status)), Some(_)) => PaymentStatus::from_ledger(transfer, status),
            _ => PaymentStatus::Rejected(ReasonCode::Duplication.with_detail(
                "the id was already used with other content; that payment's status is unchanged",
            )),
        }
    }

    pub(crate) fn get_reference(&self) -> Reference<'_> {
        let Self { payment_type, uetr, digest, ref end_to_end_id, .. } = *self;
        Reference { end_to_end_id, payment_type, digest, uetr, routing_failure: None }
    }
}

pub(crate) fn read_payments(
    message: &Element,
    payment_type: PaymentType,
    message_id: &str,
) -> Result<Vec<Payment>, StatusReason> {
    let header = message.require_element("GrpHdr")?;
    let transactions = list_transactions(message, "CdtTrfTxInf")?;
    check_count(header, transactions.len())?;
    let amounts =
        transactions.iter().map(|transaction| transaction.require_element("IntrBkSttlmAmt"));
    check_totals(header, &amounts.collect::<Result<Vec<_>, _>>()?)?;
    let mut reader = PaymentReader {
        payment_type,
        message_id,
        group_agents: [header.find_element("InstgAgt")?, header.find_element("InstdAgt")?],
        group_date: read_id(header, "IntrBkSttlmDt")?,
        repeat_counts: BTreeMap::new(),
    };
    reader.check_group_agents()?;
    transactions.into_iter().map(|transaction| reader.read_payment(transaction)).collect()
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

fn check_count(header: &Element, count: usize) -> Result<(), StatusReason> {
    let stated = header.require_element("NbOfTxs")?.get_value()?;
    if stated.parse() == Ok(count) {
        return Ok(());
    }
    let detail = format!("the message has {count} CdtTrfTxInf, but NbOfTxs is {stated:?}");
    Err(ReasonCode::InvalidNumberOfTransactions.with_detail(detail))
}

/// `CtrlSum` adds up the amounts regardless of currency. `TtlIntrBkSttlmAmt` also fixes it.
fn check_totals(header: &Element, amounts: &[&Element]) -> Result<(), StatusReason> {
    let read_units = |element: &Element| Decimal::parse(element.get_value().ok()?)?.to_sum_units();
    let sum = amounts.iter().try_fold(0_u128, |sum, amount| sum.checked_add(read_units(amount)?));
    for (name, has_currency) in [("CtrlSum", false), ("TtlIntrBkSttlmAmt", true)] {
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

struct PaymentReader<'a> {
    payment_type: PaymentType,
    message_id: &'a str,
    /// The instructing and instructed agents of transactions that name none.
    group_agents: [Option<&'a Element>; 2],
    /// The settlement date of transactions that have none.
    group_date: Option<String>,
    /// The number of payments so far, by `EndToEndId`, that have no better id.
    repeat_counts: BTreeMap<String, usize>,
}

impl PaymentReader<'_> {
    /// Every transaction hashes the group's agents, so their size multiplies the work.
    fn check_group_agents(&self) -> Result<(), StatusReason> {
        const MAX_AGENT_BYTES: usize = 4096;
        let mut agents = self.group_agents.into_iter().flatten();
        agents.find(|agent| agent.compute_size() > MAX_AGENT_BYTES).map_or(Ok(()), |agent| {
            let detail = format!("GrpHdr/{} exceeds {MAX_AGENT_BYTES} bytes", agent.name);
            Err(ReasonCode::InvalidFileFormat.with_detail(detail))
        })
    }

    /// A structural error rejects the whole message, and an invalid amount only its payment.
    fn read_payment(&mut self, transaction: &Element) -> Result<Payment, StatusReason> {
        let payment_type = self.payment_type;
        let ids = PaymentIds::read(transaction.require_element("PmtId")?, "")?;
        let end_to_end_id = ids.end_to_end_id.clone();
        let end_to_end_id =
            end_to_end_id.ok_or_else(|| transaction.describe_absence("PmtId/EndToEndId"))?;
        let id = ids.derive_transfer_id(payment_type);
        let id = id.unwrap_or_else(|| self.assign_fallback_id(&end_to_end_id));
        let instructing_agent = transaction.find_element("InstgAgt")?.or(self.group_agents[0]);
        let instructed_agent = transaction.find_element("InstdAgt")?.or(self.group_agents[1]);
        let debtor = Party::read_debtor(transaction, instructing_agent)?;
        let creditor = Party::read_creditor(transaction, instructed_agent)?;
        let agents = [instructing_agent, instructed_agent];
        // A UETR is unique forever. A bank may use its other ids again on another day.
        let date = transaction.find_text("IntrBkSttlmDt")?.or(self.group_date.as_deref());
        let date = date.filter(|_| ids.uetr.is_none());
        let digest = compute_digest(id, &end_to_end_id, transaction, agents, date);
        let amount = read_amount(transaction.require_element("IntrBkSttlmAmt")?);
        let instruction = amount.map(|(amount, currency)| Instruction {
            id,
            amount,
            currency,
            debtor,
            creditor,
            payment_type,
            end_to_end_id,
            uetr: ids.uetr,
            digest,
        });
        Ok(Payment { ids, instruction })
    }

    fn assign_fallback_id(&mut self, end_to_end_id: &str) -> TransferId {
        let repeat_count = self.repeat_counts.entry(end_to_end_id.to_owned()).or_default();
        *repeat_count += 1;
        derive_fallback_id(self.payment_type, self.message_id, end_to_end_id, *repeat_count - 1)
    }
}
