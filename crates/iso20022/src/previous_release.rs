//! The secondary keys of release 0.3, whose leader checks a precondition only against those.
//!
//! Each key is the hash of a variant index and the fields of that release's `PaymentAttribute`.

use zledger_types::{PaymentKey, PaymentOrigin};

use crate::Instruction;

/// Returns the keys that release 0.3 gives a concurrent copy of `instruction`.
pub fn list_previous_release_keys(instruction: &Instruction) -> Vec<PaymentKey> {
    let Instruction { ref details, amount, currency, origin, .. } = *instruction;
    let PaymentOrigin { message_digest, content_digest, is_flagged, .. } = origin;
    let (value, end_to_end_id) =
        ((details.payment_type, amount, currency), details.get_end_to_end_id());
    let mut keys = Vec::new();
    macro_rules! add_key {
        ($($field:expr),*) => { keys.push(PaymentKey::from_value(&($($field),*))) };
    }
    if let Some(id) = instruction.id_without_uetr {
        add_key!(0_u8, id);
    }
    if let Some(id) = details.get_transaction_id().filter(|_| is_flagged || details.uetr.is_none())
    {
        add_key!(1_u8, 0_u8, id);
    }
    let ids = [details.get_transaction_id(), end_to_end_id, details.get_instruction_id()];
    for id in (0_u8..).zip(ids).filter_map(|(index, id)| Some((index, id?))) {
        if is_flagged {
            add_key!(2_u8, id, value);
        }
        add_key!(3_u8, id, value);
        add_key!(4_u8, id, content_digest);
    }
    for own_ids in [[true, false], [false, true], [true, true]] {
        match end_to_end_id {
            Some(id) => add_key!(5_u8, id, own_ids, value),
            None => add_key!(6_u8, content_digest, own_ids),
        }
    }
    for is_copy_flagged in [true, !is_flagged] {
        add_key!(13_u8, message_digest, content_digest, is_copy_flagged, end_to_end_id.is_none());
    }
    if is_flagged && end_to_end_id.is_none() {
        add_key!(2_u8, 3_u8, false, value);
        add_key!(14_u8, None::<u16>);
    }
    keys
}
