//! What one slow or faulty client can occupy is bounded, and leaves capacity to the others.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zledger_client::api::{MAX_BATCH_BODY_BYTES, MAX_BATCH_ITEMS, ProblemCode, ReceiptMode};
use zledger_client::{Client, ClientConfig, Method};
use zledger_config::{CertificateAuthority, Credential, read_client_identity};
use zledger_types::{BankId, CredentialId, IssuedCredential, Principal};

use crate::support::{Cluster, build_transfer, raw_connection::StalledConnection};

const READ: (&str, &str) = ("GET", "/v1/accounts/sg:1:1");
const LOOKUP: (&str, &str) = ("POST", "/v1/accounts/lookup");

/// Returns a client that makes one attempt, at the replica of the raw connections.
fn pin_client(cluster: &Cluster, credential: &str) -> Client {
    let config = ClientConfig::from_cluster_file(&cluster.file, credential).unwrap();
    let timeout = Duration::from_secs(60);
    let client = Client::new(&ClientConfig { timeout, liveness_timeout: timeout, ..config });
    client.unwrap().pin_replica("sg", 1).unwrap()
}

/// Adds the credential `name` to the cluster file, and records it nowhere.
fn issue_credential(cluster: &mut Cluster, name: &str, principal: Principal) -> CredentialId {
    let [authority, credential] = ["ca", name].map(|name| Credential {
        certificate: cluster.directory.path().join(format!("{name}.pem")),
        key: cluster.directory.path().join(format!("{name}.key")),
    });
    CertificateAuthority::load(&authority, 30)
        .unwrap()
        .issue_client(principal, &credential)
        .unwrap();
    let id = read_client_identity(&credential.certificate).unwrap().credential;
    cluster.file.credentials.insert(name.into(), credential);
    id
}

/// Starts a cluster that records `bank-1`, and has a second credential of that bank, `inactive`.
fn start_with_inactive_credential(is_revoked: bool) -> Cluster {
    let mut cluster = Cluster::start();
    let principal = Principal::Bank(BankId(1));
    let inactive_id = issue_credential(&mut cluster, "inactive", principal);
    let active_id =
        read_client_identity(&cluster.file.credentials["bank-1"].certificate).unwrap().credential;
    let mut state = cluster.lock_state("sg");
    let administration = Arc::make_mut(&mut state.administration);
    administration.listing_height = Some(1);
    let record = IssuedCredential { principal, holder: "hub".into(), expires_at_ms: u64::MAX };
    administration.credentials.issued.insert(active_id, record);
    administration.credentials.revoked.extend(is_revoked.then_some((inactive_id, 1)));
    drop(state);
    cluster
}

