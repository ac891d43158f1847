//! Writes the set of the present version, with real replica processes.

use std::fs;

use serde_json::{Value, json};
use zledger_client::Method;
use zledger_client::api::{AccountId, LinkMode, MAX_BATCH_ITEMS, Uuid};
use zledger_config::write_json;
use zledger_testbed::{ReplicaAction, ReplicaName};

use super::replies::{SavedReply, get_replies_path};
use super::*;
use crate::iso20022::payment::{self, Payment as IsoPayment};

/// An idle replica takes a snapshot after an eighth of this.
const SNAPSHOT_INTERVAL: u64 = 16_000;
/// So many that the few accounts which change later make a delta instead of a new base.
const FILLER_ACCOUNT_COUNT: usize = 400;
/// Each bulk issuance ends one segment of the activity index, and a leaf has 32.
const SEGMENT_ITEM_COUNT: usize = 1024;
const SEGMENT_COUNT: usize = 33;

/// Transfers between accounts whose balances only the saved replies state.
const RETURNED: Payment = Payment(8, "sg:4:1002", "sg:4:1003", 70);
const CANCELLED: Payment = Payment(9, "sg:4:1002", REMOTE_PAYEE, 80);

#[tokio::test]
#[ignore = "adds a file to the repository"]
async fn write_set() {
    let name = env!("CARGO_PKG_VERSION");
    assert!(!archive::get_set_path(name).exists(), "set {name} exists, and is never regenerated");
    let cluster = TestCluster::start_with_options(&REGIONS, 1, |options| {
        options.snapshot_interval = Some(SNAPSHOT_INTERVAL);
    })
    .await;
    fs::create_dir(cluster.get_directory().join("saved")).unwrap();
    write_base(&cluster).await;
    let checkpoint = write_history(&cluster).await;
    save_replies(&cluster, checkpoint).await;
    save_audit_files(&cluster).await;
    for region in REGIONS {
        let replica = ReplicaName::new(region, 0);
        cluster.controller.apply_action(&replica, ReplicaAction::Stop).await.unwrap();
        assert_eq!(list_snapshot_heights(cluster.get_directory(), region).len(), 2);
    }
    archive::pack_set(name, cluster.get_directory());
}

pub fn list_filler_accounts(region: &str, count: usize) -> Vec<AccountId> {
    (0..count).map(|index| format!("{region}:4:{}", 1000 + index).into()).collect()
}

async fn write_base(cluster: &TestCluster) {
    for (account, balance) in [(PAYER, 10_000), (LOCAL_PAYEE, 0), (REMOTE_PAYEE, 0)] {
        cluster.open_account(account, balance).await;
    }
    for region in REGIONS {
        cluster.open_accounts(&list_filler_accounts(region, FILLER_ACCOUNT_COUNT), 0).await;
    }
    cluster.open_account("sg:1:9", 30).await;
    let [local, overdraft] =
        [10, 1000].map(|amount| IsoPayment::new("sg:1:9", "sg:4:1200", amount));
    assert_eq!(cluster.send_payments(&[&local, &overdraft]).await, ["ACSC", "RJCT AM04"]);
    while !has_sealed_segment(cluster) {
        issue_bulk(cluster, "sg", MAX_BATCH_ITEMS, 1).await;
    }
    force_snapshots(cluster, SEGMENT_COUNT, 32).await;
}

fn has_sealed_segment(cluster: &TestCluster) -> bool {
    let mut entries = fs::read_dir(get_data_directory(cluster.get_directory(), "sg")).unwrap();
    entries.any(|entry| entry.unwrap().file_name().to_str().unwrap().starts_with("log-0000000000-"))
}

/// The items repeat, so that they fill the log but compress well.
pub async fn issue_bulk(
    cluster: &TestCluster,
    region: &str,
    item_count: usize,
    account_count: usize,
) {
    let accounts = list_filler_accounts(region, account_count).into_iter().cycle();
    let items = accounts.map(|account| json!({"account": account, "amount": "100000000000"}));
    let items: Vec<_> = items.take(item_count).collect();
    let body = json!({"id": Uuid::new_v4(), "currency": "JPY", "items": items}).to_string();
    let client = cluster.get_client("treasury");
    let reply = client.send_raw_request(region, Method::POST, "/v1/issuances/bulk", body).await;
    assert_eq!(serde_json::from_slice::<Value>(&reply.unwrap()).unwrap()["status"], "settled");
}

