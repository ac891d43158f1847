//! Old blocks move to an archive, and every reader of history still finds them.

mod s3;

use std::path::Path;
use std::time::{Duration, Instant};

use zledger_client::api::{ProblemCode, ReceiptMode, Storage, TransferRequest};
use zledger_client::{Error, ListQuery, StatementQuery};
use zledger_config::{ArchiveConfig, DestinationConfig};
use zledger_testbed::ReplicaName;

use crate::installation::flip_bits;
use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const PAYER: &str = "sg:1:71";
/// With long references, each batch is a section. A state root follows every 40,000 transfers, so
/// the last one covers the 128 sections of an object.
const BATCH_COUNT: u64 = 200;
const BATCH_SIZE: u64 = 900;

async fn get_storage(cluster: &TestCluster, replica: &ReplicaName) -> Option<Storage> {
    Some(cluster.pin_client("operator", replica).get_status("sg").await.ok()?.storage)
}

/// Returns a region that has archived the returned transfer, although it was killed meanwhile.
pub async fn archive_history(
    cluster: &TestCluster,
    destinations: Vec<DestinationConfig>,
) -> TransferRequest {
    let (first, height) = write_history(cluster, &destinations).await;
    wait_until_removed(cluster, height).await;
    first
}

async fn restart_with_archive(cluster: &TestCluster, destinations: &[DestinationConfig]) {
    let replicas = cluster.topology.list_region_replicas("sg");
    for replica in &replicas {
        let mut config = cluster.load_config(replica);
        config.archive =
            Some(ArchiveConfig { local_log_bytes: Some(0), destinations: destinations.to_vec() });
        config.snapshot_interval = Some(4000);
        config.state_root_interval = Some(40_000);
        config.save(&cluster.get_replica_files(replica).config).unwrap();
    }
    cluster.restart_replicas(&replicas).await;
}

/// Writes enough for one object, and returns its first transfer with its height.
async fn write_history(
    cluster: &TestCluster,
    destinations: &[DestinationConfig],
) -> (TransferRequest, u64) {
    let replicas = cluster.topology.list_region_replicas("sg");
    cluster.open_account(PAYER, 1 << 30).await;
    cluster.open_account("sg:2:71", 0).await;
    cluster.open_account("sg:2:72", 0).await;
    let first = build_transfer(PAYER, "sg:2:72", 7);
    let height = cluster.send_transfer(&first).await.position.height;
    restart_with_archive(cluster, destinations).await;
    for index in 0..BATCH_COUNT {
        let build_item = |_| TransferRequest {
            reference: Some("r".repeat(128)),
            ..build_transfer(PAYER, "sg:2:71", 1)
        };
        let items = Vec::from_iter((0..BATCH_SIZE).map(build_item));
        cluster.get_owner(PAYER).send_transfers(&items, ReceiptMode::Shared).await.unwrap();
        if index % 80 == 79 {
            cluster.restart_replicas(&replicas[index as usize % replicas.len()..][..1]).await;
        }
    }
    (first, height)
}

async fn wait_until_removed(cluster: &TestCluster, height: u64) {
    let replicas = cluster.topology.list_region_replicas("sg");
    for replica in &replicas {
        wait_until("the first segment is removed", async || {
            get_storage(cluster, replica)
                .await
                .is_some_and(|storage| storage.first_local_height > height)
        })
        .await;
    }
    // This also empties the caches.
    cluster.restart_replicas(&replicas).await;
}

/// Reads the archived transfer `first` as a resend, a statement, a listing and a proof.
async fn check_history(cluster: &TestCluster, first: &TransferRequest) {
    cluster.send_transfer(first).await;
    assert_eq!(cluster.get_balances("sg:2:72").await, (7, 0));
    let statement = cluster
        .get_client("bank-2")
        .get_account_statement(&"sg:2:72".into(), &StatementQuery::default())
        .await;
    assert_eq!(Vec::from_iter(statement.unwrap().entries.iter().map(|entry| entry.id)), [first.id]);
    let query = ListQuery { account: Some("sg:2:72".into()), ..ListQuery::default() };
    let page = cluster.get_client("bank-2").list_transfers("sg", &query).await.unwrap();
    assert_eq!(Vec::from_iter(page.items.iter().map(|item| item.id)), [first.id]);
    let proof = wait_for_value("there is a proof", async || {
        cluster.get_owner(PAYER).get_proof("sg", first.id, None, None).await.ok()
    })
    .await;
    zledger_audit::verify_proof_document(
        &proof,
        serde_json::from_value(proof.root.clone().into()).unwrap(),
    )
    .unwrap();
}

