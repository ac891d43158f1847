//! Builds the tree of a document in time and memory that are linear in its size.
//!
//! The first violation of a limit ends the parse. No DTD is read, so no entity is ever declared,
//! expanded or fetched.

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::name::PrefixDeclaration;
use quick_xml::{Reader, XmlVersion};

use super::{Element, encoding::decode_text, is_xml_character, namespaces::Namespaces};

/// The deepest nesting of elements. The schemas need about 15 levels, and envelopes a few more.
pub const MAX_DEPTH: usize = 48;
/// The largest number of elements in a document, which bounds its tree to about 100 MB.
pub const MAX_ELEMENT_COUNT: usize = 500_000;
/// Bounds the number of attributes and the length of names and namespaces.
const MAX_TAG_BYTES: usize = 4096;

/// The reason why bytes are not an acceptable XML document.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum XmlError {
    #[error("the declared encoding {0:?} is not supported")]
    UnknownEncoding(String),
    #[error("the document is not valid {0}; declare its encoding")]
    InvalidBytes(&'static str),
    #[error("a DTD (<!DOCTYPE>) is not allowed")]
    Dtd,
    #[error("the entity &{0}; is not allowed")]
    Entity(String),
    #[error("elements are nested more than {MAX_DEPTH} levels deep")]
    TooDeep,
    #[error("the document has more than {MAX_ELEMENT_COUNT} elements")]
    TooManyElements,
    #[error("malformed XML in line {line_number}: {cause}")]
    Malformed { line_number: usize, cause: String },
}

/// Returns the root element of the document in `bytes`.
pub(crate) fn parse_document(bytes: &[u8]) -> Result<Element, XmlError> {
    let text = decode_text(bytes)?;
    let mut reader = Reader::from_str(&text);
    reader.config_mut().expand_empty_elements = true;
    let builder = TreeBuilder {
        text: &text,
        reader,
        open_elements: Vec::new(),
        root: None,
        header: None,
        namespaces: Namespaces::new(),
        element_count: 0,
    };
    builder.build_tree()
}

struct TreeBuilder<'a> {
    text: &'a str,
    reader: Reader<&'a [u8]>,
    open_elements: Vec<Element>,
    root: Option<Element>,
    /// An `AppHdr` that precedes `root`.
    header: Option<Element>,
    namespaces: Namespaces,
    element_count: usize,
}

