//! Which concurrent records fail the precondition of a message.

use zledger_iso20022::{create_lookup, list_previous_release_keys};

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

/// For each conflicting item of [`COPIES`]: the first 4 bytes of each key that release 0.3.0 gives the
/// record of the original, and of the resend.
const PREVIOUS_RELEASE_KEYS: [[&str; 2]; 13] = [
    [
        "fdbb4ee2 cb1cff33 8722aa5b 33257c49",
        "0251c196 d975a9b6 6ee1cc58 2f1ff29c 1ba21ce3 45a62577 00e9737a 195c9750 189a0773 e1d6f12a",
    ],
    [
        "0251c196 c9668df8 fdbb4ee2 8722aa5b 33257c49",
        "d975a9b6 6ee1cc58 2f1ff29c 1ba21ce3 cb1cff33 45a62577 00e9737a 195c9750 189a0773 461f2ab3",
    ],
    [
        "fdbb4ee2 cb1cff33 8722aa5b 33257c49",
        "d975a9b6 6ee1cc58 2f1ff29c 1ba21ce3 cb1cff33 45a62577 00e9737a 195c9750 189a0773 461f2ab3",
    ],
    ["8722aa5b 33257c49", "4254dfc9 8722aa5b d20790e3 33257c49 2314f96b 1c1b2875"],
    [
        "8722aa5b 33257c49",
        "0251c196 3ec405bf fdbb4ee2 3b0f98de e5234478 8722aa5b 60eef3bf 33257c49 8536c032 692715b9",
    ],
    [
        "f2f56759 c9668df8 aaf3600a 8722aa5b 33257c49",
        "768d1fa8 614fb70c 747d83c4 65507eca 5313c81e 8722aa5b 0c3d1515 33257c49 7f05f3e7 692715b9",
    ],
    [
        "7a2a7c0a 0afb9428 c9793a57",
        "85c247ad 7a2a7c0a 0afb9428 c9793a57 5657aa6f 63c6f1e3 ea9b018c",
    ],
    [
        "f2f56759 08b0301a 7a2a7c0a 0afb9428 aaf3600a",
        "768d1fa8 85c247ad 7a2a7c0a 0afb9428 747d83c4 65507eca 5313c81e 8ee52c4f 53b3fbaf",
    ],
    [
        "7a2a7c0a 0afb9428 218a5710 c9793a57",
        "85c247ad 7a2a7c0a 0afb9428 218a5710 a93d9e14 c9793a57 5657aa6f 129b84b5 ea9b018c",
    ],
    [
        "7a2a7c0a 0afb9428 218a5710 c9793a57",
        "0251c196 4254dfc9 fdbb4ee2 9bd6c976 e5234478 8722aa5b d20790e3 33257c49 218a5710 dd4a2055 2314f96b 692715b9",
    ],
    [
        "0251c196 c9668df8 fdbb4ee2 8722aa5b 33257c49 218a5710",
        "45de692f 7a2a7c0a 0afb9428 218a5710 dd4a2055 c9793a57 02a6812b 1fbd2098 bd648f75",
    ],
    [
        "f2f56759 08b0301a 7a2a7c0a 0afb9428 aaf3600a",
        "172c412e 747d83c4 65507eca 5313c81e cf368dae 8722aa5b 0c3d1515 33257c49 d80925eb 2858c35c",
    ],
    [
        "f2f56759 c9668df8 aaf3600a 8722aa5b 33257c49",
        "ae180af7 7a2a7c0a 0afb9428 747d83c4 65507eca 5313c81e cf368dae 350eef0c fc964f6e",
    ],
];

#[test]
fn a_leader_of_release_0_3_sees_a_concurrent_copy() {
    let has_key = |message: &str, other_keys: &str| {
        let keys = list_previous_release_keys(&parse_instruction(message).unwrap());
        let mut prefixes = keys.iter().map(|key| u32::from_be_bytes(*key.0.first_chunk().unwrap()));
        prefixes.any(|prefix| other_keys.contains(&format!("{prefix:08x}")))
    };
    for (index, [original_keys, resend_keys]) in PREVIOUS_RELEASE_KEYS.into_iter().enumerate() {
        let (ids, replacement, _) = COPIES[index];
        let [original, resend] = format_copies(ids, replacement, 1);
        assert!(has_key(&resend, original_keys), "{ids:?}");
        // That release pays these originals, whose amount or content differs, after their resends.
        let is_distinct = [2, 9, 10].contains(&index);
        assert_eq!(has_key(&original, resend_keys), !is_distinct, "{ids:?}");
    }
}
