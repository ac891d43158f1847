//! `audit verify-receipt` compares all that a pacs.002 or camt.029 says about a payment with its receipt.

use zledger_client::api::Uuid;
use zledger_iso20022::ReportSummary;

use super::cancellation::format_cancellation;
use super::payment::{Payment, format_message};
use super::returns::start_outage;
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

/// Returns the first element `name` of `document`, with its tags.
fn find_element<'a>(document: &'a str, name: &str) -> &'a str {
    let (start_tag, end_tag) = (format!("<{name}>"), format!("</{name}>"));
    &document[document.find(&start_tag).unwrap()..document.find(&end_tag).unwrap() + end_tag.len()]
}

#[tokio::test]
async fn each_edit_of_a_saved_resolution_fails() {
    let cluster = start_cluster(1).await;
    let path = cluster.get_directory().join("report.xml");
    let fetch_report = async |message: String| {
        let report = cluster.get_client("bank-1").send_iso20022("sg", message).await.unwrap();
        std::fs::write(&path, &report).unwrap();
        cluster.run_text(VERIFY).await;
        String::from_utf8(report.to_vec()).unwrap()
    };
    let [cancelled, held] = [1, 20].map(|amount| Payment::new(BICS[0], BICS[2], amount));
    let settled = Payment::new(BICS[0], BICS[1], 300);
    start_outage(&cluster).await;
    cluster.send_payments(&[&cancelled, &settled]).await;
    let hold_report = fetch_report(format_message(&[&held])).await;
    let complete = fetch_report(format_cancellation(&[&cancelled])).await;
    let partial = fetch_report(format_cancellation(&[&cancelled, &settled])).await;

    let replace_id = |report: &str| {
        report.replace(&cancelled.uetr.simple().to_string(), &held.uetr.simple().to_string())
    };
    let replace_uetr =
        |report: &str| report.replace(&cancelled.uetr.to_string(), &held.uetr.to_string());
    let replace_element = |report: String, name| {
        report.replace(find_element(&report, name), find_element(&hold_report, name))
    };
    let other_payment = replace_uetr(&replace_id(&complete));
    let with_hold_receipt =
        ["Height", "Index", "Receipt"].into_iter().fold(other_payment.clone(), replace_element);
    let insert_element = |element| complete.replace("<TxCxlSts>", &format!("{element}<TxCxlSts>"));
    let outcome = find_element(&complete, "Outcome");
    let all_accepted =
        partial.replace(">RJCR<", ">ACCR<").replace(">PACR<", ">ACCR<").replace(">PECR<", ">CNCL<");
    for (report, expected) in [
        (replace_uetr(&complete), "OrgnlUETR differs"),
        (other_payment, &*held.uetr.to_string()),
        (all_accepted, "contradicts its outcome"),
        (partial.replace(">PECR<", ">CNCL<"), "Sts/Conf differs"),
        (partial.replace(">PACR<", ">ACCR<"), "not that of the transactions"),
        (complete.replace(">ACCR<", ">RJCR<").replace(">CNCL<", ">RJCR<"), "no recorded result"),
        (complete.replace(outcome, &outcome.repeat(2)), "Outcome differs"),
        (complete.replace(">refunded<", ">settled<"), "it has no refund"),
        (complete.replace(">cancelled<", ">deadline_expired<"), "reason"),
        (complete.replace(find_element(&complete, "Receipt"), ""), "no receipt"),
        (complete.replace(">camt.056.", ">pacs.028."), "OrgnlMsgNmId differs"),
        (insert_element("<OrgnlEndToEndId>F</OrgnlEndToEndId>"), "OrgnlEndToEndId differs"),
        (insert_element("<OrgnlIntrBkSttlmAmt>9</OrgnlIntrBkSttlmAmt>"), "no receipt covers"),
        (
            insert_element("<CxlStsRsnInf><AddtlInf>9</AddtlInf></CxlStsRsnInf>"),
            "CxlStsRsnInf differs",
        ),
        (with_hold_receipt, "its receipt is not of a cancellation"),
    ] {
        std::fs::write(&path, report).unwrap();
        let output = cluster.run_failing(VERIFY).await;
        assert!(output.contains(expected), "{expected}: {output}");
    }
}
