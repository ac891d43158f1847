//! Polls the cluster once a second, however many pages are open.
//!
//! Each request runs by itself, so that a silent replica or region delays no other's figures.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use jiff::Timestamp;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior};
use zledger_client::api::{Checkpoint, ProblemCode, Status};
use zledger_client::{Client, Method};

use crate::conditions::TAMPER_ALARM;
use crate::history::{History, Point};
use crate::latency::Histogram;
use crate::monitor::query_replica;
use crate::query::Query;
use crate::{Monitor, Notice, Overview, ReplicaReport};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A later reply counts for the next poll.
const MAX_REPLY_WAIT: Duration = Duration::from_millis(500);
/// A silent replica's last status stands until its request times out, and the page calls no figure
/// current that is 10 s old.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_CHECKPOINT_COUNT: usize = 6;

/// What the page shows.
pub(crate) struct Observations {
    pub overview: Overview,
    pub history: History,
    /// The latest checkpoints that any region returned, by number.
    pub checkpoints: BTreeMap<u64, Checkpoint>,
    /// The first checkpoint that was invalid or differed between regions. It is never cleared.
    pub checkpoint_fault: Option<Notice>,
    /// Why a region refused the latest request for a checkpoint, such as the credential's role.
    pub checkpoint_refusal: Option<String>,
}

impl Observations {
    pub fn new(overview: Overview) -> Self {
        Self {
            overview,
            history: History::default(),
            checkpoints: BTreeMap::new(),
            checkpoint_fault: None,
            checkpoint_refusal: None,
        }
    }

    fn record_checkpoint(&mut self, region: &str, reply: CheckpointReply) {
        let refusal = reply.as_ref().err().filter(|error| error.has_code(ProblemCode::Forbidden));
        self.checkpoint_refusal = refusal.and_then(|it| Some(it.get_problem()?.detail.clone()));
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
    Monitor { replicas, mut observer }: Monitor,
    client: Client,
    observations: &Mutex<Observations>,
) {
    let first_overview = observations.lock().overview.clone();
    let create_sampler = |(name, clients): (String, Vec<(String, Client)>)| {
        let replicas = clients.into_iter().zip(&first_overview.regions[&name]);
        let replicas = replicas
            .map(|((_, client), report)| ReplicaSampler::new(&client, report, first_overview.time));
        let (replicas, client) = (replicas.collect(), client.with_timeout(SAMPLE_INTERVAL));
        RegionSampler { name, client, replicas, checkpoint_query: Query::default() }
    };
    let mut regions: Vec<_> = replicas.into_iter().map(create_sampler).collect();
    let mut timer = tokio::time::interval(SAMPLE_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        let (time, instant) = (Timestamp::now(), Instant::now());
        let polls = regions.iter_mut().map(|region| region.poll_region(instant + MAX_REPLY_WAIT));
        let samples = join_all(polls).await;
        let replies = regions.iter().map(|region| (region.name.clone(), region.list_replies()));
        let get_request_time = |name: &str, position: usize| {
            let region = regions.iter().find(|region| region.name == name);
            region.map_or(time, |region| region.replicas[position].request_time)
        };
        let overview =
            observer.record_replies(time, instant.into_std(), replies.collect(), get_request_time);
        let mut observations = observations.lock();
        for (RegionSampler { name, .. }, (local_p99_ms, checkpoint)) in regions.iter().zip(samples)
        {
            let (time_ms, buffered_count) =
                (time.as_millisecond(), overview.sum_current_backlog(name));
            observations.history.push_point(name, Point { time_ms, buffered_count, local_p99_ms });
            if let Some(reply) = checkpoint {
                observations.record_checkpoint(name, reply);
            }
        }
        observations.overview = overview;
    }
}

type CheckpointReply = Result<Checkpoint, zledger_client::Error>;

struct RegionSampler {
    name: String,
    client: Client,
    replicas: Vec<ReplicaSampler>,
    checkpoint_query: Query<CheckpointReply>,
}

impl RegionSampler {
    /// Returns the local p99 in milliseconds since the previous poll, and the latest checkpoint.
    async fn poll_region(&mut self, deadline: Instant) -> (Option<f64>, Option<CheckpointReply>) {
        let (name, client) = (self.name.clone(), self.client.clone());
        let request = async move { client.get_checkpoint(&name, None).await };
        let (histograms, checkpoint) = tokio::join!(
            join_all(self.replicas.iter_mut().map(|it| it.poll_replica(&self.name, deadline))),
            self.checkpoint_query.poll_reply(request, deadline),
        );
        let mut increase = Histogram::default();
        for (replica, histogram) in self.replicas.iter_mut().zip(histograms) {
            if let Some(histogram) = histogram {
                increase.add_increase(&replica.histogram, &histogram);
                replica.histogram = histogram;
            }
        }
        (increase.estimate_p99_ms(), checkpoint)
    }

    fn list_replies(&self) -> Vec<(String, Result<Status, String>)> {
        self.replicas.iter().map(|it| (it.url.clone(), it.status.clone())).collect()
    }
}

struct ReplicaSampler {
    url: String,
    client: Client,
    /// The result of the last request that has ended.
    status: Result<Status, String>,
    /// When that request was sent.
    request_time: Timestamp,
    /// The result of the last request for the metrics. It is empty after a failure.
    histogram: Histogram,
    status_query: Query<(Timestamp, Result<Status, String>)>,
    metrics_query: Query<Histogram>,
}

impl ReplicaSampler {
    fn new(client: &Client, report: &ReplicaReport, request_time: Timestamp) -> Self {
        let timeout = client.get_probe_timeout().min(client.get_timeout());
        Self {
            url: report.url.clone(),
            client: client.with_timeout(timeout.min(MAX_REQUEST_TIMEOUT)),
            status: report.status.clone().ok_or_else(|| report.error.clone().unwrap_or_default()),
            request_time,
            histogram: Histogram::default(),
            status_query: Query::default(),
            metrics_query: Query::default(),
        }
    }

    /// Updates `status`, and returns a new histogram if one has arrived.
    async fn poll_replica(&mut self, region: &str, deadline: Instant) -> Option<Histogram> {
        let (name, client) = (region.to_owned(), self.client.clone());
        let metrics_request = read_histogram(name.clone(), client.clone());
        let status_request = async move { (Timestamp::now(), query_replica(&name, client).await) };
        let (status, histogram) = tokio::join!(
            self.status_query.poll_reply(status_request, deadline),
            self.metrics_query.poll_reply(metrics_request, deadline),
        );
        if let Some(reply) = status {
            (self.request_time, self.status) = reply;
        }
        histogram
    }
}

async fn read_histogram(region: String, client: Client) -> Histogram {
    let text = client.send_raw_request(&region, Method::GET, "/metrics", "").await;
    Histogram::parse_metrics(&String::from_utf8_lossy(&text.unwrap_or_default()))
}

#[cfg(test)]
mod tests {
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
