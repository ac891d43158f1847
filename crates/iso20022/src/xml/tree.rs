//! A parsed element, and lookups that refuse ambiguity.

use std::rc::Rc;

use compact_str::CompactString;

use crate::{ReasonCode, StatusReason};

/// An element. Lookups use local names only.
#[derive(Debug)]
pub(crate) struct Element {
    pub namespace: Rc<str>,
    pub name: CompactString,
    /// The `Ccy` attribute, which is the only one that the schemas have. Empty if absent.
    pub currency: CompactString,
    pub children: Vec<Element>,
    text: CompactString,
    /// Whether the document has any text in it, which may be only white space.
    pub(super) has_text: bool,
}

impl Element {
    pub(super) fn new(namespace: Rc<str>, name: &str) -> Self {
        let (currency, children, text, has_text) = Default::default();
        Self { namespace, name: name.into(), currency, children, text, has_text }
    }

    pub(super) fn append_text(&mut self, text: &str) {
        self.has_text |= !text.is_empty();
        self.text.push_str(if self.text.is_empty() { text.trim_ascii_start() } else { text });
    }

    /// Returns the text without surrounding white space.
    pub fn get_text(&self) -> &str {
        self.text.trim_ascii_end()
    }

    /// Returns the text of an element that must have no children.
    pub fn get_value(&self) -> Result<&str, StatusReason> {
        let detail = || format!("{} contains elements; expected text", self.name);
        let value = self.children.is_empty().then(|| self.get_text());
        value.ok_or_else(|| ReasonCode::InvalidFileFormat.with_detail(detail()))
    }

    /// Returns the total length of the names and values in the subtree.
    pub fn compute_size(&self) -> usize {
        let children_size: usize = self.children.iter().map(Self::compute_size).sum();
        1 + self.name.len() + self.currency.len() + self.text.len() + children_size
    }

    pub fn list_children<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Self> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// Follows `path`, whose steps are separated by `/` and must each match at most one element.
    pub fn find_element(&self, path: &str) -> Result<Option<&Self>, StatusReason> {
        let mut element = self;
        for name in path.split('/') {
            let mut matches = element.list_children(name);
            let Some(child) = matches.next() else { return Ok(None) };
            if matches.next().is_some() {
                let detail = format!("{} has more than one {name}", element.name);
                return Err(ReasonCode::InvalidFileFormat.with_detail(detail));
            }
            element = child;
        }
        Ok(Some(element))
    }

    /// Like [`Self::find_element`], for a mandatory element.
    pub fn require_element(&self, path: &str) -> Result<&Self, StatusReason> {
        self.find_element(path)?.ok_or_else(|| self.describe_absence(path))
    }

    /// Returns the text at `path`. An empty element counts as absent.
    pub fn find_text(&self, path: &str) -> Result<Option<&str>, StatusReason> {
        let text = self.find_element(path)?.map(Self::get_value).transpose()?;
        Ok(text.filter(|text| !text.is_empty()))
    }

    pub fn describe_absence(&self, path: &str) -> StatusReason {
        ReasonCode::InvalidFileFormat.with_detail(format!("{} has no {path}", self.name))
    }
}
