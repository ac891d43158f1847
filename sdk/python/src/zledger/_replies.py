"""Checks that a reply answers its request. Each function raises `InvalidReplyError` if not."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta
from uuid import UUID

from defusedxml import ElementTree

from ._xml_tree import parse_message
from .errors import InvalidReplyError
from .events import EPOCH, Event
from .feed import FeedEvent
from .listings import AuditRecord, ListedAccount, ListQuery
from .models import Account, Problem, Reply, ReturnList, ReturnRequest, Transfer
from .reports import Flow, FlowReport, Reconciliation, StatementPage

MILLISECOND = timedelta(milliseconds=1)
SECOND = timedelta(seconds=1)


class ProofSummary(Reply):
    """The readable members of a proof that say what it proves."""

    checkpoint: int
    transfer: dict[str, object]


class SupplyProofSummary(Reply):
    """The same, for an issuance or a redemption."""

    checkpoint: int
    record: AuditRecord


def get_region(account: str) -> str:
    return account.partition(":")[0]


def get_bank(account: str) -> str:
    return account.partition(":")[2].partition(":")[0]


def check_field(name: str, actual: object, expected: object) -> None:
    """Compare as text, unless `expected` is `None` because the request left it open."""
    if expected is not None and str(actual) != str(expected):
        raise InvalidReplyError(f"the reply has {name} {actual}; the request has {expected}")


@dataclass(frozen=True)
class AccountRead:
    account: str
    region: str
    min_checkpoint: int

    def is_remote(self) -> bool:
        return self.region != get_region(self.account)

    def check_account(self, reply: Account) -> None:
        check_field("account", reply.id, self.account)
        self._check_checkpoint(reply.checkpoint)

    def check_problem(self, problem: Problem) -> None:
        if problem.code == "not_found" and problem.field == "id":
            check_field("account", problem.value, self.account)
            self._check_checkpoint(problem.checkpoint)

    def _check_checkpoint(self, checkpoint: int | None) -> None:
        if not self.is_remote() and checkpoint is not None:
            raise InvalidReplyError(f"the reply to a local read is as of checkpoint {checkpoint}")
        if self.is_remote() and (checkpoint is None or checkpoint < self.min_checkpoint):
            raise InvalidReplyError(
                f"the reply has checkpoint {checkpoint}; min_checkpoint is {self.min_checkpoint}"
            )


@dataclass(frozen=True)
class TransferRead:
    id: UUID
    bank: int | None
    source_region: str | None

    def build_query(self) -> dict[str, str | int | None]:
        return {"bank": self.bank, "source_region": self.source_region}

    def check_transfer(self, transfer: Transfer, region: str) -> None:
        self.check_key(transfer.id, transfer.debit_account)
        check_field("region", transfer.position.region, region)

    def check_return(self, event: Event, request: ReturnRequest) -> None:
        """Check that `event` records `request` as a return of this transfer."""
        link = event.return_of
        recorded = {**event.fields, **dict(link or ())}
        if any(recorded.get(name) != value for name, value in request):
            raise InvalidReplyError(f"the receipt is of another return: {event}")
        payee = str(recorded["credit_account"])
        # A rejected return can credit the null account.
        original = TransferRead(self.id, None, None) if get_bank(payee) == "0" else self
        original.check_key(recorded["original_id"], payee)

    def check_returns(self, reply: ReturnList) -> None:
        for transfer in reply.returns:
            link = transfer.return_of
            check_field("original_id", link and link.original_id, self.id)

    def check_proof(self, proof: ProofSummary, checkpoint: int | None) -> None:
        self.check_key(proof.transfer.get("id"), str(proof.transfer.get("debit_account")))
        check_field("checkpoint", proof.checkpoint, checkpoint)

    def check_key(self, transfer_id: object, debit_account: str) -> None:
        check_field("id", transfer_id, self.id)
        check_field("bank", get_bank(debit_account), self.bank)
        check_field("source_region", get_region(debit_account), self.source_region)


def check_feed_events(
    events: list[FeedEvent], region: str, bank: int | None, next_sequence: int | None
) -> None:
    """`next_sequence` is `None` after a cursor of the caller's, which is opaque."""
    for sequence, event in enumerate(events, next_sequence or events[0].sequence):
        # Two calls for each event would take as long as decoding it.
        if event.sequence != sequence or event.region != region:
            check_field("region", event.region, region)
            check_field("sequence", event.sequence, sequence)
    if bank is not None:
        for prefix in {event.account.rpartition(":")[0] for event in events}:
            check_field("bank", get_bank(prefix), bank)


