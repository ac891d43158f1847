//! A return has the identity rules of a payment, and is never taken for its original.

use jiff::Timestamp;
use uuid::Uuid;
use zledger_iso20022::{
    Body, PaymentReturn, ReportContext, ReportMismatch, ReportSummary, ReturnResult,
    RoutingContext, SavedReport, StatusReport, TransactionReport, parse_message, report_returns,
};
use zledger_types::service::TransferRecord;
use zledger_types::{BankId, RegionId};

use crate::chain::Chain;
use crate::support::{Ledger, UETR, edit_message, format_status};

const RECEIVER: BankId = BankId(3);
const FLAG: &str = "<PssblDplct>true</PssblDplct>";

/// Formats a pacs.004 with one `TxInf` for each `RtrId` and amount.
fn format_returns(header: &str, returns: &[(&str, u64)]) -> String {
    let transactions = returns.iter().map(|(id, amount)| {
        format!(
            "<TxInf><RtrId>{id}</RtrId><OrgnlEndToEndId>E-1</OrgnlEndToEndId>\
             <OrgnlUETR>{UETR}</OrgnlUETR>\
             <RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt></TxInf>"
        )
    });
    format!(
        "<E><AppHdr>{header}</AppHdr><PmtRtr><GrpHdr><MsgId>M</MsgId><NbOfTxs>{}</NbOfTxs>\
         </GrpHdr>{}</PmtRtr></E>",
        returns.len(),
        String::from_iter(transactions)
    )
}

/// The payment of 12.50 EUR from bank 1, and the returns that its receiver has sent.
struct ReturnHistory {
    ledger: Ledger,
    originals: Vec<TransferRecord>,
    returns: Chain,
}

impl ReturnHistory {
    fn new() -> Self {
        let (ledger, mut chain) = (Ledger::new(), Chain::default());
        chain.record_message(&ledger, &edit_message(&[]));
        Self { ledger, originals: chain.records, returns: Chain::default() }
    }

    fn create_reports(&mut self, message: &str) -> Vec<TransactionReport> {
        let Ok(Body::Returns(returns)) = parse_message(message.as_bytes()).unwrap().body else {
            panic!("expected a pacs.004: {message}");
        };
        let Ledger { genesis, directory, .. } = &self.ledger;
        let context = RoutingContext { genesis, directory, time_ms: 0 };
        let record_return = |item: PaymentReturn| {
            let original = item.select_original(self.originals.iter().collect(), RECEIVER, context);
            let submission =
                original.and_then(|original| item.create_submission(original, context));
            let result = submission.map(|mut submission| {
                let records = Vec::from_iter(self.returns.records.iter().rev());
                let is_in_message = |id: &str| message.contains(&format!("<RtrId>{id}<"));
                if let Some(result) = submission.resolve_result(&records, is_in_message) {
                    return result;
                }
                records.into_iter().for_each(|record| submission.cursor.advance(Some(record)));
                let transfer = submission.cursor.create_transfer(&submission.request).unwrap();
                ReturnResult::Recorded(self.returns.record_transfer(transfer))
            });
            (item, result)
        };
        report_returns(returns.into_iter().map(record_return))
    }

    fn submit_returns(&mut self, header: &str, returns: &[(&str, u64)]) -> String {
        let reports = self.create_reports(&format_returns(header, returns));
        Vec::from_iter(reports.iter().map(|report| format_status(&report.status))).join(", ")
    }
}

#[test]
fn a_return_is_not_indexed_or_matched_as_its_original() {
    let mut history = ReturnHistory::new();
    assert_eq!(history.submit_returns("", &[("A", 5)]), "ACSC");
    let ReturnHistory { ledger, returns, .. } = &history;
    let transfer = &returns.records[0].transfer;
    assert_eq!((transfer.get_payment(), transfer.list_payment_keys()), (None, Vec::new()));
    let uetr = format!("<OrgnlUETR>{UETR}</OrgnlUETR>");
    let reference = format!("<ClrSysRef>{}</ClrSysRef>", Uuid::from(transfer.id).simple());
    let format_group = |name| {
        format!(
            "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>{name}</OrgnlMsgNmId></OrgnlGrpInf>"
        )
    };
    for (content, expected) in [
        (uetr.clone(), "PDNG AG09"),
        (format_group("pacs.004") + &uetr, "PDNG NARR"),
        (format_group("pacs.008") + &uetr + &reference, "PDNG NARR"),
        (format_group("pacs.004") + &uetr + &reference, "ACSC"),
        (reference, "ACSC"),
    ] {
        assert_eq!(returns.respond_to_query(ledger, &content), expected, "{content}");
    }
}

#[test]
fn a_query_about_a_return_does_not_get_the_status_of_its_original() {
    let ReturnHistory { ledger, originals, .. } = ReturnHistory::new();
    let chain = Chain { records: originals, ..Chain::default() };
    let group = "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004</OrgnlMsgNmId></OrgnlGrpInf>";
    for id in ["OrgnlUETR", "ClrSysRef"].map(|name| format!("<{name}>{UETR}</{name}>")) {
        assert_eq!(chain.respond_to_query(&ledger, &id), "ACSC");
        assert_eq!(chain.respond_to_query(&ledger, &format!("{group}{id}")), "PDNG NARR");
    }
}

#[test]
fn a_return_without_its_own_id_is_refused_and_not_recorded() {
    let mut history = ReturnHistory::new();
    assert_eq!(history.submit_returns("", &[("", 1), ("NOTPROVIDED", 1)]), "RJCT FF01, RJCT FF01");
    assert!(history.returns.records.is_empty());
}

