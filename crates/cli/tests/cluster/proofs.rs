//! Each of a transfer's regions proves all of its steps, also while the other is unreachable.

use zledger_audit::{ProvenTransfer, verify_proof_document};
use zledger_client::Origin;
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{ProblemCode, Reason, StepKind, TransferRequest};
use zledger_testbed::relay::LinkConditions;
use zledger_testbed::{Controller, ReplicaName};

use crate::support::{Ledger, TIMEOUT, TestCluster, build_transfer, wait_for_value, wait_until};

const REGIONS: [&str; 3] = ["sg", "fra", "va"];

async fn start_cluster() -> TestCluster {
    open_accounts(TestCluster::start(&REGIONS, 1).await).await
}

async fn open_accounts(cluster: TestCluster) -> TestCluster {
    cluster.open_account("sg:1:1", 1000).await;
    cluster.open_account("fra:2:1", 0).await;
    cluster
}

/// Returns the proof that `region` serves, verified against the root that a third region has.
async fn fetch_proof(
    cluster: &Ledger,
    region: &str,
    request: &TransferRequest,
    number: Option<u64>,
) -> Option<ProvenTransfer> {
    let client = cluster.get_client("bank-1");
    let document = client.get_proof(region, request.id, None, number).await.ok()?;
    let checkpoint = client.get_checkpoint("va", Some(document.checkpoint)).await.ok()?;
    let proven = verify_proof_document(&document, checkpoint.root.parse().unwrap()).unwrap();
    assert_eq!(&proven.transfer, request);
    Some(proven)
}

pub async fn wait_for_steps(
    cluster: &Ledger,
    region: &str,
    request: &TransferRequest,
    step_count: usize,
) -> ProvenTransfer {
    wait_for_value(&format!("region {region} proves {step_count} steps"), async || {
        fetch_proof(cluster, region, request, None)
            .await
            .filter(|transfer| transfer.steps.len() == step_count)
    })
    .await
}

/// Returns the steps that are proven by their events.
pub fn list_events(proven: &ProvenTransfer) -> Vec<StepKind> {
    proven.steps.iter().filter(|step| step.height.is_some()).map(|step| step.kind).collect()
}

#[tokio::test]
async fn both_regions_prove_every_past_checkpoint_during_an_outage_and_after_a_restart() {
    let cluster = start_cluster().await;
    let [credited, refused] =
        ["fra:2:1", "fra:2:9"].map(|payee| build_transfer("sg:1:1", payee, 5));
    let mut latest = 0;
    for request in [&credited, &refused] {
        cluster.send_transfer(request).await;
        latest = wait_for_steps(&cluster, "sg", request, 3).await.checkpoint;
    }
    for region in ["fra", "va"] {
        cluster.wait_for_checkpoint(region, |checkpoint| checkpoint.number >= latest).await;
    }
    cluster.controller.cut(None, false).await.unwrap();
    cluster.restart_replicas(&cluster.topology.list_region_replicas("sg")).await;

    for (request, status, reason, decision, ending) in [
        (&credited, Settled, None, StepKind::Credit, StepKind::Release),
        (&refused, Refunded, Some(Reason::AccountNotFound), StepKind::Refusal, StepKind::Refund),
    ] {
        for (region, events) in [("sg", vec![StepKind::Hold, ending]), ("fra", vec![decision])] {
            let proven = fetch_proof(&cluster, region, request, Some(latest)).await.unwrap();
            let kinds: Vec<_> = proven.steps.iter().map(|step| step.kind).collect();
            assert_eq!(kinds, [StepKind::Hold, decision, ending]);
            assert_eq!(
                (proven.status, proven.reason, list_events(&proven)),
                (status, reason, events)
            );
        }
        let mut previous_count = 0;
        for number in 1..=latest {
            let proven = fetch_proof(&cluster, "sg", request, Some(number)).await;
            assert!(proven.iter().all(|proven| proven.unavailable_regions.is_empty()));
            let step_count = proven.map_or(0, |proven| proven.steps.len());
            assert!(step_count >= previous_count, "checkpoint {number} proves {step_count} steps");
            previous_count = step_count;
        }
    }
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_invariants().await;
}

