//! The elements that say when a payment may settle.
//!
//! The ledger settles on arrival and queues nothing. A payment that is not yet due is therefore
//! rejected, and the earliest time at which it lapses becomes the transfer's deadline.
//!
//! A time of day falls within `IntrBkSttlmDt`, in that date's zone, or else is today. A value without a
//! UTC offset takes that of `IntrBkSttlmDt`, of a time in `SttlmTmReq` or of `CreDtTm`, in this order.
//! If none has one, time limits are in UTC, and a date or `FrTm` has begun once UTC or `CreDtTm` has
//! reached it; `CreDtTm` counts up to 14 hours ahead of UTC.

use jiff::Timestamp;
use jiff::civil::{Date, Time, date};

use crate::xml::Element;
use crate::{ReasonCode, StatusReason};

const DAY_MS: i64 = 86_400_000;
const MAX_OFFSET_MS: i64 = 14 * 3_600_000;
const START_TIME_NAME: &str = "FrTm";
const TIME_NAMES: [&str; 4] = [START_TIME_NAME, "RjctTm", "TillTm", "CLSTm"];

/// A date, a time of day or both, as an element gives it.
#[derive(Clone, Copy, Debug)]
struct LocalTime {
    name: &'static str,
    /// Milliseconds since 1970-01-01, or for a time of day since midnight, in local time.
    local_ms: i64,
    offset_ms: Option<i64>,
}

/// The limits of one payment, from the envelope, the group header and the transaction.
#[derive(Clone, Debug, Default)]
pub(crate) struct Schedule {
    /// The UTC offset of `CreDtTm`.
    sender_offset_ms: Option<i64>,
    /// `CreDtTm` in local time.
    creation_local_ms: Option<i64>,
    /// The dates before which the payment must not settle.
    start_dates: Vec<LocalTime>,
    /// The date to which `times` refer.
    settlement_date: Option<LocalTime>,
    times: Vec<LocalTime>,
    expiry_times: Vec<LocalTime>,
}

impl Schedule {
    /// Reads the group `header`. `processing_dates` are the envelope's `BizPrcgDt`.
    pub fn read_group(
        header: &Element,
        processing_dates: &[&Element],
    ) -> Result<Self, StatusReason> {
        let creation_time = header.find_text("CreDtTm")?;
        let (local_text, sender_offset_ms) = split_offset(creation_time.unwrap_or_default());
        let creation_local_ms = parse_date_time(local_text);
        let mut schedule = Self { sender_offset_ms, creation_local_ms, ..Self::default() };
        let dates = processing_dates.iter().map(|element| {
            let time = parse_time("BizPrcgDt", element.get_value()?, parse_date_time)?;
            Ok(LocalTime { local_ms: get_midnight_ms(time.local_ms), ..time })
        });
        let dates = dates.collect::<Result<Vec<_>, StatusReason>>()?;
        schedule.start_dates.extend(dates.into_iter().max_by_key(|time| time.local_ms));
        schedule.add_limits(header)
    }

    /// Adds the limits among the children of `parent`. None of the earlier ones is lifted.
    pub fn add_limits(mut self, parent: &Element) -> Result<Self, StatusReason> {
        if let Some(text) = parent.find_text("IntrBkSttlmDt")? {
            self.settlement_date = Some(parse_time("IntrBkSttlmDt", text, parse_date)?);
            self.start_dates.extend(self.settlement_date);
        }
        if let Some(request) = parent.find_element("SttlmTmReq")? {
            let is_known =
                request.children.iter().all(|element| TIME_NAMES.contains(&element.name.as_str()));
            if !is_known || !request.get_text().is_empty() {
                let detail = format!("SttlmTmReq may contain only {}", TIME_NAMES.join(", "));
                return Err(ReasonCode::InvalidFileFormat.with_detail(detail));
            }
            for name in TIME_NAMES {
                let Some(text) = request.find_text(name)? else { continue };
                self.times.push(parse_time(name, text, parse_time_of_day)?);
            }
        }
        // Later versions of the schemas have these.
        for path in ["XpryDtTm", "AddtlDtTm/XpryDtTm"] {
            let Some(text) = parent.find_text(path)? else { continue };
            self.expiry_times.push(parse_time(path, text, parse_date_time)?);
        }
        Ok(self)
    }

