//! Vectors for transfer proofs.

use serde_json::{Value, json};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::evidence::{Edit, apply_edit, encode_base64, raise_amount};
use crate::ledger::*;
use crate::parse_field;

const RELEASED: &[Location] = &[CREDITED_HOLD, CREDIT, RELEASE];

pub fn list_proofs(history: &History) -> Vec<Value> {
    [
        list_step_sequences(history),
        list_outcome_proofs(history),
        list_edited_outcome_proofs(history),
        vec![describe_unavailable_decision(history)],
        list_edited_proofs(history),
        list_edited_documents(history),
        list_skipped_hold_proofs(history),
    ]
    .concat()
}

pub fn check_proof(vector: &Value, _: &Genesis) -> bool {
    let (document, root) = (parse_field(vector, "document"), parse_field(vector, "root"));
    zledger_audit::verify_proof_document(&document, root)
        .inspect(|proven| {
            assert_eq!(json!(proven.status), vector["status"], "{vector}");
            assert_eq!(proven.may_omit_ending, vector["may_omit_ending"] == true, "{vector}");
        })
        .is_ok()
}

fn list_step_sequences(history: &History) -> Vec<Value> {
    let sequences: [(_, _, &[Location], _, _); _] = [
        ("local transfer", 1, &[SETTLEMENT], "settlement", Some("settled")),
        ("rejected transfer", 3, &[REJECTION], "rejection", Some("rejected")),
        ("held transfer", 1, &[CREDITED_HOLD], "hold", Some("held")),
        ("credited transfer", 2, &[CREDITED_HOLD, CREDIT], "hold credit", Some("held")),
        ("released transfer", 3, RELEASED, "hold credit release", Some("settled")),
        (
            "refunded transfer",
            3,
            &[REFUSED_HOLD, REFUSAL, REFUND],
            "hold refusal refund",
            Some("refunded"),
        ),
        ("omitted decision", 3, &[CREDITED_HOLD, RELEASE], "hold release", None),
        ("omitted release", 3, &[CREDITED_HOLD, CREDIT], "hold credit", None),
        ("decision without its hold", 2, &[CREDIT], "credit", None),
        ("credit at the destination", 2, &[CREDIT], "hold@sg credit", Some("held")),
        ("release at the destination", 3, &[CREDIT], "hold@sg credit release@sg", Some("settled")),
        ("refund at the destination", 3, &[REFUSAL], "hold@sg refusal refund@sg", Some("refunded")),
        ("release beyond the counter", 2, &[CREDIT], "hold@sg credit release@sg", None),
        ("omitted counted release", 3, &[CREDIT], "hold@sg credit", None),
        ("event after a first decision", 3, &[CREDIT, RELEASE], "hold@sg credit release", None),
        ("another transfer's credit", 2, &[REFUSED_HOLD, CREDIT], "hold credit", None),
        (
            "release after a refusal",
            3,
            &[REFUSED_HOLD, REFUSAL, RELEASE],
            "hold refusal release",
            None,
        ),
        ("steps out of order", 3, &[CREDITED_HOLD, RELEASE, CREDIT], "hold release credit", None),
    ];
    Vec::from(sequences.map(|(name, number, locations, kinds, status)| {
        describe_proof(history, name, &history.create_proof(number, locations), kinds, status)
    }))
}

fn list_outcome_proofs(history: &History) -> Vec<Value> {
    let (released, refunded) = (&[CREDITED_HOLD, RELEASE], &[REFUSED_HOLD, REFUND]);
    let outcomes: [(_, _, &[Location], _, _); _] = [
        ("credit in a parcel", (2, 2), &[CREDITED_HOLD], "hold credit@fra", Some("held")),
        ("release after a parcel", (3, 3), released, "hold credit@fra release", Some("settled")),
        ("refund after a parcel", (3, 3), refunded, "hold refusal@fra refund", Some("refunded")),
        ("earlier checkpoint", (3, 2), released, "hold credit@fra release", Some("settled")),
        (
            "earlier checkpoint without the parcel",
            (3, 1),
            released,
            "hold credit@fra release",
            None,
        ),
        ("parcel beyond the checkpoint", (1, 1), &[CREDITED_HOLD], "hold credit@fra", None),
        ("refusal read as a credit", (2, 2), &[REFUSED_HOLD], "hold credit@fra", None),
        (
            "release of a refused hold",
            (3, 3),
            &[REFUSED_HOLD, RELEASE],
            "hold refusal@fra release",
            None,
        ),
        ("parcel with a local transfer", (3, 3), &[SETTLEMENT], "settlement", None),
        ("parcel and decision", (3, 3), RELEASED, "hold credit@fra credit release", None),
        ("parcel with a first decision", (2, 2), &[CREDIT], "hold@sg credit", None),
    ];
    Vec::from(outcomes.map(|(name, numbers, locations, kinds, status)| {
        describe_proof(
            history,
            name,
            &history.create_outcome_proof(numbers, locations),
            kinds,
            status,
        )
    }))
}

fn list_edited_outcome_proofs(history: &History) -> Vec<Value> {
    let edits: [Edit<OutcomeProof>; _] = [
        ("changed parcel", &|proof| proof.channel_batch.refusals.clear()),
        ("changed parcel index", &|proof| proof.index = 1),
        ("changed earlier checkpoint", &|proof| {
            proof.earlier.as_mut().unwrap().checkpoint.time_ms += 1
        }),
        ("shortened earlier path", &|proof| _ = proof.earlier.as_mut().unwrap().path.pop()),
    ];
    Vec::from(edits.map(|(name, edit)| {
        let mut proof = history.create_outcome_proof((3, 2), &[CREDITED_HOLD, RELEASE]);
        edit(proof.outcome.as_mut().unwrap());
        describe_proof(history, name, &proof, "hold credit@fra release", None)
    }))
}

