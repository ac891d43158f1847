//! What each protocol version stores, and resends of what an earlier one stored.

use zledger_api::{
    Direction, EntryKind, Position, StatementEncoder, StatementEntry, StatementLine,
};
use zledger_iso20022::{Camt053Encoder, convert_payment, create_lookup, resolve_payments};
use zledger_types::{PaymentRecords, ProtocolVersion, RegionId, Transfer};

use crate::chain::Chain;
use crate::resends::{
    create_latest_ledger, format_dated_payment, format_flagged_message, format_payment,
};
use crate::support::{
    Ledger, UETR, edit_message, format_account, format_message, format_transaction,
    get_resend_status, parse_instruction, parse_payments,
};

fn create_version_1_ledger() -> Ledger {
    Ledger { version: ProtocolVersion::V1, ..Ledger::new() }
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
fn version_1_rejects_what_it_cannot_store() {
    let ledger = create_version_1_ledger();
    let long_id = edit_message(&[("E-1", &"\u{20ac}".repeat(35))]);
    assert_eq!(ledger.route_message(&long_id), "FF01");
    let transfer = ledger.create_transfer(&parse_instruction(&long_id).unwrap());
    assert_eq!(transfer.get_payment().unwrap().end_to_end_id, "");
    let placeholder = edit_message(&[(&format!("<UETR>{UETR}</UETR>"), "<TxId>NONREF</TxId>")]);
    assert_eq!(ledger.route_message(&placeholder), "FF01");
}

#[test]
fn a_summary_is_the_original_of_a_resend_whatever_the_rules_are_now() {
    let original = parse_instruction(edit_message(&[])).unwrap();
    let original = create_version_1_ledger().create_transfer(&original);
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

/// Returns a chain that left version 1 at the time of [`Ledger::new`].
fn create_upgraded_chain(transfer: Transfer) -> Chain {
    let activation_time_ms = Some(Ledger::new().time.as_millisecond() as u64);
    let mut chain = Chain { activation_time_ms, ..Chain::default() };
    chain.record_transfer(transfer);
    chain
}

#[test]
fn a_payment_recorded_under_its_placeholder_is_not_paid_again() {
    let placeholder = replace_uetr("<TxId>NOTPROVIDED</TxId>");
    let other = placeholder.replace("Erika", "Max");
    let message = format_message(&[placeholder, replace_uetr(""), other]);
    for creation_time in ["2026-03-01T10:00:00", "2026-03-02T12:00:00Z"] {
        let mut chain = create_upgraded_chain(create_placeholder_transfer());
        let message = message.replace("2026-03-01T10:00:00", creation_time);
        for _ in 0..2 {
            assert_eq!(
                chain.submit_message(&Ledger::new(), &message),
                "PDNG DUPL, ACSC, RJCT AM05"
            );
            assert_eq!(chain.count_settled(), 2);
        }
    }
}

#[test]
fn a_placeholder_payment_settles_only_if_release_0_1_cannot_have_rejected_it() {
    let message = format_message(&[replace_uetr("<TxId>NOTPROVIDED</TxId>").replace("E-1", "E-2")]);
    for (creation_time, expected) in [
        ("2026-03-02T11:59:59Z", "RJCT AM05"),
        ("2026-03-02T19:00:00", "RJCT AM05"),
        ("", "RJCT AM05"),
        ("2026-03-02T12:00:00Z", "ACSC"),
        ("2026-03-03T02:00:00", "ACSC"),
    ] {
        let mut chain = create_upgraded_chain(create_placeholder_transfer());
        let message = message.replace("2026-03-01T10:00:00", creation_time);
        assert_eq!(chain.submit_message(&Ledger::new(), &message), expected, "{creation_time}");
    }
}

#[test]
fn version_1_rejects_a_placeholder_under_the_id_that_release_0_1_would_pay() {
    let (mut chain, message) =
        (Chain::default(), format_message(&[replace_uetr("<TxId>NOTPROVIDED</TxId>")]));
    for ledger in [create_version_1_ledger(), create_version_1_ledger(), Ledger::new()] {
        assert_eq!(chain.submit_message(&ledger, &message), "RJCT FF01");
    }
    let get_key = |transfer: &Transfer| (transfer.id, transfer.get_payment().unwrap().digest);
    let keys = Vec::from_iter(chain.records.iter().map(|record| get_key(&record.transfer)));
    assert_eq!(keys, [get_key(&create_placeholder_transfer())]);
}

/// Returns pairs of payments that have one transfer id, and differ only in another id.
fn list_colliding_messages() -> [[String; 2]; 2] {
    let without_ids = format_message(&[replace_uetr("").replace("E-1", "NOTPROVIDED")]);
    let with_uetr = edit_message(&[("<UETR>", "<TxId>T-1</TxId><UETR>")]);
    [[without_ids.replace("I-1", "I-2"), without_ids], [with_uetr.replace("T-1", "T-2"), with_uetr]]
}

#[test]
fn later_versions_tell_payments_apart_by_their_second_id() {
    for version in ProtocolVersion::list_supported().filter(|&it| it > ProtocolVersion::V1) {
        for [first, second] in list_colliding_messages() {
            let (ledger, mut chain) = (Ledger { version, ..Ledger::new() }, Chain::default());
            let statuses = [&first, &second, &first].map(|it| chain.submit_message(&ledger, it));
            assert_eq!(statuses, ["ACSC", "RJCT AM05", "ACSC"], "{version} {first}");
        }
    }
}

#[test]
fn a_summary_has_only_the_fields_that_release_0_2_reads() {
    for [message, _] in list_colliding_messages() {
        let transfer =
            create_version_1_ledger().create_transfer(&parse_instruction(message).unwrap());
        let fields = transfer.get_reference_text().unwrap().split_once(" digest=").unwrap().1;
        assert_eq!(fields[16..].replace(&format!(" uetr={UETR}"), ""), "]");
    }
}

fn submit_at_version_1(messages: [String; 2]) -> [String; 2] {
    let mut chain = Chain::default();
    messages.map(|message| chain.submit_message(&create_version_1_ledger(), &message))
}

#[test]
fn a_summary_confirms_no_payment_whose_only_id_is_its_instruction_id() {
    let [messages, _] = list_colliding_messages();
    assert_eq!(submit_at_version_1(messages), ["ACSC", "PDNG DUPL"]);
}

/// A known issue: a summary has no trace of the `TxId` beside a UETR.
#[test]
#[should_panic(expected = "an unpaid payment is reported as settled")]
fn an_earlier_summary_tells_payments_apart_by_their_second_id() {
    let [_, messages] = list_colliding_messages();
    let [_, status] = submit_at_version_1(messages);
    assert_ne!(status, "ACSC", "an unpaid payment is reported as settled");
}

#[test]
fn a_record_of_any_version_is_not_paid_again_under_other_ids() {
    let latest = Ledger { version: ProtocolVersion::LATEST, ..Ledger::new() };
    let add_flag = |transaction| {
        format_message(&[transaction]).replace("</GrpHdr>", "<PssblDplct>1</PssblDplct></GrpHdr>")
    };
    let with_both = format_transaction().replace("<UETR>", "<TxId>T-1</TxId><UETR>");
    let (with_transaction_id, without_ids) = (replace_uetr("<TxId>T-1</TxId>"), replace_uetr(""));
    let invalid = without_ids.replace("12.50", "0").replace("I-1", "I-0");
    let pairs = [
        (vec![with_both.clone()], add_flag(with_transaction_id.clone())),
        (vec![with_transaction_id], add_flag(with_both.clone())),
        (vec![without_ids.clone()], add_flag(with_both)),
        (vec![invalid, without_ids.clone()], format_message(&[without_ids])),
    ];
    for version in ProtocolVersion::list_supported() {
        for ((original, resend), id) in pairs.iter().flat_map(|it| [(it, "E-1"), (it, "NONREF")]) {
            let (ledger, mut chain) = (Ledger { version, ..Ledger::new() }, Chain::default());
            chain.submit_message(&ledger, &format_message(original).replace("E-1", id));
            chain.submit_message(&latest, &resend.replace("E-1", id));
            assert_eq!(chain.count_settled(), 1, "{version} {id} {resend}");
        }
    }
}

#[test]
fn a_resend_does_not_depend_on_the_time() {
    let message =
        edit_message(&[("<ChrgBr>", "<XpryDtTm>2026-03-02T13:00:00Z</XpryDtTm><ChrgBr>")]);
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    chain.submit_message(&ledger, &message);
    let by_id = [(chain.records[0].transfer.id, chain.records)].into();
    let mut payments = parse_payments(&message).unwrap();
    let records = PaymentRecords { by_id, ..PaymentRecords::default() };
    resolve_payments(&mut payments, &records, RegionId(0), ledger.version);
    let instructions = [parse_instruction(&message), payments.remove(0).instruction];
    assert_eq!(
        instructions.map(|it| it.unwrap().has_same_schedule_at([0, 1 << 42])),
        [false, true]
    );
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
        iso20022: reference.get_payment(id.into()).map(convert_payment),
        reason: None,
    };
    let mut output = Vec::new();
    Camt053Encoder::new(entry.time).encode_line(&StatementLine::Entry(entry), &mut output);
    assert!(String::from_utf8(output).unwrap().contains(&format!("<EndToEndId>{end_to_end_id}<")));
}

#[test]
fn version_1_records_a_rejected_copy_that_release_0_1_would_pay() {
    let copy = edit_message(&[("</GrpHdr>", "<CpyDplct>COPY</CpyDplct></GrpHdr>")]);
    for (ledger, expected_count) in [(create_version_1_ledger(), 1), (Ledger::new(), 0)] {
        let mut chain = Chain::default();
        assert_eq!(chain.submit_message(&ledger, &copy), "RJCT AG03");
        assert_eq!(chain.records.len(), expected_count);
    }
}

/// Records `count` messages with other `MsgId`, which have `transactions`.
pub fn add_history(chain: &mut Chain, ledger: &Ledger, transactions: &[String], count: usize) {
    for index in 0..count {
        let message = format_message(transactions).replace("M-1", &format!("H-{index}"));
        chain.submit_message(ledger, &message);
    }
}

#[test]
fn a_version_2_payment_is_found_after_any_number_of_removals() {
    let long_id = "\u{20ac}".repeat(25);
    for (ledger, end_to_end_id) in [
        (create_version_1_ledger(), "E"),
        (create_version_1_ledger(), &long_id),
        (Ledger::new(), "NONE"),
    ] {
        for (history_count, invalid_count) in [(0, 257), (3, 8191), (20, 257), (20, 8191)] {
            let mut chain = Chain::default();
            let valid = [replace_uetr("").replace("E-1", end_to_end_id)];
            let invalid = vec![valid[0].replace("12.50", "0"); invalid_count];
            add_history(&mut chain, &ledger, &valid, history_count);
            chain.submit_message(&ledger, &format_message(&[&invalid[..], &valid].concat()));
            let expected = if ledger.version == ProtocolVersion::V1 { "PDNG DUPL" } else { "ACSC" };
            for ledger in [&ledger, &create_latest_ledger()] {
                assert_eq!(chain.submit_message(ledger, &format_message(&valid)), expected);
                assert_eq!(chain.count_settled(), history_count + 1);
            }
            let distinct = format_message(&valid).replace("M-1", "M-2");
            assert_eq!(chain.submit_message(&create_latest_ledger(), &distinct), "ACSC");
            assert_eq!(chain.count_settled(), history_count + 2);
        }
    }
}

fn list_distinct_payments(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|index| replace_uetr("").replace("E-1", &format!("E-{index}"))))
}

