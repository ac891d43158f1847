//! Proves that a backup is a prefix of the chain that each peer has followed.
//!
//! A head that the peer has recorded proves the blocks up to its height. The blocks above the last
//! such head can be of a deposed leader or of another chain, so each of their holds and outcomes is
//! compared with the one that the peer has applied.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use zledger_state::{Execution, Ledger, Outbox};
use zledger_types::encoding::Format;
use zledger_types::{Genesis, Hash, HoldBatch, OutcomeBatch, RebuildStep, Stream};

use super::outcomes::is_same_ending;
use super::{BlockBuilder, EvidenceCollector, require, require_agreement};
use crate::log_proof::{EpochEvidence, LogEnd};

/// The heads of a backup that none of its own checkpoints confirms.
#[derive(Default)]
pub struct BackupHeads {
    /// The height of the last head that one of the backup's checkpoints has, or 0.
    checkpointed_height: u64,
    /// The hash of each head from that height on.
    hashes: BTreeMap<u64, Hash>,
}

impl BackupHeads {
    /// Takes the `execution` of the next block, which has led to `ledger`.
    pub fn record_block(&mut self, ledger: &Ledger, execution: &Execution) {
        let Execution { header, signing_point, checkpoints, .. } = execution;
        self.hashes
            .extend(signing_point.as_ref().map(|it| (header.height, it.head.compute_hash())));
        let mut heights = checkpoints.iter().map(|it| it.cut.get_height(header.region));
        let readmissions = &ledger.administration().readmissions;
        if let Some(height) = heights.rfind(|&it| it > 0 && !readmissions.is_lost_height(it)) {
            self.checkpointed_height = height;
            self.hashes = self.hashes.split_off(&height);
        }
    }
}

/// Fails unless the epoch and the heads of the backup, which ends at `ledger`, are those of `peers`.
pub fn require_common_prefix(
    genesis: &Genesis,
    (ledger, heads): (&Ledger, &BackupHeads),
    peers: &[EvidenceCollector],
) -> io::Result<()> {
    let (readmissions, region) =
        (&ledger.administration().readmissions, ledger.get_view().membership.region);
    let epoch_start = readmissions.find_epoch_start(region);
    require(!readmissions.is_rebuilding, || {
        format!(
            "the backup ends within the rebuild blocks of a readmission; extend it, or use one \
             that ends at or below height {}",
            epoch_start.map_or(0, |start| start.base.size)
        )
    })?;
    for evidence in peers {
        let epochs =
            EpochEvidence::from_head(region, evidence.get_statement().cut.get_head(region));
        let log = LogEnd { height: ledger.height(), epoch_start };
        epochs.verify_log(log, genesis.get_region_name(evidence.peer)).map_err(io::Error::other)?;
    }
    let recorded =
        peers.iter().flat_map(EvidenceCollector::get_base_heads).filter(|(height, _)| {
            *height > heads.checkpointed_height && !readmissions.is_lost_height(*height)
        });
    let mut common_height = heads.checkpointed_height;
    for (height, hash) in BTreeSet::from_iter(recorded) {
        require(heads.hashes.get(height) == Some(hash), || {
            format!(
                "another region has recorded a head at height {height} that the backup \
                 contradicts; request again from an earlier backup, or from a new one with \
                 `zledger backup create --from-disk CONFIG --last-height {common_height}`"
            )
        })?;
        common_height = *height;
    }
    Ok(())
}

/// Fails unless each unresolved hold in the closed channel batches equals the peer's copy.
pub(super) fn compare_holds(
    builder: &BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
) -> io::Result<()> {
    let (peer, decided_count) = (evidence.peer, evidence.get_summary().decided_count);
    let channel = builder.ledger.get_view().channels.swap_remove(peer.index());
    for index in channel.resolving_index..channel.cancellations.unsent_channel_batches.end {
        let own = builder.outbox.read_channel_batch(peer, Stream::Holds, index)?;
        let own = HoldBatch::decode(&own)?;
        if own.first_sequence >= decided_count {
            break;
        }
        for (sequence, transfer) in (own.first_sequence..decided_count).zip(&own.transfers) {
            let is_equal = sequence < evidence.base_resolved_count
                || evidence.find_received_hold(sequence).is_some_and(|copy| copy.0 == transfer);
            if !is_equal {
                let subject = format!("hold {sequence}, for which the backup has {}", transfer.id);
                return require_agreement(false, peer, &subject);
            }
        }
    }
    Ok(())
}

/// Fails unless the decisions in the backup equal the endings that the peer has given those holds.
pub(super) fn compare_outcomes(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
) -> io::Result<()> {
    let (peer, start) = (evidence.peer, evidence.base_applied_count);
    let end = evidence.base.decided_count;
    if !(start..end).any(|sequence| evidence.find_applied_outcome(sequence).is_some()) {
        return Ok(());
    }
    builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Outcomes))?;
    for index in (0..builder.ledger.summarize_channel(peer).outcomes.size).rev() {
        let bytes = builder.outbox.read_channel_batch(peer, Stream::Outcomes, index)?;
        let decisions = OutcomeBatch::decode(&bytes)?;
        let differs = |&sequence: &u64| {
            let expected = evidence.find_applied_outcome(sequence);
            expected.is_some_and(|it| !is_same_ending(it, decisions.find_refusal(sequence)))
        };
        let mut sequences = decisions.first_sequence.max(start)..decisions.get_end().min(end);
        if let Some(sequence) = sequences.find(differs) {
            return require_agreement(false, peer, &format!("the outcome of its hold {sequence}"));
        }
        if decisions.first_sequence <= start {
            break;
        }
    }
    Ok(())
}
