//! A parsed element, and lookups that refuse ambiguity.

use std::rc::Rc;

use compact_str::CompactString;

use crate::{ReasonCode, StatusReason};

/// An element. Lookups use local names only.
#[derive(Clone, Debug)]
pub(crate) struct Element {
    pub namespace: Rc<str>,
    pub name: CompactString,
    /// The `Ccy` attribute, which is the only one that the schemas have. Empty if absent.
    pub currency: CompactString,
    pub children: Vec<Element>,
    text: CompactString,
}

impl Element {
    pub(super) fn new(namespace: Rc<str>, name: &str) -> Self {
        let (currency, children, text) = Default::default();
        Self { namespace, name: name.into(), currency, children, text }
    }

    pub(super) fn append_text(&mut self, text: &str) {
        self.text.push_str(text);
    }

    /// Returns the text without surrounding white space.
    pub fn get_text(&self) -> &str {
        self.text.trim_ascii()
    }

    /// Returns the text with its surrounding white space, unless that is indentation: it has a line
    /// break, or is beside a child. Receivers join consecutive `Ustrd`, so those keep all of it.
    pub fn get_untrimmed_text(&self) -> &str {
        let (text, trimmed) = (self.text.as_str(), self.get_text());
        if !self.children.is_empty() {
            return trimmed;
        }
        if self.name == "Ustrd" || trimmed.is_empty() {
            // The schemas accept white space as a text, but not an empty one.
            return if trimmed.is_empty() && text.contains('\n') { " " } else { text };
        }
        let (start, end) =
            (text.len() - text.trim_ascii_start().len(), text.trim_ascii_end().len());
        let start = if text[..start].contains('\n') { start } else { 0 };
        &text[start..if text[end..].contains('\n') { end } else { text.len() }]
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
        1 + self.name.len() + self.currency.len() + self.get_text().len() + children_size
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
