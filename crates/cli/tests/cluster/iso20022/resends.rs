//! A payment is paid once, whichever ids its resend has and whichever of the two arrives first.

use futures_util::future::join_all;
use zledger_client::{
    Error,
    api::{LinkMode, LinkRoute, Uuid},
};
use zledger_iso20022::{ReportSummary, TransactionSummary};
use zledger_testbed::{ReplicaName, relay::LinkConditions};

use super::cancellation::format_cancellation;
use super::payment::{Payment, format_message, list_statuses, send_message};
use super::returns::start_outage;
use super::{BICS, start_cluster};
use crate::support::{CURRENCY, TestCluster, wait_for_value, wait_until};

/// Returns a payment of 1 yen from bank 1 to bank 2. `ids` has words such as `TxId=T-1`, and the
/// word `UETR` stands for a new one.
pub fn format_transaction(ids: &str) -> String {
    let format_id = |word: &str| {
        let uetr = Uuid::new_v4().to_string();
        let (name, value) = word.split_once('=').unwrap_or((word, &uetr));
        format!("<{name}>{value}</{name}>")
    };
    format!(
        "<CdtTrfTxInf><PmtId>{}</PmtId><IntrBkSttlmAmt Ccy='{CURRENCY}'>1</IntrBkSttlmAmt>{}{}\
         <Cdtr><Nm>Erika</Nm></Cdtr></CdtTrfTxInf>",
        String::from_iter(ids.split_whitespace().map(format_id)),
        format_agent("DbtrAgt", BICS[0]),
        format_agent("CdtrAgt", BICS[1]),
    )
}

pub fn format_agent(name: &str, bic: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>")
}

pub fn format_account(name: &str, id: &str) -> String {
    format!("<{name}><Id><Othr><Id>{id}</Id></Othr></Id></{name}>")
}

pub fn format_group(message_id: &str, transactions: &[&str]) -> String {
    format!(
        "<FIToFICstmrCdtTrf><GrpHdr><MsgId>{message_id}</MsgId><NbOfTxs>{}</NbOfTxs></GrpHdr>{}\
         </FIToFICstmrCdtTrf>",
        transactions.len(),
        transactions.concat()
    )
}

pub fn format_payment(message_id: &str, ids: &str) -> String {
    format_group(message_id, &[&format_transaction(ids)])
}

pub fn add_flag(message: &str) -> String {
    format!("<E><AppHdr><PssblDplct>true</PssblDplct></AppHdr>{message}</E>")
}

/// Sends `message` from bank 1, and returns its statuses.
pub async fn submit_text(cluster: &TestCluster, message: &str) -> String {
    send_message(cluster.get_client("bank-1"), message.to_owned()).await.unwrap().join(", ")
}

/// Returns an original, its flagged resend and the status of the later one, for each way of dropping,
/// adding or replacing an id.
fn list_changed_resends(prefix: &str) -> Vec<([String; 2], &'static str)> {
    let changes = [
        (["EndToEndId=# TxId=# UETR", "EndToEndId=# TxId=#"], "RJCT AM05"),
        (["EndToEndId=# TxId=#", "EndToEndId=# TxId=# UETR"], "RJCT AM05"),
        (["EndToEndId=# TxId=#", "EndToEndId=# UETR"], "PDNG DUPL"),
        (["EndToEndId=# TxId=# UETR", "EndToEndId=# TxId=# UETR"], "PDNG DUPL"),
        (["EndToEndId=# UETR", "EndToEndId=# UETR"], "PDNG DUPL"),
        (["EndToEndId=# TxId=#", "EndToEndId=# TxId=#B"], "PDNG DUPL"),
        (
            ["EndToEndId=NOTPROVIDED InstrId=# UETR", "EndToEndId=NOTPROVIDED InstrId=# UETR"],
            "PDNG DUPL",
        ),
    ];
    let format_pair = |(index, (ids, status)): (usize, ([&str; 2], _))| {
        let name = format!("{prefix}-{index}");
        let [original, resend] =
            ids.map(|ids| format_payment(&name, &ids.replace('#', &name)).replace("Erika", &name));
        ([original, add_flag(&resend)], status)
    };
    changes.into_iter().enumerate().map(format_pair).collect()
}

