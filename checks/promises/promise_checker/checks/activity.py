"""Feeds, statements and the banks' reconciliation rows state exactly what the chain records."""

from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from promise_checker.activity import (
    SIGNS,
    Entry,
    is_remote_credit,
    list_account_entries,
    list_feeds,
)
from promise_checker.formats import Position
from promise_checker.history import History, get_position, get_query, get_region, parse_time
from promise_checker.iso20022 import remove_summary
from promise_checker.model import END_INDEX, Model
from promise_checker.money import format_amount, parse_amount
from promise_checker.readers import list_feed_events
from promise_checker.record import Exchange, Json
from promise_checker.statements import Line, Statement, list_statements

from .conservation import get_heights
from .findings import Check, Findings
from .reads import compute_floors


def check_feeds(history: History, model: Model, findings: Findings) -> None:
    """A read continues its cursor with exactly the bank's events, up to all acknowledged ones."""
    feeds, floors = list_feeds(history, model), compute_floors(history)
    sequences = {"": 0}
    for exchange in history.exchanges:
        if not exchange.path.startswith("/v1/events") or exchange.expected_status:
            continue
        findings.expect_true("cursor", exchange.status != 404, exchange, exchange.reply)
        if exchange.status != 200:
            continue
        feed = feeds[exchange.region, exchange.credential.removeprefix("bank-")]
        start, events = sequences[get_query(exchange).get("cursor", "")], list_feed_events(exchange)
        for index, event in enumerate(events, start):
            actual = event["sequence"], _parse_event(event), "original_time" in event
            expected = index < len(feed) and (index + 1, feed[index], is_remote_credit(feed[index]))
            findings.expect_equal(event["kind"], actual, expected, exchange)
        end, is_page = start + len(events), isinstance(exchange.reply, dict)
        cursors = list(enumerate((event["cursor"] for event in events), start + 1))
        for sequence, text in cursors + ([(end, exchange.reply["next_cursor"])] if is_page else []):
            findings.expect_equal(
                "cursor", sequences.setdefault(text, sequence), sequence, exchange
            )
        if not (exchange.reply["has_more"] if is_page else exchange.is_truncated):
            floor = floors[exchange.region].get_highest(exchange.start)[0]
            required = bisect_right(feed, floor, key=lambda entry: entry.position)
            subject = "final end" if exchange.is_final else "end"
            is_complete = end >= (len(feed) if exchange.is_final else required)
            findings.expect_true(subject, is_complete, exchange, "omits", feed[end : end + 1])


def _parse_event(event: Json) -> Entry:
    currency = event.get("currency", "")
    return Entry(
        event["kind"],
        get_position(event),
        parse_time(event["time"]),
        event["id"],
        event["account"],
        event.get("counterparty"),
        parse_amount(event["amount"], currency) if currency else 0,
        currency,
        remove_summary(event.get("reference")),
        event.get("reason"),
        event.get("details"),
    )


def check_statements(history: History, model: Model, findings: Findings) -> None:
    """A statement has the entries, balances, open holds and totals of its period.

    One whose period is not closed may end early, but not before an acknowledged write.
    """
    entries, floors = list_account_entries(history, model), compute_floors(history)
    for statement in list_statements(history):
        exchange, (start_ms, end_ms) = statement.exchange, statement.get_period()
        currency = model.accounts[statement.account].values[-1].currency
        known = [entry for entry in entries[statement.account] if entry.time_ms < end_ms]
        earlier = [entry for entry in known if entry.time_ms < start_ms]
        booked = [entry for entry in known[len(earlier) :] if entry.kind in SIGNS]
        opening = sum(entry.get_balance_change() for entry in earlier)
        if not statement.is_closed:
            floor = floors[exchange.region].get_highest(exchange.start)[0]
            required_count = bisect_right(booked, floor, key=lambda entry: entry.position)
            booked = booked[: max(required_count, len(statement.lines))]
            if not booked:  # The region may not have reached the start of the period yet.
                opening = parse_amount(statement.opening_balance, currency)
        subject = statement.query["format"] if statement.is_closed else "interim"
        findings.expect_equal(subject, statement.lines, list(map(_build_line, booked)), exchange)
        changes = (entry.get_balance_change() for entry in booked)
        balances = [format_amount(b, currency) for b in accumulate(changes, initial=opening)]
        actual = [statement.opening_balance, statement.balances, statement.closing_balance]
        expected = [balances[0], statement.balances and balances[1:], balances[-1]]
        findings.expect_equal("balances", actual, expected, exchange)
        if statement.is_closed and statement.totals:
            _check_totals(statement, booked, _list_open_holds(known), currency, findings)


