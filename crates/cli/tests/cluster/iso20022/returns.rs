//! Returns, as JSON and as pacs.004, never total more than their original.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use zledger_client::api::{
    AccountAction, LinkMode, Outcome, OutcomeStatus, ProblemCode, Reason, ReturnRequest,
    TransferRequest, Uuid,
};
use zledger_client::{Client, Error};
use zledger_testbed::ReplicaName;

use super::payment::{Payment, format_message, send_message};
use super::{BICS, start_cluster};
use crate::support::{
    CURRENCY, TestCluster, assert_outcome, build_transfer, wait_for_value, wait_until,
};

const EXCEEDS_ORIGINAL: Option<Reason> = Some(Reason::ExceedsOriginal);

pub fn format_return(return_id: &str, original: &Payment, amount: u64) -> String {
    format!(
        "<TxInf><RtrId>{return_id}</RtrId><OrgnlUETR>{}</OrgnlUETR>\
         <RtrdIntrBkSttlmAmt Ccy='{CURRENCY}'>{amount}</RtrdIntrBkSttlmAmt>\
         <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>",
        original.uetr
    )
}

pub fn format_returns(transactions: &[String]) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09'><PmtRtr>\
         <GrpHdr><MsgId>M</MsgId><NbOfTxs>{}</NbOfTxs></GrpHdr>{}</PmtRtr></Document>",
        transactions.len(),
        transactions.concat()
    )
}

/// Returns `amount` of the transfer `id` that bank 1 sent to `region`.
pub async fn send_return(
    client: &Client,
    (region, id): (&str, Uuid),
    return_id: &str,
    amount: u64,
) -> Result<Outcome<Uuid>, Error> {
    let request = ReturnRequest {
        return_id: return_id.into(),
        amount: amount.to_string().into(),
        currency: CURRENCY.into(),
        reason_code: None,
        reference: None,
    };
    client.return_transfer(region, id, Some(1), &request).await
}

impl TestCluster {
    /// Fails if the auditor's replay has a finding.
    pub(super) async fn replay_history(&self) {
        self.run_text("audit export --cluster cluster.json --output export").await;
        self.run_text("audit replay export --trust-root trust-root.json").await;
    }

    /// Pays 100 yen from `sg:1:1` under `id`.
    async fn settle_original(&self, id: Uuid, payee: &str) {
        let request = TransferRequest { id, ..build_transfer("sg:1:1", payee, 100) };
        wait_until("the original settles", async || {
            self.send_transfer(&request).await.status == OutcomeStatus::Settled
        })
        .await;
    }
}

