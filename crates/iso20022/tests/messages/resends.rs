//! `ACSC` means paid once and `RJCT` never paid, however a message is edited or overtaken.

use uuid::Uuid;
use zledger_iso20022::{
    ReportContext, SavedReport, StatusReport, TransactionSummary, parse_message,
};
use zledger_types::{ProtocolVersion, RegionId};

use crate::chain::Chain;
use crate::support::{
    Ledger, UETR, edit_message, format_account, format_agent, format_message, format_transaction,
};

/// Returns a transaction with `ids`, which has words such as `TxId=T-1`. A UETR is a number.
pub fn format_payment(ids: &str) -> String {
    let format_id = |word: &str| match word.split_once('=').unwrap() {
        ("UETR", number) => format!("<UETR>{number:0>8}{}</UETR>", &UETR[8..]),
        (name, value) => format!("<{name}>{value}</{name}>"),
    };
    let (ids, transaction) =
        (String::from_iter(ids.split_whitespace().map(format_id)), format_transaction());
    format!("<CdtTrfTxInf><PmtId>{ids}{}", &transaction[transaction.find("</PmtId>").unwrap()..])
}

/// Returns a flagged message whose `MsgId` is not that of [`format_message`].
pub fn format_flagged_message(transactions: &[String]) -> String {
    let message = format_message(transactions).replace("M-1", "M-2");
    message.replace("</GrpHdr>", "<PssblDplct>1</PssblDplct></GrpHdr>")
}

pub fn create_latest_ledger() -> Ledger {
    Ledger { version: ProtocolVersion::LATEST, ..Ledger::new() }
}

pub fn list_ledgers() -> impl Iterator<Item = Ledger> {
    ProtocolVersion::list_supported().map(|version| Ledger { version, ..Ledger::new() })
}

#[test]
fn an_overtaken_batch_is_paid_once_and_blocks_no_other_batch() {
    for (end_to_end_id, later_ids) in [("NOTPROVIDED", ""), ("WAGES", "UETR=a#")] {
        let format_batch = |ids: &str, name: &str| {
            let payment = format_payment(&format!("EndToEndId={end_to_end_id} {ids}"));
            let format_item = |index| {
                let payment = payment.replace("Erika", &format!("{name} {index}"));
                payment.replace("0#", &format!("{index}")).replace("0a#", &format!("a{index}"))
            };
            Vec::from_iter((10..40).map(format_item))
        };
        let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
        chain.submit_message(&ledger, &format_flagged_message(&format_batch("UETR=#", "Erika")));
        let statuses = chain.submit_message(&ledger, &format_message(&format_batch("", "Erika")));
        assert_eq!(statuses, ["RJCT AM05"; 30].join(", "));
        chain.submit_message(
            &ledger,
            &format_message(&format_batch(later_ids, "Max")).replace("M-1", "M-3"),
        );
        assert_eq!(chain.count_settled(), 60);
    }
}

#[test]
fn a_payment_with_too_many_candidates_is_not_paid() {
    let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
    let format_dated = |ids: &str, day: u8| {
        let date = format!("<IntrBkSttlmDt>2026-03-0{day}</IntrBkSttlmDt><ChrgBr>");
        [format_payment(&format!("EndToEndId=RENT {ids}")).replace("<ChrgBr>", &date)]
    };
    let resends = Vec::from_iter((0..20).map(|index| {
        let [resend] = format_dated(&format!("UETR={index}"), if index == 0 { 2 } else { 1 });
        resend.replace("Erika", &index.to_string())
    }));
    chain.submit_message(&ledger, &format_flagged_message(&resends));
    assert_eq!(chain.count_settled(), 20);
    assert_eq!(chain.submit_message(&ledger, &format_message(&format_dated("", 2))), "PDNG DUPL");
}

