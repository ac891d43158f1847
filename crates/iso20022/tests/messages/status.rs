//! Resends, status queries and reports.

use jiff::Timestamp;
use uuid::Uuid;
use zledger_iso20022::{
    Body, PaymentStatus, ReportSummary, StatusQuery, StatusReport, parse_message,
};
use zledger_types::{Position, Reason, Status, Transfer, TransferRecord};

use crate::support::{
    Ledger, UETR, edit_message, format_message, format_transaction, parse_instruction,
    parse_payments,
};

fn format_status(status: &PaymentStatus) -> String {
    let reason = status.get_reason().map(|reason| format!(" {}", reason.code.as_str()));
    format!("{}{}", status.get_code(), reason.unwrap_or_default())
}

fn parse_query(content: &str) -> StatusQuery {
    let message = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03'><FIToFIPmtStsReq>\
         <GrpHdr><MsgId>Q-1</MsgId></GrpHdr><TxInf>{content}</TxInf></FIToFIPmtStsReq></Document>"
    );
    match parse_message(message.as_bytes()).unwrap().body {
        Ok(Body::StatusQueries(mut queries)) => queries.remove(0),
        other => panic!("expected status queries: {other:?}"),
    }
}

fn answer_query(content: &str, settled: &[Transfer]) -> String {
    let query = parse_query(content);
    let matches = settled.iter().filter(|it| query.list_transfer_ids().any(|id| id == it.id));
    let position = Position { height: 1, index: 0 };
    let create_record =
        |it: &Transfer| TransferRecord { transfer: it.clone(), status: Status::Settled, position };
    let records: Vec<_> = matches.map(create_record).collect();
    format_status(&query.create_report(&records).status)
}

#[test]
fn outcomes_map_to_codes() {
    let instruction = parse_instruction(edit_message(&[])).unwrap();
    let transfer = Ledger::new().create_transfer(&instruction);
    for (status, expected) in [
        (Status::Settled, "ACSC"),
        (Status::Held, "PDNG"),
        (Status::Rejected(Reason::InsufficientFunds), "RJCT AM04"),
        (Status::Rejected(Reason::AccountNotFound), "RJCT AC03"),
        (Status::Rejected(Reason::AccountFrozen), "RJCT AC06"),
        (Status::Rejected(Reason::CurrencyMismatch), "RJCT AM03"),
        (Status::Refunded(Reason::AccountClosed), "RJCT AC04"),
        (Status::Refunded(Reason::DeadlineExpired), "RJCT AB05"),
    ] {
        assert_eq!(format_status(&instruction.get_status(Some((&transfer, status)))), expected);
    }
}

#[test]
fn other_content_under_the_same_id_is_a_duplicate() {
    let original = Ledger::new().create_transfer(&parse_instruction(edit_message(&[])).unwrap());
    assert!(!original.reference.as_ref().unwrap().contains("Muster"));
    for edit in
        [("12.50", "12.51"), ("EUR", "USD"), ("Erika", "Max"), ("CCCC", "BBBB"), ("E-1", "E-2")]
    {
        let instruction = parse_instruction(edit_message(&[edit])).unwrap();
        let status = instruction.get_status(Some((&original, Status::Settled)));
        assert_eq!(format_status(&status), "RJCT AM05", "{edit:?}");
    }
}

#[test]
fn another_settlement_date_is_a_resend_only_with_a_uetr() {
    let uetr = format!("<UETR>{UETR}</UETR>");
    for (id, expected) in [(&*uetr, "ACSC"), ("<TxId>T-1</TxId>", "RJCT AM05"), ("", "RJCT AM05")] {
        // The first successor is in the transaction, and the second in the group header.
        let parse_dated = |successor: &str, day: u8| {
            let date = format!("<IntrBkSttlmDt>2026-03-0{day}</IntrBkSttlmDt>{successor}");
            parse_instruction(edit_message(&[(&uetr, id), (successor, &date)])).unwrap()
        };
        let original = Ledger::new().create_transfer(&parse_dated("<ChrgBr>", 1));
        for successor in ["<ChrgBr>", "<SttlmInf>"] {
            let statuses = [1, 2].map(|day| {
                let recorded = Some((&original, Status::Settled));
                format_status(&parse_dated(successor, day).get_status(recorded))
            });
            assert_eq!(statuses, ["ACSC", expected], "{id} {successor}");
        }
    }
}

