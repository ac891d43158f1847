//! Mutual TLS 1.3 configurations that trust only the deployment's certificate authority.
//!
//! The handshake proves only that the authority issued the other end's certificate. The caller
//! must still identify that certificate, because clients and replicas share the authority.
//!
//! Sessions are never resumed. rustls verifies no certificate in a resumed handshake, and renews the
//! ticket each time, so an expired certificate would be accepted indefinitely.

use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;

use crate::cluster_file::Credential;
use crate::error::{ConfigError, PathContext};
use crate::files::read_file;

/// Builds a client configuration that presents `credential`. It sets no ALPN protocols.
pub fn load_client_tls(
    ca_certificate: &Path,
    credential: &Credential,
) -> Result<rustls::ClientConfig, ConfigError> {
    let mut config = rustls::ClientConfig::builder_with_provider(get_provider())
        .with_protocol_versions(&[&TLS13])
        .expect("ring supports TLS 1.3")
        .with_root_certificates(load_root_store(ca_certificate)?)
        .with_client_auth_cert(
            load_certificates(&credential.certificate)?,
            load_private_key(&credential.key)?,
        )
        .with_path(&credential.key)?;
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// Builds a server configuration that presents `credential` and requires a client certificate. It
/// sets no ALPN protocols.
pub fn load_server_tls(
    ca_certificate: &Path,
    credential: &Credential,
) -> Result<rustls::ServerConfig, ConfigError> {
    let mut config = rustls::ServerConfig::builder_with_provider(get_provider())
        .with_protocol_versions(&[&TLS13])
        .expect("ring supports TLS 1.3")
        .with_client_cert_verifier(load_verifier(ca_certificate)?)
        .with_single_cert(
            load_certificates(&credential.certificate)?,
            load_private_key(&credential.key)?,
        )
        .with_path(&credential.key)?;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

/// Checks that the authority signed the certificate at `path`, and that it is valid now.
pub fn verify_certificate(ca_certificate: &Path, path: &Path) -> Result<(), ConfigError> {
    let chain = load_certificates(path)?;
    (load_verifier(ca_certificate)?.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()))
        .map(drop)
        .map_err(|error| format!("not valid under {}: {error}", ca_certificate.display()))
        .with_path(path)
}

fn load_verifier(ca_certificate: &Path) -> Result<Arc<dyn ClientCertVerifier>, ConfigError> {
    let roots = load_root_store(ca_certificate)?;
    WebPkiClientVerifier::builder_with_provider(roots, get_provider())
        .build()
        .with_path(ca_certificate)
}

/// Returns the cryptography of all TLS connections.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with only cc")]
pub fn get_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn load_root_store(path: &Path) -> Result<Arc<RootCertStore>, ConfigError> {
    let mut store = RootCertStore::empty();
    for certificate in load_certificates(path)? {
        store.add(certificate).with_path(path)?;
    }
    Ok(Arc::new(store))
}

/// Reads the PEM file at `path`, which must have at least one certificate.
pub fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&read_file(path)?)
        .collect::<Result<_, _>>()
        .with_path(path)?;
    if certificates.is_empty() {
        return Err("file contains no PEM certificate").with_path(path);
    }
    Ok(certificates)
}

fn load_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, ConfigError> {
    PrivateKeyDer::from_pem_slice(&read_file(path)?)
        .map_err(|error| format!("file contains no valid PEM private key: {error}"))
        .with_path(path)
}
