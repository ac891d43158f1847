//! The changes of credentials that a region's backup lacks, and that the other regions have.
//!
//! A restored region records them in its first block, so a revoked credential never works again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use zledger_client::api;
use zledger_merkle::hash_leaf;
use zledger_types::{
    AdminAction, AdminRequest, CredentialId, Credentials, Hash, IssuedCredential, Request,
    TransferId,
};

/// The commands that a region's restore repeats. A credential's id is written as a hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CredentialChanges {
    /// The credential that ran the check, in whose name the commands are recorded.
    pub operator: Hash,
    /// Revoked in any other region.
    pub revoked: BTreeSet<Hash>,
    /// Active in every other region that answered. Without these, revoking the predecessors of
    /// rotated credentials could leave the region with no operator.
    pub issued: BTreeMap<Hash, IssuedCredential>,
}

impl CredentialChanges {
    /// Compares `backup` with the list of credentials of each other region that answered.
    pub(crate) fn find_missing(
        operator: CredentialId,
        backup: &Credentials,
        peer_lists: &[&[api::Credential]],
    ) -> Result<Self> {
        let mut changes = Self { operator: Hash(operator.0), ..Self::default() };
        for credential in peer_lists.iter().copied().flatten() {
            let id: CredentialId = credential.id.parse().map_err(|cause| anyhow!("{cause}"))?;
            let is_active =
                |other: &api::Credential| other == credential && other.revoked_height.is_none();
            if backup.revoked.contains_key(&id) {
                continue;
            }
            if credential.revoked_height.is_some() {
                changes.revoked.insert(Hash(id.0));
            } else if !backup.issued.contains_key(&id)
                && peer_lists.iter().all(|list| list.iter().any(is_active))
            {
                let record = convert_record(credential);
                let record = record.with_context(|| format!("credential {id} is malformed"))?;
                changes.issued.insert(Hash(id.0), record);
            }
        }
        Ok(changes)
    }

    /// Returns the commands, with ids that follow from `seed`.
    pub(crate) fn build_requests(&self, seed: Hash) -> Vec<Request> {
        let issuances = self.issued.iter().map(|(id, record)| AdminAction::IssueCredential {
            credential: CredentialId(id.0),
            record: record.clone(),
            replaces: None,
        });
        let revocations =
            self.revoked.iter().map(|id| AdminAction::RevokeCredential(CredentialId(id.0)));
        let build_request = |(index, action): (u64, AdminAction)| {
            let hash = hash_leaf(&[&seed.0[..], &index.to_le_bytes()].concat());
            let id = TransferId(*hash.0.first_chunk().expect("a hash has 32 bytes"));
            let operator = CredentialId(self.operator.0);
            Request::Administer(Box::new(AdminRequest { id, operator, action }))
        };
        (0..).zip(issuances.chain(revocations)).map(build_request).collect()
    }
}

fn convert_record(credential: &api::Credential) -> Option<IssuedCredential> {
    Some(IssuedCredential {
        principal: credential.principal.as_ref()?.parse().ok()?,
        holder: credential.holder.clone()?,
        expires_at_ms: credential.expires_at?.as_millisecond().try_into().ok()?,
    })
}
