//! Rewrites of acknowledged history in `sg`, and who detects them.

use std::fs;

use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use zledger_client::Method;
use zledger_client::api::{
    Checkpoint, LinkMode, Outcome, OutcomeStatus, ProblemCode, Status, TransferRequest, Uuid,
};
use zledger_testbed::{ClusterOptions, ReplicaName};

use crate::support::{BINARY, TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const HONEST_REGIONS: [&str; 2] = ["fra", "va"];
/// The exit status of an audit command that has a finding.
const FINDING_STATUS: i32 = 3;

const VERIFY_RECEIPTS: &str = "audit verify-receipt replies.jsonl --trust-root trust-root.json \
                               --cluster CLUSTER --evidence evidence.json --json";
const VERIFY_EVIDENCE: &str =
    "audit verify-evidence evidence.json --trust-root trust-root.json --json";
const WATCH_PINNED: &str =
    "audit watch --cluster CLUSTER --state pinned.json --evidence evidence.json --once --json";
const WATCH_UNPINNED: &str =
    "audit watch --cluster CLUSTER --state unpinned.json --evidence evidence.json --once --json";

const EXPORT: &str = "audit export --cluster CLUSTER --output export --json";
const REPLAY: &str =
    "audit replay export --trust-root trust-root.json --evidence evidence.json --json";

/// A cluster, and the working directory of a bank and an auditor.
struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
    /// The replies to the transfers of `sg`, which are also in `replies.jsonl`.
    replies: Vec<Outcome<Uuid>>,
}

impl Fixture {
    async fn start(regions: &[&str], replica_count: u8) -> Self {
        Self::start_with_options(regions, replica_count, |_| {}).await
    }

    /// For [`Self::hold_transfer`], which needs one cut link to hold a transfer.
    async fn start_without_detours(replica_count: u8) -> Self {
        Self::start_with_options(&REGIONS, replica_count, |options| options.allows_detours = false)
            .await
    }

    async fn start_with_options(
        regions: &[&str],
        replica_count: u8,
        customize: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        let cluster = TestCluster::start_with_options(regions, replica_count, customize).await;
        for region in regions {
            cluster
                .open_accounts(&[1, 2].map(|number| format!("{region}:1:{number}").into()), 100_000)
                .await;
        }
        let directory = tempfile::tempdir().unwrap();
        let trust_root = cluster.controller.get_directory().join("trust-root.json");
        fs::copy(trust_root, directory.path().join("trust-root.json")).unwrap();
        Self { cluster, directory, replies: Vec::new() }
    }

    /// Returns the exit status and the last line of output. `CLUSTER` is the cluster's directory.
    async fn run_command(&self, line: &str) -> (i32, String) {
        let cluster = self.cluster.controller.get_directory().to_str().unwrap();
        let arguments = line.split(' ').map(|word| word.replace("CLUSTER", cluster));
        let mut command = Command::new(BINARY);
        let output = command.args(arguments).current_dir(&self.directory).output().await.unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        let last_line = stdout.lines().last().unwrap_or_default().to_owned();
        eprintln!("$ {line}\n{last_line}\n{}", String::from_utf8_lossy(&output.stderr));
        (output.status.code().unwrap(), last_line)
    }

    async fn assert_success(&self, line: &str) -> String {
        let (status, output) = self.run_command(line).await;
        assert_eq!(status, 0, "{line}");
        output
    }

    /// Asserts that the command finds faults of `sg` alone, each of one of `kinds`.
    async fn assert_finding(&self, line: &str, kinds: &[&str]) {
        let (status, output) = self.run_command(line).await;
        assert_eq!(status, FINDING_STATUS, "{line}");
        let report: Value = serde_json::from_str(&output).unwrap();
        let findings = report["findings"].as_array().unwrap();
        let is_expected = |value: &Value| {
            value["region"] == "sg" && kinds.iter().any(|kind| value["kind"] == *kind)
        };
        assert!(!findings.is_empty() && findings.iter().all(is_expected), "{line}: {findings:?}");
    }

    /// Also asserts that the evidence file convicts `sg`, without the cluster.
    async fn assert_evidence(&self, line: &str, kinds: &[&str]) {
        self.assert_finding(line, kinds).await;
        self.assert_finding(VERIFY_EVIDENCE, kinds).await;
        fs::remove_file(self.directory.path().join("evidence.json")).unwrap();
    }

