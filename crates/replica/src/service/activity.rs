//! Feeds and statements. They need a majority of the region, and no other region.

mod listings;

use std::io;

use zledger_types::service::{
    FeedPage, ServiceError, StatementCursor, StatementPage, StatementQuery,
};
use zledger_types::{BankId, LedgerTime, get_unix_ms};

use super::Service;
use crate::Ports;
use crate::activity::{ActivityReader, Boundary, MAX_FOREGROUND_ITEM_COUNT};

/// How far slow samples and the clocks' tolerance can put an estimate behind a correct ledger time.
const MAX_ESTIMATE_LAG_MS: u64 = 6000;

impl<P: Ports> Service<P> {
    /// Reads, linearizably, from 1 to `limit` entries of `bank` after `after_sequence`.
    pub async fn read_feed(
        &self,
        bank: BankId,
        after_sequence: u64,
        limit: usize,
    ) -> Result<FeedPage, ServiceError> {
        self.wait_until_current().await?;
        let last_sequence = after_sequence.saturating_add(limit as u64);
        let is_large = limit > MAX_FOREGROUND_ITEM_COUNT;
        let page = self.read_activity(
            is_large,
            |boundary| boundary.get_entry_count(bank) > last_sequence,
            |reader| {
                let read = || reader.read_feed(bank, after_sequence, limit);
                if is_large { self.ports.run_at_low_priority(read) } else { read() }
            },
        )?;
        page.ok_or_else(|| {
            let cause =
                format!("the cursor is at event {after_sequence}, after the end of the feed");
            ServiceError::NotFound(cause)
        })
    }

    /// Fixes the blocks and the balances of a statement, linearizably.
    pub async fn open_statement(
        &self,
        query: StatementQuery,
    ) -> Result<StatementCursor, ServiceError> {
        let account = self.read_accounts(vec![query.account]).await?.pop().flatten();
        let account = account.ok_or_else(|| {
            let id = self.context.genesis.format_account_id(query.account);
            ServiceError::NotFound(format!("the account {id} does not exist"))
        })?;
        let epoch = self.get_administration().time_epoch;
        let end = query.to_ms.map(|unix_ms| LedgerTime { epoch, unix_ms }.pack());
        let cursor = self.read_activity(
            false,
            |boundary| end.is_some_and(|end| boundary.time_ms >= end),
            |reader| reader.open_statement(query, account.currency),
        )?;
        let end_ms = query.to_ms.unwrap_or(u64::MAX);
        let is_closed = cursor.is_closed
            && (self.has_period_ended(end_ms)? || {
                self.check_clock().await?;
                self.has_period_ended(end_ms)?
            });
        Ok(StatementCursor { is_closed, ..cursor })
    }

    /// Returns whether `end_ms`, which ledger time has reached, is in the past. Otherwise a time
    /// reset would reopen the period.
    fn has_period_ended(&self, end_ms: u64) -> Result<bool, ServiceError> {
        let clock = self.context.clock.lock().estimate_time(self.ports.now());
        let ledger_ms = get_unix_ms(self.context.executor.get().executed_time_ms);
        let lag_ms = clock.region_skew_ms.unwrap_or(0).min(0).unsigned_abs();
        let earliest_ms = clock.bounds.map(|it| it.earliest_ms).filter(|&it| it > 0);
        let now_ms = earliest_ms.unwrap_or(clock.unix_ms) + lag_ms;
        if end_ms <= now_ms || ledger_ms <= now_ms + MAX_ESTIMATE_LAG_MS {
            Ok(true)
        } else if clock.bounds.is_some_and(|it| end_ms <= it.latest_ms) {
            let cause =
                "the region's time is unconfirmed, and may be before or after the period's end";
            Err(ServiceError::Unavailable(cause.to_owned()))
        } else {
            Ok(false)
        }
    }

    /// Reads up to `limit` items after `cursor`, which may come from any replica of the region.
    pub async fn read_statement(
        &self,
        cursor: StatementCursor,
        limit: usize,
    ) -> Result<StatementPage, ServiceError> {
        self.wait_until_current().await?;
        let last_height = cursor.last_height;
        let run_workers = |work: &(dyn Fn() + Sync)| self.ports.run_workers(work);
        let page = self.read_activity(
            limit > MAX_FOREGROUND_ITEM_COUNT,
            |boundary| boundary.height >= last_height,
            |reader| reader.read_statement(cursor, limit, run_workers),
        )?;
        page.ok_or_else(|| {
            ServiceError::NotFound("the cursor does not match this region's chain".to_owned())
        })
    }

    /// Runs `work`, such as the encoding of a page, at a priority below that of a local transfer.
    pub fn run_at_low_priority<T: Send>(
        &self,
        work: impl FnOnce() -> T + Send,
    ) -> Result<T, ServiceError> {
        (self.ports.run_at_low_priority(|| Ok(work())))
            .map_err(|error| ServiceError::Unavailable(format!("cannot start a thread: {error}")))
    }

    /// Runs `work` once the index is current, or has a boundary that `is_sufficient`. The index
    /// advances at low priority, except for the first step unless the read `is_large`.
    fn read_activity<T>(
        &self,
        is_large: bool,
        is_sufficient: impl Fn(&Boundary) -> bool,
        work: impl FnOnce(&ActivityReader<'_>) -> io::Result<T>,
    ) -> Result<T, ServiceError> {
        let mut is_foreground = !is_large;
        self.read_index(|has_expired| {
            let reader = ActivityReader::catch_up(
                &self.context.history,
                is_sufficient,
                has_expired,
                |step| match std::mem::take(&mut is_foreground) {
                    true => step(),
                    false => self.ports.run_at_low_priority(step),
                },
            )?;
            reader.as_ref().map(work).transpose()
        })
    }

    /// Runs `work`, which returns `None` if the request expires while it advances an index.
    pub(super) fn read_index<T>(
        &self,
        work: impl FnOnce(&dyn Fn() -> bool) -> io::Result<Option<T>>,
    ) -> Result<T, ServiceError> {
        let deadline_us = self.get_deadline_us();
        let has_expired = || self.ports.now().monotonic_us >= deadline_us;
        let result = self.ports.run_blocking(|| work(&has_expired));
        result.map_err(|error| self.create_storage_error(error))?.ok_or_else(|| {
            ServiceError::Unavailable("the replica is still indexing its history".to_owned())
        })
    }
}
