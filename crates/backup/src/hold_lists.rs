//! The items of the files in which a recovery or a readmission lists holds for the operator.

use serde::Serialize;
use zledger_types::{Genesis, NumberedHold, Reason};

/// A hold, with its accounts and its amount as the API shows them.
#[derive(Serialize)]
pub(crate) struct ListedHold {
    sequence: u64,
    id: String,
    debit_account: String,
    credit_account: String,
    amount: String,
    currency: &'static str,
}

impl ListedHold {
    pub fn new(genesis: &Genesis, NumberedHold { sequence, transfer }: &NumberedHold) -> Self {
        Self {
            sequence: *sequence,
            id: transfer.id.to_string(),
            debit_account: genesis.format_account_id(transfer.debit_account),
            credit_account: genesis.format_account_id(transfer.credit_account),
            amount: transfer.currency.format_amount(transfer.amount),
            currency: transfer.currency.code(),
        }
    }
}

/// An outgoing hold that is refunded although no known request has cancelled it.
#[derive(Serialize)]
pub(crate) struct ListedRefund {
    #[serde(flatten)]
    hold: ListedHold,
    reason: &'static str,
}

impl ListedRefund {
    pub fn new(genesis: &Genesis, hold: &NumberedHold, reason: Reason) -> Self {
        Self { hold: ListedHold::new(genesis, hold), reason: reason.as_str() }
    }
}
