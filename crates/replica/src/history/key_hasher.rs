//! The keyed hash under which the id index stores a request key.

use siphasher::sip::SipHasher13;
use zledger_types::{Hash, IdFingerprint, RequestKey};

use super::Side;
use crate::identity::Identity;

pub(crate) struct KeyHasher {
    hasher: SipHasher13,
    /// The ledger id, if the hash is that of the key's fingerprint. Sections have only fingerprints.
    fingerprint_key: Option<Hash>,
}

impl From<&[u8; 16]> for KeyHasher {
    fn from(secret: &[u8; 16]) -> Self {
        Self { hasher: SipHasher13::new_with_key(secret), fingerprint_key: None }
    }
}

impl KeyHasher {
    pub fn new(identity: &Identity) -> Self {
        let fingerprint_key = identity.is_index_by_fingerprint.then_some(identity.ledger);
        Self { fingerprint_key, ..Self::from(&identity.index_secret) }
    }

    #[inline]
    pub fn hash_key(&self, side: Side, key: RequestKey) -> u64 {
        match &self.fingerprint_key {
            None => self.hasher.hash(&key.pack_with_role(side as u8)),
            Some(ledger) => self.hash_fingerprint(IdFingerprint::compute(ledger, side as u8, key)),
        }
    }

    pub fn get_secret(&self) -> [u8; 16] {
        self.hasher.key()
    }

    /// Hashes a secondary key, whose length must differ from that of any other key.
    pub(super) fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        self.hasher.hash(bytes)
    }

    pub(super) fn hash_fingerprint(&self, fingerprint: IdFingerprint) -> u64 {
        assert!(self.fingerprint_key.is_some(), "the index is not keyed by fingerprints");
        self.hasher.hash(&fingerprint.0)
    }
}
