//! `zledger bench` and `zledger demo`.

mod actions;
mod measurements;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use zledger_testbed::{ClusterStatus, Controller};

use crate::support::{BINARY, TestCluster, reserve_processes, wait_for_value};

/// A single region whose balances are tight, so that many debits are rejected for funds.
const SINGLE_REGION: &str = r#"
regions = ["sg"]
replica_count = 3
bank_count = 2
account_count = 50
currencies = ["EUR"]
load = { transfers_per_second = 100, opening_balance = 100, local_reads_per_second = 50, retry_percent = 10 }
"#;

/// Starts `zledger` with `directory` as both its working directory and its temporary directory.
fn spawn_command(directory: &Path, arguments: &[&str]) -> Child {
    let mut command = Command::new(BINARY);
    command.args(arguments).current_dir(directory).env("TMPDIR", directory);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

fn spawn_bench(directory: &Path, scenario: &str, options: &[&str]) -> Child {
    fs::write(directory.join("scenario.toml"), scenario).unwrap();
    spawn_command(
        directory,
        &[&["bench", "scenario.toml", "--report", "report.json"], options].concat(),
    )
}

/// Returns the exit status and the report, and prints the output for a failing test.
async fn finish_bench(child: Child, directory: &Path) -> (ExitStatus, Value) {
    let output = child.wait_with_output().await.unwrap();
    eprintln!(
        "{}{}",
        String::from_utf8_lossy(&output.stderr),
        String::from_utf8_lossy(&output.stdout)
    );
    (
        output.status,
        serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap(),
    )
}

fn list_clusters(directory: &Path) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_dir()).collect()
}

/// Waits until the temporary cluster under `directory` serves.
async fn wait_for_cluster(directory: &Path) -> ClusterStatus {
    wait_for_value("the cluster serves", async || {
        let cluster =
            list_clusters(directory).into_iter().find(|path| path.join("cluster.json").exists())?;
        Controller::new(cluster).get_status().await.ok()
    })
    .await
}

/// Makes `cluster` look like one on other hosts: without a supervisor or data directories.
fn link_client_files(cluster: &TestCluster, directory: &Path) {
    for name in ["cluster.json", "ca.pem", "trust-root.json", "credentials"] {
        symlink(cluster.get_directory().join(name), directory.join(name)).unwrap();
    }
}

fn to_pid(process_id: Option<u32>) -> Pid {
    Pid::from_raw(process_id.unwrap().try_into().unwrap()).unwrap()
}

#[tokio::test]
async fn tiny_scenario_passes_and_leaves_no_data() {
    let (_permit, directory) = (reserve_processes(9).await, tempfile::tempdir().unwrap());
    let child = spawn_bench(directory.path(), include_str!("../../../../scenarios/tiny.toml"), &[]);
    let (status, report) = finish_bench(child, directory.path()).await;
    assert!(status.success() && report["passed"] == true);

    let get_count = |pointer: &str| report.pointer(pointer).and_then(Value::as_u64).unwrap();
    assert!(get_count("/buffered_count") > 8000 && get_count("/refunded_count") > 500);
    assert!(get_count("/cancelled_count") > 0);
    assert_eq!(
        get_count("/credited_count") + get_count("/refunded_count"),
        get_count("/buffered_count")
    );
    for (name, count) in report["checked"].as_object().unwrap() {
        assert_ne!(count, 0, "{name}");
    }
    assert!(report["restart_seconds"].as_f64().unwrap() > 0.0);
    assert!(list_clusters(directory.path()).is_empty());
}

/// Asserts that the run passes, and that all alarms are about `sg` and have one of `kinds`.
async fn check_rewrite_scenario(scenario: &str, process_count: usize, kinds: &[&str]) {
    let (_permit, directory) =
        (reserve_processes(process_count).await, tempfile::tempdir().unwrap());
    let (status, report) =
        finish_bench(spawn_bench(directory.path(), scenario, &[]), directory.path()).await;
    let alarms = report["alarms"].as_array().unwrap();
    assert!(status.success() && report["rewritten_regions"] == json!(["sg"]));
    let is_expected =
        |value: &Value| value["region"] == "sg" && kinds.iter().any(|kind| value["kind"] == *kind);
    assert!(
        alarms.iter().all(is_expected) && report["findings"][0]["region"] == "sg",
        "{alarms:?}"
    );
}

