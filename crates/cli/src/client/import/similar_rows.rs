//! Finds the row that an earlier debit equals, but for the spelling of its reference.
//!
//! Saving a file in another encoding or letter case keeps its ASCII letters and digits. Any other
//! character can become `?`, a few unrelated characters, or ASCII, as `ß` becomes `SS`. One that the
//! new encoding lacks can become any text. Reading the file in another encoding can change any
//! character, and keeps its bytes.

use std::{
    collections::{BTreeSet, HashSet},
    hash::{BuildHasher, RandomState},
    sync::OnceLock,
};

use unicode_normalization::UnicodeNormalization;
use zledger_client::api::TransferRequest;

use super::{
    earlier_debits::Debit,
    encodings::list_encoded_forms,
    repertoires::{EncodableText, fold_text},
};

/// A wrong decoder makes one character of each byte of a UTF-8 sequence.
const MAX_REPLACEMENT_LENGTH: usize = 4;

/// The debit account, the credit account and the amount.
type Payment<'a> = [&'a str; 3];

/// What two similar references have in common.
#[derive(Hash)]
enum Key {
    Folded(String),
    Digits { digits: String, class: ReferenceClass },
    NotAscii,
    Encoded(Vec<u8>),
}

/// Two references of one class other than `Other` are similar only if they fold to the same text.
#[derive(Clone, Copy, Hash, PartialEq)]
enum ReferenceClass {
    Ascii,
    /// Not ASCII, and without a character that can be a replacement.
    WithoutReplacement,
    Other,
}

impl ReferenceClass {
    fn compute_for(reference: &str, distrusts_all_scripts: bool) -> Self {
        if reference.is_ascii() {
            Self::Ascii
        } else if distrusts_all_scripts
            || list_significant_characters(reference).into_iter().any(is_latin_or_symbol)
        {
            Self::Other
        } else {
            Self::WithoutReplacement
        }
    }
}

/// An index of some of a file's rows.
pub struct SimilarRows<'a> {
    rows: &'a [TransferRequest],
    /// Whether the letters of other scripts than Latin can also come from a wrong decoder.
    distrusts_all_scripts: bool,
    hasher: RandomState,
    /// The hash of a payment and a key, with the index of its row, in sorted order.
    entries: Vec<(u64, usize)>,
    /// Sorted by the two hashes.
    encoding_entries: Vec<EncodingEntry>,
}

struct EncodingEntry {
    payment_hash: u64,
    /// The hash of the reference's set of characters outside ASCII.
    character_hash: u64,
    index: usize,
    text: OnceLock<Box<EncodableText>>,
}

impl<'a> SimilarRows<'a> {
    pub fn new(
        rows: &'a [TransferRequest],
        indexes: impl Iterator<Item = usize>,
        distrusts_all_scripts: bool,
    ) -> Self {
        let (hasher, mut entries) = (RandomState::new(), Vec::new());
        let mut encoding_entries = Vec::new();
        for index in indexes {
            let (payment, reference) = split_row(&rows[index]);
            let digits = list_digits(reference);
            let class = ReferenceClass::compute_for(reference, distrusts_all_scripts);
            let mut keys =
                vec![Key::Folded(fold_reference(reference)), Key::Digits { digits, class }];
            if class != ReferenceClass::Ascii {
                keys.push(Key::NotAscii);
                keys.extend(list_encoded_forms(reference).into_iter().map(Key::Encoded));
            }
            entries.extend(keys.into_iter().map(|key| (hasher.hash_one((payment, key)), index)));
            encoding_entries.push(EncodingEntry {
                payment_hash: hasher.hash_one(payment),
                character_hash: hasher.hash_one(collect_non_ascii_characters(reference)),
                index,
                text: OnceLock::new(),
            });
        }
        entries.sort_unstable();
        encoding_entries.sort_unstable_by_key(|it| (it.payment_hash, it.character_hash, it.index));
        Self { rows, distrusts_all_scripts, hasher, entries, encoding_entries }
    }

