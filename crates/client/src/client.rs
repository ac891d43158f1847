//! The client handle and its options.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use tokio_rustls::TlsConnector;
use zledger_api::{Outcome, Problem, Uuid};
use zledger_config::load_trust_root;

use crate::{
    ClientConfig, Error,
    checkpoint_file::CheckpointFile,
    coalescing::execute_coalesced_transfer,
    receipts::Verifier,
    region::{ConnectionClass, Region},
    retry::{Call, RetryPolicy},
    spreading::{Spreading, execute_spread_read},
};

/// A client for one credential. Clones are cheap, and share connections and `min_checkpoint`.
#[derive(Clone)]
pub struct Client {
    routes: Arc<Routes>,
    state: Arc<LedgerState>,
    policy: RetryPolicy,
    spreads_reads: bool,
    coalesces_transfers: bool,
}

/// What the client knows about the ledger.
#[derive(Default)]
struct LedgerState {
    min_checkpoint: AtomicU64,
    checkpoint_file: Option<CheckpointFile>,
    verifier: Option<Verifier>,
}

impl LedgerState {
    fn load(config: &ClientConfig) -> Result<Self, Error> {
        if !config.verifies_receipts && config.state_directory.is_none() {
            return Ok(Self::default());
        }
        let genesis = load_trust_root(&config.trust_root)
            .map_err(|error| Error::InvalidArgument(format!("cannot load trust_root: {error}")))?;
        let checkpoint_file = (config.state_directory.as_deref())
            .map(|path| CheckpointFile::locate(path, genesis.id(), &config.credential_name));
        let verifier = config.verifies_receipts.then(|| Verifier::new(genesis));
        Ok(Self { min_checkpoint: AtomicU64::new(0), checkpoint_file, verifier })
    }
}

struct Routes {
    tls: TlsConnector,
    regions: BTreeMap<String, Arc<Region>>,
    /// If set, it gets every request, whichever region the request belongs to.
    pinned: Option<Arc<Region>>,
}

impl Client {
    /// Loads the credential and the trust root. Connections open on demand, in the caller's tokio runtime.
    pub fn new(config: &ClientConfig) -> Result<Self, Error> {
        let tls = config.build_tls_connector()?;
        let mut regions = BTreeMap::new();
        for (name, urls) in &config.regions {
            if urls.is_empty() {
                return Err(Error::InvalidArgument(format!("region {name:?} has no replica URL")));
            }
            let region = Region::new(urls, &tls, Some(config.liveness_timeout))?;
            regions.insert(name.clone(), Arc::new(region));
        }
        Ok(Self {
            routes: Arc::new(Routes { tls, regions, pinned: None }),
            state: Arc::new(LedgerState::load(config)?),
            policy: RetryPolicy {
                timeout: config.timeout,
                retries_enabled: true,
                restarts_timeout: |_| false,
            },
            spreads_reads: true,
            coalesces_transfers: true,
        })
    }

