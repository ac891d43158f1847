//! Verifies each certificate once, although its head arrives directly, as a dependency and in
//! checkpoints.

use std::collections::VecDeque;
use std::sync::Arc;

use zledger_types::{CertifiedHead, Genesis};

/// About 4 s of one region's heads under load.
const CAPACITY_PER_REGION: usize = 256;

pub(super) struct CertificateCache {
    genesis: Arc<Genesis>,
    /// The heads verified last, indexed by region.
    verified: Vec<VecDeque<Arc<CertifiedHead>>>,
}

impl CertificateCache {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self { verified: vec![VecDeque::new(); genesis.regions().len()], genesis }
    }

    /// Returns whether a majority of the head's region signed it. A cache hit needs the same
    /// signatures too, since they are stored and shown to auditors.
    pub fn verify_certificate(&mut self, certified: &Arc<CertifiedHead>) -> bool {
        let cached = self.verified.get(certified.head.region.index());
        if cached.is_some_and(|heads| heads.iter().rev().any(|head| head == certified)) {
            return true;
        }
        if let Err(error) = certified.verify(&self.genesis) {
            tracing::warn!(%error, height = certified.head.height(), "dropped a head");
            return false;
        }
        self.insert_verified(certified);
        true
    }

    /// Returns whether a head that failed [`Self::verify_certificate`] has the signatures of a
    /// majority of an earlier member set.
    pub fn has_retired_certificate(&self, certified: &CertifiedHead) -> bool {
        certified.verify_as_evidence(&self.genesis).is_ok()
    }

    /// Returns whether every signer of the head is a replica that its region has removed.
    pub fn has_only_removed_signers(&self, certified: &CertifiedHead) -> bool {
        let history = self.genesis.get_member_history();
        certified.signatures.iter().all(|it| history.is_retired(certified.head.region, it.replica))
    }

    pub fn insert_verified(&mut self, certified: &Arc<CertifiedHead>) {
        let heads = &mut self.verified[certified.head.region.index()];
        if heads.len() == CAPACITY_PER_REGION {
            heads.pop_front();
        }
        heads.push_back(certified.clone());
    }
}
