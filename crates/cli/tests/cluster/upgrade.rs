//! An upgrade of 21 replicas that an earlier release created, wrote and runs.
//!
//! `checks/upgrade/run` builds that release from the repository's history, and runs this test.

mod mixed_releases;

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use futures_util::future::join_all;
use serde_json::json;
use tempfile::TempDir;
use zledger_client::api::{LinkRoute, Outcome, OutcomeStatus, TransferRequest, Uuid};
use zledger_config::ClusterFile;
use zledger_testbed::{Controller, ReplicaAction, ReplicaName};
use zledger_types::ProtocolVersion;

use crate::iso20022::payment::{Payment, format_message, send_message};
use crate::support::{
    BINARY, DevUp, Ledger, TIMEOUT, build_transfer, reserve_processes, wait_for_value, wait_until,
};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];
const REPLICA_COUNT: u8 = 7;
const SENDERS_PER_REGION: usize = 4;
const BACKLOG_COUNT: usize = 300;
const NEW_VERSION: u8 = ProtocolVersion::LATEST.0;
const ONLINE: &str = "--cluster cluster.json --trust-root trust-root.json --timeout 90";

/// The previous release's `dev up` supervises the replicas throughout, so they keep its
/// configuration files. It starts whichever release is installed at its own path.
struct Deployment {
    ledger: Ledger,
    controller: Controller,
    old_binary: PathBuf,
    /// The highest protocol version of `old_binary`.
    old_version: u8,
    installed_binary: PathBuf,
    _supervisor: DevUp,
    _directory: TempDir,
}

