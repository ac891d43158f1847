//! Back-pressure. Pausing the followers makes requests accumulate on any machine, so the tests
//! assert who is refused and in what order the rest is served, and never a latency.

use std::io::Write;
use std::os::{fd::OwnedFd, unix::net::UnixStream};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use zledger_client::api::OutcomeStatus::{Held, Settled};
use zledger_client::api::{
    AccountId, MAX_BATCH_ITEMS, MAX_PAGE_ITEMS, OpenAccountRequest, ProblemCode, ReceiptMode,
};
use zledger_client::{Client, Error, FeedQuery, Method};
use zledger_config::{ClusterFile, load_client_tls};
use zledger_testbed::ReplicaName;

use crate::support::{
    BINARY, CURRENCY, TIMEOUT, TestCluster, assert_outcome, build_transfer, wait_for_value,
    wait_until,
};

/// The leader keeps its role this long without followers, and a request waits five times as long.
const ELECTION_TIMEOUT_MS: u64 = 5000;
/// One credential's share of the reads in flight.
const READ_SHARE: usize = 4096;
/// One credential's share of the lookups and reports in flight.
const LARGE_READ_SHARE: usize = 64;

/// A region of three replicas, in which banks 1 and 2 each have the accounts 1 and 2.
struct Region {
    cluster: TestCluster,
    leader: ReplicaName,
    followers: Vec<ReplicaName>,
}

impl Region {
    async fn start() -> Self {
        let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
            options.election_timeout_ms = Some(ELECTION_TIMEOUT_MS);
        })
        .await;
        for account in ["sg:1:1", "sg:1:2", "sg:2:1", "sg:2:2"] {
            cluster.open_account(account, 100).await;
        }
        let leader = cluster.wait_for_leader("sg", None).await;
        let mut followers = cluster.topology.list_replicas();
        followers.retain(|replica| *replica != leader);
        Self { cluster, leader, followers }
    }

    /// Returns clients of banks 1 and 2 that make one attempt, at the leader.
    fn pin_banks(&self) -> [Client; 2] {
        ["bank-1", "bank-2"].map(|bank| self.cluster.pin_client(bank, &self.leader))
    }

    async fn pause_followers(&self) {
        let controller = &self.cluster.controller;
        try_join_all(self.followers.iter().map(|name| controller.pause(name))).await.unwrap();
    }

    async fn resume_followers(&self) {
        let controller = &self.cluster.controller;
        try_join_all(self.followers.iter().map(|name| controller.resume(name))).await.unwrap();
    }

    /// Returns the head of the leader's HTTP/1.1 reply to a GET of bank 1.
    async fn get_reply_head(&self, path: &str) -> String {
        let file = self.cluster.controller.get_directory().join("cluster.json");
        let file = ClusterFile::load(&file).unwrap();
        let tls = load_client_tls(&file.ca_certificate, &file.credentials["bank-1"]).unwrap();
        let url = &file.regions["sg"].replicas[usize::from(self.leader.index)].url;
        let stream = TcpStream::connect(url.strip_prefix("https://").unwrap()).await.unwrap();
        let (connector, name) = (TlsConnector::from(Arc::new(tls)), "127.0.0.1".try_into());
        let mut stream = connector.connect(name.unwrap(), stream).await.unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        String::from_utf8(head).unwrap()
    }
}

#[track_caller]
fn assert_overloaded<T>(result: Result<T, Error>, expected_cause: &str) {
    let error = result.err().expect("the request was served");
    assert!(error.has_code(ProblemCode::Overloaded), "{error}");
    assert!(error.to_string().contains(expected_cause), "{error}");
}

