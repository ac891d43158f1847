//! Transfers between `sg` and `fra` that pass through a third region.

use uuid::Uuid;
use zledger_client::Method;
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{LinkMode, LinkRoute, Reason, ReceiptMode, TransferRequest};
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{ClusterOptions, LinkOptions};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const LINK: [&str; 2] = ["sg", "fra"];
const ENDS: [[&str; 2]; 2] = [LINK, ["fra", "sg"]];

/// No link is flushed by the age of its holds, so an autonomous one settles only over a detour.
async fn start_cluster(
    regions: &[&str],
    replica_count: u8,
    customize: impl FnOnce(&mut ClusterOptions),
) -> TestCluster {
    let cluster = TestCluster::start_with_options(regions, replica_count, |options| {
        for (index, first) in regions.iter().enumerate() {
            options.links.extend(regions[..index].iter().map(|second| LinkOptions {
                between: [first, second].map(|name| name.to_string()),
                conditions: create_conditions(20.0),
            }));
        }
        options.link_settings.flush_age_ms = 3_600_000;
        options.link_settings.rtt_window_ms = 2000;
        customize(options);
    })
    .await;
    for region in regions {
        cluster.open_account(&format!("{region}:1:1"), 1000).await;
    }
    cluster
}

fn create_conditions(rtt_ms: f64) -> LinkConditions {
    LinkConditions { rtt_ms, bandwidth_mbit: 100.0, ..LinkConditions::default() }
}

/// Waits until every replica at both ends reports `route` through `via`.
async fn wait_for_route(cluster: &TestCluster, route: LinkRoute, via: Option<&str>) {
    for [region, peer] in ENDS {
        for replica in cluster.topology.list_region_replicas(region) {
            wait_until(&format!("{replica} reports {route} via {via:?}"), async || {
                let status = cluster.get_replica_status(&replica).await;
                status.is_some_and(|status| {
                    let link = &status.links[peer];
                    (link.route, link.via.as_deref()) == (Some(route), via)
                        && link.detour_rtt_ms.is_some() == via.is_some()
                        && (link.mode == LinkMode::Connected) == (route == LinkRoute::Direct)
                })
            })
            .await;
        }
    }
}

/// Sends 10 from `sg` to `fra`, and 3 back.
async fn send_transfers(cluster: &TestCluster) -> [TransferRequest; 2] {
    let requests =
        [build_transfer("sg:1:1", "fra:1:1", 10), build_transfer("fra:1:1", "sg:1:1", 3)];
    for request in &requests {
        assert_outcome(&cluster.send_transfer(request).await, Held, None);
    }
    requests
}

async fn wait_until_settled(cluster: &TestCluster, requests: &[TransferRequest]) {
    for request in requests {
        assert_eq!(cluster.wait_until_final(request).await, (Settled, None));
    }
}

/// Ends a test that has called [`send_transfers`] `round_count` times.
async fn check_balances(cluster: TestCluster, round_count: u64) {
    assert_eq!(cluster.get_balances("sg:1:1").await, (1000 - 7 * round_count, 0));
    assert_eq!(cluster.get_balances("fra:1:1").await, (1000 + 7 * round_count, 0));
    cluster.check_invariants().await;
}

async fn read_metrics(cluster: &TestCluster, region: &str) -> String {
    let client = cluster.get_client("operator");
    let reply = client.send_raw_request(region, Method::GET, "/metrics", "").await.unwrap();
    String::from_utf8(reply.to_vec()).unwrap()
}

#[tokio::test]
async fn transfers_take_a_detour_around_a_cut_link_and_status_shows_it() {
    let cluster = start_cluster(&REGIONS, 1, |_| {}).await;
    wait_for_route(&cluster, LinkRoute::Direct, None).await;
    cluster.controller.cut(Some(LINK), false).await.unwrap();
    let refused = build_transfer("sg:1:1", "fra:1:404", 5);
    cluster.send_transfer(&refused).await;
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    assert_eq!(cluster.wait_until_final(&refused).await, (Refunded, Some(Reason::AccountNotFound)));
    wait_for_route(&cluster, LinkRoute::Detour, Some("va")).await;
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;

    let text = cluster.run_text("status").await;
    let has_row = |prefix: &str| {
        let mut rows = text.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" "));
        rows.any(|row| row.starts_with(prefix))
    };
    assert!(has_row("sg -> fra autonomous DOWN via va"), "{text}");
    assert!(has_row("sg -> va connected up direct"), "{text}");
    assert!(text.contains("transfers take a detour through va"), "{text}");
    let metrics = read_metrics(&cluster, "sg").await;
    let expected =
        r#"zledger_link_route{peer="fra",region="sg",replica="0",route="detour",via="va"} 1"#;
    assert!(metrics.contains(expected), "{metrics}");
    let relayed = cluster.get_link("va", "fra").await;
    assert!(relayed.relayed_bytes > 0 && relayed.received_count == 0, "{relayed:?}");

    cluster.controller.heal(None, false).await.unwrap();
    let requests = send_transfers(&cluster).await;
    wait_for_route(&cluster, LinkRoute::Direct, None).await;
    wait_until_settled(&cluster, &requests).await;
    check_balances(cluster, 3).await;
}

