//! One replica's process and data directory.
//!
//! No process outlives the supervisor. Dropping a [`ChildProcess`] kills it, which covers normal
//! shutdown and unwinding. On Linux the kernel kills it when the spawning thread ends, which covers
//! an abort and SIGKILL. Both use SIGKILL, which also ends a paused process.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use zledger_storage::Reclaimer;

use crate::control::ReplicaAction;
use crate::directory::ReplicaPaths;
use crate::disk;
use crate::log_tail::read_log_tail;
use crate::options::{ClusterOptions, ReplicaName};
use crate::parent_death::set_supervisor;
use crate::status::{ProcessState, ReplicaExit};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_RECORDED_EXITS: usize = 16;

/// A replica across all its processes. It must be used from the supervisor's thread only.
pub(crate) struct ReplicaProcess {
    name: ReplicaName,
    binary: PathBuf,
    environment: Vec<(OsString, OsString)>,
    paths: ReplicaPaths,
    /// Present exactly in the states `Running` and `Paused`.
    child: Option<ChildProcess>,
    state: ProcessState,
    peak_rss_bytes: u64,
    exits: VecDeque<ReplicaExit>,
    /// Frees the files of the last wipe.
    reclaimer: Option<Reclaimer>,
}

/// What [`ReplicaProcess::observe_state`] found.
pub(crate) struct Observation {
    pub(crate) state: ProcessState,
    pub(crate) pid: Option<u32>,
    pub(crate) peak_rss_bytes: u64,
    pub(crate) exits: Vec<ReplicaExit>,
}

impl ReplicaProcess {
    /// Returns a replica that has no process yet.
    pub(crate) fn new(name: ReplicaName, options: &ClusterOptions, paths: ReplicaPaths) -> Self {
        Self {
            name,
            binary: options.binary.clone(),
            environment: options.environment.clone(),
            paths,
            child: None,
            state: ProcessState::Killed,
            peak_rss_bytes: 0,
            exits: VecDeque::new(),
            reclaimer: None,
        }
    }

    pub(crate) fn extend_environment(&mut self, variables: [(OsString, OsString); 2]) {
        self.environment.extend(variables);
    }

    /// Stops or continues a process whose state is `Running`, and keeps that state.
    pub(crate) fn set_scheduled(&self, is_scheduled: bool) -> io::Result<()> {
        let child = self.child.as_ref().filter(|_| self.state == ProcessState::Running);
        let signal = if is_scheduled { Signal::CONT } else { Signal::STOP };
        child.map_or(Ok(()), |child| child.send_signal(signal))
    }

    pub(crate) fn observe_state(&mut self) -> Result<Observation> {
        self.refresh_state()?;
        Ok(Observation {
            state: self.state,
            pid: self.child.as_ref().map(ChildProcess::get_pid),
            peak_rss_bytes: self.peak_rss_bytes,
            exits: self.exits.iter().cloned().collect(),
        })
    }

    pub(crate) async fn apply_action(&mut self, action: ReplicaAction) -> Result<()> {
        self.refresh_state()?;
        match action {
            ReplicaAction::Kill => self.kill().await,
            ReplicaAction::Stop => self.stop().await,
            ReplicaAction::Pause => self.pause().await,
            ReplicaAction::Resume => self.resume(),
            ReplicaAction::Restart => self.restart().await,
            ReplicaAction::Wipe => self.wipe().await,
            ReplicaAction::SaveDisk => self.save_disk().await,
            ReplicaAction::RestoreDisk => self.restore_disk().await,
            ReplicaAction::CorruptDisk => self.corrupt_disk().await,
        }
    }

    /// Empties the data directory, and runs `zledger server --format MODE` on it.
    pub(crate) async fn format_disk(&mut self, mode: &str) -> Result<()> {
        let directory = self.paths.data_directory.clone();
        let reclaimer = tokio::task::spawn_blocking(move || disk::empty_directory(&directory))
            .await?
            .with_context(|| format!("cannot empty {}", self.paths.data_directory.display()))?;
        self.reclaimer = Some(reclaimer);
        let status = self.spawn_server(&["--format", mode])?.wait_for_exit().await?;
        ensure!(
            status.success(),
            "cannot format replica {} ({status}):\n{}",
            self.name,
            read_log_tail(&self.paths.log)
        );
        Ok(())
    }

