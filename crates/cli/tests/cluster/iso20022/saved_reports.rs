//! `audit verify-receipt` compares all that a pacs.002 says about a payment with its receipt.

use zledger_client::api::Uuid;
use zledger_iso20022::ReportSummary;

use super::payment::{Payment, format_message};
use super::{BICS, start_cluster};
use crate::support::{CURRENCY, build_transfer};

const VERIFY: &str = "audit verify-receipt report.xml --trust-root trust-root.json";

#[tokio::test]
async fn each_edit_of_a_saved_report_fails() {
    let cluster = start_cluster(1).await;
    let path = cluster.get_directory().join("report.xml");
    let send_message = async |credential, message: String| {
        let report = cluster.get_client(credential).send_iso20022("sg", message).await.unwrap();
        std::fs::write(&path, &report).unwrap();
        (String::from_utf8(report.to_vec()).unwrap(), cluster.run_text(VERIFY).await)
    };
    let [settled, overdraft] = [10, 5000].map(|amount| Payment::new(BICS[0], BICS[1], amount));
    let message = format_message(&[&settled, &overdraft]).replacen(
        "<PmtId>",
        "<PmtId><InstrId>I-1</InstrId><TxId>T-1</TxId>",
        1,
    );
    let (sent, output) = send_message("bank-1", message.clone()).await;
    assert!(!output.contains("not verified"), "{output}");
    let (received, _) = send_message("bank-2", settled.format_status_request()).await;
    let [uetr, other_uetr] = [settled.uetr, Uuid::new_v4()].map(String::from);
    for (report, old, new, expected) in [
        (&sent, &*uetr, &*other_uetr, "OrgnlUETR differs"),
        (&sent, ">E<", ">INVOICE-2<", "OrgnlEndToEndId differs"),
        (&sent, ">T-1<", ">T-2<", "OrgnlTxId differs"),
        (&sent, ">AM04<", ">AC04<", "Rsn/Cd differs"),
        (&sent, ">pacs.008", ">pacs.009", "OrgnlMsgNmId differs"),
        (&sent, ">pacs.008", ">pacs.004", "OrgnlMsgNmId differs"),
        (&sent, "<TxSts>", "<ChrgsInf>9</ChrgsInf><TxSts>", "contains ChrgsInf"),
        (&sent, "<TxSts>", "<OrgnlTxId>T-2</OrgnlTxId><TxSts>", "more than one OrgnlTxId"),
        (&sent, "<TxSts>", "paid<TxSts>", "contains text"),
        (&sent, "</Document>", "</Document><Document/>", "expected a pacs.002"),
        (&received, ">10</IntrBk", ">5000</IntrBk", "IntrBkSttlmAmt differs"),
        (&received, &format!("\"{CURRENCY}\""), "\"CHF\"", "Ccy differs"),
        (&received, ">sg:1:1<", ">sg:1:7<", "DbtrAcct differs"),
        (&received, ">sg:2:1<", ">sg:2:7<", "CdtrAcct differs"),
        (&received, "from bank 1", "from bank 3", "AddtlInf differs"),
    ] {
        std::fs::write(&path, report.replacen(old, new, 1)).unwrap();
        let output = cluster.run_failing(VERIFY).await;
        assert!(output.contains(expected), "{output}");
    }
    for (id, name) in [(">E<", "EndToEndId"), (">T-1<", "TxId"), (">I-1<", "InstrId")] {
        std::fs::write(&path, sent.replacen(id, ">NOTPROVIDED<", 1)).unwrap();
        let output = cluster.run_text(VERIFY).await;
        assert!(output.contains(&format!("Orgnl{name} is not verified")), "{output}");
    }
    let ids = format!("<OrgnlTxId>T-1</OrgnlTxId><ClrSysRef>{}</ClrSysRef>", settled.uetr.simple());
    let query =
        settled.format_status_request().replace(&format!("<OrgnlUETR>{uetr}</OrgnlUETR>"), &ids);
    send_message("bank-1", query).await;
    for ids in ["<TxId>T-3</TxId>", "<InstrId>I-3</InstrId><TxId>T-5</TxId>"] {
        let message = format_message(&[&settled]).replace(&format!("<UETR>{uetr}</UETR>"), ids);
        let (report, _) =
            send_message("bank-1", message.replace(">E<", &format!(">E-{}<", ids.len()))).await;
        let edited = match report.contains("T-3") {
            true => report.replace(">T-3<", ">T-4<"),
            false => report.replace(">E-", ">F-"),
        };
        std::fs::write(&path, edited).unwrap();
        assert!(cluster.run_failing(VERIFY).await.contains("Id differs"), "{ids}");
    }
    let (_, output) = send_message("bank-1", message.replace("I-1", "I-2")).await;
    assert!(output.contains("OrgnlInstrId is not verified"), "{output}");
}

#[tokio::test]
async fn json_transfer_answers_only_a_query_whose_report_verifies() {
    let cluster = start_cluster(1).await;
    let client = cluster.get_client("bank-1");
    let mut transfer = build_transfer("sg:1:1", "sg:2:1", 5);
    transfer.reference = Some("INVOICE-2".into());
    client.send_transfer(&transfer).await.unwrap();
    for id_name in ["ClrSysRef", "OrgnlUETR"] {
        for (name, value, expected) in [
            ("OrgnlEndToEndId", "INVOICE-1", "PDNG"),
            ("OrgnlTxId", "T-1", "PDNG"),
            ("OrgnlInstrId", "I-1", "PDNG"),
            ("OrgnlEndToEndId", "INVOICE-2", "ACSC"),
            ("OrgnlEndToEndId", "NOTPROVIDED", "ACSC"),
        ] {
            let query = format!(
                "<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf><{name}>{value}</{name}>\
                 <{id_name}>{}</{id_name}></TxInf></FIToFIPmtStsReq>",
                transfer.id
            );
            let report = client.send_iso20022("sg", query.clone()).await.unwrap();
            assert_eq!(ReportSummary::parse(&report).unwrap().group.status, expected, "{query}");
            if expected == "ACSC" {
                std::fs::write(cluster.get_directory().join("report.xml"), report).unwrap();
                let output = cluster.run_text(VERIFY).await;
                assert!(!output.contains("not verified"), "{output}");
            }
        }
    }
}
