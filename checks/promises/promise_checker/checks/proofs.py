"""P5: receipts and proofs verify, and all evidence describes one append-only history."""

from collections import Counter, defaultdict
from contextlib import suppress
from functools import reduce
from itertools import pairwise

from promise_checker.evidence import TrustRoot, list_steps, verify_proof
from promise_checker.formats import STATUS_CHANGES, ChainedEvent, Header, Position, Request
from promise_checker.history import (
    History,
    find_key,
    get_key,
    get_position,
    get_query,
    parse_transfer,
)
from promise_checker.merkle import EvidenceError, hash_children
from promise_checker.model import Model
from promise_checker.record import Exchange, Json

from .conservation import get_heights
from .findings import Check, Findings

# A replacement adds a learner, promotes it and removes a voter.
SET_COUNTS_BY_COMMAND = {"rotate-key": 1, "replace-replica": 3}
ACCOUNT_REQUESTS = ("open", *STATUS_CHANGES)
# A receipt for a hold stays valid for the transfer's later statuses.
STATUSES_BY_KIND = {
    "applied": ("settled",),
    "rejection": ("rejected",),
    "hold": ("held", "settled", "refunded"),
    "credit": ("settled",),
    "refusal": ("held", "refunded"),
}


def build_trust_root(history: History) -> TrustRoot:
    """Return the trust root with every valid member set of the record."""
    return TrustRoot(history.record.trust_root, (item for _, item in history.member_sets))


def check_key_rotations(history: History, _: Model, findings: Findings) -> None:
    """Each rotation adds one endorsed set, and receipts by retired and new keys are both valid."""
    trust_root = build_trust_root(history)
    for exchange, member_set in history.member_sets:
        with findings.expect_valid("member set", exchange):
            trust_root.add_member_set(member_set)
    set_counts: Counter[str] = Counter()
    for name, *arguments in (fault.arguments for fault in history.record.faults):
        if name in SET_COUNTS_BY_COMMAND:
            set_counts[arguments[0]] += SET_COUNTS_BY_COMMAND[name]
    for exchange in history.exchanges:
        if exchange.is_final and exchange.path == "/v1/member-sets" and exchange.status == 200:
            expected = set_counts[exchange.region]
            findings.expect_equal("set number", exchange.reply["number"], expected, exchange)
    for exchange, receipt in history.receipts:
        region = receipt.header.region
        if not set_counts[region]:
            continue
        # `receipts` reports an invalid one.
        with suppress(EvidenceError):
            key = trust_root.verify_receipt(receipt)
            if key not in trust_root.get_keys(region, -1):
                findings.expect_true("retired key", not exchange.is_final, exchange)
            elif key not in trust_root.get_keys(region, 0):
                findings.examined_counts["new key"] += 1


def check_receipts(history: History, _: Model, findings: Findings) -> None:
    """Each acknowledgement has a valid receipt for its content, result and position."""
    trust_root = build_trust_root(history)
    events: defaultdict[int, dict[tuple[str, Position], ChainedEvent]] = defaultdict(dict)
    for exchange, receipt in history.receipts:
        with findings.expect_valid("range" if len(receipt.events) > 1 else "receipt", exchange):
            trust_root.verify_receipt(receipt)
        events[id(exchange)] |= {(receipt.header.region, e.position): e for e in receipt.events}
    results: list[tuple[Exchange, Request, Json]] = [
        (a.exchange, a.request, a.result) for a in history.list_attempts() if a.result
    ] + [
        (read.exchange, parse_transfer(read.result), read.result)
        for read in history.transfer_reads
        if read.result and read.exchange.method == "GET"
    ]
    for exchange, request, result in results:
        chained = events[id(exchange)].get((result["position"]["region"], get_position(result)))
        event = chained and chained.event
        is_bound = (
            event
            and event.request == request
            and result["id"]
            == (request.account if request.kind in ACCOUNT_REQUESTS else request.id)
            and result["status"] in STATUSES_BY_KIND.get(event.kind, ())
            and (
                event.kind == "hold"
                or result["status"] == "held"
                or result.get("reason") == event.reason
            )
        )
        findings.expect_true("binding", is_bound, exchange, request, result["status"], event)


