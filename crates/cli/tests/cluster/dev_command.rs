//! `zledger dev up` and the fault commands.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use rustix::process::{Pid, Signal, kill_process};
use zledger_config::{ClusterFile, ServerConfig};
use zledger_testbed::{ClusterStatus, Controller, ProcessState, ReplicaName};

use crate::support::{
    BINARY, DevUp, Ledger, TIMEOUT, reserve_processes, wait_for_value, wait_until,
};

#[tokio::test]
async fn dev_up_leaves_nothing_running_after_a_signal_and_resumes_its_directory() {
    let _permit = reserve_processes(6).await;
    let root = tempfile::tempdir().unwrap();
    // Longer than a Unix socket address can be.
    let directory = &root.path().join("long-name-".repeat(15));
    let mut dev_up = start_dev_up(directory, "--regions sg,fra --replicas 3").await;
    let cluster_file = load_cluster_file(directory);
    assert_eq!(cluster_file.regions["fra"].banks, (15..=28).collect::<Vec<_>>());
    let ledger = Ledger::new(&cluster_file);
    ledger.open_account("sg:1:1", 100).await;
    ledger.open_account("fra:17:1", 0).await;
    assert_fails(directory, "up", "already running");

    for (round, signal) in (1..).zip([Signal::INT, Signal::KILL, Signal::TERM]) {
        Ledger::new(&load_cluster_file(directory)).settle_transfer("sg:1:1", "fra:17:1", 10).await;
        assert_succeeds(directory, "pause fra 1");
        let pids: Vec<_> =
            get_status(directory).replicas.iter().map(|replica| replica.pid.unwrap()).collect();
        assert!(pids.len() == 6 && pids.iter().all(|&pid| is_alive(pid)));
        let runtime_directory = get_runtime_directory(directory);

        let exit_status = dev_up.stop(signal).await;
        if signal == Signal::KILL {
            wait_until("the kernel has killed the replicas", async || {
                !pids.iter().any(|&pid| is_alive(pid))
            })
            .await;
        } else {
            assert!(exit_status.success() && !runtime_directory.exists());
            assert!(!pids.iter().any(|&pid| is_alive(pid)));
        }
        assert_fails(directory, "cut", "no cluster is running");
        assert_fails(directory, "up --replicas 5", "has regions sg,fra with 3 replicas");

        dev_up = start_dev_up(directory, "").await;
        wait_until("the old runtime directory is removed", async || !runtime_directory.exists())
            .await;
        let ledger = Ledger::new(&load_cluster_file(directory));
        assert_eq!(ledger.get_balances("sg:1:1").await, (100 - 10 * round, 0));
        assert_eq!(ledger.get_balances("fra:17:1").await, (10 * round, 0));
    }
}

#[tokio::test]
async fn replica_commands_replace_processes_and_disks_without_losing_writes() {
    let _permit = reserve_processes(3).await;
    let root = tempfile::tempdir().unwrap();
    let directory = root.path();
    let _dev_up = start_dev_up(directory, "--regions sg --replicas 3").await;
    let ledger = Ledger::new(&load_cluster_file(directory));
    ledger.open_account("sg:1:1", 100).await;
    ledger.open_account("sg:1:2", 0).await;
    let replica = ReplicaName::new("sg", 1);
    let get_replica_status = || get_status(directory).replicas.swap_remove(1);
    assert_fails(directory, "restore-disk sg 1", "no saved disk");

    // Each step is a command, the state after it, and whether the replica keeps its process.
    let steps = [
        ("save-disk", ProcessState::Running, true),
        ("pause", ProcessState::Paused, true),
        ("resume", ProcessState::Running, true),
        ("kill", ProcessState::Killed, false),
        ("restart", ProcessState::Running, false),
        ("wipe", ProcessState::Running, false),
        ("restore-disk", ProcessState::Running, false),
    ];
    for (transfer_count, (command, expected_state, keeps_process)) in (1..).zip(steps) {
        let previous_pid = get_replica_status().pid;
        assert_succeeds(directory, &format!("{command} sg 1"));
        let status = get_replica_status();
        assert_eq!(
            (status.state, status.pid == previous_pid),
            (expected_state, keeps_process),
            "{command}"
        );
        ledger.settle_transfer("sg:1:1", "sg:1:2", 1).await;
        if expected_state == ProcessState::Running {
            Controller::new(directory).wait_until_ready(&replica, TIMEOUT).await.unwrap();
            let client = ledger.pin_client("bank-1", &replica).with_retries(true);
            let account = client.get_account(&"sg:1:2".into()).await.unwrap();
            assert_eq!(account.available, transfer_count.to_string().as_str(), "{command}");
        }
    }
    assert_eq!(get_status(directory).list_exits().count(), 0);
    assert!(Controller::new(directory).get_disk_bytes().await.unwrap() > 0);

    let status = get_replica_status();
    assert!(status.peak_rss_bytes > 0);
    kill_process(Pid::from_raw(status.pid.unwrap().cast_signed()).unwrap(), Signal::KILL).unwrap();
    let exit =
        wait_for_value("the exit is reported", async || get_replica_status().exits.pop()).await;
    assert_eq!((Some(exit.pid), get_replica_status().state), (status.pid, ProcessState::Exited));
    assert_fails(directory, "pause sg 1", "its state is exited");
    assert_fails(directory, "kill sg 3", "region sg has indexes 0 to 2");
    assert_fails(directory, "isolate sg 0", "--peer-proxies");
    ledger.check_conservation().await;
}

