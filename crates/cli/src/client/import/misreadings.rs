//! Recognizes UTF-8 that a program read in a legacy encoding, losing the bytes that it cannot decode.
//!
//! Decoders differ in how many bytes an error consumes, and in what they write for them. The other
//! bytes survive, so encoding the result and reading it as UTF-8 *recovers* a part of the original.

use std::collections::BTreeSet;

use encoding_rs::UTF_8;

use super::encodings::list_encodings;

/// The significant characters of a text, in sorted order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Characters {
    ascii: Vec<char>,
    pub non_ascii: Vec<char>,
}

impl Characters {
    pub fn new(text: &str) -> Self {
        let mut ascii = Vec::from_iter(text.chars().filter(char::is_ascii_alphanumeric));
        let mut non_ascii =
            Vec::from_iter(text.chars().filter(|&it| !it.is_ascii() && !is_lost(it)));
        ascii.sort_unstable();
        non_ascii.sort_unstable();
        Self { ascii, non_ascii }
    }

    /// Returns whether `recovered` has at least a third of these characters outside ASCII, and the
    /// ASCII ones but for one after each lost character, which its error can consume. Any text can
    /// recover one character by chance, so then all ASCII must be equal.
    pub fn is_original_of(&self, recovered: &Self) -> bool {
        let lost_count = count_missing(&self.non_ascii, &recovered.non_ascii);
        3 * lost_count <= 2 * self.non_ascii.len()
            && match self.non_ascii.len() - lost_count {
                0 => false,
                1 => self.ascii == recovered.ascii,
                _ => count_missing(&self.ascii, &recovered.ascii) <= lost_count,
            }
    }
}

/// Returns what each encoding in which `text` can have been misread recovers outside ASCII.
pub fn list_recoveries(text: &str) -> BTreeSet<Characters> {
    let (text, mut recoveries) = (text.replace(is_lost, "?"), BTreeSet::new());
    if text.is_ascii() {
        return recoveries;
    }
    for encoding in list_encodings().filter(|&it| it != UTF_8) {
        let (bytes, _, has_unmappable) = encoding.encode(&text);
        if !has_unmappable {
            recoveries.insert(Characters::new(&String::from_utf8_lossy(&bytes)));
        }
    }
    recoveries.retain(|it| !it.non_ascii.is_empty());
    recoveries
}

/// Returns whether a decoder can write `character` for bytes that it has no character for.
fn is_lost(character: char) -> bool {
    matches!(character, '\u{e000}'..='\u{f8ff}' | char::REPLACEMENT_CHARACTER)
}

/// Returns the number of `expected` characters that `actual` lacks. Both are sorted.
fn count_missing(expected: &[char], actual: &[char]) -> usize {
    let mut actual = actual.iter().peekable();
    let is_missing = |&character: &&char| {
        while actual.next_if(|&it| it < character).is_some() {}
        actual.next_if_eq(&character).is_none()
    };
    expected.iter().filter(is_missing).count()
}