def check_listed_item(item: Reply, region: str, query: ListQuery) -> None:
    """Check the region, and each filter of `query` that the fields of `item` decide."""
    accounts: list[str] = []
    if isinstance(item, ListedAccount):
        check_field("region", get_region(item.id), region)
        check_field("currency", item.currency, query.currency)
        accounts = [item.id]
    elif isinstance(item, Transfer):
        check_field("region", item.position.region, region)
        accounts = [item.debit_account, item.credit_account]
        ids = dict(item.iso20022 or ()).values()
        _check_any("reference", [item.reference, *ids], query.reference)
    elif isinstance(item, AuditRecord):
        check_field("region", item.position.region, region)
        check_field("kind", item.kind, query.kind)
        check_field("reference", item.reference, query.reference)
        accounts = [item.account] if item.account else [it.account for it in item.items]
    if accounts:
        _check_any("account", accounts, query.account)
        _check_any("bank", map(get_bank, accounts), query.bank)


def _check_any(name: str, actual: Iterable[object], expected: object) -> None:
    if expected is not None and str(expected) not in (texts := list(map(str, actual))):
        raise InvalidReplyError(f"the reply has {name} {texts}; the request has {expected}")


def check_supply_record(record: AuditRecord, region: str, kind: str, request_id: UUID) -> None:
    check_field("id", record.id, request_id)
    check_field("region", record.position.region, region)
    check_field("operation", record.operation.removeprefix("bulk_"), kind)


def check_statement_page(
    page: StatementPage, account: str, start: datetime | None, end: datetime | None
) -> None:
    check_field("account", page.account, account)
    _check_period(page, start, end, MILLISECOND)


def check_flows(
    report: FlowReport, region: str, bank: int | None, start: datetime | None, end: datetime | None
) -> None:
    _check_period(report, start, end, SECOND)
    rows: list[Flow] = []
    for outgoing in report.outgoing:
        check_field("region", outgoing.source, region)
        rows.extend(outgoing.rows)
    for incoming in report.incoming:
        check_field("region", incoming.destination, region)
        rows.extend(incoming.rows)
    for row in rows:
        if row.sending_bank != bank:
            check_field("bank", row.receiving_bank, bank)


def _check_period(
    reply: StatementPage | FlowReport, start: datetime | None, end: datetime | None, unit: timedelta
) -> None:
    for name, actual, expected in (("from", reply.start, start), ("to", reply.end, end)):
        # The server rounds up to a whole `unit` since 1970.
        if expected and not (actual and abs(actual - max(expected, EPOCH)) < unit):
            raise InvalidReplyError(f"the reply has {name} {actual}; the request has {expected}")


def check_reconciliation(report: Reconciliation, region: str, bank: int | None) -> None:
    for row in report.banks:
        check_field("region", row.source, region)
        check_field("bank", row.bank, bank)


def check_status_report(report: bytes, message: bytes) -> None:
    """Compare the `MsgId`, or the `Assgnmt/Id` of a camt.056, unless `message` is malformed."""
    element = parse_message(message)
    if element is None:
        return
    message_id = element.findtext("GrpHdr/MsgId") or element.findtext("Assgnmt/Id")
    original_id = ElementTree.fromstring(report).findtext(".//{*}OrgnlGrpInfAndSts/{*}OrgnlMsgId")
    check_field("MsgId", (original_id or "").strip(), message_id and message_id.strip())
