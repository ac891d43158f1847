"""Writes and reads ISO 20022 messages as docs/banks/iso20022.md describes them.

The record keeps a payment as the JSON transfer that it must become. The payment's digest is not
specified, so references are compared without it.
"""

import re
from uuid import UUID
from xml.etree.ElementTree import Element, fromstring

from .record import Json

PATH = "/v1/iso20022"
DIRECTORY_PATH = "/v1/directory"
DUPLICATE_CODE = "RJCT AM05"
NOT_FOUND_CODE = "PDNG AG09"
WITHHELD_CODE = "PDNG DUPL"
# Messages name this account of each bank only by the bank's BIC.
SETTLEMENT_ACCOUNT_NUMBER = 2
SETTLEMENT_CURRENCY = "EUR"
REASON_CODES = {
    "insufficient_funds": "AM04",
    "account_not_found": "AC03",
    "account_closed": "AC04",
    "account_frozen": "AC06",
    "currency_mismatch": "AM03",
    "cancelled": "DS02",
    "bank_suspended": "AC06",
    "exceeds_original": "AM09",
}
# The `TxCxlSts` and reason code in a camt.029, as a `CancellationAttempt.answer`.
CANCELLATION_ANSWERS = {
    "ACCR": "accepted",
    "RJCR PTNA": "held",
    "RJCR ARDT": "failed",
    "RJCR NARR": "settled",
    "RJCR NOOR": "not_found",
}


def format_bic(bank: int | str) -> str:
    """Return the BIC that the run registers for `bank`."""
    return f"ZLEDZZ{int(bank):02}"


def format_reference(transfer_id: str) -> str:
    """Return the reference of the payment with the UETR `transfer_id`: its `EndToEndId`."""
    return f"E2E-{transfer_id[:8]}"


def remove_summary(reference: str | None) -> str | None:
    """Return `reference` without the fields that protocol version 1 appends for a payment."""
    return reference and re.sub(r" \[pacs\.008 digest=[0-9a-f]{16} uetr=\S+\]$", "", reference)


def format_status(status: tuple[str, str | None] | None) -> str:
    """Return the `TxSts` and reason code of a transfer's status and reason."""
    if status is None:
        return NOT_FOUND_CODE
    name, reason = status
    return f"RJCT {REASON_CODES[reason]}" if reason else {"settled": "ACSC", "held": "PDNG"}[name]


def encode_message(body: Json) -> bytes:
    """Return a pacs.008 for the transfers in `items`, or a pacs.028 for the UETRs in `ids`.

    The transfer ids in `cancelled_ids` give a camt.056, and a `return_id` gives a pacs.004.
    """
    if "cancelled_ids" in body:
        return _encode_cancellation(body["cancelled_ids"])
    header = "<MsgId>CHECK</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>"
    if "ids" in body:
        name, root = "pacs.028.001.03", "FIToFIPmtStsReq"
        transactions = [f"<TxInf><OrgnlUETR>{uetr}</OrgnlUETR></TxInf>" for uetr in body["ids"]]
    elif "return_id" in body:
        name, root = "pacs.004.001.09", "PmtRtr"
        header += "<NbOfTxs>1</NbOfTxs>"
        transactions = [_encode_return(body)]
    else:
        name, root = "pacs.008.001.08", "FIToFICstmrCdtTrf"
        header += f"<NbOfTxs>{len(body['items'])}</NbOfTxs>"
        transactions = list(map(_encode_payment, body["items"]))
    return (
        f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{name}"><{root}>'
        f"<GrpHdr>{header}</GrpHdr>{''.join(transactions)}</{root}></Document>"
    ).encode()


def _encode_cancellation(ids: list[str]) -> bytes:
    items = "".join(
        f"<TxInf><CxlId>{index}</CxlId>"
        f"<OrgnlClrSysRef>{UUID(transfer_id).hex}</OrgnlClrSysRef></TxInf>"
        for index, transfer_id in enumerate(ids)
    )
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>'
        f"<Assgnmt><Id>CHECK</Id></Assgnmt><Undrlyg>{items}</Undrlyg></FIToFIPmtCxlReq></Document>"
    ).encode()


def _encode_return(body: Json) -> str:
    return (
        f"<TxInf><RtrId>{body['return_id']}</RtrId>"
        f"<OrgnlClrSysRef>{UUID(body['original_id']).hex}</OrgnlClrSysRef>"
        f'<RtrdIntrBkSttlmAmt Ccy="{body["currency"]}">{body["amount"]}</RtrdIntrBkSttlmAmt>'
        f"<InstdAgt><FinInstnId><BICFI>{format_bic(body['bank'])}</BICFI></FinInstnId></InstdAgt>"
        "<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>"
    )


def _encode_payment(transfer: Json) -> str:
    transfer_id, currency = transfer["id"], transfer["currency"]
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>E2E-{transfer_id[:8]}</EndToEndId>"
        f"<UETR>{transfer_id}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="{currency}">{transfer["amount"]}</IntrBkSttlmAmt>'
        f"{_encode_party('Dbtr', transfer['debit_account'], currency)}"
        f"{_encode_party('Cdtr', transfer['credit_account'], currency)}</CdtTrfTxInf>"
    )


def _encode_party(role: str, account: str, currency: str) -> str:
    _, bank, number = account.split(":")
    text = f"<{role}><Nm>Customer of {bank}</Nm></{role}>"
    text += f"<{role}Agt><FinInstnId><BICFI>{format_bic(bank)}</BICFI></FinInstnId></{role}Agt>"
    if (int(number), currency) == (SETTLEMENT_ACCOUNT_NUMBER, SETTLEMENT_CURRENCY):
        return text
    return f"{text}<{role}Acct><Id><Othr><Id>{account}</Id></Othr></Id></{role}Acct>"


def parse_document(text: str) -> Element:
    """Parse a reply."""
    return fromstring(text)  # noqa: S314 (from the checker's own cluster)


def get_text(element: Element, path: str) -> str:
    """Return the text at `path` in any namespace, or the empty string."""
    return element.findtext("/".join(f"{{*}}{name}" for name in path.split("/")), "")


def decode_cancellations(text: str) -> list[str]:
    """Return the answer to each `TxInf` of a camt.056, in order."""
    items = parse_document(text).findall(".//{*}TxInfAndSts")
    if (actual := [int(get_text(item, "CxlStsId")) for item in items]) != list(range(len(items))):
        raise ValueError(f"the camt.029 answers the cancellations {actual}")
    codes = (
        f"{get_text(item, 'TxCxlSts')} {get_text(item, 'CxlStsRsnInf/Rsn/Cd')}" for item in items
    )
    return [CANCELLATION_ANSWERS[code.strip()] for code in codes]


def decode_statuses(text: str, ids: list[str]) -> list[str]:
    """Return the status and reason code that a pacs.002 has for each of the UETRs `ids`."""
    transactions = parse_document(text).findall(".//{*}TxInfAndSts")
    if (actual := [str(UUID(get_text(item, "OrgnlUETR"))) for item in transactions]) != ids:
        raise ValueError(f"the report is about {actual}, expected {ids}")
    return list(map(_decode_status, transactions))


def decode_outcome(text: str) -> tuple[str | None, str]:
    """Return the transfer id, if any, and the status and reason code of a pacs.002's one item."""
    [item] = parse_document(text).findall(".//{*}TxInfAndSts")
    reference = get_text(item, "ClrSysRef")
    return str(UUID(reference)) if reference else None, _decode_status(item)


def _decode_status(item: Element) -> str:
    return f"{get_text(item, 'TxSts')} {get_text(item, 'StsRsnInf/Rsn/Cd')}".strip()
