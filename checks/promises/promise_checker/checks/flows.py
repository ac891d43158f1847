"""Both sides' reports of a period, and `reconcile --require-final`, agree with the chains."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

from promise_checker.formats import ChainedEvent, Position
from promise_checker.history import FLOWS_PATH, History, get_query, parse_time
from promise_checker.model import START, Model
from promise_checker.money import parse_amount
from promise_checker.record import RECONCILE_METHOD, Exchange, Json

from .conservation import get_heights
from .findings import Check, Findings
from .reads import compute_floors

# The side and the member of a row that counts each kind of event.
MEMBERS = {
    "hold": ("outgoing", "sent"),
    "release": ("outgoing", "credited"),
    "refund": ("outgoing", "refunded"),
    "cancellation": ("outgoing", "refunded"),
    "credit": ("incoming", "credited"),
    "refusal": ("incoming", "refused"),
}
COUNTED_MEMBERS = {member for _side, member in MEMBERS.values()}

# (sending bank, receiving bank, currency, member or reason, "count" or "amount") -> value
Figures: TypeAlias = dict[tuple[int, int, str, str, str], int]


class _Step(NamedTuple):
    """One event of a hold, as a row counts it."""

    position: Position
    hold_time_ms: int
    row: tuple[int, int, str]
    member: str
    reason: str | None
    amount: int


def _index_steps(model: Model) -> dict[tuple[str, str, str], list[_Step]]:
    """Return the steps of each side, source and destination, in the order of their positions."""
    steps = defaultdict(list)
    for (source, destination, _sequence), events in model.channel_events.items():
        for hold in (chained for chained in events if chained.event.kind == "hold"):
            for chained in events:
                side = MEMBERS[chained.event.kind][0]
                steps[side, source, destination].append(_build_step(hold, chained))
    return defaultdict(
        list, {name: sorted(items, key=lambda s: s.position) for name, items in steps.items()}
    )


def _build_step(hold: ChainedEvent, chained: ChainedEvent) -> _Step:
    request, event = hold.event.request, chained.event
    sender, receiver = (int(a.split(":")[1]) for a in (request.account, request.credit_account))
    row, member = (sender, receiver, request.currency), MEMBERS[event.kind][1]
    return _Step(chained.position, hold.header.time_ms, row, member, event.reason, request.amount)


def _sum_steps(steps: list[_Step], bank: int | None) -> Figures:
    figures: Counter[tuple[int, int, str, str, str]] = Counter()
    for step in steps:
        signs = {step.member: 1}
        if step.member == "refunded":
            signs |= {str(step.reason): 1, "open": -1}
        elif step.member == "sent":
            signs["open"] = 1
        elif (*step.row, "sent", "count") in figures and bank in (None, step.row[0]):
            signs["open"] = -1
        for member, sign in signs.items():
            figures[*step.row, member, "count"] += sign
            figures[*step.row, member, "amount"] += sign * step.amount
    return {name: value for name, value in figures.items() if value}


def _parse_rows(rows: list[Json]) -> Figures:
    figures: Figures = {}
    for row in rows:
        name = row["sending_bank"], row["receiving_bank"], row["currency"]
        tallies = {member: row[member] for member in (*COUNTED_MEMBERS, "open") if member in row}
        tallies |= {refund["reason"]: refund for refund in row.get("refunds", [])}
        for member, tally in tallies.items():
            figures[*name, member, "count"] = tally["count"]
            figures[*name, member, "amount"] = parse_amount(tally["amount"], row["currency"])
    return {name: value for name, value in figures.items() if value}


def _round_period(query: Json) -> tuple[float, float]:
    start, end = (
        math.ceil(parse_time(query[name]) / 1000) * 1000 if name in query else default
        for name, default in (("from", -math.inf), ("to", math.inf))
    )
    return start, end


class _Channel(NamedTuple):
    """One side of one channel in a report, with the steps that its reader may see."""

    side: str
    region: str
    reply: Json
    steps: list[_Step]


def _list_channels(
    steps: dict[tuple[str, str, str], list[_Step]], report: Json, query: Json, bank: int | None
) -> Iterator[_Channel]:
    start, end = _round_period(query)
    for side, owner in (("outgoing", "source"), ("incoming", "destination")):
        for channel in report[side]:
            visible = [
                step
                for step in steps[side, channel["source"], channel["destination"]]
                if start <= step.hold_time_ms < end
                if bank in (None, step.row[0]) or (bank, "credited") == (step.row[1], step.member)
            ]
            yield _Channel(side, channel[owner], channel, visible)


def check_flow_reports(history: History, model: Model, findings: Findings) -> None:
    """Each channel's rows are exact at a current position, and complete once it is final."""
    steps, floors = _index_steps(model), compute_floors(history)
    checkpoints = history.index_checkpoints()
    for exchange in history.exchanges:
        if not exchange.path.startswith(FLOWS_PATH) or exchange.status != 200:
            continue
        report, credential = exchange.reply, exchange.credential
        bank = None if credential == "auditor" else int(credential.removeprefix("bank-"))
        floor = floors[exchange.region].get_highest(exchange.start)[0]
        channels = list(_list_channels(steps, report, get_query(exchange), bank))
        regions = [channel.region for channel in channels]
        expected_regions = [exchange.region] * 2 * (len(history.regions) - 1)
        findings.expect_equal("channels", regions, expected_regions, exchange)
        for side, region, reply, visible in channels:
            figures = _parse_rows(reply["rows"])
            # Each step raises one of these counts by 1, so their sum identifies the position.
            step_count = sum(
                value
                for name, value in figures.items()
                if name[3] in COUNTED_MEMBERS and name[4] == "count"
            )
            counted, later = visible[:step_count], visible[step_count:]
            findings.expect_equal(side, figures, _sum_steps(counted, bank), exchange)
            is_current = not later or later[0].position > floor
            findings.expect_true("current", is_current, exchange, side, "lacks", later[:1])
            if reply["is_final"]:
                findings.expect_equal("final", later[:1], [], exchange, side)
            if report["is_covered"] and report["checkpoint"] in checkpoints:
                height = get_heights(history, checkpoints[report["checkpoint"]])[region]
                last = max((step.position for step in counted), default=START)
                findings.expect_true("covered", last.height <= height, exchange, last, height)
            for row in (row for row in reply["rows"] if bank not in (None, row["sending_bank"])):
                members = set(row) - {"sending_bank", "receiving_bank", "currency"}
                is_private = members == {"credited"} and row["credited"]["count"]
                findings.expect_true("receiver", is_private, exchange, row)


