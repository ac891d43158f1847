//! `zledger admin credential record-initial`, for a ledger whose trust root lists no credentials.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use zledger_client::api::{AdminAction, Credential, InitialCredential};
use zledger_config::{read_client_identity, verify_certificate};
use zledger_types::ClientIdentity;

use crate::client::admin::administrator::{Administrator, RegionResult, require_responses};

/// Records `certificates`, or else the initial ones of the cluster file.
pub async fn record_initial_credentials(
    administrator: &Administrator,
    certificates: Vec<PathBuf>,
) -> Result<()> {
    let identities = match certificates.is_empty() {
        true => read_cluster_identities(administrator).await?,
        false => certificates
            .iter()
            .map(|path| read_identity(administrator, path))
            .collect::<Result<_>>()?,
    };
    let convert_identity = |identity: &ClientIdentity| {
        Ok(InitialCredential {
            credential: identity.credential.to_string(),
            principal: identity.principal.to_string(),
            expires_at: Timestamp::from_millisecond(identity.expires_at_ms.try_into()?)?,
        })
    };
    let credentials = identities.iter().map(convert_identity).collect::<Result<_>>()?;
    administrator.apply_action(AdminAction::RecordInitialCredentials { credentials }).await
}

/// Fails if a missing file could lock out its role, because a region lists no credential for it.
async fn read_cluster_identities(administrator: &Administrator) -> Result<Vec<ClientIdentity>> {
    let client = &administrator.session.client;
    let lists =
        administrator.call_regions(async |region| client.list_credentials(region).await).await;
    require_responses(&lists)?;
    let is_role_listed = |name: &str| {
        let is_active = |credential: &Credential| {
            credential.principal.as_deref() == Some(name) && credential.revoked_height.is_none()
        };
        lists.values().all(
            |result| matches!(result, RegionResult::Answered(list) if list.iter().any(is_active)),
        )
    };
    let mut identities = Vec::new();
    for (name, files) in &administrator.session.cluster.credentials {
        let path = &files.certificate;
        if !path.exists() {
            ensure!(
                is_role_listed(name),
                "{} is missing, so {name} would stop working; copy it there, or name every \
                 certificate that is to keep working as an argument",
                path.display()
            );
        } else if read_client_identity(path)?.is_initial {
            identities.push(read_identity(administrator, path)?);
        }
    }
    Ok(identities)
}

fn read_identity(administrator: &Administrator, path: &Path) -> Result<ClientIdentity> {
    verify_certificate(&administrator.session.cluster.ca_certificate, path).context(
        "nothing was recorded; name every certificate that is to keep working as an argument",
    )?;
    Ok(read_client_identity(path)?)
}
