//! Runs the walk-through of the README as typed. It is the only test of a plain `cargo test` that
//! starts replica processes.

mod cluster {
    #[allow(dead_code, unused_imports, reason = "the target `cluster` uses the rest")]
    pub mod support;
}

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use crate::cluster::support;
use crate::support::{BINARY, DevUp, TIMEOUT, reserve_processes};

const README: &str = include_str!("../../../README.md");
/// Starts a comment that shows the output of the commands before it. `...` matches any text.
const EXPECTATION_PREFIX: &str = "#> ";
const SEPARATOR: &str = "END OF STEP";

#[tokio::test]
async fn readme_walk_through_prints_what_it_shows() {
    let blocks = extract_shell_blocks("Walk-through");
    let (start_command, blocks) = blocks.split_first().expect("the section has shell blocks");
    let (script, expectations) = instrument_script(&blocks.concat());
    assert!(!expectations.is_empty());

    let _permit = reserve_processes(21).await;
    let checkout = tempfile::tempdir().unwrap();
    fs::create_dir_all(checkout.path().join("target/release")).unwrap();
    symlink(BINARY, checkout.path().join("target/release/zledger")).unwrap();
    let build_shell = |script: &str| {
        let mut command = Command::new("bash");
        command.current_dir(&checkout).args(["-e", "-o", "pipefail", "-c", script]);
        command
    };
    let _dev_up = DevUp::start(
        build_shell(&format!("exec {start_command}")),
        &checkout.path().join("target/cluster"),
    )
    .await;

    let log_path = checkout.path().join("output.log");
    let log = fs::File::create(&log_path).unwrap();
    let mut command = tokio::process::Command::from(build_shell(&script));
    let shell = command.stdout(log.try_clone().unwrap()).stderr(log).kill_on_drop(true).status();
    let result = tokio::time::timeout(2 * TIMEOUT, shell).await;
    let output = fs::read_to_string(log_path).unwrap();
    assert!(
        matches!(result, Ok(Ok(status)) if status.success()),
        "{result:?} after this output:\n{output}"
    );
    for (expected, actual) in expectations.iter().zip(output.split(SEPARATOR)) {
        assert!(
            matches_pattern(actual, expected),
            "the README shows\n{expected}\nbut the output is\n{actual}"
        );
    }
}

fn extract_shell_blocks(heading: &str) -> Vec<&'static str> {
    let (_, rest) =
        README.split_once(&format!("## {heading}\n")).expect("the README has the section");
    let section = rest.split("\n## ").next().unwrap();
    section.split("```bash\n").skip(1).map(|block| block.split_once("```").unwrap().0).collect()
}

/// Replaces each expectation with a command that prints [`SEPARATOR`], and returns them in order.
fn instrument_script(script: &str) -> (String, Vec<String>) {
    let (mut instrumented, mut expectations) = (String::new(), Vec::new());
    for line in script.lines() {
        match line.strip_prefix(EXPECTATION_PREFIX) {
            Some(expected) => {
                instrumented += &format!("echo '{SEPARATOR}'\n");
                expectations.push(expected.to_owned());
            }
            None => instrumented += &format!("{line}\n"),
        }
    }
    (instrumented, expectations)
}

/// Returns whether `text` contains the parts of `pattern` between its ellipses, in order.
fn matches_pattern(text: &str, pattern: &str) -> bool {
    pattern
        .split("...")
        .try_fold(text, |rest, part| rest.split_once(part).map(|(_, rest)| rest))
        .is_some()
}
