//! Seeded properties of what the ledger writes: it accepts its own ids, keeps the schemas' limits,
//! and changes no text.

use std::collections::HashMap;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use jiff::Timestamp;
use quick_xml::escape::{escape, unescape};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use uuid::Uuid;
use zledger_api::{
    Direction, EntryKind, Position, ReturnLink, StatementEncoder, StatementEntry, StatementLine,
    StatementSummary, StatementTotals, Tally,
};
use zledger_iso20022::{
    BusinessCalendar, Camt053Encoder, ReportContext, StatusReport, convert_payment, parse_message,
};
use zledger_types::{MAX_RETURN_ID_BYTES, ProtocolVersion, RegionId, Transfer, TransferId};

use crate::chain::Chain;
use crate::details::create_transfer;
use crate::selection::select_transfers;
use crate::support::{Ledger, UETR, edit_message, parse_instruction};

const SEED_COUNT: u64 = 60;
/// The schemas' limits, in characters, on each text whose length the input determines.
const MAX_LENGTHS: [(&str, usize); 5] = [
    ("InstrId EndToEndId TxId ClrSysRef MsgId Ref Issr AcctSvcrRef", 35),
    ("OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlMsgId OrgnlMsgNmId", 35),
    ("Id", 34),
    ("AddtlInf", 105),
    ("Ustrd Nm", 140),
];

/// Returns a text that is not blank, and has `max_length` characters half of the time.
fn draw_text(rng: &mut SmallRng, max_length: usize) -> String {
    let length = if rng.random() { max_length } else { rng.random_range(1..=max_length) };
    let characters = [' ', ' ', 'x', '7', '&', '<', ':', '\u{e9}', '\u{1f600}'];
    let mut text = Vec::from_iter((0..length).map(|_| *characters.choose(rng).unwrap()));
    text[rng.random_range(0..length)] = 'x';
    String::from_iter(text)
}

fn format_element(name: &str, text: &str) -> String {
    format!("<{name}>{}</{name}>", escape(text).replace('\r', "&#13;"))
}

fn list_texts(document: &str, name: &str) -> Vec<String> {
    let texts = document.split('<').filter_map(|it| it.strip_prefix(name)?.strip_prefix('>'));
    texts.filter(|text| !text.is_empty()).map(|text| unescape(text).unwrap().into()).collect()
}

/// Returns a pacs.008 or pacs.009 with a UETR, a `TxId` or both, and with `content` at its end.
fn draw_message(rng: &mut SmallRng, content: &str) -> String {
    let [message_id, instruction_id, end_to_end_id, transaction_id] =
        ["MsgId", "InstrId", "EndToEndId", "TxId"]
            .map(|it| format_element(it, &draw_text(rng, 35)));
    let uetr = format_element("UETR", UETR);
    let own_ids = [uetr.clone(), transaction_id.clone(), transaction_id + &uetr];
    let message = edit_message(&[
        ("<MsgId>M-1</MsgId>", &message_id),
        ("<InstrId>I-1</InstrId>", &instruction_id),
        ("<EndToEndId>E-1</EndToEndId>", &end_to_end_id),
        (&uetr, own_ids.choose(rng).unwrap()),
        ("</CdtTrfTxInf>", &format!("{content}</CdtTrfTxInf>")),
    ]);
    match rng.random() {
        true => message,
        false => message.replace("FIToFICstmrCdtTrf", "FICdtTrf").replace("pacs.008", "pacs.009"),
    }
}

/// Returns the business-day statement with the credit of `transfer`.
fn encode_statement(transfer: &Transfer, return_of: Option<ReturnLink>) -> String {
    let time = Timestamp::UNIX_EPOCH;
    let summary = StatementSummary {
        account: "sg:2:1".into(),
        currency: "EUR".into(),
        from: None,
        to: Some(time),
        direction: None,
        is_closed: true,
        revision: None,
        opening_balance: "0.00".into(),
        closing_balance: "1.00".into(),
    };
    let entry = StatementEntry {
        number: 1,
        kind: EntryKind::Credit,
        direction: Direction::Credit,
        time,
        original_time: None,
        position: Position { region: "sg".into(), height: 7, index: 0 },
        id: transfer.id.into(),
        counterparty: Some("sg:1:1".into()),
        amount: "1.00".into(),
        balance: "1.00".into(),
        reference: transfer.get_reference_text().map(Into::into),
        details: transfer.get_details().map(Into::into),
        iso20022: convert_payment(transfer.id, transfer.reference.as_deref()),
        return_of: return_of.map(Box::new),
        reason: None,
    };
    let calendar =
        BusinessCalendar { time_zone: jiff::tz::TimeZone::UTC, bics: HashMap::new(), totals: None };
    let (mut encoder, mut output) =
        (Camt053Encoder::new(time).with_calendar(Some(calendar.into())), Vec::new());
    let [credits, debits, open_holds] = [1, 0, 0].map(|count| Tally { count, amount: "0".into() });
    let totals = StatementLine::Totals(StatementTotals { credits, debits, open_holds });
    for line in [StatementLine::Summary(summary), StatementLine::Entry(entry), totals] {
        encoder.encode_line(&line, &mut output);
    }
    String::from_utf8(output).unwrap()
}

