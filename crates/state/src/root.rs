//! The parts of a [`Snapshot`] that a [`StateRoot`](zledger_types::StateRoot) commits to.
//!
//! They are a function of the chain alone. A row's height of change is left out, because a replica
//! that installs the rows does not know it.

use zledger_types::{
    ACCOUNTS_PER_PAGE, AccountPage, AccountState, AccountStatus, Block, Command, Control,
    DetailedStatus,
};

use crate::accounts::{PAGE_SIZE, Row};
use crate::snapshot::encode_base_chunk;
use crate::{BlockResults, CommandResult, Snapshot};

impl Snapshot {
    /// Returns the number of [`AccountPage`]s.
    pub fn get_account_page_count(&self) -> u64 {
        self.account_count().div_ceil(ACCOUNTS_PER_PAGE as u64)
    }

    /// Returns the page at `index`, which is empty if there is none.
    pub fn get_account_page(&self, index: u64) -> AccountPage {
        let pages = self.pages.chunks(ACCOUNTS_PER_PAGE / PAGE_SIZE).nth(index as usize);
        let mut accounts = Vec::with_capacity(ACCOUNTS_PER_PAGE);
        for page in pages.unwrap_or_default() {
            accounts.extend(page.clone().into_rows().iter().map(describe_row));
        }
        AccountPage(accounts)
    }
}

/// Returns the snapshot chunk of `page`, whose rows count as changed at `height`.
pub fn encode_installed_accounts(page: &AccountPage, height: u64) -> Vec<u8> {
    encode_base_chunk(page.0.iter().map(|account| {
        let mut row = Row::new(account.id, account.currency.into(), height);
        let status = match account.status {
            DetailedStatus::Open => AccountStatus::Open,
            DetailedStatus::FrozenByBank | DetailedStatus::FrozenByOperator => {
                AccountStatus::Frozen
            }
            DetailedStatus::Closed => AccountStatus::Closed,
        };
        row.set_status(status, account.status == DetailedStatus::FrozenByOperator);
        (row.available, row.held) = (account.available, account.held);
        row
    }))
}

fn describe_row(row: &Row) -> AccountState {
    let status = match row.status() {
        AccountStatus::Open => DetailedStatus::Open,
        AccountStatus::Frozen if row.is_frozen_by_operator() => DetailedStatus::FrozenByOperator,
        AccountStatus::Frozen => DetailedStatus::FrozenByBank,
        AccountStatus::Closed => DetailedStatus::Closed,
    };
    let (id, currency, available, held) = (row.id, row.currency(), row.available, row.held);
    AccountState { id, currency, status, available, held }
}

impl BlockResults {
    /// Iterates over the control commands of `block` that have an event.
    pub fn list_applied_controls<'a>(&self, block: &'a Block) -> impl Iterator<Item = &'a Control> {
        block.commands.iter().zip(&self.commands).filter_map(|pair| match pair {
            (Command::Control(control), CommandResult::Applied) => Some(control),
            _ => None,
        })
    }
}
