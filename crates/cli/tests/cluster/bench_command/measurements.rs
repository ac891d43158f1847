//! The realism of a backlog, resource usage, and faults that end a wait.

use serde_json::Value;
use zledger_testbed::ReplicaName;

use super::{SINGLE_REGION, finish_bench, link_client_files, spawn_bench};
use crate::support::{TestCluster, reserve_processes};

/// Returns the scenario header for two regions of `replica_count` replicas.
fn build_two_regions(replica_count: usize) -> String {
    SINGLE_REGION
        .replace("[\"sg\"]", "[\"sg\", \"fra\"]")
        .replace("replica_count = 3", &format!("replica_count = {replica_count}"))
        .replace("opening_balance = 100, ", "")
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn report_has_the_state_of_the_backlog_and_the_usage_of_each_phase() {
    let _permit = reserve_processes(6).await;
    // The system's temporary directory may be in memory.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let steps = r#"step = [
        { action = "cut" },
        { action = "backlog", transfers = 20000 },
        { action = "run", seconds = 3, label = "outage" },
        { action = "heal" },
        { action = "drain" },
        { action = "run", seconds = 0.5 },
        { action = "repeat", steps = 6, count = 1 },
    ]"#;
    let child = spawn_bench(directory.path(), &format!("{}{steps}", build_two_regions(3)), &[]);
    let (status, report) = finish_bench(child, directory.path()).await;
    assert!(status.success());
    let get_metric = |pointer: &str| {
        report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer}"))
    };
    assert_eq!(get_metric("/backlog_at_heal/evicted_replica_count"), 6.0);
    assert!((40.0..40_000.0).contains(&get_metric("/backlog_at_heal/parcel_count")));
    assert!(get_metric("/deferred_work/observed_seconds") >= 0.0);
    assert!(get_metric("/phases/outage/steal_percent") >= 0.0);
    assert_eq!(get_metric("/drains/1/seconds"), get_metric("/drain_seconds"));
    for drain in ["/drains/0", "/drains/1"] {
        assert_eq!(get_metric(&format!("{drain}/credited_count")), 40_000.0);
        assert!(get_metric(&format!("{drain}/checkpoint_covering_backlog_seconds")) > 0.0);
        assert!(get_metric(&format!("{drain}/cost/seconds")) > 0.0);
        assert!(get_metric(&format!("{drain}/deferred_cost/seconds")) >= 0.5);
        // A hold's id alone has 16 bytes, which reach every replica's log.
        for name in ["written_bytes", "threads/executor/cpu_ns"] {
            assert!(get_metric(&format!("{drain}/gross_cost/follower/{name}")) > 16.0, "{name}");
        }
    }
    let region = "/phases/outage_2/regions/sg";
    assert!(get_metric(&format!("{region}/pacer_rate/min")) > 0.0);
    for name in ["cpu_us", "disk_written_bytes", "write_calls"] {
        assert!(get_metric(&format!("{region}/follower/{name}_per_transfer")) > 0.0, "{name}");
    }
    assert_eq!(report.pointer(&format!("{region}/local_p99_ratio")), Some(&Value::Null));
}

#[tokio::test]
async fn backlog_of_sparse_accounts_is_read_back_during_and_after_its_drain() {
    let (_permit, directory) = (reserve_processes(2).await, tempfile::tempdir().unwrap());
    let keys = r#"sparse_account_numbers = true
    expect = { max_feeds_delay_seconds = 120 }
    step = [
        { action = "set_load", refund_percent = 10, history_reads_per_second = 50, history_resends_per_second = 50, proof_reads_per_second = 50 },
        { action = "cut" },
        { action = "backlog", transfers = 2000, batch_size = 4, cancel_percent = 10 },
        { action = "heal" },
        { action = "drain" },
        { action = "run", seconds = 2, label = "after" },
    ]"#;
    let child = spawn_bench(directory.path(), &format!("{}{keys}", build_two_regions(1)), &[]);
    let (status, report) = finish_bench(child, directory.path()).await;
    assert!(status.success());
    for name in ["checkpoint_seconds", "credit_reads_seconds", "feeds_seconds"] {
        assert!(report["deferred_work"][name].as_f64() > Some(0.0), "{name}");
    }
    assert!(report["checked"]["credit_read_count"].as_u64() > Some(50));
    assert!(report["checked"]["feed_credit_count"].as_u64() > Some(1000));
    assert!(report["phases"]["after"]["regions"]["sg"]["history_request_count"].as_u64() > Some(0));
    let account = report["sample_proof"]["transfer"]["debit_account"].as_str().unwrap();
    assert_eq!(account.rsplit_once(':').unwrap().1.len(), 14);
}

#[tokio::test]
async fn replica_of_another_host_that_is_down_is_named_before_the_set_up() {
    let (cluster, directory) = (TestCluster::start(&["sg"], 3).await, tempfile::tempdir().unwrap());
    link_client_files(&cluster, directory.path());
    cluster.controller.kill(&ReplicaName::new("sg", 1)).await.unwrap();
    let scenario = format!("{SINGLE_REGION}step = [{{ action = \"run\", seconds = 1 }}]");
    let child = spawn_bench(directory.path(), &scenario, &["--cluster", "cluster.json"]);
    let (status, report) = finish_bench(child, directory.path()).await;
    let error = report["errors"][0].as_str().unwrap();
    assert!(
        !status.success() && error.starts_with("replica sg-1 at https://127.0.0.1:"),
        "{error}"
    );
}

#[tokio::test]
async fn alarm_ends_a_drain_and_the_next_run_on_that_cluster() {
    let (cluster, directory) =
        (TestCluster::start(&["sg", "fra"], 1).await, tempfile::tempdir().unwrap());
    let cluster_file = cluster.get_directory().join("cluster.json");
    let options = ["--cluster", cluster_file.to_str().unwrap()];
    let steps = r#"step = [
        { action = "save_disk", region = "sg", target = "all" },
        { action = "backlog", transfers = 100 },
        { action = "drain" },
        { action = "cut" },
        { action = "backlog", transfers = 100, regions = ["fra"] },
        { action = "restore_disk", region = "sg", target = "all" },
        { action = "heal" },
        { action = "drain" },
    ]"#;
    let scenario = format!("{}{steps}", build_two_regions(1));
    for key in ["failed_expectations", "errors"] {
        let child = spawn_bench(directory.path(), &scenario, &options);
        let (status, report) = finish_bench(child, directory.path()).await;
        let message = report[key][0].as_str().unwrap();
        assert!(!status.success() && message.ends_with("has stopped region sg"), "{message}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn aged_ledger_with_a_cold_index_reads_one_page_per_transfer() {
    let _permit = reserve_processes(1).await;
    // The index is evicted only from a disk, and the build directory may be in memory.
    let directory = tempfile::tempdir_in("/var/tmp").unwrap();
    let scenario = r#"
        regions = ["sg"]
        replica_count = 1
        bank_count = 2
        account_count = 50
        currencies = ["EUR"]
        age = { transfer_count = 300000, scaled_to_transfer_count = 30000000000, evicts_index = true }
        load = { transfers_per_second = 300 }
        step = [{ action = "run", seconds = 3, label = "aged" }]
    "#;
    let child = spawn_bench(directory.path(), scenario, &[]);
    let (status, report) = finish_bench(child, directory.path()).await;
    assert!(status.success());
    let usage = &report["phases"]["aged"]["regions"]["sg"]["leader"];
    let read_count = usage["index_reads_per_transfer"].as_f64().unwrap();
    assert!((0.5..2.0).contains(&read_count), "{read_count} reads per transfer");
}
