//! Requests reach the backend unchanged, and its answers reach the client unchanged.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};
use zledger_client::{
    Method,
    api::{self, OutcomeStatus, ProblemCode, ReceiptMode, Uuid},
};
use zledger_types::service::Status;
use zledger_types::{
    ChannelSummary, Flows, Head, MAX_DETAILS_BYTES, MAX_REFERENCE_BYTES, Reason, Receipt, RegionId,
    Request, Tally, Totals, TransferProof, TreeHead, encoding::Format,
};

use crate::support::{Cluster, build_transfer};

fn decode_base64<T: Format + serde::de::DeserializeOwned>(text: &str) -> T {
    T::decode(&BASE64_STANDARD.decode(text).unwrap()).unwrap()
}

#[tokio::test]
async fn transfer_round_trips_digit_for_digit_with_a_valid_receipt() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let request = api::TransferRequest {
        amount: "90071992547409.93".into(),
        reference: Some("Rechnung Nr. 5 \u{fc}".into()),
        deadline: Some("2031-01-02T03:04:05.678Z".parse().unwrap()),
        ..build_transfer("sg:1:1", "fra:3:99999999999999")
    };
    let outcome = client.send_transfer(&request).await.unwrap();
    assert_eq!((outcome.id, outcome.status), (request.id, OutcomeStatus::Held));
    assert_eq!(outcome.position, api::Position { region: "sg".into(), height: 1, index: 0 });
    let receipt: Receipt = decode_base64(outcome.receipt.as_ref().unwrap());
    receipt.verify(&cluster.genesis).unwrap();
    assert_eq!(receipt.events[0].get_transfer().unwrap().amount.get(), 9_007_199_254_740_993);

    let transfer = client.get_transfer("sg", request.id, None).await.unwrap();
    assert_eq!((&transfer.amount, &transfer.receipt), (&request.amount, &outcome.receipt));
    let proof = client.get_proof("sg", request.id, None, None).await.unwrap();
    assert_eq!((&proof.transfer, proof.steps[0].kind), (&request, api::StepKind::Hold));
    assert_eq!(decode_base64::<TransferProof>(&proof.proof).checkpoint.number, proof.checkpoint);
}

#[tokio::test]
async fn resend_returns_the_current_status_and_another_body_conflicts() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let request = build_transfer("sg:1:1", "fra:3:1");
    let first = client.send_transfer(&request).await.unwrap();
    cluster.lock_state("sg").log[0].1 = Status::Refunded(Reason::AccountClosed);
    let (status, reason) = (OutcomeStatus::Refunded, Some(api::Reason::AccountClosed));
    let expected = api::Outcome { status, reason, ..first };
    assert_eq!(client.send_transfer(&request).await.unwrap(), expected);

    let same_amount = api::TransferRequest { amount: "1".into(), ..request.clone() };
    assert_eq!(client.send_transfer(&same_amount).await.unwrap(), expected);
    let other_amount = api::TransferRequest { amount: "2".into(), ..request };
    let error = client.send_transfer(&other_amount).await.unwrap_err();
    assert_eq!(error.get_problem().unwrap().status, 409);
}

#[tokio::test]
async fn full_batch_keeps_order_and_isolates_a_conflict() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let mut items: Vec<_> = (0..8192).map(|_| build_transfer("sg:1:1", "sg:2:1")).collect();
    items[5] = api::TransferRequest { amount: "2".into(), ..items[4].clone() };
    for mode in [ReceiptMode::Individual, ReceiptMode::Shared] {
        let reply = client.send_transfers(&items, mode).await.unwrap();
        assert_eq!(reply.results.len(), items.len());
        assert_eq!(reply.receipts.is_empty(), mode == ReceiptMode::Individual);
        for (index, result) in reply.results.into_iter().enumerate() {
            match result.into_result() {
                Err(problem) => assert_eq!((index, problem.code), (5, ProblemCode::IdConflict)),
                Ok(outcome) => assert_eq!(
                    (outcome.id, outcome.receipt.is_some(), index == 5),
                    (items[index].id, mode == ReceiptMode::Individual, false)
                ),
            }
        }
    }
    let ids = [items[0].id, Uuid::new_v4()];
    let results = client.lookup_transfers("sg", &ids, None).await.unwrap();
    assert!(matches!(&results[..], [Some(found), None] if found.id == ids[0]));
}