/// Returns a transfer that fra has credited, and whose outcome a cut of the link keeps from sg.
/// That region must have one replica.
pub async fn cut_link_after_credit(cluster: &Ledger, controller: &Controller) -> TransferRequest {
    let source = ReplicaName::new("sg", 0);
    loop {
        let request = build_transfer("sg:1:1", "fra:2:1", 1);
        cluster.send_transfer(&request).await;
        let client = cluster.get_client("bank-1");
        let is_credited = async || client.get_transfer("fra", request.id, None).await.is_ok();
        wait_until("fra credits the transfer", is_credited).await;
        controller.kill(&source).await.unwrap();
        controller.cut(Some(["sg", "fra"]), false).await.unwrap();
        controller.restart(&source).await.unwrap();
        controller.wait_until_ready(&source, TIMEOUT).await.unwrap();
        if cluster.get_transfer(&request).await.status == Held {
            return request;
        }
        // The outcome arrived before the source stopped.
        controller.heal(None, false).await.unwrap();
    }
}

/// Waits until a checkpoint covers the credit of `pending`, whose event sg must not obtain.
pub async fn wait_for_withheld_credit(
    cluster: &Ledger,
    pending: &TransferRequest,
) -> ProvenTransfer {
    wait_for_value("a checkpoint covers the credit", async || {
        let proven = fetch_proof(cluster, "sg", pending, None).await?;
        assert_eq!(list_events(&proven), [StepKind::Hold]);
        (proven.unavailable_regions == ["fra"]).then_some(proven)
    })
    .await
}

#[tokio::test]
async fn only_an_outcome_that_has_not_arrived_needs_the_destination() {
    let cluster = open_accounts(TestCluster::start_without_detours(&REGIONS, 1).await).await;
    let controller = &cluster.controller;
    let conditions = controller.get_link(["sg", "fra"]).await.unwrap();
    let conditions = LinkConditions { rtt_ms: 300.0, ..conditions };
    controller.set_link(["sg", "fra"], conditions).await.unwrap();
    let earlier = build_transfer("sg:1:1", "fra:2:1", 1);
    cluster.send_transfer(&earlier).await;
    wait_for_steps(&cluster, "sg", &earlier, 3).await;

    // The checkpoints go through va. The decision must not, because the detour is off.
    let pending = cut_link_after_credit(&cluster, &cluster.controller).await;
    let proven = wait_for_withheld_credit(&cluster, &pending).await;

    let number = Some(proven.checkpoint);
    cluster.wait_for_checkpoint("va", |checkpoint| Some(checkpoint.number) >= number).await;
    controller.cut(None, false).await.unwrap();
    let proven = fetch_proof(&cluster, "sg", &earlier, number).await.unwrap();
    assert_eq!((proven.status, proven.steps.len()), (Settled, 3));
    let proven = fetch_proof(&cluster, "sg", &pending, number).await.unwrap();
    assert_eq!((proven.steps.len(), proven.unavailable_regions), (1, vec!["fra".into()]));

    controller.heal(None, false).await.unwrap();
    cluster.wait_until_final(&pending).await;
    let proven = fetch_proof(&cluster, "sg", &pending, number).await.unwrap();
    assert_eq!((proven.steps.len(), list_events(&proven)), (2, vec![StepKind::Hold]));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn both_regions_prove_every_step_while_their_link_is_cut_if_detours_are_allowed() {
    let cluster = start_cluster().await;
    let conditions = cluster.controller.get_link(["sg", "fra"]).await.unwrap();
    let conditions = LinkConditions { rtt_ms: 300.0, ..conditions };
    cluster.controller.set_link(["sg", "fra"], conditions).await.unwrap();

    // The checkpoints and the outcome go through va.
    let pending = cut_link_after_credit(&cluster, &cluster.controller).await;
    for (region, events) in
        [("sg", vec![StepKind::Hold, StepKind::Release]), ("fra", vec![StepKind::Credit])]
    {
        let proven = wait_for_steps(&cluster, region, &pending, 3).await;
        assert_eq!((proven.status, list_events(&proven)), (Settled, events));
        assert!(proven.unavailable_regions.is_empty(), "{:?}", proven.unavailable_regions);
    }
    cluster.controller.heal(None, false).await.unwrap();
    cluster.check_invariants().await;
}

#[tokio::test]
async fn proof_command_waits_for_a_checkpoint_only_if_the_transfer_is_recorded() {
    let cluster = start_cluster().await;
    cluster.controller.cut(None, false).await.unwrap();
    let request = build_transfer("sg:1:1", "fra:2:1", 5);
    let command = format!("transfer proof {} --bank 1 --timeout", request.id);
    assert!(!cluster.run_failing(&format!("{command} 600")).await.contains("is recorded"));
    cluster.send_transfer(&request).await;
    assert!(cluster.run_failing(&format!("{command} 3")).await.contains("has no proof yet"));
    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.run_json(&format!("{command} 80")).await["steps"][0]["kind"], "hold");
}

