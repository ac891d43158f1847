"""The checks, one module for each promise. README.md describes them."""

from promise_checker.history import build_history
from promise_checker.model import Model
from promise_checker.record import Record

from . import (
    activity,
    administration,
    availability,
    cancellations,
    channels,
    clocks,
    conservation,
    flows,
    gateways,
    limits,
    listings,
    losses,
    privacy,
    proofs,
    reads,
    returns,
    writes,
)
from .findings import Check, Findings

CHECKS: list[Check] = [
    *writes.CHECKS,
    *channels.CHECKS,
    *cancellations.CHECKS,
    *conservation.CHECKS,
    *reads.CHECKS,
    *proofs.CHECKS,
    *activity.CHECKS,
    *listings.CHECKS,
    *flows.CHECKS,
    *gateways.CHECKS,
    *returns.CHECKS,
    *privacy.CHECKS,
    *clocks.CHECKS,
    *limits.CHECKS,
    *administration.CHECKS,
    *availability.CHECKS,
]
OPTIONAL_CHECKS = {
    "state_roots": availability.INSTALLATION_CHECK,
    "archive": availability.ARCHIVE_CHECK,
}
ALL_CHECKS = [*CHECKS, *OPTIONAL_CHECKS.values(), *losses.CHECKS]


def select_checks(record: Record) -> list[Check]:
    """Return the checks for the options of the run that made `record`."""
    if "losses" in record.options:
        return [*losses.CHECKS, availability.HEALTH_CHECK]
    return [*CHECKS, *(OPTIONAL_CHECKS[option] for option in record.options)]


def run_checks(record: Record, checks: list[Check] | None = None) -> dict[Check, Findings]:
    """Check `record`. A reply that lacks a documented field fails the check that reads it."""
    history = build_history(record)
    model = Model(history)
    results = {}
    for check in checks or select_checks(record):
        results[check] = findings = Findings(check.subjects)
        if check.needs_model and not history.is_complete():
            continue
        try:
            check.function(history, model, findings)
        except (LookupError, SyntaxError, TypeError, ValueError) as error:
            findings.violations.append(("malformed reply", repr(error)))
    return results
