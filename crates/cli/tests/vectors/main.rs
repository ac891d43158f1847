//! Pins `test-vectors/` to the code: the files must be what the encoders and the state machine
//! produce, and the verifiers must reach each vector's verdict.
//!
//! After a deliberate change of a format, update `docs/formats.md` and regenerate the files with
//! `ZLEDGER_UPDATE_VECTORS=1 cargo test -p zledger --test vectors`.

mod batches;
mod cancellations;
mod concealment;
mod evidence;
mod faults;
mod ledger;
mod members;
mod proofs;
mod readmissions;
mod values;
mod variants;

use std::fs;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use zledger_types::Genesis;

use crate::ledger::History;

fn parse_field<T: DeserializeOwned>(vector: &Value, key: &str) -> T {
    serde_json::from_value(vector[key].clone()).unwrap()
}

/// Returns one invalid copy of `valid` for each name, JSON pointer and replacement in `edits`.
fn create_variants<'a>(
    valid: &Value,
    edits: impl IntoIterator<Item = (&'a str, &'a str, Value)>,
) -> impl Iterator<Item = Value> {
    edits.into_iter().map(move |(name, pointer, replacement)| {
        let mut vector = valid.clone();
        vector["name"] = format!("{}: {name}", valid["name"].as_str().unwrap()).into();
        vector["valid"] = false.into();
        *vector.pointer_mut(pointer).unwrap() = replacement;
        vector
    })
}

fn assert_file_equals(name: &str, contents: &impl Serialize) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../test-vectors").join(name);
    let expected = serde_json::to_string_pretty(contents).unwrap() + "\n";
    if std::env::var_os("ZLEDGER_UPDATE_VECTORS").is_some() {
        fs::write(&path, &expected).unwrap();
    }
    assert!(
        fs::read_to_string(&path).unwrap() == expected,
        "test-vectors/{name} differs from what the code produces, so a hashed or signed format \
         changed; if that is deliberate, update docs/formats.md and checks/go, and rerun this test \
         with ZLEDGER_UPDATE_VECTORS=1"
    );
}

fn assert_vectors(
    name: &str,
    list_vectors: impl Fn(&History) -> Vec<Value>,
    is_valid: fn(&Value, &Genesis) -> bool,
) {
    let history = History::new();
    let vectors = list_vectors(&history);
    for vector in &vectors {
        assert_eq!(is_valid(vector, &history.genesis), vector["valid"], "{}", vector["name"]);
    }
    assert_file_equals(name, &vectors);
}

#[test]
fn trust_root_is_pinned() {
    assert_file_equals("trust-root.json", &History::new().genesis);
}

#[test]
fn values_are_pinned() {
    assert_vectors("values.json", values::list_values, values::check_value);
}

#[test]
fn tree_proofs_are_pinned() {
    assert_vectors("range-proofs.json", |_| values::list_range_proofs(), values::check_range_proof);
    assert_vectors(
        "consistency-proofs.json",
        |_| values::list_consistency_proofs(),
        values::check_consistency_proof,
    );
}

#[test]
fn receipts_are_pinned() {
    assert_vectors("receipts.json", evidence::list_receipts, evidence::check_receipt);
}

#[test]
fn checkpoints_are_pinned() {
    assert_vectors("checkpoints.json", evidence::list_checkpoints, evidence::check_checkpoint);
}

/// Only outside verifiers read notes, so `checks/go` checks these verdicts.
#[test]
fn notes_are_pinned() {
    assert_file_equals("notes.json", &evidence::list_notes(&History::new()));
}

#[test]
fn transfer_proofs_are_pinned() {
    assert_vectors("transfer-proofs.json", proofs::list_proofs, proofs::check_proof);
}

#[test]
fn evidence_of_faults_is_pinned() {
    assert_vectors("evidence.json", faults::list_evidence, faults::check_evidence);
}

#[test]
fn member_sets_are_pinned() {
    assert_vectors("member-sets.json", members::list_vectors, members::check_vector);
}

#[test]
fn cancellations_are_pinned() {
    assert_vectors(
        "cancellations.json",
        |_| cancellations::list_vectors(),
        cancellations::check_vector,
    );
}

#[test]
fn readmissions_are_pinned() {
    assert_vectors("readmissions.json", readmissions::list_vectors, cancellations::check_vector);
}

#[test]
fn batches_are_pinned() {
    assert_vectors("batches.json", |_| batches::list_vectors(), cancellations::check_vector);
}

/// The tests of `checks/go`, `checks/promises` and the Python SDK decode this file.
#[test]
fn every_variant_is_pinned() {
    assert_file_equals("variants.json", &variants::list_vectors());
}

#[test]
fn concealment_is_pinned() {
    assert_vectors(
        "concealment.json",
        |_| concealment::list_vectors(),
        cancellations::check_vector,
    );
}
