//! Compares the state that each region reported with the heads that checkpoints have of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use zledger_client::api::{Checkpoint, ProblemCode, Reconciliation, RegionName, ReportSource};
use zledger_client::{Client, Error};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the latest checkpoint of each of `regions` that has one, and the error of each that does
/// not say whether it has.
pub(super) async fn fetch_checkpoints(
    client: &Client,
    regions: &[String],
) -> (Vec<Checkpoint>, BTreeMap<String, Error>) {
    let (mut checkpoints, mut errors) = (Vec::new(), BTreeMap::new());
    let queries = regions.iter().map(|region| client.get_checkpoint(region, None));
    for (region, result) in regions.iter().zip(join_all(queries).await) {
        match result {
            Ok(checkpoint) => checkpoints.push(checkpoint),
            Err(error) if error.has_code(ProblemCode::NotFound) => {}
            Err(error) => _ = errors.insert(region.clone(), error),
        }
    }
    (checkpoints, errors)
}

/// A report is read linearizably, so it is not below a head of a checkpoint that was read earlier.
pub(super) fn find_rollbacks(report: &Reconciliation, earlier: &[Checkpoint]) -> BTreeSet<String> {
    let find_rollback = |(region, source): (&RegionName, &ReportSource)| {
        let height = earlier
            .iter()
            .filter_map(|checkpoint| Some(checkpoint.heads.get(region)?.height))
            .max()?;
        (source.height < height).then(|| {
            format!("rollback: {region} is at height {}, but has signed {height}", source.height)
        })
    };
    report.sources.iter().filter_map(find_rollback).collect()
}

/// Waits until checkpoints have a head of each source from its report or later, which other regions
/// record only if it extends the earlier ones. Returns the sources without one after the client's
/// timeout, or once their heads have not advanced for `idle_timeout`.
pub(super) async fn wait_for_witnesses(
    client: &Client,
    report: &Reconciliation,
    idle_timeout: Duration,
) -> Vec<String> {
    let deadline = Instant::now() + client.get_timeout();
    let (mut heights, mut advance_time) = (BTreeMap::new(), Instant::now());
    let regions: Vec<_> = report.sources.keys().map(ToString::to_string).collect();
    let (client, mut pending) = (&client.with_timeout(REQUEST_TIMEOUT), report.sources.clone());
    loop {
        for checkpoint in fetch_checkpoints(client, &regions).await.0 {
            pending.retain(|region, source| !is_witnessed(&checkpoint, region, source));
            for (region, head) in
                checkpoint.heads.into_iter().filter(|head| pending.contains_key(&head.0))
            {
                if heights.get(&region).is_none_or(|&height| height < head.height) {
                    heights.insert(region, head.height);
                    advance_time = Instant::now();
                }
            }
        }
        if pending.is_empty() || Instant::now() >= deadline.min(advance_time + idle_timeout) {
            return pending.keys().map(ToString::to_string).collect();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The time excludes a higher head of a history that the region has since abandoned.
fn is_witnessed(checkpoint: &Checkpoint, region: &str, source: &ReportSource) -> bool {
    let head = checkpoint.heads.get(region);
    head.map_or(source.height == 0, |head| head.height >= source.height && head.time >= source.time)
}

/// Waits, up to the client's timeout, while any of `regions` has no checkpoint and so no report.
pub(super) async fn wait_for_first_checkpoint(client: &Client, regions: &[String]) {
    let is_missing = |error: zledger_client::Error| error.has_code(ProblemCode::NotFound);
    let waits = regions.iter().map(async |region| {
        while client.get_checkpoint(region, None).await.is_err_and(is_missing) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    });
    _ = tokio::time::timeout(client.get_timeout(), join_all(waits)).await;
}
