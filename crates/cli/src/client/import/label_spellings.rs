//! Labels that differ only in case, white space, invisible characters or Unicode form are one
//! label, but a row's id depends on the exact spelling.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::LazyLock,
};

use regex::Regex;
use unicode_normalization::UnicodeNormalization;

/// The case of this many leading letters, and of as many words, is varied in every combination.
const MAX_VARIED_LETTER_COUNT: usize = 12;
const MAX_VARIED_WORD_COUNT: usize = 5;
/// What typing, copying or a script adds to a label.
const STRAY_CHARACTERS: [char; 10] =
    [' ', '\t', '\r', '\n', '\u{a0}', '\u{ad}', '\u{61c}', '\u{200b}', '\u{fe0f}', '\u{feff}'];
/// Folded text, and the other lower-case letters that fold to it.
const SPECIAL_CASINGS: [(&str, &str); 4] = [("ss", "ß"), ("σ", "ς"), ("i", "ı"), ("i", "i\u{307}")];
const MAX_UNFOLDED_COUNT: usize = 128;

static INVISIBLE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[\s\p{Default_Ignorable_Code_Point}\p{Control}\p{Format}]").expect("a constant")
});

/// Also true for white space.
pub fn is_invisible(character: char) -> bool {
    INVISIBLE_PATTERN.is_match(character.encode_utf8(&mut [0; 4]))
}

/// Returns the text that all spellings of `label` share. Changing it would hide earlier markers.
///
/// The full case mappings join what Unicode's case folding does, and also the Turkish `ı` and `İ`.
pub fn fold_label(label: &str) -> String {
    let decomposed: String = label.nfkd().collect();
    let upper = INVISIBLE_PATTERN.replace_all(&decomposed, "").to_lowercase().to_uppercase();
    let lower: String = upper.nfkd().flat_map(char::to_lowercase).collect();
    lower.replace("i\u{307}", "i").nfkc().collect()
}

/// Lists the names under which other spellings of `label` can have markers: the folded label, and
/// likely names from release 0.2.0, which recorded only the normalized one.
pub fn list_other_marker_names(label: &str) -> BTreeSet<String> {
    let mut names = list_unfolded_texts(&fold_label(label));
    for stray in STRAY_CHARACTERS {
        names.extend(
            [format!("{stray}{label}"), format!("{label}{stray}")].map(|it| normalize_label(&it)),
        );
    }
    names.remove(&normalize_label(label));
    names
}

/// Returns `text` with combinations of [`SPECIAL_CASINGS`], preferring those with few replacements.
fn list_unfolded_texts(text: &str) -> BTreeSet<String> {
    let (mut texts, mut pending) = (BTreeSet::new(), VecDeque::from([text.to_owned()]));
    while texts.len() < MAX_UNFOLDED_COUNT
        && let Some(text) = pending.pop_front()
    {
        if !texts.insert(text.clone()) {
            continue;
        }
        for (offset, _) in text.char_indices() {
            let (start, rest) = text.split_at(offset);
            pending.extend(SPECIAL_CASINGS.iter().filter_map(|(folded, special)| {
                let end = rest.strip_prefix(folded).filter(|it| !it.starts_with('\u{307}'))?;
                Some(format!("{start}{special}{end}"))
            }));
        }
    }
    texts
}

/// Returns the name of the numbered markers of `label`, which most of its spellings share. Changing
/// it would hide earlier markers.
pub fn normalize_label(label: &str) -> String {
    label.nfkc().flat_map(char::to_lowercase).filter(|&it| is_visible(it)).collect()
}

/// Excludes white space, the soft hyphen, the byte-order mark, and joiners and direction marks.
fn is_visible(character: char) -> bool {
    !character.is_whitespace()
        && !matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Lists spellings of `label` to try against an id of release 0.1.0, which recorded nothing else
/// about a label. No list can be complete.
pub fn list_likely_spellings(label: &str) -> BTreeSet<String> {
    let is_kept = |it: &char| it.is_whitespace() || !is_invisible(*it);
    let cleaned: String = label.nfkc().filter(is_kept).collect();
    let words: Vec<_> = cleaned.split_whitespace().collect();
    let mut bases = BTreeSet::from(["", " ", "\u{a0}"].map(|separator| words.join(separator)));
    bases.extend([label.to_owned(), words.join(" ").nfd().collect()]);
    let mut spellings = BTreeSet::new();
    for base in bases {
        let letters = base.split_inclusive(char::is_alphabetic);
        spellings.extend(vary_case(letters, MAX_VARIED_LETTER_COUNT));
        let words = base.split_inclusive(|it: char| !it.is_alphabetic());
        spellings.extend(vary_case(words.clone(), MAX_VARIED_WORD_COUNT));
        let title = words.map(capitalize_text).collect();
        for text in list_cases(&base).into_iter().chain([title]) {
            for offset in (0..=text.len()).filter(|&offset| text.is_char_boundary(offset)) {
                let (start, end) = text.split_at(offset);
                spellings.extend(STRAY_CHARACTERS.map(|stray| format!("{start}{stray}{end}")));
            }
            spellings.insert(text);
        }
    }
    for text in list_unfolded_texts(&words.join(" ").to_lowercase()) {
        let words = text.split_inclusive(|it: char| !it.is_alphabetic());
        spellings.insert(words.map(capitalize_text).collect());
        spellings.extend(list_cases(&text));
    }
    let folded = fold_label(label);
    spellings.retain(|spelling| fold_label(spelling) == folded);
    spellings
}

/// Joins `parts`, with each case of the first `max_count` that have one.
fn vary_case<'a>(parts: impl Iterator<Item = &'a str>, max_count: usize) -> Vec<String> {
    let (mut texts, mut varied_count) = (vec![String::new()], 0);
    for part in parts {
        let cases = if varied_count < max_count { list_cases(part) } else { [part.into()].into() };
        varied_count += usize::from(cases.len() > 1);
        let append_cases = |text: String| cases.iter().map(move |case| format!("{text}{case}"));
        texts = texts.into_iter().flat_map(append_cases).collect();
    }
    texts
}

fn list_cases(text: &str) -> BTreeSet<String> {
    [text.to_owned(), text.to_lowercase(), text.to_uppercase(), capitalize_text(text)].into()
}

fn capitalize_text(text: &str) -> String {
    let (first, rest) = text.split_at(text.chars().next().map_or(0, char::len_utf8));
    first.to_uppercase() + &rest.to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn common_respellings_are_listed() {
        let spellings = list_likely_spellings("lohn märz-2027 ");
        for expected in [
            "Lohn März-2027",
            "LoHn mÄrz-2027",
            "LOHN\u{a0}MÄRZ-2027",
            "LohnMärz-2027",
            "lohn ma\u{308}rz-2027",
            "\u{feff}Lohn märz-2027",
            "Lohn März-2027\r",
        ] {
            assert!(spellings.contains(expected), "{expected:?}");
        }
    }
}
