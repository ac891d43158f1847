//! Targets for what clients and auditors parse.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::de::DeserializeOwned;
use serde_json::Value;
use zledger_audit::{verify_proof_document, verify_reply};
use zledger_merkle::{Hash, MemoryTree, TreeHead, prove_inclusion};
use zledger_types::encoding::Format;
use zledger_types::{Currency, Receipt, TransferProof, compute_event_leaves};

use crate::cluster::Cluster;
use crate::edit::{Edits, select_item};
use crate::fixture::{FIXTURE, create_request, run_workload};

/// A cluster serves this many inputs, which bounds its history.
const REQUESTS_PER_CLUSTER: usize = 5000;

/// The part of a request or a document to edit.
#[derive(Arbitrary, Clone, Copy, Debug, PartialEq)]
pub enum Part {
    /// The URI of a request, or the JSON text of a document.
    Outer,
    /// The body of a request, or the binary evidence in a document.
    Inner,
}

/// No request may cause an internal error or stop a replica.
pub fn send_http_request((selector, part, edits): (u8, Part, Edits)) {
    thread_local! {
        static CLUSTER: RefCell<Option<(Cluster, usize)>> = const { RefCell::new(None) };
    }
    let exchange = select_item(&FIXTURE.exchanges, selector);
    let request = if part == Part::Outer || exchange.body.is_empty() {
        create_request(&edits.apply(exchange.uri.as_bytes()), exchange.body.clone())
    } else {
        create_request(exchange.uri.as_bytes(), edits.apply(&exchange.body))
    };
    let Some(request) = request else { return };
    let (mut cluster, request_count) = CLUSTER.take().unwrap_or_else(|| {
        let mut cluster = Cluster::new(2, 1, Box::new(|_, _| Vec::new()));
        run_workload(&mut cluster);
        (cluster, 0)
    });
    let (status, reply) = cluster.send_request(0, exchange.principal, request);
    assert_ne!(status, 500, "{reply:?}");
    assert!(cluster.members.iter().all(|member| member.failure.is_none()));
    CLUSTER.set((request_count < REQUESTS_PER_CLUSTER).then_some((cluster, request_count + 1)));
}

pub fn verify_proof((selector, part, edits): (u8, Part, Edits)) {
    static DOCUMENTS: LazyLock<Vec<Value>> = LazyLock::new(|| FIXTURE.list_replies("proof"));
    let mut document = select_item(&DOCUMENTS, selector).clone();
    if part == Part::Inner {
        let Some(mut proof) = edit_evidence(&document["proof"], &edits) else { return };
        document["root"] = rebuild_trees(&mut proof).to_string().into();
        document["proof"] = BASE64_STANDARD.encode(proof.encode()).into();
    }
    let root = document["root"].as_str().unwrap().parse().unwrap();
    if let Some(document) = edit_document(&document, part, &edits) {
        _ = verify_proof_document(&document, root).map_err(|error| error.to_string());
    }
}

pub fn verify_receipts((selector, part, edits): (u8, Part, Edits)) {
    static DOCUMENTS: LazyLock<Vec<Value>> =
        LazyLock::new(|| ["receipt", "receipts"].map(|name| FIXTURE.list_replies(name)).concat());
    let mut document = select_item(&DOCUMENTS, selector).clone();
    if part == Part::Inner {
        let pointer = if document["receipt"].is_null() { "/receipts/0" } else { "/receipt" };
        let field = document.pointer_mut(pointer).unwrap();
        let Some(mut receipt) = edit_evidence::<Receipt>(field, &edits) else { return };
        let leaves = compute_event_leaves(&receipt.events, receipt.first_index).unwrap_or_default();
        (receipt.header.events, receipt.proof) = (MemoryTree::from_leaves(leaves).head(), vec![]);
        receipt.signature = FIXTURE.signer.sign(receipt.header.compute_hash());
        *field = BASE64_STANDARD.encode(receipt.encode()).into();
    }
    if let Some(reply) = edit_document(&document, part, &edits) {
        let events = verify_reply(&reply, &FIXTURE.genesis).map_err(|error| error.to_string());
        events.iter().flatten().for_each(|event| drop(event.to_string()));
    }
}

/// An amount or account id that parses must survive formatting, and an id has one spelling.
pub fn parse_scalars((selector, edits): (u8, Edits)) {
    let samples = ["125.50", "9999999999999999.99", "r1:2:99999999999999", "r0:1:0", "EUR"];
    let bytes = edits.apply(select_item(&samples, selector).as_bytes());
    let text = String::from_utf8_lossy(&bytes);
    for currency in ["JPY", "EUR", "BHD", &text].iter().flat_map(|code| code.parse::<Currency>()) {
        if let Ok(amount) = currency.parse_amount(&text) {
            assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount));
        }
    }
    if let Ok(id) = FIXTURE.genesis.parse_account_id(&text) {
        assert_eq!(FIXTURE.genesis.format_account_id(id), text);
    }
}

pub fn edit_evidence<T: Format + DeserializeOwned>(field: &Value, edits: &Edits) -> Option<T> {
    T::decode(&edits.apply(&BASE64_STANDARD.decode(field.as_str().unwrap()).unwrap())).ok()
}

pub fn edit_document<T: DeserializeOwned>(
    document: &Value,
    part: Part,
    edits: &Edits,
) -> Option<T> {
    let text = document.to_string().into_bytes();
    serde_json::from_slice(&if part == Part::Outer { edits.apply(&text) } else { text }).ok()
}

/// Makes every path of `proof` valid again, as a dishonest server could. Returns the new root.
fn rebuild_trees(proof: &mut TransferProof) -> Hash {
    for step in &mut proof.steps {
        (step.index, step.event_path) = (0, Vec::new());
        let leaves = compute_event_leaves(std::slice::from_ref(&step.event), 0);
        step.header.events = MemoryTree::from_leaves(leaves.unwrap_or_default()).head();
    }
    for certified in proof.checkpoint.cut.0.iter_mut().flatten() {
        let head = &mut Arc::make_mut(certified).head;
        let steps = proof.steps.iter_mut().filter(|step| step.header.region == head.region);
        let mut steps: Vec<_> = steps.collect();
        steps.iter_mut().zip(1..).for_each(|(step, height)| step.header.height = height);
        let leaves = steps.iter().map(|step| step.header.compute_hash()).collect();
        let tree = MemoryTree::from_leaves(leaves);
        head.blocks = tree.head();
        if let Some(outcome) = &mut proof.outcome {
            (outcome.index, outcome.path, outcome.earlier) = (0, Vec::new(), None);
            let outcomes = TreeHead { size: 1, root: outcome.channel_batch.compute_hash() };
            head.channels.iter_mut().for_each(|channel| channel.outcomes = outcomes);
        }
        for (step, index) in steps.into_iter().zip(0..) {
            let Ok(path) = prove_inclusion(&tree, index, head.blocks.size);
            step.header_path = path;
        }
    }
    (proof.checkpoint.number, proof.checkpoint_path) = (1, Vec::new());
    proof.checkpoint.compute_hash()
}
