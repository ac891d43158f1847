//! Amounts as spreadsheets format them.
//!
//! `1,234` is 1234 in Virginia and 1.234 in Frankfurt. A cell is therefore read under both
//! conventions, and one that is valid under only one of them fixes the convention of its file. The
//! currency is no evidence: a formula can leave more decimals than a currency has.

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use zledger_types::{Amount, Currency};

/// The characters besides the point and the comma that separate thousands.
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DecimalSeparator {
    /// 1,234.50
    Point,
    /// 1.234,50
    Comma,
}

impl DecimalSeparator {
    /// Returns the only separator under which `text` is a number, if there is exactly one.
    pub fn infer(text: &str) -> Option<Self> {
        match (Self::Point.split_number(text), Self::Comma.split_number(text)) {
            (Some(_), None) => Some(Self::Point),
            (None, Some(_)) => Some(Self::Comma),
            _ => None,
        }
    }

    /// Returns the whole part, with its thousands separators, and the fraction.
    pub fn split_number(self, text: &str) -> Option<(&str, &str)> {
        let (decimal, grouping) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        let (whole, fraction) = match text.split_once(decimal) {
            Some((whole, fraction)) => (whole, Some(fraction).filter(|it| is_digits(it))?),
            None => (text, ""),
        };
        let Some(separator) = whole.chars().find(|it| !it.is_ascii_digit()) else {
            return is_digits(whole).then_some((whole, fraction));
        };
        let mut groups = whole.split(separator);
        let is_first_group = |it: &str| is_digits(it) && it.len() <= 3 && !it.starts_with('0');
        let is_valid = (separator == grouping || GROUP_SEPARATORS.contains(&separator))
            && groups.next().is_some_and(is_first_group)
            && groups.all(|group| is_digits(group) && group.len() == 3);
        is_valid.then_some((whole, fraction))
    }
}

/// Collects what a file's amounts show about its decimal separator.
#[derive(Default)]
pub struct SeparatorEvidence(Option<(DecimalSeparator, u64, String)>);

impl SeparatorEvidence {
    /// Fails if `text` contradicts an earlier amount.
    pub fn add_amount(&mut self, line: u64, text: &str) -> Result<()> {
        let Some(separator) = DecimalSeparator::infer(text) else { return Ok(()) };
        let (first, first_line, first_text) =
            self.0.get_or_insert_with(|| (separator, line, text.to_owned()));
        ensure!(
            *first == separator,
            "the amounts {first_text:?} on line {first_line} and {text:?} on line {line} have \
             different decimal separators"
        );
        Ok(())
    }

    pub fn get_separator(&self) -> Option<DecimalSeparator> {
        self.0.as_ref().map(|(separator, ..)| *separator)
    }
}

/// Parses `text` without rounding. Without a `separator`, it must mean the same under both.
pub fn parse_amount(
    text: &str,
    currency: Currency,
    separator: Option<DecimalSeparator>,
) -> Result<Amount> {
    check_not_scientific(text)?;
    let [point, comma] =
        [DecimalSeparator::Point, DecimalSeparator::Comma].map(|it| it.split_number(text));
    let is_ambiguous = point.is_some() && comma.is_some() && point != comma;
    let parts = match separator {
        Some(DecimalSeparator::Point) => point,
        Some(DecimalSeparator::Comma) => comma,
        None if is_ambiguous => bail!(
            "the separator can mean thousands or decimals, and no other amount shows which; pass \
             --decimal-separator point or --decimal-separator comma"
        ),
        None => point.or(comma),
    };
    let Some((whole, mut fraction)) = parts else {
        let example =
            if separator == Some(DecimalSeparator::Comma) { "1.234,50" } else { "1,234.50" };
        bail!("expected a positive number such as {example}, without a sign or currency symbol");
    };
    // Surplus zeros are only formatting, unless they could also be a group of thousands.
    if !is_ambiguous {
        fraction = fraction.trim_end_matches('0');
    }
    let mut canonical: String = whole.chars().filter(char::is_ascii_digit).collect();
    if !fraction.is_empty() {
        canonical.extend([".", fraction]);
    }
    Ok(currency.parse_amount(&canonical)?)
}

/// Returns whether `text` starts with a number that has a comma, under either convention. After a
/// decimal comma, it has no more decimals than `currency`, so that `100,4711` is an amount and an
/// invoice number. A currency can precede it, any annotation can follow it, and the first group of
/// thousands can be too long.
pub fn is_amount(text: &str, currency: Currency) -> bool {
    let is_digit = |it: char| it.is_ascii_digit();
    let (prefix, rest) = text.split_at(text.find(is_digit).unwrap_or(text.len()));
    let is_numeric = |it: char| is_digit(it) || ".,".contains(it) || GROUP_SEPARATORS.contains(&it);
    let numeric = &rest[..rest.find(|it| !is_numeric(it)).unwrap_or(rest.len())];
    let splits = numeric.match_indices(is_digit).map(|(offset, _)| rest.split_at(offset + 1));
    let mut splits =
        splits.filter(|(number, suffix)| !suffix.starts_with(is_digit) && number.contains(','));
    let has_valid_fraction = |(_, fraction): (&str, &str)| {
        fraction.trim_end_matches('0').len() <= currency.decimal_count() as usize
    };
    can_precede_amount(prefix, currency)
        && splits.any(|(number, suffix)| {
            let is_number = DecimalSeparator::Point.split_number(number).is_some()
                || DecimalSeparator::Comma.split_number(number).is_some_and(has_valid_fraction);
            has_group_and_fraction(number) || (is_number && !continues_identifier(suffix))
        })
}

