//! Slow disks and too little CPU time, for replicas that know nothing of either.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::options::ReplicaName;

/// The default period of a cgroup's CPU quota.
const CPU_PERIOD: Duration = Duration::from_millis(100);
const MAX_SYNC_DELAY_MS: u64 = 3_600_000;
const LIBRARY_NAME: &str = "sync-delay.so";

/// The limits of one replica, which outlast its restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Throttle {
    /// The extra duration of every sync. It requires
    /// [`ClusterOptions::sync_delays`](crate::ClusterOptions::sync_delays).
    pub sync_delay_ms: u64,
    /// The share of each 100 ms in which the process runs.
    pub cpu_percent: u32,
}

impl Throttle {
    /// No limits.
    pub const NONE: Self = Self { sync_delay_ms: 0, cpu_percent: 100 };

    /// Fails if a field is out of range.
    pub fn validate(self) -> Result<()> {
        let Self { sync_delay_ms, cpu_percent } = self;
        ensure!(
            sync_delay_ms <= MAX_SYNC_DELAY_MS,
            "sync_delay_ms is {sync_delay_ms}, expected 0 to {MAX_SYNC_DELAY_MS}"
        );
        ensure!(
            (1..=100).contains(&cpu_percent),
            "cpu_percent is {cpu_percent}, expected 1 to 100"
        );
        Ok(())
    }

    /// Returns for how long the process runs, and for how long it is then stopped, if it ever is.
    pub(crate) fn get_duty_cycle(self) -> Option<[Duration; 2]> {
        let run_time = CPU_PERIOD * self.cpu_percent / 100;
        (run_time < CPU_PERIOD).then(|| [run_time, CPU_PERIOD - run_time])
    }
}

/// The library that delays syncs, and the file from which it reads each replica's delay.
pub(crate) struct SyncDelays {
    directory: PathBuf,
}

impl SyncDelays {
    /// Compiles the library into a new directory in `cluster_directory`.
    pub(crate) fn build(cluster_directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(cluster_directory)?.join("sync-delays");
        let source = directory.join("sync-delay.c");
        crate::disk::reset_directory(&directory)
            .and_then(|()| fs::write(&source, include_str!("throttle/sync_delay.c")))
            .with_context(|| format!("cannot write {}", source.display()))?;
        let output = (Command::new("cc").args(["-shared", "-fPIC", "-O2", "-o"]))
            .args([directory.join(LIBRARY_NAME), source])
            .output()
            .context("cannot run the C compiler `cc`, which sync_delay_ms requires")?;
        ensure!(output.status.success(), "cc failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(Self { directory })
    }

    pub(crate) fn list_environment(&self, replica: &ReplicaName) -> [(OsString, OsString); 2] {
        [
            ("LD_PRELOAD".into(), self.directory.join(LIBRARY_NAME).into()),
            ("ZLEDGER_SYNC_DELAY_FILE".into(), self.directory.join(replica.to_string()).into()),
        ]
    }

    /// Fails if the process `pid` lacks the library, so that a delay is never silently ignored.
    pub(crate) fn set_delay(
        &self,
        replica: &ReplicaName,
        pid: Option<u32>,
        delay_ms: u64,
    ) -> Result<()> {
        if let Some(pid) = pid.filter(|_| delay_ms > 0) {
            ensure!(
                fs::read_to_string(format!("/proc/{pid}/maps"))?.contains(LIBRARY_NAME),
                "replica {replica} has not loaded {LIBRARY_NAME}, which needs a dynamically linked \
                 binary, and a directory without spaces or colons in its path"
            );
        }
        // A sync in progress would end if it read an empty file.
        let file = tempfile::NamedTempFile::new_in(&self.directory)?;
        fs::write(&file, delay_ms.to_string())?;
        file.persist(self.directory.join(replica.to_string()))?;
        Ok(())
    }
}
