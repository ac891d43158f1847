"""What a region must get done within a window, although faults are in effect.

The fault schedule keeps the faults in place until `list_missing_progress` is empty or a timeout
expires. No check therefore depends on the speed of the machine.
"""

import math
from collections.abc import Iterable

from .history import parse_time
from .record import Exchange, Json, Window

# The last segments of the paths that a region must serve while it is cut off.
REPORT_NAMES = {"events", "statement", "reconciliation"}
REQUIRED_PROGRESS = {
    "minority_down": {"settled transfer", "local read"},
    "outage": {"settled transfer", "held transfer", "local read", "remote read"} | REPORT_NAMES,
    "partial_outage": {"new checkpoints"},
    "recovery": {"ready"},
    "detour": {"flush"},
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
    for exchange in exchanges:
        if exchange.status != 200 or not window.contains_exchange(exchange):
            continue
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
    return sorted(REQUIRED_PROGRESS.get(window.kind, set()) - observed)


def _has_current_time(checkpoint: Json, window: Window) -> bool:
    head = checkpoint["heads"].get(window.region)
    return bool(head) and parse_time(head["time"]) > window.start_unix_ms + CURRENT_TIME_MS


def _shows_flush(status: Json, sent_counts: dict[str, int]) -> bool:
    """Return whether each link has resolved a hold that was made while it was autonomous.

    `sent_counts` keeps each link's count of holds from the first status with that mode.
    """
    for peer, link in status["links"].items():
        if link["mode"] == "autonomous":
            sent_counts.setdefault(peer, link["resolved_count"] + link["buffered_count"])
    return all(
        link["resolved_count"] > sent_counts.get(peer, math.inf)
        for peer, link in status["links"].items()
    )
