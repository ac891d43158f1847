"""A client for the zledger settlement ledger."""

from .approvals import Approvals, ThresholdChange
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
from .feed import FeedEvent
from .iso20022 import StatusReport
from .listings import AuditRecord, Bank, ListedAccount, ListPage, ListQuery
from .models import (
    Account,
    FailedItem,
    Iso20022Payment,
    OpenAccountRequest,
    Outcome,
    ReturnLink,
    ReturnList,
    ReturnRequest,
    Status,
    SupplyRequest,
    Transfer,
    TransferRequest,
)
from .receipts import Receipt, verify_receipt
from .reports import FlowReport, Reconciliation, StatementPage
from .trust_root import TrustRoot

__all__ = [
    "Account",
    "Approvals",
    "AuditRecord",
    "Bank",
    "Client",
    "Config",
    "FailedItem",
    "FeedEvent",
    "FlowReport",
    "InvalidReceiptError",
    "InvalidReplyError",
    "Iso20022Payment",
    "ListPage",
    "ListQuery",
    "ListedAccount",
    "OpenAccountRequest",
    "Outcome",
    "OutcomeUnknownError",
    "Receipt",
    "Reconciliation",
    "RefusedError",
    "ReturnLink",
    "ReturnList",
    "ReturnRequest",
    "StatementPage",
    "Status",
    "StatusReport",
    "SupplyRequest",
    "ThresholdChange",
    "Transfer",
    "TransferRequest",
    "TrustRoot",
    "UnavailableError",
    "ZledgerError",
    "verify_receipt",
]