    pub fn is_empty(&self) -> bool {
        self.start_dates.is_empty() && self.times.is_empty() && self.expiry_times.is_empty()
    }

    /// Returns whether [`Self::get_deadline_ms`] has one result at both Unix times.
    pub fn has_same_result_at(&self, times_ms: [u64; 2]) -> bool {
        let [first, second] = times_ms.map(|time_ms| self.get_deadline_ms(time_ms));
        first == second
    }

    /// Returns the deadline of a payment that may settle at the Unix time `now_ms`.
    pub fn get_deadline_ms(&self, now_ms: u64) -> Result<Option<u64>, StatusReason> {
        let now_ms = now_ms as i64;
        let stated_offset_ms = self.find_default_offset_ms();
        let default_offset_ms = stated_offset_ms.unwrap_or(0);
        let get_offset_ms = |time: &LocalTime| time.offset_ms.unwrap_or(default_offset_ms);
        let resolve_date = |time: &LocalTime| (time.local_ms - get_offset_ms(time), time.name);
        let resolve_in_day = |time: &LocalTime| {
            let offset_ms = get_offset_ms(time);
            let Some(date) = self.settlement_date else {
                return (
                    get_midnight_ms(now_ms + offset_ms) + time.local_ms - offset_ms,
                    time.name,
                );
            };
            // The time falls within the date, which can be another calendar day in the time's zone.
            let elapsed_ms = match time.local_ms + default_offset_ms - offset_ms {
                elapsed_ms if offset_ms == default_offset_ms => elapsed_ms,
                elapsed_ms if time.name == START_TIME_NAME => elapsed_ms.rem_euclid(DAY_MS),
                elapsed_ms => (elapsed_ms - 1).rem_euclid(DAY_MS) + 1,
            };
            (resolve_date(&date).0 + elapsed_ms, time.name)
        };
        // In another zone than `FrTm`, an earlier time of day is on the next day.
        let start_time = self.times.iter().rfind(|time| time.name == START_TIME_NAME);
        let resolve_time = |time: &LocalTime| {
            let (time_ms, name) = resolve_in_day(time);
            let is_next_day = name != START_TIME_NAME
                && start_time.is_some_and(|start| {
                    get_offset_ms(start) != get_offset_ms(time) && time_ms < resolve_in_day(start).0
                });
            (time_ms + i64::from(is_next_day) * DAY_MS, name)
        };
        // In an unknown zone, a date or time has begun once the sender's own clock has reached it.
        let reached_ms = self.creation_local_ms.min(Some(now_ms + MAX_OFFSET_MS));
        let has_begun = |local_ms| stated_offset_ms.is_none() && reached_ms >= Some(local_ms);
        let times = self.times.iter().map(resolve_time);
        let start_times =
            times.clone().filter(|&(time_ms, name)| name == START_TIME_NAME && !has_begun(time_ms));
        let start_dates =
            self.start_dates.iter().filter(|it| it.offset_ms.is_some() || !has_begun(it.local_ms));
        let start = start_times.chain(start_dates.map(resolve_date)).max();
        if let Some((start_ms, name)) = start.filter(|&(start_ms, _)| start_ms > now_ms) {
            return Err(ReasonCode::FutureDateNotSupported.with_detail(format!(
                "{name} begins at {}, and the ledger settles on arrival; send the payment then, \
                 with a new id",
                convert_time(start_ms)
            )));
        }
        let end_times = times.filter(|&(_, name)| name != START_TIME_NAME);
        match end_times.chain(self.expiry_times.iter().map(resolve_date)).min() {
            Some((end_ms, name)) if end_ms < now_ms => Err(ReasonCode::InvalidCutOffTime
                .with_detail(format!("{name} passed at {}", convert_time(end_ms)))),
            end => Ok(end.map(|(end_ms, _)| convert_time(end_ms).as_millisecond() as u64)),
        }
    }

