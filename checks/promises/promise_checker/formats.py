"""Decodes receipts and proofs as docs/formats.md specifies them."""

import base64
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import cache
from typing import NamedTuple, TypeVar
from uuid import UUID

from .iso20022 import remove_summary
from .merkle import EvidenceError, compute_range_root, hash_leaf
from .money import CURRENCIES_BY_NUMBER

T = TypeVar("T")

VERSION = 1
LATEST_VERSION = 5
GENESIS_TAG, EVENT_TAG, HEADER_TAG, HEAD_TAG, CHECKPOINT_TAG = 1, 4, 5, 6, 7
OUTCOME_PARCEL_TAG, RECEIPT_TAG, PROOF_TAG, SIGNED_MESSAGE_TAG = 9, 10, 11, 12
MEMBER_SET_TAG, ENDORSED_MEMBER_SET_TAG = 70, 71
DECISION_BATCH_TAG, TRANSFER_TAG = 26, 27
MAX_BATCH_SIZE = 256
REFERENCE_KINDS = (
    *("none", "text", "payment", "literal", "origin"),
    *("return", "details", "digest", "floor"),
)
# The reasons that follow those of version 1, in order, with their versions.
REASON_VERSIONS = {
    "channel_stopped": 3,
    "cancelled": 4,
    "too_late": 4,
    "bank_suspended": 4,
    "exceeds_original": 4,
    "approval_required": 4,
}
REASONS = (
    "insufficient_funds",
    "account_not_found",
    "account_closed",
    "account_frozen",
    "currency_mismatch",
    "deadline_expired",
    "account_not_empty",
    "supply_cap_exceeded",
    "invalid_command",
    "credential_revoked",
    "self_revocation",
    "role_mismatch",
    "bank_not_found",
    "identifier_in_use",
    "home_region_mismatch",
    *REASON_VERSIONS,
)
STATUS_CHANGES = ("freeze", "unfreeze", "close")
REQUEST_KINDS = (
    *("transfer", "open", "change", "issue", "redeem", "issue_bulk", "administer"),
    *("cancel", "attributed"),
)
EVENT_KINDS = (
    *("request", "decision", "release", "refund", "control", "cancellation"),
    *("skip", "batched_decision"),
)
ADMIN_ACTIONS = {0: "set_link_settings", 1: "limit_drain", 2: "resume_drain", 14: "set_suspension"}
LINK_SETTING_COUNT = 10
# The size of `holds` in a region's own channel, if the head has a salt or a commitment.
SALT_MARKER, COMMITMENT_MARKER = 2**64 - 1, 2**64 - 2
# It precedes the summary of readmissions in a head.
READMISSION_MARKER = 2**64 - 1
FLOW_NAMES = ("sent", "released", "refunded", "credited", "refused")
TOTAL_NAMES = ("issued", "redeemed", "available", "held")


class Position(NamedTuple):
    """The position of an event in its region's chain."""

    height: int
    event_index: int


class TreeHead(NamedTuple):
    """The size and root of a Merkle tree."""

    size: int
    root: bytes


class Signature(NamedTuple):
    """One replica's Ed25519 signature."""

    replica: int
    value: bytes


class Link(NamedTuple):
    """What a return records about its original."""

    original_id: str
    return_id: str
    route: str


@dataclass(frozen=True)
class Request:
    """The content of a write. `account` is the debit account of a transfer."""

    kind: str  # transfer, open, freeze, unfreeze, close, issue, redeem, issue_bulk or administer
    account: str = ""
    id: str = ""
    credit_account: str = ""
    amount: int = 0
    currency: str = ""
    reference: str | None = None
    deadline_ms: int | None = None
    min_available: int = 0
    items: tuple[tuple[str, int], ...] = ()
    is_by_operator: bool = False
    link: Link | None = field(default=None, compare=False)
    details: str | None = None
    # The details that the gateway derives from a payment, which no request states.
    document: str | None = field(default=None, compare=False, repr=False)

    def add_details(self, text: str | None) -> "Request":
        """Return the transfer with `text` as its `document`, if it is one, or as its `details`."""
        is_document = text is not None and f"<UETR>{self.id}</UETR>" in text
        return replace(self, document=text) if is_document else replace(self, details=text)