#[test]
fn a_large_message_settles_beside_equal_version_2_payments() {
    let (mut chain, payments) = (Chain::default(), list_distinct_payments(1100));
    add_history(&mut chain, &Ledger::new(), &payments, 1);
    let mut original = vec![payments[1099].replace("12.50", "0"); 300];
    original.push(payments[1099].clone());
    chain.submit_message(&Ledger::new(), &format_message(&original));
    let (ledger, message) = (create_latest_ledger(), format_message(&payments));
    // The payment that has moved is identified only by its `InstrId`.
    for (message, expected_count) in
        [(message.clone(), 1100), (message.replace("I-1", "I-2"), 1099)]
    {
        let settled_count = chain.submit_message(&ledger, &message).matches("ACSC").count();
        assert_eq!((settled_count, chain.count_settled()), (expected_count, 2200));
    }
}

/// Records a payroll of `payment_count` payments for each of `period_count` periods at version 2,
/// and the last payment after `invalid_count` invalid ones. Then sends the whole payroll under the
/// `MsgId` of that message, and returns the numbers of `ACSC` and of new records.
fn submit_corrected_payroll(
    payment_count: usize,
    period_count: usize,
    invalid_count: usize,
) -> (usize, usize) {
    let (ledger, payments) = (Ledger::new(), list_distinct_payments(payment_count));
    let mut chain = Chain::default();
    for period in 0..period_count {
        let message = format_message(&payments).replace("M-1", &format!("H-{period}"));
        for payment in parse_payments(message).unwrap() {
            chain.record_transfer(ledger.create_transfer(&payment.instruction.unwrap()));
        }
    }
    let mut original = vec![payments[payment_count - 1].replace("12.50", "0"); invalid_count];
    original.push(payments[payment_count - 1].clone());
    chain.submit_message(&ledger, &format_message(&original));
    let record_count = chain.records.len();
    let statuses = chain.submit_message(&create_latest_ledger(), &format_message(&payments));
    (statuses.matches("ACSC").count(), chain.records.len() - record_count)
}

