"""No bank sees another's data. `feeds` and `bank_reports` check the contents of those replies."""

from promise_checker.formats import Request
from promise_checker.history import History, get_owner, get_query, parse_transfer
from promise_checker.model import Model

from .findings import Check, Findings


def check_bank_isolation(history: History, _: Model, findings: Findings) -> None:
    """A bank gets only its own events, and incoming transfers that were not rejected."""
    for exchange, chained in history.sightings:
        event = chained.event
        if exchange.credential.startswith("bank-") and event.kind != "release":
            is_rejected = event.kind == "rejection"
            is_party = exchange.credential in _list_parties(event.request, is_rejected=is_rejected)
            findings.expect_true("event", is_party, exchange, event)
    for exchange, key, result in history.transfer_reads:
        if result and exchange.credential not in ("auditor", key.sender):
            is_rejected = result["status"] == "rejected"
            parties = _list_parties(parse_transfer(result), is_rejected=is_rejected)
            findings.expect_true("incoming transfer", exchange.credential in parties, exchange)
    for exchange in history.exchanges:
        if not exchange.credential.startswith("bank-"):
            continue
        if exchange.path == "/v1/reconciliation" and exchange.status == 200:
            is_empty = not exchange.reply["channels"] and not exchange.reply["totals"]
            findings.expect_true("report", is_empty, exchange)
        elif exchange.expected_status == 403 and exchange.method == "GET":
            subject = "other bank" if "bank" in get_query(exchange) else "other account"
            findings.expect_true(subject, exchange.status not in (200, 404), exchange)


def check_concealed_sums(history: History, _: Model, findings: Findings) -> None:
    """A bank's proof has no sum of a region, from that region's first concealed head on."""
    heads = [
        (exchange, head)
        for exchange, _key, proof in history.proofs
        if exchange.credential.startswith("bank-")
        for head in proof.checkpoint.heads.values()
    ]
    first_heights: dict[str, int] = {}
    for _exchange, head in heads:
        if head.is_concealed:
            height = head.blocks.size
            first_heights[head.region] = min(height, first_heights.get(head.region, height))
    for region in sorted({head.region for _exchange, head in heads}):
        findings.expect_true("region", region in first_heights, region, "has no concealed head")
    for exchange, head in heads:
        if head.region in first_heights and head.blocks.size >= first_heights[head.region]:
            findings.expect_true("head", head.is_concealed, exchange, head.region)


def _list_parties(request: Request, *, is_rejected: bool) -> list[str]:
    accounts = [request.account, "" if is_rejected else request.credit_account]
    return [get_owner(account) for account in accounts if account]


CHECKS = [
    Check(
        "privacy",
        check_bank_isolation,
        ("event", "incoming transfer", "report", "other bank", "other account"),
    ),
    Check("privacy", check_concealed_sums, ("region", "head")),
]
