"""P2: a bank can cancel exactly its own holds that never left their region.

`linearizability` checks that each answer was current, and so that the money is available when a
cancellation's reply arrives. `exactly_once` checks that a cancelled hold is never credited.
"""

from collections import defaultdict

from promise_checker.formats import ChainedEvent
from promise_checker.history import CancellationAttempt, History, Key, get_key, get_position
from promise_checker.model import Model

from .findings import Check, Findings


def _index_cancellations(model: Model) -> dict[Key, ChainedEvent]:
    return {get_key(chained.event.request): chained for chained in model.cancellations.values()}


def check_cancellation_replies(history: History, model: Model, findings: Findings) -> None:
    """An accepted cancellation has its event's receipt, and "too late" is never followed by one."""
    cancellations = _index_cancellations(model)
    receipts: defaultdict[int, list[ChainedEvent]] = defaultdict(list)
    for exchange, receipt in history.receipts:
        receipts[id(exchange)] += receipt.events
    for attempt in history.cancellation_attempts:
        exchange, key, answer, result = attempt
        chained = cancellations.get(key)
        if answer == "accepted":
            is_bound = chained and (
                not result
                or (
                    (result["id"], result["status"], result["reason"], get_position(result))
                    == (key.id, "refunded", chained.event.reason, chained.position)
                    and chained in receipts[id(exchange)]
                )
            )
            findings.expect_true(attempt.get_route(), is_bound, exchange, key, result, chained)
        elif attempt.is_too_late():
            findings.expect_true("too late", not chained, exchange, key, "has", chained)


def check_cancellation_causes(history: History, model: Model, findings: Findings) -> None:
    """A hold is `cancelled` only after a request of its own bank that was not refused."""
    for exchange, key, answer, _result in history.cancellation_attempts:
        if key not in history.attempts and answer not in ("unknown", "not_sent"):
            findings.expect_equal("other bank", answer, "not_found", exchange, key)
    request_times = history.compute_cancellation_times()
    for key, chained in _index_cancellations(model).items():
        if chained.event.reason == "cancelled":
            findings.expect_true("request", key in request_times, key, "has no request")


def check_cancellable_holds(history: History, _: Model, findings: Findings) -> None:
    """A hold that is made and cancelled while its region has no path is never too late."""
    send_times = history.compute_send_times()
    windows = [window for window in history.record.windows if window.kind == "no_path"]

    def is_without_path(attempt: CancellationAttempt) -> bool:
        chained = history.first_events.get(attempt.key)
        return any(
            chained
            and chained.event.kind == "hold"
            and window.start <= send_times[attempt.key]
            and window.contains_exchange(attempt.exchange)
            for window in windows
        )

    for attempt in filter(is_without_path, history.cancellation_attempts):
        findings.expect_true("hold", not attempt.is_too_late(), attempt.exchange, attempt.key)


CHECKS = [
    Check(
        "P2",
        check_cancellation_replies,
        ("single", "batch", "camt.056", "too late"),
        needs_model=True,
    ),
    Check("P2", check_cancellation_causes, ("request", "other bank"), needs_model=True),
    Check("P2", check_cancellable_holds, ("hold",)),
]
