//! `zledger status`: every replica and link of every region.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use clap::Args;
use futures_util::future::join_all;
use serde::Serialize;
use zledger_client::{
    Client,
    api::{Link, RegionName, ReplicaRole, Status},
};
use zledger_config::RegionEntry;

use super::{
    Options,
    output::{format_table, print_document},
    run_to_completion,
};

/// A replica that needs longer than this for its own status is reported as unreachable.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
}

#[derive(Serialize)]
struct Report {
    regions: BTreeMap<String, Vec<ReplicaReport>>,
}

/// Exactly one of `status` and `error` is present.
#[derive(Serialize)]
struct ReplicaReport {
    url: String,
    #[serde(flatten)]
    status: Option<Status>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub fn run(Arguments { options }: Arguments) -> Result<()> {
    run_to_completion(async {
        let session = options.open_session("operator")?;
        let timeout = REPLICA_TIMEOUT.min(Duration::from_secs(options.timeout.into()));
        let client = session.client.with_timeout(timeout);
        let queries =
            session.cluster.regions.iter().map(async |(name, region)| {
                (name.clone(), query_region(&client, name, region).await)
            });
        let report = Report { regions: join_all(queries).await.into_iter().collect() };
        print_document(options.json, &report, &format_report(&report))?;
        if report.regions.values().flatten().all(|replica| replica.status.is_none()) {
            bail!("no replica answered");
        }
        Ok(())
    })
}

async fn query_region(client: &Client, name: &str, region: &RegionEntry) -> Vec<ReplicaReport> {
    let queries = region.replicas.iter().enumerate().map(async |(index, replica)| {
        let result = async { client.pin_replica(name, index)?.get_status(name).await }.await;
        let error = result.as_ref().err().map(ToString::to_string);
        ReplicaReport { url: replica.url.clone(), status: result.ok(), error }
    });
    join_all(queries).await
}

fn format_report(report: &Report) -> String {
    let replica_rows = report.regions.iter().flat_map(|(region, replicas)| {
        replicas.iter().enumerate().map(|(index, replica)| format_replica(region, index, replica))
    });
    let header = ["REGION", "REPLICA", "ROLE", "TERM", "HEIGHT", "CHECKPOINT", "STATE"];
    let mut text = format_table(header, replica_rows);
    let views = report.regions.values().filter_map(|replicas| select_newest_status(replicas));
    let link_rows = views.clone().flat_map(|status| {
        status.links.iter().map(|(peer, link)| format_link(&status.region, peer, link))
    });
    let header = ["FROM", "TO", "MODE", "RTT_MS", "BUFFERED", "OLDEST_HELD_MS", "SENT", "REFUNDED"];
    text += &format!("\n{}", format_table(header, link_rows));
    for status in views {
        for alarm in &status.alarms {
            text += &format!("\nALARM in {}: {} of {}", status.region, alarm.kind, alarm.region);
        }
    }
    text
}

/// Selects the leader of the highest term, or else the replica that has applied most.
fn select_newest_status(replicas: &[ReplicaReport]) -> Option<&Status> {
    let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
    statuses.max_by_key(|status| (status.term, status.role == ReplicaRole::Leader, status.height))
}

fn format_replica(region: &str, index: usize, replica: &ReplicaReport) -> [String; 7] {
    let status = replica.status.as_ref();
    let state = match status.map(|status| &status.waiting_for) {
        Some(None) => "ready".into(),
        Some(Some(cause)) => format!("waiting for {cause}"),
        None => format_optional(replica.error.as_ref()),
    };
    [
        region.into(),
        index.to_string(),
        format_optional(status.map(|status| status.role)),
        format_optional(status.map(|status| status.term)),
        format_optional(status.map(|status| status.height)),
        format_optional(status.map(|status| status.checkpoint)),
        state,
    ]
}

fn format_link(region: &RegionName, peer: &RegionName, link: &Link) -> [String; 8] {
    [
        region.to_string(),
        peer.to_string(),
        link.mode.to_string(),
        format_optional(link.rtt_ms),
        link.buffered_count.to_string(),
        format_optional(link.oldest_held_age_ms),
        link.sent_count.to_string(),
        link.refunded_count.to_string(),
    ]
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
