//! `zledger admin credential rotate`.
//!
//! An operator cannot rotate its own credential in one command: the old one may not revoke itself,
//! and the new one may not record itself. So the old one records the new one, which then replaces it.

use anyhow::{Context, Result};
use zledger_client::api::{AdminRequest, Uuid};
use zledger_client::{Client, ClientConfig};
use zledger_config::read_client_identity;

use super::{NewCredential, build_issuance};
use crate::client::Session;
use crate::client::admin::administrator::{Administrator, RegionResult};

/// Records `new` and revokes the credential with the id `predecessor`.
pub async fn rotate_credential(
    administrator: &Administrator,
    new: &NewCredential,
    predecessor: String,
) -> Result<()> {
    let rotation = build_issuance(administrator, new, Some(predecessor.clone()))?;
    let successor = read_client_identity(&new.certificate)?.credential.to_string();
    let session = &administrator.session;
    let is_sender = |id| has_id(session, &session.credential_name, id);
    if !is_sender(&predecessor) && !is_sender(&successor) {
        return administrator.apply_action(rotation).await;
    }
    let new_operator = connect_with_id(administrator, &successor)?.with_context(|| {
        format!(
            "an operator's credential is replaced only with its successor's key; add {:?} and its \
             key to `credentials` in the cluster file",
            new.certificate
        )
    })?;
    if let Some(old_operator) = connect_with_id(administrator, &predecessor)? {
        let issuance =
            AdminRequest { id: Uuid::new_v4(), action: build_issuance(administrator, new, None)? };
        let send = async |region: &str| {
            old_operator.session.client.send_admin_command(region, &issuance).await
        };
        // The rotation's result decides: a region that has completed it refuses the old credential.
        for (region, result) in old_operator.call_regions(send).await {
            if let RegionResult::Failed { error, .. } = result {
                eprintln!("the old credential did not record the new one in {region}: {error}");
            }
        }
    }
    new_operator.apply_action(rotation).await
}

/// Returns whether the cluster file's credential `name` is on this machine, and has `id`.
fn has_id(session: &Session, name: &str, id: &str) -> bool {
    let files = session.cluster.find_credential(name);
    let identity = files.and_then(|files| read_client_identity(&files.certificate).ok());
    identity.is_some_and(|identity| identity.credential.to_string() == id)
}

/// Returns `administrator` with the cluster file's credential that has `id`, if there is one.
fn connect_with_id(administrator: &Administrator, id: &str) -> Result<Option<Administrator>> {
    let session = &administrator.session;
    let mut names = session.cluster.credentials.keys().chain([&session.credential_name]);
    let Some(credential_name) = names.find(|name| has_id(session, name, id)).cloned() else {
        return Ok(None);
    };
    let cluster = session.cluster.clone();
    let mut config = ClientConfig::from_cluster_file(&cluster, &credential_name)?;
    config.timeout = session.config.timeout;
    let session = Session { client: Client::new(&config)?, config, cluster, credential_name };
    Ok(Some(Administrator { session, regions: administrator.regions.clone(), ..*administrator }))
}
