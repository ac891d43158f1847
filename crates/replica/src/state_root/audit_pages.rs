//! The pages in which an auditor reads a retained state.

use std::io;

use futures_channel::oneshot;
use zledger_types::encoding::Format;
use zledger_types::{CHANNEL_BATCHES_PER_PAGE, ChannelBatchPage, HoldBatch};

use super::capture::Capture;
use super::message::PartTree;
use crate::history::Files;

/// Receives an encoding. It is dropped if the replica lacks what was requested.
pub type PageReply = oneshot::Sender<Vec<u8>>;

impl Capture {
    /// Returns `None` unless the page is retained. See [`zledger_types::service::StateQuery::Page`].
    pub(super) fn read_audit_page(
        &mut self,
        index: u64,
        files: &Files,
        now_us: u64,
    ) -> io::Result<Option<Vec<u8>>> {
        let (Some(retention), Some((root, _))) = (&mut self.retention, &self.result) else {
            return Ok(None);
        };
        let Some(mut index) = index.checked_sub(root.accounts.size + 1) else {
            retention.extend(PartTree::Accounts(self.height), now_us);
            return Ok(match index.checked_sub(1) {
                None => self.audit_state.as_ref().map(Format::encode),
                Some(index) => {
                    self.state.as_ref().map(|state| state.get_account_page(index).encode())
                }
            });
        };
        retention.extend(PartTree::OpenChannelBatches(self.height, root.region), now_us);
        for (summary, peer) in self.summary.peers.iter().zip(&files.peers) {
            let page_count =
                summary.count_open_channel_batches().div_ceil(CHANNEL_BATCHES_PER_PAGE);
            if index < page_count {
                let channel_batches =
                    summary.read_channel_batches(&peer.holds, index * CHANNEL_BATCHES_PER_PAGE)?;
                let channel_batches =
                    channel_batches.iter().map(|channel_batch| HoldBatch::decode(channel_batch));
                return Ok(Some(
                    ChannelBatchPage(channel_batches.collect::<Result<_, _>>()?).encode(),
                ));
            }
            index -= page_count;
        }
        Ok(None)
    }
}
