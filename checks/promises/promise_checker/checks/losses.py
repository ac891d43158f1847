"""What remains true after a region has lost its disks and was readmitted.

The model needs one chain in each region, so these checks use the banks' final feeds instead. The
workload of such a run never uses one transfer id twice.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator

from promise_checker.history import READMISSIONS_PATH, History, get_position, get_region
from promise_checker.model import Model
from promise_checker.money import parse_amount
from promise_checker.readers import list_feed_events
from promise_checker.record import Exchange, Json, Loss

from .findings import Check, Findings

SIGNS = dict.fromkeys(("credit", "refund", "issuance"), 1) | dict.fromkeys(
    ("debit", "hold", "redemption"), -1
)
# The kinds of the feed events of one transfer, in alphabetical order.
STATUSES_BY_KINDS = {
    ("credit", "debit"): "settled",
    ("credit", "hold", "release"): "settled",
    ("hold", "refund"): "refunded",
    ("rejection",): "rejected",
}


def _list_feeds(history: History) -> list[Exchange]:
    return [
        e
        for e in history.exchanges
        if e.is_final and e.status == 200 and not e.is_truncated and e.path.startswith("/v1/events")
    ]


def _list_events(history: History) -> Iterator[Json]:
    for exchange in {(e.region, e.credential): e for e in _list_feeds(history)}.values():
        yield from list_feed_events(exchange)


def _index_transfers(history: History) -> dict[str, list[Json]]:
    """Return the events of each transfer in all regions, ordered by kind."""
    transfers = defaultdict(list)
    for event in sorted(_list_events(history), key=lambda event: event["kind"]):
        if "counterparty" in event:
            transfers[event["id"]].append(event)
    return dict(transfers)


def _get_status(events: list[Json]) -> str | None:
    return STATUSES_BY_KINDS.get(tuple(event["kind"] for event in events))


def _get_amount(document: Json) -> int:
    return parse_amount(document["amount"], document["currency"])


def check_readmitted_transfers(history: History, _: Model, findings: Findings) -> None:
    """Each transfer ends exactly once, with the same amount and ending in both regions."""
    for events in _index_transfers(history).values():
        is_whole = _get_status(events) and len(set(map(_get_amount, events))) == 1
        findings.expect_true("transfer", is_whole, events)
    feeds: dict[tuple[str, str], str] = {}
    for exchange in _list_feeds(history):
        first = feeds.setdefault((exchange.region, exchange.credential), exchange.reply)
        findings.expect_true("replica", exchange.reply == first, exchange, "has another feed")


def check_readmitted_balances(history: History, _: Model, findings: Findings) -> None:
    """Each balance is the sum of its events. Only the listed shortfalls are unrequested money."""
    balances: Counter[str] = Counter()
    unrequested: Counter[str] = Counter()
    requested_ids = {key.id for key in history.attempts}
    for event in _list_events(history):
        if sign := SIGNS.get(event["kind"]):
            balances[event["account"]] += sign * _get_amount(event)
            findings.expect_true("event", balances[event["account"]] >= 0, event)
            if "counterparty" not in event and event["id"] not in requested_ids:
                unrequested[get_region(event["account"])] += sign * _get_amount(event)
    for exchange, results in history.local_reads:
        for account, result in results.items() if exchange.is_final else ():
            names = ("available", "held") if result else ()
            actual = [parse_amount(result[name], result["currency"]) for name in names] or [0, 0]
            findings.expect_equal("balance", actual, [balances[account], 0], exchange, account)
    for exchange in history.exchanges:
        if (exchange.path, exchange.status) == (READMISSIONS_PATH, 200):
            items = exchange.reply["shortfalls"]
            listed = sum(parse_amount(i["amount"], i["transfer"]["currency"]) for i in items)
            findings.expect_equal("shortfalls", listed, unrequested[exchange.region], exchange)
            for _item in items:
                findings.examined_counts["listed shortfall"] += 1


def _list_outcomes(history: History) -> Iterator[tuple[Exchange, str, Json]]:
    """Yield each JSON outcome of a transfer, with the transfer's source region."""
    for attempt in history.list_attempts():
        if attempt.result and attempt.request.kind == "transfer":
            yield attempt.exchange, attempt.exchange.region, attempt.result
    for exchange, key, result in history.transfer_reads:
        if result:
            yield exchange, key.region, result
    for exchange, key, _answer, result in history.cancellation_attempts:
        if result:
            yield exchange, key.region, result


