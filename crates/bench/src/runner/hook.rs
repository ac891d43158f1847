//! The operator's program that acts on replicas on other hosts.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

const HOOK_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Hook(pub PathBuf);

impl Hook {
    /// Runs the program with `arguments`, and fails with its stderr unless it succeeds.
    pub async fn run(&self, arguments: &[&str]) -> Result<()> {
        let description = format!("{} {}", self.0.display(), arguments.join(" "));
        let mut command = Command::new(&self.0);
        let output = command.args(arguments).stdin(Stdio::null()).kill_on_drop(true).output();
        let output = (tokio::time::timeout(HOOK_TIMEOUT, output).await)
            .with_context(|| format!("the hook `{description}` ran for over {HOOK_TIMEOUT:?}"))?
            .with_context(|| format!("cannot run the hook `{description}`"))?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "the hook `{description}` ended with {}: {}",
            output.status,
            stderr.trim()
        );
        Ok(())
    }
}
