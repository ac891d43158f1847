//! Resends, status queries and reports.

use jiff::Timestamp;
use uuid::Uuid;
use zledger_iso20022::{
    Body, PaymentStatus, ReportContext, ReportSummary, SavedReport, StatusQuery, StatusReport,
    parse_message,
};
use zledger_types::service::{Status, TransferRecord};
use zledger_types::{Position, ProtocolVersion, Reason, RegionId, Transfer};

use crate::support::{
    Ledger, UETR, edit_message, format_account, format_message, format_status, format_transaction,
    parse_instruction, parse_payments,
};

pub fn parse_query(content: &str) -> StatusQuery {
    let message = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03'><FIToFIPmtStsReq>\
         <GrpHdr><MsgId>Q-1</MsgId></GrpHdr><TxInf>{content}</TxInf></FIToFIPmtStsReq></Document>"
    );
    match parse_message(message.as_bytes()).unwrap().body {
        Ok(Body::StatusQueries(mut queries)) => queries.remove(0),
        other => panic!("expected status queries: {other:?}"),
    }
}

fn respond_to_query(content: &str, settled: &[Transfer]) -> String {
    let query = parse_query(content);
    let matches =
        settled.iter().filter(|transfer| query.list_transfer_ids().any(|id| id == transfer.id));
    let position = Position { height: 1, index: 0 };
    let create_record = |recorded: &Transfer| TransferRecord {
        time_ms: 0,
        transfer: recorded.clone(),
        status: Status::Settled,
        position,
    };
    let records: Vec<_> = matches.map(create_record).collect();
    let records = Vec::from_iter(&records);
    format_status(&query.create_report(&records, Ledger::new().get_query_context()).status)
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
        (Status::Refunded(Reason::DeadlineExpired), "RJCT TM01"),
    ] {
        assert_eq!(format_status(&instruction.get_status(Some((&transfer, status)))), expected);
    }
}

#[test]
fn other_content_under_the_same_id_is_a_duplicate() {
    let original = Ledger::new().create_transfer(&parse_instruction(edit_message(&[])).unwrap());
    assert!(!format!("{original:?}").contains("Muster"));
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
    assert_eq!(respond_to_query(&by_uetr, &[]), "PDNG AG09");
    assert_eq!(respond_to_query(&by_uetr, &transfers), "ACSC");
    assert_eq!(respond_to_query("<OrgnlEndToEndId>E-1</OrgnlEndToEndId>", &transfers), "PDNG NARR");

    let cover = edit_message(&[("FIToFICstmrCdtTrf", "FICdtTrf"), ("pacs.008", "pacs.009")]);
    transfers.extend(create_transfers(cover));
    assert_eq!(respond_to_query(&by_uetr, &transfers), "PDNG NARR");
    assert_eq!(respond_to_query(&format!("{group}{by_uetr}"), &transfers), "ACSC");

    let by_message = format!("{group}<OrgnlEndToEndId>E-1</OrgnlEndToEndId>");
    let transfers =
        create_transfers(format_message(&vec![format_transaction().replace(UETR, ""); 2]));
    assert_eq!(respond_to_query(&by_message, &transfers[..1]), "PDNG NARR");
    assert_eq!(respond_to_query(&by_message, &transfers[1..]), "PDNG NARR");
    assert_eq!(respond_to_query(&by_message, &transfers), "PDNG NARR");
}

#[test]
fn a_report_keeps_text_and_has_a_group_status() {
    let genesis = &Ledger::new().genesis;
    let create_report = |status| {
        let query = parse_query("<OrgnlTxId>&lt;a&gt; &amp; b</OrgnlTxId>");
        zledger_iso20022::TransactionReport {
            status,
            ..query.create_report(&[], Ledger::new().get_query_context())
        }
    };
    let reason = parse_instruction(edit_message(&[("12.50", &"x ".repeat(200))])).unwrap_err();
    let transactions = [PaymentStatus::Settled, PaymentStatus::Rejected(reason.clone())];
    let report = StatusReport {
        settlement_times: Default::default(),
        original: parse_message(edit_message(&[]).as_bytes()).unwrap().header,
        transactions: Ok(transactions.map(create_report).into()),
        receipts: Vec::new(),
    };
    let (id, time, region) = (Uuid::nil(), Timestamp::UNIX_EPOCH, RegionId(0));
    let summary = ReportSummary::parse(&report.encode(ReportContext {
        id,
        time,
        genesis,
        region,
        version: ProtocolVersion::LATEST,
    }))
    .unwrap();
    assert_eq!((&*summary.group.original_id, &*summary.group.status), ("M-1", "PART"));
    assert_eq!(summary.transactions[0].original_id, "<a> & b");
    assert_eq!(summary.transactions[1].reason.as_deref(), Some("AM12"));
    assert_eq!(summary.transactions[1].detail.as_deref(), Some(reason.detail.trim_end()));
}

