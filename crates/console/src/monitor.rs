//! Polls every replica, and measures each drain between polls.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use jiff::Timestamp;
use zledger_client::api::{Link, LinkMode};
use zledger_client::{Client, ClientConfig, Error};

use crate::overview::{Drain, Overview, ReplicaReport};

/// A replica that needs longer than this for its own status is reported as unreachable.
const MAX_REPLICA_TIMEOUT: Duration = Duration::from_secs(3);
/// A drain's rate is the mean over this many polls.
const MAX_DRAIN_SAMPLE_COUNT: usize = 10;

/// A connection to each replica of a ledger.
pub struct Monitor {
    /// By region, each replica's URL and its pinned client.
    pub(crate) replicas: BTreeMap<String, Vec<(String, Client)>>,
    /// By source and destination.
    drains: BTreeMap<(String, String), DrainMeter>,
}

impl Monitor {
    /// Loads the credential. Connections open on demand.
    pub fn new(config: &ClientConfig) -> Result<Self, Error> {
        let client = Client::new(config)?.with_timeout(config.timeout.min(MAX_REPLICA_TIMEOUT));
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (name, urls) in &config.regions {
            for (index, url) in urls.iter().enumerate() {
                let replica = (url.clone(), client.pin_replica(name, index)?);
                replicas.entry(name.clone()).or_default().push(replica);
            }
        }
        Ok(Self { replicas, drains: BTreeMap::new() })
    }

    /// Asks all replicas at once for their status.
    pub async fn poll_overview(&mut self) -> Overview {
        // Replies describe this moment, however long an unreachable replica delays the result.
        let (time, instant) = (Timestamp::now(), Instant::now());
        let queries = self.replicas.iter().map(|(name, replicas)| query_region(name, replicas));
        let regions = self.replicas.keys().cloned().zip(join_all(queries).await).collect();
        Overview::new(time, regions, |source, destination, link| {
            let meter = self.drains.entry((source.into(), destination.into())).or_default();
            let sample = DrainSample::new(instant, link);
            meter.measure_drain(Some(sample).filter(|_| link.mode == LinkMode::Reconciling))
        })
    }
}

async fn query_region(name: &str, replicas: &[(String, Client)]) -> Vec<ReplicaReport> {
    join_all(replicas.iter().map(|(url, client)| query_replica(name, url, client))).await
}

async fn query_replica(region: &str, url: &str, client: &Client) -> ReplicaReport {
    let result = client.get_status(region).await;
    let error = result.as_ref().err().map(|error| match error {
        Error::Unavailable(cause) => cause.clone(),
        error => error.to_string(),
    });
    ReplicaReport { url: url.into(), is_member: true, status: result.ok(), error }
}

#[derive(Clone, Copy)]
struct DrainSample {
    time: Instant,
    buffered_count: u64,
    resolved_count: u64,
}

impl DrainSample {
    fn new(time: Instant, link: &Link) -> Self {
        Self { time, buffered_count: link.buffered_count, resolved_count: link.resolved_count }
    }
}

/// The latest samples of one reconciliation, oldest first.
#[derive(Default)]
struct DrainMeter(VecDeque<DrainSample>);

impl DrainMeter {
    /// `sample` is absent while the link does not reconcile.
    fn measure_drain(&mut self, sample: Option<DrainSample>) -> Option<Drain> {
        let Some(last) = sample else {
            self.0.clear();
            return None;
        };
        if self.0.len() == MAX_DRAIN_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(last);
        let first = self.0[0];
        let seconds = Some((last.time - first.time).as_secs_f64()).filter(|&it| it > 0.0)?;
        let decrease = first.buffered_count.saturating_sub(last.buffered_count);
        let resolved_count = last.resolved_count.saturating_sub(first.resolved_count);
        Some(Drain {
            transfers_per_second: resolved_count as f64 / seconds,
            remaining_seconds: (decrease > 0)
                .then(|| last.buffered_count as f64 * seconds / decrease as f64),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_time_counts_new_holds_and_restarts_with_each_drain() {
        let (start, mut meter) = (Instant::now(), DrainMeter::default());
        let mut measure = |sample: Option<(u64, u64, u64)>| {
            let sample = sample.map(|(seconds, buffered_count, resolved_count)| {
                let time = start + Duration::from_secs(seconds);
                DrainSample { time, buffered_count, resolved_count }
            });
            meter.measure_drain(sample).map(|it| (it.transfers_per_second, it.remaining_seconds))
        };
        assert_eq!(measure(Some((0, 1000, 0))), None);
        assert_eq!(measure(Some((2, 800, 300))), Some((150.0, Some(8.0))));
        assert_eq!(measure(None), None);
        assert_eq!(measure(Some((10, 500, 1100))), None);
        assert_eq!(measure(Some((11, 600, 1110))), Some((10.0, None)));
    }
}
