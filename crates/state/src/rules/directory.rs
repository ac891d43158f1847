//! The effect of a [`DirectoryChange`].

use std::collections::BTreeMap;

use zledger_types::{
    BankId, BankIdentifier, Directory, DirectoryChange, Genesis, MAX_DIRECTORY_ENTRY_COUNT, Reason,
    RegionId,
};

use super::require;

/// Applies `change`. After a rejection, nothing has changed.
pub fn change_directory(
    directory: &mut Directory,
    genesis: &Genesis,
    change: &DirectoryChange,
) -> Result<(), Reason> {
    match *change {
        DirectoryChange::AddBank { bank, home_region } => {
            if !bank.is_valid_member() || home_region.index() >= genesis.regions().len() {
                return Err(Reason::InvalidCommand);
            }
            directory.home_regions.entry(bank).or_insert(home_region);
            check_home_region(directory, bank, home_region)?;
        }
        DirectoryChange::AddIdentifier(bank, ref identifier) => {
            check_owner(directory, bank, identifier)?;
            insert_bounded(&mut directory.identifiers, identifier.clone(), bank)?;
        }
        DirectoryChange::RemoveIdentifier(bank, ref identifier) => {
            check_owner(directory, bank, identifier)?;
            directory.identifiers.remove(identifier);
        }
        DirectoryChange::SetSettlementAccount(account, currency) => {
            check_home_region(directory, account.bank(), account.region())?;
            let key = (account.bank(), currency);
            insert_bounded(&mut directory.settlement_numbers, key, account.number())?;
        }
        DirectoryChange::RemoveSettlementAccount(bank, currency) => {
            directory.get_home_region(bank).ok_or(Reason::BankNotFound)?;
            directory.settlement_numbers.remove(&(bank, currency));
        }
        DirectoryChange::SetDebitScope(bank, _) => {
            directory.get_home_region(bank).ok_or(Reason::BankNotFound)?;
        }
    }
    Ok(())
}

fn check_home_region(directory: &Directory, bank: BankId, region: RegionId) -> Result<(), Reason> {
    let home_region = directory.get_home_region(bank).ok_or(Reason::BankNotFound)?;
    require(home_region == region, Reason::HomeRegionMismatch)
}

fn check_owner(
    directory: &Directory,
    bank: BankId,
    identifier: &BankIdentifier,
) -> Result<(), Reason> {
    directory.get_home_region(bank).ok_or(Reason::BankNotFound)?;
    let is_available = directory.identifiers.get(identifier).is_none_or(|&owner| owner == bank);
    require(is_available, Reason::IdentifierInUse)
}

fn insert_bounded<Key: Ord, Value>(
    map: &mut BTreeMap<Key, Value>,
    key: Key,
    value: Value,
) -> Result<(), Reason> {
    if map.len() >= MAX_DIRECTORY_ENTRY_COUNT && !map.contains_key(&key) {
        return Err(Reason::InvalidCommand);
    }
    map.insert(key, value);
    Ok(())
}
