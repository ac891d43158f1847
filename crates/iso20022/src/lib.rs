//! Translation between ISO 20022 messages and the ledger's types. It performs no I/O.
//!
//! [`parse_message`] reads a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056.
//! [`resolve_payments`] tells new payments from resends, and a [`Router`] turns each into an ordinary
//! [`Transfer`](zledger_types::Transfer). A [`StatusReport`] is the pacs.002 that answers a message,
//! and a [`Resolution`] the camt.029 that answers a camt.056. [`Camt053Encoder`] writes statements.
//!
//! The reader is strict about meaning and tolerant of form. It ignores envelopes, prefixes,
//! versions and element order, but refuses whatever has two readings, such as a repeated amount.

mod amount;
mod business_day;
mod cancellation;
mod details;
mod digest;
mod envelope;
mod identification;
mod identity;
mod instruction;
mod known_transfers;
mod message;
mod party;
mod payment;
mod payment_return;
mod previous_release;
mod quotation;
mod report;
mod resolution;
mod routing;
mod saved_report;
mod schedule;
mod spelling;
mod statement;
mod status;
mod status_query;
mod summary;
mod terms;
mod xml;

pub use business_day::{get_day_bounds, parse_time_zone};
pub use cancellation::{Cancellation, Case};
pub use identification::{PaymentIds, convert_payment, convert_return};
pub use identity::{
    IdentityContext, apply_remote_lookup, create_lookup, needs_remote_lookup, resolve_payments,
};
pub use instruction::{Instruction, Payment};
pub use message::{Body, Message, MessageError, MessageHeader, parse_message};
pub use payment_return::{PaymentReturn, ReturnResult, ReturnSubmission, report_returns};
pub use previous_release::list_previous_release_keys;
pub use quotation::QueryContext;
pub use report::{ReportContext, StatusReport, TransactionReport};
pub use resolution::{CancellationReport, CancellationStatus, Resolution};
pub use routing::{Route, Router, RoutingContext};
pub use saved_report::SavedReport;
pub use statement::{BusinessCalendar, Camt053Encoder, MAX_SUMMARIZED_ITEM_COUNT, select_bics};
pub use status::{PaymentStatus, ReasonCode, StatusReason};
pub use status_query::StatusQuery;
pub use summary::{ReportMismatch, ReportSummary, TransactionSummary};
pub use xml::{MAX_DEPTH, MAX_ELEMENT_COUNT, XmlError};

/// The media type of every message that this crate writes.
pub const CONTENT_TYPE: &str = "application/xml";