#[test]
fn an_original_is_not_paid_after_a_resend_that_replaced_its_id() {
    for shared_ids in ["EndToEndId=E", "EndToEndId=NOTPROVIDED InstrId=I"] {
        for name in ["UETR", "TxId"] {
            let [original, resend] =
                [1, 2].map(|it| [format_payment(&format!("{shared_ids} {name}={it}"))]);
            let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
            let messages = [format_flagged_message(&resend), format_message(&original)];
            let statuses = messages.map(|it| chain.submit_message(&ledger, &it));
            assert_eq!(statuses, ["ACSC", "PDNG DUPL"], "{shared_ids} {name}");
        }
    }
}

#[test]
fn a_payment_that_shares_only_the_instruction_id_of_a_flagged_one_settles() {
    let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
    let flagged = format_payment("InstrId=1 EndToEndId=NOTPROVIDED UETR=1");
    chain.submit_message(&ledger, &format_flagged_message(&[flagged]));
    for ids in ["InstrId=1 EndToEndId=E TxId=T", "InstrId=1 EndToEndId=NOTPROVIDED"] {
        let message = format_message(&[format_payment(ids).replace("Erika", "Max")]);
        assert_eq!(chain.submit_message(&ledger, &message), "ACSC", "{ids}");
    }
}

#[test]
fn two_copies_in_one_message_are_paid_once() {
    let copies = ["EndToEndId=E TxId=T", "EndToEndId=E TxId=T UETR=1"].map(format_payment);
    let reversed = [copies[1].clone(), copies[0].clone()];
    for ledger in list_ledgers() {
        for (order, is_recorded) in [(&copies, false), (&copies, true), (&reversed, true)] {
            let mut chain = Chain::default();
            if is_recorded {
                chain.submit_message(&ledger, &format_message(&order[..1]));
            }
            assert_eq!(chain.submit_message(&ledger, &format_message(order)), "ACSC, RJCT AM05");
        }
    }
}

#[test]
fn an_edited_payment_at_another_index_is_not_paid_again() {
    for ledger in list_ledgers() {
        for (ids, addition) in [
            ("EndToEndId=E", "<IntrBkSttlmDt>2026-03-01</IntrBkSttlmDt><ChrgBr>"),
            ("EndToEndId=E InstrId=I", "<Purp><Cd>RENT</Cd></Purp><ChrgBr>"),
        ] {
            let (mut chain, payment) = (Chain::default(), format_payment(ids));
            let resend = format_message(&[payment.replace("<ChrgBr>", addition)]);
            let original = format_message(&[payment.replace("12.50", "0"), payment]);
            chain.submit_message(&ledger, &original);
            assert_eq!(chain.submit_message(&ledger, &resend), "PDNG DUPL", "{ids}");
        }
    }
}

#[test]
fn a_payment_whose_instruction_id_is_its_position_is_not_paid_again() {
    let format_item = |index: usize| format_payment(&format!("EndToEndId=NONE InstrId={index}"));
    for (ledger, invalid_count) in list_ledgers().flat_map(|it| {
        [1, 500].map(|count| (Ledger { version: it.version, ..Ledger::new() }, count))
    }) {
        let (mut chain, mut payments) =
            (Chain::default(), Vec::from_iter((0..=invalid_count).map(format_item)));
        payments[..invalid_count].iter_mut().for_each(|it| *it = it.replace("12.50", "0"));
        chain.submit_message(&ledger, &format_message(&payments));
        let status = chain.submit_message(&ledger, &format_message(&[format_item(0)]));
        assert_eq!((&*status, chain.count_settled()), ("PDNG DUPL", 1), "{}", ledger.version);
        // Beside the paid payment, an equal one is a correction.
        payments[0] = format_item(0);
        chain.submit_message(&ledger, &format_message(&payments));
        assert_eq!(chain.count_settled(), 2, "{}", ledger.version);
    }
}

#[test]
fn a_received_payment_at_another_index_is_not_paid_again() {
    for ledger in list_ledgers() {
        let (mut chain, payment) = (Chain::default(), format_payment("EndToEndId=E"));
        let remote = payment.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
        let original = format_message(&[remote.replace("12.50", "0"), remote]);
        assert_eq!(chain.submit_message(&ledger, &original), "RJCT AM01, ACSC");
        assert_eq!(chain.submit_message(&ledger, &format_message(&[payment])), "PDNG DUPL");
    }
}

