//! The bank directory after a list of changes.

use zledger_types::{Administration, BankId, Directory, DirectoryChange, Reason};

use super::{BlockRules, MAX_BANK_NUMBER, MAX_TABLE_SIZE, require, require_valid};

impl BlockRules<'_> {
    pub(super) fn is_member_bank(&self, settings: &Administration, bank: BankId) -> bool {
        match &settings.directory {
            Some(directory) => directory.home_regions.contains_key(&bank),
            None => self.genesis.regions().iter().any(|region| region.banks.contains(&bank)),
        }
    }

    /// Returns the directory after `changes`, or the reason of the first one that is rejected.
    pub(super) fn derive_directory(
        &self,
        settings: &Administration,
        changes: &[DirectoryChange],
    ) -> Result<Directory, Reason> {
        let mut directory =
            settings.directory.as_deref().cloned().unwrap_or_else(|| self.create_directory());
        for change in changes {
            self.evaluate_change(&directory, change)?;
            let Directory { home_regions, identifiers, settlement_numbers } = &mut directory;
            match change.clone() {
                DirectoryChange::AddBank { bank, home_region } => {
                    _ = home_regions.insert(bank, home_region)
                }
                DirectoryChange::AddIdentifier(bank, name) => _ = identifiers.insert(name, bank),
                DirectoryChange::RemoveIdentifier(_, name) => _ = identifiers.remove(&name),
                DirectoryChange::SetSettlementAccount(account, currency) => {
                    settlement_numbers.insert((account.bank(), currency), account.number());
                }
                DirectoryChange::RemoveSettlementAccount(bank, currency) => {
                    settlement_numbers.remove(&(bank, currency));
                }
                DirectoryChange::SetDebitScope(..) => {}
            }
            require_valid(identifiers.len().max(settlement_numbers.len()) <= MAX_TABLE_SIZE)?;
        }
        Ok(directory)
    }

    fn create_directory(&self) -> Directory {
        let (home_regions, identifiers, settlement_numbers) = Default::default();
        let mut directory = Directory { home_regions, identifiers, settlement_numbers };
        for region in self.genesis.region_ids() {
            for &bank in &self.genesis.regions()[region.index()].banks {
                directory.home_regions.insert(bank, region);
            }
        }
        directory
    }

    fn evaluate_change(
        &self,
        directory: &Directory,
        change: &DirectoryChange,
    ) -> Result<(), Reason> {
        let find_home =
            |bank| directory.home_regions.get(&bank).copied().ok_or(Reason::BankNotFound);
        match *change {
            DirectoryChange::AddBank { bank, home_region } => {
                require_valid(
                    (1..=MAX_BANK_NUMBER).contains(&bank.0) && self.is_region(home_region),
                )?;
                require(
                    find_home(bank).unwrap_or(home_region) == home_region,
                    Reason::HomeRegionMismatch,
                )
            }
            DirectoryChange::AddIdentifier(bank, ref name)
            | DirectoryChange::RemoveIdentifier(bank, ref name) => {
                find_home(bank)?;
                require(
                    *directory.identifiers.get(name).unwrap_or(&bank) == bank,
                    Reason::IdentifierInUse,
                )
            }
            DirectoryChange::SetSettlementAccount(account, _) => {
                require(find_home(account.bank())? == account.region(), Reason::HomeRegionMismatch)
            }
            DirectoryChange::RemoveSettlementAccount(bank, _)
            | DirectoryChange::SetDebitScope(bank, _) => find_home(bank).map(drop),
        }
    }
}
