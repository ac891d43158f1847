//! When a credential may be recorded or revoked.

use std::collections::BTreeMap;

use zledger_types::{CredentialId, Credentials, InitialCredential, IssuedCredential, Reason};

use super::{MAX_TABLE_SIZE, require, require_valid};

const MAX_HOLDER_BYTES: usize = 140;

pub fn evaluate_issuance(
    table: &Credentials,
    sender: CredentialId,
    credential: CredentialId,
    record: &IssuedCredential,
    replaces: Option<CredentialId>,
) -> Result<(), Reason> {
    let check_role = |id| match table.issued.get(&id) {
        Some(known) if known.principal != record.principal => Err(Reason::RoleMismatch),
        _ => Ok(()),
    };
    require(!table.revoked.contains_key(&credential), Reason::CredentialRevoked)?;
    require_valid(record.holder.len() <= MAX_HOLDER_BYTES)?;
    check_role(credential)?;
    require_valid(count_with(&table.issued, credential) <= MAX_TABLE_SIZE)?;
    let Some(replaced) = replaces else { return Ok(()) };
    require_valid(replaced != credential)?;
    check_role(replaced)?;
    evaluate_revocation(table, sender, replaced)
}

pub fn evaluate_revocation(
    table: &Credentials,
    sender: CredentialId,
    credential: CredentialId,
) -> Result<(), Reason> {
    require(credential != sender, Reason::SelfRevocation)?;
    let is_recorded = table.issued.contains_key(&credential);
    require_valid(is_recorded || count_with(&table.revoked, credential) <= MAX_TABLE_SIZE)
}

/// Judges a `RecordInitialCredentials` command.
pub fn evaluate_listing(
    table: &Credentials,
    sender: CredentialId,
    listed: &[InitialCredential],
) -> Result<(), Reason> {
    let mut roles: BTreeMap<_, _> =
        table.issued.iter().map(|(id, record)| (id.0, record.principal)).collect();
    for credential in listed {
        let previous = roles.insert(credential.id.0, credential.principal);
        require(previous.is_none_or(|role| role == credential.principal), Reason::RoleMismatch)?;
    }
    require_valid(roles.len() <= MAX_TABLE_SIZE)?;
    require(roles.contains_key(&sender.0), Reason::SelfRevocation)
}

/// Records each of `listed` that has no record.
pub fn record_initial(table: &mut Credentials, listed: &[InitialCredential]) {
    for credential in listed {
        table.issued.entry(CredentialId(credential.id.0)).or_insert_with(|| IssuedCredential {
            principal: credential.principal,
            holder: "initial".to_owned(),
            expires_at_ms: credential.expires_at_ms,
        });
    }
}

/// Returns the size that `map` has with an entry for `id`.
fn count_with<T>(map: &BTreeMap<CredentialId, T>, id: CredentialId) -> usize {
    map.len() + usize::from(!map.contains_key(&id))
}
