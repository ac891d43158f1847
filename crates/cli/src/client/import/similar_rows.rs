//! Finds the row that an earlier debit equals, but for the spelling of its reference.
//!
//! Saving a file in another encoding or letter case keeps its ASCII letters and digits. Any other
//! character can become `?`, a few unrelated characters, or ASCII, as `ß` becomes `SS`. One that the
//! new encoding lacks can become any text. Reading the file in another encoding can change any
//! character, and keeps the bytes that it can decode. A spreadsheet reformats dates and numbers.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    hash::{BuildHasher, Hash, RandomState},
    sync::OnceLock,
};

use zledger_client::api::TransferRequest;

use super::{
    ascii_windows::WindowIndex,
    cell_values::{
        CellDate, Field, TimeKey, are_different_dates, list_rounded_decimals, normalize_decimal,
    },
    earlier_debits::Debit,
    encodings::list_encoded_forms,
    misreadings::{Characters, list_recoveries},
    repertoires::{EncodableText, fold_text},
    replacements::{Signature, are_similar, is_latin_or_symbol, list_significant_characters},
};

/// A debit is compared with every row of its accounts and amount, if there are at most this many.
const MAX_UNINDEXED_ROW_COUNT: usize = 16;

/// The debit account, the credit account and the amount.
pub type Payment<'a> = [&'a str; 3];

/// What two similar references have in common.
#[derive(Hash)]
enum Key {
    Folded(String),
    Digits {
        digits: String,
        class: ReferenceClass,
    },
    NotAscii,
    Encoded(Vec<u8>),
    /// A character outside ASCII.
    Character(char),
    /// A character that [`list_recoveries`] has.
    Recovered(char),
    Decimal(String),
    /// One of [`list_rounded_decimals`].
    RoundedDecimal(String),
    /// The format, one number and the time of a [`CellDate`].
    Date(Vec<Field>, u32, TimeKey),
    /// See [`CellDate::get_key`].
    WholeDate((Vec<Field>, Vec<u32>, String), TimeKey),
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
            || list_significant_characters(reference).any(is_latin_or_symbol)
        {
            Self::Other
        } else {
            Self::WithoutReplacement
        }
    }
}

/// What a spreadsheet would make of the numbers of over 15 digits in some references. It rounds all
/// numbers of a file, so one that occurs only once, beside an unrounded neighbor, is exact.
#[derive(Default)]
pub struct RoundedForms(HashSet<(u64, String)>);

impl RoundedForms {
    /// Debits count as one file only if they are in one block.
    pub fn from_debits(debits: &[Debit]) -> Self {
        let (mut forms, mut decimals) = (Self::default(), Vec::new());
        for debit in debits {
            if let Some(decimal) = debit.reference.as_deref().and_then(normalize_decimal) {
                let rounded = list_rounded_decimals(&decimal);
                forms.0.extend(rounded.into_iter().map(|it| (debit.height, it)));
                decimals.push((debit.height, decimal));
            }
        }
        remove_repeated_values(&mut forms.0, &decimals);
        forms
    }
}

