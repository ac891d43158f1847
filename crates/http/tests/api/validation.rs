//! Bad input gets a problem that names the field and value, and never reaches the backend.

use serde_json::{Value, json};
use zledger_client::{
    Client, Method,
    api::{Problem, ProblemCode, Uuid},
};

use crate::support::{Cluster, build_transfer};

async fn get_problem(client: &Client, method: Method, path: &str, body: String) -> Problem {
    let error = client.send_raw_request("sg", method, path, body).await.unwrap_err();
    error.get_problem().unwrap_or_else(|| panic!("{path}: {error}")).clone()
}

fn summarize_problem(problem: &Problem) -> (u16, Option<&str>, Option<&str>) {
    (problem.status, problem.field.as_deref(), problem.value.as_deref())
}

#[tokio::test]
async fn invalid_transfer_fields_are_named_alone_and_in_a_batch() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let valid = json!(build_transfer("sg:1:1", "sg:2:1"));
    let cases = json!({
        "amount": ["0", "0.00", "-1", "10.001", "1e3", "", "10000000000000000.01", 100, 1.5, null],
        "currency": ["eur", "XAU", 978],
        "id": ["t1", 5],
        "debit_account": ["sg:1", "fra:1:1", "sg:1:100000000000000", "sg:1:01"],
        "credit_account": ["sg:1:1", "mars:1:1", "sg:4:1", "sg:0:1", ["sg:2:1"]],
        "reference": ["x".repeat(141), "line\nbreak"],
        "deadline": ["tomorrow", "1969-12-31T00:00:00Z", 1700000000],
        "ammount": ["1.00"],
    });
    for (field, values) in cases.as_object().unwrap() {
        for value in values.as_array().unwrap() {
            let mut invalid = valid.clone();
            invalid[field] = value.clone();
            let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            let batch = json!({"items": [valid, invalid]});
            for (path, body, field) in [
                ("/v1/transfers", invalid, field.clone()),
                ("/v1/transfers/batch", batch, format!("items[1].{field}")),
            ] {
                let problem = get_problem(&client, Method::POST, path, body.to_string()).await;
                assert_eq!(summarize_problem(&problem), (400, Some(&*field), Some(&*text)));
            }
        }
    }
    assert!(cluster.lock_state("sg").submissions.is_empty());
}

#[tokio::test]
async fn malformed_bodies_are_refused() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let opening = r#"{"id": "sg:1:1", "currency": "EUR"}"#;
    for (path, body, field) in [
        ("/v1/accounts", "", "body"),
        ("/v1/accounts", r#"["sg:1:1", "EUR"]"#, "body"),
        ("/v1/accounts", r#"{"id": "sg:1:1""#, "body"),
        ("/v1/accounts", &format!("{opening} {opening}"), "body"),
        ("/v1/accounts", r#"{"id": "sg:1:1"}"#, "currency"),
        ("/v1/accounts", r#"{"id": "sg:1:1", "id": "sg:1:2", "currency": "EUR"}"#, "id"),
        ("/v1/accounts/batch", r#"{"items": [{"id": "sg:1:1"}]}"#, "items[0].currency"),
        ("/v1/accounts/batch", r#"{"items": []}"#, "items"),
        ("/v1/accounts/lookup", r#"{"ids": ["sg:1:1", "fra:1:1"]}"#, "ids[1]"),
        ("/v1/accounts/sg:1:1/close", r#"{"force": true}"#, "force"),
    ] {
        let problem = get_problem(&client, Method::POST, path, body.into()).await;
        assert_eq!((problem.status, problem.field.as_deref()), (400, Some(field)), "{body}");
    }
    assert!(cluster.lock_state("sg").submissions.is_empty());
}

#[tokio::test]
async fn invalid_routes_methods_and_parameters_are_named() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let transfer = format!("/v1/transfers/{}", Uuid::nil());
    for (method, path, status, field, value) in [
        (Method::GET, "/v2/status", 404, "path", "/v2/status"),
        (Method::DELETE, "/v1/accounts/sg:1:1", 405, "method", "DELETE"),
        (Method::GET, "/v1/accounts/sg:1:1", 404, "id", "sg:1:1"),
        (Method::GET, "/v1/accounts/sg%3A1", 400, "id", "sg:1"),
        (Method::GET, "/v1/accounts/%FF", 400, "path", "/v1/accounts/%FF"),
        (Method::GET, "/v1/accounts/sg:1:1?min_checkpoint=-1", 400, "min_checkpoint", "-1"),
        (Method::GET, "/v1/transfers/t1", 400, "id", "t1"),
        (Method::GET, &format!("{transfer}?bank=9"), 400, "bank", "9"),
        (Method::GET, &format!("{transfer}?bank=1&bank=2"), 400, "bank", "2"),
        (Method::GET, &format!("{transfer}?checkpoint=1"), 400, "checkpoint", "1"),
        (Method::GET, "/v1/checkpoints/newest", 400, "number", "newest"),
        (Method::POST, "/v1/transfers/batch?receipts=none", 400, "receipts", "none"),
    ] {
        let problem = get_problem(&client, method, path, String::new()).await;
        assert_eq!(summarize_problem(&problem), (status, Some(field), Some(value)), "{path}");
    }
}

#[tokio::test]
async fn wrong_region_is_refused_with_the_expected_region() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1").pin_replica("fra", 0).unwrap();
    let error = client.send_transfer(&build_transfer("sg:1:1", "fra:3:1")).await.unwrap_err();
    assert!(error.has_code(ProblemCode::WrongRegion));
    assert!(error.to_string().contains("send this request to region sg"), "{error}");
}

#[tokio::test]
async fn long_values_are_truncated() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    let body: Value = json!({"items": "\u{fc}".repeat(1 << 20)});
    let problem = get_problem(&client, Method::POST, "/v1/accounts/batch", body.to_string()).await;
    assert_eq!(problem.field.as_deref(), Some("items"));
    assert!(json!(problem).to_string().len() < 2000);
}

#[tokio::test]
async fn unfreeze_without_an_id_is_refused_and_changes_nothing() {
    let cluster = Cluster::start();
    let (client, path) = (cluster.create_client("bank-1"), "/v1/accounts/sg:1:1/unfreeze");
    for body in ["", "null", "{}", r#"{"id": null}"#] {
        let error = client.send_raw_request("sg", Method::POST, path, body).await.unwrap_err();
        assert!(error.has_code(ProblemCode::InvalidRequest), "{body}: {error}");
        assert_eq!(error.get_problem().unwrap().field.as_deref(), Some("id"), "{body}");
    }
    assert!(cluster.lock_state("sg").submissions.is_empty());
}
