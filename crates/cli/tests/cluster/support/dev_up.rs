//! A `zledger dev up` process.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::{print_logs_on_panic, wait_for_value};

/// A supervisor process that is terminated on drop.
pub struct DevUp {
    child: Child,
    directory: PathBuf,
}

impl DevUp {
    /// Runs `command`, which must become `zledger dev up` in `directory`, until the cluster serves.
    pub async fn start(mut command: Command, directory: &Path) -> Self {
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let dev_up = Self { child, directory: directory.to_owned() };
        let first_line = tokio::task::spawn_blocking(move || lines.next()).await.unwrap();
        let first_line = first_line.expect("dev up exited before serving").unwrap();
        assert!(first_line.starts_with("Serving"), "{first_line}");
        dev_up
    }

    /// Sends `signal` to the supervisor alone, and waits until it has exited.
    pub async fn stop(mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
        wait_for_value("dev up exits", async || self.child.try_wait().unwrap()).await
    }
}

impl Drop for DevUp {
    fn drop(&mut self) {
        print_logs_on_panic(&self.directory);
        if let Ok(None) = self.child.try_wait() {
            let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
            let _ = self.child.wait();
        }
    }
}
