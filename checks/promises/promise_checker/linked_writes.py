"""Reads the writes whose transfer id the ledger derives: returns, and later attempts."""

from hashlib import sha256
from typing import NamedTuple
from urllib.parse import urlsplit
from uuid import UUID

from . import iso20022
from .record import Exchange, Json


class LinkedWrite(NamedTuple):
    """One return or attempt in one exchange."""

    exchange: Exchange
    kind: str  # return or attempt
    original_id: str
    name: str  # The `return_id`, or the number of the attempt.
    body: Json
    is_conflict: bool
    transfer_id: str | None  # The transfer whose outcome the reply has.
    code: str | None  # That outcome in a pacs.002.


def derive_attempt_id(first_id: str, number: int) -> str:
    """Return the transfer id of the attempt `number`, from 2, as a version 8 UUID."""
    data = bytearray(sha256(b"attempt" + UUID(first_id).bytes + bytes([number])).digest()[:16])
    data[6], data[8] = data[6] & 0x0F | 0x80, data[8] & 0x3F | 0x80
    return str(UUID(bytes=bytes(data)))


def parse_linked_write(exchange: Exchange) -> LinkedWrite | None:
    """Return the return or attempt in `exchange`, or None for any other request."""
    if exchange.method != "POST":
        return None
    url, body, is_answered = urlsplit(exchange.path), exchange.body, exchange.status == 200
    names: tuple[str, str, str]
    if url.path.endswith("/returns"):
        names = "return", url.path.split("/")[3], body["return_id"]
        transfer_id = exchange.reply["id"] if is_answered else None
        return LinkedWrite(exchange, *names, body, exchange.status == 409, transfer_id, None)
    if url.path != iso20022.PATH:
        return None
    if number := url.query.removeprefix("attempt="):
        [body] = body["items"]
        names = "attempt", body["id"], number
    elif "return_id" in body:
        names = "return", body["original_id"], body["return_id"]
    else:
        return None
    transfer_id, code = iso20022.decode_outcome(exchange.reply) if is_answered else (None, None)
    is_conflict = code == iso20022.DUPLICATE_CODE
    return LinkedWrite(
        exchange, *names, body, is_conflict, None if is_conflict else transfer_id, code
    )