#[test]
fn payments_with_common_end_to_end_ids_share_the_search_and_settle() {
    assert_eq!(submit_corrected_payroll(17, 257, 1900), (17, 16));
}

#[test]
fn a_version_2_payment_is_found_beyond_the_depth_of_a_shared_search() {
    for (payment_count, period_count, invalid_count) in
        [(17, 257, 2000), (40, 20, 8191), (300, 2, 8191)]
    {
        let counts = submit_corrected_payroll(payment_count, period_count, invalid_count);
        assert_eq!(counts, (payment_count, payment_count - 1), "a payment is paid twice");
    }
}

#[test]
fn a_summary_with_only_a_uetr_is_not_paid_again_by_a_flagged_resend_with_another() {
    let format_attempt = |uetr: u8| {
        [format_payment(&format!("InstrId=I EndToEndId=NOTPROVIDED TxId=T UETR={uetr}"))]
    };
    let mut chain = Chain::default();
    chain.submit_message(&create_version_1_ledger(), &format_message(&format_attempt(1)));
    let resend = format_flagged_message(&format_attempt(2));
    let distinct = format_flagged_message(&format_attempt(3)).replace("Erika", "Max");
    let statuses = [resend, distinct].map(|it| chain.submit_message(&create_latest_ledger(), &it));
    assert_eq!(statuses, ["RJCT AM05", "ACSC"]);
}

