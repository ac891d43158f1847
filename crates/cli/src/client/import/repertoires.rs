//! Recognizes a text that was saved in an encoding which lacks some of its characters.
//!
//! Programs differ in what they write for such a character: `?`, `_`, a similar character, a
//! transliteration, an escape sequence or nothing. All of them keep the characters that the encoding
//! has. So a character can become any text, but only if an encoding that has the result lacks it.

use unicode_normalization::UnicodeNormalization;

use super::encodings::list_encodings;

/// A bit set of the encodings that have every character of a text. Bit 0 is ASCII.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EncodingSet(u64);

impl EncodingSet {
    pub fn compute_for(text: &str) -> Self {
        if text.is_ascii() {
            return Self(u64::MAX);
        }
        let encodings = list_encodings().zip(1..).filter(|(it, _)| !it.encode(text).2);
        Self(encodings.map(|(_, index)| 1 << index).sum())
    }
}

/// A text and the encodings that have it.
pub type EncodableText<'a> = (&'a str, EncodingSet);

/// Returns whether saving `original` in an encoding that lacks one of its characters can give `saved`.
pub fn can_lose_characters(original: EncodableText, saved: EncodableText) -> bool {
    let lossy_bits = saved.1.0 & !original.1.0;
    let (original, saved) = (original.0, saved.0);
    // This rules out most pairs without an allocation.
    let mut saved_bytes = saved.bytes();
    let mut digits = original.bytes().filter(u8::is_ascii_digit);
    if lossy_bits == 0 || !digits.all(|digit| saved_bytes.any(|it| it == digit)) {
        return false;
    }
    let saved = fold_text(saved);
    // Some programs compose accents before they encode.
    [original.to_owned(), original.nfc().collect()].iter().any(|original| {
        let compute_bits = |it: char| EncodingSet::compute_for(it.encode_utf8(&mut [0; 4])).0;
        let characters: Vec<_> = original.chars().map(|it| (it, compute_bits(it))).collect();
        let mut bits = (0..=list_encodings().count()).map(|index| lossy_bits & (1 << index));
        bits.any(|bit| {
            let runs = characters.split(|(_, bits)| bits & bit == 0);
            let runs = runs.map(|run| fold_text(&String::from_iter(run.iter().map(|it| it.0))));
            bit != 0 && has_runs(&saved, &Vec::from_iter(runs))
        })
    })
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
