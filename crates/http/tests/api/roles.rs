//! What each credential may and may not do.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use zledger_client::{Client, ClientConfig, Error, Method, api::Uuid};
use zledger_types::service::Status;
use zledger_types::{Alarm, AlarmKind, AlarmProof, ChannelBatchProof, Reason, RegionId, Stream};

use crate::support::{Cluster, build_transfer};

const CREDENTIALS: [&str; 7] =
    ["bank-1", "bank-2", "bank-3", "treasury", "operator", "auditor", "replica"];

const MONITOR_PATHS: [&str; 5] = ["/v1/status", "/metrics", "/healthz", "/readyz", "/openapi.json"];

const STATUS_QUERY: &str = r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03">
<FIToFIPmtStsReq><GrpHdr><MsgId>1</MsgId><CreDtTm>2027-01-08T00:00:00Z</CreDtTm></GrpHdr>
<TxInf><OrgnlEndToEndId>1</OrgnlEndToEndId></TxInf></FIToFIPmtStsReq></Document>"#;

/// A string stands for a body that is not JSON.
fn format_body(body: &Value) -> String {
    body.as_str().map_or_else(|| body.to_string(), str::to_owned)
}

#[tokio::test]
async fn each_route_is_forbidden_to_all_but_its_roles() {
    let cluster = Cluster::start();
    cluster.insert_account("sg", "sg:1:1", 0);
    cluster.insert_account("sg", "fra:1:1", 0);
    let opening = json!({"id": "sg:1:1", "currency": "EUR"});
    let transfer = json!(build_transfer("sg:1:1", "sg:2:1"));
    let build_supply =
        || json!({"id": Uuid::new_v4(), "account": "sg:1:1", "amount": "1", "currency": "EUR"});
    let items = json!([{"account": "sg:1:1", "amount": "1"}]);
    let bulk = json!({"id": Uuid::new_v4(), "currency": "EUR", "items": items});
    let readers = &["bank-1", "treasury", "operator", "auditor"];
    let statement_path = format!("/v1/audit/statement?nonce={}", "0".repeat(64));
    let transfer_path = format!("/v1/transfers/{}?bank=1", Uuid::nil());
    let returns_path = transfer_path.replace('?', "/returns?");
    let return_request = json!({"return_id": "R", "amount": "1", "currency": "EUR"});
    let proof_path = transfer_path.replace('?', "/proof?");
    let cancellation_path = format!("/v1/transfers/{}/cancel", Uuid::nil());
    // Another bank gets the reply for a transfer that does not exist.
    let transfer_readers = &["bank-1", "bank-2", "bank-3", "operator", "auditor"];
    let command = json!({"id": Uuid::new_v4(), "action": {"resume_drain": {}}});
    let approval = json!({"id": Uuid::new_v4(), "subject": {"threshold": {"currency": "EUR"}}});
    let threshold =
        json!({"id": Uuid::new_v4(), "action": {"set_approval_threshold": {"currency": "EUR"}}});
    let routes: [(_, _, &[&str]); _] = [
        ("/v1/accounts", Some(opening.clone()), &["bank-1"]),
        ("/v1/accounts/batch", Some(json!({"items": [opening]})), &["bank-1"]),
        ("/v1/accounts/sg:1:1/freeze", Some(json!({})), &["bank-1", "operator"]),
        (
            "/v1/accounts/sg:1:1/unfreeze",
            Some(json!({"id": Uuid::new_v4()})),
            &["bank-1", "operator"],
        ),
        ("/v1/accounts/sg:1:1/close", Some(json!({})), &["bank-1", "operator"]),
        ("/v1/transfers", Some(transfer.clone()), &["bank-1"]),
        ("/v1/transfers/batch", Some(json!({"items": [transfer]})), &["bank-1"]),
        (&returns_path, Some(return_request), &CREDENTIALS[..3]),
        (&returns_path, None, transfer_readers),
        (&cancellation_path, Some(json!("")), &CREDENTIALS[..3]),
        (
            "/v1/cancellations/batch",
            Some(json!({"items": [{"id": Uuid::nil()}]})),
            &CREDENTIALS[..3],
        ),
        ("/v1/issuances", Some(build_supply()), &["treasury"]),
        ("/v1/issuances/batch", Some(json!({"items": [build_supply()]})), &["treasury"]),
        ("/v1/issuances/bulk", Some(bulk), &["treasury"]),
        ("/v1/redemptions", Some(build_supply()), &["treasury"]),
        ("/v1/approvals", Some(approval), &["treasury"]),
        ("/v1/approvals", None, &CREDENTIALS[3..6]),
        ("/v1/admin/commands", Some(threshold), &["treasury"]),
        ("/v1/accounts/lookup", Some(json!({"ids": ["sg:1:1"]})), readers),
        ("/v1/accounts/sg:1:1", None, readers),
        ("/v1/accounts/fra:1:1", None, readers),
        ("/v1/checkpoints/latest", None, &CREDENTIALS[..6]),
        ("/v1/reconciliation", None, &CREDENTIALS[..6]),
        ("/v1/reconciliation/flows", None, &CREDENTIALS[..6]),
        (&statement_path, None, &CREDENTIALS[..6]),
        ("/v1/audit/headers?heights=1&size=1", None, &CREDENTIALS[..6]),
        ("/v1/audit/consistency?tree=blocks&old_sizes=1&new_size=1", None, &CREDENTIALS[..6]),
        ("/v1/audit/checkpoints?first=1&last=1", None, &CREDENTIALS[3..6]),
        ("/v1/audit/blocks?first=1&last=1", None, &["auditor"]),
        ("/v1/audit/state", Some(json!("")), &["auditor"]),
        ("/v1/audit/state?height=1&page=0", None, &["auditor"]),
        ("/v1/status", None, &CREDENTIALS[..6]),
        ("/metrics", None, &CREDENTIALS[..6]),
        ("/healthz", None, &CREDENTIALS[..6]),
        ("/readyz", None, &CREDENTIALS[..6]),
        ("/openapi.json", None, &CREDENTIALS[..6]),
        ("/v1/checkpoints/1", None, &CREDENTIALS[..6]),
        ("/v1/audit/head", None, &CREDENTIALS[3..6]),
        (&transfer_path, None, transfer_readers),
        (&proof_path, None, transfer_readers),
        ("/v1/transfers/lookup", Some(json!({"ids": [Uuid::nil()], "bank": 1})), transfer_readers),
        ("/v1/transfers?bank=1", None, &["bank-1", "operator", "auditor"]),
        ("/v1/accounts?bank=1", None, readers),
        ("/v1/audit-trail?bank=1", None, readers),
        ("/v1/issuances/00000000-0000-0000-0000-000000000000", None, &CREDENTIALS[3..6]),
        ("/v1/issuances/00000000-0000-0000-0000-000000000000/proof", None, &CREDENTIALS[3..6]),
        ("/v1/redemptions/00000000-0000-0000-0000-000000000000", None, &CREDENTIALS[3..6]),
        ("/v1/redemptions/00000000-0000-0000-0000-000000000000/proof", None, &CREDENTIALS[3..6]),
        ("/v1/events?bank=1", None, &["bank-1", "operator", "auditor"]),
        ("/v1/accounts/sg:1:1/statement", None, &["bank-1", "operator", "auditor"]),
        ("/v1/directory", None, &CREDENTIALS[..6]),
        ("/v1/iso20022", Some(json!(STATUS_QUERY)), &CREDENTIALS[..3]),
        ("/v1/member-sets", None, &CREDENTIALS[..6]),
        ("/v1/admin/enrollments", Some(json!("")), &["operator"]),
        ("/v1/admin/commands", Some(command), &["operator"]),
        ("/v1/admin/recovery", Some(json!("")), &["operator"]),
        ("/v1/admin/settings", None, &["operator", "auditor"]),
        (
            "/v1/admin/commands/00000000-0000-0000-0000-000000000001/link",
            None,
            &["operator", "auditor"],
        ),
        ("/v1/admin/credentials", None, &["operator", "auditor"]),
        ("/v1/admin/log?first=1&last=1", None, &["operator"]),
        ("/v1/admin/recorded-heads", None, &["operator"]),
        ("/v1/admin/channel-evidence?region=fra", None, &["operator"]),
        ("/v1/admin/readmissions", None, &["operator", "auditor"]),
    ];
    assert_rules_cover_description(
        &cluster,
        routes.iter().map(|(path, body, _)| (*path, body.is_some())),
    )
    .await;
    for credential in CREDENTIALS.into_iter().chain(["bank-1-reader", "bank-2-reader", "monitor"]) {
        let client = cluster.create_client(credential).with_retries(false);
        for (path, body, permitted) in &routes {
            let is_read = body.is_none() || path.ends_with("/lookup");
            let method = if body.is_some() { Method::POST } else { Method::GET };
            let body = body.as_ref().map(format_body).unwrap_or_default();
            let submission_count = cluster.lock_state("sg").submissions.len();
            let result = client.send_raw_request("sg", method, path, body).await;
            let status =
                result.as_ref().err().and_then(Error::get_problem).map(|problem| problem.status);
            let is_permitted = match credential.strip_suffix("-reader") {
                Some(bank) => is_read && permitted.contains(&bank),
                None if credential == "monitor" => MONITOR_PATHS.contains(path),
                None => permitted.contains(&credential),
            };
            if is_permitted {
                // The test's backend has no data for some routes.
                let has_reached_backend = result.is_ok() || matches!(status, None | Some(404));
                assert!(has_reached_backend, "{credential}, {path}: {result:?}");
            } else {
                assert_eq!(status, Some(403), "{credential}, {path}: {result:?}");
                assert_eq!(cluster.lock_state("sg").submissions.len(), submission_count);
            }
        }
    }
}

