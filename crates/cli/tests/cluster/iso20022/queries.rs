//! A pacs.028 is answered only about a payment that agrees with it, and denies none that exists.

use zledger_client::api::Uuid;
use zledger_iso20022::ReportSummary;

use super::payment::send_message;
use super::resends::{
    add_flag, format_account, format_agent, format_group, format_payment, format_transaction,
    submit_text,
};
use super::{BICS, start_cluster};
use crate::credentials::create_credential;
use crate::support::{CURRENCY, TestCluster, build_transfer, wait_until};

/// Returns a `TxInf` with `ids`, which has words such as `OrgnlTxId=T-1`, and with `reference` in
/// `OrgnlTxRef`.
fn format_query(ids: &str, reference: &str) -> String {
    let format_id = |word: &str| match word.split_once('=').unwrap() {
        ("OrgnlMsgId", id) => format!(
            "<OrgnlGrpInf><OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>\
             </OrgnlGrpInf>"
        ),
        (name, value) => format!("<{name}>{value}</{name}>"),
    };
    let ids = String::from_iter(ids.split(' ').map(format_id));
    format!(
        "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf>{ids}<OrgnlTxRef>{reference}\
         </OrgnlTxRef></TxInf></FIToFIPmtStsReq>"
    )
}

pub async fn send_query(
    cluster: &TestCluster,
    credential: &str,
    ids: &str,
    reference: &str,
) -> String {
    send_message(cluster.get_client(credential), format_query(ids, reference))
        .await
        .unwrap()
        .concat()
}

#[tokio::test]
async fn query_must_agree_with_the_payment() {
    let (cluster, uetr) = (start_cluster(1).await, Uuid::new_v4());
    let format_date = |day| format!("<IntrBkSttlmDt>2020-01-0{day}</IntrBkSttlmDt>");
    for message in [
        format_payment("M-1", "EndToEndId=RENT TxId=T-1")
            .replace("<Cdtr>", &(format_date(1) + "<Cdtr>")),
        format_payment("M-2", "EndToEndId=NOTPROVIDED InstrId=I-1 TxId=T-2"),
        format_payment("M-3", &format!("EndToEndId=E TxId=T-3 UETR={uetr}")),
    ] {
        assert_eq!(submit_text(&cluster, &message).await, "ACSC");
    }
    let invalid_amount = format!("<IntrBkSttlmAmt Ccy='{CURRENCY}'>0.5</IntrBkSttlmAmt>");
    let mut mismatches = Vec::new();
    for (ids, reference, expected) in [
        ("OrgnlTxId=T-1", &*(format_date(1) + &format_agent("CdtrAgt", BICS[1])), "ACSC"),
        ("OrgnlTxId=T-1", &format_date(2), "PDNG NARR"),
        ("OrgnlTxId=T-1", &format_agent("CdtrAgt", BICS[2]), "PDNG NARR"),
        ("OrgnlTxId=T-1", &invalid_amount, "PDNG NARR"),
        ("OrgnlTxId=T-9", &invalid_amount, "PDNG AG09"),
        ("OrgnlTxId=T-1 OrgnlEndToEndId=NOTPROVIDED", "", "PDNG NARR"),
        ("OrgnlMsgId=M-2 OrgnlEndToEndId=NOTPROVIDED OrgnlInstrId=I-1", "", "PDNG NARR"),
        ("OrgnlTxId=T-2 OrgnlEndToEndId=NOTPROVIDED OrgnlInstrId=I-1", "", "ACSC"),
        ("OrgnlTxId=T-2 OrgnlEndToEndId=NOTPROVIDED OrgnlInstrId=I-2", "", "PDNG NARR"),
        ("ClrSysRef=# OrgnlTxId=T-3", "", "ACSC"),
        ("ClrSysRef=# OrgnlMsgId=M-3 OrgnlEndToEndId=E", "", "ACSC"),
        ("ClrSysRef=# OrgnlTxId=T-1", "", "PDNG NARR"),
        ("OrgnlUETR=# OrgnlTxId=T-4", "", "PDNG NARR"),
        ("OrgnlTxId=T-3", "", "PDNG NARR"),
        ("OrgnlMsgId=M-3 OrgnlEndToEndId=E", "", "PDNG NARR"),
    ] {
        let ids = ids.replace('#', &uetr.to_string());
        let status = send_query(&cluster, "bank-1", &ids, reference).await;
        mismatches.extend((status != expected).then(|| format!("{ids} {reference}: {status}")));
    }
    assert!(mismatches.is_empty(), "{mismatches:#?}");

    // The paid original agrees with this query as well as the rejected copy does.
    let duplicate = add_flag(&format_payment("M-3", "EndToEndId=E TxId=T-3"));
    assert_eq!(submit_text(&cluster, &duplicate).await, "RJCT AM05");
    assert_eq!(send_query(&cluster, "bank-1", "OrgnlTxId=T-3", "").await, "PDNG NARR");
}