#[test]
fn a_payment_whose_id_release_0_1_has_shortened_is_not_paid_again_under_another_uetr() {
    let long_id = "\u{20ac}".repeat(35);
    let message = edit_message(&[("E-1", &long_id)]);
    let rejection =
        create_version_1_ledger().create_transfer(&parse_instruction(&message).unwrap());
    let fields = rejection.get_reference_text().unwrap().replace(" rejected=FF01", "");
    let mut chain = Chain::default();
    chain.record_transfer(Transfer {
        reference: Some(format!("{}{fields}", &long_id[..63]).into()),
        ..Ledger::new().create_transfer(&parse_instruction(&message).unwrap())
    });
    let flagged = message.replace("</GrpHdr>", "<PssblDplct>1</PssblDplct></GrpHdr>");
    let resend = flagged.replace("0f8f", "1f8f");
    let distinct = flagged.replace("0f8f", "2f8f").replace("Erika", "Max");
    let statuses = [resend, distinct].map(|it| chain.submit_message(&create_latest_ledger(), &it));
    assert_eq!(statuses, ["RJCT AM05", "ACSC"]);
}

/// Pays `E` with a UETR and `TxId` at version 1, and then `later_count` other payments with that
/// `EndToEndId` and amount. Returns the statuses of the first payment without its UETR, dated
/// `day` March, and of another one. The originals are dated 1 March, and recorded on 2 March.
fn resend_summary_without_uetr(id: &str, later_count: usize, day: u8) -> [String; 2] {
    let mut chain = Chain::default();
    for index in 0..=later_count {
        let ids = format!("EndToEndId={id} TxId=T-{index} UETR={index}");
        let message = format_message(&format_dated_payment(&ids, 1));
        let message = message.replace("Erika", &format!("Name {index}"));
        assert_eq!(chain.submit_message(&create_version_1_ledger(), &message), "ACSC");
    }
    let time = "2026-03-20T12:00:00Z".parse().unwrap();
    let ledger = Ledger { time, ..create_latest_ledger() };
    [("T-0", "Name 0"), ("T-NEW", "Max")].map(|(transaction_id, name)| {
        let payment = format_dated_payment(&format!("EndToEndId={id} TxId={transaction_id}"), day);
        chain.submit_message(&ledger, &format_message(&payment).replace("Erika", name))
    })
}

