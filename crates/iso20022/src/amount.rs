//! Exact `xs:decimal` values. Nothing here rounds.

use std::fmt;

use zledger_types::{Amount, AmountError, Currency};

use crate::xml::Element;
use crate::{ReasonCode, StatusReason};

/// Control sums have up to 17 decimals.
const SUM_DECIMAL_COUNT: usize = 17;

/// A non-negative decimal without leading or trailing zeros, so that `100` equals `100.00`.
#[derive(Clone, Copy)]
pub(crate) struct Decimal<'a> {
    whole: &'a str,
    fraction: &'a str,
}

impl<'a> Decimal<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let digits = text.strip_prefix('+').unwrap_or(text);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let is_valid = !(whole.is_empty() && fraction.is_empty())
            && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        is_valid.then_some(Self { whole, fraction })
    }

    /// Returns the value in units of 10^-17, or `None` if that is not exact or too large.
    pub fn to_sum_units(self) -> Option<u128> {
        let padding =
            std::iter::repeat_n(b'0', SUM_DECIMAL_COUNT.checked_sub(self.fraction.len())?);
        let mut digits = self.whole.bytes().chain(self.fraction.bytes()).chain(padding);
        digits
            .try_fold(0_u128, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()))
    }
}

impl fmt::Display for Decimal<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whole = if self.whole.is_empty() { "0" } else { self.whole };
        let point = if self.fraction.is_empty() { "" } else { "." };
        write!(formatter, "{whole}{point}{}", self.fraction)
    }
}

/// Reads an amount element in the scale of its currency.
pub(crate) fn read_amount(element: &Element) -> Result<(Amount, Currency), StatusReason> {
    let Element { name, currency: code, .. } = element;
    let currency: Currency = code.parse().map_err(|error| {
        ReasonCode::InvalidTransactionCurrency.with_detail(format!("{name} Ccy {code:?}: {error}"))
    })?;
    let text = element.get_value()?;
    let decimal = Decimal::parse(text).ok_or(AmountError::Malformed);
    let amount = decimal.and_then(|decimal| currency.parse_amount(&decimal.to_string()));
    amount.map(|amount| (amount, currency)).map_err(|error| {
        let code = match error {
            AmountError::Zero => ReasonCode::ZeroAmount,
            AmountError::TooLarge(_) => ReasonCode::NotAllowedAmount,
            AmountError::Malformed | AmountError::TooPrecise(_) => ReasonCode::InvalidAmount,
        };
        code.with_detail(format!("{name} {text:?}: {error}"))
    })
}
