"""The documents of the event feed, statements and the reconciliation report."""

from typing import Literal
from uuid import UUID

from pydantic import AwareDatetime, Field

from .models import Amount, Iso20022Payment, Position, Reply


class Tally(Reply):
    """A number of transfers and the sum of their amounts."""

    count: int
    amount: Amount


class FeedEvent(Reply):
    """Something that happened to one of a bank's accounts. `cursor` resumes the feed after it."""

    sequence: int
    cursor: str
    kind: str
    time: AwareDatetime
    original_time: AwareDatetime | None = None
    position: Position
    id: UUID
    account: str
    counterparty: str | None = None
    amount: Amount | None = None
    currency: str | None = None
    reference: str | None = None
    iso20022: Iso20022Payment | None = None
    reason: str | None = None


class FeedPage(Reply):
    """Consecutive events of one bank in one region."""

    events: list[FeedEvent]
    next_cursor: str
    has_more: bool


class StatementEntry(Reply):
    """One change of an account's `available` balance, which is `balance` afterwards."""

    number: int
    kind: str
    direction: Literal["credit", "debit"]
    time: AwareDatetime
    original_time: AwareDatetime | None = None
    position: Position
    id: UUID
    counterparty: str | None = None
    amount: Amount
    balance: Amount
    reference: str | None = None
    iso20022: Iso20022Payment | None = None
    reason: str | None = None


class OpenHold(Reply):
    """A transfer that was still held at the end of a statement's period."""

    time: AwareDatetime
    position: Position
    id: UUID
    counterparty: str
    amount: Amount
    reference: str | None = None
    iso20022: Iso20022Payment | None = None


class StatementTotals(Reply):
    """The opening balance plus `credits` minus `debits` is the closing balance."""

    credits: Tally
    debits: Tally
    open_holds: Tally


class StatementPage(Reply):
    """One page of a statement. Only the last has `totals`."""

    account: str
    currency: str
    start: AwareDatetime | None = Field(default=None, alias="from")
    end: AwareDatetime | None = Field(default=None, alias="to")
    is_closed: bool
    revision: int | None = None
    """How often a time reset has reopened the period, if one has."""
    opening_balance: Amount
    closing_balance: Amount
    entries: list[StatementEntry]
    open_holds: list[OpenHold]
    totals: StatementTotals | None = None
    next_cursor: str | None = None


class ChannelReport(Reply):
    """The transfers of one currency in one direction: `sent = credited + refunded + open`."""

    source: str
    destination: str
    currency: str
    sent: Tally
    credited: Tally
    refunded: Tally
    open: Tally


class RefundTally(Tally):
    """The refunds that have one reason."""

    reason: str


class OldestHold(Reply):
    """The first of a bank's transfers that are still held."""

    id: UUID
    debit_account: str
    amount: Amount
    held_since: AwareDatetime


class BankReport(ChannelReport):
    """One bank's share of a channel, as its source knows it."""

    bank: int
    refunds: list[RefundTally]
    oldest_open: OldestHold | None = None


class ReportSource(Reply):
    """The block after which a region's bank rows were read."""

    height: int
    time: AwareDatetime
    is_covered: bool


class Totals(Reply):
    """The money of one currency: `available + in_flight = issued - redeemed`."""

    issued: Amount
    redeemed: Amount
    available: Amount
    held: Amount
    in_flight: Amount


class Reconciliation(Reply):
    """The reconciliation report of one region. A bank gets only its own `banks` rows."""

    checkpoint: int
    root: str
    channels: list[ChannelReport]
    totals: dict[str, Totals]
    sources: dict[str, ReportSource]
    banks: list[BankReport]
    stopped_regions: list[str]
    """The regions that an alarm has stopped. Unless it is empty, the ledger does not reconcile,
    although the equations hold."""