async fn assert_inactive_credential_leaves_its_role_free(is_revoked: bool) {
    let cluster = start_with_inactive_credential(is_revoked);
    let mut inactive = StalledConnection::open(&cluster, "inactive").await;
    inactive.send_requests(LOOKUP, None, 200).await.unwrap();
    // The server starts requests in order, so any reply follows a full share of lookups.
    inactive.send_requests(READ, Some(b""), 1).await.unwrap();
    assert_eq!(inactive.count_successes(1).await.unwrap(), 0);

    let mut active = StalledConnection::open(&cluster, "bank-1").await;
    active.send_requests(LOOKUP, Some(br#"{"ids": ["sg:1:1"]}"#), 1).await.unwrap();
    assert_eq!(active.count_successes(1).await.unwrap(), 1);
}

#[tokio::test]
async fn recovery_operator_connects_although_inactive_credentials_fill_their_pool() {
    let mut cluster = start_with_inactive_credential(true);
    let open_connection = async |cluster: &Cluster, name: &str| {
        let client = pin_client(cluster, name);
        client.send_raw_request("sg", Method::GET, "/healthz", Vec::new()).await.map(|_| client)
    };
    let mut connections = Vec::new();
    for index in 0.. {
        let (name, previous_count) = (format!("inactive-{index}"), connections.len());
        issue_credential(&mut cluster, &name, Principal::Operator);
        while let Ok(connection) = open_connection(&cluster, &name).await {
            connections.push(connection);
        }
        if connections.len() == previous_count {
            break;
        }
    }
    let id = issue_credential(&mut cluster, "recovery", Principal::Operator);
    cluster.lock_state("sg").recovery_operator = Some(id);
    open_connection(&cluster, "recovery").await.unwrap();
}

#[tokio::test]
async fn unfinished_requests_of_a_revoked_credential_leave_its_role_free() {
    assert_inactive_credential_leaves_its_role_free(true).await;
}

#[tokio::test]
async fn unfinished_requests_of_an_unrecorded_credential_leave_its_role_free() {
    assert_inactive_credential_leaves_its_role_free(false).await;
}

#[tokio::test]
async fn one_lookup_of_any_length_leaves_half_of_its_pool() {
    for framing in
        ["transfer-encoding: chunked", &format!("content-length: {MAX_BATCH_BODY_BYTES}")]
    {
        let cluster = Cluster::start();
        let mut slow = cluster.open_tls_stream("bank-1").await;
        let head =
            format!("POST {} HTTP/1.1\r\nexpect: 100-continue\r\n{framing}\r\n\r\n", LOOKUP.1);
        slow.write_all(head.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        slow.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 100");

        let mut other = StalledConnection::open(&cluster, "bank-2").await;
        other.send_requests(LOOKUP, Some(br#"{"ids": ["sg:2:1"]}"#), 32).await.unwrap();
        assert_eq!(other.count_successes(32).await.unwrap(), 32, "{framing}");
    }
}

#[tokio::test]
async fn unread_refusals_close_a_connection_of_their_bank_only() {
    const ROUND_SIZE: usize = 1000;
    let cluster = Cluster::start();
    let (mut connections, mut reply_counts) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let (mut connection, mut reply_count) =
            (StalledConnection::open(&cluster, "bank-1").await, 0);
        while reply_count < 32 * ROUND_SIZE
            && connection.send_requests(READ, Some(b""), ROUND_SIZE).await.is_ok()
            && connection.count_successes(ROUND_SIZE).await.is_ok()
        {
            reply_count += ROUND_SIZE;
        }
        connections.push(connection);
        reply_counts.push(reply_count);
    }
    assert_eq!(reply_counts, [32_000, 8000]);
    let other = pin_client(&cluster, "bank-2");
    other.send_transfer(&build_transfer("sg:2:1", "sg:1:1")).await.unwrap();
}

#[tokio::test]
async fn unread_replies_to_batches_and_reads_count_by_their_size() {
    let cluster = Cluster::start();
    // A blocked batch has no reply yet, so only a reservation can count it.
    cluster.lock_state("sg").blocked_bank.send_replace(Some(BankId(1)));
    let items = vec![build_transfer("sg:1:1", "sg:2:1"); MAX_BATCH_ITEMS];
    let bank = pin_client(&cluster, "bank-1");
    assert!(17 * json!(items).to_string().len() < 32 << 20, "the bodies fit the bank's share");
    let mut results: FuturesUnordered<_> =
        (0..17).map(|_| bank.send_transfers(&items, ReceiptMode::Individual)).collect();
    let error = results.next().await.unwrap().unwrap_err();
    assert!(error.has_code(ProblemCode::Overloaded), "{error}");

    let read = async |client: &Client| {
        client.send_raw_request("sg", Method::GET, "/openapi.json", "").await
    };
    assert!(read(&bank).await.unwrap_err().has_code(ProblemCode::Overloaded));
    read(&pin_client(&cluster, "bank-2")).await.unwrap();

    let cancellation = "<FIToFIPmtCxlReq><Assgnmt><Id>C</Id></Assgnmt>\
        <Undrlyg><TxInf><OrgnlTxId>T</OrgnlTxId></TxInf></Undrlyg></FIToFIPmtCxlReq>";
    let payment_return = "<PmtRtr><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>\
        <TxInf><RtrdIntrBkSttlmAmt Ccy='EUR'>1</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>";
    for (path, body) in [
        ("/v1/cancellations/batch", json!({"items": [{"id": items[0].id}]}).to_string()),
        ("/v1/iso20022", cancellation.to_owned()),
        ("/v1/iso20022", payment_return.to_owned()),
    ] {
        let error =
            bank.send_raw_request("sg", Method::POST, path, body.clone()).await.unwrap_err();
        assert!(error.has_code(ProblemCode::Overloaded), "{body}: {error}");
        pin_client(&cluster, "bank-2")
            .send_raw_request("sg", Method::POST, path, body)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn unread_last_chunk_closes_its_connection_and_a_written_reply_does_not() {
    let cluster = Cluster::start();
    let mut finished = StalledConnection::open(&cluster, "bank-1").await;
    // These replies have no body. Together they exceed the share, unless each returns its permit.
    for _ in 0..42 {
        finished.send_requests(("HEAD", "/healthz"), Some(b""), 1000).await.unwrap();
        assert_eq!(finished.count_successes(1000).await.unwrap(), 1000);
    }
    let mut stalled = StalledConnection::open(&cluster, "bank-1").await;
    stalled.send_requests(READ, Some(b""), 1).await.unwrap();
    stalled.grant_one_byte().await;
    stalled.count_successes(1).await.unwrap();

    stalled.count_successes(1).await.unwrap_err();
    finished.send_requests(("HEAD", "/healthz"), Some(b""), 1).await.unwrap();
    assert_eq!(finished.count_successes(1).await.unwrap(), 1);
}
