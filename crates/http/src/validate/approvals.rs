//! Approvals and changes of thresholds.

use zledger_api as api;
use zledger_types::{AmountError, ApprovalSubject, ThresholdChange};

use super::{Validator, parse_amount, parse_currency};
use crate::error::{Error, Result};

impl Validator {
    pub fn validate_approval_subject(
        &self,
        subject: api::ApprovalSubject,
    ) -> Result<ApprovalSubject> {
        Ok(match subject {
            api::ApprovalSubject::Issuance { currency, items } => {
                let currency = parse_currency(&currency)?;
                ApprovalSubject::Issuance(currency, self.validate_issuance_items(currency, items)?)
            }
            api::ApprovalSubject::Redemption { account, amount, currency } => {
                let account = self.parse_local_account("account", &account)?;
                let currency = parse_currency(&currency)?;
                ApprovalSubject::Redemption(currency, (account, parse_amount(&amount, currency)?))
            }
            api::ApprovalSubject::Threshold(change) => {
                ApprovalSubject::Threshold(validate_threshold_change(change)?)
            }
            api::ApprovalSubject::Directory { changes } => {
                ApprovalSubject::Directory(self.validate_directory_changes(changes)?)
            }
        })
    }
}

pub(super) fn validate_threshold_change(change: api::ThresholdChange) -> Result<ThresholdChange> {
    let currency = parse_currency(&change.currency)?;
    let amount = change.amount.map(|text| match currency.parse_amount(&text) {
        Ok(amount) => Ok(amount.get()),
        Err(AmountError::Zero) => Ok(0),
        Err(error) => Err(Error::for_invalid_field("amount", text, error)),
    });
    Ok(ThresholdChange { currency, amount: amount.transpose()? })
}