/// Removes from `forms` each value that occurs more than once in `values`.
fn remove_repeated_values<T: Eq + Hash>(forms: &mut HashSet<T>, values: &[T]) {
    let mut seen = HashSet::new();
    for value in values.iter().filter(|&it| !seen.insert(it)) {
        forms.remove(value);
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
    /// By the index of the row.
    signatures: Vec<Signature>,
    /// By the index of each row that is not ASCII: its characters, and its recoveries.
    misreadings: HashMap<usize, (Characters, Vec<Characters>)>,
    /// Those of every [`Key::Date`].
    date_formats: BTreeSet<Vec<Field>>,
    /// Those of every [`Key::RoundedDecimal`]. A row with such a number is exact: see [`RoundedForms`].
    rounded_decimals: HashSet<String>,
    /// Sorted by the two hashes.
    encoding_entries: Vec<EncodingEntry>,
    /// By the hash of each payment with many rows: an index of its `encoding_entries`.
    window_indexes: HashMap<u64, OnceLock<WindowIndex>>,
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
        let (mut signatures, mut encoding_entries) =
            (vec![Signature::default(); rows.len()], Vec::new());
        let (mut misreadings, mut date_formats) = (HashMap::new(), BTreeSet::new());
        let (mut rounded_decimals, mut decimals) = (HashSet::new(), Vec::new());
        for index in indexes {
            let (payment, reference) = split_row(&rows[index]);
            let digits = list_digits(reference);
            let class = ReferenceClass::compute_for(reference, distrusts_all_scripts);
            signatures[index] = Signature::new(reference, distrusts_all_scripts);
            let mut keys =
                vec![Key::Folded(fold_reference(reference)), Key::Digits { digits, class }];
            if let Some(decimal) = normalize_decimal(reference) {
                let rounded = list_rounded_decimals(&decimal);
                rounded_decimals.extend(rounded.iter().cloned());
                keys.extend(rounded.into_iter().map(Key::RoundedDecimal));
                decimals.push(decimal.clone());
                keys.push(Key::Decimal(decimal));
            }
            if let Some(date) = CellDate::parse(reference) {
                for time in date.list_stored_time_keys() {
                    let create_key = |&number| Key::Date(date.format.clone(), number, time.clone());
                    keys.extend(date.numbers.iter().map(create_key));
                    keys.push(Key::WholeDate(date.get_key(), time));
                }
                date_formats.insert(date.format);
            }
            if class != ReferenceClass::Ascii {
                keys.push(Key::NotAscii);
                keys.extend(list_encoded_forms(reference).into_iter().map(Key::Encoded));
                let (characters, recoveries) =
                    (Characters::new(reference), list_recoveries(reference));
                keys.extend(collect_characters([&characters]).into_iter().map(Key::Character));
                keys.extend(collect_characters(&recoveries).into_iter().map(Key::Recovered));
                misreadings.insert(index, (characters, Vec::from_iter(recoveries)));
            }
            entries.extend(keys.into_iter().map(|key| (hasher.hash_one((payment, key)), index)));
            encoding_entries.push(EncodingEntry {
                payment_hash: hasher.hash_one(payment),
                character_hash: hasher.hash_one(collect_non_ascii_characters(reference)),
                index,
                text: OnceLock::new(),
            });
        }
        remove_repeated_values(&mut rounded_decimals, &decimals);
        entries.sort_unstable();
        encoding_entries.sort_unstable_by_key(|it| (it.payment_hash, it.character_hash, it.index));
        let window_indexes = encoding_entries
            .chunk_by(|left, right| left.payment_hash == right.payment_hash)
            .filter(|entries| entries.len() > MAX_UNINDEXED_ROW_COUNT)
            .map(|entries| (entries[0].payment_hash, OnceLock::new()))
            .collect();
        Self {
            rows,
            distrusts_all_scripts,
            hasher,
            entries,
            signatures,
            misreadings,
            date_formats,
            rounded_decimals,
            encoding_entries,
            window_indexes,
        }
    }

    /// Returns the index of a row that can be `debit`. `neighbors` come from the debits of its page.
    pub fn find_row_with_neighbors(
        &self,
        debit: &Debit,
        neighbors: &RoundedForms,
    ) -> Option<usize> {
        let payment: Payment = [&debit.payer, &debit.payee, &debit.amount];
        let reference = debit.reference.as_deref().unwrap_or("");
        let folded = fold_reference(reference);
        let mut candidates = self.list_candidates(payment, Key::Folded(folded.clone()));
        (candidates
            .find(|(_, it)| fold_reference(it) == folded && !are_different_dates(it, reference))
            .map(|(index, _)| index))
        .or_else(|| self.find_replacement(payment, reference))
        .or_else(|| self.find_same_bytes(payment, reference))
        .or_else(|| self.find_lossy_save(payment, reference))
        .or_else(|| self.find_lossy_misreading(payment, reference))
        .or_else(|| self.find_decimal(payment, debit, neighbors))
        .or_else(|| self.find_date(payment, reference))
    }

    fn find_decimal(
        &self,
        payment: Payment,
        debit: &Debit,
        neighbors: &RoundedForms,
    ) -> Option<usize> {
        let decimal = normalize_decimal(debit.reference.as_deref()?)?;
        let mut rounded = list_rounded_decimals(&decimal);
        rounded.retain(|it| !self.rounded_decimals.contains(it));
        let is_exact = neighbors.0.contains(&(debit.height, decimal.clone()));
        let unrounded_key = (!is_exact).then(|| Key::RoundedDecimal(decimal.clone()));
        let keys = rounded.into_iter().chain([decimal]).map(Key::Decimal).chain(unrounded_key);
        keys.flat_map(|key| self.list_candidates(payment, key)).map(|(index, _)| index).next()
    }

    fn find_date(&self, payment: Payment, reference: &str) -> Option<usize> {
        let date = CellDate::parse(reference)?;
        let find_candidate = |key, is_match: fn(&CellDate, &CellDate) -> bool| {
            let mut candidates = self.list_candidates(payment, key);
            candidates.find(|(_, it)| CellDate::parse(it).is_some_and(|it| is_match(&it, &date)))
        };
        let row = date.list_search_time_keys().find_map(|time| {
            let key = Key::WholeDate(date.get_key(), time.clone());
            find_candidate(key, CellDate::has_same_word).or_else(|| {
                let formats = self.date_formats.iter().filter(|&format| *format != date.format);
                let mut pairs =
                    formats.flat_map(|it| date.numbers.iter().map(move |&number| (it, number)));
                pairs.find_map(|(format, number)| {
                    let key = Key::Date(format.clone(), number, time.clone());
                    find_candidate(key, CellDate::can_equal)
                })
            })
        });
        row.map(|(index, _)| index)
    }

    fn find_lossy_misreading(&self, payment: Payment, reference: &str) -> Option<usize> {
        if reference.is_ascii() || self.get_entries(payment, Key::NotAscii).is_empty() {
            return None;
        }
        let (characters, recoveries) = (Characters::new(reference), list_recoveries(reference));
        let keys = (collect_characters([&characters]).into_iter().map(Key::Recovered))
            .chain(collect_characters(&recoveries).into_iter().map(Key::Character));
        keys.flat_map(|key| self.list_candidates(payment, key)).map(|it| it.0).find(|index| {
            self.misreadings.get(index).is_some_and(|(row_characters, row_recoveries)| {
                recoveries.iter().any(|it| row_characters.is_original_of(it))
                    || row_recoveries.iter().any(|it| characters.is_original_of(it))
            })
        })
    }

    fn find_replacement(&self, payment: Payment, reference: &str) -> Option<usize> {
        let own_class = ReferenceClass::compute_for(reference, self.distrusts_all_scripts);
        let classes =
            [ReferenceClass::Other, ReferenceClass::WithoutReplacement, ReferenceClass::Ascii];
        let signature = Signature::new(reference, self.distrusts_all_scripts);
        let mut classes =
            classes.into_iter().filter(|&it| it == ReferenceClass::Other || it != own_class);
        classes.find_map(|class| {
            let is_similar = |&index: &usize| {
                signature.may_be_similar(&self.signatures[index]) && {
                    let (row_payment, other) = split_row(&self.rows[index]);
                    row_payment == payment
                        && are_similar(reference, other, self.distrusts_all_scripts)
                        && ReferenceClass::compute_for(other, self.distrusts_all_scripts) == class
                        && list_digits(other) == list_digits(reference)
                }
            };
            let entries =
                self.get_entries(payment, Key::Digits { digits: list_digits(reference), class });
            let has_many_rows = entries.len() > MAX_UNINDEXED_ROW_COUNT;
            match has_many_rows.then(|| self.list_window_candidates(payment, reference)).flatten() {
                Some(entries) => entries.map(|it| it.index).find(is_similar),
                None => entries.iter().map(|it| it.1).find(is_similar),
            }
        })
    }

    fn get_entries(&self, payment: Payment, key: Key) -> &[(u64, usize)] {
        let hash = self.hasher.hash_one((payment, key));
        let entries = &self.entries[self.entries.partition_point(|it| it.0 < hash)..];
        &entries[..entries.partition_point(|it| it.0 == hash)]
    }

    fn get_encoding_entries(&self, payment_hash: u64) -> &[EncodingEntry] {
        let entries = &self.encoding_entries;
        let entries = &entries[entries.partition_point(|it| it.payment_hash < payment_hash)..];
        &entries[..entries.partition_point(|it| it.payment_hash == payment_hash)]
    }

    /// Returns `None` if every row of `payment` is a candidate.
    fn list_window_candidates(
        &self,
        payment: Payment,
        reference: &str,
    ) -> Option<impl Iterator<Item = &EncodingEntry>> {
        let payment_hash = self.hasher.hash_one(payment);
        let entries = self.get_encoding_entries(payment_hash);
        let create_index =
            || WindowIndex::new(entries.iter().map(|it| split_row(&self.rows[it.index]).1));
        let index = self.window_indexes.get(&payment_hash)?.get_or_init(create_index);
        Some(index.list_candidates(reference)?.map(|it| &entries[it]))
    }

    fn find_lossy_save(&self, payment: Payment, reference: &str) -> Option<usize> {
        let entries = self.get_encoding_entries(self.hasher.hash_one(payment));
        // Neither of two references with the same characters outside ASCII has lost one.
        let hash = self.hasher.hash_one(collect_non_ascii_characters(reference));
        let lower = &entries[..entries.partition_point(|it| it.character_hash < hash)];
        let higher = &entries[entries.partition_point(|it| it.character_hash <= hash)..];
        if lower.is_empty() && higher.is_empty() {
            return None;
        }
        let text = EncodableText::new(reference);
        let compare_entry = |entry: &EncodingEntry| {
            let get_row = || split_row(&self.rows[entry.index]);
            let row_text = entry.text.get_or_init(|| Box::new(EncodableText::new(get_row().1)));
            let is_save = text.can_lose_characters(row_text) || row_text.can_lose_characters(&text);
            (is_save && get_row().0 == payment).then_some(entry.index)
        };
        match self.list_window_candidates(payment, reference) {
            Some(entries) => entries.filter(|it| it.character_hash != hash).find_map(compare_entry),
            None => lower.iter().chain(higher).find_map(compare_entry),
        }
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
        self.get_entries(payment, key).iter().filter_map(move |&(_, index)| {
            let (row_payment, reference) = split_row(&self.rows[index]);
            (row_payment == payment).then_some((index, reference))
        })
    }
}

