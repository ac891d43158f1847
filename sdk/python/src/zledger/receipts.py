"""Verifies receipts offline, and keeps them in a file."""

import fcntl
import hashlib
import json
import mmap
import os
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import BinaryIO

from ._batches import compute_event_leaves
from ._encoding import Reader, Tag, compute_range_root, decode_base64
from .errors import InvalidReceiptError
from .events import Event, EventDecoder, read_block_time
from .listings import AuditRecord
from .models import MemberSets, Outcome, Position, Status, Transfer
from .trust_root import Signature, TrustRoot


@dataclass(frozen=True)
class Receipt:
    """Consecutive events, from `first_index`, that `replica` signed as committed in one block."""

    region: str
    height: int
    time: datetime
    replica: int
    first_index: int
    events: list[Event]


@dataclass(frozen=True)
class _Header:
    region: str
    height: int
    time: datetime
    event_count: int
    event_root: bytes


def verify_receipt(encoded: str, trust_root: TrustRoot) -> Receipt:
    """Return the contents of a reply's `receipt`, or raise `InvalidReceiptError`."""
    with decode_base64(encoded, Tag.RECEIPT) as reader:
        header, digest = reader.read_hashed(
            Tag.BLOCK_HEADER, lambda: _read_header(reader, trust_root)
        )
        signature, first_index = Signature.decode(reader), reader.read_integer(32)
        decoder = EventDecoder(reader, trust_root.region_names)
        pairs = reader.read_list(lambda: reader.read_hashed(Tag.EVENT, decoder.read_event))
        proof = reader.read_list(reader.read_hash)
    hashes, events = [it for _, it in pairs], [event for event, _ in pairs]
    leaves = compute_event_leaves(hashes, decoder.decisions, first_index)
    if compute_range_root(leaves, first_index, proof, header.event_count) != header.event_root:
        raise InvalidReceiptError(f"the events are not in block {header.height}")
    trust_root.verify_signature(header.region, header.height, digest, signature)
    return Receipt(
        header.region, header.height, header.time, signature.replica, first_index, events
    )


def _read_header(reader: Reader, trust_root: TrustRoot) -> _Header:
    region, height = reader.read_variant(trust_root.region_names), reader.read_integer()
    _previous, time, _is_sealed = reader.read_hash(), read_block_time(reader), reader.read_boolean()
    return _Header(region, height, time, reader.read_integer(), reader.read_hash())


class ProvenEvents:
    """The events of one reply's receipts."""

    def __init__(
        self, receipts: Iterable[str | None], trust_root: TrustRoot, region: str | None = None
    ) -> None:
        """Verify each of `receipts`, which must be of `region` if the reply's region is known."""
        self._events: dict[tuple[str, int, int], Event] = {}
        for receipt in (verify_receipt(text, trust_root) for text in receipts if text):
            if region not in (None, receipt.region):
                raise InvalidReceiptError(
                    f"a receipt of {receipt.region} is not of region {region}"
                )
            for index, event in enumerate(receipt.events, receipt.first_index):
                if event.is_foreign_to(receipt.region):
                    raise InvalidReceiptError(
                        f"a receipt of {receipt.region} is about an account of another region"
                    )
                self._events[receipt.region, receipt.height, index] = event

    def check_result(
        self, result: Outcome | Transfer | AuditRecord, operation: str, fields: Mapping[str, object]
    ) -> None:
        """Check that the event at the position of `result` has its status and this request.

        A receipt covers only a transfer's first event. The end of a hold needs an inclusion proof.
        """
        event = self.get_event(result.position)
        # A cancellation names only the id of the transfer that its event repeats.
        actual = {"id": event.fields["id"]} if operation == "cancellation" else event.fields
        if (event.operation, actual) != (operation, fields):
            raise InvalidReceiptError(f"the receipt of {result.id} is of another request: {event}")
        is_equal = (result.status, result.reason) == (event.status, event.reason)
        # A hold can have ended since, and a refusal is `held` until its refund is known.
        is_later = event.status is Status.HELD and result.status is not Status.REJECTED
        is_refusal = (event.operation, event.status) == ("transfer", Status.REFUNDED)
        is_earlier = is_refusal and result.status is Status.HELD
        if not (is_equal or is_later or is_earlier):
            raise InvalidReceiptError(f"{result.id} is {result.status}; its receipt has {event}")

    def check_supply_record(self, record: AuditRecord) -> None:
        """Check the request, status and credential of an issuance or a redemption."""
        names = ["id", "currency", "reference"]
        fields = {name: getattr(record, name) for name in names}
        if record.operation == "bulk_issuance":
            fields["items"] = [(item.account, item.amount) for item in record.items]
        else:
            fields |= {"account": record.account, "amount": record.amount}
        self.check_result(record, record.operation, fields)
        if record.credential != (event := self.get_event(record.position)).credential:
            raise InvalidReceiptError(f"the receipt of {record.id} has another sender: {event}")

    def get_event(self, position: Position) -> Event:
        """Return the event at `position`, or raise `InvalidReceiptError`."""
        if event := self._events.get((position.region, position.height, position.index)):
            return event
        raise InvalidReceiptError(f"no receipt covers {position!r}")


