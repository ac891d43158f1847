//! The elements around a message that change what its payments mean.

use crate::xml::Element;

/// An element with one of these in its name is a flag, as `IsPossibleDuplicate` is. A needless flag
/// only withholds a payment that resembles another, and a missed one pays twice.
const FLAG_NAME_PARTS: [&str; 2] = ["PssblDplct", "PossibleDuplicate"];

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
        let has_content = is_set || !element.children.is_empty();
        match element.name.as_str() {
            // The header of another message.
            "Rltd" => {}
            // `DuplicateHistory` is from Swift's Alliance Access (`DataPDU`), and `SnFPDMHistory` from
            // its store-and-forward service. An empty history is no flag.
            "DuplicateHistory" | "SnFPDMHistory" => self.is_flagged |= has_content,
            // Their presence is the flag: SWIFTNet Link's element, that of the application header
            // before head.001, and the trailers for a possible duplicate emission or message.
            "PDIndication" | "Dup" | "PDE" | "PDM" => self.is_flagged |= is_set || text.is_empty(),
            name if FLAG_NAME_PARTS.iter().any(|part| name.contains(part)) => {
                self.is_flagged |= has_content;
            }
            "CpyDplct" => {
                self.is_flagged |= has_content;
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
