//! The keyed hash under which the id index stores a request key.

use siphasher::sip::SipHasher13;
use zledger_types::RequestKey;

use super::Side;

pub(super) struct KeyHasher(SipHasher13);

impl KeyHasher {
    pub fn new(secret: &[u8; 16]) -> Self {
        Self(SipHasher13::new_with_key(secret))
    }

    #[inline]
    pub fn hash_key(&self, side: Side, key: RequestKey) -> u64 {
        let mut bytes = [side as u8; 19];
        bytes[..16].copy_from_slice(&key.id.0);
        bytes[16..18].copy_from_slice(&key.bank.0.to_le_bytes());
        self.0.hash(&bytes)
    }

    /// Hashes a secondary key, whose length must differ from that of any other key.
    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        self.0.hash(bytes)
    }
}