#[tokio::test]
async fn flagged_resend_with_other_ids_is_paid_once_in_either_order() {
    let (cluster, mut balance) = (start_cluster(1).await, 1000);
    let reversed = list_changed_resends("B")
        .into_iter()
        .map(|([first, second], status)| ([second, first], status));
    for ([first, second], status) in list_changed_resends("A").into_iter().chain(reversed) {
        for _ in 0..2 {
            assert_eq!(submit_text(&cluster, &first).await, "ACSC", "{first}");
            assert_eq!(submit_text(&cluster, &second).await, status, "{second}");
        }
        balance += 1;
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (balance, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn flagged_resend_that_races_with_its_original_is_paid_once() {
    let (cluster, mut balance) = (start_cluster(3).await, 1000);
    let create_client =
        |index| cluster.pin_client("bank-1", &ReplicaName::new("sg", index)).with_retries(true);
    let clients = [0, 1, 2].map(create_client);
    for round in 0..6 {
        for (pair, status) in list_changed_resends(&format!("R{round}")) {
            let sends = (0..2).map(|it| send_message(&clients[(round + it) % 3], pair[it].clone()));
            let mut statuses =
                Vec::from_iter(join_all(sends).await.into_iter().flat_map(Result::unwrap));
            statuses.sort();
            assert_eq!(statuses, ["ACSC", status], "{pair:?}");
            balance += 1;
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (balance, 0));
}

#[tokio::test]
async fn reordered_resend_that_races_with_its_original_is_settled() {
    let cluster = start_cluster(3).await;
    let create_client =
        |index| cluster.pin_client("bank-1", &ReplicaName::new("sg", index)).with_retries(true);
    let clients = [0, 1, 2].map(create_client);
    for round in 0..100 {
        let ids = ["EndToEndId=NONE UETR".to_owned(), format!("EndToEndId=NONE TxId=T-{round}")];
        let [first, second] = ids.map(|ids| format_transaction(&ids));
        let send = async |index: usize| {
            let order =
                if index.is_multiple_of(2) { [&*first, &second] } else { [&*second, &first] };
            tokio::time::sleep(std::time::Duration::from_millis(index as u64)).await;
            send_message(&clients[index % 3], format_group(&format!("M-{round}"), &order))
                .await
                .unwrap()
        };
        assert_eq!(join_all((0..8).map(send)).await.concat(), ["ACSC"; 16]);
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (1200, 0));
}

#[tokio::test]
async fn distinct_payments_settle_although_they_share_ids() {
    let cluster = start_cluster(1).await;
    let messages =
        Vec::from_iter((0..20).map(|_| format_payment("M", "EndToEndId=E TxId=T InstrId=1 UETR")));
    assert_eq!(join_all(messages.iter().map(|it| submit_text(&cluster, it))).await, ["ACSC"; 20]);
    for message in [
        format_payment("M-1", "EndToEndId=RENT InstrId=1 TxId=T-1"),
        format_payment("M-2", "EndToEndId=RENT InstrId=1 TxId=T-2"),
        add_flag(&format_payment("M-3", "EndToEndId=WAGE TxId=T-3 InstrId=1 UETR")),
        format_payment("M-4", "EndToEndId=BONUS InstrId=1 TxId=T-4 UETR"),
        add_flag(&format_payment("M-5", "EndToEndId=FEE UETR")),
        format_payment("M-6", "EndToEndId=NOTPROVIDED UETR"),
        add_flag(&format_payment("M-7", "EndToEndId=NOTPROVIDED UETR").replace("Erika", "Max")),
    ] {
        assert_eq!(submit_text(&cluster, &message).await, "ACSC", "{message}");
    }
    // A flagged resend completes a message of which only the first payments were recorded.
    let transactions = Vec::from_iter((0..30).map(|_| format_transaction("EndToEndId=BATCH UETR")));
    let transactions = Vec::from_iter(transactions.iter().map(String::as_str));
    submit_text(&cluster, &format_group("M-8", &transactions[..20])).await;
    submit_text(&cluster, &add_flag(&format_group("M-8", &transactions))).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (1057, 0));
}

#[tokio::test]
async fn flagged_resend_of_a_rejected_payment_is_not_paid() {
    let cluster = start_cluster(1).await;
    let format_large_payment = |ids| format_payment("M", ids).replace(">1</Intr", ">1001</Intr");
    let original = format_large_payment("EndToEndId=E TxId=T");
    assert_eq!(submit_text(&cluster, &original).await, "RJCT AM04");
    cluster.fund_accounts(&["sg:1:1".into()], 1).await;
    let [resend, correction] =
        ["EndToEndId=E TxId=T UETR", "EndToEndId=E TxId=U UETR"].map(format_large_payment);
    assert_eq!(submit_text(&cluster, &add_flag(&resend)).await, "RJCT AM05");
    assert_eq!(submit_text(&cluster, &correction).await, "ACSC");
}

#[tokio::test]
async fn edited_message_pays_each_of_its_payments_once() {
    let cluster = start_cluster(1).await;
    for (index, (ids, invalid_count)) in [("UETR", 1), ("TxId=#", 500)].into_iter().enumerate() {
        let message_id = &*format!("M-{index}");
        let [first, second] =
            ["1", "2"].map(|it| format!("EndToEndId=NOTPROVIDED {}", ids.replace('#', it)));
        let (first, second) = (&*format_transaction(&first), &*second);
        let (second, invalid) =
            (&*format_transaction(second), first.replace(">1</Intr", ">0.5</Intr"));
        let original = [vec![&*invalid; invalid_count], vec![second]].concat();
        let statuses = submit_text(&cluster, &format_group(message_id, &original)).await;
        assert!(statuses.ends_with("RJCT AM12, ACSC"), "{statuses}");
        let (start, _) = cluster.get_balances("sg:2:1").await;
        for (transactions, increase) in
            [(&[second][..], 0), (&[second, first], 1), (&[first, second], 1), (&[second], 1)]
        {
            let statuses = submit_text(&cluster, &format_group(message_id, transactions)).await;
            assert_eq!(statuses, vec!["ACSC"; transactions.len()].join(", "), "{message_id}");
            assert_eq!(cluster.get_balances("sg:2:1").await.0, start + increase, "{message_id}");
        }
    }
}

#[tokio::test]
async fn payment_without_uetr_and_transaction_id_is_not_paid() {
    let cluster = start_cluster(1).await;
    for ids in ["EndToEndId=E", "EndToEndId=NOTPROVIDED InstrId=1", "EndToEndId=E TxId=NOTPROVIDED"]
    {
        let message = format_payment("M", ids);
        for message in [add_flag(&message), message] {
            assert_eq!(submit_text(&cluster, &message).await, "RJCT FF01", "{ids}");
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (1000, 0));
}

#[tokio::test]
async fn region_that_has_credited_a_payment_does_not_pay_it_again() {
    let cluster = start_cluster(1).await;
    cluster.open_account("fra:1:1", 10).await;
    cluster.run_text("admin bank set 1 --debit-scope any").await;
    let [original, other] = ["EndToEndId=E TxId=T UETR", "EndToEndId=E TxId=T"]
        .map(|ids| format_payment("M", ids).replace(BICS[1], BICS[2]));
    wait_until("the payment settles", async || submit_text(&cluster, &original).await == "ACSC")
        .await;
    for (resend, expected) in [(original, "DUPL"), (add_flag(&other), "AM05")] {
        let resend = resend.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
        let report = cluster.get_client("bank-1").send_iso20022("fra", resend).await.unwrap();
        let reason = ReportSummary::parse(&report).unwrap().transactions.remove(0).reason;
        assert_eq!(reason.as_deref(), Some(expected));
    }
    assert_eq!(cluster.get_balances("fra:3:1").await, (1001, 0));
}

#[tokio::test]
async fn resend_may_have_another_schema_version_but_no_other_transaction_id() {
    let cluster = start_cluster(1).await;
    let organization = "<Id><OrgId><AnyBIC>DDDDDEFF</AnyBIC></OrgId></Id></Cdtr>";
    for (index, ids) in
        ["EndToEndId=E TxId=T-1 UETR", "EndToEndId=F TxId=T-1 UETR"].iter().enumerate()
    {
        let new = format_payment("M", ids).replace("</Cdtr>", organization);
        let versions = [new.replace("BICFI>", "BIC>").replace("AnyBIC>", "BICOrBEI>"), new];
        assert_eq!(submit_text(&cluster, &versions[index]).await, "ACSC");
        assert_eq!(
            submit_text(&cluster, &versions[index].replace("T-1", "T-2")).await,
            "RJCT AM05"
        );
        assert_eq!(submit_text(&cluster, &versions[1 - index]).await, "ACSC");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (1002, 0));
}

#[tokio::test]
async fn malformed_message_copy_and_advice_leave_their_id_unused() {
    let cluster = start_cluster(1).await;
    let (customer, institution) = ("FIToFICstmrCdtTrf", "FICdtTrf");
    for (message_name, ids, addition, expected) in [
        (customer, "EndToEndId=A UETR", "<SttlmInf/><SttlmInf/>", "RJCT FF01"),
        (customer, "EndToEndId=B UETR", "<SttlmTmReq>12:00:00</SttlmTmReq>", "RJCT FF01"),
        (customer, "EndToEndId=C UETR", "<CpyDplct>COPY</CpyDplct>", "RJCT AG03"),
        (customer, "EndToEndId=D TxId=D", "<CpyDplct>CODU</CpyDplct>", "RJCT AG03"),
        (
            institution,
            "EndToEndId=E UETR",
            "<SttlmInf><SttlmMtd>COVE</SttlmMtd></SttlmInf>",
            "RJCT AG03",
        ),
    ] {
        let message = format_payment("M", ids).replace(customer, message_name);
        let other = message.replace("</GrpHdr>", &format!("{addition}</GrpHdr>"));
        assert_eq!(submit_text(&cluster, &other).await, expected, "{addition}");
        assert_eq!(submit_text(&cluster, &message).await, "ACSC", "{addition}");
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (1005, 0));
}

/// Pays within `sg`, and returns a flagged resend that debits an account in `fra`.
async fn prepare_remote_resend(cluster: &TestCluster) -> String {
    let original = format_payment("M", &format!("EndToEndId={} UETR", Uuid::new_v4().simple()));
    assert_eq!(submit_text(cluster, &original).await, "ACSC");
    let resend = add_flag(&original).replace(BICS[1], BICS[2]);
    resend.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"))
}

async fn submit_to_other_region(
    cluster: &TestCluster,
    message: &str,
) -> Result<TransactionSummary, Error> {
    let client = cluster.get_client("bank-1").with_retries(false);
    let report = client.send_iso20022("fra", message.to_owned()).await?;
    Ok(ReportSummary::parse(&report).unwrap().transactions.remove(0))
}

/// Starts a cluster in which bank 1 may debit any region, and whose link stays connected whatever its
/// delay is.
async fn start_connected_cluster(replica_count: u8) -> TestCluster {
    let cluster = start_cluster(replica_count).await;
    cluster.open_account("fra:1:1", 100_000).await;
    cluster.run_text("admin bank set 1 --debit-scope any").await;
    let thresholds = "--silence-timeout-ms 3600000 --rtt-window-ms 3600000 --enter-rtt-ms 2000";
    cluster.run_text(&format!("admin set-link {thresholds}")).await;
    wait_until("the link is connected", async || {
        cluster.get_link("fra", "sg").await.mode == LinkMode::Connected
    })
    .await;
    cluster
}

/// Returns the first answer to `message` that is not HTTP 503.
async fn wait_for_remote_status(cluster: &TestCluster, message: &str) -> String {
    let summary =
        wait_for_value("fra answers", async || submit_to_other_region(cluster, message).await.ok())
            .await;
    summary.reason.unwrap_or(summary.status)
}

/// Resends `message` until its `DUPL` names the original, and not a region that has not answered.
async fn wait_for_remote_original(cluster: &TestCluster, message: &str) {
    wait_until("fra finds the original in sg", async || {
        submit_to_other_region(cluster, message).await.is_ok_and(|summary| {
            assert_eq!(summary.reason.as_deref(), Some("DUPL"));
            summary.detail.unwrap().contains("query it there")
        })
    })
    .await;
    assert_eq!(cluster.get_balances("fra:1:1").await, (100_000, 0));
}

#[tokio::test]
async fn connected_region_is_asked_for_the_original_of_a_flagged_payment() {
    let cluster = start_connected_cluster(1).await;
    for rtt_ms in [10.0, 1500.0] {
        let link = cluster.controller.get_link(super::REGIONS).await.unwrap();
        cluster
            .controller
            .set_link(super::REGIONS, LinkConditions { rtt_ms, ..link })
            .await
            .unwrap();
        let resend = prepare_remote_resend(&cluster).await;
        wait_for_remote_original(&cluster, &resend).await;
        let ids = format!("EndToEndId={} UETR", Uuid::new_v4().simple());
        let new = add_flag(&format_payment("N", &ids));
        wait_until("a new payment settles", async || submit_text(&cluster, &new).await == "ACSC")
            .await;
    }
}

#[tokio::test]
async fn remote_lookup_takes_a_detour_or_a_slow_autonomous_link() {
    let cluster = super::start_cluster_in_regions(&["sg", "fra", "va"], 1).await;
    cluster.open_account("fra:1:1", 100_000).await;
    cluster.run_text("admin bank set 1 --debit-scope any").await;
    let check_lookups = async |route| {
        wait_until(&format!("the autonomous link has the route {route}"), async || {
            let link = cluster.get_link("sg", "fra").await;
            (link.mode, link.route) == (LinkMode::Autonomous, Some(route))
        })
        .await;
        let ids = format!("EndToEndId={} UETR", Uuid::new_v4().simple());
        let new = add_flag(&format_payment("N", &ids));
        wait_until("a new payment settles", async || submit_text(&cluster, &new).await == "ACSC")
            .await;
        wait_for_remote_original(&cluster, &prepare_remote_resend(&cluster).await).await;
    };
    cluster.controller.cut(Some(super::REGIONS), false).await.unwrap();
    check_lookups(LinkRoute::Detour).await;

    cluster.run_text("admin detour off").await;
    let link = cluster.controller.get_link(super::REGIONS).await.unwrap();
    let slow_link = LinkConditions { rtt_ms: 700.0, ..link };
    cluster.controller.set_link(super::REGIONS, slow_link).await.unwrap();
    cluster.controller.heal(None, false).await.unwrap();
    check_lookups(LinkRoute::Direct).await;
}

#[tokio::test]
async fn flagged_payment_is_withheld_while_another_region_is_silent_or_cut_off() {
    let cluster = start_connected_cluster(1).await;
    let resend = prepare_remote_resend(&cluster).await;
    let replica = cluster.wait_for_leader("sg", None).await;
    cluster.controller.pause(&replica).await.unwrap();
    assert_eq!(wait_for_remote_status(&cluster, &resend).await, "DUPL");
    cluster.controller.resume(&replica).await.unwrap();
    wait_for_remote_original(&cluster, &resend).await;

    cluster.run_text("admin set-link --silence-timeout-ms 3000").await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("fra", "sg").await.mode == LinkMode::Autonomous
    })
    .await;
    assert_eq!(wait_for_remote_status(&cluster, &resend).await, "DUPL");
    assert_eq!(cluster.get_balances("fra:3:1").await, (1000, 0));
    let new = prepare_remote_resend(&cluster).await.replace(">true<", ">false<");
    // This scope accepts that an unflagged resend in another region is paid again.
    assert_eq!(wait_for_remote_status(&cluster, &new).await, "ACSC");
}

#[tokio::test]
async fn disconnected_regions_pay_one_uetr_once() {
    let cluster = start_cluster(1).await;
    cluster.open_account("fra:1:1", 1).await;
    let output =
        cluster.run_failing("admin bank set 1 --debit-scope any --credential operator").await;
    assert!(output.contains("HTTP 403"), "{output}");
    cluster.controller.cut(Some(super::REGIONS), false).await.unwrap();
    let resend = prepare_remote_resend(&cluster).await;
    for message in [resend.replace(">true<", ">false<"), resend] {
        assert_eq!(wait_for_remote_status(&cluster, &message).await, "NARR");
    }
    assert_eq!(cluster.get_balances("fra:1:1").await, (1, 0));
}

#[tokio::test]
async fn remote_lookup_finds_a_cancelled_payment() {
    let cluster = start_cluster(1).await;
    cluster.open_account("fra:1:1", 100_000).await;
    cluster.run_text("admin bank set 1 --debit-scope any").await;
    start_outage(&cluster).await;
    let original = Payment::new(BICS[0], BICS[2], 10);
    assert_eq!(cluster.send_payments(&[&original]).await, ["PDNG"]);
    let cancellation = format_cancellation(&[&original]);
    let report = cluster.get_client("bank-1").send_iso20022("fra", cancellation.clone()).await;
    assert_eq!(list_statuses(&report.unwrap()), ["RJCR NOOR"]);
    assert_eq!(submit_text(&cluster, &cancellation).await, "ACCR");

    cluster.controller.heal(None, false).await.unwrap();
    let resend = Payment { debtor: "fra:1:1".into(), ..original.clone() };
    wait_for_remote_original(&cluster, &add_flag(&format_message(&[&resend]))).await;
    let renewed = add_flag(&format_message(&[&Payment { uetr: Uuid::new_v4(), ..resend }]));
    let original_id = original.uetr.simple().to_string();
    wait_until("fra finds the original by its keys", async || {
        let summary = submit_to_other_region(&cluster, &renewed).await;
        summary.is_ok_and(|summary| summary.detail.unwrap().contains(&original_id))
    })
    .await;
    assert_eq!(cluster.send_payments(&[&original]).await, ["RJCT DS02"]);
    assert_eq!(cluster.get_balances("fra:3:1").await, (1000, 0));
}

#[tokio::test]
async fn connected_regions_pay_one_unflagged_uetr_once() {
    const PAYMENT_COUNT: u64 = 10;
    let cluster = start_connected_cluster(3).await;
    let link = cluster.controller.get_link(super::REGIONS).await.unwrap();
    let slow_link = LinkConditions { rtt_ms: 100.0, ..link };
    cluster.controller.set_link(super::REGIONS, slow_link).await.unwrap();
    for _ in 0..PAYMENT_COUNT {
        let original = format_payment("M", "EndToEndId=E UETR");
        let copy = original.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
        let (status, copy_status) =
            tokio::join!(submit_text(&cluster, &original), wait_for_remote_status(&cluster, &copy));
        assert!(status != "ACSC" || copy_status == "DUPL", "one UETR is paid in two regions");
        wait_until("one region has the payment", async || {
            submit_text(&cluster, &original).await == "ACSC"
                || wait_for_remote_status(&cluster, &copy).await == "ACSC"
        })
        .await;
    }
    wait_until("no hold is open", async || cluster.get_balances("fra:1:1").await.1 == 0).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, (1000 + PAYMENT_COUNT, 0));
    for index in 0..3 {
        let client = cluster.pin_client("bank-1", &zledger_testbed::ReplicaName::new("sg", index));
        let message = format_payment("M", "EndToEndId=E UETR");
        wait_until("a payment settles through each replica", async || {
            let statuses = super::payment::send_message(&client, message.clone()).await;
            statuses.is_ok_and(|statuses| statuses == ["ACSC"])
        })
        .await;
    }

    // The scope `home` does not hide the earlier payments of `fra`.
    let original = format_payment("M", "EndToEndId=E UETR").replace(BICS[1], BICS[2]);
    let copy = original.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
    wait_until("fra pays", async || wait_for_remote_status(&cluster, &copy).await == "ACSC").await;
    cluster.run_text("admin bank set 1 --debit-scope home").await;
    assert_eq!(submit_text(&cluster, &original).await, "PDNG DUPL");
}

/// Pays within `sg`, and returns a copy without a flag that debits an account in `fra`.
async fn prepare_unflagged_copy(cluster: &TestCluster) -> String {
    let original = format_payment("M", "EndToEndId=E UETR");
    wait_until("sg pays", async || {
        let statuses = send_message(cluster.get_client("bank-1"), original.clone()).await;
        statuses.is_ok_and(|statuses| statuses == ["ACSC"])
    })
    .await;
    let copy = original.replace(BICS[1], BICS[2]);
    copy.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"))
}

#[tokio::test]
async fn new_leader_asks_for_the_original_over_a_slow_link() {
    let cluster = start_connected_cluster(3).await;
    let copy = prepare_unflagged_copy(&cluster).await;
    // The long timeout keeps a loaded machine from turning the handover into an outage.
    cluster
        .run_text(
            "admin set-link --silence-timeout-ms 60000 --rtt-window-ms 1000 --enter-rtt-ms 500",
        )
        .await;
    let link = cluster.controller.get_link(super::REGIONS).await.unwrap();
    let slow_link = LinkConditions { rtt_ms: 700.0, ..link };
    cluster.controller.set_link(super::REGIONS, slow_link).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("fra", "sg").await.mode == LinkMode::Autonomous
    })
    .await;
    for replica in 0..3 {
        cluster.run_text(&format!("admin transfer-leadership fra {replica}")).await;
        wait_for_remote_original(&cluster, &copy).await;
    }
}