    /// Returns the index of a row that can be `debit`.
    pub fn find_row(&self, debit: &Debit) -> Option<usize> {
        let payment: Payment = [&debit.payer, &debit.payee, &debit.amount];
        let reference = debit.reference.as_deref().unwrap_or("");
        let own_class = ReferenceClass::compute_for(reference, self.distrusts_all_scripts);
        let classes =
            [ReferenceClass::Other, ReferenceClass::WithoutReplacement, ReferenceClass::Ascii];
        let digit_keys = (classes.into_iter())
            .filter(|&class| class == ReferenceClass::Other || class != own_class)
            .map(|class| Key::Digits { digits: list_digits(reference), class });
        let keys = [Key::Folded(fold_reference(reference))].into_iter().chain(digit_keys);
        let mut candidates = keys.flat_map(|key| self.list_candidates(payment, key));
        let similar =
            candidates.find(|(_, it)| are_similar(reference, it, self.distrusts_all_scripts));
        (similar.map(|(index, _)| index))
            .or_else(|| self.find_same_bytes(payment, reference))
            .or_else(|| self.find_lossy_save(payment, reference))
    }

    fn find_lossy_save(&self, payment: Payment, reference: &str) -> Option<usize> {
        let (hash, entries) = (self.hasher.hash_one(payment), &self.encoding_entries);
        let entries = &entries[entries.partition_point(|it| it.payment_hash < hash)..];
        let entries = &entries[..entries.partition_point(|it| it.payment_hash == hash)];
        // Neither of two references with the same characters outside ASCII has lost one.
        let hash = self.hasher.hash_one(collect_non_ascii_characters(reference));
        let lower = &entries[..entries.partition_point(|it| it.character_hash < hash)];
        let higher = &entries[entries.partition_point(|it| it.character_hash <= hash)..];
        if lower.is_empty() && higher.is_empty() {
            return None;
        }
        let text = EncodableText::new(reference);
        lower.iter().chain(higher).find_map(|entry| {
            let get_row = || split_row(&self.rows[entry.index]);
            let row_text = entry.text.get_or_init(|| Box::new(EncodableText::new(get_row().1)));
            let is_save = text.can_lose_characters(row_text) || row_text.can_lose_characters(&text);
            (is_save && get_row().0 == payment).then_some(entry.index)
        })
    }

    fn find_same_bytes(&self, payment: Payment, reference: &str) -> Option<usize> {
        if reference.is_ascii() || self.list_candidates(payment, Key::NotAscii).next().is_none() {
            return None;
        }
        list_encoded_forms(reference).into_iter().find_map(|form| {
            let mut candidates = self.list_candidates(payment, Key::Encoded(form.clone()));
            Some(candidates.find(|(_, it)| list_encoded_forms(it).contains(&form))?.0)
        })
    }

    /// Returns the index and reference of each row of `payment` that has the hash of `key`.
    fn list_candidates(&self, payment: Payment, key: Key) -> impl Iterator<Item = (usize, &str)> {
        let hash = self.hasher.hash_one((payment, key));
        let start = self.entries.partition_point(|entry| entry.0 < hash);
        let entries = self.entries[start..].iter().take_while(move |entry| entry.0 == hash);
        entries.filter_map(move |&(_, index)| {
            let (row_payment, reference) = split_row(&self.rows[index]);
            (row_payment == payment).then_some((index, reference))
        })
    }
}

fn split_row(row: &TransferRequest) -> (Payment<'_>, &str) {
    ([&row.debit_account, &row.credit_account, &row.amount], row.reference.as_deref().unwrap_or(""))
}

fn collect_non_ascii_characters(reference: &str) -> BTreeSet<char> {
    reference.chars().filter(|it| !it.is_ascii()).collect()
}

fn are_similar(left: &str, right: &str, distrusts_all_scripts: bool) -> bool {
    let [left_characters, right_characters] = [left, right].map(list_significant_characters);
    can_be_saved_as(&left_characters, &right_characters, distrusts_all_scripts)
        || can_be_saved_as(&right_characters, &left_characters, distrusts_all_scripts)
        || fold_reference(left) == fold_reference(right)
}