/// Checks [`MAX_LENGTHS`], and the whole schema if `ZLEDGER_ISO20022_DIRECTORY` has it.
fn assert_valid(document: &str, schema_name: &str) {
    for (names, max_length) in MAX_LENGTHS {
        for text in names.split(' ').flat_map(|name| list_texts(document, name)) {
            assert!(text.chars().count() <= max_length, "{text:?} exceeds {max_length}");
        }
    }
    let directory = std::env::var_os("ZLEDGER_ISO20022_DIRECTORY");
    let schema = directory.map(|it| Path::new(&it).join(format!("xsd/{schema_name}.xsd")));
    let Some(schema) = schema.filter(|path| path.exists()) else { return };
    let mut command = Command::new("xmllint");
    command.args(["--noout", "--nonet", "--schema"]).arg(schema).arg("-");
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(document.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}{document}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn the_ids_of_a_statement_name_their_payment_in_a_query_a_return_and_a_cancellation() {
    for seed in 0..SEED_COUNT {
        let (rng, ledger) = (&mut SmallRng::seed_from_u64(seed), Ledger::new());
        let instruction = parse_instruction(draw_message(rng, "")).unwrap();
        let mut transfer = ledger.create_transfer(&instruction);
        if rng.random_ratio(1, 4) {
            let id = if rng.random() {
                UETR.parse::<Uuid>().unwrap().into()
            } else {
                TransferId([9; 16])
            };
            transfer = Transfer { id, reference: None, ..transfer };
        }
        let (statement, mut chain) = (encode_statement(&transfer, None), Chain::default());
        let has_own_id = transfer.get_payment().is_some_and(|it| it.get_own_ids() == [true; 2]);
        let id = chain.record_transfer(transfer).transfer.id;
        for mask in 0..32 {
            let names = ["InstrId", "EndToEndId", "TxId", "UETR", "ClrSysRef"].into_iter();
            let names = names.enumerate().filter(|(index, _)| mask >> index & 1 == 1);
            let ids = String::from_iter(names.flat_map(|(_, name)| {
                let text = list_texts(&statement, name).pop()?;
                Some(format_element(&format!("Orgnl{name}"), &text))
            }));
            // Other payments may have the `TxId` that a sender puts beside a UETR.
            let is_named = ids.contains("UETR>")
                || ids.contains("ClrSysRef>")
                || (ids.contains("OrgnlTxId>") && !has_own_id);
            let status = chain.respond_to_query(&ledger, &ids.replace("OrgnlClr", "Clr"));
            assert_eq!(status, if is_named { "ACSC" } else { "PDNG NARR" }, "{seed}: {ids}");
            let expected = [is_named.then_some(id); 2];
            assert_eq!(select_transfers(&ids, &chain.records, false), expected, "{seed}: {ids}");
        }
    }
}

#[test]
fn a_resend_under_the_transaction_id_of_a_statement_is_not_paid() {
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    assert_eq!(chain.submit_message(&ledger, &edit_message(&[])), "ACSC");
    let id = list_texts(&encode_statement(&chain.records[0].transfer, None), "TxId").remove(0);
    let resend = edit_message(&[(&format_element("UETR", UETR), &format_element("TxId", &id))]);
    assert_eq!((&*chain.submit_message(&ledger, &resend), chain.records.len()), ("PDNG DUPL", 1));
}

#[test]
fn statements_and_reports_are_valid_for_the_longest_values() {
    for seed in 0..SEED_COUNT {
        let (rng, ledger) = (&mut SmallRng::seed_from_u64(seed), Ledger::new());
        let content = format!(
            "<CdtrAcct><Id><Othr>{}</Othr></Id></CdtrAcct><RmtInf>{}<Strd><CdtrRefInf>{}\
             </CdtrRefInf></Strd></RmtInf>",
            format_element("Id", &draw_text(rng, 34)),
            format_element("Ustrd", &draw_text(rng, 142)),
            format_element("Ref", &draw_text(rng, 37)),
        );
        let message = draw_message(rng, &content);
        let return_id = draw_text(rng, MAX_RETURN_ID_BYTES).replace(|it: char| !it.is_ascii(), "y");
        let information = format!("return {return_id} of {}", Uuid::max().simple());
        let link = ReturnLink { original_id: Uuid::max(), number: 1, return_id, reason_code: None };
        let transfer = create_transfer(&mut parse_instruction(&message).unwrap());
        let statement = encode_statement(&transfer, Some(link));
        assert_valid(&statement, "camt.053.001.08");
        assert_eq!(list_texts(&statement, "AddtlInf").concat(), information);

        let report = StatusReport {
            original: parse_message(message.as_bytes()).unwrap().header,
            transactions: Ok(Chain::default().create_reports(&ledger, &message)),
            settlement_times: HashMap::new(),
            receipts: Vec::new(),
        };
        let report = report.encode(ReportContext {
            id: Uuid::max(),
            time: ledger.time,
            genesis: &ledger.genesis,
            region: RegionId(0),
            version: ProtocolVersion::LATEST,
        });
        assert_valid(str::from_utf8(&report).unwrap(), "pacs.002.001.10");
    }
}

#[test]
fn details_and_statements_keep_the_white_space_of_a_text() {
    for seed in 0..SEED_COUNT {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let texts = ["", "\n", "\r"].map(|end| draw_text(rng, 140 - end.len()) + end);
        let parts = String::from_iter(texts.iter().map(|text| format_element("Ustrd", text)));
        let name = draw_text(rng, 140);
        let message = draw_message(rng, &format!("<RmtInf>{parts}</RmtInf>"))
            .replace("<Nm>Erika Muster</Nm>", &format_element("Nm", &name));
        let transfer = create_transfer(&mut parse_instruction(message).unwrap());
        for document in [transfer.get_details().unwrap(), &encode_statement(&transfer, None)] {
            assert_eq!(list_texts(document, "Ustrd"), texts, "{seed}");
            assert_eq!(list_texts(document, "Nm")[1], name, "{seed}");
            assert!(!document.contains('\r'), "{seed}: a reader would change a carriage return");
        }
    }
}
