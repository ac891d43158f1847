//! Readmissions: losses of history that the other regions have approved, and so are no findings.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::{AuditTree, CertifiedHead, Cut, EpochStart, Genesis, Hash, Head, RegionId};

use crate::SignedCommitment;
use crate::readable::get_region_name;

/// A region has lost its blocks above a base, and a majority of the others has approved a new
/// epoch that continues from there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incident {
    /// The region.
    pub region: String,
    /// The new epoch.
    pub epoch: u32,
    /// The last block that survives.
    pub base_height: u64,
    /// The root of the headers up to that block.
    pub base_root: Hash,
}

/// Incidents, with the certified heads that approve them. Those may be concealed.
#[derive(Clone, Debug, Default)]
pub(crate) struct ApprovedIncidents {
    pub incidents: Vec<Incident>,
    pub heads: Vec<Arc<CertifiedHead>>,
}

impl Incident {
    pub(crate) fn new(genesis: &Genesis, start: &EpochStart) -> Self {
        let region = get_region_name(genesis, start.region).to_owned();
        Self {
            region,
            epoch: start.epoch,
            base_height: start.base.size,
            base_root: start.base.root,
        }
    }

    /// Returns the incidents that a majority has approved. Each of `records` is a region, and an
    /// epoch that its chain is verified to have.
    pub(crate) fn list_approved(
        genesis: &Genesis,
        records: impl IntoIterator<Item = (RegionId, EpochStart)>,
    ) -> Vec<Self> {
        let records = Vec::from_iter(records);
        let is_approved = |start: &&EpochStart| {
            let peers = genesis.region_ids().filter(|&peer| peer != start.region);
            let approval_count = peers.filter(|&peer| records.contains(&(peer, **start))).count();
            let region_count = genesis.regions().len();
            start.region.index() < region_count && 2 * approval_count >= region_count
        };
        let approved = records.iter().map(|(_, start)| start).filter(is_approved);
        let mut incidents: Vec<_> = approved.map(|start| Self::new(genesis, start)).collect();
        incidents.sort();
        incidents.dedup();
        incidents
    }

    /// Returns whether `commitment` may be of a lost block. Only a head names its epoch, so the
    /// caller must know that any other signed commitment precedes the incident.
    pub(crate) fn may_have_lost(&self, genesis: &Genesis, commitment: &SignedCommitment) -> bool {
        genesis.find_region(&self.region) == Some(commitment.get_region())
            && commitment.get_min_size(AuditTree::Blocks) > self.base_height
            && !matches!(commitment, SignedCommitment::Head(certified) if certified.head.get_epoch() >= self.epoch)
    }
}

impl fmt::Display for Incident {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { region, epoch, base_height, .. } = self;
        write!(
            formatter,
            "{region} lost its blocks above height {base_height}, and the other regions approved \
             its epoch {epoch}"
        )
    }
}

/// Returns whether the approvals of an epoch are a majority only by counting a credential twice.
/// Each of `approvals` is one region's, with its credential if that counts once.
pub(crate) fn lacks_distinct_approvers<Id: Ord>(
    genesis: &Genesis,
    approvals: &[Option<Id>],
) -> bool {
    let distinct_count = BTreeSet::from_iter(approvals.iter().flatten()).len()
        + approvals.iter().filter(|it| it.is_none()).count();
    distinct_count < approvals.len() && 2 * distinct_count < genesis.regions().len()
}

/// Pairs the region of `head` with each epoch that it has started or approved.
pub(crate) fn list_epoch_records(head: &Head) -> impl Iterator<Item = (RegionId, EpochStart)> {
    head.readmissions.iter().flat_map(|summary| &summary.epochs).map(|&start| (head.region, start))
}

/// Iterates over the epochs that their own regions have in `records`, without a majority's approval
/// there.
pub(crate) fn list_unapproved_epochs(
    genesis: &Genesis,
    records: &[(RegionId, EpochStart)],
) -> impl Iterator<Item = EpochStart> {
    let approved = Incident::list_approved(genesis, records.iter().copied());
    let started = records.iter().filter(|(recorder, start)| *recorder == start.region);
    started
        .map(|started| started.1)
        .filter(move |start| !approved.contains(&Incident::new(genesis, start)))
}

/// Returns whether `cut` has approvals of `start`, and their heads have stopped each other region
/// or await its next epoch. Such a region completes the majority in its own rebuild.
pub(crate) fn is_approved_by_survivors(cut: &Cut, start: &EpochStart) -> bool {
    let approval = EpochStart { start_height: 0, ..*start };
    let has_approved = |head: &&Head| list_epoch_records(head).any(|record| record.1 == approval);
    let (mut approvals, mut others) = (Vec::new(), Vec::new());
    for region in (0..cut.0.len() as u8).map(RegionId).filter(|&region| region != start.region) {
        match cut.get_head(region).filter(has_approved) {
            Some(head) => approvals.push(head),
            None => others.push(region),
        }
    }
    !approvals.is_empty()
        && others
            .iter()
            .all(|&region| approvals.iter().all(|head| cut.is_excluded_by(head, region)))
}

#[cfg(test)]
mod tests {
    use zledger_types::{ChannelSummary, ReadmissionSummary, TreeHead};

    use super::*;

    const FIRST_LOST: RegionId = RegionId(0);
    const SECOND_LOST: RegionId = RegionId(1);

    fn create_start(region: RegionId, base_height: u64) -> EpochStart {
        let base = TreeHead { size: base_height, ..TreeHead::default() };
        EpochStart { region, epoch: 1, base, start_height: 0 }
    }

    /// Returns a cut of three regions that has only the survivor's head.
    fn create_cut(epochs: &[EpochStart], has_stopped_second: bool) -> Cut {
        let mut channels = vec![ChannelSummary::default(); 3];
        channels[SECOND_LOST.index()].is_stopped = has_stopped_second;
        let (shortfalls, abandoned_counts) = Default::default();
        let summary = ReadmissionSummary { epochs: epochs.to_vec(), shortfalls, abandoned_counts };
        let head = Head {
            region: RegionId(2),
            blocks: TreeHead::default(),
            time_ms: 0,
            accounts_height: 0,
            totals: Default::default(),
            channels,
            checkpoints: TreeHead::default(),
            readmissions: Some(summary.into()),
            concealment: None,
        };
        Cut(vec![None, None, Some(Arc::new(CertifiedHead { head, signatures: Vec::new() }))])
    }

    #[test]
    fn minority_approves_an_epoch_only_while_it_excludes_every_other_region() {
        let (first, second) = (create_start(FIRST_LOST, 5), create_start(SECOND_LOST, 7));
        let started = EpochStart { start_height: 2000, ..first };
        for (epochs, has_stopped_second, expected) in [
            (&[first][..], true, true),
            (&[first, second], false, true),
            (&[first], false, false),
            (&[], true, false),
            (&[create_start(FIRST_LOST, 4)], true, false),
        ] {
            let actual =
                is_approved_by_survivors(&create_cut(epochs, has_stopped_second), &started);
            assert_eq!(actual, expected, "{epochs:?}, stopped: {has_stopped_second}");
        }
    }
}
