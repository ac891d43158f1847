//! Recognizes a text that was saved in an encoding which lacks some of its characters.
//!
//! Programs differ in what they write for such a character: `?`, `_`, a similar character, a
//! transliteration, an escape sequence or nothing. All of them keep the characters that the encoding
//! has. So a character outside ASCII that the saved text does not have can have become any ASCII text
//! or symbol, whatever the encoding was. Other letters outside ASCII also distinguish two payments, so
//! they count as a replacement only if a known encoding has the saved text and lacks the character.

use std::{cell::RefCell, collections::HashMap};

use unicode_normalization::UnicodeNormalization;

use super::encodings::list_encodings;

/// In a bit set of encodings, bit 0 is ASCII, and this one stands for every unlisted encoding.
const UNLISTED_ENCODING: u64 = 1 << 63;

/// Every encoding with Chinese characters has these, so `十一月` never becomes `一月`.
const CHINESE_NUMERALS: &str = "一二三四五六七八九十０１２３４５６７８９";

struct Character {
    value: char,
    /// The bit set of the encodings that are known to have `value`.
    encodings: u64,
    /// The Bloom filter of the folded `value`.
    filter: u128,
}

/// A text with what its comparisons need, so that most of them take only a few bit operations.
pub struct EncodableText {
    /// The characters as given, and composed if that differs, as some programs do before they encode.
    forms: Vec<Vec<Character>>,
    folded: String,
    /// The bit set of the listed encodings that have the whole text.
    encodings: u64,
    /// The Bloom filter of `folded`.
    filter: u128,
    /// The Bloom filter of the characters of `folded` outside ASCII.
    non_ascii_filter: u128,
}

impl EncodableText {
    pub fn new(text: &str) -> Self {
        let create_character = |value: char| Character {
            value,
            encodings: get_encodings(value),
            filter: compute_filter(fold_text(value.encode_utf8(&mut [0; 4])).chars()),
        };
        let mut forms = vec![Vec::from_iter(text.chars().map(create_character))];
        if !text.nfc().eq(text.chars()) {
            forms.push(text.nfc().map(create_character).collect());
        }
        let folded = fold_text(text);
        Self {
            encodings: forms[0].iter().fold(!UNLISTED_ENCODING, |bits, it| bits & it.encodings),
            filter: compute_filter(folded.chars()),
            non_ascii_filter: compute_filter(folded.chars().filter(|it| !it.is_ascii())),
            forms,
            folded,
        }
    }

    /// Returns whether saving the text in an encoding that lacks one of its characters can give `saved`.
    pub fn can_lose_characters(&self, saved: &Self) -> bool {
        let mut encodings = saved.encodings & !self.encodings;
        if saved.non_ascii_filter & !self.filter == 0 {
            encodings |= UNLISTED_ENCODING;
        }
        encodings != 0 && self.forms.iter().any(|it| self.can_save_form(it, saved, encodings))
    }

    /// Returns whether `saved` has a letter or a number outside ASCII that is not from this text.
    fn lacks_characters_of(&self, saved: &Self) -> bool {
        let is_new_number = |it: &Character| {
            !it.value.is_ascii() && it.value.is_numeric() && !self.has_character(it.value)
        };
        !is_subsequence(saved.folded.chars().filter(|it| !it.is_ascii()), &self.folded)
            || saved.forms[0].iter().any(is_new_number)
    }

    fn has_character(&self, value: char) -> bool {
        self.forms.iter().flatten().any(|it| it.value == value)
    }

    fn can_save_form(&self, form: &[Character], saved: &Self, mut encodings: u64) -> bool {
        for character in form {
            if character.filter & !saved.filter != 0 {
                encodings &= !character.encodings;
                if encodings == 0 {
                    return false;
                }
            }
        }
        let digits = form.iter().map(|it| it.value).filter(char::is_ascii_digit);
        if !is_subsequence(digits, &saved.folded) {
            return false;
        }
        let mut bits = (0..u64::BITS).map(|index| encodings & (1 << index)).filter(|&it| it != 0);
        bits.any(|bit| {
            if bit == UNLISTED_ENCODING && self.lacks_characters_of(saved) {
                return false;
            }
            let runs = form.split(|it| it.encodings & bit == 0 && !saved.has_character(it.value));
            let runs = runs.map(|run| fold_text(&String::from_iter(run.iter().map(|it| it.value))));
            has_runs(&saved.folded, &Vec::from_iter(runs))
        })
    }
}

/// Returns the bit set of the encodings that are known to have `character`.
fn get_encodings(character: char) -> u64 {
    thread_local! {
        /// The encoders of Chinese characters search their tables linearly.
        static CACHE: RefCell<HashMap<char, u64>> = RefCell::default();
    }
    if character.is_ascii() {
        return u64::MAX;
    }
    let compute_bits = || {
        let text = character.to_string();
        let encodings = list_encodings().zip(1..).filter(|(it, _)| !it.encode(&text).2);
        let bits: u64 = encodings.map(|(_, index)| 1 << index).sum();
        if CHINESE_NUMERALS.contains(character) { bits | UNLISTED_ENCODING } else { bits }
    };
    CACHE.with_borrow_mut(|cache| *cache.entry(character).or_insert_with(compute_bits))
}

fn compute_filter(characters: impl Iterator<Item = char>) -> u128 {
    characters.fold(0, |filter, it| filter | 1 << (u32::from(it) % 127))
}

fn is_subsequence(mut characters: impl Iterator<Item = char>, text: &str) -> bool {
    let mut rest = text.chars();
    characters.all(|character| rest.any(|it| it == character))
}

/// Removes case, accents, white space and punctuation.
pub fn fold_text(text: &str) -> String {
    let letters = text.nfkd().filter(|character| character.is_alphanumeric());
    letters.flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
}

/// Returns whether `text` consists of two or more `runs`, with any text between each two.
fn has_runs(text: &str, runs: &[String]) -> bool {
    let [first, middle @ .., last] = runs else { return false };
    let rest = text.strip_prefix(first).and_then(|it| it.strip_suffix(last));
    middle.iter().fold(rest, |rest, run| Some(rest?.split_once(run)?.1)).is_some()
}
