//! The rules of the directory on which routing depends.

use zledger_state::rules::change_directory;
use zledger_types::DirectoryChange::{
    AddBank, AddIdentifier, RemoveIdentifier, SetSettlementAccount,
};
use zledger_types::{BankId, BankIdentifier, RegionId};

use crate::support::Ledger;

#[test]
fn an_invalid_change_leaves_the_directory_unchanged() {
    let Ledger { genesis, mut directory, .. } = Ledger::new();
    let (original, euro) = (directory.clone(), "EUR".parse().unwrap());
    for change in [
        AddBank { bank: BankId(0), home_region: RegionId(0) },
        AddBank { bank: BankId(9), home_region: RegionId(2) },
        AddBank { bank: BankId(1), home_region: RegionId(1) },
        AddIdentifier(BankId(2), "AAAASGSGXXX".parse().unwrap()),
        AddIdentifier(BankId(9), "ZZZZSGSG".parse().unwrap()),
        RemoveIdentifier(BankId(2), "AAAASGSG".parse().unwrap()),
        SetSettlementAccount(genesis.parse_account_id("fra:1:1").unwrap(), euro),
    ] {
        assert!(change_directory(&mut directory, &genesis, &change).is_err(), "{change:?}");
        assert_eq!(directory, original);
    }
}

#[test]
fn a_branch_entry_precedes_the_head_office() {
    let mut ledger = Ledger::new();
    ledger.apply(AddIdentifier(BankId(2), "AAAASGSG001".parse().unwrap()));
    let find_bank = |text: &str| ledger.directory.find_bank(&text.parse().unwrap());
    assert_eq!(
        [find_bank("AAAASGSG001"), find_bank("AAAASGSG002")],
        [Some(BankId(2)), Some(BankId(1))]
    );
    for text in ["", "aaaasgsg", "AAAASGSG0", "AAAASG\u{e9}", "USABA:", "USABA:a b"] {
        assert!(text.parse::<BankIdentifier>().is_err(), "{text:?}");
    }
}
