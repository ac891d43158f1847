//! Finds the one business message in a document, whatever wraps it.

use zledger_types::PaymentType;

use crate::cancellation::read_cancellations;
use crate::envelope::Envelope;
use crate::identification::read_id;
use crate::payment::read_payments;
use crate::payment_return::read_returns;
use crate::status_query::read_status_queries;
use crate::xml::{Element, parse_document};
use crate::{Cancellation, Case, Payment, PaymentReturn, StatusQuery, StatusReason, XmlError};

/// A pacs.004, pacs.008, pacs.009, pacs.028 or camt.056.
#[derive(Debug)]
pub struct Message {
    /// What identifies the message.
    pub header: MessageHeader,
    /// Present for a camt.056.
    pub case: Option<Case>,
    /// The content, or the reason why the whole message is rejected.
    pub body: Result<Body, StatusReason>,
}

/// What a report needs to refer to a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageHeader {
    /// `MsgId`, or `Assgnmt/Id` of a camt.056.
    pub id: String,
    /// The type and version, such as `pacs.008.001.08`.
    pub name: String,
}

/// The transactions of a message: at least one, and at most `MAX_BATCH_SIZE`.
#[derive(Debug)]
pub enum Body {
    /// From a pacs.008 or pacs.009.
    Payments(Vec<Payment>),
    /// From a pacs.004.
    Returns(Vec<PaymentReturn>),
    /// From a pacs.028.
    StatusQueries(Vec<StatusQuery>),
    /// From a camt.056.
    Cancellations(Vec<Cancellation>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MessageType {
    Payment(PaymentType),
    StatusRequest,
    CancellationRequest,
}

/// An element with one of these children is a message.
const HEADER_NAMES: [&str; 2] = ["GrpHdr", "Assgnmt"];

/// The reason why a document has no message to which a report could refer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum MessageError {
    #[error(transparent)]
    Xml(#[from] XmlError),
    #[error(
        "the document has {0} ISO 20022 messages; expected one pacs.004, pacs.008, pacs.009, pacs.028 or camt.056"
    )]
    MessageCount(usize),
    #[error(
        "{name} in namespace {namespace:?} is not a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056"
    )]
    Unsupported { name: String, namespace: String },
    #[error("{}", .0.detail)]
    Header(#[from] StatusReason),
}

/// Parses a document in any common encoding.
pub fn parse_message(bytes: &[u8]) -> Result<Message, MessageError> {
    let root = parse_document(bytes)?;
    let mut messages = Vec::new();
    collect_messages(&root, &mut messages);
    let [element] = messages[..] else { return Err(MessageError::MessageCount(messages.len())) };
    // Some envelopes put the message's own element in their namespace, but never its content.
    let header = element.find_element("GrpHdr")?.or(element.find_element("Assgnmt")?);
    let namespace = &*header.unwrap_or(element).namespace;
    let (message_type, name) = identify_message(&element.name, namespace).ok_or_else(|| {
        MessageError::Unsupported { name: element.name.to_string(), namespace: namespace.into() }
    })?;
    let case = (message_type == MessageType::CancellationRequest).then(|| Case::read(element));
    let id_path = if case.is_some() { "Assgnmt/Id" } else { "GrpHdr/MsgId" };
    let id = read_id(element, id_path)?.ok_or_else(|| element.describe_absence(id_path))?;
    let envelope = Envelope::read(&root, element);
    let body = match message_type {
        MessageType::Payment(PaymentType::Return) => {
            read_returns(element, &envelope).map(Body::Returns)
        }
        MessageType::Payment(payment_type) => {
            read_payments(element, &envelope, payment_type, (&id, &name)).map(Body::Payments)
        }
        MessageType::StatusRequest => read_status_queries(element).map(Body::StatusQueries),
        MessageType::CancellationRequest => {
            read_cancellations(element, &envelope).map(Body::Cancellations)
        }
    };
    Ok(Message { header: MessageHeader { id, name }, case, body })
}

/// Collects messages of every type, so that none is silently dropped. It does not search inside
/// a message or header, where a payment would only be quoted.
fn collect_messages<'a>(element: &'a Element, messages: &mut Vec<&'a Element>) {
    let is_iso_document = element.name == "Document" && element.namespace.contains(":xsd:");
    if element.children.iter().any(|child| HEADER_NAMES.contains(&&*child.name)) {
        messages.push(element);
    } else if is_iso_document && element.list_children("AppHdr").next().is_none() {
        messages.extend(&element.children);
    } else if element.name != "AppHdr" {
        element.children.iter().for_each(|child| collect_messages(child, messages));
    }
}

/// Returns the type and the name of a supported message.
fn identify_message(element_name: &str, namespace: &str) -> Option<(MessageType, String)> {
    let (message_type, default_name) = match element_name {
        "FIToFICstmrCdtTrf" => (MessageType::Payment(PaymentType::Customer), "pacs.008.001.08"),
        "FICdtTrf" | "FinInstnCdtTrf" => {
            (MessageType::Payment(PaymentType::Institution), "pacs.009.001.08")
        }
        "PmtRtr" => (MessageType::Payment(PaymentType::Return), "pacs.004.001.09"),
        "FIToFIPmtStsReq" => (MessageType::StatusRequest, "pacs.028.001.03"),
        "FIToFIPmtCxlReq" => (MessageType::CancellationRequest, "camt.056.001.08"),
        _ => return None,
    };
    // National schemes have namespaces of their own, which contain the ISO name.
    let source = if namespace.is_empty() { default_name } else { namespace };
    let start = source.find(&default_name[.."pacs.008.".len()])?;
    Some((message_type, source.get(start..start + default_name.len())?.to_owned()))
}
