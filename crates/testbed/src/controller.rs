//! The client of a cluster's control socket.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use zledger_config::ServerConfig;

use crate::control::{self, ReplicaAction, Request};
use crate::directory::ReplicaPaths;
use crate::options::ReplicaName;
use crate::relay::LinkConditions;
use crate::status::{ClusterStatus, Isolation, ReplicaStatus};
use crate::throttle::Throttle;

/// Injects faults into a running cluster and observes it, from any process.
///
/// Each call opens its own connection, so calls may run concurrently. A call returns once its
/// effect is in place. Every fault is idempotent, except for those that start a new process.
#[derive(Clone, Debug)]
pub struct Controller {
    directory: PathBuf,
}

impl Controller {
    /// Returns a controller of the cluster in `directory`. Calls fail unless that cluster runs.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into() }
    }

    /// Returns the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the state of every process and link.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.send_request(Request::GetStatus).await
    }

    /// Returns the disk space that all data directories occupy.
    pub async fn get_disk_bytes(&self) -> Result<u64> {
        self.send_request(Request::GetDiskBytes).await
    }

    /// Drops all datagrams between two regions, or on every link if `between` is `None`. With
    /// `one_way`, it drops only those from the first region to the second.
    pub async fn cut(&self, between: Option<[&str; 2]>, one_way: bool) -> Result<()> {
        self.set_cut(between, one_way, true).await
    }

    /// Undoes [`Self::cut`], with the same meaning of `between` and `one_way`.
    pub async fn heal(&self, between: Option<[&str; 2]>, one_way: bool) -> Result<()> {
        self.set_cut(between, one_way, false).await
    }

    /// Returns the current conditions of a link.
    pub async fn get_link(&self, between: [&str; 2]) -> Result<LinkConditions> {
        self.send_request(Request::GetLink { between: between.map(String::from) }).await
    }

    /// Replaces the conditions of a link in both directions. A cut link stays cut.
    pub async fn set_link(&self, between: [&str; 2], conditions: LinkConditions) -> Result<()> {
        // JSON cannot carry NaN or infinity, so the supervisor could not name such a value.
        conditions.validate()?;
        self.send_request(Request::SetLink { between: between.map(String::from), conditions }).await
    }

    /// Ends the replica's process with SIGKILL.
    pub async fn kill(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::Kill).await
    }

    /// Stops the replica's process with SIGSTOP.
    pub async fn pause(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::Pause).await
    }

    /// Continues a paused process.
    pub async fn resume(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::Resume).await
    }

    /// Kills the replica's process if it has one, and starts another. It does not wait until the
    /// replica is ready, which may need other replicas: see [`Self::wait_until_ready`].
    pub async fn restart(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::Restart).await
    }

    /// Restarts every replica with this `index_cache_bytes`, which lasts until the cluster stops.
    pub async fn restart_with_index_cache(&self, byte_count: u64) -> Result<()> {
        for ReplicaStatus { name, .. } in self.get_status().await?.replicas {
            let path = ReplicaPaths::new(&self.directory, &name).config;
            let config = ServerConfig::load(&path)?;
            ServerConfig { index_cache_bytes: Some(byte_count), ..config }.save(&path)?;
            self.restart(&name).await?;
        }
        Ok(())
    }

    /// Restarts the replica with an empty data directory.
    pub async fn wipe(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::Wipe).await
    }

    /// Copies the data directory aside. A running replica is paused for the duration of the copy,
    /// so the copy is what a crash would have left.
    pub async fn save_disk(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::SaveDisk).await
    }

    /// Restarts the replica with the data directory that [`Self::save_disk`] copied.
    pub async fn restore_disk(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::RestoreDisk).await
    }

    /// Flips bits in the replica's oldest log segment, block results and snapshot. A running
    /// replica keeps running, and finds the corruption with a read or its scrub.
    pub async fn corrupt_disk(&self, replica: &ReplicaName) -> Result<()> {
        self.apply_action(replica, ReplicaAction::CorruptDisk).await
    }

    /// Blocks traffic between the replica and its peers, but not its clients. It requires
    /// [`ClusterOptions::peer_proxies`](crate::ClusterOptions::peer_proxies).
    pub async fn isolate(&self, replica: &ReplicaName, isolation: Isolation) -> Result<()> {
        self.send_request(Request::SetIsolation {
            replica: replica.clone(),
            isolation: Some(isolation),
        })
        .await
    }

    /// Undoes [`Self::isolate`].
    pub async fn rejoin(&self, replica: &ReplicaName) -> Result<()> {
        self.send_request(Request::SetIsolation { replica: replica.clone(), isolation: None }).await
    }

    /// Replaces the limits on the replica's disk and CPU time.
    pub async fn set_throttle(&self, replica: &ReplicaName, throttle: Throttle) -> Result<()> {
        self.send_request(Request::SetThrottle { replica: replica.clone(), throttle }).await
    }

    /// Waits until the replica's `/readyz` answers 200. It fails if the process ends first.
    pub async fn wait_until_ready(&self, replica: &ReplicaName, timeout: Duration) -> Result<()> {
        tokio::time::timeout(
            timeout,
            self.send_request(Request::WaitUntilReady { replica: replica.clone() }),
        )
        .await
        .with_context(|| format!("replica {replica} is not ready after {timeout:?}"))?
    }

    /// Applies `action` to the replica's process.
    pub async fn apply_action(&self, replica: &ReplicaName, action: ReplicaAction) -> Result<()> {
        self.send_request(Request::ApplyAction { replica: replica.clone(), action }).await
    }

    async fn set_cut(&self, between: Option<[&str; 2]>, one_way: bool, is_cut: bool) -> Result<()> {
        let between = between.map(|regions| regions.map(String::from));
        self.send_request(Request::SetCut { between, one_way, is_cut }).await
    }

    async fn send_request<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        control::send_request(&self.directory, &request).await
    }
}
