//! Runs the `zledger` command in a directory, with arguments that contain no spaces.

use std::path::Path;
use std::process::Output;

use serde_json::Value;

use super::{BINARY, TIMEOUT, TestCluster};

/// Runs `zledger` in `directory`, whatever its exit status.
pub async fn run_command(directory: &Path, arguments: &str) -> Output {
    let mut command = tokio::process::Command::new(BINARY);
    command.current_dir(directory).args(arguments.split(' ')).kill_on_drop(true);
    tokio::time::timeout(TIMEOUT, command.output()).await.expect(arguments).unwrap()
}

impl TestCluster {
    /// Runs a command that must succeed in the cluster's directory, and returns its standard output.
    pub async fn run_text(&self, arguments: &str) -> String {
        let output = run_command(self.controller.get_directory(), arguments).await;
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(output.status.success(), "{arguments}: {stdout}{stderr}");
        stdout
    }

    /// Like [`Self::run_text`] with `--json`. Returns the last document of the output.
    pub async fn run_json(&self, arguments: &str) -> Value {
        let stdout = self.run_text(&format!("{arguments} --json")).await;
        serde_json::Deserializer::from_str(&stdout).into_iter().last().unwrap().unwrap()
    }

    /// Runs a command that must fail, and returns its standard output and error.
    pub async fn run_failing(&self, arguments: &str) -> String {
        let output = run_command(self.controller.get_directory(), arguments).await;
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success(), "{arguments}: {text}");
        text
    }
}

/// Asserts that a command failed with `expected` in its standard error.
#[track_caller]
pub fn assert_failure(output: &Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{output:?}");
}
