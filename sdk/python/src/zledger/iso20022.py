"""The pacs.002 or camt.029 that answers an ISO 20022 message, and its verification."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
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
UNRECORDED_RETURN_CODES = UNRECORDED_CODES | {"RJCT": UNRECORDED_CODES["RJCT"] | {"AM09"}}


@dataclass(frozen=True)
class TransactionStatus:
    """A payment's status, `ACSC`, `PDNG` or `RJCT`, or a cancellation's, `ACCR` or `RJCR`.

    `PDNG` with a `reason` is no hold.
    """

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
    _check_group_status(report)
    if (root := parse_message(message)) is None:
        raise InvalidReplyError("the message of the report has no GrpHdr or Assgnmt")
    if report.is_resolution:
        _check_cancellations(report, root, events)
        return
    is_return = root.tag == "PmtRtr"
    payments = root.findall("TxInf" if is_return else "CdtTrfTxInf")
    if payments and len(report.transactions) not in (0, len(payments)):
        raise InvalidReplyError(f"{len(report.transactions)} statuses for {len(payments)} payments")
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


def _check_group_status(report: StatusReport) -> None:
    rejected, partial = ("RJCR", "PACR") if report.is_resolution else ("RJCT", "PART")
    statuses = {item.status for item in report.transactions} or {rejected}
    # Before protocol version 4, a mix without a settled payment is `PART` too.
    mixed = {partial} if "ACSC" in statuses or report.is_resolution else {partial, None}
    if report.group_status not in (statuses if len(statuses) == 1 else mixed):
        raise InvalidReplyError(f"GrpSts {report.group_status} is not that of the transactions")


def _describe_ids(event: Event) -> str:
    """Return a text with the event's UETR, wherever its protocol version and route keep that."""
    uetr = event.payment.uetr if event.payment else event.fields["reference"]
    # The id of a transfer that was sent as JSON stands for a UETR, also in that transfer's returns.
    original_id = event.return_of.original_id if event.return_of and not event.payment else ""
    return f"{event.fields['id']} {original_id} {uetr}"


def _check_cancellations(report: StatusReport, root: Element, events: ProvenEvents) -> None:
    requests = root.findall("Undrlyg/TxInf")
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

    for name in ("ClrSysRef", "UETR"):
        with suppress(ValueError):
            return str(UUID(read_text(name))) in _describe_ids(event)
    # Protocol version 1 does not record these ids in full.
    return event.payment is None or (
        # A statement has the transfer id in place of a missing `TxId`.
        read_text("TxId") == (event.payment.transaction_id or UUID(str(event.fields["id"])).hex)
        or read_text("EndToEndId") == event.payment.end_to_end_id
    )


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
        has_ids = (
            link is not None
            and link.return_id == return_id
            and str(parsed_uetr or "") in f"{link.original_id} {_describe_ids(event)}"
        )
    elif event.payment:
        recorded_ids = (event.payment.end_to_end_id or "", event.payment.uetr)
        has_ids = recorded_ids == (end_to_end_id, parsed_uetr)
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