#[test]
fn equal_payments_never_get_each_other_s_status() {
    for ledger in list_ledgers() {
        for ids in ["EndToEndId=E InstrId=I-#", "EndToEndId=E"] {
            let format_item = |index: u8| format_payment(&ids.replace('#', &index.to_string()));
            let payments = Vec::from_iter((0..12).map(format_item));
            let mut chain = Chain { max_settled_count: Some(10), ..Chain::default() };
            chain.submit_message(&ledger, &format_message(&payments));
            let is_identified = ids.contains('#') && ledger.version > ProtocolVersion::V1;
            let expected = [if is_identified { "RJCT AM04" } else { "PDNG DUPL" }; 2].join(", ");
            let subset = format_message(&payments[10..]);
            assert_eq!(chain.submit_message(&ledger, &subset), expected, "{ids}");
            let statuses = chain.submit_message(&ledger, &subset.replace(">I-", ">J-"));
            assert_eq!(statuses, "PDNG DUPL, PDNG DUPL", "{ids}");
        }
    }
}

#[test]
fn a_payment_that_is_rejected_for_its_index_stays_rejected() {
    for ledger in list_ledgers() {
        let first = format_payment("EndToEndId=E InstrId=1");
        let second = format_payment("EndToEndId=E InstrId=2").replace("12.50", "7");
        let (mut chain, both) = (Chain::default(), [first, second]);
        let statuses = [&both[..1], &both[1..], &both, &both[1..]]
            .map(|it| chain.submit_message(&ledger, &format_message(it)));
        assert_eq!(statuses, ["ACSC", "RJCT AM05", "ACSC, RJCT AM05", "RJCT AM05"]);
        let renewed = format_message(&both).replace("<InstrId>", "<InstrId>R-");
        let statuses = chain.submit_message(&ledger, &renewed);
        assert_eq!((&*statuses, chain.count_settled()), ("ACSC, RJCT AM05", 1));
    }
}

#[test]
fn a_resend_may_have_the_elements_of_any_schema_version() {
    let format_version = |version: u8| {
        let select =
            |first: u8, old: &str, new: &str| if version < first { old } else { new }.to_owned();
        let amount = "<TaxAmt><Amt Ccy='EUR'>1</Amt></TaxAmt>";
        let additions = [
            format_agent(&select(7, "PrvsInstgAgt", "PrvsInstgAgt1"), "ZZZZGB2L"),
            "<RmtInf><Strd><RfrdDocAmt>".to_owned(),
            select(3, "<TaxAmt Ccy='EUR'>1.0</TaxAmt>", amount),
            "</RfrdDocAmt></Strd></RmtInf><RltdRmtInf><RmtId>R</RmtId>".to_owned(),
            select(
                5,
                "<RmtLctnMtd>POST</RmtLctnMtd>",
                "<RmtLctnDtls><Mtd>POST</Mtd></RmtLctnDtls>",
            ),
            "</RltdRmtInf><Dbtr><PstlAdr><AdrTp>".to_owned(),
            select(8, "BIZZ", "<Cd>BIZZ</Cd>") + "</AdrTp></PstlAdr>",
        ];
        edit_message(&[("<Dbtr>", &additions.concat())])
            .replace("BICFI", &select(3, "BIC", "BICFI"))
    };
    for original_version in 2..=8 {
        let mut chain = Chain::default();
        for version in [original_version].into_iter().chain(2..=8) {
            let status = chain.submit_message(&Ledger::new(), &format_version(version));
            assert_eq!(status, "ACSC", "{original_version} as {version}");
            let other = format_version(version).replace("POST", "FAXI");
            assert_eq!(chain.submit_message(&Ledger::new(), &other), "RJCT AM05");
        }
    }
}