/// Fails for an operation of the OpenAPI description that none of `requests` calls. Each request is
/// a path, and whether it is a POST.
async fn assert_rules_cover_description(
    cluster: &Cluster,
    requests: impl Iterator<Item = (&str, bool)>,
) {
    let client = cluster.create_client("auditor");
    let body = client.send_raw_request("sg", Method::GET, "/openapi.json", "").await.unwrap();
    let description: Value = serde_json::from_slice(&body).unwrap();
    let mut operations = BTreeSet::new();
    for (template, methods) in description["paths"].as_object().unwrap() {
        operations
            .extend(methods.as_object().unwrap().keys().map(|method| (&**template, &**method)));
    }
    let mut uncovered = operations.clone();
    for (path, is_post) in requests {
        let segments: Vec<_> = path.split('?').next().unwrap().split('/').collect();
        // A literal segment sorts before a parameter, and also wins in the router.
        let operation = operations.iter().find(|(template, method)| {
            *method == if is_post { "post" } else { "get" }
                && template.split('/').count() == segments.len()
                && template.split('/').zip(&segments).all(|(a, b)| a == *b || a.starts_with('{'))
        });
        uncovered.remove(operation.unwrap_or_else(|| panic!("{path} is not described")));
    }
    assert!(uncovered.is_empty(), "these routes have no rule in this test: {uncovered:?}");
}

