//! Recognizes a reference that a spreadsheet took for a date or a number, and saved in its own format.
//!
//! The order of a date's fields and the names of its months depend on the locale. So two dates match if
//! their formats differ and one has every number of the other. Dates of one format match only
//! if they differ in zero padding or in the name of one month. A format can also omit the weekday, and
//! the time or its last fields.

use std::sync::LazyLock;

use regex::Regex;

use super::{
    calendar_words::{can_be_same_month, is_redundant_word, list_months},
    repertoires::fold_text,
};

/// The day after which a spreadsheet counts a date that it shows as a number.
const SERIAL_EPOCH: jiff::civil::Date = jiff::civil::date(1899, 12, 30);
/// The number of significant digits that a spreadsheet keeps.
const MAX_DIGIT_COUNT: usize = 15;
const SEPARATORS: [char; 11] = ['-', '/', '.', ',', ' ', '年', '月', '日', '년', '월', '일'];
/// The lengths that [`CellDate::time`] can have.
const TIME_LENGTHS: [usize; 4] = [0, 4, 6, 9];

static TIME_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?xi) (?: ^ | \s | T )
        (?: (?: (?<am_prefix> 上午 | 午前 | 오전 ) | (?<pm_prefix> 下午 | 午後 | 오후 ) ) \s? )?
        (?<hour> [0-9]{1,2} ) : (?<minute> [0-9]{2} )
        (?: : (?<second> [0-9]{2} ) (?: [.,] (?<fraction> [0-9]+ ) )? )?
        (?: \s? (?: (?<am> a ) | (?<pm> p ) ) \.? \s? m \.? )?
        \s? (?: Z | UTC | GMT | Uhr )? (?: [+-] [0-9]{2} :? [0-9]{2} )? $";
    Regex::new(pattern).expect("a constant")
});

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

/// Two times can be equal if the stored keys of one and the search keys of the other share a key.
#[derive(Clone, Hash)]
pub enum TimeKey {
    Whole(String),
    /// A time without its last fields.
    Prefix(String),
}

/// A reference that can be a date, a time, or both.
pub struct CellDate {
    /// Omits the time and the redundant words.
    pub format: Vec<Field>,
    /// Years are without their century.
    pub numbers: Vec<u32>,
    /// Folded, and empty if there is none.
    word: String,
    /// The digits `HHMMSSfff` of the 24-hour time, as far as the reference has them.
    time: String,
}

impl CellDate {
    /// Accepts two or three fields, of which one can be a word, or a count of days from 2009 to 2064.
    /// A time can follow or replace them.
    pub fn parse(reference: &str) -> Option<Self> {
        let (text, time) = split_time(reference.trim());
        let mut date = Self { format: Vec::new(), numbers: Vec::new(), word: String::new(), time };
        if let Ok(day_count @ 40_000..=60_000) = text.parse::<i32>() {
            let day = SERIAL_EPOCH + jiff::Span::new().days(day_count);
            let numbers = [day.year() % 100, day.month().into(), day.day().into()];
            date.format.push(Field::Serial);
            date.numbers.extend(numbers.map(|it| it as u32));
            return Some(date);
        }
        // Each word has the length of the format before it.
        let (mut words, mut separator) = (Vec::new(), None);
        for part in text.split_inclusive(SEPARATORS) {
            let field = part.trim_end_matches(SEPARATORS);
            if field.is_empty() {
                continue;
            }
            if field.chars().all(char::is_alphabetic) {
                words.push((date.format.len(), field));
                separator = None;
                continue;
            }
            let number: u32 = field.parse().ok()?;
            date.format.extend(separator.map(Field::Separator));
            date.format.push(match (field.len(), number) {
                (4, 1900..=2099) => Field::Year,
                (..=2, _) => Field::Number,
                _ => return None,
            });
            date.numbers.push(number % 100);
            separator = part[field.len()..].chars().next();
        }
        if date.numbers.is_empty() {
            return (words.is_empty() && !date.time.is_empty()).then_some(date);
        }
        let mut words = Vec::from_iter(words.into_iter().map(|(index, it)| (index, fold_text(it))));
        // `mar` is a weekday and a month, and the weekday comes first.
        while words.len() > usize::from(date.numbers.len() < 3) {
            let list_redundant = || (0..words.len()).filter(|&it| is_redundant_word(&words[it].1));
            let index = list_redundant().min_by_key(|&it| !list_months(&words[it].1).is_empty())?;
            words.remove(index);
        }
        let field_count = date.numbers.len() + words.len();
        if let Some((index, word)) = words.pop() {
            date.format.insert(index, Field::Word);
            date.word = word;
        }
        (2..=3).contains(&field_count).then_some(date)
    }

