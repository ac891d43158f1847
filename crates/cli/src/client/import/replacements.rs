//! Recognizes a text whose characters outside ASCII were each replaced by a few others.

use unicode_normalization::UnicodeNormalization;

use super::repertoires::{compute_filter, compute_pair_filter};

/// A wrong decoder makes one character of each byte of a UTF-8 sequence.
const MAX_REPLACEMENT_LENGTH: usize = 4;

/// Omits white space, leading zeros, and ASCII punctuation other than `?`.
pub fn list_significant_characters(reference: &str) -> impl Iterator<Item = char> {
    let is_significant =
        |it: &char| *it == '?' || !(it.is_whitespace() || it.is_ascii_punctuation());
    reference.nfc().filter(is_significant).skip_while(|&it| it == '0')
}

/// Returns whether `character` is `?`, or a Latin letter or a symbol outside ASCII.
pub fn is_latin_or_symbol(character: char) -> bool {
    matches!(character, '?' | '\u{80}'..='\u{36f}' | '\u{1e00}'..='\u{1eff}')
        || !character.is_alphanumeric()
}

/// Rules out most pairs of texts for [`are_similar`] with a few bit operations.
#[derive(Clone, Copy, Default)]
pub struct Signature {
    /// The Bloom filters of all characters, and of all pairs of adjacent ones.
    filters: [u128; 2],
    /// The same without the characters that can be lost, which are Latin letters and symbols.
    letter_filters: [u128; 2],
    /// The number of characters that can replace a letter of another script.
    replacement_count: u32,
}

impl Signature {
    pub fn new(reference: &str, distrusts_all_scripts: bool) -> Self {
        let (mut signature, mut previous) = (Self::default(), None);
        for character in list_significant_characters(reference) {
            let is_letter = !is_latin_or_symbol(character);
            let value = character.to_uppercase().next().unwrap_or(character);
            let filter = compute_filter([value].into_iter());
            signature.filters[0] |= filter;
            signature.letter_filters[0] |= if is_letter { filter } else { 0 };
            if let Some((left, is_left_letter)) = previous.replace((value, is_letter)) {
                let filter = compute_pair_filter((left, value));
                signature.filters[1] |= filter;
                signature.letter_filters[1] |= if is_left_letter && is_letter { filter } else { 0 };
            }
            let is_replacement = !is_letter || (distrusts_all_scripts && !character.is_ascii());
            signature.replacement_count += u32::from(is_replacement);
        }
        signature
    }

    pub fn may_be_similar(&self, other: &Self) -> bool {
        self.may_be_saved_as(other) || other.may_be_saved_as(self)
    }

    /// Each replaced letter needs a replacement, and is part of two pairs.
    fn may_be_saved_as(&self, saved: &Self) -> bool {
        let count_lost = |it: usize| (self.letter_filters[it] & !saved.filters[it]).count_ones();
        count_lost(1) <= 2 * saved.replacement_count && count_lost(0) <= saved.replacement_count
    }
}

/// Returns whether either text can be saved as the other.
pub fn are_similar(left: &str, right: &str, distrusts_all_scripts: bool) -> bool {
    let [left, right] = [left, right].map(|it| Vec::from_iter(list_significant_characters(it)));
    can_be_saved_as(&left, &right, distrusts_all_scripts)
        || can_be_saved_as(&right, &left, distrusts_all_scripts)
}

/// Returns whether replacing characters of `original` that are not ASCII can give `saved`.
fn can_be_saved_as(original: &[char], saved: &[char], distrusts_all_scripts: bool) -> bool {
    // The lengths of the prefixes of `saved` that match the characters so far, in sorted order.
    let (mut lengths, mut next_lengths) = (vec![0], Vec::new());
    for &character in original {
        let can_become_ascii = is_latin_or_symbol(character);
        let is_replacement = |it: char| match it {
            _ if character.is_ascii_alphanumeric() || it.is_ascii_digit() => false,
            'A'..='Z' | 'a'..='z' => can_become_ascii,
            _ => can_become_ascii || distrusts_all_scripts || is_latin_or_symbol(it),
        };
        for start in lengths.drain(..) {
            let rest = &saved[start..];
            let replacement = rest.iter().take(MAX_REPLACEMENT_LENGTH);
            let max_length = replacement.take_while(|&&it| is_replacement(it)).count();
            let is_kept =
                rest.first().is_some_and(|it| it.to_uppercase().eq(character.to_uppercase()));
            let min_end = start + usize::from(!can_become_ascii);
            let new_end = next_lengths.last().map_or(0, |end| end + 1);
            next_lengths.extend(min_end.max(new_end)..=start + max_length.max(is_kept.into()));
        }
        if next_lengths.is_empty() {
            return false;
        }
        std::mem::swap(&mut lengths, &mut next_lengths);
    }
    lengths.last() == Some(&saved.len())
}
