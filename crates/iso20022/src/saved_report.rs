//! Compares a pacs.002 or camt.029 with the transfers in its receipts, for a reader who lacks the message.
//!
//! Each recorded transaction's ids, message type, status, reason code, amount and accounts must agree
//! with its receipt, and an element that a replica does not write is an error. These are reported as not
//! verified: an `OrgnlInstrId` that a resend renewed; an id beside the UETR that the record lacks; a
//! placeholder for a recorded id; a query's `OrgnlMsgNmId` that is no payment type, or is about a JSON
//! transfer; transactions without a record; message ids, `CreDtTm` and explanations; and the
//! `FctvIntrBkSttlmDt` of a hold. That of any other payment must be its block's time.

use jiff::Timestamp;
use serde::Deserialize;
use serde::de::value::{Error, U32Deserializer};
use zledger_api::OutcomeStatus;
use zledger_types::service::Status;
use zledger_types::{
    Genesis, PaymentDetails, PaymentType, Reason, ReturnDetails, Transfer, is_placeholder,
};

use crate::identification::is_substitute_id;
use crate::report::INCOMING_NOTE_PREFIX;
use crate::resolution::get_confirmation_code;
use crate::xml::{Element, parse_document};
use crate::{
    MessageError, PaymentIds, PaymentStatus, ReasonCode, ReportMismatch, ReportSummary,
    StatusReason, TransactionSummary,
};

/// [`ReportSummary`] accepts a second `StsRsnInf` only after `DUPL`, which no outcome has.
const REPEATABLE_NAMES: [&str; 4] = ["TxInfAndSts", "StsRsnInf", "AddtlInf", "Receipt"];
const SETTLEMENT_TIME_NAME: &str = "FctvIntrBkSttlmDt";

/// A pacs.002 or camt.029 from an untrusted source.
#[derive(Debug)]
pub struct SavedReport {
    /// Its statuses and receipts.
    pub summary: ReportSummary,
    document: Element,
}

impl SavedReport {
    /// See [`ReportSummary::parse`].
    pub fn parse(bytes: &[u8]) -> Result<Self, MessageError> {
        let document = parse_document(bytes)?;
        Ok(Self { summary: ReportSummary::read_document(&document)?, document })
    }

    /// Checks that the report has only elements that a replica writes, and that they agree with
    /// `transfers`, which has the signed transfer of each outcome and the time of its block. Returns,
    /// for each outcome, the names of the elements that its record cannot confirm.
    pub fn check_transfers<'a>(
        &self,
        mut transfers: impl Iterator<Item = Option<(&'a Transfer, Timestamp)>>,
        genesis: &Genesis,
    ) -> Result<Vec<Vec<&'static str>>, ReportMismatch> {
        let is_resolution = self.summary.is_resolution;
        let path = if is_resolution { "RsltnOfInvstgtn/CxlDtls" } else { "FIToFIPmtStsRpt" };
        let get_names = if is_resolution { get_resolution_child_names } else { get_child_names };
        let report = check_structure("", &self.document, get_names)
            .and_then(|()| check_confirmation(&self.document, &self.summary))
            .and_then(|()| self.document.require_element(path))
            .map_err(|reason| self.summary.group.create_mismatch_error(&reason.detail))?;
        let mut unverified_ids = Vec::new();
        for (element, summary) in
            report.list_children("TxInfAndSts").zip(&self.summary.transactions)
        {
            if summary.outcome.is_none() {
                if element.children.iter().any(|it| {
                    matches!(&*it.name, "OrgnlTxRef" | "SplmtryData" | SETTLEMENT_TIME_NAME)
                }) {
                    return Err(
                        summary.create_mismatch_error("it describes a record, and has no receipt")
                    );
                }
                continue;
            }
            let transfer = transfers.next().flatten();
            let (transfer, block_time) = transfer
                .ok_or_else(|| summary.create_mismatch_error("its receipt is not of a transfer"))?;
            let result = check_message_name(report, element, transfer).and_then(|name| {
                match is_resolution {
                    true => require_match("CxlStsRsnInf", summary.detail.is_none())?,
                    false => check_reason(summary, transfer)?,
                }
                let time = check_settlement_time(element, summary, transfer, block_time, genesis)?;
                check_reference(element, transfer, genesis)?;
                let ids = check_ids(&PaymentIds::read(element, "Orgnl")?, transfer)?;
                Ok(ids.into_iter().chain(name).chain(time).collect())
            });
            unverified_ids
                .push(result.map_err(|reason| summary.create_mismatch_error(&reason.detail))?);
        }
        Ok(unverified_ids)
    }
}

