//! The task that releases one shard's requests at their scheduled times.
//!
//! If it falls behind, it keeps the schedule, and the delay counts as latency.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

use super::shard::{Shard, ShardRole};
use super::timer::PreciseTimer;
use crate::history::Timestamp;
use crate::history_requests::HistoryRequestKind;
use crate::scenario::{Load, Rate};
use crate::workload::Workload;

/// A region's closed loop keeps about this many transfers in flight.
const CLOSED_LOOP_TRANSFERS: usize = 32_768;
const MIN_CLOSED_LOOP_REQUESTS: usize = 8;
const MAX_CLOSED_LOOP_REQUESTS: usize = 1024;
/// One in this many remote reads sends `min_checkpoint`.
const MIN_CHECKPOINT_INTERVAL: usize = 10;
/// About a second of a shard's arrivals. The client retries a refused request, so without a limit an
/// overloaded replica multiplies the shard's work until it falls behind its schedule.
const MAX_HISTORY_REQUESTS_IN_FLIGHT: usize = 2500;

#[derive(Clone, Copy)]
enum RequestKind {
    Transfer,
    LocalRead,
    RemoteRead,
    StatusRead,
    History(HistoryRequestKind),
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
    shard_count: usize,
    loads: watch::Receiver<Load>,
    workload: Workload,
    load: Load,
}

impl Pacer {
    /// Creates the first workload on the caller's thread, so that seeds have a fixed order.
    pub fn new(shard: Arc<Shard>, shard_count: usize) -> Self {
        let mut loads = shard.loads.clone();
        let load = loads.borrow_and_update().clone();
        let workload = shard.session.context.create_workload(&load, shard.session.region);
        Self { shard, shard_count, loads, workload, load }
    }

    /// Returns when the load stops.
    pub async fn run(mut self) -> io::Result<()> {
        let (timer, mut changes) = (PreciseTimer::new()?, self.loads.clone());
        loop {
            self.start_closed_loops();
            tokio::select! {
                result = self.release_requests(&timer) => return result,
                change = changes.changed() => if change.is_err() { return Ok(()) },
            }
            self.load = self.loads.borrow_and_update().clone();
            self.workload = self.create_workload();
        }
    }

    fn create_workload(&self) -> Workload {
        self.shard.session.context.create_workload(&self.load, self.shard.session.region)
    }

    fn start_closed_loops(&self) {
        if self.load.transfers_per_second != Rate::ClosedLoop || self.shard.role != ShardRole::Live
        {
            return;
        }
        let request_count = (CLOSED_LOOP_TRANSFERS / self.load.batch_size)
            .clamp(MIN_CLOSED_LOOP_REQUESTS, MAX_CLOSED_LOOP_REQUESTS);
        for _ in 0..request_count.div_ceil(self.shard_count) {
            let (workload, load, loads) =
                (self.create_workload(), self.load.clone(), self.loads.clone());
            tokio::spawn(self.shard.clone().run_closed_loop(workload, load, loads));
        }
    }

    /// Returns only if the timer fails.
    async fn release_requests(&mut self, timer: &PreciseTimer) -> io::Result<()> {
        let clock = self.shard.session.context.clock;
        let mut processes = self.start_arrivals(clock.read_time());
        while let Some(next) =
            processes.iter_mut().min_by_key(|process| process.next_time as Timestamp)
        {
            let scheduled_at = next.next_time as Timestamp;
            timer.sleep_until(clock.to_instant(scheduled_at)).await?;
            self.spawn_request(next.kind, scheduled_at);
            next.next_time += self.workload.draw_interval(next.rate) * 1e6;
            // A pacer that is behind never sleeps, and must still let the requests run.
            tokio::task::coop::consume_budget().await;
        }
        std::future::pending().await
    }

    fn start_arrivals(&mut self, now: Timestamp) -> Vec<Arrivals> {
        let load = &self.load;
        let transfer_rate = match load.transfers_per_second {
            Rate::OpenLoop(rate) => rate / load.batch_size as f64,
            Rate::ClosedLoop => 0.0,
        };
        let rates = match self.shard.role {
            ShardRole::Live => vec![
                (RequestKind::Transfer, transfer_rate),
                (RequestKind::LocalRead, load.local_reads_per_second),
                (RequestKind::RemoteRead, load.remote_reads_per_second),
                (RequestKind::StatusRead, load.status_reads_per_second),
            ],
            ShardRole::History => vec![
                (
                    RequestKind::History(HistoryRequestKind::StatusRead),
                    load.history_reads_per_second,
                ),
                (RequestKind::History(HistoryRequestKind::Resend), load.history_resends_per_second),
                (RequestKind::History(HistoryRequestKind::Proof), load.proof_reads_per_second),
            ],
        };
        let start_process = |(kind, region_rate): (RequestKind, f64)| {
            let rate = region_rate / self.shard_count as f64;
            Arrivals { kind, rate, next_time: now as f64 + self.workload.draw_interval(rate) * 1e6 }
        };
        rates.into_iter().filter(|&(_, rate)| rate > 0.0).map(start_process).collect()
    }

    /// The session records failed requests, so nothing waits for the tasks' results.
    fn spawn_request(&mut self, kind: RequestKind, scheduled_at: Timestamp) {
        let (shard, workload) = (self.shard.clone(), &mut self.workload);
        let replica = workload.draw_index(shard.session.context.scenario.replica_count.into());
        match kind {
            RequestKind::Transfer => {
                let batch = workload.draw_batch(self.load.batch_size);
                let duplicates = workload.draw_duplicates(&batch);
                let retry_delay = Duration::from_secs_f64(self.load.retry_delay_seconds);
                tokio::spawn(shard.submit_batch(batch, duplicates, retry_delay, scheduled_at));
            }
            RequestKind::LocalRead => {
                let account = workload.draw_read_account(shard.session.region);
                tokio::spawn(
                    async move { shard.session.read_local_account(replica, account).await },
                );
            }
            RequestKind::RemoteRead => {
                let region = workload.draw_remote_region();
                let account = workload.draw_read_account(region);
                let carries_checkpoint = workload.draw_index(MIN_CHECKPOINT_INTERVAL) == 0;
                tokio::spawn(async move {
                    shard.session.read_remote_account(replica, account, carries_checkpoint).await
                });
            }
            RequestKind::StatusRead => {
                if let Some(transfer) = shard.draw_recent_transfer(workload) {
                    tokio::spawn(async move { shard.session.read_status(transfer).await });
                }
            }
            RequestKind::History(kind) => {
                let samples = &shard.session.context.history_samples;
                // Each request in flight holds a reference to the shard.
                if Arc::strong_count(&shard) > MAX_HISTORY_REQUESTS_IN_FLIGHT {
                    shard.session.record_unsent_history_request(scheduled_at);
                } else if let Some(drawn) = samples[shard.session.region].draw_transfer(workload) {
                    tokio::spawn(async move {
                        shard.session.send_history_request(kind, drawn, scheduled_at).await;
                    });
                }
            }
        }
    }
}
