"""Verifies receipts offline, and keeps them in a file."""

import base64
import fcntl
import mmap
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import BinaryIO

from ._encoding import Reader, Tag, compute_range_root
from .errors import InvalidReceiptError
from .events import Event, EventDecoder, read_time
from .models import Outcome, Position, Status, Transfer
from .trust_root import TrustRoot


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
    try:
        return _read_receipt(Reader(base64.b64decode(encoded, validate=True)), trust_root)
    except (ValueError, OverflowError) as error:
        raise InvalidReceiptError(f"the receipt is malformed: {error}") from error


def _read_receipt(reader: Reader, trust_root: TrustRoot) -> Receipt:
    reader.check_prefix(Tag.RECEIPT)
    header, digest = reader.read_hashed(Tag.BLOCK_HEADER, lambda: _read_header(reader, trust_root))
    replica = trust_root.verify_signature(reader, header.region, digest)
    first_index, decoder = reader.read_integer(32), EventDecoder(reader, trust_root.region_names)
    pairs = reader.read_list(lambda: reader.read_hashed(Tag.EVENT, decoder.read_event))
    proof = reader.read_list(reader.read_hash)
    reader.check_end()
    leaves, events = [leaf for _, leaf in pairs], [event for event, _ in pairs]
    if compute_range_root(leaves, first_index, proof, header.event_count) != header.event_root:
        raise InvalidReceiptError(f"the events are not in block {header.height}")
    return Receipt(header.region, header.height, header.time, replica, first_index, events)


def _read_header(reader: Reader, trust_root: TrustRoot) -> _Header:
    region, height = reader.read_variant(trust_root.region_names), reader.read_integer()
    _previous, time, _is_sealed = reader.read_hash(), read_time(reader), reader.read_boolean()
    return _Header(region, height, time, reader.read_integer(), reader.read_hash())


class ProvenEvents:
    """The events of one reply's receipts."""

    def __init__(self, receipts: Iterable[str | None], trust_root: TrustRoot) -> None:
        """Verify each of `receipts`."""
        self._events = {
            (receipt.region, receipt.height, index): event
            for receipt in (verify_receipt(text, trust_root) for text in receipts if text)
            for index, event in enumerate(receipt.events, receipt.first_index)
        }

    def check_result(
        self, result: Outcome | Transfer, operation: str, fields: Mapping[str, object]
    ) -> None:
        """Check that the event at the position of `result` has its status and this request.

        A receipt covers only a transfer's first event. The end of a hold needs an inclusion proof.
        """
        event = self._get_event(result.position)
        if (event.operation, event.fields) != (operation, fields):
            raise InvalidReceiptError(f"the receipt of {result.id} is of another request: {event}")
        is_equal = (result.status, result.reason) == (event.status, event.reason)
        # A hold can have ended since, and a refusal is `held` until its refund is known.
        is_later = event.status is Status.HELD and result.status is not Status.REJECTED
        is_earlier = event.status is Status.REFUNDED and result.status is Status.HELD
        if not (is_equal or is_later or is_earlier):
            raise InvalidReceiptError(f"{result.id} is {result.status}; its receipt has {event}")

    def _get_event(self, position: Position) -> Event:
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
        self._path.touch(mode=0o600)
        directory = os.open(self._path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

    def append_reply(self, body: bytes) -> None:
        """Return once `body` is durable."""
        with self._path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            self._remove_torn_line(file)
            file.write(body.replace(b"\n", b"") + b"\n")
            file.flush()
            fcntl.flock(file, fcntl.LOCK_UN)
            os.fsync(file)

    @staticmethod
    def _remove_torn_line(file: BinaryIO) -> None:
        """Seek to the end of the last whole line. The call that tore a line has not returned."""
        if size := file.seek(0, os.SEEK_END):
            with mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ) as contents:
                end = contents.rfind(b"\n") + 1
                is_torn = end < size
            if is_torn:
                file.truncate(file.seek(end))
