//! The files of the replicas' signing keys, and of the trust root that lists their public keys.

use std::path::Path;

use zledger_types::{Genesis, SigningKey};

use crate::error::{ConfigError, PathContext};
use crate::files::{Access, read_json, read_private_file, remove_temporary_files, write_file};

/// Returns a new key from a cryptographically secure generator.
pub fn generate_signing_key() -> SigningKey {
    SigningKey::from_bytes(&rand::random())
}

/// Writes the 32-byte seed of `key` to a file that only the owner can read.
pub fn save_signing_key(path: &Path, key: &SigningKey) -> Result<(), ConfigError> {
    save_signing_keys(path, std::slice::from_ref(key))
}

/// Writes several seeds, one after the other. A replica has two during a rotation.
///
/// If `path` is a symbolic link, its target is replaced, so that no retired key remains there.
pub fn save_signing_keys(path: &Path, keys: &[SigningKey]) -> Result<(), ConfigError> {
    let seeds: Vec<_> = keys.iter().flat_map(SigningKey::to_bytes).collect();
    let target = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    remove_temporary_files(&target)?;
    write_file(&target, &seeds, Access::OwnerOnly)
}

/// Reads the oldest key of a file that [`save_signing_keys`] wrote.
pub fn load_signing_key(path: &Path) -> Result<SigningKey, ConfigError> {
    Ok(load_signing_keys(path)?.swap_remove(0))
}

/// Reads the keys that [`save_signing_keys`] wrote, of which there is at least one.
pub fn load_signing_keys(path: &Path) -> Result<Vec<SigningKey>, ConfigError> {
    let contents = read_private_file(path)?;
    match contents.as_chunks() {
        (seeds @ [_, ..], []) => Ok(seeds.iter().map(SigningKey::from_bytes).collect()),
        _ => Err(format!("signing key has {} bytes, expected 32 for each key", contents.len()))
            .with_path(path),
    }
}

/// Reads and validates the trust root at `path`.
pub fn load_trust_root(path: &Path) -> Result<Genesis, ConfigError> {
    read_json(path)
}
