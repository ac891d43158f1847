//! What clients ask the ledger to do, and the outcomes that it records.

mod returns;

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

pub use self::returns::{
    MAX_RETURN_COUNT, MAX_RETURN_ID_BYTES, ReturnContent, ReturnDetails, is_reason_code,
};
use crate::{
    AccountId, AdminAction, AdminRequest, Amount, AttributedRequest, BankId, Currency,
    NumberedHold, PaymentDetails, ProtocolVersion, Reference, RequestKey, TransferId,
};

/// The largest number of items in one batch or bulk issuance.
pub const MAX_BATCH_SIZE: usize = 8192;
/// The largest length of the text of [`Transfer::reference`] in bytes.
pub const MAX_REFERENCE_BYTES: usize = 140;

/// A client's write. The debited or changed account is in the region that orders it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Moves money between two accounts.
    Transfer(Transfer),
    /// Opens an account. Repeating it with the same currency changes nothing.
    OpenAccount(AccountId, Currency),
    /// Freezes, unfreezes or closes an account.
    ChangeAccount(StatusChange),
    /// Creates money in one account.
    Issue(SupplyChange),
    /// Removes money from one account.
    Redeem(SupplyChange),
    /// Creates money in many accounts, in all of them or in none.
    IssueBulk(BulkIssuance),
    /// Changes the region's settings.
    Administer(Box<AdminRequest>),
    /// Refunds a hold that never left the region, or is rejected with [`Reason::TooLate`].
    Cancel(Box<NumberedHold>),
    /// A status change, issuance or redemption with its sender's credential and reference.
    Attributed(Box<AttributedRequest>),
}

impl Request {
    /// Returns the operator's command if it is the only one of `requests`.
    pub fn find_sole_command(requests: &[Self]) -> Option<&AdminRequest> {
        match requests {
            [Self::Administer(request)] => Some(request),
            _ => None,
        }
    }

    /// Returns the action of [`Self::find_sole_command`].
    pub fn find_sole_action(requests: &[Self]) -> Option<&AdminAction> {
        Self::find_sole_command(requests).map(|request| &request.action)
    }

    /// Returns the lowest version that has the request.
    pub fn get_version(&self) -> ProtocolVersion {
        match self {
            Self::Transfer(transfer) => transfer.get_version(),
            Self::Administer(request) => request.action.get_version(),
            Self::Cancel(_) | Self::Attributed(_) => ProtocolVersion::V4,
            Self::OpenAccount(..)
            | Self::ChangeAccount(_)
            | Self::Issue(_)
            | Self::Redeem(_)
            | Self::IssueBulk(_) => ProtocolVersion::V1,
        }
    }

    /// Returns the idempotency key. An opening or cancellation has none: a repetition is harmless.
    pub fn get_key(&self) -> Option<RequestKey> {
        match self {
            Self::Transfer(transfer) => Some(transfer.get_key()),
            Self::Issue(SupplyChange { id, .. })
            | Self::Redeem(SupplyChange { id, .. })
            | Self::IssueBulk(BulkIssuance { id, .. }) => {
                Some(RequestKey { bank: BankId::TREASURY, id: *id })
            }
            Self::ChangeAccount(change) => {
                Some(RequestKey { bank: self.get_sender(), id: change.id })
            }
            Self::Administer(request) => {
                Some(RequestKey { bank: BankId::TREASURY, id: request.id })
            }
            Self::Attributed(request) => request.operation.get_key(),
            Self::OpenAccount(..) | Self::Cancel(_) => None,
        }
    }

    /// Returns whether this is a resend of `recorded`. The sender's credential is not compared,
    /// so that a request can be resent after a rotation.
    pub fn is_resend_of(&self, recorded: &Self) -> bool {
        match (self, recorded) {
            (Self::Administer(new), Self::Administer(old)) => {
                (new.id, &new.action) == (old.id, &old.action)
            }
            // Release 0.1 recorded every text as `Text`.
            (Self::Transfer(new), Self::Transfer(old)) => match new.reference.as_deref() {
                Some(Reference::Literal(text)) if new != old => {
                    *old == Transfer { reference: Some(text.as_ref().into()), ..new.clone() }
                }
                _ => new.is_equal_without_salt(old),
            },
            (Self::Attributed(_), _) | (_, Self::Attributed(_)) => {
                self.get_operation() == recorded.get_operation()
                    && self.get_attributed_reference() == recorded.get_attributed_reference()
            }
            _ => self == recorded,
        }
    }

