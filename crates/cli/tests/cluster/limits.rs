//! The banks' limits on real processes.

use std::time::Duration;

use futures_util::future::join_all;
use zledger_client::api::OutcomeStatus::{Held, Rejected, Settled};
use zledger_client::api::{
    AccountId, MAX_BATCH_ITEMS, OpenAccountRequest, ProblemCode, Reason, ReceiptMode,
    TransferRequest,
};
use zledger_client::{Client, Error, Method};
use zledger_testbed::{Isolation, ReplicaName};

use crate::support::{CURRENCY, TestCluster, assert_outcome, build_transfer, wait_until};

/// Starts one region, in which banks 1 and 2 each have the accounts 1 and 2.
async fn start_region(replica_count: u8) -> TestCluster {
    let cluster = TestCluster::start(&["sg"], replica_count).await;
    for account in ["sg:1:1", "sg:1:2", "sg:2:1", "sg:2:2"] {
        cluster.open_account(account, 100_000).await;
    }
    cluster
}

/// Runs `zledger admin limits`, and waits until every replica has executed the command.
async fn run_limits_command(cluster: &TestCluster, arguments: &str) {
    let arguments: Vec<_> = ["admin", "limits"].into_iter().chain(arguments.split(' ')).collect();
    let output = cluster.run_command(&arguments);
    assert!(output.status.success(), "{output:?}");
    wait_until_current(cluster).await;
}

async fn wait_until_current(cluster: &TestCluster) {
    for client in pin_clients(cluster, "operator") {
        client.with_retries(true).get_settings("sg").await.unwrap();
    }
}

fn pin_clients(cluster: &TestCluster, credential: &str) -> Vec<Client> {
    let replicas = cluster.topology.list_replicas();
    replicas.iter().map(|replica| cluster.pin_client(credential, replica)).collect()
}

fn build_transfers(count: usize, amount: u64) -> Vec<TransferRequest> {
    (0..count).map(|_| build_transfer("sg:1:1", "sg:1:2", amount)).collect()
}

