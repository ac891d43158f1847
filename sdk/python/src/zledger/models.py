"""The documents of the API. Amounts are `Decimal`, and times are aware `datetime`."""

from decimal import Decimal
from enum import StrEnum
from typing import Annotated, Literal
from uuid import UUID

from pydantic import (
    AfterValidator,
    AwareDatetime,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    PlainSerializer,
)


def _refuse_float(value: object) -> object:
    if isinstance(value, float):
        raise ValueError(f"the float {value!r} is inexact; pass a Decimal")  # noqa: TRY004
    return value


def _format_amount(amount: Decimal) -> str:
    """Omit trailing zeros, which arithmetic adds and the API counts as decimals."""
    text = f"{amount:f}"
    return text.rstrip("0").removesuffix(".") if "." in text else text


Amount = Annotated[
    Decimal, BeforeValidator(_refuse_float), PlainSerializer(lambda amount: f"{amount:f}")
]
RequestAmount = Annotated[Decimal, BeforeValidator(_refuse_float), PlainSerializer(_format_amount)]
AccountId = Annotated[str, Field(pattern=r"^[^:/?#%]+:[0-9]+:[0-9]+$")]
Deadline = Annotated[
    AwareDatetime,
    AfterValidator(lambda time: time.replace(microsecond=time.microsecond // 1000 * 1000)),
]
AccountAction = Literal["freeze", "unfreeze", "close"]


class Request(BaseModel):
    """A request document. An unknown field is an error, so that no misspelling is ignored."""

    model_config = ConfigDict(frozen=True, extra="forbid")


class Reply(BaseModel):
    """A reply document. An unknown field is ignored, so that a newer server works."""

    model_config = ConfigDict(frozen=True)


class OpenAccountRequest(Request):
    """A request to open the account `id`, which is `REGION:BANK:NUMBER`."""

    id: AccountId
    currency: str


class CancellationRequest(Request):
    """A request to cancel the transfer `id`."""

    id: UUID


class TransferRequest(Request):
    """A request to move money. Store `id` before sending: it is the idempotency key."""

    id: UUID
    debit_account: AccountId
    credit_account: AccountId
    amount: RequestAmount
    currency: str
    reference: str | None = None
    details: str | None = None
    """Party and remittance data for the receiving bank, of at most 4,096 bytes."""
    min_available: RequestAmount | None = None
    """Rejects the transfer if less would remain available. The receiving bank can read it."""
    deadline: Deadline | None = None
    """The time after which the credit account's region refuses the credit, in milliseconds."""


class ReturnRequest(Request):
    """A request to pay a transfer back. `return_id` is its key among that transfer's returns."""

    return_id: str
    amount: RequestAmount
    currency: str
    reason_code: str | None = None
    """An ISO 20022 return reason, such as `AC04`."""
    reference: str | None = None


class SupplyRequest(Request):
    """The treasury's request to issue or redeem money."""

    id: UUID
    account: AccountId
    amount: RequestAmount
    currency: str
    reference: str | None = None


class Status(StrEnum):
    """The status of a write. Only `HELD` can change."""

    SETTLED = "settled"
    HELD = "held"
    REFUNDED = "refunded"
    REJECTED = "rejected"


class Position(Reply):
    """The position of an event in its region's chain."""

    region: str
    height: int
    index: int


class Outcome(Reply):
    """The recorded result of a write. `id` is the request's, or the account's."""

    id: str
    status: Status
    reason: str | None = None
    position: Position
    receipt: str | None = Field(default=None, repr=False)
    """Absent in a batch, whose results share receipts."""


class Problem(Reply):
    """An RFC 9457 problem document."""

    status: int
    code: str
    detail: str
    field: str | None = None
    value: str | None = None
    checkpoint: int | None = None
    limit: str | None = None
    """For a 429 at one of the bank's limits, its name, such as `write_burst`."""
    retry_after_seconds: int | None = None

    def __str__(self) -> str:
        """Name the code, the offending input and the cause."""
        subject = f"{self.field} = {self.value!r}: " if self.field else ""
        return f"{self.code} (HTTP {self.status}): {subject}{self.detail}"


class FailedItem(Reply):
    """A batch item whose id was already used with other content."""

    id: str
    error: Problem


class BatchReply(Reply):
    """One result for each item of a batch, and the receipts that cover them."""

    results: list[Annotated[Outcome | FailedItem, Field(union_mode="left_to_right")]]
    receipts: list[str] = []


class Iso20022Payment(Reply):
    """The ids that an ISO 20022 message gave a transfer."""

    message_type: str
    end_to_end_id: str | None = None
    instruction_id: str | None = None
    transaction_id: str | None = None
    uetr: UUID | None = None
    rejection_code: str | None = None


class ReturnLink(Reply):
    """What links a return to its original."""

    original_id: UUID
    number: int
    return_id: str
    reason_code: str | None = None


class Transfer(Reply):
    """A recorded transfer with its current status."""

    id: UUID
    debit_account: str
    credit_account: str
    amount: Amount
    currency: str
    reference: str | None = None
    details: str | None = None
    """The sender's data. For an ISO 20022 payment, its message with only this transaction."""
    iso20022: Iso20022Payment | None = None
    return_of: ReturnLink | None = None
    min_available: Amount | None = None
    deadline: AwareDatetime | None = None
    status: Status
    reason: str | None = None
    position: Position
    time: AwareDatetime | None = None
    """The time of the block at `position`. Only a replica of release 0.1 omits it."""
    receipt: str | None = Field(default=None, repr=False)


class ReturnList(Reply):
    """The returns of one original, without receipts."""

    returnable_amount: Amount
    currency: str
    returns: list[Transfer]


class Account(Reply):
    """An account. One that was read through another region has `checkpoint` and `as_of`."""

    id: str
    currency: str
    status: Literal["open", "frozen", "closed"]
    available: Amount
    held: Amount
    checkpoint: int | None = None
    as_of: AwareDatetime | None = None


class MemberSets(Reply):
    """The signed changes of replicas and keys that a region knows. `number` counts its own."""

    number: int
    sets: list[str]