    /// Returns the sending bank, or [`BankId::TREASURY`] for the treasury and the operator.
    pub fn get_sender(&self) -> BankId {
        match *self {
            Self::Transfer(Transfer { debit_account: account, .. })
            | Self::OpenAccount(account, _)
            | Self::ChangeAccount(StatusChange { account, is_by_operator: false, .. }) => {
                account.bank()
            }
            Self::Attributed(ref request) => request.operation.get_sender(),
            Self::Cancel(ref hold) => hold.transfer.debit_account.bank(),
            Self::ChangeAccount(_)
            | Self::Issue(_)
            | Self::Redeem(_)
            | Self::IssueBulk(_)
            | Self::Administer(_) => BankId::TREASURY,
        }
    }

    /// Returns the length of the details of a transfer or of a cancelled hold, or 0.
    pub fn count_details_bytes(&self) -> usize {
        match self {
            Self::Transfer(transfer) => transfer.count_details_bytes(),
            Self::Cancel(hold) => hold.transfer.count_details_bytes(),
            _ => 0,
        }
    }

    /// Returns the cost of ordering and executing the request, in units of one transfer.
    pub fn get_weight(&self) -> usize {
        match self.get_operation() {
            Self::IssueBulk(issuance) => issuance.items.len().max(1),
            Self::Administer(command) => match &command.action {
                AdminAction::Approve(subject) => subject.count_items().max(1),
                _ => 1,
            },
            _ => 1,
        }
    }
}

/// A payment from one account to another, in the same region or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// Chosen by the bank that owns `debit_account`.
    pub id: TransferId,
    /// The payer.
    pub debit_account: AccountId,
    /// The payee.
    pub credit_account: AccountId,
    /// The amount in `currency`.
    pub amount: Amount,
    /// The currency of both accounts.
    pub currency: Currency,
    /// The bank's own text, or the ids of its ISO 20022 payment.
    #[serde(with = "crate::reference")]
    pub reference: Option<Box<Reference>>,
    /// The Unix time after which the payee's region refuses the transfer, by its own clock.
    pub deadline_ms: Option<u64>,
}

impl Transfer {
    /// Returns the lowest version that has the transfer.
    pub fn get_version(&self) -> ProtocolVersion {
        self.reference.as_ref().map_or(ProtocolVersion::V1, |reference| reference.get_version())
    }

    /// Returns whether the deadline is before the Unix time `unix_ms`.
    pub fn is_overdue(&self, unix_ms: u64) -> bool {
        self.deadline_ms.is_some_and(|deadline_ms| deadline_ms < unix_ms)
    }

    /// Returns the least `available` that must remain in `debit_account`, if the sender set one.
    #[inline]
    pub fn get_min_available(&self) -> Option<Amount> {
        let Reference::Floor(floor) = self.reference.as_ref()?.get_base()? else { return None };
        Some(floor.min_available)
    }

    /// Returns the text of `reference`.
    pub fn get_reference_text(&self) -> Option<&str> {
        self.reference.as_deref().and_then(Reference::get_text)
    }

    /// Returns the payment, if the transfer came from a pacs.008 or pacs.009.
    pub fn get_payment(&self) -> Option<Cow<'_, PaymentDetails>> {
        self.reference.as_ref()?.get_payment(self.id)
    }

    /// See [`Reference::get_payment_or_return`].
    pub fn get_payment_or_return(&self) -> Option<Cow<'_, PaymentDetails>> {
        self.reference.as_ref()?.get_payment_or_return(self.id)
    }

    /// Returns the idempotency key.
    pub fn get_key(&self) -> RequestKey {
        RequestKey { bank: self.debit_account.bank(), id: self.id }
    }
}

/// A request to change an account's status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusChange {
    /// Chosen by the sender, so that a delayed duplicate cannot undo a later change.
    pub id: TransferId,
    /// The account to change.
    pub account: AccountId,
    /// The change.
    pub action: AccountAction,
    /// Whether the operator sent it, and not the account's bank. From an operator's `Freeze` until
    /// an operator's `Unfreeze`, the bank's `Freeze` changes nothing, and its `Unfreeze` and
    /// `Close` are rejected with [`Reason::AccountFrozen`].
    pub is_by_operator: bool,
}

