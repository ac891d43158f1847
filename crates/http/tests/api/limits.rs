//! Bounds on body size and on work in flight, and HTTP/1.1.

use futures_util::{StreamExt, stream::FuturesUnordered};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zledger_client::{
    Method,
    api::{MAX_BATCH_BODY_BYTES, MAX_SINGLE_BODY_BYTES, ProblemCode, ReceiptMode},
};
use zledger_types::BankId;

use crate::support::{Cluster, build_transfer};

/// Writes all of an HTTP/1.1 `request`, and only then reads the reply up to its JSON's end.
async fn send_http1_request(cluster: &Cluster, request: &str) -> String {
    let mut stream = cluster.open_tls_stream("bank-1").await;
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    let mut reply = Vec::new();
    while !reply.ends_with(b"}\n") {
        assert_ne!(stream.read_buf(&mut reply).await.unwrap(), 0, "closed after {reply:?}");
    }
    String::from_utf8(reply).unwrap()
}

fn format_post(header: &str, body: &str) -> String {
    format!("POST /v1/transfers HTTP/1.1\r\nhost: localhost\r\n{header}\r\n\r\n{body}")
}

#[tokio::test]
async fn http1_reply_names_the_leader() {
    let cluster = Cluster::start();
    let body = json!(build_transfer("sg:1:1", "sg:2:1")).to_string();
    let request = format_post(&format!("content-length: {}", body.len()), &body);
    let reply = send_http1_request(&cluster, &request).await;
    let leader_url = &cluster.file.regions["sg"].replicas[0].url;
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    assert!(reply.contains(&format!("zledger-leader: {leader_url}\r\n")), "{reply}");
}

#[tokio::test]
async fn oversized_http1_bodies_get_413() {
    let cluster = Cluster::start();
    let body = " ".repeat(16 << 20);
    for request in [
        format_post("content-length: 1000000000000", ""),
        format_post(&format!("content-length: {}", body.len()), &body),
        format_post(
            "transfer-encoding: chunked",
            &format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len()),
        ),
    ] {
        let reply = send_http1_request(&cluster, &request).await;
        assert!(reply.starts_with("HTTP/1.1 413"), "{reply}");
        assert!(reply.contains("content-type: application/problem+json"), "{reply}");
    }
}

#[tokio::test]
async fn limits_on_bytes_and_items_are_exact() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let transfer = build_transfer("sg:1:1", "sg:2:1");
    for (path, document, limit) in [
        ("/v1/transfers", json!(transfer), MAX_SINGLE_BODY_BYTES),
        ("/v1/transfers/batch", json!({"items": [transfer]}), MAX_BATCH_BODY_BYTES),
    ] {
        let mut body = document.to_string().into_bytes();
        body.resize(limit, b' ');
        client.send_raw_request("sg", Method::POST, path, body.clone()).await.unwrap();
        body.push(b' ');
        let error = client.send_raw_request("sg", Method::POST, path, body).await.unwrap_err();
        assert!(error.has_code(ProblemCode::TooLarge), "{error}");
    }
    let error =
        client.send_transfers(&vec![transfer; 8193], ReceiptMode::Shared).await.unwrap_err();
    assert!(error.has_code(ProblemCode::TooLarge), "{error}");
    assert_eq!(cluster.lock_state("sg").submissions.len(), 2);
}

#[tokio::test]
async fn flooding_bank_gets_429_and_another_bank_is_served() {
    const SHARE: usize = 16_384;
    const EXCESS: usize = 2000;

    let cluster = Cluster::start();
    cluster.lock_state("sg").blocked_bank.send_replace(Some(BankId(1)));
    let [flooding, other] =
        ["bank-1", "bank-2"].map(|name| cluster.create_client(name).pin_replica("sg", 0).unwrap());
    let send = async || flooding.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await;
    let mut results: FuturesUnordered<_> = (0..SHARE + EXCESS).map(|_| send()).collect();
    for _ in 0..EXCESS {
        let error = results.next().await.unwrap().unwrap_err();
        assert!(error.has_code(ProblemCode::Overloaded), "{error}");
    }
    other.send_transfer(&build_transfer("sg:2:1", "sg:1:1")).await.unwrap();

    cluster.lock_state("sg").blocked_bank.send_replace(None);
    while let Some(result) = results.next().await {
        result.unwrap();
    }
    send().await.unwrap();
    assert_eq!(cluster.lock_state("sg").log.len(), SHARE + 2);
}
