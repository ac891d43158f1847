//! Makes this replica's [`ReplicaProof`], and checks those of other replicas.
//!
//! What a proof needs must not depend on the data directory, which may be wiped, old, or not yet
//! executed. So the member sets and the start of the enforcement are also kept next to the keys.

use std::sync::{Arc, Mutex, MutexGuard};

use rustls::pki_types::CertificateDer;
use zledger_config::{ListingRecord, ServerConfig, load_certificates, load_signing_keys};
use zledger_types::encoding::Format;
use zledger_types::{
    Genesis, Hash, Listing, MemberHistory, MemberSet, Membership, PublicKey, RegionId,
    ReplicaProof, Signer, SigningKey,
};

use crate::members::PeerAddresses;

pub(crate) struct Authenticator {
    genesis: Arc<Genesis>,
    signer: Arc<Signer>,
    certificate: CertificateDer<'static>,
    /// Never locked during I/O.
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    keys: Vec<SigningKey>,
    membership: Arc<Membership>,
    record: ListingRecord,
    saved_record: ListingRecord,
    /// The executed sets of all regions, and their successors from other replicas' proofs.
    announced: Arc<MemberHistory>,
}

impl Authenticator {
    pub fn open(
        config: &ServerConfig,
        genesis: Arc<Genesis>,
        signer: Arc<Signer>,
    ) -> anyhow::Result<Self> {
        let record = ListingRecord::load(config, &genesis)?;
        let state = Mutex::new(State {
            keys: load_signing_keys(&config.signing_key)?,
            membership: Arc::new(Membership::new(&genesis, signer.region)),
            announced: Arc::new(Membership::new(&genesis, signer.region).history),
            saved_record: record.clone(),
            record,
        });
        let certificate = load_certificates(&config.certificate)?.swap_remove(0);
        Ok(Self { genesis, signer, certificate, state })
    }

    /// Returns the encoded proof for this replica's certificate. It includes the known sets of
    /// `other_region`.
    pub fn create_proof(&self, other_region: Option<RegionId>) -> Vec<u8> {
        let State { keys, membership, record, announced, .. } = self.lock_state().clone();
        let signers = keys.into_iter().map(|key| Signer { key, ..Signer::clone(&self.signer) });
        let mut sets = record.member_sets;
        sets.extend(other_region.iter().flat_map(|&it| announced.get_chain(it)).skip(1).cloned());
        let proof = ReplicaProof::new(&Vec::from_iter(signers), &self.certificate, sets);
        // After a restore that lost a rotation, the region lists an erased key.
        let member = membership.get_current().members.get(&self.signer.replica);
        let executed_signature = (record.signatures_by_key.iter())
            .find_map(|&(key, signature)| (key == member?.key).then_some(signature));
        // An empty disk has not executed the set that lists it, so the other keys follow, newest first.
        let other_signatures = record.signatures_by_key.iter().rev().map(|&(_, it)| Some(it));
        ([record.certificate_signature, executed_signature].into_iter().chain(other_signatures))
            .fold(proof, ReplicaProof::with_signature)
            .encode()
    }

    /// Keeps the member sets of an encoded `proof`. They prove themselves, whoever sent them. But a
    /// host that missed a restore still shows the sets that it gave up.
    pub fn add_announced_sets(&self, proof: &[u8]) {
        let Ok(proof) = ReplicaProof::decode(proof) else { return };
        let known = self.get_announced_sets();
        let extended = proof.extend_history(MemberHistory::clone(&known));
        let mut state = self.lock_state();
        let discarded = &state.record.discarded_sets;
        let mut new_sets = (extended.get_chain(self.signer.region).iter())
            .skip(known.get_chain(self.signer.region).len());
        let has_discarded_set = new_sets.any(|it| discarded.contains(&it.set.compute_hash()));
        // After a concurrent update, the sender's next proof adds them.
        if !has_discarded_set && extended != *known && Arc::ptr_eq(&state.announced, &known) {
            state.announced = Arc::new(extended);
        }
    }

    pub fn get_announced_sets(&self) -> Arc<MemberHistory> {
        self.lock_state().announced.clone()
    }

    /// Checks the encoded `proof` of the replica that `certificate` names. A peer of protocol
    /// version 1 has an empty one, so until the enforcement starts, the certificate suffices.
    pub fn find_listing(
        &self,
        replica: (RegionId, u8),
        certificate: &[u8],
        proof: &[u8],
    ) -> Listing {
        let (membership, is_enforced) = {
            let state = self.lock_state();
            (state.membership.clone(), state.record.is_enforced)
        };
        match ReplicaProof::decode(proof) {
            _ if !is_enforced => Listing::Current,
            Ok(proof) => proof.find_listing((&self.genesis, &membership), replica, certificate),
            Err(_) => Listing::Unlisted,
        }
    }

    /// Returns the region's recorded member sets, from that of the trust root on.
    pub fn list_recorded_sets(&self) -> Vec<MemberSet> {
        let State { membership, record, .. } = &*self.lock_state();
        let initial = &membership.history.get_chain(membership.region)[..1];
        initial.iter().chain(&record.member_sets).map(|endorsed| endorsed.set.clone()).collect()
    }

