//! The holds that ended outside the outcome streams, while an alarm had stopped their channel.

use std::io;

use zledger_state::Outbox;
use zledger_types::encoding::Format;
use zledger_types::view::{ClosureState, RegionView};
use zledger_types::{OutcomeBatch, RebuildStep, RegionId, Stream};

use super::{BlockBuilder, EvidenceCollector, require, require_agreement};

/// Fails if the backup, whose state is `base`, has taken part in a closure after its own alarm.
pub fn require_no_closure(base: &RegionView) -> io::Result<()> {
    let has_alarm = base.peers[base.membership.region.index()].alarm.is_some();
    let has_closure = base.channels.iter().any(|it| it.closure != ClosureState::default());
    require(!(has_alarm && has_closure), || {
        "the backup has ended holds after an alarm about its region; use an earlier one".to_owned()
    })
}

/// Like [`require_no_closure`], and also fails if a recorded final head contradicts the backup.
pub(super) fn require_base_before_closure(
    base: &RegionView,
    peers: &[EvidenceCollector],
) -> io::Result<()> {
    require_no_closure(base)?;
    peers.iter().try_for_each(|evidence| {
        require_agreement(!evidence.has_final_head_in_base, evidence.peer, "a final head")
    })
}

/// After an alarm, a lost chain may have refunded any hold that its destination had not decided,
/// and no survivor knows which. So the destinations must refuse them all.
pub(super) fn abandon_undecided_holds(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    base: &RegionView,
    peers: &[EvidenceCollector],
) -> io::Result<()> {
    let region = base.membership.region;
    let epoch = base.administration.readmissions.get_epoch(region);
    let was_stopped = base.peers[region.index()].alarm.is_some()
        || peers.iter().any(|evidence| evidence.get_statement().alarm_epoch > epoch);
    for (peer, channel) in (0..).map(RegionId).zip(&base.channels).filter(|_| was_stopped) {
        let decided_count = match peers.iter().find(|evidence| evidence.peer == peer) {
            Some(evidence) => evidence.get_summary().decided_count,
            None => channel.closure.get_resolved_prefix(base.peers[peer.index()].resolved_count),
        };
        // The rebuild cancels the holds outside the tree.
        let count = channel.cancellations.sendable_count;
        if count > decided_count {
            builder.push_step(RebuildStep::AbandonHolds(peer, count))?;
        }
    }
    Ok(())
}

/// Fails unless the decisions in the backup equal the endings that the peer has given those holds.
pub(super) fn check_base_decisions(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    evidence: &EvidenceCollector,
    base: &RegionView,
) -> io::Result<()> {
    let (peer, decided_count) = (evidence.peer, evidence.base.decided_count);
    // The backup itself has recorded the endings below this.
    let side = base.foreign_heads.get_channel(peer, base.membership.region);
    let start = evidence.get_statement().streamed_count.max(side.map_or(0, |it| it.resolved_count));
    if !(start..decided_count).any(|sequence| evidence.find_final_outcome(sequence).is_some()) {
        return Ok(());
    }
    builder.push_step(RebuildStep::CloseChannelBatch(peer, Stream::Outcomes))?;
    for index in (0..builder.ledger.summarize_channel(peer).outcomes.size).rev() {
        let bytes = builder.outbox.read_channel_batch(peer, Stream::Outcomes, index)?;
        let decisions = OutcomeBatch::decode(&bytes)?;
        for sequence in decisions.first_sequence.max(start)..decisions.get_end().min(decided_count)
        {
            let expected = evidence.find_final_outcome(sequence);
            let is_equal = expected.is_none_or(|it| it == decisions.find_refusal(sequence));
            require_agreement(is_equal, peer, &format!("the outcome of its hold {sequence}"))?;
        }
        if decisions.first_sequence <= start {
            break;
        }
    }
    Ok(())
}
