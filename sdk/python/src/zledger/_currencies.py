"""The frozen currency table of the formats. `currencies.csv` is a copy of the published one."""

import csv
from collections.abc import Mapping
from importlib.resources import files

CURRENCIES: Mapping[int, tuple[str, int]] = {
    int(row["number"]): (row["code"], int(row["decimals"]))
    for row in csv.DictReader((files(__package__) / "currencies.csv").read_text().splitlines())
}
"""The code and the number of decimals, by number."""