/// JSON escapes each quotation mark, so the details alone take 64 MiB.
#[tokio::test]
async fn client_reads_a_full_lookup_of_the_largest_details() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let request = api::TransferRequest {
        reference: Some("\"".repeat(MAX_REFERENCE_BYTES)),
        details: Some("\"".repeat(MAX_DETAILS_BYTES)),
        ..build_transfer("sg:1:1", "fra:3:1")
    };
    client.send_transfer(&request).await.unwrap();
    let ids = vec![request.id; api::MAX_BATCH_ITEMS];
    let results = client.lookup_transfers("sg", &ids, None).await.unwrap();
    let matches = results.iter().flatten().filter(|transfer| transfer.details == request.details);
    assert_eq!(matches.count(), ids.len());
}

#[tokio::test]
async fn each_write_becomes_its_ledger_request() {
    use zledger_types::AccountAction::{Close, Freeze, Unfreeze};
    use zledger_types::StatusChange;

    let cluster = Cluster::start();
    let (bank, treasury) = (cluster.create_client("bank-1"), cluster.create_client("treasury"));
    let (account, currency): (api::AccountId, api::Currency) = ("fra:1:7".into(), "JPY".into());
    let opening = api::OpenAccountRequest { id: account.clone(), currency: currency.clone() };
    assert_eq!(bank.open_account(&opening).await.unwrap().id, account);
    bank.open_accounts(&[opening], ReceiptMode::Shared).await.unwrap();
    for action in
        [api::AccountAction::Freeze, api::AccountAction::Unfreeze, api::AccountAction::Close]
    {
        bank.change_account_status(&account, action).await.unwrap();
    }
    let build_supply = |amount: &str| api::SupplyRequest {
        reference: None,
        id: Uuid::new_v4(),
        account: account.clone(),
        amount: amount.into(),
        currency: currency.clone(),
    };
    treasury.issue_money(&build_supply("1")).await.unwrap();
    treasury.issue_batch(&[build_supply("2")], ReceiptMode::Individual).await.unwrap();
    treasury.redeem_money(&build_supply("3")).await.unwrap();
    let items = vec![api::BulkIssuanceItem { account, amount: "4".into() }; 100];
    let bulk = api::BulkIssuanceRequest { reference: None, id: Uuid::new_v4(), currency, items };
    treasury.issue_bulk(&bulk).await.unwrap();

    let log: Vec<_> = cluster.lock_state("fra").log.drain(..).map(|entry| entry.0).collect();
    let [
        Request::OpenAccount(..),
        Request::OpenAccount(..),
        Request::ChangeAccount(StatusChange { action: Freeze, is_by_operator: false, .. }),
        Request::ChangeAccount(StatusChange { action: Unfreeze, is_by_operator: false, .. }),
        Request::ChangeAccount(StatusChange { action: Close, is_by_operator: false, .. }),
        Request::Issue(first),
        Request::Issue(second),
        Request::Redeem(third),
        Request::IssueBulk(bulk),
    ] = &log[..]
    else {
        panic!("unexpected log: {log:?}");
    };
    let amounts = [first.amount, second.amount, third.amount, bulk.items[99].1];
    assert_eq!(amounts.map(u64::from), [1, 2, 3, 4]);
}

#[tokio::test]
async fn remote_reads_carry_min_checkpoint_across_regions() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1").with_retries(false);
    let (in_fra, in_sg) = ("fra:1:1".into(), "sg:1:1".into());
    cluster.insert_account("sg", "fra:1:1", 5);
    cluster.insert_account("sg", "sg:1:1", 1250);
    cluster.lock_state("sg").checkpoint = 7;
    let local = client.lookup_accounts(&["sg:1:1".into(), "sg:1:2".into()]).await.unwrap();
    assert_eq!(local, [Some(client.get_account(&in_sg).await.unwrap()), None]);
    assert_eq!(
        local[0].as_ref().map(|a| (a.available.as_str(), a.checkpoint)),
        Some(("12.50", None))
    );
    let remote = client.get_account_via("sg", &in_fra).await.unwrap();
    assert_eq!((remote.available.as_str(), remote.checkpoint), ("0.05", Some(7)));
    assert_eq!(remote.as_of.unwrap().to_string(), "1970-01-01T00:00:01Z");

    let error = client.get_account_via("fra", &in_sg).await.unwrap_err();
    assert!(error.to_string().contains("behind checkpoint 7"), "{error}");
    cluster.lock_state("fra").checkpoint = 9;
    let error = client.get_account_via("fra", &in_sg).await.unwrap_err();
    assert!(error.has_code(ProblemCode::NotFound));
    assert_eq!(client.get_min_checkpoint(), 9);
}

