//! A bank's business day, which is the calendar day in its time zone.

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::{TimeZone, TimeZoneDatabase};

/// Looks `name` up in the binary's own database, so that all replicas of a release agree.
pub fn parse_time_zone(name: &str) -> Result<TimeZone, &'static str> {
    let time_zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown());
    time_zone.ok_or("expected an IANA time zone, such as Asia/Singapore")
}

/// Returns the inclusive start and the exclusive end of `date` in `time_zone`.
pub fn get_day_bounds(date: Date, time_zone: &TimeZone) -> Result<[Timestamp; 2], jiff::Error> {
    let get_start = |date: Date| date.to_zoned(time_zone.clone()).map(|zoned| zoned.timestamp());
    Ok([get_start(date)?, get_start(date.tomorrow()?)?])
}