    /// Returns a clone whose calls take at most `timeout`, retries included. One transmission of
    /// a batch or a page over a slow link is not counted.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { policy: RetryPolicy { timeout, ..self.policy }, ..self.clone() }
    }

    /// Returns how long a call may take, retries included.
    pub fn get_timeout(&self) -> Duration {
        self.policy.timeout
    }

    /// Returns how long to wait for a region that may be down: 3 s, or 30% of a timeout above 10 s.
    pub fn get_probe_timeout(&self) -> Duration {
        (self.policy.timeout / 10).max(Duration::from_secs(1)) * 3
    }

    /// Returns a clone that retries until its timeout, or makes one attempt for each call.
    pub fn with_retries(&self, retries_enabled: bool) -> Self {
        Self { policy: RetryPolicy { retries_enabled, ..self.policy }, ..self.clone() }
    }

    /// Returns a clone that sends reads of transfers and proofs above 50 a second to followers,
    /// which is the default, or all of them to the leader. A client without retries never spreads.
    pub fn with_spreading(&self, spreads_reads: bool) -> Self {
        Self { spreads_reads, ..self.clone() }
    }

    /// Returns a clone whose concurrent calls of [`Self::send_transfer`] share batch requests,
    /// which is the default, or each send their own. A client without retries never coalesces.
    pub fn with_coalescing(&self, coalesces_transfers: bool) -> Self {
        Self { coalesces_transfers, ..self.clone() }
    }

    /// Returns a clone that passes the problem of each 429 to `restarts_timeout`. If that returns
    /// true, the call waits for `Retry-After` however long it is, and its timeout starts again.
    pub fn with_timeout_restart(&self, restarts_timeout: fn(&Problem) -> bool) -> Self {
        Self { policy: RetryPolicy { restarts_timeout, ..self.policy }, ..self.clone() }
    }

    /// Returns a client that sends every request to one replica, with retries disabled.
    ///
    /// It opens its own connections, and waits for a hung replica until the call's timeout.
    pub fn pin_replica(&self, region: &str, index: usize) -> Result<Self, Error> {
        let replica = self.get_region(region)?.replicas.get(index).ok_or_else(|| {
            Error::InvalidArgument(format!("region {region:?} has no replica with index {index}"))
        })?;
        self.pin_url(&replica.url)
    }

    /// Like [`Self::pin_replica`], for a replica that the configuration need not list.
    pub fn pin_url(&self, url: &str) -> Result<Self, Error> {
        let tls = self.routes.tls.clone();
        let pinned = Some(Arc::new(Region::new(&[url.to_owned()], &tls, None)?));
        let routes = Arc::new(Routes { tls, regions: BTreeMap::new(), pinned });
        Ok(Self { routes, ..self.with_retries(false) })
    }

    /// Returns the highest checkpoint number that a remote read has returned, or 0.
    pub fn get_min_checkpoint(&self) -> u64 {
        self.state.min_checkpoint.load(Relaxed)
    }

    /// Makes later remote reads return state from `checkpoint` or newer. Use it to restore the
    /// result of [`Client::get_min_checkpoint`] on another machine.
    pub fn raise_min_checkpoint(&self, checkpoint: u64) {
        self.state.min_checkpoint.fetch_max(checkpoint, Relaxed);
    }

    /// Sends any request to `region` and returns the body of its 200 reply. Every method but `GET`
    /// counts as a write.
    pub async fn send_raw_request(
        &self,
        region: &str,
        method: Method,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<Bytes, Error> {
        let (path, is_write) = (parse_path(path.to_owned())?, method != Method::GET);
        let call = Call {
            method,
            path,
            body: body.into(),
            connection_class: ConnectionClass::Single,
            is_write,
            is_coalesced: false,
        };
        self.execute_call(region, &call).await
    }

    /// Returns `min_checkpoint`, raised to what other processes have stored.
    pub(crate) fn load_min_checkpoint(&self) -> Result<u64, Error> {
        if let Some(file) = &self.state.checkpoint_file {
            self.raise_min_checkpoint(file.read_number()?);
        }
        Ok(self.get_min_checkpoint())
    }

    /// Raises `min_checkpoint`, durably.
    pub(crate) async fn store_min_checkpoint(&self, checkpoint: u64) -> Result<(), Error> {
        self.raise_min_checkpoint(checkpoint);
        let state = self.state.clone();
        if state.checkpoint_file.as_ref().map_or(Ok(u64::MAX), CheckpointFile::read_number)?
            >= checkpoint
        {
            return Ok(());
        }
        let store =
            move || state.checkpoint_file.iter().try_for_each(|file| file.raise_number(checkpoint));
        let result = tokio::task::spawn_blocking(store).await;
        result
            .map_err(|error| Error::Unavailable(format!("cannot keep min_checkpoint: {error}")))?
    }

    pub(crate) fn get_verifier(&self) -> Option<&Verifier> {
        self.state.verifier.as_ref()
    }

    /// Returns the region that answers a call to `region`, which a pinned client does not know.
    pub(crate) fn get_answering_region<'a>(&self, region: &'a str) -> Option<&'a str> {
        self.routes.pinned.is_none().then_some(region)
    }

    pub(crate) async fn execute_call(&self, region: &str, call: &Call) -> Result<Bytes, Error> {
        call.execute(self.get_region(region)?, self.policy).await
    }

    pub(crate) async fn send_call<Reply: DeserializeOwned>(
        &self,
        region: &str,
        call: Call,
    ) -> Result<Reply, Error> {
        decode_reply(&call, &self.execute_call(region, &call).await?)
    }

    /// Like [`Self::send_call`], for a small read that a follower may answer within `hedge_delay`.
    pub(crate) async fn send_spread_read<Reply: DeserializeOwned>(
        &self,
        region: &str,
        call: Call,
        spreading: Spreading,
        hedge_delay: Duration,
    ) -> Result<Reply, Error> {
        if !(self.spreads_reads && self.policy.retries_enabled) {
            return self.send_call(region, call).await;
        }
        let region = self.get_region(region)?;
        let body =
            execute_spread_read(&call, region, self.policy, (spreading, hedge_delay)).await?;
        decode_reply(&call, &body)
    }

    /// Like [`Self::send_call`], for a `call` that sends the transfer `id`.
    pub(crate) async fn send_coalesced_transfer(
        &self,
        region: &str,
        call: Call,
        id: Uuid,
    ) -> Result<Outcome<Uuid>, Error> {
        if !(self.coalesces_transfers && self.policy.retries_enabled) {
            return self.send_call(region, call).await;
        }
        execute_coalesced_transfer(&call, id, self.get_region(region)?, self.policy).await
    }

    fn get_region(&self, name: &str) -> Result<&Arc<Region>, Error> {
        let Routes { regions, pinned, .. } = &*self.routes;
        pinned.as_ref().or_else(|| regions.get(name)).ok_or_else(|| {
            let names: Vec<_> = regions.keys().collect();
            Error::InvalidArgument(format!("unknown region {name:?}, expected one of {names:?}"))
        })
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Client")
            .field("regions", &self.routes.regions.keys())
            .field("timeout", &self.policy.timeout)
            .field("retries_enabled", &self.policy.retries_enabled)
            .finish_non_exhaustive()
    }
}

pub(crate) fn decode_reply<Reply: DeserializeOwned>(
    call: &Call,
    body: &[u8],
) -> Result<Reply, Error> {
    // One check of the whole body is much faster than `from_slice`'s check of each string.
    let text = str::from_utf8(body).map_err(serde::de::Error::custom);
    text.and_then(serde_json::from_str).map_err(|error| {
        let cause = format!("cannot decode the reply to {}: {error}", call.path);
        if call.is_write { Error::OutcomeUnknown(cause) } else { Error::InvalidReply(cause) }
    })
}

pub(crate) fn parse_path(path: String) -> Result<http::uri::PathAndQuery, Error> {
    let path = Bytes::from(path);
    http::uri::PathAndQuery::from_maybe_shared(path.clone())
        .map_err(|error| Error::InvalidArgument(format!("invalid path {path:?}: {error}")))
}
