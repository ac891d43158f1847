//! `ACSC` means paid once and `RJCT` never paid, however a message is edited or overtaken.

use uuid::Uuid;
use zledger_iso20022::{
    ReportContext, SavedReport, StatusReport, TransactionSummary, parse_message,
};
use zledger_types::{DebitScope, ProtocolVersion, RegionId};

use crate::chain::Chain;
use crate::support::{
    Ledger, UETR, edit_message, format_account, format_agent, format_message, format_transaction,
};
use crate::versions::create_chain;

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

pub fn format_dated_payment(ids: &str, day: u8) -> [String; 1] {
    let date = format!("<IntrBkSttlmDt>2026-03-{day:02}</IntrBkSttlmDt><ChrgBr>");
    [format_payment(ids).replace("<ChrgBr>", &date)]
}

/// Returns the statuses of `messages` on a new ledger.
fn submit_messages<const COUNT: usize>(messages: [&String; COUNT]) -> [String; COUNT] {
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    let statuses = messages.map(|it| chain.submit_message(&ledger, it));
    assert_eq!(chain.count_settled(), statuses.concat().matches("ACSC").count(), "{messages:?}");
    assert_eq!(messages.map(|it| chain.submit_message(&ledger, it)), statuses, "{messages:?}");
    statuses
}

/// The ids of an original and of its flagged resend, a replacement in the resend, and the status of the
/// one that arrives second. The resend has another `MsgId` unless the replacement restores it.
pub const COPIES: [([&str; 2], [&str; 2], &str); 15] = [
    (["EndToEndId=E TxId=T UETR=1", "EndToEndId=F TxId=T"], ["12.50", "7"], "RJCT AM05"),
    (["EndToEndId=E TxId=T", "EndToEndId=F TxId=T UETR=1"], ["12.50", "7"], "RJCT AM05"),
    (["EndToEndId=E TxId=T UETR=1", "EndToEndId=F TxId=T UETR=2"], ["12.50", "7"], "PDNG DUPL"),
    (["EndToEndId=E UETR=1", "EndToEndId=E UETR=2"], ["Erika", "Max"], "PDNG DUPL"),
    (["EndToEndId=E UETR=1", "EndToEndId=E TxId=T"], ["CCCCDEFF", "BBBBSGSG"], "PDNG DUPL"),
    (["EndToEndId=E TxId=T-1", "EndToEndId=E TxId=T-2"], ["", ""], "PDNG DUPL"),
    (["EndToEndId=NOTPROVIDED UETR=1", "EndToEndId=NOTPROVIDED UETR=2"], ["", ""], "PDNG DUPL"),
    (["EndToEndId=NOTPROVIDED TxId=T-1", "EndToEndId=NONREF TxId=T-2"], ["", ""], "PDNG DUPL"),
    (["EndToEndId=NA InstrId=I UETR=1", "EndToEndId=NA InstrId=I UETR=2"], ["", ""], "PDNG DUPL"),
    (
        ["EndToEndId=NA InstrId=I UETR=1", "EndToEndId=E InstrId=I TxId=T"],
        ["Erika", "Max"],
        "PDNG DUPL",
    ),
    (
        ["EndToEndId=E InstrId=I TxId=T", "EndToEndId=NA InstrId=I UETR=1"],
        ["Erika", "Max"],
        "PDNG DUPL",
    ),
    (["EndToEndId=NA TxId=T-1", "EndToEndId=E TxId=T-2 UETR=1"], ["M-2", "M-1"], "PDNG DUPL"),
    (["EndToEndId=E TxId=T-1", "EndToEndId=NA TxId=T-2 UETR=1"], ["M-2", "M-1"], "PDNG DUPL"),
    (["EndToEndId=E UETR=1", "EndToEndId=F UETR=2"], ["M-2", "M-1"], "ACSC"),
    (
        ["EndToEndId=NA InstrId=I UETR=1", "EndToEndId=NA InstrId=I UETR=2"],
        ["Erika", "Max"],
        "ACSC",
    ),
];

/// Returns the messages of an item of [`COPIES`]. The resend is dated `day`, and its original 1 March.
pub fn format_copies([original, resend]: [&str; 2], [old, new]: [&str; 2], day: u8) -> [String; 2] {
    let resend = format_flagged_message(&format_dated_payment(resend, day)).replace(old, new);
    [format_message(&format_dated_payment(original, 1)), resend]
}

#[test]
fn a_flagged_resend_with_other_ids_is_paid_once_in_either_order() {
    for (ids, replacement, expected) in COPIES {
        for day in [1, 2] {
            let [original, resend] = format_copies(ids, replacement, day);
            assert_eq!(submit_messages([&original, &resend]), ["ACSC", expected], "{ids:?}");
            assert_eq!(submit_messages([&resend, &original]), ["ACSC", expected], "{ids:?}");
        }
    }
}

