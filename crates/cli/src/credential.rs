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
    let is_installed = |name: &str| has_key_file(cluster, name);
    let installed_names = list_installed_names(cluster);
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

/// The client reports an unreadable key, and an unknown name.
fn has_key_file(cluster: &ClusterFile, name: &str) -> bool {
    cluster.find_credential(name).is_some_and(|it| it.key.try_exists().unwrap_or(true))
}

fn list_installed_names(cluster: &ClusterFile) -> Vec<String> {
    let names = cluster.credentials.keys().filter(|name| has_key_file(cluster, name));
    let names = Vec::from_iter(names.cloned());
    if names.is_empty() { cluster.list_key_names() } else { names }
}

/// Returns N if `name` is `bank-N` or `bank-N-reader`.
pub fn parse_bank(name: &str) -> Option<u16> {
    let number = name.strip_prefix("bank-")?;
    number.strip_suffix("-reader").unwrap_or(number).parse().ok()
}

/// Returns the bank to which every credential with a key file belongs.
pub fn find_sole_bank(cluster: &ClusterFile) -> Option<u16> {
    let banks = list_installed_names(cluster).into_iter().map(|name| parse_bank(&name));
    banks.reduce(|first, second| first.filter(|_| first == second))?
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use zledger_config::RegionEntry;

    use super::*;

    fn select_default(names: &[&str], default: &str) -> Option<String> {
        run_with_keys(names, |cluster| select_credential(cluster, None, default).ok())
    }

    /// Runs `select` on a client that has only the keys of `names`.
    fn run_with_keys<T>(names: &[&str], select: impl FnOnce(&ClusterFile) -> T) -> T {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(ClusterFile::FILE_NAME);
        let region = RegionEntry { banks: vec![1, 2], replicas: Vec::new() };
        ClusterFile::new(BTreeMap::from([("sg".to_owned(), region)])).save(&path).unwrap();
        std::fs::create_dir(directory.path().join("credentials")).unwrap();
        for name in names {
            std::fs::write(directory.path().join(format!("credentials/{name}.key")), "").unwrap();
        }
        select(&ClusterFile::load(&path).unwrap())
    }

    #[test]
    fn sole_bank_is_the_one_that_has_every_installed_key() {
        assert_eq!(run_with_keys(&["bank-1"], find_sole_bank), Some(1));
        assert_eq!(run_with_keys(&["bank-17-reader", "bank-17"], find_sole_bank), Some(17));
        for names in [&[][..], &["bank-1", "bank-2"], &["auditor", "bank-1"]] {
            assert_eq!(run_with_keys(names, find_sole_bank), None, "{names:?}");
        }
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
