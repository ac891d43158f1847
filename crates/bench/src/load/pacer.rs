//! The thread that releases one shard's requests at their scheduled times.
//!
//! Tokio's timers have a granularity of one millisecond, which would be added to every latency, so
//! this thread sleeps in the kernel instead. It draws each request before it sleeps. If it falls
//! behind, it keeps the schedule, and the delay counts as latency.

use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::watch;

use super::shard::Shard;
use crate::history::Timestamp;
use crate::scenario::{Load, Rate};
use crate::workload::Workload;

/// The longest sleep without a check for a changed load.
const MAX_SLEEP: Duration = Duration::from_millis(20);
/// A region's closed loop keeps about this many transfers in flight.
const CLOSED_LOOP_TRANSFERS: usize = 32_768;
const MIN_CLOSED_LOOP_REQUESTS: usize = 8;
const MAX_CLOSED_LOOP_REQUESTS: usize = 1024;
/// One in this many remote reads sends `min_checkpoint`.
const MIN_CHECKPOINT_INTERVAL: usize = 10;

type Request = Pin<Box<dyn Future<Output = ()> + Send>>;

#[derive(Clone, Copy)]
enum RequestKind {
    Transfer,
    LocalRead,
    RemoteRead,
    StatusRead,
    ProofRead,
}

/// A Poisson process of one kind of request.
struct Arrivals {
    kind: RequestKind,
    rate: f64,
    /// In microseconds; fractional, so that rounding does not change the rate.
    next_time: f64,
}

pub struct Pacer {
    shard: Arc<Shard>,
    runtime: Handle,
    shard_count: usize,
    loads: watch::Receiver<Load>,
    /// Created by the caller's thread, so that seeds are assigned in a fixed order.
    workload: Workload,
    load: Load,
}

impl Pacer {
    pub fn new(shard: Arc<Shard>, runtime: Handle, shard_count: usize) -> Self {
        let mut loads = shard.loads.clone();
        let load = loads.borrow_and_update().clone();
        let workload = shard.session.context.create_workload(&load, shard.session.region);
        Self { shard, runtime, shard_count, loads, workload, load }
    }

    pub fn run(mut self) {
        // Linux otherwise extends each sleep by up to 50 microseconds.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN));
        loop {
            self.start_closed_loops();
            self.release_requests();
            if self.loads.has_changed().is_err() {
                return;
            }
            self.load = self.loads.borrow_and_update().clone();
            self.workload = self.create_workload();
        }
    }

    fn create_workload(&self) -> Workload {
        self.shard.session.context.create_workload(&self.load, self.shard.session.region)
    }

    fn start_closed_loops(&self) {
        if self.load.transfers_per_second != Rate::ClosedLoop {
            return;
        }
        let request_count = (CLOSED_LOOP_TRANSFERS / self.load.batch_size)
            .clamp(MIN_CLOSED_LOOP_REQUESTS, MAX_CLOSED_LOOP_REQUESTS);
        for _ in 0..request_count.div_ceil(self.shard_count) {
            let (workload, load, loads) =
                (self.create_workload(), self.load.clone(), self.loads.clone());
            self.runtime.spawn(self.shard.clone().run_closed_loop(workload, load, loads));
        }
    }

    /// Returns when the load changes or stops.
    fn release_requests(&mut self) {
        let clock = self.shard.session.context.clock;
        let mut processes = self.start_arrivals(clock.read_time());
        loop {
            let next = processes
                .iter_mut()
                .min_by(|first, second| first.next_time.total_cmp(&second.next_time));
            let Some(next) = next else {
                self.sleep_until(None);
                return;
            };
            let scheduled_at = next.next_time as Timestamp;
            let request = self.draw_request(next.kind, scheduled_at);
            if !self.sleep_until(Some(clock.to_instant(scheduled_at))) {
                return;
            }
            self.runtime.spawn(request);
            next.next_time += self.workload.draw_interval(next.rate) * 1e6;
        }
    }

    fn start_arrivals(&mut self, now: Timestamp) -> Vec<Arrivals> {
        let load = &self.load;
        let transfer_rate = match load.transfers_per_second {
            Rate::OpenLoop(rate) => rate / load.batch_size as f64,
            Rate::ClosedLoop => 0.0,
        };
        let rates = [
            (RequestKind::Transfer, transfer_rate),
            (RequestKind::LocalRead, load.local_reads_per_second),
            (RequestKind::RemoteRead, load.remote_reads_per_second),
            (RequestKind::StatusRead, load.status_reads_per_second),
            (RequestKind::ProofRead, load.proof_reads_per_second),
        ];
        let start_process = |(kind, region_rate): (RequestKind, f64)| {
            let rate = region_rate / self.shard_count as f64;
            Arrivals { kind, rate, next_time: now as f64 + self.workload.draw_interval(rate) * 1e6 }
        };
        rates.into_iter().filter(|&(_, rate)| rate > 0.0).map(start_process).collect()
    }

    /// Returns false if the load changed before `deadline`.
    fn sleep_until(&self, deadline: Option<Instant>) -> bool {
        while self.loads.has_changed().is_ok_and(|has_changed| !has_changed) {
            let remaining = deadline
                .map_or(MAX_SLEEP, |deadline| deadline.saturating_duration_since(Instant::now()));
            if remaining.is_zero() {
                return true;
            }
            std::thread::sleep(remaining.min(MAX_SLEEP));
        }
        false
    }

    /// The session records failed requests, so their results are dropped here.
    fn draw_request(&mut self, kind: RequestKind, scheduled_at: Timestamp) -> Request {
        let (shard, workload) = (self.shard.clone(), &mut self.workload);
        let replica = workload.draw_index(shard.session.context.scenario.replica_count.into());
        match kind {
            RequestKind::Transfer => {
                let batch = workload.draw_batch(self.load.batch_size);
                let duplicates = workload.draw_duplicates(&batch);
                let retry_delay = Duration::from_secs_f64(self.load.retry_delay_seconds);
                Box::pin(shard.submit_batch(batch, duplicates, retry_delay, scheduled_at))
            }
            RequestKind::LocalRead => {
                let account = workload.draw_read_account(shard.session.region);
                Box::pin(
                    async move { drop(shard.session.read_local_account(replica, account).await) },
                )
            }
            RequestKind::RemoteRead => {
                let region = workload.draw_remote_region();
                let account = workload.draw_read_account(region);
                let carries_checkpoint = workload.draw_index(MIN_CHECKPOINT_INTERVAL) == 0;
                Box::pin(async move {
                    drop(
                        shard
                            .session
                            .read_remote_account(replica, account, carries_checkpoint)
                            .await,
                    );
                })
            }
            RequestKind::StatusRead | RequestKind::ProofRead => {
                let random = workload.draw_index(u32::MAX as usize);
                Box::pin(async move {
                    let Some((transfer, outcome)) = shard.select_recent_transfer(random) else {
                        return;
                    };
                    drop(match kind {
                        RequestKind::ProofRead => {
                            shard.session.sample_proof(transfer, outcome).await
                        }
                        _ => shard.session.read_status(transfer).await,
                    });
                })
            }
        }
    }
}
