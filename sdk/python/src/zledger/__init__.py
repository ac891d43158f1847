"""A client for the zledger settlement ledger."""

from .client import Client
from .config import Config
from .errors import (
    InvalidReceiptError,
    InvalidReplyError,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
    ZledgerError,
)
from .iso20022 import StatusReport
from .models import (
    Account,
    FailedItem,
    Iso20022Payment,
    OpenAccountRequest,
    Outcome,
    Status,
    SupplyRequest,
    Transfer,
    TransferRequest,
)
from .receipts import Receipt, verify_receipt
from .reports import FeedEvent, Reconciliation, StatementPage
from .trust_root import TrustRoot

__all__ = [
    "Account",
    "Client",
    "Config",
    "FailedItem",
    "FeedEvent",
    "InvalidReceiptError",
    "InvalidReplyError",
    "Iso20022Payment",
    "OpenAccountRequest",
    "Outcome",
    "OutcomeUnknownError",
    "Receipt",
    "Reconciliation",
    "RefusedError",
    "StatementPage",
    "Status",
    "StatusReport",
    "SupplyRequest",
    "Transfer",
    "TransferRequest",
    "TrustRoot",
    "UnavailableError",
    "ZledgerError",
    "verify_receipt",
]
