"""The events that the manual promises in feeds and statements, derived from the chain."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .formats import STATUS_CHANGES, ChainedEvent, Position, Request
from .history import History, get_region
from .model import Model

SIGNS = {"debit": -1, "hold": -1, "redemption": -1, "credit": 1, "refund": 1, "issuance": 1}
# The entries of each event of a transfer that does not have one of its own kind.
ENTRY_KINDS = {"applied": ("debit", "credit"), "refusal": (), "cancellation": ("refund",)}


class Entry(NamedTuple):
    """One event of a feed."""

    kind: str
    position: Position
    time_ms: int
    id: str
    account: str
    counterparty: str | None = None
    amount: int = 0
    currency: str = ""
    reference: str | None = None
    reason: str | None = None
    details: str | None = None

    def get_balance_change(self) -> int:
        """Return the change of `available`."""
        return SIGNS.get(self.kind, 0) * self.amount


def list_feeds(history: History, model: Model) -> defaultdict[tuple[str, str], list[Entry]]:
    """Return the entries by region and bank number, in order."""
    steps = [step for _, steps in sorted(model.channel_events.items()) for step in steps]
    releases = [step for step in steps if step.event.kind == "release"]
    feeds = defaultdict(list)
    for region, chain in history.chains.items():
        events = [chained for chained in chain.values() if chained.event.kind != "release"]
        events += [release for release in releases if release.header.region == region]
        for chained in sorted(events, key=lambda chained: chained.position):
            for entry in _list_entries(chained):
                feeds[region, entry.account.split(":")[1]].append(entry)
    return feeds


def list_account_entries(history: History, model: Model) -> defaultdict[str, list[Entry]]:
    """Return the entries by account, in order."""
    entries = defaultdict(list)
    for feed in list_feeds(history, model).values():
        for entry in feed:
            entries[entry.account].append(entry)
    return entries


def is_remote_credit(entry: Entry) -> bool:
    """Return whether `entry` is a credit from another region."""
    source = get_region(entry.counterparty or "")
    return entry.kind == "credit" and source != get_region(entry.account)


def _list_entries(chained: ChainedEvent) -> Iterator[Entry]:
    event, request = chained.event, chained.event.request
    entry = Entry(event.kind, chained.position, chained.header.time_ms, request.id, request.account)
    if request.kind == "transfer":
        for kind in ENTRY_KINDS.get(event.kind, (event.kind,)):
            yield _add_transfer(entry._replace(kind=kind, reason=event.reason), request)
    elif event.kind == "applied" and request.kind in STATUS_CHANGES:
        yield entry._replace(kind=request.kind)
    elif event.kind == "applied" and request.kind != "open":
        kind = "redemption" if request.kind == "redeem" else "issuance"
        for account, amount in request.items or [(request.account, request.amount)]:
            yield entry._replace(
                kind=kind, account=account, amount=amount, currency=request.currency
            )


def _add_transfer(entry: Entry, transfer: Request) -> Entry:
    accounts = [transfer.account, transfer.credit_account]
    account, counterparty = reversed(accounts) if entry.kind == "credit" else accounts
    return entry._replace(
        account=account,
        counterparty=counterparty,
        amount=transfer.amount,
        currency=transfer.currency,
        reference=transfer.reference,
        details=transfer.details or transfer.document,
    )