/// The resend of `first` fails at `replica`, which still settles a new transfer.
async fn check_unavailable(
    cluster: &TestCluster,
    replica: &ReplicaName,
    first: &TransferRequest,
    cause: &str,
) {
    let bank = cluster.pin_client("bank-1", replica).with_retries(false);
    let error: Error = bank.send_transfer(first).await.unwrap_err();
    assert!(
        error.has_code(ProblemCode::Unavailable) || error.to_string().contains("archive"),
        "{error}"
    );
    cluster.send_transfer(&build_transfer(PAYER, "sg:2:71", 1)).await;
    let problems = get_storage(cluster, replica).await.unwrap().archive_problems;
    assert!(problems.concat().contains(cause), "{problems:?}");
}

fn find_first_object(directory: &Path) -> std::path::PathBuf {
    let ledger = std::fs::read_dir(directory).unwrap().next().unwrap().unwrap();
    ledger.path().join("sg/blocks-00000000")
}

#[tokio::test]
async fn history_in_a_directory_is_served_verified_and_audited() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let (archive, replicas) =
        (cluster.get_directory().join("archive"), cluster.topology.list_replicas());
    std::fs::create_dir(&archive).unwrap();
    let destination =
        DestinationConfig { directory: Some(archive.clone()), s3: None, replicated: true };
    let first = archive_history(&cluster, vec![destination]).await;

    let path = find_first_object(&archive);
    let original = std::fs::read(&path).unwrap();
    std::fs::write(&path, &original[..8200]).unwrap();
    check_unavailable(&cluster, &replicas[0], &first, "was altered").await;
    std::fs::remove_file(&path).unwrap();
    check_unavailable(&cluster, &replicas[1], &first, "is missing").await;
    std::fs::write(&path, original).unwrap();

    cluster.controller.wipe(&replicas[2]).await.unwrap();
    cluster.controller.wait_until_ready(&replicas[2], TIMEOUT).await.unwrap();
    assert!(get_storage(&cluster, &replicas[2]).await.unwrap().first_local_height > 1);
    cluster.kill_replicas(&replicas[..1]).await;
    check_history(&cluster, &first).await;
    cluster.restart_replicas(&replicas[..1]).await;
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
    assert_eq!(cluster.get_balances("sg:2:71").await.0, BATCH_COUNT * BATCH_SIZE + 2);
    cluster.check_invariants().await;
}