#[tokio::test]
async fn tamper_scenario_raises_the_expected_alarm() {
    check_rewrite_scenario(include_str!("../../../../scenarios/tamper.toml"), 9, &["fork"]).await;
}

/// A single region has no peer, so only the saved receipts can show the rollback.
#[tokio::test]
async fn audit_step_detects_a_restored_region() {
    let steps = r#"step = [
        { action = "save_disk", region = "sg", target = "all" },
        { action = "run", seconds = 1 },
        { action = "restore_disk", region = "sg", target = "all" },
        { action = "audit", region = "sg", target = "all", expect = { alarm = ["sg"] } },
    ]"#;
    check_rewrite_scenario(&format!("{SINGLE_REGION}{steps}"), 3, &["rollback", "fork"]).await;
}

#[tokio::test]
async fn process_actions_keep_every_promise() {
    let (_permit, directory) = (reserve_processes(3).await, tempfile::tempdir().unwrap());
    let steps = r#"step = [
        { action = "save_disk", region = "sg", target = "follower" },
        { action = "isolate", region = "sg", target = "leader" },
        { action = "run", seconds = 1.5 },
        { action = "rejoin", region = "sg", target = "leader" },
        { action = "set_load", batch_size = 20, transfers_per_second = 400 },
        { action = "pause", region = "sg", target = "leader" },
        { action = "run", seconds = 1.5 },
        { action = "resume", region = "sg", target = "all" },
        { action = "kill", region = "sg", target = 0, count = 2 },
        { action = "run", seconds = 1, expect = { writes_refused = ["sg"] } },
        { action = "restart", region = "sg", target = "all" },
        { action = "run", seconds = 1.5 },
    ]"#;
    let child = spawn_bench(directory.path(), &format!("{SINGLE_REGION}{steps}"), &[]);
    let (status, report) = finish_bench(child, directory.path()).await;
    assert!(status.success() && report["checked"]["transfer_count"].as_u64().unwrap() > 500);
}

#[tokio::test]
async fn existing_cluster_can_be_driven_twice_and_a_failed_expectation_fails_the_run() {
    let (cluster, directory) = (TestCluster::start(&["sg"], 3).await, tempfile::tempdir().unwrap());
    let cluster_file = cluster.controller.get_directory().join("cluster.json");
    for (max_seconds, failure_count) in [(1000.0, 0), (0.5, 1)] {
        let steps = format!(
            "step = [{{ action = \"run\", seconds = 1, expect = {{ max_seconds = {max_seconds} }} }}]"
        );
        let options = ["--cluster", cluster_file.to_str().unwrap()];
        let child = spawn_bench(directory.path(), &format!("{SINGLE_REGION}{steps}"), &options);
        let (status, report) = finish_bench(child, directory.path()).await;
        assert_eq!(status.success(), failure_count == 0);
        assert_eq!(report["failed_expectations"].as_array().unwrap().len(), failure_count);
        assert_eq!(report["violations"], Value::Array(Vec::new()));
    }
}

/// Returns an outage with a backlog of 500, between two regions of one replica.
fn create_outage_scenario() -> String {
    let scenario = SINGLE_REGION
        .replace("[\"sg\"]", "[\"sg\", \"fra\"]")
        .replace("replica_count = 3", "replica_count = 1")
        .replace("opening_balance = 100, ", "");
    let steps = r#"step = [
        { action = "cut" },
        { action = "backlog", transfers = 500 },
        { action = "heal" },
        { action = "drain" },
    ]"#;
    format!("{scenario}{steps}")
}