    /// Records the peak RSS, and an exit that the supervisor did not cause.
    fn refresh_state(&mut self) -> Result<()> {
        let Some(child) = &mut self.child else { return Ok(()) };
        let pid = child.get_pid();
        self.peak_rss_bytes = self.peak_rss_bytes.max(read_peak_rss_bytes(pid).unwrap_or(0));
        if let Some(status) = child.0.try_wait()? {
            if self.exits.len() == MAX_RECORDED_EXITS {
                self.exits.pop_front();
            }
            let log_tail = read_log_tail(&self.paths.log);
            self.exits.push_back(ReplicaExit {
                name: self.name.clone(),
                pid,
                exit_status: status.to_string(),
                log_tail,
            });
            self.child = None;
            self.state = ProcessState::Exited;
        }
        Ok(())
    }

    async fn kill(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            self.state = ProcessState::Killed;
            child.send_signal(Signal::KILL)?;
            child.wait_for_exit().await?;
        }
        Ok(())
    }

    async fn stop(&mut self) -> Result<()> {
        self.resume()?;
        let mut child = self.child.take().expect("a process that was resumed exists");
        self.state = ProcessState::Killed;
        child.send_signal(Signal::TERM)?;
        let status = child.wait_for_exit().await?;
        ensure!(status.success(), "replica {} stopped with {status}", self.name);
        Ok(())
    }

    async fn pause(&mut self) -> Result<()> {
        let child = self.get_child()?;
        child.send_signal(Signal::STOP)?;
        child.wait_until_stopped().await?;
        self.state = ProcessState::Paused;
        Ok(())
    }

    fn resume(&mut self) -> Result<()> {
        self.get_child()?.send_signal(Signal::CONT)?;
        self.state = ProcessState::Running;
        Ok(())
    }

    async fn restart(&mut self) -> Result<()> {
        self.kill().await?;
        self.child = Some(self.spawn_server(&[])?);
        self.state = ProcessState::Running;
        Ok(())
    }

    async fn wipe(&mut self) -> Result<()> {
        self.kill().await?;
        self.format_disk("replacement").await?;
        self.restart().await
    }

    async fn save_disk(&mut self) -> Result<()> {
        let was_running = self.state == ProcessState::Running;
        if was_running {
            self.pause().await?;
        }
        let result =
            copy_directory(&self.paths.data_directory, &self.paths.saved_data_directory).await;
        if was_running {
            self.resume()?;
        }
        result
    }

    async fn restore_disk(&mut self) -> Result<()> {
        ensure!(
            self.paths.saved_data_directory.exists(),
            "replica {} has no saved disk",
            self.name
        );
        self.kill().await?;
        copy_directory(&self.paths.saved_data_directory, &self.paths.data_directory).await?;
        self.restart().await
    }

    async fn corrupt_disk(&mut self) -> Result<()> {
        let (directory, index) = (self.paths.data_directory.clone(), self.name.index);
        tokio::task::spawn_blocking(move || crate::corruption::corrupt_directory(&directory, index))
            .await?
            .with_context(|| format!("cannot corrupt {}", self.paths.data_directory.display()))
    }

    fn get_child(&self) -> Result<&ChildProcess> {
        match &self.child {
            Some(child) => Ok(child),
            None => bail!("replica {} has no process: its state is {}", self.name, self.state),
        }
    }

    fn spawn_server(&self, extra_arguments: &[&str]) -> Result<ChildProcess> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&self.paths.log)
            .with_context(|| format!("cannot open {}", self.paths.log.display()))?;
        let mut command = Command::new(&self.binary);
        command.arg("server").arg("--config").arg(&self.paths.config).args(extra_arguments);
        command.envs(self.environment.iter().cloned());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // In a process group of its own, the replica does not receive the terminal's Ctrl-C.
        command.process_group(0);
        set_supervisor(&mut command);
        Ok(ChildProcess(
            command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?,
        ))
    }
}

/// A child that is killed and reaped on drop.
struct ChildProcess(Child);

impl ChildProcess {
    fn get_pid(&self) -> u32 {
        self.0.id()
    }

    /// Sends `signal`. The child must not have been reaped, or its id might be another process's.
    fn send_signal(&self, signal: Signal) -> io::Result<()> {
        Ok(rustix::process::kill_process(Pid::from_child(&self.0), signal)?)
    }

    async fn wait_for_exit(&mut self) -> io::Result<ExitStatus> {
        loop {
            if let Some(status) = self.0.try_wait()? {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every thread has stopped, or the process has exited, without reaping it.
    async fn wait_until_stopped(&self) -> io::Result<()> {
        let options = WaitIdOptions::STOPPED
            | WaitIdOptions::EXITED
            | WaitIdOptions::NOHANG
            | WaitIdOptions::NOWAIT;
        while rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.0)), options)?.is_none() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

async fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let paths = (source.to_owned(), destination.to_owned());
    tokio::task::spawn_blocking(move || disk::copy_directory(&paths.0, &paths.1))
        .await?
        .with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

fn read_peak_rss_bytes(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? * 1024)
}
