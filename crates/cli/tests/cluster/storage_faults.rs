//! Corrupted data directories of real processes, which no supervisor restarts.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::{Command, Output};

use zledger_client::api::OutcomeStatus::{Refunded, Settled};
use zledger_client::api::{LinkMode, Status, TransferRequest, TreeName};
use zledger_testbed::ReplicaName;

use crate::backup::{format_recovery, start_replicas};
use crate::support::{
    BINARY, TestCluster, assert_failure, assert_outcome, build_transfer, compile_shim,
    wait_for_value, wait_until,
};

/// Enough for the bits that `corrupt_disk` flips on different replicas to be sectors apart.
const TRANSFER_COUNT: u64 = 1000;

pub fn run_server_command(
    cluster: &TestCluster,
    replica: &ReplicaName,
    arguments: &[&str],
) -> Output {
    let mut command = Command::new(BINARY);
    command.args(["server", "--config"]).arg(cluster.get_replica_files(replica).config);
    command.args(arguments).output().unwrap()
}

async fn wait_for_status(
    cluster: &TestCluster,
    replica: &ReplicaName,
    condition: impl Fn(&Status) -> bool,
) {
    let client = cluster.pin_client("operator", replica);
    wait_until(&format!("replica {replica} has the expected status"), async || {
        client.get_status(&replica.region).await.is_ok_and(|status| condition(&status))
    })
    .await;
}

/// Moves the whole balance of `sg:1:1` to `sg:1:2`, and returns each transfer with its position.
async fn send_transfers(cluster: &TestCluster) -> Vec<(TransferRequest, String)> {
    cluster.open_account("sg:1:1", TRANSFER_COUNT).await;
    cluster.open_account("sg:1:2", 0).await;
    let send_transfer = async |_| {
        let request = build_transfer("sg:1:1", "sg:1:2", 1);
        let outcome = cluster.send_transfer(&request).await;
        assert_outcome(&outcome, Settled, None);
        (request, format!("{:?}", outcome.position))
    };
    let mut transfers = Vec::new();
    for _ in 0..TRANSFER_COUNT / 5 {
        transfers.extend(futures_util::future::join_all((0..5).map(send_transfer)).await);
    }
    transfers
}

/// Checks the positions and the balances on every replica, and that all have the same header at
/// one height. Each header commits to all earlier events, and a ready replica has also matched its
/// totals with a certified head.
async fn check_replicas(cluster: &TestCluster, transfers: &[(TransferRequest, String)]) {
    let replicas = cluster.topology.list_replicas();
    for replica in &replicas {
        wait_for_status(cluster, replica, |status| {
            status.ready && status.storage.scrub_pass_count > 0
        })
        .await;
    }
    let height = cluster.get_client("operator").get_status("sg").await.unwrap().height;
    let ids = Vec::from_iter(transfers.iter().map(|(request, _)| request.id));
    let mut pages = BTreeSet::new();
    for replica in &replicas {
        let (bank, auditor) =
            (cluster.pin_client("bank-1", replica), cluster.pin_client("auditor", replica));
        let read = async || {
            let found = bank.lookup_transfers("sg", &ids, None).await.ok()?;
            let accounts = bank.lookup_accounts(&["sg:1:1".into(), "sg:1:2".into()]).await.ok()?;
            Some((
                found,
                accounts,
                auditor.get_page("sg", TreeName::Blocks, height, height).await.ok()?,
            ))
        };
        let (found, accounts, page) =
            wait_for_value(&format!("replica {replica} answers"), read).await;
        let positions =
            found.into_iter().map(|transfer| format!("{:?}", transfer.unwrap().position));
        assert!(positions.eq(transfers.iter().map(|(_, position)| position.as_str())), "{replica}");
        let balances = accounts.into_iter().map(|account| account.unwrap().available.to_string());
        assert_eq!(
            Vec::from_iter(balances),
            ["0".to_owned(), TRANSFER_COUNT.to_string()],
            "{replica}"
        );
        pages.insert(page);
    }
    assert_eq!(pages.len(), 1, "the replicas have different blocks at height {height}");
}

