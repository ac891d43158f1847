//! The steps of an import that has neither ids nor a label.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use zledger_client::api::{Position, TransferRequest};

use super::{
    Rows,
    derived_ids::{UnfinishedMarker, check_rows_are_new, check_rows_are_unchanged},
    reservations::{Claim, Reservations},
    sender::{RowResult, Sender},
    transfers::Arguments,
    unchecked_rows::UncheckedRows,
};

pub struct UnlabeledImport<'a> {
    arguments: &'a Arguments,
    sender: &'a Sender<'a, TransferRequest>,
    rows: &'a Rows<TransferRequest>,
    marker: UnfinishedMarker,
    /// One for each lane of `sender`.
    reservations: Vec<Reservations<'a>>,
}

impl<'a> UnlabeledImport<'a> {
    pub fn new(
        arguments: &'a Arguments,
        sender: &'a Sender<'a, TransferRequest>,
        rows: &'a Rows<TransferRequest>,
        marker: UnfinishedMarker,
    ) -> Self {
        let reservations = sender.list_lanes().iter().map(|lane| {
            Reservations::new(lane, Claim::new(marker.run_id, lane, &rows.items), arguments)
        });
        Self { arguments, sender, rows, reservations: reservations.collect(), marker }
    }

    /// Fails if another import has sent one of the rows, or may still send it.
    pub async fn check_rows(&mut self) -> Result<()> {
        let waits = self.reservations.iter_mut().map(Reservations::wait_until_unblocked);
        try_join_all(waits).await.context("nothing was sent")?;
        let recorded = self.sender.find_recorded_rows().await.context("nothing was sent")?;
        let recorded_indexes: Vec<_> = recorded.keys().copied().collect();
        if !self.arguments.resume
            && self.has_row_of_other_run(&recorded).await.context("nothing was sent")?
        {
            check_rows_are_new(self.rows, &recorded_indexes)?;
        }
        if self.arguments.allow_new_rows {
            return Ok(());
        }
        let unchecked = self.find_unchecked_rows(&recorded).await.context("nothing was sent")?;
        let search = &self.arguments.search;
        check_rows_are_unchanged(
            self.sender,
            self.rows,
            &recorded_indexes,
            search,
            self.arguments.resume,
            &unchecked,
        )
        .await?;
        if let Some(Reservations { lane, .. }) = self.reservations.iter().find(|it| it.is_blocked())
            && !self.arguments.abandon_unfinished
        {
            bail!(
                "another import of bank {} in {} is unfinished, and can still pay rows of this \
                 file; nothing was sent.\n  \
                 Wait for it, or finish it by importing its file with --resume.\n  \
                 If it has stopped and none of its requests can still arrive, pass \
                 --abandon-unfinished.",
                lane.bank,
                lane.region
            );
        }
        Ok(())
    }

    /// Returns no row unless the run continues an import, or `--resume` says that it may.
    async fn find_unchecked_rows(
        &mut self,
        recorded: &BTreeMap<usize, Position>,
    ) -> Result<UncheckedRows<'a>> {
        let mut unchecked = UncheckedRows::new(!recorded.is_empty());
        if !self.arguments.resume && recorded.is_empty() {
            return Ok(unchecked);
        }
        for reservations in &mut self.reservations {
            let indexes = reservations.lane.row_indexes.iter();
            let mut new_indexes = indexes.filter(|it| !recorded.contains_key(it)).peekable();
            if new_indexes.peek().is_some() {
                let heights = reservations.find_unchecked_heights().await?;
                new_indexes.for_each(|&it| unchecked.add_row(it, &self.rows.items[it], heights));
            }
        }
        Ok(unchecked)
    }

    /// `recorded` has the positions of the recorded rows, by their indexes.
    async fn has_row_of_other_run(&mut self, recorded: &BTreeMap<usize, Position>) -> Result<bool> {
        for reservations in &mut self.reservations {
            for position in reservations.lane.row_indexes.iter().filter_map(|it| recorded.get(it)) {
                if !self.marker.is_continued || reservations.is_from_other_run(position).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Reserves every lane, and repeats the check whenever another import comes first. Returns the
    /// item that must follow the rows of each lane.
    pub async fn reserve_rows(&mut self) -> Result<Vec<TransferRequest>> {
        self.marker.create()?;
        while !self.try_reserve_rows().await.context("no row was sent; run the import again")? {
            self.check_rows().await?;
        }
        Ok(self.reservations.iter().map(Reservations::build_release).collect())
    }

    /// Holds all lanes or none, so that no two imports wait for each other.
    async fn try_reserve_rows(&mut self) -> Result<bool> {
        for index in 0..self.reservations.len() {
            let result = self.reservations[index].reserve_rows().await;
            if !matches!(result, Ok(true)) {
                let reserved = self.reservations[..index].iter();
                let released = try_join_all(reserved.map(|it| it.release_rows(false))).await;
                return result.and(released).map(|_| false);
            }
        }
        Ok(true)
    }

    /// `release_results` belong to the items that [`Self::reserve_rows`] returned.
    pub async fn finish_run(
        self,
        results: &[RowResult],
        release_results: &[RowResult],
    ) -> Result<()> {
        for (reservations, release_result) in self.reservations.iter().zip(release_results) {
            let mut lane_results = reservations.lane.row_indexes.iter().map(|&it| &results[it]);
            if !matches!(release_result, RowResult::Recorded(..))
                && !lane_results.clone().any(|it| matches!(it, RowResult::Unknown(_)))
                && let Err(error) =
                    reservations.release_rows(lane_results.all(RowResult::is_definite)).await
            {
                eprintln!("warning: cannot record the end of this import: {error}");
            }
        }
        if results.iter().all(RowResult::is_definite) {
            self.marker.remove()?;
        }
        ensure!(
            !release_results.iter().any(|result| matches!(result, RowResult::Conflict)),
            "an import with --allow-new-rows or --abandon-unfinished ran at the same time; a row \
             that both files have was paid only once, or twice if they spell it differently"
        );
        Ok(())
    }
}
