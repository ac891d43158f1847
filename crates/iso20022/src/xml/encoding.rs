//! Detects a document's character encoding, as appendix F of XML 1.0 describes.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::{Reader, events::Event};

use super::XmlError;

const MAX_DECLARATION_BYTES: usize = 256;

/// Decodes `bytes`. An invalid byte is an error, because replacing it could alter an id.
pub(super) fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>, XmlError> {
    let (encoding, bom_length) = match (Encoding::for_bom(bytes), bytes) {
        (Some(detected), _) => detected,
        (None, [1..=0x7f, 0, ..]) => (UTF_16LE, 0),
        (None, [0, 1..=0x7f, ..]) => (UTF_16BE, 0),
        (None, _) => (read_declared_encoding(bytes)?, 0),
    };
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes[bom_length..]);
    text.ok_or(XmlError::InvalidBytes(encoding.name()))
}

/// Reads the declaration of a document whose bytes are compatible with ASCII.
fn read_declared_encoding(bytes: &[u8]) -> Result<&'static Encoding, XmlError> {
    let bytes = bytes.trim_ascii_start();
    let start = String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_DECLARATION_BYTES)]);
    let Ok(Event::Decl(declaration)) = Reader::from_str(&start).read_event() else {
        return Ok(UTF_8);
    };
    let Some(Ok(label)) = declaration.encoding() else { return Ok(UTF_8) };
    let encoding = Encoding::for_label_no_replacement(label.as_bytes());
    // This maps UTF-16 to UTF-8: a string that was serialized as UTF-16 and then saved as UTF-8
    // keeps its declaration.
    encoding.map(Encoding::output_encoding).ok_or_else(|| XmlError::UnknownEncoding(label.into()))
}
