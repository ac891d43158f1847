//! The party and remittance data that a transfer carries to the receiving bank.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use zledger_client::api::OutcomeStatus::{Held, Refunded, Settled};
use zledger_client::api::{
    EntryKind, ListPage, ProblemCode, Reason, ReceiptMode, Transfer, TransferRequest,
};
use zledger_client::{Error, FeedQuery, Method, StatementQuery};
use zledger_types::TransferProof;
use zledger_types::encoding::Format;
use zledger_types::service::{EvidencePage, EvidenceQuery};

use crate::iso20022::payment::{CUSTOMER_NAME, Payment, format_message, send_message};
use crate::iso20022::{BICS, start_cluster};
use crate::support::{TestCluster, assert_outcome, build_transfer, wait_until};

const MAX_DETAILS_BYTES: usize = 4096;

/// Returns a transfer of 1 from `sg:1:1` whose details have the largest size.
fn build_detailed_transfer(credit_account: &str) -> TransferRequest {
    let request = build_transfer("sg:1:1", credit_account, 1);
    let start = format!("\"Müller\" <&>\t{}\r\n", request.id);
    let details = Some(start.clone() + &"x".repeat(MAX_DETAILS_BYTES - start.len()));
    TransferRequest { details, reference: Some("invoice".into()), ..request }
}

/// Returns the details of each credit in the feed of `bank`, and the number of pages.
async fn list_credited_details(
    cluster: &TestCluster,
    bank: &str,
    region: &str,
) -> (Vec<String>, u32) {
    let (mut details, mut query) =
        (Vec::new(), FeedQuery { limit: Some(8192), ..FeedQuery::default() });
    for page_count in 0.. {
        let page = cluster.get_client(bank).get_events(region, &query).await.unwrap();
        if page.events.is_empty() {
            return (details, page_count);
        }
        let credits = page.events.into_iter().filter(|event| event.kind == EntryKind::Credit);
        details.extend(credits.filter_map(|event| event.details));
        query.cursor = Some(page.next_cursor);
    }
    unreachable!("a feed has an end")
}

async fn cut_links(cluster: &TestCluster) {
    cluster.controller.cut(None, false).await.unwrap();
    wait_until("the link is autonomous", async || {
        cluster.get_link("sg", "fra").await.mode == zledger_client::api::LinkMode::Autonomous
    })
    .await;
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, Error>, expected: ProblemCode) {
    assert!(
        matches!(&result, Err(Error::Refused(problem)) if problem.code == expected),
        "{result:?}"
    );
}

