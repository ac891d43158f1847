"""ISO 20022 reports and import results state the recorded outcome of the transfer that was sent.

`linearizability` checks that each such status was current, and `refused_writes` that a row which
is `not_sent` changed nothing.
"""

import re

from promise_checker import iso20022
from promise_checker.history import History, Key, get_position, list_cancellation_attempts
from promise_checker.model import Model
from promise_checker.record import IMPORT_METHOD

from .findings import Check, Findings


def check_gateway_content(history: History, _: Model, findings: Findings) -> None:
    """A payment or a row with a recorded outcome is in the chain with exactly its content."""
    for exchange, key, request, _status in history.status_reports:
        if request and history.is_complete():
            chained = history.first_events.get(key)
            actual = chained and chained.event.request
            findings.expect_equal(exchange.get_route(), actual, request, exchange)


def check_message_repeats(history: History, _: Model, findings: Findings) -> None:
    """A second payment with one id in a message is `AM05`, never the first one's status."""
    for exchange in history.exchanges:
        if exchange.path == iso20022.PATH and exchange.status == 200 and "items" in exchange.body:
            ids = [item["id"] for item in exchange.body["items"]]
            for index, code in enumerate(iso20022.decode_statuses(exchange.reply, ids)):
                if ids[index] in ids[:index]:
                    findings.expect_equal("repeat", code, iso20022.DUPLICATE_CODE, exchange)


def check_import_results(history: History, _: Model, findings: Findings) -> None:
    """An import reports each row's position, and exits 0 only if all are settled or held."""
    imports = [e for e in history.exchanges if e.method == IMPORT_METHOD and e.status == 200]
    positions = {key: chained.position for key, chained in history.first_events.items()}
    for exchange in imports:
        rows = exchange.reply["results"]
        is_success = all(row["status"] in ("settled", "held") for row in rows)
        findings.expect_equal("exit code", exchange.reply["exit_code"] == 0, is_success, exchange)
        for row in rows if history.is_complete() else ():
            if "position" in row:
                expected = positions.get(Key(exchange.region, exchange.credential, row["id"]))
                findings.expect_equal("position", get_position(row), expected, exchange, row)


def check_exit_codes(history: History, _: Model, findings: Findings) -> None:
    """A write's command exits 0 only if each of its items is settled, held or cancelled."""
    for exchange in history.exchanges:
        if exchange.exit_code is None:
            continue
        if attempts := list_cancellation_attempts(exchange):
            is_success = all(attempt.answer == "accepted" for attempt in attempts)
        elif exchange.status != 200:
            is_success = False
        elif exchange.get_format() == "json":
            is_success = exchange.reply["status"] in ("settled", "held")
        else:
            is_success = not re.search("<TxSts>RJCT|<Cd>AG09", exchange.reply)
        subject = "success" if is_success else "failure"
        findings.expect_equal(
            subject, exchange.exit_code == 0, is_success, exchange, exchange.reply
        )


CHECKS = [
    Check("routes", check_exit_codes, ("success", "failure")),
    Check("routes", check_gateway_content, ("iso20022", "import", "sdk")),
    Check("routes", check_message_repeats, ("repeat",)),
    Check("routes", check_import_results, ("exit code", "position")),
]
