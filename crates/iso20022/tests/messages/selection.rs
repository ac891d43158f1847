//! A return or a cancellation needs the only payment that matches.

use zledger_iso20022::{Body, RoutingContext, parse_message};
use zledger_types::service::{Status, TransferRecord};
use zledger_types::{BankId, ProtocolVersion, TransferId};

use crate::cancellation::parse_cancellations;
use crate::resends::format_payment;
use crate::status::parse_query;
use crate::support::{
    Ledger, UETR, edit_message, format_account, format_agent, format_message, format_status,
};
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

#[test]
fn a_return_selects_only_a_payment_from_the_payee_of_its_chain() {
    let records = &create_records()[..1];
    for (chain, is_selected) in [
        (format_agent("CdtrAgt", "AAAASGSG"), true),
        (format_agent("CdtrAgt", "ZZZZSGSG"), true),
        (format_agent("IntrmyAgt1", "AAAASGSG") + &format_agent("CdtrAgt", "BBBBSGSG"), true),
        (format_account("DbtrAcct", "fra:3:30") + &format_account("CdtrAcct", "sg:1:10"), true),
        (format_agent("CdtrAgt", "BBBBSGSG"), false),
        (format!("<Cdtr>{}</Cdtr>", format_agent("Agt", "BBBBSGSG")), false),
        (format_account("CdtrAcct", "sg:1:11"), false),
        (format_account("DbtrAcct", "fra:3:31"), false),
    ] {
        let ids = format!("<OrgnlTxId>T</OrgnlTxId><RtrChain>{chain}</RtrChain>");
        assert_eq!(select_transfers(&ids, records, false)[1].is_some(), is_selected, "{chain}");
    }
}

#[test]
fn a_query_with_one_known_and_one_unknown_id_denies_no_payment() {
    let (uetr, id) = (format!("<OrgnlUETR>{UETR}</OrgnlUETR>"), "<OrgnlTxId>T</OrgnlTxId>");
    let reference = format!("<ClrSysRef>{}</ClrSysRef>", "1".repeat(32));
    for (own_ids, query, expected) in [
        ("TxId=T UETR=0f8fad5b", format!("{uetr}{reference}"), "PDNG NARR"),
        ("TxId=T UETR=1", format!("{id}{reference}"), "PDNG NARR"),
        ("TxId=T", format!("{id}{reference}"), "PDNG NARR"),
        ("TxId=T", format!("{id}{uetr}"), "PDNG NARR"),
        // Two UETRs tell payments with one `TxId` apart.
        ("TxId=T UETR=1", format!("{id}{uetr}"), "PDNG AG09"),
    ] {
        let message = format_message(&[format_payment(&format!("EndToEndId=E {own_ids}"))]);
        let chain = create_chain(ProtocolVersion::LATEST, &message);
        assert_eq!(chain.respond_to_query(&Ledger::new(), &query), expected, "{own_ids}: {query}");
    }
}

#[test]
fn a_query_inherits_the_intermediary_in_its_group_header() {
    let (ledger, chain) =
        (Ledger::new(), create_chain(ProtocolVersion::LATEST, &edit_message(&[])));
    let debtor_agent = format_agent("DbtrAgt", "BBBBSGSG");
    for (bic, expected) in [("AAAASGSG", "ACSC"), ("CCCCDEFF", "PDNG NARR")] {
        let message = format!(
            "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId>{}</GrpHdr><TxInf><OrgnlUETR>{UETR}\
             </OrgnlUETR><OrgnlTxRef>{debtor_agent}</OrgnlTxRef></TxInf></FIToFIPmtStsReq>",
            format_agent("InstgAgt", bic)
        );
        let Ok(Body::StatusQueries(mut queries)) = parse_message(message.as_bytes()).unwrap().body
        else {
            panic!("expected a pacs.028: {message}");
        };
        let report =
            queries.remove(0).create_report(&[&chain.records[0]], ledger.get_query_context());
        assert_eq!(format_status(&report.status), expected);
    }
}

/// The record is from bank 1 to bank 3, and bank 1 asks about a payment in the opposite direction.
#[test]
fn the_header_of_a_query_does_not_reverse_its_quoted_agents() {
    let (ledger, chain) =
        (Ledger::new(), create_chain(ProtocolVersion::LATEST, &edit_message(&[])));
    let header = format_agent("InstgAgt", "AAAASGSG") + &format_agent("InstdAgt", "CCCCDEFF");
    let [debtor, creditor] =
        [format_agent("DbtrAgt", "CCCCDEFF"), format_agent("CdtrAgt", "AAAASGSG")];
    for agents in [debtor.clone() + &creditor, debtor, creditor] {
        let message = format!(
            "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId>{header}</GrpHdr><TxInf><OrgnlUETR>{UETR}\
             </OrgnlUETR><OrgnlTxRef>{agents}</OrgnlTxRef></TxInf></FIToFIPmtStsReq>"
        );
        let Ok(Body::StatusQueries(mut queries)) = parse_message(message.as_bytes()).unwrap().body
        else {
            panic!("expected a pacs.028: {message}");
        };
        let report =
            queries.remove(0).create_report(&[&chain.records[0]], ledger.get_query_context());
        assert_eq!(format_status(&report.status), "PDNG NARR", "{agents}");
    }
}

/// Bank 1 has sent a payment with this `TxId`, and asks about one from bank 2.
#[test]
fn the_header_of_a_query_by_transaction_id_confirms_no_other_debtor_agent() {
    let payment = format_payment("EndToEndId=E TxId=T");
    let (ledger, chain) =
        (Ledger::new(), create_chain(ProtocolVersion::LATEST, &format_message(&[payment])));
    for (bic, expected) in [("AAAASGSG", "ACSC"), ("BBBBSGSG", "PDNG NARR")] {
        let message = format!(
            "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId>{}</GrpHdr><TxInf><OrgnlTxId>T</OrgnlTxId>\
             <OrgnlTxRef>{}</OrgnlTxRef></TxInf></FIToFIPmtStsReq>",
            format_agent("InstgAgt", "AAAASGSG"),
            format_agent("DbtrAgt", bic)
        );
        let Ok(Body::StatusQueries(mut queries)) = parse_message(message.as_bytes()).unwrap().body
        else {
            panic!("expected a pacs.028: {message}");
        };
        let report =
            queries.remove(0).create_report(&[&chain.records[0]], ledger.get_query_context());
        assert_eq!(format_status(&report.status), expected);
    }
}
