//! Selects the credential that a command uses.

use anyhow::{Result, ensure};
use zledger_config::ClusterFile;

/// Returns `requested`, the `--credential` option, or else the command's `default`.
///
/// The cluster file lists every role, but a client usually has only its own key, which then replaces
/// the default. It never replaces a bank's, because the command line has named that bank.
pub fn select_credential<'a>(
    cluster: &'a ClusterFile,
    requested: Option<&'a str>,
    default: &'a str,
) -> Result<&'a str> {
    // The client reports an unreadable key, and an unknown name.
    let installed_names: Vec<_> = (cluster.credentials.iter())
        .filter(|(_, credential)| credential.key.try_exists().unwrap_or(true))
        .map(|(name, _)| name.as_str())
        .collect();
    let name = match (requested, &installed_names[..]) {
        (Some(name), _) => name,
        (None, &[name]) if name != default && !default.starts_with("bank-") => {
            eprintln!("Using --credential {name}, the only one with a key file");
            name
        }
        (None, _) => default,
    };
    if let Some(credential) = cluster.credentials.get(name) {
        ensure!(
            installed_names.contains(&name),
            "credential {name} has no key file at {}; --credential selects one of [{}]",
            credential.key.display(),
            installed_names.join(", ")
        );
    }
    Ok(name)
}
