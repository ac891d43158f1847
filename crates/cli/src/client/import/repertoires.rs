//! Recognizes a text that was saved in an encoding which lacks some of its characters.
//!
//! Programs differ in what they write for such a character: `?`, `_`, a similar character, a
//! transliteration, an escape sequence or nothing. All of them keep the characters that the encoding
//! has. So a character outside ASCII that the saved text does not have can have become any ASCII text
//! or symbol, whatever the encoding was. Other letters outside ASCII also distinguish two payments, so
//! they count as a replacement only if a known encoding has the saved text and lacks the character.
//! The known encodings include the national standards that the listed ones extend.

use std::{cell::RefCell, collections::HashMap};

use encoding_rs::{BIG5, EUC_KR, Encoding, GBK, SHIFT_JIS};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::encodings::list_encodings;

/// In a bit set of encodings, bit 0 is ASCII, and this one stands for every unlisted encoding.
const UNLISTED_ENCODING: u64 = 1 << 63;

/// The bit of any extension of the standards. It has every character but the rare ideographs, which
/// no standard has, and of those it has the ones in the saved text.
const EXTENDED_ENCODING: u64 = 1 << 62;
/// The bits of [`STANDARDS`].
const FIRST_STANDARD_BIT: usize = 58;
const STANDARD_ENCODINGS: u64 = 0b1111 << FIRST_STANDARD_BIT;

/// Selects the codes with two bytes that a national standard has.
type CodeFilter = fn(u16) -> bool;

/// JIS X 0208, GB 2312, KS X 1001 and Big5, each as a part of a listed encoding.
static STANDARDS: [(&Encoding, CodeFilter); 4] = [
    (SHIFT_JIS, |code| matches!(code >> 8, 0x81..=0x84 | 0x88..=0xea)),
    (GBK, is_euc_code),
    (EUC_KR, is_euc_code),
    (BIG5, |code| matches!(code, 0xa140..=0xa3bf | 0xa440..=0xc67e | 0xc940..=0xf9d5)),
];

/// Every encoding with Chinese characters has these, so `十一月` never becomes `一月`.
const CHINESE_NUMERALS: &str = "一二三四五六七八九十０１２３４５６７８９";

struct Character {
    value: char,
    /// The bit set of the encodings that are known to have `value`.
    encodings: u64,
    /// The Bloom filter of the folded `value`.
    filter: u128,
    /// The Bloom filter of the pair of the previous folded character and the first one of `value`.
    pair_filter: u128,
    /// The bit set of the encodings that have every character from that previous one to this one.
    pair_encodings: u64,
}

/// A text with what its comparisons need, so that most of them take only a few bit operations.
pub struct EncodableText {
    /// The characters as given, and composed if that differs, as some programs do before they encode.
    forms: Vec<Vec<Character>>,
    folded: String,
    /// The bit set of the listed encodings that have the whole text.
    encodings: u64,
    /// `encodings`, and those in which the text can have been saved, although they lack a character.
    saved_encodings: u64,
    /// The Bloom filter of `folded`.
    filter: u128,
    /// The Bloom filter of the pairs of adjacent characters of `folded`.
    pair_filter: u128,
    /// The Bloom filter of the characters of `folded` outside ASCII.
    non_ascii_filter: u128,
}

impl EncodableText {
    pub fn new(text: &str) -> Self {
        let mut forms = vec![create_form(text.chars())];
        if !text.nfc().eq(text.chars()) {
            forms.push(create_form(text.nfc()));
        }
        let folded = fold_text(text);
        let encodings = forms[0].iter().fold(!UNLISTED_ENCODING, |bits, it| bits & it.encodings);
        // Programs map the symbols of a standard to different characters, as `～` and `〜`.
        let letters = forms[0].iter().filter(|it| it.value.is_alphanumeric());
        let standards = letters.fold(STANDARD_ENCODINGS, |bits, it| bits & it.encodings);
        Self {
            encodings,
            saved_encodings: encodings | standards | EXTENDED_ENCODING,
            filter: compute_filter(folded.chars()),
            pair_filter: (folded.chars().zip(folded.chars().skip(1)))
                .fold(0, |filter, it| filter | compute_pair_filter(it)),
            non_ascii_filter: compute_filter(folded.chars().filter(|it| !it.is_ascii())),
            forms,
            folded,
        }
    }

