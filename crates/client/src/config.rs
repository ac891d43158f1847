//! The client's configuration.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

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

    /// Builds the configuration of the credential called `name` in `cluster`, such as `bank-17`.
    pub fn from_cluster_file(cluster: &ClusterFile, name: &str) -> Result<Self, Error> {
        let Credential { certificate, key } = cluster.credentials.get(name).ok_or_else(|| {
            Error::InvalidArgument(format!("the cluster file has no credential {name:?}"))
        })?;
        let regions = cluster.regions.iter().map(|(name, region)| {
            (name.clone(), region.replicas.iter().map(|replica| replica.url.clone()).collect())
        });
        Ok(Self::new(&cluster.ca_certificate, certificate, key, regions.collect()))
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
