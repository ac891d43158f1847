//! Every later version must open and verify what each release wrote.
//!
//! A set in `tests/fixtures` is a stopped cluster, with what its clients and its auditor saved.
//! **A set is never regenerated.** If a test here fails, the change has broken existing ledgers:
//! keep a reader for the old format, and add a set; see `docs/contributors/testing.md`.

mod archive;
mod incidents;
mod payments;
mod replies;
mod writer;

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use zledger_client::api::{OutcomeStatus, Reason, TransferRequest, Uuid};
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{ClusterOptions, LinkOptions, ReplicaName};

use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

const REGIONS: [&str; 2] = ["sg", "fra"];
const PAYER: &str = "sg:1:1";
const LOCAL_PAYEE: &str = "sg:2:2";
const REMOTE_PAYEE: &str = "fra:3:3";
const MISSING_PAYEE: &str = "fra:3:404";
const FILE_HEADER_BYTES: usize = 32;

/// The transfers of every set. The last three were sent over a cut link, and are still held.
const LOCAL: Payment = Payment(1, PAYER, LOCAL_PAYEE, 100);
const OVERDRAFT: Payment = Payment(2, PAYER, LOCAL_PAYEE, 1_000_000);
const RELEASED: Payment = Payment(3, PAYER, REMOTE_PAYEE, 200);
const REFUNDED: Payment = Payment(4, PAYER, MISSING_PAYEE, 300);
const HELD: Payment = Payment(5, PAYER, REMOTE_PAYEE, 400);
const HELD_INBOUND: Payment = Payment(6, REMOTE_PAYEE, LOCAL_PAYEE, 50);
const HELD_AFTER_SNAPSHOT: Payment = Payment(7, PAYER, MISSING_PAYEE, 500);

/// The id, debit account, credit account and amount of a transfer.
struct Payment(u128, &'static str, &'static str, u64);

impl Payment {
    fn build_request(&self) -> TransferRequest {
        TransferRequest {
            id: Uuid::from_u128(self.0),
            reference: Some(format!("Rechnung Nr. {} für März", self.0)),
            ..build_transfer(self.1, self.2, self.3)
        }
    }
}

/// A file of a set, as it was before any replica started.
struct StoredFile {
    path: PathBuf,
    contents: Vec<u8>,
    /// Keeps the inode, so that its link count shows a removal even if the name is used again.
    handle: File,
}

#[tokio::test]
async fn release_0_1_0_is_opened_verified_and_continued() {
    check_set("0.1.0").await;
}

#[tokio::test]
async fn history_of_release_0_1_0_is_archived_and_still_served() {
    let cluster = start_set("0.1.0", |_| {}).await;
    continue_ledger(&cluster).await;
    activate_latest_version(&cluster, "0.1.0").await;
    let original = cluster.send_transfer(&LOCAL.build_request()).await;
    let directory = cluster.get_directory().join("archive");
    fs::create_dir(&directory).unwrap();
    let destination = zledger_config::DestinationConfig {
        directory: Some(directory),
        s3: None,
        replicated: true,
    };
    crate::archive::archive_history(&cluster, vec![destination]).await;

    let resend = cluster.send_transfer(&LOCAL.build_request()).await;
    assert_eq!((resend.status, resend.position), (original.status, original.position));
    audit_continuation(&cluster, "0.1.0").await;
}

#[tokio::test]
async fn release_0_2_0_is_opened_verified_and_continued() {
    check_set("0.2.0").await;
}

#[tokio::test]
async fn release_0_3_0_is_opened_verified_and_continued() {
    check_set("0.3.0").await;
}

#[tokio::test]
async fn release_0_4_0_is_opened_verified_and_continued() {
    check_set("0.4.0").await;
}

#[tokio::test]
async fn region_is_recovered_from_the_backup_of_each_release_before_an_activation() {
    for (name, version) in [("0.1.0", 1), ("0.2.0", 2), ("0.3.0", 3)] {
        let cluster = start_set(name, |_| {}).await;
        let original = cluster.send_transfer(&LOCAL.build_request()).await;
        let replicas = cluster.topology.list_region_replicas("sg");
        cluster.kill_replicas(&replicas).await;
        crate::backup::restore_and_recover(&cluster, "saved/backup", &replicas).await;
        let status = cluster.get_newest_status("sg").await;
        assert_eq!((status.epoch, status.protocol_version), (1, version), "{name}");
        let resend = cluster.send_transfer(&LOCAL.build_request()).await;
        assert_eq!((resend.status, resend.position), (original.status, original.position));
        cluster.settle_transfer(PAYER, LOCAL_PAYEE, 1).await;
    }
}

