//! What a drained transfer costs a replica, without the work of the live load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::process_counters::{ClusterCounters, ThreadUsage};
use crate::report::{RoleCost, RoleCosts};

/// The thread that writes to the other replicas of its region, and to no file of any size.
const PEER_THREAD: &str = "node";

/// The readings at both ends of some time.
pub type CounterInterval = Range<Arc<ClusterCounters>>;

/// Returns the usage in `measured`, less the same duration at the rates of `reference`, for each of
/// the `transfer_counts` of a replica's region. It omits a replica that restarted or changed role.
pub fn measure_costs(
    measured: &CounterInterval,
    reference: Option<&CounterInterval>,
    transfer_counts: &[f64],
) -> RoleCosts {
    let get_duration = |it: &CounterInterval| (it.end.time - it.start.time).max(1) as f64;
    let subtrahend = reference.map(|it| (it, -get_duration(measured) / get_duration(it)));
    let terms = Vec::from_iter([(measured, 1.0)].into_iter().chain(subtrahend));
    let [leader, follower] =
        [true, false].map(|is_leader| measure_role(&terms, is_leader, transfer_counts));
    RoleCosts { seconds: get_duration(measured) / 1e6, leader, follower }
}

/// Each of `terms` has the factor with which its interval counts.
fn measure_role(
    terms: &[(&CounterInterval, f64)],
    is_leader: bool,
    transfer_counts: &[f64],
) -> Option<RoleCost> {
    let has_role = |id: &u32| {
        let mut readings = terms.iter().flat_map(|(interval, _)| [&interval.start, &interval.end]);
        readings.all(|it| it.replicas.get(id).is_some_and(|replica| replica.is_leader == is_leader))
    };
    let replicas = terms[0].0.start.replicas.iter().map(|(id, replica)| (id, replica.region));
    let replicas: Vec<_> =
        replicas.filter(|&(id, region)| has_role(id) && transfer_counts[region] > 0.0).collect();
    let transfer_count: f64 = replicas.iter().map(|&(_, region)| transfer_counts[region]).sum();
    let (mut threads, mut total) = (BTreeMap::<_, ThreadUsage>::new(), ThreadUsage::default());
    let mut wan_sent_bytes = 0.0;
    for (Range { start, end }, factor) in terms {
        let factor = factor / transfer_count;
        for &(id, region) in &replicas {
            for (name, usage) in
                end.replicas[id].process.subtract_earlier(&start.replicas[id].process)
            {
                threads.entry(name).or_default().add_scaled(&usage, factor);
                total.add_scaled(&usage, factor);
            }
            if is_leader {
                wan_sent_bytes += factor * (end.wan_bytes[region] - start.wan_bytes[region]) as f64;
            }
        }
    }
    (!replicas.is_empty()).then(|| RoleCost {
        replica_count: replicas.len(),
        cpu_ns: total.cpu_ns,
        read_bytes: total.read_bytes,
        written_bytes: total.written_bytes,
        peer_sent_bytes: threads.get(PEER_THREAD).map_or(0.0, |usage| usage.write_call_bytes),
        wan_sent_bytes,
        threads,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process_counters::{ProcessCounters, ReplicaCounters};

    /// Each row has a process id, its region, whether it leads, and the value of its counters.
    fn build_reading(seconds: u64, rows: &[(u32, usize, bool, f64)]) -> Arc<ClusterCounters> {
        let build_replica = |&(id, region, is_leader, value): &(u32, usize, bool, f64)| {
            let total = ThreadUsage {
                cpu_ns: value,
                read_bytes: 2.0 * value,
                written_bytes: 3.0 * value,
                write_call_bytes: 4.0 * value,
            };
            let process = ProcessCounters { total, threads: [((id, "node".into()), total)].into() };
            (id, ReplicaCounters { region, is_leader, process })
        };
        let replicas = rows.iter().map(build_replica).collect();
        let wan_bytes = vec![8 * seconds * seconds, 0];
        Arc::new(ClusterCounters { time: seconds * 1_000_000, replicas, wan_bytes })
    }

    #[test]
    fn cost_is_net_of_the_reference_rate_and_omits_restarts_and_role_changes() {
        // Process 4 becomes a leader, and process 5 restarts as process 6.
        let build_rows = |values: [f64; 3], has_changed: bool| {
            let changed = [(4, 1, has_changed, 9e9), (5 + u32::from(has_changed), 0, false, 9e9)];
            let steady =
                [(1, 0, true, values[0]), (2, 0, false, values[1]), (3, 1, false, values[2])];
            [&steady[..], &changed].concat()
        };
        let reference = build_reading(0, &build_rows([0.0; 3], false))
            ..build_reading(1, &build_rows([64.0, 8.0, 8.0], false));
        let measured = build_reading(2, &build_rows([100.0; 3], false))
            ..build_reading(4, &build_rows([260.0, 124.0, 140.0], true));
        let costs = measure_costs(&measured, Some(&reference), &[4.0, 12.0]);
        let (leader, follower) = (costs.leader.unwrap(), costs.follower.unwrap());
        assert_eq!((leader.replica_count, leader.cpu_ns, leader.wan_sent_bytes), (1, 8.0, 20.0));
        assert_eq!((leader.read_bytes, leader.written_bytes), (16.0, 24.0));
        assert_eq!((leader.peer_sent_bytes, leader.threads["node"].cpu_ns), (32.0, 8.0));
        assert_eq!((follower.replica_count, follower.cpu_ns), (2, 2.0));
        assert_eq!(measure_costs(&measured, None, &[4.0, 12.0]).leader.unwrap().cpu_ns, 40.0);
        assert!(measure_costs(&measured, None, &[0.0, 12.0]).leader.is_none());
    }
}