/// Kills every replica as soon as `archive` has a file, which is at first a partial upload.
async fn kill_during_upload(cluster: &TestCluster, archive: &Path) {
    let find_child = |directory: &Path| Some(directory.read_dir().ok()?.next()?.ok()?.path());
    let find_file = || find_child(&find_child(archive)?.join("sg"));
    let deadline = Instant::now() + TIMEOUT;
    while find_file().is_none() {
        assert!(Instant::now() < deadline, "no upload to {} started", archive.display());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    cluster.kill_replicas(&cluster.topology.list_replicas()).await;
}

/// Corrupts the segment that the first replica, which uploads first, was archiving.
fn corrupt_first_segment(cluster: &TestCluster) {
    let files = cluster.load_config(&ReplicaName::new("sg", 0)).data_directory.read_dir().unwrap();
    let paths = files.map(|entry| entry.unwrap().path());
    flip_bits(&paths.filter(|path| path.to_string_lossy().contains("/log-0")).min().unwrap());
}

/// Requires every replica to report an altered object, and to keep the block at `height`.
async fn wait_for_alteration(cluster: &TestCluster, height: u64) {
    for replica in &cluster.topology.list_replicas() {
        let storage = wait_for_value("the object is reported as altered", async || {
            let storage = get_storage(cluster, replica).await;
            storage.filter(|storage| storage.archive_problems.concat().contains("was altered"))
        })
        .await;
        assert!(storage.first_local_height <= height, "{replica}: {storage:?}");
    }
}

/// Checks a ledger that has only the transfers of [`write_history`].
async fn check_whole_ledger(cluster: TestCluster, first: &TransferRequest) {
    check_history(&cluster, first).await;
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
    assert_eq!(cluster.get_balances("sg:2:71").await.0, BATCH_COUNT * BATCH_SIZE);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn kills_and_corruption_during_archiving_lose_nothing() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let (archive, replicas) =
        (cluster.get_directory().join("archive"), cluster.topology.list_replicas());
    // Nothing is uploaded until the directory exists, or removed until it counts as replicated.
    let mut destinations =
        [DestinationConfig { directory: Some(archive.clone()), ..DestinationConfig::default() }];
    let (first, height) = write_history(&cluster, &destinations).await;
    std::fs::create_dir(&archive).unwrap();
    kill_during_upload(&cluster, &archive).await;

    corrupt_first_segment(&cluster);
    cluster.restart_replicas(&replicas).await;
    let object = find_first_object(&archive);
    wait_until("the upload is complete", async || object.exists()).await;

    // Corruption between the upload and the verification keeps the local segments.
    flip_bits(&object);
    destinations[0].replicated = true;
    restart_with_archive(&cluster, &destinations).await;
    wait_for_alteration(&cluster, height).await;
    std::fs::remove_dir_all(object.parent().unwrap()).unwrap();
    kill_during_upload(&cluster, &archive).await;
    cluster.restart_replicas(&replicas).await;

    wait_until_removed(&cluster, height).await;
    check_whole_ledger(cluster, &first).await;
}

#[tokio::test]
async fn region_is_restored_from_one_disk_and_the_archive() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    let replicas = cluster.topology.list_replicas();
    let directories = ["archive", "mirror"].map(|name| cluster.get_directory().join(name));
    let destinations = directories.clone().map(|directory| {
        std::fs::create_dir(&directory).unwrap();
        DestinationConfig { directory: Some(directory), s3: None, replicated: true }
    });
    cluster.open_account("sg:1:70", 1).await;
    cluster.run_text("backup create old-backup --region sg").await;
    let first = archive_history(&cluster, destinations.into()).await;
    let objects = directories.map(|directory| find_first_object(&directory));
    assert!(objects[1].exists());
    cluster.kill_replicas(&replicas).await;
    for replica in &replicas[1..] {
        std::fs::remove_dir_all(cluster.load_config(replica).data_directory).unwrap();
    }
    let from_disk = "--from-disk replicas/sg-0/server.toml";

    // The first destination is truncated in the blocks that the replica has removed.
    let original = std::fs::read(&objects[0]).unwrap();
    std::fs::write(&objects[0], &original[..1 << 20]).unwrap();
    std::fs::remove_file(&objects[1]).unwrap();
    let refusal = cluster.run_failing(&format!("backup create old-backup {from_disk}")).await;
    assert!(refusal.contains("was altered"), "{refusal}");
    std::fs::write(&objects[1], &original).unwrap();
    for name in ["old-backup", "backup"] {
        cluster.run_text(&format!("backup create {name} {from_disk}")).await;
    }
    std::fs::write(&objects[0], &original).unwrap();

    cluster.run_text("backup verify backup --trust-root trust-root.json").await;
    cluster.run_text("backup check old-backup --stopped-replica 0,1,2").await;
    for replica in &replicas {
        let config = format!("--config replicas/{replica}/server.toml");
        cluster
            .run_text(&format!("backup restore old-backup {config} --whole-region --move-aside"))
            .await;
    }
    cluster.restart_replicas(&replicas).await;
    check_whole_ledger(cluster, &first).await;
}