#[test]
fn a_group_is_partly_accepted_only_if_a_payment_is_settled() {
    let (ledger, message) = (Ledger::new(), edit_message(&[("12.50", "0")]));
    let reason = parse_instruction(&message).unwrap_err();
    let create_report = || parse_query("").create_report(&[], ledger.get_query_context());
    for (version, expected) in [(ProtocolVersion::V3, "PART"), (ProtocolVersion::V4, "")] {
        let status = PaymentStatus::Rejected(reason.clone());
        let rejected = zledger_iso20022::TransactionReport { status, ..create_report() };
        let report = StatusReport {
            settlement_times: Default::default(),
            original: parse_message(message.as_bytes()).unwrap().header,
            transactions: Ok(vec![create_report(), rejected]),
            receipts: Vec::new(),
        };
        let (id, time, region, genesis) = (Uuid::nil(), ledger.time, RegionId(0), &ledger.genesis);
        let bytes = report.encode(ReportContext { id, time, genesis, region, version });
        let summary = ReportSummary::parse(&bytes).unwrap();
        assert_eq!(summary.group.status, expected);
        assert!(summary.to_batch_reply().is_ok());
    }
}

#[test]
fn a_query_for_a_whole_message_is_not_rejected() {
    let message = "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><OrgnlGrpInf><OrgnlMsgId>M\
                   </OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId></OrgnlGrpInf></FIToFIPmtStsReq>";
    let body = parse_message(message.as_bytes()).unwrap().body;
    let Ok(Body::StatusQueries(mut queries)) = body else { panic!("{body:?}") };
    let report = queries.remove(0).create_report(&[], Ledger::new().get_query_context());
    assert_eq!(format_status(&report.status), "PDNG NARR");
}

#[test]
fn a_query_is_answered_only_about_the_payment_that_it_describes() {
    let transfers = [Ledger::new().create_transfer(&parse_instruction(edit_message(&[])).unwrap())];
    let describe = |content: &str| format!("<OrgnlTxRef>{content}</OrgnlTxRef>");
    for (content, expected) in [
        ("<OrgnlEndToEndId>E-1</OrgnlEndToEndId>".to_owned(), "ACSC"),
        ("<OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId>".to_owned(), "ACSC"),
        ("<OrgnlEndToEndId>E-2</OrgnlEndToEndId>".to_owned(), "PDNG NARR"),
        (describe("<IntrBkSttlmAmt Ccy='EUR'>12.5</IntrBkSttlmAmt>"), "ACSC"),
        (describe("<IntrBkSttlmAmt Ccy='EUR'>125</IntrBkSttlmAmt>"), "PDNG NARR"),
        (describe(&format_account("DbtrAcct", "sg:1:10")), "ACSC"),
        (describe(&format_account("DbtrAcct", "sg:2:20")), "PDNG NARR"),
        (describe(&format_account("CdtrAcct", "fra:3:31")), "PDNG NARR"),
    ] {
        let query = format!("<OrgnlUETR>{UETR}</OrgnlUETR>{content}");
        assert_eq!(respond_to_query(&query, &transfers), expected, "{content}");
    }
    let by_ledger_id = format!("<ClrSysRef>{}</ClrSysRef>", UETR.replace('-', ""));
    assert_eq!(respond_to_query(&by_ledger_id, &transfers), "ACSC");
}

#[test]
fn a_query_for_too_many_messages_is_not_shortened() {
    let group =
        "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>p</OrgnlMsgNmId></OrgnlGrpInf>";
    let groups = group.repeat(zledger_types::MAX_BATCH_SIZE + 1);
    let message =
        format!("<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr>{groups}</FIToFIPmtStsReq>");
    assert_eq!(parse_message(message.as_bytes()).unwrap().body.unwrap_err().code.as_str(), "AM18");
}

