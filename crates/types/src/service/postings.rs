//! One description of every request that creates or removes money, for the code that reports them.

use std::borrow::Cow;

use crate::{AccountId, Amount, Currency, Request, SupplyChange, TransferId};

/// What an issuance or a redemption posts to accounts if it settles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SupplyPostings<'a> {
    /// The operation's name in the API.
    pub name: &'static str,
    /// The id of the request.
    pub id: TransferId,
    /// The currency of every amount.
    pub currency: Currency,
    /// Whether the accounts are debited. Otherwise they are credited.
    pub is_debit: bool,
    /// Whether the request has a list of items, of any length.
    pub is_bulk: bool,
    /// Each account with its amount.
    pub items: Cow<'a, [(AccountId, Amount)]>,
}

impl SupplyPostings<'_> {
    /// Returns the sum of the amounts.
    pub fn sum_amounts(&self) -> u128 {
        self.items.iter().map(|&(_, amount)| u128::from(amount)).sum()
    }

    /// Returns the account of a request that has no list.
    pub fn get_sole_account(&self) -> Option<AccountId> {
        (!self.is_bulk).then(|| self.items[0].0)
    }

    /// Returns the items of a request that has a list.
    pub fn get_bulk_items(&self) -> &[(AccountId, Amount)] {
        if self.is_bulk { &self.items } else { &[] }
    }
}

impl Request {
    /// Returns the postings of an issuance or a redemption, attributed or not.
    pub fn get_supply_postings(&self) -> Option<SupplyPostings<'_>> {
        let create_single = |name, is_debit, change: &SupplyChange| {
            let &SupplyChange { id, account, amount, currency } = change;
            let items = vec![(account, amount)].into();
            SupplyPostings { name, id, currency, is_debit, is_bulk: false, items }
        };
        match self {
            Self::Issue(change) => Some(create_single("issuance", false, change)),
            Self::Redeem(change) => Some(create_single("redemption", true, change)),
            Self::IssueBulk(bulk) => Some(SupplyPostings {
                name: "bulk_issuance",
                id: bulk.id,
                currency: bulk.currency,
                is_debit: false,
                is_bulk: true,
                items: bulk.items.as_slice().into(),
            }),
            Self::Attributed(request) => request.operation.get_supply_postings(),
            Self::Transfer(_)
            | Self::OpenAccount(..)
            | Self::ChangeAccount(_)
            | Self::Administer(_)
            | Self::Cancel(_) => None,
        }
    }
}