    /// Returns the UTC offset of the values that have none.
    fn find_default_offset_ms(&self) -> Option<i64> {
        let date_offset_ms = self.settlement_date.and_then(|date| date.offset_ms);
        let time_offset_ms = self.times.iter().find_map(|time| time.offset_ms);
        date_offset_ms.or(time_offset_ms).or(self.sender_offset_ms)
    }
}

/// Returns the number of days from 1970-01-01 to the date `text`, whatever its UTC offset is.
pub(crate) fn parse_day(text: &str) -> Option<u32> {
    u32::try_from(parse_date(split_offset(text).0)? / DAY_MS).ok()
}

/// Returns the last day since 1970 that has begun in any time zone at the Unix time `time_ms`.
pub(crate) fn get_latest_day(time_ms: u64) -> i64 {
    (time_ms as i64 + MAX_OFFSET_MS) / DAY_MS
}

fn get_midnight_ms(time_ms: i64) -> i64 {
    time_ms - time_ms.rem_euclid(DAY_MS)
}

/// Saturates at the ends of the range that RFC 3339 can express.
fn convert_time(unix_ms: i64) -> Timestamp {
    let limit = if unix_ms < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Timestamp::from_millisecond(unix_ms).unwrap_or(limit)
}

fn parse_time(
    name: &'static str,
    text: &str,
    parse_local: fn(&str) -> Option<i64>,
) -> Result<LocalTime, StatusReason> {
    let (local_text, offset_ms) = split_offset(text);
    let local_ms = parse_local(local_text).ok_or_else(|| {
        ReasonCode::InvalidDate.with_detail(format!("{name} is not in its ISO 8601 form: {text:?}"))
    })?;
    Ok(LocalTime { name, local_ms, offset_ms })
}

/// Separates a final `Z` or `+HH:MM`. Any other suffix stays, and makes the rest invalid.
fn split_offset(text: &str) -> (&str, Option<i64>) {
    let split_numeric = || {
        let (rest, suffix) = text.split_at_checked(text.len().checked_sub("+HH:MM".len())?)?;
        let sign = [('+', 1), ('-', -1)].into_iter().find(|sign| suffix.starts_with(sign.0))?.1;
        let offset_ms = convert_time_of_day(Time::strptime("%H:%M", &suffix[1..]).ok()?);
        (offset_ms <= MAX_OFFSET_MS).then_some((rest, Some(sign * offset_ms)))
    };
    let utc = text.strip_suffix('Z').map(|rest| (rest, Some(0)));
    utc.or_else(split_numeric).unwrap_or((text, None))
}

fn parse_date(text: &str) -> Option<i64> {
    // `strptime` alone would take `27-01-08` for a date in the year 27.
    let day = Date::strptime("%Y-%m-%d", text).ok().filter(|day| day.to_string() == text)?;
    Some(day.duration_since(date(1970, 1, 1)).as_millis() as i64)
}

fn parse_time_of_day(text: &str) -> Option<i64> {
    match text {
        "24:00:00" => Some(DAY_MS),
        _ => Time::strptime("%H:%M:%S%.f", text).ok().map(convert_time_of_day),
    }
}

fn parse_date_time(text: &str) -> Option<i64> {
    let (day, time) = text.split_once('T')?;
    Some(parse_date(day)? + parse_time_of_day(time)?)
}

fn convert_time_of_day(time: Time) -> i64 {
    time.duration_since(Time::midnight()).as_millis() as i64
}
