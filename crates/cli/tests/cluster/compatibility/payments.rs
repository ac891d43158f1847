//! ISO 20022 payments that earlier releases recorded are not paid again.
//!
//! The set `0.1.0-payments` was written by release 0.1.0, and `0.3.0-payments` continues it with
//! releases 0.2.0 and 0.3.0, each at its own protocol version. `saved/VERSION-NAME.xml` has the messages.

use zledger_client::api::{AdminAction, AdminRequest, LinkMode, Reason, TransferRequest, Uuid};
use zledger_iso20022::ReportSummary;
use zledger_testbed::ReplicaName;

use super::{LOCAL_PAYEE, PAYER, REGIONS, start_set};
use crate::iso20022::cancellation::format_cancellation;
use crate::iso20022::payment::{Payment, format_message, list_statuses, send_message};
use crate::iso20022::queries::send_query;
use crate::iso20022::resends::{add_flag, submit_text};
use crate::iso20022::returns::{format_return, format_returns};
use crate::support::{TestCluster, build_transfer, run_command, wait_until};

/// Connects the regions, and activates `version`.
async fn activate_version(cluster: &TestCluster, version: u8) {
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    let command = format!("admin activate-version {version}");
    wait_until("every region has activated the version", async || {
        run_command(cluster.get_directory(), &command).await.status.success()
    })
    .await;
}

/// Waits until `sg` gets answers from `fra`, without which a copy is `PDNG`.
async fn wait_for_other_region(cluster: &TestCluster) {
    let message = format_message(&[&Payment::new(PAYER, LOCAL_PAYEE, 999)]);
    let copy = message.replace("</GrpHdr>", "<CpyDplct>COPY</CpyDplct></GrpHdr>");
    wait_until("fra answers", async || submit_text(cluster, &copy).await == "RJCT AG03").await;
}

async fn cut_link(cluster: &TestCluster) {
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == LinkMode::Autonomous
    })
    .await;
}

/// Returns the banks of `sg` whose new payments need an answer from `fra`.
async fn list_checked_banks(cluster: &TestCluster) -> Vec<u16> {
    let directory = cluster.get_client("operator").get_directory("sg").await.unwrap();
    directory.checked_regions.into_keys().collect()
}

/// Opens `0.3.0-payments` at version 4, once `sg` has recorded that `fra` has debited only its bank 2.
async fn start_activated_set() -> TestCluster {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    activate_version(&cluster, 4).await;
    wait_until("fra has answered", async || list_checked_banks(&cluster).await == [2]).await;
    cluster
}

/// Opens `0.3.0-payments`, and activates version 4 in `sg` after a rollback has stopped `fra`.
async fn start_set_with_stopped_region() -> TestCluster {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    cluster.controller.save_disk(&ReplicaName::new("fra", 0)).await.unwrap();
    cluster.settle_transfer("fra:1:1", "sg:1:1", 1).await;
    cluster.controller.restore_region("fra").await.unwrap();
    wait_until("sg has an alarm", async || {
        !cluster.get_newest_status("sg").await.alarms.is_empty()
    })
    .await;
    cluster.run_text("admin activate-version 4 --region sg").await;
    wait_until("sg has the empty list", async || list_checked_banks(&cluster).await.is_empty())
        .await;
    cluster
}

/// Sends `message` from `credential` to `region`, and returns its statuses.
async fn submit_to_region(
    cluster: &TestCluster,
    (credential, region): (&str, &str),
    message: &str,
) -> String {
    let report = cluster.get_client(credential).send_iso20022(region, message.to_owned()).await;
    list_statuses(&report.unwrap()).join(", ")
}

/// Resends, without a flag and from `sg`, a payment that release 0.3.0 debited in `fra`.
async fn assert_remote_payment_is_not_paid_again(cluster: &TestCluster) {
    let balances = cluster.get_balances("sg:2:1").await;
    let resend = read_message(cluster, 3, "remote").replace("fra:", "sg:");
    submit_to_region(cluster, ("bank-2", "sg"), &resend).await;
    assert_eq!(cluster.get_balances("sg:2:1").await, balances, "one UETR is paid in two regions");
}