#[tokio::test]
async fn query_tells_an_incoming_payment_from_an_own_one() {
    let (cluster, uetr) = (start_cluster(1).await, Uuid::new_v4());
    let incoming = format_payment("M", &format!("EndToEndId=E TxId=T-1 UETR={uetr}"));
    assert_eq!(submit_text(&cluster, &incoming).await, "ACSC");
    let ids = format!("OrgnlUETR={uetr}");
    assert_eq!(
        send_query(&cluster, "bank-2", &format!("{ids} OrgnlTxId=T-2"), "").await,
        "PDNG NARR"
    );
    let onward = incoming.replace(BICS[1], "ZZZZGB2L").replace(BICS[0], BICS[1]);
    assert_eq!(send_message(cluster.get_client("bank-2"), onward).await.unwrap(), ["RJCT RC04"]);
    for (reference, expected) in [
        (String::new(), "RJCT RC04"),
        (format_account("DbtrAcct", "sg:1:1"), "ACSC"),
        (format_account("DbtrAcct", "sg:2:1"), "RJCT RC04"),
        (format_account("CdtrAcct", "sg:2:1"), "PDNG NARR"),
    ] {
        assert_eq!(send_query(&cluster, "bank-2", &ids, &reference).await, expected, "{reference}");
    }

    let refunded = format_payment("M", "EndToEndId=F TxId=T-3").replace(BICS[1], BICS[2]);
    let refunded =
        refunded.replace("<Cdtr>", &(format_account("CdtrAcct", "fra:3:404") + "<Cdtr>"));
    submit_text(&cluster, &refunded).await;
    let read_status = async |reference: &str| {
        let query = format_query("OrgnlTxId=T-3", reference);
        let report = cluster.get_client("bank-3").send_iso20022("fra", query).await.unwrap();
        ReportSummary::parse(&report).unwrap().transactions.remove(0)
    };
    wait_until("fra learns of the refund", async || read_status("").await.status == "RJCT").await;
    assert!(read_status("").await.detail.unwrap().starts_with("an incoming payment from bank 1"));
    assert_eq!(read_status(&format_agent("DbtrAgt", BICS[2])).await.status, "PDNG");
    // The refund has the transfer too, but is no second payment.
    let ids = "OrgnlTxId=T-3 OrgnlEndToEndId=F";
    assert_eq!(send_query(&cluster, "bank-1", ids, "").await, "RJCT AC03");
}

#[tokio::test]
async fn transfer_is_found_although_the_directory_lacks_its_sender() {
    let cluster = start_cluster(1).await;
    let sender = create_credential(&cluster, "bank-900", "bank-900").await;
    cluster.run_text("admin credential issue bank-900/bank-900.pem --holder hub").await;
    cluster.run_text("admin bank add 900 --home sg --region sg").await;
    let opening = zledger_client::api::OpenAccountRequest {
        id: "sg:900:1".into(),
        currency: CURRENCY.into(),
    };
    sender.open_account(&opening).await.unwrap();
    cluster.settle_transfer("sg:1:1", "sg:900:1", 5).await;
    let transfer = build_transfer("sg:900:1", "fra:3:1", 5);
    sender.send_transfer(&transfer).await.unwrap();
    wait_until("fra credits it", async || cluster.get_balances("fra:3:1").await == (1005, 0)).await;
    let (receiver, query) = (cluster.get_client("bank-3"), format!("OrgnlUETR={}", transfer.id));
    let report = receiver.send_iso20022("fra", format_query(&query, "")).await.unwrap();
    assert_eq!(ReportSummary::parse(&report).unwrap().group.status, "ACSC");
    let found = receiver.get_transfer("fra", transfer.id, Some(900)).await.unwrap();
    assert_eq!(found.debit_account, "sg:900:1");
}

#[tokio::test]
async fn receiver_finds_its_payment_at_any_index_of_a_message() {
    let (cluster, own) =
        (start_cluster(1).await, format_transaction("EndToEndId=NOTPROVIDED TxId=T"));
    let format_other =
        |_| format_transaction("EndToEndId=NOTPROVIDED UETR").replace(BICS[1], BICS[2]);
    let others = Vec::from_iter((0..300).map(format_other));
    let transactions = Vec::from_iter(others.iter().chain([&own]).map(String::as_str));
    submit_text(&cluster, &format_group("M", &transactions)).await;
    let ids = "OrgnlMsgId=M OrgnlEndToEndId=NOTPROVIDED";
    assert_eq!(send_query(&cluster, "bank-2", ids, "").await, "PDNG NARR");
    assert_eq!(send_query(&cluster, "bank-2", &format!("{ids} OrgnlTxId=T"), "").await, "ACSC");
}

#[tokio::test]
async fn receiver_is_told_that_its_search_by_transaction_id_was_truncated() {
    let cluster = start_cluster(1).await;
    let own = format_payment("M-1", "EndToEndId=E TxId=T UETR");
    assert_eq!(submit_text(&cluster, &own).await, "ACSC");
    let format_other = |_| format_transaction("EndToEndId=E TxId=T UETR").replace(BICS[1], BICS[2]);
    let others = Vec::from_iter((0..16).map(format_other));
    submit_text(&cluster, &format_group("M-2", &Vec::from_iter(others.iter().map(String::as_str))))
        .await;
    assert_eq!(send_query(&cluster, "bank-2", "OrgnlTxId=T", "").await, "PDNG NARR");
}

#[tokio::test]
async fn command_fails_for_a_query_about_an_unknown_payment() {
    let cluster = start_cluster(1).await;
    assert_eq!(submit_text(&cluster, &format_payment("M", "EndToEndId=E TxId=T")).await, "ACSC");
    let write_query = |ids| {
        std::fs::write(cluster.get_directory().join("query.xml"), format_query(ids, "")).unwrap();
        "iso20022 submit query.xml --bank 1"
    };
    cluster.run_text(write_query("OrgnlTxId=T")).await;
    for ids in ["OrgnlTxId=U", "OrgnlTxId=T OrgnlEndToEndId=F"] {
        let output = cluster.run_failing(write_query(ids)).await;
        assert!(output.contains("1 of 1 payments may be unpaid"), "{output}");
    }
}
