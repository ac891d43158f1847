//! A status query neither denies nor rejects a payment that may be paid.

use zledger_types::ProtocolVersion;

use crate::chain::Chain;
use crate::resends::{
    create_latest_ledger, format_dated_payment, format_flagged_message, format_payment,
    list_ledgers,
};
use crate::support::{Ledger, format_message};
use crate::versions::add_history;

fn format_query(end_to_end_id: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>\
         </OrgnlGrpInf><OrgnlEndToEndId>{end_to_end_id}</OrgnlEndToEndId>"
    )
}

#[test]
fn a_rejected_copy_does_not_answer_for_its_original() {
    for end_to_end_id in ["E", "NOTPROVIDED"] {
        let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
        let [original, copy] = ["UETR=1", ""]
            .map(|ids| [format_payment(&format!("EndToEndId={end_to_end_id} {ids}"))]);
        chain.submit_message(&ledger, &format_message(&original));
        let copy = format_flagged_message(&copy).replace("M-2", "M-1");
        assert_eq!(chain.submit_message(&ledger, &copy), "RJCT AM05");
        assert_eq!(chain.answer_query(&format_query(end_to_end_id)), "PDNG NARR");
    }
}

fn query_after_invalid_payments(ledger: &Ledger, id: &str, invalid_count: usize) -> String {
    let (mut chain, valid) = (Chain::default(), format_payment(&format!("EndToEndId={id}")));
    assert_eq!(chain.answer_query(&format_query(id)), "PDNG AG09");
    let payments = [vec![valid.replace("12.50", "0"); invalid_count], vec![valid]].concat();
    chain.submit_message(ledger, &format_message(&payments));
    chain.answer_query(&format_query(id))
}

#[test]
fn a_payment_is_found_after_unrecorded_ones() {
    for id in ["E", "NOTPROVIDED"] {
        for ledger in list_ledgers() {
            assert_eq!(query_after_invalid_payments(&ledger, id, 200), "PDNG NARR");
        }
        assert_eq!(query_after_invalid_payments(&create_latest_ledger(), id, 1000), "PDNG NARR");
    }
}

#[test]
fn a_version_2_payment_is_found_after_any_number_of_unrecorded_ones() {
    let (valid, query) = ([format_payment("EndToEndId=E")], format_query("E"));
    for (ledger, history_count) in
        [0, 20].into_iter().flat_map(|count| list_ledgers().map(move |it| (it, count)))
    {
        let mut chain = Chain::default();
        add_history(&mut chain, &ledger, &valid, history_count);
        // A summary does not show whether its payment had a `TxId`, and so another `MsgId`.
        let is_similar = ledger.version == ProtocolVersion::V1 && history_count > 0;
        assert_eq!(chain.answer_query(&query), if is_similar { "PDNG NARR" } else { "PDNG AG09" });
        let invalid = vec![valid[0].replace("12.50", "0"); 8191];
        chain.submit_message(&ledger, &format_message(&[&invalid[..], &valid].concat()));
        assert_eq!(chain.answer_query(&query), "PDNG NARR");
    }
}

#[test]
fn a_payment_is_not_denied_after_an_incomplete_search() {
    let mut chain = Chain::default();
    add_history(&mut chain, &Ledger::new(), &[format_payment("EndToEndId=E")], 20);
    let answer_query = |id_count| chain.answer_query_with_limit(&format_query("E"), id_count);
    assert_eq!([8191, 8192].map(answer_query), ["PDNG NARR", "PDNG AG09"]);
}

#[test]
fn a_recorded_payment_is_reported_after_an_incomplete_search() {
    let (mut chain, payments) = (Chain::default(), [format_payment("EndToEndId=E")]);
    add_history(&mut chain, &Ledger::new(), &payments, 20);
    chain.submit_message(&create_latest_ledger(), &format_message(&payments));
    assert_eq!(chain.answer_query_with_limit(&format_query("E"), 0), "ACSC");
}

#[test]
fn a_rejected_summary_of_another_message_does_not_hide_its_correction() {
    let ledger = Ledger { version: ProtocolVersion::V1, ..Ledger::new() };
    let (mut chain, payment) = (Chain::default(), format_payment("EndToEndId=E"));
    add_history(&mut chain, &ledger, &[payment.replace("CCCCDEFF", "ZZZZDEFF")], 1);
    chain.submit_message(&ledger, &format_message(&[payment]));
    assert_eq!((chain.records.len(), &*chain.answer_query(&format_query("E"))), (2, "ACSC"));
}

/// Queries a payment of version 2 that is dated 1 March and recorded at noon UTC on 2 March.
fn query_version_2_payment(day: u8) -> String {
    let (mut chain, payments) = (Chain::default(), format_dated_payment("EndToEndId=E TxId=T", 1));
    chain.submit_message(&Ledger::new(), &format_message(&payments));
    let date = format!("<IntrBkSttlmDt>2026-03-0{day}</IntrBkSttlmDt>");
    chain.answer_query(&format!("<OrgnlTxId>T</OrgnlTxId><OrgnlTxRef>{date}</OrgnlTxRef>"))
}

#[test]
fn a_query_is_compared_with_the_date_of_a_version_2_payment() {
    assert_eq!([1, 4].map(query_version_2_payment), ["ACSC", "PDNG NARR"]);
}

/// A known issue: only version 3 keeps the date, and the record is the same for both dates.
#[test]
#[should_panic(expected = "the answer is about another payment")]
fn a_query_is_compared_with_a_date_that_had_begun_before_a_version_2_payment() {
    assert_ne!(query_version_2_payment(2), "ACSC", "the answer is about another payment");
}