/// A known issue: the scope `any` lets a region pay while it cannot ask the others.
#[tokio::test]
#[should_panic(expected = "one UETR is paid in two regions")]
async fn disconnected_regions_pay_one_uetr_once_under_the_scope_any() {
    let cluster = start_cluster(1).await;
    cluster.open_account("fra:1:1", 1).await;
    cluster.run_text("admin bank set 1 --debit-scope any").await;
    start_outage(&cluster).await;
    wait_for_remote_status(&cluster, &prepare_unflagged_copy(&cluster).await).await;
    assert_eq!(cluster.get_balances("fra:1:1").await, (1, 0), "one UETR is paid in two regions");
}

#[tokio::test]
async fn message_that_was_sent_to_the_wrong_region_is_paid_at_once_in_the_right_one() {
    let cluster = start_connected_cluster(1).await;
    let message = format_payment("M", "EndToEndId=E UETR")
        .replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
    let error = send_message(cluster.get_client("bank-1"), message.clone()).await.unwrap_err();
    assert!(error.has_code(zledger_client::api::ProblemCode::WrongRegion), "{error}");
    let client = cluster.get_client("bank-1").with_retries(false);
    wait_until("fra accepts it", async || {
        match client.send_iso20022("fra", message.clone()).await {
            Ok(_) => true,
            Err(error) => {
                assert!(!error.to_string().contains("is recording an id"), "{error}");
                false
            }
        }
    })
    .await;
    wait_until("it settles", async || wait_for_remote_status(&cluster, &message).await == "ACSC")
        .await;
}

#[tokio::test]
async fn scope_any_is_refused_until_the_home_region_has_it() {
    let cluster = start_cluster(1).await;
    let command = "admin bank set 1 --debit-scope any --region";
    cluster.run_failing(&format!("{command} fra --timeout 5")).await;
    let banks = cluster.get_client("operator").get_directory("fra").await.unwrap().banks;
    assert!(banks.iter().all(|bank| bank.debit_scope.is_none()));
    for region in super::REGIONS {
        cluster.run_text(&format!("{command} {region}")).await;
    }
}
