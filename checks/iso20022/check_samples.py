"""Submits third-party ISO 20022 samples to a cluster, and validates what the cluster sends."""

import itertools
import json
import re
import sys
import uuid
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree as ET

from cluster import Cluster, check_equal, get_region, start_cluster, wait_until

OPENING_BALANCE = Decimal(1_000_000)
SAMPLE_UETR = b"86d7da8e-6e41-4466-b9bb-9b41d5814d5a"
CURRENCIES = ("EUR", "USD", "CHF")
# Banks 1 to 4 are based in sg, and banks 5 to 8 in fra.
BICS = {
    1: ["DEUTDEFF", "YZABGBKL", "ABCDGBEF", "ZABCGBVW", "GRENCHZZ", "DDPPPLP1"],
    2: ["NDEAFIHH", "AAAAGB2L", "FRNYUS33"],
    3: ["CHASUS33"],
    4: ["COBADEFF", "BSCHESMM", "NOPQUSTU", "HHPEIT21"],
    5: ["BNPAFRPP", "HSBCGB2L", "PQRSUSNO", "BBBBUS33", "OPQRUSST", "CBFCCHZZ003"],
}
# The sample's number, its sender, and the first status of the message and of each payment.
# A mix of pending and rejected payments has no status.
SUBMISSIONS = [
    ("01", 1, ["ACSC", "ACSC"]),
    # Its payments have three payers, and each sender can make only its own.
    ("02", 1, ["", "PDNG", "RJCT AG01", "RJCT AG01"]),
    ("02", 2, ["PART", "RJCT AG01", "ACSC", "RJCT AG01"]),
    ("02", 3, ["", "RJCT AG01", "RJCT AG01", "PDNG"]),
    ("03", 1, ["ACSC", "ACSC"]),
    # It is a copy for information.
    ("04", 1, ["RJCT", "RJCT AG03"]),
    ("07", 1, ["PDNG", "PDNG"]),
    ("09", 2, ["PDNG", "PDNG"]),
    # It has the UETR of sample 09, and another amount.
    ("10", 2, ["RJCT", "RJCT AM05"]),
    ("11", 1, ["PDNG", "PDNG"]),
    ("12", 1, ["PDNG", "PDNG"]),
    ("13", 1, ["RJCT AM10"]),
    # Its settlement method and account are those of another system.
    ("15", 1, ["RJCT", "RJCT AG03"]),
]
# What the samples add to each default account.
BALANCE_CHANGES = {
    (1, "EUR"): "-6709.06",
    (2, "EUR"): "-250.50",
    (2, "USD"): "-50000",
    (3, "USD"): "-9999.99",
    (4, "EUR"): "2225.00",
    (5, "EUR"): "4734.56",
    (5, "USD"): "59999.99",
}


def get_account(bank: int, currency: str) -> str:
    """Return the default account of `bank` for `currency`."""
    return f"{get_region(bank)}:{bank}:{CURRENCIES.index(currency) + 1}"


def set_up_banks(cluster: Cluster) -> None:
    """Give each bank its BICs, and a funded default account in each currency."""
    for bank, bics in BICS.items():
        options = [f"--bic={bic}" for bic in bics]
        for currency in CURRENCIES:
            account = get_account(bank, currency)
            cluster.run_command("account", "open", account, currency)
            cluster.run_command("account", "issue", account, str(OPENING_BALANCE), currency)
            options.append(f"--settlement-account={currency}={account}")
        cluster.run_command("admin", "bank", "set", str(bank), *options)


def check_samples(cluster: Cluster, samples: dict[str, bytes]) -> None:
    """Each sample gets its status during an outage, and its resend gets the final one."""
    check_equal("the samples", sorted(samples), sorted({number for number, _, _ in SUBMISSIONS}))
    cluster.run_command("dev", "cut", "--dir", ".")
    for number, bank, expected in SUBMISSIONS:
        check_equal(f"sample {number}", cluster.send_message(bank, samples[number]), expected)
    cluster.run_command("dev", "heal", "--dir", ".")
    for number, bank, first_statuses in SUBMISSIONS:
        expected = [status.replace("PDNG", "ACSC") or "PART" for status in first_statuses]
        wait_for_statuses(cluster, bank, samples[number], expected)
    # The copy has not used the id of its original, whose reject time has passed.
    original = samples["04"].replace(b"<CpyDplct>CODU</CpyDplct>", b"")
    # It is flagged, and has the MsgId and EndToEndId of sample 03.
    check_equal("flagged 04", cluster.send_message(1, original), ["PDNG", "PDNG DUPL NARR"])
    original = original.replace(b"<PssblDplct>true</PssblDplct>", b"")
    for _ in range(2):
        check_equal("original 04", cluster.send_message(1, original), ["RJCT", "RJCT TM01"])


def wait_for_statuses(cluster: Cluster, bank: int, message: bytes, expected: list[str]) -> None:
    """Resend `message` until its report has the `expected` codes."""
    wait_until(f"a resend is {expected}", lambda: cluster.send_message(bank, message) == expected)


