"""The pacs.002 status report that answers an ISO 20022 message, and its verification."""

from dataclasses import dataclass, field
from decimal import Decimal, InvalidOperation
from uuid import UUID
from xml.etree.ElementTree import Element, ParseError

from defusedxml import DefusedXmlException, ElementTree
from pydantic import ValidationError

from ._xml_tree import XML_WHITESPACE, parse_message
from .errors import InvalidReceiptError, InvalidReplyError
from .events import Event
from .models import BatchReply, Outcome, Status
from .receipts import ProvenEvents

STATUS_CODES = {Status.SETTLED: "ACSC", Status.HELD: "PDNG"}
# The statuses that have no record, and so no receipt.
UNRECORDED_CODES = {
    "PDNG": {"AG09", "DUPL", "NARR"},
    "RJCT": {"AG03", "AM01", "AM02", "AM05", "AM11", "AM12", "FF01"},
}


@dataclass(frozen=True)
class TransactionStatus:
    """A transaction's status: `ACSC`, `PDNG` or `RJCT`. `PDNG` with a `reason` is no hold."""

    end_to_end_id: str | None
    uetr: str | None
    transfer_id: UUID | None
    status: str | None
    reason: str | None
    detail: str
    outcome: Outcome | None = None
    """The recorded outcome from which `status` follows."""


@dataclass(frozen=True)
class StatusReport:
    """A pacs.002. A message that is rejected as a whole has its code in `group_reason`."""

    group_status: str | None
    """`None` for a mix of pending and rejected payments."""
    group_reason: str | None
    transactions: list[TransactionStatus]
    xml: bytes = field(repr=False)
    receipts: list[str] = field(default_factory=list, repr=False)

    def encode_batch_reply(self) -> bytes:
        """Return the outcomes and receipts as the JSON reply to a batch of transfers."""
        outcomes = [item.outcome for item in self.transactions if item.outcome]
        reply = BatchReply(results=[*outcomes], receipts=self.receipts)
        return reply.model_dump_json(exclude_none=True).encode()


def parse_status_report(xml: bytes) -> StatusReport:
    """Extract the statuses from `xml`, or raise `InvalidReplyError`."""
    try:
        report = ElementTree.fromstring(xml).find(".//{*}FIToFIPmtStsRpt")
    except (ParseError, DefusedXmlException) as error:
        raise InvalidReplyError(f"the reply is not XML: {error}") from error
    if report is None:
        raise InvalidReplyError("the reply is not a pacs.002")
    receipts = report.iterfind("{*}SplmtryData/{*}Envlp/{*}Receipts/{*}Receipt")
    return StatusReport(
        group_status=report.findtext("{*}OrgnlGrpInfAndSts/{*}GrpSts"),
        group_reason=report.findtext("{*}OrgnlGrpInfAndSts/{*}StsRsnInf/{*}Rsn/{*}Cd"),
        transactions=[_parse_transaction(item) for item in report.iterfind("{*}TxInfAndSts")],
        xml=xml,
        receipts=[receipt.text or "" for receipt in receipts],
    )