fn read_message(cluster: &TestCluster, version: u8, name: &str) -> String {
    let path = cluster.get_directory().join(format!("saved/{version}-{name}.xml"));
    std::fs::read_to_string(path).unwrap()
}

fn remove_transaction_id(message: &str) -> String {
    let (start, rest) = message.split_once("<TxId>").unwrap();
    [start, rest.split_once("</TxId>").unwrap().1].concat()
}

/// Returns `message`, in which each payment has a new UETR if `has_uetr`, and otherwise none.
fn replace_uetrs(message: &str, has_uetr: bool) -> String {
    let replace_uetr = |part: &str| match part.strip_suffix("</PmtId>") {
        Some(part) => {
            let uetr = has_uetr.then(|| format!("<UETR>{}</UETR>", Uuid::new_v4()));
            format!("{}{}</PmtId>", part.split("<UETR>").next().unwrap(), uetr.unwrap_or_default())
        }
        None => part.to_owned(),
    };
    message.split_inclusive("</PmtId>").map(replace_uetr).collect()
}

#[tokio::test]
async fn new_payment_waits_for_version_3() {
    let cluster = start_set("0.1.0", |_| ()).await;
    let bank = cluster.get_client("bank-1");
    let long_id = "\u{20ac}".repeat(35);
    let payment = Payment::new(PAYER, LOCAL_PAYEE, 1);
    let message = format_message(&[&payment]).replace(">E<", &format!(">{long_id}<"));
    let id = Uuid::new_v4();
    let reference = Some(format!("X [pacs.008 digest=0123456789abcdef uetr={id}]"));
    let imitation = TransferRequest { id, reference, ..build_transfer(PAYER, LOCAL_PAYEE, 8) };
    let error = bank.send_transfer(&imitation).await.unwrap_err().to_string();
    assert!(error.contains("protocol version 2"), "{error}");

    for (version, expected_reason, expected_statuses) in [
        (1, Reason::AccountNotFound, ["PDNG NARR", "PDNG AG09"]),
        (2, Reason::InsufficientFunds, ["PDNG NARR", "PDNG AG09"]),
        (3, Reason::InsufficientFunds, ["ACSC"; 2]),
        (4, Reason::InsufficientFunds, ["ACSC"; 2]),
    ] {
        if version > 1 {
            activate_version(&cluster, version).await;
        }
        let status = submit_text(&cluster, &message).await;
        assert_eq!([status, cluster.query_status("bank-1", &payment).await], expected_statuses);
        let overdraft = build_transfer(PAYER, "sg:2:404", 1_000_000);
        assert_eq!(cluster.send_transfer(&overdraft).await.reason, Some(expected_reason));
    }
    cluster.send_transfer(&imitation).await;
    let statement = cluster.run_text(&format!("account statement {PAYER} --format camt053")).await;
    let ids = statement.split("<EndToEndId>").skip(1).map(|rest| rest.split('<').next().unwrap());
    assert_eq!(Vec::from_iter(ids), [&long_id]);
    assert_eq!(statement.matches(&format!("<UETR>{}<", payment.uetr)).count(), 1);
    // The auditor applies each version's rules to its own part of the history.
    let online = "--cluster cluster.json --trust-root trust-root.json --timeout 60";
    cluster.run_text(&format!("audit export --output saved/export {online}")).await;
    cluster.run_text("audit replay saved/export --trust-root trust-root.json").await;
}

#[tokio::test]
async fn statement_of_a_version_1_payment_is_that_of_release_0_1() {
    let cluster = start_set("0.1.0-payments", |_| ()).await;
    let message = read_message(&cluster, 1, "uetr");
    assert_eq!(submit_text(&cluster, &message).await, "PDNG NARR");
    assert_eq!(submit_text(&cluster, &remove_transaction_id(&message)).await, "ACSC");
    for account in ["sg:1:1", "sg:2:1"] {
        let json = cluster.run_text(&format!("account statement {account} --format json")).await;
        assert!(json.contains("U-1 [pacs.008") && !json.contains("iso20022"), "{json}");
        let camt = cluster.run_text(&format!("account statement {account} --format camt053")).await;
        assert!(camt.contains("<EndToEndId>U-1<"), "{camt}");
    }
}