def check_finality_verdicts(history: History, model: Model, findings: Findings) -> None:
    """The command succeeds only with a checkpoint that proves it, and does once links work."""
    steps, windows = _index_steps(model), history.record.windows
    for exchange in (item for item in history.exchanges if item.method == RECONCILE_METHOD):
        reply, verdict = exchange.reply, exchange.reply["verdict"] or {}
        is_success = reply["exit_code"] == 0
        accusations = verdict.get("violations", []) + verdict.get("alarms", [])
        findings.expect_equal("accusations", accusations, [], exchange)
        subject = "final" if is_success else "not final"
        findings.expect_equal(subject, verdict.get("is_final", False), is_success, exchange)
        if any(w.kind == "healed" and w.contains_exchange(exchange) for w in windows):
            findings.expect_true("healed", is_success, exchange, reply["error"])
        if is_success:
            _check_proof_of_finality(history, steps, exchange, findings)


def _check_proof_of_finality(
    history: History,
    steps: dict[tuple[str, str, str], list[_Step]],
    exchange: Exchange,
    findings: Findings,
) -> None:
    report = exchange.reply["flows"]
    checkpoint = history.index_checkpoints()[report["checkpoint"]]
    findings.expect_equal("proof", report["root"], checkpoint["root"], exchange)
    for region in history.regions:
        head_time = checkpoint["heads"][region]["time"]
        is_later = parse_time(head_time) >= parse_time(exchange.body["to"])
        findings.expect_true("proof", is_later, exchange, region, head_time)
    channels = list(_list_channels(steps, report, exchange.body, None))
    region_count = len(history.regions)
    findings.expect_equal("proof", len(channels), 2 * region_count * (region_count - 1), exchange)
    for side, region, reply, visible in channels:
        findings.expect_equal(
            "figures", _parse_rows(reply["rows"]), _sum_steps(visible, None), exchange, side
        )
        height = checkpoint["heads"][region]["height"]
        uncovered = [step for step in visible if step.position.height > height]
        findings.expect_equal("proof", uncovered[:1], [], exchange, region, height)


CHECKS = [
    Check(
        "books",
        check_flow_reports,
        ("outgoing", "incoming", "current", "final", "covered", "receiver"),
        needs_model=True,
    ),
    Check(
        "books",
        check_finality_verdicts,
        ("final", "not final", "healed", "proof", "figures"),
        needs_model=True,
    ),
]
