//! The statuses of two healthy regions of three replicas, with edits, at each minute of a period.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use serde_json::{Value, json};
use zledger_client::api::Status;
use zledger_console::{Observer, Overview, Replies};

/// Exceeds the delay of every rule.
pub const LAST_MINUTE: u64 = 20;

/// A path and its new value. A path such as `/sg/0/ready` names a field of one replica's status,
/// and `*` in place of the index names all three. A null status is unreachable.
/// `{"start": A, "per_minute": B}` is a number that changes.
pub type Edit = (&'static str, Value);

fn build_status(region: &str, replica: u8, peer: &str) -> Value {
    let no_writes = json!({"count": 0, "failed_count": 0, "unready_count": 0, "slow_count": 0});
    json!({
        "region": region, "replica": replica, "leader": 0, "epoch": 0, "term": 1, "height": 9,
        "role": if replica == 0 { "leader" } else { "follower" },
        "quorum_size": 2, "head_age_ms": 20, "ready": true, "has_background_work": false,
        "members": [0, 1, 2], "protocol_version": 2, "max_protocol_version": 2, "is_listing_enforced": true,
        "checkpoint": 3, "checkpoint_age_ms": 900, "readable_checkpoint": 3, "alarms": [], "shortfall_count": 0,
        "certificate_expiries": {"replica": "1971-01-01T00:00:00Z"},
        "log_syncs": {"time_us": 900, "count": 0, "total_us": 0},
        "writes": {"total": no_writes, "recent": no_writes},
        "storage": {
            "available_bytes": 1_u64 << 40, "is_low_on_space": false, "scrub_pass_count": 1,
            "damage_count": 0,
        },
        "links": {peer: {
            "mode": "connected", "is_receiving": (replica == 0).then_some(true),
            "buffered_count": 0, "cancelled_count": 0,
            "max_buffered_count": 1_000_000, "sent_count": 0,
            "resolved_count": 0, "refunded_count": 0, "received_count": 0, "autonomous_entries": 0,
        }},
    })
}

/// Returns the replies at `minute`. The URL of a replica is its region and position.
pub fn build_replies(edits: &[Edit], minute: u64) -> Replies {
    let build_region = |region, peer| [0, 1, 2].map(|replica| build_status(region, replica, peer));
    let mut document = json!({"sg": build_region("sg", "va"), "va": build_region("va", "sg")});
    for (path, value) in edits {
        let value = match value["start"].as_i64().zip(value["per_minute"].as_i64()) {
            Some((start, step)) => json!(start + step * minute as i64),
            None => value.clone(),
        };
        for index in ["0", "1", "2"] {
            let path = path.replace('*', index);
            let target = path.split('/').skip(1).fold(&mut document, |parent, key| {
                match key.parse::<usize>() {
                    Ok(index) if parent.is_array() => &mut parent[index],
                    _ => &mut parent[key],
                }
            });
            *target = value.clone();
        }
    }
    let regions: std::collections::BTreeMap<String, Vec<Option<Status>>> =
        serde_json::from_value(document).unwrap();
    let convert_region = |(name, statuses): (String, Vec<Option<Status>>)| {
        let replies = statuses.into_iter().enumerate().map(|(position, mut status)| {
            status.iter_mut().for_each(Status::mark_blocked_links);
            (format!("{name}-{position}"), status.ok_or_else(|| "cannot connect".to_owned()))
        });
        (name.clone(), replies.collect())
    };
    regions.into_iter().map(convert_region).collect()
}

/// Returns the overview after one poll a minute of each of `polls`.
pub fn observe_polls(polls: impl IntoIterator<Item = Replies>) -> Overview {
    let (mut observer, start) = (Observer::default(), Instant::now());
    let mut overview = None;
    for (replies, minute) in polls.into_iter().zip(0..) {
        let elapsed = Duration::from_secs(60 * minute);
        let time = Timestamp::UNIX_EPOCH + elapsed;
        overview = Some(observer.record_poll(time, start + elapsed, replies));
    }
    overview.unwrap()
}

/// Returns the overview at [`LAST_MINUTE`] of a ledger that has `edits` from minute 1.
pub fn observe_ledger(edits: &[Edit]) -> Overview {
    observe_polls(iter_polls(edits))
}

/// Iterates over the replies of each minute. Minute 0 is healthy.
pub fn iter_polls(edits: &[Edit]) -> impl Iterator<Item = Replies> {
    (0..=LAST_MINUTE)
        .map(move |minute| build_replies(if minute == 0 { &[] } else { edits }, minute))
}
