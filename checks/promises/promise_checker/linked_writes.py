"""Reads the returns, whose transfer id the ledger derives."""

from typing import NamedTuple
from urllib.parse import urlsplit

from . import iso20022
from .record import Exchange, Json


class LinkedWrite(NamedTuple):
    """One return in one exchange."""

    exchange: Exchange
    original_id: str
    return_id: str
    body: Json
    is_conflict: bool
    transfer_id: str | None  # The transfer whose outcome the reply has.
    code: str | None  # That outcome in a pacs.002.


def parse_linked_write(exchange: Exchange) -> LinkedWrite | None:
    """Return the return in `exchange`, or None for any other request."""
    if exchange.method != "POST":
        return None
    url, body, is_answered = urlsplit(exchange.path), exchange.body, exchange.status == 200
    if url.path.endswith("/returns"):
        names = url.path.split("/")[3], body["return_id"]
        transfer_id = exchange.reply["id"] if is_answered else None
        return LinkedWrite(exchange, *names, body, exchange.status == 409, transfer_id, None)
    if url.path != iso20022.PATH or "return_id" not in body:
        return None
    names = body["original_id"], body["return_id"]
    transfer_id, code = iso20022.decode_outcome(exchange.reply) if is_answered else (None, None)
    is_conflict = code == iso20022.DUPLICATE_CODE
    return LinkedWrite(
        exchange, *names, body, is_conflict, None if is_conflict else transfer_id, code
    )
