//! The client's routing, failover and classification of failures.

use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use zledger_client::{Client, ClientConfig, Error, Method, api::ProblemCode};
use zledger_types::BankId;
use zledger_types::service::ServiceError;

use crate::support::{Cluster, build_transfer};

#[tokio::test]
async fn client_moves_to_the_leader() {
    let cluster = Cluster::start();
    cluster.lock_state("sg").leader = Some(2);
    let client = cluster.create_client("bank-1");
    let deadline = Instant::now() + Duration::from_secs(60);
    while cluster.lock_state("sg").submissions.last() != Some(&2) {
        assert!(Instant::now() < deadline, "no request reached the leader");
        client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    }
    assert!(!cluster.lock_state("sg").submissions.contains(&1));
}

#[tokio::test]
async fn client_fails_over_from_a_killed_and_then_a_paused_replica() {
    let mut cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let send = async || client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    send().await;
    cluster.kill_replica("sg", 0);
    send().await;
    let _pause = cluster.pause_replica("sg", 1);
    send().await;
    // Replies still name replica 0 as the leader, which must not attract requests.
    send().await;
    assert_eq!(cluster.lock_state("sg").submissions, [0, 1, 2, 2]);
}

#[tokio::test]
async fn unknown_outcome_is_resolved_by_resending_the_same_id() {
    let cluster = Cluster::start();
    let failures = [
        ServiceError::UnknownOutcome("the leader changed".into()),
        ServiceError::Unavailable("no quorum".into()),
    ];
    cluster.lock_state("sg").failures.extend(failures);
    let client = cluster.create_client("bank-1");
    let outcome = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    let state = cluster.lock_state("sg");
    assert_eq!((outcome.position.height, state.log.len()), (1, 1));
    assert_eq!(state.submissions, [0, 1, 2]);
}

#[tokio::test]
async fn pinned_client_makes_one_attempt_and_classifies_it() {
    let mut cluster = Cluster::start();
    let client = cluster.create_client("bank-1").pin_replica("sg", 1).unwrap();
    let send =
        async || client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap_err();
    let failures =
        [ServiceError::UnknownOutcome, ServiceError::Unavailable, ServiceError::Overloaded];
    cluster.lock_state("sg").failures.extend(failures.map(|failure| failure("cause".into())));
    assert!(matches!(send().await, Error::OutcomeUnknown(_)));
    assert!(matches!(send().await, Error::Unavailable(_)));
    assert!(send().await.has_code(ProblemCode::Overloaded));
    assert_eq!(cluster.lock_state("sg").submissions, [1, 1, 1]);

    cluster.kill_replica("sg", 2);
    let client = cluster.create_client("bank-1").pin_replica("sg", 2).unwrap();
    let result = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
}

#[tokio::test]
async fn write_that_reads_first_has_an_unknown_outcome_without_a_leader() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1").pin_replica("sg", 1).unwrap();
    let id = client.send_transfer(&build_transfer("sg:1:1", "sg:1:2")).await.unwrap().id;
    let cancellation = "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'>\
        <FIToFIPmtCxlReq><Assgnmt><Id>C</Id></Assgnmt><Undrlyg><TxInf><OrgnlTxId>T</OrgnlTxId>\
        </TxInf></Undrlyg></FIToFIPmtCxlReq></Document>";
    let writes = [
        (format!("/v1/transfers/{id}/cancel"), String::new()),
        ("/v1/cancellations/batch".to_owned(), format!(r#"{{"items": [{{"id": "{id}"}}]}}"#)),
        (
            format!("/v1/transfers/{id}/returns"),
            r#"{"return_id": "R", "amount": "1", "currency": "EUR"}"#.to_owned(),
        ),
        ("/v1/iso20022".to_owned(), include_str!("../../../../examples/pacs.008.xml").to_owned()),
        ("/v1/iso20022".to_owned(), include_str!("../../../../examples/pacs.004.xml").to_owned()),
        ("/v1/iso20022".to_owned(), cancellation.to_owned()),
    ];
    cluster.lock_state("sg").are_reads_unavailable = true;
    for leader in [Some(0), None] {
        cluster.lock_state("sg").leader = leader;
        for (path, body) in &writes {
            let request = client.send_raw_request("sg", Method::POST, path, body.clone());
            let error = request.await.expect_err(body);
            assert!(error.to_string().contains("the read timed out"), "{path} {body}: {error}");
            assert_eq!(error.is_outcome_unknown(), leader.is_none(), "{path} {body}: {error}");
        }
    }
}

#[tokio::test]
async fn timeout_after_sending_is_an_unknown_outcome() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    client.get_status("sg").await.unwrap();
    cluster.lock_state("sg").blocked_bank.send_replace(Some(BankId(1)));
    let client = client.with_timeout(Duration::from_millis(200));
    let error = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap_err();
    assert!(error.is_outcome_unknown(), "{error}");
}

#[tokio::test]
async fn later_refusals_do_not_hide_an_unknown_outcome() {
    for failure in [ServiceError::Unavailable, ServiceError::Overloaded] {
        let cluster = Cluster::start();
        let client = cluster.create_client("bank-1");
        client.get_status("sg").await.unwrap();
        cluster.lock_state("sg").failures.push_back(ServiceError::UnknownOutcome("cause".into()));
        cluster.lock_state("sg").failures.extend(vec![failure("cause".into()); 1000]);
        let client = client.with_timeout(Duration::from_millis(500));
        let error = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap_err();
        assert!(error.is_outcome_unknown(), "{error}");
    }
}

