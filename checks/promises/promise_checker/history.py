"""Indexes a record by what each request asked and each reply stated. It judges nothing."""

import math
import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from operator import attrgetter
from typing import NamedTuple
from urllib.parse import parse_qsl, urlsplit

from . import iso20022
from .formats import (
    STATUS_CHANGES,
    ChainedEvent,
    MemberSet,
    Position,
    Proof,
    Receipt,
    Request,
    decode_member_set,
    decode_proof,
    decode_receipt,
)
from .linked_writes import LinkedWrite, parse_linked_write
from .merkle import EvidenceError
from .money import parse_amount
from .record import IMPORT_METHOD, NO_REPLY, SDK_BATCH_METHOD, Exchange, Json, Record, Window

ADMIN_COMMAND_PATH = "/v1/admin/commands"
SETTINGS_PATH = "/v1/admin/settings"
CANCELLATION_BATCH_PATH = "/v1/cancellations/batch"
FLOWS_PATH = "/v1/reconciliation/flows"
READMISSIONS_PATH = "/v1/admin/readmissions"
STATE_PATH = "/v1/audit/state"
FIRST_EVENT_KINDS = ("applied", "rejection", "hold")
UNRECORDED_RESULTS = ("id_conflict", "not_sent", "unknown")


class Key(NamedTuple):
    """The scope in which an id has one outcome."""

    region: str
    sender: str
    id: str


class Attempt(NamedTuple):
    """One write in one exchange. `result` is its recorded outcome, if a JSON reply has one."""

    exchange: Exchange
    body: Json
    request: Request
    result: Json
    is_conflict: bool
    may_have_effect: bool


class TransferRead(NamedTuple):
    """The answer about one transfer. `result` is None if it was not found."""

    exchange: Exchange
    key: Key
    result: Json


class StatusReport(NamedTuple):
    """A status without a receipt: the codes in a pacs.002, or an imported row's status and reason.

    `request` is None in the answer to a pacs.028 or a pacs.004.
    """

    exchange: Exchange
    key: Key
    request: Request | None
    status: str | tuple[str, str | None]


class CancellationAttempt(NamedTuple):
    """One cancellation in one exchange. `result` is its outcome, if a JSON reply has one.

    `answer` is `accepted`, `not_found`, `too_late`, `unknown` or `not_sent`. Instead of `too_late`,
    a camt.029 says `held`, `settled` or `failed`.
    """

    exchange: Exchange
    key: Key
    answer: str
    result: Json = None

    def get_route(self) -> str:
        """Return `single`, `batch` or `camt.056`."""
        if self.exchange.path == iso20022.PATH:
            return "camt.056"
        return "batch" if self.exchange.body else "single"

    def is_too_late(self) -> bool:
        """Return whether the answer says that the transfer exists and cannot be cancelled."""
        return self.answer in ("too_late", "held", "settled", "failed")


class AccountRead(NamedTuple):
    """The answers about accounts in one reply. A result is None if it was not found."""

    exchange: Exchange
    results: dict[str, Json]