def _build_line(entry: Entry) -> Line:
    direction = "credit" if SIGNS[entry.kind] > 0 else "debit"
    amount = format_amount(entry.amount, entry.currency)
    return Line(entry.kind, direction, entry.time_ms, entry.id, amount)


def _list_open_holds(entries: list[Entry]) -> list[Entry]:
    resolved_ids = {entry.id for entry in entries if entry.kind in ("release", "refund")}
    return [entry for entry in entries if entry.kind == "hold" and entry.id not in resolved_ids]


def _check_totals(
    statement: Statement, booked: list[Entry], holds: list[Entry], currency: str, findings: Findings
) -> None:
    expected_holds = [(hold.id, format_amount(hold.amount, currency)) for hold in holds]
    if holds or statement.open_holds:
        findings.expect_equal(
            "open holds", statement.open_holds, expected_holds, statement.exchange
        )
    groups = {
        "credits": [entry for entry in booked if SIGNS[entry.kind] > 0],
        "debits": [entry for entry in booked if SIGNS[entry.kind] < 0],
        "open_holds": holds,
    }
    totals = {name: tuple(_tally(group, currency).values()) for name, group in groups.items()}
    findings.expect_equal("totals", statement.totals, totals, statement.exchange)


def _tally(entries: list[Entry], currency: str) -> Json:
    amount = format_amount(sum(entry.amount for entry in entries), currency)
    return {"count": len(entries), "amount": amount}


def check_repeatable_statements(history: History, _: Model, findings: Findings) -> None:
    """Once a statement is closed, every replica returns the same reply to the same request."""
    first_pulls: dict[str, Exchange] = {}
    for statement in list_statements(history):
        exchange = statement.exchange
        if (first := first_pulls.get(exchange.path)) and first.end < exchange.start:
            subject = "same replica" if first.replica == exchange.replica else "other replica"
            findings.expect_true(subject, exchange.reply == first.reply, exchange, first)
        elif statement.is_closed:
            first_pulls.setdefault(exchange.path, exchange)


def check_statement_coverage(history: History, _: Model, findings: Findings) -> None:
    """Consecutive statements carry the balance over, and book each side of a transfer once.

    This uses only the final statements and statuses, so it does not depend on the model.
    """
    series: defaultdict[str, dict[tuple[int, float], Statement]] = defaultdict(dict)
    for statement in list_statements(history):
        if statement.exchange.is_final:
            series[statement.account][statement.get_period()] = statement
    bookings: Counter[tuple[str, str, str]] = Counter()
    for account, periods in series.items():
        statements = [periods[period] for period in sorted(periods)]
        for earlier, later in pairwise(statements):
            balances = later.opening_balance, earlier.closing_balance
            findings.expect_equal("carried balance", *balances, later.exchange)
        bookings.update((account, line.kind, line.id) for s in statements for line in s.lines)
    final = history.index_final_statuses()
    expected = Counter(item for result in final.values() for item in _list_bookings(result))
    for key, result in final.items() if series else ():
        route = history.attempts[key][0].exchange.get_route()
        for booking in _list_bookings(result):
            findings.expect_equal(route, bookings[booking], expected[booking], booking)
    supply_kinds = ("issuance", "redemption")
    extra = [item for item in bookings if item not in expected and item[1] not in supply_kinds]
    if extra:
        findings.expect_equal("no transfer", extra, [])