#[test]
fn a_flagged_copy_with_another_id_is_not_paid_in_either_order() {
    for [first, second] in [["", FLAG], [FLAG, ""], [FLAG, FLAG]] {
        let mut history = ReturnHistory::new();
        assert_eq!(history.submit_returns(first, &[("A", 2)]), "ACSC");
        assert_eq!(history.submit_returns(second, &[("B", 2), ("C", 3)]), "PDNG DUPL, ACSC");
        assert_eq!(history.returns.count_settled(), 2);
        // A message that has both shows that they are two returns.
        assert_eq!(history.submit_returns(second, &[("A", 2), ("B", 2)]), "ACSC, ACSC");
        assert_eq!(history.returns.count_settled(), 3);
    }
    let mut history = ReturnHistory::new();
    assert_eq!(["A", "B"].map(|id| history.submit_returns("", &[(id, 2)])), ["ACSC"; 2]);
}

#[test]
fn a_copy_for_information_leaves_the_id_to_its_original() {
    let (mut history, copy) = (ReturnHistory::new(), "<CpyDplct>COPY</CpyDplct>");
    assert_eq!(history.submit_returns(copy, &[("A", 2)]), "RJCT AG03");
    assert!(history.returns.records.is_empty());
    assert_eq!(["", copy].map(|header| history.submit_returns(header, &[("A", 2)])), ["ACSC"; 2]);
    assert_eq!(history.returns.count_settled(), 1);
}

#[test]
fn a_paid_return_is_not_rejected_once_a_second_payment_has_the_ids_of_its_original() {
    let mut history = ReturnHistory::new();
    assert_eq!(history.submit_returns("", &[("A", 2)]), "ACSC");
    let mut other = history.originals[0].clone();
    other.transfer.debit_account = history.ledger.genesis.parse_account_id("sg:2:20").unwrap();
    history.originals.push(other);
    assert_eq!(history.submit_returns("", &[("A", 2)]), "PDNG NARR");
}

#[test]
fn a_return_that_precedes_its_original_is_not_rejected_because_a_copy_can_be_paid() {
    let mut history = ReturnHistory::new();
    let originals = std::mem::take(&mut history.originals);
    assert_eq!(history.submit_returns("", &[("A", 2)]), "PDNG AG09");
    history.originals = originals;
    assert_eq!(history.submit_returns("", &[("A", 2)]), "ACSC");
}

/// Encodes the report of `message`, in which each record has settled at the epoch.
fn encode_report(history: &mut ReturnHistory, message: &str, region: RegionId) -> String {
    let reports = history.create_reports(message);
    let records = reports.iter().filter_map(|report| report.record.as_ref());
    let report = StatusReport {
        original: parse_message(message.as_bytes()).unwrap().header,
        settlement_times: records.map(|record| (record.position, Timestamp::UNIX_EPOCH)).collect(),
        transactions: Ok(reports),
        receipts: Vec::new(),
    };
    let Ledger { ref genesis, version, time, .. } = history.ledger;
    let context = ReportContext { id: Uuid::nil(), time, genesis, region, version };
    String::from_utf8(report.encode(context)).unwrap()
}

#[test]
fn a_saved_report_is_compared_with_the_ids_and_the_time_of_its_return() {
    let (mut history, message) = (ReturnHistory::new(), format_returns("", &[("A", 2)]));
    let [report, held_report] =
        [0, 1].map(|region| encode_report(&mut history, &message, RegionId(region)));
    let check_report = |text: &str| -> Result<_, ReportMismatch> {
        let transfers = [Some((&history.returns.records[0].transfer, Timestamp::UNIX_EPOCH))];
        let report = SavedReport::parse(text.as_bytes()).unwrap();
        Ok(report.check_transfers(transfers.into_iter(), &history.ledger.genesis)?.concat())
    };
    assert_eq!(check_report(&report), Ok(Vec::new()));
    assert_eq!(check_report(&held_report), Ok(vec!["FctvIntrBkSttlmDt"]));
    for (old, new, expected) in [
        (">E-1<", ">E-2<", "OrgnlEndToEndId"),
        (">0f8f", ">1f8f", "OrgnlUETR"),
        (">1970-", ">1971-", "FctvIntrBkSttlmDt"),
        (">pacs.004", ">pacs.008", "OrgnlMsgNmId"),
    ] {
        let error = check_report(&report.replace(old, new)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn only_a_return_is_rejected_for_its_amount_without_a_receipt() {
    let report =
        encode_report(&mut ReturnHistory::new(), &format_returns("", &[("", 2)]), RegionId(0));
    let is_proven = |code: &str, name: &str| {
        let text = report.replace("FF01", code).replace("pacs.004", name);
        ReportSummary::parse(text.as_bytes()).unwrap().to_batch_reply().is_ok()
    };
    assert!(is_proven("AM09", "pacs.004") && !is_proven("AM09", "pacs.008"));
    assert!(!is_proven("AG09", "pacs.004") && !is_proven("NARR", "pacs.004"));
}

#[test]
fn a_resend_may_have_a_version_that_wraps_its_parties() {
    let [old, new, other] =
        ["<Nm>A</Nm>", "<Pty><Nm>A</Nm></Pty>", "<Pty><Nm>B</Nm></Pty>"].map(|party| {
            let reference = format!("<OrgnlTxRef><Dbtr>{party}</Dbtr></OrgnlTxRef></TxInf>");
            format_returns("", &[("R", 1)]).replace("</TxInf>", &reference)
        });
    for messages in [[&old, &new, &other], [&new, &old, &other]] {
        let mut history = ReturnHistory::new();
        let statuses = messages.map(|it| format_status(&history.create_reports(it)[0].status));
        assert_eq!(statuses, ["ACSC", "ACSC", "RJCT AM05"]);
        assert_eq!(history.returns.records.len(), 1);
    }
}
