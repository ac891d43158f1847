//! What the receiving bank gets of a payment's message.

use jiff::Timestamp;
use zledger_api::{
    Direction, EntryKind, Position, StatementEncoder, StatementEntry, StatementLine,
};
use zledger_iso20022::{Camt053Encoder, Instruction, Router, RoutingContext, convert_payment};
use zledger_types::{BankId, Transfer};

use crate::support::{
    Ledger, edit_message, format_message, format_status, format_transaction, parse_instruction,
    parse_payments,
};

pub fn create_transfer(instruction: &mut Instruction) -> Transfer {
    let Ledger { genesis, directory, time, .. } = &Ledger::new();
    let context = RoutingContext { genesis, directory, time_ms: time.as_millisecond() as u64 };
    let mut route = Router::new(context, BankId(1)).unwrap().route_payment(instruction);
    route.add_details(instruction, [7; 16]);
    route.create_transfer(instruction, true)
}

fn get_details(message: &str) -> String {
    create_transfer(&mut parse_instruction(message).unwrap()).get_details().unwrap().to_owned()
}

/// Returns the `Ntry` of the credit of `message`. Without `is_payment`, it came from the JSON API.
fn encode_credit(message: &str, is_payment: bool) -> String {
    let transfer = create_transfer(&mut parse_instruction(message).unwrap());
    let entry = StatementEntry {
        number: 1,
        kind: EntryKind::Credit,
        direction: Direction::Credit,
        time: Timestamp::UNIX_EPOCH,
        original_time: None,
        position: Position { region: "sg".into(), height: 7, index: 0 },
        id: transfer.id.into(),
        counterparty: Some("sg:1:1".into()),
        amount: "1".into(),
        balance: "1".into(),
        reference: transfer.get_reference_text().map(Into::into),
        details: transfer.get_details().map(Into::into),
        iso20022: convert_payment(transfer.id, transfer.reference.as_deref())
            .filter(|_| is_payment),
        return_of: None,
        reason: None,
    };
    let mut output = Vec::new();
    Camt053Encoder::new(Timestamp::MAX).encode_line(&StatementLine::Entry(entry), &mut output);
    String::from_utf8(output).unwrap()
}

#[test]
fn details_are_the_message_without_its_form_and_its_other_payments() {
    let expected = edit_message(&[]);
    let other =
        format_transaction().replace("E-1", "E-2").replace("</UETR>", "</UETR><TxId>T</TxId>");
    let with_totals = format_message(&[format_transaction(), other])
        .replace("</NbOfTxs>", "</NbOfTxs><CtrlSum>25</CtrlSum>");
    let with_prefixes =
        expected.replace('<', "\n <p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p");
    for message in [&expected, &with_totals, &with_prefixes] {
        assert_eq!(get_details(message), expected);
    }
}

#[test]
fn supplementary_data_keeps_its_namespace() {
    let data = "<SplmtryData><Envlp><Note xmlns=\"urn:a&amp;b\"><Text>1 &lt; 2</Text></Note></Envlp></SplmtryData>";
    let message = edit_message(&[("</CdtTrfTxInf>", &format!("{data}</CdtTrfTxInf>"))]);
    assert_eq!(get_details(&message), message);
}

#[test]
fn text_of_only_white_space_does_not_become_empty() {
    let remittance = "<RmtInf><Ustrd> </Ustrd><Strd></Strd></RmtInf></CdtTrfTxInf>";
    let message = edit_message(&[("</CdtTrfTxInf>", remittance)]);
    assert_eq!(get_details(&message), message);
}

#[test]
fn padding_is_removed_only_if_it_exceeds_the_limit() {
    let format_with_texts = |text: &str, count| {
        let texts = format!("<Ustrd>{text}</Ustrd>").repeat(count) + "<Ustrd> </Ustrd>";
        edit_message(&[("</CdtTrfTxInf>", &format!("<RmtInf>{texts}</RmtInf></CdtTrfTxInf>"))])
    };
    let padded = &*format!("{:<140}", "text");
    for (count, expected_text) in [(3, padded), (30, "text")] {
        let details = get_details(&format_with_texts(padded, count));
        assert_eq!(details, format_with_texts(expected_text, count));
    }
}

#[test]
fn payment_above_the_limit_is_rejected_and_not_truncated() {
    let texts = "<Ustrd>text</Ustrd>".repeat(1000);
    let message =
        edit_message(&[("</CdtTrfTxInf>", &format!("<RmtInf>{texts}</RmtInf></CdtTrfTxInf>"))]);
    let mut payment = parse_payments(message).unwrap().remove(0);
    let instruction = payment.instruction.as_mut().unwrap();
    assert_eq!(create_transfer(instruction).get_details(), None);
    assert!(!instruction.is_recorded(), "the rejection uses up the id");
    assert_eq!(format_status(&payment.create_report(None, None).status), "RJCT FF01");
}

#[test]
fn statement_has_the_parties_and_remittance_data_that_its_schema_allows() {
    let data = format!(
        "<CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct><RmtInf><Ustrd>A</Ustrd>\
         <Ustrd>{}</Ustrd><Ustrd>B</Ustrd><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>",
        "x".repeat(141)
    );
    let message = edit_message(&[("</CdtTrfTxInf>", &format!("{data}</CdtTrfTxInf>"))]);
    let account = "<DbtrAcct><Id><Othr><Id>sg:1:1</Id></Othr></Id></DbtrAcct>";
    let expected = format!(
        "<RltdPties><Dbtr><Pty><Nm>Jos\u{e9} &amp; Co</Nm></Pty></Dbtr>{account}\
         <Cdtr><Pty><Nm>Erika Muster</Nm></Pty></Cdtr><CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct>\
         </RltdPties><RmtInf><Ustrd>A</Ustrd><Ustrd>B</Ustrd><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>"
    );
    let entry = encode_credit(&message, true);
    assert!(entry.contains(&expected), "{entry}");
    let entry = encode_credit(&message, false);
    assert!(
        entry.contains(&format!("<RltdPties>{account}</RltdPties><RmtInf><Ustrd>E-1<")),
        "{entry}"
    );
}
