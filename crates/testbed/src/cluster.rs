//! The owner of a local cluster.

use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use zledger_config::ClusterFile;

use crate::controller::Controller;
use crate::options::ClusterOptions;
use crate::supervisor;

/// A running cluster. Dropping it kills every replica, and blocks until they have exited.
///
/// The supervisor has a thread and a runtime of its own, for two reasons. Linux ties a child's
/// parent-death signal to the *thread* that spawned it, so all replicas must come from one thread
/// that outlives them. And faults must take effect on time however busy the caller's runtime is.
#[derive(Debug)]
pub struct Cluster {
    directory: PathBuf,
    cluster_file: ClusterFile,
    _supervisor: SupervisorThread,
}

impl Cluster {
    /// Creates the cluster in `options.directory` or resumes the one there, waits until every
    /// replica is ready, and writes `cluster.json`. Dropping the future stops the cluster.
    ///
    /// A replica that exits meanwhile is an error only if its region is left without a majority.
    pub async fn start(mut options: ClusterOptions) -> Result<Self> {
        options.directory = std::path::absolute(&options.directory)
            .with_context(|| format!("invalid cluster directory {:?}", options.directory))?;
        let directory = options.directory.clone();
        let (started_sender, started_receiver) = oneshot::channel();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::Builder::new()
            .name("supervisor".to_owned())
            .spawn(move || supervisor::run_supervisor(options, started_sender, stop_receiver))
            .context("cannot start the supervisor thread")?;
        let supervisor = SupervisorThread { stop_sender: Some(stop_sender), thread: Some(thread) };
        started_receiver.await.context("the supervisor thread panicked")??;
        let cluster_file = ClusterFile::load(&directory.join(ClusterFile::FILE_NAME))?;
        Ok(Self { directory, cluster_file, _supervisor: supervisor })
    }

    /// Returns the absolute path of the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the contents of `cluster.json`, with absolute paths.
    pub fn get_cluster_file(&self) -> &ClusterFile {
        &self.cluster_file
    }

    /// Returns a controller of this cluster.
    pub fn get_controller(&self) -> Controller {
        Controller::new(&self.directory)
    }
}

/// Stops and joins the supervisor thread when dropped.
#[derive(Debug)]
struct SupervisorThread {
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for SupervisorThread {
    fn drop(&mut self) {
        drop(self.stop_sender.take());
        if let Some(thread) = self.thread.take() {
            // The panic hook has already reported a panic of that thread.
            let _ = thread.join();
        }
    }
}
