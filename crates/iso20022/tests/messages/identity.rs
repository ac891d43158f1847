//! Placeholders, repeated ids and duplicate flags: which payments are one, and which are two.

use std::collections::HashSet;

use crate::support::{
    Ledger, UETR, edit_message, format_message, format_transaction, get_resend_status,
    parse_instruction, parse_payments,
};

const DEFAULT_ROUTE: &str = "sg:1:10 fra:3:30";

fn replace_uetr(text: &str, ids: &str) -> String {
    text.replace(&format!("<UETR>{UETR}</UETR>"), ids)
}

fn add_header(message: &str, content: &str) -> String {
    format!("<Envelope><AppHdr>{content}</AppHdr>{message}</Envelope>")
}

#[test]
fn a_placeholder_is_no_id() {
    for placeholder in ["NOTPROVIDED", "not provided", "NONREF", "N/A", "-", "0000", "Unknown"] {
        let transaction =
            replace_uetr(&format_transaction(), &format!("<TxId>{placeholder}</TxId>"));
        let message = format_message(&[transaction.clone(), transaction]);
        let payments =
            [message.replace("M-1", "M-2"), message].map(|text| parse_payments(text).unwrap());
        let ids = payments.into_iter().flatten().map(|payment| payment.instruction.unwrap().id);
        assert_eq!(HashSet::<_>::from_iter(ids).len(), 4, "{placeholder}");
    }
}

#[test]
fn a_repeated_id_in_one_message_is_a_duplicate() {
    for first in [format_transaction(), replace_uetr(&format_transaction(), "<TxId>T-1</TxId>")] {
        let message = format_message(&[first.clone(), first.replace("I-1", "I-2"), first]);
        let payments = parse_payments(message).unwrap().into_iter();
        let codes =
            payments.map(|payment| payment.instruction.err().map(|reason| reason.code.as_str()));
        assert_eq!(Vec::from_iter(codes), [None, Some("AM05"), Some("AM05")]);
    }
}

#[test]
fn instruction_id_tells_payments_without_any_other_id_apart() {
    for (end_to_end_id, expected) in [("NOTPROVIDED", "RJCT AM05"), ("E-1", "ACSC")] {
        let message = replace_uetr(&edit_message(&[("E-1", end_to_end_id)]), "");
        let original = Ledger::new().create_transfer(&parse_instruction(&message).unwrap());
        assert_eq!(get_resend_status(&message.replace("I-1", "I-2"), &original), expected);
    }
}

#[test]
fn a_possible_duplicate_is_paid_only_under_its_uetr() {
    let (ledger, with_uetr) = (Ledger::new(), edit_message(&[]));
    let [without_id, with_placeholder, with_transaction_id] =
        ["", "<TxId>NOTPROVIDED</TxId>", "<TxId>T-1</TxId>"]
            .map(|ids| replace_uetr(&with_uetr, ids));
    for flag in
        ["<PssblDplct>true</PssblDplct>", "<PssblDplct>1</PssblDplct>", "<CpyDplct>DUPL</CpyDplct>"]
    {
        let messages = [&with_uetr, &with_transaction_id, &without_id, &with_placeholder];
        let routes = messages.map(|message| ledger.route_message(&add_header(message, flag)));
        assert_eq!(routes, [DEFAULT_ROUTE, "AM05", "AM05", "AM05"], "{flag}");
        let in_group = without_id.replace("</GrpHdr>", &format!("{flag}</GrpHdr>"));
        assert_eq!(ledger.route_message(&in_group), "AM05");
        let original = ledger.create_transfer(&parse_instruction(&without_id).unwrap());
        assert_eq!(get_resend_status(&add_header(&without_id, flag), &original), "ACSC");
    }
    for header in ["<PssblDplct>false</PssblDplct>", "<Rltd><CpyDplct>DUPL</CpyDplct></Rltd>"] {
        assert_eq!(ledger.route_message(&add_header(&without_id, header)), DEFAULT_ROUTE);
    }
    for code in ["COPY", "CODU"] {
        let copy = add_header(&with_uetr, &format!("<CpyDplct>{code}</CpyDplct>"));
        assert_eq!(ledger.route_message(&copy), "AG03");
    }
}

#[test]
fn a_settled_attempt_answers_for_earlier_ones_that_were_lost() {
    use zledger_types::service::{Status, TransferRecord};
    use zledger_types::{Position, Reason};

    let (ledger, message) = (Ledger::new(), edit_message(&[]));
    let create_records = |instruction: &_, status| {
        let (transfer, position) =
            (ledger.create_transfer(instruction), Position { height: 1, index: 0 });
        std::collections::HashMap::from([(
            transfer.id,
            TransferRecord { transfer, status, position, time_ms: 0 },
        )])
    };
    let mut second = parse_instruction(&message).unwrap();
    let records = create_records(&second, Status::Rejected(Reason::InsufficientFunds));
    second.select_attempt(2, &records).unwrap();
    assert_ne!(second.get_transfer_id(), second.id);
    let records = create_records(&second, Status::Settled);
    for number in 1..=3 {
        let mut resend = parse_instruction(&message).unwrap();
        resend.select_attempt(number, &records).unwrap();
        assert_eq!(resend.get_transfer_id(), second.get_transfer_id());
    }
}
