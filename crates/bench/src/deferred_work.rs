//! Times the work that a drain leaves for later, from the monitor's samples.

use std::ops::Range;

use crate::history::{Timestamp, to_seconds};
use crate::monitor::{ReplicaState, Sample};
use crate::report::DeferredWork;

/// A replica has finished once it reports no background work for this long. A shorter pause may
/// be the one between two merges.
pub const MIN_IDLE_US: Timestamp = 1_000_000;

/// Finds when each replica begins its first long enough period in which a predicate holds.
pub struct ReplicaWatch(Vec<Period>);

struct Period {
    /// Into the replicas of all regions.
    index: usize,
    start: Option<Timestamp>,
    is_complete: bool,
}

impl ReplicaWatch {
    /// Watches the replicas that answer in `sample`.
    pub fn new(sample: &Sample) -> Self {
        let states = sample.replicas.iter().flatten().enumerate();
        let indexes = states.filter_map(|(index, state)| state.map(|_| index));
        Self(indexes.map(|index| Period { index, start: None, is_complete: false }).collect())
    }

    pub fn record_sample(
        &mut self,
        sample: &Sample,
        min_duration: Timestamp,
        predicate: impl Fn(&ReplicaState) -> bool,
    ) {
        let states: Vec<_> = sample.replicas.iter().flatten().collect();
        for period in self.0.iter_mut().filter(|period| !period.is_complete) {
            let holds = states[period.index].as_ref().is_some_and(&predicate);
            period.start = holds.then(|| period.start.unwrap_or(sample.time));
            period.is_complete =
                period.start.is_some_and(|start| sample.time - start >= min_duration);
        }
    }

    pub fn count_pending(&self) -> usize {
        self.0.iter().filter(|period| !period.is_complete).count()
    }

    /// Returns the latest start of a period, once all are complete.
    fn get_last_start(&self) -> Option<Timestamp> {
        self.0.iter().filter_map(|period| period.start).max().filter(|_| self.count_pending() == 0)
    }
}

/// `interval` starts at the end of the drain, and the load runs throughout it.
/// `checkpoint` is the number of the first checkpoint that covers the drain.
pub fn measure_deferred_work(
    samples: &[Sample],
    interval: Range<Timestamp>,
    checkpoint: Option<u64>,
) -> DeferredWork {
    let samples: Vec<_> = samples.iter().filter(|sample| interval.contains(&sample.time)).collect();
    let measure = |duration: Timestamp, predicate: &dyn Fn(&ReplicaState) -> bool| {
        let mut watch = ReplicaWatch::new(samples.first()?);
        samples.iter().for_each(|sample| watch.record_sample(sample, duration, predicate));
        Some(to_seconds(watch.get_last_start()? - interval.start))
    };
    let is_current = |state: &ReplicaState| {
        checkpoint.is_some_and(|checkpoint| state.readable_checkpoint >= checkpoint)
    };
    DeferredWork {
        observed_seconds: to_seconds(interval.end.saturating_sub(interval.start)),
        remote_reads_current_seconds: measure(0, &is_current),
        background_work_seconds: measure(MIN_IDLE_US, &|replica_state| {
            is_current(replica_state) && !replica_state.has_background_work
        }),
        ..DeferredWork::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_replica_counts_and_unfinished_work_has_no_metric() {
        // The second replica reads at checkpoint 7 from 4 s on, and has a pause at 5 s in work that
        // lasts until 8 s. The third is down.
        let build_sample = |seconds: u64| {
            let build_state = |readable_checkpoint, has_background_work| {
                Some(ReplicaState { readable_checkpoint, has_background_work, pacer_rate: None })
            };
            let slow = build_state(seconds + 3, seconds < 8 && seconds != 5);
            let replicas = vec![vec![build_state(7, false)], vec![slow, None]];
            Sample { time: seconds * 1_000_000, replicas, ..Sample::default() }
        };
        let samples: Vec<_> = (0..20).map(build_sample).collect();
        let measure = |end_seconds: u64, checkpoint| {
            let work =
                measure_deferred_work(&samples, 1_000_000..end_seconds * 1_000_000, checkpoint);
            (work.remote_reads_current_seconds, work.background_work_seconds)
        };
        assert_eq!(measure(20, Some(7)), (Some(3.0), Some(7.0)));
        assert_eq!(measure(8, Some(7)), (Some(3.0), None));
        assert_eq!(measure(20, None), (None, None));
    }
}
