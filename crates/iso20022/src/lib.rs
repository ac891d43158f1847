//! Translation between ISO 20022 messages and the ledger's types. It performs no I/O.
//!
//! [`parse_message`] reads a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056. A [`Router`] turns
//! each payment into an ordinary [`Transfer`](zledger_types::Transfer). A [`StatusReport`] is the
//! pacs.002 that answers a message, and a [`Resolution`] the camt.029 that answers a camt.056.
//! [`Camt053Encoder`] writes statements.
//!
//! The reader is strict about meaning and tolerant of form. It ignores envelopes, prefixes,
//! versions and element order, but refuses whatever has two readings, such as a repeated amount.

mod amount;
mod business_day;
mod cancellation;
mod digest;
mod envelope;
mod identification;
mod instruction;
mod message;
mod party;
mod payment;
mod payment_return;
mod report;
mod resolution;
mod routing;
mod schedule;
mod statement;
mod status;
mod status_query;
mod summary;
mod terms;
mod xml;

pub use business_day::{get_day_bounds, parse_time_zone};
pub use cancellation::{Cancellation, Case};
pub use identification::{PaymentIds, convert_payment, convert_return};
pub use instruction::{Instruction, Payment, adopt_placeholder_record};
pub use message::{Body, Message, MessageError, MessageHeader, parse_message};
pub use payment_return::{PaymentReturn, ReturnResult, report_returns};
pub use report::{ReportContext, StatusReport, TransactionReport};
pub use resolution::{CancellationReport, CancellationStatus, Resolution};
pub use routing::{Route, Router, RoutingContext};
pub use statement::{Camt053Encoder, MAX_SUMMARIZED_ITEM_COUNT, StatementContext, select_bics};
pub use status::{PaymentStatus, ReasonCode, StatusReason};
pub use status_query::StatusQuery;
pub use summary::{ReportMismatch, ReportSummary, TransactionSummary};
pub use xml::{MAX_DEPTH, MAX_ELEMENT_COUNT, XmlError};

/// The media type of every message that this crate writes.
pub const CONTENT_TYPE: &str = "application/xml";
