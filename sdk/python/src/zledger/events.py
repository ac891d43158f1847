"""The events that a client's receipts contain."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import cast
from uuid import UUID

from ._currencies import CURRENCIES
from ._encoding import Reader
from .errors import InvalidReceiptError
from .models import Iso20022Payment, Status

MAX_MINOR_UNITS = 10**18
ACCOUNT_NUMBER_LIMIT = 10**14
REGION_LIMIT = 8
EPOCH = datetime.fromtimestamp(0, UTC)
REASONS = (
    "insufficient_funds",
    "account_not_found",
    "account_closed",
    "account_frozen",
    "currency_mismatch",
    "deadline_expired",
    "account_not_empty",
    "supply_cap_exceeded",
)
MESSAGE_TYPES = ("pacs.008", "pacs.009")

Fields = dict[str, object]


@dataclass(frozen=True)
class Event:
    """A request with its result, or another region's transfer with this region's decision."""

    operation: str
    """`transfer`, `open`, `freeze`, `unfreeze`, `close`, `issuance`, `redemption` or
    `bulk_issuance`."""
    fields: Mapping[str, object]
    """The request's fields, with the names and types of its model."""
    status: Status
    reason: str | None
    payment: Iso20022Payment | None = None
    """The ids of an ISO 20022 payment, from protocol version 2."""
    is_decision: bool = False
    """Whether the transfer's destination recorded this, and not its source."""

    def is_foreign_to(self, region: str) -> bool:
        """Return whether the event is about an account that `region` does not hold."""
        if self.operation == "bulk_issuance":
            accounts = [it for it, _ in cast("list[tuple[str, Decimal]]", self.fields["items"])]
        else:
            side = "credit_account" if self.is_decision else "debit_account"
            name = {"transfer": side, "open": "id"}.get(self.operation, "account")
            accounts = [str(self.fields[name])]
        return any(not account.startswith(f"{region}:") for account in accounts)


class EventDecoder:
    """Reads events from `reader`."""

    def __init__(self, reader: Reader, region_names: Sequence[str]) -> None:
        """Name the regions of accounts with `region_names`."""
        self._reader = reader
        self._region_names = region_names
        self._payment: Iso20022Payment | None = None

    def read_event(self) -> Event:
        """Read a `Request` or a `Decision`. No reply has a receipt for any other event."""
        self._payment = None
        event = self._reader.read_variant((self._read_request_event, self._read_decision))()
        return replace(event, payment=self._payment) if self._payment else event

    def _read_request_event(self) -> Event:
        readers: Sequence[Callable[[], tuple[str, Fields]]] = (
            lambda: ("transfer", self._read_transfer()),
            lambda: ("open", {"id": self._read_account(), "currency": self._read_currency()[0]}),
            self._read_status_change,
            lambda: ("issuance", self._read_supply_change()),
            lambda: ("redemption", self._read_supply_change()),
            lambda: ("bulk_issuance", self._read_bulk_issuance()),
        )
        operation, fields = self._reader.read_variant(readers)()
        status = self._reader.read_variant((Status.SETTLED, Status.HELD, Status.REJECTED))
        if status is Status.HELD:
            self._reader.read_integer()
        reason = self._read_reason() if status is Status.REJECTED else None
        return Event(operation, fields, status, reason)

    def _read_decision(self) -> Event:
        self._reader.read_integer()
        fields, refusal = self._read_transfer(), self._reader.read_optional(self._read_reason)
        status = Status.REFUNDED if refusal else Status.SETTLED
        return Event("transfer", fields, status, refusal, is_decision=True)

    def _read_transfer(self) -> Fields:
        return {
            "id": self._read_id(),
            "debit_account": self._read_account(),
            "credit_account": self._read_account(),
            **self._read_money(),
            "reference": self._read_reference(),
            "deadline": self._reader.read_optional(lambda: read_time(self._reader)),
        }

    def _read_reference(self) -> str | None:
        """Return the text of a reference, which for a payment is its `EndToEndId`."""
        reader = self._reader
        kind = reader.read_variant((None, "text", "payment", "literal", "payment_with_origin"))
        if kind in ("payment", "literal"):
            reader.raise_version(2)
        if kind in (None, "text", "literal"):
            return reader.read_text() if kind else None
        message_type, end_to_end_id = reader.read_variant(MESSAGE_TYPES), reader.read_text()
        self._payment = Iso20022Payment(
            message_type=message_type,
            end_to_end_id=end_to_end_id,
            instruction_id=reader.read_optional(reader.read_text),
            transaction_id=reader.read_optional(reader.read_text),
            uetr=reader.read_optional(self._read_id),
            rejection_code=self._read_rejection_code(),
        )
        if kind == "payment_with_origin":
            reader.raise_version(3)
            _message_digest = reader.read_bytes(8)
            _content_digest = reader.read_bytes(8)
            _settlement_day = reader.read_optional(reader.read_integer)
            _is_flagged = reader.read_boolean()
            _sibling_count = reader.read_integer()
        return end_to_end_id

    def _read_rejection_code(self) -> str | None:
        _digest = self._reader.read_bytes(8)
        return self._reader.read_optional(self._reader.read_text)

    def _read_status_change(self) -> tuple[str, Fields]:
        fields: Fields = {"id": self._read_id(), "account": self._read_account()}
        action = self._reader.read_variant(("freeze", "unfreeze", "close"))
        self._reader.read_boolean()
        return action, fields

    def _read_supply_change(self) -> Fields:
        return {"id": self._read_id(), "account": self._read_account(), **self._read_money()}

    def _read_bulk_issuance(self) -> Fields:
        identifier, (code, decimal_count) = self._read_id(), self._read_currency()
        items = self._reader.read_list(
            lambda: (self._read_account(), Decimal(f"{self._read_minor_units()}E-{decimal_count}"))
        )
        return {"id": identifier, "currency": code, "items": items}

    def _read_money(self) -> Fields:
        minor_units, (code, decimal_count) = self._read_minor_units(), self._read_currency()
        # Unlike arithmetic, construction is exact in any decimal context.
        return {"amount": Decimal(f"{minor_units}E-{decimal_count}"), "currency": code}

    def _read_minor_units(self) -> int:
        if not 1 <= (minor_units := self._reader.read_integer()) <= MAX_MINOR_UNITS:
            raise InvalidReceiptError(f"the amount {minor_units} is out of range")
        return minor_units

    def _read_currency(self) -> tuple[str, int]:
        if (number := self._reader.read_integer(16)) not in CURRENCIES:
            raise InvalidReceiptError(f"the currency table has no number {number}")
        return CURRENCIES[number]

    def _read_account(self) -> str:
        bank, region = divmod(self._reader.read_integer(32), REGION_LIMIT)
        number = self._reader.read_integer()
        if region >= len(self._region_names) or number >= ACCOUNT_NUMBER_LIMIT:
            raise InvalidReceiptError(f"the account {region}:{bank}:{number} is out of range")
        return f"{self._region_names[region]}:{bank}:{number}"

    def _read_id(self) -> UUID:
        return UUID(bytes=self._reader.read_bytes(16))

    def _read_reason(self) -> str:
        return self._reader.read_variant(REASONS)


def read_time(reader: Reader) -> datetime:
    """Read Unix milliseconds."""
    return EPOCH + timedelta(milliseconds=reader.read_integer())


def read_block_time(reader: Reader) -> datetime:
    """Read a block's time, whose bits from 48 on count the region's time resets."""
    return EPOCH + timedelta(milliseconds=reader.read_integer() % 2**48)
