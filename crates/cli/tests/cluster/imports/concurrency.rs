//! Imports without ids that overlap in time.

use std::{process::Stdio, sync::Arc};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use zledger_config::ClusterFile;

use super::{HEADER, create_file, run_import, run_import_on_new_machine, start_funded_cluster};
use crate::support::{BINARY, TIMEOUT, TestCluster, assert_failure, run_command, wait_until};

const ROW_COUNT: u64 = 1000;
/// More than the lookups of [`ROW_COUNT`] rows need, and less than their batch does.
const UNDELAYED_BYTES: u64 = 150_000;

/// Returns invoices to `payee`, with a deadline in `year`.
fn format_invoices(payee: &str, year: u32) -> String {
    let format_row =
        |number| format!("sg:1:1,{payee},1,JPY,invoice {number},{year}-01-01T00:00Z\n");
    (0..ROW_COUNT).map(format_row).collect()
}

fn add_header(rows: &str) -> String {
    format!("{},deadline\n{rows}", HEADER.trim_end())
}

/// Starts one import for each of `contents` at the same time, and returns how many exit with 0.
fn count_successful_imports(
    cluster: &TestCluster,
    contents: [String; 4],
    options: &[&str],
) -> usize {
    let files = contents.map(|rows| create_file(add_header(&rows)));
    let children = files.each_ref().map(|file| {
        let arguments = [&["transfer", "import", file.path().to_str().unwrap()], options].concat();
        cluster.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    });
    children.map(|mut child| child.wait().unwrap()).iter().filter(|it| it.success()).count()
}

#[tokio::test]
async fn concurrent_imports_have_the_result_of_consecutive_ones() {
    let cluster = start_funded_cluster().await;
    cluster.open_accounts(&["sg:2:2".into(), "sg:2:3".into()], 0).await;
    let regenerated = [2995, 2996, 2997, 2998].map(|year| format_invoices("sg:2:1", year));
    assert_eq!(count_successful_imports(&cluster, regenerated, &[]), 1);
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));

    let equal = [2999; 4].map(|year| format_invoices("sg:2:2", year));
    assert_eq!(count_successful_imports(&cluster, equal, &[]), 1);

    let format_row = |reference| format!("sg:1:1,sg:2:3,1,JPY,{reference},\n");
    let sharing_a_row = ["a", "b", "c", "d"].map(|it| format_row(it) + &format_row("fee"));
    assert_eq!(count_successful_imports(&cluster, sharing_a_row, &["--allow-new-rows"]), 1);
    assert_eq!(count_successful_imports(&cluster, ["e", "f", "g", "h"].map(format_row), &[]), 4);
    assert_eq!(cluster.get_balances("sg:2:3").await, (6, 0));
}

#[tokio::test]
async fn concurrent_files_under_one_label_are_not_paid_in_two_regions() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for account in ["sg:1:1", "sg:1:2", "fra:1:1", "fra:1:2"] {
        cluster.open_account(account, 100).await;
    }
    for label in ["a", "b", "c", "d", "e"] {
        let files = ["sg", "fra", "sg", "fra"].map(|it| format!("{it}:1:1,{it}:1:2,1,JPY,,\n"));
        assert!(count_successful_imports(&cluster, files, &["--label", label]) <= 2);
    }
}

#[derive(PartialEq)]
enum ProxyState {
    Forwarding,
    Delaying,
    Released,
}

/// Forwards the client's bytes beyond [`UNDELAYED_BYTES`] only once `state` is `Released`.
async fn relay_connection(
    client: TcpStream,
    server: TcpStream,
    state: Arc<watch::Sender<ProxyState>>,
) -> std::io::Result<()> {
    let (mut requests, mut client) = client.into_split();
    let (mut replies, mut server) = server.into_split();
    tokio::spawn(async move {
        _ = tokio::io::copy(&mut replies, &mut client).await;
        tokio::io::copy(&mut replies, &mut tokio::io::sink()).await
    });
    let count = tokio::io::copy(&mut (&mut requests).take(UNDELAYED_BYTES), &mut server).await?;
    if count < UNDELAYED_BYTES {
        return Ok(());
    }
    // The client closes the connection when its ping times out.
    let mut delayed = Vec::new();
    _ = requests.read_to_end(&mut delayed).await;
    if *state.borrow() == ProxyState::Forwarding {
        state.send_replace(ProxyState::Delaying);
    }
    state.subscribe().wait_for(|it| *it == ProxyState::Released).await.map(drop).unwrap();
    server.write_all(&delayed).await?;
    std::future::pending().await
}

/// Kills an import of `rows` while its batch is in the network, and returns the network's state.
async fn kill_import_in_flight(
    cluster: &TestCluster,
    rows: &str,
) -> Arc<watch::Sender<ProxyState>> {
    let directory = cluster.get_directory();
    let mut file = ClusterFile::load(&directory.join(ClusterFile::FILE_NAME)).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("https://{}", listener.local_addr().unwrap());
    let url =
        std::mem::replace(&mut file.regions.get_mut("sg").unwrap().replicas[0].url, proxy_url);
    let cluster_path = directory.join("proxied.json");
    file.save(&cluster_path).unwrap();
    let state = Arc::new(watch::Sender::new(ProxyState::Forwarding));
    let proxy_state = state.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = TcpStream::connect(url.trim_start_matches("https://")).await.unwrap();
            tokio::spawn(relay_connection(client, server, proxy_state.clone()));
        }
    });
    let rows = create_file(add_header(rows));
    let mut command = std::process::Command::new(BINARY);
    command.args(["transfer", "import"]).arg(rows.path()).arg("--cluster").arg(cluster_path);
    let mut child = command.arg(format!("--timeout={}", TIMEOUT.as_secs())).spawn().unwrap();
    wait_until("the batch is delayed", async || *state.borrow() == ProxyState::Delaying).await;
    child.kill().unwrap();
    child.wait().unwrap();
    state
}

