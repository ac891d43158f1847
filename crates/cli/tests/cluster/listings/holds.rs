//! The listing of open holds, and the guide's rerouting of an urgent payment.

use serde_json::json;
use zledger_client::ListQuery;
use zledger_client::api::{HoldFilter, OutcomeStatus, ProblemCode};

use super::{list_fields, list_transfers};
use crate::support::{TestCluster, build_transfer, wait_until};

#[tokio::test]
async fn banks_list_their_open_holds_and_reroute_one_during_an_outage() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for (account, balance) in [("sg:1:1", 1000), ("sg:2:1", 10), ("fra:1:9", 0), ("fra:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    cluster.run_text("transfer send sg:1:1 fra:1:9 500 JPY").await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("sg sends no holds", async || {
        cluster.get_link("sg", "fra").await.mode.to_string() == "autonomous"
    })
    .await;
    let requests = [
        build_transfer("sg:1:1", "fra:2:1", 100),
        build_transfer("sg:2:1", "fra:1:9", 2),
        build_transfer("sg:1:1", "fra:3:1", 4),
        build_transfer("sg:1:1", "fra:2:1", 9999),
        build_transfer("sg:1:1", "sg:2:1", 8),
        build_transfer("fra:1:9", "sg:2:1", 16),
    ];
    for request in &requests {
        cluster.send_transfer(request).await;
    }
    let ids = requests.each_ref().map(|request| request.id);
    let create_query = |filter| ListQuery { holds: Some(filter), limit: Some(1), ..<_>::default() };
    let assert_holds = async |credential, filter, indexes: &[usize]| {
        let clients = [cluster.get_client(credential).clone()];
        let holds = list_transfers(&clients, create_query(filter)).await;
        let actual = Vec::from_iter(holds.iter().map(|hold| hold.id));
        let expected = Vec::from_iter(indexes.iter().map(|&index| ids[index]));
        assert_eq!(actual, expected, "{credential}, {filter}");
    };
    assert_holds("bank-1", HoldFilter::Outgoing, &[0, 2]).await;
    assert_holds("bank-1", HoldFilter::Incoming, &[1]).await;
    assert_holds("bank-2", HoldFilter::Incoming, &[0]).await;
    assert_holds("bank-2", HoldFilter::All, &[0, 1]).await;
    assert_holds("bank-4", HoldFilter::All, &[]).await;
    assert_holds("auditor", HoldFilter::All, &[0, 1, 2]).await;
    let (auditor, query) = (cluster.get_client("auditor"), create_query(HoldFilter::Incoming));
    let error = auditor.list_transfers("sg", &query).await.unwrap_err();
    assert!(error.has_code(ProblemCode::InvalidRequest), "{error}");
    let command = "transfer holds --bank 2 --direction incoming";
    let listed = list_fields(&cluster, command, "id").await;
    assert!(listed == json!([ids[0], ids[5]]) || listed == json!([ids[5], ids[0]]), "{listed}");

    let cancellation = format!("transfer cancel {} --bank 1 --region sg", ids[0]);
    assert_eq!(cluster.run_json(&cancellation).await["status"], "refunded");
    let replacement = cluster.run_json("transfer send fra:1:9 fra:2:1 100 JPY").await;
    assert_eq!(replacement["status"], "settled");
    assert_holds("bank-1", HoldFilter::Outgoing, &[2]).await;

    let replica = &cluster.topology.list_region_replicas("fra")[0];
    cluster.controller.pause(replica).await.unwrap();
    let text = cluster.run_failing("transfer holds --bank 2 --timeout 3").await;
    assert!(text.contains(&ids[1].to_string()) && text.contains("incomplete. fra: "), "{text}");
    cluster.controller.resume(replica).await.unwrap();

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&requests[2]).await.0, OutcomeStatus::Refunded);
    assert_eq!(cluster.wait_until_final(&requests[5]).await.0, OutcomeStatus::Settled);
    assert_eq!(list_fields(&cluster, "transfer holds --bank 1", "id").await, json!([]));
    assert_eq!(cluster.get_balances("fra:2:1").await, (101, 0));
    cluster.check_invariants().await;
}
