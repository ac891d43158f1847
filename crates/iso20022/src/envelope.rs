//! The elements around a message that change what its payments mean.

use crate::xml::Element;

/// What `AppHdr`, a network's own header, or the group header says about a message.
#[derive(Default)]
pub(crate) struct Envelope<'a> {
    /// Whether the message may have been sent before.
    pub is_flagged: bool,
    /// Whether the message is a copy, for information, of one that was sent to another party.
    pub is_copy: bool,
    /// Each `BizPrcgDt`.
    pub processing_dates: Vec<&'a Element>,
}

impl<'a> Envelope<'a> {
    /// Reads the document `root`, apart from the transactions of its `message`.
    pub fn read(root: &'a Element, message: &'a Element) -> Self {
        let mut envelope = Self::default();
        envelope.visit_element(root, message);
        envelope
    }

    fn visit_element(&mut self, element: &'a Element, message: &'a Element) {
        let text = element.get_text();
        let is_set = !text.is_empty() && text != "0" && !text.eq_ignore_ascii_case("false");
        match element.name.as_str() {
            // The header of another message.
            "Rltd" => {}
            // `IsPossibleDuplicate` and `DuplicateHistory` are from Swift's Alliance Access (`DataPDU`).
            "PssblDplct" | "PossibleDuplicate" | "IsPossibleDuplicate" => self.is_flagged |= is_set,
            "DuplicateHistory" => self.is_flagged |= is_set || !element.children.is_empty(),
            // In SWIFTNet Link, its presence is the flag: it is empty or has an `EmissionList`.
            "PDIndication" => self.is_flagged |= is_set || text.is_empty(),
            "CpyDplct" if is_set => {
                self.is_flagged = true;
                self.is_copy |= matches!(text, "COPY" | "CODU");
            }
            "BizPrcgDt" if is_set => self.processing_dates.push(element),
            _ if std::ptr::eq(element, message) => {
                element
                    .list_children("GrpHdr")
                    .for_each(|element| self.visit_element(element, message));
            }
            _ => element.children.iter().for_each(|child| self.visit_element(child, message)),
        }
    }
}
