//! Certificate signing requests, by which a private key stays on the host that generated it.
//!
//! A request is a standard PKCS #10 PEM file, so a client may also make one with OpenSSL or a
//! hardware module. Only its public key is used: the signer alone chooses the identity. A replica's
//! request also states its public signing key, in a line before the PEM block.

use std::path::{Path, PathBuf};

use rcgen::{CertificateParams, CertificateSigningRequestParams, DnType, KeyPair};
use zledger_types::{Principal, PublicKey};

use crate::error::{ConfigError, PathContext};
use crate::files::{Access, read_file, read_private_file, write_file};
use crate::keys::{generate_signing_key, load_signing_key, save_signing_key};
use crate::layout::{ReplicaFiles, get_request_path};

const SIGNING_KEY_PREFIX: &str = "Signing key: ";

/// A request whose signature is valid.
pub struct SigningRequest {
    pub(crate) tls_key: rcgen::PublicKey,
    /// Present in a replica's request.
    pub signing_key: Option<PublicKey>,
}

impl SigningRequest {
    /// Reads the request at `path`, and checks that its author has the private key.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = String::from_utf8(read_file(path)?).with_path(path)?;
        let request = CertificateSigningRequestParams::from_pem(&text)
            .map_err(|error| format!("file contains no valid certificate signing request: {error}"))
            .with_path(path)?;
        let signing_key = text.lines().find_map(|line| line.strip_prefix(SIGNING_KEY_PREFIX));
        let signing_key = signing_key.map(serde_json::from_str).transpose().with_path(path)?;
        Ok(Self { tls_key: request.public_key, signing_key })
    }
}

/// Generates `PRINCIPAL.key` in `directory` unless it exists, and returns the path of its request.
pub fn create_client_request(
    directory: &Path,
    principal: Principal,
) -> Result<PathBuf, ConfigError> {
    let name = principal.to_string();
    write_request(directory, &name, &directory.join(format!("{name}.key")), String::new())
}

/// Generates those keys of the replica called `name` that `directory` lacks, and returns the path
/// of its request.
pub fn create_replica_request(directory: &Path, name: &str) -> Result<PathBuf, ConfigError> {
    let ReplicaFiles { credential, signing_key: path, .. } = ReplicaFiles::new(directory);
    if !path.try_exists().with_path(&path)? {
        save_signing_key(&path, &generate_signing_key())?;
    }
    let public_key = PublicKey::from(&load_signing_key(&path)?);
    let public_key = serde_json::to_string(&public_key).with_path(&path)?;
    write_request(directory, name, &credential.key, format!("{SIGNING_KEY_PREFIX}{public_key}\n"))
}

fn write_request(
    directory: &Path,
    name: &str,
    key_path: &Path,
    preamble: String,
) -> Result<PathBuf, ConfigError> {
    if !key_path.try_exists().with_path(key_path)? {
        generate_tls_key(key_path)?;
    }
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    let path = get_request_path(directory, name);
    let request = parameters.serialize_request(&load_tls_key(key_path)?);
    let text = preamble + &request.and_then(|request| request.pem()).with_path(&path)?;
    write_file(&path, text.as_bytes(), Access::Public).map(|()| path)
}

/// Keys are ECDSA P-256, which every TLS stack accepts.
pub(crate) fn generate_tls_key(path: &Path) -> Result<KeyPair, ConfigError> {
    let key = KeyPair::generate().with_path(path)?;
    write_file(path, key.serialize_pem().as_bytes(), Access::OwnerOnly).map(|()| key)
}

pub(crate) fn load_tls_key(path: &Path) -> Result<KeyPair, ConfigError> {
    KeyPair::from_pem(&String::from_utf8_lossy(&read_private_file(path)?)).with_path(path)
}