#[test]
fn queries_find_payments_and_never_reject_unknown_ones() {
    let ledger = Ledger::new();
    let create_transfers = |message: String| -> Vec<_> {
        let payments = parse_payments(message).unwrap().into_iter();
        payments.map(|payment| ledger.create_transfer(&payment.instruction.unwrap())).collect()
    };
    let group = "<OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId>\
                 <OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>";
    let by_uetr = format!("<OrgnlUETR>{UETR}</OrgnlUETR>");
    let mut transfers = create_transfers(edit_message(&[]));
    assert_eq!(answer_query(&by_uetr, &[]), "PDNG AG09");
    assert_eq!(answer_query(&by_uetr, &transfers), "ACSC");
    assert_eq!(answer_query("<OrgnlEndToEndId>E-1</OrgnlEndToEndId>", &transfers), "PDNG NARR");

    let cover = edit_message(&[("FIToFICstmrCdtTrf", "FICdtTrf"), ("pacs.008", "pacs.009")]);
    transfers.extend(create_transfers(cover));
    assert_eq!(answer_query(&by_uetr, &transfers), "PDNG NARR");
    assert_eq!(answer_query(&format!("{group}{by_uetr}"), &transfers), "ACSC");

    let by_message = format!("{group}<OrgnlEndToEndId>E-1</OrgnlEndToEndId>");
    let transfers =
        create_transfers(format_message(&vec![format_transaction().replace(UETR, ""); 2]));
    assert_eq!(answer_query(&by_message, &transfers[..1]), "ACSC");
    assert_eq!(answer_query(&by_message, &transfers[1..]), "PDNG NARR");
    assert_eq!(answer_query(&by_message, &transfers), "PDNG NARR");
}

#[test]
fn a_report_keeps_text_and_has_a_group_status() {
    let create_report = |status| {
        let query = parse_query("<OrgnlTxId>&lt;a&gt; &amp; b</OrgnlTxId>");
        zledger_iso20022::TransactionReport { status, ..query.create_report(&[]) }
    };
    let reason = parse_instruction(edit_message(&[("12.50", &"x ".repeat(200))])).unwrap_err();
    let transactions = [PaymentStatus::Settled, PaymentStatus::Rejected(reason.clone())];
    let report = StatusReport {
        original: parse_message(edit_message(&[]).as_bytes()).unwrap().header,
        transactions: Ok(transactions.map(create_report).into()),
    };
    let summary = ReportSummary::parse(&report.encode(Uuid::nil(), Timestamp::UNIX_EPOCH)).unwrap();
    assert_eq!((&*summary.group.original_id, &*summary.group.status), ("M-1", "PART"));
    assert_eq!(summary.transactions[0].original_id, "<a> & b");
    assert_eq!(summary.transactions[1].reason.as_deref(), Some("AM12"));
    assert_eq!(summary.transactions[1].detail.as_deref(), Some(reason.detail.trim_end()));
}

#[test]
fn a_query_for_a_whole_message_is_not_rejected() {
    let message = "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><OrgnlGrpInf><OrgnlMsgId>M\
                   </OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId></OrgnlGrpInf></FIToFIPmtStsReq>";
    let body = parse_message(message.as_bytes()).unwrap().body;
    let Ok(Body::StatusQueries(mut queries)) = body else { panic!("{body:?}") };
    assert_eq!(format_status(&queries.remove(0).create_report(&[]).status), "PDNG NARR");
}
