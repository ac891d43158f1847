//! The reads behind a backup, and behind its comparison with the other regions.

use std::ops::RangeInclusive;

use zledger_consensus::LogSource;
use zledger_types::encoding::Format;
use zledger_types::service::ServiceError;
use zledger_types::{AuditTree, BankId, Cut};

use super::Service;
use crate::{LogPage, Ports};

/// Bounds the time for which the verification of a page occupies its thread.
const MAX_PAGE_BYTES: u64 = 1 << 20;
const MAX_PAGE_ENTRY_COUNT: u64 = 8192;

impl<P: Ports> Service<P> {
    /// Returns the encoded [`LogPage`] of the first committed entries in `heights`, which is not
    /// empty and counts from 1. They are read and verified on a thread that no transfer waits for.
    pub async fn read_log(&self, heights: RangeInclusive<u64>) -> Result<Vec<u8>, ServiceError> {
        let (first, last) = heights.into_inner();
        self.wait_for_revocations().await?;
        self.wait_for_size(AuditTree::Blocks, last).await?;
        let durable_height = self.context.consensus_actor.get().consensus.durable_index;
        let end = (last.min(durable_height) + 1).min(first + MAX_PAGE_ENTRY_COUNT);
        if end <= first {
            return Err(ServiceError::Unavailable(format!(
                "block {first} is not yet on this disk"
            )));
        }
        self.run_history_job(BankId::TREASURY, move |history| {
            let entries = history.log.read_entries(first, end, MAX_PAGE_BYTES)?;
            history.verify_entries(&entries)?;
            Ok(LogPage(entries).encode())
        })
        .await
    }

    /// Reads, linearizably, the [heads](zledger_types::view::RegionView::collect_required_heads) of the
    /// other regions in this region's chain.
    pub async fn read_recorded_heads(&self) -> Result<Cut, ServiceError> {
        self.read_state(self.get_deadline_us(), |ledger| ledger.get_view().collect_required_heads())
            .await
    }
}
