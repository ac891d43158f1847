//! Dates, times and settlement instructions. The ledger's time is 2026-03-02T12:00:00Z.

use crate::support::{Ledger, edit_message, format_account, get_resend_status, parse_instruction};

const DEFAULT_ROUTE: &str = "sg:1:10 fra:3:30";

fn format_date(date: &str) -> String {
    format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>")
}

fn format_time(name: &str, time: &str) -> String {
    format!("<SttlmTmReq><{name}>{time}</{name}></SttlmTmReq>")
}

fn format_limited_message(group: &str, transaction: &str) -> String {
    let [group, transaction] = [format!("{group}</GrpHdr>"), format!("{transaction}<ChrgBr>")];
    edit_message(&[("</GrpHdr>", &group), ("<ChrgBr>", &transaction)])
}

#[test]
fn dates_and_times_are_honoured_or_rejected() {
    let today = format_date("2026-03-02");
    for (limits, expected) in [
        (today.clone(), ""),
        (format_date("2020-01-01"), ""),
        (format_date("2026-03-03"), "DT04"),
        (format_date("2026-03-03+12:00"), ""),
        (format_date("2026-03-03+11:00"), "DT04"),
        (format_date("2026-02-30"), "DT01"),
        (format_date("27-03-01"), "DT01"),
        (format_time("FrTm", "12:00:00Z"), ""),
        (format_time("FrTm", "12:00:01"), "DT04"),
        (format_time("FrTm", "08:00:00-05:00"), "DT04"),
        (format_time("RjctTm", "11:59:59.999Z"), "TM01"),
        (format_time("RjctTm", "19:00:00+08:00"), "TM01"),
        (format_time("RjctTm", "21:00:00+08:00"), "2026-03-02T13:00:00Z"),
        (format_time("RjctTm", "21:00:00+0800"), "DT01"),
        (format_time("TillTm", "11:00:00Z"), "TM01"),
        (format_time("CLSTm", "24:00:00"), "2026-03-03T00:00:00Z"),
        (format_time("RejectTime", "13:00:00Z"), "FF01"),
        (format_date("2026-03-01") + &format_time("RjctTm", "23:00:00Z"), "TM01"),
        (format_date("2026-03-01") + &format_time("FrTm", "23:00:00Z"), ""),
        (
            format_date("2026-03-03") + &format_time("RjctTm", "09:00:00+13:00"),
            "2026-03-02T20:00:00Z",
        ),
        (
            today + "<SttlmTmReq><TillTm>15:00:00Z</TillTm><RjctTm>14:00:00Z</RjctTm></SttlmTmReq>",
            "2026-03-02T14:00:00Z",
        ),
        ("<XpryDtTm>2026-03-02T11:00:00Z</XpryDtTm>".into(), "TM01"),
        (
            "<AddtlDtTm><XpryDtTm>2026-03-04T00:00:00+01:00</XpryDtTm></AddtlDtTm>".into(),
            "2026-03-03T23:00:00Z",
        ),
    ] {
        let is_code = expected.len() == "DT04".len();
        let expected =
            if is_code { expected.into() } else { format!("{DEFAULT_ROUTE} {expected}") };
        for message in [format_limited_message(&limits, ""), format_limited_message("", &limits)] {
            assert_eq!(Ledger::new().route_message(&message), expected.trim_end(), "{limits}");
        }
    }
}

#[test]
fn no_future_date_is_overridden() {
    let message = format_limited_message(&format_date("2026-03-03"), &format_date("2026-03-02"));
    assert_eq!(Ledger::new().route_message(&message), "DT04");
    for (time, expected) in
        [("2026-03-03T01:00:00Z", "DT04"), ("2026-03-02T23:00:00Z", DEFAULT_ROUTE)]
    {
        let message =
            format!("<E><AppHdr><BizPrcgDt>{time}</BizPrcgDt></AppHdr>{}</E>", edit_message(&[]));
        assert_eq!(Ledger::new().route_message(&message), expected);
    }
}

#[test]
fn a_date_without_an_offset_is_in_the_zone_of_the_creation_time() {
    let ledger = Ledger { time: "2026-03-02T23:30:00Z".parse().unwrap(), ..Ledger::new() };
    let message = format_limited_message("", &format_date("2026-03-03"));
    assert_eq!(ledger.route_message(&message), "DT04");
    assert_eq!(
        ledger.route_message(&message.replace("10:00:00<", "10:00:00+08:00<")),
        DEFAULT_ROUTE
    );
}

#[test]
fn a_time_in_another_zone_falls_within_the_settlement_date() {
    for (now, date, name, time, expected) in [
        ("2026-03-02T23:30:00Z", "2026-03-03+08:00", "RjctTm", "23:25:00Z", "TM01"),
        ("2026-03-02T23:30:00Z", "2026-03-03+08:00", "RjctTm", "23:35:00Z", "2026-03-02T23:35:00Z"),
        ("2026-03-02T23:30:00Z", "2026-03-03+08:00", "TillTm", "16:00:00Z", "2026-03-03T16:00:00Z"),
        ("2026-03-02T23:30:00Z", "2026-03-03+08:00", "FrTm", "16:00:00Z", DEFAULT_ROUTE),
        ("2026-03-03T01:00:00Z", "2026-03-02-05:00", "RjctTm", "01:05:00Z", "2026-03-03T01:05:00Z"),
        ("2026-03-03T01:00:00Z", "2026-03-02-05:00", "FrTm", "01:05:00Z", "DT04"),
    ] {
        let ledger = Ledger { time: now.parse().unwrap(), ..Ledger::new() };
        let limits = format_date(date) + &format_time(name, time);
        let route = ledger.route_message(&format_limited_message("", &limits));
        assert!(route.ends_with(expected), "{limits}: {route}");
    }
}

