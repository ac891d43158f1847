//! The recent heads of one other region.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{
    Alarm, AlarmKind, AlarmProof, CertifiedHead, PrefixProof, RegionId, Tree, TreeHead,
};

use crate::GatewayStore;
use crate::store::get_if_loaded;

/// About 4 s of heads under load, which exceeds the delay of a relayed copy.
const MAX_VERIFIED_COUNT: usize = 256;
/// The lowest and the highest are kept. Each relay has proven those that it passed on in between.
pub(super) const MAX_UNVERIFIED_COUNT: usize = 2;

/// Certified, valid heads of one region. Both lists are in increasing order of height.
#[derive(Default)]
pub(super) struct Chain {
    /// The region's approved epoch. The chain ignores the heads of all others.
    pub epoch: u32,
    /// The tree of headers that the first head of a readmitted region must extend.
    base: Option<TreeHead>,
    /// Heads that were proven to be on one chain with the recorded head.
    verified: VecDeque<Arc<CertifiedHead>>,
    /// Heads that still need that proof. Most were relayed.
    unverified: Vec<RelayedHead>,
}

struct RelayedHead {
    certified: Arc<CertifiedHead>,
    /// Whether it arrived ahead of the verified chain. Heads that arrive behind it must not delay
    /// records, because a lagging relay or a catch-up on checkpoints keeps supplying new ones.
    is_blocking: bool,
}

impl RelayedHead {
    fn get_height(&self) -> u64 {
        self.certified.head.height()
    }
}

impl Chain {
    pub fn new(view: &RegionView, region: RegionId) -> Self {
        let request =
            view.administration.readmissions.find_latest(region).map(|latest| &latest.request);
        Self {
            epoch: request.map_or(0, |request| request.epoch),
            base: request.map(|request| request.base),
            ..Self::default()
        }
    }

    pub fn get_latest(&self) -> Option<&Arc<CertifiedHead>> {
        self.verified.back()
    }

    /// Returns the highest head, whether or not it is verified.
    pub fn get_highest(&self) -> Option<&Arc<CertifiedHead>> {
        let unverified = self.unverified.last().map(|relayed| &relayed.certified);
        self.get_latest()
            .into_iter()
            .chain(unverified)
            .max_by_key(|certified| certified.head.height())
    }

    pub fn get_verified_height(&self) -> u64 {
        self.get_latest()
            .map_or(self.base.map_or(0, |base| base.size), |latest| latest.head.height())
    }

    pub fn list_unverified_heights(&self) -> Vec<u64> {
        self.unverified.iter().map(RelayedHead::get_height).collect()
    }

    /// Returns the latest head, unless that would pass a blocking one. The log keeps no other trace
    /// of an unverified head, so the next leader could not ask for its proof.
    pub fn get_recordable(&self) -> Option<&Arc<CertifiedHead>> {
        let lowest = self.unverified.iter().find(|relayed| relayed.is_blocking);
        let limit = lowest.map_or(u64::MAX, RelayedHead::get_height);
        self.get_latest().filter(|latest| latest.head.height() < limit)
    }

    /// Compares `new` with the latest head, which reveals a rollback, and with the nearest ones.
    pub fn check_head(&self, new: &Arc<CertifiedHead>) -> Result<(), Alarm> {
        let index = self.verified.partition_point(|known| known.head.height() < new.head.height());
        let nearest = self.verified.iter().skip(index.saturating_sub(1)).take(2);
        let relayed = self.unverified.iter().map(|relayed| &relayed.certified);
        self.get_latest().into_iter().chain(nearest).chain(relayed).try_for_each(|known| {
            let kind = AlarmKind::find_contradiction(&known.head, &new.head);
            kind.map_or(Ok(()), |kind| Err(create_alarm(kind, known, new, None)))
        })
    }

    /// Returns whether `proofs` show that each tree of `new`, which passed `check_head`, extends
    /// that of the latest head.
    pub fn check_extension(
        &self,
        new: &Arc<CertifiedHead>,
        proofs: impl IntoIterator<Item = (Tree, Option<PrefixProof>)>,
    ) -> Result<bool, Alarm> {
        let Some(latest) = self.get_latest() else {
            let proof = proofs
                .into_iter()
                .find(|proof| proof.0 == Tree::Blocks)
                .and_then(|proposal| proposal.1);
            return Ok(self.base.is_none_or(|base| {
                proof.and_then(|proof| proof.verify_root(base.size, &new.head.blocks))
                    == Some(base.root)
            }));
        };
        proofs.into_iter().try_fold(true, |is_recovered, (tree, proof)| {
            Ok(check_prefix(tree, latest, new, proof.as_ref())? && is_recovered)
        })
    }

