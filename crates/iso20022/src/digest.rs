//! The digest that tells a resend from another payment with the same id.
//!
//! It covers what the message says, parties included, and not what the directory made of it. The
//! chain therefore needs no names, and a resend is recognized after the directory has changed.
//! Digests are stored in the chain, so a change to this encoding would turn resends into conflicts.

use std::sync::Arc;

use sha2::{Digest, Sha256};
use zledger_types::{BankIdentifier, PaymentType, TransferId};

use crate::amount::Decimal;
use crate::canonical_form::CanonicalForm;
use crate::xml::Element;

/// Children of a transaction that are hashed separately, or that a resend may renew.
const EXCLUDED_NAMES: [&str; 4] = ["PmtId", "IntrBkSttlmDt", "SttlmTmIndctn", "SplmtryData"];

/// A child of a transaction, encoded in each [`CanonicalForm`]. Clones share the encodings.
#[derive(Clone, Debug)]
pub(crate) struct EncodedElement([Arc<str>; CanonicalForm::ALL.len()]);

impl EncodedElement {
    pub fn new(element: &Element) -> Self {
        let mut texts = Vec::<Arc<str>>::new();
        Self(CanonicalForm::ALL.map(|canonical_form| {
            let mut text = String::new();
            encode_element(
                canonical_form.convert_name("", &element.name),
                element,
                canonical_form,
                &mut text,
            );
            let text =
                texts.iter().find(|it| ***it == *text).cloned().unwrap_or_else(|| text.into());
            texts.push(text.clone());
            text
        }))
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

    /// Iterates over the canonical forms whose encodings of the content differ.
    pub fn list_canonical_forms(&self) -> impl Iterator<Item = CanonicalForm> {
        CanonicalForm::ALL.into_iter().filter(|&canonical_form| {
            let index = canonical_form as usize;
            !(0..index).any(|other| self.0.iter().all(|it| Arc::ptr_eq(&it.0[other], &it.0[index])))
        })
    }

    /// Hashes the content with the transfer `id` and `texts`.
    pub fn compute_digest<'a>(
        &self,
        id: TransferId,
        texts: impl IntoIterator<Item = &'a str>,
        canonical_form: CanonicalForm,
    ) -> [u8; 8] {
        let mut digester = Digester::default();
        digester.0.update(id.0);
        texts.into_iter().for_each(|text| digester.add_text(text));
        self.0.iter().for_each(|element| digester.0.update(&*element.0[canonical_form as usize]));
        digester.add_text("");
        digester.finish()
    }
}

/// Appends `element` under `name`, with its children in the order of their names, and with one
/// form for each amount and BIC. Each text has a terminator, which XML text cannot contain.
fn encode_element(
    name: &str,
    element: &Element,
    canonical_form: CanonicalForm,
    output: &mut String,
) {
    let (value, mut children) = canonical_form.convert_content((name, element));
    let (text, currency) = value.map_or(("", ""), |it| (it.get_text(), &it.currency));
    let normalized = match name {
        "BICFI" | "BIC" => text.parse::<BankIdentifier>().ok().map(String::from),
        _ if currency.is_empty() => None,
        _ => Decimal::parse(text).map(|decimal| decimal.to_string()),
    };
    let text = normalized.as_deref().unwrap_or(text);
    output.extend([name, "\0", currency, "\0", text, "\0"]);
    children.sort_by_key(|&(name, _)| name);
    children
        .into_iter()
        .for_each(|(name, child)| encode_element(name, child, canonical_form, output));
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

/// Returns [`PaymentOrigin::message_digest`](zledger_types::PaymentOrigin::message_digest).
pub(crate) fn compute_message_digest(payment_type: PaymentType, message_id: &str) -> [u8; 8] {
    let mut digester = Digester::default();
    digester.add_text(payment_type.as_str());
    digester.add_text(message_id);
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
