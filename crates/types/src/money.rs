//! Currencies, and amounts in integer minor units.

mod currency_map;
mod table;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use self::currency_map::CurrencyMap;

/// A currency of the published table, encoded as its ISO 4217 number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "u16", try_from = "u16")]
pub struct Currency(u16);

impl Currency {
    /// The three-letter code.
    pub fn code(self) -> &'static str {
        self.get_row().code
    }

    /// The number of decimals.
    pub fn decimal_count(self) -> u32 {
        self.get_row().decimal_count
    }

    /// Formats `minor_units` with exactly [`Self::decimal_count`] decimals.
    pub fn format_amount(self, minor_units: impl Into<u128>) -> String {
        let (mut buffer, decimal_count) = (itoa::Buffer::new(), self.decimal_count() as usize);
        let digits = buffer.format(minor_units.into());
        if decimal_count == 0 {
            return digits.to_owned();
        }
        match digits.split_at(digits.len().saturating_sub(decimal_count)) {
            ("", fraction) => format!("0.{fraction:0>decimal_count$}"),
            (whole, fraction) => [whole, ".", fraction].concat(),
        }
    }

    /// Parses a positive decimal string. It never rounds.
    pub fn parse_amount(self, text: &str) -> Result<Amount, AmountError> {
        let is_number = |part: &str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit());
        let (whole, fraction) = match text.split_once('.') {
            Some((whole, fraction)) if is_number(whole) && is_number(fraction) => (whole, fraction),
            None if is_number(text) => (text, ""),
            _ => return Err(AmountError::Malformed),
        };
        let padding = (self.decimal_count() as usize)
            .checked_sub(fraction.len())
            .ok_or(AmountError::TooPrecise(self))?;
        let digits =
            whole.bytes().chain(fraction.bytes()).chain(std::iter::repeat_n(b'0', padding));
        let minor_units = digits.fold(0_u64, |value, digit| {
            value.saturating_mul(10).saturating_add((digit - b'0').into())
        });
        match minor_units {
            0 => Err(AmountError::Zero),
            _ => Amount::new(minor_units).ok_or(AmountError::TooLarge(self)),
        }
    }

    fn get_row(self) -> table::Row {
        table::find_row(self.0).expect("checked at construction")
    }
}

impl From<Currency> for u16 {
    fn from(currency: Currency) -> Self {
        currency.0
    }
}

impl TryFrom<u16> for Currency {
    type Error = UnknownCurrency;

    #[inline]
    fn try_from(numeric_code: u16) -> Result<Self, UnknownCurrency> {
        table::find_row(numeric_code).map(|_| Self(numeric_code)).ok_or(UnknownCurrency)
    }
}

impl FromStr for Currency {
    type Err = UnknownCurrency;

    fn from_str(code: &str) -> Result<Self, UnknownCurrency> {
        table::find_number(code).map(Self).ok_or(UnknownCurrency)
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.code())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A code that names no usable currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected an upper-case ISO 4217 currency code with a defined number of decimals")]
pub struct UnknownCurrency;

/// The amount of one payment, from 1 to [`Amount::MAX`] minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "u64", try_from = "u64")]
pub struct Amount(u64);

impl Amount {
    /// The largest amount, and the cap on one region's net issuance of one currency.
    ///
    /// Eight regions at the cap fit in a `u64`, so no credit or refund can overflow a balance.
    pub const MAX: Self = Self(1_000_000_000_000_000_000);

    /// Returns `None` if `minor_units` is out of range.
    pub fn new(minor_units: u64) -> Option<Self> {
        (1..=Self::MAX.0).contains(&minor_units).then_some(Self(minor_units))
    }

    /// Returns the number of minor units.
    pub const fn get(self) -> u64 {
        self.0
    }
}

impl From<Amount> for u64 {
    fn from(amount: Amount) -> Self {
        amount.0
    }
}

impl From<Amount> for u128 {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}

impl TryFrom<u64> for Amount {
    type Error = &'static str;

    fn try_from(minor_units: u64) -> Result<Self, Self::Error> {
        Self::new(minor_units).ok_or("an amount is out of range")
    }
}

/// The reason why a string is not an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AmountError {
    #[error("expected digits with an optional decimal point, such as \"125.50\"")]
    Malformed,
    #[error("an amount must be greater than zero")]
    Zero,
    #[error("{0} has at most {count} decimals", count = .0.decimal_count())]
    TooPrecise(Currency),
    #[error("the largest amount is {maximum} {0}", maximum = .0.format_amount(Amount::MAX))]
    TooLarge(Currency),
}

/// A cumulative count of transfers and the sum of their amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The number of transfers.
    pub count: u64,
    /// The sum in minor units.
    pub amount: u128,
}

impl Tally {
    /// Counts one transfer.
    pub fn record(&mut self, amount: Amount) {
        self.count += 1;
        self.amount += u128::from(amount);
    }

    /// Returns `None` if the count or the amount would be negative.
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        Some(Self {
            count: self.count.checked_sub(other.count)?,
            amount: self.amount.checked_sub(other.amount)?,
        })
    }
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.amount += other.amount;
    }
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut sum = Self::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(code: &str, text: &str) -> Result<u64, AmountError> {
        code.parse::<Currency>().unwrap().parse_amount(text).map(Amount::get)
    }

    #[test]
    fn amounts_are_scaled_by_the_currency() {
        assert_eq!(parse("EUR", "125.5"), Ok(12_550));
        assert_eq!(parse("EUR", "90071992547409.93"), Ok(9_007_199_254_740_993));
        assert_eq!(parse("JPY", "7"), Ok(7));
        assert_eq!(parse("BHD", "0.001"), Ok(1));
        assert_eq!("EUR".parse::<Currency>().unwrap().format_amount(5_u64), "0.05");
        assert_eq!("JPY".parse::<Currency>().unwrap().format_amount(5_u64), "5");
    }

    #[test]
    fn bad_amounts_are_refused_without_rounding() {
        for text in ["", ".", "1.", ".5", "-1", "+1", "1e3", " 1", "1,5", "1.2.3", "\u{661}"] {
            assert_eq!(parse("EUR", text), Err(AmountError::Malformed), "{text:?}");
        }
        assert_eq!(parse("EUR", "0.00"), Err(AmountError::Zero));
        assert!(matches!(parse("EUR", "10.001"), Err(AmountError::TooPrecise(_))));
        assert!(matches!(parse("JPY", "1.5"), Err(AmountError::TooPrecise(_))));
        assert_eq!(parse("EUR", "10000000000000000.00"), Ok(Amount::MAX.get()));
        assert!(matches!(parse("EUR", "10000000000000000.01"), Err(AmountError::TooLarge(_))));
        assert!(matches!(parse("EUR", &"9".repeat(60)), Err(AmountError::TooLarge(_))));
    }

    #[test]
    fn currencies_without_decimals_are_refused() {
        for code in ["XAU", "eur", "EURO", ""] {
            assert_eq!(code.parse::<Currency>(), Err(UnknownCurrency), "{code:?}");
        }
    }
}
