"""The pacs.002 or camt.029 that answers an ISO 20022 message, and its verification."""

<<<<<<< HEAD
from dataclasses import dataclass, field
||||||| 8c602e51
import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
=======
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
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
NOT_FOUND_CODES = {"AG09", "NARR"}
# The statuses that have no record, and so no receipt.
UNRECORDED_CODES = {
<<<<<<< HEAD
    "PDNG": {"AG09", "DUPL", "NARR"},
    "RJCT": {"AG03", "AM01", "AM02", "AM05", "AM11", "AM12", "FF01"},
||||||| 8c602e51
    "PDNG": {"AG09", "NARR"},
    "RJCT": {"AM01", "AM02", "AM05", "AM11", "AM12", "FF01"},
=======
    "PDNG": NOT_FOUND_CODES,
    "RJCT": {"AM01", "AM02", "AM05", "AM09", "AM11", "AM12", "FF01"},
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
}
<<<<<<< HEAD
||||||| 8c602e51
XML_WHITESPACE = " \t\r\n"
=======
UNRECORDED_RETURN_CODES = UNRECORDED_CODES | {"RJCT": UNRECORDED_CODES["RJCT"] | NOT_FOUND_CODES}
DERIVED_ID = "[0-9a-f]{12}8[0-9a-f]{19}"
XML_WHITESPACE = " \t\r\n"
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947


@dataclass(frozen=True)
class TransactionStatus:
<<<<<<< HEAD
    """A transaction's status: `ACSC`, `PDNG` or `RJCT`. `PDNG` with a `reason` is no hold."""
||||||| 8c602e51
    """The status of one transaction: `ACSC`, `PDNG`, or `RJCT` with a reason code."""
=======
    """`ACSC`, `PDNG` or `RJCT` for a payment, and `ACCR` or `RJCR` for a cancellation."""
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947

    end_to_end_id: str | None
    uetr: str | None
    transfer_id: UUID | None
    status: str | None
    reason: str | None
    detail: str
    outcome: Outcome | None = None
    """The recorded outcome from which `status` follows."""
    settlement_time: datetime | None = None
    """For `ACSC`, the time at which the answering region settled the payment."""


@dataclass(frozen=True)
class StatusReport:
    """A pacs.002 or camt.029. The rejection of a whole message is in `group_reason`."""

    group_status: str | None
    """`None` for a mix of pending and rejected payments."""
    group_reason: str | None
    transactions: list[TransactionStatus]
    xml: bytes = field(repr=False)
    receipts: list[str] = field(default_factory=list, repr=False)
    is_resolution: bool = False
    """Whether it is a camt.029."""

    def encode_batch_reply(self) -> bytes:
        """Return the outcomes and receipts as the JSON reply to a batch of transfers."""
        outcomes = [item.outcome for item in self.transactions if item.outcome]
        reply = BatchReply(results=[*outcomes], receipts=self.receipts)
        return reply.model_dump_json(exclude_none=True).encode()


def parse_status_report(xml: bytes) -> StatusReport:
    """Extract the statuses from `xml`, or raise `InvalidReplyError`."""
    try:
        root = ElementTree.fromstring(xml)
    except (ParseError, DefusedXmlException) as error:
        raise InvalidReplyError(f"the reply is not XML: {error}") from error
    details = root.find(".//{*}RsltnOfInvstgtn/{*}CxlDtls")
    is_resolution = details is not None
    report = details if is_resolution else root.find(".//{*}FIToFIPmtStsRpt")
    if report is None:
        raise InvalidReplyError("the reply is not a pacs.002 or camt.029")
    infix, evidence = "Cxl" if is_resolution else "", "*/{*}SplmtryData/{*}Envlp/{*}Receipts/"
    # A camt.029 lists the outcomes of its accepted transactions after all of them.
    outcomes = root.iterfind(evidence + "{*}Outcome")
    items = report.iterfind("{*}TxInfAndSts")
    group = "{*}OrgnlGrpInfAndSts/"
    return StatusReport(
        group_status=report.findtext(f"{group}{{*}}Grp{infix}Sts"),
        group_reason=report.findtext(f"{group}{{*}}{infix}StsRsnInf/{{*}}Rsn/{{*}}Cd"),
        transactions=[_parse_transaction(item, infix, outcomes) for item in items],
        xml=xml,
        receipts=[receipt.text or "" for receipt in root.iterfind(evidence + "{*}Receipt")],
        is_resolution=is_resolution,
    )


def check_proven_statuses(report: StatusReport, message: bytes, events: ProvenEvents) -> None:
    """Check that `events` prove each status in `report` for its transaction in `message`."""
<<<<<<< HEAD
    statuses = {item.status for item in report.transactions} or {"RJCT"}
    # Before protocol version 4, a mix without a settled payment is `PART` too.
    mixed = {"PART"} if "ACSC" in statuses else {"PART", None}
    if report.group_status not in (statuses if len(statuses) == 1 else mixed):
        raise InvalidReplyError(f"GrpSts {report.group_status} is not that of the transactions")
    payments = _list_payments(message)