@dataclass
class History:
    """The contents of a record. Lists are in the order in which the exchanges ended."""

    record: Record
    regions: list[str]
    exchanges: list[Exchange]
    attempts: dict[Key, list[Attempt]] = field(default_factory=dict)
    openings: list[Attempt] = field(default_factory=list)  # The only writes without an id.
    transfer_reads: list[TransferRead] = field(default_factory=list)
    status_reports: list[StatusReport] = field(default_factory=list)
    cancellation_attempts: list[CancellationAttempt] = field(default_factory=list)
    linked_writes: list[LinkedWrite] = field(default_factory=list)
    member_sets: list[tuple[Exchange, MemberSet]] = field(default_factory=list)
    local_reads: list[AccountRead] = field(default_factory=list)
    remote_reads: list[AccountRead] = field(default_factory=list)
    checkpoint_reads: list[Exchange] = field(default_factory=list)
    receipts: list[tuple[Exchange, Receipt]] = field(default_factory=list)
    proofs: list[tuple[Exchange, Key, Proof]] = field(default_factory=list)
    # By region: the end of the first read after the activation that shows no `checked_regions`.
    check_end_times: dict[str, float] = field(default_factory=dict)
    malformed: list[str] = field(default_factory=list)
    # Every event in a receipt or proof; then the first seen at each position, and for each key.
    sightings: list[tuple[Exchange, ChainedEvent]] = field(default_factory=list)
    chains: dict[str, dict[Position, ChainedEvent]] = field(default_factory=dict)
    first_events: dict[Key, ChainedEvent] = field(default_factory=dict)

    def is_complete(self) -> bool:
        """Return whether every event is known. The checkpoints are read after all events."""
        return any(exchange.is_final for exchange in reversed(self.checkpoint_reads))

    def list_attempts(self) -> Iterator[Attempt]:
        """Yield every attempt of every write."""
        yield from self.openings
        for attempts in self.attempts.values():
            yield from attempts

    def list_accounts(self) -> set[str]:
        """Return every account that a write with an id names, but for the null accounts."""
        requests = [attempt.request for attempts in self.attempts.values() for attempt in attempts]
        accounts = {account for r in requests for account in (r.account, r.credit_account)}
        return accounts - {"", *(f"{region}:0:0" for region in self.regions)}

    def list_suspensions(self) -> list[tuple[Position, str, str, bool]]:
        """Return the position, region and bank of each suspension (true) and resumption, sorted."""
        return sorted(
            {
                (get_position(e.reply), e.region, f"bank-{fields['bank']}", name == "suspend_bank")
                for e in self.exchanges
                if e.path == ADMIN_COMMAND_PATH and e.status == 200
                for name, fields in e.body["action"].items()
                if name in ("suspend_bank", "resume_bank")
            }
        )

    def list_transfers(self) -> list[Key]:
        """Return the key of every transfer that was sent."""
        return [key for key, items in self.attempts.items() if items[0].request.kind == "transfer"]

    def list_exchanges(self, window: Window) -> list[Exchange]:
        """Return the exchanges with the window's replicas that lie entirely within it."""
        first = bisect_left(self.exchanges, window.start, key=attrgetter("end"))
        end = bisect_right(self.exchanges, window.end, key=attrgetter("end"))
        return [item for item in self.exchanges[first:end] if window.contains_exchange(item)]

    def find_activation(self) -> tuple[float, float]:
        """Return the interval in which the regions activated the latest protocol version."""
        for fault in self.record.faults:
            if fault.arguments[0] == "activate-version":
                return fault.start, fault.end
        return 0, 0

    def get_final_version(self) -> int:
        """Return the protocol version that the run activated, or else that of the trust root."""
        for fault in self.record.faults:
            if fault.arguments[0] == "activate-version":
                return int(fault.arguments[1])
        return int(self.record.trust_root["version"])

    def index_checkpoints(self) -> dict[int, Json]:
        """Return a published document for each checkpoint number."""
        return {exchange.reply["number"]: exchange.reply for exchange in self.checkpoint_reads}

    def index_final_statuses(self) -> dict[Key, Json]:
        """Return each transfer as its source reported it after the faults; None if not found."""
        return {
            key: result
            for exchange, key, result in self.transfer_reads
            if exchange.is_final and exchange.region == key.region
        }

    def compute_send_times(self) -> dict[Key, float]:
        """Return for each key the earliest time at which it can have taken effect."""
        return {
            key: min(starts)
            for key, attempts in self.attempts.items()
            if (starts := [a.exchange.start for a in attempts if a.may_have_effect])
        }

    def compute_cancellation_times(self) -> dict[Key, float]:
        """Return for each key the earliest time at which its bank can have cancelled it."""
        times: dict[Key, float] = {}
        for exchange, key, answer, _result in self.cancellation_attempts:
            if answer in ("accepted", "unknown"):
                times[key] = min(exchange.start, times.get(key, math.inf))
        return times


def get_region(account: str) -> str:
    """Return the region in an account id."""
    return account.partition(":")[0]


def get_owner(account: str) -> str:
    """Return the credential of the bank in an account id."""
    return f"bank-{account.split(':')[1]}"


def get_key(request: Request) -> Key:
    """Return the key of a write that has an id."""
    is_by_bank = request.kind in ("transfer", *STATUS_CHANGES) and not request.is_by_operator
    sender = get_owner(request.account) if is_by_bank else "treasury"  # Also for the operator.
    return Key(get_region(request.account or request.items[0][0]), sender, request.id)


def get_position(result: Json) -> Position:
    """Return the position in a recorded outcome."""
    return Position(result["position"]["height"], result["position"]["index"])


def get_query(exchange: Exchange) -> dict[str, str]:
    """Return the query parameters of a request."""
    return dict(parse_qsl(urlsplit(exchange.path).query))


