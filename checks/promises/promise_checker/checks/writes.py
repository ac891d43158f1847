"""P1: positions are fixed, acknowledged writes survive, and each id has one outcome."""

from collections import defaultdict

from promise_checker.formats import Position
from promise_checker.history import (
    FIRST_EVENT_KINDS,
    History,
    Key,
    get_key,
    get_position,
    get_region,
    parse_transfer,
)
from promise_checker.model import Model
from promise_checker.record import Json

from .findings import Check, Findings


def check_fixed_positions(history: History, _: Model, findings: Findings) -> None:
    """A position has one event, and a write has one position, in all receipts and proofs."""
    for exchange, chained in history.sightings:
        first_seen = history.chains[chained.header.region][chained.position]
        findings.expect_equal("position", chained.event, first_seen.event, exchange)
        if chained.event.kind in FIRST_EVENT_KINDS and chained.event.request.id:
            key = get_key(chained.event.request)
            expected = history.first_events[key].position
            findings.expect_equal("write", chained.position, expected, exchange, key)


def check_durability(history: History, _: Model, findings: Findings) -> None:
    """After all faults, every replica has every acknowledged transfer, as it was acknowledged."""
    final_reads: defaultdict[Key, dict[int, Json]] = defaultdict(dict)
    for exchange, key, result in history.transfer_reads:
        if exchange.is_final and exchange.region == key.region:
            final_reads[key][exchange.replica] = result
    replica_count = len(history.record.trust_root["regions"][0]["replica_keys"])
    for key in history.list_transfers() if final_reads else ():
        if not (attempt := next((a for a in history.attempts[key] if a.result), None)):
            continue
        findings.expect_equal("replicas", len(final_reads[key]), replica_count, attempt.exchange)
        for replica, result in final_reads[key].items():
            actual = result and (parse_transfer(result), get_position(result))
            expected = attempt.request, get_position(attempt.result)
            findings.expect_equal(
                "transfer", actual, expected, attempt.exchange, f"replica {replica}"
            )


def check_idempotency(history: History, _: Model, findings: Findings) -> None:
    """One body wins an id. Its copies get the same position, and every other body a conflict."""
    for key, attempts in history.attempts.items():
        winner = history.first_events.get(key)
        content = winner and winner.event.request
        for index, attempt in enumerate(attempts):
            if attempt.is_conflict:
                has_rival = any(
                    a.may_have_effect and a.request != attempt.request for a in attempts
                )
                is_justified = has_rival and content != attempt.request
                findings.expect_true("conflict", is_justified, attempt.exchange, key)
            elif attempt.result:
                actual = attempt.request, get_position(attempt.result)
                expected = content, winner and winner.position
                subject = "resend" if index else "first attempt"
                findings.expect_equal(subject, actual, expected, attempt.exchange)


def check_refused_writes(history: History, _: Model, findings: Findings) -> None:
    """An attempt that got 400, 403, 409, 429 or 503 `unavailable` changed nothing."""
    for exchange, key, result in history.transfer_reads:
        possible = [a.request for a in history.attempts.get(key, []) if a.may_have_effect]
        if not possible:
            findings.expect_equal("refused transfer", result, None, exchange, key)
        elif result:
            findings.expect_true("content", parse_transfer(result) in possible, exchange, result)
    for attempt in history.list_attempts():
        if attempt.exchange.status == 429:  # The final lookups above cover these.
            findings.examined_counts["overloaded"] += 1
    for exchange in history.record.exchanges:
        if exchange.expected_status and exchange.status in range(200, 429):
            findings.expect_equal(
                "invalid request", exchange.status, exchange.expected_status, exchange
            )


def check_outcomes(_: History, model: Model, findings: Findings) -> None:
    """Each acceptance, rejection and refusal is justified by the state at its position."""
    for (header, position, event, _hash), allowed in model.judgements:
        context = header.region, position, event, f"the state allows {allowed}"
        findings.expect_true(event.kind, event.reason in allowed, *context)


def check_majority_required(history: History, _: Model, findings: Findings) -> None:
    """Replicas without a majority acknowledge no new write and answer no local read."""
    send_times = history.compute_send_times()
    attempts = defaultdict(list)
    for attempt in history.list_attempts():
        attempts[id(attempt.exchange)].append(attempt)
    for window in history.record.windows:
        if window.kind not in ("no_majority", "isolated"):
            continue
        for exchange in history.list_exchanges(window):
            if exchange.method == "GET" and exchange.path.startswith(
                f"/v1/accounts/{window.region}:"
            ):
                findings.expect_true("read", exchange.status not in (200, 404), exchange, window)
            for attempt in attempts[id(exchange)]:
                send_time = send_times.get(get_key(attempt.request)) if attempt.request.id else None
                if send_time is None or send_time >= window.start:
                    findings.expect_true("write", not attempt.result, exchange, window)


def check_batch_order(history: History, _: Model, findings: Findings) -> None:
    """The new items of a batch are applied in order, also across blocks and across its resends."""
    positions: dict[int, list[tuple[int, Position]]] = {}
    for attempts in history.attempts.values():
        exchange, body, _request, result, *_flags = attempts[-1]
        if not result or "/batch" not in exchange.path:
            continue
        is_listed_once = len({id(attempt.exchange) for attempt in attempts}) == len(attempts)
        if is_listed_once and all(attempt.exchange.body == exchange.body for attempt in attempts):
            item = exchange.body["items"].index(body), get_position(result)
            positions.setdefault(id(exchange), []).append(item)
    for items in positions.values():
        if len(items) > 1:
            in_item_order = [position for _index, position in sorted(items)]
            subject = "batch" if len({p.height for p in in_item_order}) == 1 else "several blocks"
            findings.expect_equal(subject, in_item_order, sorted(in_item_order))


def check_id_scopes(history: History, _: Model, findings: Findings) -> None:
    """A read gets the transfer from the source region that it names, and never a guess."""
    for exchange, key, result in history.transfer_reads:
        if result:
            source = get_region(result["debit_account"])
            findings.expect_equal("source region", source, key.region, exchange)
    for exchange in history.exchanges:
        is_ambiguous = exchange.method == "GET" and exchange.expected_status == 400
        if is_ambiguous and exchange.status in range(200, 429):
            findings.expect_equal("ambiguous", exchange.reply.get("code"), "ambiguous_id", exchange)


CHECKS = [
    Check("P1", check_fixed_positions, ("position", "write")),
    Check("P1", check_durability, ("transfer",)),
    Check("P1", check_majority_required, ("write", "read")),
    Check("P1", check_idempotency, ("resend", "conflict")),
    Check(
        "P1", check_refused_writes, ("refused transfer", "content", "invalid request", "overloaded")
    ),
    Check(
        "P1",
        check_outcomes,
        ("applied", "rejection", "hold", "credit", "refusal"),
        needs_model=True,
    ),
    Check("P1", check_batch_order, ("batch", "several blocks")),
    Check("P1", check_id_scopes, ("source region", "ambiguous")),
]