/// Returns the children that [`StatusReport`](crate::StatusReport) writes in a report with
/// transactions, separated by spaces.
fn get_child_names(parent_name: &str, name: &str) -> &'static str {
    match (parent_name, name) {
        (_, "Document") => "FIToFIPmtStsRpt",
        (_, "FIToFIPmtStsRpt") => "GrpHdr OrgnlGrpInfAndSts TxInfAndSts SplmtryData",
        (_, "GrpHdr") => "MsgId CreDtTm",
        (_, "OrgnlGrpInfAndSts") => "OrgnlMsgId OrgnlMsgNmId GrpSts",
        (_, "OrgnlGrpInf") => "OrgnlMsgId OrgnlMsgNmId",
        (_, "TxInfAndSts") => {
            "OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR TxSts StsRsnInf \
             FctvIntrBkSttlmDt ClrSysRef OrgnlTxRef SplmtryData"
        }
        (_, "StsRsnInf") => "Rsn AddtlInf",
        (_, "Rsn") => "Cd",
        (_, SETTLEMENT_TIME_NAME) => "DtTm",
        (_, "OrgnlTxRef") => "IntrBkSttlmAmt DbtrAcct CdtrAcct",
        (_, "DbtrAcct" | "CdtrAcct") => "Id",
        ("DbtrAcct" | "CdtrAcct", "Id") => "Othr",
        (_, "Othr") => "Id Issr",
        (_, "SplmtryData") => "Envlp",
        ("TxInfAndSts", "Envlp") => "Outcome",
        (_, "Envlp") => "Receipts",
        (_, "Outcome") => "Status Reason Region Height Index",
        (_, "Receipts") => "Receipt",
        _ => "",
    }
}

/// Returns the same for a [`Resolution`](crate::Resolution).
fn get_resolution_child_names(parent_name: &str, name: &str) -> &'static str {
    match name {
        "Document" => "RsltnOfInvstgtn",
        "RsltnOfInvstgtn" => "Assgnmt RslvdCase Sts CxlDtls SplmtryData",
        "Assgnmt" => "Id Assgnr Assgne CreDtTm",
        "RslvdCase" => "Id Cretr",
        "Assgnr" | "Assgne" | "Cretr" => "Agt",
        "Agt" => "FinInstnId",
        "FinInstnId" => "BICFI Othr",
        "Sts" => "Conf",
        "CxlDtls" => "OrgnlGrpInfAndSts TxInfAndSts",
        "OrgnlGrpInfAndSts" => "OrgnlMsgId OrgnlMsgNmId GrpCxlSts",
        "TxInfAndSts" => {
            "CxlStsId RslvdCase OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlClrSysRef \
             OrgnlUETR TxCxlSts CxlStsRsnInf"
        }
        "CxlStsRsnInf" => "Rsn AddtlInf",
        "Receipts" => "Outcome Receipt",
        _ => get_child_names(parent_name, name),
    }
}

/// `parent_name` is that of the nearest ancestor other than `SplmtryData`.
fn check_structure(
    parent_name: &str,
    element: &Element,
    get_names: fn(&str, &str) -> &'static str,
) -> Result<(), StatusReason> {
    let (name, child_names) = (&*element.name, get_names(parent_name, &element.name));
    let reject = |part: &str| {
        let detail = format!("{name} contains {part}, which no receipt covers");
        Err(ReasonCode::InvalidFileFormat.with_detail(detail))
    };
    if !child_names.is_empty() && !element.get_text().is_empty() {
        return reject("text");
    }
    if !element.currency.is_empty() && name != "IntrBkSttlmAmt" {
        return reject("Ccy");
    }
    for child in &element.children {
        if !child_names.split(' ').any(|name| name == child.name) {
            return reject(&child.name);
        }
        if name != "Receipts" && !REPEATABLE_NAMES.contains(&&*child.name) {
            element.find_element(&child.name)?;
        }
        check_structure(if name == "SplmtryData" { parent_name } else { name }, child, get_names)?;
    }
    Ok(())
}

fn require_match(name: &str, is_match: bool) -> Result<(), StatusReason> {
    let describe = || ReasonCode::Narrative.with_detail(format!("{name} differs from the receipt"));
    is_match.then_some(()).ok_or_else(describe)
}

/// Checks what a camt.029 states besides its transactions.
fn check_confirmation(document: &Element, summary: &ReportSummary) -> Result<(), StatusReason> {
    let Some(resolution) = document.find_element("RsltnOfInvstgtn")? else { return Ok(()) };
    let expected = get_confirmation_code(&summary.group.status);
    require_match("Sts/Conf", resolution.find_text("Sts/Conf")? == Some(expected))?;
    let evidence = resolution.find_element("SplmtryData/Envlp/Receipts")?;
    let outcome_count = evidence.map_or(0, |element| element.list_children("Outcome").count());
    let accepted = summary.transactions.iter().filter(|summary| summary.outcome.is_some());
    require_match("Outcome", outcome_count == accepted.count())
}

