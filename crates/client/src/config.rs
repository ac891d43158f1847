//! The client's configuration and TLS setup.

use std::{
    collections::BTreeMap,
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio_rustls::TlsConnector;

use crate::Error;

/// What a [`Client`](crate::Client) needs to reach a cluster.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The PEM file of the cluster's certificate authority.
    pub ca_certificate: PathBuf,
    /// The PEM file of the credential's certificate chain.
    pub certificate: PathBuf,
    /// The PEM file of the credential's private key.
    pub key: PathBuf,
    /// For each region name, its replicas' URLs in index order, such as `https://10.0.0.1:7100`.
    pub regions: BTreeMap<String, Vec<String>>,
    /// How long one call may take, retries included. Defaults to 10 s.
    pub timeout: Duration,
    /// How long a replica may leave an HTTP/2 ping unanswered before the client fails over. It
    /// must exceed the round-trip time to the farthest region. Defaults to 400 ms.
    pub liveness_timeout: Duration,
}

impl ClientConfig {
    /// Builds a configuration with the default timeouts.
    pub fn new(
        ca_certificate: impl Into<PathBuf>,
        certificate: impl Into<PathBuf>,
        key: impl Into<PathBuf>,
        regions: BTreeMap<String, Vec<String>>,
    ) -> Self {
        Self {
            ca_certificate: ca_certificate.into(),
            certificate: certificate.into(),
            key: key.into(),
            regions,
            timeout: Duration::from_secs(10),
            liveness_timeout: Duration::from_millis(400),
        }
    }

    pub(crate) fn build_tls_connector(&self) -> Result<TlsConnector, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(&self.ca_certificate)? {
            roots.add(certificate).map_err(|error| describe_error(&self.ca_certificate, error))?;
        }
        let key = PrivateKeyDer::from_pem_file(&self.key)
            .map_err(|error| describe_error(&self.key, error))?;
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds without cmake"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default protocol versions")
            .with_root_certificates(roots)
            .with_client_auth_cert(read_certificates(&self.certificate)?, key)
            .map_err(|error| describe_error(&self.certificate, error))?;
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Ok(TlsConnector::from(Arc::new(tls)))
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_error(path, error))?;
    if certificates.is_empty() {
        return Err(describe_error(path, "it holds no PEM certificate"));
    }
    Ok(certificates)
}

fn describe_error(path: &Path, cause: impl Display) -> Error {
    Error::InvalidArgument(format!("cannot load {}: {cause}", path.display()))
}
