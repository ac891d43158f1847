"""The documents of statements and the reconciliation report."""

from typing import Generic, Literal, TypeVar
from uuid import UUID

from pydantic import AwareDatetime, Field

from .models import Amount, Iso20022Payment, Position, Reply, ReturnLink


class Tally(Reply):
    """A number of transfers and the sum of their amounts."""

    count: int
    amount: Amount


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
    details: str | None = None
    iso20022: Iso20022Payment | None = None
    return_of: ReturnLink | None = None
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
    return_of: ReturnLink | None = None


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
    shortfall: Amount | None = None
    """The part of `issued` that a readmission created, and that is not cleared."""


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


class Flow(Reply):
    """The transfers of one currency between two banks. The receiving bank gets only `credited`."""

    sending_bank: int
    receiving_bank: int
    currency: str
    credited: Tally


class OutgoingFlow(Flow):
    """A flow as its source knows it: `sent = credited + refunded + open`."""

    sent: Tally | None = None
    refunded: Tally | None = None
    open: Tally | None = None
    refunds: list[RefundTally] = Field(default_factory=list)


class IncomingFlow(Flow):
    """A flow as its destination has decided it."""

    refused: Tally | None = None


Row = TypeVar("Row", bound=Flow)


class ChannelFlows(Reply, Generic[Row]):
    """One side of the channel between two regions. Its rows no longer change once it `is_final`."""

    source: str
    destination: str
    is_final: bool
    rows: list[Row]


class FlowReport(Reply):
    """The transfers to and from one region that were held in a period of whole seconds."""

    start: AwareDatetime | None = Field(default=None, alias="from")
    end: AwareDatetime | None = Field(default=None, alias="to")
    checkpoint: int
    root: str
    is_covered: bool
    outgoing: list[ChannelFlows[OutgoingFlow]]
    incoming: list[ChannelFlows[IncomingFlow]]
    stopped_regions: list[str]
