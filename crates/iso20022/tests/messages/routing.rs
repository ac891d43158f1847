//! The accounts that bank 1's payments get.

use zledger_types::{BankId, DirectoryChange};

use crate::support::{Ledger, edit_message, format_account, format_agent};

fn route(ledger: &Ledger, edits: &[(&str, &str)]) -> String {
    ledger.route_message(&edit_message(edits))
}

fn prepend_account(name: &str, id: &str) -> String {
    format!("{}<Cdtr>", format_account(name, id))
}

#[test]
fn agents_select_default_accounts() {
    let mut ledger = Ledger::new();
    ledger.apply(DirectoryChange::AddIdentifier(BankId(2), "USABA:021000021".parse().unwrap()));
    let member =
        "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021000021</MmbId></ClrSysMmbId>";
    let instruct = |name, bic| format!("{}</GrpHdr>", format_agent(name, bic));
    let cover = format!(
        "<UndrlygCstmrCdtTrf>{}</UndrlygCstmrCdtTrf><Cdtr>",
        format_agent("CdtrAgt", "BBBBSGSG")
    );
    for (edit, expected) in [
        (("E-1", "E-1"), "sg:1:10 fra:3:30"),
        (("CCCCDEFFXXX", "CCCCDEFF500"), "sg:1:10 fra:3:30"),
        (("<BICFI>AAAASGSG</BICFI>", ""), "sg:1:10 fra:3:30"),
        (("<BICFI>CCCCDEFFXXX</BICFI>", member), "sg:1:10 sg:2:20"),
        (("</GrpHdr>", &instruct("InstdAgt", "BBBBSGSG")), "sg:1:10 sg:2:20"),
        (("</GrpHdr>", &instruct("InstdAgt", "ZZZZSGSG")), "sg:1:10 fra:3:30"),
        (("<Cdtr>", &cover), "sg:1:10 fra:3:30"),
        (("</GrpHdr>", &instruct("InstgAgt", "BBBBSGSG")), "AG01"),
        (("AAAASGSG", "BBBBSGSG"), "AG01"),
        (("AAAASGSG", "ZZZZSGSG"), "RC03"),
        (("CCCCDEFF", "ZZZZDEFF"), "RC04"),
        (("<BICFI>CCCCDEFFXXX</BICFI>", ""), "RC04"),
        (("CCCCDEFF", "AAAASGSG"), "AC03"),
        (("EUR", "USD"), "AC02"),
        (("XXX</BICFI>", &format!("XXX</BICFI>{member}")), "RC04"),
        (("SGSG</BICFI>", &format!("SGSG</BICFI>{member}")), "RC03"),
    ] {
        assert_eq!(route(&ledger, &[edit]), expected, "{edit:?}");
    }
}

#[test]
fn ledger_accounts_override_the_defaults() {
    let ledger = Ledger::new();
    for (name, id, expected) in [
        ("DbtrAcct", "fra:1:7", "fra:1:7 fra:3:30"),
        ("DbtrAgtAcct", "sg:1:7", "sg:1:7 fra:3:30"),
        ("CdtrAcct", "sg:3:7", "sg:1:10 sg:3:7"),
        ("CdtrAcct", "DE02120300000000202051", "sg:1:10 fra:3:30"),
        ("IntrmyAgt1Acct", "sg:3:7", "sg:1:10 sg:3:7"),
        ("PrvsInstgAgt1Acct", "sg:1:7", "sg:1:7 fra:3:30"),
        ("CdtrAcct", "customer:7", "sg:1:10 fra:3:30"),
        ("CdtrAcct", "fra:37", "AC03"),
        ("DbtrAcct", "sg:1:7:1", "AC02"),
        ("DbtrAcct", "sg:2:20", "AG01"),
        ("DbtrAcct", "SG:1:7", "AC02"),
        ("CdtrAcct", "sg:2:20", "AC03"),
        ("CdtrAcct", "sg:0:0", "AC03"),
    ] {
        assert_eq!(route(&ledger, &[("<Cdtr>", &prepend_account(name, id))]), expected, "{id}");
    }
}

#[test]
fn ledger_accounts_need_no_directory_entry() {
    let (debit, credit) =
        (prepend_account("DbtrAcct", "sg:1:5"), prepend_account("CdtrAcct", "sg:2:6"));
    let edits = [("<Cdtr>", &*debit), ("<Cdtr>", &credit), ("AAAA", "YYYY"), ("CCCC", "ZZZZ")];
    assert_eq!(route(&Ledger::new(), &edits), "sg:1:5 sg:2:6");
}

#[test]
fn every_ledger_account_of_a_side_must_agree() {
    let format_pair = |names: [&str; 2], ids: [&str; 2]| {
        format_account(names[0], ids[0]) + &format_account(names[1], ids[1])
    };
    let with_currency = |code| format_account("DbtrAcct", "sg:1:7").replace("</DbtrAcct>", code);
    for (accounts, expected) in [
        (format_pair(["DbtrAcct", "DbtrAgtAcct"], ["sg:1:7"; 2]), "sg:1:7 fra:3:30"),
        (format_pair(["DbtrAcct", "DbtrAgtAcct"], ["sg:1:7", "sg:1:8"]), "AC02"),
        (format_pair(["CdtrAcct", "IntrmyAgt2Acct"], ["sg:3:7", "sg:3:8"]), "AC03"),
        ("<CdtrAcct><Id><IBAN>sg:3:7</IBAN></Id></CdtrAcct>".into(), "sg:1:10 sg:3:7"),
        ("<CdtrAcct><Prxy><Id>sg:3:7</Id></Prxy></CdtrAcct>".into(), "sg:1:10 sg:3:7"),
        (
            format_account("CdtrAcct", "3:7").replace("</Othr>", "<Issr>sg</Issr></Othr>"),
            "sg:1:10 sg:3:7",
        ),
        (with_currency("<Ccy>EUR</Ccy></DbtrAcct>"), "sg:1:7 fra:3:30"),
        (with_currency("<Ccy>USD</Ccy></DbtrAcct>"), "AM03"),
    ] {
        assert_eq!(
            route(&Ledger::new(), &[("<Cdtr>", &format!("{accounts}<Cdtr>"))]),
            expected,
            "{accounts}"
        );
    }
}

#[test]
fn the_previous_agents_account_is_debited_under_its_name_in_any_version() {
    for name in ["PrvsInstgAgtAcct", "PrvsInstgAgt1Acct"] {
        let account = format_account(name, "sg:1:7") + "<Dbtr>";
        let message = edit_message(&[("<Dbtr>", &account)]);
        assert_eq!(Ledger::new().route_message(&message), "sg:1:7 fra:3:30", "{name}");
    }
}