def check_inclusion_proofs(history: History, _: Model, findings: Findings) -> None:
    """Each proof verifies against the root that was published separately, and is complete."""
    checkpoints = history.index_checkpoints()
    for exchange, key, proof in history.proofs:
        document, number = exchange.reply, proof.checkpoint.number
        root = checkpoints[number]["root"] if number in checkpoints else document["root"]
        steps = list_steps(proof)
        with findings.expect_valid(f"{len(steps)}-step proof", exchange):
            verify_proof(proof, bytes.fromhex(root), document["unavailable_regions"])
        transfer = proof.steps[0].chained.event.request
        requested = int(get_query(exchange).get("checkpoint", document["checkpoint"]))
        actual = [key, parse_transfer(document["transfer"]), document["steps"], document["root"]]
        actual += [document["checkpoint"], requested]
        expected = [get_key(transfer), transfer, steps, root, number, number]
        findings.expect_equal("document", actual, expected, exchange)


def check_proof_coverage(history: History, _: Model, findings: Findings) -> None:
    """After the faults, a transfer has a proof for exactly the checkpoints that cover it."""
    checkpoints = history.index_checkpoints()
    heights = {key: chained.header.height for key, chained in history.first_events.items()}
    for exchange in history.record.exchanges:
        if exchange.is_final and "/proof" in exchange.path and exchange.status in (200, 404):
            key = find_key(history, exchange, exchange.path.split("/")[3])
            checkpoint = checkpoints[int(get_query(exchange).get("checkpoint", max(checkpoints)))]
            is_covered = heights[key] <= get_heights(history, checkpoint)[key.region]
            findings.expect_equal("request", exchange.status, 200 if is_covered else 404, exchange)


def check_checkpoint_log(history: History, _: Model, findings: Findings) -> None:
    """All regions serve the same checkpoints, which are signed and extend one another."""
    trust_root = build_trust_root(history)
    documents: dict[int, Json] = {}
    for exchange in history.checkpoint_reads:
        # The previous release never withholds the totals, and has no field for that.
        document = {"are_totals_withheld": False} | exchange.reply | {"note": None}
        first_seen = documents.setdefault(document["number"], document)
        findings.expect_equal("agreement", document, first_seen, exchange)
        with findings.expect_valid("note", exchange):
            root = bytes.fromhex(document["root"])
            trust_root.verify_note(exchange.reply["note"], document["number"], root)
    for earlier, later in pairwise(sorted(documents)):
        before, after = (get_heights(history, documents[number]) for number in (earlier, later))
        is_growing = all(before[region] <= after[region] for region in history.regions)
        findings.expect_true("heights", is_growing, earlier, before, later, after)
    proofs = {proof.checkpoint.number: proof for _exchange, _key, proof in history.proofs}
    for number, (checkpoint, path, _steps, _outcome) in proofs.items():
        findings.expect_equal("ledger id", checkpoint.ledger_id, trust_root.ledger_id, number)
        for region, head in checkpoint.heads.items():
            if known := documents.get(head.checkpoints.size):
                findings.expect_equal(
                    "known root", head.checkpoints.root.hex(), known["root"], number
                )
            with findings.expect_valid("certificate", number):
                trust_root.verify_head(head)
            if number in documents:
                published = documents[number]["heads"][region]
                expected = head.blocks.size, head.blocks.root.hex()
                findings.expect_equal(
                    "head", (published["height"], published["root"]), expected, number
                )
        if number - 1 in proofs and number - 1 in documents:
            # The audit path of the last leaf is the frontier of the tree without that leaf.
            old_root = reduce(lambda right, left: hash_children(left, right), path).hex()
            previous = proofs[number - 1].checkpoint.hash, documents[number - 1]["root"]
            findings.expect_equal("extension", (checkpoint.previous, old_root), previous, number)


def check_no_rewrite(history: History, _: Model, findings: Findings) -> None:
    """Every receipt and proof has the same header for a height, and headers form a hash chain."""
    headers: dict[tuple[str, int], Header] = {}
    for exchange, chained in history.sightings:
        header = chained.header
        first_seen = headers.setdefault((header.region, header.height), header)
        findings.expect_equal("header", header, first_seen, exchange)
    for (region, height), header in headers.items():
        if previous := headers.get((region, height - 1)):
            findings.expect_equal("link", header.previous, previous.hash, region, height)


CHECKS = [
    Check("P5", check_receipts, ("receipt", "range", "binding")),
    Check("P5", check_inclusion_proofs, ("1-step proof", "3-step proof", "document")),
    Check(
        "P5",
        check_checkpoint_log,
        ("agreement", "note", "heights", "certificate", "head", "extension"),
    ),
    Check("P5", check_key_rotations, ("member set", "set number", "retired key", "new key")),
    Check("P5", check_proof_coverage, ("request",)),
    Check("P5", check_no_rewrite, ("header", "link")),
]
