//! A listing's cursor belongs to one chain.

use zledger_client::{Method, api::ProblemCode};
use zledger_types::Hash;

use crate::support::{Cluster, build_transfer};

#[tokio::test]
async fn cursor_of_a_lost_block_is_refused_although_its_position_exists_again() {
    let cluster = Cluster::start();
    let client = cluster.create_client("bank-1");
    for _ in 0..2 {
        client.send_transfer(&build_transfer("sg:1:1", "sg:2:1")).await.unwrap();
    }
    let read_page = async |cursor: &str| {
        let path = format!("/v1/transfers?limit=1&cursor={cursor}");
        let body = client.send_raw_request("sg", Method::GET, &path, "").await;
        body.map(|body| serde_json::from_slice::<serde_json::Value>(&body).unwrap())
    };
    let first_page = read_page("").await.unwrap();
    let cursor = first_page["next_cursor"].as_str().unwrap();
    assert_eq!(read_page(cursor).await.unwrap()["items"][0]["position"]["height"], 2);
    cluster.lock_state("sg").block_root = Hash([1; 32]);
    let error = read_page(cursor).await.unwrap_err();
    assert!(error.has_code(ProblemCode::NotFound), "{error}");
}
