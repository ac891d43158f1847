//! This release's features beside replicas of the previous one, and before the activation.

use std::fmt::Debug;

use jiff::Timestamp;
use tokio::sync::SemaphorePermit;
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{LinkMode, ProblemCode, Reason, ReceiptMode, StepKind, TransferRequest};
use zledger_client::{Error, FlowQuery, ListQuery, SupplyKind};
use zledger_testbed::ReplicaName;
use zledger_testbed::relay::LinkConditions;

use super::{Deployment, NEW_VERSION, REGIONS, build_payment};
use crate::iso20022::cancellation::format_cancellation;
use crate::iso20022::payment::{Payment, format_message, send_message};
use crate::iso20022::returns::{format_return, format_returns, send_return};
use crate::proofs::{cut_link_after_credit, list_events, wait_for_steps, wait_for_withheld_credit};
use crate::support::{BINARY, TIMEOUT, reserve_processes, wait_for_value, wait_until};

const BALANCE: u64 = 1000;

/// Starts the previous release. Each region has a funded `REGION:1:1`, and an empty `REGION:2:1`.
async fn start_deployment(replica_count: u8) -> (Deployment, SemaphorePermit<'static>) {
    let old_binary = std::env::var_os("ZLEDGER_PREVIOUS_BINARY").expect("ZLEDGER_PREVIOUS_BINARY");
    let permit = reserve_processes(REGIONS.len() * usize::from(replica_count)).await;
    let deployment = Deployment::start(old_binary.into(), replica_count).await;
    for region in REGIONS {
        deployment.ledger.open_account(&format!("{region}:1:1"), BALANCE).await;
        deployment.ledger.open_account(&format!("{region}:2:1"), 0).await;
    }
    (deployment, permit)
}

#[track_caller]
fn assert_needs_new_version(result: Result<impl Debug, Error>) {
    let error = result.unwrap_err();
    let names_version = error.to_string().contains("protocol version 4");
    assert!(error.has_code(ProblemCode::InvalidRequest) && names_version, "{error}");
}

impl Deployment {
    async fn activate_new_version(&self, options: &str) {
        let arguments = format!("admin activate-version {NEW_VERSION} --timeout 90{options}");
        self.run_command(BINARY.as_ref(), &arguments).await;
    }

    async fn transfer_leadership(&self, region: &str, index: u8) {
        let arguments = format!("admin transfer-leadership {region} {index} --timeout 90");
        self.run_command(BINARY.as_ref(), &arguments).await;
    }

