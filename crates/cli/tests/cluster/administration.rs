//! `zledger admin`: commands are recorded once, reported by region, and take effect.

use std::time::Instant;

use serde_json::json;
use zledger_client::api::OutcomeStatus::{Held, Settled};
use zledger_client::api::{LinkMode, ProblemCode, ReceiptMode, Uuid};
use zledger_testbed::ReplicaName;

use crate::support::{TestCluster, build_transfer, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];

#[tokio::test]
async fn paused_drain_stops_only_incoming_credits_and_survives_a_leader_change() {
    let cluster = TestCluster::start(&REGIONS, 3).await;
    for account in ["sg:1:1", "fra:2:1", "fra:2:2"] {
        cluster.open_account(account, 100).await;
    }
    cluster.run_json("admin drain pause --from sg").await;
    cluster.replace_leader("fra").await;
    let paused = build_transfer("sg:1:1", "fra:2:1", 1);
    cluster.send_transfer(&paused).await;
    for _ in 0..3 {
        cluster.settle_transfer("fra:2:1", "sg:1:1", 1).await;
    }
    cluster.settle_transfer("fra:2:1", "fra:2:2", 1).await;
    assert_eq!(cluster.get_transfer(&paused).await.status, Held);
    let limit = cluster.get_link("fra", "sg").await.drain_limit.unwrap();
    assert_eq!(limit.transfers_per_second, 0);

    cluster.run_json("admin drain slow 50").await;
    assert_eq!(cluster.wait_until_final(&paused).await, (Settled, None));
    cluster.run_json("admin drain resume").await;
    assert_eq!(cluster.run_json("admin show").await["fra"]["drain_limits"], json!({}));

    cluster.run_json("admin drain pause --seconds 1").await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;

    cluster.run_json("audit export --cluster cluster.json --output export").await;
    cluster.run_json("audit replay export --trust-root trust-root.json").await;
    cluster.check_invariants().await;
}

/// A full parcel needs the allowance of 16 s, which is more than one leader's term.
#[tokio::test]
async fn slow_drain_advances_within_its_limit_across_leader_changes() {
    const RATE: u64 = 16;
    // With the default interval, each restart replays the idle time from the log.
    let cluster =
        TestCluster::start_with_options(&REGIONS, 3, |it| it.snapshot_interval = None).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.open_account("fra:2:2", 1000).await;
    cluster.run_json("admin drain pause --from sg").await;
    let requests = Vec::from_iter((0..1000).map(|_| build_transfer("sg:1:1", "fra:2:1", 1)));
    cluster.get_owner("sg:1:1").send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    let start = Instant::now();
    cluster.run_json(&format!("admin drain slow {RATE} --from sg")).await;
    wait_until("a full parcel is credited", async || {
        cluster.replace_leader("fra").await;
        // Each leader has a working link for a part of its term.
        cluster.settle_transfer("fra:2:2", "sg:1:1", 1).await;
        let credited_count = cluster.get_balances("fra:2:1").await.0;
        println!("{credited_count} credited after {:?}", start.elapsed());
        assert!(credited_count <= RATE * (start.elapsed().as_secs() + 1), "{credited_count}");
        credited_count >= 256
    })
    .await;
}

/// A full parcel needs the allowance of 16 s, which only the snapshots carry across the restarts.
#[tokio::test]
async fn slow_drain_advances_across_restarts_from_newer_snapshots() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.open_account("fra:2:2", 1_000_000).await;
    cluster.run_json("admin drain pause --from sg").await;
    let requests = Vec::from_iter((0..1000).map(|_| build_transfer("sg:1:1", "fra:2:1", 1)));
    cluster.get_owner("sg:1:1").send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    cluster.run_json("admin drain slow 16 --from sg").await;
    wait_until("a full parcel is credited", async || {
        let height = cluster.get_newest_status("fra").await.height;
        wait_until("fra has a newer snapshot", async || {
            cluster.settle_transfer("fra:2:2", "sg:1:1", 1).await;
            cluster.has_snapshots("fra", height + 1)
        })
        .await;
        cluster.restart_replicas(&[ReplicaName::new("fra", 0)]).await;
        cluster.get_balances("fra:2:1").await.0 >= 256
    })
    .await;
}

