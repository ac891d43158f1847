//! The banks that this replica knows to be members.
//!
//! No bank is ever removed, so a known member needs no check. A bank that is not known may have
//! been added a moment ago, and is refused only after a linearizable read of the directory.

use std::sync::Arc;

use parking_lot::RwLock;
use zledger_types::{BankId, Directory, Genesis};

pub(crate) struct KnownBanks {
    genesis: Arc<Genesis>,
    /// Of the directories that were read, one with the most banks. It has those of all the others.
    directory: RwLock<Arc<Directory>>,
}

impl KnownBanks {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let directory = RwLock::new(Arc::new(Directory::new(&genesis)));
        Self { genesis, directory }
    }

    /// Takes no lock for a founding bank.
    pub fn contains(&self, bank: BankId) -> bool {
        self.genesis.has_bank(bank) || self.directory.read().get_home_region(bank).is_some()
    }

    /// Takes constant time, because every ISO 20022 message reads the directory.
    pub fn update(&self, directory: &Arc<Directory>) {
        let mut known = self.directory.write();
        if directory.count_banks() > known.count_banks() {
            *known = directory.clone();
        }
    }
}