#[track_caller]
fn assert_limited<T>(result: Result<T, Error>, expected_limit: &str) {
    let error = result.err().expect("the request was served");
    assert!(error.has_code(ProblemCode::Overloaded), "{error}");
    let problem = error.get_problem().unwrap();
    assert_eq!(problem.limit.as_deref(), Some(expected_limit), "{error}");
    assert!(problem.detail.contains(expected_limit), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_rejected_transfers_gets_429_while_resends_and_other_banks_pass() {
    let cluster = start_region(3).await;
    // The default burst, without the refill whose effect depends on the machine's speed.
    run_limits_command(&cluster, "set --rejections-per-second 0").await;
    let (bank, mut recorded) = (cluster.get_client("bank-1"), Vec::new());
    for _ in 0..100_000_usize.div_ceil(MAX_BATCH_ITEMS) {
        recorded = build_transfers(MAX_BATCH_ITEMS, 1_000_000);
        bank.send_transfers(&recorded, ReceiptMode::Shared).await.unwrap();
    }
    let refused = build_transfers(2, 1);
    wait_until_current(&cluster).await;
    for client in pin_clients(&cluster, "bank-1") {
        assert_limited(
            client.send_transfers(&refused, ReceiptMode::Shared).await,
            "rejection_burst",
        );
        let resent = client.send_transfer(&recorded[7]).await.unwrap();
        assert_outcome(&resent, Rejected, Some(Reason::InsufficientFunds));
    }
    cluster.settle_transfer("sg:2:1", "sg:2:2", 1).await;
    let lookup = bank.get_transfer("sg", refused[0].id, None).await;
    assert!(lookup.unwrap_err().has_code(ProblemCode::NotFound));

    let operator = &pin_clients(&cluster, "operator")[0];
    let limits = operator.get_status("sg").await.unwrap().limits;
    assert_eq!(limits.banks["1"]["rejection_burst"].used, 13 * MAX_BATCH_ITEMS as u64);
    assert_eq!(limits.near_limit_counts["rejection_burst"], 1);
    assert_eq!(limits.refusal_counts["rejection_burst"], 1);
    let other_bank = cluster.get_client("bank-2");
    let visible_banks = other_bank.get_status("sg").await.unwrap().limits.banks;
    assert_eq!(Vec::from_iter(visible_banks.keys()), ["2"]);
    for (client, is_visible) in [(operator, true), (other_bank, false)] {
        let metrics = client.send_raw_request("sg", Method::GET, "/metrics", "").await.unwrap();
        assert_eq!(String::from_utf8_lossy(&metrics).contains(r#"bank="1""#), is_visible);
    }

    run_limits_command(&cluster, "reset").await;
    run_limits_command(&cluster, "set --bank 1 --rejection-burst 200000").await;
    assert_outcome(&bank.send_transfer(&refused[0]).await.unwrap(), Settled, None);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn resent_openings_get_their_recorded_outcomes_at_the_write_limit() {
    let cluster = start_region(1).await;
    run_limits_command(&cluster, "set --bank 1 --write-burst 100 --writes-per-second 1").await;
    let build_openings = |numbers: std::ops::Range<u64>| {
        Vec::from_iter(numbers.map(|number| OpenAccountRequest {
            id: format!("sg:1:{number}").as_str().into(),
            currency: CURRENCY.into(),
        }))
    };
    let bank = cluster.get_client("bank-1").with_retries(false);
    let open_accounts =
        async |numbers| bank.open_accounts(&build_openings(numbers), ReceiptMode::default()).await;
    let first = open_accounts(100..600).await.unwrap();
    assert_eq!(open_accounts(100..600).await.unwrap().results, first.results);
    assert_limited(open_accounts(100..601).await, "write_burst");
}

async fn has_delayed_requests(operator: &Client) -> bool {
    let metrics = operator.send_raw_request("sg", Method::GET, "/metrics", "").await.unwrap();
    let metrics = String::from_utf8_lossy(&metrics);
    let line = metrics.lines().find(|line| line.starts_with("zledger_http_delayed_requests_total"));
    !line.unwrap().ends_with(" 0")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_batches_delay_their_bank_whose_resend_still_gets_its_outcome() {
    let cluster = start_region(1).await;
    let [bank, operator] =
        ["bank-1", "operator"].map(|principal| pin_clients(&cluster, principal).remove(0));
    let recorded = build_transfers(MAX_BATCH_ITEMS, 1);
    bank.send_transfers(&recorded, ReceiptMode::Shared).await.unwrap();
    run_limits_command(&cluster, "set --bank 1 --writes-per-second 0 --write-burst 0").await;
    assert!(!has_delayed_requests(&operator).await);

    let refused = build_transfers(MAX_BATCH_ITEMS, 1);
    wait_until("a request is delayed", async || {
        let replies = [(); 8].map(|()| bank.send_transfers(&refused, ReceiptMode::Shared));
        join_all(replies)
            .await
            .into_iter()
            .for_each(|result| assert_limited(result, "write_burst"));
        has_delayed_requests(&operator).await
    })
    .await;
    let mut reply = bank.send_transfers(&recorded, ReceiptMode::Shared).await.unwrap();
    assert_outcome(&reply.results.swap_remove(7).into_result().unwrap(), Settled, None);
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_burst_is_shared_by_all_replicas_and_routes_and_survives_the_leader() {
    let cluster = start_region(3).await;
    run_limits_command(&cluster, "set --bank 1 --writes-per-second 0 --write-burst 30").await;
    let clients = pin_clients(&cluster, "bank-1");
    for client in &clients {
        client.send_transfers(&build_transfers(9, 1), ReceiptMode::Shared).await.unwrap();
        client.send_transfer(&build_transfers(1, 1)[0]).await.unwrap();
    }
    wait_until_current(&cluster).await;
    let message =
        include_str!("../../../../examples/pacs.008.xml").replace("fra:17:3003", "sg:2:1");
    for client in &clients {
        assert_limited(client.send_transfer(&build_transfers(1, 1)[0]).await, "write_burst");
        assert_limited(client.send_iso20022("sg", message.clone()).await, "write_burst");
    }
    let leader = cluster.wait_for_leader("sg", None).await;
    cluster.kill_replicas(std::slice::from_ref(&leader)).await;
    let successor = cluster.wait_for_leader("sg", Some(&leader)).await;
    let client = cluster.pin_client("bank-1", &successor);
    assert_limited(client.send_transfer(&build_transfers(1, 1)[0]).await, "write_burst");
    assert_eq!(cluster.get_balances("sg:1:1").await, (100_000 - 30, 0));
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_openings_never_exceed_max_accounts_and_repeated_ones_pass() {
    let cluster = start_region(3).await;
    run_limits_command(&cluster, "set --max-accounts 1002").await;
    let build_batch = |first: usize| -> Vec<_> {
        let ids = (first..first + 500).map(|number| format!("sg:1:{number}").into());
        ids.map(|id| OpenAccountRequest { id, currency: CURRENCY.into() }).collect()
    };
    let batches: Vec<_> = (1..=9).map(|index| build_batch(1000 * index)).collect();
    let clients = pin_clients(&cluster, "bank-1");
    let sends = batches.iter().zip(clients.iter().cycle());
    let sends = sends.map(|(batch, client)| client.open_accounts(batch, ReceiptMode::Shared));
    let mut opened = Vec::new();
    for (batch, result) in batches.iter().zip(join_all(sends).await) {
        match result {
            Ok(_) => opened.push(batch),
            refusal => assert_limited(refusal, "max_accounts"),
        }
    }
    assert_eq!(opened.len(), 2);

    let height =
        cluster.send_transfer(&build_transfer("sg:2:1", "sg:2:2", 1)).await.position.height;
    wait_until("every replica has a snapshot with the accounts", async || {
        cluster.send_transfer(&build_transfer("sg:2:1", "sg:2:2", 1)).await;
        cluster.has_snapshots("sg", height)
    })
    .await;
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    let bank = cluster.get_client("bank-1");
    bank.open_accounts(opened[0], ReceiptMode::Shared).await.unwrap();
    assert_limited(bank.with_retries(false).open_account(&build_batch(3)[0]).await, "max_accounts");
    cluster.open_account("sg:2:3", 1).await;
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn import_waits_for_a_rate_limit() {
    let cluster = start_region(1).await;
    run_limits_command(&cluster, "set --bank 1 --writes-per-second 1000 --write-burst 1").await;
    let rows = build_transfers(MAX_BATCH_ITEMS + 1, 1).into_iter();
    let rows: String = rows.map(|row| format!("{},sg:1:1,sg:1:2,1,{CURRENCY}\n", row.id)).collect();
    let path = cluster.get_directory().join("payroll.csv");
    std::fs::write(&path, format!("id,debit_account,credit_account,amount,currency\n{rows}"))
        .unwrap();
    // The second batch must wait for 8 s, which is longer than the timeout.
    let mut import = std::process::Command::new(crate::support::BINARY);
    import.args(["transfer", "import", "--timeout", "7", "--cluster"]).arg(cluster.get_directory());
    let output = import.arg(&path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(cluster.get_balances("sg:1:2").await, (100_001 + MAX_BATCH_ITEMS as u64, 0));
    let limits = cluster.get_client("operator").get_status("sg").await.unwrap().limits;
    assert!(limits.refusal_counts["write_burst"] > 0, "{limits:?}");
    cluster.check_invariants().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_batches_never_exceed_the_share_of_the_outbox() {
    let cluster = TestCluster::start_with_options(&["sg", "fra"], 3, |options| {
        options.link_settings.max_buffered_count = 400;
    })
    .await;
    for account in ["sg:1:1", "sg:2:1", "fra:1:1"] {
        cluster.open_account(account, 100_000).await;
    }
    cluster.controller.cut(None, false).await.unwrap();
    let build_batch = |_| Vec::from_iter((0..90).map(|_| build_transfer("sg:1:1", "fra:1:1", 1)));
    let (batches, replicas) =
        (Vec::from_iter((0..24).map(build_batch)), cluster.topology.list_region_replicas("sg"));
    let sends = batches.iter().zip(replicas.iter().cycle()).map(async |(batch, replica)| {
        cluster.pin_client("bank-1", replica).send_transfers(batch, ReceiptMode::Shared).await
    });
    for error in join_all(sends).await.into_iter().filter_map(Result::err) {
        assert!(
            error.to_string().contains("max_buffered_count")
                || error.to_string().contains("HTTP 503"),
            "{error}"
        );
    }
    assert!(cluster.get_balances("sg:1:1").await.1 <= 200);
    let other = cluster.send_transfer(&build_transfer("sg:2:1", "fra:1:1", 1)).await;
    assert_outcome(&other, Held, None);
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_invariants().await;
}

/// Runs `write` while a follower of `sg` is isolated. Then runs `request` with a client of bank 1
/// for that follower, which rejoins only after the request has arrived.
async fn send_to_lagging_follower<T>(
    cluster: &TestCluster,
    follower: &ReplicaName,
    write: impl Future,
    request: impl AsyncFnOnce(Client) -> T,
) -> T {
    let client = cluster.pin_client("bank-1", follower).with_retries(true);
    client.get_account(&"sg:1:1".into()).await.unwrap();
    cluster.controller.isolate(follower, Isolation::Full).await.unwrap();
    write.await;
    let rejoin = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.controller.rejoin(follower).await.unwrap();
    };
    tokio::join!(request(client.with_retries(false)), rejoin).0
}

#[tokio::test]
async fn follower_that_missed_a_lower_max_accounts_opens_no_account_beyond_it() {
    let cluster = TestCluster::start_with_options(&["sg"], 3, |it| it.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 100).await;
    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let ids: Vec<AccountId> = (100..120).map(|number| format!("sg:1:{number}").into()).collect();
    let batch = ids.iter().cloned().map(|id| OpenAccountRequest { id, currency: CURRENCY.into() });
    let batch = Vec::from_iter(batch);
    let command = cluster.run_text("admin limits set --bank 1 --max-accounts 5");
    let open = async |client: Client| client.open_accounts(&batch, ReceiptMode::Shared).await;
    assert!(send_to_lagging_follower(&cluster, &follower, command, open).await.is_err());
    let accounts = cluster.get_client("bank-1").lookup_accounts(&ids).await.unwrap();
    assert!(accounts.iter().all(Option::is_none));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn lagging_follower_with_a_low_disk_answers_a_resend() {
    let cluster =
        TestCluster::start_with_options(&["sg", "fra"], 3, |it| it.peer_proxies = true).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 0).await;
    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let path = cluster.get_replica_files(&follower).config;
    let config = std::fs::read_to_string(&path).unwrap();
    let other_lines = config.lines().filter(|line| !line.starts_with("min_available_bytes"));
    let other_lines = Vec::from_iter(other_lines).join("\n");
    std::fs::write(path, format!("min_available_bytes = {}\n{other_lines}", 1_u64 << 62)).unwrap();
    cluster.restart_replicas(std::slice::from_ref(&follower)).await;

    let request = build_transfer("sg:1:1", "fra:1:1", 1);
    let mut others = cluster.topology.list_region_replicas("sg");
    others.retain(|replica| *replica != follower);
    let bank = cluster.pin_client("bank-1", &others[0]).with_retries(true);
    let original = async { bank.send_transfer(&request).await.unwrap() };
    let resend = async |client: Client| client.send_transfer(&request).await;
    // A follower that rejoins slowly may answer 503, which refuses nothing.
    if let Err(error) = send_to_lagging_follower(&cluster, &follower, original, resend).await {
        assert!(error.to_string().contains("HTTP 503"), "{error}");
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn import_larger_than_the_outbox_completes() {
    let cluster = TestCluster::start_with_options(&["sg", "fra"], 1, |options| {
        options.link_settings.max_buffered_count = 40;
    })
    .await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 0).await;
    let rows: String =
        (0..45).map(|number| format!("sg:1:1,fra:1:1,1,{CURRENCY},Invoice {number}\n")).collect();
    let table = format!("debit_account,credit_account,amount,currency,reference\n{rows}");
    std::fs::write(cluster.get_directory().join("payments.csv"), table).unwrap();
    cluster.run_text("transfer import payments.csv --label invoices --timeout 60").await;
    assert_eq!(cluster.get_balances("sg:1:1").await.0, 55);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn lagging_follower_whose_outbox_looks_full_answers_a_resend() {
    let cluster = TestCluster::start_with_options(&["sg", "fra"], 3, |options| {
        options.peer_proxies = true;
        options.link_settings.max_buffered_count = 2;
    })
    .await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 0).await;
    cluster.controller.cut(None, false).await.unwrap();
    let [first, second] = [(); 2].map(|()| build_transfer("sg:1:1", "fra:1:1", 1));
    cluster.send_transfer(&first).await;

    let follower = cluster.list_leader_first("sg").await.pop().unwrap();
    let original = async {
        cluster.controller.heal(None, false).await.unwrap();
        cluster.wait_until_final(&first).await;
        cluster.send_transfer(&second).await;
    };
    let resend = async |client: Client| client.send_transfer(&second).await;
    if let Err(error) = send_to_lagging_follower(&cluster, &follower, original, resend).await {
        assert!(error.to_string().contains("HTTP 503"), "{error}");
    }
    cluster.check_invariants().await;
}