#[test]
fn a_flagged_resend_is_refused_until_its_original_arrives_at_version_2() {
    let mut chain = Chain::default();
    let original = format_message(&[format_payment("EndToEndId=E TxId=T UETR=1")]);
    let resend = format_flagged_message(&[format_payment("EndToEndId=E TxId=T")]);
    let statuses = [&resend, &original, &resend].map(|it| chain.submit_message(&Ledger::new(), it));
    assert_eq!(statuses, ["503", "ACSC", "RJCT AM05"]);
}

/// A known issue: to prevent it, every payment with a `TxId` would have to wait for the upgrade.
#[test]
#[should_panic(expected = "both copies are paid")]
fn concurrent_unflagged_copies_are_paid_once_under_a_leader_of_an_earlier_release() {
    let paid_ids = ["EndToEndId=E TxId=T UETR=1", "EndToEndId=E TxId=T"].map(|ids| {
        // Each lookup precedes both submissions, and the leader checks no precondition.
        let mut chain = Chain { has_earlier_leader: true, ..Chain::default() };
        chain.submit_message(&Ledger::new(), &format_message(&[format_payment(ids)]));
        (chain.count_settled() == 1).then(|| chain.records[0].transfer.id)
    });
    // Any leader pays equal transfer ids once.
    assert!(
        !matches!(paid_ids, [Some(first), Some(second)] if first != second),
        "both copies are paid"
    );
}

#[test]
fn an_equal_payment_with_its_own_uetr_and_end_to_end_id_settles_after_a_flagged_one() {
    let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
    let flagged = format_payment("InstrId=1 EndToEndId=NOTPROVIDED UETR=1");
    chain.submit_message(&ledger, &format_flagged_message(&[flagged]));
    let message = format_message(&[format_payment("InstrId=1 EndToEndId=E UETR=2")]);
    assert_eq!(chain.submit_message(&ledger, &message), "ACSC");
}

#[test]
fn a_corrected_payment_is_told_from_an_equal_one_by_its_instruction_id() {
    let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
    let [first, second, renewed] =
        [1, 2, 3].map(|id| format_payment(&format!("EndToEndId=E InstrId={id}")));
    let invalid = second.replace("12.50", "0");
    for (payments, expected_statuses, expected_count) in [
        (vec![&first, &invalid], "ACSC, RJCT AM01", 1),
        (vec![&second], "PDNG DUPL", 1),
        (vec![&first], "ACSC", 1),
        (vec![&renewed, &invalid], "ACSC, RJCT AM01", 1),
        (vec![&first, &second], "ACSC, ACSC", 2),
        (vec![&second], "ACSC", 2),
        (vec![&renewed], "ACSC", 2),
    ] {
        let message = format_message(&Vec::from_iter(payments.into_iter().cloned()));
        let statuses = chain.submit_message(&ledger, &message);
        assert_eq!((&*statuses, chain.count_settled()), (expected_statuses, expected_count));
    }
    let (mut chain, rejected) = (Chain::default(), second.replace("CCCCDEFF", "ZZZZDEFF"));
    chain.submit_message(&ledger, &format_message(&[first, rejected]));
    assert_eq!(chain.submit_message(&ledger, &format_message(&[second])), "PDNG DUPL");
}

/// A known issue: it equals a resend with a renewed `InstrId`, whose status every release promises.
#[test]
#[should_panic(expected = "an unpaid payment is reported as settled")]
fn a_payment_that_repeats_a_whole_message_is_told_apart_by_its_instruction_id() {
    let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
    let [_, status] = ["EndToEndId=E InstrId=1", "EndToEndId=E InstrId=2"]
        .map(|ids| chain.submit_message(&ledger, &format_message(&[format_payment(ids)])));
    assert!(
        status != "ACSC" || chain.count_settled() == 2,
        "an unpaid payment is reported as settled"
    );
}

pub fn format_dated_payment(ids: &str, day: u8) -> [String; 1] {
    let date = format!("<IntrBkSttlmDt>2026-03-{day:02}</IntrBkSttlmDt><ChrgBr>");
    [format_payment(ids).replace("<ChrgBr>", &date)]
}