/// The set of release 0.1.0 has no ISO 20022 payment.
#[tokio::test]
async fn payments_in_the_set_of_each_release_are_not_paid_again() {
    for name in ["0.2.0", "0.3.0"] {
        let cluster = start_set(name, |_| ()).await;
        let statement = cluster.run_text("account statement sg:1:9 --format camt053").await;
        let uetr = statement.split("<UETR>").nth(1).unwrap()[..36].parse().unwrap();
        let [renewed, distinct] = [10, 11].map(|it| Payment::new("sg:1:9", "sg:4:1200", it));
        let original = Payment { uetr, ..renewed.clone() };
        assert_eq!(cluster.send_payments(&[&original]).await, ["ACSC"]);
        activate_version(&cluster, 4).await;
        assert_eq!(cluster.send_payments(&[&original]).await, ["ACSC"]);
        wait_for_other_region(&cluster).await;
        let rejected = Payment::new("sg:1:9", "sg:4:1200", 1000);
        // An old record has no `MsgId`, so its `EndToEndId` alone withholds a flagged payment.
        for (payment, end_to_end_id, expected) in [
            (&renewed, ">E<", "PDNG DUPL"),
            (&rejected, ">E<", "PDNG DUPL"),
            (&distinct, ">E<", "PDNG DUPL"),
            (&distinct, ">F<", "ACSC"),
        ] {
            let message = add_flag(&format_message(&[payment])).replace(">E<", end_to_end_id);
            assert_eq!(submit_text(&cluster, &message).await, expected);
        }
        assert_eq!(cluster.get_balances("sg:1:9").await, (9, 0));
    }
}

#[tokio::test]
async fn payment_of_any_release_is_not_paid_again_under_any_ids() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    for is_activated in [false, true] {
        if is_activated {
            activate_version(&cluster, 4).await;
            wait_for_other_region(&cluster).await;
        }
        for version in 1..=3 {
            let read = |name| read_message(&cluster, version, name);
            // A summary lacks the `TxId` beside its UETR.
            let copy_status = if version == 1 { "PDNG DUPL" } else { "RJCT AM05" };
            let resend_status = if version == 1 { "PDNG NARR" } else { "ACSC" };
            for (message, expected) in [
                (read("uetr"), resend_status),
                (remove_transaction_id(&read("uetr")), "ACSC"),
                (add_flag(&replace_uetrs(&read("uetr"), true)), "PDNG DUPL"),
                (replace_uetrs(&read("uetr"), false), copy_status),
                (read("transaction-id"), "ACSC"),
                (replace_uetrs(&read("transaction-id"), true), "RJCT AM05"),
                (read("without-id"), "RJCT AM01, PDNG NARR"),
                (replace_uetrs(&read("without-id"), true), "RJCT AM01, PDNG DUPL"),
                (read("placeholder"), "PDNG NARR"),
                (replace_uetrs(&read("placeholder"), true), "PDNG DUPL"),
                (read("rejected"), "RJCT AM04"),
            ] {
                assert_eq!(submit_text(&cluster, &message).await, expected, "{message}");
            }
        }
        assert_eq!(cluster.get_balances("sg:1:1").await, (970, 0));
    }
    let new = replace_uetrs(&read_message(&cluster, 3, "uetr"), true);
    assert_eq!(submit_text(&cluster, &new).await, "ACSC");
}

