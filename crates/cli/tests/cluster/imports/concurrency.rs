//! Imports without ids that overlap in time.

use std::{process::Stdio, sync::Arc};

use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use zledger_config::ClusterFile;

use super::{HEADER, LABEL, assert_imported, create_file, import_rows, start_funded_cluster};
use crate::support::{BINARY, TIMEOUT, TestCluster, assert_failure, wait_until};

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
    labels: [&str; 4],
) -> usize {
    let files = contents.map(|rows| create_file(add_header(&rows)));
    let start_import = |(file, label): (&NamedTempFile, &str)| {
        let arguments = ["transfer", "import", file.path().to_str().unwrap(), "--label", label];
        cluster.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    };
    let children: Vec<_> = files.iter().zip(labels).map(start_import).collect();
    children.into_iter().map(|mut child| child.wait().unwrap()).filter(|it| it.success()).count()
}

#[tokio::test]
async fn concurrent_imports_have_the_result_of_consecutive_ones() {
    let cluster = start_funded_cluster().await;
    cluster.open_accounts(&["sg:2:2".into(), "sg:2:3".into()], 0).await;
    let regenerated = [2995, 2996, 2997, 2998].map(|year| format_invoices("sg:2:1", year));
    assert_eq!(count_successful_imports(&cluster, regenerated, ["a"; 4]), 1);
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));

    let equal = [2999; 4].map(|year| format_invoices("sg:2:2", year));
    assert_eq!(count_successful_imports(&cluster, equal, ["b", "c", "d", "e"]), 1);
    assert_eq!(cluster.get_balances("sg:2:2").await, (ROW_COUNT, 0));

    // Each file that succeeds has paid all of its rows.
    let format_row = |reference| format!("sg:1:1,sg:2:3,1,JPY,{reference},\n");
    let labels = ["f", "g", "h", "i"];
    let sharing_a_row = labels.map(|it| format_row(it) + &format_row("fee"));
    assert_eq!(count_successful_imports(&cluster, sharing_a_row, labels), 4);
    assert_eq!(count_successful_imports(&cluster, ["j"; 4].map(format_row), ["j"; 4]), 4);
    assert_eq!(cluster.get_balances("sg:2:3").await, (9, 0));
}

#[tokio::test]
async fn concurrent_files_under_one_label_are_not_paid_in_two_regions() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    for account in ["sg:1:1", "sg:1:2", "fra:1:1", "fra:1:2"] {
        cluster.open_account(account, 100).await;
    }
    for label in ["a", "b", "c", "d", "e"] {
        let files =
            ["sg", "fra", "sg", "fra"].map(|it| format!("{it}:1:1,{it}:1:2,1,JPY,{label},\n"));
        assert!(count_successful_imports(&cluster, files, [label; 4]) <= 2);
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
    command.args(["transfer", "import", LABEL]).arg(rows.path()).arg("--cluster").arg(cluster_path);
    let mut child = command.arg(format!("--timeout={}", TIMEOUT.as_secs())).spawn().unwrap();
    wait_until("the batch is delayed", async || *state.borrow() == ProxyState::Delaying).await;
    child.kill().unwrap();
    child.wait().unwrap();
    state
}

#[tokio::test]
async fn batch_of_a_killed_import_is_not_repeated_while_it_is_in_flight() {
    let cluster = start_funded_cluster().await;
    cluster.open_account("sg:2:2", 0).await;
    let original = format_invoices("sg:2:1", 2998);
    let proxy = kill_import_in_flight(&cluster, &original).await;

    let regenerated = format_invoices("sg:2:1", 2999);
    for (rows, options, expected) in [
        (&regenerated, &[][..], "needs a --label"),
        (&regenerated, &[LABEL], "was used before"),
        (&regenerated, &[LABEL, "--allow-new-rows"], "only adds rows to a finished import"),
        (&original, &["--label=other"], "imported before, under the label \"test\""),
    ] {
        assert_failure(&import_rows(&cluster, rows, options), expected);
    }
    assert_imported(&cluster, &format_invoices("sg:2:2", 2999), &["--label=unrelated"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (0, 0));

    proxy.send_replace(ProxyState::Released);
    assert_imported(&cluster, &original, &[LABEL]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (ROW_COUNT, 0));
}
