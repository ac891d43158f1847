"""P3: no balance is negative, and each checkpoint conserves the money that really exists."""

from itertools import permutations, product

from promise_checker.formats import FLOW_NAMES, TOTAL_NAMES, Head
from promise_checker.history import History
from promise_checker.model import Model
from promise_checker.money import WORKLOAD_CURRENCIES, format_amount, parse_amount
from promise_checker.record import Json

from .findings import Check, Findings

UNITS = ("count", "amount")


def get_heights(history: History, checkpoint: Json) -> dict[str, int]:
    """Return each region's height in a checkpoint document; 0 if it has no head yet."""
    heads = checkpoint["heads"]
    return {region: heads[region]["height"] if region in heads else 0 for region in history.regions}


def check_no_negative_balance(history: History, model: Model, findings: Findings) -> None:
    """No read shows a negative balance, and none exists at any position."""
    for exchange, results in history.local_reads + history.remote_reads:
        for result in filter(None, results.values()):
            is_negative = "-" in result["available"] + result["held"]
            findings.expect_true("read", not is_negative, exchange, result)
    for account, timeline in model.accounts.items():
        for position, state in zip(timeline.positions[1:], timeline.values[1:], strict=True):
            is_negative = min(state.available, state.held) < 0
            findings.expect_true("state", not is_negative, account, position, state)


def check_conservation(history: History, model: Model, findings: Findings) -> None:
    """A checkpoint's totals satisfy the equation, and are the sums of the replayed balances."""
    for exchange in history.checkpoint_reads:
        heights = get_heights(history, exchange.reply)
        for currency in WORKLOAD_CURRENCIES:
            expected = _compute_totals(model, heights, currency)
            published = exchange.reply["totals"].get(currency)
            actual = {n: parse_amount(published[n], currency) if published else 0 for n in expected}
            supply = actual["issued"] - actual["redeemed"]
            money = actual["available"] + actual["in_flight"]
            findings.expect_equal("equation", money, supply, exchange, currency)
            findings.expect_equal("totals", actual, expected, exchange, currency)


def check_consistent_cuts(history: History, model: Model, findings: Findings) -> None:
    """On each channel at each checkpoint, resolved <= decided <= sent, as the heads certify."""
    for exchange in history.checkpoint_reads:
        heights = get_heights(history, exchange.reply)
        for source, destination in permutations(history.regions, 2):
            rows = [
                _compute_flows(model, heights, source, destination, c) for c in WORKLOAD_CURRENCIES
            ]
            counts = {name: sum(row[name][0] for row in rows) for name in FLOW_NAMES}
            # A cancellation precedes its refusal, and every other ending follows its decision.
            cancelled, refused = _count_cancelled(model, heights, source, destination)
            resolved = counts["released"] + counts["refunded"] - cancelled
            decided = counts["credited"] + counts["refused"]
            is_consistent = (
                resolved <= decided - refused and refused <= cancelled and decided <= counts["sent"]
            )
            findings.expect_true("channel", is_consistent, exchange, source, destination, counts)
    heads = {
        (head.hash, head.is_concealed): head
        for _, _, proof in history.proofs
        for head in proof.checkpoint.heads.values()
    }
    for head in heads.values():
        stopped = [peer for peer, channel in head.channels.items() if channel.is_stopped]
        findings.expect_equal("stopped channels", stopped, [], head.region, head.blocks.size)
        if not head.is_concealed:
            _compare_sums(model, head, findings)
        for peer, channel in head.channels.items():
            tallies = _sum_unresolved_cancellations(model, head, peer)
            if head.is_concealed:
                tallies = {currency: (count, 0) for currency, (count, _) in tallies.items()}
            findings.expect_equal("head", channel.cancelled, tallies, peer, head.blocks.size)


def _compare_sums(model: Model, head: Head, findings: Findings) -> None:
    actual: dict[tuple[str, ...], int] = {
        (head.region, *name): value for name, value in head.totals.items()
    }
    actual |= {
        (head.region, peer, *name, unit): value
        for peer, channel in head.channels.items()
        for name, values in channel.flows.items()
        for unit, value in zip(UNITS, values, strict=True)
    }
    for name in {name for name in model.counters if name[0] == head.region} | set(actual):
        expected = model.get_counter(name, head.blocks.size)
        findings.expect_equal("head", actual.get(name, 0), expected, name, head.blocks.size)


