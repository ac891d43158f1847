"""The canonical encoding and the RFC 6962 trees of docs/formats.md."""

import base64
import hashlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from enum import IntEnum
from typing import TypeVar

from .errors import InvalidReceiptError

FIRST_VERSION = 1
LATEST_VERSION = 5
HASH_BYTES = 32
SALT_BYTES = 16
DIGEST_VARIANT = 7
CONTINUATION_BIT = 0x80

Item = TypeVar("Item")


class Tag(IntEnum):
    GENESIS = 1
    EVENT = 4
    BLOCK_HEADER = 5
    RECEIPT = 10
    SIGNED_DIGEST = 12
    DECISION_BATCH = 26
    TRANSFER = 27
    MEMBER_SET = 70
    ENDORSED_MEMBER_SET = 71

    def encode_prefix(self, version: int = FIRST_VERSION) -> bytes:
        return bytes([self, version])


class Reader:
    """Decodes values, and refuses every encoding but the canonical one."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0
        self.version = FIRST_VERSION
        # The ranges that are hashed in another form, in order: the start, the end and that form.
        self._replacements: list[tuple[int, int, bytes]] = []

    def raise_version(self, version: int) -> None:
        """Record that the value being read has a variant which `version` introduced."""
        self.version = max(self.version, version)

    def read_bytes(self, count: int) -> bytes:
        start, self._offset = self._offset, self._offset + count
        if self._offset > len(self._data):
            raise InvalidReceiptError(f"the value at offset {start} is truncated")
        return self._data[start : self._offset]

    def read_byte(self) -> int:
        return self.read_bytes(1)[0]

    def read_hash(self) -> bytes:
        return self.read_bytes(HASH_BYTES)

    def read_integer(self, bit_count: int = 64) -> int:
        value = 0
        for shift in range(0, bit_count, 7):
            byte = self.read_byte()
            value |= byte % CONTINUATION_BIT << shift
            if byte < CONTINUATION_BIT:
                if (byte or not shift) and not value >> bit_count:
                    return value
                break
        raise InvalidReceiptError(f"the integer before offset {self._offset} is not canonical")

    def read_variant(self, variants: Sequence[Item] | Mapping[int, Item]) -> Item:
        index = self.read_integer(32)
        try:
            return variants[index]
        except LookupError:
            message = f"unsupported variant {index} before offset {self._offset}"
            raise InvalidReceiptError(message) from None

    def read_boolean(self) -> bool:
        return self.read_variant((False, True))

    def read_text(self) -> str:
        return self.read_bytes(self.read_integer()).decode()

    def read_optional(self, read_item: Callable[[], Item]) -> Item | None:
        return read_item() if self.read_boolean() else None

    def read_list(self, read_item: Callable[[], Item]) -> list[Item]:
        return [read_item() for _ in range(self.read_integer())]

    def read_hashed(self, tag: Tag, read_item: Callable[[], Item]) -> tuple[Item, bytes]:
        """Return a nested value and its hash."""
        start, outer_version, self.version = self._offset, self.version, FIRST_VERSION
        earlier_count = len(self._replacements)
        item, fields = read_item(), b""
        for first, end, replacement in self._replacements[earlier_count:]:
            fields, start = fields + self._data[start:first] + replacement, end
        digest = hash_value(tag, fields + self._data[start : self._offset], self.version)
        self.raise_version(outer_version)
        return item, digest

    def read_details(self) -> str:
        """Read the salt and the text after a variant. A hash covers their digest instead."""
        start, salt, text = self._offset - 1, self.read_bytes(SALT_BYTES), self.read_text()
        digest = hashlib.sha256(b"\0" + salt + text.encode()).digest()
        self._replacements.append((start, self._offset, bytes([DIGEST_VARIANT]) + digest))
        return text

    def read_prefix(self, tag: Tag) -> int:
        """Return the version that a top-level value states."""
        actual_tag, version = self.read_bytes(2)
        if actual_tag != tag:
            raise InvalidReceiptError(f"the tag is {actual_tag}; expected {tag.value}")
        if version > LATEST_VERSION:
            raise InvalidReceiptError(
                f"protocol version {version} needs a later release of the SDK"
            )
        return version

    def check_end(self, stated_version: int) -> None:
        if stated_version != self.version:
            raise InvalidReceiptError(f"the version is {stated_version}; expected {self.version}")
        if self._offset < len(self._data):
            raise InvalidReceiptError(f"bytes follow the last field, at offset {self._offset}")


@contextmanager
def decode_base64(encoded: str, tag: Tag) -> Iterator[Reader]:
    """Provide a reader of a top-level value's fields, all of which the block must read."""
    try:
        reader = Reader(base64.b64decode(encoded, validate=True))
        version = reader.read_prefix(tag)
        yield reader
        reader.check_end(version)
    except (ValueError, OverflowError) as error:
        raise InvalidReceiptError(f"malformed {tag.name.lower()}: {error}") from error


def encode_integer(value: int) -> bytes:
    encoded = bytearray()
    while value >= CONTINUATION_BIT:
        encoded.append(value % CONTINUATION_BIT | CONTINUATION_BIT)
        value >>= 7
    return bytes([*encoded, value])


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_integer(len(items)) + b"".join(items)


def hash_value(tag: Tag, fields: bytes, version: int = FIRST_VERSION) -> bytes:
    return hashlib.sha256(b"\0" + tag.encode_prefix(version) + fields).digest()


def compute_range_root(
    leaves: Sequence[bytes], first_index: int, proof: Sequence[bytes], size: int
) -> bytes:
    """Return the root of the tree of `size` that has `leaves` from `first_index`."""
    end_index, hashes = first_index + len(leaves), iter(proof)
    if not first_index < end_index <= size:
        raise InvalidReceiptError(f"events {first_index} to {end_index} are not a range of {size}")

    def take_hash() -> bytes:
        if (digest := next(hashes, None)) is None:
            raise InvalidReceiptError("the proof has too few hashes")
        return digest

    def reconstruct(start: int, end: int) -> bytes:
        if end - start == 1:
            return leaves[start - first_index]
        middle = start + (1 << (end - start - 1).bit_length() - 1)
        if end_index <= middle:
            left, right = reconstruct(start, middle), take_hash()
        elif first_index >= middle:
            right, left = reconstruct(middle, end), take_hash()
        else:
            left, right = reconstruct(start, middle), reconstruct(middle, end)
        return hashlib.sha256(b"\1" + left + right).digest()

    root = reconstruct(0, size)
    if next(hashes, None) is not None:
        raise InvalidReceiptError("the proof has too many hashes")
    return root
