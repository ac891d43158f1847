//! Writes the set of incidents of the present version, with real replica processes.

use std::time::Duration;

use jiff::Timestamp;
use zledger_client::Method;
use zledger_client::api::{LinkMode, MAX_BATCH_ITEMS, ReceiptMode};
use zledger_config::{ArchiveConfig, write_json};
use zledger_testbed::{ReplicaAction, ReplicaName};
use zledger_types::view::LARGE_BACKLOG_COUNT;

use super::super::archive::{get_set_path, pack_set};
use super::super::writer::{issue_bulk, list_filler_accounts};
use super::replies::{SavedReply, get_replies_path};
use super::*;
use crate::backup::back_up;
use crate::backup::drill::{lose_disks, readmit_region};
use crate::backup::follow::build_follower;
use crate::support::wait_until;

/// So many that the drain has release plans.
pub const HOLD_COUNT: u128 = 52_000;
const EXPIRED_NUMBER: u128 = HOLD_COUNT + 1;
/// Two bulk issuances fill a section of the history, and an archive object has 128.
const ISSUANCE_COUNT: usize = 260;
/// The issuance that funds its transfer is lost, so the readmission records a shortfall.
const UNFUNDED_PAYER: &str = "sg:1:5";

#[tokio::test]
#[ignore = "adds a file to the repository"]
async fn write_set() {
    assert!(HOLD_COUNT > LARGE_BACKLOG_COUNT.into());
    let name = concat!(env!("CARGO_PKG_VERSION"), "-incidents");
    assert!(!get_set_path(name).exists(), "set {name} exists, and is never regenerated");
    let cluster = TestCluster::start(&REGIONS, 1).await;
    fs::create_dir_all(cluster.get_directory().join(ARCHIVE_DIRECTORY)).unwrap();
    for (account, balance) in
        [(PAYER, 100_000), (LOCAL_PAYEE, 0), (REMOTE_PAYEE, 0), (UNFUNDED_PAYER, 0)]
    {
        cluster.open_account(account, balance).await;
    }
    write_drain(&cluster).await;
    write_readmission(&cluster).await;
    write_archive_object(&cluster).await;
    save_followed_backup(&cluster).await;
    let checkpoint_number = wait_for_covering_checkpoint(&cluster).await;
    write_holds(&cluster, OPEN_NUMBERS).await;
    save_replies(&cluster, checkpoint_number).await;
    for replica in cluster.topology.list_replicas() {
        cluster.controller.apply_action(&replica, ReplicaAction::Stop).await.unwrap();
    }
    pack_set(name, cluster.get_directory());
}

/// Cuts the link, and sends the transfers with the ids `numbers`.
async fn write_holds(cluster: &TestCluster, numbers: impl Iterator<Item = u128>) {
    cluster.controller.cut(None, false).await.unwrap();
    let is_autonomous = async || cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous;
    wait_until("the link is autonomous", is_autonomous).await;
    let holds = Vec::from_iter(numbers.map(build_hold));
    for batch in holds.chunks(MAX_BATCH_ITEMS) {
        cluster.get_owner(PAYER).send_transfers(batch, ReceiptMode::Shared).await.unwrap();
    }
}

/// Records an expiry, a state root with a backlog, a drain limit, and a drain in batches.
async fn write_drain(cluster: &TestCluster) {
    cluster.settle_transfer(PAYER, REMOTE_PAYEE, 1).await;
    write_holds(cluster, 1..=HOLD_COUNT).await;
    let deadline = Some(Timestamp::now() + Duration::from_secs(5));
    let expiring = TransferRequest { deadline, ..build_hold(EXPIRED_NUMBER) };
    assert_outcome(&cluster.send_transfer(&expiring).await, OutcomeStatus::Held, None);
    let expected = (OutcomeStatus::Refunded, Some(Reason::DeadlineExpired));
    assert_eq!(cluster.wait_until_final(&expiring).await, expected);
    cluster.run_text("audit export --output saved/state-export --from-state --timeout 90").await;

    cluster.run_text("admin drain slow 1000000 --seconds 2").await;
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_conservation().await;
}

async fn write_readmission(cluster: &TestCluster) {
    back_up(cluster).await;
    cluster.fund_accounts(&[UNFUNDED_PAYER.into()], 40).await;
    cluster.settle_transfer(UNFUNDED_PAYER, REMOTE_PAYEE, 40).await;
    cluster.settle_transfer(REMOTE_PAYEE, LOCAL_PAYEE, 7).await;
    lose_disks(cluster).await;
    readmit_region(cluster, "deliver").await;
    cluster.settle_transfer(PAYER, REMOTE_PAYEE, 1).await;
    cluster.run_text("admin recovery-quorum set sg 6").await;
}

