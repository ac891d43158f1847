//! Which concurrent records fail the precondition of a message.

use zledger_iso20022::create_lookup;

use crate::resends::{COPIES, format_copies};
use crate::support::{Ledger, parse_instruction, parse_payments};

/// Returns whether the record of `concurrent_message` fails the precondition of `message`.
fn has_conflict(message: &str, concurrent_message: &str) -> bool {
    let transfer = Ledger::new().create_transfer(&parse_instruction(concurrent_message).unwrap());
    let keys = create_lookup(&parse_payments(message).unwrap()).keys;
    transfer.list_payment_keys().iter().any(|key| keys.contains_key(key))
}

#[test]
fn a_concurrent_copy_fails_the_precondition_and_a_distinct_payment_does_not() {
    for (ids, replacement, status) in COPIES {
        let [original, resend] = format_copies(ids, replacement, 1);
        assert_eq!(has_conflict(&original, &resend), status != "ACSC", "{ids:?}");
        assert_eq!(has_conflict(&resend, &original), status != "ACSC", "{ids:?}");
        let unflagged = resend.replace("<PssblDplct>1", "<PssblDplct>0");
        assert_eq!(has_conflict(&original, &unflagged), status == "RJCT AM05", "{ids:?}");
    }
}
