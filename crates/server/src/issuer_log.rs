//! Logs which clients have switched while the certificate authority is being replaced.

use std::collections::BTreeSet;
use std::sync::Mutex;

use rustls::pki_types::CertificateDer;
use zledger_config::{ServerConfig, load_certificates, read_issuer_name};
use zledger_types::{ClientIdentity, CredentialId, MAX_CREDENTIAL_COUNT};

/// Logs each pair of a credential and an issuer once, if `ca_certificate` has several authorities.
pub(crate) struct IssuerLog(Option<Mutex<BTreeSet<(CredentialId, String)>>>);

impl IssuerLog {
    pub fn new(config: &ServerConfig) -> anyhow::Result<Self> {
        Ok(Self((load_certificates(&config.ca_certificate)?.len() > 1).then(Mutex::default)))
    }

    pub fn record_client(&self, identity: &ClientIdentity, certificate: &CertificateDer<'_>) {
        let Some(logged) = &self.0 else { return };
        let Some(issuer) = read_issuer_name(certificate) else { return };
        let ClientIdentity { principal, credential, .. } = *identity;
        let mut logged = logged.lock().expect("a panic stops the process");
        if logged.len() < 2 * MAX_CREDENTIAL_COUNT && logged.insert((credential, issuer.clone())) {
            tracing::info!(%principal, %credential, issuer, "first connection with this issuer");
        }
    }
}
