//! `zledger backup`: online and incremental copies, their verification, and restores.

mod accepted_rollback;
mod alarms;
mod approval;
mod closure;
mod declared_loss;
pub mod drill;
mod evidence;
pub mod follow;
mod log_proof;
mod members;
mod receipts;
mod state_export;
mod surviving_disks;

use std::fs;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::Value;
use zledger_client::FeedQuery;
use zledger_client::api::{OutcomeStatus::Settled, ProblemCode};
use zledger_config::ClusterFile;
use zledger_testbed::ReplicaName;
use zledger_types::encoding::Format;

pub use self::surviving_disks::wait_for_recorded_commit;
use crate::credentials::create_credential;
use crate::support::{TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const VERIFY: &str = "backup verify backup --trust-root trust-root.json";

pub fn format_recovery(region: &str, options: &str) -> String {
    format!("region recover {region} --statement test {options}").trim_end().to_owned()
}

/// Starts `replicas`, without waiting for a leader.
pub async fn start_replicas(cluster: &TestCluster, replicas: &[ReplicaName]) {
    for replica in replicas {
        cluster.controller.restart(replica).await.unwrap();
    }
    for replica in replicas {
        wait_for_value("the replica runs", async || cluster.get_replica_status(replica).await)
            .await;
    }
}

/// Restores the backup in `directory` on `replicas`, and starts them.
pub async fn restore_replicas(cluster: &TestCluster, directory: &str, replicas: &[ReplicaName]) {
    let restore = async |replica| {
        let command =
            format_restore(replica).replace("restore backup", &format!("restore {directory}"));
        cluster.run_json(&command).await
    };
    join_all(replicas.iter().map(restore)).await;
    start_replicas(cluster, replicas).await;
}

/// Requires the recovery to be refused for a loss, and repeats it with the options that the refusal
/// names. Returns its report.
pub async fn recover_with_loss(cluster: &TestCluster, region: &str, options: &str) -> Value {
    let command = format_recovery(region, options);
    let refusal = cluster.run_failing(&command).await;
    let remedy = &refusal[refusal.rfind("--accept-loss-above").expect(&refusal)..];
    cluster.run_json(&format!("{command} {}", remedy.split([',', '\n']).next().unwrap())).await
}

/// Recovers the stopped region of `replicas` from the backup in `directory` alone.
pub async fn restore_and_recover(
    cluster: &TestCluster,
    directory: &str,
    replicas: &[ReplicaName],
) -> Value {
    restore_replicas(cluster, directory, replicas).await;
    let report = recover_with_loss(cluster, &replicas[0].region, "").await;
    for replica in replicas {
        cluster.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
    }
    report
}

fn format_restore(ReplicaName { region, index }: &ReplicaName) -> String {
    format!("backup restore backup --config replicas/{region}-{index}/server.toml --move-aside")
}

fn format_disk_copy(ReplicaName { region, index }: &ReplicaName) -> String {
    format!("backup create backup --from-disk replicas/{region}-{index}/server.toml")
}

async fn assert_refusal(cluster: &TestCluster, command: &str, expected_cause: &str) {
    let refusal = cluster.run_failing(command).await;
    assert!(refusal.contains(expected_cause), "{command}: {refusal}");
}

fn erase_disk(cluster: &TestCluster, replica: &ReplicaName) {
    fs::remove_dir_all(cluster.load_config(replica).data_directory).unwrap();
}

/// Extends the backup of `sg` until it has everything that is committed now.
pub async fn back_up(cluster: &TestCluster) -> Value {
    back_up_region(cluster, "sg", "backup").await
}

async fn back_up_region(cluster: &TestCluster, region: &str, directory: &str) -> Value {
    let height = cluster.get_newest_status(region).await.height;
    wait_for_value("the backup is current", async || {
        let report =
            cluster.run_json(&format!("backup create {directory} --region {region}")).await;
        (report["height"].as_u64() >= Some(height)).then_some(report)
    })
    .await
}

/// Starts `sg` and `fra`, backs up `sg`, settles 30 more in `fra`, and kills all of `sg`.
async fn lose_region(replica_count: u8) -> (TestCluster, Vec<ReplicaName>) {
    let cluster = TestCluster::start(&["sg", "fra"], replica_count).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 10).await;
    back_up(&cluster).await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 30).await;
    assert_refusal(&cluster, &format_recovery("sg", ""), "needs no recovery").await;
    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas.iter().rev().cloned().collect::<Vec<_>>()).await;
    (cluster, replicas)
}

