//! XML input with bounded cost, and XML output.
//!
//! Violations of XML that change no value are accepted, such as `--` in a comment, a declaration inside
//! an envelope or an undeclared prefix of an attribute. `AppHdr` followed by `Document` needs no envelope.

mod encoding;
mod namespaces;
mod reader;
mod tree;
mod writer;

pub(crate) use reader::parse_document;
pub use reader::{MAX_DEPTH, MAX_ELEMENT_COUNT, XmlError};
pub(crate) use tree::Element;
pub(crate) use writer::XmlWriter;

/// Returns whether XML 1.0 can represent `character`.
fn is_xml_character(character: char) -> bool {
    !matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}')
}
