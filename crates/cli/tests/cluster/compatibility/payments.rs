//! ISO 20022 payments on a ledger of protocol version 1, and after its activation of version 2.

use std::time::Duration;

use futures_util::future::join_all;
use zledger_client::api::{Reason, TransferRequest, Uuid};

use super::{LOCAL_PAYEE, PAYER, REGIONS, start_set};
use crate::iso20022::payment::{Payment, format_message, send_message};
use crate::iso20022::queries::send_query;
use crate::iso20022::resends::{format_account, format_group, submit_text};
use crate::support::{build_transfer, run_command, wait_until};

#[tokio::test]
async fn payment_keeps_its_outcome_across_the_activation() {
    let cluster = start_set("0.1.0", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    let bank = cluster.get_client("bank-1");
    let long_id = "\u{20ac}".repeat(35);
    let format_with_long_id =
        |payment: &Payment| format_message(&[payment]).replace(">E<", &format!(">{long_id}<"));
    let [settled, rejected, later] = [1, 2, 4].map(|it| Payment::new(PAYER, LOCAL_PAYEE, it));
    let id = Uuid::new_v4();
    let reference = Some(format!("X [pacs.008 digest=0123456789abcdef uetr={id}]"));
    let imitation = TransferRequest { id, reference, ..build_transfer(PAYER, LOCAL_PAYEE, 8) };
    let error = bank.send_transfer(&imitation).await.unwrap_err().to_string();
    assert!(error.contains("protocol version 2"), "{error}");

    let mut overdraft_reasons = Vec::new();
    for is_activated in [false, true] {
        if is_activated {
            let activate = async || {
                run_command(cluster.get_directory(), "admin activate-version 2")
                    .await
                    .status
                    .success()
            };
            wait_until("every region has activated version 2", activate).await;
        }
        assert_eq!(cluster.send_payments(&[&settled]).await, ["ACSC"]);
        assert_eq!(cluster.query_status("bank-1", &settled).await, "ACSC");
        assert_eq!(
            send_message(bank, format_with_long_id(&rejected)).await.unwrap(),
            ["RJCT FF01"]
        );
        let overdraft = build_transfer(PAYER, "sg:2:404", 1_000_000);
        overdraft_reasons.extend(cluster.send_transfer(&overdraft).await.reason);
    }
    assert_eq!(overdraft_reasons, [Reason::AccountNotFound, Reason::InsufficientFunds]);
    assert_eq!(send_message(bank, format_with_long_id(&later)).await.unwrap(), ["ACSC"]);
    cluster.send_transfer(&imitation).await;
    let statement = cluster.run_text(&format!("account statement {PAYER} --format camt053")).await;
    let ids = statement.split("<EndToEndId>").skip(1).map(|rest| rest.split('<').next().unwrap());
    assert_eq!(Vec::from_iter(ids), ["E", &long_id]);
    assert_eq!(statement.matches(&format!("<UETR>{}<", settled.uetr)).count(), 1);
    // The auditor applies each version's rules to its own part of the history.
    let online = "--cluster cluster.json --trust-root trust-root.json --timeout 60";
    cluster.run_text(&format!("audit export --output saved/export {online}")).await;
    cluster.run_text("audit replay saved/export --trust-root trust-root.json").await;
}

#[tokio::test]
async fn statement_of_a_version_1_payment_is_that_of_release_0_1() {
    let cluster = start_set("0.1.0", |_| ()).await;
    assert_eq!(cluster.send_payments(&[&Payment::new(PAYER, LOCAL_PAYEE, 1)]).await, ["ACSC"]);
    for account in [PAYER, LOCAL_PAYEE] {
        let json = cluster.run_text(&format!("account statement {account} --format json")).await;
        assert!(json.contains("E [pacs.008") && !json.contains("iso20022"), "{json}");
        let camt = cluster.run_text(&format!("account statement {account} --format camt053")).await;
        assert!(camt.contains("<EndToEndId>E<"), "{camt}");
    }
}

#[tokio::test]
async fn payment_of_release_0_2_0_is_not_paid_again_under_another_uetr() {
    let cluster = start_set("0.2.0", |_| ()).await;
    let [resend, distinct] = [10, 11].map(|amount| {
        let message = format_message(&[&Payment::new("sg:1:9", "sg:4:1200", amount)]);
        message.replace("</GrpHdr>", "<PssblDplct>true</PssblDplct></GrpHdr>")
    });
    assert_eq!(submit_text(&cluster, &resend).await, "RJCT AM05");
    let bank = cluster.get_client("bank-1").with_retries(false);
    wait_until("the flagged payment is refused", async || {
        let error = send_message(&bank, distinct.clone()).await.unwrap_err();
        error.to_string().contains("before protocol version 3")
    })
    .await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    wait_until("every region has activated version 3", async || {
        run_command(cluster.get_directory(), "admin activate-version 3").await.status.success()
    })
    .await;
    assert_eq!(submit_text(&cluster, &distinct).await, "ACSC");
}

#[tokio::test]
async fn query_with_the_date_of_a_version_2_payment_is_answered() {
    let cluster = start_set("0.2.0", |_| ()).await;
    let [payer, payee] = ["sg:1:72", "sg:2:72"];
    cluster.open_account(payer, 100).await;
    cluster.open_account(payee, 0).await;
    let format_date = |year: u16| format!("<IntrBkSttlmDt>{year}-01-01</IntrBkSttlmDt>");
    let transaction = format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>DATED</TxId></PmtId>\
         <IntrBkSttlmAmt Ccy='JPY'>1</IntrBkSttlmAmt>{}{}{}</CdtTrfTxInf>",
        format_date(2020),
        format_account("DbtrAcct", payer),
        format_account("CdtrAcct", payee),
    );
    assert_eq!(submit_text(&cluster, &format_group("M", &[&transaction])).await, "ACSC");
    for credential in ["bank-1", "bank-2"] {
        for (year, expected) in [(2020, "ACSC"), (2999, "PDNG NARR")] {
            let status =
                send_query(&cluster, credential, "OrgnlTxId=DATED", &format_date(year)).await;
            assert_eq!(status, expected, "{credential} {year}");
        }
    }
}

