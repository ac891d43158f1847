//! The replies that a set's own version gave. A later version may only add members to them.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use zledger_client::Method;

use crate::support::TestCluster;

/// The reply to one of the auditor's reads.
#[derive(Serialize, Deserialize)]
pub struct SavedReply {
    pub region: String,
    pub path: String,
    pub body: Value,
}

impl SavedReply {
    pub async fn fetch(cluster: &TestCluster, region: &str, path: &str) -> Self {
        let client = cluster.get_client("auditor");
        let body = client.send_raw_request(region, Method::GET, path, "").await.expect(path);
        Self {
            region: region.into(),
            path: path.into(),
            body: serde_json::from_slice(&body).unwrap(),
        }
    }
}

pub fn get_replies_path(cluster: &TestCluster) -> PathBuf {
    cluster.get_directory().join("saved/replies.json")
}

/// Repeats every saved read.
pub async fn compare_replies(cluster: &TestCluster) {
    let replies: Vec<SavedReply> = zledger_config::read_json(&get_replies_path(cluster)).unwrap();
    assert!(!replies.is_empty());
    for SavedReply { region, path, body: mut expected } in replies {
        // Any key since the block's own may sign a receipt.
        expected.as_object_mut().map(|members| members.remove("receipt"));
        let actual = SavedReply::fetch(cluster, &region, &path).await.body;
        assert!(is_extension(&actual, &expected), "{region} {path}: {actual}\nexpected {expected}");
    }
}

fn is_extension(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => (expected.iter())
            .all(|(key, value)| actual.get(key).is_some_and(|field| is_extension(field, value))),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(item, value)| is_extension(item, value))
        }
        _ => actual == expected,
    }
}
