"""A bank's limits refuse only that bank, and only new writes, and a refusal records nothing."""

from collections import defaultdict

from promise_checker.history import History, Key
from promise_checker.model import Model
from promise_checker.record import Exchange

from .findings import Check, Findings

# These follow the machine, and may refuse any bank.
RESOURCE_LIMITS = ("disk_space", "memory")


def _is_limited(exchange: Exchange) -> bool:
    return exchange.status == 429 and exchange.reply.get("limit") not in (None, *RESOURCE_LIMITS)


def _index_limit_times(history: History) -> dict[tuple[str, str], float]:
    """Return when each region first got a limit for each credential."""
    times: dict[tuple[str, str], float] = {}
    for fault in history.record.faults:
        options = dict(item.split("=") for item in fault.arguments if "=" in item)
        if fault.arguments[:2] == ["limits", "set"] and "--bank" in options:
            times.setdefault((options["--region"], f"bank-{options['--bank']}"), fault.start)
    return times


def check_bank_limits(history: History, _: Model, findings: Findings) -> None:
    """A 429 for a limit goes to a limited bank, records nothing, and never answers a resend."""
    limit_times = _index_limit_times(history)
    keys: defaultdict[int, list[Key]] = defaultdict(list)
    acknowledgement_times: dict[Key, float] = {}
    for key, attempts in history.attempts.items():
        for attempt in attempts:
            keys[id(attempt.exchange)].append(key)
            if attempt.result:
                acknowledgement_times.setdefault(key, attempt.exchange.end)
    final = history.index_final_statuses()
    for exchange in history.exchanges:
        limit_time = limit_times.get((exchange.region, exchange.credential), exchange.end)
        sent_keys = keys[id(exchange)]
        times = [acknowledgement_times.get(key, exchange.end) for key in sent_keys]
        if limit_time < exchange.end and times and max(times) < exchange.start:
            findings.expect_true("resend", not _is_limited(exchange), exchange, exchange.reply)
        if not _is_limited(exchange):
            continue
        findings.expect_true("bank", limit_time < exchange.end, exchange, exchange.reply)
        has_delay = "retry_after_seconds" in exchange.reply
        findings.expect_true("retry_after_seconds", has_delay, exchange, exchange.reply)
        for key in sent_keys:
            if key in final and not any(a.may_have_effect for a in history.attempts[key]):
                findings.expect_equal("unrecorded", final[key], None, exchange)


CHECKS = [Check("limits", check_bank_limits, ("bank", "resend", "unrecorded"))]
