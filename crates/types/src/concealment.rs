//! Hides the sums of a head from banks, from protocol version 4 on.
//!
//! The difference between the sums of two heads can be the amount of one transfer. So a head with a
//! salt is hashed and signed in its *concealed* form, which has a commitment instead of the sums,
//! and a checkpoint is hashed with its heads in that form. Regions, operators and auditors get the
//! open form, and banks the concealed one.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_merkle::hash_leaf;

use crate::encoding::Format;
use crate::{CertifiedHead, Checkpoint, Cut, Hash, Head, ProtocolVersion, TransferProof};

/// The form of a head whose hash does not reveal its sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concealment {
    /// The head has its sums, and this secret value, without which nobody can test a guess of them.
    Salt(Hash),
    /// The head has no sums, and the leaf hash of the encoding of its open form.
    Commitment(Hash),
}

impl Concealment {
    /// Returns the salt of the head at `height`, in a region that has recorded `secret`.
    pub fn derive_salt(secret: Hash, height: u64) -> Self {
        Self::Salt(hash_leaf(&[&secret.0[..], &height.to_le_bytes()].concat()))
    }
}

impl Head {
    /// Returns whether the head has a commitment instead of its sums.
    pub fn is_concealed(&self) -> bool {
        matches!(self.concealment, Some(Concealment::Commitment(_)))
    }

    /// Returns the concealed form, which has the same hash, if the head has a salt.
    pub fn to_concealed(&self) -> Option<Self> {
        let Some(Concealment::Salt(_)) = self.concealment else { return None };
        let concealment = Some(Concealment::Commitment(hash_leaf(&self.encode())));
        Some(Self { concealment, ..self.to_counts() })
    }

    /// Returns a copy without any amount. It keeps the counts of the cancelled holds, by which a
    /// proof can exclude a cancellation.
    pub(crate) fn to_counts(&self) -> Self {
        let mut head = Self { totals: BTreeMap::new(), ..self.clone() };
        for channel in &mut head.channels {
            channel.flows.clear();
            channel.cancelled.values_mut().for_each(|tally| tally.amount = 0);
        }
        head.readmissions.iter_mut().for_each(|summary| summary.shortfalls.clear());
        head
    }
}

impl CertifiedHead {
    /// Returns the concealed form, for which the signatures are valid too, if the head has a salt.
    pub fn to_concealed(&self) -> Option<Arc<Self>> {
        Some(Arc::new(Self {
            head: self.head.to_concealed()?,
            signatures: self.signatures.clone(),
        }))
    }
}

impl Cut {
    /// Replaces each head that has a salt by its concealed form.
    pub fn conceal_sums(&mut self) {
        for certified in self.0.iter_mut().flatten() {
            if let Some(concealed) = certified.to_concealed() {
                *certified = concealed;
            }
        }
    }
}

impl Checkpoint {
    /// Returns the hash of the checkpoint that `bytes` encode. If they encode none, the result is
    /// the hash of no checkpoint.
    pub fn hash_encoding(bytes: &[u8]) -> Hash {
        let can_have_salt = ProtocolVersion::of_encoding(bytes) >= ProtocolVersion::V4;
        let checkpoint = can_have_salt.then(|| Self::decode_canonical(bytes).ok()).flatten();
        checkpoint.map_or_else(|| hash_leaf(bytes), |checkpoint| checkpoint.compute_hash())
    }
}

impl TransferProof {
    /// Conceals the heads of the proof's checkpoints. The proof stays valid for the same root.
    pub fn conceal_sums(&mut self) {
        self.checkpoint.cut.conceal_sums();
        if let Some(earlier) = self.outcome.as_mut().and_then(|outcome| outcome.earlier.as_mut()) {
            earlier.checkpoint.cut.conceal_sums();
        }
    }
}
