//! The accounts that bank 1's payments get.

use zledger_types::{BankId, DirectoryChange, Reason, Status};

use crate::support::{Ledger, edit_message, format_agent, parse_instruction};

/// Returns the debit and credit accounts, or the code of the recorded rejection.
fn route(ledger: &Ledger, edits: &[(&str, &str)]) -> String {
    let instruction = parse_instruction(edit_message(edits)).unwrap();
    let transfer = ledger.create_transfer(&instruction);
    assert_eq!(transfer.debit_account.bank(), BankId(1));
    if transfer.credit_account.bank() == BankId::TREASURY {
        let recorded = (&transfer, Status::Rejected(Reason::AccountNotFound));
        return instruction.get_status(Some(recorded)).get_reason().unwrap().code.as_str().into();
    }
    let accounts = [transfer.debit_account, transfer.credit_account];
    accounts.map(|account| ledger.genesis.format_account_id(account)).join(" ")
}

fn prepend_account(name: &str, id: &str) -> String {
    format!("<{name}><Id><Othr><Id>{id}</Id></Othr></Id></{name}><Cdtr>")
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
