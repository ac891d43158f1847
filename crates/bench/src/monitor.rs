//! Polls `/v1/status` of every replica for the whole run.
//!
//! The rate is the same in every phase, so the polls do not favour one of them.

mod faults;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use zledger_client::{Client, api};

pub use self::faults::DOWNTIME_WARNING_DELAY;
use self::faults::{PollFailure, announce_faults};
use crate::context::Context;
use crate::history::Timestamp;
use crate::progress::Progress;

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
    pub buffered_parcel_count: Option<u64>,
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

/// The parts of one replica's status that the report needs over time.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaState {
    pub readable_checkpoint: u64,
    pub has_background_work: bool,
    pub pacer_rate: Option<u64>,
}

/// The leaders that the replicas of one region have reported.
#[derive(Clone, Copy, Debug, Default)]
pub struct LeaderHistory {
    /// The highest term with a leader.
    pub term: u64,
    pub change_count: u64,
    pub changed_at: Timestamp,
}

/// The state of all regions at one time.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    pub time: Timestamp,
    /// By region, the highest applied height.
    pub heights: Vec<u64>,
    /// By region.
    pub leaders: Vec<LeaderHistory>,
    /// By source, then destination.
    pub links: Vec<Vec<LinkCounters>>,
    /// By region, then replica. Absent if the last poll failed.
    pub replicas: Vec<Vec<Option<ReplicaState>>>,
}

impl Sample {
    pub fn get_pacer_rate(&self, region: usize) -> Option<u64> {
        self.replicas.get(region)?.iter().flatten().find_map(|replica| replica.pacer_rate)
    }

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
    /// By region and replica, for each absent status.
    poll_failures: BTreeMap<(usize, usize), PollFailure>,
    warnings: Vec<String>,
    latest: Sample,
    samples: Vec<Sample>,
    /// Region and kind.
    alarms: BTreeSet<(String, String)>,
    /// By region and replica, the first corruption that it reported.
    damages: BTreeMap<(usize, usize), String>,
}

/// Dropping it stops the polls.
pub struct Monitor {
    context: Arc<Context>,
    state: Arc<Mutex<State>>,
    _tasks: JoinSet<()>,
}

impl Monitor {
    pub fn start(context: &Arc<Context>, progress: Progress, has_supervisor: bool) -> Result<Self> {
        let region_count = context.layout.get_region_count();
        let links = vec![vec![LinkCounters::default(); region_count]; region_count];
        let replicas = vec![vec![None; context.scenario.replica_count.into()]; region_count];
        let leaders = vec![LeaderHistory::default(); region_count];
        let state = Arc::new(Mutex::new(State {
            statuses: vec![vec![None; context.scenario.replica_count.into()]; region_count],
            latest: Sample { time: 0, heights: vec![0; region_count], leaders, links, replicas },
            poll_failures: BTreeMap::new(),
            warnings: Vec::new(),
            samples: Vec::new(),
            alarms: BTreeSet::new(),
            damages: BTreeMap::new(),
        }));
        let mut tasks = JoinSet::new();
        for region in 0..region_count {
            for (replica, client) in context.create_replica_clients(region)?.iter().enumerate() {
                let client = client.with_timeout(STATUS_TIMEOUT);
                tasks.spawn(poll_replica(context.clone(), state.clone(), client, region, replica));
            }
        }
        tasks.spawn(record_samples(context.clone(), state.clone()));
        tasks.spawn(announce_faults(context.clone(), state.clone(), progress, has_supervisor));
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

    /// Returns the indexes of the replicas of `region` that were not removed.
    pub fn list_members(&self, region: usize) -> Vec<u8> {
        let state = self.state.lock();
        (0..self.context.scenario.replica_count)
            .filter(|&index| state.is_member(region, index))
            .collect()
    }

    pub fn take_warnings(&self) -> Vec<String> {
        std::mem::take(&mut self.state.lock().warnings)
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
    fn record_poll(
        &mut self,
        context: &Context,
        key @ (region, replica): (usize, usize),
        result: Result<api::Status, zledger_client::Error>,
    ) {
        match &result {
            Ok(status) => {
                self.poll_failures.remove(&key);
                if let Some(damage) = &status.storage.last_damage {
                    self.damages.entry(key).or_insert_with(|| damage.clone());
                }
                self.update_latest(context, region, status);
            }
            Err(error) => {
                let previous = self.poll_failures.get(&key).map(|failure| failure.started_at);
                let started_at = previous.unwrap_or_else(|| context.clock.read_time());
                self.poll_failures
                    .insert(key, PollFailure { started_at, last_error: error.to_string() });
            }
        }
        self.latest.replicas[region][replica] = result.as_ref().ok().map(|status| ReplicaState {
            readable_checkpoint: status.readable_checkpoint,
            has_background_work: status.has_background_work,
            pacer_rate: status.pacer_rate,
        });
        self.statuses[region][replica] = result.ok();
    }

    fn update_latest(&mut self, context: &Context, region: usize, status: &api::Status) {
        self.alarms.extend(
            status.alarms.iter().map(|alarm| (alarm.region.to_string(), alarm.kind.clone())),
        );
        let history = &mut self.latest.leaders[region];
        if status.leader.is_some() && status.term > history.term {
            let (change_count, changed_at) = (history.change_count + 1, context.clock.read_time());
            *history = LeaderHistory { term: status.term, change_count, changed_at };
        }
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
                    buffered_parcel_count: link.buffered_parcel_count,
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
        let result = client.get_status(context.get_region_name(region)).await;
        let is_leader = result.as_ref().is_ok_and(|status| status.role == api::ReplicaRole::Leader);
        state.lock().record_poll(&context, (region, replica), result);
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