/// Sends bulk issuances to `account_count` accounts, and waits for a snapshot of all earlier writes.
async fn force_snapshots(cluster: &TestCluster, issuance_count: usize, account_count: usize) {
    let mut heights = Vec::new();
    for region in REGIONS {
        heights.push(cluster.get_newest_status(region).await.height);
        for _ in 0..issuance_count {
            issue_bulk(cluster, region, SEGMENT_ITEM_COUNT, account_count).await;
        }
    }
    for (region, height) in REGIONS.into_iter().zip(heights) {
        wait_until(&format!("{region} is idle, with a snapshot above {height}"), async || {
            cluster.has_snapshots(region, height)
                && !cluster.get_newest_status(region).await.has_background_work
        })
        .await;
    }
}

/// Saves the receipts. Returns a checkpoint that covers every transfer that is final.
async fn write_history(cluster: &TestCluster) -> u64 {
    let mut receipts = String::new();
    let mut send_payments = async |payments: &[Payment]| {
        for payment in payments {
            let outcome = cluster.send_transfer(&payment.build_request()).await;
            receipts += &format!("{}\n", json!(outcome));
        }
    };
    send_payments(&[LOCAL, OVERDRAFT]).await;
    for command in [
        "admin rotate-key sg",
        "admin set-link --max-buffered-count 123456",
        "admin bank add 5 --home fra --bic CCCCDEFF --settlement-account JPY=fra:5:1",
        "account freeze sg:4:1100",
        "account close sg:4:1101",
        "account redeem sg:4:1000 1 JPY",
        "admin limits set --bank 4 --max-accounts 30000",
        "admin bank set 4 --debit-scope any",
        "admin bank suspend 5",
        "admin detour off",
        "certificate request --client bank-1-reader --directory credentials",
        "certificate sign credentials/bank-1-reader.csr --client bank-1-reader --authority .",
        "admin credential issue credentials/bank-1-reader.pem --holder reports",
    ] {
        cluster.run_text(command).await;
    }
    write_approvals(cluster).await;
    write_linked_transfers(cluster).await;
    send_payments(&[RELEASED, REFUNDED]).await;
    cluster.wait_until_final(&REFUNDED.build_request()).await;
    let height = cluster.get_newest_status("sg").await.height;
    let checkpoint = cluster
        .wait_for_checkpoint("sg", |checkpoint| checkpoint.heads["sg"].height >= height)
        .await;
    for region in REGIONS {
        wait_until(
            &format!("{region} has mirrored checkpoint {}", checkpoint.number),
            async || {
                cluster.get_newest_status(region).await.readable_checkpoint >= checkpoint.number
            },
        )
        .await;
    }
    cluster.controller.cut(None, false).await.unwrap();
    send_payments(&[HELD, HELD_INBOUND]).await;
    cancel_hold(cluster).await;
    cluster.run_text("admin credential revoke credentials/bank-4.pem").await;
    force_snapshots(cluster, 2, 1).await;
    send_payments(&[HELD_AFTER_SNAPSHOT]).await;
    fs::write(cluster.get_directory().join("saved/receipts.jsonl"), receipts).unwrap();
    checkpoint.number
}

/// Sets a threshold, and leaves an approval unused. The currency is not that of the other writes.
async fn write_approvals(cluster: &TestCluster) {
    crate::credentials::create_credential(cluster, "second", "treasury").await;
    for command in [
        "admin credential issue second/treasury.pem --holder approver",
        "admin approve threshold 1000 EUR --credential second",
        "admin threshold set 1000 EUR --credential treasury",
        "admin approve issuance sg:1:77 5000 EUR --credential second",
    ] {
        cluster.run_text(command).await;
    }
}

/// Records a transfer with details and a floor, a return, and an ISO 20022 payment.
async fn write_linked_transfers(cluster: &TestCluster) {
    let original = TransferRequest {
        details: Some("Miete für März\nWohnung 4".into()),
        min_available: Some("1".into()),
        ..RETURNED.build_request()
    };
    assert_outcome(&cluster.send_transfer(&original).await, OutcomeStatus::Settled, None);
    let options = "--region sg --sender 4 --bank 4 --return-id case-1 --reason-code AC04";
    cluster.run_text(&format!("transfer return {} 30 JPY {options}", original.id)).await;
    let message = payment::format_message(&[&IsoPayment::new(RETURNED.1, RETURNED.2, 60)]);
    assert_eq!(
        payment::send_message(cluster.get_client("bank-4"), message).await.unwrap(),
        ["ACSC"]
    );
}