/// The hold batches close by their details and are compressed, and their decisions share leaves.
#[tokio::test]
async fn largest_details_survive_an_outage_and_restarts_and_are_proven() {
    let cluster = start_cluster(3).await;
    cluster.fund_accounts(&["sg:1:1".into()], 1000).await;
    cut_links(&cluster).await;
    let mut requests = Vec::from_iter((0..1100).map(|_| build_detailed_transfer("fra:3:1")));
    let (refused, cancelled) =
        (build_detailed_transfer("fra:3:404"), build_detailed_transfer("fra:3:1"));
    requests.splice(500..500, [refused.clone(), cancelled.clone()]);
    let sender = cluster.get_client("bank-1");
    sender.send_transfers(&requests, ReceiptMode::Shared).await.unwrap();
    assert_outcome(
        &sender.cancel_transfer("sg", cancelled.id).await.unwrap(),
        Refunded,
        Some(Reason::Cancelled),
    );
    cluster.restart_replicas(&cluster.topology.list_replicas()).await;
    // The resend gets another salt.
    assert_outcome(&cluster.send_transfer(&requests[0]).await, Held, None);

    cluster.controller.heal(None, false).await.unwrap();
    assert_eq!(cluster.wait_until_final(&requests[1101]).await, (Settled, None));
    assert_eq!(cluster.wait_until_final(&refused).await, (Refunded, Some(Reason::AccountNotFound)));
    requests.drain(500..502);
    let (details, page_count) = list_credited_details(&cluster, "bank-3", "fra").await;
    assert!(details.iter().eq(requests.iter().flat_map(|request| &request.details)));
    assert_eq!(page_count, 2);
    let receiver = cluster.get_client("bank-3");
    let query = StatementQuery { limit: Some(8192), ..StatementQuery::default() };
    let page = receiver.get_account_statement(&"fra:3:1".into(), &query).await.unwrap();
    assert!(page.entries.iter().flat_map(|entry| &entry.details).eq(&details[..1024]));
    let received = receiver.get_transfer("fra", requests[700].id, Some(1)).await.unwrap();
    assert_eq!(received.details, requests[700].details);

    for request in [&requests[700], &refused, &cancelled] {
        let (id, step_count) = (request.id, if request.id == cancelled.id { 2 } else { 3 });
        wait_until("a checkpoint covers the transfer's end", async || {
            let proof = sender.get_proof("sg", id, None, None).await;
            proof.is_ok_and(|proof| proof.steps.len() == step_count)
        })
        .await;
        let proof = sender.get_proof("sg", id, None, None).await.unwrap();
        let (path, text) =
            (cluster.get_directory().join("proof.json"), serde_json::to_string(&proof).unwrap());
        let command = &format!("audit verify-proof proof.json --root {}", proof.root);
        assert_eq!(&proof.transfer, request);
        std::fs::write(&path, &text).unwrap();
        assert!(cluster.run_text(command).await.contains("Müller"));
        std::fs::write(&path, text.replace("Müller", "Miller")).unwrap();
        cluster.run_failing(command).await;

        let (mut edited, mut evidence) =
            (proof.clone(), zledger_audit::decode_evidence::<TransferProof>(&proof.proof).unwrap());
        evidence.steps.iter_mut().for_each(|step| step.event.conceal_details());
        (edited.proof, edited.transfer.details) = (BASE64_STANDARD.encode(evidence.encode()), None);
        zledger_config::write_json(&path, &edited).unwrap();
        assert_eq!(cluster.run_json(command).await["unchecked"][2], "details");
    }
    cluster.run_text("audit export --cluster cluster.json --output export").await;
    cluster.run_text("audit replay export --trust-root trust-root.json").await;
    cluster.check_invariants().await;
}

/// The details total 9 MB, which exceeds one submission, one page of a listing and one of evidence.
#[tokio::test]
async fn bulk_operations_are_split_by_the_size_of_their_details() {
    let cluster = start_cluster(1).await;
    cluster.fund_accounts(&["sg:1:1".into()], 2000).await;
    cut_links(&cluster).await;
    let sender = cluster.get_client("bank-1");
    let requests = Vec::from_iter((0..2200).map(|_| build_detailed_transfer("fra:3:1")));
    for batch in requests.chunks(1100) {
        sender.send_transfers(batch, ReceiptMode::Shared).await.unwrap();
    }
    let path = "/v1/transfers?holds=outgoing&limit=8192";
    let page = sender.send_raw_request("sg", Method::GET, path, "").await.unwrap();
    let page: ListPage<Transfer> = serde_json::from_slice(&page).unwrap();
    assert_eq!((page.items.len(), page.next_cursor.is_some()), (1024, true));

    let height = cluster.send_transfer(&requests[2199]).await.position.height;
    let operator = cluster.get_client("operator");
    let page = operator.read_channel_evidence("sg", "fra", EvidenceQuery::Blocks(height)).await;
    let EvidencePage::Blocks(traffic) = page.unwrap() else { panic!("expected a page of blocks") };
    assert!((1..2200).contains(&traffic.sent_holds.len()), "{}", traffic.sent_holds.len());

    let ids = Vec::from_iter(requests.iter().map(|request| request.id));
    let reply = sender.cancel_transfers("sg", &ids, ReceiptMode::Shared).await.unwrap();
    for result in reply.results {
        assert_outcome(&result.into_result().unwrap(), Refunded, Some(Reason::Cancelled));
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (3000, 0));
}

