//! Vectors for receipts, checkpoints, notes and transfer proofs.

use std::borrow::Cow;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::ledger::*;
use crate::parse_field;

/// The name of an invalid vector, and the change that makes it from a valid one.
type Edit<'a, T> = (&'static str, &'a dyn Fn(&mut T));

/// The order of the Ed25519 base point, little-endian.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

pub fn encode_base64(value: &impl Format) -> String {
    BASE64_STANDARD.encode(value.encode())
}

pub fn decode_field<T: Format + DeserializeOwned>(vector: &Value, key: &str) -> T {
    T::decode(&BASE64_STANDARD.decode(vector[key].as_str().unwrap()).unwrap()).unwrap()
}

fn apply_edit<T: Clone>(valid: &T, edit: &dyn Fn(&mut T)) -> T {
    let mut value = valid.clone();
    edit(&mut value);
    value
}

fn raise_amount(event: &mut Event) {
    let Event::Request { request, .. } = event else { panic!("{event:?} is not a request") };
    let Request::Transfer(transfer) = request.as_ref() else { panic!("{request:?}") };
    let amount = Amount::new(transfer.amount.get() + 1).unwrap();
    *request = Cow::Owned(Request::Transfer(Transfer { amount, ..transfer.clone() }));
}

/// The result satisfies the verification equation, but is not reduced.
fn add_group_order(scalar: &mut [u8; 32]) {
    let mut carry = 0;
    for (byte, addend) in scalar.iter_mut().zip(hex::decode(GROUP_ORDER).unwrap()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
}

pub fn list_receipts(history: &History) -> Vec<Value> {
    let describe = |name, valid, it: &Receipt| json!({"name": name, "valid": valid, "receipt": encode_base64(it)});
    let valid = history.create_receipt(SG, 2, 1..4);
    let mut vectors = vec![
        describe("one event", true, &history.create_receipt(SG, 2, 2..3)),
        describe("three events", true, &valid),
        describe("whole block", true, &history.create_receipt(SG, 1, 0..9)),
        describe("credit at the destination", true, &history.create_receipt(FRA, 2, 1..2)),
    ];
    let sign =
        |signer: Signer, it: &mut Receipt| it.signature = signer.sign(it.header.compute_hash());
    let other_ledger = Signer { ledger: Hash::default(), ..history.create_signer(SG, 1) };
    let edits: [Edit<Receipt>; _] = [
        ("changed amount", &|it| raise_amount(&mut it.events[1])),
        ("reordered events", &|it| it.events.swap(0, 1)),
        ("dropped event", &|it| drop(it.events.remove(1))),
        ("no event", &|it| it.events.clear()),
        ("another index", &|it| it.first_index = 0),
        ("another height", &|it| it.header.height = 3),
        ("shortened proof", &|it| _ = it.proof.pop()),
        ("signature attributed to another replica", &|it| it.signature.replica = 0),
        ("unknown replica", &|it| it.signature.replica = 3),
        ("unknown region", &|it| it.header.region = RegionId(2)),
        ("signature with an unreduced scalar", &|it| add_group_order(&mut it.signature.s)),
        ("signature by another region", &|it| sign(history.create_signer(FRA, 1), it)),
        ("signature for another ledger", &|it| sign(other_ledger.clone(), it)),
    ];
    vectors.extend(edits.map(|(name, edit)| describe(name, false, &apply_edit(&valid, edit))));
    vectors
}

pub fn check_receipt(vector: &Value, genesis: &Genesis) -> bool {
    decode_field::<Receipt>(vector, "receipt").verify(genesis).is_ok()
}

pub fn list_checkpoints(history: &History) -> Vec<Value> {
    let describe = |name, valid, it: &Checkpoint| json!({"name": name, "valid": valid, "checkpoint": encode_base64(it)});
    let names = ["holds, and a region without a head", "decisions", "release and refund"];
    let valid = names.into_iter().zip(&history.checkpoints);
    let mut vectors: Vec<_> = valid.map(|(name, it)| describe(name, true, it)).collect();

    fn get_source(checkpoint: &mut Checkpoint) -> &mut CertifiedHead {
        Arc::make_mut(checkpoint.cut.0[0].as_mut().unwrap())
    }
    let resign_totals = |it: &mut Checkpoint, edit: fn(&mut Totals)| {
        let mut head = get_source(it).head.clone();
        edit(head.totals.get_mut(&"EUR".parse().unwrap()).unwrap());
        it.cut.0[0] = Some(history.certify_head(head));
    };
    let edits: [Edit<Checkpoint>; _] = [
        ("another ledger", &|it| it.ledger = Hash::default()),
        ("changed head", &|it| get_source(it).head.blocks.root = Hash::default()),
        ("signatures of a minority", &|it| get_source(it).signatures.truncate(1)),
        ("repeated signature", &|it| get_source(it).signatures[1] = get_source(it).signatures[0]),
        ("signatures in decreasing order", &|it| get_source(it).signatures.reverse()),
        ("heads at each other's indexes", &|it| it.cut.0.reverse()),
        ("resolved but not decided", &|it| it.cut.0[1] = None),
        ("decided but not sent", &|it| it.cut.0[0] = None),
        ("signed head that creates money", &|it| resign_totals(it, |totals| totals.available += 1)),
        ("signed head with wrong held money", &|it| resign_totals(it, |totals| totals.held += 1)),
    ];
    let valid = &history.checkpoints[2];
    vectors.extend(edits.map(|(name, edit)| describe(name, false, &apply_edit(valid, edit))));
    vectors
}

pub fn check_checkpoint(vector: &Value, genesis: &Genesis) -> bool {
    let Checkpoint { ledger, cut, .. } = decode_field(vector, "checkpoint");
    ledger == genesis.id()
        && cut.iter().all(|certified| certified.verify(genesis).is_ok())
        && cut.reconcile().is_ok()
}

pub fn list_notes(history: &History) -> Vec<Value> {
    let (tree, signer) = (history.get_checkpoint_tree(3), history.create_signer(FRA, 2));
    let sign = |signer: &Signer| sign_checkpoint_note(&history.genesis, signer, tree);
    let note = sign(&signer);
    let [root, other_root] =
        [3, 2].map(|number| BASE64_STANDARD.encode(history.get_checkpoint_tree(number).root.0));
    let invalid_notes = [
        ("changed size", note.replace("\n3\n", "\n4\n")),
        ("changed root", note.replace(&root, &other_root)),
        ("another replica's name", note.replace("/fra/2 ", "/fra/1 ")),
        ("unknown key", sign(&Signer { key: SigningKey::from_bytes(&[0xff; 32]), ..signer })),
        ("no signature", format!("{}\n\n", note.split_once("\n\n").unwrap().0)),
    ];
    let invalid =
        invalid_notes.map(|(name, note)| json!({"name": name, "valid": false, "note": note}));
    let valid = json!({"name": "checkpoint 3", "valid": true, "note": note, "tree": tree});
    [valid].into_iter().chain(invalid).collect()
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
    if let (Some(reference), Some(deadline_ms)) = (&transfer.reference, transfer.deadline_ms) {
        content["reference"] = json!(reference);
        content["deadline"] = json!(jiff::Timestamp::from_millisecond(deadline_ms as i64).unwrap());
    }
    let mut events = proof.steps.iter();
    let steps = kinds.split(' ').map(|kind| match kind.split_once('@') {
        Some((kind, region)) => json!({"kind": kind, "region": region}),
        None => {
            let EventProof { header, index, .. } = events.next().unwrap();
            let region = &genesis.regions()[header.region.index()].name;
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

pub fn list_proofs(history: &History) -> Vec<Value> {
    const RELEASED: &[Location] = &[CREDITED_HOLD, CREDIT, RELEASE];
    // A vector is valid if it has a status.
    let describe = |name: &str, proof: &TransferProof, kinds, status: Option<&str>| {
        let document = render_proof(history, proof, kinds);
        let (root, valid) = (document["root"].clone(), status.is_some());
        json!({"name": name, "valid": valid, "status": status, "root": root, "document": document})
    };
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
    let mut vectors = Vec::from(sequences.map(|(name, number, locations, kinds, status)| {
        describe(name, &history.create_proof(number, locations), kinds, status)
    }));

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
    vectors.extend(outcomes.map(|(name, numbers, locations, kinds, status)| {
        describe(name, &history.create_outcome_proof(numbers, locations), kinds, status)
    }));
    let edits: [Edit<OutcomeProof>; _] = [
        ("changed parcel", &|it| it.parcel.refusals.clear()),
        ("changed parcel index", &|it| it.index = 1),
        ("changed earlier checkpoint", &|it| it.earlier.as_mut().unwrap().checkpoint.time_ms += 1),
        ("shortened earlier path", &|it| _ = it.earlier.as_mut().unwrap().path.pop()),
    ];
    vectors.extend(edits.map(|(name, edit)| {
        let mut proof = history.create_outcome_proof((3, 2), released);
        edit(proof.outcome.as_mut().unwrap());
        describe(name, &proof, "hold credit@fra release", None)
    }));

    let without_decision = history.create_proof(3, &[CREDITED_HOLD, RELEASE]);
    let name = "decision omitted as unavailable";
    let mut declared = describe(name, &without_decision, "hold release", Some("settled"));
    declared["document"]["unavailable_regions"] = json!(["fra"]);
    vectors.push(declared);

    let edits: [Edit<TransferProof>; _] = [
        ("changed amount in both forms", &|it| raise_amount(&mut it.steps[0].event)),
        ("changed event index", &|it| it.steps[0].index = 1),
        ("changed block time", &|it| it.steps[0].header.time_ms += 1),
        ("changed checkpoint time", &|it| it.checkpoint.time_ms += 1),
        ("shortened event path", &|it| _ = it.steps[0].event_path.pop()),
        ("extended header path", &|it| it.steps[0].header_path.push(Hash::default())),
        ("empty checkpoint path", &|it| it.checkpoint_path.clear()),
    ];
    let valid = history.create_proof(3, &[SETTLEMENT]);
    let describe_edit =
        |(name, edit)| describe(name, &apply_edit(&valid, edit), "settlement", None);
    vectors.extend(edits.map(describe_edit));

    let mut released = vectors[4].clone();
    released["status"] = Value::Null;
    vectors.extend(crate::create_variants(
        &released,
        [
            ("another checkpoint's root", "/root", json!(history.get_checkpoint_tree(2).root)),
            ("changed readable amount", "/document/transfer/amount", json!("125.51")),
            ("changed readable payee", "/document/transfer/credit_account", json!("fra:17:2")),
            ("changed readable step", "/document/steps/1/kind", json!("refusal")),
        ],
    ));
    vectors
}

pub fn check_proof(vector: &Value, _: &Genesis) -> bool {
    let (document, root) = (parse_field(vector, "document"), parse_field(vector, "root"));
    zledger_audit::verify_proof_document(&document, root)
        .inspect(|proven| assert_eq!(json!(proven.status), vector["status"], "{vector}"))
        .is_ok()
}
