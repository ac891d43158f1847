//! A report says what moved: with repeated ids, duplicate flags, dates and settlement accounts.

use jiff::{SignedDuration, Timestamp};
use zledger_client::api::{
    AdminAction, AdminRequest, DirectoryChange, OutcomeStatus, ProblemCode, TransferRequest, Uuid,
};
use zledger_iso20022::ReportSummary;

use super::payment::{Payment, format_message, send_message};
use super::{BICS, REGIONS, start_cluster};
use crate::support::{TestCluster, build_transfer, wait_until};

/// Returns a message with `count` copies of `payment`, with `ids` in place of the UETR.
fn replace_uetr(payment: &Payment, count: usize, ids: &str) -> String {
    format_message(&vec![payment; count]).replace(&format!("<UETR>{}</UETR>", payment.uetr), ids)
}

async fn send_text(cluster: &TestCluster, message: &str) -> Vec<String> {
    send_message(cluster.get_client("bank-1"), message.to_owned()).await.unwrap()
}

#[tokio::test]
async fn each_payment_that_is_reported_as_settled_is_paid_once() {
    let (cluster, payment) = (start_cluster(1).await, Payment::new(BICS[0], BICS[1], 10));
    let placeholders = replace_uetr(&payment, 2, "<TxId>NOTPROVIDED</TxId>");
    let repeats = replace_uetr(&payment, 2, "<TxId>T-1</TxId>");
    for _ in 0..2 {
        assert_eq!(send_text(&cluster, &placeholders).await, ["RJCT FF01"; 2]);
        assert_eq!(send_text(&cluster, &repeats).await, ["ACSC", "RJCT AM05"]);
        assert_eq!(cluster.get_balances("sg:2:1").await, (1010, 0));
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn flagged_resend_that_gains_a_uetr_is_not_paid_again() {
    let (cluster, payment) = (start_cluster(1).await, Payment::new(BICS[0], BICS[1], 10));
    let original = replace_uetr(&payment, 1, "<TxId>T-1</TxId>");
    assert_eq!(send_text(&cluster, &original).await, ["ACSC"]);
    for (transaction_id, end_to_end_id, expected) in
        [("T-1", ">E<", "RJCT AM05"), ("T-2", ">F<", "ACSC")]
    {
        let ids = format!("<TxId>{transaction_id}</TxId><UETR>{}</UETR>", Uuid::new_v4());
        let message = replace_uetr(&payment, 1, &ids).replace(">E<", end_to_end_id);
        let flagged = format!("<E><AppHdr><PssblDplct>true</PssblDplct></AppHdr>{message}</E>");
        for message in [flagged, message] {
            assert_eq!(send_text(&cluster, &message).await, [expected]);
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (1020, 0));
}

#[tokio::test]
async fn flagged_resend_that_drops_its_uetr_is_not_paid_again() {
    let (cluster, payment) = (start_cluster(1).await, Payment::new(BICS[0], BICS[1], 10));
    let uetr = format!("<UETR>{}</UETR>", payment.uetr);
    for (transaction_id, uetr, expected) in [("T-1", &*uetr, "RJCT AM05"), ("T-2", "", "ACSC")] {
        let [original, resend] = [uetr, ""]
            .map(|uetr| replace_uetr(&payment, 1, &format!("<TxId>{transaction_id}</TxId>{uetr}")));
        assert_eq!(send_text(&cluster, &original).await, ["ACSC"]);
        let flagged = format!("<E><AppHdr><PssblDplct>true</PssblDplct></AppHdr>{resend}</E>");
        for message in [flagged, resend] {
            assert_eq!(send_text(&cluster, &message).await, [expected]);
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, (1020, 0));
}

#[tokio::test]
async fn dates_times_and_the_settlement_account_are_honoured() {
    let cluster = start_cluster(1).await;
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    let add_group_elements = |payment: &Payment, elements: &str| {
        format_message(&[payment]).replace("</GrpHdr>", &format!("{elements}</GrpHdr>"))
    };
    let format_limit = |name: &str, time: Timestamp| {
        let (date, time) = (time.strftime("%F"), time.strftime("%TZ"));
        format!(
            "<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq><{name}>{time}</{name}></SttlmTmReq>"
        )
    };
    let now = Timestamp::from_second(Timestamp::now().as_second()).unwrap();
    let [past, future] = [-1, 1].map(|hours| now + SignedDuration::from_hours(hours));
    for (elements, expected) in
        [(format_limit("FrTm", future), "RJCT DT04"), (format_limit("RjctTm", past), "RJCT TM01")]
    {
        let payment = Payment::new(BICS[0], BICS[2], 10);
        assert_eq!(send_text(&cluster, &add_group_elements(&payment, &elements)).await, [expected]);
        assert_eq!(cluster.query_status("bank-1", &payment).await, expected);
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (1000, 0));

    cluster.open_account("sg:1:2", 50).await;
    let payment = Payment::new(BICS[0], BICS[1], 10);
    let elements = format!(
        "<SttlmInf><SttlmMtd>INDA</SttlmMtd><SttlmAcct><Id><Othr><Id>sg:1:2</Id></Othr></Id>\
         </SttlmAcct></SttlmInf><XpryDtTm>{future}</XpryDtTm>"
    );
    let message = add_group_elements(&payment, &elements);
    assert_eq!(send_text(&cluster, &message).await, ["ACSC"]);
    let late_resend = message.replace(&future.to_string(), &past.to_string());
    assert_eq!(send_text(&cluster, &late_resend).await, ["ACSC"]);
    let transfer =
        cluster.get_client("bank-1").get_transfer("sg", payment.uetr, None).await.unwrap();
    assert_eq!((&*transfer.debit_account, transfer.deadline), ("sg:1:2", Some(future)));
    assert_eq!(cluster.get_balances("sg:1:2").await, (40, 0));
}

#[tokio::test]
async fn ids_reach_the_payee_unchanged_and_text_stays_text() {
    let (cluster, payment) = (start_cluster(1).await, Payment::new(BICS[0], BICS[2], 10));
    let [instruction_id, end_to_end_id, transaction_id] =
        ['a', 'b', 'c'].map(|last| format!("{}{last}", "\u{1f600}".repeat(34)));
    let ids = format!(
        "<InstrId>{instruction_id}</InstrId><EndToEndId>{end_to_end_id}</EndToEndId>\
         <UETR>{}</UETR><TxId>{transaction_id}</TxId>",
        payment.uetr
    );
    let message = replace_uetr(&payment, 1, "").replace("<EndToEndId>E</EndToEndId>", &ids);
    wait_until("the payment settles", async || send_text(&cluster, &message).await == ["ACSC"])
        .await;
    let mut texts = Vec::new();
    for digest in ["00", "0123456789abcdef"] {
        let transfer = build_transfer("sg:1:1", "fra:3:1", 1);
        texts.push(format!("X [pacs.008 digest={digest} uetr={}]", transfer.id));
        let transfer = TransferRequest { reference: texts.last().cloned(), ..transfer };
        cluster.send_transfer(&transfer).await;
        cluster.wait_until_final(&transfer).await;
        assert_eq!(cluster.get_transfer(&transfer).await.iso20022, None);
    }
    let statement = cluster.run_text("account statement fra:3:1 --format camt053").await;
    assert!(statement.contains(&format!("<Refs>{ids}<ClrSysRef>")), "{statement}");
    assert_eq!(statement.matches("<EndToEndId>").count(), 1, "{statement}");
    assert!(texts.iter().all(|text| statement.contains(&format!("<Ustrd>{text}<"))), "{statement}");
    cluster.check_invariants().await;
}

#[tokio::test]
async fn receiving_bank_gets_the_status_of_its_credits_only() {
    let cluster = start_cluster(1).await;
    let [remote, overdraft] =
        [(BICS[2], 10), (BICS[1], 5000)].map(|(bic, amount)| Payment::new(BICS[0], bic, amount));
    let expected = ["ACSC", "RJCT AM04"];
    wait_until("the hold ends", async || {
        cluster.send_payments(&[&remote, &overdraft]).await == expected
    })
    .await;
    assert_eq!(cluster.query_status("bank-2", &overdraft).await, "PDNG AG09");
    assert_eq!(cluster.query_status("bank-2", &remote).await, "PDNG AG09");

    // The unknown ids make the lookup a large one.
    let unknown =
        (0..100).map(|_| format!("<TxInf><OrgnlUETR>{}</OrgnlUETR></TxInf>", Uuid::new_v4()));
    for addition in [String::new(), unknown.collect()] {
        let query =
            remote.format_status_request().replace("</TxInf>", &format!("</TxInf>{addition}"));
        let reply = cluster.get_client("bank-3").send_iso20022("fra", query).await.unwrap();
        let summary = ReportSummary::parse(&reply).unwrap().transactions.remove(0);
        let detail = summary.detail.as_deref();
        assert_eq!((&*summary.status, detail), ("ACSC", Some("an incoming payment from bank 1")));
        assert!(String::from_utf8_lossy(&reply).contains("<DbtrAcct><Id><Othr><Id>sg:1:1<"));
    }
}

#[tokio::test]
async fn saved_report_verifies_only_with_its_own_statuses_and_receipts() {
    let cluster = start_cluster(1).await;
    let [settled, overdraft] = [10, 5000].map(|amount| Payment::new(BICS[0], BICS[1], amount));
    let directory = cluster.get_directory();
    let verify = "audit verify-receipt report.xml --trust-root trust-root.json";
    let message = format_message(&[&settled, &overdraft]);
    let mut report = String::new();
    // The second is another transfer under the same ids, so its receipts are of the originals.
    let resend = message.replace("<PmtId>", "<PmtId><InstrId>I-2</InstrId>");
    for (message, count) in [
        (settled.format_status_request(), 0),
        (message, 2),
        (resend, 2),
        (settled.format_status_request(), 1),
    ] {
        let reply = cluster.get_client("bank-1").send_iso20022("sg", message).await.unwrap();
        std::fs::write(directory.join("report.xml"), &reply).unwrap();
        if count == 0 {
            cluster.run_failing(verify).await;
        } else {
            assert!(
                cluster.run_text(verify).await.contains(&format!("verified results: {count};"))
            );
            report = String::from_utf8(reply.to_vec()).unwrap();
        }
    }
    let rejected = report.replace("ACSC", "RJCT");
    for (forgery, expected) in [
        (rejected.replace("<Status>settled", "<Status>rejected"), "status"),
        (rejected, "the status contradicts"),
        (report.replace("Receipts", "Other"), "receipt"),
        (report.replace("Outcome", "Other"), "no receipt"),
    ] {
        std::fs::write(directory.join("report.xml"), forgery).unwrap();
        let output = cluster.run_failing(verify).await;
        assert!(output.contains(expected), "{output}");
    }
}

#[tokio::test]
async fn message_is_not_sent_with_the_credential_of_another_bank() {
    let cluster = start_cluster(1).await;
    let message = format_message(&[&Payment::new(BICS[1], BICS[0], 10)]);
    std::fs::write(cluster.get_directory().join("message.xml"), message).unwrap();
    let output =
        cluster.run_failing("iso20022 submit message.xml --bank 1 --credential bank-2").await;
    assert!(output.contains("--bank is 1") && output.contains("belongs to bank-2"), "{output}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1000, 0));
    cluster.run_text("iso20022 submit message.xml --bank 2 --credential bank-2").await;
}

#[tokio::test]
async fn settlement_time_of_a_held_payment_follows_the_outage() {
    let (cluster, payment) = (start_cluster(1).await, Payment::new(BICS[0], BICS[2], 10));
    let query_time = async |bank, region| {
        let report =
            cluster.get_client(bank).send_iso20022(region, payment.format_status_request());
        ReportSummary::parse(&report.await.unwrap()).unwrap().transactions[0].settlement_time
    };
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    assert_eq!(cluster.send_payments(&[&payment]).await, ["PDNG"]);
    assert_eq!(query_time("bank-1", "sg").await, None);
    let heal_time = jiff::Timestamp::now();
    cluster.controller.heal(Some(REGIONS), false).await.unwrap();
    let payer_time =
        crate::support::wait_for_value("it settles", async || query_time("bank-1", "sg").await)
            .await;
    let credit_time = query_time("bank-3", "fra").await.unwrap();
    assert!(heal_time.as_millisecond() <= credit_time.as_millisecond());
    assert_eq!(payer_time, credit_time);
    // The payer's region knows only the time of the release.
    cluster.controller.cut(Some(REGIONS), false).await.unwrap();
    assert_eq!(query_time("bank-1", "sg").await, None);
}

#[tokio::test]
async fn api_refuses_an_unusable_default_account_in_every_region() {
    let cluster = start_cluster(1).await;
    let treasury = cluster.get_client("treasury");
    let build_command = |account: &str, currency: &str, skip_account_check| {
        let (account, currency) = (account.into(), currency.into());
        let changes =
            vec![DirectoryChange::SetSettlementAccount { account, currency, skip_account_check }];
        AdminRequest { id: Uuid::new_v4(), action: AdminAction::ChangeDirectory { changes } }
    };
    cluster.open_account("sg:2:2", 0).await;
    let first = build_command("sg:2:2", "JPY", false);
    let outcome = treasury.send_admin_command("sg", &first).await.unwrap();
    cluster.run_text("admin bank set 2 --settlement-account JPY=sg:2:1").await;
    cluster.run_text("account close sg:2:2").await;
    let resent = treasury.send_admin_command("sg", &first).await.unwrap();
    assert_eq!((resent.status, resent.position), (OutcomeStatus::Settled, outcome.position));

    let height = cluster.get_newest_status("sg").await.height;
    let checkpoint = cluster
        .wait_for_checkpoint("fra", |checkpoint| {
            checkpoint.heads.get("sg").is_some_and(|head| head.height >= height)
        })
        .await;
    wait_until("fra has mirrored the closed account", async || {
        cluster.get_newest_status("fra").await.readable_checkpoint >= checkpoint.number
    })
    .await;
    for region in REGIONS {
        let directory = treasury.get_directory(region).await.unwrap();
        for (account, currency, expected) in [
            ("sg:2:404", "JPY", "does not exist"),
            ("sg:2:1", "EUR", "is in JPY, not EUR"),
            ("sg:2:2", "JPY", "is closed"),
        ] {
            let command = build_command(account, currency, false);
            let error = treasury.send_admin_command(region, &command).await.unwrap_err();
            let is_expected = error.to_string().contains(expected);
            assert!(is_expected && error.has_code(ProblemCode::InvalidRequest), "{error}");
        }
        assert_eq!(treasury.get_directory(region).await.unwrap(), directory);
        let command = build_command("sg:2:404", "JPY", true);
        treasury.send_admin_command(region, &command).await.unwrap();
        assert_ne!(treasury.get_directory(region).await.unwrap(), directory);
    }
}