#[tokio::test]
async fn detour_serves_a_one_way_cut_and_a_slow_link() {
    let cluster = start_cluster(&REGIONS, 1, |_| {}).await;
    wait_for_route(&cluster, LinkRoute::Direct, None).await;
    cluster.controller.cut(Some(["fra", "sg"]), true).await.unwrap();
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    wait_for_route(&cluster, LinkRoute::Detour, Some("va")).await;
    cluster.controller.heal(None, false).await.unwrap();
    wait_for_route(&cluster, LinkRoute::Direct, None).await;

    cluster.controller.set_link(LINK, create_conditions(700.0)).await.unwrap();
    wait_for_route(&cluster, LinkRoute::Detour, Some("va")).await;
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    assert!(cluster.get_link("sg", "fra").await.rtt_ms > Some(500));
    cluster.controller.set_link(LINK, create_conditions(20.0)).await.unwrap();
    wait_for_route(&cluster, LinkRoute::Direct, None).await;
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    check_balances(cluster, 3).await;
}

/// Probes bypass the queue of holds, so the link stays connected.
#[tokio::test]
async fn holds_take_a_detour_around_a_link_that_slows_to_1_mbit() {
    let cluster = start_cluster(&REGIONS, 1, |_| {}).await;
    cluster.open_account("sg:1:2", 1_000_000).await;
    cluster.open_account("fra:1:2", 0).await;
    wait_for_route(&cluster, LinkRoute::Direct, None).await;
    let conditions = LinkConditions { bandwidth_mbit: 1.0, ..create_conditions(20.0) };
    cluster.controller.set_link(LINK, conditions).await.unwrap();
    // The direct link would need about 50 s for them. The references are incompressible.
    let create_request = |_| {
        let reference = (0..4).map(|_| Uuid::new_v4().simple().to_string()).collect::<String>();
        TransferRequest { reference: Some(reference), ..build_transfer("sg:1:2", "fra:1:2", 1) }
    };
    let (requests, client) =
        (Vec::from_iter((0..40_000).map(create_request)), cluster.get_client("bank-1"));
    for batch in requests.chunks(4000) {
        client.send_transfers(batch, ReceiptMode::Shared).await.unwrap();
    }
    wait_until("the holds take a detour beside the connected link", async || {
        let link = cluster.get_link("sg", "fra").await;
        (link.mode, link.via.as_deref()) == (LinkMode::Connected, Some("va"))
    })
    .await;
    wait_until_settled(&cluster, &requests[requests.len() - 1..]).await;
    assert_eq!(cluster.get_balances("fra:1:2").await, (40_000, 0));
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    check_balances(cluster, 1).await;
}

#[tokio::test]
async fn detour_survives_a_new_leader_in_each_region() {
    let cluster = start_cluster(&REGIONS, 3, |_| {}).await;
    cluster.controller.cut(Some(LINK), false).await.unwrap();
    for region in REGIONS {
        wait_for_route(&cluster, LinkRoute::Detour, Some("va")).await;
        let (requests, ()) = tokio::join!(send_transfers(&cluster), cluster.replace_leader(region));
        wait_until_settled(&cluster, &requests).await;
        wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    }
    check_balances(cluster, 6).await;
}

#[tokio::test]
async fn detour_moves_to_another_relay_when_the_first_turns_slow() {
    let cluster = start_cluster(&["sg", "fra", "va", "ny"], 1, |_| {}).await;
    cluster.controller.cut(Some(["sg", "ny"]), false).await.unwrap();
    cluster.controller.cut(Some(LINK), false).await.unwrap();
    wait_for_route(&cluster, LinkRoute::Detour, Some("va")).await;
    cluster.controller.heal(Some(["sg", "ny"]), false).await.unwrap();
    cluster.controller.set_link(["va", "fra"], create_conditions(700.0)).await.unwrap();
    let requests = send_transfers(&cluster).await;
    wait_for_route(&cluster, LinkRoute::Detour, Some("ny")).await;
    wait_until_settled(&cluster, &requests).await;
    wait_until_settled(&cluster, &send_transfers(&cluster).await).await;
    check_balances(cluster, 2).await;
}

#[tokio::test]
async fn operator_overrides_the_configuration_and_either_end_turns_a_detour_off() {
    let cluster = start_cluster(&REGIONS, 1, |options| options.allows_detours = false).await;
    for (arguments, expected) in [
        ("on sg ny", "unknown region \"ny\""),
        ("on sg sg", "two different regions"),
        ("on sg", "2 values"),
        ("on sg fra --region va", "--region must name sg or fra"),
    ] {
        let error = cluster.run_failing(&format!("admin detour {arguments}")).await;
        assert!(error.contains(expected), "{error}");
    }
    cluster.controller.cut(Some(LINK), false).await.unwrap();
    wait_for_route(&cluster, LinkRoute::None, None).await;
    let requests = send_transfers(&cluster).await;
    assert_eq!(cluster.run_json("admin show").await["sg"]["detours"]["fra"], false);
    cluster.run_json("admin detour on sg fra").await;
    wait_until_settled(&cluster, &requests).await;
    let settings = cluster.run_json("admin show").await;
    assert_eq!(settings["sg"]["detours"], serde_json::json!({"fra": true, "va": false}));

    cluster.run_json("admin detour off sg fra --region fra").await;
    wait_for_route(&cluster, LinkRoute::None, None).await;
    let requests = send_transfers(&cluster).await;
    // Each of these takes a checkpoint interval, and together they outlast the start of a detour.
    let number = cluster.get_newest_status("sg").await.checkpoint;
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.number > number + 4).await;
    for request in &requests {
        assert_eq!(cluster.get_transfer(request).await.status, Held);
    }
    cluster.run_json("admin detour on").await;
    wait_until_settled(&cluster, &requests).await;
    check_balances(cluster, 2).await;
}
