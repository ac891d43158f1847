//! Proves that no spreadsheet has converted one reference into another.
//!
//! The notations that spreadsheets write cannot be listed, so the proof needs two references of one
//! notation. Plain text is such a notation. A conversion is therefore missed only if neither of its
//! sides is recognized as a value.

use std::sync::LazyLock;

use regex::{Captures, Regex};
use unicode_normalization::UnicodeNormalization;

use super::{
    calendar_words::{can_be_same_month, is_redundant_word, list_months},
    cell_values::{CellDate, list_rounded_decimals, normalize_decimal, split_time},
    repertoires::fold_text,
};

/// A spreadsheet's default format can round a decimal number of this many characters.
const MIN_ROUNDED_LENGTH: usize = 10;
/// The Thai calendar's year minus the Gregorian one.
const BUDDHIST_YEAR_OFFSET: u32 = 543;

/// A word can contain points, as the abbreviation `มี.ค.` does.
static TOKEN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?<number>[0-9]+)|\pL[\pL\pM]*(?:\.\pL[\pL\pM]*)*").expect("a constant")
});
/// A boolean, the error of a formula, or a number with a short unit, as in `100 kr` or `10 AM`.
static LITERAL_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:(?i:true|false)|#.*[!?]|[0-9][^\pL]*\s\pL{1,3}\.?)$").expect("a constant")
});

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Notation {
    /// Text that a spreadsheet saves unchanged.
    PlainText,
    /// Has the first character. A save writes the result, and never another formula.
    Formula(char),
    Value {
        /// The text before the time, with `0` for each number and `W` for each calendar word.
        pattern: String,
        /// No locale swaps the day and the month after a year.
        starts_with_year: bool,
        time_length: usize,
        /// Differs between a number or time and its rounded form.
        precision: usize,
    },
}

/// What equal values of one notation have in common.
#[derive(PartialEq, Eq, Hash)]
pub struct ValueKey {
    /// Without leading zeros or centuries, and sorted unless the notation starts with a year.
    numbers: Vec<String>,
    time: String,
}

pub struct ParsedReference {
    pub notation: Notation,
    /// `None` unless the notation is [`Notation::Value`].
    pub value_key: Option<ValueKey>,
    /// The folded words that can name a month.
    pub month_names: Vec<String>,
}

impl ParsedReference {
    pub fn parse(reference: &str) -> Self {
        let text = String::from_iter(reference.trim().nfkc());
        let notation = match text.chars().next() {
            Some(first @ ('=' | '@')) => Notation::Formula(first),
            Some(first @ ('+' | '-')) if text.contains(char::is_alphabetic) => {
                Notation::Formula(first)
            }
            Some(_) if can_be_value(&text) => return Self::parse_value(&text),
            _ => Notation::PlainText,
        };
        Self { notation, value_key: None, month_names: Vec::new() }
    }

    fn parse_value(text: &str) -> Self {
        let (date, time) = split_time(text);
        let (mut numbers, mut month_names) = (Vec::new(), Vec::new());
        let pattern = TOKEN_PATTERN.replace_all(date, |token: &Captures| {
            if token.name("number").is_some() {
                numbers.push(token[0].trim_start_matches('0').to_owned());
                return "0".to_owned();
            }
            let word = fold_text(&token[0]);
            if !list_months(&word).is_empty() {
                month_names.push(word);
            } else if !is_redundant_word(&word) {
                return word;
            }
            "W".to_owned()
        });
        let pattern = pattern.into_owned();
        let starts_with_year = numbers.len() > 2 && shorten_year(&numbers[0]).is_some();
        if numbers.len() + month_names.len() > 1 {
            numbers = numbers.into_iter().map(|it| shorten_year(&it).unwrap_or(it)).collect();
        }
        if !starts_with_year {
            numbers.sort_unstable();
        }
        let precision = compute_precision(text, &time);
        Self {
            notation: Notation::Value {
                pattern,
                starts_with_year,
                time_length: time.len(),
                precision,
            },
            value_key: Some(ValueKey { numbers, time }),
            month_names,
        }
    }

    /// Returns false only if both references name a month, and these differ.
    pub fn can_have_month(&self, month_names: &[String]) -> bool {
        let is_shared = |own: &String| month_names.iter().any(|it| can_be_same_month(own, it));
        self.month_names.is_empty()
            || month_names.is_empty()
            || self.month_names.iter().any(is_shared)
    }
}

/// Returns whether a spreadsheet can read `text` as a number, a date, a time or another literal.
fn can_be_value(text: &str) -> bool {
    if !text.contains(char::is_alphabetic) || LITERAL_PATTERN.is_match(text) {
        return true;
    }
    if !text.contains(char::is_numeric) {
        return false;
    }
    let tokens = TOKEN_PATTERN.captures_iter(split_time(text).0);
    let words = tokens.filter(|it| it.name("number").is_none()).map(|it| fold_text(&it[0]));
    let (month_names, other_words): (Vec<_>, Vec<_>) =
        words.partition(|it| !list_months(it).is_empty());
    (!month_names.is_empty() && other_words.iter().all(|it| is_redundant_word(it)))
        || CellDate::parse(text).is_some_and(|date| !date.has_word())
}

/// Returns the Gregorian year within its century, if `number` can be a year of four digits.
fn shorten_year(number: &str) -> Option<String> {
    let year = match number.parse().ok()? {
        year @ 1900..=2099 => year,
        year @ 2500..=2599 => year - BUDDHIST_YEAR_OFFSET,
        _ => return None,
    };
    Some((year % 100).to_string().trim_start_matches('0').to_owned())
}

/// Returns the number of decimals of a second or of a long number. For a negative integer, it is 1 if a
/// spreadsheet would lose digits. `time` is the result of [`split_time`].
fn compute_precision(text: &str, time: &str) -> usize {
    let decimal = normalize_decimal(text.trim_start_matches('-'));
    let has_decimals =
        time.len() > "HHMMSS".len() || (decimal.is_some() && text.len() >= MIN_ROUNDED_LENGTH);
    match text.rsplit_once(['.', ',']) {
        Some((_, rest)) if has_decimals => rest.bytes().take_while(u8::is_ascii_digit).count(),
        _ => usize::from(
            text.starts_with('-')
                && decimal.is_some_and(|it| !list_rounded_decimals(&it).is_empty()),
        ),
    }
}