#[tokio::test]
async fn link_commands_change_only_the_named_directions_and_values() {
    let _permit = reserve_processes(3).await;
    let root = tempfile::tempdir().unwrap();
    let directory = root.path();
    let _dev_up = start_dev_up(directory, "--replicas 1").await;
    let list_cuts = |command| {
        assert_succeeds(directory, command);
        let links = get_status(directory).links.into_iter().filter(|link| link.is_cut);
        links
            .map(|link| format!("{}>{}", link.source, link.destination))
            .collect::<Vec<_>>()
            .join(" ")
    };
    assert_eq!(list_cuts("cut fra sg --one-way"), "fra>sg");
    assert_eq!(list_cuts("cut sg va"), "sg>va fra>sg va>sg");
    assert_eq!(list_cuts("cut"), "sg>fra sg>va fra>sg fra>va va>sg va>fra");
    assert_eq!(list_cuts("heal va sg"), "sg>fra fra>sg fra>va va>fra");
    assert_eq!(list_cuts("heal"), "");

    assert_succeeds(directory, "set-link sg fra --rtt-ms 320");
    assert_succeeds(directory, "set-link fra sg --loss-percent 0.5");
    assert_fails(
        directory,
        "set-link sg fra --rtt-ms 10 --loss-percent 101",
        "loss_percent is 101",
    );
    assert_fails(directory, "cut sg tokyo", "unknown region \"tokyo\"");
    assert_fails(directory, "cut sg sg", "two different regions");
    let links = get_status(directory).links;
    let conditions: Vec<_> =
        links.iter().map(|link| (link.conditions.rtt_ms, link.conditions.loss_percent)).collect();
    assert_eq!(
        conditions,
        [(320.0, 0.5), (250.0, 0.0), (320.0, 0.5), (150.0, 0.0), (250.0, 0.0), (150.0, 0.0)]
    );

    let ledger = Ledger::new(&load_cluster_file(directory));
    wait_until("sg measures the new round trip", async || {
        ledger.get_link("sg", "fra").await.rtt_ms >= Some(320)
    })
    .await;
    assert!(get_status(directory).links[0].statistics.forwarded_bytes > 0);
}

#[test]
fn dev_up_refuses_invalid_arguments_and_writes_nothing() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path();
    assert_fails(directory, "up --replicas 0", "replica count is 0");
    assert_fails(directory, "up --replicas 10", "replica count is 10");
    assert_fails(directory, "up --banks 0", "bank count is 0");
    assert_fails(directory, "up --regions sg,sg", "region name \"sg\"");
    assert_fails(directory, "up --regions sg,FRA", "region name \"FRA\"");
    assert_fails(directory, "up --regions a,b,c,d,e,f,g,h,i", "region count is 9");
    assert_fails(directory, "up --base-port 65535", "base port is 65535");
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);

    fs::write(directory.join("ca.key"), "unrelated").unwrap();
    assert_fails(directory, "up", "has ca.key but no trust-root.json");
    assert_eq!(fs::read_to_string(directory.join("ca.key")).unwrap(), "unrelated");
}

/// Builds `zledger dev ARGUMENTS --dir DIRECTORY`.
fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("dev").args(arguments.split_whitespace()).arg("--dir").arg(directory);
    command
}

async fn start_dev_up(directory: &Path, arguments: &str) -> DevUp {
    DevUp::start(build_command(directory, &format!("up {arguments}")), directory).await
}

#[track_caller]
fn assert_succeeds(directory: &Path, arguments: &str) -> Output {
    let output = build_command(directory, arguments).output().unwrap();
    assert!(
        output.status.success(),
        "dev {arguments}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    output
}

#[track_caller]
fn assert_fails(directory: &Path, arguments: &str, expected_message: &str) {
    let output = build_command(directory, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected_message),
        "dev {arguments}: {message}"
    );
}

fn get_status(directory: &Path) -> ClusterStatus {
    serde_json::from_slice(&assert_succeeds(directory, "status --json").stdout).unwrap()
}

fn load_cluster_file(directory: &Path) -> ClusterFile {
    ClusterFile::load(&directory.join("cluster.json")).unwrap()
}

fn get_runtime_directory(directory: &Path) -> PathBuf {
    ServerConfig::load(&directory.join("replicas/sg-0/server.toml")).unwrap().runtime_directory
}

/// Returns whether the process has a live thread. An orphan stays a zombie until init reaps it.
fn is_alive(pid: u32) -> bool {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(|thread| {
        fs::read_to_string(thread.path().join("status"))
            .is_ok_and(|status| !status.contains("State:\tZ"))
    })
}