#[test]
fn message_id_and_end_to_end_id_are_a_key_whatever_the_amount_is() {
    let [original, resend] =
        format_copies(["EndToEndId=E UETR=1", "EndToEndId=E UETR=2"], ["12.50", "7"], 1);
    for (message_id, expected) in [("M-1", "PDNG DUPL"), ("M-2", "ACSC")] {
        let resend = resend.replace("M-2", message_id);
        assert_eq!(submit_messages([&original, &resend]), ["ACSC", expected]);
        assert_eq!(submit_messages([&resend, &original]), ["ACSC", expected]);
    }
}

#[test]
fn no_copy_of_a_rejected_payment_is_paid() {
    for (ids, replacement, expected) in COPIES.into_iter().filter(|it| it.2 != "ACSC") {
        let [original, resend] = format_copies(ids, replacement, 1);
        for [first, second] in [[&original, &resend], [&resend, &original]] {
            let mut chain = Chain { max_settled_count: Some(0), ..Chain::default() };
            assert_eq!(chain.submit_message(&Ledger::new(), first), "RJCT AM04");
            chain.max_settled_count = None;
            assert_eq!(chain.submit_message(&Ledger::new(), second), expected, "{ids:?}");
        }
    }
}

#[test]
fn unflagged_payments_conflict_only_by_a_transaction_id_without_a_uetr() {
    for (ids, replacement, status) in COPIES {
        let [first, second] = format_copies(ids, replacement, 1);
        let second = second.replace("<PssblDplct>1", "<PssblDplct>0");
        let expected = if status == "RJCT AM05" { status } else { "ACSC" };
        assert_eq!(submit_messages([&first, &second]), ["ACSC", expected], "{ids:?}");
    }
}

#[test]
fn a_withheld_payment_is_paid_without_its_flag_and_a_rejected_copy_is_not() {
    for (ids, replacement, status) in COPIES.into_iter().filter(|it| it.2 != "ACSC") {
        let ([original, resend], mut chain) =
            (format_copies(ids, replacement, 1), Chain::default());
        let unflagged = resend.replace("<PssblDplct>1", "<PssblDplct>0");
        let statuses =
            [original, resend, unflagged].map(|it| chain.submit_message(&Ledger::new(), &it));
        assert_eq!(statuses[2], if status == "RJCT AM05" { status } else { "ACSC" }, "{ids:?}");
    }
}

#[test]
fn a_recurring_payment_settles_on_a_later_day_than_a_flagged_one() {
    let flagged = format_flagged_message(&format_dated_payment("EndToEndId=RENT UETR=1", 1));
    let next = format_message(&format_dated_payment("EndToEndId=RENT UETR=2", 2));
    let undated = format_message(&[format_payment("EndToEndId=RENT UETR=3")]);
    assert_eq!(submit_messages([&flagged, &next, &undated]), ["ACSC", "ACSC", "PDNG DUPL"]);
}

/// Returns payments with one `EndToEndId` and amount, whose UETRs are `numbers`.
fn format_payroll(numbers: std::ops::Range<u8>, day: u8) -> Vec<String> {
    numbers
        .flat_map(|it| format_dated_payment(&format!("EndToEndId=WAGES UETR={it}"), day))
        .collect()
}

#[test]
fn a_flagged_resend_completes_its_message_and_an_overtaken_batch_is_paid_once() {
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    chain.submit_message(&ledger, &format_message(&format_payroll(0..20, 1)));
    for (message, expected) in [
        (format_flagged_message(&format_payroll(0..30, 1)), "ACSC"),
        (format_message(&format_payroll(30..60, 1)), "PDNG DUPL"),
        (format_message(&format_payroll(60..90, 2)), "ACSC"),
    ] {
        assert_eq!(chain.submit_message(&ledger, &message), [expected; 30].join(", "));
    }
    assert_eq!(chain.count_settled(), 60);
}

#[test]
fn a_payment_is_withheld_if_records_of_its_key_are_unread() {
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    let resends = [format_payroll(0..1, 2), format_payroll(1..20, 1)].concat();
    chain.submit_message(&ledger, &format_flagged_message(&resends));
    assert_eq!(chain.count_settled(), 20);
    assert_eq!(
        chain.submit_message(&ledger, &format_message(&format_payroll(20..21, 2))),
        "PDNG DUPL"
    );
}

#[test]
fn two_copies_in_one_message_are_paid_once() {
    let copies = ["EndToEndId=E TxId=T", "EndToEndId=E TxId=T UETR=1"].map(format_payment);
    let reversed = [copies[1].clone(), copies[0].clone()];
    let without_transaction_id = format_payment("EndToEndId=E UETR=1");
    for (order, recorded) in [
        (&copies, None),
        (&reversed, None),
        (&copies, Some(&copies[0])),
        (&reversed, Some(&reversed[0])),
        (&reversed, Some(&without_transaction_id)),
    ] {
        let (ledger, mut chain) = (Ledger::new(), Chain::default());
        if let Some(recorded) = recorded {
            chain.submit_message(&ledger, &format_message(std::slice::from_ref(recorded)));
        }
        assert_eq!(chain.submit_message(&ledger, &format_message(order)), "ACSC, RJCT AM05");
    }
}