#[test]
fn a_summary_is_not_paid_again_by_a_resend_that_keeps_only_its_transaction_id() {
    for id in ["E", "NOTPROVIDED", &"\u{20ac}".repeat(15)] {
        for day in [1, 10, 11] {
            assert_eq!(resend_summary_without_uetr(id, 0, day), ["PDNG DUPL", "ACSC"], "{id}");
        }
        for day in [1, 10] {
            assert_eq!(resend_summary_without_uetr(id, 20, day), ["PDNG DUPL", "ACSC"], "{id}");
        }
    }
}

#[test]
fn an_old_summary_is_not_paid_again_by_a_resend_without_its_uetr_and_with_a_later_date() {
    for id in ["E", "NOTPROVIDED", &"\u{20ac}".repeat(15)] {
        for (later_count, day) in [(9, 11), (20, 11), (200, 20)] {
            let statuses = resend_summary_without_uetr(id, later_count, day);
            assert_eq!(statuses, ["PDNG DUPL", "ACSC"], "{id} {later_count} {day}");
        }
    }
}

/// Returns `count` payments of `amount` to distinct creditors, each with its own `id_name`.
fn list_equal_payments(id_name: &str, amount: usize, count: usize) -> Vec<String> {
    let format_item = |index: usize| {
        let id = uuid::Uuid::from_u128((amount << 16 | index) as u128);
        let id = match id_name {
            "UETR" => uuid::Builder::from_random_bytes(id.into_bytes()).into_uuid().to_string(),
            _ => id.simple().to_string(),
        };
        (replace_uetr(&format!("<{id_name}>{id}</{id_name}>")).replace("E-1", "NOTPROVIDED"))
            .replace("12.50", &amount.to_string())
            .replace("Erika", &format!("{id_name} {index}"))
    };
    (0..count).map(format_item).collect()
}

/// Returns a chain with the given number of summaries for each amount, in one block each.
fn create_summary_chain(counts: impl IntoIterator<Item = (usize, usize)>) -> Chain {
    let (ledger, mut chain) = (create_version_1_ledger(), Chain::default());
    for (amount, count) in counts {
        let message = format_message(&list_equal_payments("UETR", amount, count));
        for payment in parse_payments(message).unwrap() {
            chain.record_transfer(ledger.create_transfer(&payment.instruction.unwrap()));
        }
    }
    chain
}

/// Submits the given number of new payments for each amount, and returns their statuses.
fn submit_new_payments(
    chain: &mut Chain,
    counts: impl IntoIterator<Item = (usize, usize)>,
) -> String {
    let payments =
        counts.into_iter().flat_map(|(amount, count)| list_equal_payments("TxId", amount, count));
    chain.submit_message(&create_latest_ledger(), &format_message(&Vec::from_iter(payments)))
}

#[test]
fn amounts_with_few_summaries_leave_the_budget_to_an_amount_with_many() {
    let mut chain = create_summary_chain((1..100).map(|amount| (amount, 9)).chain([(100, 700)]));
    let statuses = submit_new_payments(&mut chain, (1..=100).map(|amount| (amount, 1)));
    assert_eq!(statuses.matches("ACSC").count(), 100);
}

#[test]
fn payments_with_few_comparisons_leave_the_budget_to_a_payment_with_many() {
    let mut chain = create_summary_chain([(1, 9), (2, 700)]);
    let statuses = submit_new_payments(&mut chain, [(1, 1500), (2, 1)]);
    assert_eq!(statuses.matches("ACSC").count(), 1501);
}