/// An activity index that is truncated and rebuilt has the same inode and contents. Only one that
/// is kept can show corruption from before the start.
#[tokio::test]
async fn stored_activity_index_is_read_instead_of_rebuilt() {
    let names = ["derived-activity-level-0", "derived-activity-segments"];
    let cluster = start_set("0.1.0", |root| {
        for (region, name) in REGIONS.into_iter().zip(names) {
            let path = get_data_directory(root, region).join(name);
            let mut contents = fs::read(&path).unwrap();
            contents[FILE_HEADER_BYTES] ^= 1;
            fs::write(path, contents).unwrap();
        }
    })
    .await;
    for (region, name) in REGIONS.into_iter().zip(names) {
        wait_until(&format!("{region} reports damage in {name}"), async || {
            let storage = cluster.get_newest_status(region).await.storage;
            storage.last_damage.is_some_and(|corruption| corruption.contains(name))
        })
        .await;
    }
}

#[tokio::test]
async fn foreign_activity_index_beside_a_snapshot_without_a_fingerprint_is_not_used() {
    let cluster = start_set("0.1.0", |root| {
        // The source has the longer index, so no file appears truncated.
        let [source, target] = REGIONS.map(|region| get_data_directory(root, region));
        for name in fs::read_dir(&source).unwrap().map(|entry| entry.unwrap().file_name()) {
            if name.to_str().unwrap().starts_with("derived-activity-level") {
                fs::copy(source.join(&name), target.join(&name)).unwrap();
            }
        }
    })
    .await;
    let (expected, _) = cluster.get_balances("fra:4:1000").await;
    let path = "/v1/accounts/fra:4:1000/statement?limit=1";
    let statement = replies::SavedReply::fetch(&cluster, "fra", path).await.body;
    assert_eq!(statement["closing_balance"], expected.to_string());
    assert_eq!(statement["opening_balance"], "0");
    replies::compare_replies(&cluster).await;
}

#[test]
fn table_of_versions_lists_every_tag() {
    let (_, table) = include_str!("../../../../docs/formats.md").split_once("## Versions").unwrap();
    let (_, tags) =
        include_str!("../../../types/src/encoding.rs").split_once("enum Tag {\n").unwrap();
    for line in tags.lines().take_while(|line| *line != "}").filter(|line| !line.contains("//")) {
        let (name, number) = line.trim().trim_end_matches(',').split_once(" = ").expect(line);
        assert!(table.contains(&format!("`{name}` ({number})")), "docs/formats.md lacks {name}");
    }
}

async fn check_set(name: &str) {
    let mut files = Vec::new();
    let cluster = start_set_with_options(name, |options| {
        files = REGIONS.map(|region| open_files(&options.directory, region)).into();
        // At the default rate, a pass takes 60 s of the 90 s that a wait may take.
        options.scrub_bytes_per_second = Some(8 << 20);
    })
    .await;
    verify_saved_documents(&cluster).await;
    replies::compare_replies(&cluster).await;
    assert_balances(&cluster, [(8_800, 900), (100, 0), (150, 50)]).await;
    for (region, files) in REGIONS.into_iter().zip(&files) {
        assert_files_are_used(&cluster, region, files).await;
    }
    continue_ledger(&cluster).await;
    activate_latest_version(&cluster, name).await;
    audit_continuation(&cluster, name).await;
}

/// Starts the cluster of a set after `prepare` has seen its directory. The link drops every
/// datagram, so holds stay open and only the stored mirrors can answer remote reads.
pub async fn start_set(name: &str, prepare: impl FnOnce(&Path)) -> TestCluster {
    start_set_with_options(name, |options| prepare(&options.directory)).await
}

pub async fn start_set_with_options(
    name: &str,
    prepare: impl FnOnce(&mut ClusterOptions),
) -> TestCluster {
    TestCluster::start_with_options(&REGIONS, 1, |options| {
        archive::unpack_set(name, &options.directory);
        prepare(options);
        let conditions = LinkConditions { loss_percent: 100.0, ..LinkConditions::default() };
        options.links = vec![LinkOptions { between: REGIONS.map(String::from), conditions }];
        // The default is too long for a new snapshot to replace the stored ones.
        options.snapshot_interval = None;
    })
    .await
}

