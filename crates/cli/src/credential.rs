//! Selects the credential that a command uses.

use anyhow::{Result, ensure};
use zledger_config::ClusterFile;

/// Returns `requested`, the `--credential` option, or else the command's `default`.
///
/// The cluster file lists every role, but a client usually has only its own key, which then replaces
/// the default. Only its reader replaces a bank's, because the command line has named that bank.
pub fn select_credential(
    cluster: &ClusterFile,
    requested: Option<&str>,
    default: &str,
) -> Result<String> {
    // The client reports an unreadable key, and an unknown name.
    let is_installed = |name: &str| {
        cluster.find_credential(name).is_some_and(|it| it.key.try_exists().unwrap_or(true))
    };
    let mut installed_names: Vec<_> =
        cluster.credentials.keys().filter(|name| is_installed(name)).cloned().collect();
    if installed_names.is_empty() {
        installed_names = cluster.list_key_names();
    }
    let reader = format!("{default}-reader");
    let name = match (requested, &installed_names[..]) {
        (Some(name), _) => name,
        _ if is_installed(default) => default,
        _ if is_installed(&reader) => &reader,
        (None, [name]) if !default.starts_with("bank-") => {
            eprintln!("Using --credential {name}, the only one with a key file");
            name
        }
        (None, _) => default,
    };
    if let Some(credential) = cluster.credentials.get(name) {
        ensure!(
            is_installed(name),
            "credential {name} has no key file at {}; --credential selects one of [{}]",
            credential.key.display(),
            installed_names.join(", ")
        );
    }
    Ok(name.to_owned())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use zledger_config::RegionEntry;

    use super::*;

    /// Selects a credential on a client that has only the keys of `names`.
    fn select_default(names: &[&str], default: &str) -> Option<String> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(ClusterFile::FILE_NAME);
        let region = RegionEntry { banks: vec![1, 2], replicas: Vec::new() };
        ClusterFile::new(BTreeMap::from([("sg".to_owned(), region)])).save(&path).unwrap();
        std::fs::create_dir(directory.path().join("credentials")).unwrap();
        for name in names {
            std::fs::write(directory.path().join(format!("credentials/{name}.key")), "").unwrap();
        }
        select_credential(&ClusterFile::load(&path).unwrap(), None, default).ok()
    }

    #[test]
    fn unlisted_key_replaces_only_a_missing_default() {
        for (names, default, expected) in [
            (&["bank-1-reader"][..], "bank-1", Some("bank-1-reader")),
            (&["bank-1-reader"], "bank-2", None),
            (&["bank-1-reader", "bank-1"], "bank-1", Some("bank-1")),
            (&["monitor"], "operator", Some("monitor")),
            (&["monitor", "auditor"], "operator", Some("auditor")),
            (&["monitor", "bank-1-reader"], "operator", None),
        ] {
            assert_eq!(select_default(names, default).as_deref(), expected, "{names:?}");
        }
    }
}
