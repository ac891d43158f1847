//! A bank's check of its receipts after a region's restore.

use std::fs;

use serde_json::json;
use zledger_client::{Client, ClientConfig};
use zledger_config::ClusterFile;
use zledger_testbed::ReplicaName;

use super::{back_up, erase_disk, restore_and_recover};
use crate::support::{TIMEOUT, TestCluster, build_transfer, run_command, wait_until};

#[tokio::test]
async fn receipt_by_a_key_that_a_restore_lost_does_not_stop_the_check_of_later_ones() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let (replicas, directory) = ([ReplicaName::new("sg", 0)], cluster.get_directory());
    cluster.open_accounts(&["sg:1:1".into(), "sg:1:2".into()], 10).await;
    let [resent, later] = [1, 2].map(|amount| build_transfer("sg:1:1", "sg:1:2", amount));
    cluster.send_transfer(&resent).await;
    back_up(&cluster).await;
    let key_path = cluster.load_config(&replicas[0]).signing_key;
    let first_key = fs::read(&key_path).unwrap();
    cluster.run_json("admin rotate-key sg").await;
    wait_until("the retired key is erased", async || {
        zledger_config::load_signing_keys(&key_path).unwrap().len() == 1
    })
    .await;
    // The restart discards the cached signature of the block.
    cluster.restart_replicas(&replicas).await;
    let lost_key_reply = json!(cluster.send_transfer(&resent).await);
    cluster.kill_replicas(&replicas).await;
    erase_disk(&cluster, &replicas[0]);
    fs::write(&key_path, first_key).unwrap();
    restore_and_recover(&cluster, "backup", &replicas).await;

    // The first client knows the lost set, and so refuses the restored key.
    let file = ClusterFile::load(&directory.join(ClusterFile::FILE_NAME)).unwrap();
    let client = Client::new(&ClientConfig::from_cluster_file(&file, "bank-1").unwrap()).unwrap();
    let later_reply = json!(client.with_timeout(TIMEOUT).send_transfer(&later).await.unwrap());
    fs::write(directory.join("replies"), format!("{lost_key_reply}\n{later_reply}\n")).unwrap();
    let command =
        "audit verify-receipt replies --trust-root trust-root.json --cluster cluster.json";
    let output = run_command(directory, command).await;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(stdout.lines().count() == 1 && stdout.contains(&later.id.to_string()), "{output:?}");
    assert!(stderr.contains("not verified: reply 1: no known key of sg"), "{output:?}");
    assert_eq!(output.status.code(), Some(1));
}
