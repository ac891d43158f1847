//! Status and reason codes, and their mapping from the ledger's outcomes.

use std::fmt;

use zledger_types::service::Status;
use zledger_types::{Reason, Transfer};

/// The longest detail in characters, which bounds how much input a report repeats.
const MAX_DETAIL_LENGTH: usize = 210;

macro_rules! define_reason_codes {
    ($($name:ident = $code:literal,)*) => {
        /// A code of `ExternalStatusReason1Code` or `ExternalReturnReason1Code`, under its name there.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[allow(missing_docs, reason = "the code set defines the variants")]
        pub enum ReasonCode {
            $($name,)*
        }

        impl ReasonCode {
            /// The four-character code.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$name => $code,)*
                }
            }

            fn parse(code: &str) -> Option<Self> {
                match code {
                    $($code => Some(Self::$name),)*
                    _ => None,
                }
            }
        }
    };
}

define_reason_codes! {
    TimeoutCreditorAgent = "AB05",
    IncorrectAccountNumber = "AC01",
    InvalidDebtorAccountNumber = "AC02",
    InvalidCreditorAccountNumber = "AC03",
    ClosedAccountNumber = "AC04",
    BlockedAccount = "AC06",
    TransactionForbidden = "AG01",
    TransactionNotSupported = "AG03",
    PaymentNotReceived = "AG09",
    ZeroAmount = "AM01",
    NotAllowedAmount = "AM02",
    NotAllowedCurrency = "AM03",
    InsufficientFunds = "AM04",
    Duplication = "AM05",
    WrongAmount = "AM09",
    InvalidControlSum = "AM10",
    InvalidTransactionCurrency = "AM11",
    InvalidAmount = "AM12",
    InvalidNumberOfTransactions = "AM18",
    OrderCancelled = "DS02",
    InvalidDate = "DT01",
    FutureDateNotSupported = "DT04",
    DuplicatePayment = "DUPL",
    InvalidFileFormat = "FF01",
    FollowingCancellationRequest = "FOCR",
    Narrative = "NARR",
    InvalidDebtorBankIdentifier = "RC03",
    InvalidCreditorBankIdentifier = "RC04",
    InvalidCutOffTime = "TM01",
}

impl ReasonCode {
    /// Explains the code of a payment that was recorded as rejected for its message.
    pub(crate) fn describe_rejection(self) -> &'static str {
        match self {
            Self::InvalidDebtorBankIdentifier => {
                "no bank on the debtor's side is in the directory, or one agent names two banks"
            }
            Self::InvalidCreditorBankIdentifier => {
                "no bank on the creditor's side is in the directory, or one agent names two banks"
            }
            Self::TransactionForbidden => "the paying bank or account is not the sender's",
            Self::InvalidDebtorAccountNumber => {
                "the debit account does not exist or cannot be used, or the bank has no default for \
                 the currency"
            }
            Self::InvalidCreditorAccountNumber => {
                "the credit account is malformed, another bank's or the debit account, or the bank \
                 has no default for the currency"
            }
            Self::FutureDateNotSupported => "the payment was not yet due when it first arrived",
            Self::InvalidCutOffTime => "the payment arrived after its time limit",
            Self::Duplication => {
                "this copy is not paid, but its original may be paid under other ids"
            }
            _ => "the message that first had this id could not be settled as it instructed",
        }
    }

    /// Returns the code of a rejection or refund, where an unknown account is the creditor's.
    pub(crate) fn from_ledger(reason: Reason) -> Self {
        match reason {
            Reason::InsufficientFunds => Self::InsufficientFunds,
            Reason::AccountNotFound => Self::InvalidCreditorAccountNumber,
            Reason::AccountClosed => Self::ClosedAccountNumber,
            Reason::AccountFrozen | Reason::BankSuspended => Self::BlockedAccount,
            Reason::CurrencyMismatch => Self::NotAllowedCurrency,
            Reason::DeadlineExpired => Self::TimeoutCreditorAgent,
            Reason::Cancelled => Self::OrderCancelled,
            Reason::ExceedsOriginal => Self::WrongAmount,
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
    /// `PDNG` with a reason: the payment was not found or may be a recorded one, and may still settle.
    Unknown(StatusReason),
    /// `RJCT`: the payment will never settle, and the debtor's bank has the money.
    Rejected(StatusReason),
}

impl PaymentStatus {
    /// Returns the status of the recorded `transfer`, which any route may have sent.
    pub fn from_ledger(transfer: &Transfer, status: Status) -> Self {
        let (reason, prefix) = match status {
            Status::Settled => return Self::Settled,
            Status::Held => return Self::Held,
            Status::Refunded(reason) => (reason, "refunded: "),
            Status::Rejected(reason) => (reason, ""),
        };
        let payment = transfer.get_payment_or_return();
        if let Some(code) = payment.as_ref().and_then(|payment| payment.rejection_code.as_deref()) {
            let code = ReasonCode::parse(code).unwrap_or(ReasonCode::Narrative);
            return Self::Rejected(code.with_detail(code.describe_rejection()));
        }
        let code = match (status, payment) {
            (_, Some(_)) if reason == Reason::DeadlineExpired => ReasonCode::InvalidCutOffTime,
            // Only a payment from a message has its debit account checked beforehand.
            (Status::Rejected(Reason::AccountNotFound), None) => ReasonCode::IncorrectAccountNumber,
            _ => ReasonCode::from_ledger(reason),
        };
        Self::Rejected(code.with_detail(format!("{prefix}{}", reason.as_str())))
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
