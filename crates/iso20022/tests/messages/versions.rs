//! What each protocol version stores, and resends of what an earlier release stored.

use zledger_api::{
    Direction, EntryKind, Position, StatementEncoder, StatementEntry, StatementLine,
};
use zledger_iso20022::{
    Camt053Encoder, IdentityContext, convert_payment, create_lookup, resolve_payments,
};
use zledger_types::{DebitScope, ProtocolVersion, RegionId, Transfer};

use crate::chain::Chain;
use crate::resends::{
    COPIES, format_copies, format_dated_payment, format_flagged_message, format_payment,
};
use crate::support::{
    Ledger, UETR, edit_message, format_account, format_message, format_transaction,
    get_resend_status, parse_instruction, parse_payments,
};

const V1: ProtocolVersion = ProtocolVersion::V1;
pub const RELEASED_VERSIONS: [ProtocolVersion; 3] = [V1, ProtocolVersion::V2, ProtocolVersion::V3];

/// Returns a chain in which the release of `version` has recorded `message`.
pub fn create_chain(version: ProtocolVersion, message: &str) -> Chain {
    let mut chain = Chain::default();
    chain.record_message(&Ledger::with_version(version), message);
    chain
}

/// Returns the statuses of `resend` on an upgraded ledger, and checks that only `ACSC` was paid.
fn submit_after_upgrade(version: ProtocolVersion, original: &str, resend: &str) -> String {
    let mut chain = create_chain(version, original);
    let count = chain.count_settled();
    let statuses = chain.submit_message(&Ledger::create_upgraded(), resend);
    assert_eq!(chain.count_settled() - count, statuses.matches("ACSC").count());
    statuses
}

#[test]
fn the_longest_ids_are_stored_unchanged() {
    let [end_to_end_id, instruction_id, transaction_id] =
        ['a', 'b', 'c'].map(|last| format!("{}{last}", "\u{1f600}".repeat(34)));
    let ids = format!("<TxId>{transaction_id}</TxId><UETR>");
    let message =
        edit_message(&[("E-1", &end_to_end_id), ("I-1", &instruction_id), ("<UETR>", &ids)]);
    let transfer = Ledger::new().create_transfer(&parse_instruction(&message).unwrap());
    let payment = transfer.get_payment().unwrap().into_owned();
    assert_eq!(
        (payment.end_to_end_id, payment.instruction_id, payment.transaction_id),
        (end_to_end_id, Some(instruction_id), Some(transaction_id))
    );
}

#[test]
fn a_summary_is_the_original_of_a_resend_whatever_the_rules_are_now() {
    let original = parse_instruction(edit_message(&[])).unwrap();
    let original = Ledger::with_version(V1).create_transfer(&original);
    assert_eq!(original.get_version(), ProtocolVersion::V1);
    // A summary's digest covers none of these, and release 0.1 ignored them.
    for addition in [
        "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><SttlmInf>".to_owned(),
        format!("<SttlmInf>{}", format_account("SttlmAcct", "sg:1:7")),
    ] {
        assert_eq!(
            get_resend_status(&edit_message(&[("<SttlmInf>", &addition)]), &original),
            "ACSC"
        );
    }
    assert_eq!(get_resend_status(&edit_message(&[("Erika", "Max")]), &original), "RJCT AM05");
}

fn replace_uetr(ids: &str) -> String {
    format_transaction().replace(&format!("<UETR>{UETR}</UETR>"), ids)
}

/// Returns what release 0.1 recorded for [`format_transaction`] with only `TxId` `NOTPROVIDED`.
pub fn create_placeholder_transfer() -> Transfer {
    Transfer {
        id: "1645a717-0722-87cc-9d31-26913a0ea276".parse::<uuid::Uuid>().unwrap().into(),
        reference: Some("E-1 [pacs.008 digest=084e4a751f1abe8f]".into()),
        ..Ledger::new().create_transfer(&parse_instruction(edit_message(&[])).unwrap())
    }
}

#[test]
fn a_statement_has_the_long_id_of_a_summary_as_in_release_0_1() {
    let (id, end_to_end_id) = (UETR.parse::<uuid::Uuid>().unwrap(), "\u{652f}".repeat(20));
    let text = format!("{end_to_end_id} [pacs.008 digest={:016} uetr={UETR}]", 0);
    let reference = zledger_types::Reference::Text(text.as_str().into());
    let entry = StatementEntry {
        number: 1,
        kind: EntryKind::Credit,
        direction: Direction::Credit,
        time: Ledger::new().time,
        original_time: None,
        position: Position { region: "sg".into(), height: 1, index: 0 },
        id,
        counterparty: Some("sg:1:10".into()),
        amount: "1.00".into(),
        balance: "1.00".into(),
        reference: Some(text),
        iso20022: convert_payment(id.into(), Some(&reference)),
        return_of: None,
        reason: None,
        details: None,
    };
    let mut output = Vec::new();
    Camt053Encoder::new(entry.time).encode_line(&StatementLine::Entry(entry), &mut output);
    assert!(String::from_utf8(output).unwrap().contains(&format!("<EndToEndId>{end_to_end_id}<")));
}