#[tokio::test]
async fn repeated_command_completes_an_unreachable_region_and_changes_nothing_twice() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:2:1", 0).await;
    let (replica, id) = ([ReplicaName::new("fra", 0)], Uuid::new_v4());
    cluster.kill_replicas(&replica).await;
    let command = format!("admin set-link --max-buffered-count 1 --id {id}");
    let error = cluster.run_failing(&format!("{command} --timeout 2")).await;
    assert!(
        error.contains(&format!("not confirmed in fra; repeating it with --id {id}")),
        "{error}"
    );

    let bank = cluster.get_owner("sg:1:1").with_retries(false);
    bank.send_transfer(&build_transfer("sg:1:1", "fra:2:1", 1)).await.unwrap();
    let refusal = bank.send_transfer(&build_transfer("sg:1:1", "fra:2:1", 1)).await.unwrap_err();
    assert!(refusal.has_code(ProblemCode::Overloaded), "{refusal}");

    let changed_height =
        cluster.run_json("admin show --region sg").await["sg"]["changed_height"].take();
    cluster.restart_replicas(&replica).await;
    let report = cluster.run_json(&command).await;
    assert_eq!(report["regions"]["sg"]["position"]["height"], changed_height);
    assert_eq!(cluster.run_json("admin show").await["fra"]["link"]["max_buffered_count"], 1);

    let receipt = cluster.controller.get_directory().join("reply.json");
    std::fs::write(receipt, report["regions"]["sg"].to_string()).unwrap();
    let verdict =
        cluster.run_json("audit verify-receipt reply.json --trust-root trust-root.json").await;
    assert!(verdict.to_string().contains(r#""operator":""#), "{verdict}");

    cluster.run_failing(&format!("admin set-link --max-buffered-count 2 --id {id}")).await;
    cluster.run_failing("admin set-link --leave-rtt-ms 501").await;
    assert_eq!(cluster.run_json("admin show").await["sg"]["changed_height"], changed_height);

    cluster
        .run_json(
            "admin set-link --region sg --enter-rtt-ms 1 --leave-rtt-ms 1 --rtt-window-ms 500",
        )
        .await;
    let has_mode = async |mode| cluster.get_link("sg", "fra").await.mode == mode;
    wait_until("the link is autonomous", async || has_mode(LinkMode::Autonomous).await).await;
    cluster.run_json("admin set-link --region sg --enter-rtt-ms 5000 --leave-rtt-ms 5000").await;
    wait_until("the link is connected", async || has_mode(LinkMode::Connected).await).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn outbox_limit_counts_holds_after_the_last_signing_point() {
    let cluster = TestCluster::start(&REGIONS, 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.kill_replicas(&[ReplicaName::new("fra", 0)]).await;
    let bank = cluster.get_owner("sg:1:1").with_retries(false);
    let send_hold = async || bank.send_transfer(&build_transfer("sg:1:1", "fra:2:1", 1)).await;
    // One bank may use half of the outbox, so each limit admits three more holds.
    for limit in (6..=30).step_by(6) {
        cluster.run_json(&format!("admin set-link --region sg --max-buffered-count {limit}")).await;
        for _ in 0..3 {
            send_hold().await.unwrap();
        }
        let refusal = send_hold().await.unwrap_err();
        assert!(refusal.has_code(ProblemCode::Overloaded), "limit {limit}: {refusal}");
    }
}

#[tokio::test]
async fn repeated_link_command_has_its_outcome_after_a_later_one() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let command = format!("admin set-link --enter-rtt-ms 800 --id {}", Uuid::new_v4());
    let position = cluster.run_json(&command).await["regions"]["sg"]["position"].take();
    cluster.run_json("admin set-link --max-buffered-count 7").await;
    assert_eq!(cluster.run_json(&command).await["regions"]["sg"]["position"], position);
    assert_eq!(cluster.run_json("admin show").await["sg"]["link"]["max_buffered_count"], 7);
    assert!(cluster.run_failing(&command.replace("-ms 800", "-ms 900")).await.contains("409"));
}
