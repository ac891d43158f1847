//! Text and binary encodings.

use serde_json::json;
use zledger_merkle::{Frontier, Hash, TreeHead};

use crate::fixtures::create_leaves;

const HEAD: TreeHead = TreeHead { size: 5, root: Hash([0xab; 32]) };

#[test]
fn hash_is_hexadecimal_in_text() {
    let text = "ab".repeat(32);
    assert_eq!(HEAD.root.to_string(), text);
    assert_eq!(text.parse(), Ok(HEAD.root));
    let document = json!({ "size": 5, "root": text });
    assert_eq!(serde_json::to_value(HEAD).unwrap(), document);
    assert_eq!(serde_json::from_value::<TreeHead>(document).unwrap(), HEAD);
}

#[test]
fn hash_has_no_length_prefix_in_binary() {
    let bytes = [&[5][..], &[0xab; 32]].concat();
    assert_eq!(postcard::to_vec(&HEAD).unwrap(), bytes);
    assert_eq!(postcard::from_bytes::<TreeHead>(&bytes).unwrap(), HEAD);
    assert!(postcard::from_bytes::<TreeHead>(&bytes[..32]).is_err());
}

#[test]
fn malformed_hexadecimal_is_rejected() {
    for text in ["", "a", &"ab".repeat(31), &"ab".repeat(33), &"zz".repeat(32), &"é".repeat(32)] {
        assert!(text.parse::<Hash>().is_err(), "parsed {text:?}");
        assert!(serde_json::from_value::<Hash>(json!(text)).is_err(), "deserialized {text:?}");
    }
}

#[test]
fn frontier_round_trips() {
    let mut frontier = Frontier::default();
    for leaf in create_leaves(20) {
        let bytes = postcard::to_vec(&frontier).unwrap();
        assert_eq!(postcard::from_bytes::<Frontier>(&bytes).unwrap(), frontier);
        frontier.push(leaf);
    }
}

#[test]
fn frontier_with_the_wrong_root_count_is_rejected() {
    let document = json!({ "size": 3, "subtree_roots": [HEAD.root] });
    let error = serde_json::from_value::<Frontier>(document).unwrap_err();
    assert_eq!(error.to_string(), "frontier of size 3 has 1 subtree roots, expected 2");
}