#[tokio::test]
async fn url_of_another_region_is_no_source_of_a_backup() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster.settle_transfer("sg:1:1", "fra:2:1", 10).await;
    let path = cluster.get_directory().join("misdirected.json");
    let mut file = ClusterFile::load(&cluster.get_directory().join("cluster.json")).unwrap();
    let foreign_replica = file.regions["fra"].replicas[0].clone();
    file.regions.get_mut("sg").unwrap().replicas.push(foreign_replica);
    file.save(&path).unwrap();
    let create = "backup create backup --region sg --cluster misdirected.json";
    cluster.run_json(create).await;
    cluster.run_json(VERIFY).await;

    file.regions.get_mut("sg").unwrap().replicas.remove(0);
    file.save(&path).unwrap();
    assert_refusal(&cluster, create, "leads to another region").await;
    cluster.run_json(VERIFY).await;
}

#[tokio::test]
async fn restored_replica_catches_up_from_an_incremental_backup() {
    let cluster = TestCluster::start(&["sg"], 3).await;
    cluster.open_account("sg:1:1", 100).await;
    let first = back_up(&cluster).await["height"].as_u64().unwrap();
    let first_file = cluster.controller.get_directory().join(format!("backup/blocks-{:020}", 1));
    let first_contents = fs::read(&first_file).unwrap();
    cluster.open_account("sg:2:1", 0).await;
    // The trust root then lists none of the keys that sign the last head.
    cluster.run_json("admin rotate-key sg").await;
    let second = back_up(&cluster).await;
    assert!(
        second["copied_block_count"].as_u64().unwrap() + first
            <= second["height"].as_u64().unwrap()
    );
    assert_eq!(fs::read(&first_file).unwrap(), first_contents);
    let report = cluster.run_json(VERIFY).await;
    assert_eq!(
        (&report["certified_height"], &report["account_count"]),
        (&second["height"], &2.into())
    );

    cluster.settle_transfer("sg:1:1", "sg:2:1", 7).await;
    let replicas = cluster.list_leader_first("sg").await;
    assert!(cluster.run_failing(&format_restore(&replicas[0])).await.contains("must be stopped"));
    cluster.kill_replicas(&replicas).await;
    cluster.run_json(&format_restore(&replicas[0])).await;
    cluster.remove_watermark(&replicas[0]);

    // The restored replica is no part of a majority until it has caught up.
    for replica in &replicas[..2] {
        cluster.controller.restart(replica).await.unwrap();
    }
    wait_until("the restored replica waits for the third", async || {
        let status = cluster.get_replica_status(&replicas[0]).await;
        status
            .and_then(|status| status.waiting_for)
            .is_some_and(|cause| cause.contains("1 proven, 0 unverified, 1 behind"))
    })
    .await;
    cluster.restart_replicas(&replicas).await;
    let client = cluster.pin_client("bank-2", &replicas[0]).with_retries(true);
    assert_eq!(client.get_account(&"sg:2:1".into()).await.unwrap().available.as_str(), "7");
    cluster.check_invariants().await;
}

/// A backup ends at the head that it is given, so a stale one would stall it without an error.
#[tokio::test]
async fn removed_leader_offers_no_head_to_a_backup() {
    let cluster = TestCluster::start(&["sg"], 4).await;
    let leader = cluster.list_leader_first("sg").await.remove(0);
    let client = cluster.pin_client("operator", &leader);
    wait_until("the leader has a head", async || client.get_certified_head("sg").await.is_ok())
        .await;
    cluster.run_json(&format!("admin remove-replica sg {}", leader.index)).await;
    wait_until("the removed replica knows no leader", async || {
        cluster.get_replica_status(&leader).await.is_some_and(|status| status.leader.is_none())
    })
    .await;
    let error = client.get_certified_head("sg").await.unwrap_err();
    assert!(matches!(error, zledger_client::Error::Unavailable(_)), "{error}");
    back_up(&cluster).await;
}