class ReceiptFile:
    """Replies as JSON lines, which `zledger audit verify-receipt` reads.

    Any number of threads and processes can append to one file.
    """

    def __init__(self, path: str | PathLike[str]) -> None:
        """Create the file, readable only by its owner, unless it exists."""
        self._path = Path(path).absolute()
        self._member_sets: dict[Path, bytes] = {}
        self._path.touch(mode=0o600)
        self._sync_directory()

    def save_member_sets(self, region: str, number: int, body: bytes) -> None:
        """Keep a reply of `GET /v1/member-sets` next to the file, unless it adds no set.

        `number` does not identify a reply, which also has the sets of other regions. A restored
        region can also reuse it, and the earlier file may be the last proof of the lost receipts.
        """
        path, sets = Path(f"{self._path}.member-sets-{region}-{number}.json"), _list_sets(body)
        if sets:
            with self._open_locked():
                if not (sets <= (saved := _read_sets(path)) or saved <= sets):
                    digest = hashlib.sha256(" ".join(sorted(sets)).encode()).hexdigest()
                    path = path.with_suffix(f".{digest[:16]}.json")
                if not sets <= _read_sets(path):
                    self._replace_file(path, body)
                self._member_sets[path] = path.read_bytes()

    def append_reply(self, body: bytes) -> None:
        """Return once `body` is durable. Files that were moved away are created again."""
        with self._open_locked() as file:
            for path, member_sets in self._member_sets.items():
                if not path.exists():
                    self._replace_file(path, member_sets)
            if size := file.seek(0, os.SEEK_END):
                self._end_last_line(file, size)
            else:
                self._sync_directory()
            file.write(body.replace(b"\n", b"") + b"\n")
            file.flush()
            fcntl.flock(file, fcntl.LOCK_UN)
            os.fsync(file)

    @contextmanager
    def _open_locked(self) -> Iterator[BinaryIO]:
        descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        with os.fdopen(descriptor, "a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            try:
                yield file
            finally:
                # Closing does not unlock a descriptor that a forked process has inherited.
                fcntl.flock(file, fcntl.LOCK_UN)

    def _replace_file(self, path: Path, body: bytes) -> None:
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
            file.write(body)
            file.flush()
            os.fsync(file.fileno())
        Path(file.name).replace(path)
        self._sync_directory()

    def _sync_directory(self) -> None:
        directory = os.open(self._path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

    @staticmethod
    def _end_last_line(file: BinaryIO, size: int) -> None:
        """Remove a torn reply, whose call has not returned, and terminate any other last line.

        A power cut can leave zeros anywhere in that line, and can keep its line end.
        """
        with mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ) as contents:
            start = contents.rfind(b"\n", 0, size - 1) + 1
            text = contents[start:].partition(b"\0")[0]
        if text.endswith(b"\n"):
            return
        if _is_torn_reply(text):
            file.truncate(start)
        else:
            file.truncate(start + len(text))
            file.write(b"\n")


def _is_torn_reply(line: bytes) -> bool:
    """Return whether `line` starts a reply and does not end it."""
    try:
        json.JSONDecoder().raw_decode(line.decode(errors="replace"))
    except ValueError:
        return line[:1] in (b"{", b"")
    return False


def _read_sets(path: Path) -> set[str]:
    return _list_sets(path.read_bytes()) if path.exists() else set()


def _list_sets(body: bytes) -> set[str]:
    """Return no set for a damaged file, so that it is replaced."""
    try:
        return set(MemberSets.model_validate_json(body).sets)
    except ValueError:
        return set()
