"""The second approval of issuances and redemptions above a threshold."""

from datetime import datetime

from .models import AccountId, Amount, Reply, Request, RequestAmount


class ThresholdChange(Request):
    """The most that a region issues and redeems in one UTC day without approvals."""

    currency: str
    amount: RequestAmount | None
    """It may be zero. `None` removes the threshold."""


class ApprovalThreshold(Reply):
    """One currency's threshold, and today's sum of unapproved issuances and redemptions."""

    currency: str
    amount: Amount
    used_amount: Amount


class ApprovedItem(Reply):
    """One credit of an approved issuance."""

    account: AccountId
    amount: Amount


class ApprovedContent(Reply):
    """An issuance has `items`, a redemption `account` and `amount`, and a threshold `amount`.

    A change of the directory has only `changes`.
    """

    currency: str | None = None
    changes: list[dict[str, dict[str, object]]] | None = None
    account: AccountId | None = None
    amount: Amount | None = None
    items: list[ApprovedItem] | None = None


class OpenApproval(Reply):
    """An approval that no request has used."""

    subject: dict[str, ApprovedContent]
    """Its only key is `issuance`, `redemption`, `threshold` or `directory`."""
    credential: str
    expires_at: datetime


class Approvals(Reply):
    """A region's thresholds and open approvals."""

    region: str
    thresholds: list[ApprovalThreshold]
    open: list[OpenApproval]
