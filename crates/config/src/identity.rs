//! The DNS names by which certificates identify clients and replicas.
//!
//! A client is `PRINCIPAL.client.zledger`, such as `bank-17.client.zledger`, and a replica is
//! `replica-INDEX.REGION.zledger`. No principal starts with `replica-`, so the two never overlap.
//! The functions here read names only: the TLS handshake must have verified the certificate.

use std::path::Path;

use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;
use zledger_types::{ClientIdentity, CredentialId, Genesis, Principal};

use crate::error::{ConfigError, PathContext};
use crate::tls::load_certificates;

/// A second name in the certificates that are generated together with the ledger.
pub(crate) const INITIAL_CREDENTIAL_NAME: &str = "initial-credential.invalid";
const IDENTITY_SUFFIX: &str = ".zledger";
const CLIENT_SUFFIX: &str = ".client.zledger";

/// Returns the TLS server name of replica `index` of the region called `region_name`.
pub fn get_replica_server_name(region_name: &str, index: u8) -> String {
    format!("replica-{index}.{region_name}{IDENTITY_SUFFIX}")
}

/// Returns the key of `principal` in [`ClusterFile::credentials`](crate::ClusterFile::credentials).
pub fn get_credential_name(principal: Principal) -> String {
    principal.to_string()
}

/// Returns what a client's certificate states, or `None` for any other certificate.
pub fn identify_client(certificate: &CertificateDer<'_>) -> Option<ClientIdentity> {
    let principal = read_identity(certificate)?.strip_suffix(CLIENT_SUFFIX)?.parse().ok()?;
    let is_initial = (EndEntityCert::try_from(certificate).ok()?.valid_dns_names())
        .any(|name| name == INITIAL_CREDENTIAL_NAME);
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(ClientIdentity {
        principal,
        credential: CredentialId::from_public_key(parsed.public_key().raw),
        expires_at_ms: u64::try_from(parsed.validity().not_after.timestamp()).ok()? * 1000,
        is_initial,
    })
}

/// Like [`identify_client`], for the PEM file at `path`.
pub fn read_client_identity(path: &Path) -> Result<ClientIdentity, ConfigError> {
    let identity = identify_client(&load_certificates(path)?[0]);
    identity.ok_or("the certificate names no client role").with_path(path)
}

/// Returns the distinguished name of the authority that signed `certificate`.
pub fn read_issuer_name(certificate: &CertificateDer<'_>) -> Option<String> {
    Some(x509_parser::parse_x509_certificate(certificate).ok()?.1.issuer().to_string())
}

/// Returns the region index and replica index of a certificate that names a replica of a region in
/// `genesis`. The caller checks that the index is not retired.
pub fn identify_replica(genesis: &Genesis, certificate: &CertificateDer<'_>) -> Option<(u8, u8)> {
    let name = read_identity(certificate)?;
    let (index, region_name) =
        name.strip_prefix("replica-")?.strip_suffix(IDENTITY_SUFFIX)?.split_once('.')?;
    let (region, index) = (genesis.find_region(region_name)?, index.parse::<u8>().ok()?);
    (name == get_replica_server_name(region_name, index)).then_some((region.0, index))
}

pub(crate) fn get_client_name(principal: Principal) -> String {
    get_credential_name(principal) + CLIENT_SUFFIX
}

/// Returns the certificate's only DNS name under `.zledger`. Two such names are ambiguous.
pub(crate) fn read_identity(certificate: &CertificateDer<'_>) -> Option<String> {
    let certificate = EndEntityCert::try_from(certificate).ok()?;
    let mut names = certificate.valid_dns_names().filter(|name| name.ends_with(IDENTITY_SUFFIX));
    let name = names.next()?;
    names.next().is_none().then(|| name.to_owned())
}