fn get_data_directory(root: &Path, region: &str) -> PathBuf {
    zledger_config::layout::get_replica_directory(root, region, 0).join("data")
}

fn open_files(root: &Path, region: &str) -> Vec<StoredFile> {
    let open_file = |path: PathBuf| StoredFile {
        contents: fs::read(&path).unwrap(),
        handle: File::open(&path).unwrap(),
        path,
    };
    let entries = fs::read_dir(get_data_directory(root, region)).unwrap();
    entries.map(|entry| open_file(entry.unwrap().path())).collect()
}

/// Returns the heights of the base and the delta, or of those that exist.
fn list_snapshot_heights(root: &Path, region: &str) -> Vec<u64> {
    let entries = fs::read_dir(get_data_directory(root, region)).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut heights: Vec<_> =
        names.filter_map(|name| name.strip_prefix("snapshot-")?.parse().ok()).collect();
    heights.sort_unstable();
    heights
}

/// A replica rebuilds what it cannot read, so right answers alone would hide a broken format.
async fn assert_files_are_used(cluster: &TestCluster, region: &str, files: &[StoredFile]) {
    wait_until(&format!("{region} has scrubbed every file"), async || {
        cluster.get_newest_status(region).await.storage.scrub_pass_count > 0
    })
    .await;
    assert_eq!(cluster.get_newest_status(region).await.storage.last_damage, None);

    let heights = list_snapshot_heights(cluster.get_directory(), region);
    let [_, delta_height] = heights[..] else { panic!("the snapshot heights are {heights:?}") };
    let log = cluster.read_log(&ReplicaName::new(region, 0));
    assert!(!log.contains("the activity index is of another history"), "{region} discarded it");
    let loads: Vec<_> = log.lines().filter(|line| line.contains("loaded the state")).collect();
    let expected = format!("applied_index={delta_height} ");
    assert!(matches!(loads[..], [line] if line.contains(&expected)), "{loads:?}");

    for StoredFile { path, contents, handle } in files {
        let name = path.file_name().unwrap().to_str().unwrap();
        // A running replica replaces `region-time` periodically.
        let is_transient =
            name.ends_with(".tmp") || ["derived-scrub-position", "region-time"].contains(&name);
        // Each start creates the empty derived files and the preallocated log segment again.
        if is_transient || contents.iter().skip(FILE_HEADER_BYTES).all(|&byte| byte == 0) {
            continue;
        }
        // A merge can be due at the start. Over the cut link, only stored layers can be its input.
        let is_merged = path.with_file_name("mirror-data-0000000002").exists();
        if name.starts_with("mirror-data") && is_merged {
            continue;
        }
        assert_eq!(handle.metadata().unwrap().nlink(), 1, "{region} removed {name}");
        // A start truncates the activity segments to the last complete leaf.
        let mutable_prefixes =
            ["log-", "identity", "commit-index", "mirror-manifest", "derived-activity-segments"];
        if !mutable_prefixes.iter().any(|prefix| name.starts_with(prefix)) {
            // The header of a derived file gets the tag of its owner.
            let start = if name.starts_with("derived-") { FILE_HEADER_BYTES } else { 0 };
            let is_kept = fs::read(path).unwrap()[start..].starts_with(&contents[start..]);
            assert!(is_kept, "{region} rewrote {name}");
        }
    }
}

/// Runs the offline commands on the receipts, proofs, export, backup and configuration.
async fn verify_saved_documents(cluster: &TestCluster) {
    let trust = "--trust-root trust-root.json";
    let receipts = format!("audit verify-receipt saved/receipts.jsonl {trust}");
    let lines = cluster.run_text(&format!("{receipts} --member-sets saved/sets.json --json")).await;
    let get_status = |line| serde_json::from_str::<Value>(line).unwrap()["status"].take();
    let statuses: Vec<_> = lines.lines().map(get_status).collect();
    assert_eq!(statuses, ["settled", "rejected", "held", "held", "held", "held", "held"]);

    let saved = cluster.get_directory().join("saved");
    let checkpoint: Value = zledger_config::read_json(&saved.join("checkpoint.json")).unwrap();
    let root = checkpoint["root"].as_str().unwrap();
    for (name, expected_status) in [
        ("sg-1", "settled"),
        ("sg-2", "rejected"),
        ("sg-3", "settled"),
        ("sg-4", "refunded"),
        ("fra-3", "settled"),
        ("fra-4", "refunded"),
    ] {
        let command = format!("audit verify-proof saved/proof-{name}.json --root {root}");
        assert_eq!(cluster.run_json(&command).await["status"], expected_status, "{name}");
    }
    cluster.run_text(&format!("audit replay saved/export {trust}")).await;
    cluster.run_text(&format!("backup verify saved/backup {trust}")).await;
    cluster.run_text("server --config replicas/sg-0/stored.toml --check").await;
}

