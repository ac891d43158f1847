//! Runs the reads of each drain's credits beside the steps that follow it.

use anyhow::Result;
use tokio::task::JoinSet;

use super::Runner;
use crate::credit_reads::{CreditReads, Feed, read_credits, read_feeds};

/// The reads of at most one drain. The task owns the feeds while it runs.
pub type CreditTask = JoinSet<(usize, Vec<Feed>, Result<CreditReads>)>;

impl Runner {
    /// Reads every feed up to the present, so that only the drain's events are left for later.
    pub(super) async fn skip_feeds_to_present(&mut self) -> Result<()> {
        if !self.context.scenario.expect.needs_credit_reads() {
            return Ok(());
        }
        self.finish_credit_reads().await?;
        let regions = (0..self.sessions.len()).collect();
        read_feeds(&self.sessions, &mut self.record.feeds, &regions).await
    }

    /// Starts the reads of the last complete drain, if the scenario has a limit on them.
    pub(super) async fn start_credit_reads(&mut self) -> Result<()> {
        if !self.context.scenario.expect.needs_credit_reads() {
            return Ok(());
        }
        self.finish_credit_reads().await?;
        let index = self.drains.complete.len() - 1;
        let directions = self.drains.complete[index].backlog.keys().copied().collect();
        let (sessions, mut feeds) = (self.sessions.clone(), std::mem::take(&mut self.record.feeds));
        self.credit_task.spawn(async move {
            let result = read_credits(&sessions, &mut feeds, &directions).await;
            (index, feeds, result)
        });
        Ok(())
    }

    /// A read that fails is an error of the run, which goes on.
    pub(super) async fn finish_credit_reads(&mut self) -> Result<()> {
        if let Some((index, feeds, result)) = self.credit_task.join_next().await.transpose()? {
            self.record.feeds = feeds;
            match result {
                Ok(reads) => self.drains.complete[index].credit_reads = Some(reads),
                Err(error) => self.record.errors.push(format!("{error:#}")),
            }
        }
        Ok(())
    }
}
