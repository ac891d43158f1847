//! The rules of the directory on which routing depends.

use zledger_types::DirectoryChange::{
    AddBank, AddIdentifier, RemoveIdentifier, SetDebitScope, SetSettlementAccount,
};
use zledger_types::{
    AdminAction, AdminContext, AdminRequest, Administration, BankId, BankIdentifier, DebitScope,
    ProtocolVersion, Reason, RegionId, TransferId,
};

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
        assert!(directory.apply(&genesis, &change).is_err(), "{change:?}");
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

#[test]
fn a_debit_scope_needs_version_4() {
    let genesis = &Ledger::new().genesis;
    let context = AdminContext { genesis, region: RegionId(0), height: 1, time_ms: 0 };
    let create_request = |bank| AdminRequest {
        id: TransferId([1; 16]),
        operator: Default::default(),
        action: AdminAction::ChangeDirectory(vec![SetDebitScope(BankId(bank), DebitScope::Any)]),
    };
    let latest = Administration::new(genesis);
    let earlier = Administration { protocol_version: ProtocolVersion::V3, ..latest.clone() };
    assert_eq!(earlier.apply(context, &create_request(1)), Err(Reason::InvalidCommand));
    assert_eq!(latest.apply(context, &create_request(9)), Err(Reason::BankNotFound));
    let next = latest.apply(context, &create_request(1)).unwrap();
    let scopes = [1, 2].map(|bank| next.get_debit_scope(genesis, BankId(bank)));
    assert_eq!(scopes, [DebitScope::Any, DebitScope::Home]);
}

#[test]
fn the_activation_of_version_4_alone_makes_every_bank_check_the_other_regions() {
    let genesis = &Ledger::create_upgraded().genesis;
    let context = AdminContext { genesis, region: RegionId(0), height: 1, time_ms: 0 };
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
    let request = AdminRequest { id: TransferId([1; 16]), operator: Default::default(), action };
    let earlier = Administration::new(genesis);
    let next = earlier.apply(context, &request).unwrap();
    let scopes = [earlier, next].map(|it| it.get_debit_scope(genesis, BankId(1)));
    assert_eq!(scopes, [DebitScope::Any, DebitScope::HomeChecked]);
}
