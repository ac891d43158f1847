//! Translation between ISO 20022 messages and the ledger's types. It performs no I/O.
//!
//! [`parse_message`] reads a pacs.008, pacs.009 or pacs.028. A [`Router`] turns each payment into
//! an ordinary [`Transfer`](zledger_types::Transfer), and a [`StatusReport`] is the pacs.002 that
//! answers the message. [`Camt053Encoder`] writes statements.
//!
//! The reader is strict about meaning and tolerant of form. It ignores envelopes, prefixes,
//! versions and element order, but refuses whatever has two readings, such as a repeated amount.

mod amount;
mod digest;
mod identification;
mod message;
mod payment;
mod reference;
mod report;
mod routing;
mod statement;
mod status;
mod status_query;
mod xml;

pub use identification::PaymentIds;
pub use message::{Body, Message, MessageError, MessageHeader, parse_message};
pub use payment::{Instruction, Payment};
pub use report::{ReportSummary, StatusReport, TransactionReport, TransactionSummary};
pub use routing::{Route, Router};
pub use statement::Camt053Encoder;
pub use status::{PaymentStatus, ReasonCode, StatusReason};
pub use status_query::StatusQuery;
pub use xml::{MAX_DEPTH, MAX_ELEMENT_COUNT, XmlError};

/// The media type of every message that this crate writes.
pub const CONTENT_TYPE: &str = "application/xml";