impl TreeBuilder<'_> {
    fn build_tree(mut self) -> Result<Element, XmlError> {
        loop {
            match self.reader.read_event().map_err(|error| self.describe_error(error))? {
                Event::Start(tag) => self.open_element(&tag)?,
                Event::End(_) => self.close_element(),
                Event::Text(text) => self.append_text(&text.xml10_content())?,
                Event::CData(text) => self.append_text(&text.xml10_content())?,
                Event::GeneralRef(reference) => self.append_reference(&reference)?,
                Event::DocType(_) => return Err(XmlError::Dtd),
                Event::Decl(_) | Event::PI(_) | Event::Comment(_) | Event::Empty(_) => {}
                Event::Eof => {
                    let cause = "the document ends without a complete root element";
                    let root = self.root.take().ok_or_else(|| self.describe_error(cause))?;
                    let Some(header) = self.header else { return Ok(root) };
                    let mut envelope = Element::new("".into(), "Envelope");
                    envelope.children = vec![header, root];
                    return Ok(envelope);
                }
            }
        }
    }

    fn open_element(&mut self, tag: &BytesStart<'_>) -> Result<(), XmlError> {
        self.element_count += 1;
        if self.element_count > MAX_ELEMENT_COUNT {
            return Err(XmlError::TooManyElements);
        }
        if self.open_elements.len() == MAX_DEPTH {
            return Err(XmlError::TooDeep);
        }
        if tag.len() > MAX_TAG_BYTES {
            return Err(self.describe_error(format!("a tag exceeds {MAX_TAG_BYTES} bytes")));
        }
        // Some Swift interfaces store `AppHdr` and `Document` in a file without an envelope.
        if self.header.is_none() {
            self.header = self.root.take_if(|root| root.name == "AppHdr");
        }
        if self.root.is_some() {
            return Err(self.describe_error("the document has more than one root element"));
        }
        let mut currency = Default::default();
        for attribute in tag.attributes() {
            let attribute = attribute.map_err(|error| self.describe_error(error))?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0);
            let value = value.map_err(|error| self.describe_error(error))?;
            let depth = self.open_elements.len();
            match attribute.key.as_namespace_binding() {
                Some(PrefixDeclaration::Default) => {
                    self.namespaces.declare_prefix(depth, "", &value)
                }
                Some(PrefixDeclaration::Named(prefix)) => {
                    self.namespaces.declare_prefix(depth, prefix, &value);
                }
                None if attribute.key.into_inner() == "Ccy" => currency = value.trim_ascii().into(),
                None => {}
            }
        }
        let (name, prefix) = tag.name().decompose();
        let prefix = prefix.map_or("", |prefix| prefix.into_inner());
        let namespace = self.namespaces.resolve_prefix(prefix);
        let namespace = namespace
            .ok_or_else(|| self.describe_error(format!("the prefix {prefix:?} is not declared")))?;
        let mut element = Element::new(namespace, name.into_inner());
        element.currency = currency;
        self.open_elements.push(element);
        Ok(())
    }

    fn close_element(&mut self) {
        let mut element = self.open_elements.pop().expect("the reader matches each end tag");
        self.namespaces.close_scope(self.open_elements.len());
        element.children.shrink_to_fit();
        match self.open_elements.last_mut() {
            Some(parent) => parent.children.push(element),
            None => self.root = Some(element),
        }
    }

    fn append_text(&mut self, text: &str) -> Result<(), XmlError> {
        if let Some(character) = text.chars().find(|&character| !is_xml_character(character)) {
            return Err(self.describe_error(format!("the character {character:?} is not allowed")));
        }
        match self.open_elements.last_mut() {
            Some(element) => element.append_text(text),
            None if text.trim_ascii().is_empty() => {}
            None => return Err(self.describe_error("there is text outside the root element")),
        }
        Ok(())
    }

    fn append_reference(&mut self, reference: &BytesRef<'_>) -> Result<(), XmlError> {
        match reference.resolve_char_ref().map_err(|error| self.describe_error(error))? {
            Some(character) => self.append_text(character.encode_utf8(&mut [0; 4])),
            None => {
                let name = reference.xml10_content();
                let text = resolve_predefined_entity(&name);
                self.append_text(text.ok_or_else(|| XmlError::Entity(name.into()))?)
            }
        }
    }

    fn describe_error(&self, cause: impl ToString) -> XmlError {
        let read_bytes = self.text.bytes().take(self.reader.buffer_position() as usize);
        let line_number = 1 + read_bytes.filter(|&byte| byte == b'\n').count();
        XmlError::Malformed { line_number, cause: cause.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn namespaces_are_stored_once_for_each_declaration() {
        let [first, second] = ["a", "b"].map(|letter| letter.repeat(4000));
        let elements = "<p:e/><q:e/>".repeat(1000);
        let document = format!("<r xmlns:p='{first}'><s xmlns:q='{second}'>{elements}</s></r>");
        let root = parse_document(document.as_bytes()).unwrap();
        let namespaces = root.children[0].children.iter().map(|element| &element.namespace);
        assert!(namespaces.clone().zip([first, second].iter().cycle()).all(|(a, b)| **a == **b));
        assert_eq!(namespaces.map(|namespace| namespace.as_ptr()).collect::<HashSet<_>>().len(), 2);
    }

    #[test]
    fn declaration_ends_with_its_element() {
        let root = parse_document(b"<r xmlns='a'><s xmlns='b'/><t/></r>").unwrap();
        assert_eq!([0, 1].map(|index| &*root.children[index].namespace), ["b", "a"]);
        assert!(parse_document(b"<r><s xmlns:p='b'/><p:t/></r>").is_err());
    }
}