fn describe_unavailable_decision(history: &History) -> Value {
    let without_decision = history.create_proof(3, &[CREDITED_HOLD, RELEASE]);
    let name = "decision omitted as unavailable";
    let mut declared =
        describe_proof(history, name, &without_decision, "hold release", Some("settled"));
    declared["document"]["unavailable_regions"] = json!(["fra"]);
    declared
}

/// The source's head counts one ending, although its first hold is open.
fn list_skipped_hold_proofs(history: &History) -> Vec<Value> {
    let holds =
        [("skipped hold", CREDITED_HOLD, false), ("hold behind a skipped one", REFUSED_HOLD, true)];
    Vec::from(holds.map(|(name, location, may_omit_ending)| {
        let mut proof = history.create_proof(2, &[location]);
        let currency = proof.steps[0].event.get_transfer().unwrap().currency;
        let certified = std::sync::Arc::make_mut(proof.checkpoint.cut.0[0].as_mut().unwrap());
        let channel = &mut certified.head.channels[1];
        channel.is_stopped = true;
        channel.flows.entry(currency).or_default().refunded.count += 1;
        let mut vector = describe_proof(history, name, &proof, "hold", Some("held"));
        let leaves = vec![proof.checkpoint_path[0], proof.checkpoint.compute_hash()];
        vector["root"] = json!(zledger_merkle::MemoryTree::from_leaves(leaves).head().root);
        vector["document"]["unavailable_regions"] = json!(["fra"]);
        vector["document"]["root"] = vector["root"].clone();
        vector["may_omit_ending"] = may_omit_ending.into();
        vector
    }))
}

fn list_edited_proofs(history: &History) -> Vec<Value> {
    let edits: [Edit<TransferProof>; _] = [
        ("changed amount in both forms", &|proof| raise_amount(&mut proof.steps[0].event)),
        ("changed event index", &|proof| proof.steps[0].index = 1),
        ("changed block time", &|proof| proof.steps[0].header.time_ms += 1),
        ("changed checkpoint time", &|proof| proof.checkpoint.time_ms += 1),
        ("shortened event path", &|proof| _ = proof.steps[0].event_path.pop()),
        ("extended header path", &|proof| proof.steps[0].header_path.push(Hash::default())),
        ("empty checkpoint path", &|proof| proof.checkpoint_path.clear()),
    ];
    let valid = history.create_proof(3, &[SETTLEMENT]);
    Vec::from(edits.map(|(name, edit)| {
        describe_proof(history, name, &apply_edit(&valid, edit), "settlement", None)
    }))
}

fn list_edited_documents(history: &History) -> Vec<Value> {
    let mut released = describe_proof(
        history,
        "released transfer",
        &history.create_proof(3, RELEASED),
        "hold credit release",
        Some("settled"),
    );
    released["status"] = Value::Null;
    Vec::from_iter(crate::create_variants(
        &released,
        [
            ("another checkpoint's root", "/root", json!(history.get_checkpoint_tree(2).root)),
            ("changed readable amount", "/document/transfer/amount", json!("125.51")),
            ("changed readable payee", "/document/transfer/credit_account", json!("fra:17:2")),
            ("changed readable step", "/document/steps/1/kind", json!("refusal")),
        ],
    ))
}

/// A vector is valid if it has a `status`.
pub fn describe_proof(
    history: &History,
    name: &str,
    proof: &TransferProof,
    kinds: &str,
    status: Option<&str>,
) -> Value {
    let document = render_proof(history, proof, kinds);
    let (root, valid) = (document["root"].clone(), status.is_some());
    json!({"name": name, "valid": valid, "status": status, "root": root, "document": document})
}

/// Returns the reply of `GET /v1/transfers/{id}/proof`, in which `kinds` name the steps. A step
/// without an event is written as `KIND@REGION`.
fn render_proof(history: &History, proof: &TransferProof, kinds: &str) -> Value {
    let genesis = &history.genesis;
    let transfer = proof.steps[0].event.get_transfer().unwrap();
    let mut content = json!({
        "id": transfer.id.to_string(),
        "debit_account": genesis.format_account_id(transfer.debit_account),
        "credit_account": genesis.format_account_id(transfer.credit_account),
        "amount": transfer.currency.format_amount(transfer.amount),
        "currency": transfer.currency.code(),
    });
    if let Some(reference) = transfer.get_reference_text() {
        content["reference"] = json!(reference);
    }
    if let Some(deadline_ms) = transfer.deadline_ms {
        content["deadline"] = json!(jiff::Timestamp::from_millisecond(deadline_ms as i64).unwrap());
    }
    let mut events = proof.steps.iter();
    let steps = kinds.split(' ').map(|kind| match kind.split_once('@') {
        Some((kind, region)) => json!({"kind": kind, "region": region}),
        None => {
            let EventProof { header, index, .. } = events.next().unwrap();
            let region = genesis.get_region_name(header.region);
            json!({"kind": kind, "region": region, "height": header.height, "index": index})
        }
    });
    json!({
        "version": 1,
        "checkpoint": proof.checkpoint.number,
        "root": history.get_checkpoint_tree(proof.checkpoint.number).root,
        "transfer": content,
        "steps": steps.collect::<Value>(),
        "unavailable_regions": [],
        "proof": encode_base64(proof),
    })
}