    /// Appends `new`, which passed `check_extension`.
    pub fn push_verified(&mut self, new: &Arc<CertifiedHead>) {
        if self.verified.len() == MAX_VERIFIED_COUNT {
            self.verified.pop_front();
        }
        self.verified.push_back(new.clone());
        self.unverified.retain(|relayed| relayed.get_height() != new.head.height());
    }

    /// Notes a relayed head that passed `check_head`.
    pub fn insert_relayed(&mut self, new: &Arc<CertifiedHead>) {
        let height = new.head.height();
        if new.head.get_epoch() == self.epoch
            && self.find_verified(height).is_none()
            && let Err(index) =
                self.unverified.binary_search_by_key(&height, RelayedHead::get_height)
        {
            let is_blocking = height > self.get_verified_height();
            self.unverified.insert(index, RelayedHead { certified: new.clone(), is_blocking });
            if self.unverified.len() > MAX_UNVERIFIED_COUNT {
                self.unverified.remove(1);
            }
        }
    }

    /// Checks the `proof` between an unverified and a verified head. Ignores other heights.
    pub fn prove_relayed(
        &mut self,
        old_height: u64,
        new_height: u64,
        proof: &PrefixProof,
    ) -> Result<(), Alarm> {
        let index = self.unverified.iter().position(|old| old.get_height() == old_height);
        if let Some((index, new)) = index.zip(self.find_verified(new_height))
            && old_height < new_height
            && check_prefix(Tree::Blocks, &self.unverified[index].certified, new, Some(proof))?
        {
            self.unverified.remove(index);
        }
        Ok(())
    }

    /// Returns an alarm if one head commits to this region's checkpoints, of which `store` has
    /// `checkpoint_count`, and another to different ones. The proof comes from this region's own
    /// tree, so a region that committed checkpoints on two forks cannot withhold it.
    pub fn find_checkpoint_fork(
        &self,
        checkpoint_count: u64,
        store: &impl GatewayStore,
    ) -> io::Result<Option<Alarm>> {
        if self.unverified.is_empty() {
            return Ok(None);
        }
        let get_size = |certified: &CertifiedHead| certified.head.checkpoints.size;
        let verified =
            self.verified.iter().rfind(|certified| get_size(certified) <= checkpoint_count);
        let heads = self.unverified.iter().map(|relayed| &relayed.certified).chain(verified);
        for new in heads.clone().filter(|new| get_size(new) <= checkpoint_count) {
            for old in heads.clone().filter(|old| (1..get_size(new)).contains(&get_size(old))) {
                let proof = store.prove_prefix(Tree::Checkpoints, get_size(old), get_size(new));
                let Some(proof) = get_if_loaded(proof)? else { continue };
                if let Err(alarm) = check_prefix(Tree::Checkpoints, old, new, Some(&proof)) {
                    return Ok(Some(alarm));
                }
            }
        }
        Ok(None)
    }

    fn find_verified(&self, height: u64) -> Option<&Arc<CertifiedHead>> {
        let index =
            self.verified.binary_search_by_key(&height, |known| known.head.height()).ok()?;
        self.verified.get(index)
    }
}

/// Returns whether `proof` shows that `tree` in `new` extends `tree` in `old`, and an alarm if it
/// shows the opposite. A missing or corrupted proof shows neither.
fn check_prefix(
    tree: Tree,
    old: &Arc<CertifiedHead>,
    new: &Arc<CertifiedHead>,
    proof: Option<&PrefixProof>,
) -> Result<bool, Alarm> {
    let [old_tree, new_tree] =
        [old, new].map(|certified| certified.head.get_tree(tree).unwrap_or_default());
    if old_tree.size == 0 || old_tree == new_tree {
        return Ok(true);
    }
    match proof.filter(|proof| proof.verify_root(old_tree.size, &new_tree).is_some()) {
        Some(proof) if proof.root != old_tree.root => {
            let proof = AlarmProof::Prefix(tree, proof.clone());
            Err(create_alarm(AlarmKind::Fork, old, new, Some(proof)))
        }
        proof => Ok(proof.is_some()),
    }
}

fn create_alarm(
    kind: AlarmKind,
    known: &Arc<CertifiedHead>,
    new: &Arc<CertifiedHead>,
    proof: Option<AlarmProof>,
) -> Alarm {
    Alarm { region: new.head.region, kind, evidence: vec![known.clone(), new.clone()], proof }
}
