//! The readable form of each type of request.

use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use zledger_api as api;
use zledger_iso20022::{convert_payment, convert_return};
use zledger_types::{AccountAction, Currency, Request, SupplyChange};

use crate::AuditError;
use crate::readable::{RegionNames, select_deadline};

/// The fields of a request, other than its id. A reply to a write has none of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<api::AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debit_account: Option<api::AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    credit_account: Option<api::AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<api::Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<api::Currency>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    iso20022: Option<Box<api::Iso20022Payment>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    return_of: Option<Box<api::ReturnLink>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    min_available: Option<api::Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    deadline: Option<Timestamp>,
    /// The id of the credential that sent an administration command.
    #[serde(skip_serializing_if = "Option::is_none")]
    operator: Option<String>,
    /// The id of the credential that sent a status change, issuance or redemption.
    #[serde(skip_serializing_if = "Option::is_none")]
    credential: Option<String>,
}

impl Content {
    /// Returns the fields to compare with `stated`. A reply of release 0.1 has no `iso20022`.
    pub(crate) fn select_stated(&self, stated: &Self) -> Self {
        let iso20022 = self.iso20022.clone().filter(|_| stated.iso20022.is_some());
        Self { iso20022, deadline: select_deadline(self.deadline, stated.deadline), ..self.clone() }
    }

    fn from_amount(currency: Currency, minor_units: impl Into<u128>) -> Self {
        let amount = Some(currency.format_amount(minor_units).into());
        Self { amount, currency: Some(currency.code().into()), ..Self::default() }
    }
}

/// Each part starts with a space.
impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            ("of ", self.amount.as_deref()),
            ("", self.currency.as_deref()),
            ("for ", self.account.as_deref()),
            ("from ", self.debit_account.as_deref()),
            ("to ", self.credit_account.as_deref()),
            ("by ", self.operator.as_deref()),
        ];
        (parts.into_iter().filter_map(|(prefix, value)| Some((prefix, value?))))
            .try_for_each(|(prefix, value)| write!(formatter, " {prefix}{value}"))
    }
}

/// Returns the operation's name, the id and the content of `request`.
pub fn describe_request(
    names: &RegionNames,
    request: &Request,
) -> Result<(&'static str, String, Content), AuditError> {
    let describe_supply = |operation, change: &SupplyChange| {
        let account = Some(names.format_account_id(change.account)?);
        let content = Content { account, ..Content::from_amount(change.currency, change.amount) };
        Ok((operation, change.id.to_string(), content))
    };
    match request {
        Request::Transfer(transfer) => {
            let readable = names.convert_transfer(transfer)?;
            let content = Content {
                debit_account: Some(readable.debit_account),
                credit_account: Some(readable.credit_account),
                reference: readable.reference,
                iso20022: convert_payment(transfer.id, transfer.reference.as_deref()),
                return_of: convert_return(transfer.reference.as_deref()),
                details: readable.details,
                min_available: readable.min_available,
                deadline: readable.deadline,
                ..Content::from_amount(transfer.currency, transfer.amount)
            };
            Ok(("transfer", transfer.id.to_string(), content))
        }
        Request::Cancel(hold) => {
            let (_, id, content) =
                describe_request(names, &Request::Transfer(hold.transfer.clone()))?;
            Ok(("cancellation", id, content))
        }
        Request::Attributed(request) => {
            let (operation, id, content) = describe_request(names, &request.operation)?;
            let reference = request.reference.as_deref().map(str::to_owned);
            let credential = Some(request.credential.to_string());
            Ok((operation, id, Content { reference, credential, ..content }))
        }
        Request::OpenAccount(id, currency) => {
            let content = Content { currency: Some(currency.code().into()), ..Content::default() };
            Ok(("open", names.format_account_id(*id)?.to_string(), content))
        }
        Request::ChangeAccount(change) => {
            let operation = match change.action {
                AccountAction::Freeze => "freeze",
                AccountAction::Unfreeze => "unfreeze",
                AccountAction::Close => "close",
            };
            Ok((
                operation,
                names.format_account_id(change.account)?.to_string(),
                Content::default(),
            ))
        }
        Request::Issue(change) => describe_supply("issuance", change),
        Request::Redeem(change) => describe_supply("redemption", change),
        Request::Administer(request) => {
            let content =
                Content { operator: Some(request.operator.to_string()), ..Content::default() };
            Ok((request.action.get_name(), request.id.to_string(), content))
        }
        Request::IssueBulk(issuance) => {
            let total: u128 = issuance.items.iter().map(|&(_, amount)| u128::from(amount)).sum();
            let content = Content::from_amount(issuance.currency, total);
            Ok(("bulk_issuance", issuance.id.to_string(), content))
        }
    }
}
