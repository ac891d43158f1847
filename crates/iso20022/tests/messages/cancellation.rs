//! A camt.056 cancels only the payments that it names without contradiction.

use zledger_iso20022::{Body, Cancellation, CancellationStatus, StatusReason, parse_message};
use zledger_types::Position;
use zledger_types::service::{Status, TransferRecord};

use crate::support::{Ledger, edit_message, parse_instruction};

pub fn parse_cancellations(content: &str) -> Result<Vec<Cancellation>, StatusReason> {
    let message = format!(
        "<E><AppHdr/><Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'>\
         <FIToFIPmtCxlReq><Assgnmt><Id>C-1</Id></Assgnmt>{content}</FIToFIPmtCxlReq></Document></E>"
    );
    match parse_message(message.as_bytes()).unwrap().body? {
        Body::Cancellations(cancellations) => Ok(cancellations),
        other => panic!("expected cancellations: {other:?}"),
    }
}

#[test]
fn a_request_that_cannot_be_honoured_whole_is_rejected() {
    let group =
        "<OrgnlGrpInfAndCxl><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>";
    let item = "<TxInf><OrgnlTxId>T</OrgnlTxId><OrgnlIntrBkSttlmAmt Ccy='EUR'>2</OrgnlIntrBkSttlmAmt></TxInf>";
    let two_items = format!("<Undrlyg>{item}</Undrlyg>").repeat(2);
    let with_control = |fields: &str| format!("<CtrlData>{fields}</CtrlData>{two_items}");
    let valid = with_control("<NbOfTxs>2</NbOfTxs><CtrlSum>4.0</CtrlSum>");
    assert_eq!(parse_cancellations(&valid).unwrap().len(), 2);
    for (content, expected) in [
        (String::new(), "no Undrlyg"),
        (format!("<Undrlyg>{group}</OrgnlGrpInfAndCxl></Undrlyg>{two_items}"), "whole message"),
        (
            format!("<Undrlyg>{group}<GrpCxl>true</GrpCxl></OrgnlGrpInfAndCxl>{item}</Undrlyg>"),
            "whole message",
        ),
        (with_control("<NbOfTxs>1</NbOfTxs>"), "NbOfTxs"),
        (with_control("<NbOfTxs>2</NbOfTxs><CtrlSum>2</CtrlSum>"), "CtrlSum"),
        (format!("<Undrlyg>{}</Undrlyg>", item.repeat(8193)), "the limit is 8192"),
    ] {
        let detail = parse_cancellations(&content).unwrap_err().detail;
        assert!(detail.contains(expected), "{detail}");
    }
}

#[test]
fn a_contradicting_detail_selects_no_payment() {
    let ledger = Ledger::new();
    let transfer = ledger.create_transfer(&parse_instruction(edit_message(&[])).unwrap());
    let (id, currency) = (transfer.id, transfer.currency);
    let amount = currency.format_amount(transfer.amount);
    let uetr = transfer.get_payment().unwrap().uetr.map(uuid::Uuid::from_bytes).unwrap();
    let record = TransferRecord {
        time_ms: 0,
        transfer,
        status: Status::Held,
        position: Position { height: 1, index: 0 },
    };
    let select = |details: &str| {
        let content =
            format!("<Undrlyg><TxInf><OrgnlUETR>{uetr}</OrgnlUETR>{details}</TxInf></Undrlyg>");
        parse_cancellations(&content)
            .unwrap()
            .remove(0)
            .create_report(&[&record], ledger.get_query_context())
    };
    let format_amount = |amount: &str| {
        format!("<OrgnlIntrBkSttlmAmt Ccy='{}'>{amount}</OrgnlIntrBkSttlmAmt>", currency.code())
    };
    assert_eq!(select(&format_amount(&amount)).transfer_id, Some(id));
    for details in [format_amount("987"), "<OrgnlEndToEndId>other</OrgnlEndToEndId>".into()] {
        let report = select(&details);
        assert!(matches!(report.status, CancellationStatus::Ambiguous(_)), "{details}");
        assert_eq!(report.transfer_id, None);
    }
    // The ledger's own id outranks the UETR.
    let report = select(&format!("<OrgnlClrSysRef>{}</OrgnlClrSysRef>", "1".repeat(32)));
    assert!(matches!(report.status, CancellationStatus::Ambiguous(_)));
    assert_eq!(report.transfer_id, None);
}
