//! Listings, searches, the audit trail, and the records and proofs of issuances.

mod holds;
mod recovery;
mod upgrade;

use std::time::Duration;

use serde_json::{Value, json};
use zledger_client::api::{
    AccountAction, AdminAction, AuditKind, BulkIssuanceItem, BulkIssuanceRequest, ProblemCode,
    Transfer, TransferRequest, Uuid,
};
use zledger_client::{Client, ListQuery, SupplyKind};

use crate::support::{CURRENCY, TestCluster, build_transfer};

/// Reads all pages of sg's transfers, each from the next of `clients`.
pub async fn list_transfers(clients: &[Client], mut query: ListQuery) -> Vec<Transfer> {
    let mut transfers = Vec::new();
    for client in clients.iter().cycle() {
        let page = client.list_transfers("sg", &query).await.unwrap();
        transfers.extend(page.items);
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            break;
        }
    }
    transfers
}

/// Returns the field `name` of each line of a command's JSON output.
async fn list_fields(cluster: &TestCluster, command: &str, name: &str) -> Value {
    let text = cluster.run_text(&format!("{command} --json")).await;
    text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()[name].take()).collect()
}

#[tokio::test]
async fn each_bank_lists_and_searches_only_its_own_transfers_and_accounts() {
    let cluster = TestCluster::start(&["sg", "fra"], 3).await;
    for account in ["sg:1:7", "sg:2:1", "sg:3:1", "sg:1:2", "sg:1:7", "fra:2:1"] {
        cluster.open_account(account, 100).await;
    }
    let mut requests = Vec::new();
    for (payer, payee, amount, reference) in [
        ("sg:1:7", "sg:2:1", 1, "A"),
        ("sg:1:7", "sg:2:1", 999, "A"),
        ("sg:3:1", "sg:2:1", 1, "A"),
        ("sg:1:2", "fra:2:9", 1, "B"),
        ("fra:2:1", "sg:1:2", 1, "A"),
    ] {
        let reference = Some(reference.to_owned());
        let request = TransferRequest { reference, ..build_transfer(payer, payee, amount) };
        cluster.send_transfer(&request).await;
        cluster.wait_until_final(&request).await;
        requests.push(request);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let bank = cluster.get_client("bank-1");
    let refunded = Transfer { receipt: None, ..cluster.get_transfer(&requests[3]).await };
    let all = || ListQuery { limit: Some(1), ..ListQuery::default() };
    for (credential, query, indexes) in [
        ("bank-1", all(), &[0, 1, 3, 4][..]),
        ("bank-2", all(), &[0, 2, 3, 4]),
        ("bank-4", all(), &[]),
        ("auditor", all(), &[0, 1, 2, 3, 4]),
        ("operator", ListQuery { bank: Some(3), ..all() }, &[2]),
        ("bank-1", ListQuery { reference: Some("A".into()), ..all() }, &[0, 1, 4]),
        ("bank-3", ListQuery { reference: Some("B".into()), ..all() }, &[]),
        ("bank-1", ListQuery { account: Some("sg:1:7".into()), ..all() }, &[0, 1]),
        ("bank-1", ListQuery { from: refunded.time, ..all() }, &[3, 4]),
        ("bank-1", ListQuery { to: refunded.time, ..all() }, &[0, 1]),
    ] {
        let pin = |index| {
            cluster.get_client(credential).pin_replica("sg", index).unwrap().with_retries(true)
        };
        let actual = list_transfers(&[0, 1, 2].map(pin), query.clone()).await;
        let expected = indexes.iter().map(|&index| requests[index].id);
        assert!(
            actual.iter().map(|transfer| transfer.id).eq(expected),
            "{credential}, {query:?}: {actual:?}"
        );
        assert_eq!(actual.contains(&refunded), indexes.contains(&3));
    }

    let cursor = bank.list_transfers("sg", &all()).await.unwrap().next_cursor;
    for (credential, query, code) in [
        ("treasury", all(), ProblemCode::Forbidden),
        ("bank-2", ListQuery { bank: Some(1), ..all() }, ProblemCode::Forbidden),
        ("bank-2", ListQuery { account: Some("sg:1:7".into()), ..all() }, ProblemCode::Forbidden),
        ("bank-2", ListQuery { cursor, ..all() }, ProblemCode::InvalidRequest),
        (
            "bank-2",
            ListQuery { account: Some("fra:2:1".into()), ..all() },
            ProblemCode::WrongRegion,
        ),
        (
            "auditor",
            ListQuery { reference: Some("A".into()), ..all() },
            ProblemCode::InvalidRequest,
        ),
    ] {
        let error = cluster.get_client(credential).list_transfers("sg", &query).await.unwrap_err();
        assert!(error.has_code(code), "{credential}, {query:?}: {error}");
    }

    for (command, expected) in [
        ("transfer list --bank 1 --reference B", json!([refunded.id])),
        ("account list --bank 1", json!(["sg:1:7", "sg:1:2"])),
        ("account list --credential bank-2 --currency JPY", json!(["sg:2:1"])),
        ("account list --bank 1 --currency EUR", json!([])),
        ("account list --region sg --limit 3", json!(["sg:1:7", "sg:2:1", "sg:3:1"])),
    ] {
        assert_eq!(list_fields(&cluster, command, "id").await, expected, "{command}");
    }
    assert!(cluster.run_text("transfer list --account sg:1:2").await.contains("account_not_found"));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn audit_trail_names_each_sender_and_an_issuance_has_a_proof() {
    let (cluster, id) = (TestCluster::start(&["sg"], 1).await, Uuid::new_v4());
    let accounts = ["sg:1:1", "sg:2:1"];
    for account in accounts {
        cluster.open_account(account, 0).await;
    }
    let issuance = format!("account issue sg:1:1 50 JPY --id {id} --reference RTGS-");
    for _ in 0..2 {
        cluster.run_text(&format!("{issuance}7")).await;
    }
    assert!(cluster.run_failing(&format!("{issuance}8")).await.contains("different content"));
    cluster.run_failing("account redeem sg:1:1 51 JPY").await;
    let items =
        accounts.map(|id| BulkIssuanceItem { account: id.into(), amount: "2".into() }).into();
    let bulk = BulkIssuanceRequest {
        id: Uuid::new_v4(),
        currency: CURRENCY.into(),
        items,
        reference: None,
    };
    let [bank, treasury, auditor] =
        ["bank-1", "treasury", "auditor"].map(|principal| cluster.get_client(principal));
    treasury.issue_bulk(&bulk).await.unwrap();
    bank.change_account_status(&"sg:1:1".into(), AccountAction::Freeze).await.unwrap();
    cluster.run_text("account freeze sg:1:1 --credential operator").await;
    cluster.run_text("admin bank set 2 --bic TESTSGSG").await;
    cluster.run_text("admin bank suspend 2").await;
    cluster.run_text("admin drain resume").await;

    let records = auditor.list_audit_trail("sg", &ListQuery::default()).await.unwrap().items;
    let records = &records[records.iter().position(|record| record.id == id).unwrap()..];
    let actual = Vec::from_iter(
        records.iter().map(|record| (&*record.operation, record.role.as_deref().unwrap())),
    );
    let expected = [
        ("issuance", "treasury"),
        ("redemption", "treasury"),
        ("bulk_issuance", "treasury"),
        ("freeze", "bank-1"),
        ("freeze", "operator"),
        ("change_directory", "treasury"),
        ("suspend_bank", "operator"),
        ("resume_drain", "operator"),
    ];
    assert_eq!(actual, expected);
    assert_eq!(records[6].command, Some(AdminAction::SuspendBank { bank: 2 }));
    let credentials = auditor.list_credentials("sg").await.unwrap();
    for record in records {
        let sender = credentials
            .iter()
            .find(|credential| Some(&credential.id) == record.credential.as_ref());
        assert_eq!(sender.unwrap().principal, record.role);
    }
    for (arguments, indexes) in [
        ("--reference RTGS-7", &[0][..]),
        ("--account sg:2:1 --kind supply", &[2]),
        ("--credential bank-1", &[3, 4]),
        ("--credential bank-2", &[]),
        (&format!("--credential treasury --from {}", records[0].time), &[0, 1, 2, 5, 6]),
    ] {
        let ids =
            list_fields(&cluster, &format!("audit-trail --region sg {arguments}"), "id").await;
        assert_eq!(
            ids,
            Value::from_iter(indexes.iter().map(|&index| json!(records[index].id))),
            "{arguments}"
        );
    }
    let table = cluster.run_text("audit-trail --region sg --account sg:2:1 --kind supply").await;
    assert!(table.contains("2 JPY sg:2:1, of a total of 4 JPY"), "{table}");
    let shown = list_fields(&cluster, "audit-trail --credential bank-1", "credential").await;
    assert_eq!(shown, json!([records[3].credential, null]));
    let supply = ListQuery { kind: Some(AuditKind::Supply), ..ListQuery::default() };
    assert!(
        bank.list_audit_trail("sg", &supply).await.unwrap_err().has_code(ProblemCode::Forbidden)
    );

    let record = treasury.get_supply_record("sg", SupplyKind::Issuance, bulk.id).await.unwrap();
    assert_eq!((record.items, record.amount), (bulk.items, Some("4".into())));
    for (client, kind, id, code) in [
        (bank, SupplyKind::Issuance, id, ProblemCode::Forbidden),
        (treasury, SupplyKind::Redemption, id, ProblemCode::NotFound),
        (treasury, SupplyKind::Issuance, records[7].id, ProblemCode::NotFound),
    ] {
        assert!(client.get_supply_record("sg", kind, id).await.unwrap_err().has_code(code));
    }
    assert!(cluster.run_text(&format!("issuance show {id} --region sg")).await.contains("RTGS-7"));
    let statement =
        cluster.run_text("account statement sg:1:1 --credential auditor --format csv").await;
    assert!(statement.contains("RTGS-7"), "{statement}");

    let path = cluster.get_directory().join("proof.json");
    for (command, record) in ["issuance", "redemption", "issuance"].into_iter().zip(records) {
        let mut proof = cluster
            .run_json(&format!("{command} proof {} --region sg --timeout 60", record.id))
            .await;
        let root = auditor.get_checkpoint("sg", proof["checkpoint"].as_u64()).await.unwrap().root;
        let verification = format!("audit verify-proof proof.json --root {root}");
        std::fs::write(&path, proof.to_string()).unwrap();
        assert!(
            cluster
                .run_text(&verification)
                .await
                .contains(&format!("{} {}", record.operation, record.id))
        );
        cluster.run_failing(&verification.replace(&root, &"0".repeat(64))).await;
        let text = cluster.run_failing(&format!("{verification} --transfer {}", record.id)).await;
        assert!(text.contains("use --record"), "{text}");
        proof["record"]["amount"] = json!("5");
        std::fs::write(&path, proof.to_string()).unwrap();
        assert!(cluster.run_failing(&verification).await.contains("amount"));
    }
}
