//! The effects of scenario actions, as the report and the cluster's files show them.

use std::fs;

use serde_json::Value;

use super::{SINGLE_REGION, finish_bench, spawn_bench};
use crate::support::reserve_processes;

/// Three regions of one replica each. Nothing is sent to `va`.
const THREE_REGIONS: &str = r#"
regions = ["sg", "fra", "va"]
replica_count = 1
bank_count = 2
account_count = 200
currencies = ["EUR"]
expect = { max_replica_rss_gib = 3, max_disk_gb = 3, max_restart_seconds = 90, max_checkpoint_covering_backlog_seconds = 90 }
link = [{ between = ["sg", "fra"], rtt_ms = 20, jitter_ms = 2, loss_percent = 1, loss_burst_length = 2, bandwidth_mbit = 100 }]

[load]
transfers_per_second = 50
cross_region_percent = 50
destination_weights = { sg = 1, fra = 1 }
hot_account_count = 3
hot_zipf_exponent = 1
hot_credit_percent = 50
hot_debit_percent = 50
refund_percent = 10
retry_percent = 20
retry_delay_seconds = 0.2
max_amount = "5.00"
local_reads_per_second = 100
status_reads_per_second = 50
"#;

/// Runs `steps` in the directory `cluster`, expects success, and returns the report.
async fn run_steps(directory: &std::path::Path, header: &str, steps: &str) -> Value {
    let _permit = reserve_processes(3).await;
    let scenario = format!("step = [{steps}]{header}");
    let child = spawn_bench(directory, &scenario, &["--dir", "cluster"]);
    let (status, report) = finish_bench(child, directory).await;
    assert!(status.success() && report["passed"] == true);
    report
}

#[track_caller]
fn get_metric(report: &Value, label: &str, region: &str, key: &str) -> f64 {
    let pointer = format!("/phases/{label}/regions/{region}/{key}");
    report.pointer(&pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer}"))
}

#[tokio::test]
async fn oscillation_changes_the_mode_of_its_link_and_set_link_delays_finality() {
    let steps = r#"
        { action = "set_link", between = ["sg", "fra"], rtt_ms = 300 },
        { action = "run", seconds = 2, label = "slow" },
        { action = "set_link", between = ["sg", "fra"], rtt_ms = 20 },
        { action = "oscillate", between = ["sg", "fra"], low_rtt_ms = 600, high_rtt_ms = 900, period_seconds = 2, seconds = 8 },
        { action = "run", seconds = 8, label = "hover", expect = { min_autonomous_entries = 1, max_autonomous_entries = 3, max_held_age_seconds = 60 } },
        { action = "drain", timeout_seconds = 90 },
    "#;
    let report = run_steps(tempfile::tempdir().unwrap().path(), THREE_REGIONS, steps).await;
    for (region, other) in [("sg", "fra"), ("fra", "sg")] {
        assert!(get_metric(&report, "slow", region, "cross_region_final_p50_ms") >= 290.0);
        let entries = format!("autonomous_entries_by_link/{other}");
        assert!(get_metric(&report, "hover", region, &entries) >= 1.0);
    }
}

#[tokio::test]
async fn cuts_backlogs_and_drains_apply_to_the_selected_links() {
    let steps = r#"
        { action = "set_load", region = "va", transfers_per_second = 0 },
        { action = "set_link", between = ["sg", "va"], detour = false },
        { action = "cut", between = ["sg", "fra"], one_way = true },
        { action = "cut", between = ["sg", "va"] },
        { action = "backlog", transfers = 4000, regions = ["sg"] },
        { action = "run", seconds = 4, label = "outage" },
        { action = "heal", between = ["sg", "fra"], one_way = true },
        { action = "drain", between = ["sg", "fra"], until_percent = 50, timeout_seconds = 90 },
        { action = "run", seconds = 1, label = "one_link" },
        { action = "heal" },
        { action = "drain", timeout_seconds = 90 },
    "#;
    let header = THREE_REGIONS.replace("{ sg = 1, fra = 1 }", "[1, 1, 1]");
    let report = run_steps(tempfile::tempdir().unwrap().path(), &header, steps).await;
    assert_eq!(get_metric(&report, "outage", "va", "acknowledged_count"), 0.0);
    assert!(get_metric(&report, "outage", "sg", "acknowledged_count") > 0.0);
    // The backlog for `va` is still held after the other link has drained.
    assert!(get_metric(&report, "one_link", "sg", "max_held_age_seconds") >= 0.5);
    assert!((4000..8000).contains(&report["buffered_count"].as_u64().unwrap()));
}