def _count_cancelled(
    model: Model, heights: dict[str, int], source: str, destination: str
) -> tuple[int, int]:
    """Return how many of a channel's cancellations, and of their refusals, `heights` cover."""
    kinds = [
        step.event.kind
        for name in model.cancellations
        if name[:2] == (source, destination)
        for step in model.channel_events[name]
        if step.header.height <= heights[step.header.region]
    ]
    return kinds.count("cancellation"), kinds.count("refusal")


def _sum_unresolved_cancellations(
    model: Model, head: Head, peer: str
) -> dict[str, tuple[int, int]]:
    tallies: dict[str, tuple[int, int]] = {}
    for (source, destination, sequence), (header, _, event, _) in model.cancellations.items():
        is_covered = (source, destination) == (
            head.region,
            peer,
        ) and header.height <= head.blocks.size
        if is_covered and sequence >= head.channels[peer].resolved_count:
            count, amount = tallies.get(event.request.currency, (0, 0))
            tallies[event.request.currency] = count + 1, amount + event.request.amount
    return tallies


def check_reconciliation(history: History, model: Model, findings: Findings) -> None:
    """A reconciliation report has exactly the flows and totals of its checkpoint."""
    checkpoints = history.index_checkpoints()
    for exchange in history.record.exchanges:
        if exchange.path != "/v1/reconciliation" or exchange.status != 200:
            continue
        report = exchange.reply
        checkpoint = checkpoints.get(report["checkpoint"])
        if not checkpoint or exchange.credential != "auditor":
            continue
        heights = get_heights(history, checkpoint)
        channels = product(permutations(sorted(history.regions), 2), WORKLOAD_CURRENCIES)
        rows = [_build_row(model, heights, *channel, currency) for channel, currency in channels]
        expected = [row for row in rows if row["sent"]["count"]]
        actual = sorted(
            report["channels"], key=lambda r: (r["source"], r["destination"], r["currency"])
        )
        findings.expect_equal("flows", actual, expected, exchange)
        for name in ("root", "totals"):
            findings.expect_equal("checkpoint", report[name], checkpoint[name], exchange)


def _compute_flows(
    model: Model, heights: dict[str, int], source: str, destination: str, currency: str
) -> dict[str, list[int]]:
    """Return the count and amount of each flow of one channel, and of its open transfers."""
    flows = {}
    for name in FLOW_NAMES:
        is_decision = name in ("credited", "refused")
        region, peer = (destination, source) if is_decision else (source, destination)
        flows[name] = [
            model.get_counter((region, peer, currency, name, unit), heights[region])
            for unit in UNITS
        ]
    flows["open"] = [flows["sent"][i] - flows["credited"][i] - flows["refunded"][i] for i in (0, 1)]
    return flows


def _compute_totals(model: Model, heights: dict[str, int], currency: str) -> dict[str, int]:
    totals = {
        name: sum(model.get_counter((region, currency, name), h) for region, h in heights.items())
        for name in TOTAL_NAMES
    }
    flows = [_compute_flows(model, heights, a, b, currency) for a, b in permutations(heights, 2)]
    return totals | {"in_flight": sum(flow["open"][1] for flow in flows)}


def _build_row(
    model: Model, heights: dict[str, int], source: str, destination: str, currency: str
) -> Json:
    flows = _compute_flows(model, heights, source, destination, currency)
    return {"source": source, "destination": destination, "currency": currency} | {
        name: {"count": flows[name][0], "amount": format_amount(flows[name][1], currency)}
        for name in ("sent", "credited", "refunded", "open")
    }


CHECKS = [
    Check("P3", check_no_negative_balance, ("read", "state"), needs_model=True),
    Check("P3", check_conservation, ("equation", "totals"), needs_model=True),
    Check("P3", check_consistent_cuts, ("channel", "head"), needs_model=True),
    Check("P3", check_reconciliation, ("flows", "checkpoint"), needs_model=True),
]