#[tokio::test]
async fn verification_refuses_a_corrupted_shortened_or_rewritten_backup() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    let request = build_transfer("sg:1:1", "sg:2:1", 1);
    cluster.send_transfer(&request).await;
    let height = cluster.get_newest_status("sg").await.height;
    wait_until("a head covers the transfer", async || {
        let head = cluster.get_client("auditor").get_certified_head("sg").await;
        head.is_ok_and(|head| head.blocks.size >= height)
    })
    .await;
    cluster.run_json("backup create backup --region sg").await;
    let path = cluster.controller.get_directory().join(format!("backup/blocks-{:020}", 1));
    let original = fs::read(&path).unwrap();

    let mut changed = original.clone();
    let offset = changed.windows(16).position(|bytes| bytes == request.id.as_bytes()).unwrap();
    changed[offset] ^= 1;
    let add_checksum = |page: &[u8]| [&zledger_merkle::hash_leaf(page).0, page].concat();
    let mut shortened = zledger_replica::LogPage::decode(&original[32..]).unwrap();
    shortened.0.pop();
    for (contents, expected_cause) in [
        (changed.clone(), "do not match its checksum"),
        (add_checksum(&changed[32..]), "not the ones that the region signed"),
        (add_checksum(&shortened.encode()), "No such file"),
    ] {
        fs::write(&path, contents).unwrap();
        let message = cluster.run_failing(VERIFY).await;
        assert!(message.contains(expected_cause), "{message}");
    }
    fs::write(&path, original).unwrap();
    cluster.run_json(VERIFY).await;
    let refusal = cluster.run_failing("backup create backup --region sg --credential bank-1").await;
    assert!(refusal.contains("HTTP 403"), "{refusal}");
}

#[tokio::test]
async fn stale_backup_is_refused_until_a_surviving_disk_completes_it() {
    let (cluster, replicas) = lose_region(3).await;
    replicas[1..].iter().for_each(|replica| erase_disk(&cluster, replica));
    restore_replicas(&cluster, "backup", &replicas[1..]).await;
    let without = format!("--without {}", replicas[0].index);
    let refusal = cluster.run_failing(&format_recovery("sg", &without)).await;
    assert!(refusal.contains("fra has seen height") && refusal.contains("readmit"), "{refusal}");

    start_replicas(&cluster, &replicas[..1]).await;
    let report = recover_with_loss(&cluster, "sg", "").await;
    assert_eq!(report["losses"].as_array().unwrap().len(), 0, "{report}");
    let request = build_transfer("sg:1:1", "fra:2:1", 5);
    cluster.send_transfer(&request).await;
    assert_eq!(cluster.wait_until_final(&request).await, (Settled, None));
    assert_eq!(cluster.get_balances("sg:1:1").await, (55, 0));
    for region in ["sg", "fra"] {
        assert_eq!(cluster.get_newest_status(region).await.alarms, []);
    }
    back_up(&cluster).await;
    cluster.run_json(VERIFY).await;
    cluster.check_invariants().await;
}

/// Recovers the only replica of `sg`, which is stopped, from the backup.
async fn restore_single_replica(cluster: &TestCluster) -> Value {
    restore_and_recover(cluster, "backup", &[ReplicaName::new("sg", 0)]).await
}

#[tokio::test]
async fn restored_region_is_no_part_of_a_global_majority_until_the_others_meet() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("va:2:1", 0).await;
    let get_number = async |region| cluster.get_newest_status(region).await.checkpoint;
    let wait_for_new_checkpoints = async |region, other| {
        let number = get_number(other).await + 2;
        cluster.wait_for_checkpoint(region, |checkpoint| checkpoint.number > number).await;
    };
    // A backup from a disk is verified by the region's own heads in its checkpoints.
    cluster.wait_for_checkpoint("sg", |checkpoint| checkpoint.heads.contains_key("sg")).await;
    for region in ["sg", "fra"] {
        cluster.controller.cut(Some([region, "va"]), false).await.unwrap();
    }
    wait_for_new_checkpoints("fra", "va").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    cluster.run_json("backup create backup --from-disk replicas/sg-0/server.toml").await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    restore_single_replica(&cluster).await;

    let (number, restored_height) =
        (get_number("va").await, cluster.get_newest_status("sg").await.height);
    cluster.controller.heal(Some(["sg", "va"]), false).await.unwrap();
    cluster.settle_transfer("sg:1:1", "va:2:1", 5).await;
    // This exceeds the longest global election timeout.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(get_number("va").await, number);

    cluster.controller.heal(Some(["sg", "fra"]), false).await.unwrap();
    wait_for_new_checkpoints("sg", "fra").await;
    // The first of them can be entries that fra proposed before the restore.
    cluster
        .wait_for_checkpoint("sg", |checkpoint| checkpoint.heads["sg"].height > restored_height)
        .await;
    cluster.run_json("audit watch --state watch.json --once").await;
    cluster.controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    wait_for_new_checkpoints("va", "sg").await;
}

