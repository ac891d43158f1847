//! Translation between ISO 20022 messages and the ledger's types. It performs no I/O.
//!
<<<<<<< HEAD
//! [`parse_message`] reads a pacs.008, pacs.009 or pacs.028. [`resolve_payments`] tells new payments
//! from resends, a [`Router`] turns each into an ordinary [`Transfer`](zledger_types::Transfer), and
//! a [`StatusReport`] is the pacs.002 that answers the message. [`Camt053Encoder`] writes statements.
||||||| 8c602e51
//! [`parse_message`] reads a pacs.008, pacs.009 or pacs.028. A [`Router`] turns each payment into
//! an ordinary [`Transfer`](zledger_types::Transfer), and a [`StatusReport`] is the pacs.002 that
//! answers the message. [`Camt053Encoder`] writes statements.
=======
//! [`parse_message`] reads a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056. A [`Router`] turns
//! each payment into an ordinary [`Transfer`](zledger_types::Transfer). A [`StatusReport`] is the
//! pacs.002 that answers a message, and a [`Resolution`] the camt.029 that answers a camt.056.
//! [`Camt053Encoder`] writes statements.
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
//!
//! The reader is strict about meaning and tolerant of form. It ignores envelopes, prefixes,
//! versions and element order, but refuses whatever has two readings, such as a repeated amount.

mod amount;
mod business_day;
mod cancellation;
mod digest;
mod envelope;
mod identification;
mod identity;
mod instruction;
mod message;
mod party;
mod payment;
<<<<<<< HEAD
mod previous_release;
mod quotation;
||||||| 8c602e51
=======
mod payment_return;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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

<<<<<<< HEAD
pub use identification::{PaymentIds, convert_payment};
pub use identity::{
    IdentityContext, apply_remote_lookup, create_lookup, list_remote_ids, resolve_payments,
};
pub use instruction::{Instruction, Payment};
||||||| 8c602e51
pub use identification::{PaymentIds, convert_payment};
pub use instruction::{Instruction, Payment, adopt_placeholder_record};
=======
pub use business_day::{get_day_bounds, parse_time_zone};
pub use cancellation::{Cancellation, Case};
pub use identification::{PaymentIds, convert_payment, convert_return};
pub use instruction::{Instruction, Payment, adopt_placeholder_record};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
pub use message::{Body, Message, MessageError, MessageHeader, parse_message};
<<<<<<< HEAD
pub use previous_release::list_previous_release_keys;
pub use quotation::QueryContext;
||||||| 8c602e51
=======
pub use payment_return::{PaymentReturn, ReturnResult, report_returns};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
pub use report::{ReportContext, StatusReport, TransactionReport};
pub use resolution::{CancellationReport, CancellationStatus, Resolution};
pub use routing::{Route, Router, RoutingContext};
<<<<<<< HEAD
pub use saved_report::SavedReport;
pub use statement::Camt053Encoder;
||||||| 8c602e51
pub use statement::Camt053Encoder;
=======
pub use statement::{Camt053Encoder, MAX_SUMMARIZED_ITEM_COUNT, StatementContext, select_bics};
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
pub use status::{PaymentStatus, ReasonCode, StatusReason};
pub use status_query::StatusQuery;
pub use summary::{ReportMismatch, ReportSummary, TransactionSummary};
pub use xml::{MAX_DEPTH, MAX_ELEMENT_COUNT, XmlError};

/// The media type of every message that this crate writes.
pub const CONTENT_TYPE: &str = "application/xml";
