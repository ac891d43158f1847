//! The recent heads of one other region.

use std::collections::VecDeque;
use std::sync::Arc;

use zledger_merkle::verify_consistency;
use zledger_types::{Alarm, AlarmKind, CertifiedHead, Hash};

use super::rules;

/// About 4 s of heads under load, which exceeds the delay of a relayed copy.
const MAX_PROVEN_COUNT: usize = 256;
/// The lowest and the highest are kept. Each relay has proven those that it passed on in between.
pub(super) const MAX_UNPROVEN_COUNT: usize = 2;

/// Certified, valid heads of one region. Both lists are in increasing order of height.
#[derive(Default)]
pub(super) struct Chain {
    /// Heads that were proven to be on one chain with the recorded anchor.
    proven: VecDeque<Arc<CertifiedHead>>,
    /// Relayed heads that still need that proof.
    unproven: Vec<Arc<CertifiedHead>>,
}

impl Chain {
    pub fn get_latest(&self) -> Option<&Arc<CertifiedHead>> {
        self.proven.back()
    }

    pub fn get_proven_height(&self) -> u64 {
        self.get_latest().map_or(0, |latest| latest.head.height())
    }

    pub fn list_unproven_heights(&self) -> Vec<u64> {
        self.unproven.iter().map(|certified| certified.head.height()).collect()
    }

    /// Returns the latest head, unless that would pass an unproven one. The log keeps no other
    /// trace of an unproven head, so the next leader could not ask for its proof.
    pub fn get_recordable(&self) -> Option<&Arc<CertifiedHead>> {
        let limit = self.unproven.first().map_or(u64::MAX, |lowest| lowest.head.height());
        self.get_latest().filter(|latest| latest.head.height() < limit)
    }

    /// Compares `new` with the nearest known heads.
    pub fn check_head(&self, new: &Arc<CertifiedHead>) -> Result<(), Alarm> {
        let index = self.proven.partition_point(|known| known.head.height() < new.head.height());
        let nearest = self.proven.iter().skip(index.saturating_sub(1)).take(2);
        nearest.chain(&self.unproven).try_for_each(|known| {
            let kind = rules::find_contradiction(&known.head, &new.head);
            kind.map_or(Ok(()), |kind| Err(create_alarm(kind, known, new)))
        })
    }

    /// Appends `new`, which passed `check_head`, with its `proof` from the latest head.
    pub fn extend_proven(&mut self, new: &Arc<CertifiedHead>, proof: &[Hash]) -> Result<(), Alarm> {
        if let Some(latest) = self.get_latest() {
            check_proof(latest, new, proof)?;
        }
        if self.proven.len() == MAX_PROVEN_COUNT {
            self.proven.pop_front();
        }
        self.proven.push_back(new.clone());
        self.unproven.retain(|relayed| relayed.head.height() != new.head.height());
        Ok(())
    }

    /// Notes a relayed head that passed `check_head`.
    pub fn insert_relayed(&mut self, new: &Arc<CertifiedHead>) {
        let height = new.head.height();
        if self.find_proven(height).is_none()
            && let Err(index) = self.unproven.binary_search_by_key(&height, |it| it.head.height())
        {
            self.unproven.insert(index, new.clone());
            if self.unproven.len() > MAX_UNPROVEN_COUNT {
                self.unproven.remove(1);
            }
        }
    }

    /// Checks the `proof` between an unproven and a proven head. Ignores other heights.
    pub fn prove_relayed(
        &mut self,
        old_height: u64,
        new_height: u64,
        proof: &[Hash],
    ) -> Result<(), Alarm> {
        let index = self.unproven.iter().position(|old| old.head.height() == old_height);
        if let Some((index, new)) = index.zip(self.find_proven(new_height))
            && old_height <= new_height
        {
            check_proof(&self.unproven[index], new, proof)?;
            self.unproven.remove(index);
        }
        Ok(())
    }

    fn find_proven(&self, height: u64) -> Option<&Arc<CertifiedHead>> {
        let index = self.proven.binary_search_by_key(&height, |known| known.head.height()).ok()?;
        self.proven.get(index)
    }
}

fn check_proof(
    old: &Arc<CertifiedHead>,
    new: &Arc<CertifiedHead>,
    proof: &[Hash],
) -> Result<(), Alarm> {
    verify_consistency(&old.head.blocks, &new.head.blocks, proof)
        .map_err(|_| create_alarm(AlarmKind::Fork, old, new))
}

fn create_alarm(kind: AlarmKind, known: &Arc<CertifiedHead>, new: &Arc<CertifiedHead>) -> Alarm {
    Alarm { region: new.head.region, kind, evidence: vec![known.clone(), new.clone()] }
}