#[tokio::test]
async fn payment_that_an_earlier_release_debited_in_another_region_is_not_paid_again() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    // No command of the CLI follows the activation.
    for region in REGIONS {
        wait_until("the region has activated version 4", async || {
            let action = AdminAction::ActivateProtocolVersion { version: 4 };
            let request = AdminRequest { id: Uuid::new_v4(), action };
            cluster
                .get_client("operator")
                .send_admin_command(region, &request)
                .await
                .is_ok_and(|it| it.reason.is_none())
        })
        .await;
    }
    let bank = cluster.get_client("bank-2");
    let messages = [1, 2, 3].map(|version| read_message(&cluster, version, "remote"));
    let send_home = async |message: &str| {
        send_message(bank, message.replace("fra:2:1", "sg:2:1")).await.unwrap().concat()
    };
    let new = replace_uetrs(&messages[0], true).replace("fra:1:1", "sg:1:1");
    wait_until("a new payment settles", async || send_home(&new).await == "ACSC").await;
    wait_until("sg has recorded that fra has debited only its bank 2", async || {
        list_checked_banks(&cluster).await == [2]
    })
    .await;
    let text = cluster.run_text("admin bank list").await;
    assert!(text.contains("payments of bank 2 need an answer from fra."), "{text}");
    for (is_cut, is_restarted) in [(false, false), (true, false), (true, true)] {
        if is_restarted {
            let replicas = [ReplicaName { region: "sg".to_owned(), index: 0 }];
            cluster.kill_replicas(&replicas).await;
            cluster.restart_replicas(&replicas).await;
        } else if is_cut {
            cut_link(&cluster).await;
        }
        let local = Payment::new("sg:1:1", "sg:2:1", 1);
        assert_eq!(cluster.send_payments(&[&local]).await, ["ACSC"]);
        for message in &messages {
            assert_eq!(send_home(message).await, "PDNG DUPL");
            let report = bank.send_iso20022("fra", message.clone()).await.unwrap();
            assert!(String::from_utf8_lossy(&report).contains("<TxSts>ACSC<"));
            let renewed = add_flag(&replace_uetrs(message, true));
            assert_eq!(send_home(&renewed).await, "PDNG DUPL");
            let report = bank.send_iso20022("fra", renewed).await.unwrap();
            assert!(String::from_utf8_lossy(&report).contains("<Cd>DUPL<"));
        }
    }
    cluster.run_text("admin bank add 43 --home sg").await;
    assert_eq!(list_checked_banks(&cluster).await, [2]);
    // The answer of fra does not cover the debits under a later scope.
    for scope in ["any", "home_checked"] {
        cluster.run_text(&format!("admin bank set 1 --debit-scope {scope} --region sg")).await;
    }
    let local = Payment::new("sg:1:1", "sg:2:1", 1);
    assert_eq!(cluster.send_payments(&[&local]).await, ["PDNG DUPL"]);
    cluster.run_text("admin bank set 1 --debit-scope home --region sg").await;
    assert_eq!(cluster.send_payments(&[&local]).await, ["ACSC"]);
    let later = replace_uetrs(&new, true);
    cluster.run_text("admin bank set 2 --debit-scope home_checked --region sg").await;
    assert_eq!(send_home(&later).await, "PDNG DUPL");
    cluster.run_text("admin bank set 2 --debit-scope home --region sg").await;
    assert_eq!(send_home(&later).await, "ACSC");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1024, 0));
    assert_eq!(cluster.get_balances("fra:2:1").await, (985, 0));
}

#[tokio::test]
async fn new_payment_waits_for_a_region_that_has_not_activated_version_4() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    wait_until("sg has activated version 4", async || {
        let command = "admin activate-version 4 --region sg";
        run_command(cluster.get_directory(), command).await.status.success()
    })
    .await;
    wait_for_other_region(&cluster).await;
    cut_link(&cluster).await;
    let local = Payment::new("sg:1:1", "sg:2:1", 1);
    assert_eq!(cluster.send_payments(&[&local]).await, ["PDNG DUPL"]);
    assert_eq!(list_checked_banks(&cluster).await, [1, 2]);

    cluster.controller.heal(None, false).await.unwrap();
    activate_version(&cluster, 4).await;
    wait_until("fra has answered", async || list_checked_banks(&cluster).await == [2]).await;
    cut_link(&cluster).await;
    assert_eq!(cluster.send_payments(&[&local]).await, ["ACSC"]);
}

#[tokio::test]
async fn query_with_the_date_of_a_version_2_payment_is_answered() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    for credential in ["bank-1", "bank-2"] {
        for (year, expected) in [(2020, "ACSC"), (2999, "PDNG NARR")] {
            let date = format!("<IntrBkSttlmDt>{year}-01-01</IntrBkSttlmDt>");
            let status = send_query(&cluster, credential, "OrgnlTxId=T-2", &date).await;
            assert_eq!(status, expected, "{credential} {year}");
        }
    }
}

