//! Combines the statuses of all replicas into one document.

mod link;
mod region;

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::Serialize;
use zledger_client::api::{Link, Status};

pub use self::link::{Drain, LinkSummary, PathState, UnknownLink};
pub use self::region::{Quorum, RegionSummary, ReplicaReport, Sample};
use self::region::{RegionView, identify_replicas};
use crate::conditions::{Notice, TAMPER_ALARM, list_notices};

/// The state of every region and link, as far as the observer can reach the replicas.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    /// When the replicas were polled.
    pub time: Timestamp,
    /// What needs attention, most severe first.
    pub notices: Vec<Notice>,
    /// The replicas and regions that were not polled, and that `notices` says nothing about.
    pub unchecked: Vec<String>,
    /// By region name.
    pub summaries: BTreeMap<String, RegionSummary>,
    /// Each direction of each link whose source region has ever answered.
    pub links: Vec<LinkSummary>,
    /// The other directions.
    pub unknown_links: Vec<UnknownLink>,
    /// The reply from each URL of each region, in the cluster file's order.
    pub regions: BTreeMap<String, Vec<ReplicaReport>>,
}

impl Overview {
    /// `measure_drain` gets the source and the destination of each link, and its counters unless
    /// they are stale.
    pub(crate) fn new(
        time: Timestamp,
        mut regions: BTreeMap<String, Vec<ReplicaReport>>,
        mut measure_drain: impl FnMut(&str, &str, Option<&Link>) -> Option<Drain>,
    ) -> Self {
        regions.values_mut().for_each(|replicas| identify_replicas(time, replicas));
        let views: BTreeMap<_, _> = (regions.iter())
            .map(|(name, replicas)| (name.as_str(), RegionView::new(time, replicas)))
            .collect();
        let links = link::summarize_links(&views, &mut measure_drain);
        let summaries: BTreeMap<_, _> =
            views.into_iter().map(|(name, view)| (name.to_owned(), view.summary)).collect();
        let destinations = links.iter().map(|link| &link.destination);
        let names: BTreeSet<_> = regions.keys().chain(destinations).collect();
        let mut overview = Self {
            time,
            notices: Vec::new(),
            unchecked: names
                .iter()
                .filter_map(|name| describe_gap(name, summaries.get(*name)))
                .collect(),
            unknown_links: link::list_unknown_links(&names, &links),
            summaries,
            links,
            regions,
        };
        overview.notices = list_notices(&overview);
        overview
    }

    /// Returns the number of transfers that `region` holds for all others, unless it is stale.
    pub fn sum_current_backlog(&self, region: &str) -> Option<u64> {
        let links = self.links.iter().filter(|link| link.source == region);
        let total = links.map(|it| (!it.is_stale).then_some(it.link.buffered_count)).sum();
        self.summaries.get(region).filter(|it| it.observed_at == Some(self.time)).and(total)
    }

    /// Iterates over the statuses of all replicas that answered.
    pub fn iter_statuses(&self) -> impl Iterator<Item = &Status> {
        self.regions.values().flatten().filter_map(|replica| replica.status.as_ref())
    }

    /// Iterates over the notices of forks, rollbacks and quarantines.
    pub fn iter_alarm_notices(&self) -> impl Iterator<Item = &Notice> {
        self.notices.iter().filter(|notice| notice.alert == TAMPER_ALARM.name)
    }

    pub(crate) fn iter_member_statuses(&self) -> impl Iterator<Item = &Status> {
        let members = self.regions.values().flatten().filter(|replica| replica.is_member);
        members.filter_map(|replica| replica.status.as_ref())
    }

    /// Iterates over the links as a source with a leader has just reported them.
    pub(crate) fn iter_current_links(&self) -> impl Iterator<Item = &LinkSummary> {
        self.links.iter().filter(|link| self.summaries[&link.source].leader.is_some())
    }
}

fn describe_gap(region: &str, summary: Option<&RegionSummary>) -> Option<String> {
    let Some(RegionSummary { unlisted_members, refusal, .. }) = summary else {
        return Some(format!("The cluster file has no URL of region {region}."));
    };
    if let Some(cause) = refusal {
        return Some(format!("Replicas of {region} refuse this credential: {cause}."));
    }
    (!unlisted_members.is_empty()).then(|| {
        format!("No URL in the cluster file led to replicas {unlisted_members:?} of {region}.")
    })
}
