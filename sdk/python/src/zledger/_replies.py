"""Checks that a reply answers its request. Each function raises `InvalidReplyError` if not."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from uuid import UUID

from defusedxml import ElementTree

from ._xml_tree import parse_message
from .errors import InvalidReplyError
from .events import EPOCH
from .models import Account, Problem, Reply, Transfer
from .reports import FeedPage, Reconciliation, StatementPage

MILLISECOND = timedelta(milliseconds=1)


class ProofSummary(Reply):
    """The readable members of a proof that say what it proves."""

    checkpoint: int
    transfer: dict[str, object]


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
        self._check_key(transfer.id, transfer.debit_account)
        check_field("region", transfer.position.region, region)

    def check_proof(self, proof: ProofSummary, checkpoint: int | None) -> None:
        self._check_key(proof.transfer.get("id"), str(proof.transfer.get("debit_account")))
        check_field("checkpoint", proof.checkpoint, checkpoint)

    def _check_key(self, transfer_id: object, debit_account: str) -> None:
        check_field("id", transfer_id, UUID(str(self.id)))
        check_field("bank", get_bank(debit_account), self.bank)
        check_field("source_region", get_region(debit_account), self.source_region)


def check_feed_page(
    page: FeedPage, region: str, bank: int | None, next_sequence: int | None
) -> None:
    """`next_sequence` is `None` after a cursor of the caller's, which is opaque."""
    for index, event in enumerate(page.events):
        check_field("region", event.position.region, region)
        check_field("bank", get_bank(event.account), bank)
        check_field("sequence", event.sequence, (next_sequence or page.events[0].sequence) + index)


def check_statement_page(
    page: StatementPage, account: str, start: datetime | None, end: datetime | None
) -> None:
    check_field("account", page.account, account)
    for name, actual, expected in (("from", page.start, start), ("to", page.end, end)):
        # The server rounds up to a millisecond since 1970.
        if expected and not (actual and abs(actual - max(expected, EPOCH)) < MILLISECOND):
            raise InvalidReplyError(f"the reply has {name} {actual}; the request has {expected}")


def check_reconciliation(report: Reconciliation, region: str, bank: int | None) -> None:
    for row in report.banks:
        check_field("region", row.source, region)
        check_field("bank", row.bank, bank)


def check_status_report(report: bytes, message: bytes) -> None:
    """Compare the `MsgId`, unless `message` is malformed."""
    element = parse_message(message)
    message_id = None if element is None else element.findtext("GrpHdr/MsgId")
    original_id = ElementTree.fromstring(report).findtext(".//{*}OrgnlGrpInfAndSts/{*}OrgnlMsgId")
    check_field("MsgId", (original_id or "").strip(), message_id and message_id.strip())
