//! The banks that this replica knows to be members.
//!
//! No bank is ever removed, so a known member needs no check. A bank that is not known may have
//! been added a moment ago, and is refused only after a linearizable read of the directory.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::RwLock;
use zledger_types::{BankId, Directory, Genesis};

pub(crate) struct KnownBanks {
    genesis: Arc<Genesis>,
    added_banks: RwLock<BTreeSet<BankId>>,
}

impl KnownBanks {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self { genesis, added_banks: RwLock::default() }
    }

    /// Takes no lock for a founding bank.
    pub fn contains(&self, bank: BankId) -> bool {
        self.genesis.has_bank(bank) || self.added_banks.read().contains(&bank)
    }

    pub fn update(&self, directory: &Directory) {
        let banks = directory.list_banks().map(|(bank, _)| bank);
        let new_banks: Vec<_> = banks.filter(|&bank| !self.contains(bank)).collect();
        if !new_banks.is_empty() {
            self.added_banks.write().extend(new_banks);
        }
    }
}