/// Returns whether each way of reading bank 1's transfer `id` finds it, or its error's text.
async fn read_transfer(client: &Client, id: Uuid) -> [Result<bool, String>; 3] {
    [
        client.get_transfer("sg", id, Some(1)).await.map(|_| true),
        client.get_proof("sg", id, Some(1), None).await.map(|_| true),
        client.lookup_transfers("sg", &[id], Some(1)).await.map(|results| results[0].is_some()),
    ]
    .map(|result| result.map_err(|error| error.to_string()))
}

#[tokio::test]
async fn other_banks_cannot_tell_that_a_transfer_exists() {
    let cluster = Cluster::start();
    let [sender, receiver, third_party, treasury, operator, auditor, _] =
        CREDENTIALS.map(|credential| cluster.create_client(credential));
    let request = build_transfer("sg:1:1", "sg:2:1");
    let missing = read_transfer(&third_party, request.id).await;
    assert!(matches!(missing, [Err(_), Err(_), Ok(false)]));

    sender.send_transfer(&request).await.unwrap();
    assert_eq!(read_transfer(&third_party, request.id).await, missing);
    for client in [&sender, &receiver, &operator, &auditor] {
        assert_eq!(read_transfer(client, request.id).await, [Ok(true), Ok(true), Ok(true)]);
    }
    for result in read_transfer(&treasury, request.id).await {
        assert!(result.unwrap_err().contains("HTTP 403"));
    }
    let error = auditor.get_transfer("sg", request.id, None).await.unwrap_err();
    assert_eq!(error.get_problem().unwrap().field.as_deref(), Some("bank"));

    cluster.lock_state("sg").log[0].1 = Status::Rejected(Reason::InsufficientFunds);
    assert_eq!(read_transfer(&receiver, request.id).await, missing);
}

