//! What each protocol version stores, and resends of what an earlier one stored.

use zledger_iso20022::adopt_placeholder_record;
use zledger_types::{ProtocolVersion, Transfer};

use crate::support::{
    Ledger, UETR, edit_message, format_account, format_message, format_transaction,
    get_resend_status, parse_instruction, parse_payments,
};

fn create_version_1_ledger() -> Ledger {
    Ledger { version: ProtocolVersion::V1, ..Ledger::new() }
}

#[test]
fn the_longest_ids_are_stored_unchanged() {
    let [end_to_end_id, instruction_id, transaction_id] =
        ['a', 'b', 'c'].map(|last| format!("{}{last}", "\u{1f600}".repeat(34)));
    let ids = format!("<TxId>{transaction_id}</TxId><UETR>");
    let message =
        edit_message(&[("E-1", &end_to_end_id), ("I-1", &instruction_id), ("<UETR>", &ids)]);
    let transfer = Ledger::new().create_transfer(&parse_instruction(&message).unwrap());
    let payment = transfer.get_payment().unwrap().into_owned();
    assert_eq!(
        (payment.end_to_end_id, payment.instruction_id, payment.transaction_id),
        (end_to_end_id, Some(instruction_id), Some(transaction_id))
    );
}

#[test]
fn version_1_rejects_what_it_cannot_store() {
    let ledger = create_version_1_ledger();
    let long_id = edit_message(&[("E-1", &"\u{20ac}".repeat(35))]);
    assert_eq!(ledger.route_message(&long_id), "FF01");
    let transfer = ledger.create_transfer(&parse_instruction(&long_id).unwrap());
    assert_eq!(transfer.get_payment().unwrap().end_to_end_id, "");
    let placeholder = edit_message(&[(&format!("<UETR>{UETR}</UETR>"), "<TxId>NONREF</TxId>")]);
    assert_eq!(ledger.route_message(&placeholder), "FF01");
}

#[test]
fn a_summary_is_the_original_of_a_resend_whatever_the_rules_are_now() {
    let original = parse_instruction(edit_message(&[])).unwrap();
    let original = create_version_1_ledger().create_transfer(&original);
    assert_eq!(original.get_version(), ProtocolVersion::V1);
    // A summary's digest covers none of these, and release 0.1 ignored them.
    for addition in [
        "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><SttlmInf>".to_owned(),
        format!("<SttlmInf>{}", format_account("SttlmAcct", "sg:1:7")),
    ] {
        assert_eq!(
            get_resend_status(&edit_message(&[("<SttlmInf>", &addition)]), &original),
            "ACSC"
        );
    }
    assert_eq!(get_resend_status(&edit_message(&[("Erika", "Max")]), &original), "RJCT AM05");
}

#[test]
fn a_payment_recorded_under_its_placeholder_is_not_paid_again() {
    let replace_uetr = |ids| format_transaction().replace(&format!("<UETR>{UETR}</UETR>"), ids);
    let (placeholder, without_id) = (replace_uetr("<TxId>NOTPROVIDED</TxId>"), replace_uetr(""));
    let message = format_message(&[placeholder.clone(), without_id.clone(), placeholder]);
    // What release 0.1 recorded for the first payment.
    let original = Transfer {
        id: "1645a717-0722-87cc-9d31-26913a0ea276".parse::<uuid::Uuid>().unwrap().into(),
        reference: Some("E-1 [pacs.008 digest=084e4a751f1abe8f]".into()),
        ..Ledger::new().create_transfer(&parse_instruction(edit_message(&[])).unwrap())
    };
    let list_ids = |message: &str| {
        let mut payments = parse_payments(message).unwrap();
        adopt_placeholder_record(&mut payments, &original);
        let ids = payments
            .into_iter()
            .map(|payment| payment.instruction.map(|instruction| instruction.id));
        Vec::from_iter(ids.map(|id| id.map_err(|reason| reason.code.as_str())))
    };
    let fallback_id = parse_instruction(format_message(&[without_id])).unwrap().id;
    assert_eq!(list_ids(&message), [Ok(original.id), Ok(fallback_id), Err("AM05")]);
    let other_ids = list_ids(&message.replace("Erika", "Max"));
    assert!(other_ids.iter().all(|id| id.is_ok_and(|id| id != original.id)), "{other_ids:?}");
}
