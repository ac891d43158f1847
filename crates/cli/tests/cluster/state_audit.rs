//! An auditor replays from one certified state root to another, across an outage.

use std::fs;

use serde_json::Value;
use zledger_client::api::{LinkMode, OutcomeStatus};

use crate::compatibility::start_set_with_options;
use crate::support::{TestCluster, build_transfer, enable_state_roots, run_command, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];

async fn export_and_replay(cluster: &TestCluster, name: &str, options: &str) -> Value {
    cluster
        .run_text(&format!("audit export --cluster cluster.json --output {name}{options}"))
        .await;
    cluster.run_json(&format!("audit replay {name} --trust-root trust-root.json")).await
}

async fn wait_for_new_roots(cluster: &TestCluster) {
    let operator = cluster.get_client("operator");
    for region in REGIONS {
        let height = operator.get_status(region).await.unwrap().height;
        wait_until("a root covers all blocks so far", async || {
            cluster.open_account(&format!("{region}:2:1"), 0).await;
            operator.get_status(region).await.unwrap().storage.state_root_height > Some(height)
        })
        .await;
    }
}

/// A replica that has executed old blocks with this release must compute the same root as one that
/// has their results from `release`.
async fn check_roots_of_release(release: &str) {
    let cluster = start_set_with_options(release, |_| {}).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    cluster.run_text("admin activate-version 4 --timeout 60").await;
    let recent = export_and_replay(&cluster, "recent", " --from-state").await;
    let whole = export_and_replay(&cluster, "whole", "").await;
    for region in REGIONS {
        let height = &recent["regions"][region]["start_root_height"];
        assert!(height.is_u64(), "{recent}");
        assert_eq!(&whole["regions"][region]["last_root_height"], height, "{whole}");
    }
    let replicas = cluster.topology.list_replicas();
    cluster.kill_replicas(&replicas).await;
    for replica in &replicas {
        for entry in cluster.load_config(replica).data_directory.read_dir().unwrap() {
            let entry = entry.unwrap();
            let name = entry.file_name().into_string().unwrap();
            if name.starts_with("derived-") || name.starts_with("snapshot-") {
                std::fs::remove_file(entry.path()).unwrap();
            }
        }
    }
    cluster.restart_replicas(&replicas).await;
    // Each replica compares the earlier root before it signs this one.
    export_and_replay(&cluster, "rebuilt", " --from-state").await;
    for region in REGIONS {
        assert_eq!(cluster.get_newest_status(region).await.storage.quarantine, None);
    }
}

#[tokio::test]
async fn ledger_of_release_0_1_0_gains_roots_over_its_whole_history() {
    check_roots_of_release("0.1.0").await;
}

#[tokio::test]
async fn ledger_of_release_0_2_0_gains_roots_over_its_whole_history() {
    check_roots_of_release("0.2.0").await;
}

#[tokio::test]
async fn ledger_of_release_0_3_0_gains_roots_over_its_whole_history() {
    check_roots_of_release("0.3.0").await;
}

