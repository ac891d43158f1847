"""What a region must get done within a window, although faults are in effect.

The fault schedule keeps the faults in place until `list_missing_progress` is empty or a timeout
expires. No check therefore depends on the speed of the machine.
"""

import math
from collections.abc import Iterable, Iterator

from .history import get_region, list_cancellation_attempts, parse_time
from .record import Exchange, Json, Window

# The last segments of the paths that a region must serve while it is cut off.
REPORT_NAMES = {"events", "statement", "reconciliation"}
REQUIRED_PROGRESS = {
    "cancellations": {"single", "batch", "camt.056", "expiry"},
    "detour": {"settled hold"},
    "minority_down": {"settled transfer", "local read"},
    "outage": {"settled transfer", "held transfer", "local read", "remote read"} | REPORT_NAMES,
    "outage_minority_down": {"held transfer", "local read", "remote read"},
    "partial_outage": {"new checkpoints"},
    "recovery": {"ready"},
    "slow_links": {"flush"},
    "wrong_clocks": {"settled transfer", "local read", "current time"},
}
# A few checkpoints may have been committed before the fault and learned after it.
NEW_CHECKPOINT_COUNT = 3
# Replicas sample their clocks once a second, so a time this far into a window follows its faults.
CURRENT_TIME_MS = 2_000


def list_missing_progress(window: Window, exchanges: Iterable[Exchange]) -> list[str]:
    """Return the kinds of progress that `window` requires and `exchanges` do not show."""
    observed = set()
    checkpoint_numbers = []
    sent_counts: dict[str, int] = {}
    replies = [e for e in exchanges if e.status == 200 and window.contains_exchange(e)]
    for exchange in replies:
        if exchange.is_first_attempt:
            observed.add(f"{exchange.reply['status']} transfer")
        elif (name := exchange.path.partition("?")[0].rpartition("/")[2]) in REPORT_NAMES:
            observed.add(name)
        elif exchange.method == "GET" and exchange.path.startswith("/v1/accounts/"):
            observed.add("remote read" if "checkpoint" in exchange.reply else "local read")
        elif exchange.path == "/v1/checkpoints/latest":
            checkpoint_numbers.append(exchange.reply["number"])
            if max(checkpoint_numbers) - min(checkpoint_numbers) >= NEW_CHECKPOINT_COUNT:
                observed.add("new checkpoints")
            observed |= {"current time"} if _has_current_time(exchange.reply, window) else set()
        elif exchange.path == "/readyz":
            observed.add("ready")
        elif exchange.path == "/v1/status" and _shows_flush(exchange.reply, sent_counts):
            observed.add("flush")
    if window.kind in ("cancellations", "detour"):
        observed |= set(_list_endings(window, replies))
    return sorted(REQUIRED_PROGRESS.get(window.kind, set()) - observed)


def _list_endings(window: Window, replies: list[Exchange]) -> Iterator[str]:
    """Yield how each hold ended that was first sent within `window`."""
    ids = {
        exchange.body["id"]
        for exchange in replies
        if exchange.is_first_attempt and exchange.reply["status"] == "held"
        if window.peer in (None, get_region(exchange.body["credit_account"]))
    }
    for exchange in replies:
        for attempt in list_cancellation_attempts(exchange):
            if attempt.answer == "accepted" and attempt.key.id in ids:
                yield attempt.get_route()
        if isinstance(exchange.reply, dict) and exchange.reply.get("id") in ids:
            if exchange.reply.get("status") == "settled":
                yield "settled hold"
            elif exchange.reply.get("reason") == "deadline_expired":
                yield "expiry"


def _has_current_time(checkpoint: Json, window: Window) -> bool:
    head = checkpoint["heads"].get(window.region)
    return bool(head) and parse_time(head["time"]) > window.start_unix_ms + CURRENT_TIME_MS


def _shows_flush(status: Json, sent_counts: dict[str, int]) -> bool:
    """Return whether each link has resolved a hold that was made while it was autonomous.

    `sent_counts` keeps each link's count of holds from the first status with that mode.
    """
    for peer, link in status["links"].items():
        if link["mode"] == "autonomous":
            unresolved_count = link["buffered_count"] + link.get("cancelled_count", 0)
            sent_counts.setdefault(peer, link["resolved_count"] + unresolved_count)
    return all(
        link["resolved_count"] > sent_counts.get(peer, math.inf)
        for peer, link in status["links"].items()
    )
