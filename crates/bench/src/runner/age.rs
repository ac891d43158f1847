//! Gives a new ledger a long history before the load starts.
//!
//! The transfers come in pairs that cancel out, so the checker needs no record of them, and the
//! generator's memory does not grow with the history. A sample is recorded, and is looked up at
//! the end of the run like any other transfer.

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use futures_util::future::try_join_all;
use indicatif::HumanCount;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::Runner;
use crate::accounts::Account;
use crate::data_directories::DataDirectories;
use crate::history::{Status, Transfer};
use crate::parallel::run_jobs;
use crate::progress::Stage;
use crate::scenario::Age;
use crate::session::Session;

const CONCURRENT_REQUESTS: usize = 6;
const BATCH_SIZE: u64 = 4096;
/// One batch in this many is followed by a recorded pair.
const SAMPLE_INTERVAL: u64 = 16;

impl Runner {
    pub(super) async fn age_ledger(&mut self, age: &Age) -> Result<()> {
        let total_count = age.transfer_count * self.sessions.len() as u64;
        let stage = self
            .progress
            .start_stage(&format!("Ageing the ledger by {} transfers", HumanCount(total_count)));
        stage.set_length(total_count);
        let submit = |session| submit_history(session, age.transfer_count, &stage);
        let heights = try_join_all(self.sessions.iter().map(submit)).await?;
        drop(stage);
        let stage = self.progress.start_stage("Waiting for the indexes and snapshots of that age");
        self.wait_until_indexed(age, &heights, &stage).await?;
        if let Some(byte_count) = age.get_index_cache_bytes() {
            let controller = (self.controller.as_ref())
                .context("age.scaled_to_transfer_count needs a cluster of `zledger dev up`")?;
            controller.restart_with_index_cache(byte_count).await?;
            stage.print_result(&format!("restarted with index_cache_bytes = {byte_count}"));
            self.wait_for_new_checkpoint().await?;
            self.wait_until_indexed(age, &heights, &stage).await?;
        }
        let directories = DataDirectories::find_local(&self.context.cluster_file);
        if age.evicts_index {
            self.index_eviction = Some(directories.start_index_eviction()?);
        }
        tokio::task::spawn_blocking(move || directories.evict_history()).await?.map(drop)
    }

    /// Allows one more timeout for each 100 million transfers, which take minutes to index.
    async fn wait_until_indexed(&self, age: &Age, heights: &[u64], stage: &Stage) -> Result<()> {
        for _ in 0..age.transfer_count / 100_000_000 {
            if self.wait_until_idle(heights, stage).await.is_ok() {
                return Ok(());
            }
        }
        self.wait_until_idle(heights, stage).await
    }
}

/// Returns the height of the last transfer.
async fn submit_history(session: &Arc<Session>, transfer_count: u64, stage: &Stage) -> Result<u64> {
    let jobs = (0..transfer_count.div_ceil(BATCH_SIZE)).map(|batch_index| {
        let (session, stage) = (session.clone(), stage.clone());
        async move {
            let count = BATCH_SIZE.min(transfer_count - batch_index * BATCH_SIZE);
            let pairs = draw_pairs(&session, batch_index, count.div_ceil(2))?;
            let (sample, rest) =
                pairs.split_at(if batch_index % SAMPLE_INTERVAL == 0 { 2 } else { 0 });
            let mut outcomes = Vec::new();
            if !rest.is_empty() {
                outcomes = session.send_transfers(rest).await.1?;
            }
            if !sample.is_empty() {
                let now = session.context.clock.read_time();
                outcomes.extend(session.submit_transfers(sample, now).await?);
            }
            let failure = outcomes.iter().find(|outcome| outcome.status != Status::Settled);
            ensure!(failure.is_none(), "a transfer has {failure:?}, expected it to settle");
            stage.advance(count);
            Ok(outcomes.iter().map(|outcome| outcome.position.height).max().unwrap_or(0))
        }
    });
    let heights = run_jobs(CONCURRENT_REQUESTS, jobs).await;
    let heights = heights.with_context(|| format!("cannot age {}", session.get_region_name()))?;
    Ok(heights.into_iter().max().unwrap_or(0).into())
}

/// Returns transfers of one minor unit between two accounts of one bank, each followed by its reverse.
fn draw_pairs(session: &Session, batch_index: u64, pair_count: u64) -> Result<Vec<Transfer>> {
    let (layout, mut random) = (&session.context.layout, SmallRng::from_rng(&mut rand::rng()));
    let bank_count = layout.get_bank_count();
    let indexes = layout.get_ordinary_range(0).skip(batch_index as usize % bank_count);
    let indexes = indexes.step_by(bank_count);
    let count = indexes.len();
    ensure!(count >= 2, "account_count gives a bank {count} accounts in one currency, expected 2");
    let mut transfers = Vec::new();
    for _ in 0..pair_count {
        let first = random.random_range(0..count);
        let accounts = [first, (first + random.random_range(1..count)) % count].map(|offset| {
            Account::new(session.region, indexes.clone().nth(offset).expect("offset < count"))
        });
        for [debit, credit] in [accounts, [accounts[1], accounts[0]]] {
            let id = uuid::Builder::from_random_bytes(random.random()).into_uuid();
            transfers.push(Transfer { id, debit, credit, amount: 1 });
        }
    }
    Ok(transfers)
}