    /// Sends a transfer from `sg` to each of `payees`, and returns the height of the last.
    async fn send_transfers(&mut self, payees: &[&str]) -> u64 {
        for (amount, payee) in (10..).zip(payees) {
            let transfer = build_transfer("sg:1:1", payee, amount);
            self.replies.push(self.cluster.send_transfer(&transfer).await);
        }
        let lines = self.replies.iter().map(|reply| serde_json::to_string(reply).unwrap() + "\n");
        fs::write(self.directory.path().join("replies.jsonl"), lines.collect::<String>()).unwrap();
        self.replies.last().unwrap().position.height
    }

    async fn wait_until_checkpointed(&self, region: &str, height: u64) {
        for observer in self.cluster.topology.regions.iter().filter(|region| *region != "sg") {
            let is_covered = |checkpoint: &Checkpoint| {
                checkpoint.heads.get(region).is_some_and(|head| head.height >= height)
            };
            self.cluster.wait_for_checkpoint(observer, is_covered).await;
        }
    }

    /// Asserts that the auditor accepts the history, and pins it.
    async fn assert_no_finding(&self) {
        for line in [VERIFY_RECEIPTS, WATCH_PINNED, EXPORT, REPLAY] {
            self.assert_success(line).await;
        }
    }

    /// Asserts that the earlier export cannot be extended, and that a new one fails its replay.
    async fn assert_export_fails(&self, kinds: &[&str]) {
        self.assert_finding(EXPORT, kinds).await;
        fs::remove_dir_all(self.directory.path().join("export")).unwrap();
        self.assert_success(EXPORT).await;
        // Replay alone has no evidence of a rollback.
        match kinds.contains(&"rollback") {
            true => self.assert_finding(REPLAY, &["fork", "rollback", "invalid_head"]).await,
            false => self.assert_evidence(REPLAY, kinds).await,
        }
    }

    /// Cuts the link between `sg` and `va`, and returns a transfer that is held behind it.
    async fn hold_transfer(&self, payer: &str, payee: &str) -> TransferRequest {
        self.cluster.controller.cut(Some(["sg", "va"]), false).await.unwrap();
        let transfer = build_transfer(payer, payee, 1);
        assert_eq!(self.cluster.send_transfer(&transfer).await.status, OutcomeStatus::Held);
        transfer
    }

    async fn save_disks(&self) {
        for replica in self.cluster.topology.list_region_replicas("sg") {
            self.cluster.controller.save_disk(&replica).await.unwrap();
        }
    }

    /// Runs a `dev` command that restarts `sg`, and waits until the region serves again.
    async fn restart_region(&self, line: &str) {
        self.assert_success(line).await;
        for replica in self.cluster.topology.list_region_replicas("sg") {
            self.cluster.controller.wait_until_ready(&replica, TIMEOUT).await.unwrap();
        }
    }

    /// Waits until `replica` reports an alarm, which must be its only one and be about `sg`.
    async fn wait_for_alarm(&self, replica: &ReplicaName, kinds: &[&str]) -> Status {
        let client = self.cluster.pin_client("operator", replica);
        let status = wait_for_value(&format!("{replica} has an alarm"), async || {
            let status = client.get_status(&replica.region).await.ok()?;
            // A replica restarts into its quarantine, and is unreachable meanwhile.
            let is_restarting = status
                .waiting_for
                .as_ref()
                .is_some_and(|waiting_for| waiting_for.contains("its recovery"));
            (!status.alarms.is_empty() && !is_restarting).then_some(status)
        })
        .await;
        let [alarm] = &status.alarms[..] else { panic!("{:?}", status.alarms) };
        assert!(alarm.region == "sg" && kinds.contains(&alarm.kind.as_str()), "{alarm:?}");

        let reply = client.send_raw_request(&replica.region, Method::GET, "/metrics", "").await;
        let metrics = String::from_utf8(reply.unwrap().into()).unwrap();
        let expected = format!(
            r#"zledger_alarm{{kind="{}",region="{}",replica="{}",subject="sg"}} 1"#,
            alarm.kind, status.region, status.replica
        );
        assert!(metrics.lines().any(|line| line == expected), "{metrics}");
        status
    }

