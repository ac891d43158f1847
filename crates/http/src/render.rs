//! Converts the backend's answers to reply documents.

mod approvals;
pub(crate) mod listing;
mod proof;
mod status;

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use axum::{
    http::{HeaderValue, header},
    response::Response,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::Timestamp;
use serde::Serialize;
use zledger_api::{self as api, ProblemCode};
use zledger_iso20022::{convert_payment, convert_return};
use zledger_types::service::{
    Acknowledgement, PublishedCheckpoint, ReceiptMode, RequestResult, Status, TransferRecord,
};
use zledger_types::{
    Account, AccountId, AccountStatus, CertifiedHead, Currency, Genesis, GlobalTotals, Position,
    Reason, Receipt, Reconciliation, RegionId, Transfer, TreeHead, encoding::Format,
};

use crate::error::{Error, Result};

/// Renders the answers of one region.
#[derive(Clone)]
pub(crate) struct Renderer {
    pub genesis: Arc<Genesis>,
    pub region: RegionId,
}

impl Renderer {
    /// Renders the result at `index`, whose request has `id`.
    pub fn render_result<Id: Display>(
        &self,
        id: Id,
        acknowledgement: &Acknowledgement,
        index: usize,
        mode: ReceiptMode,
    ) -> api::BatchResult<Id> {
        let (code, detail) = match acknowledgement.results[index] {
            RequestResult::Recorded { status, position, receipt_index } => {
                let (status, reason) = convert_status(status);
                let position = self.render_position(position);
                let receipt = (mode == ReceiptMode::Individual)
                    .then(|| encode_base64(&acknowledgement.receipts[receipt_index]));
                let outcome = api::Outcome { id, status, reason, position, receipt };
                return api::BatchResult::Recorded(outcome);
            }
            RequestResult::Conflict => (
                ProblemCode::IdConflict,
                "the id was already used for a request with different content",
            ),
            RequestResult::NotFound => (
                ProblemCode::NotFound,
                "the bank has sent no such transfer to this region; cancel it in the debit \
                 account's region, after its outcome is known",
            ),
            RequestResult::TooLate(status) => (ProblemCode::TooLate, describe_lateness(status)),
            RequestResult::HeadUnconfirmed => (
                ProblemCode::TooLate,
                "this region cannot know whether it has sent the hold, after a restore, a power \
                 loss or the activation of protocol version 4; it cancels and expires no hold \
                 until the credit account's region has accepted its head",
            ),
        };
        let Error(error) = Error::for_field(code, "id", &id, detail);
        api::BatchResult::Failed { id, error }
    }

    pub fn render_batch<Id: Display>(
        &self,
        ids: Vec<Id>,
        acknowledgement: &Acknowledgement,
        mode: ReceiptMode,
    ) -> api::BatchReply<Id> {
        let render_result = |(index, id)| self.render_result(id, acknowledgement, index, mode);
        let results = ids.into_iter().enumerate().map(render_result).collect();
        let receipts = match mode {
            ReceiptMode::Individual => Vec::new(),
            ReceiptMode::Shared => acknowledgement.receipts.iter().map(encode_base64).collect(),
        };
        api::BatchReply { results, receipts }
    }

    pub fn render_account(&self, account: Account) -> api::Account {
        api::Account {
            id: self.render_account_id(account.id),
            currency: account.currency.code().into(),
            status: match account.status {
                AccountStatus::Open => api::AccountStatus::Open,
                AccountStatus::Frozen => api::AccountStatus::Frozen,
                AccountStatus::Closed => api::AccountStatus::Closed,
            },
            available: account.currency.format_amount(account.available).into(),
            held: account.currency.format_amount(account.held).into(),
            checkpoint: None,
            as_of: None,
        }
    }

    pub fn render_transfer(
        &self,
        record: &TransferRecord,
        receipt: Option<&Receipt>,
    ) -> api::Transfer {
        let content = self.render_content(&record.transfer);
        let (status, reason) = convert_status(record.status);
        api::Transfer {
            id: content.id,
            debit_account: content.debit_account,
            credit_account: content.credit_account,
            amount: content.amount,
            currency: content.currency,
            reference: content.reference,
            details: content.details,
            iso20022: convert_payment(record.transfer.id, record.transfer.reference.as_deref()),
            return_of: convert_return(record.transfer.reference.as_deref()),
            min_available: content.min_available,
            deadline: content.deadline,
            status,
            reason,
            position: self.render_position(record.position),
            time: Some(convert_time(record.time_ms)),
            receipt: receipt.map(encode_base64),
        }
    }

    pub fn render_checkpoint(&self, published: PublishedCheckpoint) -> Result<api::Checkpoint> {
        let totals = render_totals(&reconcile_checkpoint(&published)?);
        let PublishedCheckpoint { checkpoint, root, note } = published;
        let heads = checkpoint.cut.iter().map(|certified| {
            let head = &certified.head;
            let (root, time) = (head.blocks.root.to_string(), convert_time(head.time_ms));
            (self.get_region_name(head.region), api::Head { height: head.height(), root, time })
        });
        Ok(api::Checkpoint {
            number: checkpoint.number,
            root: root.to_string(),
            time: convert_time(checkpoint.time_ms),
            note,
            heads: heads.collect(),
            are_totals_withheld: false,
            totals,
        })
    }

    pub fn render_head(&self, certified: &CertifiedHead) -> api::CertifiedHead {
        api::CertifiedHead {
            region: self.get_region_name(certified.head.region),
            blocks: render_tree(certified.head.blocks),
            head: encode_base64(certified),
        }
    }

    pub fn render_content(&self, transfer: &Transfer) -> api::TransferContent {
        api::TransferContent {
            id: transfer.id.into(),
            debit_account: self.render_account_id(transfer.debit_account),
            credit_account: self.render_account_id(transfer.credit_account),
            amount: transfer.currency.format_amount(transfer.amount).into(),
            currency: transfer.currency.code().into(),
            reference: transfer.get_reference_text().map(str::to_owned),
            details: transfer.get_details().map(str::to_owned),
            min_available: (transfer.get_min_available())
                .map(|floor| transfer.currency.format_amount(floor).into()),
            deadline: transfer.deadline_ms.map(convert_time),
        }
    }

    pub fn render_position(&self, Position { height, index }: Position) -> api::Position {
        api::Position { region: self.get_region_name(self.region), height, index }
    }

    pub fn render_account_id(&self, id: AccountId) -> api::AccountId {
        self.genesis.format_account_id(id).into()
    }

    pub fn get_region_name(&self, region: RegionId) -> api::RegionName {
        self.genesis.get_region_name(region).into()
    }
}

/// Builds a 200 reply.
pub(crate) fn encode_json(document: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(1024);
    append_json_line(document, &mut body);
    build_json_reply(body)
}

pub(crate) fn append_json_line(document: &impl Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(&mut *output, document).expect("reply documents are serializable");
    output.push(b'\n');
}

/// Builds a 200 reply from an encoded document.
pub(crate) fn build_json_reply(body: Vec<u8>) -> Response {
    let mut response = Response::new(body.into());
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// Drops the epoch of a ledger time, and saturates at the end of the year 9999, the last that
/// RFC 3339 can express.
pub(crate) fn convert_time(time_ms: u64) -> Timestamp {
    let unix_ms = zledger_types::get_unix_ms(time_ms);
    // `Timestamp::from_millisecond` refuses the fraction of the last second.
    Timestamp::UNIX_EPOCH
        .checked_add(std::time::Duration::from_millis(unix_ms))
        .unwrap_or(Timestamp::MAX)
}

pub(crate) fn encode_base64(value: &impl Format) -> String {
    BASE64_STANDARD.encode(value.encode())
}

pub(crate) fn reconcile_checkpoint(published: &PublishedCheckpoint) -> Result<Reconciliation> {
    published.checkpoint.cut.reconcile().map_err(|error| {
        let number = published.checkpoint.number;
        Error::new(ProblemCode::InternalError, format!("checkpoint {number} is invalid: {error}"))
    })
}

pub(crate) fn render_tree(tree: TreeHead) -> api::TreeHead {
    api::TreeHead { size: tree.size, root: tree.root.to_string() }
}

pub(crate) fn render_tally(currency: Currency, tally: zledger_types::Tally) -> api::Tally {
    api::Tally { count: tally.count, amount: currency.format_amount(tally.amount).into() }
}

pub(crate) fn render_totals(
    reconciliation: &Reconciliation,
) -> BTreeMap<api::Currency, api::Totals> {
    let render_currency = |(currency, totals): (&Currency, &GlobalTotals)| {
        let render_amount = |amount: u128| currency.format_amount(amount).into();
        let totals = api::Totals {
            issued: render_amount(totals.issued),
            redeemed: render_amount(totals.redeemed),
            available: render_amount(totals.available),
            held: render_amount(totals.held),
            in_flight: render_amount(totals.in_flight),
            shortfall: (totals.shortfall > 0).then(|| render_amount(totals.shortfall)),
        };
        (currency.code().into(), totals)
    };
    reconciliation.totals.iter().map(render_currency).collect()
}

fn describe_lateness(status: Status) -> &'static str {
    match status {
        Status::Held => {
            "the hold may have been sent, so the credit account's region decides it; it stays held \
             until then"
        }
        Status::Settled => "the transfer is settled",
        Status::Refunded(_) => {
            "the credit account's region refused the transfer, and it is refunded"
        }
        Status::Rejected(_) => "the transfer was rejected, and moved no money",
    }
}

fn convert_status(status: Status) -> (api::OutcomeStatus, Option<api::Reason>) {
    match status {
        Status::Settled => (api::OutcomeStatus::Settled, None),
        Status::Held => (api::OutcomeStatus::Held, None),
        Status::Refunded(reason) => (api::OutcomeStatus::Refunded, Some(convert_reason(reason))),
        Status::Rejected(reason) => (api::OutcomeStatus::Rejected, Some(convert_reason(reason))),
    }
}

pub(crate) fn convert_reason(reason: Reason) -> api::Reason {
    match reason {
        Reason::InsufficientFunds => api::Reason::InsufficientFunds,
        Reason::AccountNotFound => api::Reason::AccountNotFound,
        Reason::AccountClosed => api::Reason::AccountClosed,
        Reason::AccountFrozen => api::Reason::AccountFrozen,
        Reason::CurrencyMismatch => api::Reason::CurrencyMismatch,
        Reason::DeadlineExpired => api::Reason::DeadlineExpired,
        Reason::AccountNotEmpty => api::Reason::AccountNotEmpty,
        Reason::SupplyCapExceeded => api::Reason::SupplyCapExceeded,
        Reason::BankNotFound => api::Reason::BankNotFound,
        Reason::IdentifierInUse => api::Reason::IdentifierInUse,
        Reason::HomeRegionMismatch => api::Reason::HomeRegionMismatch,
        Reason::ChannelStopped => api::Reason::ChannelStopped,
        Reason::InvalidCommand => api::Reason::InvalidCommand,
        Reason::CredentialRevoked => api::Reason::CredentialRevoked,
        Reason::SelfRevocation => api::Reason::SelfRevocation,
        Reason::Cancelled => api::Reason::Cancelled,
        Reason::TooLate => api::Reason::TooLate,
        Reason::BankSuspended => api::Reason::BankSuspended,
        Reason::ExceedsOriginal => api::Reason::ExceedsOriginal,
        Reason::ApprovalRequired => api::Reason::ApprovalRequired,
        Reason::RoleMismatch => api::Reason::RoleMismatch,
    }
}