def check_other_reports(cluster: Cluster, sample: bytes) -> None:
    """Status queries, refunds and rejections that repeat awkward input are valid too."""
    query = (
        b"<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf><OrgnlGrpInf>"
        b"<OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
        b"<OrgnlUETR>%s</OrgnlUETR></TxInf></FIToFIPmtStsReq>"
    ) % SAMPLE_UETR
    check_equal("a status query", cluster.send_message(1, query), ["ACSC", "ACSC"])
    check_equal("another bank's query", cluster.send_message(2, query), ["PDNG", "PDNG AG09"])
    check_equal("the receiver's query", cluster.send_message(4, query), ["ACSC", "ACSC"])
    missing_account = b"<CdtrAcct><Id><Othr><Id>fra:5:404</Id></Othr></Id></CdtrAcct><Cdtr>"
    for edits, expected in [
        ({b"1000.00": b"&lt;" * 500}, ["RJCT", "RJCT AM12"]),
        ({b"E2E-CORE": b"x" * 36}, ["RJCT FF01"]),
        ({b"COBADEFF": b"ZZZZDEFF"}, ["RJCT", "RJCT RC04"]),
        ({b"COBADEFF": b"BNPAFRPP", b"<Cdtr>": missing_account}, ["RJCT", "RJCT AC03"]),
    ]:
        message = sample.replace(SAMPLE_UETR, str(uuid.uuid4()).encode())
        for old, new in edits.items():
            message = message.replace(old, new)
        wait_for_statuses(cluster, 1, message, expected)


def check_returns(cluster: Cluster) -> None:
    """The example returns a part of sample 01 once, and a second return cannot exceed the rest."""
    example = (Path(__file__).parents[2] / "examples" / "pacs.004.xml").read_bytes()
    cluster.parse_document(example, "pacs.004.001.09")
    message = re.sub(b"<OrgnlEndToEndId>.*", b"", example)
    message = re.sub(b"<OrgnlUETR>[^<]*", b"<OrgnlUETR>" + SAMPLE_UETR, message)
    excessive = message.replace(b"RETURN-1", b"RETURN-2").replace(b"25.50", b"974.51")
    for _ in range(2):
        check_equal("a return", cluster.send_message(4, message), ["ACSC", "ACSC"])
        check_equal("an excess", cluster.send_message(4, excessive), ["RJCT", "RJCT AM09"])
    check_equal("another bank's return", cluster.send_message(2, message), ["PDNG", "PDNG AG09"])
    details = cluster.read_statement(1, "sg:1:1", "&time_zone=UTC").findall(".//{*}TxDtls")[-1]
    values = [details.findtext(f".//{{*}}{name}") for name in ("UETR", "BICFI", "Cd")]
    check_equal("the return's entry", values, [SAMPLE_UETR.decode(), "BSCHESMMXXX", "AM09"])


def check_statements(cluster: Cluster) -> None:
    """Each statement is valid, adds up, and closes at what the samples moved."""
    for reference in ("", "<&>\ufffe", f"{'x' * 40} [pacs.008 digest=0 uetr={uuid.UUID(int=1)}]"):
        for payer, payee in (("sg:1:1", "sg:2:1"), ("sg:2:1", "sg:1:1")):
            cluster.run_command(
                "transfer", "send", payer, payee, "1", "EUR", "--reference", reference
            )
    day = cluster.read_statement(1, "sg:1:1", "&date=1970-01-03&time_zone=Asia/Singapore")
    check_equal("the number of a day's statement", day.findtext("{*}ElctrncSeqNb"), "2")
    for bank in BICS:
        for currency, query in itertools.product(CURRENCIES, ("", "&time_zone=Europe/Berlin")):
            account = get_account(bank, currency)
            statement = cluster.read_statement(bank, account, query)
            opening, closing = map(read_signed_amount, statement.findall("{*}Bal"))
            total = sum(map(read_signed_amount, statement.findall("{*}Ntry")))
            expected = OPENING_BALANCE + Decimal(BALANCE_CHANGES.get((bank, currency), 0))
            check_equal(f"the balance of {account}", (opening + total, closing), (expected,) * 2)


def check_details(cluster: Cluster) -> None:
    """Each credit of a sample has a message of one transaction, in the sender's version."""
    names = []
    for bank in BICS:
        for event in json.loads(cluster.send_request(bank, "/v1/events"))["events"]:
            if event["kind"] == "credit" and "details" in event:
                document = event["details"].encode()
                name = re.findall(r"pacs[.0-9]+", event["details"])[0]
                # The directory has only the schemas of version 8, and sample 07 is invalid itself.
                is_checked = name.endswith(".08") and b">PACS-MSG-1<" not in document
                root = cluster.parse_document(document, name) if is_checked else ET.XML(document)
                uetrs = [it.findtext("{*}UETR") for it in root.findall("*/{*}CdtTrfTxInf/{*}PmtId")]
                check_equal("the UETRs of the details", uetrs, [event["iso20022"].get("uetr")])
                names.append(name)
    expected = ["pacs.008.001.08", "pacs.008.001.13", "pacs.009.001.08"]
    check_equal("the received messages", sorted(set(names)), expected)


def read_signed_amount(element: ET.Element) -> Decimal:
    """Return the amount of a `Bal` or `Ntry`, negated for a debit."""
    amount = Decimal(element.findtext("{*}Amt", ""))
    return amount if element.findtext("{*}CdtDbtInd") == "CRDT" else -amount


def main() -> None:
    """Run every check."""
    directory, binary = (Path(argument).resolve() for argument in sys.argv[1:])
    samples = {path.name[:2]: path.read_bytes() for path in (directory / "samples").glob("*.xml")}
    with start_cluster(binary, directory / "xsd") as cluster:
        set_up_banks(cluster)
        check_samples(cluster, samples)
        check_other_reports(cluster, samples["01"])
        check_details(cluster)
        check_returns(cluster)
        check_statements(cluster)
    print(f"{len(samples)} samples passed; {cluster.validated_count} messages are valid")


if __name__ == "__main__":
    main()
