//! Polls every replica.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use jiff::Timestamp;
use zledger_client::api::{ProblemCode, Status};
use zledger_client::{Client, ClientConfig, Error};

use crate::{Observer, Overview};

/// A replica that needs longer than this for its own status is reported as unreachable, unless all of
/// its region does and the client has a longer probe timeout.
const MAX_REPLICA_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts the error of a replica that runs, but refuses the credential.
pub(crate) const REFUSAL_PREFIX: &str = "Forbidden (HTTP 403): ";

/// A connection to each replica of a ledger.
pub struct Monitor {
    /// By region, each replica's URL and its pinned client.
    pub(crate) replicas: BTreeMap<String, Vec<(String, Client)>>,
    pub(crate) observer: Observer,
}

impl Monitor {
    /// Loads the credential. Connections open on demand.
    pub fn new(config: &ClientConfig) -> Result<Self, Error> {
        let client = Client::new(config)?;
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (name, urls) in &config.regions {
            for (index, url) in urls.iter().enumerate() {
                let replica = (url.clone(), client.pin_replica(name, index)?);
                replicas.entry(name.clone()).or_default().push(replica);
            }
        }
        Ok(Self { replicas, observer: Observer::default() })
    }

    /// Asks all replicas at once for their status.
    pub async fn poll_overview(&mut self) -> Overview {
        // Replies describe this moment, however long an unreachable replica delays the result.
        let (time, instant) = (Timestamp::now(), Instant::now());
        let queries = self.replicas.iter().map(|(name, replicas)| query_region(name, replicas));
        let replies = self.replicas.keys().cloned().zip(join_all(queries).await).collect();
        self.observer.record_poll(time, instant, replies)
    }
}

async fn query_region(
    name: &str,
    replicas: &[(String, Client)],
) -> Vec<(String, Result<Status, String>)> {
    let query_replicas = |get_timeout: fn(&Client) -> Duration| {
        join_all(
            replicas.iter().map(|(_, it)| query_replica(name, it.with_timeout(get_timeout(it)))),
        )
    };
    let mut replies = query_replicas(|it| it.get_timeout().min(MAX_REPLICA_TIMEOUT)).await;
    if replies.iter().all(Result::is_err)
        && replicas.iter().any(|(_, it)| it.get_probe_timeout() > MAX_REPLICA_TIMEOUT)
    {
        replies = query_replicas(Client::get_probe_timeout).await;
    }
    replicas.iter().map(|(url, _)| url.clone()).zip(replies).collect()
}

pub(crate) async fn query_replica(region: &str, client: Client) -> Result<Status, String> {
    match client.get_status(region).await {
        Ok(status) if status.region.as_str() == region => Ok(status),
        Ok(status) => Err(format!("the URL leads to region {}; expected {region}", status.region)),
        Err(error) if error.is_certificate_refused() => Err(format!("{REFUSAL_PREFIX}{error}")),
        Err(Error::Unavailable(cause)) => Err(cause),
        Err(Error::Refused(problem)) if problem.code == ProblemCode::Forbidden => {
            Err(format!("{REFUSAL_PREFIX}{}", problem.detail))
        }
        Err(error) => Err(error.to_string()),
    }
}
