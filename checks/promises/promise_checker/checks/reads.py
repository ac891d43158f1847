"""P4: local reads are linearizable; remote reads are exact for a checkpoint that never recedes.

The chain fixes the order of all writes, so linearizability needs no search. Operations are taken
in the order in which they ended. Each gets the lowest position at which the model gives its reply
and that is not below the position of any operation that ended before it started. That position
must precede every event that was first requested after the operation ended. Taking the lowest
position constrains later operations least, so this fails only if no linearization exists.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from itertools import accumulate
from typing import Generic, NamedTuple, TypeVar

from promise_checker.formats import Position
from promise_checker.history import (
    History,
    Key,
    get_key,
    get_owner,
    get_position,
    get_query,
    get_region,
    parse_time,
)
from promise_checker.iso20022 import format_status
from promise_checker.model import END_INDEX, START, Account, Model
from promise_checker.record import Exchange, Json

from .conservation import get_heights
from .findings import Check, Findings

T = TypeVar("T", int, Position)


class _Watermark(Generic[T]):
    """The highest value among the exchanges that ended before a given time."""

    def __init__(self, initial: T, initial_exchange: Exchange | None = None) -> None:
        self._end_times: list[float] = []
        self._highest: list[tuple[T, Exchange | None]] = [(initial, initial_exchange)]

    def add_value(self, exchange: Exchange, value: T) -> None:
        """Add the value of `exchange`, which ended no earlier than those before it."""
        if value > self._highest[-1][0]:
            self._end_times.append(exchange.end)
            self._highest.append((value, exchange))

    def get_highest(self, time: float) -> tuple[T, Exchange | None]:
        return self._highest[bisect_left(self._end_times, time)]


class _Operation(NamedTuple):
    """`find_position` gives the first position, from its argument, that explains the reply."""

    exchange: Exchange
    subject: str
    reply: object
    find_position: Callable[[Position], Position | None]


def compute_floors(history: History) -> dict[str, _Watermark[Position]]:
    """Return for each region the highest position that a receipt or proof has shown by a time."""
    floors = {region: _Watermark(START) for region in history.regions}
    for exchange, chained in history.sightings:
        floors[chained.header.region].add_value(exchange, chained.position)
    return floors


def check_linearizability(history: History, model: Model, findings: Findings) -> None:
    """Writes, account reads and status reads of a region have one order that respects time."""
    operations = sorted(_list_operations(history, model), key=lambda op: op.exchange.end)
    for region in history.regions:
        send_times, ceilings = _compute_ceilings(history, region)
        floors = _Watermark(START)
        for exchange, subject, reply, find_position in operations:
            if exchange.region != region:
                continue
            floor, predecessor = floors.get_highest(exchange.start)
            ceiling = ceilings[bisect_right(send_times, exchange.end)]
            position = find_position(floor)
            is_linearizable = position is not None and position < ceiling
            context = reply, "no position matches from", floor, predecessor, "until", ceiling
            findings.expect_true(subject, is_linearizable, exchange, *context)
            if position and is_linearizable:
                floors.add_value(exchange, position)


def _list_operations(history: History, model: Model) -> Iterator[_Operation]:
    for opening in history.openings:
        if opening.result:
            find = partial(max, get_position(opening.result))
            yield _Operation(opening.exchange, "write", opening.request, find)
    for key, attempts in history.attempts.items():
        for attempt in attempts:
            if attempt.result:
                yield _build_status_operation(model, attempt.exchange, "write", key, attempt.result)
    for exchange, key, result in history.transfer_reads:
        yield _build_status_operation(model, exchange, "status read", key, result)
    # A query about a payment that the bank has not sent is answered about one that it received.
    sender_keys = {
        key._replace(sender=get_owner(attempts[0].request.credit_account)): key
        for key, attempts in history.attempts.items()
        if attempts[0].request.kind == "transfer"
    }
    for exchange, key, _request, status in history.status_reports:
        sender_key = key if key in history.attempts else sender_keys.get(key, key)
        matches = partial(_matches_report, status, is_received=sender_key != key)
        versions = model.transfers[exchange.region, sender_key]
        find_report = partial(versions.find_match, matches=matches)
        yield _Operation(exchange, exchange.get_route(), (key, status), find_report)
    yield from _list_cancellations(history, model)
    for exchange, results in history.local_reads:
        subject = "account read" if exchange.method == "GET" else "account lookup"
        yield _Operation(exchange, subject, results, partial(_find_accounts, model, results))


def _list_cancellations(history: History, model: Model) -> Iterator[_Operation]:
    cancelled_keys = {get_key(chained.event.request) for chained in model.cancellations.values()}
    for exchange, key, answer, _result in history.cancellation_attempts:
        if answer not in ("unknown", "not_sent"):
            matches = partial(_matches_answer, answer, is_cancelled=key in cancelled_keys)
            find_answer = partial(model.transfers[exchange.region, key].find_match, matches=matches)
            yield _Operation(exchange, "cancellation", (key, answer), find_answer)


def _matches_answer(
    answer: str, status: tuple[str, str | None] | None, *, is_cancelled: bool
) -> bool:
    if status is None:
        return answer == "not_found"
    if status[0] == "refunded" and is_cancelled:
        return answer == "accepted"
    return answer in ("too_late", status[0] if status[0] in ("held", "settled") else "failed")


def _matches_report(
    reported: object, status: tuple[str, str | None] | None, *, is_received: bool
) -> bool:
    if is_received and status and status[0] == "rejected":
        status = None
    return reported == (format_status(status) if isinstance(reported, str) else status)


def _build_status_operation(
    model: Model, exchange: Exchange, subject: str, key: Key, result: Json
) -> _Operation:
    status = (result["status"], result.get("reason")) if result else None

    def matches(value: tuple[str, str | None] | None) -> bool:
        # The destination reports a refusal as held until it learns of the refund.
        if value and value[0] == "refused":
            return status in (("held", None), ("refunded", value[1]))
        return value == status

    find = partial(model.transfers[exchange.region, key].find_match, matches=matches)
    return _Operation(exchange, subject, (key, status), find)


def _find_accounts(model: Model, results: dict[str, Json], start: Position) -> Position | None:
    """Return the first position from `start` at which all accounts match at once."""
    while True:
        position = start
        for account, result in results.items():
            matches = partial(Account.matches_reply, result=result)
            if not (match := model.accounts[account].find_match(position, matches)):
                return None
            position = match
        if position == start:
            return position
        start = position


def _compute_ceilings(history: History, region: str) -> tuple[list[float], list[Position]]:
    """Return the sorted send times of events, and the lowest position sent at or after each."""
    send_times, cancellation_times = (
        history.compute_send_times(),
        history.compute_cancellation_times(),
    )
    events = sorted(
        [
            (send_times.get(get_key(chained.event.request), 0), position)
            for position, chained in history.chains[region].items()
            if chained.event.request.id
        ]
        + [
            (cancellation_times.get(get_key(chained.event.request), 0), position)
            for position, chained in history.chains[region].items()
            if (chained.event.kind, chained.event.reason) == ("cancellation", "cancelled")
        ]
        + [
            (opening.exchange.start, get_position(opening.result))
            for opening in history.openings
            if opening.result and opening.exchange.region == region
        ]
    )
    positions = [position for _, position in events] + [Position(END_INDEX, END_INDEX)]
    return [time for time, _ in events], list(accumulate(reversed(positions), min))[::-1]


def check_checkpoint_monotonicity(history: History, _: Model, findings: Findings) -> None:
    """A region's numbers never decrease for any client, and remote reads obey min_checkpoint."""
    reads = [("remote read", read.exchange, "checkpoint") for read in history.remote_reads] + [
        ("latest", exchange, "number")
        for exchange in history.checkpoint_reads
        if exchange.path.endswith("/latest")
    ]
    watermarks: defaultdict[tuple[str, str], _Watermark[int]] = defaultdict(lambda: _Watermark(0))
    for subject, exchange, field in reads:
        number, watermark = exchange.reply[field], watermarks[subject, exchange.region]
        highest, predecessor = watermark.get_highest(exchange.start)
        findings.expect_true(subject, number >= highest, exchange, number, predecessor, highest)
        watermark.add_value(exchange, number)
        if minimum := get_query(exchange).get("min_checkpoint"):
            findings.expect_true("min_checkpoint", number >= int(minimum), exchange, number)