/// Removes case, accents, white space, punctuation and leading zeros.
fn fold_reference(reference: &str) -> String {
    fold_text(reference).trim_start_matches('0').to_owned()
}

fn list_digits(reference: &str) -> String {
    reference.chars().filter(char::is_ascii_digit).skip_while(|&it| it == '0').collect()
}

/// Omits white space, leading zeros, and ASCII punctuation other than `?`.
fn list_significant_characters(reference: &str) -> Vec<char> {
    let is_significant =
        |it: &char| *it == '?' || !(it.is_whitespace() || it.is_ascii_punctuation());
    reference.nfc().filter(is_significant).skip_while(|&it| it == '0').collect()
}

/// Returns whether `character` is `?`, or a Latin letter or a symbol outside ASCII.
fn is_latin_or_symbol(character: char) -> bool {
    matches!(character, '?' | '\u{80}'..='\u{36f}' | '\u{1e00}'..='\u{1eff}')
        || !character.is_alphanumeric()
}

/// Returns whether replacing characters of `original` that are not ASCII can give `saved`.
fn can_be_saved_as(original: &[char], saved: &[char], distrusts_all_scripts: bool) -> bool {
    // Each pair has the lengths of two prefixes that match.
    let (mut pending, mut visited) = (vec![(0, 0)], HashSet::new());
    while let Some((original_length, saved_length)) = pending.pop() {
        let rest = &saved[saved_length..];
        let Some(&character) = original.get(original_length) else {
            if rest.is_empty() {
                return true;
            }
            continue;
        };
        let can_become_ascii = is_latin_or_symbol(character);
        let is_replacement = |it: char| match it {
            _ if character.is_ascii_alphanumeric() || it.is_ascii_digit() => false,
            'A'..='Z' | 'a'..='z' => can_become_ascii,
            _ => can_become_ascii || distrusts_all_scripts || is_latin_or_symbol(it),
        };
        let replacement = rest.iter().take(MAX_REPLACEMENT_LENGTH);
        let max_length = replacement.take_while(|&&it| is_replacement(it)).count();
        let is_kept = rest.first().is_some_and(|it| it.to_uppercase().eq(character.to_uppercase()));
        let lengths = usize::from(!can_become_ascii)..=max_length.max(is_kept.into());
        let pairs = lengths.map(|length| (original_length + 1, saved_length + length));
        pending.extend(pairs.filter(|&pair| visited.insert(pair)));
    }
    false
}

#[cfg(test)]
mod tests {
    use encoding_rs::{WINDOWS_1251, WINDOWS_1252};

    use super::*;

    fn create_row(reference: &str) -> TransferRequest {
        TransferRequest {
            id: Default::default(),
            debit_account: "sg:1:1".into(),
            credit_account: "sg:1:2".into(),
            amount: "1".into(),
            currency: "JPY".into(),
            reference: Some(reference.into()),
            deadline: None,
        }
    }

    fn create_debit(reference: &str) -> Debit {
        Debit {
            id: Default::default(),
            time: Default::default(),
            payer: "sg:1:1".into(),
            payee: "sg:1:2".into(),
            amount: "1".into(),
            reference: Some(reference.into()),
        }
    }

    /// Returns whether a row with the reference `row` is found for a debit with the reference `debit`.
    fn is_found(row: &str, debit: &str) -> bool {
        SimilarRows::new(&[create_row(row)], 0..1, false).find_row(&create_debit(debit)).is_some()
    }

    #[test]
    fn character_can_be_lost_in_an_unlisted_encoding() {
        for (original, saved) in [
            ("三月工资 王喆", "三月工资 王"),
            ("工资 朱镕基", "工资 朱基"),
            ("工资 朱镕基", "工资 朱Rong基"),
            ("급여 김샾", "급여 김"),
            ("給与振込 髙橋様", "給与振込 橋様"),
            ("給与振込 髙橋①", "給与振込 ?橋(1)"),
        ] {
            assert!(
                is_found(original, saved) && is_found(saved, original),
                "{original} as {saved}"
            );
        }
    }