pub fn split_row(row: &TransferRequest) -> (Payment<'_>, &str) {
    ([&row.debit_account, &row.credit_account, &row.amount], row.reference.as_deref().unwrap_or(""))
}

fn collect_characters<'a>(texts: impl IntoIterator<Item = &'a Characters>) -> BTreeSet<char> {
    texts.into_iter().flat_map(|text| &text.non_ascii).copied().collect()
}

fn collect_non_ascii_characters(reference: &str) -> BTreeSet<char> {
    reference.chars().filter(|it| !it.is_ascii()).collect()
}

/// Removes case, accents, white space, punctuation and leading zeros.
fn fold_reference(reference: &str) -> String {
    fold_text(reference).trim_start_matches('0').to_owned()
}

fn list_digits(reference: &str) -> String {
    reference.chars().filter(char::is_ascii_digit).skip_while(|&it| it == '0').collect()
}

#[cfg(test)]
pub(super) mod tests {
    use encoding_rs::{EUC_KR, GBK, SHIFT_JIS, WINDOWS_1251, WINDOWS_1252, WINDOWS_1253};

    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use unicode_normalization::UnicodeNormalization;

    use super::*;

    impl SimilarRows<'_> {
        fn find_row(&self, debit: &Debit) -> Option<usize> {
            self.find_row_with_neighbors(debit, &RoundedForms::default())
        }
    }

    pub fn create_row(reference: &str) -> TransferRequest {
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

    pub fn create_debit(reference: &str) -> Debit {
        Debit {
            id: Default::default(),
            time: Default::default(),
            height: 1,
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

    #[test]
    fn character_can_become_its_variant_in_an_unlisted_encoding() {
        for (original, saved) in [
            ("給与振込 髙橋様", "給与振込 高橋様"),
            ("給与 德田様 ㈱山﨑 ①", "給与 徳田様 (株)山崎 ?"),
            ("給与 德田様 4～5月", "給与 徳田様 4〜5月"),
            ("給与 髙﨑様①", "給与 高﨑様①"),
            ("給与 𠮷田様", "給与 吉田様"),
            ("三月工资 朱镕基", "三月工资 朱熔基"),
            ("三月工资 張伟", "三月工资 张伟"),
            ("급여 김샾", "급여 김샵"),
            ("薪資 陳恒", "薪資 陳恆"),
        ] {
            assert!(
                is_found(original, saved) && is_found(saved, original),
                "the variant character is not recognized: {original} as {saved}"
            );
        }
    }

    #[test]
    fn monthly_files_with_variant_characters_differ() {
        let numerals = ["一", "二", "三", "十", "十一", "十二", "１", "１２", "2", "11"];
        for name in ["給与 髙橋様", "給与 高橋様", "工资 朱镕基", "工资 王伟", "薪資 陳恒"]
        {
            for (index, left) in numerals.iter().enumerate() {
                for right in &numerals[..index] {
                    let [left, right] = [left, right].map(|it| format!("{it}月{name}"));
                    assert!(!is_found(&left, &right), "{left} and {right}");
                }
            }
        }
        assert!(!is_found("一〇月工资 王伟", "一一月工资 王伟"));
    }

    /// An index of one row has no [`WindowIndex`].
    #[test]
    fn index_of_many_rows_finds_what_the_indexes_of_single_rows_find() {
        let parts = [
            "0",
            "7",
            "a",
            "b",
            "Miete",
            "SS",
            "abcdefghij",
            " ",
            "-",
            "?",
            "ü",
            "u\u{308}",
            "ß",
            "€",
            "ı",
            "ж",
            "髙",
            "高",
            "三",
            "①",
            "\u{212a}",
        ];
        let (mut random, mut found_counts) = (StdRng::seed_from_u64(182), [0; 2]);
        for round in 0..60 {
            let mut create_reference = || {
                let length = random.random_range(6..14);
                // Without digits, the rows share the key of their digits.
                let parts = &parts[if round % 2 == 0 { 2 } else { 0 }..];
                String::from_iter((0..length).map(|_| *parts.choose(&mut random).unwrap()))
            };
            let references = Vec::from_iter((0..60).map(|_| create_reference()));
            let rows = Vec::from_iter(references[..30].iter().map(|it| create_row(it)));
            let create_index = |range| SimilarRows::new(&rows, range, round % 3 == 0);
            let index = create_index(0..rows.len());
            let single_indexes = Vec::from_iter((0..rows.len()).map(|it| create_index(it..it + 1)));
            for reference in &references {
                let mut characters = Vec::from_iter(reference.nfc().map(String::from));
                let changed_index = random.random_range(0..characters.len());
                characters[changed_index] = parts.choose(&mut random).unwrap().to_string();
                let debit = create_debit(&characters.concat());
                let (text, distrusts_all_scripts) = (&characters.concat(), round % 3 == 0);
                let [left, right] =
                    [reference, text].map(|it| Signature::new(it, distrusts_all_scripts));
                let is_similar = are_similar(reference, text, distrusts_all_scripts);
                assert!(left.may_be_similar(&right) || !is_similar, "{reference} as {text}");
                let found = index.find_row(&debit);
                match found {
                    Some(row_index) => {
                        assert!(single_indexes[row_index].find_row(&debit).is_some())
                    }
                    None => {
                        let expected = single_indexes.iter().find_map(|it| it.find_row(&debit));
                        assert_eq!(
                            expected.map(|it| &references[it]),
                            None,
                            "{:?}",
                            debit.reference
                        );
                    }
                }
                found_counts[usize::from(found.is_some())] += 1;
            }
        }
        assert!(found_counts.iter().all(|&count| count > 500), "{found_counts:?}");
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
                let is_folded = fold_reference(&saved) == fold_reference(original);
                assert!(is_folded || are_similar(&saved, original, false), "{original} as {saved}");
            }
            let saved = WINDOWS_1251.decode(original.as_bytes()).0;
            assert!(are_similar(original, &saved, true), "{original} as {saved}");
        }
        assert!(are_similar("Michał Müller", "MICHAL MUELLER", false));
    }

    #[test]
    fn reference_is_recognized_after_a_misreading_that_lost_bytes() {
        let mut pairs = vec![
            ("給与振込 山田太郎", "邨ｦ荳取険霎ｼ 螻ｱ逕ｰ螟ｪ驛・".to_owned()),
            ("三月工资 王小明", "涓夋湀宸ヨ祫 鐜嬪皬鏄?".to_owned()),
            ("Зарплата Иванов", "Р—Р°СЂРїР»Р°С‚Р° Р?РІР°РЅРѕРІ".to_owned()),
        ];
        for original in
            ["給与振込 佐藤花子", "2027年3月 工资 李建国", "급여 김민수 3월", "Зарплата Ильин №5"]
        {
            for encoding in [SHIFT_JIS, GBK, EUC_KR, WINDOWS_1253] {
                let text = encoding.decode_without_bom_handling(original.as_bytes()).0;
                pairs.extend(["\u{fffd}", "?"].map(|it| (original, text.replace('\u{fffd}', it))));
            }
        }
        pairs.retain(|(original, saved)| !is_found(original, saved) || !is_found(saved, original));
        assert_eq!(pairs, []);
    }

    #[test]
    fn reference_is_recognized_after_a_spreadsheet_has_reformatted_it() {
        for (original, forms) in [
            (
                "2027-03-01",
                &["3/1/2027", "01.03.27", "1-Mar-27", "2027/3/1", "3/1/2027 0:00", "46447"][..],
            ),
            ("2027-03", &["Mar-27", "Mrz 27", "01/03/2027", "2027年3月"]),
            ("03/01/2027", &["3/1/2027"]),
            ("1.3.2027", &["01.03.2027"]),
            ("1 March 27", &["01-Mar-27"]),
            ("1. März 27", &["01. Mrz 27"]),
            ("March 2027", &["Mar-27", "3/1/2027"]),
            ("Март 2027", &["мар.27", "01.03.2027"]),
            ("2027-05", &["Mai 27", "май.27"]),
            ("1/3", &["03-Jan", "01. Mrz"]),
            ("4711.10", &["4711.1", "4711,1", "4711.100"]),
            ("4711.00", &["4711", "4,711.0"]),
            ("1234.5", &["1,234.50", "1.234,50 €", "$1,234.50"]),
            ("50%", &["50.00%"]),
            ("1234567890123456", &["1234567890123450", "1234567890123460"]),
            ("00123456789012345678", &["123456789012345000", "123456789012346000"]),
            ("9999999999999999", &["10000000000000000"]),
            ("0.01234567890123456", &["0.0123456789012345"]),
            ("2027-03-01", &["Monday, March 1, 2027", "3/1/2027 12:00:00 AM", "Mo, 01.03.2027"]),
            ("2027-03-02", &["mar. 2 mars 2027", "2 марта 2027 г.", "2027년 3월 2일"]),
            ("2027-03-02", &["martes, 2 de marzo de 2027", "terça-feira, 2 de março de 2027"]),
            ("2027-03-01 10:30", &["3/1/2027 10:30", "01.03.2027 10:30:00", "2027-03-01", "46447"]),
            ("2027-03-01T22:30:15.1234Z", &["3/1/27 10:30 PM", "2027-03-01 22:30:15.123"]),
            ("2027-03-01 22:30", &["1/3/2027 10:30:00 p. m.", "2027-03-01 오후 10:30:00"]),
            ("22:30", &["10:30 PM", "22:30:00"]),
            ("2027-03-15", &["March 2027", "03/2027"]),
            ("15/03/2027", &["03/2027"]),
            ("2027-03", &["3/27/2027"]),
            ("January 2027", &["ene-27", "enero 2027"]),
            ("1 January 2027", &["01-gen-27"]),
            ("1 maart", &["1-mrt"]),
            ("Mar 2027", &["maalis.27", "maaliskuu-27"]),
        ] {
            for saved in forms {
                assert!(
                    is_found(original, saved) && is_found(saved, original),
                    "{original} as {saved}"
                );
            }
        }
    }

    /// A known issue: a spreadsheet saves `2027.10` as `2027.1`.
    #[test]
    #[should_panic(expected = "a further payment is refused")]
    fn october_differs_from_january_in_a_reference_that_is_a_decimal_number() {
        assert!(!is_found("2027.10", "2027.1"), "a further payment is refused");
    }

    #[test]
    fn dates_of_one_series_differ() {
        let start = jiff::civil::datetime(2027, 1, 1, 0, 0, 0, 0);
        for (format, hour_count) in [
            ("%F", 24),
            ("%-m/%-d/%Y", 24),
            ("%d.%m.%y", 24),
            ("%-d-%b-%y", 24),
            ("%A, %B %-d, %Y", 24),
            ("%a %d/%m/%Y", 24),
            ("%FT%T", 12),
            ("%-m/%-d/%Y %-I:%M %p", 12),
            ("Rent %F %R", 12),
        ] {
            let times = start.series(jiff::Span::new().hours(hour_count)).take(400);
            let references = Vec::from_iter(times.map(|it| it.strftime(format).to_string()));
            let rows = Vec::from_iter(references.iter().map(|it| create_row(it)));
            for (index, reference) in references.iter().enumerate().step_by(13) {
                let other_rows = SimilarRows::new(&rows, (0..400).filter(|&it| it != index), false);
                let found = other_rows.find_row(&create_debit(reference)).map(|it| &references[it]);
                assert_eq!(found, None, "{reference}");
            }
        }
    }

    #[test]
    fn references_of_other_payments_differ() {
        for (left, right) in [
            ("Tax 2027", "Taxi 2027"),
            ("Rent 1", "Rental 01"),
            ("Mai 2027", "2027-06"),
            ("Juni 2027", "Jul-27"),
            ("październik 2027", "listopad 2027"),
            ("2027-03-01 10:30", "3/1/2027 10:30 PM"),
            ("2027-03-01 10:30:05", "2027-03-01 10:30:06"),
            ("2027-03-01 00:00", "2027-03-01 12:00"),
            ("Rent 2027-03-01", "Fee 2027-03-01"),
            ("1234567890123456", "1234567890123457"),
            ("1234567890123454", "1234567890123460"),
            ("1.2.10", "1.2.1"),
            ("Müller 4711", "Müller 4712"),
            ("2027-03-01", "2027-01-03"),
            ("2027-03-01", "4/1/2027"),
            ("9/1/2027", "10/1/2027"),
            ("May 2027", "Sept. 2027"),
            ("1/12/2027", "11/2/2027"),
            ("juin 2027", "juillet 2027"),
            ("červen 2027", "červenec 2027"),
            ("January 2027", "Feb-27"),
            ("January 2027", "2027-02"),
            ("Jan 27", "Feb 2027"),
            ("Jan 2027", "15 Feb 2027"),
            ("2027-01", "2027-02-01"),
            ("Deposit 2027", "Rent 01/2027"),
            ("Mar-27", "Apr-27"),
            ("Rent 2027-03", "Rent 2027-04"),
            ("46447", "46448"),
            ("4711.1", "4711.11"),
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