    /// Asserts that every replica of the honest regions has an alarm whose evidence convicts `sg`.
    async fn assert_honest_alarms(&self, kinds: &[&str]) {
        let cluster = &self.cluster;
        for replica in
            HONEST_REGIONS.map(|region| cluster.topology.list_region_replicas(region)).concat()
        {
            let status = self.wait_for_alarm(&replica, kinds).await;
            let alarm = serde_json::to_vec(&status.alarms[0]).unwrap();
            fs::write(self.directory.path().join("evidence.json"), alarm).unwrap();
            self.assert_finding(VERIFY_EVIDENCE, kinds).await;
        }
    }

    /// Asserts that the honest regions raise the alarm, stop their channels with `sg`, and go on.
    /// `held` is from [`Self::hold_transfer`], and must not be delivered once its link is healed.
    async fn assert_region_is_stopped(&self, kinds: &[&str], held: &TransferRequest) {
        let cluster = &self.cluster;
        self.assert_honest_alarms(kinds).await;
        let list_counters = async || {
            let mut counters = Vec::new();
            for region in HONEST_REGIONS {
                let link = cluster.get_link(region, "sg").await;
                counters.push((link.received_count, link.resolved_count));
            }
            counters
        };
        let counters = list_counters().await;
        // After a long cut, even an open channel waits for a hold-down. This transfer has the same
        // wait, so `held` has had its chance once this one has settled.
        cluster.controller.cut(Some(HONEST_REGIONS), false).await.unwrap();
        wait_until("the link between the honest regions is autonomous", async || {
            cluster.get_link("va", "fra").await.mode == LinkMode::Autonomous
        })
        .await;
        let control = build_transfer("va:1:1", "fra:1:1", 1);
        cluster.send_transfer(&control).await;
        cluster.controller.heal(None, false).await.unwrap();
        assert_eq!(cluster.wait_until_final(&control).await, (OutcomeStatus::Settled, None));
        let client = cluster.get_client("bank-1").with_retries(false);
        let stopped =
            [build_transfer("sg:1:2", "fra:1:2", 1), build_transfer("va:1:2", "sg:1:2", 1)];
        for transfer in &stopped {
            let is_about_sg = |text: &str| {
                text.contains("stopped by an alarm about sg")
                    || (transfer.debit_account.get_region() == "sg"
                        && text.contains("alarm about its own history"))
            };
            // `sg` holds the transfer only if it has not yet learned of the alarm about itself.
            wait_until("the transfer is refused", async || {
                match client
                    .send_transfer(&TransferRequest { id: Uuid::new_v4(), ..transfer.clone() })
                    .await
                {
                    Ok(outcome) => {
                        assert_eq!(
                            (outcome.status, &*outcome.position.region),
                            (OutcomeStatus::Held, "sg")
                        );
                        false
                    }
                    Err(error) => {
                        error.has_code(ProblemCode::ChannelStopped)
                            && is_about_sg(&error.to_string())
                    }
                }
            })
            .await;
        }

        // These take several round trips longer than an open channel would need for `held`.
        cluster.settle_transfer("fra:1:1", "va:1:1", 5).await;
        cluster.settle_transfer("va:1:1", "fra:1:1", 7).await;
        let local = cluster.send_transfer(&build_transfer("fra:1:1", "fra:1:2", 3)).await;
        assert_eq!(local.status, OutcomeStatus::Settled);
        self.wait_until_checkpointed("fra", local.position.height).await;

        let expected = cluster.get_balances("fra:1:2").await.0.to_string();
        wait_until("va reads the new balance in fra", async || {
            let account =
                cluster.get_client("bank-1").get_account_via("va", &"fra:1:2".into()).await;
            account.is_ok_and(|account| account.available.as_str() == expected)
        })
        .await;

        if held.debit_account.get_region() == "sg" {
            let reason = Some(zledger_client::api::Reason::ChannelStopped);
            assert_eq!(cluster.wait_until_final(held).await, (OutcomeStatus::Refunded, reason));
        } else {
            assert_eq!(cluster.get_transfer(held).await.status, OutcomeStatus::Held);
        }
        assert_eq!(list_counters().await, counters);
        let status = cluster.controller.get_status().await.unwrap();
        assert_eq!(status.list_exits().next(), None);
    }
}

