//! The changes of credentials that a region's backup lacks, and that the other regions have.
//!
//! A recovered region records them in its first block, so a revoked credential never works again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use zledger_client::api;
use zledger_merkle::hash_leaf;
use zledger_replica::epoch::CredentialState;
use zledger_types::{
    AdminAction, AdminRequest, CredentialId, Credentials, Hash, INITIAL_HOLDER, IssuedCredential,
    ProtocolVersion, Request, TransferId,
};

/// The commands that a recovery repeats. A credential's id is written as a hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CredentialChanges {
    /// The credential that ran the check, in whose name the commands are recorded.
    pub operator: Hash,
    /// Revoked in any other region.
    pub revoked: BTreeSet<Hash>,
    /// Active in every other region that answered, or the successor of a role's last credential.
    /// Without these, revoking the predecessors of rotated credentials would lock their holders out.
    pub issued: BTreeMap<Hash, IssuedCredential>,
    /// Whether another region has recorded its initial credentials, and the backup has not. That
    /// ended every one that was left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub enforces_listing: bool,
    /// Whether the backup is from before protocol version 2, which that command needs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub activates_version_2: bool,
}

/// The credentials of one other region.
pub(crate) struct PeerCredentials {
    pub list: Vec<api::Credential>,
    pub is_listing_enforced: bool,
}

impl CredentialChanges {
    /// Compares `backup` with the list of credentials of each other region that answered.
    pub(crate) fn find_missing(
        operator: CredentialId,
        state: &CredentialState,
        peer_lists: &[&PeerCredentials],
    ) -> Result<Self> {
        let mut changes = Self { operator: Hash(operator.0), ..Self::default() };
        let backup = &state.credentials;
        changes.enforces_listing =
            !state.is_listing_enforced && peer_lists.iter().any(|it| it.is_listing_enforced);
        changes.activates_version_2 =
            changes.enforces_listing && state.protocol_version < ProtocolVersion::V2;
        let peers = peer_lists.iter().map(|it| parse_list(&it.list)).collect::<Result<Vec<_>>>()?;
        let revoked = peers.iter().flat_map(|peer| peer.revoked.keys());
        changes.revoked =
            revoked.filter(|id| !backup.revoked.contains_key(id)).map(|id| Hash(id.0)).collect();
        let is_newly_revoked = |id: &CredentialId| changes.revoked.contains(&Hash(id.0));
        let is_valid =
            |id: &CredentialId| !backup.revoked.contains_key(id) && !is_newly_revoked(id);
        let is_missing = |id: &CredentialId| is_valid(id) && !backup.issued.contains_key(id);

        // The holder and the expiry are only information, and may differ between regions.
        let mut issued = BTreeMap::new();
        for (id, record) in peers.iter().flat_map(|peer| &peer.issued) {
            let is_listed = |(peer, source): (&Credentials, &&PeerCredentials)| {
                // A region that enforces no listing accepts an initial credential without a record.
                (record.holder == INITIAL_HOLDER && !source.is_listing_enforced)
                    || peer.issued.get(id).is_some_and(|it| it.principal == record.principal)
            };
            if is_missing(id) && peers.iter().zip(peer_lists).all(is_listed) {
                issued.insert(Hash(id.0), record.clone());
            }
        }
        // A rotation may have reached only some regions.
        let kept = backup.issued.iter().filter(|(id, _)| is_valid(id)).map(|(_, record)| record);
        let served_roles: Vec<_> = kept.chain(issued.values()).map(|it| it.principal).collect();
        for (old_id, old) in backup.issued.iter().filter(|(id, _)| is_newly_revoked(id)) {
            if served_roles.contains(&old.principal) {
                continue;
            }
            let revoking_peers = peers.iter().filter(|peer| peer.revoked.contains_key(old_id));
            for (id, record) in revoking_peers.flat_map(|peer| &peer.issued) {
                if is_missing(id) && record.principal == old.principal {
                    issued.insert(Hash(id.0), record.clone());
                }
            }
        }
        changes.issued = issued;
        Ok(changes)
    }

    /// Returns the commands, with ids that follow from `seed`.
    pub(crate) fn build_requests(&self, seed: Hash) -> Vec<Request> {
        let build_request = |(index, action): (u64, AdminAction)| {
            let hash = hash_leaf(&[&seed.0[..], &index.to_le_bytes()].concat());
            let id = TransferId(*hash.0.first_chunk().expect("a hash has 32 bytes"));
            let operator = CredentialId(self.operator.0);
            Request::Administer(Box::new(AdminRequest { id, operator, action }))
        };
        (0..).zip(self.list_actions()).map(build_request).collect()
    }

    pub(crate) fn list_actions(&self) -> Vec<AdminAction> {
        let issuances = self.issued.iter().map(|(id, record)| AdminAction::IssueCredential {
            credential: CredentialId(id.0),
            record: record.clone(),
            replaces: None,
        });
        let revocations =
            self.revoked.iter().map(|id| AdminAction::RevokeCredential(CredentialId(id.0)));
        let activation = (self.activates_version_2)
            .then_some(AdminAction::ActivateProtocolVersion(ProtocolVersion::V2));
        let enforcement =
            self.enforces_listing.then(|| AdminAction::RecordInitialCredentials(Vec::new()));
        issuances.chain(revocations).chain(activation).chain(enforcement).collect()
    }
}

/// Returns the active credentials of `list` as `issued`, and the others as `revoked`.
fn parse_list(list: &[api::Credential]) -> Result<Credentials> {
    let mut credentials = Credentials::default();
    for credential in list {
        let id: CredentialId = credential.id.parse().map_err(|cause| anyhow!("{cause}"))?;
        if let Some(height) = credential.revoked_height {
            credentials.revoked.insert(id, height);
        } else {
            let record = convert_record(credential);
            let record = record.with_context(|| format!("credential {id} is malformed"))?;
            credentials.issued.insert(id, record);
        }
    }
    Ok(credentials)
}

fn convert_record(credential: &api::Credential) -> Option<IssuedCredential> {
    Some(IssuedCredential {
        principal: credential.principal.as_ref()?.parse().ok()?,
        holder: credential.holder.clone()?,
        expires_at_ms: credential.expires_at?.as_millisecond().try_into().ok()?,
    })
}
