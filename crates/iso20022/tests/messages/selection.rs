//! A return or a cancellation needs the only payment that matches.

use zledger_iso20022::{Body, RoutingContext, parse_message};
use zledger_types::service::{Status, TransferRecord};
use zledger_types::{BankId, ProtocolVersion, TransferId};

use crate::cancellation::parse_cancellations;
use crate::resends::format_payment;
use crate::status::parse_query;
use crate::support::{Ledger, format_message, format_status};
use crate::versions::create_chain;

/// Returns the transfer that a cancellation by the sender and a return by the receiver select, if their
/// `TxInf` has `ids`.
pub fn select_transfers(
    ids: &str,
    records: &[TransferRecord],
    is_truncated: bool,
) -> [Option<TransferId>; 2] {
    let (ledger, records) = (Ledger::new(), Vec::from_iter(records));
    let content = format!("<Undrlyg><TxInf>{ids}</TxInf></Undrlyg>");
    let mut cancellation = parse_cancellations(&content).unwrap().remove(0);
    let message = format!(
        "<PmtRtr><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>R</RtrId>{ids}\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>1</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>"
    );
    let Ok(Body::Returns(mut returns)) = parse_message(message.as_bytes()).unwrap().body else {
        panic!("expected a pacs.004: {message}");
    };
    if is_truncated {
        cancellation.query.mark_search_truncated();
        returns[0].query.mark_search_truncated();
    }
    let context =
        RoutingContext { genesis: &ledger.genesis, directory: &ledger.directory, time_ms: 0 };
    [
        cancellation.create_report(&records, ledger.get_query_context()).transfer_id,
        returns[0].select_original(records, BankId(3), context).ok().map(|it| it.transfer.id),
    ]
}

/// Returns two paid records with the `TxId` `T`, of which only the second has a UETR.
fn create_records() -> Vec<TransferRecord> {
    let payments = ["EndToEndId=F TxId=T UETR=1", "EndToEndId=E TxId=T"].map(format_payment);
    create_chain(ProtocolVersion::LATEST, &format_message(&payments)).records
}

#[test]
fn a_transaction_id_that_two_payments_have_selects_neither() {
    let (records, ids) = (create_records(), "<OrgnlTxId>T</OrgnlTxId>");
    let first = [Some(records[0].transfer.id); 2];
    assert_eq!(select_transfers(ids, &records, false), [None; 2]);
    assert_eq!(select_transfers(ids, &records[..1], false), first);
    let distinct_ids = format!("<OrgnlEndToEndId>E</OrgnlEndToEndId>{ids}");
    assert_eq!(select_transfers(&distinct_ids, &records, false), first);
}

#[test]
fn a_truncated_search_selects_no_payment() {
    let records = create_records();
    assert_eq!(select_transfers("<OrgnlTxId>T</OrgnlTxId>", &records[..1], true), [None; 2]);
}

#[test]
fn a_query_that_matches_a_settled_and_a_held_payment_has_the_status_of_neither() {
    let (ledger, mut records) = (Ledger::new(), create_records());
    records[1].status = Status::Held;
    let report = parse_query("<OrgnlTxId>T</OrgnlTxId>")
        .create_report(&Vec::from_iter(&records), ledger.get_query_context());
    assert_eq!(format_status(&report.status), "PDNG NARR");
}