@dataclass(frozen=True)
class Event:
    """One leaf of a block."""

    kind: str  # applied, rejection, hold, credit, refusal, release, refund or cancellation
    request: Request = Request("none")
    reason: str | None = None
    sequence: int = 0
    destination: str = ""  # Only in a release.
    count: int = 1  # The length of a release's range.


class Header(NamedTuple):
    """A block header."""

    region: str
    height: int
    previous: bytes
    time_ms: int
    events: TreeHead
    hash: bytes
    is_sealed: bool


class ChainedEvent(NamedTuple):
    """An event with its block. `hash` is its leaf, which the decisions of a batch can share."""

    header: Header
    position: Position
    event: Event
    hash: bytes


class BatchProof(NamedTuple):
    """Leads from a run of decisions to the leaf that their batch shares."""

    offset: int
    run_length: int
    batch_size: int
    refusals: list[tuple[int, str]]
    record_hash: bytes
    hashes: list[bytes]


class DecodedEvent(NamedTuple):
    """An event with the parts that determine its leaf."""

    event: Event
    hash: bytes
    transfer_hash: bytes | None  # Only in a decision.
    batch_proof: BatchProof | None


class Channel(NamedTuple):
    """A region's counters for one peer. `flows` maps (currency, flow name) to (count, amount)."""

    outcomes: TreeHead
    sent_count: int
    resolved_count: int
    decided_count: int
    flows: dict[tuple[str, str], tuple[int, int]]
    is_stopped: bool
    cancelled: dict[str, tuple[int, int]]  # By currency, the unresolved part of `refunded`.


class Head(NamedTuple):
    """A certified head. `totals` maps (currency, total name) to minor units."""

    region: str
    blocks: TreeHead
    totals: dict[tuple[str, str], int]
    channels: dict[str, Channel]
    checkpoints: TreeHead
    hash: bytes
    signatures: list[Signature]
    is_concealed: bool  # It has no totals, no flows and no cancelled amount.
    epochs: dict[str, int]  # The last epoch of each readmitted region.


class Checkpoint(NamedTuple):
    """A global checkpoint."""

    ledger_id: bytes
    number: int
    previous: bytes
    heads: dict[str, Head]
    hash: bytes


class Receipt(NamedTuple):
    """A signed block header with a range of its events."""

    header: Header
    signature: Signature
    events: list[ChainedEvent]
    path: list[bytes]
    version: int


class Step(NamedTuple):
    """One event of a proof, with its paths to the block and to the head."""

    chained: ChainedEvent
    event_path: list[bytes]
    header_path: list[bytes]


class OutcomeProof(NamedTuple):
    """A parcel of the destination's outcome stream. `refusals` maps sequence numbers to reasons."""

    sequences: range
    refusals: dict[int, str]
    hash: bytes
    parcel_index: int
    path: list[bytes]
    earlier: tuple[Checkpoint, list[bytes]] | None


class Proof(NamedTuple):
    """A transfer's events under a checkpoint."""

    checkpoint: Checkpoint
    checkpoint_path: list[bytes]
    steps: list[Step]
    outcome: OutcomeProof | None


class MemberSet(NamedTuple):
    """A region's voters for the blocks above `height`, with its predecessor's signatures."""

    region: str
    number: int
    previous: bytes
    height: int
    keys: dict[int, bytes]
    hash: bytes
    signatures: list[Signature]


def encode_integer(value: int) -> bytes:
    """Return `value` as unsigned LEB128."""
    rest, low_bits = divmod(value, 0x80)
    return bytes([low_bits | 0x80]) + encode_integer(rest) if rest else bytes([low_bits])


def hash_value(tag: int, fields: bytes, version: int = VERSION) -> bytes:
    """Return the hash of a top-level value."""
    return hash_leaf(bytes([tag, version]) + fields)


