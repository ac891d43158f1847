//! A camt.053 has the dates of the bank's time zone.

use jiff::Timestamp;
use zledger_api::{
    Direction, EntryKind, Position, StatementEncoder, StatementEntry, StatementLine,
    StatementSummary, Uuid,
};
use zledger_iso20022::{BusinessCalendar, Camt053Encoder, get_day_bounds, parse_time_zone};

/// Encodes the statement of `date`, with two entries of one bulk issuance at `time`.
fn encode_day(date: &str, time_zone: &str, time: &str) -> String {
    encode_statement(date, time_zone, time, true)
}

fn encode_statement(date: &str, time_zone: &str, time: &str, has_calendar: bool) -> String {
    let time_zone = parse_time_zone(time_zone).unwrap();
    let [from, to] = get_day_bounds(date.parse().unwrap(), &time_zone).unwrap().map(Some);
    let summary = StatementLine::Summary(StatementSummary {
        account: "sg:1:1".into(),
        currency: "JPY".into(),
        from,
        to,
        direction: None,
        is_closed: true,
        revision: None,
        opening_balance: "0".into(),
        closing_balance: "2".into(),
    });
    let create_entry = |number: u64| {
        StatementLine::Entry(StatementEntry {
            number,
            kind: EntryKind::Issuance,
            direction: Direction::Credit,
            time: time.parse().unwrap(),
            original_time: None,
            position: Position { region: "sg".into(), height: 7, index: 0 },
            id: Uuid::nil(),
            counterparty: None,
            amount: "1".into(),
            balance: number.to_string().into(),
            reference: None,
            iso20022: None,
            return_of: None,
            reason: None,
            details: None,
        })
    };
    let calendar = BusinessCalendar { time_zone, bics: Default::default(), totals: None };
    let calendar = has_calendar.then(|| calendar.into());
    let (mut encoder, mut output) =
        (Camt053Encoder::new(Timestamp::MAX).with_calendar(calendar), Vec::new());
    for line in [summary, create_entry(1), create_entry(2)] {
        encoder.encode_line(&line, &mut output);
    }
    String::from_utf8(output).unwrap()
}

fn list_texts<'a>(document: &'a str, name: &str) -> Vec<&'a str> {
    let texts =
        document.split('<').filter_map(|element| element.strip_prefix(name)?.strip_prefix('>'));
    texts.filter(|text| !text.is_empty()).collect()
}

#[test]
fn balances_and_entries_have_the_business_date() {
    for (date, time_zone, time) in [
        ("2027-01-08", "Asia/Singapore", "2027-01-07T23:30:00Z"),
        ("2027-01-08", "America/New_York", "2027-01-09T04:59:59.999Z"),
    ] {
        assert_eq!(list_texts(&encode_day(date, time_zone, time), "Dt"), [date; 6]);
    }
    assert!(["Mars/Olympus", "Etc/Unknown", ""].iter().all(|name| parse_time_zone(name).is_err()));
}

#[test]
fn days_are_adjacent_and_numbered_across_a_change_of_the_offset() {
    let days = ["2027-03-28", "2027-03-29"]
        .map(|date| encode_day(date, "Europe/Berlin", &format!("{date}T12:00:00Z")));
    let list_values = |name| days.each_ref().map(|day| list_texts(day, name)[0]);
    assert_eq!(list_values("FrDtTm"), ["2027-03-28T00:00:00+01:00", "2027-03-29T00:00:00+02:00"]);
    assert_eq!(list_values("ToDtTm")[0], list_values("FrDtTm")[1]);
    assert_eq!(list_values("ElctrncSeqNb"), ["20905", "20906"]);
}

#[test]
fn entries_of_one_bulk_issuance_have_distinct_references() {
    for has_calendar in [true, false] {
        let document = encode_statement("2027-01-08", "UTC", "2027-01-08T00:00:00Z", has_calendar);
        let references = list_texts(&document, "AcctSvcrRef");
        assert_ne!(references[0], references[1]);
    }
}

#[test]
fn without_a_time_zone_a_closed_statement_has_the_elements_of_release_0_3() {
    let time = "2027-01-08T12:00:00Z";
    let document = encode_statement("2027-01-08", "UTC", time, false);
    let balance_times = ["2027-01-08T00:00:00Z", "2027-01-08T23:59:59.999Z"];
    assert_eq!(list_texts(&document, "DtTm"), [&balance_times[..], &[time; 4]].concat());
    assert_eq!(list_texts(&document, "AcctSvcrRef"), ["7-0", "7-0-104433f75186"]);
    for name in ["ElctrncSeqNb", "TxId", "RltdDts"] {
        assert!(!document.contains(name), "{name}: {document}");
    }
}