def check_client_monotonicity(history: History, _: Model, findings: Findings) -> None:
    """The numbers that one SDK client reads never decrease, whichever regions it asks."""
    watermarks: defaultdict[str, _Watermark[int]] = defaultdict(lambda: _Watermark(0))
    for exchange, _results in history.remote_reads:
        if exchange.is_by_sdk:
            number, watermark = exchange.reply["checkpoint"], watermarks[exchange.credential]
            highest, predecessor = watermark.get_highest(exchange.start)
            findings.expect_true("read", number >= highest, exchange, number, predecessor, highest)
            watermark.add_value(exchange, number)


def check_remote_balances(history: History, model: Model, findings: Findings) -> None:
    """A remote read equals the account's state at its region's head in the named checkpoint."""
    checkpoints = history.index_checkpoints()
    checkpoints[0] = {"heads": {}}
    for exchange, results in history.remote_reads:
        [(account, result)] = results.items()
        if not (checkpoint := checkpoints.get(exchange.reply["checkpoint"])):
            findings.expect_true("checkpoint", checkpoint, exchange, "names an unknown checkpoint")
            continue
        region = get_region(account)
        position = Position(get_heights(history, checkpoint)[region], END_INDEX)
        state = model.accounts[account].get_value(position)
        subject = "account" if result else "missing account"
        findings.expect_true(subject, state.matches_reply(result), exchange, exchange.reply, state)
        if result:
            times = result["as_of"], checkpoint["heads"][region]["time"]
            findings.expect_equal("as_of", *map(parse_time, times), exchange)


CHECKS = [
    Check(
        "P4",
        check_linearizability,
        ("write", "status read", "account read", "account lookup", "iso20022", "import", "sdk"),
        needs_model=True,
    ),
    Check("P4", check_checkpoint_monotonicity, ("remote read", "latest", "min_checkpoint")),
    Check("P4", check_client_monotonicity, ("read",)),
    Check("P4", check_remote_balances, ("account", "missing account", "as_of"), needs_model=True),
]
