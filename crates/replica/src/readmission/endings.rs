//! The holds that ended outside the outcome streams, while an alarm had stopped their channel.

use std::io;

use zledger_state::Outbox;
use zledger_types::view::{ClosureState, RegionView};
use zledger_types::{RebuildStep, RegionId};

use super::{BlockBuilder, EvidenceCollector, require, require_agreement};

/// Fails if the backup, whose state is `base`, has taken part in a closure after its own alarm.
fn require_no_closure(base: &RegionView) -> io::Result<()> {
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