#[tokio::test]
async fn hook_cuts_heals_and_evicts_and_its_failure_fails_the_run() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let directory = tempfile::tempdir().unwrap();
    link_client_files(&cluster, directory.path());
    let run_bench = async |script: &str| {
        let path = directory.path().join("hook");
        // A descriptor that a concurrent test's child inherits would make the file busy.
        let mut command = Command::new("sh");
        command.args(["-c", "printf '#!/bin/sh\\n%s\\n' \"$1\" > \"$0\" && chmod +x \"$0\""]);
        assert!(command.arg(&path).arg(script).status().await.unwrap().success());
        let options = ["--cluster", "cluster.json", "--hook", "hook"];
        let child = spawn_bench(directory.path(), &create_outage_scenario(), &options);
        finish_bench(child, directory.path()).await
    };
    let (status, report) = run_bench("echo no route >&2; exit 3").await;
    let error = report["errors"][0].as_str().unwrap();
    assert!(!status.success() && error.contains("hook cut") && error.contains("no route"));

    let change =
        format!("{BINARY} dev \"$@\" --one-way --dir {}", cluster.get_directory().display());
    let (status, report) =
        run_bench(&format!("echo $* >> calls; [ $1 = evict ] || {change}")).await;
    assert!(status.success());
    assert_eq!(report["backlog_at_heal"]["evicted_replica_count"], 2);
    assert_eq!(report["drain_links"]["sg"]["fra"]["buffered_count"], 500);
    let calls = fs::read_to_string(directory.path().join("calls")).unwrap();
    let mut calls: Vec<_> = calls.lines().collect();
    calls.sort_unstable();
    assert_eq!(calls, ["cut fra sg", "cut sg fra", "evict", "evict", "heal fra sg", "heal sg fra"]);
}

#[tokio::test]
async fn cluster_without_a_supervisor_is_cut_and_healed_from_outside() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let directory = tempfile::tempdir().unwrap();
    link_client_files(&cluster, directory.path());
    let options = ["--cluster", "cluster.json"];
    let mut child = spawn_bench(directory.path(), &create_outage_scenario(), &options);
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        eprintln!("{line}");
        if line.contains("cut the links now") {
            cluster.controller.cut(None, false).await.unwrap();
        } else if line.contains("heal the links now") {
            cluster.controller.heal(None, false).await.unwrap();
        }
    }
    let (status, report) = finish_bench(child, directory.path()).await;
    assert!(status.success());
    let link = &report["drain_links"]["sg"]["fra"];
    assert_eq!(link["buffered_count"], 500);
    assert!((500 * 25..500 * 45).contains(&link["payload_bytes"].as_u64().unwrap()), "{link}");
    assert!(link["goodput_mbit"].as_f64().unwrap() > 0.0);
    for name in ["wan_bytes_per_transfer", "disk_bytes", "restart_seconds", "valid"] {
        assert_eq!(report.get(name), Some(&Value::Null), "{name}");
    }
    assert_eq!(report["backlog_at_heal"]["evicted_replica_count"], 0);
    assert!(report["warnings"].to_string().contains("page cache of 2 of 2 replicas"));
}

#[tokio::test]
async fn replica_that_exits_by_itself_fails_the_run() {
    let (_permit, directory) = (reserve_processes(3).await, tempfile::tempdir().unwrap());
    let scenario = format!("{SINGLE_REGION}step = [{{ action = \"run\", seconds = 300 }}]");
    let child = spawn_bench(directory.path(), &scenario, &[]);
    let replicas = wait_for_cluster(directory.path()).await.replicas;
    kill_process(to_pid(replicas[1].pid), Signal::KILL).unwrap();
    let (status, report) = finish_bench(child, directory.path()).await;
    let error = report["errors"][0].as_str().unwrap();
    assert!(
        !status.success() && error.contains("replica sg-1 exited") && error.contains("serving")
    );
}

#[tokio::test]
async fn interrupted_demo_leaves_no_process_and_no_data() {
    let (_permit, directory) = (reserve_processes(21).await, tempfile::tempdir().unwrap());
    let mut child = spawn_command(directory.path(), &["demo"]);
    let replicas = wait_for_cluster(directory.path()).await.replicas;
    assert_eq!(replicas.len(), 21);
    kill_process(to_pid(child.id()), Signal::INT).unwrap();
    assert!(!child.wait().await.unwrap().success());
    assert!(replicas.iter().all(|replica| test_kill_process(to_pid(replica.pid)).is_err()));
    assert!(list_clusters(directory.path()).is_empty());
}
