//! The target for ISO 20022 messages.

use zledger_iso20022::{
    Body, PaymentStatus, QueryContext, ReportContext, ReportSummary, Resolution, Router,
    RoutingContext, StatusReport, TransactionReport, parse_message,
};
use zledger_types::service::Status;
use zledger_types::{BankId, Directory, MAX_REFERENCE_BYTES, ProtocolVersion, RegionId};

use crate::edit::{Edits, select_item};
use crate::fixture::FIXTURE;

const MESSAGES: [&str; 4] = [
    "<?xml version='1.0' encoding='ISO-8859-1'?><E><AppHdr/>\
     <Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf><GrpHdr>\
     <MsgId>M&amp;1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId>\
     <EndToEndId>EEEEEEEEEEEEEEEEEEEEEEEEEEEEEE&#233;</EndToEndId>\
     <UETR>0f8fad5b-d9cb-469f-a165-70867728950e</UETR></PmtId>\
     <IntrBkSttlmAmt Ccy='EUR'>1234567890123.50</IntrBkSttlmAmt>\
     <IntrBkSttlmDt>2027-01-15</IntrBkSttlmDt><SttlmTmReq><RjctTm>23:00:00+08:00</RjctTm></SttlmTmReq>\
     <DbtrAcct><Id><Othr><Id>r0:1:1000</Id></Othr></Id></DbtrAcct>\
     <CdtrAcct><Id><Othr><Id>r1:2:1000</Id></Othr></Id></CdtrAcct>\
     </CdtTrfTxInf></FIToFICstmrCdtTrf></Document></E>",
    "<FICdtTrf xmlns:p='urn:pacs.009.001.08'><p:GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs>\
     <CtrlSum>7.0</CtrlSum></p:GrpHdr><CdtTrfTxInf><PmtId><EndToEndId><![CDATA[E]]></EndToEndId>\
     </PmtId><IntrBkSttlmAmt Ccy='JPY'>7</IntrBkSttlmAmt>\
     <Dbtr><FinInstnId><BICFI>AAAASGSG001</BICFI></FinInstnId></Dbtr></CdtTrfTxInf></FICdtTrf>",
    "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId>\
     <OrgnlMsgNmId>pacs.008</OrgnlMsgNmId></OrgnlGrpInf><OrgnlEndToEndId>E</OrgnlEndToEndId></TxInf>\
     </FIToFIPmtStsReq>",
    "<FIToFIPmtCxlReq><Assgnmt><Id>C</Id><Assgnr><Agt><FinInstnId><BICFI>AAAASGSG</BICFI></FinInstnId>\
     </Agt></Assgnr></Assgnmt><CtrlData><NbOfTxs>1</NbOfTxs><CtrlSum>7</CtrlSum></CtrlData><Undrlyg>\
     <TxInf><OrgnlTxId>T</OrgnlTxId><OrgnlIntrBkSttlmAmt Ccy='JPY'>7</OrgnlIntrBkSttlmAmt></TxInf>\
     </Undrlyg></FIToFIPmtCxlReq>",
];

/// A message debits only its sender, is recognized when resent, and gets a well-formed report.
pub fn translate_message((selector, edits): (u8, Edits)) {
    let bytes = edits.apply(select_item(&MESSAGES, selector).as_bytes());
    let Ok(message) = parse_message(&bytes).map_err(|error| error.to_string()) else { return };
    let ((id, time), genesis) = (Default::default(), &FIXTURE.genesis);
    let context =
        ReportContext { id, time, genesis, region: RegionId(0), version: ProtocolVersion::LATEST };
    let (original, receipts) = (message.header, Vec::new());
    let (reply, count) = if let Some(case) = message.case {
        let transactions = message.body.map(|body| {
            let Body::Cancellations(items) = body else { panic!("only a camt.056 has a case") };
            let context =
                QueryContext { genesis, directory: &Directory::new(genesis), bank: BankId(1) };
            Vec::from_iter(items.into_iter().map(|item| item.create_report(&[], context)))
        });
        let count = transactions.as_ref().map_or(0, Vec::len);
        (
            Resolution { original, case, bank: BankId(1), transactions, receipts }.encode(context),
            count,
        )
    } else {
        let transactions = message.body.map(answer_body);
        let count = transactions.as_ref().map_or(0, Vec::len);
        (
            StatusReport { settlement_times: Default::default(), original, transactions, receipts }
                .encode(context),
            count,
        )
    };
    assert_eq!(ReportSummary::parse(&reply).unwrap().transactions.len(), count);
}

fn answer_body(body: Body) -> Vec<TransactionReport> {
    let (genesis, sender) = (&FIXTURE.genesis, BankId(1));
    let (directory, time_ms) = (&Directory::new(genesis), 1_800_000_000_000);
    let payments = match body {
        Body::Returns(returns) => {
            return zledger_iso20022::report_returns(
                returns
                    .into_iter()
                    .map(|item| (item, Ok(zledger_iso20022::ReturnResult::Conflict))),
            );
        }
        Body::Payments(payments) => payments,
        Body::Cancellations(_) => panic!("a camt.056 has a case"),
        Body::StatusQueries(queries) => {
            return queries
                .into_iter()
                .map(|query| {
                    query.create_report(&[], QueryContext { genesis, directory, bank: sender })
                })
                .collect();
        }
    };
    let router = Router::new(RoutingContext { genesis, directory, time_ms }, sender).unwrap();
    let reports = payments.into_iter().map(|payment| {
        let status = payment.instruction.map_or_else(PaymentStatus::Rejected, |instruction| {
            let transfer = router.route_payment(&instruction).create_transfer(&instruction, true);
            let reference = transfer.get_reference_text().unwrap();
            assert_eq!(transfer.get_version(), ProtocolVersion::V3);
            assert!(
                reference.len() <= MAX_REFERENCE_BYTES && !reference.contains(char::is_control)
            );
            assert_eq!(transfer.debit_account.bank(), sender);
            assert_ne!(transfer.debit_account, transfer.credit_account);
            assert_eq!(
                instruction.get_status(Some((&transfer, Status::Held))),
                PaymentStatus::Held
            );
            PaymentStatus::Held
        });
        TransactionReport {
            ids: payment.ids,
            original: None,
            transfer_id: None,
            status,
            record: None,
            is_received: false,
        }
    });
    reports.collect()
}