def is_outcome_unknown(exchange: Exchange) -> bool:
    """Return whether a write may have taken effect although the reply does not say so."""
    return exchange.status in (NO_REPLY, 500) or (
        exchange.status == 503 and exchange.reply["code"] == "outcome_unknown"
    )


def parse_time(text: str) -> int:
    """Return an RFC 3339 time in Unix milliseconds."""
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def parse_transfer(body: Json) -> Request:
    """Return the content of a transfer in a request or a reply."""
    transfer = Request(
        "transfer",
        body["debit_account"],
        body["id"],
        body["credit_account"],
        parse_amount(body["amount"], body["currency"]),
        body["currency"],
        iso20022.remove_summary(body.get("reference")),
        parse_time(body["deadline"]) if "deadline" in body else None,
        parse_amount(body["min_available"], body["currency"]) if "min_available" in body else 0,
    )
    return transfer.add_details(body["details"]) if "details" in body else transfer


def build_history(record: Record) -> History:
    """Index `record`."""
    regions = [region["name"] for region in record.trust_root["regions"]]
    history = History(record, regions, sorted(record.exchanges, key=attrgetter("end")))
    for exchange in history.exchanges:
        if exchange.path in (ADMIN_COMMAND_PATH, STATE_PATH):  # These move no money.
            continue
        try:
            _add_exchange(history, exchange)
            if exchange.status == 200 and isinstance(exchange.reply, dict):
                _add_receipts(history, exchange)
        except (EvidenceError, KeyError, SyntaxError, TypeError, ValueError) as error:
            history.malformed.append(f"{exchange}: {error!r}")
    chains: defaultdict[str, dict[Position, ChainedEvent]] = defaultdict(dict)
    for _, chained in history.sightings:
        chains[chained.header.region].setdefault(chained.position, chained)
        if chained.event.kind in FIRST_EVENT_KINDS and chained.event.request.id:
            history.first_events.setdefault(get_key(chained.event.request), chained)
    history.chains = {region: dict(sorted(chains[region].items())) for region in history.regions}
    _add_linked_writes(history)
    return history


def is_recorded_as(write: LinkedWrite, transfer: Request) -> bool:
    """Return whether `transfer` has the link and the content of `write`."""
    if transfer.link != (write.original_id, write.return_id, write.exchange.get_format()):
        return False
    currency = write.body["currency"]
    return (transfer.amount, transfer.currency) == (
        parse_amount(write.body["amount"], currency),
        currency,
    )


def _add_linked_writes(history: History) -> None:
    """Add each return as an attempt of the transfer that records it, if any."""
    transfers = defaultdict(list)
    for chained in history.first_events.values():
        if link := chained.event.request.link:
            transfers[link.original_id].append(chained.event.request)
    for write in history.linked_writes:
        exchange = write.exchange
        for transfer in filter(partial(is_recorded_as, write), transfers[write.original_id]):
            is_answered = write.transfer_id == transfer.id
            result = exchange.reply if is_answered and not write.code else None
            may_have_effect = is_answered or is_outcome_unknown(exchange)
            attempt = Attempt(
                exchange, write.body, transfer, result, write.is_conflict, may_have_effect
            )
            history.attempts.setdefault(get_key(transfer), []).append(attempt)
        if write.transfer_id and write.code:
            key = Key(exchange.region, exchange.credential, write.transfer_id)
            history.status_reports.append(StatusReport(exchange, key, None, write.code))


def _add_exchange(history: History, exchange: Exchange) -> None:
    path = urlsplit(exchange.path).path
    if attempts := list_cancellation_attempts(exchange):
        history.cancellation_attempts += attempts
    elif write := parse_linked_write(exchange):
        history.linked_writes.append(write)
    elif exchange.method == IMPORT_METHOD:
        _add_import(history, exchange)
    elif exchange.method == SDK_BATCH_METHOD:
        _add_sdk_batch(history, exchange)
    elif path == iso20022.PATH:
        _add_message(history, exchange)
    elif path == iso20022.DIRECTORY_PATH:
        is_activated = exchange.start >= history.find_activation()[1]
        if is_activated and exchange.status == 200 and "checked_regions" not in exchange.reply:
            history.check_end_times.setdefault(exchange.region, exchange.end)
    elif exchange.method == "POST" and not path.endswith("/lookup"):
        _add_attempts(history, exchange, path)
    elif exchange.status in (200, 404):
        _add_read(history, exchange, path)