    /// Returns what two dates of one format share if they are equal.
    pub fn get_key(&self) -> (Vec<Field>, Vec<u32>, String) {
        let word = if list_months(&self.word).is_empty() { &self.word } else { "" };
        (self.format.clone(), self.numbers.clone(), word.to_owned())
    }

    /// Returns the keys under which the time is stored.
    pub fn list_stored_time_keys(&self) -> impl Iterator<Item = TimeKey> {
        self.list_time_prefixes().map(TimeKey::Prefix).chain([TimeKey::Whole(self.time.clone())])
    }

    /// Returns the keys of the times that equal this one, extend it, or are a prefix of it.
    pub fn list_search_time_keys(&self) -> impl Iterator<Item = TimeKey> {
        let own_keys = [TimeKey::Whole, TimeKey::Prefix].map(|create| create(self.time.clone()));
        self.list_time_prefixes().map(TimeKey::Whole).chain(own_keys)
    }

    fn list_time_prefixes(&self) -> impl Iterator<Item = String> {
        let lengths = TIME_LENGTHS.into_iter().filter(|&length| length < self.time.len());
        lengths.map(|length| self.time[..length].to_owned())
    }

    pub fn has_word(&self) -> bool {
        !self.word.is_empty()
    }

    /// Returns whether the words are equal, or can name one month.
    pub fn has_same_word(&self, other: &Self) -> bool {
        self.word == other.word || can_be_same_month(&self.word, &other.word)
    }

    /// Returns whether the dates, which have different formats, can be equal.
    pub fn can_equal(&self, other: &Self) -> bool {
        let [own_months, other_months] = [self, other].map(Self::list_named_months);
        let has_matching_words = if own_months == [None] || other_months == [None] {
            let [left, right] = [self, other].map(|it| it.word.chars().next());
            left.zip(right).is_none_or(|(left, right)| left == right)
        } else {
            self.has_same_word(other)
        };
        has_matching_words
            && own_months.iter().any(|&own_month| {
                other_months.iter().any(|&other_month| {
                    self.is_within(own_month, other, other_month)
                        || other.is_within(other_month, self, own_month)
                })
            })
    }

    /// Returns whether `other` has each number of this date, and can be a day of it if it is a month.
    /// `own_month` and `other_month` are the numbers for which their words stand.
    fn is_within(&self, own_month: Option<u32>, other: &Self, other_month: Option<u32>) -> bool {
        let own = Vec::from_iter(self.numbers.iter().copied().chain(own_month));
        let mut rest = Vec::from_iter(other.numbers.iter().copied().chain(other_month));
        for number in &own {
            let Some(index) = rest.iter().position(|it| it == number) else { return false };
            rest.swap_remove(index);
        }
        let is_month = own.len() == 2 && self.format.contains(&Field::Year);
        let has_unknown_word = !self.word.is_empty() && own_month.is_none();
        let months = own_month.or(self.get_month()).zip(other_month.or(other.get_month()));
        !is_month
            || has_unknown_word
            || rest.iter().all(|&day| day == 1)
            || months.is_none_or(|(own, other)| own == other)
    }