/// The import waits for as long as its timeout, so that is short, and other failures are retried.
async fn assert_blocked(cluster: &TestCluster, rows: &str) {
    let file = create_file(add_header(rows));
    let command = format!("transfer import {} --timeout 2", file.path().display());
    wait_until("the refusal names the killed import", async || {
        cluster.run_failing(&command).await.contains("another import of bank 1 in sg is unfinished")
    })
    .await;
}

#[tokio::test]
async fn batch_of_a_killed_import_blocks_only_files_that_can_repeat_it() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:2:2", 0).await;
    let original = format_invoices("sg:2:1", 2998);
    let proxy = kill_import_in_flight(&cluster, &original).await;

    assert_blocked(&cluster, &format_invoices("sg:2:1", 2999)).await;
    let unrelated = format_invoices("sg:2:2", 2999);
    assert!(run_import_on_new_machine(&cluster, &unrelated, &[]).status.success());

    proxy.send_replace(ProxyState::Released);
    let output = run_import(&cluster, "transfer", add_header(&original), &[]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));
    assert!(run_import_on_new_machine(&cluster, "sg:1:1,sg:2:1,1,JPY,new,", &[]).status.success());
}

#[tokio::test]
async fn killed_import_is_checked_again_after_another_file_has_replaced_it() {
    let cluster = start_funded_cluster().await;
    let original = format_invoices("sg:2:1", 2998);
    kill_import_in_flight(&cluster, &original).await;
    for (year, expected) in [(2999, "line 2 equals transfer"), (2998, "1 of 1000 rows")] {
        let file = create_file(add_header(format_invoices("sg:2:1", year).lines().next().unwrap()));
        let command =
            format!("transfer import {} --allow-new-rows --timeout 2", file.path().display());
        wait_until("the file is imported", async || {
            run_command(cluster.get_directory(), &command).await.status.success()
        })
        .await;
        assert_failure(&run_import(&cluster, "transfer", add_header(&original), &[]), expected);
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (2, 0));
}

#[tokio::test]
async fn killed_import_is_not_forgotten_after_many_others() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:2:2", 0).await;
    let original = format_invoices("sg:2:1", 2998);
    kill_import_in_flight(&cluster, &original).await;
    let format_row = |number| format!("sg:1:1,sg:2:2,1,JPY,{number},");
    for number in 1..20 {
        assert!(run_import_on_new_machine(&cluster, &format_row(number), &[]).status.success());
    }
    assert_blocked(&cluster, &format_invoices("sg:2:1", 2999)).await;
    assert!(run_import_on_new_machine(&cluster, &original, &["--resume"]).status.success());
    for number in 20..23 {
        assert!(run_import_on_new_machine(&cluster, &format_row(number), &[]).status.success());
    }
    assert_eq!(cluster.get_balances("sg:2:2").await, (22, 0));
    assert!(run_import_on_new_machine(&cluster, "sg:1:1,sg:2:1,1,JPY,new,", &[]).status.success());
}

/// Imports `row` behind an unfinished import. The timeout is short, so failures are retried.
pub(super) async fn import_after_wait(cluster: &TestCluster, row: &str, option: &str) {
    let file = create_file(add_header(row));
    let command = format!("transfer import {} {option} --timeout 2", file.path().display());
    wait_until("the file is imported", async || {
        run_command(cluster.get_directory(), &command).await.status.success()
    })
    .await;
}

#[tokio::test]
async fn revoked_import_blocks_checked_files_until_it_is_abandoned() {
    let cluster = start_funded_cluster().await;
    kill_import_in_flight(&cluster, &format_invoices("sg:2:1", 2998)).await;
    import_after_wait(&cluster, "sg:1:1,sg:2:1,1,JPY,a,", "--allow-new-rows").await;
    assert_blocked(&cluster, "sg:1:1,sg:2:1,1,JPY,INVOICE 7,").await;
    import_after_wait(&cluster, "sg:1:1,sg:2:1,1,JPY,b,", "--abandon-unfinished").await;
    assert!(run_import_on_new_machine(&cluster, "sg:1:1,sg:2:1,1,JPY,c,", &[]).status.success());
    assert_eq!(cluster.get_balances("sg:2:1").await, (3, 0));
}

#[tokio::test]
async fn unfinished_import_continues_after_many_others() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:2:2", 0).await;
    let original = add_header(&format_invoices("sg:2:1", 2998));
    // The import pays its rows, and stops because it cannot write their results.
    let file = create_file(&original);
    let mut command = cluster.build_command(&["transfer", "import", file.path().to_str().unwrap()]);
    let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert_failure(&command.stdout(full_device).output().unwrap(), "cannot write the results");
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));
    for number in 0..35 {
        let row = format!("sg:1:1,sg:2:2,1,JPY,{number},");
        assert!(run_import_on_new_machine(&cluster, &row, &[]).status.success());
    }
    let output = run_import(&cluster, "transfer", &original, &[]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));
}