/// Returns a full batch that opens an existing account again and again.
fn build_full_batch(account: &str) -> Vec<OpenAccountRequest> {
    vec![OpenAccountRequest { id: account.into(), currency: CURRENCY.into() }; MAX_BATCH_ITEMS]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_floods_get_429_while_writes_and_other_banks_are_admitted() {
    const EXCESS: usize = 100;
    let region = Region::start().await;
    let [flooding, other] = region.pin_banks();
    let transfer = build_transfer("sg:1:1", "sg:1:2", 1);
    let height = region.cluster.send_transfer(&transfer).await.position.height;
    region.cluster.wait_for_checkpoint("sg", |last| last.heads["sg"].height >= height).await;
    region.pause_followers().await;

    let (mut reads, path) = (JoinSet::new(), format!("/v1/transfers/{}", transfer.id));
    let (proof_path, report_path) = (format!("{path}/proof"), "/v1/reconciliation".to_owned());
    // A proof counts as a read, whose share the first flood has used.
    for (path, share) in [(&path, READ_SHARE), (&proof_path, 0), (&report_path, LARGE_READ_SHARE)] {
        for _ in 0..share + EXCESS {
            let (client, path) = (flooding.clone(), path.clone());
            reads.spawn(async move { client.send_raw_request("sg", Method::GET, &path, "").await });
        }
        for _ in 0..EXCESS {
            assert_overloaded(reads.join_next().await.unwrap().unwrap(), "in flight");
        }
        let head = region.get_reply_head(path).await;
        assert!(head.starts_with("HTTP/1.1 429") && head.contains("retry-after: 1\r\n"), "{head}");
    }
    // The status needs no quorum, so its reply shows admission while the pool is under the flood.
    other.get_status("sg").await.unwrap();

    let (write, ids) = (build_transfer("sg:1:1", "sg:1:2", 1), ["sg:2:1".into()]);
    let (written, read, ()) = tokio::join!(
        flooding.send_transfer(&write),
        other.lookup_accounts(&ids),
        region.resume_followers()
    );
    assert_outcome(&written.unwrap(), Settled, None);
    assert_eq!(read.unwrap()[0].as_ref().unwrap().available, "100");
    assert_eq!(reads.len(), READ_SHARE + LARGE_READ_SHARE);
    reads.join_all().await.into_iter().for_each(|reply| drop(reply.unwrap()));
    region.cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_in_flight_beyond_a_banks_memory_get_429() {
    /// The full pages that one bank may have in flight.
    const PAGE_SHARE: usize = 24;
    const EXCESS: usize = 10;
    let region = Region::start().await;
    let [flooding, other] = region.pin_banks();
    let path = format!("/v1/accounts/sg:1:1/statement?limit={MAX_PAGE_ITEMS}");
    region.pause_followers().await;
    let mut reads = JoinSet::new();
    for _ in 0..PAGE_SHARE + EXCESS {
        let (client, path) = (flooding.clone(), path.clone());
        reads.spawn(async move { client.send_raw_request("sg", Method::GET, &path, "").await });
    }
    for _ in 0..EXCESS {
        assert_overloaded(reads.join_next().await.unwrap().unwrap(), "196608 items");
    }
    for path in ["/v1/events?format=ndjson", "/v1/accounts/sg:1:1/statement?format=camt053"] {
        let head = region.get_reply_head(path).await;
        assert!(head.starts_with("HTTP/1.1 429"), "{head}");
    }
    let query = FeedQuery { limit: Some(MAX_PAGE_ITEMS), ..FeedQuery::default() };
    let (page, ()) = tokio::join!(other.get_events("sg", &query), region.resume_followers());
    assert!(!page.unwrap().events.is_empty());
    reads.join_all().await.into_iter().for_each(|reply| drop(reply.unwrap()));
    flooding.get_events("sg", &query).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retry_storm_of_cancelled_requests_gets_429_and_applies_once() {
    const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(200);
    let region = Region::start().await;
    let [storming, other] = region.pin_banks();
    let mut body = json!({"items": [build_transfer("sg:1:1", "sg:1:2", 10)]}).to_string();
    // Eight of these fill the bank's share, and the client never has more than one in flight.
    body.extend(std::iter::repeat_n(' ', (4 << 20) - body.len()));
    let send = async |client: &Client| {
        client.send_raw_request("sg", Method::POST, "/v1/transfers/batch", body.clone()).await
    };
    region.pause_followers().await;
    let attempt = async || tokio::time::timeout(ATTEMPT_TIMEOUT, send(&storming)).await.ok();
    assert_overloaded(wait_for_value("an attempt is answered", attempt).await, "in flight");

    let batch = [build_transfer("sg:2:1", "sg:2:2", 1)];
    let (reply, ()) =
        tokio::join!(other.send_transfers(&batch, ReceiptMode::Shared), region.resume_followers());
    reply.unwrap();
    send(region.cluster.get_client("bank-1")).await.unwrap();
    assert_eq!(region.cluster.get_balances("sg:1:1").await, (90, 0));
    region.cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_limits_each_bank_and_alternates_between_them() {
    let region = Region::start().await;
    // At the default peak rate, the batches would wait in its schedule and never fill the queue.
    let arguments = ["admin", "limits", "set", "--peak-writes-per-second", "1000000000"];
    assert!(region.cluster.run_command(&arguments).status.success());
    region.cluster.pin_client("operator", &region.leader).get_settings("sg").await.unwrap();
    region.pause_followers().await;
    // The queue holds 32 full batches, and up to 2 more are in uncommitted blocks.
    let mut floods = Vec::new();
    for ((client, account), batch_count) in
        region.pin_banks().into_iter().zip(["sg:1:1", "sg:2:1"]).zip([19, 9])
    {
        let (mut flood, batch) = (JoinSet::new(), Arc::new(build_full_batch(account)));
        for _ in 0..batch_count {
            let (client, batch) = (client.clone(), batch.clone());
            flood.spawn(async move { client.open_accounts(&batch, ReceiptMode::Shared).await });
        }
        assert_overloaded(flood.join_next().await.unwrap().unwrap(), "leader's queue");
        floods.push(flood);
    }
    region.resume_followers().await;

    let mut heights_by_bank = Vec::new();
    for flood in floods {
        let mut heights = Vec::new();
        for reply in flood.join_all().await {
            match reply.map(|mut reply| reply.results.swap_remove(0).into_result().unwrap()) {
                Ok(outcome) => heights.push(outcome.position.height),
                refusal => assert_overloaded(refusal, "leader's queue"),
            }
        }
        heights.sort_unstable();
        heights_by_bank.push(heights);
    }
    let [first, second] = &heights_by_bank[..] else { unreachable!() };
    assert!(first.len() >= 16 && second.len() >= 7, "{heights_by_bank:?}");
    // In arrival order, every batch of bank 2 would follow every batch of bank 1.
    assert!(second[3] < first[8], "{heights_by_bank:?}");
    region.cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_lookups_and_reads_of_evicted_blocks_are_correct_during_writes() {
    /// Exceeds the weight of the block cache.
    const EVICTING_BATCH_COUNT: usize = 26;
    let cluster = TestCluster::start(&["sg"], 1).await;
    let ids: Vec<AccountId> = (0..MAX_BATCH_ITEMS).map(|n| format!("sg:1:{n}").into()).collect();
    cluster.open_accounts(&ids, 100).await;
    let (bank, old) = (cluster.get_client("bank-1"), build_transfer(&ids[0], &ids[1], 1));
    let first = cluster.send_transfer(&old).await;
    for _ in 0..EVICTING_BATCH_COUNT {
        bank.open_accounts(&build_full_batch(&ids[0]), ReceiptMode::Shared).await.unwrap();
    }
    cluster.wait_for_checkpoint("sg", |last| last.heads["sg"].height > first.position.height).await;

    let look_up = async || {
        let accounts = bank.lookup_accounts(&ids).await.unwrap().into_iter().flatten();
        let sum: usize = accounts.map(|account| account.available.parse::<usize>().unwrap()).sum();
        assert_eq!(sum, 100 * ids.len(), "a lookup reads one height");
    };
    let read_old = async || {
        assert_eq!(cluster.send_transfer(&old).await, first);
        assert_eq!(cluster.get_transfer(&old).await.position, first.position);
        assert_eq!(bank.get_proof("sg", old.id, None, None).await.unwrap().steps.len(), 1);
    };
    let write = async || {
        for _ in 0..50 {
            cluster.settle_transfer(&ids[2], &ids[MAX_BATCH_ITEMS - 1], 1).await;
        }
    };
    tokio::join!(
        join_all((0..8).map(|_| look_up())),
        join_all((0..20).map(|_| read_old())),
        write()
    );
    cluster.check_invariants().await;
}

#[tokio::test]
async fn full_outbox_share_refuses_only_new_transfers_of_its_bank_to_its_region() {
    check_full_outbox_share(false).await;
}

#[tokio::test]
async fn full_outbox_share_refuses_the_same_transfers_if_no_detour_reaches_the_region() {
    check_full_outbox_share(true).await;
}

async fn check_full_outbox_share(allows_detours: bool) {
    const LIMIT: u64 = 5;
    let cluster = TestCluster::start_with_options(&["sg", "fra", "va"], 1, |options| {
        options.link_settings.max_buffered_count = 2 * LIMIT;
        options.allows_detours = allows_detours;
    })
    .await;
    for account in ["sg:1:1", "sg:1:2", "sg:2:1", "fra:2:1", "va:2:1"] {
        cluster.open_account(account, 100).await;
    }
    if allows_detours {
        cluster.controller.cut(Some(["va", "fra"]), false).await.unwrap();
    }
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    let held: Vec<_> = (0..LIMIT).map(|_| build_transfer("sg:1:1", "fra:2:1", 1)).collect();
    let bank = cluster.get_client("bank-1").with_retries(false);
    bank.send_transfers(&held, ReceiptMode::Shared).await.unwrap();
    wait_until("the holds are sealed", async || {
        cluster.get_link("sg", "fra").await.sent_count == LIMIT
    })
    .await;

    let [refused, local] = ["fra:2:1", "sg:1:2"].map(|payee| build_transfer("sg:1:1", payee, 10));
    assert_overloaded(bank.send_transfer(&refused).await, "max_buffered_count");
    let mixed = [local.clone(), refused.clone()];
    assert_overloaded(bank.send_transfers(&mixed, ReceiptMode::Shared).await, "max_buffered_count");
    assert_eq!(cluster.get_balances("sg:1:1").await, (100 - LIMIT, LIMIT));

    assert_outcome(&bank.send_transfer(&local).await.unwrap(), Settled, None);
    assert_outcome(&bank.send_transfer(&held[0]).await.unwrap(), Held, None);
    cluster.settle_transfer("sg:1:1", "va:2:1", 1).await;
    let other_bank = cluster.get_client("bank-2").with_retries(false);
    let admitted = [(); 2].map(|()| build_transfer("sg:2:1", "fra:2:1", 1));
    other_bank.send_transfers(&admitted, ReceiptMode::Shared).await.unwrap();
    assert_eq!(cluster.get_balances("sg:2:1").await, (98, 2));

    cluster.controller.heal(None, false).await.unwrap();
    cluster.send_transfer(&refused).await;
    assert_eq!(cluster.wait_until_final(&refused).await, (Settled, None));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn server_raises_its_soft_descriptor_limit() {
    // The server waits for its configuration until the pipe closes.
    let mut server = std::process::Command::new("bash")
        .args(["-c", r#"ulimit -Sn 200 && exec "$0" server --config /dev/stdin"#, BINARY])
        .stdin(std::process::Stdio::piped())
        .stderr(std::process::Stdio::null())
        .spawn()
        .unwrap();
    let read_process_file =
        |name| std::fs::read_to_string(format!("/proc/{}/{name}", server.id())).unwrap();
    wait_until("bash has started the server", async || read_process_file("comm") == "zledger\n")
        .await;
    wait_until("the soft limit equals the hard limit", async || {
        let limits = read_process_file("limits");
        let line = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
        let mut values = line.split_whitespace();
        values.next() == values.next()
    })
    .await;
    server.wait().unwrap();
}

#[tokio::test]
async fn idle_connections_leave_descriptors_for_storage_and_other_banks() {
    const DESCRIPTOR_LIMIT: u64 = 256;
    let cluster = TestCluster::start(&["sg"], 1).await;
    let replica = cluster.controller.get_status().await.unwrap().replicas.remove(0);
    let pid = replica.pid.unwrap();
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
    let file = ClusterFile::load(&cluster.get_directory().join(ClusterFile::FILE_NAME)).unwrap();
    let tls = load_client_tls(&file.ca_certificate, &file.credentials["bank-2"]).unwrap();
    let (connector, mut connections) = (TlsConnector::from(Arc::new(tls)), Vec::new());
    for index in 0..DESCRIPTOR_LIMIT {
        let stream = TcpStream::connect(replica.url.trim_start_matches("https://")).await.unwrap();
        connections.push(connector.connect("127.0.0.1".try_into().unwrap(), stream).await.unwrap());
        let open_count = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
        assert!(open_count < DESCRIPTOR_LIMIT * 3 / 4, "{open_count} with {index} connections");
    }
    cluster.open_account("sg:1:1", 100).await;
    drop(connections);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn replica_with_a_blocked_log_settles_obeys_commands_and_stops() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:2:1", 0).await;
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    let (_unread_end, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["server", "--config"]).arg(cluster.get_replica_files(&replicas[0]).config);
    let mut server = command.stderr(OwnedFd::from(log)).kill_on_drop(true).spawn().unwrap();

    cluster.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    cluster.run_json("admin drain resume").await;
    kill_process(Pid::from_raw(server.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(tokio::time::timeout(TIMEOUT, server.wait()).await.unwrap().unwrap().success());
    cluster.restart_replicas(&replicas).await;
    cluster.check_invariants().await;
}
