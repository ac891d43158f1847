//! Makes this replica's [`ReplicaProof`], and checks those of other replicas.
//!
//! What a proof needs must not depend on the data directory, which may be wiped, old, or not yet
//! executed. So the member sets and the start of the enforcement are also kept next to the keys.

use std::sync::{Arc, Mutex, MutexGuard};

use rustls::pki_types::CertificateDer;
use zledger_config::{ListingRecord, ServerConfig, load_certificates, load_signing_keys};
use zledger_types::encoding::Format;
use zledger_types::{Genesis, Listing, Membership, RegionId, ReplicaProof, Signer, SigningKey};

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
            saved_record: record.clone(),
            record,
        });
        let certificate = load_certificates(&config.certificate)?.swap_remove(0);
        Ok(Self { genesis, signer, certificate, state })
    }

    /// Returns the encoded proof for this replica's certificate.
    pub fn create_proof(&self) -> Vec<u8> {
        let State { keys, record, .. } = self.lock_state().clone();
        let signers = keys.into_iter().map(|key| Signer { key, ..Signer::clone(&self.signer) });
        ReplicaProof::new(&Vec::from_iter(signers), &self.certificate, record.member_sets).encode()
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
        state.record.is_enforced |= is_enforced;
        state.membership = membership;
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