/// Leaves a cancellation whose hold is not resolved.
async fn cancel_hold(cluster: &TestCluster) {
    let is_autonomous = async || cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous;
    wait_until("the link is autonomous", is_autonomous).await;
    let hold = CANCELLED.build_request();
    assert_outcome(&cluster.send_transfer(&hold).await, OutcomeStatus::Held, None);
    let outcome = cluster.get_client("bank-4").cancel_transfer("sg", hold.id).await.unwrap();
    assert_outcome(&outcome, OutcomeStatus::Refunded, Some(Reason::Cancelled));
}

/// Saves the reads whose replies do not change while the link is cut, and the proofs among them.
async fn save_replies(cluster: &TestCluster, checkpoint: u64) {
    let (saved, mut replies) = (cluster.get_directory().join("saved"), Vec::new());
    let mut record_reply = async |region: &str, path: &str| {
        let reply = SavedReply::fetch(cluster, region, path).await;
        let body = reply.body.clone();
        replies.push(reply);
        body
    };
    let body = record_reply("sg", &format!("/v1/checkpoints/{checkpoint}")).await;
    write_json(&saved.join("checkpoint.json"), &body).unwrap();
    for (region, numbers) in [("sg", 1..=4), ("fra", 3..=4)] {
        for number in numbers {
            let path = format!("/v1/transfers/{}", Uuid::from_u128(number));
            record_reply(region, &format!("{path}?bank=1")).await;
            let path = format!("{path}/proof?bank=1&checkpoint={checkpoint}");
            let proof = record_reply(region, &path).await;
            write_json(&saved.join(format!("proof-{region}-{number}.json")), &proof).unwrap();
        }
    }
    for Payment(number, ..) in [HELD, HELD_AFTER_SNAPSHOT] {
        record_reply("sg", &format!("/v1/transfers/{}?bank=1", Uuid::from_u128(number))).await;
    }
    for region in REGIONS {
        for account in [PAYER, REMOTE_PAYEE, "sg:4:1031", "sg:4:1100", "sg:4:1101"] {
            record_reply(region, &format!("/v1/accounts/{account}")).await;
        }
        for path in ["directory", "admin/settings", "admin/credentials", "events?bank=3"] {
            record_reply(region, &format!("/v1/{path}")).await;
        }
    }
    let [returned, cancelled] = [RETURNED.0, CANCELLED.0].map(Uuid::from_u128);
    for path in [
        format!("transfers/{returned}?bank=4"),
        format!("transfers/{returned}/proof?bank=4&checkpoint={checkpoint}"),
        format!("transfers/{returned}/returns?bank=4"),
        format!("transfers/{cancelled}?bank=4"),
        format!("accounts/{}", RETURNED.1),
        format!("transfers?account={}", RETURNED.1),
        "transfers?bank=1&holds=outgoing".to_owned(),
        "audit-trail?kind=account_status".to_owned(),
    ] {
        record_reply("sg", &format!("/v1/{path}")).await;
    }
    let end = jiff::Timestamp::now();
    let statement = format!("/v1/accounts/{PAYER}/statement");
    let first_page = format!("{statement}?to={end}&limit=3");
    wait_until("the statement is closed", async || {
        SavedReply::fetch(cluster, "sg", &first_page).await.body["is_closed"] == true
    })
    .await;
    record_reply("sg", &format!("/v1/accounts/sg:4:1031/statement?to={end}&limit=3")).await;
    for (first_page, prefix) in [
        (first_page, format!("{statement}?")),
        ("/v1/events?bank=1&limit=3".into(), "/v1/events?bank=1&".into()),
    ] {
        let page = record_reply("sg", &first_page).await;
        let cursor = page["next_cursor"].as_str().unwrap();
        record_reply("sg", &format!("{prefix}cursor={cursor}")).await;
    }
    write_json(&get_replies_path(cluster), &replies).unwrap();
}

async fn save_audit_files(cluster: &TestCluster) {
    let sets = cluster.run_text("admin members sg --json").await;
    fs::write(cluster.get_directory().join("saved/sets.json"), sets).unwrap();
    cluster.run_text("audit watch --cluster cluster.json --once --state saved/watch.json").await;
    cluster.run_text("audit export --cluster cluster.json --output saved/export").await;
    cluster.run_text("backup create saved/backup --region sg").await;
}