/// Returns the element's name if it has the time of a credit in another region, which follows its receipt.
fn check_settlement_time(
    transaction: &Element,
    summary: &TransactionSummary,
    transfer: &Transfer,
    block_time: Timestamp,
    genesis: &Genesis,
) -> Result<Option<&'static str>, StatusReason> {
    if transaction.find_element(SETTLEMENT_TIME_NAME)?.is_none() {
        return Ok(None);
    }
    let credit_region = genesis.get_region_name(transfer.credit_account.region());
    let is_hold =
        summary.outcome.as_ref().is_some_and(|outcome| outcome.position.region != credit_region);
    let is_possible = |time| if is_hold { time >= block_time } else { time == block_time };
    require_match(
        SETTLEMENT_TIME_NAME,
        summary.status == "ACSC" && summary.settlement_time.is_some_and(is_possible),
    )?;
    Ok(is_hold.then_some(SETTLEMENT_TIME_NAME))
}

/// Returns the element's name if it repeats a query's type that the record cannot confirm.
fn check_message_name(
    report: &Element,
    transaction: &Element,
    transfer: &Transfer,
) -> Result<Option<&'static str>, StatusReason> {
    const NAME: &str = "OrgnlMsgNmId";
    let recorded = transfer.get_payment_or_return().map(|payment| payment.payment_type);
    let is_recorded = |name: &str| recorded.is_some_and(|it| name.starts_with(it.as_str()));
    let answered = report.find_text("OrgnlGrpInfAndSts/OrgnlMsgNmId")?.unwrap_or_default();
    let query_name = if report.name == "CxlDtls" { "camt.056." } else { "pacs.028." };
    require_match(NAME, is_recorded(answered) || answered.starts_with(query_name))?;
    let quoted = transaction.find_text("OrgnlGrpInf/OrgnlMsgNmId")?;
    let Some(quoted) = quoted.filter(|name| !is_recorded(name)) else { return Ok(None) };
    // A status query can also find a transfer that was sent as JSON. A pacs.004 quotes its original.
    let is_payment_type = PaymentType::ALL.iter().any(|it| quoted.starts_with(it.as_str()));
    require_match(
        NAME,
        recorded.is_none() || !is_payment_type || answered.starts_with("pacs.004."),
    )?;
    Ok(Some(NAME))
}

fn check_reason(summary: &TransactionSummary, transfer: &Transfer) -> Result<(), StatusReason> {
    let status = summary.outcome.as_ref().and_then(|outcome| {
        let reason = parse_reason(&outcome.reason?.to_string())?;
        let is_refund = outcome.status == OutcomeStatus::Refunded;
        let status = if is_refund { Status::Refunded(reason) } else { Status::Rejected(reason) };
        Some(PaymentStatus::from_ledger(transfer, status))
    });
    let code = status.as_ref().and_then(PaymentStatus::get_reason).map(|it| it.code.as_str());
    require_match("Rsn/Cd", summary.reason.as_deref() == code)?;
    // Only a reason code has a free explanation.
    let is_consistent = |detail: &str| match detail.strip_prefix(INCOMING_NOTE_PREFIX) {
        Some(rest) => {
            let bank = rest.split_once(';').filter(|_| code.is_some()).map_or(rest, |it| it.0);
            bank == transfer.debit_account.bank().to_string()
        }
        None => code.is_some(),
    };
    require_match("AddtlInf", summary.detail.as_deref().is_none_or(is_consistent))
}

/// The inverse of [`Reason::as_str`].
fn parse_reason(name: &str) -> Option<Reason> {
    let get_variant = |index| Reason::deserialize(U32Deserializer::<Error>::new(index)).ok();
    (0..).map_while(get_variant).find(|reason| reason.as_str() == name)
}

fn check_reference(
    transaction: &Element,
    transfer: &Transfer,
    genesis: &Genesis,
) -> Result<(), StatusReason> {
    let Some(reference) = transaction.find_element("OrgnlTxRef")? else { return Ok(()) };
    let (amount, currency) = (reference.require_element("IntrBkSttlmAmt")?, transfer.currency);
    require_match("IntrBkSttlmAmt", amount.get_text() == currency.format_amount(transfer.amount))?;
    require_match("Ccy", amount.currency == currency.code())?;
    for (name, id) in [("DbtrAcct", transfer.debit_account), ("CdtrAcct", transfer.credit_account)]
    {
        let account = reference.require_element(name)?.require_element("Id/Othr")?;
        let parts = [account.find_text("Issr")?, account.find_text("Id")?];
        let text = Vec::from_iter(parts.into_iter().flatten()).join(":");
        require_match(name, text == genesis.format_account_id(id))?;
    }
    Ok(())
}

