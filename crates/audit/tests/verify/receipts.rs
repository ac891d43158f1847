use serde_json::{Value, json};
use zledger_api::OutcomeStatus;
use zledger_audit::{AuditError, ProvenEvent, verify_reply};

use crate::ledger::*;

fn render_result(number: u8, status: &str, location: Location) -> Value {
    let id = create_transfer(number).id.to_string();
    json!({"id": id, "status": status, "position": render_position(location)})
}

/// Returns the reply to a read of a transfer.
fn render_single(number: u8, status: &str, location @ (region, height, index): Location) -> Value {
    let mut reply = render_transfer(number);
    reply["status"] = status.into();
    reply["position"] = render_position(location);
    let receipt = Ledger::new(1).create_receipt(region, height, index..index + 1);
    reply["receipt"] = encode_base64(&receipt).into();
    reply
}

fn render_shared_batch() -> Value {
    let (ledger, (region, height, _)) = (Ledger::new(1), HOLD_3);
    let receipts = [0..1, 2..4].map(|r| encode_base64(&ledger.create_receipt(region, height, r)));
    let results = [
        render_result(1, "settled", SETTLEMENT_1),
        json!({"id": "conflicting", "error": {"code": "id_conflict"}}),
        render_result(3, "held", HOLD_3),
        render_result(4, "held", HOLD_4),
    ];
    json!({"results": results, "receipts": receipts})
}

fn verify(reply: &Value) -> Result<Vec<ProvenEvent>, AuditError> {
    verify_reply(&serde_json::from_value(reply.clone()).unwrap(), &Ledger::new(1).genesis)
}

#[track_caller]
fn assert_error(reply: &Value, expected: &str) {
    let message = verify(reply).unwrap_err().to_string();
    assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
}

#[test]
fn single_reply_verifies() {
    let events = verify(&render_single(1, "settled", SETTLEMENT_1)).unwrap();
    assert_eq!(
        events[0].to_string(),
        "transfer 01010101-0101-0101-0101-010101010101 of 100.00 EUR from sg:1:1 to sg:2:1: \
         settled in sg at height 1, index 0"
    );
}

#[test]
fn batches_verify_with_shared_and_individual_receipts() {
    assert_eq!(verify(&render_shared_batch()).unwrap().len(), 3);
    let results = [render_single(6, "held", HOLD_6), render_single(3, "settled", CREDIT_3)];
    assert_eq!(verify(&json!({"results": results})).unwrap().len(), 2);
}

#[test]
fn final_status_of_a_hold_is_reported_as_unverified() {
    let event = verify(&render_single(3, "settled", HOLD_3)).unwrap().remove(0);
    assert_eq!(event.status, OutcomeStatus::Held);
    assert_eq!(event.unverified_status, Some(OutcomeStatus::Settled));
    assert_error(&render_single(3, "rejected", HOLD_3), "`status`");
}

#[test]
fn refusal_verifies_before_the_destination_learns_of_the_refund() {
    let event = verify(&render_single(4, "held", REFUSAL_4)).unwrap().remove(0);
    assert_eq!((event.status, event.unverified_status), (OutcomeStatus::Held, None));
    let mut reply = render_single(4, "refunded", REFUSAL_4);
    reply["reason"] = json!(event.reason.unwrap());
    let event = verify(&reply).unwrap().remove(0);
    assert_eq!(event.status, OutcomeStatus::Held);
    assert_eq!(event.unverified_status, Some(OutcomeStatus::Refunded));
    reply["reason"] = "channel_stopped".into();
    assert_error(&reply, "`reason`");
    assert_error(&render_single(4, "settled", REFUSAL_4), "`status`");
    assert_error(&render_single(3, "held", CREDIT_3), "`status`");
}

#[test]
fn each_edited_readable_field_fails() {
    let mut reply = render_single(2, "rejected", REJECTION_2);
    reply["reason"] = "account_frozen".into();
    verify(&reply).unwrap();
    for (pointer, value, expected) in [
        ("/id", render_transfer(1)["id"].clone(), "`id`"),
        ("/amount", json!("101.00"), r#"`amount` is "101.00" in the document; expected "100.00""#),
        ("/credit_account", json!("sg:2:9"), "`credit_account`"),
        ("/status", json!("settled"), "`status`"),
        ("/reason", json!("account_closed"), "`reason`"),
        ("/position/region", json!("fra"), "no receipt covers"),
        ("/position/height", json!(2), "no receipt covers"),
        ("/position/index", json!(0), "no receipt covers"),
        ("/receipt", Value::Null, "no receipt covers"),
    ] {
        let mut edited = reply.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        assert_error(&edited, expected);
    }
}

#[test]
fn batch_result_without_a_receipt_fails() {
    let mut reply = render_shared_batch();
    reply["results"][3] = render_result(5, "held", HOLD_5);
    assert_error(&reply, "results[3]: no receipt covers region sg, height 1, index 4");
    assert_error(&json!({"results": []}), "no recorded result");
    assert_error(&json!({}), "no `position`");
}

#[test]
fn forged_receipts_fail() {
    let (region, height, _) = SETTLEMENT_1;
    let mut reply = render_single(1, "settled", SETTLEMENT_1);
    reply["receipt"] = encode_base64(&Ledger::new(9).create_receipt(region, height, 0..1)).into();
    assert_error(&reply, "signature of replica 0 in region 0 is invalid");

    let mut receipt = Ledger::new(1).create_receipt(region, height, 1..2);
    receipt.first_index = 0;
    reply["receipt"] = encode_base64(&receipt).into();
    assert_error(&reply, "not in the receipt's block");
}

#[test]
fn reply_with_the_saturated_deadline_of_release_0_2_verifies() {
    let replace_deadline = |number, location, deadline: &str| {
        let mut reply = render_single(number, "held", location);
        reply["deadline"] = deadline.into();
        reply
    };
    let saturated = jiff::Timestamp::MAX.to_string();
    verify(&replace_deadline(5, HOLD_5, &saturated)).unwrap();
    assert_error(&replace_deadline(5, HOLD_5, "9999-12-30T22:00:00.8Z"), "`deadline`");
    assert_error(&replace_deadline(6, HOLD_6, &saturated), "`deadline`");
}