def chain_events(
    header: Header, first_index: int, events: Sequence[DecodedEvent]
) -> list[ChainedEvent]:
    """Return consecutive `events` of the block with `header`, each with its leaf."""
    leaves: list[bytes] = []
    while (start := len(leaves)) < len(events):
        if proof := events[start].batch_proof:
            run = events[start : start + proof.run_length]
            leaves += [_compute_shared_leaf(proof, run, first_index + start)] * len(run)
        else:
            leaves.append(events[start].hash)
    return [
        ChainedEvent(header, Position(header.height, index), decoded.event, leaf)
        for index, (decoded, leaf) in enumerate(zip(events, leaves, strict=True), first_index)
    ]


def _compute_shared_leaf(proof: BatchProof, run: Sequence[DecodedEvent], index: int) -> bytes:
    """Return the hash of the `DecisionBatch` of `run`, which starts at `index` in its block."""
    offsets = [offset for offset, _ in proof.refusals]
    if (
        proof.batch_size > MAX_BATCH_SIZE
        or not 1 <= proof.run_length == len(run)
        or offsets != sorted({offset for offset in offsets if offset < proof.batch_size})
        or proof.offset > min(index, run[0].event.sequence)
    ):
        raise EvidenceError(f"{proof} does not fit {len(run)} events from index {index}")
    first_sequence, reasons = run[0].event.sequence - proof.offset, dict(proof.refusals)
    transfer_hashes = []
    for offset, (event, _, transfer_hash, own_proof) in enumerate(run, proof.offset):
        if (
            transfer_hash is None
            or (own_proof and offset > proof.offset)
            or (event.sequence, event.reason) != (first_sequence + offset, reasons.get(offset))
        ):
            raise EvidenceError(f"{event} is not the decision at offset {offset} of {proof}")
        transfer_hashes.append(transfer_hash)
    fields = [
        *map(encode_integer, (index - proof.offset, first_sequence, proof.batch_size)),
        compute_range_root(transfer_hashes, proof.offset, proof.hashes, proof.batch_size),
        encode_integer(len(proof.refusals)),
        *(encode_integer(it) + encode_integer(REASONS.index(name)) for it, name in proof.refusals),
        proof.record_hash,
    ]
    return hash_value(DECISION_BATCH_TAG, b"".join(fields), 4)


# A run indexes its record several times, and decoding is most of that work.
@cache
def decode_receipt(text: str, regions: tuple[str, ...]) -> Receipt:
    """Decode a base64 receipt, without verifying it."""
    reader = _Reader(text, RECEIPT_TAG, regions)
    header, signature = reader.read_header(), reader.read_signature()
    first_index = reader.read_integer()
    events = chain_events(header, first_index, reader.read_list(reader.read_event))
    return reader.finish_value(
        Receipt(header, signature, events, reader.read_path(), reader.data[1])
    )


@cache
def decode_proof(text: str, regions: tuple[str, ...]) -> Proof:
    """Decode a base64 transfer proof, without verifying it."""
    reader = _Reader(text, PROOF_TAG, regions)
    checkpoint, path = reader.read_checkpoint(), reader.read_path()
    steps, outcome = reader.read_list(reader.read_step), reader.read_optional(reader.read_outcome)
    return reader.finish_value(Proof(checkpoint, path, steps, outcome))


def decode_member_set(text: str, regions: Sequence[str]) -> MemberSet:
    """Decode a base64 endorsed member set, without verifying it."""
    reader = _Reader(text, ENDORSED_MEMBER_SET_TAG, regions)
    return reader.finish_value(reader.read_member_set())