async fn write_archive_object(cluster: &TestCluster) {
    let replica = ReplicaName::new("sg", 0);
    let mut config = cluster.load_config(&replica);
    let destinations = vec![build_destination(cluster)];
    config.archive = Some(ArchiveConfig { local_log_bytes: None, destinations });
    config.save(&cluster.get_replica_files(&replica).config).unwrap();
    cluster.restart_replicas(&[replica]).await;
    cluster.open_accounts(&list_filler_accounts("sg", 1), 0).await;
    for _ in 0..ISSUANCE_COUNT {
        issue_bulk(cluster, "sg", MAX_BATCH_ITEMS, 1).await;
    }
    // Only blocks that a state root covers are archived, and this export requests one.
    cluster.run_text("audit export --output export --from-state --timeout 90").await;
    let get_archived_height =
        async || cluster.get_newest_status("sg").await.storage.archived_height;
    wait_until("the object is uploaded", async || get_archived_height().await > 0).await;
    // A segment is removed only below the latest snapshot.
    let height = get_archived_height().await;
    wait_until("a snapshot covers the object", async || cluster.has_snapshots("sg", height)).await;
}

async fn save_followed_backup(cluster: &TestCluster) {
    let command = "backup follow saved/followed-backup --region fra";
    let (mut follower, now) = (build_follower(cluster, command).spawn().unwrap(), Timestamp::now());
    let directory = cluster.get_directory().join("saved/followed-backup");
    wait_until("the backup is complete", async || {
        zledger_backup::Manifest::load(&directory).is_ok_and(|it| it.complete_until > Some(now))
    })
    .await;
    follower.kill().await.unwrap();
}

/// Returns the number of a checkpoint that both regions have, and that covers all blocks of `sg`.
async fn wait_for_covering_checkpoint(cluster: &TestCluster) -> u64 {
    let height = cluster.get_newest_status("sg").await.height;
    let number =
        cluster.wait_for_checkpoint("sg", |it| it.heads["sg"].height >= height).await.number;
    cluster.wait_for_checkpoint("fra", |checkpoint| checkpoint.number >= number).await;
    number
}

/// Saves the auditor's reads, and the banks' receipts and proofs, whose heads are concealed.
async fn save_replies(cluster: &TestCluster, number: u64) {
    let (saved, mut replies) = (cluster.get_directory().join("saved"), Vec::new());
    let checkpoint = SavedReply::fetch(cluster, "sg", &format!("/v1/checkpoints/{number}")).await;
    write_json(&saved.join("checkpoint.json"), &checkpoint.body).unwrap();
    replies.push(checkpoint);
    for (region, bank) in REGIONS.into_iter().zip(["bank-1", "bank-3"]) {
        for id in [CREDITED_NUMBER, REFUSED_NUMBER] {
            let path = format!("/v1/transfers/{}", Uuid::from_u128(id));
            for (kind, path) in [
                ("transfer", format!("{path}?bank=1")),
                ("proof", format!("{path}/proof?bank=1&checkpoint={number}")),
            ] {
                let client = cluster.get_client(bank);
                let body = client.send_raw_request(region, Method::GET, &path, "").await.unwrap();
                fs::write(saved.join(format!("{kind}-{region}-{id}.json")), body).unwrap();
                replies.push(SavedReply::fetch(cluster, region, &path).await);
            }
        }
        for path in ["/v1/admin/readmissions", "/v1/admin/settings"] {
            replies.push(SavedReply::fetch(cluster, region, path).await);
        }
    }
    for (region, path) in [
        ("sg", format!("transfers/{}?bank=1", Uuid::from_u128(EXPIRED_NUMBER))),
        ("sg", format!("accounts/{PAYER}")),
        ("sg", format!("accounts/{UNFUNDED_PAYER}")),
        ("sg", "events?bank=2".to_owned()),
        ("fra", format!("accounts/{REMOTE_PAYEE}")),
        ("fra", "events?bank=3&limit=5".to_owned()),
    ] {
        replies.push(SavedReply::fetch(cluster, region, &format!("/v1/{path}")).await);
    }
    write_json(&get_replies_path(cluster), &replies).unwrap();
}