def _find_loss(history: History, exchange: Exchange) -> Loss | None:
    """Return the next loss of the region that answered `exchange`."""
    losses = (loss for loss in history.record.losses if loss.region == exchange.region)
    # A client that retries may have had its answer before the loss, or after the restart.
    return next((loss for loss in losses if exchange.start < loss.restart_time), None)


def check_readmitted_replies(history: History, _: Model, findings: Findings) -> None:
    """A reported outcome changes only by an exception in docs/guarantees.md."""
    transfers, outcomes = _index_transfers(history), list(_list_outcomes(history))
    backed_up = {
        (loss.restart_time, result["id"])
        for exchange, _source, result in outcomes
        if (loss := _find_loss(history, exchange))
        and get_position(result).height <= loss.base_height
    }
    return_ids = {result["id"] for e, _source, result in outcomes if "/returns" in e.path}
    for exchange, source, result in outcomes if transfers else ():
        events, loss = transfers.get(result["id"], []), _find_loss(history, exchange)
        is_applied_by_peer = result["status"] == "settled" and any(
            event["kind"] == "hold" for event in events
        )
        if not loss:
            subject = "after the last loss"
        elif (loss.restart_time, result["id"]) in backed_up:
            subject = "in the backup"
        elif source != exchange.region and result["id"] not in loss.indeterminate_ids:
            subject = "incoming"
        elif source == exchange.region and is_applied_by_peer:
            subject = "rebuilt"
        else:
            # The outcome may be lost, but the resend gave it a new one. A lost return's id follows
            # from its number, which the resend need not get again. Its original may be refunded.
            if result["id"] not in return_ids:
                findings.expect_true("resent", events, exchange, result["id"])
            continue
        allowed = ("settled", "refunded") if result["status"] == "held" else (result["status"],)
        findings.expect_true(subject, _get_status(events) in allowed, exchange, result, events)


def check_readmitted_links(history: History, _: Model, findings: Findings) -> None:
    """Returns repay at most what their original paid."""
    paid = {
        transfer_id: events[0]
        for transfer_id, events in _index_transfers(history).items()
        if _get_status(events) == "settled"
    }
    returns = defaultdict(list)
    for event in paid.values():
        if link := event.get("return_of"):
            returns[link["original_id"]].append(event)
    for original_id, events in returns.items():
        limit = _get_amount(paid[original_id]) if original_id in paid else 0
        total, names = sum(map(_get_amount, events)), {e["return_of"]["return_id"] for e in events}
        findings.expect_true("returns", total <= limit, f"{total} of {limit} returned", events)
        findings.expect_equal("return ids", len(names), len(events), events)


def check_readmitted_audits(history: History, _: Model, findings: Findings) -> None:
    """No verifying command fails, and the replay reports exactly the incidents."""
    for audit in history.record.audits:
        findings.expect_equal(audit.command, audit.exit_code, 0, audit.error)
        if audit.command == "audit replay" and not audit.exit_code:
            actual = sorted(item["region"] for item in json.loads(audit.last_line)["incidents"])
            expected = sorted(loss.region for loss in history.record.losses)
            findings.expect_equal("incidents", actual, expected)


CHECKS = [
    Check("P2", check_readmitted_transfers, ("transfer", "replica")),
    Check("P3", check_readmitted_balances, ("event", "balance", "shortfalls")),
    Check("P1", check_readmitted_replies, ("in the backup", "incoming", "rebuilt", "resent")),
    Check("returns", check_readmitted_links, ("returns",)),
    Check("P5", check_readmitted_audits, ("audit watch", "backup verify", "incidents")),
]
