//! How a replica shows that the trust root or its region's chain lists it.
//!
//! A certificate proves only what the authority signed. So a replica also signs its certificate with
//! its signing keys, and adds its region's member sets for a verifier that lacks them. See
//! `journal/listed-identities.md`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_merkle::hash_leaf;

use crate::encoding::{Format, Tag};
use crate::{
    EndorsedMemberSet, Genesis, Hash, MemberHistory, MemberSet, Membership, ProtocolVersion,
    RegionId, ReplicaSignature, Signer,
};

/// A replica has two keys during a rotation.
const MAX_KEY_COUNT: usize = 2;
/// Includes the recorded signatures of erased keys. A verifier of 0.2.0 checks only the first two.
const MAX_SIGNATURE_COUNT: usize = 8;

/// The signed value.
#[derive(Serialize)]
struct CertificateClaim {
    region: RegionId,
    replica: u8,
    certificate: Hash,
}

impl CertificateClaim {
    fn compute_digest(region: RegionId, replica: u8, certificate: &[u8]) -> Hash {
        Self { region, replica, certificate: hash_leaf(certificate) }.compute_hash()
    }
}

impl Format for CertificateClaim {
    const TAG: Tag = Tag::CertificateClaim;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V2
    }
}

/// Binds a TLS certificate to a replica's signing keys. It is useless without that certificate's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaProof {
    signatures: Vec<ReplicaSignature>,
    /// The region's sets from number 1 on. Those of the recipient's region may follow.
    sets: Vec<Arc<EndorsedMemberSet>>,
}

impl Format for ReplicaProof {
    const TAG: Tag = Tag::ReplicaProof;

    fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::V2
    }
}

/// Which member sets list the key of a [`ReplicaProof`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    /// The latest set that the verifier knows, or a later one.
    Current,
    /// Only earlier sets, or those of a fork. A rolled-back region has such keys.
    Retired,
    /// No set.
    Unlisted,
}

impl ReplicaProof {
    /// Signs the DER-encoded `certificate` with each of one replica's `signers`, oldest first.
    pub fn new(signers: &[Signer], certificate: &[u8], sets: Vec<Arc<EndorsedMemberSet>>) -> Self {
        let newest = &signers[signers.len().saturating_sub(MAX_KEY_COUNT)..];
        let signatures = newest.iter().map(|signer| Self::sign_certificate(signer, certificate));
        Self { signatures: signatures.collect(), sets }
    }

    /// Returns the signature of `signer` in a proof for `certificate`.
    pub fn sign_certificate(signer: &Signer, certificate: &[u8]) -> ReplicaSignature {
        signer.sign(CertificateClaim::compute_digest(signer.region, signer.replica, certificate))
    }

    /// Adds an earlier result of [`Self::sign_certificate`] if the proof lacks it and has room.
    pub fn with_signature(mut self, signature: Option<ReplicaSignature>) -> Self {
        self.signatures.extend(signature.filter(|it| !self.signatures.contains(it)));
        self.signatures.truncate(MAX_SIGNATURE_COUNT);
        self
    }

    /// Returns what the proof shows about the holder of `certificate`, which names `replica` of
    /// `region`, to a verifier that knows `membership`. The region must exist.
    pub fn find_listing(
        &self,
        (genesis, membership): (&Genesis, &Membership),
        (region, replica): (RegionId, u8),
        certificate: &[u8],
    ) -> Listing {
        let digest = CertificateClaim::compute_digest(region, replica, certificate);
        let is_listed = |set: &MemberSet| {
            let mut signatures = self.signatures.iter().take(MAX_SIGNATURE_COUNT);
            let member = set.members.get(&replica);
            member.is_some_and(|member| {
                signatures.any(|signature| member.key.verify(genesis.id(), digest, signature))
            })
        };
        let is_listed_from = |history: &MemberHistory, number: usize| {
            history.get_chain(region)[number..].iter().rev().any(|set| is_listed(&set.set))
        };
        let known = &membership.history;
        let latest_number = known.get_chain(region).len() - 1;
        let pending = membership.pending.as_ref().filter(|set| set.region == region);
        if is_listed_from(known, latest_number)
            || pending.is_some_and(is_listed)
            || is_listed_from(&self.extend_history(known.clone()), latest_number)
        {
            Listing::Current
        } else if is_listed_from(known, 0)
            || is_listed_from(&self.extend_history(Membership::new(genesis, region).history), 0)
        {
            Listing::Retired
        } else {
            Listing::Unlisted
        }
    }

    /// Adds the sets up to the first that is invalid or conflicts with `history`.
    pub fn extend_history(&self, mut history: MemberHistory) -> MemberHistory {
        _ = self.sets.iter().try_for_each(|set| history.insert(set).map(drop));
        history
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, Region, SigningKey};

    const REGION: RegionId = RegionId(0);

    #[test]
    fn only_a_key_of_an_endorsed_set_proves_a_certificate() {
        let get_key = |seed: u8| SigningKey::from_bytes(&[seed; 32]);
        let replica_keys = vec![(&get_key(0)).into()];
        let genesis =
            Genesis::new(vec![Region { name: "sg".into(), banks: vec![], replica_keys }]).unwrap();
        let get_signer = |replica, seed| Signer {
            ledger: genesis.id(),
            region: REGION,
            replica,
            key: get_key(seed),
        };
        let wiped = Membership::new(&genesis, REGION);
        // A successor of set 0 whose only member is replica 1.
        let create_set = |member_seed, endorser_seed| {
            let member =
                Member { key: (&get_key(member_seed)).into(), is_voter: true, endpoints: None };
            let (number, height, members) = (1, 1, [(1, member)].into());
            let set = MemberSet { number, height, members, ..wiped.get_current().clone() };
            let signatures = vec![get_signer(0, endorser_seed).sign(set.compute_hash())];
            vec![Arc::new(EndorsedMemberSet { set, signatures })]
        };
        let mut current = wiped.clone();
        current.history.insert(&create_set(1, 0)[0]).unwrap();

        for (description, verifier, replica, seed, sets, expected) in [
            ("a key of the trust root", &wiped, 0, 0, vec![], Listing::Current),
            ("another key", &wiped, 0, 9, vec![], Listing::Unlisted),
            ("another replica's key", &current, 1, 0, vec![], Listing::Unlisted),
            ("an index that was never added", &current, 2, 9, vec![], Listing::Unlisted),
            ("an added replica with its set", &wiped, 1, 1, create_set(1, 0), Listing::Current),
            ("a known added replica", &current, 1, 1, vec![], Listing::Current),
            ("a forged set", &wiped, 1, 9, create_set(9, 9), Listing::Unlisted),
            ("a removed replica", &current, 0, 0, vec![], Listing::Retired),
            ("a fork", &current, 1, 2, create_set(2, 0), Listing::Retired),
        ] {
            let proof = ReplicaProof::new(&[get_signer(replica, seed)], b"certificate", sets);
            let find_listing =
                |challenge| proof.find_listing((&genesis, verifier), (REGION, replica), challenge);
            assert_eq!(find_listing(b"certificate"), expected, "{description}");
            assert_eq!(find_listing(b"other certificate"), Listing::Unlisted, "{description}");
        }
    }
}
