"""Faults within the fault model cost only time: regions keep working and replicas recover."""

from promise_checker.history import History
from promise_checker.model import Model
from promise_checker.progress import REQUIRED_PROGRESS, list_missing_progress
from promise_checker.record import NO_REPLY, NOT_SENT

from .findings import Check, Findings

DOCUMENTED_STATUSES = (NOT_SENT, NO_REPLY, 200, 404, 409, 429, 503)


def check_progress(history: History, _: Model, findings: Findings) -> None:
    """In each window, the region made the progress that its faults still allow."""
    for window in history.record.windows:
        if window.kind in REQUIRED_PROGRESS:
            missing = list_missing_progress(window, history.list_exchanges(window))
            findings.expect_true(window.kind, not missing, window, f"missing: {missing}")


def check_health(history: History, _: Model, findings: Findings) -> None:
    """The run completed with no crash, alarm, internal error or malformed reply."""
    record = history.record
    findings.expect_equal("errors", record.errors, [])
    findings.expect_equal("crashes", record.crashes, [])
    findings.expect_equal("malformed replies", history.malformed[:3], [])
    for exchange in record.exchanges:
        is_expected = exchange.status in (*DOCUMENTED_STATUSES, exchange.expected_status)
        findings.expect_true("reply", is_expected, exchange, exchange.reply)
        if exchange.path == "/v1/status" and exchange.status == 200:
            findings.expect_equal("alarms", exchange.reply["alarms"], [], exchange)


CHECKS = [
    Check(
        "liveness",
        check_progress,
        ("minority_down", "outage", "partial_outage", "recovery", "wrong_clocks"),
    ),
    Check("liveness", check_health, ("reply", "alarms")),
]
