//! Recognizes a reference that a spreadsheet took for a date or a number, and saved in its own format.
//!
//! The order of a date's fields and the names of its months depend on the locale. So two dates match if
//! their formats differ and one has every number of the other. Dates of one format match only
//! if they differ in zero padding or in the length of a month's name.

use super::repertoires::fold_text;

const MONTH_NAMES: &str =
    "january february march april may june july august september october november december";
/// The longest abbreviation of a month's name.
const MAX_ABBREVIATION_LENGTH: usize = 4;
/// The day after which a spreadsheet counts a date that it shows as a number.
const SERIAL_EPOCH: jiff::civil::Date = jiff::civil::date(1899, 12, 30);

/// A field of a date, or the punctuation between two numbers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    Word,
    Year,
    /// A day, a month, or a year without its century.
    Number,
    /// A count of days.
    Serial,
    Separator(char),
}

/// A reference that can be a date.
pub struct CellDate {
    pub format: Vec<Field>,
    /// Years are without their century.
    pub numbers: Vec<u32>,
    /// Folded, and empty if there is none.
    word: String,
}

impl CellDate {
    /// Accepts two or three fields, of which one can be a word, or a count of days from 2009 to 2064.
    pub fn parse(reference: &str) -> Option<Self> {
        let text = reference.trim();
        let text = ["00:00:00", "00:00", "0:00"]
            .iter()
            .find_map(|it| text.strip_suffix(it))
            .unwrap_or(text);
        if let Ok(day_count @ 40_000..=60_000) = text.parse::<i32>() {
            let date = SERIAL_EPOCH + jiff::Span::new().days(day_count);
            let numbers = [date.year() % 100, date.month().into(), date.day().into()];
            return Some(Self {
                format: vec![Field::Serial],
                numbers: numbers.map(|it| it as u32).into(),
                word: String::new(),
            });
        }
        let (mut format, mut numbers, mut separator) = (Vec::new(), Vec::new(), None);
        let mut word = String::new();
        for part in text.split_inclusive(['-', '/', '.', ',', ' ', '年', '月', '日']) {
            let field = part.trim_end_matches(['-', '/', '.', ',', ' ', '年', '月', '日']);
            if field.is_empty() {
                continue;
            }
            if field.chars().all(char::is_alphabetic) && !format.contains(&Field::Word) {
                format.push(Field::Word);
                // The only common abbreviation that is no prefix of its name.
                word = fold_text(field).replace("mrz", "mar");
                separator = None;
                continue;
            }
            let number: u32 = field.parse().ok()?;
            format.extend(separator.map(Field::Separator));
            format.push(match (field.len(), number) {
                (4, 1900..=2099) => Field::Year,
                (..=2, _) => Field::Number,
                _ => return None,
            });
            numbers.push(number % 100);
            separator = part[field.len()..].chars().next();
        }
        let field_count = numbers.len() + usize::from(format.contains(&Field::Word));
        (2..=3).contains(&field_count).then_some(Self { format, numbers, word })
    }

    /// Returns what two dates of one format share if they are equal.
    pub fn get_key(&self) -> (Vec<Field>, Vec<u32>, String) {
        (self.format.clone(), self.numbers.clone(), self.word.chars().take(3).collect())
    }

    /// Returns whether the words are equal, or one abbreviates the other.
    pub fn has_same_word(&self, other: &Self) -> bool {
        let abbreviates = |short: &str, long: &str| {
            short.chars().count() <= MAX_ABBREVIATION_LENGTH && long.starts_with(short)
        };
        self.word == other.word
            || abbreviates(&self.word, &other.word)
            || abbreviates(&other.word, &self.word)
    }

    /// Returns whether the dates, which have different formats, can be equal.
    pub fn can_equal(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|it| it.word.chars().next());
        left.zip(right).is_none_or(|(left, right)| left == right)
            && (self.is_within(other) || other.is_within(self))
    }

    /// Returns whether `other` has each number of this date, and any day that it adds is the first.
    fn is_within(&self, other: &Self) -> bool {
        let (own, mut rest) = (self.list_numbers(), other.list_numbers());
        for number in &own {
            let Some(index) = rest.iter().position(|it| it == number) else { return false };
            rest.swap_remove(index);
        }
        let is_month = own.len() == 2 && self.format.contains(&Field::Year);
        let has_unknown_word = !self.word.is_empty() && own.len() == self.numbers.len();
        !is_month || has_unknown_word || rest.iter().all(|&day| day == 1)
    }

    /// Returns the numbers, and that of the month if the word is its English name or an abbreviation.
    fn list_numbers(&self) -> Vec<u32> {
        let is_named = |name: &str| self.word.len() >= 3 && name.starts_with(&self.word);
        let month = MONTH_NAMES.split(' ').zip(1..).find(|&(name, _)| is_named(name));
        self.numbers.iter().copied().chain(month.map(|(_, number)| number)).collect()
    }
}

/// Returns whether the references are two dates of one format, as `1/12/2027` and `11/2/2027` are.
pub fn are_different_dates(left: &str, right: &str) -> bool {
    let dates = CellDate::parse(left).zip(CellDate::parse(right));
    dates.is_some_and(|(left, right)| left.format == right.format && left.numbers != right.numbers)
}

/// Returns the digits of a decimal number without its outer zeros, with a point as the separator.
pub fn normalize_decimal(reference: &str) -> Option<String> {
    let text = reference.trim();
    let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    let is_number =
        !whole.is_empty() && whole.chars().chain(fraction.chars()).all(|it| it.is_ascii_digit());
    is_number
        .then(|| format!("{}.{}", whole.trim_start_matches('0'), fraction.trim_end_matches('0')))
}
