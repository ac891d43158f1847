"""The events that a client's receipts contain."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import cast
from uuid import UUID

from ._batches import BATCH_VERSION, BatchProof, Decision
from ._currencies import CURRENCIES
from ._encoding import Reader, Tag
from .errors import InvalidReceiptError
from .models import Iso20022Payment, ReturnLink, Status

MAX_MINOR_UNITS = 10**18
ACCOUNT_NUMBER_LIMIT = 10**14
REGION_LIMIT = 8
EPOCH = datetime.fromtimestamp(0, UTC)
# Each reason with the version that introduced it, in the order of their numbers.
REASON_VERSIONS = {
    "insufficient_funds": 1,
    "account_not_found": 1,
    "account_closed": 1,
    "account_frozen": 1,
    "currency_mismatch": 1,
    "deadline_expired": 1,
    "account_not_empty": 1,
    "supply_cap_exceeded": 1,
    "invalid_command": 1,
    "credential_revoked": 1,
    "self_revocation": 1,
    "role_mismatch": 1,
    "bank_not_found": 1,
    "identifier_in_use": 1,
    "home_region_mismatch": 1,
    "channel_stopped": 3,
    "cancelled": 4,
    "too_late": 4,
    "bank_suspended": 4,
    "exceeds_original": 4,
    "approval_required": 4,
}
REASONS = tuple(REASON_VERSIONS)
MESSAGE_TYPES = ("pacs.008", "pacs.009", "pacs.004")
COMMAND_OPERATIONS = (
    *("change_directory", "suspend_bank", "resume_bank", "set_approval_threshold"),
    *("approve_issuance", "approve_redemption", "approve_threshold", "approve_directory"),
)

Fields = dict[str, object]
RequestReaders = Mapping[int, Callable[[], tuple[str, Fields]]]


@dataclass(frozen=True)
class Event:
    """A request with its result, a decision on another region's transfer, or a cancellation."""

    operation: str
    """`transfer`, `open`, `freeze`, `unfreeze`, `close`, `issuance`, `redemption`,
    `bulk_issuance`, `cancellation`, `suspend_bank`, `resume_bank` or `change_directory`."""
    fields: Mapping[str, object]
    """The request's fields, with the names and types of its model."""
    status: Status
    reason: str | None
    payment: Iso20022Payment | None = None
    """The ids of an ISO 20022 payment, from protocol version 2."""
    is_decision: bool = False
    """Whether the transfer's destination recorded this, and not its source."""
    return_of: ReturnLink | None = None
    credential: str | None = None
    """The id of the sender's credential, if the request records it."""

    def is_foreign_to(self, region: str) -> bool:
        """Return whether the event is about an account that `region` does not hold."""
        if self.operation in COMMAND_OPERATIONS:
            return False
        if self.operation == "bulk_issuance":
            accounts = [it for it, _ in cast("list[tuple[str, Decimal]]", self.fields["items"])]
        else:
            side = "credit_account" if self.is_decision else "debit_account"
            names = {"transfer": side, "cancellation": side, "open": "id"}
            accounts = [str(self.fields[names.get(self.operation, "account")])]
        return any(not account.startswith(f"{region}:") for account in accounts)


def _convert_amount(minor_units: int, decimal_count: int) -> Decimal:
    # Unlike arithmetic, construction is exact in any decimal context.
    return Decimal(f"{minor_units}E-{decimal_count}")


