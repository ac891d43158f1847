//! ISO 20022 payments on a ledger of protocol version 1, and after its activation of version 2.

use zledger_client::api::{Reason, TransferRequest, Uuid};

use super::{LOCAL_PAYEE, PAYER, REGIONS, start_set};
use crate::iso20022::payment::{Payment, format_message, send_message};
use crate::support::{build_transfer, run_command, wait_until};

#[tokio::test]
async fn payment_keeps_its_outcome_across_the_activation() {
    let cluster = start_set("0.1.0", |_| ()).await;
    cluster.controller.set_link(REGIONS, Default::default()).await.unwrap();
    let bank = cluster.get_client("bank-1");
    let long_id = "\u{20ac}".repeat(35);
    let format_with_long_id =
        |payment: &Payment| format_message(&[payment]).replace(">E<", &format!(">{long_id}<"));
    let [settled, rejected, later] =
        [1, 2, 4].map(|amount| Payment::new(PAYER, LOCAL_PAYEE, amount));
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
