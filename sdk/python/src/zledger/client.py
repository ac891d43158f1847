"""The client: one method for each operation of a bank's day."""

import copy
import json
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import date, datetime
from os import PathLike
from typing import Literal, Self, TypeVar
from urllib.parse import quote
from uuid import UUID

from pydantic import ValidationError

from ._checkpoint_file import CheckpointFile
from ._coalescing import Coalescer
from ._process_local import ProcessLocal
from ._replies import (
    AccountRead,
    ProofSummary,
    SupplyProofSummary,
    TransferRead,
    check_feed_events,
    check_field,
    check_flows,
    check_listed_item,
    check_reconciliation,
    check_statement_page,
    check_status_report,
    check_supply_record,
    get_region,
)
from ._transport import Call, Transport
from ._xml_encoding import decode_document
from .approvals import Approvals, ThresholdChange
from .config import Config
from .errors import (
    InvalidReplyError,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
    UnknownKeyError,
    ZledgerError,
)
from .feed import FeedEvent, parse_feed_page
from .iso20022 import StatusReport, check_proven_statuses, parse_status_report
from .listings import AuditRecord, Bank, Directory, Item, ListedAccount, ListPage, ListQuery
from .models import (
    Account,
    AccountAction,
    BatchReply,
    CancellationRequest,
    FailedItem,
    MemberSets,
    OpenAccountRequest,
    Outcome,
    Reply,
    Request,
    ReturnList,
    ReturnRequest,
    SupplyRequest,
    Transfer,
    TransferRequest,
)
from .receipts import ProvenEvents, ReceiptFile
from .reports import FlowReport, Reconciliation, StatementPage
from .trust_root import TrustRoot

MAX_BATCH_ITEMS = 8192
MAX_PAGE_ITEMS = 8192
DEFAULT_TIMEOUT_SECONDS = 10.0
FEED_POLL_SECONDS = 0.1
# The longest that a replica waits for another region or for a checkpoint.
SERVER_WAIT_SECONDS = 4
# How long a follower may take for a read. A proof can need a round trip to another region.
FOLLOWER_READ_TIMEOUT_SECONDS = 0.25
FOLLOWER_PROOF_TIMEOUT_SECONDS = 1.0
# A receipt is verified against member sets of at most this age. A command that retires a key waits
# as long before it returns.
MAX_MEMBER_SET_AGE_SECONDS = 2
MEMBER_SET_REFRESH_TIMEOUT_SECONDS = 1
MEMBER_SETS_PATH = "/v1/member-sets"

