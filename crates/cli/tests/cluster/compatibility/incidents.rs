//! The records of protocol version 4 that only an outage, a lost region or a long history leaves.
//!
//! In the set `0.4.0-incidents`, `sg` has drained a backlog, was readmitted with a shortfall, and has
//! uploaded its first archive object. Its local log is still whole, and it has open holds with details.

mod writer;

use std::fs;
use std::ops::Range;

use serde_json::{Value, json};
use zledger_client::api::{OutcomeStatus, Reason, TransferRequest, Uuid};
use zledger_config::DestinationConfig;

use super::{LOCAL_PAYEE, MISSING_PAYEE, PAYER, REGIONS, REMOTE_PAYEE, replies, start_set};
use crate::archive::{find_first_object, restart_with_archive, wait_until_removed};
use crate::support::{TestCluster, assert_outcome, build_transfer};

const SET_NAME: &str = "0.4.0-incidents";
const ARCHIVE_DIRECTORY: &str = "saved/archive";
/// The transfers of the backlog whose replies, receipts and proofs are saved.
const CREDITED_NUMBER: u128 = 100;
const REFUSED_NUMBER: u128 = 101;
/// The holds of a second outage, which has not ended.
const OPEN_NUMBERS: Range<u128> = 100_000..100_040;

/// Returns the cross-region transfer whose id is `number`.
fn build_hold(number: u128) -> TransferRequest {
    let payee = if number == REFUSED_NUMBER { MISSING_PAYEE } else { REMOTE_PAYEE };
    // A batch with details of the greatest length is compressed.
    let has_details = (CREDITED_NUMBER..CREDITED_NUMBER + 40).contains(&number);
    let details = (has_details || OPEN_NUMBERS.contains(&number)).then(|| "Rent".repeat(1024));
    TransferRequest { id: Uuid::from_u128(number), details, ..build_transfer(PAYER, payee, 1) }
}

fn build_destination(cluster: &TestCluster) -> DestinationConfig {
    let directory = cluster.get_directory().join(ARCHIVE_DIRECTORY);
    DestinationConfig { directory: Some(directory), s3: None, replicated: true }
}

#[tokio::test]
async fn drain_and_readmission_of_release_0_4_0_are_opened_verified_and_continued() {
    let cluster = start_set(SET_NAME, |_| {}).await;
    verify_saved_documents(&cluster).await;
    replies::compare_replies(&cluster).await;
    assert_resends_are_recognized(&cluster).await;

    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    for hold in OPEN_NUMBERS.map(build_hold) {
        assert_eq!(cluster.wait_until_final(&hold).await, (OutcomeStatus::Settled, None));
    }
    cluster.settle_transfer(PAYER, REMOTE_PAYEE, 1).await;
    cluster.settle_transfer(REMOTE_PAYEE, LOCAL_PAYEE, 1).await;
    cluster.run_text("audit export --output history --timeout 90").await;
    let report = cluster.run_json("audit replay history --trust-root trust-root.json").await;
    let incident = &report["incidents"][0];
    assert_eq!([&incident["region"], &incident["epoch"]], [&json!("sg"), &json!(1)], "{report}");
    for (region, expected_epoch) in REGIONS.into_iter().zip([1, 0]) {
        let status = cluster.get_newest_status(region).await;
        assert_eq!((status.epoch, status.storage.last_damage), (expected_epoch, None), "{region}");
    }
}

#[tokio::test]
async fn archive_object_of_release_0_4_0_replaces_the_local_log() {
    let cluster = start_set(SET_NAME, |_| {}).await;
    let object_path = find_first_object(&cluster.get_directory().join(ARCHIVE_DIRECTORY));
    let object = fs::read(&object_path).unwrap();
    let height = cluster.get_transfer(&build_hold(REFUSED_NUMBER)).await.position.height;
    restart_with_archive(&cluster, &[build_destination(&cluster)]).await;
    // A replica removes a segment only after it has verified the object against its state root.
    wait_until_removed(&cluster, height).await;

    replies::compare_replies(&cluster).await;
    assert_resends_are_recognized(&cluster).await;
    assert!(fs::read(&object_path).unwrap() == object, "the object was replaced");
    assert_eq!(cluster.get_newest_status("sg").await.storage.last_damage, None);
}

async fn assert_resends_are_recognized(cluster: &TestCluster) {
    let balances = cluster.get_balances(PAYER).await;
    let credited = cluster.send_transfer(&build_hold(CREDITED_NUMBER)).await;
    assert_outcome(&credited, OutcomeStatus::Settled, None);
    let refused = cluster.send_transfer(&build_hold(REFUSED_NUMBER)).await;
    assert_outcome(&refused, OutcomeStatus::Refunded, Some(Reason::AccountNotFound));
    assert_eq!(cluster.get_balances(PAYER).await, balances);
}

/// Runs the offline commands on the receipts, the proofs, the export and the followed backup.
async fn verify_saved_documents(cluster: &TestCluster) {
    let trust = "--trust-root trust-root.json";
    let saved = cluster.get_directory().join("saved");
    let checkpoint: Value = zledger_config::read_json(&saved.join("checkpoint.json")).unwrap();
    let root = checkpoint["root"].as_str().unwrap();
    for region in REGIONS {
        for (number, expected) in [(CREDITED_NUMBER, "settled"), (REFUSED_NUMBER, "refunded")] {
            let name = format!("{region}-{number}.json");
            cluster.run_text(&format!("audit verify-receipt saved/transfer-{name} {trust}")).await;
            let command = format!("audit verify-proof saved/proof-{name} --root {root}");
            assert_eq!(cluster.run_json(&command).await["status"], expected, "{name}");
        }
    }
    let report = cluster.run_json(&format!("audit replay saved/state-export {trust}")).await;
    assert!(report["regions"]["sg"]["start_root_height"].is_u64(), "{report}");
    assert_eq!(report["channels"][0]["open_count"], writer::HOLD_COUNT as u64, "{report}");
    cluster.run_text(&format!("backup verify saved/followed-backup {trust}")).await;
}
