//! Ed25519 signatures of replicas.

use ed25519_dalek::Signer as _;
pub use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};

use crate::encoding::{Format, Tag};
use crate::{Hash, RegionId};

/// A replica's public key, which is hexadecimal in the trust root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Hash", try_from = "Hash")]
pub struct PublicKey(ed25519_dalek::VerifyingKey);

impl PublicKey {
    /// Returns the 32-byte form of the key.
    pub fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Returns whether `signature` is this key's signature of `digest` in `ledger`.
    pub fn verify(&self, ledger: Hash, digest: Hash, signature: &ReplicaSignature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(signature.r, signature.s);
        self.0.verify_strict(&SignedDigest { ledger, digest }.encode(), &signature).is_ok()
    }
}

impl From<&SigningKey> for PublicKey {
    fn from(key: &SigningKey) -> Self {
        Self(key.verifying_key())
    }
}

impl From<PublicKey> for Hash {
    fn from(key: PublicKey) -> Self {
        Self(*key.as_bytes())
    }
}

impl TryFrom<Hash> for PublicKey {
    type Error = &'static str;

    fn try_from(bytes: Hash) -> Result<Self, Self::Error> {
        let key = ed25519_dalek::VerifyingKey::from_bytes(&bytes.0);
        key.map(Self).map_err(|_| "the bytes are not an Ed25519 public key")
    }
}

/// The signed message. It binds a signature to one ledger.
#[derive(Serialize)]
struct SignedDigest {
    ledger: Hash,
    digest: Hash,
}

impl Format for SignedDigest {
    const TAG: Tag = Tag::SignedDigest;
}

/// A signature by one replica of a region that the context identifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSignature {
    /// The index of the replica.
    pub replica: u8,
    /// The first half of the Ed25519 signature.
    pub r: [u8; 32],
    /// The second half.
    pub s: [u8; 32],
}

/// A replica's identity and private key.
#[derive(Clone, Debug)]
pub struct Signer {
    /// See [`Genesis::id`](crate::Genesis::id).
    pub ledger: Hash,
    /// The replica's region.
    pub region: RegionId,
    /// The replica's index.
    pub replica: u8,
    /// The private key.
    pub key: SigningKey,
}

impl Signer {
    /// Signs `digest`, the result of [`Format::compute_hash`].
    pub fn sign(&self, digest: Hash) -> ReplicaSignature {
        let signature = self.key.sign(&SignedDigest { ledger: self.ledger, digest }.encode());
        ReplicaSignature { replica: self.replica, r: *signature.r_bytes(), s: *signature.s_bytes() }
    }
}

/// The reason why signatures do not prove what they claim.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SignatureError {
    #[error("no known member set gives region {region} a replica {replica} at this height")]
    UnknownReplica { region: RegionId, replica: u8 },
    #[error("the signature of replica {replica} in region {region} is invalid")]
    Invalid { region: RegionId, replica: u8 },
    #[error("the head of region {region} lacks signatures of a majority of distinct replicas")]
    NoMajority { region: RegionId },
    #[error("the head of region {region} is concealed; expected the form with its sums")]
    Concealed { region: RegionId },
}
