//! The digest that tells a resend from another payment with the same id.
//!
//! It covers what the message says, parties included, and not what the directory made of it. The
//! chain therefore needs no names, and a resend is recognized after the directory has changed.
//! Digests are stored in the chain, so a change to this encoding would turn resends into conflicts.

use std::ops::Range;
use std::sync::Arc;

use sha2::{Digest, Sha256, block_api::compress256};
use zledger_types::{BankIdentifier, PaymentType, TransferId};

use crate::amount::Decimal;
use crate::spelling::Spelling;
use crate::xml::Element;

/// Children of a transaction that are hashed separately, or that a resend may renew.
const EXCLUDED_NAMES: [&str; 4] = ["PmtId", "IntrBkSttlmDt", "SttlmTmIndctn", "SplmtryData"];

/// A child of a transaction, encoded in each [`Spelling`]. Clones share the encodings.
#[derive(Clone, Debug)]
pub(crate) struct EncodedElement([Arc<str>; Spelling::ALL.len()]);

impl EncodedElement {
    pub fn new(element: &Element) -> Self {
        let mut texts = Vec::<Arc<str>>::new();
        Self(Spelling::ALL.map(|spelling| {
            let mut text = String::new();
            encode_element(spelling.convert_name("", &element.name), element, spelling, &mut text);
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

    /// Iterates over the spellings whose encodings of the content differ.
    pub fn list_spellings(&self) -> impl Iterator<Item = Spelling> {
        Spelling::ALL.into_iter().filter(|&spelling| {
            let index = spelling as usize;
            !(0..index).any(|other| self.0.iter().all(|it| Arc::ptr_eq(&it.0[other], &it.0[index])))
        })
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
    let (value, mut children) = spelling.convert_content((name, element));
    let (text, currency) = value.map_or(("", ""), |it| (it.get_text(), &it.currency));
    let normalized = match name {
        "BICFI" | "BIC" => text.parse::<BankIdentifier>().ok().map(String::from),
        _ if currency.is_empty() => None,
        _ => Decimal::parse(text).map(|decimal| decimal.to_string()),
    };
    let text = normalized.as_deref().unwrap_or(text);
    output.extend([name, "\0", currency, "\0", text, "\0"]);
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

const BLOCK_LENGTH: usize = 64;
/// The initial hash value of SHA-256, from FIPS 180-4.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Computes what a [`Digester`] does for some texts and then a decimal counter, from 0. It keeps
/// the padded last blocks, so that most results take one compression and no copy.
pub(crate) struct CountingDigester {
    /// The state after the whole blocks of the texts.
    state: [u32; 8],
    /// The number of bytes in those blocks.
    compressed_length: usize,
    /// The rest of the texts, the counter, and the padding.
    tail: [u8; 2 * BLOCK_LENGTH],
    /// The counter's position in `tail`.
    digits: Range<usize>,
    block_count: usize,
}

impl CountingDigester {
    pub fn new(texts: &[&str]) -> Self {
        let bytes = Vec::from_iter(texts.iter().flat_map(|text| text.bytes().chain([0])));
        let ((blocks, rest), mut state) = (bytes.as_chunks(), INITIAL_STATE);
        compress256(&mut state, blocks);
        let mut digester = Self {
            state,
            compressed_length: bytes.len() - rest.len(),
            tail: [0; 2 * BLOCK_LENGTH],
            digits: rest.len()..rest.len(),
            block_count: 0,
        };
        digester.tail[..rest.len()].copy_from_slice(rest);
        digester.append_zero();
        digester
    }

    /// Returns the first 16 bytes of the hash, and increments the counter.
    pub fn compute_next_digest(&mut self) -> [u8; 16] {
        let mut state = self.state;
        compress256(&mut state, &self.tail.as_chunks().0[..self.block_count]);
        self.increment_counter();
        let high = u64::from(state[0]) << 32 | u64::from(state[1]);
        let low = u64::from(state[2]) << 32 | u64::from(state[3]);
        (u128::from(high) << 64 | u128::from(low)).to_be_bytes()
    }

    fn increment_counter(&mut self) {
        for digit in self.tail[self.digits.clone()].iter_mut().rev() {
            if *digit != b'9' {
                *digit += 1;
                return;
            }
            *digit = b'0';
        }
        self.tail[self.digits.start] = b'1';
        self.append_zero();
    }

    /// Appends a digit to the counter, and moves the terminator and the padding.
    fn append_zero(&mut self) {
        let end = self.digits.end + 1;
        self.digits.end = end;
        self.tail[end..].fill(0);
        self.tail[end - 1..end + 2].copy_from_slice(&[b'0', 0, 0x80]);
        let bit_count = (8 * (self.compressed_length + end + 1) as u64).to_be_bytes();
        self.block_count = (end + 2 + bit_count.len()).div_ceil(BLOCK_LENGTH);
        let padded = &mut self.tail[..self.block_count * BLOCK_LENGTH];
        *padded.last_chunk_mut().expect("a block has more than 8 bytes") = bit_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_digester_agrees_with_the_digester_at_every_block_offset() {
        for length in 0..=2 * BLOCK_LENGTH {
            let text = "x".repeat(length);
            let mut counting = CountingDigester::new(&["MsgId", &text]);
            for index in 0..zledger_types::MAX_BATCH_SIZE {
                let mut digester = Digester::default();
                ["MsgId", &text, &index.to_string()]
                    .into_iter()
                    .for_each(|it| digester.add_text(it));
                assert_eq!(counting.compute_next_digest(), digester.finish(), "{length} {index}");
            }
        }
    }
}
