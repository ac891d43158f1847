"""Writes and reads ISO 20022 messages as docs/iso20022.md describes them.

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
    """Return a pacs.008 for the transfers in `items`, or a pacs.028 for the UETRs in `ids`."""
    header = "<MsgId>CHECK</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>"
    if "ids" in body:
        name, root = "pacs.028.001.03", "FIToFIPmtStsReq"
        transactions = [f"<TxInf><OrgnlUETR>{uetr}</OrgnlUETR></TxInf>" for uetr in body["ids"]]
    else:
        name, root = "pacs.008.001.08", "FIToFICstmrCdtTrf"
        header += f"<NbOfTxs>{len(body['items'])}</NbOfTxs>"
        transactions = list(map(_encode_payment, body["items"]))
    return (
        f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{name}"><{root}>'
        f"<GrpHdr>{header}</GrpHdr>{''.join(transactions)}</{root}></Document>"
    ).encode()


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


def decode_statuses(text: str, ids: list[str]) -> list[str]:
    """Return the status and reason code that a pacs.002 has for each of the UETRs `ids`."""
    transactions = parse_document(text).findall(".//{*}TxInfAndSts")
    if (actual := [str(UUID(get_text(item, "OrgnlUETR"))) for item in transactions]) != ids:
        raise ValueError(f"the report is about {actual}, expected {ids}")
    return [
        f"{get_text(item, 'TxSts')} {get_text(item, 'StsRsnInf/Rsn/Cd')}".strip()
        for item in transactions
    ]
