//! Status and reason codes, and their mapping from the ledger's outcomes.

use std::fmt;

use zledger_types::{Reason, Status, Transfer};

use crate::reference::Reference;

/// The longest detail in characters, which bounds how much input a report repeats.
const MAX_DETAIL_LENGTH: usize = 210;

/// A code of the external code set `ExternalStatusReason1Code`, under its name in that set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the code set defines the variants")]
pub enum ReasonCode {
    TimeoutCreditorAgent,
    IncorrectAccountNumber,
    InvalidDebtorAccountNumber,
    InvalidCreditorAccountNumber,
    ClosedAccountNumber,
    BlockedAccount,
    TransactionForbidden,
    PaymentNotReceived,
    ZeroAmount,
    NotAllowedAmount,
    NotAllowedCurrency,
    InsufficientFunds,
    Duplication,
    InvalidControlSum,
    InvalidTransactionCurrency,
    InvalidAmount,
    InvalidNumberOfTransactions,
    InvalidFileFormat,
    Narrative,
    InvalidDebtorBankIdentifier,
    InvalidCreditorBankIdentifier,
}

impl ReasonCode {
    /// The four-character code.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::TimeoutCreditorAgent => "AB05",
            Self::IncorrectAccountNumber => "AC01",
            Self::InvalidDebtorAccountNumber => "AC02",
            Self::InvalidCreditorAccountNumber => "AC03",
            Self::ClosedAccountNumber => "AC04",
            Self::BlockedAccount => "AC06",
            Self::TransactionForbidden => "AG01",
            Self::PaymentNotReceived => "AG09",
            Self::ZeroAmount => "AM01",
            Self::NotAllowedAmount => "AM02",
            Self::NotAllowedCurrency => "AM03",
            Self::InsufficientFunds => "AM04",
            Self::Duplication => "AM05",
            Self::InvalidControlSum => "AM10",
            Self::InvalidTransactionCurrency => "AM11",
            Self::InvalidAmount => "AM12",
            Self::InvalidNumberOfTransactions => "AM18",
            Self::InvalidFileFormat => "FF01",
            Self::Narrative => "NARR",
            Self::InvalidDebtorBankIdentifier => "RC03",
            Self::InvalidCreditorBankIdentifier => "RC04",
        }
    }

    /// Returns the code of a rejection or refund, where an unknown account is the creditor's.
    pub(crate) fn from_ledger(reason: Reason) -> Self {
        match reason {
            Reason::InsufficientFunds => Self::InsufficientFunds,
            Reason::AccountNotFound => Self::InvalidCreditorAccountNumber,
            Reason::AccountClosed => Self::ClosedAccountNumber,
            Reason::AccountFrozen => Self::BlockedAccount,
            Reason::CurrencyMismatch => Self::NotAllowedCurrency,
            Reason::DeadlineExpired => Self::TimeoutCreditorAgent,
            Reason::SupplyCapExceeded => Self::NotAllowedAmount,
            _ => Self::Narrative,
        }
    }

    pub(crate) fn with_detail(self, detail: impl fmt::Display) -> StatusReason {
        StatusReason {
            code: self,
            detail: detail.to_string().chars().take(MAX_DETAIL_LENGTH).collect(),
        }
    }
}

/// A reason code with an explanation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {detail}", code.as_str())]
pub struct StatusReason {
    /// `Rsn/Cd`.
    pub code: ReasonCode,
    /// `AddtlInf`.
    pub detail: String,
}

/// The status of one payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// `ACSC`: the creditor's bank has the money.
    Settled,
    /// `PDNG`: the money is held until the other region decides.
    Held,
    /// `PDNG` with a reason: the payment was not found, and may still settle.
    Unknown(StatusReason),
    /// `RJCT`: the payment will never settle, and the debtor's bank has the money.
    Rejected(StatusReason),
}

impl PaymentStatus {
    /// Returns the status of the recorded `transfer`, which any route may have sent.
    pub fn from_ledger(transfer: &Transfer, status: Status) -> Self {
        let reference = || transfer.reference.as_deref().and_then(Reference::parse);
        Self::Rejected(match status {
            Status::Settled => return Self::Settled,
            Status::Held => return Self::Held,
            Status::Refunded(reason) => ReasonCode::from_ledger(reason)
                .with_detail(format!("refunded: {}", reason.as_str())),
            Status::Rejected(reason) => match (reason, reference()) {
                (_, Some(Reference { routing_failure: Some(failure), .. })) => {
                    failure.get_code().with_detail(failure)
                }
                // Only a payment from a message has its debit account checked beforehand.
                (Reason::AccountNotFound, None) => {
                    ReasonCode::IncorrectAccountNumber.with_detail(reason.as_str())
                }
                _ => ReasonCode::from_ledger(reason).with_detail(reason.as_str()),
            },
        })
    }

    /// Returns the code in `TxSts`.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Settled => "ACSC",
            Self::Held | Self::Unknown(_) => "PDNG",
            Self::Rejected(_) => "RJCT",
        }
    }

    /// Returns the content of `StsRsnInf`.
    pub fn get_reason(&self) -> Option<&StatusReason> {
        match self {
            Self::Settled | Self::Held => None,
            Self::Unknown(reason) | Self::Rejected(reason) => Some(reason),
        }
    }
}