#[tokio::test]
async fn checkpoint_and_reconciliation_report_money_in_flight() {
    let cluster = Cluster::start();
    let client = cluster.create_client("auditor").with_retries(false);
    let euro = "EUR".parse().unwrap();
    let flows = Flows { sent: Tally { count: 2, amount: 300 }, ..Flows::default() };
    let flows = BTreeMap::from([(euro, flows)]);
    let channel = ChannelSummary { sent_count: 2, flows, ..ChannelSummary::default() };
    let totals = Totals { issued: 1000, redeemed: 100, available: 600, held: 300 };
    cluster.lock_state("sg").heads.push(Head {
        region: RegionId(0),
        blocks: TreeHead { size: 4, ..TreeHead::default() },
        time_ms: 0,
        accounts_height: 4,
        readmissions: None,
        concealment: None,
        totals: BTreeMap::from([(euro, totals)]),
        channels: vec![ChannelSummary::default(), channel],
        checkpoints: TreeHead::default(),
    });
    let checkpoint = client.get_checkpoint("sg", Some(1)).await.unwrap();
    let report = client.get_reconciliation("sg").await.unwrap();
    assert_eq!((checkpoint.heads["sg"].height, &checkpoint.root), (4, &report.root));
    assert_eq!(checkpoint.totals, report.totals);
    for number in [None, Some(1)] {
        let seen = cluster.create_client("bank-1").get_checkpoint("sg", number).await.unwrap();
        assert_eq!((seen.totals.len(), seen.are_totals_withheld), (0, true));
    }
    let expected = json!({
        "issued": "10.00", "redeemed": "1.00", "available": "6.00", "held": "3.00", "in_flight": "3.00"
    });
    assert_eq!(json!(report.totals["EUR"]), expected);
    assert_eq!(report.channels[0].open, api::Tally { count: 2, amount: "3.00".into() });

    assert!(report.sources["sg"].is_covered);
    let base = TreeHead { size: 3, ..TreeHead::default() };
    let readmission = zledger_types::ReadmissionRecord {
        has_resolved_alarm: false,
        request: zledger_types::ReadmissionRequest {
            region: RegionId(0),
            epoch: 1,
            base,
            attestation: "lost".into(),
        },
        operator: Default::default(),
        height: 4,
        start_height: 9,
        decisions: Vec::new(),
    };
    std::sync::Arc::make_mut(&mut cluster.lock_state("sg").administration)
        .readmissions
        .records
        .push(readmission);
    let report = client.get_reconciliation("sg").await.unwrap();
    assert!(!report.sources["sg"].is_covered, "the head at height 4 is lost");

    cluster.lock_state("sg").heads[0].totals.insert(euro, Totals { available: 601, ..totals });
    let error = client.get_reconciliation("sg").await.unwrap_err();
    assert!(error.to_string().contains("EUR violates available + in_flight"), "{error}");
}

#[tokio::test]
async fn monitoring_routes_follow_the_status() {
    let cluster = Cluster::start();
    let client = cluster.create_client("operator").pin_replica("sg", 1).unwrap();
    let get = async |path| client.send_raw_request("sg", Method::GET, path, "").await;
    let status = client.get_status("sg").await.unwrap();
    assert_eq!((status.replica, status.role), (1, api::ReplicaRole::Follower));
    assert_eq!(status.leader_url.unwrap(), cluster.file.regions["sg"].replicas[0].url);
    assert_eq!(status.links["fra"].buffered_count, 7);
    get("/readyz").await.unwrap();

    cluster.lock_state("sg").leader = None;
    assert!(get("/readyz").await.unwrap_err().to_string().contains("waiting for a leader"));
    get("/healthz").await.unwrap();
    let metrics = String::from_utf8(get("/metrics").await.unwrap().into()).unwrap();
    for line in [
        r#"zledger_http_requests_total{region="sg",replica="1",route="/readyz",status="503"} 1"#,
        r#"zledger_http_request_duration_seconds_count{region="sg",replica="1",route="/v1/status"} 1"#,
        r#"zledger_link_buffered_transfers{peer="fra",region="sg",replica="1"} 7"#,
        r#"zledger_link_buffered_value{currency="EUR",peer="fra",region="sg",replica="1"} 125.5"#,
        r#"zledger_checkpoint_age_seconds{region="sg",replica="1"} 1.5"#,
        r#"zledger_link_mode{mode="autonomous",peer="fra",region="sg",replica="1"} 1"#,
        r#"zledger_link_blocked{cause="no_leader",peer="fra",region="sg",replica="1"} 1"#,
        r#"zledger_link_buffered_parcels{peer="fra",region="sg",replica="1"} 2"#,
        r#"zledger_pacer_rate_per_second{region="sg",replica="1"} 9000"#,
        r#"zledger_ready{region="sg",replica="1"} 0"#,
    ] {
        assert!(metrics.lines().any(|actual| actual == line), "no {line} in {metrics}");
    }
}

