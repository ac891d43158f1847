//! Amounts, totals and ids.

use zledger_types::{MAX_BATCH_SIZE, ProtocolVersion};

use crate::support::{
    Ledger, UETR, edit_message, format_message, format_transaction, parse_instruction,
    parse_payments,
};

#[test]
fn amounts_are_exact_or_rejected() {
    let ledger = Ledger::new();
    for (currency, text, expected) in [
        ("EUR", "100", Ok(10_000)),
        ("EUR", ".5", Ok(50)),
        ("EUR", "10.00000", Ok(1000)),
        ("EUR", "90071992547409.93", Ok(9_007_199_254_740_993)),
        ("JPY", "7.00", Ok(7)),
        ("EUR", "10.001", Err("AM12")),
        ("JPY", "1.5", Err("AM12")),
        ("EUR", "-1", Err("AM12")),
        ("EUR", "1,50", Err("AM12")),
        ("EUR", "1e3", Err("AM12")),
        ("EUR", "", Err("AM12")),
        ("EUR", "1<a/>2", Err("FF01")),
        ("EUR", "0.00", Err("AM01")),
        ("EUR", "999999999999999999", Err("AM02")),
        ("ZZZ", "1", Err("AM11")),
    ] {
        let result = parse_instruction(edit_message(&[("EUR", currency), ("12.50", text)]));
        let result = result.map(|instruction| ledger.create_transfer(&instruction).amount.get());
        assert_eq!(result.map_err(|reason| reason.code.as_str()), expected, "{text} {currency}");
    }
}

#[test]
fn counts_and_totals_must_agree() {
    let message = format_message(&[format_transaction(), format_transaction()]);
    let count = "<NbOfTxs>2</NbOfTxs>";
    let add_total = |total| message.replace(count, &format!("{count}{total}"));
    for (message, expected) in [
        (add_total("<CtrlSum>25</CtrlSum>"), Ok(2)),
        (add_total("<TtlIntrBkSttlmAmt Ccy='EUR'>25.0</TtlIntrBkSttlmAmt>"), Ok(2)),
        (add_total("<CtrlSum>25.00000000000000001</CtrlSum>"), Err("AM10")),
        (add_total("<TtlIntrBkSttlmAmt Ccy='EUR'>12.50</TtlIntrBkSttlmAmt>"), Err("AM10")),
        (add_total("<TtlIntrBkSttlmAmt Ccy='USD'>25</TtlIntrBkSttlmAmt>"), Err("AM10")),
        (message.replace(count, "<NbOfTxs>1</NbOfTxs>"), Err("AM18")),
        (format_message(&vec![format_transaction(); MAX_BATCH_SIZE]), Ok(MAX_BATCH_SIZE)),
        (format_message(&vec![format_transaction(); MAX_BATCH_SIZE + 1]), Err("AM18")),
        (format_message(&[]), Err("FF01")),
    ] {
        let result = parse_payments(message).map(|payments| payments.len());
        assert_eq!(result.map_err(|reason| reason.code.as_str()), expected);
    }
}

#[test]
fn ambiguous_or_incomplete_transactions_reject_the_message() {
    for replacement in [
        ("<ChrgBr>", "<IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><ChrgBr>"),
        ("IntrBkSttlmAmt", "InstdAmt"),
        ("<Cdtr>", "<CdtrAgt/><Cdtr>"),
        ("E-1", ""),
        ("E-1", "a\nb"),
        ("E-1", &"x".repeat(36)),
        (UETR, "0f8fad5b-d9cb-169f-a165-70867728950e"),
    ] {
        let reason = parse_payments(edit_message(&[replacement])).unwrap_err();
        assert_eq!(reason.code.as_str(), "FF01", "{replacement:?}");
    }
}

/// Ids and digests are stored in the chain, so these values must never change.
#[test]
fn ids_and_digests_are_stable() {
    let get_id = |edits: &[_]| parse_instruction(edit_message(edits)).unwrap().id.to_string();
    let uetr = format!("<UETR>{UETR}</UETR>");
    let actual = [
        get_id(&[]),
        get_id(&[("FIToFICstmrCdtTrf", "FICdtTrf"), ("pacs.008", "pacs.009")]),
        get_id(&[(&uetr, "<TxId>T-1</TxId>")]),
        get_id(&[(&uetr, "")]),
    ];
    assert_eq!(
        actual,
        [
            UETR,
            "2bc858c0-ab7b-8788-95e6-ebab7ec34d32",
            "a9afe5cc-c62b-8a31-9a43-7886893b07eb",
            "3df1ff88-f2da-8faf-8534-a915d38d2900"
        ]
    );
    let instruction = parse_instruction(edit_message(&[])).unwrap();
    let digest = Ledger::new().create_transfer(&instruction).get_payment().unwrap().digest;
    assert_eq!(u64::from_be_bytes(digest), 0xe942_a268_f658_c325);
    let ledger = Ledger::with_version(ProtocolVersion::V1);
    assert_eq!(
        ledger.create_transfer(&instruction).get_reference_text().unwrap(),
        format!("E-1 [pacs.008 digest=e942a268f658c325 uetr={UETR}]")
    );
}

#[test]
fn equal_payments_without_ids_are_distinct_within_a_message() {
    let transaction = format_transaction().replace(UETR, "");
    let payments = parse_payments(format_message(&[transaction.clone(), transaction])).unwrap();
    let [first, second] = [0, 1].map(|index| payments[index].instruction.as_ref().unwrap().id);
    assert_ne!(first, second);
}