/// The region signs the rewritten history with the keys of all of its `replica_count` replicas.
async fn check_resigned_rewrite(alteration: &str, first_payee: &str, replica_count: u8) {
    let mut fixture = Fixture::start_without_detours(replica_count).await;
    let height = fixture.send_transfers(&[first_payee, "sg:1:2", "fra:1:1", "va:1:1"]).await;
    fixture.cluster.check_conservation().await;
    fixture.wait_until_checkpointed("sg", height).await;
    fixture.assert_no_finding().await;

    let held = fixture.hold_transfer("sg:1:2", "va:1:2").await;
    let command = format!("dev tamper --dir CLUSTER sg --alteration {alteration} --rehash");
    fixture.restart_region(&command).await;
    fixture.assert_evidence(VERIFY_RECEIPTS, &["fork"]).await;
    fixture.assert_evidence(WATCH_PINNED, &["fork"]).await;
    fixture.assert_evidence(WATCH_UNPINNED, &["fork"]).await;
    fixture.assert_export_fails(&["fork"]).await;
    fixture.assert_region_is_stopped(&["fork"], &held).await;
}

#[tokio::test]
async fn edit_that_all_seven_replicas_sign_is_proven() {
    check_resigned_rewrite("edit", "sg:1:2", 7).await;
}

#[tokio::test]
async fn rehashed_drop_of_a_credited_transfer_is_proven() {
    check_resigned_rewrite("drop", "fra:1:1", 3).await;
}

/// No balance, total or counter differs afterwards.
#[tokio::test]
async fn rehashed_reorder_is_proven() {
    check_resigned_rewrite("reorder", "sg:1:2", 3).await;
}

/// With the default settings, `va` reaches `sg` over a detour while `command` rewrites its history.
async fn check_rewrite_behind_a_detour(command: &str, kinds: &[&str]) {
    let mut fixture = Fixture::start(&REGIONS, 3).await;
    fixture.save_disks().await;
    fixture.cluster.controller.cut(Some(["sg", "va"]), false).await.unwrap();
    let payees = [&["sg:1:2"; 100][..], &["fra:1:1", "va:1:1"]].concat();
    let height = fixture.send_transfers(&payees).await;
    fixture.cluster.check_conservation().await;
    assert_eq!(fixture.cluster.get_link("va", "sg").await.via.as_deref(), Some("fra"));
    fixture.wait_until_checkpointed("sg", height).await;
    fixture.assert_no_finding().await;

    fixture.restart_region(command).await;
    for line in [VERIFY_RECEIPTS, WATCH_PINNED, WATCH_UNPINNED] {
        fixture.assert_evidence(line, kinds).await;
    }
    fixture.assert_export_fails(kinds).await;
    fixture.assert_honest_alarms(kinds).await;
    let cluster = &fixture.cluster;
    for region in HONEST_REGIONS {
        let transfer = build_transfer(&format!("{region}:1:2"), "sg:1:2", 1);
        let error = cluster.get_client("bank-1").send_transfer(&transfer).await.unwrap_err();
        assert!(error.has_code(ProblemCode::ChannelStopped), "{error}");
    }
    cluster.settle_transfer("fra:1:1", "va:1:1", 5).await;
    let local = cluster.send_transfer(&build_transfer("fra:1:1", "fra:1:2", 3)).await;
    fixture.wait_until_checkpointed("fra", local.position.height).await;
}

#[tokio::test]
async fn rehashed_edit_behind_a_detour_is_proven() {
    let command = "dev tamper --dir CLUSTER sg --alteration edit --rehash";
    check_rewrite_behind_a_detour(command, &["fork"]).await;
}

#[tokio::test]
async fn restore_behind_a_detour_is_proven() {
    check_rewrite_behind_a_detour("dev restore-region --dir CLUSTER sg", &["rollback", "fork"])
        .await;
}

