//! Polls `/v1/status` of every replica for the whole run.
//!
//! The rate is the same in every phase, so the polls do not favour one of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use zledger_client::{Client, api};

use crate::context::Context;
use crate::history::Timestamp;

/// This sets the resolution of the drain time.
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(20);
const FOLLOWER_POLL_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// One direction of a link, as its source reports it.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCounters {
    pub sent_count: u64,
    pub resolved_count: u64,
    pub oldest_held_age_ms: u64,
    pub autonomous_entries: u64,
    pub mode: Option<api::LinkMode>,
    /// Whether the source hears the destination. Only a leader reports it.
    pub is_receiving: Option<bool>,
}

impl LinkCounters {
    pub fn count_buffered(&self) -> u64 {
        self.sent_count.saturating_sub(self.resolved_count)
    }
}

/// The state of all regions at one time.
#[derive(Clone, Debug)]
pub struct Sample {
    pub time: Timestamp,
    /// By region, the highest applied height.
    pub heights: Vec<u64>,
    /// By source, then destination.
    pub links: Vec<Vec<LinkCounters>>,
}

impl Sample {
    pub fn count_buffered(&self) -> u64 {
        self.links.iter().flatten().map(LinkCounters::count_buffered).sum()
    }

    /// Describes the link modes and the backlog in one line.
    pub fn describe_links(&self) -> String {
        let modes = self.links.iter().flatten().filter_map(|link| link.mode);
        let modes: BTreeSet<_> = modes.map(|mode| format!("{mode:?}").to_lowercase()).collect();
        let modes = Vec::from_iter(modes).join(" or ");
        format!("links {modes}, {} cross-region transfers held", HumanCount(self.count_buffered()))
    }
}

struct State {
    /// By region, then replica. Absent if the last poll failed.
    statuses: Vec<Vec<Option<api::Status>>>,
    latest: Sample,
    samples: Vec<Sample>,
    /// Region and kind.
    alarms: BTreeSet<(String, String)>,
}

/// Dropping it stops the polls.
pub struct Monitor {
    context: Arc<Context>,
    state: Arc<Mutex<State>>,
    _tasks: JoinSet<()>,
}

impl Monitor {
    pub fn start(context: &Arc<Context>) -> Result<Self> {
        let region_count = context.layout.get_region_count();
        let links = vec![vec![LinkCounters::default(); region_count]; region_count];
        let state = Arc::new(Mutex::new(State {
            statuses: vec![vec![None; context.scenario.replica_count.into()]; region_count],
            latest: Sample { time: 0, heights: vec![0; region_count], links },
            samples: Vec::new(),
            alarms: BTreeSet::new(),
        }));
        let mut tasks = JoinSet::new();
        for region in 0..region_count {
            for (replica, client) in context.create_replica_clients(region)?.iter().enumerate() {
                let client = client.with_timeout(STATUS_TIMEOUT);
                tasks.spawn(poll_replica(context.clone(), state.clone(), client, region, replica));
            }
        }
        tasks.spawn(record_samples(context.clone(), state.clone()));
        Ok(Self { context: context.clone(), state, _tasks: tasks })
    }

    /// Returns the most advanced state that any replica of each region has reported.
    pub fn get_sample(&self) -> Sample {
        Sample { time: self.context.clock.read_time(), ..self.state.lock().latest.clone() }
    }

    /// Like [`Self::get_sample`], but includes everything that was acknowledged before the call.
    pub async fn fetch_sample(&self, auditor: &Client) -> Sample {
        let auditor = &auditor.with_timeout(STATUS_TIMEOUT);
        let regions = self.context.scenario.regions.iter().enumerate();
        let polls = regions.map(|(region, name)| async move {
            // A region without a running replica has acknowledged nothing since the last poll.
            if let Ok(status) = auditor.get_status(name).await {
                self.state.lock().update_latest(&self.context, region, &status);
            }
        });
        futures_util::future::join_all(polls).await;
        self.get_sample()
    }

    /// Returns the last status of each replica of `region` that answers.
    pub fn list_statuses(&self, region: usize) -> Vec<api::Status> {
        self.state.lock().statuses[region].iter().flatten().cloned().collect()
    }

    /// Adds a finding of the auditor.
    pub fn add_alarm(&self, region: &str, kind: &str) {
        self.state.lock().alarms.insert((region.to_owned(), kind.to_owned()));
    }

    pub fn list_alarms(&self) -> Vec<api::Alarm> {
        let build_alarm = |(region, kind): &(String, String)| api::Alarm {
            region: region.as_str().into(),
            kind: kind.clone(),
            evidence: None,
            is_evidence_withheld: false,
        };
        self.state.lock().alarms.iter().map(build_alarm).collect()
    }

    pub fn take_samples(&self) -> Vec<Sample> {
        std::mem::take(&mut self.state.lock().samples)
    }
}

impl State {
    fn update_latest(&mut self, context: &Context, region: usize, status: &api::Status) {
        self.alarms.extend(
            status.alarms.iter().map(|alarm| (alarm.region.to_string(), alarm.kind.clone())),
        );
        let is_leader = status.role == api::ReplicaRole::Leader;
        if status.height + u64::from(is_leader) <= self.latest.heights[region] {
            return;
        }
        self.latest.heights[region] = status.height;
        for (counters, name) in self.latest.links[region].iter_mut().zip(&context.scenario.regions)
        {
            if let Some(link) = status.links.get(name.as_str()) {
                *counters = LinkCounters {
                    sent_count: link.sent_count,
                    resolved_count: link.resolved_count,
                    oldest_held_age_ms: link.oldest_held_age_ms.unwrap_or(0),
                    autonomous_entries: link.autonomous_entries,
                    mode: Some(link.mode),
                    is_receiving: link.is_receiving,
                };
            }
        }
    }
}

async fn poll_replica(
    context: Arc<Context>,
    state: Arc<Mutex<State>>,
    client: Client,
    region: usize,
    replica: usize,
) {
    loop {
        let status = client.get_status(context.get_region_name(region)).await.ok();
        let is_leader =
            status.as_ref().is_some_and(|status| status.role == api::ReplicaRole::Leader);
        if let Some(status) = &status {
            state.lock().update_latest(&context, region, status);
        }
        state.lock().statuses[region][replica] = status;
        tokio::time::sleep(if is_leader { LEADER_POLL_INTERVAL } else { FOLLOWER_POLL_INTERVAL })
            .await;
    }
}

async fn record_samples(context: Arc<Context>, state: Arc<Mutex<State>>) {
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let state = &mut *state.lock();
        state.samples.push(Sample { time: context.clock.read_time(), ..state.latest.clone() });
    }
}