impl Deployment {
    async fn start(old_binary: PathBuf, replica_count: u8) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [installed_binary, root] = ["zledger", "cluster"].map(|it| directory.path().join(it));
        // If this process wrote the file, a child that another thread forks meanwhile would inherit
        // the descriptor, and the file could not be executed until that child's `exec`.
        assert!(
            Command::new("cp").args([&old_binary, &installed_binary]).status().unwrap().success()
        );
        let mut command = Command::new(&installed_binary);
        command.args(["dev", "up", "--replicas", &replica_count.to_string(), "--dir"]).arg(&root);
        let supervisor = DevUp::start(command, &root).await;
        let ledger = Ledger::new(&ClusterFile::load(&root.join(ClusterFile::FILE_NAME)).unwrap());
        let settings = ledger.get_client("operator").get_settings("sg").await.unwrap();
        Self {
            ledger,
            old_version: settings.protocol_version,
            controller: Controller::new(root),
            old_binary,
            installed_binary,
            _supervisor: supervisor,
            _directory: directory,
        }
    }

    fn install_binary(&self, binary: &Path) {
        fs::remove_file(&self.installed_binary).unwrap();
        std::os::unix::fs::symlink(binary, &self.installed_binary).unwrap();
    }

    async fn restart_replica(&self, replica: &ReplicaName, binary: &Path) {
        self.install_binary(binary);
        self.controller.apply_action(replica, ReplicaAction::Stop).await.unwrap();
        self.controller.restart(replica).await.unwrap();
        self.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
    }

    /// Runs a command in the cluster's directory. Returns whether it succeeded, and its output.
    async fn try_command(&self, binary: &Path, arguments: &str) -> (bool, String) {
        let mut command = tokio::process::Command::new(binary);
        command.current_dir(self.controller.get_directory()).args(arguments.split(' '));
        let output = command.output().await.unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    async fn run_command(&self, binary: &Path, arguments: &str) -> String {
        let (is_success, output) = self.try_command(binary, arguments).await;
        assert!(is_success, "{arguments}: {output}");
        output
    }

    async fn assert_activation_is_refused(&self, expected_cause: &str) {
        let arguments = format!("admin activate-version {NEW_VERSION} --region sg");
        let (is_success, output) = self.try_command(BINARY.as_ref(), &arguments).await;
        assert!(!is_success && output.contains(expected_cause), "{output}");
    }

    async fn get_protocol_version(&self, region: &str) -> u8 {
        self.ledger.get_client("operator").get_settings(region).await.unwrap().protocol_version
    }

    /// Sends transfers from one region until `is_done`, every third to one of the others. None may
    /// fail.
    async fn send_transfers(&self, index: usize, is_done: &Cell<bool>) -> Vec<TransferRequest> {
        let mut requests = Vec::new();
        while !is_done.get() {
            let offset = [0, 0, 1, 0, 0, 2][requests.len() % 6];
            let request = build_payment(REGIONS[index % 3], REGIONS[(index + offset) % 3]);
            let outcome = self.ledger.send_transfer(&request).await;
            let is_accepted =
                matches!(outcome.status, OutcomeStatus::Settled | OutcomeStatus::Held);
            assert!(is_accepted, "{outcome:?}");
            requests.push(request);
        }
        requests
    }

    /// Cuts `sg` off, and leaves holds open in both directions.
    async fn create_backlog(&self) -> Vec<(TransferRequest, Outcome<Uuid>)> {
        let mut backlog = Vec::new();
        for peer in ["fra", "va"] {
            self.controller.cut(Some(["sg", peer]), false).await.unwrap();
        }
        for index in 0..BACKLOG_COUNT {
            let (source, destination) = [("sg", "fra"), ("sg", "va"), ("fra", "sg")][index % 3];
            let request = build_payment(source, destination);
            let outcome = self.ledger.send_transfer(&request).await;
            assert_eq!(outcome.status, OutcomeStatus::Held);
            backlog.push((request, outcome));
        }
        backlog
    }

    /// Saves a proof, a watch state, an export and a backup, and returns the proof's root.
    async fn save_documents(&self) -> String {
        let request = build_payment("sg", "fra");
        self.ledger.send_transfer(&request).await;
        self.ledger.wait_until_final(&request).await;
        let proof = wait_for_value("a checkpoint covers the release", async || {
            let client = self.ledger.get_client("bank-1");
            let proof = json!(client.get_proof("sg", request.id, None, None).await.ok()?);
            (proof["steps"][2]["kind"] == "release").then_some(proof)
        })
        .await;
        fs::write(self.controller.get_directory().join("proof.json"), proof.to_string()).unwrap();
        for arguments in [
            format!("audit watch --once --state watch.json {ONLINE}"),
            format!("audit export --output export {ONLINE}"),
            "audit replay export --trust-root trust-root.json".to_owned(),
            "backup create backup --region sg --timeout 90".to_owned(),
        ] {
            self.run_command(&self.old_binary, &arguments).await;
        }
        proof["root"].as_str().unwrap().to_owned()
    }

    /// Requires the present history to extend everything that the previous release saved.
    async fn verify_documents(&self, root: &str) {
        for arguments in [
            format!("audit verify-proof proof.json --root {root}"),
            "backup verify backup --trust-root trust-root.json".to_owned(),
            "audit replay export --trust-root trust-root.json".to_owned(),
            format!("audit verify-receipt receipts.jsonl {ONLINE}"),
            format!("audit watch --once --state watch.json {ONLINE}"),
            format!("audit export --output export {ONLINE}"),
            "audit replay export --trust-root trust-root.json".to_owned(),
            "backup create backup --region sg --timeout 90".to_owned(),
            "backup verify backup --trust-root trust-root.json".to_owned(),
        ] {
            self.run_command(BINARY.as_ref(), &arguments).await;
        }
    }

    /// Sends `payment`, which has the amount 1, and imports two files with `binary`. However often
    /// that is repeated, the payee must get each amount once.
    async fn send_repeated_payments(&self, binary: &Path, payment: &Payment) {
        let statuses = send_message(self.ledger.get_client("bank-1"), format_message(&[payment]));
        assert_eq!(statuses.await.unwrap(), ["ACSC"]);
        let Payment { debtor, creditor, .. } = payment;
        let mut outputs = Vec::new();
        // Releases before 0.4 import without a label, and find no such rows under a new one.
        let needs_label = self.old_version >= ProtocolVersion::V4.0;
        let mut imports =
            vec![(10, " --label march"), (100, if needs_label { " --label april" } else { "" })];
        let resumes = binary == self.old_binary && !needs_label;
        imports.push((100, if resumes { " --resume" } else { " --label again" }));
        for (amount, options) in imports {
            let rows = format!(
                "debit_account,credit_account,amount,currency\n{debtor},{creditor},{amount},JPY\n"
            );
            fs::write(self.controller.get_directory().join("rows.csv"), rows).unwrap();
            // A refusal is a right result of a repetition too.
            let arguments = format!("transfer import rows.csv --timeout 90{options}");
            outputs.push(self.try_command(binary, &arguments).await);
        }
        assert_eq!(self.ledger.get_balances(creditor).await, (111, 0), "{outputs:?}");
    }

    async fn upgrade_replicas(&self, region: &str, indexes: impl IntoIterator<Item = u8>) {
        for index in indexes {
            self.restart_replica(&ReplicaName::new(region, index), BINARY.as_ref()).await;
        }
    }

    async fn wait_until_settled(&self, backlog: &[(TransferRequest, Outcome<Uuid>)]) {
        for (request, _) in backlog {
            assert_eq!(self.ledger.wait_until_final(request).await, (OutcomeStatus::Settled, None));
        }
    }

    async fn upgrade_one_replica_at_a_time(&self, backlog: &[(TransferRequest, Outcome<Uuid>)]) {
        self.upgrade_replicas("sg", 0..REPLICA_COUNT).await;
        self.controller.heal(None, false).await.unwrap();
        self.wait_until_settled(backlog).await;
        let cause = format!("of fra supports only version {}", self.old_version);
        self.assert_activation_is_refused(&cause).await;

        for region in ["fra", "va"] {
            self.upgrade_replicas(region, 0..REPLICA_COUNT).await;
        }
        // Until the activation, a replica can return to the previous release.
        let follower = self.find_follower("va").await;
        self.restart_replica(&follower, &self.old_binary).await;
        let cause =
            format!("replica {} of va supports only version {}", follower.index, self.old_version);
        self.assert_activation_is_refused(&cause).await;
        self.restart_replica(&follower, BINARY.as_ref()).await;
    }

    /// For a release beside which this one does not run.
    async fn upgrade_one_region_at_a_time(&self, backlog: &[(TransferRequest, Outcome<Uuid>)]) {
        let follower = self.find_follower("sg").await;
        self.install_binary(BINARY.as_ref());
        self.controller.apply_action(&follower, ReplicaAction::Stop).await.unwrap();
        self.controller.restart(&follower).await.unwrap();
        let client = self.ledger.pin_client("operator", &follower);
        wait_until("the upgraded replica names the step to take", async || {
            let cause = client.get_status("sg").await.ok().and_then(|it| it.waiting_for);
            cause.is_some_and(|it| it.contains(ProtocolVersion::OUTDATED_PEER_STEP))
        })
        .await;
        self.controller.heal(None, false).await.unwrap();
        for region in REGIONS {
            let replicas =
                Vec::from_iter((0..REPLICA_COUNT).map(|it| ReplicaName::new(region, it)));
            for replica in &replicas {
                self.controller.apply_action(replica, ReplicaAction::Stop).await.unwrap();
            }
            for replica in &replicas {
                self.controller.restart(replica).await.unwrap();
            }
            for replica in &replicas {
                self.controller.wait_until_ready(replica, TIMEOUT).await.unwrap();
            }
            if region == "sg" {
                self.assert_activation_is_refused("or runs a release before 0.3").await;
            }
        }
        self.wait_until_settled(backlog).await;
    }

    async fn upgrade_cluster(&self, backlog: &[(TransferRequest, Outcome<Uuid>)]) {
        match self.old_version < ProtocolVersion::MIN_PEER.0 {
            true => self.upgrade_one_region_at_a_time(backlog).await,
            false => self.upgrade_one_replica_at_a_time(backlog).await,
        }
        assert_eq!(self.get_protocol_version("sg").await, self.old_version);
        let arguments = format!("admin activate-version {NEW_VERSION} --timeout 90");
        self.run_command(BINARY.as_ref(), &arguments).await;
        for region in REGIONS {
            assert_eq!(self.get_protocol_version(region).await, NEW_VERSION);
        }
    }

    async fn find_follower(&self, region: &str) -> ReplicaName {
        let leader = self.ledger.wait_for_leader(region, None).await;
        ReplicaName::new(region, (leader.index + 1) % REPLICA_COUNT)
    }

    /// The previous release must refuse an activated directory without marking it as corrupted.
    async fn attempt_late_downgrade(&self) {
        let replica = self.find_follower("fra").await;
        let client = self.ledger.pin_client("operator", &replica).with_retries(true);
        assert_eq!(client.get_settings("fra").await.unwrap().protocol_version, NEW_VERSION);
        self.controller.apply_action(&replica, ReplicaAction::Stop).await.unwrap();
        let arguments = format!("server --config replicas/fra-{}/server.toml", replica.index);
        let (is_success, output) = self.try_command(&self.old_binary, &arguments).await;
        let is_explained = output
            .contains(&format!("format version {NEW_VERSION} is not supported"))
            || output.contains(&format!("has protocol version {NEW_VERSION}, and this release"));
        assert!(!is_success && is_explained, "{output}");
        self.controller.restart(&replica).await.unwrap();
        self.controller.wait_until_ready(&replica, TIMEOUT).await.unwrap();
    }

    /// A replica becomes ready only once its own execution has reproduced a certified head. Until
    /// the region has a state root, that is the execution of the whole history.
    async fn wipe_follower(&self, backlog: &[(TransferRequest, Outcome<Uuid>)]) -> ReplicaName {
        let replica = self.find_follower("sg").await;
        self.controller.wipe(&replica).await.unwrap();
        self.controller.wait_until_ready(&replica, TIMEOUT).await.unwrap();
        let (request, first) = &backlog[0];
        let client = self.ledger.pin_client("bank-1", &replica).with_retries(true);
        let resent = client.send_transfer(request).await.unwrap();
        assert_eq!((resent.status, &resent.position), (OutcomeStatus::Settled, &first.position));
        replica
    }

    /// The first state root covers the blocks and ids that the previous release wrote.
    async fn install_snapshot(&self, backlog: &[(TransferRequest, Outcome<Uuid>)]) {
        let arguments = format!("audit export --from-state --output recent {ONLINE}");
        self.run_command(BINARY.as_ref(), &arguments).await;
        self.run_command(BINARY.as_ref(), "audit replay recent --trust-root trust-root.json").await;
        let replica = self.wipe_follower(backlog).await;
        let path = self.controller.get_directory().join(format!("replicas/{replica}/server.log"));
        assert!(fs::read_to_string(path).unwrap().contains("installed a snapshot"));
    }

    async fn assert_replicas_are_intact(&self) {
        let status = self.controller.get_status().await.unwrap();
        assert!(status.list_exits().next().is_none(), "{status:?}");
        for replica in &status.replicas {
            let client = self.ledger.pin_client("operator", &replica.name).with_retries(true);
            let status = client.get_status(&replica.name.region).await.unwrap();
            assert!(status.alarms.is_empty() && status.storage.damage_count == 0, "{status:?}");
            assert!(status.ready, "{status:?}");
        }
    }
}

