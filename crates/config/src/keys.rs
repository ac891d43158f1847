//! The files of the replicas' signing keys, and of the trust root that lists their public keys.

use std::path::Path;

use zledger_types::{Genesis, SigningKey};

use crate::error::{ConfigError, PathContext};
use crate::files::{Access, read_json, read_private_file, write_file};

/// Returns a new key from a cryptographically secure generator.
pub fn generate_signing_key() -> SigningKey {
    SigningKey::from_bytes(&rand::random())
}

/// Writes the 32-byte seed of `key` to a file that only the owner can read.
pub fn save_signing_key(path: &Path, key: &SigningKey) -> Result<(), ConfigError> {
    write_file(path, key.as_bytes(), Access::OwnerOnly)
}

/// Reads a key that [`save_signing_key`] wrote.
pub fn load_signing_key(path: &Path) -> Result<SigningKey, ConfigError> {
    let seed = <[u8; 32]>::try_from(read_private_file(path)?)
        .map_err(|contents| format!("signing key has {} bytes, expected 32", contents.len()))
        .with_path(path)?;
    Ok(SigningKey::from_bytes(&seed))
}

/// Reads and validates the trust root at `path`.
pub fn load_trust_root(path: &Path) -> Result<Genesis, ConfigError> {
    read_json(path)
}
