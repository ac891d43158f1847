//! Ends all faults after the steps, and collects the final state.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use tokio::task::JoinSet;

use super::Runner;
use super::drain::Drains;
use crate::collect;
use crate::deployment::reset_links;
use crate::history::{Checkpoint, Timestamp};
use crate::parallel::map_regions;

/// How long to wait for a measurement that ends with the final checkpoint at the latest.
const COVERAGE_TIMEOUT: Duration = Duration::from_secs(5);

impl Runner {
    /// Stops new arrivals, heals every link, and starts every replica.
    pub(super) async fn end_faults(&mut self) -> Result<()> {
        self.get_load_generator().stop_arrivals();
        self.links.stop_oscillations().await?;
        if let Some(controller) = &self.controller {
            reset_links(controller, &self.context.scenario).await?;
            self.repair_replicas().await?;
        }
        Ok(())
    }

    /// Brings every transfer to its final outcome.
    pub(super) async fn resolve_all_transfers(&mut self) -> Result<()> {
        let stage = self
            .progress
            .start_stage("Stopping the load and waiting until every transfer is final");
        self.end_faults().await?;
        if let Err(error) = self.wait_until_healthy(self.get_max_downtime(), &stage).await {
            self.monitor.check_alarms(|_| true)?;
            // The other replicas can still answer the lookups that the checker needs.
            stage.print_result(&format!("{error:#}"));
            self.record.errors.push(format!("{error:#}"));
            self.replicas.restarts = JoinSet::new();
        }
        let restarts = std::mem::take(&mut self.replicas.restarts).join_all().await;
        self.record.report.restart_seconds =
            restarts.into_iter().flatten().max().as_ref().map(Duration::as_secs_f64);

        // The load polls its sample of transfers during the first wait. A hold that either wait
        // leaves behind is not an error here: the checker reports it as a violation.
        let is_draining = self.wait_until_drained(&stage).await.is_ok();
        self.finish_load().await?;
        let regions = self.sessions.iter().zip(&self.record.recordings);
        try_join_all(regions.map(|(session, recording)| {
            collect::resend_unknown_transfers(session, &recording.history)
        }))
        .await?;
        self.finish_load().await?;
        if is_draining && let Err(error) = self.wait_until_drained(&stage).await {
            stage.print_result(&error.to_string());
        }
        Ok(())
    }

    pub(super) async fn collect_final_state(&mut self) -> Result<()> {
        let result = self.wait_for_final_checkpoint().await;
        // An idle ledger need not checkpoint its last blocks, but the final checkpoint covers a drain.
        let final_at = result.is_ok().then(|| self.context.clock.read_time());
        self.record.errors.extend(result.err().map(|error| format!("{error:#}")));
        self.collect_coverage(final_at).await;
        self.record.report.reconciliation =
            Some(self.auditor.get_reconciliation(self.context.get_region_name(0)).await?);
        self.record.total_wan_bytes = self.count_wan_bytes().await?;
        self.collect_outcomes().await?;
        self.collect_balances().await?;
        self.collect_evidence().await?;
        self.record.is_complete = true;
        Ok(())
    }

    /// Waits until every region has a checkpoint that covers all transfers and their endings.
    async fn wait_for_final_checkpoint(&self) -> Result<()> {
        let positions =
            self.record.recordings.iter().map(|recording| recording.history.find_last_position());
        let heights: Vec<_> = positions
            .map(|position| position.map_or(0, |position| position.height.into()))
            .collect();
        let is_drained = self.monitor.get_sample().count_buffered() == 0;
        let is_final = |checkpoint: &Checkpoint| !is_drained || !checkpoint.has_holds();
        try_join_all(
            (0..heights.len()).map(|region| self.wait_for_checkpoint(region, &heights, is_final)),
        )
        .await
        .map(drop)
    }

    async fn collect_coverage(&mut self, final_at: Option<Timestamp>) {
        let Drains { complete, coverage, .. } = &mut self.drains;
        complete.iter_mut().for_each(|drain| drain.covered_at = final_at);
        while let Ok(Some(Ok((index, (time, number))))) =
            tokio::time::timeout(COVERAGE_TIMEOUT, coverage.join_next()).await
        {
            complete[index].covered_at = Some(final_at.map_or(time, |final_at| final_at.min(time)));
            complete[index].checkpoint = Some(number);
        }
    }

    async fn collect_outcomes(&mut self) -> Result<()> {
        let stage = &self.progress.start_stage("Looking up the final outcome of every transfer");
        let counts = self
            .record
            .recordings
            .iter()
            .map(|recording| recording.history.iter_transfers().count());
        stage.set_length(counts.sum::<usize>() as u64);
        let lookups = self.sessions.iter().zip(&mut self.record.recordings).map(
            |(session, recording)| async {
                collect::lookup_final_outcomes(
                    session,
                    &mut recording.history.live_transfers,
                    stage,
                )
                .await?;
                collect::lookup_final_outcomes(
                    session,
                    &mut recording.history.backlog_transfers,
                    stage,
                )
                .await
            },
        );
        join_all(lookups).await.into_iter().collect()
    }

    async fn collect_balances(&mut self) -> Result<()> {
        let stage =
            self.progress.start_stage("Looking up the final balance of every touched account");
        let (layout, recordings) = (&self.context.layout, &mut self.record.recordings);
        let touched = map_regions(recordings.len(), |region| {
            collect::list_touched_accounts(layout, recordings, region)
        });
        stage.set_length(touched.iter().map(Vec::len).sum::<usize>() as u64);
        let regions = self.sessions.iter().zip(&touched);
        let lookups = regions.map(|(session, accounts)| {
            collect::lookup_final_balances(session, &self.auditor, accounts, &stage)
        });
        for (recording, balances) in recordings.iter_mut().zip(try_join_all(lookups).await?) {
            recording.history.final_balances = balances;
        }
        Ok(())
    }

    async fn collect_evidence(&mut self) -> Result<()> {
        let _stage = self.progress.start_stage("Fetching every checkpoint and a sample of proofs");
        let regions = self.sessions.iter().zip(&mut self.record.recordings);
        try_join_all(
            regions.map(|(session, recording)| collect::fetch_final_proofs(session, recording)),
        )
        .await?;
        // Checkpoints come last, so that they include those which the proofs refer to.
        for (region, session) in self.sessions.iter().enumerate() {
            let latest = self.read_latest_checkpoint(region).await?;
            let numbers =
                self.record.first_checkpoint..=latest.map_or(0, |checkpoint| checkpoint.number);
            self.record.recordings[region].history.checkpoints =
                collect::fetch_checkpoints(session, &self.auditor, numbers).await?;
        }
        Ok(())
    }
}
