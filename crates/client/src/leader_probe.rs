//! Finds out that the replica of a pending attempt no longer leads.
//!
//! A paused leader answers nothing, and is replaced long before a ping may time out. So while a
//! replica is silent, the client asks another one who leads. A slow replica costs only those
//! questions, where a short timeout would resend its requests. See `journal/failover.md`.

use std::time::Duration;

use http::uri::PathAndQuery;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use zledger_api::LEADER_HEADER;

use crate::{
    region::{ConnectionClass, Region},
    retry::Call,
};

/// Probes start after a silence of this length plus twice the lowest latency.
const MIN_SILENCE: Duration = Duration::from_millis(50);
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// The interval is this fraction of the silence so far.
const INTERVAL_DIVISOR: u32 = 16;

#[derive(Clone, Copy)]
struct Successes {
    last_time: Instant,
    min_latency: Duration,
}

/// The state that the attempts against one region share.
#[derive(Default)]
pub(crate) struct LeaderProbe {
    successes: Mutex<Option<Successes>>,
    /// The number of failed probes, which selects the replica to ask. One attempt holds it at a time.
    failure_count: tokio::sync::Mutex<usize>,
}

impl LeaderProbe {
    pub fn record_success(&self, attempt_time: Instant) {
        let (mut successes, last_time) = (self.successes.lock(), Instant::now());
        let latency = last_time - attempt_time;
        let min_latency = successes.map_or(latency, |successes| successes.min_latency.min(latency));
        *successes = Some(Successes { last_time, min_latency });
    }

    /// Returns the lowest latency of a successful attempt, or zero before the first.
    pub fn get_min_latency(&self) -> Duration {
        self.successes.lock().map_or(Duration::ZERO, |successes| successes.min_latency)
    }

    /// Returns once `region` prefers a leader other than the silent replica at `index`.
    pub async fn wait_for_other_leader(
        &self,
        region: &Region,
        index: usize,
        connection_class: ConnectionClass,
    ) {
        // A batch is too costly to resend only because a follower is slow to forward it.
        let is_watched = match connection_class {
            ConnectionClass::Single => true,
            ConnectionClass::Batch => region.get_leader_index() == Some(index),
            ConnectionClass::SlowBatch => false,
        };
        let successes = (*self.successes.lock()).filter(|_| is_watched);
        let Some(Successes { min_latency, .. }) = successes.filter(|_| region.replicas.len() > 1)
        else {
            return std::future::pending().await;
        };
        let is_replaced = || {
            region.get_leader_index().is_some_and(|leader_index| {
                leader_index != index && region.is_preferred(leader_index)
            })
        };
        let (silence, mut silent_since) = (MIN_SILENCE + 2 * min_latency, Instant::now());
        loop {
            sleep_until(silent_since + silence).await;
            let mut failure_count = self.failure_count.lock().await;
            if is_replaced() {
                return;
            }
            silent_since = self
                .successes
                .lock()
                .map_or(silent_since, |successes| successes.last_time)
                .max(silent_since);
            if silent_since.elapsed() < silence {
                continue;
            }
            let offset = 1 + *failure_count % (region.replicas.len() - 1);
            let asked_index = (index + offset) % region.replicas.len();
            if query_leader(region, asked_index, index, connection_class).await.is_none() {
                *failure_count += 1;
            }
            if is_replaced() {
                return;
            }
            sleep((silent_since.elapsed() / INTERVAL_DIVISOR).clamp(MIN_INTERVAL, MAX_INTERVAL))
                .await;
        }
    }
}

/// Reports to `region` the leader that the replica at `asked_index` names, unless that is the one at
/// `silent_index`. Returns `None` without a reply.
async fn query_leader(
    region: &Region,
    asked_index: usize,
    silent_index: usize,
    connection_class: ConnectionClass,
) -> Option<()> {
    let call = Call::build_read(PathAndQuery::from_static("/healthz"));
    let response = call.send_once(&region.replicas[asked_index]).await.ok()?;
    if let Some(url) = response.headers().get(LEADER_HEADER)
        && let Some(index) =
            region.find_replica(url.as_bytes()).filter(|&replica| replica != silent_index)
        && region.replicas[index].get_connection(connection_class).get_sender().await.is_ok()
    {
        region.report_leader(url.as_bytes(), connection_class);
    }
    Some(())
}
