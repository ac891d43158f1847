"""The operator's commands take effect once, and the verifying commands accept an honest history."""

import json
from collections import Counter

from promise_checker.formats import Position, decode_receipt
from promise_checker.history import ADMIN_COMMAND_PATH, SETTINGS_PATH, History, get_position
from promise_checker.model import Model
from promise_checker.record import Exchange, Json

from .findings import Check, Findings
from .proofs import build_trust_root

AUDIT_COMMANDS = (
    "audit watch",
    "audit verify-receipt",
    "audit export",
    "audit replay",
    "backup create",
    "backup verify",
    "reconcile",
)


def check_admin_commands(history: History, _: Model, findings: Findings) -> None:
    """A command has a receipt and one position, and a resend undoes no later command."""
    trust_root = build_trust_root(history)
    positions: dict[tuple[str, str], Position] = {}
    settings: dict[str, Json] = {}
    for exchange in history.exchanges:
        if exchange.status != 200:
            continue
        if exchange.path == SETTINGS_PATH and exchange.region in settings:
            subject = "final settings" if exchange.is_final else "settings"
            expected = settings[exchange.region]
            findings.expect_equal(subject, exchange.reply["link"], expected, exchange)
        if exchange.path != ADMIN_COMMAND_PATH:
            continue
        key, position = (exchange.region, exchange.body["id"]), get_position(exchange.reply)
        if key in positions:
            findings.expect_equal("resend", position, positions[key], exchange)
        elif link_settings := exchange.body["action"].get("set_link_settings"):
            settings[exchange.region] = link_settings
        positions.setdefault(key, position)
        with findings.expect_valid("receipt", exchange):
            receipt = decode_receipt(exchange.reply["receipt"], tuple(history.regions))
            trust_root.verify_receipt(receipt)
            [(_header, signed_position, event, _hash)] = receipt.events
            actual = signed_position, event.kind, event.request.id
            findings.expect_equal("binding", actual, (position, "applied", key[1]), exchange)


def check_revocation(history: History, _: Model, findings: Findings) -> None:
    """A recorded credential works, and no replica serves it once its revocation is confirmed.

    `refused_writes` checks that the transfer that it then sent does not exist.
    """
    for exchange in history.exchanges:
        if exchange.certificate and exchange.expected_status:
            subject = "revoked read" if exchange.method == "GET" else "revoked write"
            findings.expect_true(subject, exchange.status not in (200, 404, 409), exchange)
        elif exchange.certificate:
            findings.expect_true("recorded", exchange.status != 403, exchange, exchange.reply)


def check_suspensions(history: History, model: Model, findings: Findings) -> None:
    """A suspended bank sends and receives no new money, and its open holds end meanwhile.

    `outcomes` checks its openings, and that no other request is rejected for a suspension.
    `finality_verdicts` checks that all holds end after the heal, during which a bank is suspended.
    """
    for chained in (chained for chain in history.chains.values() for chained in chain.values()):
        event, request = chained.event, chained.event.request
        if request.kind != "transfer" or event.kind in ("refund", "cancellation"):
            continue
        if model.is_suspended(request.account, chained):
            findings.expect_equal("sent", event.kind, "rejection", chained)
        elif model.is_suspended(request.credit_account, chained):
            subject = "incoming hold" if event.kind in ("credit", "refusal") else "received"
            findings.expect_true(subject, event.kind in ("rejection", "refusal"), chained)
    for step in (step for steps in model.channel_events.values() for step in steps):
        if step.event.kind == "release" and model.is_suspended(step.event.request.account, step):
            findings.examined_counts["release"] += 1


def check_membership(history: History, _: Model, findings: Findings) -> None:
    """After its replacements, a region has the expected voters and no learner."""
    for exchange in history.exchanges:
        if exchange.is_final and exchange.path == "/v1/member-sets" and exchange.status == 200:
            initial_voters = _list_initial_voters(history, exchange)
            expected = _apply_replacements(history, exchange.region, initial_voters)
            actual = [(m["replica"], m["is_voter"]) for m in exchange.reply["members"]]
            subject = "unchanged" if expected == initial_voters else "replaced"
            findings.expect_equal(subject, actual, [(i, True) for i in expected], exchange)


def _list_initial_voters(history: History, exchange: Exchange) -> list[int]:
    region = history.record.trust_root["regions"][history.regions.index(exchange.region)]
    return list(range(len(region["replica_keys"])))


def _apply_replacements(history: History, region: str, voters: list[int]) -> list[int]:
    faults = [f for f in history.record.faults if f.arguments[:2] == ["replace-replica", region]]
    removed = {int(fault.arguments[2]) for fault in faults}
    return [index for index in range(len(voters) + len(faults)) if index not in removed]


def check_protocol_versions(history: History, _: Model, findings: Findings) -> None:
    """No receipt has a version before its activation, which every replica then keeps."""
    start, end = history.find_activation()
    final_version = history.get_final_version()
    max_early_version = min(history.record.trust_root["version"], final_version - 1)
    for exchange, receipt in history.receipts:
        if exchange.end < start:
            findings.expect_true("early receipt", receipt.version <= max_early_version, exchange)
        else:
            findings.expect_true("late receipt", receipt.version <= final_version, exchange)
    for exchange in history.exchanges:
        if exchange.path == SETTINGS_PATH and exchange.status == 200 and exchange.start > end:
            version = exchange.reply["protocol_version"]
            findings.expect_equal("active version", version, final_version, exchange)


def check_audits(history: History, model: Model, findings: Findings) -> None:
    """No verifying command fails, and the auditor's replay counts the events of the model."""
    expected = Counter(
        (source, destination, step.event.kind.replace("cancellation", "refund"))
        for (source, destination, _sequence), steps in model.channel_events.items()
        for step in steps
    )
    for audit in history.record.audits:
        findings.expect_equal(audit.command, audit.exit_code, 0, audit.error)
        if audit.command != "audit replay" or audit.exit_code:
            continue
        for row in json.loads(audit.last_line)["channels"]:
            channel = row["source"], row["destination"]
            counts = [expected[*channel, kind] for kind in ("hold", "release", "refund")]
            actual = [row[f"{name}_count"] for name in ("sent", "released", "refunded", "open")]
            findings.expect_equal("channel", actual, [*counts, 0], channel)


CHECKS = [
    Check("admin", check_admin_commands, ("receipt", "resend", "settings", "final settings")),
    Check("admin", check_revocation, ("recorded", "revoked read", "revoked write")),
    Check(
        "admin",
        check_suspensions,
        ("sent", "received", "incoming hold", "release"),
        needs_model=True,
    ),
    Check("admin", check_membership, ("replaced",)),
    Check("admin", check_protocol_versions, ("active version",)),
    Check("P5", check_audits, (*AUDIT_COMMANDS, "channel"), needs_model=True),
]
