//! Amounts are exact, and no sum of them overflows.

use serde_json::{Value, json};
use zledger_client::Method;
use zledger_client::api::OutcomeStatus::{Rejected, Settled};
use zledger_client::api::{
    OpenAccountRequest, ProblemCode, Reason, ReceiptMode, SupplyRequest, Uuid,
};

use crate::support::{CURRENCY, TestCluster, assert_outcome, build_transfer};

/// The largest amount, and the most that one region can issue of one currency.
const MAX_AMOUNT: u64 = 1_000_000_000_000_000_000;

#[tokio::test]
async fn amount_beyond_double_precision_is_returned_digit_for_digit() {
    const AMOUNT: u64 = (1 << 53) + 1;
    let cluster = TestCluster::start(&["sg"], 1).await;
    cluster.open_account("sg:1:1", AMOUNT).await;
    cluster.open_account("sg:1:2", 0).await;
    let request = build_transfer("sg:1:1", "sg:1:2", AMOUNT);
    assert_outcome(&cluster.send_transfer(&request).await, Settled, None);

    for (path, field) in [
        (format!("/v1/transfers/{}", request.id), "amount"),
        ("/v1/accounts/sg:1:2".to_owned(), "available"),
    ] {
        let body = cluster
            .get_client("bank-1")
            .send_raw_request("sg", Method::GET, &path, "")
            .await
            .unwrap();
        // A JSON number would lose its last digit in a client that parses numbers as doubles.
        assert_eq!(
            serde_json::from_slice::<Value>(&body).unwrap()[field],
            json!("9007199254740993")
        );
    }
    cluster.check_invariants().await;
}

#[tokio::test]
async fn invalid_amounts_are_refused_without_rounding_or_using_the_id() {
    let cluster = TestCluster::start(&["sg"], 1).await;
    let bank = cluster.get_client("bank-1");
    cluster.open_account("sg:1:1", 100).await;
    cluster.open_account("sg:1:2", 0).await;
    for id in ["sg:1:3", "sg:1:4"] {
        bank.open_account(&OpenAccountRequest { id: id.into(), currency: "EUR".into() })
            .await
            .unwrap();
    }
    let request = build_transfer("sg:1:1", "sg:1:2", 1);
    let cases = [
        json!({"amount": "0"}),
        json!({"amount": "-1"}),
        json!({"amount": "1.5"}),
        json!({"amount": 1}),
        json!({"amount": (MAX_AMOUNT + 1).to_string()}),
        json!({"amount": (u128::from(u64::MAX) + 2).to_string()}),
        json!({"amount": "10.001", "currency": "EUR", "debit_account": "sg:1:3", "credit_account": "sg:1:4"}),
    ];
    for changes in cases {
        let mut body = json!(request);
        body.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let error = bank
            .send_raw_request("sg", Method::POST, "/v1/transfers", body.to_string())
            .await
            .unwrap_err();
        let problem = error.get_problem().unwrap_or_else(|| panic!("{changes}: {error}"));
        assert_eq!(
            (problem.code, problem.field.as_deref()),
            (ProblemCode::InvalidRequest, Some("amount")),
            "{changes}"
        );
    }
    assert_eq!(cluster.get_balances("sg:1:1").await, (100, 0));
    assert_outcome(&cluster.send_transfer(&request).await, Settled, None);
    cluster.check_invariants().await;
}

#[tokio::test]
async fn sums_of_the_largest_amount_do_not_overflow() {
    let cluster = TestCluster::start(&["sg", "fra"], 1).await;
    cluster.open_account("sg:1:1", MAX_AMOUNT).await;
    cluster.open_account("sg:1:2", 0).await;
    cluster.open_account("fra:1:1", MAX_AMOUNT).await;

    // The sum of this batch exceeds 2^64.
    let batch = [(); 20].map(|()| build_transfer("sg:1:1", "sg:1:2", MAX_AMOUNT));
    let reply =
        cluster.get_client("bank-1").send_transfers(&batch, ReceiptMode::Individual).await.unwrap();
    let outcomes: Vec<_> =
        reply.results.into_iter().map(|result| result.into_result().unwrap()).collect();
    assert_eq!(outcomes.len(), batch.len());
    assert_outcome(&outcomes[0], Settled, None);
    outcomes[1..]
        .iter()
        .for_each(|outcome| assert_outcome(outcome, Rejected, Some(Reason::InsufficientFunds)));

    let excess = SupplyRequest {
        reference: None,
        id: Uuid::new_v4(),
        account: "sg:1:1".into(),
        amount: "1".into(),
        currency: CURRENCY.into(),
    };
    let outcome = cluster.get_client("treasury").issue_money(&excess).await.unwrap();
    assert_outcome(&outcome, Rejected, Some(Reason::SupplyCapExceeded));

    // The cap limits issuance, never a credit: one account can hold the supply of every region.
    cluster.settle_transfer("fra:1:1", "sg:1:2", MAX_AMOUNT).await;
    assert_eq!(cluster.get_balances("sg:1:1").await, (0, 0));
    assert_eq!(cluster.get_balances("sg:1:2").await, (2 * MAX_AMOUNT, 0));
    cluster.check_invariants().await;
}
