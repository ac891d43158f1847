//! Client credentials, and a region's record of which ones are valid.
//!
//! A credential takes two parties. The certificate authority's custodian signs it, which fixes its
//! role, and an operator records it in each region's chain, unless the trust root lists it. An operator alone therefore cannot
//! obtain a credential that moves money, and none that the authority signs works unrecorded.
//!
//! A command cannot revoke its own sender, and a revoked sender's commands are rejected. Every
//! revocation therefore leaves one operator credential that was just used.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Administration, BankId, Hash, Principal, Reason};

/// The largest length of [`IssuedCredential::holder`] in bytes.
pub const MAX_HOLDER_BYTES: usize = 140;
/// The [`IssuedCredential::holder`] of an [`InitialCredential`].
pub const INITIAL_HOLDER: &str = "initial";
/// The largest number of credentials that a region records.
pub const MAX_CREDENTIAL_COUNT: usize = 65_536;

/// Identifies a client credential: the SHA-256 hash of its DER-encoded SubjectPublicKeyInfo.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CredentialId(pub [u8; 32]);

impl CredentialId {
    /// Hashes a DER-encoded SubjectPublicKeyInfo.
    pub fn from_public_key(public_key_info: &[u8]) -> Self {
        Self(Sha256::digest(public_key_info).into())
    }
}

impl fmt::Display for CredentialId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hash(self.0).fmt(formatter)
    }
}

impl FromStr for CredentialId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(|Hash(bytes)| Self(bytes)).map_err(|_| "expected 64 hexadecimal digits")
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bank(bank) => write!(formatter, "bank-{bank}"),
            Self::Treasury => formatter.write_str("treasury"),
            Self::Operator => formatter.write_str("operator"),
            Self::Auditor => formatter.write_str("auditor"),
            Self::Reader(bank) => write!(formatter, "bank-{bank}-reader"),
            Self::Monitor => formatter.write_str("monitor"),
        }
    }
}

impl FromStr for Principal {
    type Err = &'static str;

    /// A principal has one spelling: `bank-017` is not `bank-17`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.strip_suffix("-reader").unwrap_or(text);
        let bank = name.strip_prefix("bank-").and_then(|number| number.parse().ok()).map(BankId);
        let bank = bank.filter(|&bank| bank != BankId::TREASURY && bank <= BankId::MAX);
        [Self::Treasury, Self::Operator, Self::Auditor, Self::Monitor]
            .into_iter()
            .chain(bank.map(Self::Bank))
            .chain(bank.map(Self::Reader))
            .find(|principal| principal.to_string() == text)
            .ok_or(
                "expected treasury, operator, auditor, monitor, bank-N-reader, or bank-N with N \
                 from 1 to 16383",
            )
    }
}

/// What a client's certificate states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientIdentity {
    /// The role. Idempotency keys belong to it, and so survive a rotation.
    pub principal: Principal,
    /// The key.
    pub credential: CredentialId,
    /// The Unix time at which the certificate expires.
    pub expires_at_ms: u64,
    /// Whether it claims to have been generated together with the ledger. Release 0.1 made no record
    /// of those, so the claim suffices until [`Administration::is_listing_enforced`].
    pub is_initial: bool,
}

/// A credential that was generated together with the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialCredential {
    /// Its [`CredentialId`].
    pub id: Hash,
    /// Its role, which is encoded as its name.
    #[serde(with = "principal_name")]
    pub principal: Principal,
    /// See [`IssuedCredential::expires_at_ms`].
    pub expires_at_ms: u64,
}

impl From<ClientIdentity> for InitialCredential {
    fn from(ClientIdentity { principal, credential, expires_at_ms, .. }: ClientIdentity) -> Self {
        Self { id: Hash(credential.0), principal, expires_at_ms }
    }
}

mod principal_name {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use crate::Principal;

    pub fn serialize<S: Serializer>(principal: &Principal, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(&principal.to_string())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Principal, D::Error> {
        String::deserialize(input)?.parse().map_err(D::Error::custom)
    }
}

/// The record of a certificate that the authority signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedCredential {
    /// The role. A certificate with the same key and another role is not valid.
    pub principal: Principal,
    /// Who holds the private key, in at most [`MAX_HOLDER_BYTES`].
    pub holder: String,
    /// The certificate's expiry, for information. TLS enforces it.
    pub expires_at_ms: u64,
}

/// Whether a region accepts a [`ClientIdentity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CredentialStatus {
    /// It is listed, and not revoked.
    Active,
    /// Neither the trust root nor the chain lists it.
    Unrecorded,
    /// It never works again.
    Revoked,
}

/// The credentials that the trust root lists, and those that a region's chain has issued or revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// Includes those that were revoked later.
    pub issued: BTreeMap<CredentialId, IssuedCredential>,
    /// The height of each revocation. It may be of a credential that was never issued here.
    pub revoked: BTreeMap<CredentialId, u64>,
}

impl Administration {
    /// Returns whether only the credentials and replicas that the trust root or the chain lists work.
    pub fn is_listing_enforced(&self) -> bool {
        self.listing_height.is_some()
    }

    /// Returns whether `identity` may use the API.
    pub fn get_credential_status(&self, identity: &ClientIdentity) -> CredentialStatus {
        let Credentials { issued, revoked } = &self.credentials;
        let is_issued = |record: &IssuedCredential| record.principal == identity.principal;
        if revoked.contains_key(&identity.credential) {
            CredentialStatus::Revoked
        } else if issued.get(&identity.credential).is_some_and(is_issued)
            || (identity.is_initial && !self.is_listing_enforced())
        {
            CredentialStatus::Active
        } else {
            CredentialStatus::Unrecorded
        }
    }

    /// Returns whether a command has ended any validity that `credential` had: its revocation, or a
    /// record of the initial credentials without it.
    pub fn is_credential_withdrawn(&self, credential: CredentialId) -> bool {
        let Credentials { issued, revoked } = &self.credentials;
        revoked.contains_key(&credential)
            || (self.listing_height > Some(0) && !issued.contains_key(&credential))
    }

    /// Returns whether an unlisted operator may record itself without a host's consent. Once the
    /// listing is enforced, only a region's first operator may.
    pub fn admits_unlisted_operator(&self) -> bool {
        let mut records = self.credentials.issued.values();
        !self.is_listing_enforced() || records.all(|record| record.principal != Principal::Operator)
    }
}

impl Credentials {
    /// Adds each of `credentials` that has no record yet. A revoked one stays revoked.
    pub fn add_initial(&mut self, credentials: &[InitialCredential]) -> Result<(), Reason> {
        for &InitialCredential { id, principal, expires_at_ms } in credentials {
            self.check_principal(CredentialId(id.0), principal)?;
            let record =
                IssuedCredential { principal, holder: INITIAL_HOLDER.into(), expires_at_ms };
            self.issued.entry(CredentialId(id.0)).or_insert(record);
        }
        (self.issued.len() <= MAX_CREDENTIAL_COUNT).then_some(()).ok_or(Reason::InvalidCommand)
    }

    /// Fails if `id` is recorded with a role other than `expected`.
    pub fn check_principal(&self, id: CredentialId, expected: Principal) -> Result<(), Reason> {
        let is_matching = self.issued.get(&id).is_none_or(|record| record.principal == expected);
        is_matching.then_some(()).ok_or(Reason::RoleMismatch)
    }
}
