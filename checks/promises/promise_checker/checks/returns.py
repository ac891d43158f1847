"""Returns never exceed their original. Each is also an ordinary transfer to the other checks."""

from collections import defaultdict
from urllib.parse import urlsplit

from promise_checker.formats import ChainedEvent, Position
from promise_checker.history import History, find_key, get_key, is_recorded_as, parse_transfer
from promise_checker.model import Model
from promise_checker.money import parse_amount

from .findings import Check, Findings
from .reads import compute_floors


def _group_by_original(history: History) -> defaultdict[str, list[ChainedEvent]]:
    """Return the first events of the returns of each transfer id, in order."""
    groups = defaultdict(list)
    for chained in sorted(history.first_events.values(), key=lambda chained: chained.position):
        if link := chained.event.request.link:
            groups[link.original_id].append(chained)
    return groups


def _get_return_id(chained: ChainedEvent) -> str | None:
    return link.return_id if (link := chained.event.request.link) else None


def _sum_paid(model: Model, returns: list[ChainedEvent], refund_position: Position | None) -> int:
    """Sum the `returns` that were accepted, and not refunded by `refund_position` or the end."""
    total = 0
    for header, _position, event, _hash in returns:
        statuses = model.transfers[header.region, get_key(event.request)]
        status = statuses.get_value(refund_position) if refund_position else statuses.values[-1]
        if event.kind != "rejection" and not (status and status[0] == "refunded"):
            total += event.request.amount
    return total


def check_return_totals(history: History, model: Model, findings: Findings) -> None:
    """Settled and held returns never exceed their original, and only an excess is rejected."""
    originals = {key.id: chained.event.request for key, chained in history.first_events.items()}
    groups, floors = _group_by_original(history), compute_floors(history)
    send_times = history.compute_send_times()
    for original_id, returns in groups.items():
        original = originals[original_id]
        for index, (header, position, event, _hash) in enumerate(returns):
            request, earlier = event.request, returns[:index]
            status = model.transfers[header.region, get_key(original)].get_value(position)
            findings.expect_equal("original", status, ("settled", None), request)
            if event.reason == "exceeds_original":
                floor = floors[header.region].get_highest(send_times.get(get_key(request), 0))[0]
                total = _sum_paid(model, earlier, floor) + request.amount
                findings.expect_true("excess", total > original.amount, request, total)
            elif event.kind != "rejection":
                total = _sum_paid(model, earlier, position) + request.amount
                findings.expect_true("total", total <= original.amount, request, total)
                actual = request.account, request.credit_account, request.currency
                expected = original.credit_account, original.account, original.currency
                findings.expect_equal("accounts", actual, expected, request)
                if _sum_paid(model, returns[: index + 1], Position(0, 0)) > original.amount:
                    findings.examined_counts["after a refund"] += 1
    for exchange in history.exchanges:
        path = urlsplit(exchange.path).path
        if exchange.is_final and exchange.status == 200 and path.endswith("/returns"):
            original = originals[find_key(history, exchange, path.split("/")[3]).id]
            returns, reply = groups[original.id], exchange.reply
            listed = [(parse_transfer(r), r["return_of"]["return_id"]) for r in reply["returns"]]
            recorded = [(chained.event.request, _get_return_id(chained)) for chained in returns]
            findings.expect_equal("listing", listed, recorded, exchange)
            returnable = parse_amount(reply["returnable_amount"], original.currency)
            remainder = original.amount - _sum_paid(model, returns, None)
            findings.expect_equal("listing", returnable, remainder, exchange)


def check_return_ids(history: History, _: Model, findings: Findings) -> None:
    """One body wins a `return_id`. Its copies get that return, and any other body a conflict."""
    groups = _group_by_original(history)
    for write in history.linked_writes:
        if write.exchange.status not in (200, 404, 409):
            continue
        winners = [
            c.event.request
            for c in groups[write.original_id]
            if _get_return_id(c) == write.return_id
        ]
        ids = [winner.id if is_recorded_as(write, winner) else "conflict" for winner in winners]
        subject = "conflict" if write.is_conflict else write.exchange.get_route()
        answer = "conflict" if write.is_conflict else write.transfer_id
        findings.expect_equal(subject, [answer], ids, write.exchange, write.body)


CHECKS = [
    Check("returns", check_return_totals, ("total", "excess", "listing"), needs_model=True),
    Check(
        "returns",
        check_return_ids,
        ("json", "iso20022", "cli", "sdk", "conflict"),
        needs_model=True,
    ),
]