#[tokio::test]
async fn backlog_drains_over_a_detour_that_flaps_and_loses_its_leaders() {
    let steps = r#"
        { action = "cut", between = ["sg", "fra"] },
        { action = "backlog", transfers = 30_000 },
        { action = "run", seconds = 7, label = "off" },
        { action = "set_link", between = ["sg", "va"], bandwidth_mbit = 4 },
        { action = "set_link", between = ["sg", "fra"], detour = true },
        { action = "drain", until_percent = 10, timeout_seconds = 90 },
        { action = "kill", region = "va", target = "leader" },
        { action = "restart", region = "va", target = "all" },
        { action = "drain", until_percent = 30, timeout_seconds = 90 },
        { action = "kill", region = "sg", target = "leader" },
        { action = "restart", region = "sg", target = "all" },
        { action = "drain", until_percent = 60, timeout_seconds = 90 },
        { action = "set_link", between = ["sg", "fra"], detour = false },
        { action = "set_link", between = ["sg", "fra"], detour = true },
        { action = "drain", timeout_seconds = 90 },
    "#;
    let header = THREE_REGIONS.replace("bandwidth_mbit = 100 }", "detour = false }");
    let report = run_steps(tempfile::tempdir().unwrap().path(), &header, steps).await;
    assert!(get_metric(&report, "off", "sg", "max_held_age_seconds") >= 6.0);
    assert!(report["buffered_count"].as_u64().unwrap() >= 60_000);
}

#[tokio::test]
async fn closed_loop_survives_a_wipe_and_a_restored_disk() {
    let steps = r#"
        { action = "save_disk", region = "sg", target = 1 },
        { action = "set_load", transfers_per_second = "max" },
        { action = "run", seconds = 1, label = "closed" },
        { action = "set_load", transfers_per_second = 100 },
        # These faults do not wait for the recovery from the previous one.
        { action = "restore_disk", region = "sg", target = 1 },
        { action = "run", seconds = 0.2 },
        { action = "restore_disk", region = "sg", target = 1 },
        { action = "wipe", region = "sg", target = 1 },
        { action = "kill", region = "sg", target = 0 },
        { action = "restart", region = "sg", target = 0 },
        { action = "wait_until_ready", region = "sg", target = "all" },
        # Each of these starts must reach the log line that the test reads.
        { action = "restore_disk", region = "sg", target = 1 },
        { action = "run", seconds = 2 },
        { action = "wait_until_ready", region = "sg", target = 1 },
        { action = "restore_disk", region = "sg", target = 1 },
        { action = "run", seconds = 2 },
        { action = "wait_until_ready", region = "sg", target = 1 },
        { action = "wipe", region = "sg", target = 1 },
        { action = "run", seconds = 3 },
        { action = "wait_until_ready", region = "sg", target = 1 },
        { action = "kill", region = "sg", target = 0 },
        { action = "restart", region = "sg", target = 0 },
        { action = "run", seconds = 1 },
    "#;
    let directory = tempfile::tempdir().unwrap();
    let report = run_steps(directory.path(), SINGLE_REGION, steps).await;
    // The closed loop starts 1,024 requests at once; the open loop sends about 800 in all.
    assert!(report["checked"]["transfer_count"].as_u64().unwrap() > 1500);

    // Each start logs the end of the log that it found: new, twice the saved one, and wiped.
    let log = fs::read_to_string(directory.path().join("cluster/replicas/sg-1/server.log"));
    let last_indexes: Vec<u64> = (log.unwrap().lines())
        .filter_map(|line| line.split_once("recovered.last_index=")?.1.split(' ').next())
        .map(|index| index.parse().unwrap())
        .collect();
    assert!(
        matches!(last_indexes[..], [0, .., first, second, 0] if first > 0 && first == second),
        "{last_indexes:?}"
    );
}