    /// Returns the month of a date without a word, if the format shows which number that is.
    fn get_month(&self) -> Option<u32> {
        match self.format[..] {
            _ if !self.word.is_empty() => None,
            [Field::Year | Field::Serial, ..] => self.numbers.get(1).copied(),
            [Field::Number, _, Field::Year] => self.numbers.first().copied(),
            _ => None,
        }
    }

    /// Returns the months that the word can name, or only `None` if there is no such word.
    fn list_named_months(&self) -> Vec<Option<u32>> {
        let months = list_months(&self.word);
        if months.is_empty() { vec![None] } else { months.into_iter().map(Some).collect() }
    }
}

/// Returns `text` without the time at its end, and [`CellDate::time`].
pub fn split_time(text: &str) -> (&str, String) {
    let Some(captures) = text.contains(':').then(|| TIME_PATTERN.captures(text)).flatten() else {
        return (text, String::new());
    };
    let get_group = |name| captures.name(name).map(|it| it.as_str());
    let hour: u32 = captures["hour"].parse().expect("the pattern has one or two digits");
    let hour = match (
        get_group("am").or(get_group("am_prefix")),
        get_group("pm").or(get_group("pm_prefix")),
    ) {
        (Some(_), _) => hour % 12,
        (_, Some(_)) => hour % 12 + 12,
        _ => hour,
    };
    let (minute, second) = (&captures["minute"], get_group("second").unwrap_or(""));
    let fraction = get_group("fraction").map(|it| format!("{it:0<3.3}")).unwrap_or_default();
    (
        text[..captures.get_match().start()].trim_end(),
        format!("{hour:02}{minute}{second}{fraction}"),
    )
}

/// Returns whether the references are two dates of one format, as `1/12/2027` and `11/2/2027` are.
pub fn are_different_dates(left: &str, right: &str) -> bool {
    let dates = CellDate::parse(left).zip(CellDate::parse(right));
    dates.is_some_and(|(left, right)| left.format == right.format && left.numbers != right.numbers)
}

/// Returns the digits of a decimal number without its outer zeros, with a point as the separator.
/// A format can add a currency or percent sign, and group the digits before the decimal separator.
pub fn normalize_decimal(reference: &str) -> Option<String> {
    let text = reference.trim_matches(|it: char| it.is_whitespace() || "%$€£¥".contains(it));
    let (whole, fraction) = text.rsplit_once(['.', ',']).unwrap_or((text, ""));
    let mut groups = whole.split(['.', ',', '\'', ' ', '\u{a0}']);
    let is_grouped = groups.clone().skip(1).all(|group| group.len() == 3);
    let is_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
    (!whole.is_empty() && is_grouped && groups.clone().all(is_digits) && is_digits(fraction)).then(
        || {
            let whole = String::from_iter(&mut groups);
            format!("{}.{}", whole.trim_start_matches('0'), fraction.trim_end_matches('0'))
        },
    )
}

/// Returns what a spreadsheet makes of the result of [`normalize_decimal`] by truncating or rounding
/// it to [`MAX_DIGIT_COUNT`] digits, in that form. It is empty if `decimal` has no more digits.
pub fn list_rounded_decimals(decimal: &str) -> Vec<String> {
    let fraction_length = decimal.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let digits = decimal.replace('.', "");
    let Some((kept, dropped)) = digits.trim_start_matches('0').split_at_checked(MAX_DIGIT_COUNT)
    else {
        return Vec::new();
    };
    let kept: u64 = kept.parse().expect("15 digits fit in u64");
    let increment_count = match dropped.trim_end_matches('0') {
        "" => 0,
        dropped => 1 + u64::from(dropped >= "5"),
    };
    let format_decimal = |increment| {
        let rounded = format!("{}{}", kept + increment, "0".repeat(dropped.len()));
        let padded = format!("{rounded:0>width$}", width = fraction_length + 1);
        let (whole, fraction) = padded.split_at(padded.len() - fraction_length);
        normalize_decimal(&format!("{whole}.{fraction}"))
    };
    (0..increment_count).filter_map(format_decimal).collect()
}