#[tokio::test]
async fn replay_starts_at_a_state_root_and_recomputes_the_later_ones() {
    let cluster = TestCluster::start_with_options(&REGIONS, 3, enable_state_roots).await;
    for region in REGIONS {
        cluster.open_account(&format!("{region}:1:1"), 1000).await;
    }
    cluster.settle_transfer("sg:1:1", "fra:1:1", 10).await;
    cluster.settle_transfer("fra:1:1", "sg:1:1", 20).await;
    // The export must start after checkpoint 1.
    cluster.wait_for_checkpoint("sg", |_| true).await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("sg is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
    // The state has holds in closed channel batches and in the open one, and some are cancelled.
    let holds = Vec::from_iter(
        (0..300).map(|index| build_transfer("sg:1:1", ["fra:1:1", "fra:1:9"][index % 2], 1)),
    );
    futures_util::future::join_all(holds.iter().map(|hold| cluster.send_transfer(hold))).await;
    let cancel = async |index: usize| {
        let outcome = cluster.get_client("bank-1").cancel_transfer("sg", holds[index].id).await;
        assert_eq!(outcome.unwrap().status, OutcomeStatus::Refunded);
    };
    cancel(10).await;
    let first = export_and_replay(&cluster, "recent", " --from-state").await;
    assert_eq!(first["channels"][0]["open_count"], 299, "{first}");

    cancel(20).await;
    wait_for_new_roots(&cluster).await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_conservation().await;
    wait_for_new_roots(&cluster).await;
    let recent = export_and_replay(&cluster, "recent", "").await;
    let whole = export_and_replay(&cluster, "whole", "").await;
    for region in REGIONS {
        let [first, recent, whole] =
            [&first, &recent, &whole].map(|value| &value["regions"][region]);
        assert!(whole["start_root_height"].is_null() && recent["start_root_height"].is_u64());
        assert_eq!(first["start_root_height"], recent["start_root_height"]);
        assert!(recent["root_count"].as_u64() >= Some(2), "{recent}");
        assert!(recent["root_count"].as_u64() < whole["root_count"].as_u64());
        assert!(recent["event_count"].as_u64() < whole["event_count"].as_u64());
    }
    assert_eq!(recent["channels"], whole["channels"]);
    assert_eq!(recent["channels"][0]["released_count"], 149);
    let number = crate::auditing::tables::check_table_sums(&cluster, "whole").await;
    let command = "audit replay recent --trust-root trust-root.json --balances recent.csv";
    assert!(cluster.run_failing(&format!("{command} --checkpoint 1")).await.contains("not cover"));
    let recent_number = cluster.run_json(command).await["tables"]["checkpoint"].as_u64().unwrap();
    assert!(recent_number <= number);
    let command = "audit replay whole --trust-root trust-root.json --balances whole.csv";
    cluster.run_json(&format!("{command} --checkpoint {recent_number}")).await;
    let read_file = |name| fs::read_to_string(cluster.get_directory().join(name)).unwrap();
    assert_eq!(read_file("recent.csv"), read_file("whole.csv"));

    let error = cluster
        .run_failing("audit export --cluster cluster.json --output whole --from-state")
        .await;
    assert!(error.contains("starts at the first blocks"), "{error}");
    // The last byte of each page: the state, the accounts, and the channel batches.
    let (directory, mut offset) = (cluster.get_directory(), 0);
    let original = fs::read(directory.join("recent/sg.state")).unwrap();
    while let Some(length) = original[offset..].first_chunk() {
        offset += 4 + u32::from_le_bytes(*length) as usize;
        // Byte 3 of a page of channel batches is in its first sequence number, which a rule checks.
        for index in [offset - 1, offset - u32::from_le_bytes(*length) as usize + 3] {
            let mut bytes = original.clone();
            bytes[index] ^= 1;
            fs::write(directory.join("recent/sg.state"), bytes).unwrap();
            let command = "audit replay recent --trust-root trust-root.json --json";
            let output = run_command(directory, command).await;
            assert!(
                String::from_utf8_lossy(&output.stdout).contains("hash_mismatch"),
                "{output:?}"
            );
        }
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn state_is_exported_while_a_minority_hangs() {
    let cluster = TestCluster::start(&["sg"], 5).await;
    cluster.open_account("sg:1:1", 1000).await;
    let mut followers = cluster.list_leader_first("sg").await.split_off(1);
    followers.sort();
    for follower in &followers[2..] {
        cluster.controller.pause(follower).await.unwrap();
    }
    let report = export_and_replay(&cluster, "recent", " --from-state --timeout 60").await;
    assert_eq!(report["regions"]["sg"]["account_count"], 1, "{report}");
}

#[tokio::test]
async fn transfers_between_the_start_roots_have_their_decision_and_are_not_unmatched() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("fra:1:1", 0).await;
    cluster.run_text("audit export --output period --from-state --timeout 60").await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 10).await;
    let refused = build_transfer("sg:1:1", "fra:1:9", 1);
    cluster.send_transfer(&refused).await;
    assert_eq!(cluster.wait_until_final(&refused).await.0, OutcomeStatus::Refunded);
    let get_path = |name: &str| cluster.get_directory().join(name);
    let decision_height = cluster.get_newest_status("fra").await.height;
    wait_until("fra offers a state that has both decisions", async || {
        _ = fs::remove_dir_all(get_path("later"));
        let report = export_and_replay(&cluster, "later", " --from-state --timeout 60").await;
        report["regions"]["fra"]["start_root_height"].as_u64() >= Some(decision_height)
    })
    .await;

    // The export is then one in which fra has captured its state after both decisions.
    let [mut manifest, mut later]: [Value; 2] = ["period/manifest.json", "later/manifest.json"]
        .map(|name| zledger_config::read_json(&get_path(name)).unwrap());
    for member in ["regions", "start_roots"] {
        manifest[member][1] = later[member][1].take();
    }
    zledger_config::write_json(&get_path("period/manifest.json"), &manifest).unwrap();
    for name in ["fra.state", "fra.blocks"] {
        fs::copy(get_path("later").join(name), get_path("period").join(name)).unwrap();
    }
    for region in REGIONS {
        let height = cluster.get_newest_status(region).await.height;
        cluster.open_account(&format!("{region}:1:3"), 0).await;
        cluster
            .wait_for_checkpoint("sg", |it| {
                it.heads.get(region).is_some_and(|head| head.height > height)
            })
            .await;
    }
    cluster.run_text("audit export --output period --timeout 60").await;
    let command = "audit replay period --trust-root trust-root.json --transfers transfers.csv";
    let channel = cluster.run_json(command).await["channels"][0].take();
    assert_eq!([&channel["unmatched_count"], &channel["before_start_count"]], [0, 2], "{channel}");
    let table = fs::read_to_string(get_path("transfers.csv")).unwrap();
    assert!(table.contains(",settled,,credited,") && table.contains(",refused,"), "{table}");
}