#[tokio::test]
async fn each_transfer_under_an_id_that_several_regions_used_is_readable_and_provable() {
    let cluster = start_cluster().await;
    for account in ["fra:1:1", "va:1:1", "fra:3:1"] {
        cluster.open_account(account, 1000).await;
    }
    let first = build_transfer("sg:1:1", "fra:2:1", 1);
    let id = first.id;
    let requests = [
        first,
        TransferRequest { id, ..build_transfer("va:1:1", "fra:2:1", 2) },
        TransferRequest { id, ..build_transfer("fra:1:1", "fra:3:1", 3) },
    ];
    for request in &requests {
        cluster.send_transfer(request).await;
    }
    for (request, receiver) in requests.iter().zip(["bank-2", "bank-2", "bank-3"]) {
        let source_region = Some(request.debit_account.get_region());
        let origin = Origin { bank: Some(1), source_region };
        for client in ["bank-1", receiver, "auditor"].map(|name| cluster.get_client(name)) {
            let proof = wait_for_value("fra proves the credit", async || {
                let proof = client.get_proof("fra", id, origin, None).await.ok()?;
                proof.steps.iter().any(|step| step.region == "fra").then_some(proof)
            })
            .await;
            let proven = verify_proof_document(&proof, proof.root.parse().unwrap()).unwrap();
            assert_eq!(&proven.transfer, request);
            let transfer = client.get_transfer("fra", id, origin).await.unwrap();
            assert_eq!((&transfer.amount, transfer.status), (&request.amount, Settled));
            let found = client.lookup_transfers("fra", &[id], origin).await.unwrap();
            assert_eq!(found[0].as_ref().unwrap().position, transfer.position);
        }
    }

    // The error names only the transfers that the caller may read.
    for (credential, names_fra) in [("bank-1", true), ("auditor", true), ("bank-2", false)] {
        let client = cluster.get_client(credential);
        for error in [
            client.get_transfer("fra", id, Some(1)).await.unwrap_err(),
            client.get_proof("fra", id, Some(1), None).await.unwrap_err(),
            client.lookup_transfers("fra", &[id], Some(1)).await.unwrap_err(),
        ] {
            assert!(error.has_code(ProblemCode::AmbiguousId), "{error}");
            let detail = &error.get_problem().unwrap().detail;
            assert_eq!(
                ["sg", "va", "fra"].map(|region| detail.contains(region)),
                [true, true, names_fra]
            );
        }
    }
    let client = cluster.get_client("bank-3");
    assert_eq!(client.get_transfer("fra", id, Some(1)).await.unwrap().amount, "3");
    assert_eq!(client.get_proof("fra", id, Some(1), None).await.unwrap().transfer, requests[2]);
    let origin = Origin { bank: Some(1), source_region: Some("sg") };
    assert!(
        client.get_transfer("fra", id, origin).await.unwrap_err().has_code(ProblemCode::NotFound)
    );

    let command = format!("transfer show {id} --bank 1 --region fra");
    assert!(cluster.run_failing(&command).await.contains("source_region"));
    assert_eq!(cluster.run_json(&format!("{command} --source-region va")).await["amount"], "2");
    cluster.check_invariants().await;
}