fn has_group_and_fraction(number: &str) -> bool {
    let last_group = number.rsplit_once(',').and_then(|(_, last)| last.split_once('.'));
    last_group.is_some_and(|(group, fraction)| {
        group.len() == 3 && is_digits(group) && is_digits(fraction)
    }) && number.split(',').next().is_some_and(is_digits)
}

/// Returns whether `suffix` adds digits to the word before it, as in `12/2027` or `3fa85f64`.
fn continues_identifier(suffix: &str) -> bool {
    let mut word = suffix.chars().take_while(|&it| it.is_alphanumeric() || "-/.:_".contains(it));
    word.any(|it| it.is_ascii_digit())
}

/// Accepts a sign, a symbol such as `S$`, the currency's code, and an abbreviation of its name such
/// as `kr`, whose initial ends the code. Other text is a reference, as in `Invoice 7,100.00`.
fn can_precede_amount(prefix: &str, currency: Currency) -> bool {
    let is_symbol = |it: char| it == '$' || !(it.is_ascii() || it.is_alphanumeric());
    let (word, code) =
        (prefix.trim_matches(['-', '+', '(']).trim().to_uppercase(), currency.code());
    let letter_count = word.chars().filter(|it| it.is_alphabetic()).count();
    word.is_empty()
        || word == code
        || (letter_count <= code.len() && word.contains(is_symbol))
        || (letter_count < code.len() && code != "EUR" && word.starts_with(&code[2..]))
}

/// Refuses text such as `1.23457E+15`, which a spreadsheet writes in place of a long number.
pub fn check_not_scientific(text: &str) -> Result<()> {
    let parts = text.split_once("E+").or_else(|| text.split_once("e+"));
    let is_scientific = parts.is_some_and(|(mantissa, exponent)| {
        is_digits(exponent) && mantissa.splitn(2, ['.', ',']).all(is_digits)
    });
    ensure!(
        !is_scientific,
        "this is a spreadsheet's scientific notation, which can have lost digits; format the \
         column as text and enter the value again"
    );
    Ok(())
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::DecimalSeparator::{Comma, Point};
    use super::*;

    fn parse(text: &str, code: &str, separator: Option<DecimalSeparator>) -> Result<u64, String> {
        let result = parse_amount(text, code.parse().unwrap(), separator);
        result.map(Amount::get).map_err(|error| error.to_string())
    }

    #[test]
    fn unambiguous_formats_give_one_amount() {
        let texts = [
            "1234.5",
            "1234,50",
            "1,234.50",
            "1.234,50",
            "1'234.50",
            "1\u{202f}234,5",
            "1234.5000",
        ];
        for text in texts {
            assert_eq!(parse(text, "EUR", None), Ok(123_450), "{text}");
        }
        assert_eq!(parse("1.234.567", "JPY", None), Ok(1_234_567));
        assert_eq!(parse("1 234", "JPY", None), Ok(1234));
        assert_eq!(parse("0,125", "BHD", None), Ok(125));
    }

    #[test]
    fn three_digits_after_one_separator_need_the_convention() {
        for code in ["EUR", "JPY", "BHD"] {
            assert!(parse("1,234", code, None).unwrap_err().contains("--decimal-separator"));
        }
        assert_eq!(parse("1,234", "BHD", Some(Point)), Ok(1_234_000));
        assert_eq!(parse("1,234", "BHD", Some(Comma)), Ok(1234));
        assert!(parse("1.000", "EUR", Some(Point)).unwrap_err().contains("at most 2 decimals"));
    }

    #[test]
    fn other_text_is_refused() {
        for text in ["", "-5", "(5)", "5 EUR", "1,23,456", "1.", ",5", "1,2.50", "1 234'567", "###"]
        {
            assert!(parse(text, "EUR", None).unwrap_err().contains("positive number"), "{text}");
        }
        for text in ["1.23457E+11", "1,5E+03", "1E+06"] {
            assert!(parse(text, "EUR", None).unwrap_err().contains("scientific"), "{text}");
        }
        assert!(parse("12,50", "EUR", Some(Point)).is_err());
    }

    #[test]
    fn amount_is_recognized_with_any_currency_symbol() {
        let currency = "SEK".parse().unwrap();
        for text in [
            "12,50 kr",
            "12,50zł",
            "1,250 kronor",
            "12,50 svenska kronor",
            "kr. 12,50",
            "US$1,250",
            "SEK 1,250.50",
            "-1,250.50",
        ] {
            assert!(is_amount(text, currency), "{text}");
        }
        for text in [
            "3,3fa85f64",
            "3,15.03.2027",
            "3,4711 rent",
            "3,12/2027",
            "Invoice 7,100.00",
            "INV-7,100.00",
            "sg:1:7,100",
        ] {
            assert!(!is_amount(text, currency), "{text}");
        }
    }

    #[test]
    fn amounts_with_different_separators_are_named() {
        let mut evidence = SeparatorEvidence::default();
        for (line, text) in (1..).zip(["7", "1.234", "12,50"]) {
            evidence.add_amount(line, text).unwrap();
        }
        assert_eq!(evidence.get_separator(), Some(Comma));
        let error = evidence.add_amount(4, "12.50").unwrap_err().to_string();
        assert!(error.contains(r#""12,50" on line 3 and "12.50" on line 4"#), "{error}");
    }
}