#[tokio::test]
async fn details_are_validated_compared_in_a_resend_and_hidden_from_other_banks() {
    let cluster = start_cluster(1).await;
    let (request, sender) = (build_detailed_transfer("sg:2:1"), cluster.get_client("bank-1"));
    let replace_details = |details: Option<String>| TransferRequest { details, ..request.clone() };
    for details in [String::new(), "é".repeat(MAX_DETAILS_BYTES / 2) + "x", "a\u{1b}b".to_owned()]
    {
        assert_refused(
            sender.send_transfer(&replace_details(Some(details))).await,
            ProblemCode::InvalidRequest,
        );
    }
    assert_outcome(&cluster.send_transfer(&request).await, Settled, None);
    for details in [None, Some("other".to_owned())] {
        assert_refused(
            sender.send_transfer(&replace_details(details)).await,
            ProblemCode::IdConflict,
        );
    }
    let result = cluster.get_client("bank-3").get_transfer("sg", request.id, Some(1)).await;
    assert_refused(result, ProblemCode::NotFound);
    assert_eq!(list_credited_details(&cluster, "bank-3", "sg").await.0, [""; 0]);

    let id = cluster
        .run_json("transfer send sg:1:1 sg:2:1 1 JPY --details {\"payer\":\"A\"}")
        .await["id"]
        .clone();
    let command = format!("transfer show {} --bank 1", id.as_str().unwrap());
    assert_eq!(cluster.run_json(&command).await["details"], "{\"payer\":\"A\"}");
    assert_eq!(cluster.get_balances("sg:2:1").await, (1002, 0));
    cluster.check_invariants().await;
}

#[tokio::test]
async fn receiver_gets_only_its_own_payment_of_a_message_and_a_larger_one_is_rejected() {
    let cluster = start_cluster(1).await;
    let payments =
        [(BICS[1], 11), (BICS[2], 222)].map(|(bic, amount)| Payment::new(BICS[0], bic, amount));
    wait_until("both payments settle", async || {
        cluster.send_payments(&payments.each_ref()).await == ["ACSC"; 2]
    })
    .await;
    let expected = format_message(&[&payments[1]]).replace('\'', "\"");
    assert_eq!(list_credited_details(&cluster, "bank-3", "fra").await.0, [expected]);
    let path = "/v1/accounts/fra:3:1/statement?format=camt053";
    let statement =
        cluster.get_client("bank-3").send_raw_request("fra", Method::GET, path, "").await.unwrap();
    let expected = format!("<RltdPties><Dbtr><Pty><Nm>{CUSTOMER_NAME}</Nm></Pty></Dbtr><DbtrAcct>");
    assert!(String::from_utf8_lossy(&statement).contains(&expected));

    let sender = cluster.get_client("bank-1");
    for (excess, expected) in [(0, "ACSC"), (1, "RJCT FF01")] {
        let message = format_message(&[&Payment::new(BICS[0], BICS[1], 1)]);
        let name = "N".repeat(MAX_DETAILS_BYTES + excess + CUSTOMER_NAME.len() - message.len());
        for _ in 0..2 {
            assert_eq!(
                send_message(sender, message.replace(CUSTOMER_NAME, &name)).await.unwrap(),
                [expected]
            );
        }
    }
    let payments = Vec::from_iter((0..2600).map(|_| Payment::new(BICS[0], BICS[1], 1)));
    let header = format!("<Note>{}</Note></GrpHdr>", "N".repeat(3000));
    let message = format_message(&Vec::from_iter(&payments)).replace("</GrpHdr>", &header);
    assert_refused(send_message(sender, message).await, ProblemCode::TooLarge);
    assert_eq!(cluster.get_balances("sg:2:1").await, (1012, 0));
    cluster.check_invariants().await;
}
