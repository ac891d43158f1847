//! Times the work that a drain leaves for later, from the monitor's samples.

use std::ops::Range;

use crate::history::{Timestamp, to_seconds};
use crate::monitor::{ReplicaState, Sample};
use crate::report::DeferredWork;

/// A replica has finished once it reports no background work for this long. A shorter pause may
/// be the one between two merges.
const MIN_IDLE_US: Timestamp = 1_000_000;

/// `interval` runs from the end of the drain to the end of the last step, after which the load
/// stops. `checkpoint` is the number of the first checkpoint that covers the drain.
pub fn measure_deferred_work(
    samples: &[Sample],
    interval: Range<Timestamp>,
    checkpoint: Option<u64>,
) -> DeferredWork {
    let samples: Vec<_> = samples.iter().filter(|it| interval.contains(&it.time)).collect();
    // Returns when the last of the replicas that answer at the end of the drain began a period of
    // `duration` in which `predicate` held.
    let measure = |duration: Timestamp, predicate: &dyn Fn(&ReplicaState) -> bool| {
        let find_start = |index: usize| {
            let mut start = None;
            samples.iter().find_map(|sample| {
                let state = sample.replicas.iter().flatten().nth(index)?;
                start = state.as_ref().is_some_and(predicate).then(|| start.unwrap_or(sample.time));
                start.filter(|start| sample.time - start >= duration)
            })
        };
        let replicas = samples.first()?.replicas.iter().flatten().enumerate();
        let starts = replicas.filter(|(_, state)| state.is_some()).map(|(it, _)| find_start(it));
        let latest = starts.collect::<Option<Vec<_>>>()?.into_iter().max()?;
        Some(to_seconds(latest - interval.start))
    };
    let is_current =
        |state: &ReplicaState| checkpoint.is_some_and(|it| state.readable_checkpoint >= it);
    DeferredWork {
        observed_seconds: to_seconds(interval.end.saturating_sub(interval.start)),
        remote_reads_current_seconds: measure(0, &is_current),
        background_work_seconds: measure(MIN_IDLE_US, &|it| {
            is_current(it) && !it.has_background_work
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_replica_counts_and_unfinished_work_has_no_figure() {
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
