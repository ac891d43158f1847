//! The details of a payment: the sender's message, reduced to that one transaction.

use std::sync::Arc;

use zledger_types::MAX_DETAILS_BYTES;

use crate::statement::write_account_id;
use crate::xml::{Element, XmlWriter, parse_document};
use crate::{ReasonCode, StatusReason};

/// The schemas' limits on a name or a remittance text, and on a reference, in characters.
const MAX_TEXT_LENGTH: usize = 140;
const MAX_REFERENCE_LENGTH: usize = 35;
const MAX_ACCOUNT_LENGTH: usize = 34;

/// What surrounds each transaction of one message.
#[derive(Debug)]
pub(crate) struct MessageFrame {
    /// With the texts as they were sent, and with trimmed ones.
    prefixes: [Vec<u8>; 2],
    suffix: Vec<u8>,
}

impl MessageFrame {
    /// `message_name` is the type and version of `message`, whose group header is `header`.
    pub fn new(message: &Element, header: &Element, message_name: &str) -> Self {
        let mut suffix = Vec::new();
        XmlWriter(&mut suffix).close(&format!("Document/{}", message.name));
        let prefixes =
            [false, true].map(|it| Self::encode_prefix(message, header, message_name, it));
        Self { prefixes, suffix }
    }

    fn encode_prefix(
        message: &Element,
        header: &Element,
        message_name: &str,
        is_trimmed: bool,
    ) -> Vec<u8> {
        let mut prefix = Vec::new();
        let writer = &mut XmlWriter(&mut prefix);
        writer.open_root(message_name);
        writer.open(&message.name);
        writer.write_element("GrpHdr", |writer| {
            for child in &header.children {
                match child.name.as_str() {
                    "NbOfTxs" => writer.write_text("NbOfTxs", "1"),
                    // They would reveal the other payments of the message.
                    "CtrlSum" | "TtlIntrBkSttlmAmt" => {}
                    _ => writer.copy_element(child, &header.namespace, is_trimmed),
                }
            }
        });
        prefix
    }
}

/// A message of one transaction. The payments of a message share its frame.
#[derive(Debug)]
pub(crate) struct PaymentDocument {
    frame: Arc<MessageFrame>,
    transaction: Vec<u8>,
    is_trimmed: bool,
}

impl PaymentDocument {
    /// Trims the texts only if their surrounding white space would exceed the limit.
    pub fn new(frame: Arc<MessageFrame>, element: &Element) -> Self {
        let encode = |frame, is_trimmed| {
            let mut transaction = Vec::with_capacity(1024);
            XmlWriter(&mut transaction).copy_element(element, &element.namespace, is_trimmed);
            Self { frame, transaction, is_trimmed }
        };
        let document = encode(frame, false);
        if document.check_length().is_ok() { document } else { encode(document.frame, true) }
    }

    fn list_parts(&self) -> [&[u8]; 3] {
        [&self.frame.prefixes[usize::from(self.is_trimmed)], &self.transaction, &self.frame.suffix]
    }

    /// Returns the length of the text, or the rejection of a payment that exceeds the limit.
    pub fn check_length(&self) -> Result<usize, StatusReason> {
        let length = self.list_parts().iter().map(|part| part.len()).sum();
        if length <= MAX_DETAILS_BYTES {
            return Ok(length);
        }
        Err(ReasonCode::InvalidFileFormat.with_detail(format!(
            "the payment and its group header exceed {MAX_DETAILS_BYTES} bytes without indentation"
        )))
    }

    pub fn to_text(&self) -> Arc<str> {
        let bytes = self.list_parts().concat();
        str::from_utf8(&bytes).expect("the writer appends only text").into()
    }
}

/// The parts of a payment's details that a camt.053 has too. It omits a value that the schema of a
/// statement would refuse, because the gateway has not validated it.
pub(crate) struct ParsedDetails(Element);

impl ParsedDetails {
    pub fn parse(details: &str) -> Option<Self> {
        let mut message = parse_document(details.as_bytes()).ok()?.children.pop()?;
        message.children.pop().map(Self)
    }

    /// Writes `Dbtr` or `Cdtr`, whichever `party` names.
    pub fn write_party(&self, writer: &mut XmlWriter<'_>, party: &str) {
        if let Some(name) = find_free_text(&self.0, &format!("{party}/Nm"), MAX_TEXT_LENGTH) {
            writer.write_element(party, |writer| writer.write_sender_text("Pty/Nm", name));
        }
    }

    /// Writes `DbtrAcct` or `CdtrAcct`, whichever `account` names.
    pub fn write_account(&self, writer: &mut XmlWriter<'_>, account: &str) {
        let find_id = |path| find_text(&self.0, &format!("{account}/{path}"), MAX_ACCOUNT_LENGTH);
        match (find_id("Id/IBAN"), find_id("Id/Othr/Id")) {
            (Some(iban), _) if has_iban_pattern(iban) => {
                writer.write_element(account, |writer| writer.write_text("Id/IBAN", iban));
            }
            (Some(id), _) | (None, Some(id)) => {
                writer.write_element(account, |writer| write_account_id(writer, id));
            }
            (None, None) => {}
        }
    }

    /// Writes `RmtInf` with the texts and the creditor's references. Returns false if there are none.
    pub fn write_remittance(&self, writer: &mut XmlWriter<'_>) -> bool {
        let list_parts =
            |name| self.0.list_children("RmtInf").flat_map(move |it| it.list_children(name));
        let texts = list_parts("Ustrd").filter_map(|it| get_free_text(it, MAX_TEXT_LENGTH));
        let references = list_parts("Strd")
            .filter_map(|part| find_free_text(part, "CdtrRefInf/Ref", MAX_REFERENCE_LENGTH));
        let parts = texts.map(|text| ("Ustrd", text));
        let parts = Vec::from_iter(parts.chain(references.map(|it| ("Strd/CdtrRefInf/Ref", it))));
        if !parts.is_empty() {
            writer.write_element("RmtInf", |writer| {
                parts.iter().for_each(|(path, text)| writer.write_sender_text(path, text));
            });
        }
        !parts.is_empty()
    }
}

fn find_text<'a>(element: &'a Element, path: &str, max_length: usize) -> Option<&'a str> {
    element.find_text(path).ok()?.filter(|text| has_length(text, max_length))
}

fn find_free_text<'a>(element: &'a Element, path: &str, max_length: usize) -> Option<&'a str> {
    get_free_text(element.find_element(path).ok()?.filter(|it| it.children.is_empty())?, max_length)
}

/// Returns a text that is not blank, with its surrounding white space if `max_length` permits.
fn get_free_text(element: &Element, max_length: usize) -> Option<&str> {
    let texts = [element.get_untrimmed_text(), element.get_text()];
    texts.into_iter().find(|text| !texts[1].is_empty() && has_length(text, max_length))
}

fn has_length(text: &str, max_length: usize) -> bool {
    (1..=max_length).contains(&text.chars().count())
}

fn has_iban_pattern(text: &str) -> bool {
    matches!(text.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', rest @ ..]
        if !rest.is_empty() && rest.iter().all(u8::is_ascii_alphanumeric))
}
