//! Polls the cluster once a second, however many pages are open.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::MissedTickBehavior;
use zledger_client::api::{Checkpoint, ProblemCode};
use zledger_client::{Client, Method};

use crate::conditions::TAMPER_ALARM;
use crate::history::{History, Point};
use crate::latency::Histogram;
use crate::{Monitor, Notice, Overview};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECKPOINT_COUNT: usize = 6;

/// What the page shows.
pub(crate) struct Observations {
    pub overview: Overview,
    pub history: History,
    /// The latest checkpoints that any region returned, by number.
    pub checkpoints: BTreeMap<u64, Checkpoint>,
    /// The first checkpoint that was invalid or differed between regions. It is never cleared.
    pub checkpoint_fault: Option<Notice>,
}

impl Observations {
    pub fn new(overview: Overview) -> Self {
        Self {
            overview,
            history: History::default(),
            checkpoints: BTreeMap::new(),
            checkpoint_fault: None,
        }
    }

    fn record_checkpoint(
        &mut self,
        region: &str,
        reply: Result<Checkpoint, zledger_client::Error>,
    ) {
        let fault = match reply {
            Ok(new) => {
                let known = self.checkpoints.entry(new.number).or_insert_with(|| new.clone());
                let is_conflict = known.root != new.root;
                is_conflict.then(|| {
                    format!("{region} reports another root for checkpoint {}.", new.number)
                })
            }
            Err(error) => {
                error.has_code(ProblemCode::InternalError).then(|| format!("{region}: {error}"))
            }
        };
        if let Some(text) = fault {
            self.checkpoint_fault.get_or_insert(TAMPER_ALARM.create_notice(text));
        }
        if self.checkpoints.len() > MAX_CHECKPOINT_COUNT {
            self.checkpoints.pop_first();
        }
    }
}

/// Updates `observations` until the future is dropped. `client` fails over within each region.
pub(crate) async fn run_sampler(
    mut monitor: Monitor,
    client: Client,
    observations: &Mutex<Observations>,
) {
    let replicas = monitor.replicas.clone();
    let mut meters: Vec<_> =
        replicas.iter().map(|(name, clients)| LatencyMeter::new(name, clients)).collect();
    let client = client.with_timeout(SAMPLE_INTERVAL);
    let mut timer = tokio::time::interval(SAMPLE_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        let (overview, latencies, checkpoints) = tokio::join!(
            monitor.poll_overview(),
            join_all(meters.iter_mut().map(LatencyMeter::measure_p99_ms)),
            join_all(replicas.keys().map(|region| client.get_checkpoint(region, None))),
        );
        let mut observations = observations.lock();
        for ((region, local_p99_ms), checkpoint) in replicas.keys().zip(latencies).zip(checkpoints)
        {
            let links = overview.links.iter().filter(|link| link.source == *region);
            let has_response = overview.summaries[region].observed_at == Some(overview.time);
            let buffered_count =
                has_response.then(|| links.map(|summary| summary.link.buffered_count).sum());
            let time_ms = overview.time.as_millisecond();
            observations
                .history
                .push_point(region, Point { time_ms, buffered_count, local_p99_ms });
            observations.record_checkpoint(region, checkpoint);
        }
        observations.overview = overview;
    }
}

/// Measures one region's latency from each poll to the next.
struct LatencyMeter<'a> {
    region: &'a str,
    replicas: &'a [(String, Client)],
    /// Empty for a replica that did not answer the previous poll.
    previous: Vec<Histogram>,
}

impl<'a> LatencyMeter<'a> {
    fn new(region: &'a str, replicas: &'a [(String, Client)]) -> Self {
        Self { region, replicas, previous: Vec::new() }
    }

    async fn measure_p99_ms(&mut self) -> Option<f64> {
        let queries = self.replicas.iter().map(|(_, client)| read_histogram(self.region, client));
        let (histograms, mut increase) = (join_all(queries).await, Histogram::default());
        for (old, new) in self.previous.iter().zip(&histograms) {
            increase.add_increase(old, new);
        }
        self.previous = histograms;
        increase.estimate_p99_ms()
    }
}

async fn read_histogram(region: &str, client: &Client) -> Histogram {
    let text = client.send_raw_request(region, Method::GET, "/metrics", "").await;
    Histogram::parse_metrics(&String::from_utf8_lossy(&text.unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;

    use super::*;

    #[test]
    fn two_roots_for_one_checkpoint_are_a_lasting_fault() {
        let time = Timestamp::UNIX_EPOCH;
        let mut observations =
            Observations::new(Overview::new(time, BTreeMap::new(), |_, _, _| None));
        let build_checkpoint = |number, root: &str| {
            let document = serde_json::json!({
                "number": number, "root": root, "time": time, "note": "", "heads": {}, "totals": {},
            });
            Ok(serde_json::from_value::<Checkpoint>(document).unwrap())
        };
        observations.record_checkpoint("sg", build_checkpoint(1, "aa"));
        observations.record_checkpoint("fra", build_checkpoint(1, "aa"));
        assert_eq!(observations.checkpoint_fault, None);
        observations.record_checkpoint("va", build_checkpoint(1, "bb"));
        (2..20).for_each(|number| {
            observations.record_checkpoint("va", build_checkpoint(number, "cc"))
        });
        assert_eq!(observations.checkpoints.len(), MAX_CHECKPOINT_COUNT);
        assert_eq!(
            observations.checkpoint_fault.unwrap().text,
            "va reports another root for checkpoint 1."
        );
    }
}
