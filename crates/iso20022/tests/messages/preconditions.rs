//! Which concurrent records fail the precondition of a message.

use zledger_types::{MAX_BATCH_SIZE, ProtocolVersion};

use crate::chain::Chain;
use crate::resends::format_payment;
use crate::support::{Ledger, format_message, parse_payments};

/// Exceeds the length of a listing and the number of candidates of a key.
const EARLIER_PAYMENT_COUNT: usize = 20;

/// Returns a chain of distinct payments with `ids`, in which `#` stands for the index.
fn create_chain(ledger: &Ledger, ids: &str) -> Chain {
    let format_item = |index| {
        let payment = format_payment(&ids.replace('#', &format!("{index}")));
        payment.replace("Erika", &format!("Payee {index}"))
    };
    let message = format_message(&Vec::from_iter((0..EARLIER_PAYMENT_COUNT).map(format_item)));
    let mut chain = Chain::default();
    chain.submit_message(ledger, &message.replace("M-1", "M-0"));
    assert_eq!(chain.count_settled(), EARLIER_PAYMENT_COUNT);
    chain
}

/// Returns whether the last payment of `concurrent_message` fails the precondition of `message`.
fn has_conflict(chain: &Chain, message: &str, ledger: &Ledger, concurrent_message: &str) -> bool {
    let payment = parse_payments(concurrent_message).unwrap().pop().unwrap();
    let transfer = ledger.create_transfer(&payment.instruction.unwrap());
    let keys = chain.list_precondition_keys(message);
    transfer.list_payment_keys().iter().any(|key| keys.contains(key))
}

/// An attempt that has read version 2 can be recorded after the activation, without an origin.
#[test]
fn a_delayed_version_2_record_at_another_index_fails_the_precondition() {
    let ledger = Ledger { version: ProtocolVersion::V2, ..Ledger::new() };
    let payment = format_payment("EndToEndId=SALARY");
    // Invalid payments move the valid one past the ids of the resend's first lookup.
    let mut payments = vec![payment.replace("</IntrBkSttlmAmt>", "00001</IntrBkSttlmAmt>"); 300];
    payments.push(payment.clone());
    let (original, mut chain) = (format_message(&payments), Chain::default());
    chain.submit_message(&ledger, &original);
    assert_eq!((chain.records.len(), chain.count_settled()), (1, 1));
    let resend = format_message(&[payment]);
    for chain in [Chain::default(), create_chain(&ledger, "EndToEndId=SALARY")] {
        assert!(has_conflict(&chain, &resend, &ledger, &original));
    }
}

#[test]
#[should_panic(expected = "the precondition has a key for every index")]
fn a_payment_with_a_common_end_to_end_id_has_a_small_precondition() {
    let ledger = Ledger { version: ProtocolVersion::V2, ..Ledger::new() };
    let message = format_message(&[format_payment("EndToEndId=SALARY")]);
    let keys = create_chain(&ledger, "EndToEndId=SALARY").list_precondition_keys(&message);
    assert!(keys.len() < MAX_BATCH_SIZE, "the precondition has a key for every index");
}

#[test]
#[should_panic(expected = "a distinct payment with a UETR fails the precondition")]
fn a_payroll_with_transaction_ids_does_not_contend_with_single_payments_at_version_1() {
    let ledger = Ledger { version: ProtocolVersion::V1, ..Ledger::new() };
    let chain = create_chain(&ledger, "EndToEndId=NOTPROVIDED UETR=a#");
    let payroll = format_message(&[format_payment("EndToEndId=NOTPROVIDED TxId=T-1")]);
    let single = format_payment("EndToEndId=NOTPROVIDED TxId=T-2 UETR=b1").replace("Erika", "Max");
    assert!(
        !has_conflict(&chain, &payroll, &ledger, &format_message(&[single])),
        "a distinct payment with a UETR fails the precondition"
    );
}
