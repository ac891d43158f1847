//! Keeps the consensus messages of [another cluster or epoch](crate::cluster_id) from this replica's log.

use std::io;

use zledger_consensus::{LogSource, Message};
use zledger_types::encoding::Format;

use super::ConsensusActor;
use crate::history::BlockRecord;

impl ConsensusActor {
    /// Reads the committed entries until the creation time is known.
    pub(super) fn identify_cluster(&mut self) -> io::Result<()> {
        let (cluster_id, history) = (&self.context.cluster_id, &self.context.history);
        let log = &history.log;
        // A start must not depend on the archive.
        if cluster_id.get_creation_time_ms().is_none() && log.get_first_index() > 1 {
            cluster_id.adopt_stored_time();
        }
        self.is_identification_pending = false;
        while cluster_id.get_creation_time_ms().is_none() {
            let (status, index) =
                (self.consensus.get_status(), cluster_id.get_searched_height() + 1);
            if index > status.commit_index.min(status.durable_index) {
                break;
            }
            if index >= log.get_first_index() {
                cluster_id.observe_entries(&log.read_entries(index, index + 1, 0)?)?;
            } else if index <= history.get_height() {
                // An installed replica has no stored time, but the headers of the archived blocks.
                let record = BlockRecord::decode(&history.files.blocks.records.read(index - 1)?)?;
                cluster_id.observe_time(record.header.time_ms);
            } else if self.log_loader.prepare_entries(index, log.get_first_index()) {
                cluster_id.observe_entries(&self.log_loader.read_entries(
                    index,
                    index + 1,
                    0,
                )?)?;
            } else {
                self.is_identification_pending = true;
                break;
            }
            cluster_id.set_searched_height(index);
        }
        Ok(())
    }

    pub(super) fn handle_consensus_message(
        &mut self,
        from: u8,
        tag: Option<u64>,
        message: Message,
    ) {
        // The sender may be of another cluster.
        if self.is_identification_pending {
            return;
        }
        let cluster_id = &self.context.cluster_id;
        if cluster_id.admit_message(from, tag) {
            self.consensus.handle_message(from, message);
        } else if tag < cluster_id.get_tag() {
            self.consensus.handle_superseded_member(from, &message);
        }
    }
}
