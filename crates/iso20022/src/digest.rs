//! The digest that tells a resend from another payment with the same id.
//!
//! It covers what the message says, parties included, and not what the directory made of it. The
//! chain therefore needs no names, and a resend is recognized after the directory has changed.
//! Digests are stored in the chain, so a change to this encoding would turn resends into conflicts.

use sha2::{Digest, Sha256};
use zledger_types::{BankIdentifier, TransferId};

use crate::amount::Decimal;
use crate::xml::Element;

/// Children of a transaction that are hashed separately, or that a resend may renew.
const EXCLUDED_NAMES: [&str; 6] =
    ["PmtId", "InstgAgt", "InstdAgt", "IntrBkSttlmDt", "SttlmTmIndctn", "SplmtryData"];

/// Hashes `transaction`, whose effective instructing and instructed agents are `agents`. The
/// `settlement_date` is given if it can be all that distinguishes two payments.
pub(crate) fn compute_digest(
    id: TransferId,
    end_to_end_id: &str,
    transaction: &Element,
    agents: [Option<&Element>; 2],
    settlement_date: Option<&str>,
) -> [u8; 8] {
    let mut digester = Digester::default();
    digester.0.update(id.0);
    digester.add_text(end_to_end_id);
    settlement_date.into_iter().for_each(|date| digester.add_text(date));
    let children = transaction.children.iter();
    let content = children.filter(|child| !EXCLUDED_NAMES.contains(&child.name.as_str()));
    digester.add_elements(content.chain(agents.into_iter().flatten()));
    digester.finish()
}

/// Returns a digest that covers `digest` and `values`, and equals `digest` if there are none.
pub(crate) fn extend_digest<'a>(digest: [u8; 8], values: impl Iterator<Item = &'a str>) -> [u8; 8] {
    values.fold(digest, |digest, value| {
        let mut digester = Digester::default();
        digester.0.update(digest);
        digester.add_text(value);
        digester.finish()
    })
}

/// SHA-256 over an unambiguous encoding.
#[derive(Default)]
pub(crate) struct Digester(Sha256);

impl Digester {
    /// Adds `text` and a terminator, which XML text cannot contain.
    pub fn add_text(&mut self, text: &str) {
        self.0.update(text);
        self.0.update([0]);
    }

    /// Returns the first `LENGTH` bytes of the hash.
    pub fn finish<const LENGTH: usize>(self) -> [u8; LENGTH] {
        *self.0.finalize().first_chunk().expect("LENGTH is at most 32")
    }

    /// Adds `elements` in the order of their names, with one spelling for each amount and BIC.
    fn add_elements<'a>(&mut self, elements: impl Iterator<Item = &'a Element>) {
        let mut elements: Vec<_> = elements.collect();
        elements.sort_by_key(|element| &element.name);
        for element in elements {
            let text = element.get_text();
            let normalized = match element.name.as_str() {
                "BICFI" | "BIC" => text.parse::<BankIdentifier>().ok().map(String::from),
                _ if element.currency.is_empty() => None,
                _ => Decimal::parse(text).map(|decimal| decimal.to_string()),
            };
            self.add_text(&element.name);
            self.add_text(&element.currency);
            self.add_text(normalized.as_deref().unwrap_or(text));
            self.add_elements(element.children.iter());
        }
        self.add_text("");
    }
}
