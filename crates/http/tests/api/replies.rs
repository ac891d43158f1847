//! The client refuses a reply that contradicts its request, its receipt or the trust root.

use std::{fmt::Debug, time::Duration};

use zledger_client::{
    Client, ClientConfig, Error,
    api::{AccountAction, OpenAccountRequest, ReceiptMode, SupplyRequest, TransferRequest, Uuid},
};
use zledger_types::Reason;
use zledger_types::service::Status;

use crate::support::{Cluster, build_transfer};

#[track_caller]
fn assert_unknown(result: Result<impl Debug, Error>, expected: &str) {
    let is_expected =
        matches!(&result, Err(Error::OutcomeUnknown(cause)) if cause.contains(expected));
    assert!(is_expected, "{result:?}");
}

#[track_caller]
fn assert_invalid(result: Result<impl Debug, Error>, expected: &str) {
    let is_expected =
        matches!(&result, Err(Error::InvalidReply(cause)) if cause.contains(expected));
    assert!(is_expected, "{result:?}");
}

/// Sends each kind of write, and expects an unknown outcome.
async fn assert_writes_are_unknown(cluster: &Cluster, expected: &str) {
    let [bank, treasury] = ["bank-1", "treasury"].map(|name| cluster.create_client(name));
    let transfers = [build_transfer("sg:1:1", "sg:2:1")];
    assert_unknown(bank.send_transfer(&transfers[0]).await, expected);
    for mode in [ReceiptMode::Individual, ReceiptMode::Shared] {
        assert_unknown(bank.send_transfers(&transfers, mode).await, expected);
    }
    let opening = OpenAccountRequest { id: "sg:1:1".into(), currency: "EUR".into() };
    assert_unknown(bank.open_account(&opening).await, expected);
    assert_unknown(bank.change_account_status(&opening.id, AccountAction::Close).await, expected);
    let (account, currency) = (opening.id, opening.currency);
    let supply = SupplyRequest {
        reference: None,
        id: Uuid::new_v4(),
        account,
        amount: "1".into(),
        currency,
    };
    assert_unknown(treasury.issue_money(&supply).await, expected);
    let supply = SupplyRequest { id: Uuid::new_v4(), ..supply };
    assert_unknown(treasury.redeem_money(&supply).await, expected);
}

#[tokio::test]
async fn receipt_of_an_unknown_key_is_refused_unless_the_caller_opts_out() {
    let cluster = Cluster::start();
    cluster.lock_state("sg").forges_signatures = true;
    assert_writes_are_unknown(&cluster, "the signature of replica").await;

    let config = ClientConfig::from_cluster_file(&cluster.file, "bank-1").unwrap();
    let config = ClientConfig { verifies_receipts: false, ..config };
    let client = Client::new(&config).unwrap().with_timeout(Duration::from_secs(60));
    let id = client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap().id;
    assert_invalid(cluster.create_client("bank-1").get_transfer("sg", id, None).await, "signature");
}

#[tokio::test]
async fn receipt_of_another_request_or_status_is_refused() {
    let cluster = Cluster::start();
    let (client, first) = (cluster.create_client("bank-1"), build_transfer("sg:1:1", "sg:2:1"));
    client.send_transfer(&first).await.unwrap();
    cluster.lock_state("sg").answers_with_first_event = true;
    assert_writes_are_unknown(&cluster, "is of another request").await;
    for changed in [
        TransferRequest { debit_account: "sg:1:2".into(), ..first.clone() },
        TransferRequest { credit_account: "sg:2:2".into(), ..first.clone() },
        TransferRequest { amount: "1.01".into(), ..first.clone() },
        TransferRequest { currency: "USD".into(), ..first.clone() },
        TransferRequest { reference: Some("a".into()), ..first.clone() },
        TransferRequest { deadline: Some("2999-01-01T00:00Z".parse().unwrap()), ..first.clone() },
    ] {
        assert_unknown(client.send_transfer(&changed).await, "is of another request");
    }
    client.send_transfer(&TransferRequest { amount: "1".into(), ..first.clone() }).await.unwrap();

    cluster.lock_state("sg").log[0].1 = Status::Refunded(Reason::AccountClosed);
    assert_unknown(client.send_transfer(&first).await, "contradicts the status refunded");
}

#[tokio::test]
async fn member_sets_are_read_before_the_first_receipt_is_accepted() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    assert_eq!(cluster.lock_state("sg").membership_read_count, 1);
}

#[tokio::test]
async fn member_sets_are_read_again_for_a_receipt_after_their_maximum_age() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    let first_count = cluster.lock_state("sg").membership_read_count;
    tokio::time::sleep(zledger_client::MAX_MEMBER_SET_AGE).await;
    client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    assert!(cluster.lock_state("sg").membership_read_count > first_count);
}

#[tokio::test]
async fn read_of_another_transfer_or_account_is_refused() {
    let cluster = Cluster::start();
    let (client, first) = (cluster.create_client("bank-1"), build_transfer("sg:1:1", "sg:2:1"));
    client.send_transfer(&first).await.unwrap();
    cluster.lock_state("sg").answers_with_first_event = true;
    let id = Uuid::new_v4();
    assert_invalid(client.get_transfer("sg", id, None).await, "the reply has id");
    assert_invalid(client.lookup_transfers("sg", &[id], None).await, "the reply has id");
    assert_invalid(client.get_proof("sg", id, None, None).await, "the reply has id");

    for id in ["sg:1:1", "fra:1:1"] {
        cluster.insert_account("sg", id, 0);
        let account_id = cluster.genesis.parse_account_id(id).unwrap();
        let other_id = cluster.genesis.parse_account_id("sg:1:2").unwrap();
        cluster.lock_state("sg").accounts.get_mut(&account_id).unwrap().id = other_id;
        assert_invalid(client.get_account_via("sg", &id.into()).await, "has account sg:1:2");
    }
    assert_invalid(client.lookup_accounts(&["sg:1:1".into()]).await, "has account sg:1:2");
}

#[tokio::test]
async fn later_client_refuses_a_checkpoint_below_the_stored_one() {
    let cluster = Cluster::start();
    cluster.insert_account("sg", "fra:1:1", 0);
    let read =
        async || cluster.create_client("bank-1").get_account_via("sg", &"fra:1:1".into()).await;
    cluster.lock_state("sg").checkpoint = 7;
    assert_eq!(read().await.unwrap().checkpoint, Some(7));
    cluster.lock_state("sg").checkpoint = 6;
    cluster.lock_state("sg").ignores_min_checkpoint = true;
    assert_invalid(read().await, "the reply has checkpoint 6; min_checkpoint is 7");
}
