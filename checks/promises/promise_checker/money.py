"""The published currency table, and the decimal notation of amounts."""

import csv
import re
from pathlib import Path

TABLE_PATH = Path(__file__).parents[3] / "docs" / "currencies.csv"
ROWS = list(csv.DictReader(TABLE_PATH.read_text().splitlines()))
DECIMAL_COUNTS = {row["code"]: int(row["decimals"]) for row in ROWS}
CURRENCIES_BY_NUMBER = {int(row["number"]): row["code"] for row in ROWS}
WORKLOAD_CURRENCIES = ("EUR", "JPY")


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
