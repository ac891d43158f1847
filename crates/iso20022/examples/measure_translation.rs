//! Times parsing, refusals and statement encoding on one thread.

use std::hint::black_box;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use uuid::Uuid;
use zledger_api::{
    Direction, EntryKind, Iso20022Payment, Position, StatementEncoder, StatementEntry,
    StatementLine,
};
use zledger_iso20022::{BusinessCalendar, Camt053Encoder, parse_message, parse_time_zone};
use zledger_types::MAX_BATCH_SIZE;

const EXAMPLE: &str = include_str!("../../../examples/pacs.008.xml");
const MAX_BODY_BYTES: usize = zledger_api::MAX_BATCH_BODY_BYTES;

fn main() {
    let documents = [
        ("1 payment", EXAMPLE.to_owned()),
        ("8,192 payments", repeat_transaction(MAX_BATCH_SIZE)),
        ("a DTD", format!("<!DOCTYPE a [<!ENTITY b 'c'>]>{}", repeat_transaction(MAX_BATCH_SIZE))),
        ("nested elements", "<a>".repeat(MAX_BODY_BYTES / 3)),
        ("empty elements", format!("<a>{}</a>", "<b/>".repeat(MAX_BODY_BYTES / 4 - 2))),
    ];
    for (name, document) in documents {
        let is_accepted =
            parse_message(document.as_bytes()).is_ok_and(|message| message.body.is_ok());
        let time = measure_median(|| drop(black_box(parse_message(document.as_bytes()))));
        println!("{name}: {} bytes, accepted: {is_accepted}, {time:.1?}", document.len());
    }
    let (mut encoder, line) = (
        Camt053Encoder::new(Timestamp::now()).with_calendar(Some(create_calendar().into())),
        create_entry(),
    );
    let mut output = Vec::new();
    let time = measure_median(|| {
        output.clear();
        (0..1000).for_each(|_| encoder.encode_line(black_box(&line), &mut output));
    });
    println!("1,000 camt.053 entries: {} bytes, {time:.1?}", output.len());
}

fn repeat_transaction(count: usize) -> String {
    let range =
        EXAMPLE.find("<CdtTrfTxInf>").unwrap()..EXAMPLE.find("</FIToFICstmrCdtTrf>").unwrap();
    let mut message = EXAMPLE.to_owned();
    message.replace_range(range.clone(), &EXAMPLE[range].repeat(count));
    message.replace("<NbOfTxs>1<", &format!("<NbOfTxs>{count}<"))
}

fn create_calendar() -> BusinessCalendar {
    BusinessCalendar {
        time_zone: parse_time_zone("Europe/Berlin").unwrap(),
        bics: [(1, "AAAASGSGXXX".into())].into(),
        totals: None,
    }
}

fn create_entry() -> StatementLine {
    let id = Uuid::new_v4();
    StatementLine::Entry(StatementEntry {
        number: 1_000_000,
        kind: EntryKind::Credit,
        direction: Direction::Credit,
        time: Timestamp::now(),
        original_time: Some(Timestamp::now()),
        position: Position { region: "fra".into(), height: 1_000_000, index: 10 },
        id,
        counterparty: Some("sg:1:1001".into()),
        amount: "125.50".into(),
        balance: "1000000.00".into(),
        reference: Some("INVOICE-4711".into()),
        iso20022: Some(Box::new(Iso20022Payment {
            message_type: "pacs.008".into(),
            end_to_end_id: Some("INVOICE-4711".into()),
            instruction_id: None,
            transaction_id: None,
            uetr: Some(id),
            rejection_code: None,
        })),
        return_of: None,
        reason: None,
        details: None,
    })
}

fn measure_median(mut work: impl FnMut()) -> Duration {
    let mut times = [(); 21].map(|()| {
        let start = Instant::now();
        work();
        start.elapsed()
    });
    times.sort();
    times[times.len() / 2]
}