fn build_payment(source: &str, destination: &str) -> TransferRequest {
    let request = build_transfer(&format!("{source}:1:1"), &format!("{destination}:2:1"), 1);
    TransferRequest { reference: Some("Rechnung für März".to_owned()), ..request }
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn previous_release_is_upgraded_under_load() {
    let old_binary = std::env::var_os("ZLEDGER_PREVIOUS_BINARY").expect("ZLEDGER_PREVIOUS_BINARY");
    let _permit = reserve_processes(REGIONS.len() * usize::from(REPLICA_COUNT)).await;
    let deployment = Deployment::start(old_binary.into(), REPLICA_COUNT).await;
    let ledger = &deployment.ledger;
    for region in REGIONS {
        ledger.open_account(&format!("{region}:1:1"), 1_000_000_000).await;
        ledger.open_account(&format!("{region}:2:1"), 0).await;
    }
    ledger.open_account("sg:1:5", 1000).await;
    ledger.open_account("sg:2:5", 0).await;
    let payment = Payment::new("sg:1:5", "sg:2:5", 1);
    deployment.send_repeated_payments(&deployment.old_binary, &payment).await;
    let root = deployment.save_documents().await;
    let backlog = deployment.create_backlog().await;
    let receipts: String =
        backlog.iter().map(|payment| format!("{}\n", json!(payment.1))).collect();
    fs::write(deployment.controller.get_directory().join("receipts.jsonl"), receipts).unwrap();

    let is_done = Cell::new(false);
    let senders =
        (0..SENDERS_PER_REGION * 3).map(|index| deployment.send_transfers(index, &is_done));
    let operator = async {
        deployment.upgrade_cluster(&backlog).await;
        deployment.attempt_late_downgrade().await;
        deployment.wipe_follower(&backlog).await;
        deployment.install_snapshot(&backlog).await;
        is_done.set(true);
    };
    let mut requests = tokio::join!(join_all(senders), operator).0.concat();
    println!("{} transfers were sent during the upgrade", requests.len());

    deployment.send_repeated_payments(BINARY.as_ref(), &payment).await;
    ledger.check_conservation().await;
    requests.extend(backlog.into_iter().map(|(request, _)| request));
    requests.push(build_payment("sg", "fra"));
    for region in REGIONS {
        let payee = format!("{region}:2:1");
        let expected = requests.iter().filter(|request| *request.credit_account == *payee).count();
        assert_eq!(ledger.get_balances(&payee).await, (expected as u64, 0), "{payee}");
    }
    deployment.verify_documents(&root).await;
    deployment.assert_replicas_are_intact().await;
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn previous_release_settles_beside_detours_and_relays_none() {
    let old_binary = std::env::var_os("ZLEDGER_PREVIOUS_BINARY").expect("ZLEDGER_PREVIOUS_BINARY");
    let _permit = reserve_processes(REGIONS.len()).await;
    let deployment = Deployment::start(old_binary.into(), 1).await;
    let Deployment { ledger, controller, .. } = &deployment;
    for region in REGIONS {
        ledger.open_account(&format!("{region}:1:1"), 100).await;
        ledger.open_account(&format!("{region}:2:1"), 0).await;
    }
    for region in ["sg", "fra"] {
        deployment.upgrade_replicas(region, [0]).await;
    }
    // `autonomous_entries` does not count a cut before the regions' first contact.
    ledger.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    let held = build_payment("sg", "fra");
    ledger.send_transfer(&held).await;
    wait_for_value("the link is autonomous", async || {
        (ledger.get_link("sg", "fra").await.autonomous_entries > 0).then_some(())
    })
    .await;
    for (source, destination) in [("sg", "va"), ("va", "fra"), ("fra", "va"), ("va", "sg")] {
        ledger.settle_transfer(&format!("{source}:1:1"), &format!("{destination}:2:1"), 1).await;
    }
    assert_eq!(ledger.get_link("sg", "fra").await.route, Some(LinkRoute::None));

    deployment.upgrade_replicas("va", [0]).await;
    let activation = format!("admin activate-version {} --timeout 60", ProtocolVersion::LATEST.0);
    deployment.run_command(BINARY.as_ref(), &activation).await;
    assert_eq!(ledger.wait_until_final(&held).await, (OutcomeStatus::Settled, None));
    controller.heal(None, false).await.unwrap();
    ledger.check_conservation().await;
    deployment.assert_replicas_are_intact().await;
}