    /// Strict Shift JIS lacks `髙`, and every listed encoding that has the saved text has it.
    #[test]
    #[should_panic(expected = "the variant character is not recognized")]
    fn character_can_become_its_variant_in_an_unlisted_encoding() {
        assert!(
            is_found("給与振込 髙橋様", "給与振込 高橋様"),
            "the variant character is not recognized"
        );
    }

    #[test]
    fn monthly_files_with_chinese_names_differ() {
        let mut names = Vec::new();
        for first in "王李张刘陈杨黄赵吴周徐孙马朱胡郭何高林罗".chars() {
            for second in "伟芳娜敏静丽强磊军洋".chars() {
                names.extend(
                    "明华平红文杰勇艳涛超".chars().map(|it| format!("{first}{second}{it}")),
                );
            }
        }
        let rows = Vec::from_iter(names.iter().map(|it| create_row(&format!("四月年金 {it}"))));
        let index = SimilarRows::new(&rows, 0..rows.len(), false);
        for name in &names {
            assert_eq!(index.find_row(&create_debit(&format!("三月年金 {name}"))), None, "{name}");
        }
    }

    #[test]
    fn unmappable_character_can_become_any_text() {
        for original in
            ["Μισθοδοσία", "３月給与 007", "三月工资 Li", "Счёт 12 – Zoe\u{308} ½", "वेतन 5"]
        {
            for encoding in super::super::encodings::list_encodings() {
                for replacement in ["", "_", "3", "Shch", "&#1047;"] {
                    let save_character = |it: char| match encoding.encode(&it.to_string()).2 {
                        true => replacement.to_owned(),
                        false => it.to_string(),
                    };
                    for saved in [
                        String::from_iter(original.chars().map(save_character)),
                        String::from_iter(original.nfc().map(save_character)),
                    ] {
                        assert!(is_found(original, &saved), "{original} as {saved}");
                        assert!(is_found(&saved, original), "{saved} from {original}");
                    }
                }
            }
        }
        // The replacement is another letter of the same script.
        assert!(is_found("三月工资", "三月工資") && is_found("حقوق تیر", "حقوق تير"));
    }

    #[test]
    fn reference_is_recognized_after_each_lossy_save() {
        for original in
            ["Michał Wałęsa 7", "Hauptstraße 5", "Işık – 5 €", "Зарплата", "οδός", "工资 3"]
        {
            let replace_other = |it: char| if it.is_ascii() { it } else { '?' };
            for saved in [
                original.to_uppercase(),
                original.chars().map(replace_other).collect(),
                original.nfd().map(replace_other).collect(),
                WINDOWS_1252.decode(original.as_bytes()).0.into_owned(),
            ] {
                assert!(are_similar(&saved, original, false), "{original} as {saved}");
            }
            let saved = WINDOWS_1251.decode(original.as_bytes()).0;
            assert!(are_similar(original, &saved, true), "{original} as {saved}");
        }
        assert!(are_similar("Michał Müller", "MICHAL MUELLER", false));
    }

    #[test]
    fn references_of_other_payments_differ() {
        for (left, right) in [
            ("Müller 4711", "Müller 4712"),
            ("Miete März", "Miete Mai"),
            ("září", "říjen"),
            ("三月工资", "四月工资"),
            ("Аренда март", "Аренда июнь"),
            ("Rent? A", "Rent? B"),
            ("十一月工资", "一月工资"),
            ("十二月工资", "十月工资"),
            ("１２月給与", "２月給与"),
            ("給与①", "給与②"),
            ("Зарплата март", "Зарплата май"),
            ("급여 김민수", "급여 김민지"),
            ("３月給与", "４月給与"),
            ("Счёт 1", "Счёт 11"),
            ("Счёт 12", "Schet 13"),
            ("Оренда січень", "Оренда серпень"),
            ("Ενοίκιο Ιουνίου", "Ενοίκιο Ιουλίου"),
            ("Invoice №5", "Invoice №15"),
            ("मार्च वेतन", "मई वेतन"),
        ] {
            assert!(!is_found(left, right) && !is_found(right, left), "{left} and {right}");
        }
    }
}
