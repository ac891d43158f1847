//! Spreads a client's reads of transfers and proofs over a region's followers.
//!
//! Every replica answers them linearizably, but a follower needs a round trip to its leader. So the
//! preferred replica gets the reads up to a low rate, and only the excess goes to followers. A
//! follower gets one attempt, and the ordinary call follows if that fails or is slow. The follower is
//! then excluded until it has answered a probe. See `journal/client-load.md`.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{StatusCode, uri::PathAndQuery};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    Error,
    failure::{Failure, classify_response},
    region::{Region, Replica},
    retry::{Call, RetryPolicy},
};

/// The preferred replica gets one read in this interval on average, and bursts of
/// `PREFERRED_BURST / PREFERRED_INTERVAL` reads.
const PREFERRED_INTERVAL: Duration = Duration::from_millis(20);
const PREFERRED_BURST: Duration = Duration::from_secs(1);
/// A linearizable read for every role.
const PROBE_PATH: &str = "/v1/member-sets";
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time from an exclusion or a probe to the next probe. It exceeds `PROBE_TIMEOUT`.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// How long a follower may take for a read, beyond the network's latency, before it is hedged.
pub(crate) const READ_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A proof can need a round trip to another region.
pub(crate) const PROOF_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Which of a client's reads go to followers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Spreading {
    /// Those above the preferred replica's rate.
    Excess,
    /// All, unless no follower is admitted.
    All,
}

/// Selects the replica for each read of one region.
pub(crate) struct ReadBalancer {
    /// The time at which the preferred replica's burst is available in full again.
    refill_time: Instant,
    last_index: usize,
    /// For each replica, when to probe it, or `None` while it gets reads.
    probe_times: Vec<Option<Instant>>,
}

impl ReadBalancer {
    pub fn new(replica_count: usize) -> Mutex<Self> {
        let now = Instant::now();
        // Clients that start together must not select the same followers together.
        let last_index = rand::random_range(0..replica_count);
        Mutex::new(Self {
            refill_time: now,
            last_index,
            probe_times: vec![Some(now); replica_count],
        })
    }

    /// Returns `None` for the preferred replica. Calls `start_probe` with each index that is due.
    fn select_follower(
        &mut self,
        now: Instant,
        is_follower: impl Fn(usize) -> bool,
        start_probe: impl FnMut(usize),
    ) -> Option<usize> {
        if self.refill_time < now + PREFERRED_BURST {
            self.refill_time = self.refill_time.max(now) + PREFERRED_INTERVAL;
            return None;
        }
        self.select_next_follower(now, is_follower, start_probe)
    }

    /// Like [`Self::select_follower`], whatever the preferred replica's rate.
    fn select_next_follower(
        &mut self,
        now: Instant,
        is_follower: impl Fn(usize) -> bool,
        mut start_probe: impl FnMut(usize),
    ) -> Option<usize> {
        let indexes = (self.last_index + 1..self.probe_times.len()).chain(0..=self.last_index);
        for index in indexes.filter(|&index| is_follower(index)) {
            match self.probe_times[index] {
                None => {
                    self.last_index = index;
                    return Some(index);
                }
                Some(probe_time) if probe_time <= now => {
                    self.exclude_replica(index, now);
                    start_probe(index);
                }
                Some(_) => {}
            }
        }
        None
    }

    fn exclude_replica(&mut self, index: usize, now: Instant) {
        self.probe_times[index] = Some(now + PROBE_INTERVAL);
    }
}

/// Like [`Call::execute`], for a small read that any replica answers alike.
pub(crate) async fn execute_spread_read(
    call: &Call,
    region: &Arc<Region>,
    policy: RetryPolicy,
    (spreading, hedge_delay): (Spreading, Duration),
) -> Result<Bytes, Error> {
    let start_time = Instant::now();
    let is_follower =
        |index| !region.is_preferred(index) && region.get_leader_index() != Some(index);
    let start_probe = |index| drop(tokio::spawn(probe_follower(region.clone(), index)));
    let index = {
        let mut balancer = region.read_balancer.lock();
        match spreading {
            Spreading::Excess => balancer.select_follower(start_time, is_follower, start_probe),
            Spreading::All => balancer.select_next_follower(start_time, is_follower, start_probe),
        }
    };
    let Some(index) = index else { return call.execute(region, policy).await };

    let hedge_delay = (hedge_delay + 2 * region.leader_probe.get_min_latency())
        .min(policy.timeout / region.replicas.len() as u32);
    let mut attempt = pin!(read_from_follower(call, &region.replicas[index]));
    let is_pending = match timeout(hedge_delay, &mut attempt).await {
        Ok(Some(result)) => return result,
        Ok(None) => false,
        Err(_) => true,
    };
    let exclude_follower = || region.read_balancer.lock().exclude_replica(index, Instant::now());
    if !is_pending {
        exclude_follower();
    }
    tokio::select! {
        biased;
        Some(result) = attempt, if is_pending => result,
        result = call.execute(region, policy.deduct_time(start_time.elapsed())) => {
            exclude_follower();
            result
        }
    }
}

/// Returns `None` unless `replica` answers with the resource, or says that it does not exist.
async fn read_from_follower(call: &Call, replica: &Replica) -> Option<Result<Bytes, Error>> {
    let response = call.send_once(replica).await.ok()?;
    match response.status() {
        StatusCode::OK => Some(Ok(response.into_body())),
        StatusCode::NOT_FOUND => match classify_response(&response, false) {
            Failure::Refused(problem) => Some(Err(Error::Refused(problem))),
            _ => None,
        },
        _ => None,
    }
}

/// Opens the connection to the replica at `index`, and admits the replica if it serves a read.
async fn probe_follower(region: Arc<Region>, index: usize) {
    let call = Call::build_read(PathAndQuery::from_static(PROBE_PATH));
    let reply = timeout(PROBE_TIMEOUT, call.send_once(&region.replicas[index])).await;
    if matches!(reply, Ok(Ok(response)) if response.status() == StatusCode::OK) {
        region.read_balancer.lock().probe_times[index] = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reads_above_the_rate_rotate_over_admitted_followers() {
        let mut balancer = ReadBalancer::new(4).into_inner();
        let (start_time, mut probed_indexes) = (Instant::now(), Vec::new());
        balancer.last_index = 0;
        let mut select = |balancer: &mut ReadBalancer, elapsed| {
            let start_probe = |index| probed_indexes.push(index);
            balancer.select_follower(start_time + elapsed, |index| index != 0, start_probe)
        };
        for read_index in 0..1000 {
            assert_eq!(select(&mut balancer, read_index * PREFERRED_INTERVAL), None);
        }
        let elapsed = Duration::from_secs(30);
        (balancer.probe_times[1], balancer.probe_times[3]) = (None, None);
        let indexes: Vec<_> = (0..54).map(|_| select(&mut balancer, elapsed)).collect();
        assert_eq!(indexes[..50], [None; 50]);
        assert_eq!(indexes[50..], [1, 3, 1, 3].map(Some));
        assert_eq!(probed_indexes, [2]);
    }
}
