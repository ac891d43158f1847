//! Vectors for receipts, checkpoints and notes.

use std::borrow::Cow;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use zledger_types::encoding::Format;
use zledger_types::*;

use crate::ledger::*;

/// The name of an invalid vector, and the change that makes it from a valid one.
pub type Edit<'a, T> = (&'static str, &'a dyn Fn(&mut T));

/// The order of the Ed25519 base point, little-endian.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

pub fn encode_base64(value: &impl Format) -> String {
    BASE64_STANDARD.encode(value.encode())
}

pub fn decode_field<T: Format + DeserializeOwned>(vector: &Value, key: &str) -> T {
    T::decode(&BASE64_STANDARD.decode(vector[key].as_str().unwrap()).unwrap()).unwrap()
}

pub fn apply_edit<T: Clone>(valid: &T, edit: &dyn Fn(&mut T)) -> T {
    let mut value = valid.clone();
    edit(&mut value);
    value
}

pub fn raise_amount(event: &mut Event) {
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
    let describe = |name, valid, receipt: &Receipt| json!({"name": name, "valid": valid, "receipt": encode_base64(receipt)});
    let valid = history.create_receipt(SG, 2, 1..4);
    let mut vectors = vec![
        describe("one event", true, &history.create_receipt(SG, 2, 2..3)),
        describe("three events", true, &valid),
        describe("whole block", true, &history.create_receipt(SG, 1, 0..9)),
        describe("credit at the destination", true, &history.create_receipt(FRA, 2, 1..2)),
    ];
    let sign = |signer: Signer, receipt: &mut Receipt| {
        receipt.signature = signer.sign(receipt.header.compute_hash())
    };
    let other_ledger = Signer { ledger: Hash::default(), ..history.create_signer(SG, 1) };
    let edits: [Edit<Receipt>; _] = [
        ("changed amount", &|receipt| raise_amount(&mut receipt.events[1])),
        ("reordered events", &|receipt| receipt.events.swap(0, 1)),
        ("dropped event", &|receipt| drop(receipt.events.remove(1))),
        ("no event", &|receipt| receipt.events.clear()),
        ("another index", &|receipt| receipt.first_index = 0),
        ("another height", &|receipt| receipt.header.height = 3),
        ("shortened proof", &|receipt| _ = receipt.proof.pop()),
        ("signature attributed to another replica", &|receipt| receipt.signature.replica = 0),
        ("unknown replica", &|receipt| receipt.signature.replica = 3),
        ("unknown region", &|receipt| receipt.header.region = RegionId(2)),
        ("signature with an unreduced scalar", &|receipt| {
            add_group_order(&mut receipt.signature.s)
        }),
        ("signature by another region", &|receipt| sign(history.create_signer(FRA, 1), receipt)),
        ("signature for another ledger", &|receipt| sign(other_ledger.clone(), receipt)),
    ];
    vectors.extend(edits.map(|(name, edit)| describe(name, false, &apply_edit(&valid, edit))));
    vectors
}

pub fn check_receipt(vector: &Value, genesis: &Genesis) -> bool {
    decode_field::<Receipt>(vector, "receipt").verify(genesis).is_ok()
}

pub fn list_checkpoints(history: &History) -> Vec<Value> {
    let describe = |name, valid, checkpoint: &Checkpoint| json!({"name": name, "valid": valid, "checkpoint": encode_base64(checkpoint)});
    let names = ["holds, and a region without a head", "decisions", "release and refund"];
    let valid = names.into_iter().zip(&history.checkpoints);
    let mut vectors: Vec<_> =
        valid.map(|(name, checkpoint)| describe(name, true, checkpoint)).collect();

    fn get_source(checkpoint: &mut Checkpoint) -> &mut CertifiedHead {
        Arc::make_mut(checkpoint.cut.0[0].as_mut().unwrap())
    }
    let resign_totals = |checkpoint: &mut Checkpoint, edit: fn(&mut Totals)| {
        let mut head = get_source(checkpoint).head.clone();
        edit(head.totals.get_mut(&"EUR".parse().unwrap()).unwrap());
        checkpoint.cut.0[0] = Some(history.certify_head(head));
    };
    let edits: [Edit<Checkpoint>; _] = [
        ("another ledger", &|checkpoint| checkpoint.ledger = Hash::default()),
        ("changed head", &|checkpoint| get_source(checkpoint).head.blocks.root = Hash::default()),
        ("signatures of a minority", &|checkpoint| get_source(checkpoint).signatures.truncate(1)),
        ("repeated signature", &|checkpoint| {
            get_source(checkpoint).signatures[1] = get_source(checkpoint).signatures[0]
        }),
        ("signatures in decreasing order", &|checkpoint| {
            get_source(checkpoint).signatures.reverse()
        }),
        ("heads at each other's indexes", &|checkpoint| checkpoint.cut.0.reverse()),
        ("resolved but not decided", &|checkpoint| checkpoint.cut.0[1] = None),
        ("decided but not sent", &|checkpoint| checkpoint.cut.0[0] = None),
        ("signed head that creates money", &|checkpoint| {
            resign_totals(checkpoint, |totals| totals.available += 1)
        }),
        ("signed head with wrong held money", &|checkpoint| {
            resign_totals(checkpoint, |totals| totals.held += 1)
        }),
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