||||||| 8c602e51
    statuses = {item.status for item in report.transactions} or {"RJCT"}
    if report.group_status != (statuses.pop() if len(statuses) == 1 else "PART"):
        raise InvalidReplyError(f"GrpSts {report.group_status} is not that of the transactions")
    payments = _list_payments(message)
=======
    rejected, partial = ("RJCR", "PACR") if report.is_resolution else ("RJCT", "PART")
    statuses = {item.status for item in report.transactions} or {rejected}
    if report.group_status != (statuses.pop() if len(statuses) == 1 else partial):
        raise InvalidReplyError(f"the status {report.group_status} is not that of the transactions")
    if report.is_resolution:
        _check_cancellations(report, _parse_message(message), events)
        return
    payments = _find_payments(_parse_message(message))
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
    if payments and len(report.transactions) not in (0, len(payments)):
        raise InvalidReplyError(f"{len(report.transactions)} statuses for {len(payments)} payments")
    is_return = bool(payments) and payments[0].tag.rpartition("}")[2] == "TxInf"
    unrecorded_codes = UNRECORDED_RETURN_CODES if is_return else UNRECORDED_CODES
    used_positions = set()
    for index, item in enumerate(report.transactions):
        if item.outcome is None:
            if item.reason not in unrecorded_codes.get(item.status or "", ()):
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


<<<<<<< HEAD
||||||| 8c602e51
def add_missing_receipts(
    report: StatusReport, get_transfer: Callable[[UUID], Transfer]
) -> StatusReport:
    """Return `report` with the outcomes and receipts that a replica of release 0.1 omits."""
    if report.receipts:
        return report
    transactions, receipts = list(report.transactions), []
    for index, item in enumerate(transactions):
        if item.transfer_id and item.reason != "AM05":
            transfer = get_transfer(item.transfer_id)
            # A hold can have ended since the report.
            is_held = item.status == "PDNG"
            outcome = Outcome(
                id=str(transfer.id),
                status=Status.HELD if is_held else transfer.status,
                reason=None if is_held else transfer.reason,
                position=transfer.position,
            )
            transactions[index] = replace(item, outcome=outcome)
            receipts.append(transfer.receipt or "")
    return replace(report, transactions=transactions, receipts=receipts)


=======
def add_missing_receipts(
    report: StatusReport, get_transfer: Callable[[UUID], Transfer]
) -> StatusReport:
    """Return `report` with the outcomes and receipts that a replica of release 0.1 omits."""
    if report.receipts or report.is_resolution:
        return report
    transactions, receipts = list(report.transactions), []
    for index, item in enumerate(transactions):
        if item.transfer_id and item.reason != "AM05":
            transfer = get_transfer(item.transfer_id)
            # A hold can have ended since the report.
            is_held = item.status == "PDNG"
            outcome = Outcome(
                id=str(transfer.id),
                status=Status.HELD if is_held else transfer.status,
                reason=None if is_held else transfer.reason,
                position=transfer.position,
            )
            transactions[index] = replace(item, outcome=outcome)
            receipts.append(transfer.receipt or "")
    return replace(report, transactions=transactions, receipts=receipts)


>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
def _describe_ids(event: Event) -> str:
    """Return a text with the event's UETR, wherever its protocol version and route keep that."""
    uetr = event.payment.uetr if event.payment else event.fields["reference"]
    return f"{event.fields['id']} {uetr}"


<<<<<<< HEAD
def _list_payments(message: bytes) -> list[Element]:
    """Return each `CdtTrfTxInf` of a document in any form that the ledger accepts."""
    element = parse_message(message)
    if element is None:
        raise InvalidReplyError("the message of the report has no GrpHdr")
    return element.findall("CdtTrfTxInf")
||||||| 8c602e51
def _list_payments(message: bytes) -> list[Element]:
    """Return each `CdtTrfTxInf` of a document in any form that the ledger accepts."""
    with suppress(ParseError, ValueError, LookupError):
        return _find_payments(ElementTree.fromstring(message))
    # Expat refuses white space before the declaration, and encodings with several bytes.
    declared = re.match(rb"\s*<\?xml[^>]*encoding=.([\w.:-]+)", message)
    for encoding in (declared[1].decode() if declared else "utf-8", "utf-8-sig", "utf-16"):
        with suppress(ParseError, ValueError, LookupError):
            text = re.sub(r"^\s*<\?xml[^>]*>", "", message.decode(encoding))
            return _find_payments(ElementTree.fromstring(text))
    raise InvalidReplyError("the message cannot be parsed, so the report cannot be compared")


def _find_payments(root: Element) -> list[Element]:
    messages = (element for element in root.iter() if element.find("{*}GrpHdr") is not None)
    return next(messages, root).findall("{*}CdtTrfTxInf")
