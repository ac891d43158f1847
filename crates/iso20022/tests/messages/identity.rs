//! Placeholders, repeated ids and duplicate flags: which payments are one, and which are two.

use crate::chain::Chain;
use crate::support::{
    Ledger, UETR, edit_message, format_message, format_transaction, parse_instruction,
    parse_payments,
};

fn replace_uetr(text: &str, ids: &str) -> String {
    text.replace(&format!("<UETR>{UETR}</UETR>"), ids)
}

fn add_header(message: &str, content: &str) -> String {
    format!("<Envelope><AppHdr>{content}</AppHdr>{message}</Envelope>")
}

#[test]
fn a_payment_without_uetr_and_transaction_id_is_refused_and_not_recorded() {
    let placeholders = ["NOTPROVIDED", "not provided", "NONREF", "N/A", "-", "0000", "Unknown"];
    let ids = placeholders.map(|it| format!("<TxId>{it}</TxId>"));
    for ids in ids.iter().map(String::as_str).chain([""]) {
        let message =
            format_message(&[replace_uetr(&format_transaction(), ids), format_transaction()]);
        // An earlier release may have paid it, so an upgraded ledger does not reject it.
        for (ledger, expected) in
            [(Ledger::new(), "RJCT FF01, ACSC"), (Ledger::create_upgraded(), "PDNG NARR, ACSC")]
        {
            let mut chain = Chain::default();
            assert_eq!(chain.submit_message(&ledger, &message), expected, "{ids}");
            assert_eq!(chain.records.len(), 1);
        }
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
fn a_duplicate_flag_counts_in_any_header() {
    let original = edit_message(&[]);
    let resend = original.replace("0f8f", "1f8f");
    let wrap_in_swift_envelope = |content: &str| {
        format!(
            "<Saa:DataPDU xmlns:Saa='urn:swift:saa:xsd:saa.2.0'><Saa:Header><Saa:Message>\
             <Saa:NetworkInfo>{content}</Saa:NetworkInfo></Saa:Message></Saa:Header>\
             <Saa:Body>{resend}</Saa:Body></Saa:DataPDU>"
        )
    };
    let format_swift_flag = |it| format!("<Saa:IsPossibleDuplicate>{it}</Saa:IsPossibleDuplicate>");
    let history = "<Saa:DuplicateHistory><Saa:PDE>1</Saa:PDE></Saa:DuplicateHistory>";
    let add_indication = |it: &str| {
        format!("<Request><RequestE2EControl>{it}</RequestE2EControl>{resend}</Request>")
    };
    let emissions =
        "<EmissionList><EmissionTime>2026-03-02T05:00:00Z</EmissionTime></EmissionList>";
    for (message, is_flagged) in [
        (add_header(&resend, "<PssblDplct>true</PssblDplct>"), true),
        (add_header(&resend, "<PssblDplct>1</PssblDplct>"), true),
        (add_header(&resend, "<CpyDplct>DUPL</CpyDplct>"), true),
        (resend.replace("</GrpHdr>", "<PssblDplct>true</PssblDplct></GrpHdr>"), true),
        (format!("<AppHdr><PssblDplct>true</PssblDplct></AppHdr>\n{resend}"), true),
        (format!("<AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>{resend}"), true),
        (format!("<AppHdr><PssblDplct>false</PssblDplct></AppHdr>{resend}"), false),
        (add_indication("<PDIndication/>"), true),
        (add_indication(&format!("<PDIndication>\n {emissions}\n</PDIndication>")), true),
        (add_indication("<PDIndication>TRUE</PDIndication>"), true),
        (add_indication("<PDIndication>FALSE</PDIndication>"), false),
        (add_indication(""), false),
        (wrap_in_swift_envelope(&format_swift_flag(true)), true),
        (wrap_in_swift_envelope(history), true),
        (wrap_in_swift_envelope(&format_swift_flag(false)), false),
        (add_header(&resend, "<PssblDplct>false</PssblDplct>"), false),
        (add_header(&resend, "<Rltd><CpyDplct>DUPL</CpyDplct></Rltd>"), false),
    ] {
        let (ledger, mut chain) = (Ledger::new(), Chain::default());
        let statuses = [&original, &message].map(|it| chain.submit_message(&ledger, it));
        assert_eq!(statuses, ["ACSC", if is_flagged { "PDNG DUPL" } else { "ACSC" }], "{message}");
        assert_eq!(Chain::default().submit_message(&ledger, &message), "ACSC", "{message}");
    }
}

#[test]
fn a_copy_never_pays() {
    for (code, has_envelope) in [("COPY", true), ("CODU", true), ("COPY", false), ("CODU", false)] {
        let (ledger, mut chain, original) = (Ledger::new(), Chain::default(), edit_message(&[]));
        let flag = format!("<CpyDplct>{code}</CpyDplct>");
        let copy = match has_envelope {
            true => add_header(&original, &flag),
            false => format!("<AppHdr>{flag}</AppHdr>{original}"),
        };
        assert_eq!(chain.submit_message(&ledger, &copy), "RJCT AG03");
        assert!(chain.records.is_empty());
        assert_eq!([&original, &copy].map(|it| chain.submit_message(&ledger, it)), ["ACSC"; 2]);
        assert_eq!(chain.count_settled(), 1);
    }
}

#[test]
fn no_element_or_text_may_follow_the_document() {
    let message = edit_message(&[]);
    for header in ["", "<AppHdr/>"] {
        let parse_with_suffix = |suffix: &str| {
            zledger_iso20022::parse_message(format!("{header}{message}{suffix}").as_bytes())
        };
        assert!(parse_with_suffix("\n<!-- end -->\n").is_ok());
        for suffix in ["<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>", "<Other/>", "<Other>", "text"]
        {
            assert!(parse_with_suffix(suffix).is_err(), "{header}, {suffix}");
        }
    }
}

#[test]
fn only_a_header_may_precede_the_root_element() {
    let message = edit_message(&[]);
    assert!(parse_instruction(format!("<AppHdr/>{message}")).is_ok());
    for prefix in ["<Other/>", "<AppHdr/><AppHdr/>", &message, &format!("<AppHdr/>{message}")] {
        let document = format!("{prefix}{message}");
        assert!(zledger_iso20022::parse_message(document.as_bytes()).is_err(), "{prefix}");
    }
}