/// The rotation has erased the key that the restored chain lists, so the region signs nothing.
#[tokio::test]
async fn restore_to_before_a_key_rotation_is_detected() {
    let mut fixture = Fixture::start(&REGIONS[..2], 1).await;
    fixture.save_disks().await;
    // An idle chain takes longer than the test's timeout to grow by this many blocks.
    fixture.send_transfers(&["sg:1:2"; 400]).await;
    fixture.assert_success("admin rotate-key sg --cluster CLUSTER").await;
    let height = fixture.send_transfers(&["sg:1:2"]).await;
    fixture.wait_until_checkpointed("sg", height).await;
    let key_path = fixture.cluster.controller.get_directory().join("replicas/sg-0/signing.key");
    wait_until("the old key is erased", async || fs::metadata(&key_path).unwrap().len() == 32)
        .await;
    fixture.assert_success(WATCH_PINNED).await;

    fixture.assert_success("dev restore-region --dir CLUSTER sg").await;
    for region in &REGIONS[..2] {
        fixture.wait_for_alarm(&ReplicaName::new(region, 0), &["rollback"]).await;
    }
    for command in [WATCH_PINNED, WATCH_UNPINNED] {
        fixture.assert_finding(&format!("{command} --timeout 2"), &["alarm"]).await;
    }
    fixture.assert_finding(EXPORT, &["alarm"]).await;
    fixture.assert_finding(REPLAY, &["alarm"]).await;
}

/// The host returns from a snapshot that has the old key too, so the region goes on signing.
#[tokio::test]
async fn lost_key_rotation_does_not_prevent_the_audit_of_other_regions() {
    const ROTATE: &str = "admin rotate-key sg --cluster CLUSTER";
    let (mut fixture, replica) = (Fixture::start(&REGIONS, 1).await, ReplicaName::new("sg", 0));
    let key_path = fixture.cluster.load_config(&replica).signing_key;
    let old_key = fs::read(&key_path).unwrap();
    fixture.save_disks().await;
    fixture.assert_success(ROTATE).await;
    let height = fixture.send_transfers(&["sg:1:2"]).await;
    fixture.wait_until_checkpointed("sg", height).await;
    fixture.assert_no_finding().await;

    fixture.cluster.kill_replicas(std::slice::from_ref(&replica)).await;
    fs::write(&key_path, old_key).unwrap();
    _ = fs::remove_file(key_path.with_file_name(format!("listing-{replica}.json")));
    fixture.restart_region("dev restore-region --dir CLUSTER sg").await;
    for region in REGIONS {
        fixture.wait_for_alarm(&ReplicaName::new(region, 0), &["rollback", "fork"]).await;
    }
    let kinds = ["rollback", "fork", "invalid_reply", "alarm"];
    for released_count in 1..=3 {
        match released_count {
            2 => _ = fixture.assert_success(ROTATE).await,
            3 => fs::remove_dir_all(fixture.directory.path().join("export")).unwrap(),
            _ => {}
        }
        fixture.cluster.settle_transfer("fra:1:1", "va:1:1", 5).await;
        fixture.assert_finding(EXPORT, &kinds).await;
        fixture.assert_finding(REPLAY, &kinds).await;
        let report: Value = serde_json::from_str(&fixture.run_command(REPLAY).await.1).unwrap();
        assert_eq!(report["channels"][0]["source"], "fra");
        assert_eq!(report["channels"][0]["released_count"], released_count);
    }
}