def list_cancellation_attempts(exchange: Exchange) -> list[CancellationAttempt]:
    """Return the cancellations in `exchange`, which are none for any other request."""
    if exchange.method != "POST":
        return []
    if exchange.path.endswith("/cancel"):
        ids = [exchange.path.split("/")[-2]]
    elif exchange.path.startswith(CANCELLATION_BATCH_PATH):
        ids = [item["id"] for item in exchange.body["items"]]
    elif exchange.path == iso20022.PATH and "cancelled_ids" in exchange.body:
        ids = exchange.body["cancelled_ids"]
    else:
        return []
    return [
        CancellationAttempt(exchange, Key(exchange.region, exchange.credential, name), *answer)
        for name, answer in zip(ids, _list_answers(exchange, len(ids)), strict=True)
    ]


def _list_answers(exchange: Exchange, item_count: int) -> list[tuple[str, Json]]:
    if exchange.status in (404, 409):
        return [(exchange.reply["code"], None)] * item_count
    if exchange.status != 200 or exchange.is_truncated:
        is_unknown = exchange.is_truncated or is_outcome_unknown(exchange)
        return [("unknown" if is_unknown else "not_sent", None)] * item_count
    if exchange.path == iso20022.PATH:
        return [(answer, None) for answer in iso20022.decode_cancellations(exchange.reply)]
    return [
        (result["error"]["code"], None) if "error" in result else ("accepted", result)
        for result in exchange.reply.get("results", [exchange.reply])
    ]


def _add_read(history: History, exchange: Exchange, path: str) -> None:
    reply = exchange.reply if exchange.status == 200 else None
    if path == "/v1/accounts/lookup":
        results = dict(zip(exchange.body["ids"], exchange.reply["results"], strict=True))
        history.local_reads.append(AccountRead(exchange, results))
    elif path == "/v1/transfers/lookup":
        for transfer_id, result in zip(
            exchange.body["ids"], exchange.reply["results"], strict=True
        ):
            key = Key(exchange.body["source_region"], exchange.credential, transfer_id)
            history.transfer_reads.append(TransferRead(exchange, key, result))
    elif match := re.fullmatch(r"/v1/accounts/([^/]+)", path):
        is_local = get_region(match[1]) == exchange.region
        reads = history.local_reads if is_local else history.remote_reads
        reads.append(AccountRead(exchange, {match[1]: reply}))
    elif match := re.fullmatch(r"/v1/transfers/([^/]+)(/proof)?", path):
        key = find_key(history, exchange, match[1])
        # A 404 may also mean that the transfer is hidden from this bank.
        if not match[2] and (reply or exchange.credential in ("auditor", key.sender)):
            history.transfer_reads.append(TransferRead(exchange, key, reply))
        elif reply:
            proof = decode_proof(reply["proof"], tuple(history.regions))
            history.proofs.append((exchange, key, proof))
            history.sightings += [(exchange, step.chained) for step in proof.steps]
    elif reply and path.startswith("/v1/checkpoints/"):
        history.checkpoint_reads.append(exchange)
    elif reply and path == "/v1/member-sets":
        sets = [decode_member_set(text, history.regions) for text in reply["sets"]]
        history.member_sets += [(exchange, member_set) for member_set in sets]


def _add_message(history: History, exchange: Exchange) -> None:
    items = exchange.body.get("items", [])
    ids = exchange.body.get("ids") or [item["id"] for item in items]
    if exchange.status != 200:
        _add_unanswered_items(history, exchange, items)
        return
    codes = iso20022.decode_statuses(exchange.reply, ids)
    # An upgraded ledger may withhold a payment until the region has recorded the others' answers.
    is_checked = exchange.start <= history.check_end_times.get(exchange.region, exchange.start)
    may_withhold = is_checked and 0 < history.find_activation()[0] <= exchange.end
    for index, (item, code) in enumerate(zip(items, codes, strict=False)):
        is_duplicate = code == iso20022.DUPLICATE_CODE
        if may_withhold and code == iso20022.WITHHELD_CODE and item["id"] not in ids[:index]:
            _add_item(history, exchange, item, "not_sent")
        elif item["id"] not in ids[:index]:
            _add_item(history, exchange, item, "id_conflict" if is_duplicate else code)
        else:  # `message_repeats` checks its code.
            _add_item(history, exchange, item, "not_sent")
    for uetr, code in [] if items else zip(ids, codes, strict=True):
        key = Key(exchange.region, exchange.credential, uetr)
        history.status_reports.append(StatusReport(exchange, key, None, code))


