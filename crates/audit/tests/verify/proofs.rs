use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::{Value, json};
use zledger_api::OutcomeStatus;
use zledger_audit::{AuditError, ProvenTransfer, verify_proof_document};
use zledger_types::encoding::Format;
use zledger_types::{Amount, Event, Hash, Outcome, Request, Transfer, TransferProof};

use crate::ledger::*;

struct Case {
    document: Value,
    proof: TransferProof,
    root: Hash,
}

impl Case {
    fn new(transfer_number: u8, steps: &[(&str, Location)]) -> Self {
        let locations: Vec<_> = steps.iter().map(|&(_, location)| location).collect();
        let (proof, root) = Ledger::new(1).create_proof(&locations);
        let render_step = |&(kind, location): &(&str, Location)| {
            let mut step = render_position(location);
            step["kind"] = kind.into();
            step
        };
        let document = json!({
            "version": 1,
            "checkpoint": 6,
            "root": root,
            "transfer": render_transfer(transfer_number),
            "steps": steps.iter().map(render_step).collect::<Value>(),
            "unavailable_regions": [],
            "proof": encode_base64(&proof),
        });
        Self { document, proof, root }
    }

    fn create_released() -> Self {
        Self::new(3, &[("hold", HOLD_3), ("credit", CREDIT_3), ("release", RELEASE_3)])
    }

    fn edit_proof(mut self, edit: impl FnOnce(&mut TransferProof)) -> Self {
        edit(&mut self.proof);
        let encoded = encode_base64(&self.proof);
        self.edit_field("/proof", encoded)
    }

    fn edit_field(mut self, pointer: &str, value: impl Into<Value>) -> Self {
        *self.document.pointer_mut(pointer).unwrap() = value.into();
        self
    }

    fn verify(&self) -> Result<ProvenTransfer, AuditError> {
        verify_proof_document(&serde_json::from_value(self.document.clone()).unwrap(), self.root)
    }

    #[track_caller]
    fn assert_error(&self, expected: &str) {
        let message = self.verify().unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
    }
}

#[test]
fn every_legal_lifecycle_verifies() {
    let refunded = [("hold", HOLD_4), ("refusal", REFUSAL_4), ("refund", REFUND_4)];
    for (case, status) in [
        (Case::new(1, &[("settlement", SETTLEMENT_1)]), OutcomeStatus::Settled),
        (Case::new(2, &[("rejection", REJECTION_2)]), OutcomeStatus::Rejected),
        (Case::create_released(), OutcomeStatus::Settled),
        (Case::new(4, &refunded), OutcomeStatus::Refunded),
        (Case::new(5, &[("hold", HOLD_5), ("credit", CREDIT_5)]), OutcomeStatus::Held),
        (Case::new(6, &[("hold", HOLD_6)]), OutcomeStatus::Held),
    ] {
        let proven = case.verify().unwrap();
        assert_eq!((proven.status, proven.checkpoint), (status, 6));
        assert_eq!(json!(proven.transfer), case.document["transfer"]);
    }
}