/// The other region refuses that replica as a leader, and must still hear its heads.
#[tokio::test]
async fn restore_that_a_removed_replica_leads_is_proven() {
    let mut fixture = Fixture::start(&REGIONS[..2], 4).await;
    fixture.save_disks().await;
    fixture.assert_success("admin remove-replica sg 2 --cluster CLUSTER").await;
    let height = fixture.send_transfers(&["fra:1:1"]).await;
    fixture.wait_until_checkpointed("sg", height).await;

    fixture.cluster.controller.cut(None, false).await.unwrap();
    let config = fixture.cluster.load_config(&ReplicaName::new("sg", 0));
    let genesis = zledger_config::load_trust_root(&config.trust_root).unwrap();
    wait_until("the first host has recorded the removal", async || {
        !zledger_config::ListingRecord::load(&config, &genesis).unwrap().member_sets.is_empty()
    })
    .await;
    // The hosts' records of the removal prevent the restored disks' election, until they are lost too.
    fixture.assert_success("dev restore-region --dir CLUSTER sg").await;
    let replicas = fixture.cluster.topology.list_region_replicas("sg");
    wait_until("the region names the lost member set", async || {
        let status = fixture.cluster.get_replica_status(&replicas[0]).await;
        status.and_then(|it| it.waiting_for).is_some_and(|it| it.contains("this host has recorded"))
    })
    .await;
    fixture.cluster.kill_replicas(&replicas).await;
    for replica in &replicas {
        let key_path = fixture.cluster.load_config(replica).signing_key;
        // The removed replica may have recorded nothing.
        _ = fs::remove_file(key_path.with_file_name(format!("listing-{replica}.json")));
    }
    fixture.restart_region("dev restore-region --dir CLUSTER sg").await;
    if fixture.cluster.list_leader_first("sg").await[0].index != 2 {
        fixture
            .assert_success("admin transfer-leadership sg 2 --timeout 60 --cluster CLUSTER")
            .await;
    }
    fixture.cluster.controller.heal(None, false).await.unwrap();
    let kinds = ["rollback", "fork"];
    for replica in [ReplicaName::new("fra", 0), ReplicaName::new("sg", 2)] {
        fixture.wait_for_alarm(&replica, &kinds).await;
    }
    let client = fixture.cluster.pin_client("bank-1", &ReplicaName::new("sg", 2));
    let error = client.send_transfer(&build_transfer("sg:1:1", "sg:1:2", 1)).await.unwrap_err();
    assert!(error.has_code(ProblemCode::ChannelStopped), "{error}");
    fixture.assert_evidence(WATCH_UNPINNED, &kinds).await;
}

#[tokio::test]
async fn restore_below_a_checkpoint_is_proven() {
    let mut fixture = Fixture::start_without_detours(3).await;
    fixture.save_disks().await;
    let payees = [&["sg:1:2"; 100][..], &["fra:1:1", "va:1:1"]].concat();
    let height = fixture.send_transfers(&payees).await;
    fixture.cluster.check_conservation().await;
    fixture.wait_until_checkpointed("sg", height).await;
    fixture.assert_no_finding().await;

    // The rollback becomes a fork once the restored chain has grown past the signed commitments.
    let kinds = ["rollback", "fork"];
    let held = fixture.hold_transfer("va:1:2", "sg:1:2").await;
    fixture.restart_region("dev restore-region --dir CLUSTER sg").await;
    fixture.assert_evidence(VERIFY_RECEIPTS, &kinds).await;
    fixture.assert_evidence(WATCH_PINNED, &kinds).await;
    fixture.assert_evidence(WATCH_UNPINNED, &kinds).await;
    fixture.assert_export_fails(&kinds).await;
    fixture.assert_region_is_stopped(&kinds, &held).await;
}

#[tokio::test]
async fn restore_that_only_receipts_witness_is_proven() {
    let mut fixture = Fixture::start(&REGIONS, 3).await;
    for region in HONEST_REGIONS {
        fixture.cluster.controller.cut(Some(["sg", region]), false).await.unwrap();
    }
    fixture.save_disks().await;
    let height = fixture.send_transfers(&[&["sg:1:2"; 100][..], &["fra:1:1"]].concat()).await;
    fixture.assert_success(VERIFY_RECEIPTS).await;

    fixture.restart_region("dev restore-region --dir CLUSTER sg").await;
    fixture.assert_evidence(VERIFY_RECEIPTS, &["rollback", "fork"]).await;

    // The other regions accept the restored chain, and it overtakes the receipts.
    let cluster = &fixture.cluster;
    cluster.controller.heal(None, false).await.unwrap();
    let transfer = || build_transfer("sg:1:2", "sg:1:1", 1);
    wait_until("sg is above the receipts", async || {
        cluster.send_transfer(&transfer()).await.position.height > height
    })
    .await;
    fixture.wait_until_checkpointed("sg", height).await;
    fixture.assert_success(WATCH_UNPINNED).await;
    fixture.assert_evidence(VERIFY_RECEIPTS, &["fork"]).await;
}

/// Returns a region whose first transfers are below every replica's snapshot, and are pinned.
async fn start_snapshotted_region() -> Fixture {
    let mut fixture = Fixture::start(&["sg"], 3).await;
    let height = fixture.send_transfers(&["sg:1:2"; 3]).await;
    wait_until("sg has snapshots", async || fixture.cluster.has_snapshots("sg", height)).await;
    fixture.assert_no_finding().await;
    fixture
}