class _Reader:
    """A postcard decoder with one method for each type of the specification."""

    def __init__(self, text: str, tag: int, regions: Sequence[str]) -> None:
        self.data = base64.b64decode(text, validate=True)
        self.offset = 0
        self.regions = regions
        # The offset of each variant that a version after the first introduced, with that version.
        self.later_variants: list[tuple[int, int]] = []
        # The ranges of salted heads and details that concealed forms replace, by start offset.
        self.replacements: dict[int, tuple[int, bytes]] = {}
        # In the current head: the range of each sum, and each marker with the range of its tree.
        self.sum_ranges: list[tuple[int, int]] = []
        self.markers: list[tuple[int, int, int]] = []
        if (prefix := self.read_bytes(2))[0] != tag or prefix[1] > LATEST_VERSION:
            raise EvidenceError(f"the prefix is {prefix.hex()}, expected tag {tag} and its version")

    def record_version(self, version: int) -> None:
        """Record that `version` introduced the variant that was just read."""
        self.later_variants.append((self.offset - 1, version))

    def reject_unsent_value(self, message: str) -> None:
        """Reject a well-formed value that the workload does not send."""
        raise EvidenceError(message)

    def get_version_since(self, start: int) -> int:
        versions = (version for offset, version in self.later_variants if offset >= start)
        return max(versions, default=VERSION)

    def finish_value(self, value: T) -> T:
        if self.offset != len(self.data):
            raise EvidenceError(f"{len(self.data) - self.offset} bytes follow the value")
        if self.data[1] != (version := self.get_version_since(0)):
            raise EvidenceError(f"the version is {self.data[1]}, expected {version}")
        return value

    def hash_since(self, start: int, tag: int) -> bytes:
        fields, offset = b"", start
        for first, (end, replacement) in sorted(self.replacements.items()):
            if first >= start:
                fields, offset = fields + self.data[offset:first] + replacement, end
        fields += self.data[offset : self.offset]
        return hash_value(tag, fields, self.get_version_since(start))

    def read_bytes(self, count: int) -> bytes:
        self.offset += count
        if self.offset > len(self.data):
            raise EvidenceError(f"the value is truncated at {len(self.data)} bytes")
        return self.data[self.offset - count : self.offset]

    def read_byte(self) -> int:
        return self.read_bytes(1)[0]

    def read_integer(self) -> int:
        value = shift = 0
        while (byte := self.read_byte()) & 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        return value | byte << shift

    def read_variant(self, variants: Sequence[T]) -> T:
        if (index := self.read_integer()) >= len(variants):
            raise EvidenceError(f"index {index} before offset {self.offset} is not in {variants}")
        return variants[index]

    def read_bool(self) -> bool:
        return self.read_variant((False, True))

    def read_list(self, read_item: Callable[[], T]) -> list[T]:
        return [read_item() for _ in range(self.read_integer())]

    def read_optional(self, read_item: Callable[[], T]) -> T | None:
        return read_item() if self.read_bool() else None

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_path(self) -> list[bytes]:
        return self.read_list(self.read_hash)

    def read_string(self) -> str:
        return self.read_bytes(self.read_integer()).decode()

    def read_id(self) -> str:
        return str(UUID(bytes=self.read_bytes(16)))

    def read_region(self) -> str:
        return self.read_variant(self.regions)

    def read_reason(self) -> str:
        reason = self.read_variant(REASONS)
        self.record_version(REASON_VERSIONS.get(reason, VERSION))
        return reason

    def read_currency(self) -> str:
        return CURRENCIES_BY_NUMBER[self.read_integer()]

    def read_account(self) -> str:
        bank, region_index = divmod(self.read_integer(), 8)
        return f"{self.regions[region_index]}:{bank}:{self.read_integer()}"

    def read_tree_head(self) -> TreeHead:
        return TreeHead(self.read_integer(), self.read_hash())

    def read_signature(self) -> Signature:
        return Signature(self.read_byte(), self.read_bytes(64))

    def read_header(self) -> Header:
        start = self.offset
        region, height, previous = self.read_region(), self.read_integer(), self.read_hash()
        time_ms = self.read_integer() % 2**48  # The higher bits count the time resets.
        is_sealed, events = self.read_bool(), self.read_tree_head()
        leaf = self.hash_since(start, HEADER_TAG)
        return Header(region, height, previous, time_ms, events, leaf, is_sealed)

    def read_transfer(self) -> Request:
        transfer = Request(
            "transfer",
            id=self.read_id(),
            account=self.read_account(),
            credit_account=self.read_account(),
            amount=self.read_integer(),
            currency=self.read_currency(),
        )
        if (kind := self.read_variant(REFERENCE_KINDS)) == "details":
            self.record_version(4)
            start, salt, text = self.offset - 1, self.read_bytes(16), self.read_string()
            self.replacements[start] = (self.offset, b"\7" + hash_leaf(salt + text.encode()))
            transfer = transfer.add_details(text)
            kind = self.read_variant(REFERENCE_KINDS)
        elif kind == "digest":
            self.record_version(4)
            self.reject_unsent_value(f"the details of {transfer.id} are concealed")
            _digest, kind = self.read_hash(), self.read_variant(REFERENCE_KINDS)
        if kind in ("details", "digest"):
            raise EvidenceError(f"the details of {transfer.id} are nested")
        if kind == "return":
            reference, link = self.read_link()
        elif kind == "floor":
            self.record_version(4)
            transfer = replace(transfer, min_available=self.read_integer())
            reference, link = self.read_optional(self.read_string), None
        else:
            reference, link = self.read_reference(kind, transfer.id), None
        deadline_ms = self.read_optional(self.read_integer)
        return replace(transfer, reference=reference, deadline_ms=deadline_ms, link=link)

    def read_link(self) -> tuple[str | None, Link]:
        self.record_version(4)
        original_id, _height, _index = self.read_id(), self.read_integer(), self.read_integer()
        _number, _returnable_amount = self.read_byte(), self.read_integer()
        return_id = self.read_string()
        _reason_code, text = (self.read_optional(self.read_string) for _ in range(2))
        is_json = self.read_optional(lambda: self.read_payment("pacs.004", None)) is None
        _is_flagged = self.read_bool()
        return text, Link(original_id, return_id, "json" if is_json else "iso20022")

    def read_reference(self, kind: str, transfer_id: str) -> str | None:
        """Return the text of a reference, which for a payment is its `EndToEndId`."""
        if kind == "none":
            return None
        if kind == "text":
            text = self.read_string()
            if remove_summary(text) != text and not text.endswith(f"uetr={transfer_id}]"):
                raise EvidenceError(f"the summary {text!r} lacks the UETR {transfer_id}")
            return remove_summary(text)
        self.record_version(2)
        if kind == "literal":
            return self.read_string()
        end_to_end_id = self.read_payment("pacs.008", transfer_id)
        if kind == "origin":
            self.record_version(3)
            _message_and_content_digests = self.read_bytes(16)
            origin = (self.read_optional(self.read_integer), self.read_bool(), self.read_integer())
            if origin != (None, False, 0):
                self.reject_unsent_value(f"{transfer_id} has the date and flags {origin}")
        return end_to_end_id

    def read_payment(self, expected_type: str, expected_uetr: str | None) -> str:
        """Return the `EndToEndId`. The workload's messages have no other id but the UETR."""
        message_type = self.read_variant(("pacs.008", "pacs.009", "pacs.004"))
        if message_type == "pacs.004":
            self.record_version(4)
        end_to_end_id = self.read_string()
        other_ids = [self.read_optional(self.read_string) for _ in range(2)]
        uetr, _digest = self.read_optional(self.read_id), self.read_bytes(8)
        if (actual := (message_type, *other_ids, uetr)) != (
            expected_type,
            None,
            None,
            expected_uetr,
        ):
            self.reject_unsent_value(f"the {expected_type} {expected_uetr} has {actual}")
        _rejection_code = self.read_optional(self.read_string)
        return end_to_end_id

    def read_request(self) -> Request:
        if (kind := self.read_variant(REQUEST_KINDS)) != "attributed":
            return self.read_operation(kind)
        self.record_version(4)
        _credential, reference = self.read_hash(), self.read_optional(self.read_string)
        return replace(self.read_request(), reference=reference)

    def read_operation(self, kind: str) -> Request:
        match kind:
            case "transfer":
                return self.read_transfer()
            case "open":
                return Request("open", self.read_account(), currency=self.read_currency())
            case "change":
                request_id, account = self.read_id(), self.read_account()
                kind = self.read_variant(STATUS_CHANGES)
                return Request(kind, account, request_id, is_by_operator=self.read_bool())
            case "issue_bulk":
                request_id, currency = self.read_id(), self.read_currency()
                items = self.read_list(lambda: (self.read_account(), self.read_integer()))
                return Request("issue_bulk", id=request_id, currency=currency, items=tuple(items))
            case "administer":
                request_id, _operator = self.read_id(), self.read_hash()
                self.skip_admin_action()
                return Request("administer", id=request_id)
            case "cancel":
                raise EvidenceError("no receipt or proof has a cancellation that was too late")
            case _:
                return Request(
                    kind,
                    id=self.read_id(),
                    account=self.read_account(),
                    amount=self.read_integer(),
                    currency=self.read_currency(),
                )

    def skip_admin_action(self) -> None:
        """Skip one of the actions whose receipts the checker gets."""
        action = ADMIN_ACTIONS[self.read_integer()]
        if action == "set_suspension":
            self.record_version(4)
            _bank, _is_suspended = self.read_integer(), self.read_bool()
            return
        if action != "set_link_settings":
            self.read_optional(self.read_region)
        for _ in range({"set_link_settings": LINK_SETTING_COUNT, "limit_drain": 2}.get(action, 0)):
            self.read_integer()

    def read_request_event(self) -> Event:
        request = self.read_request()
        match self.read_variant(("applied", "hold", "rejection")):
            case "hold":
                return Event("hold", request, sequence=self.read_integer())
            case "rejection":
                return Event("rejection", request, self.read_reason())
            case kind:
                return Event(kind, request)

    def read_event(self) -> DecodedEvent:
        start, transfer_hash, batch_proof = self.offset, None, None
        match self.read_variant(EVENT_KINDS):
            case "request":
                event = self.read_request_event()
            case "decision" | "batched_decision" as kind:
                sequence, transfer_start = self.read_integer(), self.offset
                transfer = self.read_transfer()
                transfer_hash = self.hash_since(transfer_start, TRANSFER_TAG)
                reason = self.read_optional(self.read_reason)
                event = Event("refusal" if reason else "credit", transfer, reason, sequence)
                batch_proof = None if kind == "decision" else self.read_batch_proof()
            case "release":
                event = Event(
                    "release",
                    destination=self.read_region(),
                    sequence=self.read_integer(),
                    count=self.read_integer(),
                )
            case "control" | "skip" as kind:
                raise EvidenceError(f"no receipt or proof has a {kind} event")
            case kind:
                if kind == "cancellation":
                    self.record_version(4)
                sequence, transfer = self.read_integer(), self.read_transfer()
                event = Event(kind, transfer, self.read_reason(), sequence)
        return DecodedEvent(event, self.hash_since(start, EVENT_TAG), transfer_hash, batch_proof)

    def read_batch_proof(self) -> BatchProof:
        offset, run_length, batch_size = (self.read_integer() for _ in range(3))
        self.record_version(4)
        refusals = self.read_list(lambda: (self.read_integer(), self.read_reason()))
        record_hash, hashes = self.read_hash(), self.read_path()
        return BatchProof(offset, run_length, batch_size, refusals, record_hash, hashes)

    def read_step(self) -> Step:
        event, index, event_path = self.read_event(), self.read_integer(), self.read_path()
        [chained] = chain_events(self.read_header(), index, [event])
        return Step(chained, event_path, self.read_path())

    def read_outcome(self) -> OutcomeProof:
        start, first, count = self.offset, self.read_integer(), self.read_integer()
        refusals = dict(self.read_list(lambda: (first + self.read_integer(), self.read_reason())))
        leaf = self.hash_since(start, OUTCOME_PARCEL_TAG)
        index, path = self.read_integer(), self.read_path()
        earlier = self.read_optional(lambda: (self.read_checkpoint(), self.read_path()))
        return OutcomeProof(range(first, first + count), refusals, leaf, index, path, earlier)

    def read_by_currency(
        self, names: Sequence[str], read_field: Callable[[], T]
    ) -> dict[tuple[str, str], T]:
        fields = {}
        for _ in range(self.read_integer()):
            currency = self.read_currency()
            fields.update({(currency, name): read_field() for name in names})
        return fields

    def read_sums(self, read_value: Callable[[], T]) -> T:
        """Read a map or an amount of a head, which its concealed form encodes as one zero byte."""
        start, value = self.offset, read_value()
        self.sum_ranges.append((start, self.offset))
        return value

    def read_channel(self) -> Channel:
        start, holds = self.offset, self.read_tree_head()
        if holds.size in (SALT_MARKER, COMMITMENT_MARKER):
            self.record_version(4)
            self.markers.append((holds.size, start, self.offset))
        outcomes = self.read_tree_head()
        sent_count, resolved_count, decided_count = (self.read_integer() for _ in range(3))
        flows = self.read_sums(lambda: self.read_by_currency(FLOW_NAMES, self.read_tally))
        is_stopped, cancelled = self.read_variant((False, True, None)), {}
        if is_stopped is None:
            self.record_version(4)
            is_stopped = self.read_bool()
            for _ in range(self.read_integer()):
                currency, count = self.read_currency(), self.read_integer()
                cancelled[currency] = count, self.read_sums(self.read_integer)
        counts = sent_count, resolved_count, decided_count
        return Channel(outcomes, *counts, flows, is_stopped, cancelled)

    def read_tally(self) -> tuple[int, int]:
        return self.read_integer(), self.read_integer()

    def read_epochs(self) -> dict[str, int]:
        """Read a summary of readmissions, and return the last epoch of each region in it."""
        self.record_version(4)
        epochs = {}
        for _ in range(self.read_integer()):
            region = self.read_region()
            epochs[region] = self.read_integer()
            _base, _start_height = self.read_tree_head(), self.read_integer()
        self.read_sums(lambda: self.read_by_currency(("shortfall",), self.read_tally))
        self.read_list(lambda: (self.read_region(), self.read_integer()))
        return epochs

    def read_head(self) -> Head:
        start, self.sum_ranges, self.markers = self.offset, [], []
        region, blocks = self.read_region(), self.read_tree_head()
        _time_ms = self.read_integer()
        epochs = {}
        if self.read_integer() == READMISSION_MARKER:
            epochs = self.read_epochs()
            _accounts_height = self.read_integer()
        totals = self.read_sums(lambda: self.read_by_currency(TOTAL_NAMES, self.read_integer))
        channels = dict(zip(self.regions, self.read_list(self.read_channel), strict=True))
        checkpoints, is_concealed = self.read_tree_head(), False
        for marker, first, end in self.markers:
            is_concealed = marker == COMMITMENT_MARKER
            if not is_concealed:
                commitment = self.hash_since(start, HEAD_TAG)
                self.replacements[first] = end, encode_integer(COMMITMENT_MARKER) + commitment
                self.replacements |= {first: (end, b"\0") for first, end in self.sum_ranges}
            elif any(self.data[first:end] != b"\0" for first, end in self.sum_ranges):
                raise EvidenceError(f"the concealed head {blocks.size} of {region} has a sum")
        leaf, signatures = self.hash_since(start, HEAD_TAG), self.read_list(self.read_signature)
        return Head(
            region, blocks, totals, channels, checkpoints, leaf, signatures, is_concealed, epochs
        )

    def read_member(self) -> tuple[int, bytes, bool]:
        replica, key, is_voter = self.read_byte(), self.read_bytes(32), self.read_bool()
        _endpoints = self.read_optional(lambda: [self.read_string() for _ in range(3)])
        return replica, key, is_voter

    def read_member_set(self) -> MemberSet:
        start = self.offset
        return MemberSet(
            region=self.read_region(),
            number=self.read_integer(),
            previous=self.read_hash(),
            height=self.read_integer(),
            keys={i: key for i, key, is_voter in self.read_list(self.read_member) if is_voter},
            hash=self.hash_since(start, MEMBER_SET_TAG),
            signatures=self.read_list(self.read_signature),
        )

    def read_checkpoint(self) -> Checkpoint:
        start = self.offset
        ledger_id = self.read_hash()
        if (names := self.read_list(self.read_string)) != list(self.regions):
            raise EvidenceError(f"the checkpoint has regions {names}, expected {self.regions}")
        number, _term, previous = self.read_integer(), self.read_integer(), self.read_hash()
        _time_ms = self.read_integer()
        cut = self.read_list(lambda: self.read_optional(self.read_head))
        heads = {name: head for name, head in zip(names, cut, strict=True) if head}
        leaf = self.hash_since(start, CHECKPOINT_TAG)
        return Checkpoint(ledger_id, number, previous, heads, leaf)
