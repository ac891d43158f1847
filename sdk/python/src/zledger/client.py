"""The client: one method for each operation of a bank's day."""

import copy
import json
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime
from os import PathLike
from typing import Self, TypeVar
from urllib.parse import quote
from uuid import UUID

from pydantic import ValidationError

from ._checkpoint_file import CheckpointFile
from ._replies import (
    AccountRead,
    ProofSummary,
    TransferRead,
    check_feed_page,
    check_field,
    check_reconciliation,
    check_statement_page,
    check_status_report,
    get_region,
)
from ._transport import Call, Transport
from ._xml_encoding import decode_document
from .config import Config
from .errors import (
    InvalidReplyError,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
    UnknownKeyError,
    ZledgerError,
)
from .iso20022 import StatusReport, check_proven_statuses, parse_status_report
from .models import (
    Account,
    AccountAction,
    BatchReply,
    FailedItem,
    MemberSets,
    OpenAccountRequest,
    Outcome,
    Reply,
    Request,
    SupplyRequest,
    Transfer,
    TransferRequest,
)
from .receipts import ProvenEvents, ReceiptFile
from .reports import FeedEvent, FeedPage, Reconciliation, StatementPage
from .trust_root import TrustRoot

MAX_BATCH_ITEMS = 8192
MAX_PAGE_ITEMS = 8192
DEFAULT_TIMEOUT_SECONDS = 10.0
FEED_POLL_SECONDS = 0.1
# The longest that a replica waits for another region or for a checkpoint.
SERVER_WAIT_SECONDS = 4
# A retired key verifies until the client has the member set that retires it.
MEMBER_SET_REFRESH_SECONDS = 60
MEMBER_SET_REFRESH_TIMEOUT_SECONDS = 1

Document = TypeVar("Document", bound=Reply)


