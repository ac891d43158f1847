//! Remembers earlier polls, for last known values and for rates. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use zledger_client::api::{Link, Status};

use crate::overview::{Drain, Overview, ReplicaReport, Sample};

/// A drain's rate is the mean over this many polls.
const MAX_DRAIN_SAMPLE_COUNT: usize = 10;
const DISK_SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// A disk's rate is the mean over the last 30 minutes, and needs the last 10.
const MAX_DISK_SAMPLE_COUNT: usize = 31;
const MIN_DISK_SAMPLE_COUNT: usize = 11;

/// By region, each URL with its status or the cause of its failure.
pub type Replies = BTreeMap<String, Vec<(String, Result<Status, String>)>>;

/// Turns successive polls of the same URLs into overviews.
#[derive(Default)]
pub struct Observer {
    /// By region and position in the cluster file.
    replicas: BTreeMap<(String, usize), ReplicaHistory>,
    /// By source and destination.
    drains: BTreeMap<(String, String), DrainMeter>,
}

impl Observer {
    /// Records the poll that started at `time`, which is `instant` on the monotonic clock.
    pub fn record_poll(&mut self, time: Timestamp, instant: Instant, replies: Replies) -> Overview {
        self.record_replies(time, instant, replies, |_, _| time)
    }

    /// Like [`Self::record_poll`], for replies that earlier polls may have requested.
    /// `get_request_time` takes a region and the position of a URL.
    pub(crate) fn record_replies(
        &mut self,
        time: Timestamp,
        instant: Instant,
        replies: Replies,
        get_request_time: impl Fn(&str, usize) -> Timestamp,
    ) -> Overview {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for (name, replies) in replies {
            let reports = replies.into_iter().enumerate().map(|(position, (url, reply))| {
                let history = self.replicas.entry((name.clone(), position)).or_default();
                history.record_reply(get_request_time(&name, position), instant, url, reply)
            });
            regions.insert(name.clone(), reports.collect());
        }
        Overview::new(time, regions, |source, destination, link| {
            let meter = self.drains.entry((source.into(), destination.into())).or_default();
            let link = link.filter(|link| link.is_draining());
            meter.measure_drain(link.map(|link| DrainSample::new(instant, link)))
        })
    }
}

/// What one URL has returned.
#[derive(Default)]
struct ReplicaHistory {
    last_sample: Option<Sample>,
    /// The disk headroom in bytes, oldest first.
    headrooms: VecDeque<(Instant, u64)>,
}

impl ReplicaHistory {
    fn record_reply(
        &mut self,
        time: Timestamp,
        instant: Instant,
        url: String,
        reply: Result<Status, String>,
    ) -> ReplicaReport {
        let (error, status) = (reply.as_ref().err().cloned(), reply.ok());
        let mut disk_remaining_seconds = None;
        if let Some(status) = &status {
            disk_remaining_seconds = self.measure_disk(instant, status);
            self.last_sample = Some(Sample { time, status: status.clone() });
        }
        let last_known = error.as_ref().and_then(|_| self.last_sample.clone());
        let (index, is_member) = (None, true);
        ReplicaReport { url, index, is_member, status, error, last_known, disk_remaining_seconds }
    }

    /// Returns the seconds until the headroom is 0, if it shrinks.
    fn measure_disk(&mut self, now: Instant, status: &Status) -> Option<f64> {
        // A load balancer's URL gives the values of different disks.
        if self.last_sample.as_ref().is_some_and(|sample| sample.status.replica != status.replica) {
            self.headrooms.clear();
        }
        let bytes = status.storage.get_headroom_bytes();
        if self.headrooms.back().is_none_or(|&(time, _)| now - time >= DISK_SAMPLE_INTERVAL) {
            if self.headrooms.len() == MAX_DISK_SAMPLE_COUNT {
                self.headrooms.pop_front();
            }
            self.headrooms.push_back((now, bytes));
        }
        let (first_time, first_bytes) = self.headrooms[0];
        (self.headrooms.len() >= MIN_DISK_SAMPLE_COUNT && bytes < first_bytes)
            .then(|| bytes as f64 * (now - first_time).as_secs_f64() / (first_bytes - bytes) as f64)
    }
}

#[derive(Clone, Copy)]
struct DrainSample {
    time: Instant,
    outbox_count: u64,
    resolved_count: u64,
}

impl DrainSample {
    fn new(time: Instant, link: &Link) -> Self {
        Self {
            time,
            outbox_count: link.count_outbox_transfers(),
            resolved_count: link.resolved_count,
        }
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
        let seconds =
            Some((last.time - first.time).as_secs_f64()).filter(|&seconds| seconds > 0.0)?;
        let decrease = first.outbox_count.saturating_sub(last.outbox_count);
        let resolved_count = last.resolved_count.saturating_sub(first.resolved_count);
        Some(Drain {
            transfers_per_second: resolved_count as f64 / seconds,
            remaining_seconds: (decrease > 0)
                .then(|| last.outbox_count as f64 * seconds / decrease as f64),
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
            let sample = sample.map(|(seconds, outbox_count, resolved_count)| {
                let time = start + Duration::from_secs(seconds);
                DrainSample { time, outbox_count, resolved_count }
            });
            meter
                .measure_drain(sample)
                .map(|drain| (drain.transfers_per_second, drain.remaining_seconds))
        };
        assert_eq!(measure(Some((0, 1000, 0))), None);
        assert_eq!(measure(Some((2, 800, 300))), Some((150.0, Some(8.0))));
        assert_eq!(measure(None), None);
        assert_eq!(measure(Some((10, 500, 1100))), None);
        assert_eq!(measure(Some((11, 600, 1110))), Some((10.0, None)));
    }
}