#[tokio::test]
async fn restored_region_repeats_the_changes_of_credentials_that_its_backup_lacks() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    cluster.controller.cut(None, false).await.unwrap();
    back_up(&cluster).await;
    let new = create_credential(&cluster, "new", "bank-1").await;
    let rotate = "admin credential rotate new/bank-1.pem --holder hub";
    cluster.run_json(&format!("{rotate} --replaces credentials/bank-1.pem")).await;
    cluster.run_json("admin credential revoke credentials/bank-2.pem").await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    fs::remove_dir_all(cluster.get_directory().join("replicas/sg-0/data")).unwrap();
    let report = restore_single_replica(&cluster).await.to_string();
    assert_eq!(report.matches("revokes credential").count(), 2, "{report}");

    let request = build_transfer("sg:1:1", "sg:2:1", 1);
    let error = cluster.get_client("bank-1").send_transfer(&request).await.unwrap_err();
    assert!(error.to_string().contains("is revoked"), "{error}");
    let error = cluster.get_client("bank-2").get_account(&"sg:2:1".into()).await.unwrap_err();
    assert!(error.to_string().contains("is revoked"), "{error}");
    assert_eq!(new.send_transfer(&request).await.unwrap().status, Settled);
    cluster.run_json("audit export --output export").await;
    cluster.run_json("audit replay export --trust-root trust-root.json").await;
}

/// One rotation has reached both other regions, with different holders, and one only `fra`.
#[tokio::test]
async fn restored_region_records_the_successor_of_each_credential_that_it_revokes() {
    let cluster = TestCluster::start(&["sg", "fra", "va"], 1).await;
    cluster.controller.cut(None, false).await.unwrap();
    back_up(&cluster).await;
    cluster.kill_replicas(&[ReplicaName::new("sg", 0)]).await;
    let first = create_credential(&cluster, "first", "bank-1").await;
    let second = create_credential(&cluster, "second", "bank-2").await;
    let regional = create_credential(&cluster, "regional", "bank-1").await;
    for command in [
        "issue first/bank-1.pem --holder Hub --region fra",
        "issue first/bank-1.pem --holder hub --region va",
        "revoke credentials/bank-1.pem --region fra,va",
        "rotate second/bank-2.pem --holder hub --replaces credentials/bank-2.pem --region fra",
        "issue regional/bank-1.pem --holder branch --region fra",
    ] {
        cluster.run_json(&format!("admin credential {command}")).await;
    }
    cluster.run_json("backup create backup --from-disk replicas/sg-0/server.toml").await;
    restore_single_replica(&cluster).await;
    for successor in [first, second] {
        successor.get_directory("sg").await.unwrap();
    }
    assert!(regional.get_directory("sg").await.unwrap_err().has_code(ProblemCode::Forbidden));
}

#[tokio::test]
async fn incremental_backup_reports_a_damaged_earlier_file() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    back_up(&cluster).await;
    cluster.open_account("sg:1:1", 1).await;
    back_up(&cluster).await;
    fs::write(cluster.get_directory().join(format!("backup/blocks-{:020}", 1)), [0; 64]).unwrap();
    let refusal = cluster.run_failing("backup create backup --region sg").await;
    assert!(refusal.contains("the backup is damaged"), "{refusal}");
}