class Client:
    """A client for one credential, which threads and forked processes can share.

    Each call retries the same request on the replicas of its region until `timeout`. A write
    returns only an outcome whose receipt is verified against the request, and is durable in
    `receipt_file` if there is one.
    """

    def __init__(
        self,
        config: Config,
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        receipt_file: str | PathLike[str] | None = None,
        min_checkpoint: int = 0,
    ) -> None:
        """Load the credential. `timeout` is in seconds, and connections open on demand."""
        self._timeout = timeout
        self._trust_root = TrustRoot.load(config.trust_root)
        self._receipt_file = None if receipt_file is None else ReceiptFile(receipt_file)
        self._initial_min_checkpoint = min_checkpoint
        self._checkpoint_file = CheckpointFile(
            config.get_state_directory(), self._trust_root.ledger_id, config.get_credential_name()
        )
        self._next_refresh_times: dict[str, float] = {}
        self._transport = Transport(config)

    def __enter__(self) -> Self:
        """Return the client."""
        return self

    def __exit__(self, *_exception: object) -> None:
        """Close the client."""
        self.close()

    def close(self) -> None:
        """Close the connections, which the results of `with_timeout` share."""
        self._transport.close()

    def with_timeout(self, timeout: float) -> Self:
        """Return a view of this client whose calls take at most `timeout` seconds."""
        view = copy.copy(self)
        view._timeout = timeout  # noqa: SLF001
        return view

    @property
    def min_checkpoint(self) -> int:
        """The highest checkpoint that a remote read returned, in this or another process."""
        return max(self._initial_min_checkpoint, self._checkpoint_file.read_number())

    def send_transfer(self, request: TransferRequest) -> Outcome:
        """Send a transfer. A resend returns its current status with its original position."""
        return self._send_request(request.debit_account, "/v1/transfers", "transfer", request)

    def send_transfers(self, requests: Sequence[TransferRequest]) -> list[Outcome | FailedItem]:
        """Send up to 8,192 independent transfers from one region, and return a result for each."""
        accounts = [request.debit_account for request in requests]
        return self._send_batch(accounts, "/v1/transfers/batch", "transfer", requests)

    def open_account(self, account: str, currency: str) -> Outcome:
        """Open `account`, unless it is open already."""
        request = OpenAccountRequest(id=account, currency=currency)
        return self._send_request(account, "/v1/accounts", "open", request)

    def open_accounts(self, requests: Sequence[OpenAccountRequest]) -> list[Outcome | FailedItem]:
        """Open up to 8,192 accounts of one region."""
        accounts = [request.id for request in requests]
        return self._send_batch(accounts, "/v1/accounts/batch", "open", requests)

    def change_account(self, account: str, action: AccountAction, change_id: UUID) -> Outcome:
        """Freeze, unfreeze or close `account`. `change_id` is the idempotency key."""
        change_id = UUID(str(change_id))
        path, body = f"{_format_account_path(account)}/{action}", {"id": str(change_id)}
        call = Call(get_region(account), path, body=json.dumps(body).encode(), is_write=True)
        return self._execute_write(call, action, account, {"id": change_id, "account": account})

    def issue_money(self, request: SupplyRequest) -> Outcome:
        """Issue money into an account, as the treasury."""
        return self._send_request(request.account, "/v1/issuances", "issuance", request)

    def redeem_money(self, request: SupplyRequest) -> Outcome:
        """Redeem money from an account, as the treasury."""
        return self._send_request(request.account, "/v1/redemptions", "redemption", request)

    def submit_iso20022(self, region: str, message: bytes) -> StatusReport:
        """Send a pacs.008, pacs.009 or pacs.028 to the payer's `region`, and return its pacs.002.

        The ledger derives the ids from the message, so resending the same message is safe. Each
        status is verified against its receipt. A message that Python cannot decode is not sent,
        and raises `ValueError`.
        """
        decode_document(message)
        call = Call(region, "/v1/iso20022", {}, message, "application/xml", is_write=True)
        deadline = time.monotonic() + self._timeout
        body = self._transport.execute_call(call, self._timeout)
        with _report_unknown_outcome():
            report = parse_status_report(body)
            check_status_report(body, message)
            events = self._verify_receipts(report.receipts, region, deadline)
            check_proven_statuses(report, message, events)
            if any(item.outcome for item in report.transactions):
                self._keep_reply(report.encode_batch_reply())
        return report

    def get_account(self, account: str, *, region: str | None = None) -> Account:
        """Read `account` linearizably, or through another `region` as of a checkpoint.

        That checkpoint is never below one that was read before with this credential and
        `Config.state_directory`.
        """
        region = region or get_region(account)
        min_checkpoint = 0 if region == get_region(account) else self.min_checkpoint
        read = AccountRead(account, region, min_checkpoint)
        call = Call(
            region, _format_account_path(account), {"min_checkpoint": min_checkpoint or None}
        )
        try:
            reply = self._read_document(call, Account)
        except RefusedError as error:
            read.check_problem(error.problem)
            self._checkpoint_file.raise_number(error.problem.checkpoint)
            raise
        read.check_account(reply)
        self._checkpoint_file.raise_number(reply.checkpoint)
        return reply

    def get_transfer(
        self,
        region: str,
        transfer_id: UUID,
        *,
        bank: int | None = None,
        source_region: str | None = None,
    ) -> Transfer:
        """Read a transfer that `bank`, by default the caller, sent from or to `region`.

        `source_region` is required if the bank has used the id in several regions.
        """
        read = TransferRead(transfer_id, bank, source_region)
        call = Call(region, f"/v1/transfers/{transfer_id}", read.build_query())
        deadline = time.monotonic() + self._timeout
        transfer = self._read_document(call, Transfer)
        read.check_transfer(transfer, region)
        fields = {name: getattr(transfer, name) for name in TransferRequest.model_fields}
        events = self._verify_receipts([transfer.receipt], region, deadline)
        events.check_result(transfer, "transfer", fields)
        if payment := events.get_event(transfer.position).payment:
            check_field("iso20022", transfer.iso20022, payment)
        return transfer

    def fetch_proof(
        self,
        region: str,
        transfer_id: UUID,
        *,
        bank: int | None = None,
        source_region: str | None = None,
        checkpoint: int | None = None,
    ) -> bytes:
        """Return a transfer's proof as the file that `zledger audit verify-proof` reads."""
        read = TransferRead(transfer_id, bank, source_region)
        query = read.build_query() | {"checkpoint": checkpoint}
        path = f"/v1/transfers/{transfer_id}/proof"
        call = Call(region, path, query, wait_seconds=SERVER_WAIT_SECONDS)
        body = self._transport.execute_call(call, self._timeout)
        read.check_proof(_parse_document(body, ProofSummary), checkpoint)
        return body

    def iterate_events(
        self,
        region: str,
        cursor: str | None = None,
        *,
        follow: bool = False,
        bank: int | None = None,
    ) -> Iterator[FeedEvent]:
        """Yield the bank's events in `region` after `cursor`; with `follow`, wait for new ones.

        Store each event's `cursor` together with its effect. The timeout applies to each page.
        """
        next_sequence = None if cursor else 1
        while True:
            query = {"cursor": cursor, "bank": bank, "limit": MAX_PAGE_ITEMS}
            page = self._read_document(Call(region, "/v1/events", query), FeedPage)
            check_feed_page(page, region, bank, next_sequence)
            next_sequence = page.events[-1].sequence + 1 if page.events else next_sequence
            yield from page.events
            cursor = page.next_cursor
            if not page.has_more:
                if not follow:
                    return
                time.sleep(FEED_POLL_SECONDS)

    def iterate_statement(
        self, account: str, start: datetime | None = None, end: datetime | None = None
    ) -> Iterator[StatementPage]:
        """Yield the pages of the statement from `start` up to, and excluding, `end`."""
        path = f"{_format_account_path(account)}/statement"
        query: dict[str, str | int | None] = {"from": _format_time(start), "to": _format_time(end)}
        while True:
            call = Call(get_region(account), path, query | {"limit": MAX_PAGE_ITEMS})
            page = self._read_document(call, StatementPage)
            check_statement_page(page, account, start, end)
            yield page
            if page.next_cursor is None:
                return
            query = {"cursor": page.next_cursor}

    def get_reconciliation(
        self, region: str, *, bank: int | None = None, wait_for_checkpoint: bool = True
    ) -> Reconciliation:
        """Report the transfers from `region`, which waits briefly for a covering checkpoint."""
        query = {"bank": bank, "wait_for_checkpoint": wait_for_checkpoint}
        wait_seconds = SERVER_WAIT_SECONDS if wait_for_checkpoint else 0
        call = Call(region, "/v1/reconciliation", query, wait_seconds=wait_seconds)
        report = self._read_document(call, Reconciliation)
        check_reconciliation(report, region, bank)
        return report

    def _read_document(self, call: Call, model: type[Document]) -> Document:
        return _parse_document(self._transport.execute_call(call, self._timeout), model)

    def _send_request(self, account: str, path: str, operation: str, request: Request) -> Outcome:
        body, fields = _encode_request(request)
        call = Call(get_region(account), path, body=body, is_write=True)
        return self._execute_write(call, operation, fields["id"], fields)

    def _execute_write(
        self, call: Call, operation: str, reply_id: object, fields: Mapping[str, object]
    ) -> Outcome:
        deadline = time.monotonic() + self._timeout
        body = self._transport.execute_call(call, self._timeout)
        with _report_unknown_outcome():
            outcome = _parse_document(body, Outcome)
            check_field("id", outcome.id, reply_id)
            events = self._verify_receipts([outcome.receipt], call.region, deadline)
            events.check_result(outcome, operation, fields)
            self._keep_reply(body)
        return outcome

    def _send_batch(
        self, accounts: Sequence[str], path: str, operation: str, requests: Sequence[Request]
    ) -> list[Outcome | FailedItem]:
        regions = sorted(set(map(get_region, accounts)))
        if len(regions) != 1 or len(requests) > MAX_BATCH_ITEMS:
            raise ValueError(
                f"a batch needs 1 to {MAX_BATCH_ITEMS} requests of one region; "
                f"it has {len(requests)} of {regions}"
            )
        bodies, sent_fields = zip(*map(_encode_request, requests), strict=True)
        items = b'{"items":[%b]}' % b",".join(bodies)
        call = Call(regions[0], path, {"receipts": "shared"}, items, is_write=True)
        deadline = time.monotonic() + self._timeout
        body = self._transport.execute_call(call, self._timeout)
        with _report_unknown_outcome():
            reply = _parse_document(body, BatchReply)
            if len(reply.results) != len(requests):
                raise InvalidReplyError(f"{len(reply.results)} results for {len(requests)} items")
            events = self._verify_receipts(reply.receipts, call.region, deadline)
            for fields, result in zip(sent_fields, reply.results, strict=True):
                check_field("id", result.id, fields["id"])
                if isinstance(result, Outcome):
                    events.check_result(result, operation, fields)
            if reply.receipts:
                self._keep_reply(body)
        return reply.results

    def _verify_receipts(
        self, receipts: Sequence[str | None], region: str, deadline: float
    ) -> ProvenEvents:
        """Fetch the member sets of `region` periodically, and for an unknown key."""
        if (now := time.monotonic()) >= self._next_refresh_times.get(region, now):
            self._next_refresh_times[region] = now + MEMBER_SET_REFRESH_SECONDS
            with suppress(UnavailableError, RefusedError):
                self._fetch_member_sets(
                    region, min(deadline - now, MEMBER_SET_REFRESH_TIMEOUT_SECONDS)
                )
        try:
            return ProvenEvents(receipts, self._trust_root, region)
        except UnknownKeyError:
            self._fetch_member_sets(region, deadline - time.monotonic())
        return ProvenEvents(receipts, self._trust_root, region)

    def _fetch_member_sets(self, region: str, timeout: float) -> None:
        body = self._transport.execute_call(Call(region, "/v1/member-sets"), timeout)
        reply = _parse_document(body, MemberSets)
        # Saved first, because other threads keep receipts as soon as the keys are known.
        if self._receipt_file:
            self._trust_root.verify_member_sets(reply.sets)
            self._receipt_file.save_member_sets(region, reply.number, body)
        self._trust_root.follow_region(region, reply.sets)

    def _keep_reply(self, body: bytes) -> None:
        if self._receipt_file:
            self._receipt_file.append_reply(body)


@contextmanager
def _report_unknown_outcome() -> Iterator[None]:
    """Keep a failure after the reply from looking like a write without effect."""
    try:
        yield
    except (ZledgerError, OSError) as error:
        raise OutcomeUnknownError(f"cannot verify or keep the reply: {error}") from error


def _parse_document(body: bytes, model: type[Document]) -> Document:
    try:
        return model.model_validate_json(body)
    except ValidationError as error:
        raise InvalidReplyError(str(error)) from error


def _encode_request(request: Request) -> tuple[bytes, Mapping[str, object]]:
    """Return the body, and the fields that it encodes, which the receipt must equal.

    The caller's own values need not: a time in a daylight saving transition equals no UTC time.
    """
    body = request.model_dump_json(exclude_none=True).encode()
    return body, dict(type(request).model_validate_json(body))


def _format_account_path(account: str) -> str:
    return f"/v1/accounts/{quote(account, safe=':')}"


def _format_time(value: datetime | None) -> str | None:
    if value and value.utcoffset() is None:
        raise ValueError(f"the time {value} has no time zone")
    return value.isoformat() if value else None
