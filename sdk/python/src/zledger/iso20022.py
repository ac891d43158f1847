"""The pacs.002 status report that answers an ISO 20022 message."""

from dataclasses import dataclass, field
from uuid import UUID
from xml.etree.ElementTree import Element, ParseError

from defusedxml import DefusedXmlException, ElementTree

from .errors import InvalidReplyError


@dataclass(frozen=True)
class TransactionStatus:
    """The status of one transaction: `ACSC`, `PDNG`, or `RJCT` with a reason code."""

    end_to_end_id: str | None
    uetr: str | None
    transfer_id: UUID | None
    status: str | None
    reason: str | None
    detail: str


@dataclass(frozen=True)
class StatusReport:
    """A pacs.002. A message that is rejected as a whole has its code in `group_reason`."""

    group_status: str | None
    group_reason: str | None
    transactions: list[TransactionStatus]
    xml: bytes = field(repr=False)


def parse_status_report(xml: bytes) -> StatusReport:
    """Extract the statuses from `xml`, or raise `InvalidReplyError`."""
    try:
        report = ElementTree.fromstring(xml).find(".//{*}FIToFIPmtStsRpt")
    except (ParseError, DefusedXmlException) as error:
        raise InvalidReplyError(f"the reply is not XML: {error}") from error
    if report is None:
        raise InvalidReplyError("the reply is not a pacs.002")
    return StatusReport(
        group_status=report.findtext("{*}OrgnlGrpInfAndSts/{*}GrpSts"),
        group_reason=report.findtext("{*}OrgnlGrpInfAndSts/{*}StsRsnInf/{*}Rsn/{*}Cd"),
        transactions=[_parse_transaction(item) for item in report.iterfind("{*}TxInfAndSts")],
        xml=xml,
    )


def _parse_transaction(element: Element) -> TransactionStatus:
    transfer_id = element.findtext("{*}ClrSysRef")
    return TransactionStatus(
        end_to_end_id=element.findtext("{*}OrgnlEndToEndId"),
        uetr=element.findtext("{*}OrgnlUETR"),
        transfer_id=UUID(transfer_id) if transfer_id else None,
        status=element.findtext("{*}TxSts"),
        reason=element.findtext("{*}StsRsnInf/{*}Rsn/{*}Cd"),
        detail="".join(item.text or "" for item in element.iterfind("{*}StsRsnInf/{*}AddtlInf")),
    )
