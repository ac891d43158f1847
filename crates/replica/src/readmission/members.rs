//! Repeats the region's own changes of members and keys that the backup lacks.
//!
//! An endorsed set proves itself, and the hosts may have erased the keys of its predecessors.

use std::io;
use std::sync::Arc;

use zledger_state::Outbox;
use zledger_types::{EndorsedMemberSet, ProtocolVersion};

use super::{BlockBuilder, EvidenceCollector, require};

/// Records each set of the region that one of `peers` has, and then each of `host_sets`. Returns
/// the height above which the last one applies.
pub(super) fn record_lost_sets(
    builder: &mut BlockBuilder<'_, impl Outbox>,
    peers: &[EvidenceCollector],
    host_sets: &[Arc<EndorsedMemberSet>],
) -> io::Result<u64> {
    let membership = builder.ledger.get_view().membership;
    let mut history = membership.history.clone();
    let peer_sets =
        peers.iter().flat_map(|it| it.get_statement().members.get_chain(membership.region));
    for endorsed in peer_sets.chain(host_sets) {
        let number = endorsed.set.number;
        require(endorsed.set.region == membership.region, || {
            format!("member set {number} is of another region")
        })?;
        if history.insert(endorsed).map_err(io::Error::other)? {
            require(
                builder.ledger.administration().protocol_version >= ProtocolVersion::V5,
                || {
                    format!(
                        "the backup lacks member set {number} of its region, which a rebuild can record \
                     only at protocol version 5; use a later backup"
                    )
                },
            )?;
            builder.push_member_set(endorsed)?;
        }
    }
    Ok(history.get_latest(membership.region).height)
}