Document = TypeVar("Document", bound=Reply)
SupplyKind = Literal["issuance", "redemption"]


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
        self._member_set_expiry_times: dict[str, float] = {}
        self._refresh_locks = ProcessLocal(
            lambda: {region: threading.Lock() for region in config.regions}
        )
        self._transport = transport = Transport(config)
        self._coalescer = ProcessLocal(lambda: Coalescer(transport.execute_call))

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
        """Send a transfer. A resend returns its current status with its original position.

        Calls that threads make at the same time can share a request.
        """
        body, fields = _encode_request(request)
        call = Call(get_region(request.debit_account), "/v1/transfers", body=body, is_write=True)
        deadline = time.monotonic() + self._timeout
        reply = self._coalescer.get_value().execute_transfer(call, str(fields["id"]), self._timeout)
        return self._accept_outcome(
            reply, call.region, deadline, ("transfer", fields["id"], fields)
        )

    def send_transfers(self, requests: Sequence[TransferRequest]) -> list[Outcome | FailedItem]:
        """Send up to 8,192 independent transfers from one region, and return a result for each."""
        accounts = [request.debit_account for request in requests]
        return self._send_batch(accounts, "/v1/transfers/batch", "transfer", requests)

    def cancel_transfer(self, region: str, transfer_id: UUID | str) -> Outcome:
        """Refund a transfer from `region` that is held and never left it.

        For any other, raise `RefusedError` with the code `too_late` or `not_found`.
        """
        transfer_id = _parse_id(transfer_id)
        call = Call(region, f"/v1/transfers/{transfer_id}/cancel", body=b"{}", is_write=True)
        return self._execute_write(call, "cancellation", transfer_id, {"id": transfer_id})

    def cancel_transfers(
        self, region: str, transfer_ids: Sequence[UUID | str]
    ) -> list[Outcome | FailedItem]:
        """Cancel up to 8,192 transfers from `region` independently."""
        requests = [CancellationRequest(id=_parse_id(it)) for it in transfer_ids]
        regions = [region] * len(requests)
        return self._send_batch(regions, "/v1/cancellations/batch", "cancellation", requests)

    def return_transfer(
        self,
        region: str,
        original_id: UUID | str,
        request: ReturnRequest,
        *,
        bank: int,
        source_region: str | None = None,
    ) -> Outcome:
        """Pay back part or all of a transfer that `bank` sent to the caller's account in `region`.

        The outcome has the return's own transfer id. A resend returns its current status.
        """
        original = TransferRead(_parse_id(original_id), bank, source_region)
        path, query = f"/v1/transfers/{original.id}/returns", original.build_query()
        call = Call(region, path, query, _encode_request(request)[0], is_write=True)
        deadline = time.monotonic() + self._timeout
        body = self._transport.execute_call(call, self._timeout)
        with _report_unknown_outcome():
            outcome = _parse_document(body, Outcome)
            events = self._verify_receipts([outcome.receipt], region, deadline)
            event = events.get_event(outcome.position)
            check_field("id", outcome.id, event.fields["id"])
            original.check_return(event, request)
            events.check_result(outcome, "transfer", event.fields)
            self._keep_reply(body)
        return outcome

    def list_returns(
        self,
        region: str,
        original_id: UUID | str,
        *,
        bank: int | None = None,
        source_region: str | None = None,
    ) -> ReturnList:
        """Read the returns of a transfer that `bank`, by default the caller, sent to `region`."""
        original = TransferRead(_parse_id(original_id), bank, source_region)
        call = Call(region, f"/v1/transfers/{original.id}/returns", original.build_query())
        reply = self._read_document(call, ReturnList)
        original.check_returns(reply)
        return reply

    def open_account(self, account: str, currency: str) -> Outcome:
        """Open `account`, unless it is open already."""
        request = OpenAccountRequest(id=account, currency=currency)
        return self._send_request(account, "/v1/accounts", "open", request)

    def open_accounts(self, requests: Sequence[OpenAccountRequest]) -> list[Outcome | FailedItem]:
        """Open up to 8,192 accounts of one region."""
        accounts = [request.id for request in requests]
        return self._send_batch(accounts, "/v1/accounts/batch", "open", requests)

    def change_account(self, account: str, action: AccountAction, change_id: UUID | str) -> Outcome:
        """Freeze, unfreeze or close `account`. `change_id` is the idempotency key."""
        change_id = _parse_id(change_id)
        path, body = f"{_format_account_path(account)}/{action}", {"id": str(change_id)}
        call = Call(get_region(account), path, body=json.dumps(body).encode(), is_write=True)
        return self._execute_write(call, action, account, {"id": change_id, "account": account})

    def issue_money(self, request: SupplyRequest) -> Outcome:
        """Issue money into an account, as the treasury."""
        return self._send_request(request.account, "/v1/issuances", "issuance", request)

    def redeem_money(self, request: SupplyRequest) -> Outcome:
        """Redeem money from an account, as the treasury."""
        return self._send_request(request.account, "/v1/redemptions", "redemption", request)

    def approve_issuance(self, request: SupplyRequest, approval_id: UUID | str) -> Outcome:
        """Let another treasury credential issue the amount of `request` to its account, once.

        The approval lasts 24 hours, and covers neither the id nor the reference of `request`.
        """
        item = request.model_dump(mode="json", include={"account", "amount"})
        content = {"currency": request.currency, "items": [item]}
        fields = content | {"items": [(request.account, request.amount)]}
        region = get_region(request.account)
        return self._send_approval(region, approval_id, "issuance", content, fields)

    def approve_redemption(self, request: SupplyRequest, approval_id: UUID | str) -> Outcome:
        """Like `approve_issuance`, for `redeem_money`."""
        content = request.model_dump(mode="json", exclude={"id", "reference"})
        fields = content | {"amount": request.amount}
        region = get_region(request.account)
        return self._send_approval(region, approval_id, "redemption", content, fields)

    def approve_threshold(
        self, region: str, change: ThresholdChange, approval_id: UUID | str
    ) -> Outcome:
        """Let another treasury credential call `set_approval_threshold` with `change`, once."""
        content = change.model_dump(mode="json")
        return self._send_approval(region, approval_id, "threshold", content, dict(change))

    def approve_settlement_account(
        self, region: str, account: str, currency: str, approval_id: UUID
    ) -> Outcome:
        """Let another treasury credential call `set_settlement_account` with these values, once.

        That needs an approval while `region` has any threshold.
        """
        entry = {"account": account, "currency": currency}
        content = {"changes": [{"set_settlement_account": entry}]}
        return self._send_approval(region, approval_id, "directory", content, content)

    def set_approval_threshold(
        self, region: str, change: ThresholdChange, command_id: UUID | str
    ) -> Outcome:
        """Apply a `change` that another treasury credential has approved in `region`."""
        action, content = "set_approval_threshold", change.model_dump(mode="json")
        return self._send_command(region, command_id, action, content, dict(change))

    def get_approvals(self, region: str) -> Approvals:
        """Read the thresholds and the open approvals of `region`."""
        approvals = self._read_document(Call(region, "/v1/approvals"), Approvals)
        check_field("region", approvals.region, region)
        return approvals

    def suspend_bank(self, region: str, bank: int, command_id: UUID | str) -> Outcome:
        """Suspend `bank` in `region`, as the operator. `command_id` is the idempotency key."""
        return self._send_command(region, command_id, "suspend_bank", {"bank": bank})

    def resume_bank(self, region: str, bank: int, command_id: UUID | str) -> Outcome:
        """End the suspension of `bank` in `region`, as the operator."""
        return self._send_command(region, command_id, "resume_bank", {"bank": bank})

    def set_settlement_account(
        self,
        region: str,
        account: str,
        currency: str,
        command_id: UUID | str,
        *,
        skip_account_check: bool = False,
    ) -> Outcome:
        """Make `account` its bank's default for `currency` in `region`, as the treasury.

        A missing or closed account, or one in another currency, raises `RefusedError`. Any region
        but the account's judges that as of a checkpoint.
        """
        entry: dict[str, object] = {"account": account, "currency": currency}
        sent = entry | {"skip_account_check": True} if skip_account_check else entry
        fields, recorded = ({"changes": [{"set_settlement_account": it}]} for it in (sent, entry))
        return self._send_command(region, command_id, "change_directory", fields, recorded)

    def list_banks(self, region: str) -> list[Bank]:
        """Read the copy of the bank directory that `region` has."""
        return self._read_document(Call(region, "/v1/directory"), Directory).banks

    def submit_iso20022(self, region: str, message: bytes) -> StatusReport:
        """Send a pacs.004, pacs.008, pacs.009, pacs.028 or camt.056 to the payer's `region`.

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
        transfer_id: UUID | str,
        *,
        bank: int | None = None,
        source_region: str | None = None,
    ) -> Transfer:
        """Read a transfer that `bank`, by default the caller, sent from or to `region`.

        `source_region` is required if the bank has used the id in several regions.
        """
        read = TransferRead(_parse_id(transfer_id), bank, source_region)
        path, query = f"/v1/transfers/{read.id}", read.build_query()
        call = Call(region, path, query, follower_timeout=FOLLOWER_READ_TIMEOUT_SECONDS)
        deadline = time.monotonic() + self._timeout
        transfer = self._read_document(call, Transfer)
        read.check_transfer(transfer, region)
        fields = {name: getattr(transfer, name) for name in TransferRequest.model_fields}
        events = self._verify_receipts([transfer.receipt], region, deadline)
        events.check_result(transfer, "transfer", fields)
        event = events.get_event(transfer.position)
        check_field("iso20022", transfer.iso20022, event.payment)
        check_field("return_of", transfer.return_of, str(event.return_of))
        return transfer

    def fetch_proof(
        self,
        region: str,
        transfer_id: UUID | str,
        *,
        bank: int | None = None,
        source_region: str | None = None,
        checkpoint: int | None = None,
    ) -> bytes:
        """Return a transfer's proof as the file that `zledger audit verify-proof` reads."""
        read = TransferRead(_parse_id(transfer_id), bank, source_region)
        query = read.build_query() | {"checkpoint": checkpoint}
        path = f"/v1/transfers/{read.id}/proof"
        call = Call(
            region,
            path,
            query,
            wait_seconds=SERVER_WAIT_SECONDS,
            follower_timeout=FOLLOWER_PROOF_TIMEOUT_SECONDS,
        )
        body = self._transport.execute_call(call, self._timeout)
        read.check_proof(_parse_document(body, ProofSummary), checkpoint)
        return body

    def get_supply_record(
        self, region: str, kind: SupplyKind, request_id: UUID | str
    ) -> AuditRecord:
        """Read an issuance or a redemption with its sender, verified against its receipt."""
        request_id, deadline = _parse_id(request_id), time.monotonic() + self._timeout
        record = self._read_document(Call(region, f"/v1/{kind}s/{request_id}"), AuditRecord)
        check_supply_record(record, region, kind, request_id)
        self._verify_receipts([record.receipt], region, deadline).check_supply_record(record)
        return record

    def fetch_supply_proof(
        self,
        region: str,
        kind: SupplyKind,
        request_id: UUID | str,
        *,
        checkpoint: int | None = None,
    ) -> bytes:
        """Return the proof of an issuance or a redemption, for `zledger audit verify-proof`."""
        request_id = _parse_id(request_id)
        path, query = f"/v1/{kind}s/{request_id}/proof", {"checkpoint": checkpoint}
        call = Call(region, path, query, wait_seconds=SERVER_WAIT_SECONDS)
        body = self._transport.execute_call(call, self._timeout)
        proof = _parse_document(body, SupplyProofSummary)
        check_supply_record(proof.record, region, kind, request_id)
        check_field("checkpoint", proof.checkpoint, checkpoint)
        return body

    def iterate_transfers(
        self, region: str, query: ListQuery | None = None
    ) -> Iterator[ListPage[Transfer]]:
        """Yield pages of the transfers that `region` sent or received, without receipts."""
        return self._iterate_pages(region, "/v1/transfers", query, ListPage[Transfer])

    def iterate_accounts(
        self, region: str, query: ListQuery | None = None
    ) -> Iterator[ListPage[ListedAccount]]:
        """Yield pages of the accounts of `region`, in the order of their opening."""
        return self._iterate_pages(region, "/v1/accounts", query, ListPage[ListedAccount])

    def iterate_audit_trail(
        self, region: str, query: ListQuery | None = None
    ) -> Iterator[ListPage[AuditRecord]]:
        """Yield pages of the issuances, redemptions, status changes and commands of `region`."""
        return self._iterate_pages(region, "/v1/audit-trail", query, ListPage[AuditRecord])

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
            call = Call(region, "/v1/events", query)
            page = parse_feed_page(self._transport.execute_call(call, self._timeout))
            for events in page.decode_events():
                check_feed_events(events, region, bank, next_sequence)
                next_sequence = events[-1].sequence + 1
                yield from events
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

    def fetch_camt053(
        self,
        account: str,
        business_date: date | None = None,
        *,
        start: datetime | None = None,
        end: datetime | None = None,
        time_zone: str | None = None,
    ) -> bytes:
        """Return the camt.053 of `business_date`, or of a period, dated in the IANA `time_zone`."""
        period = {"from": _format_time(start), "to": _format_time(end)}
        day = business_date.isoformat() if business_date else None
        query = {**period, "date": day, "time_zone": time_zone, "format": "camt053"}
        call = Call(get_region(account), f"{_format_account_path(account)}/statement", query)
        body = self._transport.execute_call(call, self._timeout)
        if not body.rstrip().endswith(b"</Document>"):
            raise InvalidReplyError("the statement ends before </Document>")
        return body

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

    def get_flows(
        self,
        region: str,
        start: datetime | None = None,
        end: datetime | None = None,
        *,
        bank: int | None = None,
        wait_for_checkpoint: bool = True,
    ) -> FlowReport:
        """Report the transfers to and from `region` that were held from `start` until `end`."""
        period = {"from": _format_time(start), "to": _format_time(end)}
        query = {**period, "bank": bank, "wait_for_checkpoint": wait_for_checkpoint}
        wait_seconds = SERVER_WAIT_SECONDS if wait_for_checkpoint else 0
        call = Call(region, "/v1/reconciliation/flows", query, wait_seconds=wait_seconds)
        report = self._read_document(call, FlowReport)
        check_flows(report, region, bank, start, end)
        return report

    def _read_document(self, call: Call, model: type[Document]) -> Document:
        return _parse_document(self._transport.execute_call(call, self._timeout), model)

    def _iterate_pages(
        self, region: str, path: str, query: ListQuery | None, model: type[ListPage[Item]]
    ) -> Iterator[ListPage[Item]]:
        query = query or ListQuery()
        parameters = query.model_dump(mode="json", by_alias=True)
        while True:
            page = self._read_document(Call(region, path, parameters), model)
            for item in page.items:
                check_listed_item(item, region, query)
            yield page
            if page.next_cursor is None:
                return
            parameters["cursor"] = page.next_cursor

    def _send_command(
        self,
        region: str,
        command_id: UUID | str,
        action: str,
        fields: Mapping[str, object],
        recorded_fields: Mapping[str, object] | None = None,
    ) -> Outcome:
        command_id = _parse_id(command_id)
        body = json.dumps({"id": str(command_id), "action": {action: fields}}).encode()
        call = Call(region, "/v1/admin/commands", body=body, is_write=True)
        expected = {"id": command_id, **(recorded_fields or fields)}
        return self._execute_write(call, action, command_id, expected)

    def _send_approval(
        self,
        region: str,
        approval_id: UUID | str,
        kind: str,
        content: Mapping[str, object],
        recorded_fields: Mapping[str, object],
    ) -> Outcome:
        approval_id = _parse_id(approval_id)
        body = json.dumps({"id": str(approval_id), "subject": {kind: content}}).encode()
        call = Call(region, "/v1/approvals", body=body, is_write=True)
        expected = {"id": approval_id, **recorded_fields}
        return self._execute_write(call, f"approve_{kind}", approval_id, expected)

    def _send_request(self, account: str, path: str, operation: str, request: Request) -> Outcome:
        body, fields = _encode_request(request)
        call = Call(get_region(account), path, body=body, is_write=True)
        return self._execute_write(call, operation, fields["id"], fields)

    def _execute_write(
        self, call: Call, operation: str, reply_id: object, fields: Mapping[str, object]
    ) -> Outcome:
        deadline = time.monotonic() + self._timeout
        body = self._transport.execute_call(call, self._timeout)
        return self._accept_outcome(body, call.region, deadline, (operation, reply_id, fields))

    def _accept_outcome(
        self,
        body: bytes,
        region: str,
        deadline: float,
        expected: tuple[str, object, Mapping[str, object]],
    ) -> Outcome:
        """Verify and keep a reply. `expected` has the operation, the reply's id and the fields."""
        operation, reply_id, fields = expected
        with _report_unknown_outcome():
            outcome = _parse_document(body, Outcome)
            check_field("id", outcome.id, reply_id)
            events = self._verify_receipts([outcome.receipt], region, deadline)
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
        """Fetch the member sets of `region` if they are too old, and for an unknown key."""
        self._refresh_member_sets(region, deadline)
        try:
            return ProvenEvents(receipts, self._trust_root, region)
        except UnknownKeyError:
            self._fetch_member_sets(Call(region, MEMBER_SETS_PATH), deadline - time.monotonic())
        return ProvenEvents(receipts, self._trust_root, region)

    def _refresh_member_sets(self, region: str, deadline: float) -> None:
        """Ask a follower if possible, because a host with a retired key can hide its retirement."""
        reply_time = time.monotonic()
        with self._refresh_locks.get_value()[region]:
            expiry_time, now = self._member_set_expiry_times.get(region), time.monotonic()
            if expiry_time is not None and reply_time < expiry_time:
                return
            self._member_set_expiry_times[region] = now + MAX_MEMBER_SET_AGE_SECONDS
            call = Call(
                region,
                MEMBER_SETS_PATH,
                follower_timeout=FOLLOWER_READ_TIMEOUT_SECONDS,
                # A client that makes only one call opens only one connection.
                prefers_follower=expiry_time is not None,
            )
            # A region that has just lost its quorum must not make a recorded outcome unknown.
            with suppress(UnavailableError, RefusedError):
                timeout = min(deadline - now, MEMBER_SET_REFRESH_TIMEOUT_SECONDS)
                self._fetch_member_sets(call, timeout)

    def _fetch_member_sets(self, call: Call, timeout: float) -> None:
        region, body = call.region, self._transport.execute_call(call, timeout)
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


def _parse_id(value: UUID | str) -> UUID:
    """Accept an id as text too, which is how `Outcome.id` has it."""
    try:
        return UUID(str(value))
    except ValueError:
        raise ValueError(f"the id {value!r} is not a UUID") from None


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