    /// Returns whether saving the text in an encoding that lacks one of its characters can give `saved`.
    pub fn can_lose_characters(&self, saved: &Self) -> bool {
        let mut encodings = saved.saved_encodings & !self.encodings;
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
            } else if character.pair_filter & !saved.pair_filter != 0 {
                encodings &= !character.pair_encodings;
            }
            if encodings == 0 {
                return false;
            }
        }
        if encodings & UNLISTED_ENCODING != 0 && self.lacks_characters_of(saved) {
            encodings &= !UNLISTED_ENCODING;
        }
        let digits = form.iter().map(|it| it.value).filter(char::is_ascii_digit);
        if encodings == 0 || !is_subsequence(digits, &saved.folded) {
            return false;
        }
        let mut bits = (0..u64::BITS).map(|index| encodings & (1 << index)).filter(|&it| it != 0);
        bits.any(|bit| {
            let runs = form.split(|it| it.encodings & bit == 0 && !saved.has_character(it.value));
            let runs = runs.map(|run| fold_text(&String::from_iter(run.iter().map(|it| it.value))));
            has_runs(&saved.folded, &Vec::from_iter(runs))
        })
    }
}

fn create_form(values: impl Iterator<Item = char>) -> Vec<Character> {
    let (mut previous, mut run_encodings) = (None, 0);
    let create_character = |value: char| {
        let (folded, encodings) = (fold_text(value.encode_utf8(&mut [0; 4])), get_encodings(value));
        let pair = previous.zip(folded.chars().next());
        // Normalization can reorder combining marks.
        let pair =
            pair.filter(|&(left, right)| !is_combining_mark(left) && !is_combining_mark(right));
        let pair_encodings = run_encodings & encodings;
        run_encodings = if folded.is_empty() { pair_encodings } else { encodings };
        previous = folded.chars().last().or(previous);
        let (filter, pair_filter) =
            (compute_filter(folded.chars()), pair.map_or(0, compute_pair_filter));
        Character { value, encodings, filter, pair_filter, pair_encodings }
    };
    values.map(create_character).collect()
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
        let mut bits: u64 = encodings.map(|(_, index)| 1 << index).sum();
        for (&(encoding, is_standard), index) in STANDARDS.iter().zip(FIRST_STANDARD_BIT..) {
            let has_character = match encoding.encode(&text) {
                // GB 2312 lacks it, but without it `一〇月` would match every month from `一`.
                _ if character == '〇' => true,
                (_, _, true) => false,
                (bytes, ..) => <[u8; 2]>::try_from(&*bytes)
                    .map_or(true, |it| is_standard(u16::from_be_bytes(it))),
            };
            bits |= u64::from(has_character) << index;
        }
        let is_ideograph = matches!(character, '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}');
        if !is_ideograph || bits & STANDARD_ENCODINGS != 0 {
            bits |= EXTENDED_ENCODING;
        }
        if CHINESE_NUMERALS.contains(character) { bits | UNLISTED_ENCODING } else { bits }
    };
    CACHE.with_borrow_mut(|cache| *cache.entry(character).or_insert_with(compute_bits))
}

fn is_euc_code(code: u16) -> bool {
    code.to_be_bytes().iter().all(|&byte| byte >= 0xa1)
}

pub fn compute_filter(characters: impl Iterator<Item = char>) -> u128 {
    characters.fold(0, |filter, it| filter | 1 << (u32::from(it) % 127))
}

pub fn compute_pair_filter((left, right): (char, char)) -> u128 {
    1 << ((u32::from(left) * 37 + u32::from(right)) % 127)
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