#[test]
fn a_report_is_proven_only_by_one_receipt_for_each_of_its_payments() {
    let ledger = Ledger::new();
    let transfer = ledger.create_transfer(&parse_instruction(edit_message(&[])).unwrap());
    let check_report = |message: &str, count| {
        let position = Position { height: 1, index: 0 };
        let record = TransferRecord {
            time_ms: 0,
            transfer: transfer.clone(),
            status: Status::Settled,
            position,
        };
        let query = || parse_query(&format!("<OrgnlUETR>{UETR}</OrgnlUETR>"));
        let reports =
            (0..count).map(|_| query().create_report(&[&record], ledger.get_query_context()));
        let original = parse_message(edit_message(&[]).as_bytes()).unwrap().header;
        let report = StatusReport {
            settlement_times: Default::default(),
            original,
            transactions: Ok(reports.collect()),
            receipts: Vec::new(),
        };
        let (id, time, region) = (Uuid::nil(), Timestamp::UNIX_EPOCH, RegionId(0));
        let bytes = report.encode(ReportContext {
            id,
            time,
            genesis: &ledger.genesis,
            region,
            version: ledger.version,
        });
        ReportSummary::parse(&bytes)
            .unwrap()
            .check_message(message.as_bytes(), |_| Some(&transfer))
            .is_ok()
    };
    assert!(check_report(&edit_message(&[]), 1));
    assert!(!check_report(&edit_message(&[]), 0));
    assert!(!check_report(&format_message(&[format_transaction(), format_transaction()]), 2));
    for edit in [("M-1", "M-2"), ("12.50", "125.00"), ("Erika", "Max"), ("0f8f", "1f8f")] {
        assert!(!check_report(&edit_message(&[edit]), 1), "{edit:?}");
    }
}

#[test]
fn a_query_does_not_deny_a_placeholder_payment_of_release_0_1() {
    let reference = Some("NOTPROVIDED [pacs.008 digest=084e4a751f1abe8f]".into());
    let transfer = Transfer { reference, ..crate::versions::create_placeholder_transfer() };
    let query = "<OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>\
                 </OrgnlGrpInf><OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId>\
                 <OrgnlTxId>NOTPROVIDED</OrgnlTxId>";
    assert_eq!(respond_to_query(query, &[]), "PDNG NARR");
    assert_eq!(respond_to_query(query, &[transfer]), "PDNG NARR");
    let query = query.replace("<OrgnlEndToEndId>NOTPROVIDED", "<OrgnlEndToEndId>E-1");
    assert_eq!(respond_to_query(&query, &[]), "PDNG NARR");
    assert_eq!(
        respond_to_query(&query, &[crate::versions::create_placeholder_transfer()]),
        "PDNG NARR"
    );
}

/// An old record: this reply of release 0.2 has the same bytes as a report with an edited `TxId`.
#[test]
#[should_panic(expected = "OrgnlTxId differs from the receipt")]
fn a_report_of_release_0_2_about_another_transaction_id_verifies() {
    let (ledger, message) = (Ledger::new(), edit_message(&[("<UETR>", "<TxId>T-1</TxId><UETR>")]));
    let transfer = ledger.create_transfer(&parse_instruction(message.clone()).unwrap());
    let position = Position { height: 1, index: 0 };
    let record = TransferRecord { transfer, status: Status::Settled, position, time_ms: 0 };
    let mut transaction = parse_query(&format!("<OrgnlUETR>{UETR}</OrgnlUETR>"))
        .create_report(&[&record], ledger.get_query_context());
    transaction.ids.transaction_id = Some("T-2".into());
    let original = parse_message(message.as_bytes()).unwrap().header;
    let report = StatusReport {
        settlement_times: Default::default(),
        original,
        transactions: Ok(vec![transaction]),
        receipts: Vec::new(),
    };
    let (id, time, region) = (Uuid::nil(), Timestamp::UNIX_EPOCH, RegionId(0));
    let bytes = report.encode(ReportContext {
        id,
        time,
        genesis: &ledger.genesis,
        region,
        version: ledger.version,
    });
    let transfers = [Some((&record.transfer, time))].into_iter();
    SavedReport::parse(&bytes).unwrap().check_transfers(transfers, &ledger.genesis).unwrap();
}