def check_proven_statuses(report: StatusReport, message: bytes, events: ProvenEvents) -> None:
    """Check that `events` prove each status in `report` for its transaction in `message`."""
    statuses = {item.status for item in report.transactions} or {"RJCT"}
    # Before protocol version 4, a mix without a settled payment is `PART` too.
    mixed = {"PART"} if "ACSC" in statuses else {"PART", None}
    if report.group_status not in (statuses if len(statuses) == 1 else mixed):
        raise InvalidReplyError(f"GrpSts {report.group_status} is not that of the transactions")
    payments = _list_payments(message)
    if payments and len(report.transactions) not in (0, len(payments)):
        raise InvalidReplyError(f"{len(report.transactions)} statuses for {len(payments)} payments")
    used_positions = set()
    for index, item in enumerate(report.transactions):
        if item.outcome is None:
            if item.reason not in UNRECORDED_CODES.get(item.status or "", ()):
                raise InvalidReceiptError(f"transaction {index} has no receipt")
            continue
        event = events.get_event(item.outcome.position)
        events.check_result(item.outcome, "transfer", {**event.fields, "id": item.transfer_id})
        if item.status != STATUS_CODES.get(item.outcome.status, "RJCT"):
            raise InvalidReceiptError(f"transaction {index} is {item.status}; it has {event}")
        position = (item.outcome.position.height, item.outcome.position.index)
        if payments and (position in used_positions or not _is_event_of(payments[index], event)):
            raise InvalidReceiptError(f"transaction {index} has the receipt of another: {event}")
        if item.uetr and item.uetr not in _describe_ids(event):
            raise InvalidReceiptError(f"the receipt of UETR {item.uetr} is of another: {event}")
        used_positions.add(position)


def _describe_ids(event: Event) -> str:
    """Return a text with the event's UETR, wherever its protocol version and route keep that."""
    uetr = event.payment.uetr if event.payment else event.fields["reference"]
    return f"{event.fields['id']} {uetr}"


def _list_payments(message: bytes) -> list[Element]:
    """Return each `CdtTrfTxInf` of a document in any form that the ledger accepts."""
    element = parse_message(message)
    if element is None:
        raise InvalidReplyError("the message of the report has no GrpHdr")
    return element.findall("CdtTrfTxInf")


def _is_event_of(payment: Element, event: Event) -> bool:
    def read_text(path: str) -> str:
        return payment.findtext(path, "").strip(XML_WHITESPACE)

    amount = payment.find("{*}IntrBkSttlmAmt")
    currency = "" if amount is None else amount.get("Ccy", "").strip()
    uetr = read_text("{*}PmtId/{*}UETR")
    end_to_end_id = read_text("{*}PmtId/{*}EndToEndId")
    try:
        money, parsed_uetr = Decimal(read_text("{*}IntrBkSttlmAmt")), UUID(uetr) if uetr else None
    except (InvalidOperation, ValueError):
        return False
    if event.payment:
        has_ids = (event.payment.end_to_end_id, event.payment.uetr) == (end_to_end_id, parsed_uetr)
    else:
        # Protocol version 1 has the ids in the reference, and may have only the start of this one.
        start, _, fields = str(event.fields["reference"]).rpartition(" [")
        has_ids = end_to_end_id.startswith(start) and str(parsed_uetr or "") in fields
    return has_ids and (money, currency) == (event.fields["amount"], event.fields["currency"])


def _parse_transaction(element: Element) -> TransactionStatus:
    text = element.findtext("{*}ClrSysRef")
    transfer_id = UUID(text) if text else None
    outcome = element.find("{*}SplmtryData/{*}Envlp/{*}Outcome")
    return TransactionStatus(
        end_to_end_id=element.findtext("{*}OrgnlEndToEndId"),
        uetr=element.findtext("{*}OrgnlUETR"),
        transfer_id=transfer_id,
        status=element.findtext("{*}TxSts"),
        reason=element.findtext("{*}StsRsnInf/{*}Rsn/{*}Cd"),
        detail="".join(item.text or "" for item in element.iterfind("{*}StsRsnInf/{*}AddtlInf")),
        outcome=None if outcome is None else _parse_outcome(outcome, transfer_id),
    )


def _parse_outcome(element: Element, transfer_id: UUID | None) -> Outcome:
    fields = {name.lower(): element.findtext(f"{{*}}{name}") for name in ("Status", "Reason")}
    names = ("Region", "Height", "Index")
    position = {name.lower(): element.findtext(f"{{*}}{name}") for name in names}
    try:
        document = {"id": str(transfer_id), "position": position, **fields}
        return Outcome.model_validate(document, strict=False)
    except ValidationError as error:
        raise InvalidReplyError(str(error)) from error