#[test]
fn below_version_3_a_resend_gets_its_status_and_a_new_payment_is_withheld() {
    let [old, new] = ["EndToEndId=E UETR=1", "EndToEndId=F UETR=2"].map(format_payment);
    for version in RELEASED_VERSIONS {
        let mut chain = create_chain(version, &format_message(std::slice::from_ref(&old)));
        let message = format_message(&[old.clone(), new.clone()]);
        let statuses = chain.submit_message(&Ledger::with_version(version), &message);
        let expected = match version {
            ProtocolVersion::V3 => ("ACSC, ACSC", 2),
            _ => ("ACSC, PDNG NARR", 1),
        };
        assert_eq!((&*statuses, chain.records.len()), expected, "{version}");
    }
}

#[test]
fn a_record_of_any_release_is_not_paid_again_by_a_flagged_resend() {
    // Those records lack an id or `MsgId`, so their releases paid the other resends too.
    for (version, count) in RELEASED_VERSIONS.into_iter().zip([9, 11, 13]) {
        for (ids, replacement, _) in COPIES.into_iter().take(count) {
            let [original, mut resend] = format_copies(ids, replacement, 2);
            if version == V1 {
                resend = resend.replace(">F<", ">E<").replace(">7<", ">12.50<");
            }
            assert_ne!(
                submit_after_upgrade(version, &original, &resend),
                "ACSC",
                "{version} {ids:?}"
            );
        }
    }
}

#[test]
fn an_original_is_not_paid_after_a_flagged_resend_that_release_0_3_recorded() {
    for (ids, replacement, expected) in COPIES {
        let [original, resend] = format_copies(ids, replacement, 2);
        assert_eq!(
            submit_after_upgrade(ProtocolVersion::V3, &resend, &original),
            expected,
            "{ids:?}"
        );
    }
}

#[test]
fn a_record_without_its_own_id_is_not_paid_again_when_the_resend_gains_one() {
    for version in RELEASED_VERSIONS {
        for end_to_end_id in ["E", "NOTPROVIDED"] {
            let format_payments = |ids: &str, day| {
                let ids = [1, 2].map(|it| ids.replace('#', &it.to_string()));
                ids.map(|ids| {
                    format_dated_payment(&format!("EndToEndId={end_to_end_id} {ids}"), day)
                })
                .concat()
            };
            // The first payment has no record, and the second one has index 1.
            let mut payments = format_payments("", 1);
            payments[0] = payments[0].replace("12.50", "0");
            let original = format_message(&payments);
            let submit = |message: &str| submit_after_upgrade(version, &original, message);
            assert_eq!(submit(&original), "RJCT AM01, PDNG NARR");
            assert_eq!(submit(&format_message(&payments[1..])), "PDNG NARR");
            for ids in ["UETR=#", "TxId=T-#"] {
                let payments = format_payments(ids, 2);
                assert_eq!(submit(&format_message(&payments)), "PDNG DUPL, PDNG DUPL", "{version}");
                assert_eq!(
                    submit(&format_flagged_message(&payments[1..])),
                    "PDNG DUPL",
                    "{version}"
                );
                assert_eq!(submit(&format_message(&payments).replace("M-1", "M-2")), "ACSC, ACSC");
            }
        }
    }
}

#[test]
fn a_payment_recorded_under_its_placeholder_is_not_paid_again() {
    let mut chain = Chain::default();
    chain.record_transfer(create_placeholder_transfer());
    let placeholder = replace_uetr("<TxId>NOTPROVIDED</TxId>");
    let with_uetr = format_transaction().replace("<UETR>", "<TxId>NOTPROVIDED</TxId><UETR>");
    let other = with_uetr.replace("Erika", "Max").replace("0f8f", "1f8f");
    let message =
        format_message(&[placeholder.clone(), placeholder.replace("E-1", "E-2"), with_uetr, other]);
    let statuses = chain.submit_message(&Ledger::create_upgraded(), &message);
    assert_eq!((&*statuses, chain.records.len()), ("PDNG NARR, PDNG NARR, PDNG DUPL, ACSC", 2));
}

