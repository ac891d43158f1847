//! The `drain` action.
//!
//! A channel resolves its transfers in order, so a backlog is a range of sequence numbers: from
//! `resolved_count` at the heal to `sent_count` at the start of the drain. The live load keeps
//! adding transfers behind that range, and they do not extend the drain.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use zledger_client::Client;

use super::Runner;
use super::counters::DrainCounters;
use super::links::{Direction, list_directions};
use crate::context::Context;
use crate::credit_reads::CreditReads;
use crate::documents::convert_checkpoint;
use crate::history::{Timestamp, to_seconds};
use crate::monitor::Sample;
use crate::progress::Stage;

const DEFAULT_TIMEOUT_SECONDS: f64 = 600.0;
const COUNTER_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A drain that reached 100 percent.
#[derive(Clone, Debug)]
pub struct CompleteDrain {
    /// The first heal since the previous complete drain, or else the start of the step.
    pub started_at: Timestamp,
    pub ended_at: Timestamp,
    /// The sequence numbers of the backlog.
    pub backlog: BTreeMap<Direction, Range<u64>>,
    /// What all links carried in that time.
    pub wan_bytes: Option<u64>,
    /// When a checkpoint first covered the drain.
    pub covered_at: Option<Timestamp>,
    /// The number of that checkpoint.
    pub checkpoint: Option<u64>,
    pub counters: DrainCounters,
    pub credit_reads: Option<CreditReads>,
}

impl CompleteDrain {
    /// Returns when `samples` first showed the whole backlog of `direction` as final.
    pub fn find_end(&self, samples: &[Sample], direction: Direction) -> Timestamp {
        let ((source, destination), end) = (direction, self.backlog[&direction].end);
        let is_final = |sample: &&Sample| sample.links[source][destination].resolved_count >= end;
        let time = samples.iter().find(is_final).map_or(self.ended_at, |sample| sample.time);
        time.clamp(self.started_at, self.ended_at)
    }
}

#[derive(Default)]
pub struct Drains {
    pub complete: Vec<CompleteDrain>,
    pub last_heal_at: Timestamp,
    /// Each [`wait_for_coverage`], with the index of its drain in `complete`.
    pub coverage: JoinSet<(usize, (Timestamp, u64))>,
    /// The time and the WAN byte count at which the current drain began.
    origin: Option<(Timestamp, Option<u64>)>,
    /// Where each direction's backlog starts.
    first_sequences: BTreeMap<Direction, u64>,
}

impl Drains {
    pub fn record_heal(
        &mut self,
        sample: &Sample,
        directions: &[Direction],
        wan_bytes: Option<u64>,
    ) {
        self.last_heal_at = sample.time;
        self.begin_drain(sample, directions, wan_bytes);
    }

    fn begin_drain(&mut self, sample: &Sample, directions: &[Direction], wan_bytes: Option<u64>) {
        self.origin.get_or_insert((sample.time, wan_bytes));
        for &(source, destination) in directions {
            let resolved_count = sample.links[source][destination].resolved_count;
            self.first_sequences.entry((source, destination)).or_insert(resolved_count);
        }
    }
}

impl Runner {
    /// A timeout, or an alarm that stops a region with a backlog, is a failed expectation, after
    /// which the run goes on.
    pub(super) async fn wait_for_drain(
        &mut self,
        until_percent: f64,
        between: Option<&[String; 2]>,
        timeout_seconds: Option<f64>,
        stage: &Stage,
    ) -> Result<()> {
        let timeout = Duration::from_secs_f64(timeout_seconds.unwrap_or(DEFAULT_TIMEOUT_SECONDS));
        let deadline = Instant::now() + timeout;
        let backlog = self.delimit_backlog(between).await?;
        let total_count: u64 = backlog.values().map(|range| range.end - range.start).sum();
        let required_count = (total_count as f64 * (until_percent / 100.0)).ceil() as u64;
        stage.set_length(required_count);
        loop {
            let sample = self.monitor.get_sample();
            let final_count = count_final(&backlog, &sample);
            stage.set_position(final_count);
            if final_count >= required_count {
                let (started_at, _) = self.drains.origin.expect("delimit_backlog sets the origin");
                let seconds = to_seconds(sample.time - started_at);
                stage.print_result(&format!(
                    "{} held transfers final at their source after {seconds:.1} s",
                    HumanCount(final_count)
                ));
                return if until_percent == 100.0 {
                    self.complete_drain(backlog, sample).await
                } else {
                    Ok(())
                };
            }
            let has_backlog = |region: usize| {
                backlog.iter().any(|(&(source, destination), range)| {
                    [source, destination].contains(&region)
                        && sample.links[source][destination].resolved_count < range.end
                })
            };
            // The other regions' backlogs may be enough for a partial drain.
            let cause = match self
                .monitor
                .check_alarms(|monitor| until_percent == 100.0 && has_backlog(monitor))
            {
                Err(error) => Some(format!("and {error}")),
                Ok(()) => (Instant::now() >= deadline)
                    .then(|| format!("after {timeout:?}{}", self.describe_down_replicas())),
            };
            if let Some(cause) = cause {
                let message =
                    format!("drain: {final_count} of {required_count} transfers are final {cause}");
                stage.print_result(&message);
                self.record.report.failed_expectations.push(message);
                return Ok(());
            }
            sleep(COUNTER_POLL_INTERVAL).await;
        }
    }