#[tokio::test]
async fn flipped_truncated_wiped_and_interrupted_replicas_repair_themselves() {
    let cluster = TestCluster::start(&["sg"], 7).await;
    let replicas = cluster.topology.list_replicas();
    let transfers = send_transfers(&cluster).await;

    // A snapshot is unfinished for at least the time in which the id index is flushed.
    let unfinished_snapshot = cluster.load_config(&replicas[3]).data_directory.join("snapshot.tmp");
    wait_until("replica 3 is paused during a snapshot", async || {
        cluster.open_account("sg:2:1", 0).await;
        cluster.controller.pause(&replicas[3]).await.unwrap();
        let is_unfinished = unfinished_snapshot.exists();
        if !is_unfinished {
            cluster.controller.resume(&replicas[3]).await.unwrap();
        }
        is_unfinished
    })
    .await;
    cluster.kill_replicas(&replicas[..4]).await;
    cluster.controller.corrupt_disk(&replicas[0]).await.unwrap();
    let segment = cluster.load_config(&replicas[1]).data_directory.join("log-0000000000");
    File::options().write(true).open(segment).unwrap().set_len(10_000).unwrap();

    let directory = cluster.load_config(&replicas[2]).data_directory;
    fs::remove_dir_all(&directory).unwrap();
    assert_failure(&run_server_command(&cluster, &replicas[2], &[]), "--format replacement");
    assert!(
        run_server_command(&cluster, &replicas[2], &["--format", "replacement"]).status.success()
    );

    cluster.restart_replicas(&replicas[..4]).await;
    check_replicas(&cluster, &transfers).await;
    for replica in &replicas[..2] {
        wait_for_status(&cluster, replica, |status| status.storage.damage_count > 0).await;
    }
    cluster.check_invariants().await;
}