#[test]
fn a_client_recognizes_the_record_of_a_payment_without_its_own_id() {
    let payment = format_payment("EndToEndId=E");
    for version in RELEASED_VERSIONS {
        let chain = create_chain(
            version,
            &format_message(&[payment.replace("12.50", "0"), payment.clone()]),
        );
        let message = format_message(std::slice::from_ref(&payment));
        let messages = [message.replace("M-1", "M-2"), message.replace("Erika", "Max"), message];
        let results = messages
            .map(|it| parse_instruction(it).unwrap().is_recorded_as(&chain.records[0].transfer));
        assert_eq!(results, [false, false, true], "{version}");
    }
}

/// Returns the status of a payment with the UETR of a record of `version`, and another `TxId`.
fn submit_other_transaction_id(version: ProtocolVersion) -> String {
    let original = edit_message(&[("<UETR>", "<TxId>T-1</TxId><UETR>")]);
    let resend = original.replace("T-1", "T-2");
    create_chain(version, &original).submit_message(&Ledger::create_upgraded(), &resend)
}

#[test]
fn later_versions_tell_payments_apart_by_their_second_id() {
    for version in ProtocolVersion::list_supported().filter(|&it| it > V1) {
        assert_eq!(submit_other_transaction_id(version), "RJCT AM05", "{version}");
    }
}

/// An old record: a summary has no trace of the `TxId` beside a UETR.
#[test]
fn an_earlier_summary_tells_payments_apart_by_their_second_id() {
    assert_ne!(submit_other_transaction_id(V1), "ACSC", "an unpaid payment is reported as settled");
    let original = edit_message(&[("<UETR>", "<TxId>T-1</TxId><UETR>")]);
    let (ledger, mut chain) = (Ledger::create_upgraded(), create_chain(V1, &original));
    let statuses = [original, edit_message(&[])].map(|it| chain.submit_message(&ledger, &it));
    assert_eq!((statuses, chain.records.len()), (["PDNG NARR", "ACSC"].map(String::from), 1));
    for (ids, expected) in [("<OrgnlTxId>T-2</OrgnlTxId>", "PDNG NARR"), ("", "ACSC")] {
        let query = format!("{ids}<OrgnlUETR>{UETR}</OrgnlUETR>");
        assert_eq!(chain.respond_to_query(&ledger, &query), expected);
    }
}

#[test]
fn a_summary_is_not_paid_again_by_a_resend_that_keeps_only_its_transaction_id() {
    for id in ["E", "NOTPROVIDED", &"\u{20ac}".repeat(15)] {
        let format_with_ids = |ids, day| {
            format_message(&format_dated_payment(&format!("EndToEndId={id} {ids}"), day))
        };
        let original = format_with_ids("TxId=T UETR=1", 1);
        for (resend, expected) in [
            (format_with_ids("TxId=T", 1), "PDNG DUPL"),
            (format_with_ids("TxId=T", 2), "PDNG DUPL"),
            (format_with_ids("TxId=U", 2).replace("12.50", "7"), "ACSC"),
            (format_with_ids("TxId=T", 1).replace("Erika", "ERIKA"), "PDNG DUPL"),
            (format_with_ids("TxId=T", 1).replace("CCCCDEFF", "ZZZZDEFF"), "PDNG DUPL"),
            (format_with_ids("TxId=U", 2).replace("Erika", "Max"), "PDNG DUPL"),
            // With a common `EndToEndId`, a distinct payment needs a UETR. A placeholder is no id.
            (
                format_with_ids("TxId=U", 2).replace("CCCCDEFF", "BBBBSGSG"),
                if id == "NOTPROVIDED" { "ACSC" } else { "PDNG DUPL" },
            ),
            (format_with_ids("TxId=U UETR=2", 2).replace("Erika", "Max"), "ACSC"),
            (format_with_ids("TxId=U UETR=2", 2), "ACSC"),
        ] {
            assert_eq!(submit_after_upgrade(V1, &original, &resend), expected, "{resend}");
        }
    }
}

#[test]
fn a_payment_whose_id_release_0_1_has_shortened_is_not_paid_again_under_another_uetr() {
    let transfer =
        Ledger::with_version(V1).create_transfer(&parse_instruction(edit_message(&[])).unwrap());
    let long_id = "\u{20ac}".repeat(35);
    let summary = transfer.get_reference_text().unwrap().replace("E-1", &long_id[..63]);
    let mut chain = Chain::default();
    chain.record_transfer(Transfer { reference: Some(summary.into()), ..transfer });
    let resend = format_flagged_message(&[format_payment(&format!("EndToEndId={long_id} UETR=1"))]);
    let other_payee = resend.replace("Erika", "Max");
    let distinct = resend.replace(&long_id, "F");
    let statuses = [resend, other_payee, distinct]
        .map(|it| chain.submit_message(&Ledger::create_upgraded(), &it));
    assert_eq!(
        (statuses, chain.count_settled()),
        (["PDNG DUPL", "PDNG DUPL", "ACSC"].map(String::from), 2)
    );
}