#[test]
fn a_limit_in_another_zone_follows_the_start_time() {
    let times = "<SttlmTmReq><FrTm>07:00:00+08:00</FrTm><RjctTm>17:00:00Z</RjctTm></SttlmTmReq>";
    let ledger = Ledger { time: "2026-03-01T23:30:00Z".parse().unwrap(), ..Ledger::new() };
    for date in [String::new(), format_date("2026-03-02"), format_date("2026-03-02+08:00")] {
        let route = ledger.route_message(&format_limited_message("", &(date + times)));
        assert_eq!(route, format!("{DEFAULT_ROUTE} 2026-03-02T17:00:00Z"));
    }
}

#[test]
fn a_date_in_an_unknown_zone_begins_by_the_clock_of_the_sender() {
    let ledger = Ledger { time: "2026-03-02T22:00:00Z".parse().unwrap(), ..Ledger::new() };
    let format_start = |time| format_date("2026-03-03") + &format_time("FrTm", time);
    for (creation_time, limits, expected) in [
        ("2026-03-03T06:00:00", format_date("2026-03-03"), DEFAULT_ROUTE),
        ("2026-03-03T06:00:00", format_start("05:00:00"), DEFAULT_ROUTE),
        ("2026-03-03T06:00:00", format_start("07:00:00"), "DT04"),
        ("2026-03-03T06:00:00", format_date("2026-03-03+00:00"), "DT04"),
        ("2026-03-02T23:00:00", format_date("2026-03-03"), "DT04"),
        ("2026-03-09T06:00:00", format_date("2026-03-04"), "DT04"),
    ] {
        let message =
            format_limited_message("", &limits).replace("2026-03-01T10:00:00", creation_time);
        assert_eq!(ledger.route_message(&message), expected, "{creation_time} {limits}");
    }
}

#[test]
fn without_any_offset_a_date_has_begun_once_the_creation_time_has_reached_it() {
    let ledger = Ledger { time: "2026-03-02T23:30:00Z".parse().unwrap(), ..Ledger::new() };
    let today = format_date("2026-03-03");
    for (creation_time, limits, expected) in [
        ("2026-03-03T07:29:00", today.clone(), DEFAULT_ROUTE),
        ("2026-03-03T07:29:00", today.clone() + &format_time("FrTm", "07:00:00"), DEFAULT_ROUTE),
        ("2026-03-03T07:29:00", today.clone() + &format_time("FrTm", "08:00:00"), "DT04"),
        ("2026-03-03T07:29:00", format_date("2026-03-03Z"), "DT04"),
        ("2026-03-02T18:29:00", today, "DT04"),
        ("2026-03-04T07:29:00", format_date("2026-03-04"), "DT04"),
    ] {
        let message = format_limited_message("", &limits);
        let message = message.replace("2026-03-01T10:00:00", creation_time);
        assert_eq!(ledger.route_message(&message), expected, "{creation_time}, {limits}");
    }
}

#[test]
fn two_clocks_must_agree_on_the_result() {
    let instruction = parse_instruction(format_limited_message("", &format_date("2026-03-03")));
    let (instruction, now_ms) = (instruction.unwrap(), Ledger::new().time.as_millisecond() as u64);
    let skews_ms = [3_600_000, 86_400_000];
    assert_eq!(
        skews_ms.map(|skew_ms| instruction.has_same_schedule_at([now_ms, now_ms + skew_ms])),
        [true, false]
    );
}

fn format_settled_message(method: &str, content: &str) -> String {
    edit_message(&[("CLRG</SttlmMtd>", &format!("{method}</SttlmMtd>{content}"))])
}

#[test]
fn settlement_instructions_are_honoured_or_rejected() {
    let name_account = |id| format_account("SttlmAcct", id);
    for (method, content, expected) in [
        ("INDA", name_account("sg:1:7"), "sg:1:7 fra:3:30"),
        ("INGA", name_account("fra:3:7"), "sg:1:10 fra:3:7"),
        ("INGA", name_account("sg:2:20"), "AC03"),
        ("INDA", name_account("fra:3:7"), "AG01"),
        ("INDA", name_account("fra:1:7"), "AC02"),
        ("INDA", name_account("12345"), "AC02"),
        (
            "INDA",
            "<SttlmAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></SttlmAcct>".into(),
            "AC02",
        ),
        ("COVE", String::new(), "AG03"),
        ("INDA", format_account("InstdRmbrsmntAgtAcct", "sg:1:7"), "AG03"),
        ("LATER", String::new(), "AG03"),
    ] {
        let route = Ledger::new().route_message(&format_settled_message(method, &content));
        assert_eq!(route, expected, "{method} {content}");
    }
    let message = format_settled_message("INDA", &name_account("sg:1:7"));
    let contradicted =
        message.replace("<Cdtr>", &(format_account("DbtrAcct", "sg:1:8") + "<Cdtr>"));
    assert_eq!(Ledger::new().route_message(&contradicted), "AC02");
    let original = Ledger::new().create_transfer(&parse_instruction(&message).unwrap());
    assert_eq!(get_resend_status(&message.replace("sg:1:7", "sg:1:8"), &original), "RJCT AM05");
}

#[test]
fn a_rejected_payment_is_recorded_with_the_default_account() {
    let instruction = parse_instruction(format_limited_message("", &format_date("2999-01-01")));
    let ledger = Ledger::new();
    let account = ledger.create_transfer(&instruction.unwrap()).debit_account;
    assert_eq!(ledger.genesis.format_account_id(account), "sg:1:10");
}
