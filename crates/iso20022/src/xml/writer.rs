//! Writes a document piece by piece into a buffer that the caller can drain at any point.

use quick_xml::escape::{escape, partial_escape};
use zledger_types::MAX_DETAILS_BYTES;

use super::{Element, is_xml_character};

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
const SUPPLEMENT_NAMESPACE: &str = "urn:zledger:pacs.002:1";

/// A writer whose `path` parameters are constant element names separated by `/`.
///
/// Its methods are inlined, so that the compiler can split those constants.
pub(crate) struct XmlWriter<'a>(pub &'a mut Vec<u8>);

impl XmlWriter<'_> {
    /// Opens `Document` in the namespace of `message_name`, such as `pacs.002.001.10`.
    pub fn open_document(&mut self, message_name: &str) {
        self.append(["<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"]);
        self.open_root(message_name);
    }

    /// Like [`Self::open_document`], without the XML declaration.
    pub fn open_root(&mut self, message_name: &str) {
        self.append(["<Document xmlns=\"", NAMESPACE_PREFIX, &escape(message_name), "\">"]);
    }

    /// Writes `element` without prefixes or indentation, in a parent of `parent_namespace`. The
    /// output is incomplete if the buffer ends up above [`MAX_DETAILS_BYTES`]. With `is_trimmed`, a text
    /// loses its surrounding white space, and a blank one becomes one space.
    pub fn copy_element(&mut self, element: &Element, parent_namespace: &str, is_trimmed: bool) {
        self.append(["<", &element.name]);
        if *element.namespace != *parent_namespace {
            self.append([" xmlns=\"", &escape(&*element.namespace), "\""]);
        }
        if !element.currency.is_empty() {
            self.append([" Ccy=\"", &escape(element.currency.as_str()), "\""]);
        }
        self.append([">"]);
        self.append_sender_text(match (element.get_untrimmed_text(), element.get_text()) {
            (text, _) if !is_trimmed || text.is_empty() => text,
            (_, "") => " ",
            (_, trimmed) => trimmed,
        });
        for child in &element.children {
            // A long namespace is repeated for each child that differs from its parent.
            if self.0.len() > MAX_DETAILS_BYTES {
                return;
            }
            self.copy_element(child, &element.namespace, is_trimmed);
        }
        self.append(["</", &element.name, ">"]);
    }

    #[inline(always)]
    pub fn open(&mut self, path: &str) {
        for name in path.as_bytes().split(|&byte| byte == b'/') {
            self.0.push(b'<');
            self.0.extend_from_slice(name);
            self.0.push(b'>');
        }
    }

    /// Closes what [`Self::open`] opened with the same `path`.
    #[inline(always)]
    pub fn close(&mut self, path: &str) {
        for name in path.as_bytes().rsplit(|&byte| byte == b'/') {
            self.0.extend_from_slice(b"</");
            self.0.extend_from_slice(name);
            self.0.push(b'>');
        }
    }

    pub fn end_line(&mut self) {
        self.0.push(b'\n');
    }

    /// Writes the elements of `path` around whatever `write_content` writes.
    #[inline(always)]
    pub fn write_element(&mut self, path: &str, write_content: impl FnOnce(&mut Self)) {
        self.open(path);
        write_content(self);
        self.close(path);
    }

    /// Writes the elements of `path` around `text`, with U+FFFD for what XML cannot represent.
    #[inline(always)]
    pub fn write_text(&mut self, path: &str, text: &str) {
        self.open(path);
        self.append_escaped(text);
        self.close(path);
    }

    #[inline(always)]
    pub fn write_optional_text(&mut self, path: &str, text: Option<&str>) {
        if let Some(text) = text {
            self.write_text(path, text);
        }
    }

    /// Writes the amount element `name`. Neither value may need escaping.
    pub fn write_amount(&mut self, name: &str, amount: &str, currency: &str) {
        self.append(["<", name, " Ccy=\"", currency, "\">", amount, "</", name, ">"]);
    }

    /// Writes `SplmtryData` with the element `name`, in the ledger's own namespace.
    pub fn write_supplement(&mut self, name: &str, write_content: impl FnOnce(&mut Self)) {
        self.write_element("SplmtryData/Envlp", |writer| {
            writer.append(["<", name, " xmlns=\"", SUPPLEMENT_NAMESPACE, "\">"]);
            write_content(writer);
            writer.close(name);
        });
    }

    /// Like [`Self::write_text`], for a text from a sender's message.
    pub fn write_sender_text(&mut self, path: &str, text: &str) {
        self.write_element(path, |writer| writer.append_sender_text(text));
    }

    /// A reader would turn a literal carriage return into a line feed.
    fn append_sender_text(&mut self, text: &str) {
        for (index, part) in text.split('\r').enumerate() {
            self.append([if index == 0 { "" } else { "&#13;" }]);
            self.append_escaped(part);
        }
    }

    fn append_escaped(&mut self, text: &str) {
        let is_plain = |byte| matches!(byte, b' '..=b'~') & !matches!(byte, b'<' | b'>' | b'&');
        // Without an early exit, the compiler vectorizes the test.
        if text.bytes().fold(true, |result, byte| result & is_plain(byte)) {
            return self.append([text]);
        }
        for (index, part) in text.split(|text| !is_xml_character(text)).enumerate() {
            self.append([if index == 0 { "" } else { "\u{fffd}" }, &partial_escape(part)]);
        }
    }

    fn append<const COUNT: usize>(&mut self, parts: [&str; COUNT]) {
        parts.into_iter().for_each(|part| self.0.extend_from_slice(part.as_bytes()));
    }
}