#[test]
fn a_summary_with_only_a_uetr_is_not_paid_again_by_a_flagged_resend_with_another() {
    let format_attempt = |uetr: u8| {
        [format_payment(&format!("InstrId=I EndToEndId=NOTPROVIDED TxId=T UETR={uetr}"))]
    };
    let original = format_message(&format_attempt(1));
    let resend = format_flagged_message(&format_attempt(2));
    // A summary has no content digest, so only its amount tells a flagged payment from it.
    for (message, expected) in [
        (resend.replace("Erika", "Max"), "PDNG DUPL"),
        (resend.replace("12.50", "7"), "ACSC"),
        (format_message(&format_attempt(3)).replace("Erika", "Max"), "ACSC"),
        (resend, "PDNG DUPL"),
    ] {
        assert_eq!(submit_after_upgrade(V1, &original, &message), expected, "{message}");
    }
}

#[test]
fn a_payment_without_its_own_id_is_not_paid_again_after_any_number_of_removals() {
    let long_id = "\u{20ac}".repeat(25);
    for version in RELEASED_VERSIONS {
        for (end_to_end_id, invalid_count) in [("E", 257), (&long_id, 257), ("NONE", 8191)] {
            let [valid, with_uetr] = ["", "UETR=1"]
                .map(|it| [format_payment(&format!("EndToEndId={end_to_end_id} {it}"))]);
            let invalid = vec![valid[0].replace("12.50", "0"); invalid_count];
            let mut chain =
                create_chain(version, &format_message(&[&invalid[..], &valid].concat()));
            let statuses = [format_message(&valid), format_flagged_message(&with_uetr)]
                .map(|it| chain.submit_message(&Ledger::create_upgraded(), &it));
            assert_eq!(statuses, ["PDNG NARR", "PDNG DUPL"], "{version} {end_to_end_id}");
            assert_eq!(chain.count_settled(), 1);
        }
    }
}

#[test]
fn a_resend_does_not_depend_on_the_time() {
    let message =
        edit_message(&[("<ChrgBr>", "<XpryDtTm>2026-03-02T13:00:00Z</XpryDtTm><ChrgBr>")]);
    let (version, mut payments) = (ProtocolVersion::LATEST, parse_payments(&message).unwrap());
    let records = create_chain(version, &message).find_payments(&create_lookup(&payments));
    let context = IdentityContext {
        region: RegionId(0),
        is_home_region: true,
        debit_scope: DebitScope::Home,
        has_recorded_scope: false,
        version,
        initial_version: version,
    };
    resolve_payments(&mut payments, &records, context);
    let instructions = [parse_instruction(&message), payments.remove(0).instruction];
    assert_eq!(
        instructions.map(|it| it.unwrap().has_same_schedule_at([0, 1 << 42])),
        [false, true]
    );
}

#[test]
fn an_old_record_is_not_paid_again_by_a_flagged_resend_that_changes_its_end_to_end_id_or_amount() {
    for version in RELEASED_VERSIONS {
        for (ids, [old, new], expected) in [
            (["E", "NOTPROVIDED"], ["", ""], "PDNG DUPL"),
            (["NOTPROVIDED", "E"], ["", ""], "PDNG DUPL"),
            (["E", "E"], ["12.50", "7"], "PDNG DUPL"),
            (["E", "NOTPROVIDED"], ["Erika", "Max"], "ACSC"),
            (["NOTPROVIDED", "E"], ["Erika", "Max"], "ACSC"),
        ] {
            let [original, resend] =
                [0, 1].map(|it| [format_payment(&format!("EndToEndId={} UETR={it}", ids[it]))]);
            let resend = format_flagged_message(&resend).replace("M-2", "M-1").replace(old, new);
            let status = submit_after_upgrade(version, &format_message(&original), &resend);
            assert_eq!(status, expected, "{version} {ids:?} {new}");
        }
    }
}

#[test]
fn a_search_among_too_many_summaries_of_one_amount_withholds_the_payment() {
    let new = format_message(&[format_payment("EndToEndId=NA TxId=T").replace("Erika", "Max")]);
    for (count, expected) in [(255, "ACSC"), (256, "PDNG DUPL")] {
        let old = (0..count).map(|it| format_payment(&format!("EndToEndId=NA UETR={it}")));
        let old = format_message(&Vec::from_iter(old));
        assert_eq!(submit_after_upgrade(V1, &old, &new), "PDNG DUPL");
        let other_payee = new.replace("CCCCDEFF", "BBBBSGSG");
        assert_eq!(submit_after_upgrade(V1, &old, &other_payee), expected);
    }
}
