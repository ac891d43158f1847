//! The client's configuration.

use std::{collections::BTreeMap, env, path::PathBuf, sync::Arc, time::Duration};

use tokio_rustls::TlsConnector;
use zledger_config::{ClusterFile, Credential, load_client_tls};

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
    /// The ledger's trust root. Defaults to `trust-root.json` next to `ca_certificate`.
    pub trust_root: PathBuf,
    /// Whether the client verifies each receipt. Turn it off only if the caller does that itself.
    pub verifies_receipts: bool,
    /// Where `min_checkpoint` is kept for later processes; `None` keeps it only in memory. Defaults
    /// to `$ZLEDGER_STATE_DIRECTORY`, or else to `client-state` next to `ca_certificate`.
    pub state_directory: Option<PathBuf>,
    /// Names that state. Defaults to the name of `certificate` without its suffix.
    pub credential_name: String,
    /// For each region name, its replicas' URLs in index order, such as `https://10.0.0.1:7100`.
    pub regions: BTreeMap<String, Vec<String>>,
    /// How long one call may take, retries included. Defaults to 10 s.
    pub timeout: Duration,
    /// How long a replica may leave an HTTP/2 ping unanswered before the client fails over. It
    /// must exceed the round-trip time to the farthest region. Defaults to 400 ms.
    pub liveness_timeout: Duration,
}

impl ClientConfig {
    /// Builds a configuration with the defaults.
    pub fn new(
        ca_certificate: impl Into<PathBuf>,
        certificate: impl Into<PathBuf>,
        key: impl Into<PathBuf>,
        regions: BTreeMap<String, Vec<String>>,
    ) -> Self {
        let (ca_certificate, certificate) = (ca_certificate.into(), certificate.into());
        let state_directory =
            env::var_os("ZLEDGER_STATE_DIRECTORY").filter(|string| !string.is_empty());
        let state_directory = state_directory
            .map_or_else(|| ca_certificate.with_file_name("client-state"), PathBuf::from);
        Self {
            trust_root: ca_certificate.with_file_name("trust-root.json"),
            verifies_receipts: true,
            state_directory: Some(state_directory),
            credential_name: certificate.file_stem().unwrap_or_default().display().to_string(),
            ca_certificate,
            certificate,
            key: key.into(),
            regions,
            timeout: Duration::from_secs(10),
            liveness_timeout: Duration::from_millis(400),
        }
    }

    /// Builds the configuration of the credential called `name` in `cluster`, such as `bank-17`.
    pub fn from_cluster_file(cluster: &ClusterFile, name: &str) -> Result<Self, Error> {
        let Credential { certificate, key } = cluster.find_credential(name).ok_or_else(|| {
            Error::InvalidArgument(format!("the cluster file has no credential {name:?}"))
        })?;
        let regions = cluster.regions.iter().map(|(name, region)| {
            (name.clone(), region.replicas.iter().map(|replica| replica.url.clone()).collect())
        });
        Ok(Self {
            trust_root: cluster.trust_root.clone(),
            credential_name: name.to_owned(),
            ..Self::new(&cluster.ca_certificate, certificate, key, regions.collect())
        })
    }

    pub(crate) fn build_tls_connector(&self) -> Result<TlsConnector, Error> {
        let credential =
            Credential { certificate: self.certificate.clone(), key: self.key.clone() };
        let mut tls = load_client_tls(&self.ca_certificate, &credential)
            .map_err(|error| Error::InvalidArgument(error.to_string()))?;
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Ok(TlsConnector::from(Arc::new(tls)))
    }
}
