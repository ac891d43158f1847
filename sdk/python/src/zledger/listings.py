"""The documents of listings, the audit trail and the bank directory."""

from typing import Generic, Literal, TypeVar
from uuid import UUID

from pydantic import AwareDatetime, Field

from .models import AccountId, Amount, Position, Reply, Request, Status

AuditKind = Literal["supply", "account_status", "directory", "administration"]
Item = TypeVar("Item", bound=Reply)


class ListQuery(Request):
    """The filters of a listing, all of which an item matches. One that it lacks is refused."""

    bank: int | None = None
    """A bank's default is itself."""
    account: AccountId | None = None
    """For transfers and the audit trail."""
    reference: str | None = None
    """For transfers and the audit trail: the whole reference, or one of a payment's ids."""
    holds: Literal["incoming", "outgoing", "all"] | None = None
    """For transfers: only those whose money the region, as their source, still holds."""
    currency: str | None = None
    """For accounts."""
    kind: AuditKind | None = None
    """For the audit trail."""
    start: AwareDatetime | None = Field(default=None, serialization_alias="from")
    end: AwareDatetime | None = Field(default=None, serialization_alias="to")
    """Exclusive."""
    limit: int = 1000
    """The most items in a page, up to 8,192."""
    cursor: str | None = None
    """The `next_cursor` of a page that had the same filters."""


class ListPage(Reply, Generic[Item]):
    """Items in the order of the region's chain. A page with a `next_cursor` may be empty."""

    items: list[Item]
    next_cursor: str | None = None


class ListedAccount(Reply):
    """An account in its current state, with the time of its opening."""

    id: str
    currency: str
    status: Literal["open", "frozen", "closed"]
    available: Amount
    held: Amount
    opened_at: AwareDatetime


class BulkIssuanceItem(Reply):
    """One credit of a bulk issuance."""

    account: str
    amount: Amount


class AuditRecord(Reply):
    """An issuance, redemption, status change or administration command, with its sender."""

    id: UUID
    kind: AuditKind
    operation: str
    status: Status
    reason: str | None = None
    position: Position
    time: AwareDatetime
    role: str | None = None
    credential: str | None = None
    account: str | None = None
    amount: Amount | None = None
    currency: str | None = None
    reference: str | None = None
    items: list[BulkIssuanceItem] = Field(default_factory=list)
    """In a listing, only the credits to the `account` that it selects."""
    command: dict[str, object] | None = None
    receipt: str | None = Field(default=None, repr=False)
    """Absent in a listing."""


class Bank(Reply):
    """A member bank. A bank sees only its own `settlement_accounts`, which are by currency."""

    bank: int
    home_region: str
    identifiers: list[str]
    settlement_accounts: dict[str, str]
    is_suspended: bool = False


class Directory(Reply):
    """One region's copy of the bank directory."""

    banks: list[Bank]
