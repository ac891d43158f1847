"""Imports camt.053 statements with AqBanking, ofxstatement and pycamt, and checks each date."""

import csv
import json
import subprocess
import sys
import tempfile
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlencode
from zoneinfo import ZoneInfo

from ofxstatement.plugins.iso20022 import Iso20022Parser
from pycamt.parser import Camt053Parser

from cluster import Cluster, check_equal, start_cluster, wait_until

ACCOUNT = "sg:1:1"
AMOUNTS = [Decimal(text) for text in ("1000", "-125.50", "25.50", "-7", "7")]
# The last two are 26 hours apart, so at any time one of them has another date than UTC.
TIME_ZONES = ("Asia/Singapore", "Pacific/Kiritimati", "Etc/GMT+12")

Booking = tuple[date, date, Decimal]
"""The booking date, the value date and the signed amount."""


def import_with_aqbanking(path: Path) -> list[Booking]:
    """Import `path` with AqBanking, which GnuCash and KMyMoney use."""
    command = ["aqbanking-cli", "-n", "-D", str(path.parent / "aqbanking")]
    context = f"--ctxfile={path.with_suffix('.context')}"
    for arguments in (
        ["import", context, "--importer=xml", "--profile=camt_053_001_04", f"--infile={path}"],
        ["export", context, "--exporter=csv", "--profile=default"],
    ):
        output = subprocess.run(command + arguments, check=True, capture_output=True, text=True)
    rows = csv.DictReader(output.stdout.splitlines(), delimiter=";")
    return [
        (parse_date(row["date"]), parse_date(row["valutadate"]), Decimal(row["value_value"]))
        for row in rows
    ]


def import_with_ofxstatement(path: Path) -> list[Booking]:
    """Import `path` with the ISO 20022 plugin of ofxstatement."""
    lines = Iso20022Parser(str(path), iban=ACCOUNT).parse().lines
    return [(line.date.date(), line.date_user.date(), line.amount) for line in lines]


def import_with_pycamt(path: Path) -> list[Booking]:
    """Import `path` with pycamt."""
    return [
        (
            parse_date(item["BookingDate"]),
            parse_date(item["ValueDate"]),
            Decimal(item["Amount"]) * (1 if item["CreditDebitIndicator"] == "CRDT" else -1),
        )
        for item in Camt053Parser.from_file(path).get_transactions()
    ]


def parse_date(text: str) -> date:
    """Parse a year, month and day, separated by hyphens or slashes."""
    return date.fromisoformat(text.replace("/", "-"))


def book_entries(cluster: Cluster) -> None:
    """Book `AMOUNTS`: an issuance, a payment, its partial return, a hold and its refund."""
    original_id = "0f8fad5b-d9cb-469f-a165-70867728950e"
    for command in (
        f"account open {ACCOUNT} EUR",
        "account open sg:2:1 EUR",
        f"account issue {ACCOUNT} 1000 EUR",
        f"transfer send {ACCOUNT} sg:2:1 125.50 EUR --id {original_id}",
        f"transfer return {original_id} 25.50 EUR --sender 1 --bank 2 --return-id R",
        f"transfer send {ACCOUNT} fra:5:404 7 EUR",
    ):
        cluster.run_command(*command.split())
    path = f"/v1/accounts/{ACCOUNT}"
    wait_until("the hold ends", lambda: json.loads(cluster.send_request(1, path))["held"] == "0.00")


def main() -> None:
    """Compare each importer's entries with the JSON statement's times, in each time zone."""
    importers = (import_with_aqbanking, import_with_ofxstatement, import_with_pycamt)
    with (
        start_cluster(Path(sys.argv[1]).resolve()) as cluster,
        tempfile.TemporaryDirectory() as name,
    ):
        book_entries(cluster)
        route = f"/v1/accounts/{ACCOUNT}/statement?{urlencode({'to': datetime.now(UTC)})}"
        wait_until(
            "the period ends", lambda: json.loads(cluster.send_request(1, route))["is_closed"]
        )
        entries = json.loads(cluster.send_request(1, route))["entries"]
        times = [datetime.fromisoformat(entry["time"]) for entry in entries]
        for index, time_zone in enumerate(TIME_ZONES):
            path = Path(name) / f"{index}.xml"
            query = urlencode({"format": "camt053", "time_zone": time_zone})
            path.write_bytes(cluster.send_request(1, f"{route}&{query}"))
            days = [time.astimezone(ZoneInfo(time_zone)).date() for time in times]
            expected = list(zip(days, days, AMOUNTS, strict=True))
            for import_file in importers:
                check_equal(f"{import_file.__name__} in {time_zone}", import_file(path), expected)
    print(f"{len(importers)} importers booked each entry on its date in {len(TIME_ZONES)} zones")


if __name__ == "__main__":
    main()