#[test]
fn the_debit_scope_decides_where_a_new_payment_is_paid() {
    use DebitScope::{Any, Home, HomeChecked};
    let home = format_payment("EndToEndId=E UETR=1");
    let remote = home.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
    let [paid, refused, withheld] = ["ACSC", "PDNG NARR", "PDNG DUPL"];
    // The other regions lack the payment, have it, and are cut off.
    for (scope, region_index, is_flagged, expected_statuses) in [
        (Home, 0, true, [paid, withheld, paid]),
        (Home, 1, false, [refused; 3]),
        (HomeChecked, 0, false, [paid, withheld, withheld]),
        (HomeChecked, 1, false, [refused; 3]),
        (Any, 1, false, [paid, withheld, paid]),
        (Any, 1, true, [refused, withheld, withheld]),
        (Any, 0, true, [paid, withheld, withheld]),
    ] {
        let payments = [[&home, &remote][usize::from(region_index)].clone()];
        let message =
            if is_flagged { format_flagged_message(&payments) } else { format_message(&payments) };
        let original = format_message(&[[&remote, &home][usize::from(region_index)].clone()]);
        let records = create_chain(ProtocolVersion::LATEST, &original).records;
        let statuses = [Some(Vec::new()), Some(records), None].map(|remote_records| {
            let mut chain = Chain {
                region_index,
                debit_scope: Some(scope),
                remote_records,
                ..Chain::default()
            };
            let status = chain.submit_message(&Ledger::new(), &message);
            assert_eq!(chain.records.len(), usize::from(status == paid));
            status
        });
        assert_eq!(statuses, expected_statuses, "{scope:?} {region_index} {is_flagged}");
    }
}

#[test]
fn a_payment_outside_the_home_region_keeps_its_status_there_and_is_not_paid_at_home() {
    let home = format_message(&[format_payment("EndToEndId=E UETR=1")]);
    let remote = home.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"));
    for (region_index, message, expected) in [(1, &remote, "ACSC"), (0, &home, "PDNG DUPL")] {
        let mut chain = Chain { region_index, ..Chain::default() };
        chain.record_message(&Ledger::new(), &remote);
        assert_eq!(chain.submit_message(&Ledger::new(), message), expected);
        assert_eq!(chain.records.len(), 1);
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
fn an_ambiguous_unflagged_payment_fails_for_a_client_of_release_0_2() {
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    let [other, resend] =
        format_copies(["EndToEndId=E UETR=1", "EndToEndId=E UETR=2"], ["", ""], 1);
    chain.submit_message(&ledger, &resend);
    let transactions = Ok(chain.create_reports(&ledger, &other));
    let original = parse_message(other.as_bytes()).unwrap().header;
    let (id, time, region) = (Uuid::nil(), ledger.time, RegionId(0));
    let context =
        ReportContext { id, time, genesis: &ledger.genesis, region, version: ledger.version };
    let bytes = StatusReport {
        settlement_times: Default::default(),
        original,
        transactions,
        receipts: Vec::new(),
    }
    .encode(context);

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

#[test]
fn every_form_of_the_duplicate_flag_withholds_a_resend() {
    let [original, resend] =
        [1, 2].map(|it| format_message(&[format_payment(&format!("EndToEndId=E UETR={it}"))]));
    for (header, expected) in [
        ("<AppHdr><Dup><Ref>1</Ref></Dup></AppHdr>", "PDNG DUPL"),
        ("<AppHdr><Dup/></AppHdr>", "PDNG DUPL"),
        ("<Trailer><PDE>1348120811</PDE></Trailer>", "PDNG DUPL"),
        ("<Trailer><PDM/></Trailer>", "PDNG DUPL"),
        ("<SnFPDMHistory><SnFDeliveryHistory/></SnFPDMHistory>", "PDNG DUPL"),
        ("<PossibleDuplicateIndicator>TRUE</PossibleDuplicateIndicator>", "PDNG DUPL"),
        ("<PssblDplctFlg>1</PssblDplctFlg>", "PDNG DUPL"),
        ("<AppHdr><PssblDplct>false</PssblDplct><CpyDplct/></AppHdr>", "ACSC"),
        ("<AppHdr><Rltd><Dup/></Rltd></AppHdr>", "ACSC"),
    ] {
        let resend = format!("<Envelope>{header}{resend}</Envelope>");
        assert_eq!(submit_messages([&original, &resend]), ["ACSC", expected], "{header}");
    }
}

#[test]
fn a_resend_may_have_a_version_that_adds_a_type_to_the_date_of_a_document() {
    let typed = "<Tp><Cd>INDA</Cd></Tp><Dt>2026-01-04</Dt>";
    let messages = ["2026-01-04", typed, &typed.replace("04", "05")].map(|date| {
        let document = format!("<RfrdDocInf><RltdDt>{date}</RltdDt></RfrdDocInf>");
        edit_message(&[(
            "</CdtTrfTxInf>",
            &format!("<RmtInf><Strd>{document}</Strd></RmtInf></CdtTrfTxInf>"),
        )])
    });
    let (ledger, mut chain) = (Ledger::new(), Chain::default());
    assert_eq!(
        messages.map(|it| chain.submit_message(&ledger, &it)),
        ["ACSC", "ACSC", "RJCT AM05"]
    );
}
