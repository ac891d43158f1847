"""P2: each acknowledged cross-region transfer is credited once or refunded once."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import count

from promise_checker.formats import Event
from promise_checker.history import History, Key, TransferRead, get_key, get_region, parse_transfer
from promise_checker.model import Model, get_hold_name, list_balance_changes
from promise_checker.money import parse_amount

from .findings import Check, Findings

ENDINGS = {
    "credit": ["credit", "hold", "release"],
    "cancellation": ["cancellation", "hold", "refusal"],
    "refund": ["hold", "refund", "refusal"],
}


def check_exactly_once(_: History, model: Model, findings: Findings) -> None:
    """Each hold has one decision and the matching ending, and nothing else has either."""
    for name, steps in model.channel_events.items():
        events = [step.event for step in steps]
        kinds = sorted(event.kind for event in events)
        subject = next((kind for kind in ENDINGS if kind in kinds), "refund")
        findings.expect_equal(subject, kinds, ENDINGS[subject], name, get_key(events[0].request))
        is_same_transfer = len({event.request for event in events}) == 1
        is_same_reason = len({event.reason for event in events if event.kind != "hold"}) <= 1
        findings.expect_true("content", is_same_transfer and is_same_reason, name, events)


def check_channel_order(_: History, model: Model, findings: Findings) -> None:
    """A channel's holds, decisions and resolutions each take the numbers 0, 1, 2... in order.

    A cancelled hold has no release or refund, so the resolutions leave out its number.
    """
    stages = {"credit": "decision", "refusal": "decision", "hold": "hold"}
    streams = defaultdict(list)
    for (source, destination, sequence), steps in model.channel_events.items():
        for step in (step for step in steps if step.event.kind != "cancellation"):
            stage = stages.get(step.event.kind, "resolution")
            streams[stage, source, destination].append((step.position, sequence))
    for name, items in streams.items():
        skipped = model.cancellations if name[0] == "resolution" else {}
        numbers = (number for number in count() if (*name[1:], number) not in skipped)
        errors = [
            pair for pair in zip(numbers, sorted(items), strict=False) if pair[0] != pair[1][1]
        ]
        findings.expect_true(name[0], not errors, name, f"(expected, actual): {errors[:1]}")


def check_final_statuses(history: History, model: Model, findings: Findings) -> None:
    """Once any region reported a final status, no later reply contradicts it.

    The only later replies that may say `held` are from a region that has yet to learn the ending:
    the source after the destination's `settled`, and the destination after the source's `refunded`.
    The destination of a cancelled hold does not know it before its refusal.
    """
    destinations = {
        key: get_region(chained.event.request.credit_account)
        for key, chained in history.first_events.items()
        if chained.event.kind == "hold"
    }
    requests = history.compute_cancellation_times()
    endings: defaultdict[Key, dict[bool, TransferRead]] = defaultdict(dict)
    for reply in sorted(_list_replies(history), key=lambda reply: reply.exchange.end):
        status = reply.result and reply.result["status"]
        is_source = reply.exchange.region == reply.key.region
        if not is_source and reply.exchange.region != destinations.get(reply.key):
            continue
        for was_source, ending in endings[reply.key].items():
            expected = ending.result["status"]
            if ending.exchange.end > reply.exchange.start:
                continue
            may_lag = was_source != is_source and was_source == (expected == "refunded")
            is_consistent = status == expected or (may_lag and status == "held")
            if may_lag and was_source and status is None:
                hold = history.first_events[reply.key].event
                reasons = _list_cancellation_reasons(
                    history, model, hold, is_requested=reply.key in requests
                )
                is_consistent = ending.result["reason"] in reasons
            subject = "same region" if was_source == is_source else "other region"
            findings.expect_true(
                subject, is_consistent, reply.exchange, status, "follows", ending.exchange, expected
            )
        if status not in (None, "held"):
            endings[reply.key].setdefault(is_source, reply)


def check_final_balances(history: History, _: Model, findings: Findings) -> None:
    """Each account ends with the sum of its settled writes, and nothing held.

    This uses only the requests and their reported statuses, so it does not depend on the model.
    """
    final = history.index_final_statuses()
    balances: Counter[str] = Counter()
    for key, attempts in history.attempts.items():
        attempt = next((attempt for attempt in attempts if attempt.result), None)
        result = final.get(key) or (attempt and attempt.result)
        if result and result["status"] == "settled":
            request = attempt.request if attempt else parse_transfer(result)
            for account, change in list_balance_changes(request):
                balances[account] += change
    for exchange, key, result in history.transfer_reads:
        if exchange.is_final:
            subject = "status" if exchange.region == key.region else "destination"
            is_held = result and result["status"] == "held"
            findings.expect_true(subject, not is_held, exchange, key, "is held")
    for exchange, results in history.local_reads:
        for account, result in results.items() if exchange.is_final else ():
            actual = [
                parse_amount(result[name], result["currency"]) if result else 0
                for name in ("available", "held")
            ]
            findings.expect_equal("account", actual, [balances[account], 0], exchange, account)


def check_outage_holds(history: History, model: Model, findings: Findings) -> None:
    """While every link is cut, a new hold is not credited, and only its cancellation refunds it.

    A hold that may have been sent has none, whatever its deadline.
    """
    sent_heights = _find_sent_heights(history)
    for name, (header, _position, event, _hash) in model.cancellations.items():
        hold = history.first_events[get_key(event.request)]
        is_sent = any(
            hold.header.height <= seal_height and status_height < header.height
            for seal_height, status_height in sent_heights[name[:2]]
        )
        findings.expect_true("cancellation", not is_sent, name, "may have been sent")
    send_times, requests = history.compute_send_times(), history.compute_cancellation_times()
    windows = [w for w in history.record.windows if w.kind in ("outage", "cut_off")]
    for exchange, key, result in _list_replies(history):
        chained = history.first_events.get(key)
        if not chained or chained.event.kind != "hold":
            continue
        sent = send_times.get(key, 0)
        if any(w.start <= sent and w.contains_exchange(exchange) for w in windows):
            status = result and result["status"]
            if exchange.region == key.region:
                reasons = _list_cancellation_reasons(
                    history, model, chained.event, is_requested=key in requests
                )
                is_cancelled = status == "refunded" and result.get("reason") in reasons
                is_valid = status in (None, "held") or is_cancelled
                findings.expect_true("source", is_valid, exchange, key, status)
            else:
                findings.expect_equal("other region", status, None, exchange, key)


def _list_cancellation_reasons(
    history: History, model: Model, hold: Event, *, is_requested: bool
) -> list[str | None]:
    """Return the reason of the cancellation or, in an incomplete record, the possible ones."""
    if cancellation := model.cancellations.get(get_hold_name(hold)):
        return [cancellation.event.reason]
    causes = {"cancelled": is_requested, "deadline_expired": hold.request.deadline_ms is not None}
    return [
        reason for reason, has_cause in causes.items() if has_cause and not history.is_complete()
    ]


def _find_sent_heights(history: History) -> defaultdict[tuple[str, str], set[tuple[int, int]]]:
    """Return by channel the heights of a seal, and of a later status with a connected link.

    By that status, every hold up to the seal may have been sent: had the link been autonomous at
    the seal, it would have been reconciling until those holds were resolved.
    """
    seals = defaultdict(list)
    for region, chain in history.chains.items():
        seals[region] = sorted({it.header.height for it in chain.values() if it.header.is_sealed})
    heights = defaultdict(set)
    for exchange in history.exchanges:
        if exchange.path != "/v1/status" or exchange.status != 200:
            continue
        region, links = exchange.region, exchange.reply["links"]
        index = bisect_left(seals[region], exchange.reply["height"])
        for peer in (peer for peer, link in links.items() if index and link["mode"] == "connected"):
            heights[region, peer].add((seals[region][index - 1], exchange.reply["height"]))
    return heights


def _list_replies(history: History) -> list[TransferRead]:
    """Return each reply with a transfer's status, to a read or to a write."""
    return history.transfer_reads + [
        TransferRead(attempt.exchange, key, attempt.result)
        for key in history.list_transfers()
        for attempt in history.attempts[key]
        if attempt.result
    ]


CHECKS = [
    Check(
        "P2", check_exactly_once, ("credit", "refund", "cancellation", "content"), needs_model=True
    ),
    Check("P2", check_channel_order, ("hold", "decision", "resolution"), needs_model=True),
    Check("P2", check_final_statuses, ("same region", "other region")),
    Check("P2", check_final_balances, ("status", "destination", "account")),
    Check("P2", check_outage_holds, ("source", "cancellation")),
]