def _add_import(history: History, exchange: Exchange) -> None:
    for item, row in zip(exchange.body["items"], exchange.reply["results"], strict=True):
        if parse_transfer(row) != parse_transfer(item):
            raise ValueError(f"the row {item} was understood as {row}")
        is_recorded = row["status"] not in UNRECORDED_RESULTS
        status = (row["status"], row.get("reason")) if is_recorded else row["status"]
        _add_item(history, exchange, item, status)


def _add_sdk_batch(history: History, exchange: Exchange) -> None:
    if exchange.status != 200:
        _add_unanswered_items(history, exchange, exchange.body["items"])
        return
    for item, result in zip(exchange.body["items"], exchange.reply["results"], strict=True):
        status = "id_conflict" if "error" in result else (result["status"], result.get("reason"))
        _add_item(history, exchange, item, status)


def _add_unanswered_items(history: History, exchange: Exchange, items: list[Json]) -> None:
    status = "unknown" if is_outcome_unknown(exchange) else "not_sent"
    for item in items:
        _add_item(history, exchange, item, status)


def _add_item(
    history: History, exchange: Exchange, body: Json, status: str | tuple[str, str | None]
) -> None:
    """Add a payment or a row. `status` is one of `UNRECORDED_RESULTS`, or the reported outcome."""
    request = parse_transfer(body)
    key, may_have_effect = get_key(request), status not in ("id_conflict", "not_sent")
    attempt = Attempt(exchange, body, request, None, status == "id_conflict", may_have_effect)
    history.attempts.setdefault(key, []).append(attempt)
    if status not in UNRECORDED_RESULTS:
        history.status_reports.append(StatusReport(exchange, key, request, status))


def find_key(history: History, exchange: Exchange, transfer_id: str) -> Key:
    """Return the key of a transfer that is read. Without `source_region`, it is from home."""
    query = get_query(exchange)
    bank = int(query.get("bank") or exchange.credential.removeprefix("bank-"))
    home = next(r["name"] for r in history.record.trust_root["regions"] if bank in r["banks"])
    return Key(query.get("source_region", home), f"bank-{bank}", transfer_id)


def _add_attempts(history: History, exchange: Exchange, path: str) -> None:
    is_batch = path.endswith("/batch")
    bodies = exchange.body["items"] if is_batch else [exchange.body]
    results = [None] * len(bodies)
    if exchange.status == 200:
        results = exchange.reply["results"] if is_batch else [exchange.reply]
    for body, reply in zip(bodies, results, strict=True):
        request = _parse_request(exchange.credential, path.removesuffix("/batch"), body)
        item_status = reply["error"]["status"] if reply and "error" in reply else exchange.status
        result = reply if item_status == 200 else None
        is_undecided = is_outcome_unknown(exchange) and not exchange.expected_status
        may_have_effect = item_status == 200 or is_undecided
        attempt = Attempt(exchange, body, request, result, item_status == 409, may_have_effect)
        if exchange.status == 200 and item_status not in (200, 409):
            raise ValueError(f"a batch item has an error other than a conflict: {reply}")
        if request.id:
            history.attempts.setdefault(get_key(request), []).append(attempt)
        else:
            history.openings.append(attempt)


def _parse_request(credential: str, path: str, body: Json) -> Request:
    if path == "/v1/transfers":
        return parse_transfer(body)
    if path == "/v1/accounts":
        return Request("open", body["id"], currency=body["currency"])
    if path.startswith("/v1/accounts/"):
        *_, account, change = path.split("/")
        return Request(change, account, body["id"], is_by_operator=credential == "operator")
    currency = body["currency"]
    if path == "/v1/issuances/bulk":
        items = tuple((i["account"], parse_amount(i["amount"], currency)) for i in body["items"])
        return Request("issue_bulk", id=body["id"], currency=currency, items=items)
    kind = "issue" if path == "/v1/issuances" else "redeem"
    amount = parse_amount(body["amount"], currency)
    return Request(kind, body["account"], body["id"], amount=amount, currency=currency)


def _add_receipts(history: History, exchange: Exchange) -> None:
    results = exchange.reply.get("results", [exchange.reply])
    texts = [result["receipt"] for result in results if result and "receipt" in result]
    for text in texts + exchange.reply.get("receipts", []):
        receipt = decode_receipt(text, tuple(history.regions))
        history.receipts.append((exchange, receipt))
        history.sightings += [(exchange, chained) for chained in receipt.events]