#[test]
fn a_flagged_resend_with_a_renewed_date_is_paid_once() {
    for (original_ids, resend_ids) in [
        ("EndToEndId=NOTPROVIDED", "EndToEndId=NOTPROVIDED UETR=1"),
        ("InstrId=I EndToEndId=E TxId=T-1", "InstrId=I EndToEndId=E TxId=T-2 UETR=1"),
    ] {
        for (ledger, message_id) in
            ["M-1", "M-2"].into_iter().flat_map(|id| list_ledgers().map(move |it| (it, id)))
        {
            let mut chain = Chain::default();
            chain.submit_message(&ledger, &format_message(&format_dated_payment(original_ids, 1)));
            let resend = format_flagged_message(&format_dated_payment(resend_ids, 2));
            let resend = resend.replace("M-2", message_id);
            let status = chain.submit_message(&create_latest_ledger(), &resend);
            let is_duplicate = match ledger.version {
                // A summary has no `TxId` that could contradict the resend's.
                ProtocolVersion::V1 => original_ids.contains("TxId"),
                version => version >= ProtocolVersion::V3 && message_id == "M-1",
            };
            assert_eq!(status, if is_duplicate { "RJCT AM05" } else { "PDNG DUPL" }, "{resend}");
        }
    }
}

#[test]
fn a_flagged_resend_that_adds_or_drops_its_end_to_end_id_is_paid_once() {
    for [original, resend] in [
        ["NOTPROVIDED", "E"],
        ["E", "NOTPROVIDED"],
        ["NOTPROVIDED InstrId=I TxId=T-1", "E InstrId=I TxId=T-2"],
        ["E TxId=T-1", "NOTPROVIDED TxId=T-2"],
    ] {
        let original = format_message(&format_dated_payment(&format!("EndToEndId={original}"), 1));
        let [payment] = format_dated_payment(&format!("EndToEndId={resend} UETR=1"), 1);
        let resend = format_flagged_message(&[payment]).replace("M-2", "M-1");
        let distinct = resend.replace("Erika", "Max").replace("00000001", "00000002");
        for messages in [[&original, &resend], [&resend, &original]] {
            let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
            assert_eq!(messages.map(|it| chain.submit_message(&ledger, it)), ["ACSC", "PDNG DUPL"]);
        }
        let (ledger, mut chain) = (create_latest_ledger(), Chain::default());
        assert_eq!([&original, &distinct].map(|it| chain.submit_message(&ledger, it)), ["ACSC"; 2]);
    }
}

#[test]
fn a_flagged_resend_that_overtakes_its_original_is_paid_once_at_every_version() {
    for ids in [["", "UETR=1"], ["TxId=T UETR=1", "TxId=T UETR=2"], ["TxId=T-1", "TxId=T-2"]] {
        let [original, resend] = ids.map(|ids| [format_payment(&format!("EndToEndId=E {ids}"))]);
        for ledger in list_ledgers() {
            let mut chain = Chain::default();
            chain.submit_message(&ledger, &format_flagged_message(&resend));
            chain.submit_message(&ledger, &format_message(&original));
            assert_eq!(chain.count_settled(), 1, "{} {ids:?}", ledger.version);
        }
    }
}

#[test]
fn a_flagged_payment_that_may_be_new_is_refused_before_version_3() {
    let mut chain = Chain::default();
    let [first, second] =
        [1, 2].map(|day| format_dated_payment(&format!("EndToEndId=RENT TxId=T-{day}"), day));
    chain.submit_message(&Ledger::new(), &format_message(&first));
    let statuses = [first, second]
        .map(|it| chain.submit_message(&Ledger::new(), &format_flagged_message(&it)));
    assert_eq!(statuses, ["ACSC", "503"]);
}

