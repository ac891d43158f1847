//! Submits a backlog of cross-region transfers as fast as a region accepts them.

use std::sync::Arc;

use anyhow::{Context, Result};

use crate::history::{Outcome, Status, Transfer};
use crate::parallel::run_jobs;
use crate::progress::Stage;
use crate::scenario::{DestinationWeights, Load};
use crate::session::Session;
use crate::workload::Workload;

pub const DEFAULT_BATCH_SIZE: u64 = 4096;
/// Smaller batches get more workers, to keep about this many transfers in flight.
const IN_FLIGHT_TRANSFER_COUNT: u64 = 4 * DEFAULT_BATCH_SIZE;
const MAX_WORKER_COUNT: u64 = 256;
/// Batches shrink until each bank sends about this many, so that a small backlog keeps the mix.
const MIN_BATCHES_PER_BANK: u64 = 4;

/// What one region submits.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub transfer_count: u64,
    /// The approximate share of the holds that is cancelled.
    pub cancel_percent: f64,
    pub max_batch_size: u64,
}

/// Submits `backlog` in the mix of `load`, all to regions in `destinations`.
pub async fn submit_backlog(
    session: &Arc<Session>,
    load: &Load,
    destinations: &[usize],
    backlog: Backlog,
    stage: &Stage,
) -> Result<()> {
    let load = restrict_load(load, &session.context.scenario.regions, destinations);
    let worker_count = (IN_FLIGHT_TRANSFER_COUNT / backlog.max_batch_size).min(MAX_WORKER_COUNT);
    let jobs = (0..worker_count).map(|worker| {
        let share =
            Backlog { transfer_count: (backlog.transfer_count + worker) / worker_count, ..backlog };
        let workload = session.context.create_workload(&load, session.region);
        run_worker(session.clone(), workload, share, stage.clone())
    });
    let result = run_jobs(worker_count as usize, jobs).await;
    result
        .map(drop)
        .with_context(|| format!("{} did not accept the backlog", session.get_region_name()))
}

fn restrict_load(load: &Load, regions: &[String], destinations: &[usize]) -> Load {
    let weights = load.get_destination_weights(regions);
    let has_weight = destinations.iter().any(|&region| weights[region] > 0.0);
    let mut restricted = vec![0.0; regions.len()];
    for &region in destinations {
        restricted[region] = if has_weight { weights[region] } else { 1.0 };
    }
    let destination_weights = Some(DestinationWeights::InOrder(restricted));
    Load { cross_region_percent: 100.0, destination_weights, ..load.clone() }
}

async fn run_worker(
    session: Arc<Session>,
    mut workload: Workload,
    Backlog { transfer_count: mut remaining, cancel_percent, max_batch_size }: Backlog,
    stage: Stage,
) -> Result<()> {
    let batch_count = session.banks.len() as u64 * MIN_BATCHES_PER_BANK;
    let batch_size = (remaining / batch_count).clamp(1, max_batch_size);
    while remaining > 0 {
        let mut batch = workload.draw_batch(batch_size as usize);
        batch.truncate(remaining as usize);
        let duplicates = workload.draw_duplicates(&batch);
        let resend = async {
            if duplicates.is_empty() { Ok(()) } else { session.resend_transfers(&duplicates).await }
        };
        let scheduled_at = session.context.clock.read_time();
        let (submitted, resent) =
            tokio::join!(session.submit_transfers(&batch, scheduled_at), resend);
        let cancelled = select_cancellations(&batch, &resent.and(submitted)?, cancel_percent);
        if !cancelled.is_empty() {
            session.cancel_transfers(&cancelled).await?;
        }
        remaining -= batch.len() as u64;
        stage.advance(batch.len() as u64);
    }
    Ok(())
}

/// The ids are random, so the cancelled holds are spread over all channel batches.
fn select_cancellations(batch: &[Transfer], outcomes: &[Outcome], percent: f64) -> Vec<Transfer> {
    let is_selected = |(transfer, outcome): &(&Transfer, &Outcome)| {
        outcome.status == Status::Held
            && ((transfer.id.as_u128() % 10_000) as f64) < 100.0 * percent
    };
    batch.iter().zip(outcomes).filter(is_selected).map(|(transfer, _)| *transfer).collect()
}
