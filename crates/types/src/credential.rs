//! Client credentials, and a region's record of which ones are valid.
//!
//! A credential takes two parties. The certificate authority's custodian signs it, which fixes its
//! role, and an operator records it in each region's chain. An operator alone therefore cannot
//! obtain a credential that moves money, and none that the authority signs works unrecorded.
//!
//! A command cannot revoke its own sender, and a revoked sender's commands are rejected. Every
//! revocation therefore leaves one operator credential that was just used.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::admin::require;
use crate::{BankId, Hash, Principal, Reason};

/// The largest length of [`IssuedCredential::holder`] in bytes.
pub const MAX_HOLDER_BYTES: usize = 140;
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
        }
    }
}

impl FromStr for Principal {
    type Err = &'static str;

    /// A principal has one spelling: `bank-017` is not `bank-17`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bank = text.strip_prefix("bank-").and_then(|number| number.parse().ok()).map(BankId);
        let bank = bank.filter(|&bank| bank != BankId::TREASURY && bank <= BankId::MAX);
        ([Self::Treasury, Self::Operator, Self::Auditor].into_iter().chain(bank.map(Self::Bank)))
            .find(|principal| principal.to_string() == text)
            .ok_or("expected treasury, operator, auditor, or bank-N with N from 1 to 16383")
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
    /// Whether it was generated together with the ledger, and so is valid without a record.
    pub is_initial: bool,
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
    /// It is initial or recorded, and not revoked.
    Active,
    /// No operator has recorded it.
    Unrecorded,
    /// It never works again.
    Revoked,
}

/// The credentials that a region's chain has issued or revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// Includes those that were revoked later.
    pub issued: BTreeMap<CredentialId, IssuedCredential>,
    /// The height of each revocation. It may be of a credential that was never issued here.
    pub revoked: BTreeMap<CredentialId, u64>,
}

impl Credentials {
    /// Returns whether `identity` may use the API.
    pub fn get_status(&self, identity: &ClientIdentity) -> CredentialStatus {
        let is_issued = |record: &IssuedCredential| record.principal == identity.principal;
        if self.revoked.contains_key(&identity.credential) {
            CredentialStatus::Revoked
        } else if identity.is_initial
            || self.issued.get(&identity.credential).is_some_and(is_issued)
        {
            CredentialStatus::Active
        } else {
            CredentialStatus::Unrecorded
        }
    }

    /// Recording a key again renews its certificate, and cannot change its role.
    pub(crate) fn issue(&mut self, id: CredentialId, new: &IssuedCredential) -> Result<(), Reason> {
        require(!self.revoked.contains_key(&id), Reason::CredentialRevoked)?;
        require(new.holder.len() <= MAX_HOLDER_BYTES, Reason::InvalidCommand)?;
        self.check_principal(id, new.principal)?;
        self.issued.insert(id, new.clone());
        require(self.issued.len() <= MAX_CREDENTIAL_COUNT, Reason::InvalidCommand)
    }

    pub(crate) fn revoke(
        &mut self,
        id: CredentialId,
        sender: CredentialId,
        height: u64,
    ) -> Result<(), Reason> {
        require(id != sender, Reason::SelfRevocation)?;
        self.revoked.entry(id).or_insert(height);
        // Beyond the limit, every recorded credential can still be revoked.
        let has_room = self.revoked.len() <= MAX_CREDENTIAL_COUNT || self.issued.contains_key(&id);
        require(has_room, Reason::InvalidCommand)
    }

    pub(crate) fn check_principal(
        &self,
        id: CredentialId,
        expected: Principal,
    ) -> Result<(), Reason> {
        let is_matching = self.issued.get(&id).is_none_or(|record| record.principal == expected);
        require(is_matching, Reason::RoleMismatch)
    }
}