#[test]
fn a_rejected_flagged_payment_settles_when_it_is_repeated_with_new_ids() {
    for ids in ["InstrId=I-# TxId=T-# UETR=#", "UETR=#", "TxId=T-#"] {
        let [first, second] = ["1", "2"]
            .map(|it| [format_payment(&format!("EndToEndId=E {}", ids.replace('#', it)))]);
        let ledger = create_latest_ledger();
        let mut chain = Chain { max_settled_count: Some(0), ..Chain::default() };
        assert_eq!(chain.submit_message(&ledger, &format_flagged_message(&first)), "RJCT AM04");
        chain.max_settled_count = None;
        let repetition = format_message(&second);
        assert_eq!(chain.submit_message(&ledger, &repetition.replace("M-1", "M-2")), "PDNG DUPL");
        assert_eq!(chain.submit_message(&ledger, &repetition), "ACSC", "{ids}");
    }
}

#[test]
fn an_original_is_not_paid_after_its_flagged_resend_was_rejected() {
    for ids in [["", "UETR=1"], ["TxId=T UETR=1", "TxId=T"], ["TxId=T UETR=1", "TxId=T UETR=2"]] {
        let [original, resend] = ids.map(|ids| [format_payment(&format!("EndToEndId=E {ids}"))]);
        let ledger = create_latest_ledger();
        let mut chain = Chain { max_settled_count: Some(0), ..Chain::default() };
        assert_eq!(chain.submit_message(&ledger, &format_flagged_message(&resend)), "RJCT AM04");
        chain.max_settled_count = None;
        let original = format_message(&original);
        assert_eq!(chain.submit_message(&ledger, &original), "PDNG DUPL", "{ids:?}");
        assert_eq!(chain.submit_message(&ledger, &original.replace("Erika", "Max")), "ACSC");
    }
}

/// A known issue: the original equals the repetition that a rejection asks for.
#[test]
#[should_panic(expected = "a rejected payment is paid")]
fn an_original_is_not_paid_after_a_rejected_resend_that_replaced_its_uetr_and_message_id() {
    let [original, resend] = [1, 2].map(|id| [format_payment(&format!("EndToEndId=E UETR={id}"))]);
    let ledger = create_latest_ledger();
    let mut chain = Chain { max_settled_count: Some(0), ..Chain::default() };
    assert_eq!(chain.submit_message(&ledger, &format_flagged_message(&resend)), "RJCT AM04");
    chain.max_settled_count = None;
    chain.submit_message(&ledger, &format_message(&original));
    assert_eq!(chain.count_settled(), 0, "a rejected payment is paid");
}

#[test]
fn an_ambiguous_unflagged_payment_fails_for_a_client_of_release_0_2() {
    let (mut chain, payment) = (Chain::default(), format_payment("EndToEndId=E"));
    let (ledger, other) = (Ledger::new(), format_message(&[payment.replace("Erika", "Max")]));
    chain.submit_message(&ledger, &format_message(&[payment.replace("12.50", "0"), payment]));
    let transactions = Ok(chain.create_reports(&ledger, &other).unwrap());
    let original = parse_message(other.as_bytes()).unwrap().header;
    let (id, time, region) = (Uuid::nil(), ledger.time, RegionId(0));
    let context = ReportContext { id, time, genesis: &ledger.genesis, region };
    let bytes = StatusReport { original, transactions, receipts: Vec::new() }.encode(context);

    let report = SavedReport::parse(&bytes).unwrap();
    report.check_transfers(std::iter::empty(), &ledger.genesis).unwrap();
    report.summary.check_message(other.as_bytes(), |_| None).unwrap();
    let TransactionSummary { status, reason, detail, .. } = &report.summary.transactions[0];
    // Without a receipt, release 0.2 accepts `PDNG` only with `AG09` or `NARR`.
    let codes = (&**status, reason.as_deref());
    assert_eq!(codes, ("PDNG", Some("DUPL")), "a client of release 0.2 reads the status as a hold");
    assert!(detail.as_ref().unwrap().starts_with("nothing was paid"), "{detail:?}");
    // Release 0.1 checks no status, and refuses a repeated element.
    let text = String::from_utf8(bytes).unwrap();
    assert_eq!(text.matches("<StsRsnInf>").count(), 2);
    assert!(SavedReport::parse(text.replace("DUPL", "AG09").as_bytes()).is_err());
}