def _list_bookings(transfer: Json) -> list[tuple[str, str, str]]:
    if not transfer or transfer["status"] == "rejected":
        return []
    payer, payee, transfer_id = (transfer[n] for n in ("debit_account", "credit_account", "id"))
    kind = "debit" if get_region(payer) == get_region(payee) else "hold"
    ending = (payer, "refund") if transfer["status"] == "refunded" else (payee, "credit")
    return [(payer, kind, transfer_id), (*ending, transfer_id)]


def check_bank_reports(history: History, model: Model, findings: Findings) -> None:
    """The `banks` rows are current and exact, with `sent = credited + refunded + open`."""
    feeds, floors = list_feeds(history, model), compute_floors(history)
    checkpoints = history.index_checkpoints()
    for exchange in history.exchanges:
        if exchange.path != "/v1/reconciliation" or exchange.status != 200:
            continue
        region, report = exchange.region, exchange.reply
        source = report["sources"][region]
        end = Position(source["height"], END_INDEX)
        floor = floors[region].get_highest(exchange.start)[0]
        findings.expect_true("height", floor <= end, exchange, end, "precedes", floor)
        is_by_bank = exchange.credential != "auditor"
        entries = [
            entry
            for (name, bank), feed in feeds.items()
            if name == region and (not is_by_bank or exchange.credential == f"bank-{bank}")
            for entry in feed
            if entry.kind in ("hold", "release", "refund") and entry.position <= end
        ]
        actual = dict(map(_parse_row, report["banks"]))
        subject = "own rows" if is_by_bank else "all rows"
        findings.expect_equal(subject, actual, _build_rows(entries), exchange)
        if source["is_covered"] and (checkpoint := checkpoints.get(report["checkpoint"])):
            height = max((entry.position.height for entry in entries), default=0)
            is_covered = height <= get_heights(history, checkpoint)[region]
            findings.expect_true("is_covered", is_covered, exchange, height)


def _parse_row(row: Json) -> tuple[tuple[str, str, str], Json]:
    oldest = row.get("oldest_open")
    figures = {name: row[name] for name in ("sent", "credited", "refunded", "open")}
    return (str(row["bank"]), row["destination"], row["currency"]), figures | {
        "refunds": {
            r["reason"]: {"count": r["count"], "amount": r["amount"]} for r in row["refunds"]
        },
        "oldest_open": oldest and (oldest["id"], oldest["debit_account"]),
    }


def _build_rows(entries: list[Entry]) -> Json:
    groups = defaultdict(list)
    for entry in entries:
        destination = get_region(entry.counterparty or "")
        groups[entry.account.split(":")[1], destination, entry.currency].append(entry)
    return {key: _build_row(group, key[2]) for key, group in groups.items()}


def _build_row(entries: list[Entry], currency: str) -> Json:
    holds = _list_open_holds(entries)
    return {
        name: _tally([entry for entry in entries if entry.kind == kind], currency)
        for name, kind in (("sent", "hold"), ("credited", "release"), ("refunded", "refund"))
    } | {
        "open": _tally(holds, currency),
        "refunds": {
            reason: _tally([entry for entry in entries if entry.reason == reason], currency)
            for reason in {entry.reason for entry in entries if entry.reason}
        },
        "oldest_open": (holds[0].id, holds[0].account) if holds else None,
    }


FEED_KINDS = ("debit", "credit", "hold", "release", "refund", "rejection", "issuance")
CHECKS = [
    Check("feed", check_feeds, (*FEED_KINDS, "cursor", "end", "final end"), needs_model=True),
    Check(
        "books",
        check_statements,
        ("json", "ndjson", "csv", "camt053", "interim", "balances", "open holds", "totals"),
        needs_model=True,
    ),
    Check("books", check_repeatable_statements, ("other replica",)),
    Check(
        "books", check_statement_coverage, ("carried balance", "json", "iso20022", "import", "sdk")
    ),
    Check(
        "books",
        check_bank_reports,
        ("height", "own rows", "all rows", "is_covered"),
        needs_model=True,
    ),
]
