"""Listings, searches and the audit trail have exactly the items that their reader may see."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import zip_longest
from operator import attrgetter
from urllib.parse import urlsplit

from promise_checker.formats import STATUS_CHANGES, ChainedEvent
from promise_checker.history import (
    ADMIN_COMMAND_PATH,
    History,
    Key,
    get_key,
    get_owner,
    get_position,
    get_query,
    parse_time,
    parse_transfer,
)
from promise_checker.listings import ACCOUNTS_PATH, TRAIL_PATH, TRANSFERS_PATH
from promise_checker.model import Model
from promise_checker.record import Exchange, Json

from .findings import Check, Findings
from .reads import compute_floors

ENDING_KINDS = ("release", "refund", "cancellation")
LISTING_NAMES = (
    {"transfer": "transfers", "open": "accounts"}
    | dict.fromkeys(STATUS_CHANGES, "account_status")
    | dict.fromkeys(("issue", "redeem", "issue_bulk"), "supply")
)


def list_page_series(history: History) -> list[list[Exchange]]:
    """Return the pages of each listing, as far as it was read."""
    series: list[list[Exchange]] = []
    unfinished: defaultdict[tuple[str, ...], list[list[Exchange]]] = defaultdict(list)
    for exchange in _list_requests(history):
        if exchange.status != 200 or exchange.expected_status:
            continue
        name = exchange.credential, exchange.region, exchange.path.partition("&cursor=")[0]
        if cursor := get_query(exchange).get("cursor"):
            pages = unfinished[*name, cursor].pop()
        else:
            series.append(pages := [])
        pages.append(exchange)
        unfinished[*name, exchange.reply.get("next_cursor")].append(pages)
    return series


def _list_requests(history: History) -> Iterator[Exchange]:
    prefixes = tuple(f"{path}?" for path in (TRANSFERS_PATH, ACCOUNTS_PATH, TRAIL_PATH))
    return (e for e in history.exchanges if e.method == "GET" and e.path.startswith(prefixes))


def _index_events(history: History) -> defaultdict[tuple[str, str], list[ChainedEvent]]:
    """Return by region and listing the event of each item, in order."""
    events, opened = defaultdict(list), set()
    for region, chain in history.chains.items():
        for chained in chain.values():
            event, request = chained.event, chained.event.request
            if event.kind in ENDING_KINDS:
                continue
            if request.kind == "open":
                if event.kind == "rejection" or request.account in opened:
                    continue
                opened.add(request.account)
            events[region, LISTING_NAMES[request.kind]].append(chained)
    return events


def _select_events(events: list[ChainedEvent], exchange: Exchange) -> Iterator[ChainedEvent]:
    query = get_query(exchange)
    start_ms = parse_time(query["from"]) if "from" in query else 0
    end_ms = parse_time(query["to"]) if "to" in query else float("inf")
    bank = query.get("bank") or exchange.credential.partition("bank-")[2]
    for chained in events:
        event, request = chained.event, chained.event.request
        if not start_ms <= chained.header.time_ms < end_ms:
            continue
        accounts = [request.account, "" if event.kind == "rejection" else request.credit_account]
        if (
            query.get("reference", request.reference) == request.reference
            and ("account" not in query or query["account"] in accounts)
            and (not bank or any(f":{bank}:" in account for account in accounts))
        ):
            yield chained


def _describe_event(name: str, chained: ChainedEvent) -> tuple[object, ...]:
    header, position, event, _hash = chained
    if name == "accounts":
        return event.request.account, event.request.currency
    if name == "transfers":
        return event.request, position, header.time_ms
    is_by_operator, sender = event.request.is_by_operator, get_key(event.request).sender
    role = "operator" if is_by_operator else sender.partition("-")[0]
    return event.request.id, position, header.time_ms, event.reason, role


def _describe_item(name: str, item: Json) -> tuple[object, ...]:
    if name == "accounts":
        return item["id"], item["currency"]
    position, time_ms = get_position(item), parse_time(item["time"])
    if name == "transfers":
        return parse_transfer(item), position, time_ms
    return item["id"], position, time_ms, item.get("reason"), item["role"].partition("-")[0]


def check_listings(history: History, model: Model, findings: Findings) -> None:
    """The pages have exactly the matching items, in order, up to every acknowledged write."""
    events, floors = _index_events(history), compute_floors(history)
    # An opening has no id, so the position of one with an unknown outcome is unknown.
    uncertain = {a.request.account for a in history.openings if a.may_have_effect and not a.result}
    for pages in list_page_series(history):
        first, query = pages[0], get_query(pages[0])
        if "holds" in query:
            continue
        name = query.get("kind") or urlsplit(first.path).path.rpartition("/")[2]
        items = [item for page in pages for item in page.reply["items"]]
        if first.is_final:
            findings.expect_true("last page", "next_cursor" not in pages[-1].reply, pages[-1])
        if name in ("administration", "directory"):
            _check_commands(history, name, first, items, findings)
            continue
        expected = list(_select_events(events[first.region, name], first))
        if name == "accounts":
            items = [item for item in items if item["id"] not in uncertain]
            expected = [c for c in expected if c.event.request.account not in uncertain]
        floor = floors[first.region].get_highest(first.start)[0]
        required_count = bisect_right(expected, floor, key=lambda chained: chained.position)
        count = len(items) if "next_cursor" in pages[-1].reply else max(len(items), required_count)
        actual = [_describe_item(name, item) for item in items]
        described = [_describe_event(name, chained) for chained in expected[:count]]
        differences = [pair for pair in zip_longest(actual, described) if pair[0] != pair[1]]
        subject = "empty" if not count else "search" if "reference" in query else name
        findings.expect_true(subject, not differences, first, "(got, expected)", differences[:1])
    for exchange in _list_requests(history):
        if exchange.expected_status:
            findings.expect_true("other role", exchange.status not in (200, 404), exchange)
    _check_open_holds(history, model, findings)


def _check_open_holds(history: History, model: Model, findings: Findings) -> None:
    """A listing of holds has, in order, each that stayed open, and none that had ended."""
    floors, held_times = compute_floors(history), _compute_held_times(history)
    holds: defaultdict[str, list[ChainedEvent]] = defaultdict(list)
    endings = {}
    for (source, _destination, _sequence), steps in model.channel_events.items():
        holds[source] += [step for step in steps if step.event.kind == "hold"]
        endings[source, steps[0].event.request] = min(
            (step.position for step in steps if step.event.kind in ENDING_KINDS), default=None
        )
    for region_holds in holds.values():
        region_holds.sort(key=attrgetter("position"))
    for pages in list_page_series(history):
        first, last = pages[0], pages[-1]
        if "holds" not in get_query(first):
            continue
        items = [_describe_item("transfers", it) for page in pages for it in page.reply["items"]]
        listed, expected = set(items), []
        floor = floors[first.region].get_highest(first.start)[0]
        for hold in _select_holds(holds[first.region], first):
            item, transfer = _describe_event("transfers", hold), hold.event.request
            ending = endings[first.region, transfer]
            has_ended = ending is not None and ending <= floor
            is_required = (
                "next_cursor" not in last.reply
                and hold.position <= floor
                and held_times[get_key(transfer)] > last.end
            )
            if is_required or (item in listed and not has_ended):
                expected.append(item)
        differences = [pair for pair in zip_longest(items, expected) if pair[0] != pair[1]]
        subject = "open holds" if expected else "no open hold"
        findings.expect_true(subject, not differences, first, "(got, expected)", differences[:1])


def _select_holds(holds: list[ChainedEvent], exchange: Exchange) -> Iterator[ChainedEvent]:
    query = get_query(exchange)
    for hold in _select_events(holds, exchange):
        transfer = hold.event.request
        account = transfer.credit_account if query["holds"] == "incoming" else transfer.account
        if query["holds"] == "all" or get_owner(account) == f"bank-{query['bank']}":
            yield hold


def _compute_held_times(history: History) -> defaultdict[Key, float]:
    """Return for each transfer the start of the last read in which its source still held it."""
    times: defaultdict[Key, float] = defaultdict(lambda: -math.inf)
    for exchange, key, result in history.transfer_reads:
        if result and result["status"] == "held" and exchange.region == key.region:
            times[key] = max(times[key], exchange.start)
    return times


def _check_commands(
    history: History, kind: str, first: Exchange, items: list[Json], findings: Findings
) -> None:
    """The CLI's commands are not in the record, so the trail may have further items."""
    positions = {item["id"]: get_position(item) for item in items}
    for exchange in history.exchanges:
        is_command = (exchange.path, exchange.status) == (ADMIN_COMMAND_PATH, 200)
        if is_command and exchange.region == first.region:
            is_directory = bool(exchange.body["action"].keys() & {"suspend_bank", "resume_bank"})
            expected = (
                get_position(exchange.reply) if is_directory == (kind == "directory") else None
            )
            findings.expect_equal(
                kind, positions.get(exchange.body["id"]), expected, first, exchange
            )


SUBJECTS = (
    "transfers",
    "search",
    "accounts",
    "account_status",
    "supply",
    "administration",
    "directory",
    "other role",
)
CHECKS = [Check("books", check_listings, SUBJECTS, needs_model=True)]
