"""The checks, one module for each promise. docs/guarantees.md describes them."""

from promise_checker.history import build_history
from promise_checker.model import Model
from promise_checker.record import Record

from . import (
    activity,
    administration,
    availability,
    channels,
    clocks,
    conservation,
    gateways,
    limits,
    privacy,
    proofs,
    reads,
    writes,
)
from .findings import Check, Findings

CHECKS: list[Check] = [
    *writes.CHECKS,
    *channels.CHECKS,
    *conservation.CHECKS,
    *reads.CHECKS,
    *proofs.CHECKS,
    *activity.CHECKS,
    *gateways.CHECKS,
    *privacy.CHECKS,
    *clocks.CHECKS,
    *limits.CHECKS,
    *administration.CHECKS,
    *availability.CHECKS,
]


def run_checks(record: Record, checks: list[Check] = CHECKS) -> dict[Check, Findings]:
    """Check `record`. A reply that lacks a documented field fails the check that reads it."""
    history = build_history(record)
    model = Model(history)
    results = {}
    for check in checks:
        results[check] = findings = Findings(check.subjects)
        if check.needs_model and not history.is_complete():
            continue
        try:
            check.function(history, model, findings)
        except (LookupError, SyntaxError, TypeError, ValueError) as error:
            findings.violations.append(("malformed reply", repr(error)))
    return results
