//! `zledger admin credential`. These commands handle certificates, and never a private key.

mod initial;
mod rotation;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use zledger_client::api::{AdminAction, Credential};
use zledger_config::{read_client_identity, verify_certificate};
use zledger_types::CredentialId;

use self::initial::record_initial_credentials;
use self::rotation::rotate_credential;
use super::administrator::{Administrator, RegionResult, require_responses};
use crate::client::output::{format_table, print_document};

#[derive(Subcommand)]
pub enum Command {
    /// Record a certificate that the authority has signed, which makes it valid
    Issue(NewCredential),
    /// Record a certificate and revoke its predecessor in one step
    Rotate {
        #[command(flatten)]
        new: NewCredential,
        /// The predecessor's certificate file or credential id
        #[arg(long, value_name = "FILE|ID")]
        replaces: String,
    },
    /// Refuse a credential from now on, also on its open connections. This cannot be undone
    Revoke {
        /// Its certificate file, or its id in `list`
        #[arg(value_name = "FILE|ID")]
        target: String,
    },
    /// On a ledger that release 0.1 created, record the credentials that were generated with it.
    /// From then on, only listed credentials and replicas work
    RecordInitial {
        /// Every initial certificate that is to keep working [default: those of the cluster file]
        certificates: Vec<PathBuf>,
    },
    /// Show the issued and revoked credentials
    List,
}

#[derive(Args)]
pub struct NewCredential {
    /// The certificate, as PEM
    certificate: PathBuf,
    /// Who holds the private key. It is recorded in the chain forever
    #[arg(long, value_name = "TEXT")]
    holder: String,
}

pub async fn run(administrator: &Administrator, command: Command) -> Result<()> {
    let action = match command {
        Command::Issue(new) => build_issuance(administrator, &new, None)?,
        Command::Rotate { new, replaces } => {
            let predecessor = resolve_id(administrator, &replaces).await?;
            return rotate_credential(administrator, &new, predecessor).await;
        }
        Command::Revoke { target } => {
            AdminAction::RevokeCredential { credential: resolve_id(administrator, &target).await? }
        }
        Command::RecordInitial { certificates } => {
            return record_initial_credentials(administrator, certificates).await;
        }
        Command::List => return print_list(administrator).await,
    };
    administrator.apply_action(action).await
}

fn build_issuance(
    administrator: &Administrator,
    NewCredential { certificate, holder }: &NewCredential,
    replaces: Option<String>,
) -> Result<AdminAction> {
    verify_certificate(&administrator.session.cluster.ca_certificate, certificate)?;
    let identity = read_client_identity(certificate)?;
    Ok(AdminAction::IssueCredential {
        credential: identity.credential.to_string(),
        principal: identity.principal.to_string(),
        holder: holder.clone(),
        expires_at: Timestamp::from_millisecond(identity.expires_at_ms.try_into()?)?,
        replaces,
    })
}

/// Refuses an id that no region lists. Revoking a mistyped id would succeed and stop nobody.
async fn resolve_id(administrator: &Administrator, target: &str) -> Result<String> {
    let Ok(id) = target.parse::<CredentialId>().map(|id| id.to_string()) else {
        let identity = read_client_identity(Path::new(target));
        return Ok(identity
            .context("expected a certificate file or an id")?
            .credential
            .to_string());
    };
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.list_credentials(region).await).await;
    let is_listed = results.values().any(|result| {
        matches!(result, RegionResult::Answered(list) if list.iter().any(|credential| credential.id == id))
    });
    if !is_listed {
        require_responses(&results)?;
    }
    ensure!(is_listed, "no region lists credential {id}; pass its certificate file instead");
    Ok(id)
}

async fn print_list(administrator: &Administrator) -> Result<()> {
    let client = &administrator.session.client;
    let results =
        administrator.call_regions(async |region| client.list_credentials(region).await).await;
    let mut rows = Vec::new();
    for (&region, result) in &results {
        if let RegionResult::Answered(list) = result {
            rows.extend(list.iter().map(|credential| format_row(region, credential)));
        }
    }
    rows.sort();
    let text = format_table(["ROLE", "ID", "REGION", "STATUS", "EXPIRES", "HOLDER"], rows);
    print_document(administrator.json, &results, &text)?;
    require_responses(&results)
}

fn format_row(region: &str, credential: &Credential) -> [String; 6] {
    let Credential { id, principal, holder, expires_at, revoked_height } = credential.clone();
    let status = if revoked_height.is_some() { "revoked" } else { "active" };
    let expiry = expires_at.map(|time| time.strftime("%F").to_string());
    let [principal, expiry, holder] =
        [principal, expiry, holder].map(|field| field.unwrap_or("-".into()));
    [principal, id, region.to_owned(), status.to_owned(), expiry, holder]
}
