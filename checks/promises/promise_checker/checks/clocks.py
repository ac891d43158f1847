"""Wrong clocks move no recorded time into the future. `progress` checks that it stays current."""

from itertools import pairwise

from promise_checker.history import History, get_key, parse_time
from promise_checker.model import Model
from promise_checker.readers import list_feed_events
from promise_checker.statements import list_statements

from .findings import Check, Findings

# A block's time may pass the clocks by this much, and a checkpoint's time those of its heads.
# See docs/operators/time.md.
TOLERANCE_MS = 1_000


def check_ledger_time(history: History, _: Model, findings: Findings) -> None:
    """Ledger time never decreases, and no block, checkpoint or closed period is in the future."""
    findings.examined_counts["clock step"] = sum(
        fault.arguments[0] == "step-clock" for fault in history.record.faults
    )
    for exchange, chained in history.sightings:
        lead_ms = chained.header.time_ms - exchange.end_unix_ms
        findings.expect_true("block", lead_ms <= TOLERANCE_MS, exchange, f"{lead_ms} ms ahead")
    for chain in history.chains.values():
        for earlier, later in pairwise(chained.header for chained in chain.values()):
            findings.expect_true("order", earlier.time_ms <= later.time_ms, earlier, later)
    for exchange in history.checkpoint_reads:
        lead_ms = parse_time(exchange.reply["time"]) - exchange.end_unix_ms
        is_past = lead_ms <= 2 * TOLERANCE_MS
        findings.expect_true("checkpoint", is_past, exchange, f"{lead_ms} ms ahead")
    for statement in list_statements(history):
        if statement.is_closed:
            lead = statement.get_period()[1] - statement.exchange.end_unix_ms
            findings.expect_true("closed period", lead <= TOLERANCE_MS, statement.exchange)
    for exchange in history.exchanges:
        is_feed = exchange.path.startswith("/v1/events") and exchange.status == 200
        for event in list_feed_events(exchange) if is_feed else ():
            if "original_time" in event:
                is_ordered = parse_time(event["original_time"]) <= parse_time(event["time"])
                findings.expect_true("original_time", is_ordered, exchange, event)


def check_deadlines(history: History, _: Model, findings: Findings) -> None:
    """A transfer that is first sent after its `deadline`, by a correct clock, is not credited."""
    for chain in history.chains.values():
        for _header, _position, event, _hash in chain.values():
            if event.request.deadline_ms is None or event.kind not in ("applied", "credit"):
                continue
            exchanges = [attempt.exchange for attempt in history.attempts[get_key(event.request)]]
            send_ms = min(e.end_unix_ms - 1_000 * (e.end - e.start) for e in exchanges)
            delay_ms = send_ms - event.request.deadline_ms
            is_in_time = delay_ms <= 2 * TOLERANCE_MS
            findings.expect_true(event.kind, is_in_time, event, f"sent {delay_ms:.0f} ms late")


SUBJECTS = ("clock step", "block", "order", "checkpoint", "closed period", "original_time")
CHECKS = [
    Check("time", check_ledger_time, SUBJECTS),
    Check("time", check_deadlines, ("applied", "credit")),
]