#[tokio::test]
async fn unflagged_resend_in_another_region_is_not_paid_before_version_4() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    wait_for_other_region(&cluster).await;
    assert_remote_payment_is_not_paid_again(&cluster).await;
}

/// A known issue: before version 4, every bank has the scope `any`, and this set starts with a cut link.
#[tokio::test]
#[should_panic(expected = "one UETR is paid in two regions")]
async fn unflagged_resend_in_a_disconnected_region_is_not_paid_before_version_4() {
    assert_remote_payment_is_not_paid_again(&start_set("0.3.0-payments", |_| ()).await).await;
}

#[tokio::test]
async fn resend_without_its_uetr_is_not_paid_in_another_region_before_version_4() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    wait_for_other_region(&cluster).await;
    for (account, balance) in [("fra:1:71", 10), ("fra:1:72", 0), ("sg:1:71", 10), ("sg:1:72", 0)] {
        cluster.open_account(account, balance).await;
    }
    let original = format_message(&[&Payment::new("fra:1:71", "fra:1:72", 7)]);
    let original = original.replace("<UETR>", "<TxId>T-71</TxId><UETR>");
    assert_eq!(submit_to_region(&cluster, ("bank-1", "fra"), &original).await, "ACSC");
    let resend = replace_uetrs(&original, false).replace("fra:", "sg:");
    assert_eq!(submit_text(&cluster, &resend).await, "RJCT AM05");
    assert_eq!(cluster.get_balances("sg:1:72").await, (0, 0));
}

/// Returns once a restart of `sg` would find the keys of the payments that `fra` has debited.
async fn wait_for_debit_keys(cluster: &TestCluster) {
    let directory = zledger_config::layout::get_replica_directory(cluster.get_directory(), "sg", 0);
    let path = directory.join("data/debit-keys");
    wait_until("sg has stored the keys", async || path.exists()).await;
}

#[tokio::test]
async fn outage_stops_no_new_payment_of_a_bank_that_another_region_has_debited() {
    let cluster = start_activated_set().await;
    wait_for_debit_keys(&cluster).await;
    cut_link(&cluster).await;
    let replicas = [ReplicaName::new("sg", 0)];
    cluster.kill_replicas(&replicas).await;
    cluster.restart_replicas(&replicas).await;
    let new = format_message(&[&Payment::new("sg:2:1", "sg:1:1", 1)]);
    assert_eq!(submit_to_region(&cluster, ("bank-2", "sg"), &new).await, "ACSC");
    assert_remote_payment_is_not_paid_again(&cluster).await;
}

/// A known issue: a cut-off region may have the original as a JSON transfer, which has no scope.
#[tokio::test]
#[should_panic(expected = "the outage stops a local payment")]
async fn outage_stops_no_flagged_local_payment() {
    let cluster = start_activated_set().await;
    cut_link(&cluster).await;
    let message = format_message(&[&Payment::new("sg:1:1", "sg:2:1", 7)]).replace(">E<", ">F<");
    let status = submit_text(&cluster, &add_flag(&message)).await;
    assert_eq!(status, "ACSC", "the outage stops a local payment");
}

/// A known issue: a region that is stopped before its answer counts as having no payments.
#[tokio::test]
#[should_panic(expected = "one UETR is paid in two regions")]
async fn unflagged_resend_of_a_payment_of_a_stopped_region_is_not_paid() {
    assert_remote_payment_is_not_paid_again(&start_set_with_stopped_region().await).await;
}

