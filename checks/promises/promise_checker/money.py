"""The currencies that the workload uses, and their decimal notation."""

import re

DECIMAL_COUNTS = {"EUR": 2, "JPY": 0}
CURRENCIES_BY_NUMBER = {978: "EUR", 392: "JPY"}


def format_amount(minor_units: int, currency: str) -> str:
    """Return `minor_units` with exactly the currency's number of decimals."""
    decimal_count = DECIMAL_COUNTS[currency]
    whole, fraction = divmod(minor_units, 10**decimal_count)
    return f"{whole}.{fraction:0{decimal_count}}" if decimal_count else str(whole)


def parse_amount(text: str, currency: str) -> int:
    """Return the minor units of `text`. A sign is accepted, so that a check can report it."""
    decimal_count = DECIMAL_COUNTS[currency]
    fraction = rf"\.\d{{{decimal_count}}}" if decimal_count else ""
    if not re.fullmatch(rf"-?\d+{fraction}", text):
        raise ValueError(f"{currency} amount {text!r} must have exactly {decimal_count} decimals")
    return int(text.replace(".", ""))
