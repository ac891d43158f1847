//! The digest that tells a resend from another payment with the same id.
//!
//! It covers what the message says, parties included, and not what the directory made of it. The
//! chain therefore needs no names, and a resend is recognized after the directory has changed.
//! Digests are stored in the chain, so a change to this encoding would turn resends into conflicts.

use std::sync::Arc;

use sha2::{Digest, Sha256};
use zledger_types::{BankIdentifier, TransferId};

use crate::amount::Decimal;
use crate::xml::Element;

/// Children of a transaction that are hashed separately, or that a resend may renew.
const EXCLUDED_NAMES: [&str; 4] = ["PmtId", "IntrBkSttlmDt", "SttlmTmIndctn", "SplmtryData"];
/// The elements that version 03 of the schemas renamed: the parent, the old name and the new name.
const RENAMED_ELEMENTS: [[&str; 3]; 3] =
    [["FinInstnId", "BIC", "BICFI"], ["OrgId", "BICOrBEI", "AnyBIC"], ["ChrgsInf", "Pty", "Agt"]];

/// The names under which [`RENAMED_ELEMENTS`] are hashed.
#[derive(Clone, Copy)]
pub(crate) enum Spelling {
    /// Those of the message, as in every stored digest.
    Unchanged,
    Old,
    New,
}

impl Spelling {
    pub const ALL: [Self; 3] = [Self::Unchanged, Self::Old, Self::New];

    fn convert_name<'a>(self, parent: &str, name: &'a str) -> &'a str {
        let row = RENAMED_ELEMENTS.iter().find(|row| row[0] == parent && row[1..].contains(&name));
        match (self, row) {
            (Self::Old, Some([_, name, _])) | (Self::New, Some([_, _, name])) => name,
            _ => name,
        }
    }
}

/// A child of a transaction, encoded in each [`Spelling`]. Clones share the encodings.
#[derive(Clone, Debug)]
pub(crate) struct EncodedElement([Arc<str>; 3]);

impl EncodedElement {
    pub fn new(element: &Element) -> Self {
        let texts = Spelling::ALL.map(|spelling| {
            let mut text = String::new();
            encode_element(&element.name, element, spelling, &mut text);
            text
        });
        let unchanged = Arc::<str>::from(texts[0].as_str());
        Self(texts.map(|text| if *text == *unchanged { unchanged.clone() } else { text.into() }))
    }

    fn get_name(&self) -> &str {
        self.0[0].split('\0').next().unwrap_or_default()
    }
}

/// What a digest covers of a transaction besides its ids and its date.
#[derive(Debug)]
pub(crate) struct Content(Vec<EncodedElement>);

impl Content {
    /// `group_agents` are the group header's agents that apply to `transaction`.
    pub fn new(transaction: &Element, group_agents: impl Iterator<Item = EncodedElement>) -> Self {
        let children = transaction.children.iter();
        let children = children.filter(|child| !EXCLUDED_NAMES.contains(&child.name.as_str()));
        let mut elements: Vec<_> = children.map(EncodedElement::new).chain(group_agents).collect();
        elements.sort_by(|left, right| left.get_name().cmp(right.get_name()));
        Self(elements)
    }

    /// Hashes the content with the transfer `id` and `texts`.
    pub fn compute_digest<'a>(
        &self,
        id: TransferId,
        texts: impl IntoIterator<Item = &'a str>,
        spelling: Spelling,
    ) -> [u8; 8] {
        let mut digester = Digester::default();
        digester.0.update(id.0);
        texts.into_iter().for_each(|text| digester.add_text(text));
        self.0.iter().for_each(|element| digester.0.update(&*element.0[spelling as usize]));
        digester.add_text("");
        digester.finish()
    }
}

/// Appends `element` under `name`, with its children in the order of their names, and with one
/// form for each amount and BIC. Each text has a terminator, which XML text cannot contain.
fn encode_element(name: &str, element: &Element, spelling: Spelling, output: &mut String) {
    let text = element.get_text();
    let normalized = match name {
        "BICFI" | "BIC" => text.parse::<BankIdentifier>().ok().map(String::from),
        _ if element.currency.is_empty() => None,
        _ => Decimal::parse(text).map(|decimal| decimal.to_string()),
    };
    let text = normalized.as_deref().unwrap_or(text);
    output.extend([name, "\0", &element.currency, "\0", text, "\0"]);
    let children = element.children.iter();
    let mut children: Vec<_> =
        children.map(|child| (spelling.convert_name(name, &child.name), child)).collect();
    children.sort_by_key(|&(name, _)| name);
    children.into_iter().for_each(|(name, child)| encode_element(name, child, spelling, output));
    output.push('\0');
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

/// Returns what a summary keeps of `id`.
pub(crate) fn compute_id_digest(id: &str) -> [u8; 4] {
    let mut digester = Digester::default();
    digester.add_text(id);
    digester.finish()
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
}
