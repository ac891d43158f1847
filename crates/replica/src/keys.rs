//! The replica's signing keys. It has two around a rotation: the new one from before the change is
//! proposed, and the old one until the change is endorsed.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use zledger_types::{
    Endpoints, Enrollment, LATEST_HEIGHT, MemberSet, Membership, PublicKey, Signer, SigningKey,
};

/// The host's storage for private keys. It is outside the data directory, which is copied to
/// backups and may be wiped.
pub trait KeyStore: Send {
    /// Returns at least one key, oldest first.
    fn load_keys(&self) -> io::Result<Vec<SigningKey>>;

    /// Replaces the keys, atomically and durably.
    fn save_keys(&self, keys: &[SigningKey]) -> io::Result<()>;

    /// Returns a random key.
    fn generate_key(&self) -> SigningKey;

    /// Returns where the host is reached, unless it is a replica of the trust root.
    fn get_endpoints(&self) -> Option<Endpoints>;
}

pub(crate) struct SigningKeys {
    /// Oldest first, and never empty.
    signers: RwLock<Vec<Arc<Signer>>>,
    /// Its lock is held across each change of `signers`.
    store: Mutex<Option<Box<dyn KeyStore>>>,
}

impl SigningKeys {
    pub fn new(signer: Arc<Signer>) -> Self {
        Self { signers: RwLock::new(vec![signer]), store: Mutex::default() }
    }

    pub fn attach_store(&self, store: Box<dyn KeyStore>) -> io::Result<()> {
        self.set_keys(store.load_keys()?);
        *self.store.lock() = Some(store);
        Ok(())
    }

    /// Returns the key with which this replica is a voter of `set`.
    pub fn find_in_set(&self, set: &MemberSet) -> Option<Arc<Signer>> {
        let is_listed = |signer: &&Arc<Signer>| {
            set.get_voter_key(signer.replica) == Some(PublicKey::from(&signer.key))
        };
        self.signers.read().iter().find(is_listed).cloned()
    }

    /// Returns a key that may sign for the executed block at `height`. It prefers that height's
    /// own, which a verifier can check without knowing any later set.
    pub fn find_for_height(&self, membership: &Membership, height: u64) -> Option<Arc<Signer>> {
        [height, LATEST_HEIGHT]
            .into_iter()
            .find_map(|height| self.find_in_set(membership.get_signing_set(height)))
    }

    pub fn list_public_keys(&self) -> Vec<PublicKey> {
        self.signers.read().iter().map(|signer| PublicKey::from(&signer.key)).collect()
    }

    /// Enrolls the newest key, after storing another one if a set already lists it.
    pub fn enroll_unused_key(&self, membership: &Membership) -> io::Result<Enrollment> {
        let store = self.store.lock();
        let store =
            store.as_ref().ok_or_else(|| io::Error::other("the replica has no key store"))?;
        let mut keys = self.list_keys();
        if keys.last().is_some_and(|key| membership.is_key_used(key.into())) {
            keys.push(store.generate_key());
            store.save_keys(&keys)?;
            self.set_keys(keys);
        }
        let signers = self.signers.read();
        Ok(Enrollment::new(signers.last().expect("there is a key"), store.get_endpoints()))
    }

    /// Erases the keys that precede the one in `current`, an endorsed set. A retired key could still
    /// sign false evidence about its own blocks.
    pub fn erase_retired_keys(&self, current: &MemberSet) -> io::Result<()> {
        let store = self.store.lock();
        let mut keys = self.list_keys();
        let active = self.find_in_set(current);
        let retired_count =
            active.and_then(|active| keys.iter().position(|key| *key == active.key));
        if let (Some(store), Some(retired_count @ 1..)) = (&*store, retired_count) {
            keys.drain(..retired_count);
            store.save_keys(&keys)?;
            self.set_keys(keys);
        }
        Ok(())
    }

    fn list_keys(&self) -> Vec<SigningKey> {
        self.signers.read().iter().map(|signer| signer.key.clone()).collect()
    }

    fn set_keys(&self, keys: Vec<SigningKey>) {
        let mut signers = self.signers.write();
        let Signer { ledger, region, replica, .. } = *signers[0];
        *signers =
            keys.into_iter().map(|key| Arc::new(Signer { ledger, region, replica, key })).collect();
    }
}
