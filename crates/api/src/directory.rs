//! The bank directory.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Currency, DebitScope, RegionName};

/// One region's copy of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Directory {
    /// Every member, in the order of their numbers.
    pub banks: Vec<Bank>,
    /// By bank whose home is this region: the other regions, if any, that must answer before each of its
    /// new ISO 20022 payments is recorded.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub checked_regions: BTreeMap<u16, Vec<RegionName>>,
}

/// A member bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bank {
    /// Its number.
    pub bank: u16,
    /// The region that holds its settlement accounts and takes its ISO 20022 messages.
    pub home_region: RegionName,
    /// Its BICs, in their 11-character form, and its member ids in clearing systems.
    pub identifiers: Vec<String>,
    /// Its default account for each currency. A bank sees only its own.
    pub settlement_accounts: BTreeMap<Currency, AccountId>,
    /// The recorded scope. Without one it is `any` before protocol version 4, and then `home`, apart from
    /// the directory's `checked_regions`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub debit_scope: Option<DebitScope>,
    /// Whether the operator has suspended it in this region.
    #[serde(default)]
    pub is_suspended: bool,
}

/// A change of the directory: an object whose only key names it. Repeating one changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum DirectoryChange {
    /// Admits a bank.
    AddBank {
        /// Its number.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
        /// Its home region, which never changes.
        home_region: RegionName,
    },
    /// Maps an identifier, which no other bank may have, to a bank.
    AddIdentifier {
        /// The bank.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
        /// A BIC, or `SYSTEM:MEMBER` for a member of a clearing system.
        #[schema(example = "DEUTDEFF")]
        #[schema(pattern = "^([A-Z0-9]{8}([A-Z0-9]{3})?|[A-Z0-9]{0,35}:[!-~]{1,35})$")]
        identifier: String,
    },
    /// Removes a bank's identifier.
    RemoveIdentifier {
        /// The bank.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
        /// The identifier.
        #[schema(pattern = "^([A-Z0-9]{8}([A-Z0-9]{3})?|[A-Z0-9]{0,35}:[!-~]{1,35})$")]
        identifier: String,
    },
    /// Sets a bank's default account for a currency.
    SetSettlementAccount {
        /// An account in its bank's home region. Unless this command adds the bank, it must exist
        /// in `currency` and not be closed; another region judges that as of a checkpoint.
        account: AccountId,
        /// The currency.
        currency: Currency,
        /// Accepts any state of the account. It is not recorded.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        skip_account_check: bool,
    },
    /// Removes a bank's default account for a currency.
    RemoveSettlementAccount {
        /// The bank.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
        /// The currency.
        currency: Currency,
    },
    /// Sets the regions in which a bank's ISO 20022 payments are debited, from protocol version 4.
    SetDebitScope {
        /// The bank.
        #[schema(minimum = 1, maximum = 16_383)]
        bank: u16,
        /// The scope.
        scope: DebitScope,
    },
}

impl DirectoryChange {
    /// Returns whether the change can alter the accounts of a payment or let it be paid twice, and so
    /// needs the treasury.
    pub fn affects_routing(&self) -> bool {
        !matches!(
            self,
            Self::AddBank { .. } | Self::SetDebitScope { scope: DebitScope::HomeChecked, .. }
        )
    }
}