#[tokio::test]
async fn only_the_operator_and_the_auditor_see_buffered_amounts() {
    let cluster = Cluster::start();
    for (name, is_permitted) in
        [("operator", true), ("auditor", true), ("bank-1", false), ("treasury", false)]
    {
        let client = cluster.create_client(name);
        for path in ["/v1/status", "/metrics"] {
            let body = client.send_raw_request("sg", Method::GET, path, "").await.unwrap();
            let text = String::from_utf8(body.into()).unwrap();
            let mut lines =
                text.lines().filter(|line| !line.contains("_cpu_") && !line.contains("_boot_"));
            assert_eq!(
                lines.any(|line| line.contains("125.5")),
                is_permitted,
                "{name} {path}: {text}"
            );
            let has_usage = is_permitted && path == "/metrics" && cfg!(target_os = "linux");
            assert_eq!(text.contains("process_cpu_user_seconds_total"), has_usage, "{name} {path}");
        }
        let link = &client.get_status("sg").await.unwrap().links["fra"];
        assert_eq!((link.buffered_count, link.are_amounts_withheld), (7, !is_permitted));
    }
}

#[tokio::test]
async fn openapi_description_has_only_real_routes_and_resolvable_references() {
    let cluster = Cluster::start();
    let client = cluster.create_client("auditor");
    let body = client.send_raw_request("sg", Method::GET, "/openapi.json", "").await.unwrap();
    let description: Value = serde_json::from_slice(&body).unwrap();
    for rest in description.to_string().split(r##""$ref":"#"##).skip(1) {
        let pointer = rest.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer} is not defined");
    }
    for (path, operations) in description["paths"].as_object().unwrap() {
        let method = if operations.get("get").is_some() { Method::GET } else { Method::POST };
        let path = format!("{}?typo=1", path.replace(['{', '}'], ""));
        let error = client.send_raw_request("sg", method, &path, "").await.unwrap_err();
        assert_eq!(error.get_problem().unwrap().field.as_deref(), Some("typo"), "{path}");
    }
}

/// Appends the pointer of each `allOf` under `value` whose parts require different types.
fn find_type_conflicts(root: &Value, value: &Value, pointer: &str, conflicts: &mut Vec<String>) {
    let parts = value["allOf"].as_array().into_iter().flatten();
    let mut types: Vec<_> = parts
        .map(|part| part["$ref"].as_str().map_or(part, |name| root.pointer(&name[1..]).unwrap()))
        .filter_map(|part| part.get("type"))
        .collect();
    types.dedup();
    conflicts.extend((types.len() > 1).then(|| pointer.to_owned()));
    for (name, member) in value.as_object().into_iter().flatten() {
        find_type_conflicts(root, member, &format!("{pointer}/{name}"), conflicts);
    }
    for (index, item) in value.as_array().into_iter().flatten().enumerate() {
        find_type_conflicts(root, item, &format!("{pointer}/{index}"), conflicts);
    }
}

#[tokio::test]
async fn no_schema_of_the_openapi_description_requires_two_types() {
    let cluster = Cluster::start();
    let client = cluster.create_client("auditor");
    let body = client.send_raw_request("sg", Method::GET, "/openapi.json", "").await.unwrap();
    let (description, mut conflicts) = (serde_json::from_slice(&body).unwrap(), Vec::new());
    find_type_conflicts(&description, &description, "", &mut conflicts);
    assert!(conflicts.is_empty(), "{conflicts:#?}");
}
