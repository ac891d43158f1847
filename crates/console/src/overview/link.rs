//! Each direction of each link, from the statuses of both its ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{Link, LinkMode, ReplicaRole};

use super::Quorum;
use super::region::{RegionView, is_committing};

/// One direction of a link, as its source region reports it.
#[derive(Clone, Debug, Serialize)]
pub struct LinkSummary {
    /// The region that holds the transfers.
    pub source: String,
    /// The region that they go to.
    pub destination: String,
    /// Whether datagrams from `source` reach `destination`.
    pub path: PathState,
    /// Why no transfer can pass whatever the mode, as either end or the observer knows it.
    pub blocked_reason: Option<String>,
    /// When `link` was current. Absent if its replica has executed no seal since its start.
    pub observed_at: Option<Timestamp>,
    /// Whether `link` is of an earlier poll, or of a replica that may lack later blocks.
    pub is_stale: bool,
    /// The source's counters.
    #[serde(flatten)]
    pub link: Link,
    /// Present while the link drains a backlog, once it was polled twice.
    pub drain: Option<Drain>,
}

/// One direction of a link whose source has never answered.
#[derive(Clone, Debug, Serialize)]
pub struct UnknownLink {
    /// The region that holds the transfers.
    pub source: String,
    /// The region that they go to.
    pub destination: String,
}

/// Whether datagrams get through in one direction. Only the receiving end can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PathState {
    /// They arrive.
    Up,
    /// The leaders of both regions answered, and none arrive.
    Down,
    /// One of the regions has no leader that answered.
    Unknown,
}

/// The progress of a reconciliation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Drain {
    /// Transfers that became final, per second.
    pub transfers_per_second: f64,
    /// The time until the backlog is empty, new holds included. Absent unless it shrinks.
    pub remaining_seconds: Option<f64>,
}

type Views<'a> = BTreeMap<&'a str, RegionView<'a>>;

pub(super) fn summarize_links(
    views: &Views,
    measure_drain: &mut impl FnMut(&str, &str, Option<&Link>) -> Option<Drain>,
) -> Vec<LinkSummary> {
    let mut links = Vec::new();
    for (&source, RegionView { summary, newest }) in views {
        let Some((status, poll_time)) = newest.zip(summary.observed_at) else { continue };
        let age_ms = if is_committing(status) { Some(0) } else { status.head_age_ms };
        let observed_at =
            age_ms.and_then(|it| poll_time.checked_sub(Duration::from_millis(it)).ok());
        let is_stale = summary.is_stale || !is_committing(status);
        links.extend(status.links.iter().map(|(destination, link)| LinkSummary {
            source: source.into(),
            destination: destination.to_string(),
            path: get_path_state(views, source, destination).unwrap_or(PathState::Unknown),
            blocked_reason: find_blocked_reason(views, source, destination),
            observed_at,
            is_stale,
            link: link.clone(),
            drain: measure_drain(source, destination, Some(link).filter(|_| !is_stale)),
        }));
    }
    links
}

pub(super) fn list_unknown_links(
    names: &BTreeSet<&String>,
    links: &[LinkSummary],
) -> Vec<UnknownLink> {
    let sources = names.iter().filter(|&&name| links.iter().all(|link| link.source != *name));
    let pairs = sources.flat_map(|source| names.iter().map(move |other| (*source, *other)));
    (pairs.filter(|(source, destination)| source != destination))
        .map(|(source, other)| UnknownLink { source: source.clone(), destination: other.clone() })
        .collect()
}

fn get_path_state(views: &Views, source: &str, destination: &str) -> Option<PathState> {
    if views.get(destination)?.get_current_status()?.links.get(source)?.is_receiving? {
        return Some(PathState::Up);
    }
    // Without a leader the source sends nothing, which is no fault of the path.
    (views[source].get_current_status()?.role == ReplicaRole::Leader).then_some(PathState::Down)
}

fn find_blocked_reason(views: &Views, source: &str, destination: &str) -> Option<String> {
    let ends = [source, destination];
    // An alarm lasts until a readmission, so a stale status counts.
    let mut alarms =
        ends.iter().filter_map(|end| views.get(end)?.newest).flat_map(|status| &status.alarms);
    if let Some(alarm) =
        alarms.find(|alarm| alarm.stops_region() && ends.contains(&alarm.region.as_str()))
    {
        return Some(format!("{} is stopped by a {} alarm", alarm.region, alarm.kind));
    }
    let failure = find_region_failure(views, source, destination)
        .or_else(|| find_region_failure(views, destination, source));
    failure.or_else(|| {
        let limit = views.get(destination)?.get_current_status()?.links.get(source)?.drain_limit?;
        (limit.transfers_per_second == 0).then(|| format!("the drain is {limit}"))
    })
}

/// Returns why `region` has no leader. The observer's own connection may be what failed, so unless
/// the replies of `region` prove it, `peer` must confirm that the link does not work.
fn find_region_failure(views: &Views, region: &str, peer: &str) -> Option<String> {
    let summary = &views.get(region)?.summary;
    let cause = match summary.quorum {
        Quorum::Lost => return Some(format!("{region} has no quorum")),
        Quorum::Unreachable => format!("no replica of {region} answers"),
        _ if summary.leader.is_none() => {
            format!("no replica of {region} that answered has a leader")
        }
        _ => return None,
    };
    let link = views.get(peer)?.get_current_status()?.links.get(region)?;
    let is_silent =
        link.is_receiving.map_or(link.mode == LinkMode::Autonomous, |is_receiving| !is_receiving);
    is_silent.then_some(cause)
}