#[tokio::test]
async fn concurrent_returns_fill_the_original_exactly_through_a_leader_change() {
    let cluster = start_cluster(3).await;
    for (region, bank, payee) in [("sg", "bank-2", "sg:2:1"), ("fra", "bank-3", "fra:3:1")] {
        let original = (region, Uuid::new_v4());
        cluster.settle_original(original.1, payee).await;
        // Each of the 15 returns goes to two replicas at once.
        let race = async |index: u8| {
            let client = cluster.pin_client(bank, &ReplicaName::new(region, index % 3));
            let return_id = format!("R{}", index / 2);
            let send = async || send_return(&client, original, &return_id, 10).await.ok();
            (return_id.clone(), wait_for_value("the return has an outcome", send).await)
        };
        let (outcomes, ()) =
            tokio::join!(join_all((0..30).map(race)), cluster.replace_leader(region));
        cluster.restart_replicas(&cluster.topology.list_replicas()).await;
        let (client, mut reasons) = (cluster.get_client(bank), BTreeMap::new());
        for (return_id, outcome) in outcomes {
            let resent = send_return(client, original, &return_id, 10).await.unwrap();
            assert_eq!((resent.id, resent.position), (outcome.id, outcome.position));
            reasons.insert(outcome.id, outcome.reason);
        }
        let count_reason = |reason| reasons.values().filter(|&&other| other == reason).count();
        assert_eq!([None, EXCEEDS_ORIGINAL].map(count_reason), [10, 5]);
        let list = client.list_returns(region, original.1, Some(1)).await.unwrap();
        assert_eq!((list.returnable_amount.as_str(), list.returns.len()), ("0", 15));
        let list = cluster.get_client("bank-1").list_returns(region, original.1, None).await;
        assert_eq!(list.unwrap().returns.len(), 10, "the sender sees no rejected return");
        wait_until("every return has settled", async || {
            cluster.get_balances(payee).await == (1000, 0)
        })
        .await;
        assert_eq!(cluster.get_balances("sg:1:1").await, (1000, 0));
    }
    cluster.replay_history().await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn held_return_counts_until_it_is_refunded() {
    let cluster = start_cluster(1).await;
    let (client, original) = (cluster.get_client("bank-3"), ("fra", Uuid::new_v4()));
    let send = async |id, amount| send_return(client, original, id, amount).await.unwrap();
    cluster.settle_original(original.1, "fra:3:1").await;
    cluster.run_text("account freeze sg:1:1").await;
    cluster.controller.cut(None, false).await.unwrap();
    assert_outcome(&send("A", 70).await, OutcomeStatus::Held, None);
    assert_outcome(&send("B", 31).await, OutcomeStatus::Rejected, EXCEEDS_ORIGINAL);
    cluster.controller.heal(None, false).await.unwrap();
    wait_until("A is refunded", async || send("A", 70).await.status == OutcomeStatus::Refunded)
        .await;
    cluster.run_text("account unfreeze sg:1:1").await;
    assert_outcome(&send("B", 31).await, OutcomeStatus::Rejected, EXCEEDS_ORIGINAL);
    let key = format!("{} --sender 1 --bank 3", original.1);
    cluster
        .run_text(&format!("transfer return {key} 100 JPY --return-id C --reason-code AM05"))
        .await;
    let text = cluster.run_failing(&format!("transfer return {key} 1 JPY --return-id D")).await;
    assert!(text.contains("exceeds_original"), "{text}");
    wait_until("C settles", async || cluster.get_balances("fra:3:1").await == (1000, 0)).await;
    let text = cluster.run_text(&format!("transfer returns {key}")).await;
    assert!(text.contains("refunded") && text.contains("returnable: 0 JPY"), "{text}");
    let statement = cluster.run_json("account statement sg:1:1").await;
    let link = &statement["entries"].as_array().unwrap().last().unwrap()["return_of"];
    let expected = serde_json::json!({"original_id": original.1, "number": 3, "return_id": "C", "reason_code": "AM05"});
    assert_eq!(*link, expected);
    cluster.replay_history().await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn only_the_credited_bank_returns_and_other_uses_of_an_id_are_skipped() {
    let (original, mut derived_ids) = (("sg", Uuid::new_v4()), Vec::new());
    let cluster = start_cluster(1).await;
    cluster.settle_original(original.1, "sg:2:1").await;
    for return_id in ["A", "B", "C"] {
        let outcome = send_return(cluster.get_client("bank-2"), original, return_id, 1).await;
        derived_ids.push(outcome.unwrap().id);
    }
    for (bank, original, return_id, expected) in [
        ("bank-2", original, "A", ProblemCode::IdConflict),
        ("bank-2", original, "", ProblemCode::InvalidRequest),
        ("bank-2", ("sg", Uuid::new_v4()), "D", ProblemCode::NotFound),
        ("bank-1", original, "D", ProblemCode::Forbidden),
        ("operator", original, "D", ProblemCode::Forbidden),
        ("bank-3", original, "D", ProblemCode::NotFound),
    ] {
        let error =
            send_return(cluster.get_client(bank), original, return_id, 2).await.unwrap_err();
        assert!(error.has_code(expected), "{bank}: {error}");
    }
    cluster.check_invariants().await;

    // Another ledger derives the same ids, and the bank uses the first two for other requests.
    let cluster = start_cluster(1).await;
    let client = cluster.get_client("bank-2");
    cluster.settle_original(original.1, "sg:2:1").await;
    client
        .send_status_change(&"sg:2:1".into(), AccountAction::Unfreeze, derived_ids[0])
        .await
        .unwrap();
    cluster
        .send_transfer(&TransferRequest {
            id: derived_ids[1],
            ..build_transfer("sg:2:1", "sg:1:1", 5)
        })
        .await;
    for _ in 0..2 {
        let outcome = send_return(client, original, "A", 100).await.unwrap();
        assert_eq!((outcome.id, outcome.status), (derived_ids[2], OutcomeStatus::Settled));
    }
    assert_eq!(send_return(client, original, "B", 1).await.unwrap().reason, EXCEEDS_ORIGINAL);
    cluster.check_invariants().await;
}

async fn wait_for_mode(cluster: &TestCluster, mode: LinkMode) {
    wait_until(&format!("the link is {mode}"), async || {
        cluster.get_link("sg", "fra").await.mode == mode
    })
    .await;
}

/// Cuts the link once it is connected, so that later holds are never sent.
pub async fn start_outage(cluster: &TestCluster) {
    wait_for_mode(cluster, LinkMode::Connected).await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_for_mode(cluster, LinkMode::Autonomous).await;
}

#[tokio::test]
async fn return_of_a_payment_that_an_outage_may_hold_is_not_rejected() {
    let cluster = start_cluster(1).await;
    let payment = Payment::new(BICS[2], BICS[0], 100);
    let message = format_returns(&[format_return("A", &payment, 100)]);
    let send = async || send_message(cluster.get_client("bank-1"), message.clone()).await.unwrap();
    start_outage(&cluster).await;
    cluster.get_client("bank-3").send_iso20022("fra", format_message(&[&payment])).await.unwrap();
    assert_eq!(send().await, ["PDNG AG09"]);
    cluster.controller.heal(None, false).await.unwrap();
    wait_until("a resend returns the payment", async || send().await == ["ACSC"]).await;
    cluster.check_invariants().await;
}

#[tokio::test]
async fn pacs_004_shares_the_bound_with_json() {
    let cluster = start_cluster(1).await;
    let client = cluster.get_client("bank-2");
    let [paid, other, unknown] = [100; 3].map(|amount| Payment::new(BICS[0], BICS[1], amount));
    cluster.send_payments(&[&paid, &other]).await;
    send_return(client, ("sg", paid.uetr), "JSON", 10).await.unwrap();
    let add_element = |id, element: &str| {
        format_return(id, &paid, 1).replace("</TxInf>", &format!("{element}</TxInf>"))
    };
    let format_agent =
        |name, bic| format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>");
    let (transactions, expected): (Vec<_>, Vec<_>) = [
        (format_return("A", &paid, 60), "ACSC"),
        (format_return("A", &paid, 60), "RJCT AM05"),
        (format_return("JSON", &paid, 10), "RJCT AM05"),
        (format_return("B", &paid, 31), "RJCT AM09"),
        (format_return("C", &paid, 0), "RJCT AM01"),
        (format_return("D", &paid, 1).replace(CURRENCY, "EUR"), "RJCT AM03"),
        (format_return("E", &unknown, 1), "PDNG AG09"),
        (add_element("F", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt>"), "RJCT DT04"),
        (add_element("G", "<OrgnlIntrBkSttlmAmt Ccy='JPY'>99</OrgnlIntrBkSttlmAmt>"), "PDNG NARR"),
        (add_element("H", &format_agent("InstdAgt", BICS[2])), "PDNG NARR"),
        (add_element("I", &format_agent("InstgAgt", BICS[2])), "RJCT AG01"),
        (add_element("J", &format_agent("InstdAgt", BICS[0])), "ACSC"),
        (format_return("", &paid, 1), "RJCT FF01"),
    ]
    .into_iter()
    .unzip();
    let message = format_returns(&transactions);
    let flagged = format!("<E><AppHdr><PssblDplct>true</PssblDplct></AppHdr>{message}</E>");
    for message in [&message, &flagged] {
        assert_eq!(send_message(client, message.clone()).await.unwrap(), expected);
    }
    let statuses = send_message(client, flagged.replace(">J<", ">K<")).await.unwrap();
    assert_eq!(statuses[11], "PDNG DUPL", "it is flagged, and has the amount of J");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1129, 0));

    let message = format_returns(&[format_return("Z", &paid, 1)]);
    std::fs::write(cluster.get_directory().join("return.xml"), message).unwrap();
    let text = cluster.run_failing("iso20022 submit return.xml --bank 1").await;
    assert!(text.contains("1 of 1 payments may be unpaid"), "{text}");
    cluster.run_text("iso20022 submit return.xml --bank 2 --output reply.xml").await;
    cluster.run_text("audit verify-receipt reply.xml --trust-root trust-root.json").await;

    let transactions =
        Vec::from_iter((0..65).map(|index| format_return(&format!("R{index}"), &other, 1)));
    let statuses = send_message(client, format_returns(&transactions)).await.unwrap();
    assert_eq!(statuses, [&["ACSC"; 64][..], &["RJCT AM09"]].concat());
    cluster.replay_history().await;
    cluster.check_invariants().await;
}

/// Pays back a JSON transfer with a pacs.004, and a pacs.009 as JSON. Returns the UETR of each, and the
/// entry of its return in the payer's statement.
async fn return_by_other_route(cluster: &TestCluster) -> [(Uuid, String); 2] {
    let transfer = build_transfer("sg:1:1", "sg:2:1", 5);
    cluster.send_transfer(&transfer).await;
    let payment = Payment::new(BICS[0], BICS[1], 5);
    let message = format_message(&[&payment]).replace("FIToFICstmrCdtTrf", "FICdtTrf");
    let bank = cluster.get_client("bank-1");
    let report = bank.send_iso20022("sg", message.replace("pacs.008", "pacs.009")).await.unwrap();
    let id = zledger_iso20022::ReportSummary::parse(&report).unwrap().transactions[0].transfer_id;
    let item = format_return("A", &Payment { uetr: transfer.id, ..payment.clone() }, 5);
    let message = format_returns(&[item.replace("OrgnlUETR", "OrgnlClrSysRef")]);
    let receiver = cluster.get_client("bank-2");
    assert_eq!(send_message(receiver, message).await.unwrap(), ["ACSC"]);
    send_return(receiver, ("sg", id.unwrap()), "B", 5).await.unwrap();
    let statement = cluster.run_text("account statement sg:1:1 --format camt053").await;
    let mut entries = statement.lines().filter(|entry| entry.contains("<RtrInf>"));
    [transfer.id, payment.uetr].map(|uetr| (uetr, entries.next().unwrap().to_owned()))
}

#[tokio::test]
async fn return_by_another_route_is_found_with_the_uetr_of_its_original() {
    let cluster = start_cluster(1).await;
    let entries = return_by_other_route(&cluster).await;
    for (uetr, entry) in entries {
        let ids = format!(
            "OrgnlUETR={uetr} ClrSysRef={}",
            &entry.split("<ClrSysRef>").nth(1).unwrap()[..32]
        );
        assert_eq!(super::queries::send_query(&cluster, "bank-2", &ids, "").await, "ACSC");
    }
}

/// A known issue: the record of such a return has only the transfer id of its original.
#[tokio::test]
#[should_panic(expected = "the entry lacks the UETR")]
async fn statement_has_the_uetr_of_the_original_in_a_return_by_another_route() {
    for (uetr, entry) in return_by_other_route(&start_cluster(1).await).await {
        assert!(entry.contains(&format!("<UETR>{uetr}<")), "the entry lacks the UETR");
    }
}

#[tokio::test]
async fn return_is_not_rejected_after_the_cancellation_of_an_earlier_one() {
    let cluster = start_cluster(1).await;
    let mut originals = Vec::new();
    for _ in 0..20 {
        let original = build_transfer("sg:1:1", "fra:3:1", 2);
        cluster.send_transfer(&original).await;
        originals.push(("fra", original.id));
    }
    wait_until("fra credits all", async || cluster.get_balances("fra:3:1").await.0 == 1040).await;
    start_outage(&cluster).await;
    let bank = cluster.get_client("bank-3");
    wait_until("fra can cancel a new hold", async || {
        let hold = build_transfer("fra:3:1", "sg:1:1", 1);
        cluster.send_transfer(&hold).await;
        bank.cancel_transfer("fra", hold.id).await.is_ok()
    })
    .await;
    for original in originals {
        let first = send_return(bank, original, "A", 2).await.unwrap();
        let (refund, second) = tokio::join!(
            bank.cancel_transfer("fra", first.id),
            send_return(bank, original, "B", 2)
        );
        let (refund, second) = (refund.unwrap().position, second.unwrap());
        let is_earlier =
            (second.position.height, second.position.index) < (refund.height, refund.index);
        assert_eq!(second.reason, EXCEEDS_ORIGINAL.filter(|_| is_earlier), "{refund:?} {second:?}");
    }
}

#[tokio::test]
async fn resend_of_a_return_keeps_its_status_once_another_payment_has_its_transaction_id() {
    let cluster = start_cluster(1).await;
    let return_payment = async |return_id: &str| {
        let transaction = format!(
            "<TxInf><RtrId>{return_id}</RtrId><OrgnlTxId>T</OrgnlTxId>\
             <RtrdIntrBkSttlmAmt Ccy='{CURRENCY}'>40</RtrdIntrBkSttlmAmt></TxInf>"
        );
        send_message(cluster.get_client("bank-2"), format_returns(&[transaction])).await.unwrap()
    };
    let message = format_message(&[&Payment::new(BICS[0], BICS[1], 100)]);
    let (start, rest) = message.split_once("<UETR>").unwrap();
    let message = format!("{start}<TxId>T</TxId>{}", rest.split_once("</UETR>").unwrap().1);
    assert_eq!(send_message(cluster.get_client("bank-1"), message).await.unwrap(), ["ACSC"]);
    assert_eq!(return_payment("A").await, ["ACSC"]);
    let message = format_message(&[&Payment::new("fra:3:1", BICS[1], 100)]);
    let message = message.replace("<UETR>", "<TxId>T</TxId><UETR>");
    cluster.get_client("bank-3").send_iso20022("fra", message).await.unwrap();
    wait_until("it arrives", async || cluster.get_balances("sg:2:1").await.0 == 1160).await;
    assert_eq!(return_payment("A").await, ["ACSC"]);
    assert_eq!(return_payment("B").await, ["PDNG NARR"]);
    assert_eq!(cluster.get_balances("sg:2:1").await, (1160, 0));
}
