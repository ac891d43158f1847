//! The floor of a transfer, which keeps holds from draining an account.

use serde_json::json;
use zledger_client::api::OutcomeStatus::{Held, Rejected, Settled};
use zledger_client::api::{ProblemCode, Reason, ReceiptMode, TransferRequest};

use crate::proofs::wait_for_steps;
use crate::support::{TestCluster, assert_outcome, build_transfer};

fn build_floor_transfer(payee: &str, amount: u64, min_available: &str) -> TransferRequest {
    let min_available = Some(min_available.into());
    TransferRequest { min_available, ..build_transfer("sg:1:1", payee, amount) }
}

#[tokio::test]
async fn floor_leaves_money_for_local_payments_during_an_outage() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    for (account, balance) in [("sg:1:1", 100), ("sg:2:1", 0), ("fra:2:1", 0)] {
        cluster.open_account(account, balance).await;
    }
    cluster.controller.cut(None, false).await.unwrap();
    let mut requests = Vec::from_iter((0..62).map(|_| build_floor_transfer("fra:2:1", 1, "40")));
    (requests[0].reference, requests[0].details) = (Some("invoice".into()), Some("Müller".into()));
    let bank = cluster.get_client("bank-1");
    bank.send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    cluster.restart_replicas(&cluster.topology.list_region_replicas("sg")).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (40, 60));
    assert_outcome(&cluster.send_transfer(&requests[59]).await, Held, None);
    let rejection = cluster.send_transfer(&requests[60]).await;
    assert_outcome(&rejection, Rejected, Some(Reason::InsufficientFunds));

    let text = cluster.run_failing("transfer send sg:1:1 sg:2:1 11 JPY --min-available 30").await;
    assert!(text.contains("insufficient_funds"), "{text}");
    cluster.run_text("transfer send sg:1:1 sg:2:1 10 JPY --min-available 30").await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 30).await;
    for (min_available, code) in [
        (None, ProblemCode::IdConflict),
        (Some("39"), ProblemCode::IdConflict),
        (Some("0"), ProblemCode::InvalidRequest),
        (Some("-1"), ProblemCode::InvalidRequest),
        (Some("1.5"), ProblemCode::InvalidRequest),
    ] {
        let min_available = min_available.map(Into::into);
        let request = TransferRequest { min_available, ..requests[1].clone() };
        let error = bank.send_transfer(&request).await.unwrap_err();
        assert!(error.has_code(code), "{request:?}: {error}");
    }

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&requests[59]).await, (Settled, None));
    assert_eq!(cluster.get_balances("fra:2:1").await, (60, 0));
    let number = wait_for_steps(&cluster, "fra", &requests[0], 3).await.checkpoint;
    let proof = bank.get_proof("fra", requests[0].id, None, Some(number)).await.unwrap();
    assert_eq!(proof.transfer, requests[0]);
    let reply = bank.get_transfer("fra", requests[0].id, None).await.unwrap();
    let path = cluster.get_directory().join("document.json");
    for (document, command) in [
        (json!(proof), format!("audit verify-proof document.json --root {}", proof.root)),
        (json!(reply), "audit verify-receipt document.json --trust-root trust-root.json".into()),
    ] {
        let text = document.to_string();
        std::fs::write(&path, &text).unwrap();
        cluster.run_text(&command).await;
        for (old, new, field) in [("\"40\"", "\"41\"", "min_available"), ("Müller", "M", "details")]
        {
            std::fs::write(&path, text.replace(old, new)).unwrap();
            assert!(cluster.run_failing(&command).await.contains(field), "{command}: {field}");
        }
    }
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
    cluster.check_invariants().await;
}