/// `expected` has `(available, held)` of the payer, the local payee and the remote payee.
async fn assert_balances(cluster: &TestCluster, expected: [(u64, u64); 3]) {
    for (account, expected) in [PAYER, LOCAL_PAYEE, REMOTE_PAYEE].into_iter().zip(expected) {
        assert_eq!(cluster.get_balances(account).await, expected, "{account}");
    }
}

/// Resends old ids, ends the stored holds and settles a new transfer.
async fn continue_ledger(cluster: &TestCluster) {
    let (settled, rejected) = (OutcomeStatus::Settled, OutcomeStatus::Rejected);
    assert_outcome(&cluster.send_transfer(&LOCAL.build_request()).await, settled, None);
    let outcome = cluster.send_transfer(&OVERDRAFT.build_request()).await;
    assert_outcome(&outcome, rejected, Some(Reason::InsufficientFunds));

    cluster.controller.set_link(REGIONS, LinkConditions::default()).await.unwrap();
    for (payment, expected) in [
        (HELD, (settled, None)),
        (HELD_INBOUND, (settled, None)),
        (HELD_AFTER_SNAPSHOT, (OutcomeStatus::Refunded, Some(Reason::AccountNotFound))),
    ] {
        assert_eq!(cluster.wait_until_final(&payment.build_request()).await, expected);
    }
    cluster.settle_transfer(PAYER, REMOTE_PAYEE, 1000).await;
    assert_balances(cluster, [(8_300, 0), (150, 0), (1_550, 0)]).await;
}

/// Activates the latest version in one step, whatever the set's is. Old ids stay used.
async fn activate_latest_version(cluster: &TestCluster, name: &str) {
    let version = zledger_types::ProtocolVersion::LATEST.0;
    let command = format!("admin activate-version {version} --timeout 60");
    let output = crate::support::run_command(cluster.get_directory(), &command).await;
    let messages = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{messages}");
    assert_eq!(messages.contains("record-initial"), name == "0.1.0", "{messages}");
    for region in REGIONS {
        let settings = cluster.get_client("operator").get_settings(region).await.unwrap();
        assert_eq!(settings.protocol_version, version, "{region}");
    }
    for payment in [LOCAL, RELEASED, HELD] {
        let outcome = cluster.send_transfer(&payment.build_request()).await;
        assert_outcome(&outcome, OutcomeStatus::Settled, None);
    }
    cluster.settle_transfer(PAYER, REMOTE_PAYEE, 300).await;
    assert_balances(cluster, [(8_000, 0), (150, 0), (1_850, 0)]).await;
}

/// Requires the new history to extend everything that was saved of the old one.
async fn audit_continuation(cluster: &TestCluster, name: &str) {
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.totals["JPY"].held == "0").await;
    let online = "--cluster cluster.json --trust-root trust-root.json --timeout 60";
    cluster.run_text(&format!("audit verify-receipt saved/receipts.jsonl {online}")).await;
    cluster.run_text(&format!("audit watch --once --state saved/watch.json {online}")).await;
    cluster.run_text(&format!("audit export --output saved/export {online}")).await;
    let report = cluster.run_json("audit replay saved/export --trust-root trust-root.json").await;
    let channels = report["channels"].as_array().unwrap();
    let counts: Vec<_> = channels
        .iter()
        .map(|channel| json!([channel["sent_count"], channel["open_count"]]))
        .collect();
    // The sets from 0.4.0 on also have a cancelled hold.
    let sent_count = if ["0.1.0", "0.2.0", "0.3.0"].contains(&name) { 6 } else { 7 };
    assert_eq!(counts, [json!([sent_count, 0]), json!([1, 0])], "{report}");
    cluster.run_text("backup create saved/backup --region sg --timeout 60").await;
    cluster.run_text("backup verify saved/backup --trust-root trust-root.json").await;
}
