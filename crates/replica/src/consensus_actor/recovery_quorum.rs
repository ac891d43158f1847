//! Decides whether this replica consents to an election without a silent voter.
//!
//! Such an election survives one undetected old disk fewer. So it needs the region's recorded
//! setting, and a commit index beside the signing key that reveals an old data directory.

use std::io;

use zledger_consensus::{LogSource, RecoveryQuorum, Status};
use zledger_types::{AdminAction, Request};

use super::ConsensusActor;
use crate::history::decode_block;
use crate::settings::TICK_US;

/// How long the voters wait for a silent one.
const VOTER_TIMEOUT_US: u64 = 10_000_000;
const SCAN_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct ConsentState {
    /// The term, the executed height and the last index at the last scan of the log, and its result.
    scan: Option<((u64, u64, u64), Option<u8>)>,
    has_logged_refusal: bool,
}

impl ConsensusActor {
    pub(super) fn poll_recovery_quorum(&mut self, status: Status) -> io::Result<()> {
        let voter_count = match status.leader {
            Some(_) => None,
            None => self.find_consented_voter_count(status)?,
        };
        let timeout_ticks = VOTER_TIMEOUT_US / TICK_US;
        self.consensus.set_recovery_quorum(
            voter_count.map(|voter_count| RecoveryQuorum { voter_count, timeout_ticks }),
        );
        Ok(())
    }

    fn find_consented_voter_count(&mut self, status: Status) -> io::Result<Option<u8>> {
        // It is read first, so that the view includes it.
        let executed_height = self.context.history.get_height();
        let Some(recorded) = self.context.history.get_view().administration.recovery_quorum else {
            return Ok(None);
        };
        if executed_height < status.commit_index || status.durable_index < status.last_index {
            return Ok(None);
        }
        let host_record = &self.context.health.host_record;
        let (is_key_on_data_volume, error) =
            (host_record.is_on_data_volume(), host_record.get_error());
        if is_key_on_data_volume || error.is_some() {
            if !std::mem::replace(&mut self.consent.has_logged_refusal, true) {
                tracing::warn!(
                    is_key_on_data_volume,
                    error,
                    "this replica counts toward no recovery quorum, because the commit index beside \
                     its signing key cannot reveal an old data directory"
                );
            }
            return Ok(None);
        }
        // The scan would delay an ordinary failover.
        if status.is_recovered {
            return Ok(Some(recorded));
        }
        let key = (status.term, executed_height, status.last_index);
        if self.consent.scan.is_none_or(|(scanned, _)| scanned != key) {
            let log = &self.context.history.log;
            let result = find_strictest_setting(log, executed_height, status.last_index, recorded)?;
            self.consent.scan = Some((key, result));
        }
        Ok(self.consent.scan.and_then(|(_, result)| result))
    }
}

/// Returns the strictest of `recorded` and the commands above `executed_height`. The stored commit
/// index lags, so such a command may have been acknowledged before the power cut.
fn find_strictest_setting(
    log: &impl LogSource,
    executed_height: u64,
    last_index: u64,
    recorded: u8,
) -> io::Result<Option<u8>> {
    let (mut strictest, mut next_index) = (Some(recorded), executed_height + 1);
    while next_index <= last_index {
        for entry in log.read_entries(next_index, last_index + 1, SCAN_BYTES)? {
            for request in decode_block(&entry)?.requests {
                if let Request::Administer(command) = request
                    && let AdminAction::SetRecoveryQuorum(setting) = command.action
                {
                    strictest = strictest.zip(setting).map(|(first, second)| first.max(second));
                }
            }
            next_index += 1;
        }
    }
    Ok(strictest)
}