    /// Returns the recorded sets that no recovery has given up.
    pub fn list_surviving_sets(&self) -> Vec<MemberSet> {
        self.lock_state().record.get_surviving_sets().iter().map(|it| it.set.clone()).collect()
    }

    pub fn get_peer_addresses(&self) -> PeerAddresses {
        self.lock_state().record.peer_addresses.clone()
    }

    /// Returns whether the record changed, and so needs [`Self::save_record`].
    pub fn set_peer_addresses(&self, addresses: PeerAddresses) -> bool {
        let stored = &mut self.lock_state().record.peer_addresses;
        std::mem::replace(stored, addresses) != *stored
    }

    pub fn set_keys(&self, keys: &[SigningKey]) {
        self.lock_state().keys = keys.to_vec();
    }

    /// Applies the executed state. Recorded sets that extend its own are kept.
    pub fn apply_state(&self, membership: Arc<Membership>, is_enforced: bool) {
        let mut state = self.lock_state();
        let executed_sets = &membership.history.get_chain(membership.region)[1..];
        if !state.record.member_sets.starts_with(executed_sets) {
            state.record.member_sets = executed_sets.to_vec();
        }
        // A later restore may have recovered a set that an earlier one gave up.
        (state.record.discarded_sets)
            .retain(|hash| executed_sets.iter().all(|it| it.set.compute_hash() != *hash));
        state.record.is_enforced |= is_enforced;
        let latest = state.record.member_sets.last().map_or(membership.get_current(), |it| &it.set);
        let listed_key = latest.members.get(&self.signer.replica).map(|member| member.key);
        let key = state.keys.iter().find(|&key| Some(PublicKey::from(key)) == listed_key);
        if let Some(key) = key.filter(|_| state.record.is_enforced).cloned() {
            let public_key = PublicKey::from(&key);
            let signer = Signer { key, ..Signer::clone(&self.signer) };
            let signature = ReplicaProof::sign_certificate(&signer, &self.certificate);
            state.record.certificate_signature = Some(signature);
            state.record.signatures_by_key.retain(|(key, _)| *key != public_key);
            state.record.signatures_by_key.push((public_key, signature));
        }
        let mut announced = membership.history.clone();
        state.announced.list_endorsed().for_each(|set| _ = announced.insert(set));
        if announced != *state.announced {
            state.announced = Arc::new(announced);
        }
        state.membership = membership;
    }

    /// Returns whether the record has sets that `membership` lacks, and that are not discarded.
    pub fn has_later_sets(&self, membership: &Membership) -> bool {
        let (record, count) = (&self.lock_state().record, membership.get_current().number as usize);
        // The first comparison saves hashing every set at every poll.
        record.member_sets.len() > count && record.get_surviving_sets().len() > count
    }

    /// Discards the recorded sets after those of `membership`. If only they list this replica's key,
    /// they stay in its proof.
    pub fn discard_later_sets(&self, membership: &Membership) {
        let (State { keys, record, .. }, current) =
            (&mut *self.lock_state(), membership.get_current());
        let count = current.number as usize;
        if has_listed_key(keys, current, self.signer.replica) {
            record.member_sets.truncate(count);
        }
        let kept_sets = record.member_sets.iter().skip(count);
        record.discarded_sets.extend(kept_sets.map(|it| it.set.compute_hash()));
    }

    /// Discards the sets with `hashes`, which a recovery has given up, and no longer takes them from
    /// a peer's proof. Returns whether any is new. One that is executed leads to a quarantine instead.
    pub fn discard_lost_sets(&self, hashes: &[Hash]) -> bool {
        let State { keys, membership, record, .. } = &mut *self.lock_state();
        let executed = membership.history.get_chain(membership.region);
        let is_new = |hash: &&Hash| {
            !record.discarded_sets.contains(hash)
                && executed.iter().all(|it| it.set.compute_hash() != **hash)
        };
        let new_hashes = Vec::from_iter(hashes.iter().filter(is_new).copied());
        if new_hashes.is_empty() {
            return false;
        }
        record.discarded_sets.extend(new_hashes);
        let surviving = record.get_surviving_sets();
        let (count, last) = (surviving.len(), surviving.last().unwrap_or(&executed[0]));
        if has_listed_key(keys, &last.set, self.signer.replica) {
            record.member_sets.truncate(count);
        }
        true
    }

    /// Makes what [`Self::apply_state`] added durable. It must precede the erasure of a key.
    pub fn save_record(&self, config: &ServerConfig) -> anyhow::Result<()> {
        let State { record, saved_record, .. } = self.lock_state().clone();
        if record != saved_record {
            record.save(config)?;
            self.lock_state().saved_record = record;
        }
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the process")
    }
}

fn has_listed_key(keys: &[SigningKey], set: &MemberSet, replica: u8) -> bool {
    let member = set.members.get(&replica);
    member.is_some_and(|it| keys.iter().any(|key| PublicKey::from(key) == it.key))
}