/// A known issue: a summary has no trace of `InstrId`, so this equals the query for the paid one.
#[test]
#[should_panic(expected = "the answer is about another payment")]
fn a_query_is_compared_with_the_instruction_id_of_a_version_1_payment() {
    let ledger = Ledger { version: ProtocolVersion::V1, ..Ledger::new() };
    let invalid = format_payment("InstrId=2 EndToEndId=E").replace("12.50", "0");
    let (mut chain, payments) =
        (Chain::default(), [format_payment("InstrId=1 EndToEndId=E"), invalid]);
    assert_eq!(chain.submit_message(&ledger, &format_message(&payments)), "ACSC, RJCT AM01");
    let status = chain.answer_query(&(format_query("E") + "<OrgnlInstrId>2</OrgnlInstrId>"));
    assert_ne!(status, "ACSC", "the answer is about another payment");
}

#[test]
fn a_placeholder_does_not_complete_a_query() {
    let (mut chain, payment) = (Chain::default(), format_payment("EndToEndId=E TxId=NOTPROVIDED"));
    chain.submit_message(&create_latest_ledger(), &format_message(&[payment]));
    let query = "<OrgnlEndToEndId>E</OrgnlEndToEndId><OrgnlTxId>NOTPROVIDED</OrgnlTxId>";
    assert_eq!(chain.answer_query(query), "PDNG NARR");
}

#[test]
fn a_query_by_message_id_does_not_deny_a_payment_with_its_own_id() {
    for id in ["UETR=1", "TxId=T"] {
        let payment = format_payment(&format!("InstrId=I EndToEndId=NOTPROVIDED {id}"));
        let mut chain = Chain::default();
        chain.submit_message(&create_latest_ledger(), &format_message(&[payment]));
        let query = format_query("NOTPROVIDED") + "<OrgnlInstrId>I</OrgnlInstrId>";
        assert_eq!(chain.answer_query(&query), "PDNG NARR", "{id}");
    }
}

#[test]
fn a_placeholder_query_is_answered_if_no_payment_with_its_own_id_fits() {
    for ledger in list_ledgers() {
        let (mut chain, query) = (Chain::default(), format_query("NOTPROVIDED"));
        let payment = format_payment("EndToEndId=NOTPROVIDED");
        add_history(
            &mut chain,
            &ledger,
            &[payment.clone(), format_payment("EndToEndId=E UETR=1")],
            2,
        );
        // A summary of the history can be that of a payment with a `TxId` and the quoted `MsgId`.
        let expected_statuses = match ledger.version {
            ProtocolVersion::V1 => ["PDNG NARR", "PDNG NARR"],
            _ => ["PDNG AG09", "RJCT RC04"],
        };
        assert_eq!(chain.answer_query(&query), expected_statuses[0]);
        chain.submit_message(&ledger, &format_message(&[payment.replace("CCCCDEFF", "ZZZZDEFF")]));
        assert_eq!(chain.answer_query(&query), expected_statuses[1]);
    }
}

#[test]
fn a_placeholder_query_does_not_deny_a_version_1_payment_with_a_transaction_id() {
    let ledger = Ledger { version: ProtocolVersion::V1, ..Ledger::new() };
    let (mut chain, payment) = (Chain::default(), format_payment("EndToEndId=NOTPROVIDED TxId=T"));
    assert_eq!(chain.submit_message(&ledger, &format_message(&[payment])), "ACSC");
    assert_eq!(chain.answer_query(&format_query("NOTPROVIDED")), "PDNG NARR");
}

#[test]
fn a_paid_placeholder_payment_is_reported_beside_a_rejected_one_with_a_uetr() {
    let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
    let rejected = format_payment("EndToEndId=NOTPROVIDED UETR=1").replace("CCCCDEFF", "ZZZZDEFF");
    add_history(&mut chain, &ledger, &[rejected], 1);
    chain.submit_message(&ledger, &format_message(&[format_payment("EndToEndId=NOTPROVIDED")]));
    assert_eq!(chain.answer_query(&format_query("NOTPROVIDED")), "ACSC");
}

#[test]
fn a_query_that_fits_a_paid_and_a_rejected_payment_is_not_answered() {
    for (end_to_end_id, paid_ids, rejected_ids, expected_statuses) in [
        ("E", "InstrId=1", "InstrId=2", ["ACSC", "PDNG NARR"]),
        ("E", "InstrId=1", "InstrId=2 TxId=T", ["ACSC", "PDNG NARR"]),
        ("NOTPROVIDED", "InstrId=1 TxId=T", "InstrId=2", ["PDNG NARR", "RJCT RC04"]),
    ] {
        let [paid, rejected] = [paid_ids, rejected_ids]
            .map(|ids| format_payment(&format!("EndToEndId={end_to_end_id} {ids}")));
        let mut chain = Chain::default();
        for payment in [paid, rejected.replace("CCCCDEFF", "ZZZZDEFF")] {
            chain.submit_message(&create_latest_ledger(), &format_message(&[payment]));
        }
        assert_eq!((chain.count_settled(), chain.records.len()), (1, 2));
        let query = format_query(end_to_end_id);
        assert_eq!(chain.answer_query(&query), "PDNG NARR", "{rejected_ids}");
        let statuses = [1, 2]
            .map(|id| chain.answer_query(&format!("{query}<OrgnlInstrId>{id}</OrgnlInstrId>")));
        assert_eq!(statuses, expected_statuses, "{rejected_ids}");
    }
}
