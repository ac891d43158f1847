//! Decides whether a running replica that is behind and has no snapshot should install one.
//!
//! Its consensus actor ignores consensus meanwhile. With most of the log, as after a restore, it
//! would otherwise rejoin before the offer arrives, and then have to execute all of history.

use std::io;
use std::sync::Arc;

use zledger_consensus::{Consensus, RecoveryState};
use zledger_storage::Disk;
use zledger_types::ProtocolVersion;

use super::Progress;
use super::offer_search::{OfferSearch, verify_offer};
use crate::Ports;
use crate::context::Context;
use crate::log_loader::LogLoader;
use crate::state_root::SnapshotMessage;

/// The consensus actor waits this long for a leader that can answer. The region may need this replica
/// to elect one.
const LEADER_TIMEOUT_US: u64 = 500_000;
/// It waits this long for that leader's answer, and as long again after each that announces an offer.
/// The leader's maintenance thread answers, and may be waiting for its disk or the archive.
const RESPONSE_TIMEOUT_US: u64 = 10_000_000;
const MAX_WAIT_US: u64 = 60_000_000;

pub(crate) struct Probe {
    disk: Arc<dyn Disk>,
    search: OfferSearch,
    /// The time of the first request.
    started_at_us: Option<u64>,
    responded_at_us: u64,
    is_finished: bool,
}

impl Probe {
    /// Returns `None` unless the replica has lost writes, has no snapshot, and has not given up on one.
    pub fn start(
        disk: &Arc<dyn Disk>,
        consensus: &Consensus<LogLoader>,
        height: u64,
    ) -> io::Result<Option<Self>> {
        let is_needed = consensus.get_recovery_state() == RecoveryState::DataLost
            && consensus.get_log_report().is_behind
            && height == 0;
        if Progress::load(&**disk)?.is_some() {
            return if is_needed { Ok(None) } else { Progress::remove(&**disk).map(|()| None) };
        }
        let (disk, search) = (disk.clone(), OfferSearch::default());
        let probe =
            Self { disk, search, started_at_us: None, responded_at_us: 0, is_finished: false };
        Ok(is_needed.then_some(probe))
    }

    /// Fails with `Interrupted` once it has decided to install.
    pub fn handle_message(
        &mut self,
        (from, message): (u8, SnapshotMessage),
        context: &Context,
        now_us: u64,
    ) -> io::Result<()> {
        match message {
            SnapshotMessage::NoRoot => self.is_finished = true,
            SnapshotMessage::OfferPending => self.responded_at_us = now_us,
            SnapshotMessage::Offer(offer)
                if !self.is_finished
                    && let Some(offer) = verify_offer(from, &offer, context) =>
            {
                self.is_finished = true;
                if !context.consensus_actor.get().consensus.is_recovered
                    && context.history.get_height() < offer.certified.root.height
                {
                    Progress::Started.store(&*self.disk)?;
                    let message = "the replica installs a snapshot";
                    return Err(io::Error::new(io::ErrorKind::Interrupted, message));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The search continues after the consensus actor's wait, because the region may have had no
    /// leader.
    pub fn poll(&mut self, context: &Context, ports: &impl Ports) {
        let now_us = ports.now().monotonic_us;
        self.is_finished |= context.consensus_actor.get().consensus.is_recovered;
        if !self.is_finished && self.search.send_requests(context, ports) {
            self.started_at_us.get_or_insert(now_us);
        }
        // Release 0.3 never answers.
        let can_answer = |leader| {
            context.peer_versions.get_version(leader).is_none_or(|it| it >= ProtocolVersion::V4)
        };
        let wait_us = match context.participation.get_heard_leader().is_some_and(can_answer) {
            true => RESPONSE_TIMEOUT_US,
            false => LEADER_TIMEOUT_US,
        };
        let has_timed_out = self.started_at_us.is_some_and(|started_at_us| {
            let timeout_us = started_at_us.max(self.responded_at_us) + wait_us;
            now_us >= timeout_us.min(started_at_us + MAX_WAIT_US)
        });
        if self.is_finished || has_timed_out {
            context.participation.end_offer_wait();
        }
    }
}