    /// Reads the routes that this release adds from `replica` of `sg`, where bank 1 has sent only
    /// `transfers`.
    async fn check_new_reads(&self, replica: &ReplicaName, transfers: &[TransferRequest]) {
        let [bank, auditor] = ["bank-1", "auditor"]
            .map(|credential| self.ledger.pin_client(credential, replica).with_retries(true));
        let query = ListQuery::default();
        let listed = bank.list_transfers("sg", &query).await.unwrap().items;
        assert!(
            listed.iter().map(|item| item.id).eq(transfers.iter().map(|item| item.id)),
            "{listed:?}"
        );
        let accounts = bank.list_accounts("sg", &query).await.unwrap().items;
        assert_eq!(Vec::from_iter(accounts.iter().map(|account| &*account.id)), ["sg:1:1"]);
        let returns = bank.list_returns("sg", transfers[0].id, Some(1)).await.unwrap();
        assert!(returns.returns.is_empty(), "{returns:?}");

        let query = ListQuery { account: Some("sg:1:1".into()), ..query };
        let trail = auditor.list_audit_trail("sg", &query).await.unwrap().items;
        let [issuance] = &trail[..] else { panic!("{trail:?}") };
        let record = auditor.get_supply_record("sg", SupplyKind::Issuance, issuance.id).await;
        assert_eq!(record.unwrap().position, issuance.position);
        wait_for_value("a checkpoint proves the issuance", async || {
            auditor.get_supply_proof("sg", SupplyKind::Issuance, issuance.id, None).await.ok()
        })
        .await;

        let flows = auditor.get_flows("sg", FlowQuery::default()).await.unwrap();
        let rows = flows.outgoing.iter().flat_map(|channel| &channel.rows);
        assert_eq!(rows.map(|row| row.credited.count).sum::<u64>(), 1, "{flows:?}");
    }
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn new_reads_and_reconciliation_work_beside_the_previous_release() {
    let (deployment, _permit) = start_deployment(3).await;
    let Deployment { ledger, controller, .. } = &deployment;
    let transfers = [build_payment("sg", "sg"), build_payment("sg", "fra")];
    for transfer in &transfers {
        ledger.send_transfer(transfer).await;
        assert_eq!(ledger.wait_until_final(transfer).await, (Settled, None));
    }
    let reconcile = async |options: &str| {
        deployment
            .try_command(BINARY.as_ref(), &format!("reconcile --require-final{options}"))
            .await
    };
    let assert_final = async |options: &str| {
        let (is_success, output) = reconcile(&format!("{options} --timeout 90")).await;
        assert!(is_success && output.contains("Proof: checkpoint"), "{output}");
    };
    assert_final("").await;
    // Without flows, nothing shows that the transfers of a period are final.
    let (is_success, output) = reconcile(&format!(" --to {} --timeout 5", Timestamp::now())).await;
    assert!(!is_success && output.contains("was not checked"), "{output}");

    deployment.upgrade_replicas("sg", [0]).await;
    for leader in [1, 0] {
        deployment.transfer_leadership("sg", leader).await;
        deployment.check_new_reads(&ReplicaName::new("sg", 0), &transfers).await;
        assert_final("").await;
    }

    controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    assert_eq!(ledger.send_transfer(&build_payment("fra", "sg")).await.status, Held);
    let (is_success, output) = reconcile(" --timeout 10").await;
    assert!(!is_success && output.contains("the count of open holds is 1"), "{output}");
    controller.heal(None, false).await.unwrap();
    ledger.check_conservation().await;
    assert_final("").await;
    deployment.assert_replicas_are_intact().await;
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn returns_and_cancellations_are_refused_until_the_activation() {
    let (deployment, _permit) = start_deployment(3).await;
    let Deployment { ledger, controller, .. } = &deployment;
    let [paid, held] = [("sg:2:1", 100), ("fra:2:1", 7)]
        .map(|(creditor, amount)| Payment::new("sg:1:1", creditor, amount));
    let [paid_transfer, held_transfer] = [build_payment("sg", "sg"), build_payment("sg", "fra")];
    ledger.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    controller.cut(Some(["sg", "fra"]), false).await.unwrap();
    wait_until("the link is autonomous", async || {
        ledger.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
    let statuses = send_message(ledger.get_client("bank-1"), format_message(&[&paid, &held])).await;
    assert_eq!(statuses.unwrap(), ["ACSC", "PDNG"]);
    for transfer in [&paid_transfer, &held_transfer] {
        ledger.send_transfer(transfer).await;
    }
    let original = ("sg", paid_transfer.id);
    let pacs_004 = format_returns(&[format_return("A", &paid, 60)]);
    let camt_056 = format_cancellation(&[&held]);
    let pin_clients = |index| {
        ["bank-1", "bank-2"].map(|credential| {
            ledger.pin_client(credential, &ReplicaName::new("sg", index)).with_retries(true)
        })
    };

    deployment.upgrade_replicas("sg", [0]).await;
    for leader in [1, 0] {
        deployment.transfer_leadership("sg", leader).await;
        let [payer, payee] = &pin_clients(0);
        assert_needs_new_version(payer.cancel_transfer("sg", held_transfer.id).await);
        assert_needs_new_version(
            payer.cancel_transfers("sg", &[held_transfer.id], ReceiptMode::Shared).await,
        );
        assert_needs_new_version(send_return(payee, original, "B", 1).await);
        assert_needs_new_version(send_message(payer, camt_056.clone()).await);
        assert_needs_new_version(send_message(payee, pacs_004.clone()).await);

        let [payer, payee] = &pin_clients(2);
        for error in [
            payer.cancel_transfer("sg", held_transfer.id).await.unwrap_err(),
            send_return(payee, original, "B", 1).await.unwrap_err(),
            send_message(payer, camt_056.clone()).await.unwrap_err(),
            send_message(payee, pacs_004.clone()).await.unwrap_err(),
        ] {
            assert!(matches!(error, Error::Refused(_)), "{error}");
        }
        assert_eq!(ledger.get_balances("sg:1:1").await, (BALANCE - 110, 8));
        assert_eq!(ledger.get_balances("sg:2:1").await, (101, 0));
    }
    deployment.assert_replicas_are_intact().await;

    // The refusals have used no id, and the previous release's records serve as originals.
    deployment.upgrade_replicas("sg", 1..3).await;
    for region in ["fra", "va"] {
        deployment.upgrade_replicas(region, 0..3).await;
    }
    controller.heal(None, false).await.unwrap();
    deployment.activate_new_version("").await;
    assert_eq!(ledger.wait_until_final(&held_transfer).await, (Settled, None));
    let [payer, payee] = &pin_clients(0);
    for _ in 0..2 {
        assert_eq!(send_message(payee, pacs_004.clone()).await.unwrap(), ["ACSC"]);
        assert_eq!(send_return(payee, original, "B", 1).await.unwrap().status, Settled);
        assert_eq!(send_message(payer, camt_056.clone()).await.unwrap(), ["RJCR NARR"]);
    }
    ledger.check_conservation().await;
    assert_eq!(ledger.get_balances("sg:2:1").await, (40, 0));
    assert_eq!(ledger.get_balances("fra:2:1").await, (9, 0));
    deployment.assert_replicas_are_intact().await;
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn proof_fetches_no_credit_through_a_third_region_before_the_activation() {
    let (deployment, _permit) = start_deployment(1).await;
    let Deployment { ledger, controller, .. } = &deployment;
    for region in REGIONS {
        deployment.upgrade_replicas(region, [0]).await;
    }
    let conditions = controller.get_link(["sg", "fra"]).await.unwrap();
    let conditions = LinkConditions { rtt_ms: 300.0, ..conditions };
    controller.set_link(["sg", "fra"], conditions).await.unwrap();

    // The checkpoints go through va. The decision must not, because va could read it.
    let pending = cut_link_after_credit(ledger, controller).await;
    wait_for_withheld_credit(ledger, &pending).await;
    controller.heal(None, false).await.unwrap();
    let proven = wait_for_steps(ledger, "sg", &pending, 3).await;
    assert_eq!(list_events(&proven), [StepKind::Hold, StepKind::Release]);
    ledger.check_conservation().await;
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn stopped_region_of_the_previous_release_delays_only_its_own_holds() {
    let (deployment, _permit) = start_deployment(1).await;
    let Deployment { ledger, controller, old_binary, .. } = &deployment;
    let stopped = ReplicaName::new("sg", 0);
    controller.cut(Some(["sg", "va"]), false).await.unwrap();
    let [outgoing, incoming] = [build_payment("sg", "va"), build_payment("va", "sg")];
    for transfer in [&outgoing, &incoming] {
        assert_eq!(ledger.send_transfer(transfer).await.status, Held);
    }
    controller.save_disk(&stopped).await.unwrap();
    let mut height = 0;
    for _ in 0..100 {
        height = ledger.send_transfer(&build_payment("sg", "sg")).await.position.height;
    }
    for region in ["fra", "va"] {
        ledger
            .wait_for_checkpoint(region, |checkpoint| {
                checkpoint.heads.get("sg").is_some_and(|head| head.height >= height)
            })
            .await;
    }
    deployment.run_command(old_binary, "dev restore-region --dir . sg").await;
    controller.wait_until_ready(&stopped, TIMEOUT).await.unwrap();
    for region in ["fra", "va"] {
        wait_until(&format!("{region} has an alarm"), async || {
            !ledger.get_client("operator").get_status(region).await.unwrap().alarms.is_empty()
        })
        .await;
        deployment.upgrade_replicas(region, [0]).await;
    }
    deployment.activate_new_version(" --region fra").await;
    deployment.activate_new_version(" --region va").await;
    ledger.settle_transfer("fra:1:1", "va:2:1", 1).await;

    controller.heal(None, false).await.unwrap();
    let resume = "admin resume-local-writes --region sg --timeout 90";
    deployment.run_command(old_binary, resume).await;
    let refunded = (Refunded, Some(Reason::ChannelStopped));
    assert_eq!(ledger.wait_until_final(&incoming).await, refunded);

    // The previous release cannot read the final head of va, so the stopped region's own hold waits
    // for its upgrade. It needs no activation.
    assert_eq!(ledger.get_transfer(&outgoing).await.status, Held);
    deployment.upgrade_replicas("sg", [0]).await;
    assert_eq!(ledger.wait_until_final(&outgoing).await, refunded);
    assert_eq!(controller.get_status().await.unwrap().list_exits().next(), None);
    for region in REGIONS {
        let alarms = ledger.get_client("operator").get_status(region).await.unwrap().alarms;
        assert!(alarms.iter().all(|alarm| alarm.region == "sg"), "{alarms:?}");
    }
    for account in ["sg:1:1", "va:1:1"] {
        assert_eq!(ledger.get_balances(account).await, (BALANCE, 0), "{account}");
    }
}

#[tokio::test]
#[ignore = "needs the previous release's binary; checks/upgrade/run builds it"]
async fn region_that_the_previous_release_restored_and_attested_is_upgraded_and_recovered() {
    let (deployment, _permit) = start_deployment(3).await;
    let Deployment { ledger, controller, old_binary, .. } = &deployment;
    let replicas = [0, 1, 2].map(|index| ReplicaName::new("sg", index));
    let get_config = |index| format!("replicas/sg-{index}/server.toml");
    let kill_replicas = async || {
        for replica in &replicas {
            controller.kill(replica).await.unwrap();
        }
    };
    ledger.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    deployment.run_command(old_binary, "backup create backup --region sg").await;
    kill_replicas().await;
    for index in 0..3 {
        let copy = format!("backup create backup --from-disk {}", get_config(index));
        deployment.run_command(old_binary, &copy).await;
    }
    deployment.run_command(old_binary, "backup check backup").await;
    for (index, replica) in replicas[..2].iter().enumerate() {
        let options = format!("--config {}", get_config(index));
        let restore = format!("backup restore backup {options} --whole-region --move-aside");
        deployment.run_command(old_binary, &restore).await;
        controller.restart(replica).await.unwrap();
        wait_until("the disk is attested", async || {
            let attestation = format!("server {options} --attest-disk restored");
            deployment.try_command(old_binary, &attestation).await.0
        })
        .await;
    }
    ledger.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    controller.restart(&replicas[2]).await.unwrap();
    controller.wait_until_ready(&replicas[2], TIMEOUT).await.unwrap();
    deployment.upgrade_replicas("sg", [2, 0, 1]).await;
    ledger.settle_transfer("sg:1:1", "fra:2:1", 1).await;

    kill_replicas().await;
    for (index, replica) in replicas[..2].iter().enumerate() {
        let path = controller.get_directory().join(get_config(index));
        let config = zledger_config::ServerConfig::load(&path).unwrap();
        std::fs::remove_dir_all(config.runtime_directory).unwrap();
        controller.restart(replica).await.unwrap();
    }
    let recovery = "region recover sg --without 2 --statement test --timeout 90";
    let report = deployment.run_command(BINARY.as_ref(), recovery).await;
    assert!(report.contains("epoch 2") && report.contains("no block is lost"), "{report}");
    controller.restart(&replicas[2]).await.unwrap();
    controller.wait_until_ready(&replicas[2], TIMEOUT).await.unwrap();
    ledger.settle_transfer("sg:1:1", "fra:2:1", 1).await;
    ledger.settle_transfer("fra:1:1", "sg:2:1", 1).await;
    assert_eq!(ledger.get_balances("fra:2:1").await, (4, 0));
    ledger.check_conservation().await;
}