=======
def _check_cancellations(report: StatusReport, root: Element, events: ProvenEvents) -> None:
    requests = root.findall(".//{*}Undrlyg/{*}TxInf")
    if not report.transactions:
        return
    if len(report.transactions) != len(requests):
        raise InvalidReplyError(f"{len(report.transactions)} statuses for {len(requests)} requests")
    for index, (item, request) in enumerate(zip(report.transactions, requests, strict=True)):
        if item.status == "RJCR":
            continue
        if item.status != "ACCR" or item.outcome is None:
            raise InvalidReceiptError(f"transaction {index} is {item.status}, and has no receipt")
        events.check_result(item.outcome, "cancellation", {"id": item.transfer_id})
        if not _is_named_by(request, event := events.get_event(item.outcome.position)):
            raise InvalidReceiptError(f"transaction {index} has the receipt of another: {event}")


def _is_named_by(request: Element, event: Event) -> bool:
    """Return whether the id by which the ledger selects the payment is that of `event`."""

    def read_text(name: str) -> str:
        return request.findtext(f"{{*}}Orgnl{name}", "").strip(XML_WHITESPACE)

    for name in ("UETR", "ClrSysRef"):
        with suppress(ValueError):
            return str(UUID(read_text(name))) in _describe_ids(event)
    # Protocol version 1 does not record these ids in full.
    return event.payment is None or (
        read_text("TxId") == event.payment.transaction_id
        or read_text("EndToEndId") == event.payment.end_to_end_id
    )


def _parse_message(message: bytes) -> Element:
    """Parse a document in any form that the ledger accepts."""
    with suppress(ParseError, ValueError, LookupError):
        return ElementTree.fromstring(message)
    # Expat refuses white space before the declaration, and encodings with several bytes.
    declared = re.match(rb"\s*<\?xml[^>]*encoding=.([\w.:-]+)", message)
    for encoding in (declared[1].decode() if declared else "utf-8", "utf-8-sig", "utf-16"):
        with suppress(ParseError, ValueError, LookupError):
            text = re.sub(r"^\s*<\?xml[^>]*>", "", message.decode(encoding))
            return ElementTree.fromstring(text)
    raise InvalidReplyError("the message cannot be parsed, so the report cannot be compared")


def _find_payments(root: Element) -> list[Element]:
    messages = (element for element in root.iter() if element.find("{*}GrpHdr") is not None)
    message = next(messages, root)
    return message.findall("{*}TxInf" if message.tag.endswith("PmtRtr") else "{*}CdtTrfTxInf")
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947


def _is_event_of(payment: Element, event: Event) -> bool:
    def read_text(path: str) -> str:
        return payment.findtext(path, "").strip(XML_WHITESPACE)

    is_return = not payment.tag.endswith("CdtTrfTxInf")
    amount_path = "{*}RtrdIntrBkSttlmAmt" if is_return else "{*}IntrBkSttlmAmt"
    amount = payment.find(amount_path)
    currency = "" if amount is None else amount.get("Ccy", "").strip()
    uetr = read_text("{*}OrgnlUETR" if is_return else "{*}PmtId/{*}UETR")
    end_to_end_id = read_text("{*}PmtId/{*}EndToEndId")
    try:
        money, parsed_uetr = Decimal(read_text(amount_path)), UUID(uetr) if uetr else None
    except (InvalidOperation, ValueError):
        return False
    if is_return:
        link, return_id = event.return_of, read_text("{*}RtrId")
        # The ledger derives the key of a return whose `RtrId` is absent or a placeholder.
        has_ids = (
            link is not None
            and (link.return_id == return_id or bool(re.fullmatch(DERIVED_ID, link.return_id)))
            and str(parsed_uetr or "") in f"{link.original_id} {_describe_ids(event)}"
        )
    elif event.payment:
        has_ids = (event.payment.end_to_end_id, event.payment.uetr) == (end_to_end_id, parsed_uetr)
    else:
        # Protocol version 1 has the ids in the reference, and may have only the start of this one.
        start, _, fields = str(event.fields["reference"]).rpartition(" [")
        has_ids = end_to_end_id.startswith(start) and str(parsed_uetr or "") in fields
    return has_ids and (money, currency) == (event.fields["amount"], event.fields["currency"])


def _parse_transaction(
    element: Element, infix: str, outcomes: Iterator[Element]
) -> TransactionStatus:
    text = element.findtext("{*}ClrSysRef") or element.findtext("{*}OrgnlClrSysRef")
    status, reason = element.findtext(f"{{*}}Tx{infix}Sts"), f"{{*}}{infix}StsRsnInf/"
    transfer_id = UUID(text) if text else None
    outcome = element.find("{*}SplmtryData/{*}Envlp/{*}Outcome")
    outcome = next(outcomes, None) if status == "ACCR" else outcome
    time = element.findtext("{*}FctvIntrBkSttlmDt/{*}DtTm")
    return TransactionStatus(
        end_to_end_id=element.findtext("{*}OrgnlEndToEndId"),
        uetr=element.findtext("{*}OrgnlUETR"),
        transfer_id=transfer_id,
        status=status,
        reason=element.findtext(reason + "{*}Rsn/{*}Cd"),
        detail="".join(item.text or "" for item in element.iterfind(reason + "{*}AddtlInf")),
        outcome=None if outcome is None else _parse_outcome(outcome, transfer_id),
        settlement_time=datetime.fromisoformat(time) if time else None,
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