/// The headers still match the receipts, but no replica has the transfers that they commit to.
async fn check_rewrite_without_rehashing(alteration: &str) {
    let fixture = start_snapshotted_region().await;
    let command = format!("dev tamper --dir CLUSTER sg --alteration {alteration}");
    let output = fixture.assert_success(&command).await;
    assert!(output.ends_with("replicas that rehash it: 0"), "{output}");
    for replica in fixture.cluster.topology.list_region_replicas("sg") {
        fixture.wait_for_alarm(&replica, &["rewritten_block"]).await;
    }
    fixture.assert_finding(WATCH_PINNED, &["alarm"]).await;
    fixture.assert_finding(WATCH_UNPINNED, &["alarm"]).await;
}

#[tokio::test]
async fn edit_without_rehashing_is_detected() {
    check_rewrite_without_rehashing("edit").await;
}

/// A restart may hash the transfers' section again, and a later state root then contradicts it.
#[tokio::test]
async fn edit_without_rehashing_is_detected_before_a_state_root_covers_it() {
    let mut fixture =
        Fixture::start_with_options(&["sg"], 3, crate::support::enable_state_roots).await;
    let height = fixture.send_transfers(&["sg:1:2"; 3]).await;
    wait_until("sg has snapshots", async || fixture.cluster.has_snapshots("sg", height)).await;
    fixture.assert_no_finding().await;
    fixture.assert_success("dev tamper --dir CLUSTER sg --alteration edit").await;
    for replica in fixture.cluster.topology.list_region_replicas("sg") {
        fixture.wait_for_alarm(&replica, &["rewritten_block", "divergence"]).await;
    }
    fixture.assert_finding(WATCH_UNPINNED, &["alarm"]).await;
}

#[tokio::test]
async fn drop_without_rehashing_is_detected() {
    check_rewrite_without_rehashing("drop").await;
}

#[tokio::test]
async fn reorder_without_rehashing_is_detected() {
    check_rewrite_without_rehashing("reorder").await;
}

/// Operators who rewrite their storage would turn the scrub off, so the auditor must not need it.
/// No replica exports such a block. `tests/audit/replay.rs` has the replay of one that would.
#[tokio::test]
async fn rewrite_without_rehashing_or_a_scrub_is_detected() {
    for alteration in ["edit", "drop", "reorder"] {
        let fixture = start_snapshotted_region().await;
        for replica in fixture.cluster.topology.list_region_replicas("sg") {
            let path = fixture.cluster.get_replica_files(&replica).config;
            let config = fs::read_to_string(&path).unwrap();
            fs::write(path, format!("scrub_bytes_per_second = 0\n{config}")).unwrap();
        }
        fixture
            .assert_success(&format!("dev tamper --dir CLUSTER sg --alteration {alteration}"))
            .await;
        for replica in fixture.cluster.topology.list_region_replicas("sg") {
            fixture.wait_for_alarm(&replica, &["rewritten_block"]).await;
        }
        fixture.assert_finding(WATCH_PINNED, &["alarm"]).await;
    }
}

#[tokio::test]
async fn one_rewritten_replica_is_quarantined_until_it_is_replaced() {
    let mut fixture = start_snapshotted_region().await;
    for (index, options, kind) in [
        (0, "--alteration edit", "rewritten_block"),
        (1, "--alteration drop --rehash", "divergence"),
        (2, "--alteration reorder --rehash", "divergence"),
    ] {
        let replica = ReplicaName::new("sg", index);
        fixture.assert_success(&format!("dev tamper --dir CLUSTER sg {index} {options}")).await;
        fixture.wait_for_alarm(&replica, &[kind]).await;
        fixture.assert_finding(WATCH_PINNED, &["alarm"]).await;
        fixture.send_transfers(&["sg:1:2"]).await;
        fixture.assert_success(VERIFY_RECEIPTS).await;

        fixture.restart_region(&format!("dev wipe --dir CLUSTER sg {index}")).await;
        fixture.assert_no_finding().await;
    }
    fixture.cluster.check_invariants().await;
}