class EventDecoder:
    """Reads events from `reader`."""

    def __init__(self, reader: Reader, region_names: Sequence[str]) -> None:
        """Name the regions of accounts with `region_names`."""
        self._reader = reader
        self._region_names = region_names
        self._payment: Iso20022Payment | None = None
        self._return_link: ReturnLink | None = None
        self._credential: str | None = None
        self.decisions: list[Decision | None] = []
        """For each event so far, what a shared leaf covers of it, if it is a decision."""

    def read_event(self) -> Event:
        """Read a request, a decision or a cancellation. No reply has a receipt for another."""
        self._payment = self._return_link = self._credential = None
        self.decisions.append(None)
        readers: Mapping[int, Callable[[], Event]] = {
            0: self._read_request_event,
            1: lambda: self._read_decision(has_proof=False),
            5: self._read_cancellation,
            7: lambda: self._read_decision(has_proof=True),
        }
        event = self._reader.read_variant(readers)()
        if self._payment or self._return_link:
            return replace(event, payment=self._payment, return_of=self._return_link)
        return event

    def _read_request_event(self) -> Event:
        readers: RequestReaders = {
            0: lambda: ("transfer", self._read_transfer()),
            1: lambda: ("open", {"id": self._read_account(), "currency": self._read_currency()[0]}),
            **self._list_operation_readers(None),
            6: self._read_command,
            8: self._read_attributed_request,
        }
        operation, fields = self._reader.read_variant(readers)()
        status = self._reader.read_variant((Status.SETTLED, Status.HELD, Status.REJECTED))
        if status is Status.HELD:
            self._reader.read_integer()
        reason = self._read_reason() if status is Status.REJECTED else None
        return Event(operation, fields, status, reason, credential=self._credential)

    def _read_command(self) -> tuple[str, Fields]:
        """Read an administration command of a type that the client sends."""
        command_id, self._credential = self._read_id(), self._reader.read_bytes(32).hex()
        readers: RequestReaders = {
            5: lambda: ("change_directory", self._read_directory_changes()),
            14: self._read_suspension,
            20: self._read_approval,
            21: lambda: ("set_approval_threshold", self._read_threshold()),
        }
        operation, fields = self._reader.read_variant(readers)()
        return operation, {"id": command_id, **fields}

    def _read_directory_changes(self) -> Fields:
        def read_change() -> Fields:
            name = self._reader.read_variant({3: "set_settlement_account"})
            return {name: {"account": self._read_account(), "currency": self._read_currency()[0]}}

        return {"changes": self._reader.read_list(read_change)}

    def _read_suspension(self) -> tuple[str, Fields]:
        self._reader.raise_version(4)
        fields: Fields = {"bank": self._reader.read_integer(16)}
        return "suspend_bank" if self._reader.read_boolean() else "resume_bank", fields

    def _read_approval(self) -> tuple[str, Fields]:
        self._reader.raise_version(4)
        readers: RequestReaders = {
            0: lambda: ("approve_issuance", self._read_issuance_items()),
            1: lambda: ("approve_redemption", self._read_approved_redemption()),
            2: lambda: ("approve_threshold", self._read_threshold()),
            3: lambda: ("approve_directory", self._read_approved_changes()),
        }
        return self._reader.read_variant(readers)()

    def _read_approved_changes(self) -> Fields:
        self._reader.raise_version(5)
        return self._read_directory_changes()

    def _read_approved_redemption(self) -> Fields:
        code, decimal_count = self._read_currency()
        account, amount = self._read_item(decimal_count)
        return {"account": account, "amount": amount, "currency": code}

    def _read_threshold(self) -> Fields:
        self._reader.raise_version(4)
        code, decimal_count = self._read_currency()
        minor_units = self._reader.read_optional(self._reader.read_integer)
        amount = None if minor_units is None else Decimal(f"{minor_units}E-{decimal_count}")
        return {"currency": code, "amount": amount}

    def _read_attributed_request(self) -> tuple[str, Fields]:
        self._reader.raise_version(4)
        self._credential = self._reader.read_bytes(32).hex()
        reference = self._reader.read_optional(self._reader.read_text)
        return self._reader.read_variant(self._list_operation_readers(reference))()

    def _list_operation_readers(self, reference: str | None) -> RequestReaders:
        fields: Fields = {"reference": reference}
        return {
            2: self._read_status_change,
            3: lambda: ("issuance", self._read_supply_change() | fields),
            4: lambda: ("redemption", self._read_supply_change() | fields),
            5: lambda: ("bulk_issuance", self._read_bulk_issuance() | fields),
        }

    def _read_decision(self, *, has_proof: bool) -> Event:
        sequence = self._reader.read_integer()
        fields, transfer_hash = self._reader.read_hashed(Tag.TRANSFER, self._read_transfer)
        refusal = self._reader.read_optional(self._read_reason)
        reason_number = REASONS.index(refusal) if refusal else None
        proof = self._read_batch_proof() if has_proof else None
        self.decisions[-1] = Decision(sequence, transfer_hash, reason_number, proof)
        status = Status.REFUNDED if refusal else Status.SETTLED
        return Event("transfer", fields, status, refusal, is_decision=True)

    def _read_batch_proof(self) -> BatchProof:
        reader = self._reader
        reader.raise_version(BATCH_VERSION)
        return BatchProof(
            offset=reader.read_integer(32),
            run_length=reader.read_integer(32),
            batch_size=reader.read_integer(32),
            refusals=reader.read_list(
                lambda: (reader.read_integer(32), REASONS.index(self._read_reason()))
            ),
            record_hash=reader.read_hash(),
            hashes=reader.read_list(reader.read_hash),
        )

    def _read_cancellation(self) -> Event:
        self._reader.raise_version(4)
        self._reader.read_integer()
        return Event("cancellation", self._read_transfer(), Status.REFUNDED, self._read_reason())

    def _read_transfer(self) -> Fields:
        return {
            "id": self._read_id(),
            "debit_account": self._read_account(),
            "credit_account": self._read_account(),
            "amount": _convert_amount(self._read_minor_units(), (unit := self._read_currency())[1]),
            "currency": unit[0],
            **self._read_reference(decimal_count=unit[1]),
            "deadline": self._reader.read_optional(lambda: read_time(self._reader)),
        }

    def _read_reference(self, decimal_count: int) -> Fields:
        """Return the details, the floor, and the text: for a payment, its `EndToEndId`."""
        reader, min_available = self._reader, None

        def read_floor() -> str | None:
            nonlocal min_available
            min_available = _convert_amount(self._read_minor_units(), decimal_count)
            return reader.read_optional(reader.read_text)

        bases: dict[int, tuple[int, Callable[[], str | None]]] = {
            0: (1, lambda: None),
            1: (1, reader.read_text),
            2: (2, self._read_payment),
            3: (2, reader.read_text),
            4: (3, self._read_payment_with_origin),
            5: (4, self._read_return),
            8: (4, read_floor),
        }
        details, base = None, reader.read_variant({**bases, 6: None})
        if base is None:
            reader.raise_version(4)
            details, base = reader.read_details(), reader.read_variant(bases)
        version, read_base = base
        reader.raise_version(version)
        text = read_base()
        return {"reference": text, "details": details, "min_available": min_available}

    def _read_return(self) -> str | None:
        reader = self._reader
        original_id = self._read_id()
        _height, _index = reader.read_integer(), reader.read_integer(32)
        number, _returnable_amount = reader.read_byte(), reader.read_integer()
        self._return_link = ReturnLink(
            original_id=original_id,
            number=number,
            return_id=reader.read_text(),
            reason_code=reader.read_optional(reader.read_text),
        )
        text = reader.read_optional(reader.read_text)
        reader.read_optional(self._read_payment)
        _is_flagged = reader.read_boolean()
        return text

    def _read_payment(self) -> str:
        reader = self._reader
        message_type, end_to_end_id = reader.read_variant(MESSAGE_TYPES), reader.read_text()
        if message_type == "pacs.004":
            reader.raise_version(4)
        self._payment = Iso20022Payment(
            message_type=message_type,
            end_to_end_id=end_to_end_id or None,
            instruction_id=reader.read_optional(reader.read_text),
            transaction_id=reader.read_optional(reader.read_text),
            uetr=reader.read_optional(self._read_id),
            rejection_code=self._read_rejection_code(),
        )
        return end_to_end_id

    def _read_payment_with_origin(self) -> str:
        reader, end_to_end_id = self._reader, self._read_payment()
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
        return {"id": self._read_id(), **self._read_issuance_items()}

    def _read_issuance_items(self) -> Fields:
        code, decimal_count = self._read_currency()
        items = self._reader.read_list(lambda: self._read_item(decimal_count))
        return {"currency": code, "items": items}

    def _read_item(self, decimal_count: int) -> tuple[str, Decimal]:
        return self._read_account(), Decimal(f"{self._read_minor_units()}E-{decimal_count}")

    def _read_money(self) -> Fields:
        minor_units, (code, decimal_count) = self._read_minor_units(), self._read_currency()
        return {"amount": _convert_amount(minor_units, decimal_count), "currency": code}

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
        reason = self._reader.read_variant(REASONS)
        self._reader.raise_version(REASON_VERSIONS[reason])
        return reason


def read_time(reader: Reader) -> datetime:
    """Read Unix milliseconds."""
    return EPOCH + timedelta(milliseconds=reader.read_integer())


def read_block_time(reader: Reader) -> datetime:
    """Read a block's time, whose bits from 48 on count the region's time resets."""
    return EPOCH + timedelta(milliseconds=reader.read_integer() % 2**48)