    async fn delimit_backlog(
        &mut self,
        between: Option<&[String; 2]>,
    ) -> Result<BTreeMap<Direction, Range<u64>>> {
        let directions = list_directions(&self.context.scenario, between, false);
        let sample = self.monitor.fetch_sample(&self.auditor).await;
        let wan_bytes = self.count_wan_bytes().await?;
        self.drains.begin_drain(&sample, &directions, wan_bytes);
        let delimit = |direction @ (source, destination): Direction| {
            let start = self.drains.first_sequences[&direction];
            (direction, start..sample.links[source][destination].sent_count.max(start))
        };
        Ok(directions.into_iter().map(delimit).collect())
    }

    async fn complete_drain(
        &mut self,
        backlog: BTreeMap<Direction, Range<u64>>,
        sample: Sample,
    ) -> Result<()> {
        let (started_at, initial_wan_bytes) =
            self.drains.origin.expect("delimit_backlog sets the origin");
        let wan_bytes =
            self.count_wan_bytes().await?.zip(initial_wan_bytes).map(|(now, then)| now - then);
        self.drains.first_sequences.retain(|direction, _| !backlog.contains_key(direction));
        if self.drains.first_sequences.is_empty() {
            self.drains.origin = None;
        }
        // Regions outside the drain may be cut off, and then no checkpoint covers their present.
        let mut heights = vec![0; sample.heights.len()];
        backlog.keys().for_each(|&(source, _)| heights[source] = sample.heights[source]);
        let region = backlog.keys().next().map_or(0, |&(source, _)| source);
        let index = self.drains.complete.len();
        let coverage =
            wait_for_coverage(self.context.clone(), self.auditor.clone(), region, heights);
        self.drains.coverage.spawn(async move { (index, coverage.await) });
        self.drains.complete.push(CompleteDrain {
            started_at,
            ended_at: sample.time,
            backlog,
            wan_bytes,
            covered_at: None,
            checkpoint: None,
            counters: DrainCounters::default(),
            credit_reads: None,
        });
        self.start_credit_reads().await
    }
}

fn count_final(backlog: &BTreeMap<Direction, Range<u64>>, sample: &Sample) -> u64 {
    let count_direction = |(&(source, destination), range): (&Direction, &Range<u64>)| {
        sample.links[source][destination].resolved_count.clamp(range.start, range.end) - range.start
    };
    backlog.iter().map(count_direction).sum()
}

/// Returns the time at which `region` first served a checkpoint that covers `heights`, and its number.
async fn wait_for_coverage(
    context: Arc<Context>,
    auditor: Client,
    region: usize,
    heights: Vec<u64>,
) -> (Timestamp, u64) {
    loop {
        let reply = auditor.get_checkpoint(context.get_region_name(region), None).await;
        let checkpoint =
            reply.ok().and_then(|reply| convert_checkpoint(&context.layout, &reply).ok());
        if let Some(checkpoint) =
            checkpoint.filter(|checkpoint| checkpoint.covers_heights(&heights))
        {
            return (context.clock.read_time(), checkpoint.number);
        }
        sleep(CHECKPOINT_POLL_INTERVAL).await;
    }
}