/// Returns a chain with 20 summaries of amount 1 in small blocks, and 40 of amount 2 in full ones.
fn create_chain_with_full_blocks() -> Chain {
    let mut chain = create_summary_chain([(1, 20), (2, 40)]);
    chain.records[..40].iter_mut().for_each(|record| record.position.index = 8000);
    chain
}

#[test]
fn summaries_in_too_many_full_blocks_withhold_only_their_amount() {
    let statuses = submit_new_payments(&mut create_chain_with_full_blocks(), [(2, 1), (1, 1)]);
    assert_eq!(statuses, "PDNG DUPL, ACSC");
}

#[test]
fn a_payment_is_withheld_if_the_read_budget_leaves_a_summary_unread() {
    let mut chain = Chain { max_budgeted_count: Some(19), ..create_summary_chain([(1, 20)]) };
    assert_eq!(submit_new_payments(&mut chain, [(1, 1)]), "PDNG DUPL");
    chain.max_budgeted_count = Some(20);
    assert_eq!(submit_new_payments(&mut chain, [(1, 1)]), "ACSC");
}

#[test]
fn a_resend_with_a_later_date_is_withheld_if_its_summary_exceeds_the_budget() {
    let mut chain = create_chain_with_full_blocks();
    let date = "<IntrBkSttlmDt>2026-03-20</IntrBkSttlmDt><ChrgBr>";
    let resend = list_equal_payments("TxId", 2, 1)[0].replace("TxId 0", "UETR 0");
    let message = format_message(&[resend.replace("<ChrgBr>", date)]);
    let ledger = Ledger { time: "2026-03-20T12:00:00Z".parse().unwrap(), ..create_latest_ledger() };
    assert_eq!(chain.submit_message(&ledger, &message), "PDNG DUPL");
}

#[test]
fn a_retry_compares_a_new_payment_only_with_later_summaries() {
    let ledger = create_version_1_ledger();
    let message = format_message(&list_equal_payments("TxId", 1, 1));
    let original = list_equal_payments("UETR", 1, 21)[20].replace("UETR 20", "TxId 0");
    let original = ledger.create_transfer(&parse_instruction(format_message(&[original])).unwrap());
    // No real record changes its height. The original at height 20 shows which ones are skipped.
    for (height, is_compared) in [(20, false), (21, true)] {
        let mut chain = create_summary_chain([(1, 20)]);
        let (mut payments, records) = chain.run_lookups(&message);
        resolve_payments(&mut payments, &records, RegionId(0), ledger.version);
        assert!(payments[0].instruction.as_ref().unwrap().is_recorded());
        chain.record_transfer(original.clone());
        chain.records[0].position.height = height;
        for _ in 0..2 {
            let records = chain.find_payments(&create_lookup(&payments));
            resolve_payments(&mut payments, &records, RegionId(0), ledger.version);
            let is_withheld = !payments[0].instruction.as_ref().unwrap().is_recorded();
            assert_eq!(is_withheld, is_compared, "height {height}");
        }
    }
}

/// A known issue: each summary of the amount must be read, because no key has its content.
#[test]
#[should_panic(expected = "a new payment is withheld")]
fn a_new_payment_settles_beside_summaries_in_many_full_blocks() {
    let status = submit_new_payments(&mut create_chain_with_full_blocks(), [(2, 1)]);
    assert_eq!(status, "ACSC", "a new payment is withheld");
}

/// A known issue: each pair of a payment and a summary needs its own digest.
#[test]
#[should_panic(expected = "a new payment is withheld")]
fn a_new_payroll_settles_beside_as_many_summaries_of_its_amount() {
    let statuses = submit_new_payments(&mut create_summary_chain([(1, 1100)]), [(1, 1100)]);
    assert_eq!(statuses.matches("ACSC").count(), 1100, "a new payment is withheld");
}

/// A known issue: the work of each payment grows with the summaries, so many senders can time out.
#[test]
#[should_panic(expected = "a new payment reads every summary")]
fn a_new_payment_reads_few_of_the_summaries_of_its_amount() {
    let message = format_message(&list_equal_payments("TxId", 1, 1));
    let (_, records) = create_summary_chain([(1, 700)]).run_lookups(&message);
    let record_count: usize = records.by_key.values().map(Vec::len).sum();
    assert!(record_count < 700, "a new payment reads every summary");
}