#[tokio::test]
async fn receiver_gets_no_proof_of_a_transfer_that_replaced_the_authorized_one() {
    let cluster = Cluster::start();
    let [sender, receiver] = ["bank-1", "bank-2"].map(|principal| cluster.create_client(principal));
    let [received, other] = ["sg:2:1", "sg:1:2"].map(|payee| build_transfer("sg:1:1", payee));
    for request in [&received, &other] {
        sender.send_transfer(request).await.unwrap();
    }
    cluster.lock_state("sg").proven_id = Some(other.id.into());
    let error = receiver.get_proof("sg", received.id, Some(1), None).await.unwrap_err();
    assert!(error.to_string().contains("HTTP 404"), "{error}");
}

#[tokio::test]
async fn only_operator_and_auditor_get_evidence_that_contains_transfers() {
    let cluster = Cluster::start();
    let build_alarm = |stream| {
        let (peer, channel_batches, hashes) =
            (RegionId(0), vec![b"transfers".to_vec()], Vec::new());
        let proof = ChannelBatchProof { peer, stream, first_index: 0, channel_batches, hashes };
        let (kind, proof) = (AlarmKind::InvalidHead, Some(AlarmProof::ChannelBatches(proof)));
        Alarm { region: RegionId(1), kind, evidence: Vec::new(), proof }.into()
    };
    cluster.lock_state("sg").alarms = [Stream::Holds, Stream::Outcomes].map(build_alarm).into();
    for (credential, is_withheld) in [
        ("bank-1", true),
        ("bank-1-reader", true),
        ("monitor", true),
        ("treasury", true),
        ("operator", false),
        ("auditor", false),
    ] {
        let alarms = cluster.create_client(credential).get_status("sg").await.unwrap().alarms;
        let actual =
            alarms.iter().map(|alarm| (alarm.evidence.is_none(), alarm.is_evidence_withheld));
        let expected = [(is_withheld, is_withheld), (false, false)];
        assert_eq!(actual.collect::<Vec<_>>(), expected, "{credential}");
    }
}

#[tokio::test]
async fn certificate_of_another_authority_fails_the_handshake() {
    let (cluster, other_cluster) = (Cluster::start(), Cluster::start());
    let foreign = other_cluster.file.credentials["bank-1"].clone();
    let config = ClientConfig::from_cluster_file(&cluster.file, "bank-1").unwrap();
    let config = ClientConfig { certificate: foreign.certificate, key: foreign.key, ..config };
    let client = Client::new(&config).unwrap().pin_replica("sg", 0).unwrap();
    assert!(matches!(client.get_status("sg").await, Err(Error::Unavailable(_))));
}