fn format_payment_without_ids(
    [payer, payee]: [&str; 2],
    end_to_end_id: &str,
    amount: u8,
) -> String {
    let accounts = format_account("DbtrAcct", payer) + &format_account("CdtrAcct", payee);
    format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>{end_to_end_id}</EndToEndId></PmtId>\
         <IntrBkSttlmAmt Ccy='JPY'>{amount}</IntrBkSttlmAmt>{accounts}</CdtTrfTxInf>"
    )
}

#[tokio::test]
async fn version_2_payment_without_ids_is_found_at_the_last_index_of_its_message() {
    let cluster = start_set("0.2.0", |_| ()).await;
    let [payer, payee] = ["sg:1:71", "sg:2:71"];
    cluster.open_account(payer, 100).await;
    cluster.open_account(payee, 0).await;
    let format_transaction =
        |id: &str, amount| format_payment_without_ids([payer, payee], id, amount);
    // The first `EndToEndId` has few records, and the second has them in too many blocks to read.
    for (end_to_end_id, history_count) in [("RARE", 1), ("COMMON", 10)] {
        let [invalid, valid] = [0, 1].map(|amount| format_transaction(end_to_end_id, amount));
        for index in 0..history_count {
            submit_text(&cluster, &format_group(&format!("H-{index}"), &[&valid])).await;
        }
        let original = [vec![&*invalid; 8191], vec![&*valid]].concat();
        assert!(submit_text(&cluster, &format_group("M", &original)).await.ends_with("ACSC"));
        let balances = cluster.get_balances(payee).await;
        assert_eq!(submit_text(&cluster, &format_group("M", &[&valid])).await, "ACSC");
        assert_eq!(cluster.get_balances(payee).await, balances, "the resend is paid");
        for credential in ["bank-1", "bank-2"] {
            for (message_id, expected) in [("M", "PDNG NARR"), ("N", "PDNG AG09")] {
                let ids = format!("OrgnlMsgId={message_id} OrgnlEndToEndId={end_to_end_id}");
                assert_eq!(send_query(&cluster, credential, &ids, "").await, expected, "{ids}");
            }
        }
        assert_eq!(submit_text(&cluster, &format_group("N", &[&valid])).await, "ACSC");
        assert_eq!(cluster.get_balances(payee).await.0, balances.0 + 1);
    }
}

#[tokio::test]
async fn corrected_payroll_does_not_pay_the_version_2_payment_at_its_last_index_again() {
    let cluster = start_set("0.2.0", |_| ()).await;
    let accounts = ["sg:1:73", "sg:2:73"];
    cluster.open_account(accounts[0], 10_000).await;
    cluster.open_account(accounts[1], 0).await;
    // The records of the first payroll are listed, and those of the second are scanned.
    for (name, payment_count, period_count) in [("A", 300, 1), ("B", 10, 20)] {
        let format_payment = |index: usize, amount: u8| {
            format_payment_without_ids(accounts, &format!("{name}-{index}"), amount)
        };
        let payroll = Vec::from_iter((0..payment_count).map(|index| format_payment(index, 1)));
        let payroll = Vec::from_iter(payroll.iter().map(String::as_str));
        for period in 0..period_count {
            submit_text(&cluster, &format_group(&format!("H-{period}"), &payroll)).await;
        }
        let invalid = format_payment(payment_count - 1, 0);
        let original = [vec![&*invalid; 8191], vec![payroll[payment_count - 1]]].concat();
        assert!(submit_text(&cluster, &format_group("M", &original)).await.ends_with("ACSC"));
        for (message_id, expected_count) in [("M", payment_count - 1), ("N", payment_count)] {
            let (balance, _) = cluster.get_balances(accounts[1]).await;
            let statuses = submit_text(&cluster, &format_group(message_id, &payroll)).await;
            assert_eq!(statuses.matches("ACSC").count(), payment_count);
            let paid_count = cluster.get_balances(accounts[1]).await.0 - balance;
            assert_eq!(paid_count as usize, expected_count, "{name} {message_id}");
        }
    }
}

#[tokio::test]
async fn concurrent_messages_with_recurring_end_to_end_ids_settle_before_version_3() {
    let cluster = start_set("0.2.0", |_| ()).await;
    let accounts = ["sg:1:74", "sg:2:74"];
    cluster.open_account(accounts[0], 10_000).await;
    cluster.open_account(accounts[1], 0).await;
    let payments = Vec::from_iter(
        (0..6).map(|it| format_payment_without_ids(accounts, &format!("C-{it}"), 1)),
    );
    let payments = Vec::from_iter(payments.iter().map(String::as_str));
    let bank =
        cluster.get_client("bank-1").with_retries(false).with_timeout(Duration::from_secs(300));
    let messages =
        (0..48).map(|index| send_message(&bank, format_group(&format!("M-{index}"), &payments)));
    for statuses in join_all(messages).await {
        assert_eq!(statuses.unwrap(), ["ACSC"; 6]);
    }
    assert_eq!(cluster.get_balances(accounts[1]).await.0, 6 * 48);
}
