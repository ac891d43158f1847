"""Faults within the fault model cost only time: regions keep working and replicas recover."""

from promise_checker.history import History, get_key, get_position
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


def check_installed_snapshots(history: History, _: Model, findings: Findings) -> None:
    """A replica that is wiped in a region with a state root installs a snapshot, and answers.

    The other checks compare those answers with the model, as they do for any replica.
    """
    if not any(window.kind == "no_path" for window in history.record.windows):
        return
    installations = [f for f in history.record.faults if f.arguments[0] == "installed-snapshot"]
    findings.expect_true("installation", installations, "the wiped replica logged none")
    for fault in installations:
        for attempt in history.list_attempts():
            exchange = attempt.exchange
            is_installer = [exchange.region, str(exchange.replica)] == fault.arguments[1:]
            chained = attempt.result and history.first_events.get(get_key(attempt.request))
            if is_installer and chained and exchange.start > fault.end:
                position = get_position(attempt.result)
                findings.expect_equal("write", position, chained.position, exchange)


def check_archived_history(history: History, _: Model, findings: Findings) -> None:
    """Resends, reads and proofs still have the events of blocks that are only in the archive.

    The other checks compare those answers with the model, as they do for any block.
    """
    for fault in (fault for fault in history.record.faults if fault.arguments[0] == "archived"):
        region, height = fault.arguments[1:]
        for exchange, chained in history.sightings:
            is_archived = chained.header.region == region and chained.header.height <= int(height)
            if is_archived and exchange.start > fault.end:
                subject = "proof" if "/proof" in exchange.path else exchange.method
                expected = history.chains[region][chained.position]
                findings.expect_equal(subject, chained.event, expected.event, exchange)


def check_health(history: History, _: Model, findings: Findings) -> None:
    """The run completed with no crash, alarm, internal error or malformed reply."""
    record = history.record
    findings.expect_equal("errors", record.errors, [])
    findings.expect_equal("crashes", record.crashes, [])
    findings.expect_equal("malformed replies", history.malformed[:3], [])
    for exchange in record.exchanges:
        is_expected = exchange.status in (*DOCUMENTED_STATUSES, exchange.expected_status)
        # A readmission can refund the original of a return.
        is_refunded = exchange.status == 400 and record.losses and "/returns" in exchange.path
        findings.expect_true("reply", bool(is_expected or is_refunded), exchange, exchange.reply)
        if exchange.path == "/v1/status" and exchange.status == 200:
            findings.expect_equal("alarms", exchange.reply["alarms"], [], exchange)


INSTALLATION_CHECK = Check("P1", check_installed_snapshots, ("installation", "write"))
ARCHIVE_CHECK = Check("P1", check_archived_history, ("GET", "POST", "proof"))
HEALTH_CHECK = Check("liveness", check_health, ("reply", "alarms"))
CHECKS = [
    Check(
        "liveness",
        check_progress,
        tuple(kind for kind in REQUIRED_PROGRESS if kind != "slow_links"),
    ),
    HEALTH_CHECK,
]