/// A host kept its key after the rotation, and continued the old chain with it.
#[tokio::test]
async fn backup_that_continues_with_a_retired_key_is_refused() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let replica = ReplicaName::new("sg", 0);
    let key_path = cluster.get_directory().join("replicas/sg-0/signing.key");
    let key = fs::read(&key_path).unwrap();
    cluster.controller.save_disk(&replica).await.unwrap();
    cluster.run_json("admin rotate-key sg").await;
    let sets = cluster.run_json("admin members sg").await;
    fs::write(cluster.get_directory().join("sets.json"), sets.to_string()).unwrap();
    let verify = format!("{VERIFY} --member-sets sets.json");
    let height = back_up(&cluster).await["height"].as_u64().unwrap();
    cluster.run_json(&verify).await;

    cluster.kill_replicas(std::slice::from_ref(&replica)).await;
    fs::write(&key_path, key).unwrap();
    cluster.controller.restore_region("sg").await.unwrap();
    fs::remove_dir_all(cluster.get_directory().join("backup")).unwrap();
    cluster.open_account("sg:1:1", 1).await;
    while back_up(&cluster).await["height"].as_u64().unwrap() <= height {}
    let refusal = cluster.run_failing(&verify).await;
    assert!(refusal.contains("is not signed by"), "{refusal}");
}

#[tokio::test]
async fn feed_cursor_of_a_lost_event_is_refused_after_a_restore() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:2:1", 0).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 1).await;
    back_up(&cluster).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 2).await;
    let bank = cluster.get_client("bank-2");
    let read_feed =
        async |cursor| bank.get_events("sg", &FeedQuery { cursor, ..FeedQuery::default() }).await;
    let [kept, lost] = read_feed(None).await.unwrap().events.try_into().unwrap();

    let replicas = cluster.list_leader_first("sg").await;
    cluster.kill_replicas(&replicas).await;
    restore_and_recover(&cluster, "backup", &replicas).await;
    for amount in [3, 4] {
        cluster.settle_transfer("sg:1:1", "sg:2:1", amount).await;
    }
    let error = read_feed(Some(lost.cursor)).await.unwrap_err();
    assert!(error.has_code(ProblemCode::NotFound), "{error}");
    assert_eq!(read_feed(Some(kept.cursor)).await.unwrap().events.len(), 2);
}

#[tokio::test]
async fn rolled_back_region_settles_locally_only_after_an_operator_resumes_it() {
    let (cluster, replicas) = lose_region(1).await;
    let early = format_recovery("fra", "--resume-local-writes --skip-region sg");
    assert_refusal(&cluster, &early, "no alarm about its own history").await;
    restore_and_recover(&cluster, "backup", &replicas).await;
    wait_until("sg has an alarm about itself", async || {
        !cluster.get_newest_status("sg").await.alarms.is_empty()
    })
    .await;
    let opening = "account open sg:2:1 JPY";
    assert!(cluster.run_failing(opening).await.contains("alarm about its own history"));

    let output =
        crate::support::run_command(cluster.get_directory(), accepted_rollback::RESUME).await;
    let warning = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && warning.contains("be spent again"), "{warning}");
    cluster.run_text(opening).await;
    cluster.settle_transfer("sg:1:1", "sg:2:1", 5).await;
    let refusal = cluster.run_failing("transfer send sg:1:1 fra:2:1 1 JPY").await;
    assert!(refusal.contains("the channel to fra is stopped"), "{refusal}");
}

#[tokio::test]
async fn unreachable_region_and_rollback_each_need_explicit_consent() {
    let (cluster, replicas) = lose_region(1).await;
    let peer = [ReplicaName::new("fra", 0)];
    restore_replicas(&cluster, "backup", &replicas).await;
    let height =
        zledger_backup::Manifest::load(&cluster.get_directory().join("backup")).unwrap().height;
    let recovery = format_recovery("sg", &format!("--accept-loss-above {height}"));
    assert_refusal(&cluster, &recovery, "--accept-alarm").await;
    cluster.kill_replicas(&peer).await;
    assert_refusal(&cluster, &format!("{recovery} --timeout 1"), "pass --skip-region fra").await;
    let output = crate::support::run_command(
        cluster.get_directory(),
        &format!("{recovery} --skip-region fra --json"),
    )
    .await;
    let warning = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && warning.contains("without an alarm"), "{warning}");
    cluster.restart_replicas(&peer).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (90, 0));
    wait_until("fra raises an alarm about sg", async || {
        cluster
            .get_newest_status("fra")
            .await
            .alarms
            .iter()
            .any(|alarm| alarm.region.as_str() == "sg")
    })
    .await;
}
