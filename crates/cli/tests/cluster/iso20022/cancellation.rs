//! A camt.056 cancels the payments that never left their region, and says why for each other one.

use zledger_client::api::LinkMode;

use super::payment::{Payment, send_message};
use super::{BICS, start_cluster};
use crate::support::{run_command, wait_until};

pub fn format_cancellation(payments: &[&Payment]) -> String {
    let format_item =
        |payment: &&Payment| format!("<TxInf><OrgnlUETR>{}</OrgnlUETR></TxInf>", payment.uetr);
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'><FIToFIPmtCxlReq>\
         <Assgnmt><Id>C</Id></Assgnmt><Undrlyg>{}</Undrlyg></FIToFIPmtCxlReq></Document>",
        payments.iter().map(format_item).collect::<String>()
    )
}

#[tokio::test]
async fn only_an_unsent_payment_is_cancelled() {
    let cluster = start_cluster(1).await;
    let wait_for_mode = async |mode| {
        wait_until("the link has the mode", async || {
            cluster.get_link("sg", "fra").await.mode == mode
        })
        .await;
    };
    let [unsent, kept, unknown] = [1, 20, 3].map(|amount| Payment::new(BICS[0], BICS[2], amount));
    let (local, rejected) =
        (Payment::new(BICS[0], BICS[1], 300), Payment::new(BICS[0], BICS[2], 9000));
    wait_for_mode(LinkMode::Connected).await;
    cluster.controller.cut(None, false).await.unwrap();
    wait_for_mode(LinkMode::Autonomous).await;
    cluster.send_payments(&[&unsent, &kept, &local, &rejected]).await;

    let message = format_cancellation(&[&local, &unsent, &rejected, &unknown, &unsent]);
    let statuses = send_message(cluster.get_client("bank-2"), message.clone()).await.unwrap();
    assert_eq!(statuses, ["RJCR NOOR"; 5], "another bank cancels nothing");
    for _ in 0..2 {
        let statuses = send_message(cluster.get_client("bank-1"), message.clone()).await.unwrap();
        assert_eq!(statuses, ["RJCR NARR", "ACCR", "RJCR ARDT", "RJCR NOOR", "ACCR"]);
        assert_eq!(cluster.get_balances("sg:1:1").await, (680, 20));
    }
    assert_eq!(cluster.query_status("bank-1", &unsent).await, "RJCT DS02");

    let directory = cluster.get_directory();
    std::fs::write(directory.join("all.xml"), message).unwrap();
    std::fs::write(directory.join("one.xml"), format_cancellation(&[&unsent])).unwrap();
    let output = run_command(directory, "iso20022 submit all.xml --bank 1").await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains("3 of 5 payments are not cancelled"),
        "{stderr}"
    );
    cluster.run_text("iso20022 submit one.xml --bank 1 --output reply.xml").await;
    let text =
        cluster.run_text("audit verify-receipt reply.xml --trust-root trust-root.json").await;
    assert!(text.contains("cancel"), "{text}");

    cluster.controller.heal(None, false).await.unwrap();
    wait_until("the other payment settles", async || {
        cluster.query_status("bank-1", &kept).await == "ACSC"
    })
    .await;
    assert_eq!(cluster.send_payments(&[&unsent]).await, ["RJCT DS02"]);
    assert_eq!(cluster.get_balances("fra:3:1").await, (1020, 0));
    cluster.check_invariants().await;
}