/// Does the same as [`check_ids`] for a return, which keeps some ids of its original.
fn check_original_ids(
    ids: &PaymentIds,
    details: &ReturnDetails,
) -> Result<Vec<&'static str>, StatusReason> {
    let payment = details.content.payment.as_ref();
    let uetr = payment.map_or(Some(details.original_id.0), |payment| payment.uetr);
    let is_recorded = ids.uetr.is_none_or(|stated| Some(stated.into_bytes()) == uetr);
    require_match("OrgnlUETR", is_recorded || ids.has_uetr_of(details.original_id))?;
    let mut unverified_names = Vec::new();
    for (name, stated, recorded) in [
        (
            "OrgnlEndToEndId",
            &ids.end_to_end_id,
            payment.and_then(PaymentDetails::get_end_to_end_id),
        ),
        ("OrgnlTxId", &ids.transaction_id, payment.and_then(PaymentDetails::get_transaction_id)),
        ("OrgnlInstrId", &ids.instruction_id, None),
    ] {
        match stated.as_deref().filter(|id| !is_placeholder(id)).zip(recorded) {
            Some((stated, recorded)) => require_match(name, stated == recorded)?,
            None => unverified_names.extend(stated.as_ref().map(|_| name)),
        }
    }
    Ok(unverified_names)
}

/// Returns the names of the `ids` that the record neither confirms nor contradicts.
fn check_ids(ids: &PaymentIds, transfer: &Transfer) -> Result<Vec<&'static str>, StatusReason> {
    if let Some(details) = transfer.get_return() {
        return check_original_ids(ids, details);
    }
    let payment = transfer.get_payment();
    let payment = payment.as_deref();
    // The id of a transfer that was sent as JSON stands for the UETR of a pacs.008.
    let payment_type = payment.map_or(PaymentType::Customer, |it| it.payment_type);
    let has_uetr = ids.uetr.is_some();
    let has_derived_id = ids.derive_transfer_id(payment_type) == Some(transfer.id);
    require_match("OrgnlUETR", !has_uetr || has_derived_id)?;

    let [end_to_end_id, transaction_id, instruction_id] =
        [&ids.end_to_end_id, &ids.transaction_id, &ids.instruction_id]
            .map(|id| id.as_deref().filter(|id| !is_placeholder(id)));
    let summary = payment.and_then(|payment| payment.summary.as_ref());
    // Each item is a name, and whether the id is the recorded one if that is known.
    let mut comparisons = Vec::new();
    if let Some(id) = end_to_end_id {
        let is_match = match (payment, summary) {
            (None, _) if transfer.get_reference_text() == Some(id) => Some(true),
            (None, _) => (!has_uetr).then_some(false),
            (Some(payment), Some(summary)) if payment.end_to_end_id.is_empty() => {
                (!id.starts_with(&summary.end_to_end_prefix)).then_some(false)
            }
            (Some(payment), _) => Some(payment.end_to_end_id == id),
        };
        comparisons.push(("OrgnlEndToEndId", is_match));
    }
    let is_compared = |id: &&str| (has_uetr || !has_derived_id) && !is_substitute_id(id, transfer);
    if let Some(id) = transaction_id.filter(is_compared) {
        let is_match = payment.and_then(PaymentDetails::get_transaction_id).map(|it| it == id);
        // A summary does not keep the `TxId` beside a UETR.
        let can_be_absent =
            has_uetr || (summary.is_some() && payment.is_some_and(|it| it.uetr.is_some()));
        comparisons.push(("OrgnlTxId", is_match.or((!can_be_absent).then_some(false))));
    }
    if let Some(id) = instruction_id {
        let is_match = payment.is_some_and(|it| it.get_instruction_id() == Some(id));
        // A resend may renew an `InstrId` that is not its only id.
        let has_other_id = has_uetr || transaction_id.or(end_to_end_id).is_some();
        let is_known = is_match || (!has_other_id && summary.is_none());
        comparisons.push(("OrgnlInstrId", is_known.then_some(is_match)));
    }
    // A query or a resend may have a placeholder for a recorded id.
    let recorded_ids = [
        (
            "OrgnlEndToEndId",
            &ids.end_to_end_id,
            payment.and_then(PaymentDetails::get_end_to_end_id),
        ),
        ("OrgnlTxId", &ids.transaction_id, payment.and_then(PaymentDetails::get_transaction_id)),
        ("OrgnlInstrId", &ids.instruction_id, payment.and_then(PaymentDetails::get_instruction_id)),
    ];
    for (name, stated, recorded) in recorded_ids {
        if recorded.is_some() && stated.as_deref().is_some_and(is_placeholder) {
            comparisons.push((name, None));
        }
    }
    comparisons.iter().try_for_each(|(name, it)| require_match(name, *it != Some(false)))?;
    Ok(comparisons.into_iter().filter(|it| it.1.is_none()).map(|it| it.0).collect())
}