/// A change of an account's status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountAction {
    /// Blocks new debits and credits.
    Freeze,
    /// Reverses `Freeze`.
    Unfreeze,
    /// Closes an account whose `available` and `held` are zero.
    Close,
}

/// An issuance or redemption.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupplyChange {
    /// Chosen by the treasury.
    pub id: TransferId,
    /// The credited or debited account.
    pub account: AccountId,
    /// The amount in `currency`.
    pub amount: Amount,
    /// The currency of the account.
    pub currency: Currency,
}

/// Issuances to many accounts under one id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkIssuance {
    /// Chosen by the treasury.
    pub id: TransferId,
    /// The currency of every account.
    pub currency: Currency,
    /// At most [`MAX_BATCH_SIZE`] accounts, each with its amount.
    pub items: Vec<(AccountId, Amount)>,
}

/// The recorded result of a [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The request took effect and is final.
    Settled,
    /// The money is held for a transfer to another region.
    Held {
        /// The transfer's number in the channel to that region, from 0.
        sequence: u64,
    },
    /// The request changed nothing.
    Rejected(Reason),
}

/// The cause of a rejection or a refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reason {
    /// The debited account's `available` is below the amount, plus any floor.
    InsufficientFunds,
    /// An account does not exist.
    AccountNotFound,
    /// An account is closed.
    AccountClosed,
    /// An account is frozen.
    AccountFrozen,
    /// An account has another currency.
    CurrencyMismatch,
    /// The transfer's deadline has passed.
    DeadlineExpired,
    /// The account to close has `available` or `held` money.
    AccountNotEmpty,
    /// The issuance would take the region's net issuance above [`Amount::MAX`].
    SupplyCapExceeded,
    /// An administration command has a value that is out of range.
    InvalidCommand,
    /// The command's sender, or the credential to issue, is revoked.
    CredentialRevoked,
    /// The command would revoke the credential that sent it.
    SelfRevocation,
    /// The credential, or the one that it replaces, is recorded with another role.
    RoleMismatch,
    /// A change of the directory names a bank that is not a member.
    BankNotFound,
    /// The BIC or member id belongs to another bank.
    IdentifierInUse,
    /// The bank's home region, which holds its settlement accounts, is another one.
    HomeRegionMismatch,
    /// An alarm stopped the channel before the destination decided on the hold.
    ChannelStopped,
    /// The sending bank cancelled the hold, or may have in a block that its region has lost.
    Cancelled,
    /// The hold to cancel has ended, or may have been sent.
    TooLate,
    /// The operator has suspended the bank of an account.
    BankSuspended,
    /// The return would take its original's settled and held returns above the original's amount.
    ExceedsOriginal,
    /// The request needs an open approval by another treasury credential.
    ApprovalRequired,
}

impl Reason {
    /// Returns the lowest version that has the reason.
    pub fn get_version(self) -> ProtocolVersion {
        match self {
            Self::Cancelled | Self::TooLate | Self::BankSuspended | Self::ExceedsOriginal => {
                ProtocolVersion::V4
            }
            Self::ApprovalRequired => ProtocolVersion::V4,
            Self::ChannelStopped => ProtocolVersion::V3,
            _ => ProtocolVersion::V1,
        }
    }

    /// The name that the API publishes.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::InsufficientFunds => "insufficient_funds",
            Self::AccountNotFound => "account_not_found",
            Self::AccountClosed => "account_closed",
            Self::AccountFrozen => "account_frozen",
            Self::CurrencyMismatch => "currency_mismatch",
            Self::DeadlineExpired => "deadline_expired",
            Self::AccountNotEmpty => "account_not_empty",
            Self::SupplyCapExceeded => "supply_cap_exceeded",
            Self::InvalidCommand => "invalid_command",
            Self::CredentialRevoked => "credential_revoked",
            Self::SelfRevocation => "self_revocation",
            Self::RoleMismatch => "role_mismatch",
            Self::BankNotFound => "bank_not_found",
            Self::IdentifierInUse => "identifier_in_use",
            Self::HomeRegionMismatch => "home_region_mismatch",
            Self::ChannelStopped => "channel_stopped",
            Self::Cancelled => "cancelled",
            Self::TooLate => "too_late",
            Self::BankSuspended => "bank_suspended",
            Self::ExceedsOriginal => "exceeds_original",
            Self::ApprovalRequired => "approval_required",
        }
    }
}