#[tokio::test]
async fn flagged_payment_names_the_scope_that_ends_its_wait_for_a_stopped_region() {
    let cluster = start_set_with_stopped_region().await;
    let (balance, _) = cluster.get_balances("sg:2:1").await;
    let message = add_flag(&format_message(&[&Payment::new("sg:1:1", "sg:2:1", 7)]));
    let report = cluster.get_client("bank-1").send_iso20022("sg", message.clone()).await.unwrap();
    assert_eq!(list_statuses(&report), ["PDNG DUPL"]);
    let detail = ReportSummary::parse(&report).unwrap().transactions.remove(0).detail.unwrap();
    assert!(detail.contains("an alarm") && detail.contains("debit scope home"), "{detail}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (balance, 0));
    cluster.run_text("admin bank set 1 --debit-scope home --region sg").await;
    assert_eq!(submit_text(&cluster, &message).await, "ACSC");
}

#[tokio::test]
async fn flagged_resend_of_a_json_transfer_that_follows_the_list_of_debited_banks_is_not_paid() {
    let cluster = start_activated_set().await;
    cut_link(&cluster).await;
    let ((balance, _), original) =
        (cluster.get_balances("sg:1:1").await, build_transfer("fra:1:1", "fra:2:1", 7));
    assert_eq!(cluster.send_transfer(&original).await.reason, None);
    // The two share no key, so only the JSON transfer can withhold `resend`.
    let [resend, new] = [(original.id, ">E-1<"), (Uuid::new_v4(), ">E-2<")].map(|(uetr, id)| {
        let payment = Payment { uetr, ..Payment::new("sg:1:1", "sg:2:1", 7) };
        add_flag(&format_message(&[&payment]).replace(">E<", id))
    });
    for message in [&resend, &new] {
        assert_eq!(submit_text(&cluster, message).await, "PDNG DUPL");
    }
    cluster.controller.heal(None, false).await.unwrap();
    wait_until("the new payment settles", async || submit_text(&cluster, &new).await == "ACSC")
        .await;
    assert_eq!(submit_text(&cluster, &resend).await, "PDNG DUPL");
    assert_eq!(cluster.get_balances("sg:1:1").await, (balance - 7, 0));
}

#[tokio::test]
async fn return_and_cancellation_need_no_answer_from_another_region() {
    let cluster = start_activated_set().await;
    cut_link(&cluster).await;
    let (balances, received) =
        (cluster.get_balances("sg:2:1").await, Payment::new("sg:1:1", "sg:2:1", 10));
    assert_eq!(cluster.send_payments(&[&received]).await, ["ACSC"]);
    let held = build_transfer("sg:2:1", "fra:1:1", 3);
    cluster.send_transfer(&held).await;
    let held = Payment { uetr: held.id, ..Payment::new("sg:2:1", "fra:1:1", 3) };
    let format_own_return = |id, amount| format_returns(&[format_return(id, &received, amount)]);
    for (message, expected) in [
        (add_flag(&format_message(&[&Payment::new("sg:2:1", "sg:1:1", 1)])), "PDNG DUPL"),
        (format_own_return("A", 4), "ACSC"),
        (add_flag(&format_own_return("B", 6)), "ACSC"),
        (format_cancellation(&[&held]), "ACCR"),
    ] {
        for _ in 0..2 {
            assert_eq!(submit_to_region(&cluster, ("bank-2", "sg"), &message).await, expected);
        }
    }
    assert_eq!(cluster.get_balances("sg:2:1").await, balances);
}

#[tokio::test]
async fn return_outside_the_home_region_is_no_debit_of_a_payment() {
    let cluster = start_set("0.3.0-payments", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    wait_until("fra has activated version 4", async || {
        let command = "admin activate-version 4 --region fra";
        run_command(cluster.get_directory(), command).await.status.success()
    })
    .await;
    let original = read_message(&cluster, 3, "remote");
    let uetr = original.split("<UETR>").nth(1).unwrap()[..36].parse().unwrap();
    let received = Payment { uetr, ..Payment::new("fra:2:1", "fra:1:1", 5) };
    let message = format_returns(&[format_return("A", &received, 5)]);
    assert_eq!(submit_to_region(&cluster, ("bank-1", "fra"), &message).await, "ACSC");

    // Only now does sg ask for the list, which lacks bank 1 despite its return.
    activate_version(&cluster, 4).await;
    wait_until("fra has answered", async || list_checked_banks(&cluster).await == [2]).await;
    let balances = cluster.get_balances("sg:1:1").await;
    assert_eq!(submit_to_region(&cluster, ("bank-1", "sg"), &message).await, "PDNG AG09");
    assert_eq!(cluster.get_balances("sg:1:1").await, balances);
    assert_remote_payment_is_not_paid_again(&cluster).await;
}