/// Each replica restarts itself for the repair, and gets a SIGPIPE while it does.
#[tokio::test]
async fn scrub_repairs_flipped_bits_on_every_running_replica() {
    let (_shim_directory, library) = compile_shim("storage_faults");
    let cluster = TestCluster::start_with_options(&["sg"], 3, |options| {
        options.environment.push(("LD_PRELOAD".into(), library.into()));
    })
    .await;
    let transfers = send_transfers(&cluster).await;
    let replicas = cluster.topology.list_replicas();
    for replica in &replicas {
        cluster.controller.corrupt_disk(replica).await.unwrap();
    }
    for replica in &replicas {
        wait_for_status(&cluster, replica, |status| status.storage.damage_count > 0).await;
    }
    check_replicas(&cluster, &transfers).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn mirror_damage_that_a_start_finds_is_counted() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("fra:1:1", 10).await;
    let (replica, account) = (ReplicaName::new("sg", 0), "fra:1:1".into());
    wait_until("sg has mirrored the account", async || {
        cluster.get_owner("fra:1:1").get_account_via("sg", &account).await.is_ok()
    })
    .await;
    let replicas = std::slice::from_ref(&replica);
    cluster.kill_replicas(replicas).await;
    cluster.restart_replicas(replicas).await;
    wait_for_status(&cluster, &replica, |status| status.ready && status.storage.damage_count == 0)
        .await;

    cluster.kill_replicas(replicas).await;
    for entry in fs::read_dir(cluster.load_config(&replica).data_directory).unwrap() {
        let entry = entry.unwrap();
        if entry.file_name().to_string_lossy().starts_with("mirror-data-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.restart_replicas(replicas).await;
    wait_for_status(&cluster, &replica, |status| {
        status.storage.last_damage.as_ref().is_some_and(|it| it.contains("mirror-data-"))
    })
    .await;
}

#[tokio::test]
async fn low_disk_space_refuses_only_cross_region_transfers() {
    let cluster = TestCluster::start_with_options(&["sg", "fra"], 1, |options| {
        options.min_available_bytes = Some(1 << 62);
    })
    .await;
    cluster.open_accounts(&["sg:1:1".into(), "sg:1:2".into()], 10).await;
    let client = cluster.pin_client("bank-1", &ReplicaName::new("sg", 0));
    let error = client.send_transfer(&build_transfer("sg:1:1", "fra:1:1", 1)).await.unwrap_err();
    assert!(
        error.to_string().contains("429") && error.to_string().contains("min_available_bytes"),
        "{error}"
    );
    cluster.settle_transfer("sg:1:1", "sg:1:2", 3).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (7, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn majority_is_recovered_after_a_reboot_and_stops_no_channel() {
    let cluster = TestCluster::start(&["sg", "fra"], 3).await;
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.open_account("sg:1:1", 10).await;
    cluster.open_account("fra:1:1", 0).await;
    cluster.settle_transfer("sg:1:1", "fra:1:1", 3).await;
    cluster.kill_replicas(&replicas).await;
    replicas.iter().for_each(|replica| cluster.remove_watermark(replica));
    start_replicas(&cluster, &replicas[..2]).await;
    let is_stuck = |status: &Status| {
        status.waiting_for.as_ref().is_some_and(|waiting_for| waiting_for.contains("2 unverified"))
    };
    wait_for_status(&cluster, &replicas[0], is_stuck).await;
    let recovery = format_recovery("sg", "--without 2");
    let refusal = cluster.run_failing(&format!("{recovery} --credential auditor")).await;
    assert!(refusal.contains("HTTP 403"), "{refusal}");
    let report = cluster.run_json(&recovery).await;
    assert_eq!((&report["epoch"], &report["may_have_lost_blocks"]), (&1.into(), &false.into()));
    cluster.settle_transfer("sg:1:1", "fra:1:1", 2).await;
    cluster.settle_transfer("fra:1:1", "sg:1:1", 5).await;
    cluster.restart_replicas(&replicas[2..]).await;
    assert_eq!(cluster.get_replica_status(&replicas[2]).await.unwrap().epoch, 1);
    cluster.check_invariants().await;
}

/// The link with the stopped region enters `Reconciling`, and can never leave it.
#[tokio::test]
async fn scrub_continues_after_an_alarm_about_another_region() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    let [faulty, honest] = ["sg", "fra"].map(|region| ReplicaName::new(region, 0));
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:1:1", 100).await;
    cluster.controller.save_disk(&faulty).await.unwrap();
    cluster.settle_transfer("sg:1:1", "fra:1:1", 1).await;
    cluster.controller.kill(&faulty).await.unwrap();
    wait_for_status(&cluster, &honest, |it| it.links["sg"].mode == LinkMode::Autonomous).await;
    cluster.send_transfer(&build_transfer("fra:1:1", "sg:1:1", 2)).await;
    cluster.controller.restore_region("sg").await.unwrap();
    wait_for_status(&cluster, &honest, |status| !status.alarms.is_empty()).await;
    let pass_count = cluster.get_newest_status("fra").await.storage.scrub_pass_count;
    wait_for_status(&cluster, &honest, |it| it.storage.scrub_pass_count >= pass_count + 2).await;
}

#[tokio::test]
async fn refund_that_is_edited_into_a_release_is_not_reported_as_settled() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    let transfer = build_transfer("sg:1:1", "fra:1:404", 5);
    cluster.send_transfer(&transfer).await;
    assert_eq!(cluster.wait_until_final(&transfer).await.0, Refunded);
    let directory = cluster.load_config(&ReplicaName::new("sg", 0)).data_directory;
    let path = directory.join("derived-resolutions-1");
    let file = File::options().read(true).write(true).open(path).unwrap();
    // The item ends with its refund flag, and its CRC-32 follows.
    let (offset, mut bytes) = (48, [0; 5]);
    wait_until("the item is written", async || file.metadata().unwrap().len() > offset).await;
    file.read_exact_at(&mut bytes, offset).unwrap();
    assert_eq!(bytes[0], 1);
    // A CRC is linear, so this change of the last bit has a fixed effect on the checksum.
    bytes.iter_mut().zip([1, 0x96, 0x30, 0x07, 0x77]).for_each(|(byte, mask)| *byte ^= mask);
    file.write_all_at(&bytes, offset).unwrap();
    assert_eq!(cluster.get_transfer(&transfer).await.status, Refunded);
}

#[tokio::test]
async fn destroyed_last_physical_sector_of_every_voter_needs_no_operator() {
    const PHYSICAL_SECTOR_BYTES: usize = 4096;
    let cluster = TestCluster::start(&["sg"], 3).await;
    let transfers = send_transfers(&cluster).await;
    let replicas = cluster.topology.list_replicas();
    cluster.kill_replicas(&replicas).await;
    for replica in &replicas {
        let path = cluster.load_config(replica).data_directory.join("log-0000000000");
        let last_offset = zledger_storage::find_stream_end(&fs::read(&path).unwrap()) - 1;
        let offset = (last_offset - last_offset % PHYSICAL_SECTOR_BYTES) as u64;
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xa5; PHYSICAL_SECTOR_BYTES], offset).unwrap();
        cluster.remove_watermark(replica);
    }
    cluster.restart_replicas(&replicas).await;
    check_replicas(&cluster, &transfers).await;
    for replica in &replicas {
        wait_for_status(&cluster, replica, |status| status.storage.damage_count == 1).await;
    }
}
