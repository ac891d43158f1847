"""A reference ledger that replays the events of a history in the order of their positions.

The checker is the cluster's only client, so these events determine every balance at every position.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Generic, NamedTuple, TypeVar

from .formats import ChainedEvent, Event, Position, Request
from .history import History, Key, get_key, get_owner, get_region
from .money import parse_amount
from .record import Json

T = TypeVar("T")

START = Position(0, 0)
END_INDEX = 2**32  # Position(height, END_INDEX) follows every event of that block.
STATUS_AFTER = {"freeze": "frozen", "unfreeze": "open", "close": "closed"}
STATUS_REASONS = {
    "missing": "account_not_found",
    "closed": "account_closed",
    "frozen": "account_frozen",
}


class Timeline(Generic[T]):
    """The values of one variable. A value applies from the event that set it."""

    def __init__(self, initial: T) -> None:
        """Start with `initial` before the first event."""
        self.positions = [START]
        self.values = [initial]

    def set_value(self, position: Position, value: T) -> None:
        """Append a value. Positions must not decrease."""
        if self.positions[-1] == position:
            self.values[-1] = value
        else:
            self.positions.append(position)
            self.values.append(value)

    def get_value(self, position: Position) -> T:
        """Return the value after the event at `position`."""
        return self.values[bisect_right(self.positions, position) - 1]

    def find_match(self, start: Position, matches: Callable[[T], bool]) -> Position | None:
        """Return the first position from `start` at which the value matches."""
        for index in range(bisect_right(self.positions, start) - 1, len(self.values)):
            if matches(self.values[index]):
                return max(start, self.positions[index])
        return None


@dataclass(frozen=True)
class Account:
    """The state of an account."""

    status: str = "missing"
    currency: str = ""
    available: int = 0
    held: int = 0
    is_frozen_by_operator: bool = False

    def matches_reply(self, result: Json) -> bool:
        """Return whether a read that returned `result`, or None for 404, saw this state."""
        if result is None:
            return self.status == "missing"
        return (
            (result["status"], result["currency"]) == (self.status, self.currency)
            and parse_amount(result["available"], self.currency) == self.available
            and parse_amount(result["held"], self.currency) == self.held
        )


class Judgement(NamedTuple):
    """An event with the outcomes that the state before it allows: reasons, or None to accept."""

    chained: ChainedEvent
    allowed: set[str | None]


class Model:
    """The state of all regions at all positions."""

    def __init__(self, history: History) -> None:
        """Replay `history`."""
        self.accounts: defaultdict[str, Timeline[Account]] = defaultdict(
            lambda: Timeline(Account())
        )
        # (region that is asked, key) -> (status, reason), or None while it is not found.
        self.transfers: defaultdict[tuple[str, Key], Timeline[tuple[str, str | None] | None]] = (
            defaultdict(lambda: Timeline(None))
        )
        # (region, currency, total), or (region, peer, currency, flow, "count" or "amount").
        self.counters: defaultdict[tuple[str, ...], Timeline[int]] = defaultdict(
            lambda: Timeline(0)
        )
        # (source, destination, sequence) -> hold, decision and resolution, as far as known.
        self.channel_events: defaultdict[tuple[str, str, int], list[ChainedEvent]] = defaultdict(
            list
        )
        self.judgements: list[Judgement] = []
        self.cancellations = {
            get_hold_name(chained.event): chained
            for chain in history.chains.values()
            for chained in chain.values()
            if chained.event.kind == "cancellation"
        }
        self._suspensions: dict[tuple[str, str], Timeline[bool]] = {}
        for position, region, bank, is_suspended in history.list_suspensions():
            timeline = self._suspensions.setdefault((region, bank), Timeline(initial=False))
            timeline.set_value(position, is_suspended)
        self._holds: dict[tuple[str, str, int], Request] = {}
        for self._region, chain in history.chains.items():
            for self._position, chained in chain.items():
                if chained.event.kind not in ("release", "refund"):
                    self.judgements.append(Judgement(chained, self._list_outcomes(chained)))
                self._apply_event(chained)

    def get_counter(self, name: tuple[str, ...], height: int) -> int:
        """Return a counter at the end of the block at `height`."""
        return self.counters[name].get_value(Position(height, END_INDEX))

    def is_suspended(self, account_id: str, chained: ChainedEvent) -> bool:
        """Return whether the account is in the region of `chained`, and its bank suspended."""
        timeline = self._suspensions.get((chained.header.region, get_owner(account_id)))
        is_local = get_region(account_id) == chained.header.region
        return bool(is_local and timeline and timeline.get_value(chained.position))

    def _get_account(self, account_id: str) -> Account:
        return self.accounts[account_id].values[-1]

    def _set_account(self, account_id: str, account: Account) -> None:
        self.accounts[account_id].set_value(self._position, account)

    def _add_count(self, *name: str, change: int) -> None:
        timeline = self.counters[(self._region, *name)]
        timeline.set_value(self._position, timeline.values[-1] + change)

    def _add_balance(self, account_id: str, currency: str, available: int, held: int = 0) -> None:
        account = self._get_account(account_id)
        self._set_account(
            account_id,
            replace(account, available=account.available + available, held=account.held + held),
        )
        self._add_count(currency, "available", change=available)
        self._add_count(currency, "held", change=held)

    def _set_status(self, request: Request, status: str, reason: str | None = None) -> None:
        if request.id:
            self.transfers[self._region, get_key(request)].set_value(
                self._position, (status, reason)
            )

    def _apply_event(self, chained: ChainedEvent) -> None:
        event = chained.event
        if event.kind == "applied":
            self._apply_request(event.request)
            self._set_status(event.request, "settled")
        elif event.kind == "rejection":
            self._set_status(event.request, "rejected", event.reason)
        elif event.kind == "release":
            for sequence in range(event.sequence, event.sequence + event.count):
                if transfer := self._holds.get((self._region, event.destination, sequence)):
                    self._apply_channel_event(chained, Event("release", transfer, None, sequence))
        else:
            self._apply_channel_event(chained, event)

    def _apply_request(self, request: Request) -> None:
        for account_id, change in list_balance_changes(request):
            self._add_balance(account_id, request.currency, change)
            if request.kind != "transfer":
                total = "redeemed" if request.kind == "redeem" else "issued"
                self._add_count(request.currency, total, change=abs(change))
        account = self._get_account(request.account)
        if request.kind == "open" and account.status == "missing":
            self._set_account(request.account, Account("open", request.currency))
        elif status := STATUS_AFTER.get(request.kind):
            is_locked = status == "frozen" and (
                request.is_by_operator or account.is_frozen_by_operator
            )
            self._set_account(
                request.account, replace(account, status=status, is_frozen_by_operator=is_locked)
            )

    def _apply_channel_event(self, chained: ChainedEvent, event: Event) -> None:
        transfer, amount = event.request, event.request.amount
        source, destination = get_region(transfer.account), get_region(transfer.credit_account)
        flow, status, account, available, held = {
            "hold": ("sent", "held", transfer.account, -amount, amount),
            "release": ("released", "settled", transfer.account, 0, -amount),
            "refund": ("refunded", "refunded", transfer.account, amount, -amount),
            "cancellation": ("refunded", "refunded", transfer.account, amount, -amount),
            "credit": ("credited", "settled", transfer.credit_account, amount, 0),
            "refusal": ("refused", "refused", transfer.credit_account, 0, 0),
        }[event.kind]
        if event.kind == "hold":
            self._holds[source, destination, event.sequence] = transfer
        self.channel_events[source, destination, event.sequence].append(
            chained._replace(event=event)
        )
        self._add_balance(account, transfer.currency, available, held)
        self._set_status(transfer, status, event.reason)
        peer = destination if self._region == source else source
        self._add_count(peer, transfer.currency, flow, "count", change=1)
        self._add_count(peer, transfer.currency, flow, "amount", change=amount)

    def _list_outcomes(self, chained: ChainedEvent) -> set[str | None]:
        """Any failed condition may be the reason: the documents specify no precedence."""
        event, request, time_ms = chained.event, chained.event.request, chained.header.time_ms
        if event.kind == "cancellation":
            # `cancellation_causes` checks that the bank asked for one that is `cancelled`.
            is_overdue = request.deadline_ms is not None and time_ms > request.deadline_ms
            return {"cancelled", "deadline_expired"} if is_overdue else {"cancelled"}
        is_decision = event.kind in ("credit", "refusal")
        if is_decision and (cancellation := self.cancellations.get(get_hold_name(event))):
            return {cancellation.event.reason}
        reasons = {*self._list_status_obstacles(request), *self._list_balance_obstacles(request)}
        if self._is_blocked_by_suspension(chained):
            reasons.add("bank_suspended")
        if request.link and request.credit_account.endswith(":0:0"):
            reasons.add("exceeds_original")  # `return_totals` checks that it does.
            reasons.discard("account_not_found")
        outcomes: set[str | None] = {*reasons} or {None}
        if request.deadline_ms is None or get_region(request.credit_account) != self._region:
            return outcomes
        if time_ms > request.deadline_ms:
            return {*reasons, "deadline_expired"}
        return outcomes | {"deadline_expired"} if time_ms == request.deadline_ms else outcomes

    def _is_blocked_by_suspension(self, chained: ChainedEvent) -> bool:
        request = chained.event.request
        if request.kind == "transfer":
            return any(
                self.is_suspended(a, chained) for a in (request.account, request.credit_account)
            )
        is_new = request.kind == "open" and self._get_account(request.account).status == "missing"
        return is_new and self.is_suspended(request.account, chained)

    def _list_balance_obstacles(self, request: Request) -> Iterator[str]:
        for account_id, change in list_balance_changes(request):
            if get_region(account_id) != self._region:
                continue
            account = self._get_account(account_id)
            if account.status != "open":
                yield STATUS_REASONS[account.status]
            if account.currency not in ("", request.currency):
                yield "currency_mismatch"
            if account.available + change < (request.min_available if change < 0 else 0):
                yield "insufficient_funds"

    def _list_status_obstacles(self, request: Request) -> Iterator[str]:
        if request.kind not in ("open", *STATUS_AFTER):
            return
        account = self._get_account(request.account)
        if account.status == "missing" and request.kind != "open":
            yield "account_not_found"
        if account.status == "closed" and request.kind != "close":
            yield "account_closed"
        if request.kind == "close" and (account.available or account.held):
            yield "account_not_empty"
        is_locked = account.is_frozen_by_operator and not request.is_by_operator
        if is_locked and request.kind in ("unfreeze", "close"):
            yield "account_frozen"


def get_hold_name(event: Event) -> tuple[str, str, int]:
    """Return the source, the destination and the sequence number of an event's one hold."""
    transfer = event.request
    return get_region(transfer.account), get_region(transfer.credit_account), event.sequence


def list_balance_changes(request: Request) -> list[tuple[str, int]]:
    """Return the change to each account if `request` ends as settled."""
    return {
        "transfer": [(request.account, -request.amount), (request.credit_account, request.amount)],
        "issue": [(request.account, request.amount)],
        "redeem": [(request.account, -request.amount)],
    }.get(request.kind, list(request.items))
