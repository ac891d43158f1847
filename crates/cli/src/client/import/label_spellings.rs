//! Labels that differ only in case, white space, invisible characters or Unicode form are one
//! label, but a row's id depends on the exact spelling.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::LazyLock,
};

use regex::Regex;
use unicode_normalization::UnicodeNormalization;

/// What typing, copying or a script adds to a label.
const STRAY_CHARACTERS: [char; 10] =
    [' ', '\t', '\r', '\n', '\u{a0}', '\u{ad}', '\u{61c}', '\u{200b}', '\u{fe0f}', '\u{feff}'];
/// Folded text, and the other lower-case letters that fold to it.
const SPECIAL_CASINGS: [(&str, &str); 4] = [("ss", "ß"), ("σ", "ς"), ("i", "ı"), ("i", "i\u{307}")];
const MAX_UNFOLDED_COUNT: usize = 128;

static INVISIBLE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[\s\p{Default_Ignorable_Code_Point}\p{Control}\p{Format}]").expect("a constant")
});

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