#[test]
fn each_edited_readable_field_is_named() {
    for (pointer, value, expected) in [
        ("/version", json!(2), "`version` is 2"),
        ("/checkpoint", json!(5), "`checkpoint` is 5 in the document; expected 6"),
        ("/root", json!("00"), "`root`"),
        ("/transfer/amount", json!("101.00"), r#"`transfer.amount` is "101.00""#),
        ("/transfer/currency", json!("USD"), "`transfer.currency`"),
        ("/transfer/debit_account", json!("sg:1:9"), "`transfer.debit_account`"),
        ("/transfer/credit_account", json!("sg:3:3"), "`transfer.credit_account`"),
        ("/transfer/reference", Value::Null, "`transfer.reference`"),
        ("/steps/1/kind", json!("refusal"), "`steps[1].kind`"),
        ("/steps/1/region", json!("sg"), "`steps[1].region`"),
        ("/steps/2/height", json!(3), "`steps[2].height`"),
        ("/steps/0/index", json!(0), "`steps[0].index`"),
        ("/steps", json!([]), "`steps[0]` is null"),
        ("/unavailable_regions", json!(["mars"]), "not a region"),
        ("/proof", json!("!"), "not base64"),
        ("/proof", json!(""), "tag of a TransferProof"),
    ] {
        Case::create_released().edit_field(pointer, value).assert_error(expected);
    }
}

#[test]
fn amount_changed_in_both_forms_fails() {
    let transfer = Transfer { amount: Amount::new(10_100).unwrap(), ..create_transfer(1) };
    let request = Cow::Owned(Request::Transfer(transfer));
    Case::new(1, &[("settlement", SETTLEMENT_1)])
        .edit_proof(|p| p.steps[0].event = Event::Request { request, outcome: Outcome::Settled })
        .edit_field("/transfer/amount", "101.00")
        .assert_error("step 0: the event is not in its block");
}

#[test]
fn another_transfers_proof_fails() {
    Case::new(5, &[("hold", HOLD_6)]).assert_error("`transfer.");
}

#[test]
fn shortened_empty_and_extended_paths_fail() {
    type GetPath = fn(&mut TransferProof) -> &mut Vec<Hash>;
    let paths: [(GetPath, _); 3] = [
        (|proof| &mut proof.checkpoint_path, "checkpoint 6 is not the last leaf"),
        (|proof| &mut proof.steps[1].event_path, "step 1: the event is not in its block"),
        (|proof| &mut proof.steps[2].header_path, "step 2: the block is not under"),
    ];
    for (get_path, expected) in paths {
        for length in [0, 1, 3] {
            Case::create_released()
                .edit_proof(|proof| get_path(proof).resize(length, Hash::default()))
                .assert_error(expected);
        }
    }
}

#[test]
fn another_ledgers_root_fails() {
    let (_, root) = Ledger::new(9).create_proof(&[]);
    let case = Case { root, ..Case::create_released() };
    case.edit_field("/root", root.to_string()).assert_error("checkpoint 6 is not the last leaf");
}

#[test]
fn checkpoint_number_changed_in_both_forms_fails() {
    for number in [0, 4, 5, 7, u64::MAX] {
        Case::create_released()
            .edit_proof(|proof| proof.checkpoint.number = number)
            .edit_field("/checkpoint", number)
            .assert_error("is not the last leaf");
    }
}

#[test]
fn illegal_sequences_of_included_events_fail() {
    let sequences: [(&[Location], usize); _] = [
        (&[], 0),
        (&[CREDIT_3, RELEASE_3], 0),
        (&[CREDIT_3_AT_SOURCE], 0),
        (&[SETTLEMENT_1, CREDIT_3], 1),
        (&[HOLD_3, CREDIT_5], 1),
        (&[HOLD_3, CREDIT_3_AT_SOURCE], 1),
        (&[HOLD_3, CREDIT_3_WITH_OTHER_AMOUNT], 1),
        (&[HOLD_3, REFUND_4], 1),
        (&[HOLD_3, CREDIT_3, CREDIT_3], 2),
        (&[HOLD_3, RELEASE_3, CREDIT_3], 2),
        (&[HOLD_3, CREDIT_3, RELEASE_4], 2),
        (&[HOLD_5, CREDIT_5, RELEASE_4], 2),
        (&[HOLD_4, REFUSAL_4, RELEASE_4], 2),
        (&[HOLD_4, REFUSAL_4, REFUND_4_WITH_OTHER_REASON], 2),
    ];
    for (locations, step) in sequences {
        let steps: Vec<_> = locations.iter().map(|&location| ("hold", location)).collect();
        Case::new(3, &steps).assert_error(&format!("step {step}: expected"));
    }
}

#[test]
fn only_a_declared_decision_may_be_omitted() {
    let without_decision = Case::new(3, &[("hold", HOLD_3), ("release", RELEASE_3)]);
    without_decision.assert_error("covers the transfer's decision in region fra");
    let proven = without_decision.edit_field("/unavailable_regions", ["fra"]).verify().unwrap();
    assert_eq!(proven.unavailable_regions, ["fra"]);

    Case::new(4, &[("hold", HOLD_4), ("refusal", REFUSAL_4)])
        .edit_field("/unavailable_regions", ["sg"])
        .assert_error("covers the transfer's release or refund in region sg");
}

#[test]
fn every_flipped_byte_of_the_evidence_fails() {
    let mut case = Case::create_released();
    let encoded = case.proof.encode();
    for offset in 0..encoded.len() {
        let mut tampered = encoded.clone();
        tampered[offset] ^= 1;
        case = case.edit_field("/proof", BASE64_STANDARD.encode(tampered));
        assert!(case.verify().is_err(), "the byte at offset {offset} is not verified");
    }
}

#[test]
fn proof_with_the_saturated_deadline_of_release_0_2_verifies() {
    let case = Case::new(5, &[("hold", HOLD_5), ("credit", CREDIT_5)])
        .edit_field("/transfer/deadline", jiff::Timestamp::MAX.to_string());
    assert_eq!(json!(case.verify().unwrap().transfer), render_transfer(5));
}
