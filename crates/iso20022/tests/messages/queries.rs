//! A status query neither denies nor rejects a payment that may be paid.

use zledger_types::ProtocolVersion;

use crate::chain::Chain;
use crate::resends::{format_dated_payment, format_flagged_message, format_payment};
use crate::support::{Ledger, format_message};
use crate::versions::{RELEASED_VERSIONS, create_chain};

#[test]
fn a_rejected_copy_does_not_answer_for_its_original() {
    let [original, copy] =
        ["UETR=1", ""].map(|it| [format_payment(&format!("EndToEndId=E TxId=T {it}"))]);
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    chain.submit_message(&ledger, &format_message(&original));
    assert_eq!(chain.respond_to_query(&ledger, "<OrgnlTxId>T</OrgnlTxId>"), "PDNG NARR");
    assert_eq!(chain.submit_message(&ledger, &format_flagged_message(&copy)), "RJCT AM05");
    assert_eq!(chain.respond_to_query(&ledger, "<OrgnlTxId>T</OrgnlTxId>"), "PDNG NARR");
    // The original may also be one whose record lacks the `TxId`.
    chain.records.pop();
    assert_eq!(chain.respond_to_query(&ledger, "<OrgnlTxId>T</OrgnlTxId>"), "PDNG NARR");
}

#[test]
fn a_record_without_its_own_id_is_reported_only_by_its_transfer_id() {
    let ledger = Ledger::create_upgraded();
    for (version, id) in
        RELEASED_VERSIONS.into_iter().flat_map(|it| [(it, "E"), (it, "NOTPROVIDED")])
    {
        let payment = format_payment(&format!("EndToEndId={id}"));
        let (invalid, rejected) =
            (payment.replace("12.50", "0"), payment.replace("CCCCDEFF", "ZZZZDEFF"));
        let query = format!(
            "<OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>\
             </OrgnlGrpInf><OrgnlEndToEndId>{id}</OrgnlEndToEndId>"
        );
        for earlier in [vec![], vec![rejected], vec![invalid; 300]] {
            let chain =
                create_chain(version, &format_message(&[earlier, vec![payment.clone()]].concat()));
            for addition in
                ["", "<OrgnlTxId>NOTPROVIDED</OrgnlTxId>", "<OrgnlInstrId>2</OrgnlInstrId>"]
            {
                assert_eq!(
                    chain.respond_to_query(&ledger, &(query.clone() + addition)),
                    "PDNG NARR"
                );
            }
            let reference = format!("<ClrSysRef>{}</ClrSysRef>", chain.records[0].transfer.id);
            assert_eq!(chain.respond_to_query(&ledger, &(query.clone() + &reference)), "ACSC");
        }
    }
}

#[test]
fn a_query_by_transaction_id_does_not_deny_a_version_1_payment_with_a_uetr() {
    let message = format_message(&[format_payment("EndToEndId=E TxId=T UETR=1")]);
    let (chain, query) = (create_chain(ProtocolVersion::V1, &message), "<OrgnlTxId>T</OrgnlTxId>");
    assert_eq!(chain.respond_to_query(&Ledger::create_upgraded(), query), "PDNG NARR");
    assert_eq!(Chain::default().respond_to_query(&Ledger::new(), query), "PDNG AG09");
}

/// Queries a payment of version 2 that is dated 1 March and recorded at noon UTC on 2 March.
fn query_version_2_payment(day: u8) -> String {
    let message = format_message(&format_dated_payment("EndToEndId=E TxId=T", 1));
    let date = format!("<IntrBkSttlmDt>2026-03-0{day}</IntrBkSttlmDt>");
    let query = format!("<OrgnlTxId>T</OrgnlTxId><OrgnlTxRef>{date}</OrgnlTxRef>");
    create_chain(ProtocolVersion::V2, &message).respond_to_query(&Ledger::create_upgraded(), &query)
}

#[test]
fn a_query_is_compared_with_the_date_of_a_version_2_payment() {
    assert_eq!([1, 4].map(query_version_2_payment), ["ACSC", "PDNG NARR"]);
}

/// An old record: only version 3 keeps the date, and the record is the same for both dates.
#[test]
#[should_panic(expected = "the answer is about another payment")]
fn a_query_is_compared_with_a_date_that_had_begun_before_a_version_2_payment() {
    assert_ne!(query_version_2_payment(2), "ACSC", "the answer is about another payment");
}

/// An old record: a summary has no trace of `InstrId`, so this equals the query for the paid one.
#[test]
#[should_panic(expected = "the answer is about another payment")]
fn a_query_is_compared_with_the_instruction_id_of_a_version_1_payment() {
    let message = format_message(&[format_payment("InstrId=1 EndToEndId=E TxId=T")]);
    let query = "<OrgnlTxId>T</OrgnlTxId><OrgnlInstrId>2</OrgnlInstrId>";
    let status = create_chain(ProtocolVersion::V1, &message)
        .respond_to_query(&Ledger::create_upgraded(), query);
    assert_ne!(status, "ACSC", "the answer is about another payment");
}
