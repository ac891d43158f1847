//! Head certification: each replica signs the head that it computed, and the leader collects a
//! majority. A replica that disagrees with a majority is quarantined.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;
use zledger_types::{
    CertifiedHead, Cut, Genesis, Hash, Head, QuarantineKind, ReplicaSignature, Signer,
};

use crate::health::create_quarantine_error;

/// The number of uncertified seals to remember: about 15 seconds under load.
const MAX_PENDING_SEALS: usize = 1024;

/// A message about a sealed height.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SealMessage {
    /// To the leader.
    Signed(SignedHead),
    /// From the leader.
    Certified {
        /// The sealed height.
        height: u64,
        /// The hash of the head that a majority signed.
        digest: Hash,
        /// The leader's round trip to each region, for status reports.
        round_trips_ms: Vec<Option<u32>>,
    },
}

/// One replica's signature of a head.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SignedHead {
    height: u64,
    digest: Hash,
    signature: ReplicaSignature,
}

#[derive(Default)]
struct PendingSeal {
    /// This replica's head, its hash, and the foreign heads that it depends on.
    own: Option<(Head, Hash, Cut)>,
    /// Valid signatures by distinct replicas.
    signatures: BTreeMap<u8, SignedHead>,
    /// The hash that a majority signed.
    certified_digest: Option<Hash>,
}

pub(crate) struct Certifier {
    genesis: Arc<Genesis>,
    signer: Arc<Signer>,
    pending: BTreeMap<u64, PendingSeal>,
    /// The highest height at which this replica's head matched a certified one.
    confirmed_height: u64,
}

impl Certifier {
    pub fn new(genesis: Arc<Genesis>, signer: Arc<Signer>) -> Self {
        Self { genesis, signer, pending: BTreeMap::new(), confirmed_height: 0 }
    }

    pub fn confirmed_height(&self) -> u64 {
        self.confirmed_height
    }

    /// Signs this replica's `head`. Returns the signature, and the cut if it completes a majority.
    pub fn sign(
        &mut self,
        head: Head,
        foreign_heads: Cut,
    ) -> io::Result<(SignedHead, Option<Cut>)> {
        let (height, digest) = (head.height(), head.compute_hash());
        let signed = SignedHead { height, digest, signature: self.signer.sign(digest) };
        let seal = self.pending.entry(height).or_default();
        seal.own = Some((head, digest, foreign_heads));
        seal.signatures.insert(self.signer.replica, signed);
        Ok((signed, self.evaluate(height)?))
    }

    /// Adds another replica's signature. Returns the cut if it completes a majority.
    pub fn add_signature(&mut self, signed: SignedHead) -> io::Result<Option<Cut>> {
        let SignedHead { height, digest, signature } = signed;
        if height <= self.confirmed_height {
            return Ok(None);
        }
        if let Err(error) = self.genesis.verify_signature(self.signer.region, digest, &signature) {
            tracing::warn!(height, %error, "dropped a head signature");
            return Ok(None);
        }
        self.pending.entry(height).or_default().signatures.insert(signature.replica, signed);
        self.evaluate(height)
    }

    /// Compares this replica's head at `height`, now or once it is executed, with a certified one.
    pub fn confirm(&mut self, height: u64, digest: Hash) -> io::Result<()> {
        if height > self.confirmed_height {
            self.pending.entry(height).or_default().certified_digest = Some(digest);
            self.evaluate(height)?;
        }
        Ok(())
    }

    fn evaluate(&mut self, height: u64) -> io::Result<Option<Cut>> {
        let majority = self.genesis.regions()[self.signer.region.index()].get_majority();
        let seal = &self.pending[&height];
        let list_signatures = |digest: Hash| {
            let matching = seal.signatures.values().filter(move |signed| signed.digest == digest);
            matching.map(|signed| signed.signature)
        };
        let mut digests = seal.signatures.values().map(|signed| signed.digest);
        let collected = digests.find(|&digest| list_signatures(digest).count() >= majority);
        let (Some((head, own_digest, foreign_heads)), Some(digest)) =
            (&seal.own, collected.or(seal.certified_digest))
        else {
            if self.pending.len() > MAX_PENDING_SEALS {
                self.pending.pop_first();
            }
            return Ok(None);
        };
        if digest != *own_digest {
            return Err(create_quarantine_error(
                QuarantineKind::Divergence,
                format!(
                    "this replica's execution diverged: its head at height {height} has hash \
                 {own_digest}, but a majority certified {digest}"
                ),
            ));
        }
        let cut = collected.map(|_| {
            let signatures = list_signatures(digest).collect();
            let mut cut = foreign_heads.clone();
            cut.raise(&Arc::new(CertifiedHead { head: head.clone(), signatures }));
            cut
        });
        self.confirmed_height = height;
        self.pending = self.pending.split_off(&(height + 1));
        Ok(cut)
    }
}
