"""Reads the statements of a record, in each format of docs/banks/statements.md."""

import csv
import io
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple
from urllib.parse import urlsplit
from uuid import UUID

from .history import History, get_query, parse_time
from .iso20022 import get_text, parse_document
from .record import Exchange, Json

TOTAL_NAMES = ("credits", "debits", "open_holds")


class Line(NamedTuple):
    """The fields of an entry that every format has."""

    kind: str
    direction: str
    time_ms: int
    id: str
    amount: str


@dataclass
class Statement:
    """A complete statement. `exchange` is the request for its first page."""

    exchange: Exchange
    is_closed: bool
    opening_balance: str
    closing_balance: str
    lines: list[Line]
    # camt.053 has none of these.
    balances: list[str] | None = None
    open_holds: list[tuple[str, str]] | None = None
    totals: dict[str, tuple[int, str]] | None = None
    account: str = field(init=False)
    query: dict[str, str] = field(init=False)

    def __post_init__(self) -> None:
        """Take the account and the parameters from the request."""
        self.account, self.query = self.exchange.path.split("/")[3], get_query(self.exchange)

    def get_period(self) -> tuple[int, float]:
        """Return the inclusive start and the exclusive end in Unix milliseconds."""
        start, end = self.query.get("from"), self.query.get("to")
        return parse_time(start) if start else 0, parse_time(end) if end else float("inf")


def list_statements(history: History) -> Iterator[Statement]:
    """Yield each statement that was read to its end. Its pages may be from different replicas."""
    exchanges = [
        exchange
        for exchange in history.exchanges
        if exchange.status == 200 and urlsplit(exchange.path).path.endswith("/statement")
    ]
    pages = {query["cursor"]: e.reply for e in exchanges if "cursor" in (query := get_query(e))}
    for exchange in exchanges:
        query = get_query(exchange)
        if "cursor" in query or exchange.is_truncated:
            continue
        if query["format"] != "json":
            yield DECODERS[query["format"]](exchange)
        elif document := _join_pages(exchange.reply, pages):
            yield _convert_document(exchange, document)


def _join_pages(page: Json, pages: dict[str, Json]) -> Json:
    document = page | {"entries": [], "open_holds": []}
    while page:
        document["entries"] += page["entries"]
        document["open_holds"] += page["open_holds"]
        if "next_cursor" not in page:
            return document | {"totals": page["totals"]}
        page = pages.get(page["next_cursor"])
    return None


def _convert_document(exchange: Exchange, document: Json) -> Statement:
    entries, totals = document["entries"], document["totals"]
    return Statement(
        exchange,
        document["is_closed"],
        document["opening_balance"],
        document["closing_balance"],
        [
            Line(e["kind"], e["direction"], parse_time(e["time"]), e["id"], e["amount"])
            for e in entries
        ],
        [entry["balance"] for entry in entries],
        [(hold["id"], hold["amount"]) for hold in document["open_holds"]],
        {name: (int(totals[name]["count"]), totals[name]["amount"]) for name in TOTAL_NAMES},
    )


def _decode_ndjson(exchange: Exchange) -> Statement:
    first, *items, last = map(json.loads, exchange.reply.splitlines())
    lists = {
        "entries": [item["entry"] for item in items if "entry" in item],
        "open_holds": [item["open_hold"] for item in items if "entry" not in item],
    }
    return _convert_document(exchange, first["summary"] | lists | {"totals": last["totals"]})


def _decode_csv(exchange: Exchange) -> Statement:
    first, *rows, last = csv.DictReader(io.StringIO(exchange.reply, newline=""))
    document = {
        "is_closed": {"closing_balance": True, "interim_balance": False}[last["record"]],
        "opening_balance": first["balance"],
        "closing_balance": last["balance"],
        "entries": [row for row in rows if row["record"] == "entry"],
        "open_holds": [row for row in rows if row["record"] == "open_hold"],
        "totals": {
            row["record"].removeprefix("total_"): {"count": row["number"], "amount": row["amount"]}
            for row in rows[-len(TOTAL_NAMES) :]
        },
    }
    return _convert_document(exchange, document)


def _decode_camt053(exchange: Exchange) -> Statement:
    [statement] = parse_document(exchange.reply).findall(".//{*}Stmt")
    balances = {
        get_text(balance, "Tp/CdOrPrtry/Cd"): get_text(balance, "Amt")
        for balance in statement.findall("{*}Bal")
    }
    lines = [
        Line(
            get_text(entry, "BkTxCd/Prtry/Cd"),
            {"CRDT": "credit", "DBIT": "debit"}[get_text(entry, "CdtDbtInd")],
            # Without `date` or `time_zone`, the time is in `BookgDt`.
            parse_time(entry.findtext(".//{*}TxDtTm") or get_text(entry, "BookgDt/DtTm")),
            str(UUID(get_text(entry, "NtryDtls/TxDtls/Refs/ClrSysRef"))),
            get_text(entry, "Amt"),
        )
        for entry in statement.findall("{*}Ntry")
    ]
    closing_balance = balances.get("CLBD") or balances["ITBD"]
    return Statement(exchange, "CLBD" in balances, balances["OPBD"], closing_balance, lines)


DECODERS = {"ndjson": _decode_ndjson, "csv": _decode_csv, "camt053": _decode_camt053}