#[tokio::test]
async fn stopped_channel_is_not_retried() {
    let cluster = Cluster::start();
    cluster.lock_state("sg").failures.push_back(ServiceError::Stopped("cause".into()));
    let client = cluster.create_client("bank-1");
    let error = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap_err();
    assert!(error.has_code(ProblemCode::ChannelStopped), "{error}");
    assert_eq!(cluster.lock_state("sg").submissions, [0]);
}

#[tokio::test]
async fn client_waits_for_retry_after() {
    let cluster = Cluster::start();
    cluster.lock_state("sg").failures.push_back(ServiceError::Overloaded("queue is full".into()));
    let client = cluster.create_client("bank-1");
    let start_time = Instant::now();
    client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    assert!(start_time.elapsed() >= Duration::from_secs(1));
    assert_eq!(cluster.lock_state("sg").submissions, [0, 0]);
}

#[tokio::test]
async fn invalid_request_does_not_resolve_an_unknown_outcome() {
    let cluster = Cluster::start();
    let failures = [ServiceError::UnknownOutcome, ServiceError::Unsupported];
    cluster.lock_state("sg").failures.extend(failures.map(|failure| failure("cause".into())));
    let client = cluster.create_client("bank-1");
    let error = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap_err();
    assert!(error.is_outcome_unknown(), "{error}");
}

/// Relays each connection to `address`, and delays every read from there.
async fn run_delaying_proxy(listener: TcpListener, address: String, delay: Duration) {
    while let Ok((client, _)) = listener.accept().await {
        let (mut client_reader, mut client_writer) = client.into_split();
        let (mut reader, mut writer) = TcpStream::connect(&address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut writer).await });
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                tokio::time::sleep(delay).await;
                _ = client_writer.write_all(&buffer[..length]).await;
            }
        });
    }
}

#[tokio::test]
async fn write_succeeds_although_the_round_trip_exceeds_the_liveness_timeout() {
    let cluster = Cluster::start();
    let (mut file, liveness_timeout) = (cluster.file.clone(), Duration::from_millis(100));
    for replica in &mut file.regions.get_mut("sg").unwrap().replicas {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = replica.url.replace("https://", "");
        replica.url = format!("https://{}", listener.local_addr().unwrap());
        tokio::spawn(run_delaying_proxy(listener, address, 3 * liveness_timeout));
    }
    let config = ClientConfig::from_cluster_file(&file, "bank-1").unwrap();
    let timeout = Duration::from_secs(30);
    let client = Client::new(&ClientConfig { timeout, liveness_timeout, ..config }).unwrap();
    client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn first_hedge_connects_to_a_majority() {
    let cluster = Cluster::start();
    let mut config = ClientConfig::from_cluster_file(&cluster.file, "bank-1").unwrap();
    let listeners = [(); 7].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = listeners.iter().map(|it| format!("https://{}", it.local_addr().unwrap()));
    config.regions.insert("sg".into(), urls.collect());
    // Each replica's share of the timeout is 500 ms, so one hedge starts.
    let client = Client::new(&config).unwrap().with_timeout(Duration::from_millis(3500));
    tokio::time::timeout(Duration::from_millis(750), client.get_status("sg")).await.unwrap_err();
    let deadline = Instant::now() + Duration::from_secs(30);
    for (index, listener) in listeners.iter().enumerate().take(4) {
        listener.set_nonblocking(true).unwrap();
        while listener.accept().is_err() {
            assert!(Instant::now() < deadline, "replica {index} has no connection");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

#[tokio::test]
async fn write_that_a_majority_refused_starts_no_attempt_that_its_timeout_would_interrupt() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1").with_timeout(Duration::from_secs(10));
    cluster.lock_state("sg").failures.extend(vec![ServiceError::Unavailable("cause".into()); 9]);
    // Without the rule, the fourth attempt starts before the timeout and ends after it.
    cluster.lock_state("sg").submission_delay = Duration::from_millis(2500);
    let error = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error}");
}

#[tokio::test]
async fn client_leaves_a_silent_leader_only_once_another_replica_leads() {
    let cluster = Cluster::start();
    let mut config = cluster.create_client_config("bank-1");
    // No ping times out in this test.
    (config.liveness_timeout, config.timeout) = (Duration::from_secs(600), Duration::from_secs(30));
    let client = zledger_client::Client::new(&config).unwrap();
    let send = async || client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    send().await;
    let _pause = cluster.pause_replica("sg", 0);
    let elect_leader = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let mut state = cluster.lock_state("sg");
        assert_eq!(state.submissions, [0]);
        state.leader = Some(2);
    };
    tokio::join!(send(), elect_leader);
    assert_eq!(cluster.lock_state("sg").submissions, [0, 2]);
}

#[tokio::test]
async fn refusal_by_the_new_leader_waits_for_the_attempt_at_the_silent_one() {
    let cluster = Cluster::start();
    let mut config = cluster.create_client_config("bank-1");
    (config.liveness_timeout, config.timeout) =
        (Duration::from_secs(600), Duration::from_secs(600));
    let client = Client::new(&config).unwrap();
    let send = async || client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await;
    send().await.unwrap();
    let pause = cluster.pause_replica("sg", 0);
    cluster.lock_state("sg").leader = Some(2);
    cluster.lock_state("sg").failures.push_back(ServiceError::Unsupported("cause".into()));
    let resume_replica = async {
        while cluster.lock_state("sg").submissions != [0, 2] {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        drop(pause);
    };
    tokio::join!(send(), resume_replica).0.unwrap();
    assert_eq!(cluster.lock_state("sg").submissions, [0, 2, 0]);
}
