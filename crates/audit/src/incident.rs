//! Readmissions: losses of history that the other regions have approved, and so are no findings.

use std::fmt;

use serde::{Deserialize, Serialize};
use zledger_types::{AuditTree, Cut, EpochStart, Genesis, Hash, Head, RegionId};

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
pub(crate) fn is_approved_by_survivors(genesis: &Genesis, cut: &Cut, start: &EpochStart) -> bool {
    let approval = EpochStart { start_height: 0, ..*start };
    let has_approved = |head: &&Head| list_epoch_records(head).any(|record| record.1 == approval);
    let (mut approvals, mut others) = (Vec::new(), Vec::new());
    for region in genesis.region_ids().filter(|&region| region != start.region) {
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
