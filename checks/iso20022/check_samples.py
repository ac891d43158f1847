"""Submits third-party ISO 20022 samples to a cluster, and validates what the cluster sends."""

import http.client
import json
import ssl
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit
from xml.etree import ElementTree as ET

TIMEOUT_SECONDS = 60
OPENING_BALANCE = Decimal(1_000_000)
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
    (1, "EUR"): "-6734.56",
    (2, "EUR"): "-250.50",
    (2, "USD"): "-50000",
    (3, "USD"): "-9999.99",
    (4, "EUR"): "2250.50",
    (5, "EUR"): "4734.56",
    (5, "USD"): "59999.99",
}


class CheckError(Exception):
    """The cluster gave a wrong answer."""


def check_equal(subject: str, actual: object, expected: object) -> None:
    """Fail unless `actual` equals `expected`."""
    if actual != expected:
        raise CheckError(f"{subject}: {actual!r}; expected {expected!r}")


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    """Poll until `condition` holds."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise CheckError(f"timed out waiting until {description}")
        time.sleep(0.1)


def get_region(bank: int) -> str:
    """Return the home region of `bank`."""
    return "sg" if bank <= 4 else "fra"


def get_account(bank: int, currency: str) -> str:
    """Return the default account of `bank` for `currency`."""
    return f"{get_region(bank)}:{bank}:{CURRENCIES.index(currency) + 1}"


class Cluster:
    """A running local cluster. Every XML reply is validated against its schema."""

    def __init__(self, binary: Path, directory: Path, schema_directory: Path) -> None:
        """Load the cluster file in `directory`."""
        self.validated_count = 0
        self._binary, self._directory, self._schema_directory = binary, directory, schema_directory
        self._cluster_file = json.loads((directory / "cluster.json").read_text())

    def run_command(self, *arguments: str) -> None:
        """Run `zledger ARGUMENTS`, which must succeed."""
        command = [str(self._binary), *arguments]
        subprocess.run(command, cwd=self._directory, check=True, stdout=subprocess.DEVNULL)

    def send_request(self, bank: int, path: str, body: bytes | None = None) -> bytes:
        """Call the home region of `bank`, and return the body of a 200 reply."""
        context = ssl.create_default_context(
            cafile=self._directory / self._cluster_file["ca_certificate"]
        )
        credential = self._cluster_file["credentials"][f"bank-{bank}"]
        context.load_cert_chain(
            *(self._directory / credential[it] for it in ("certificate", "key"))
        )
        url = urlsplit(self._cluster_file["regions"][get_region(bank)]["replicas"][0]["url"])
        connection = http.client.HTTPSConnection(
            url.netloc, context=context, timeout=TIMEOUT_SECONDS
        )
        connection.request("GET" if body is None else "POST", path, body)
        response = connection.getresponse()
        reply = response.read()
        connection.close()
        check_equal(f"the status of {path} with {reply[:300]!r}", response.status, 200)
        return reply

    def send_message(self, bank: int, message: bytes) -> list[str]:
        """Return the codes of the message and of each payment, such as `RJCT AM04`."""
        report = self._validate(self.send_request(bank, "/v1/iso20022", message), "pacs.002.001.10")
        return [
            " ".join(
                it.text or "" for it in item.iter() if it.tag.endswith(("GrpSts", "TxSts", "}Cd"))
            )
            for item in report[0][1:]
            if not item.tag.endswith("SplmtryData")
        ]

    def read_statement(self, bank: int, account: str) -> ET.Element:
        """Return the `Stmt` of the whole history of `account`."""
        reply = self.send_request(bank, f"/v1/accounts/{account}/statement?format=camt053")
        return self._validate(reply, "camt.053.001.08")[0][1]

    def _validate(self, document: bytes, name: str) -> ET.Element:
        command = ["xmllint", "--noout", "--schema", f"{self._schema_directory / name}.xsd", "-"]
        result = subprocess.run(command, input=document, capture_output=True, check=False)
        if result.returncode:
            raise CheckError(f"invalid {name}: {result.stderr.decode()}{document.decode()}")
        self.validated_count += 1
        return ET.fromstring(document)


@contextmanager
def start_cluster(binary: Path, schema_directory: Path) -> Iterator[Cluster]:
    """Run two regions in a temporary directory."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [str(binary), "dev", "up", "--dir", name, "--regions", "sg,fra"]
        command += ["--replicas", "1", "--banks", "4"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until("the cluster serves", (directory / "cluster.json").exists)
                yield Cluster(binary, directory, schema_directory)
            finally:
                process.terminate()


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
    uetr = b"86d7da8e-6e41-4466-b9bb-9b41d5814d5a"
    query = (
        b"<FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId></GrpHdr><TxInf><OrgnlGrpInf>"
        b"<OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
        b"<OrgnlUETR>%s</OrgnlUETR></TxInf></FIToFIPmtStsReq>"
    ) % uetr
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
        message = sample.replace(uetr, str(uuid.uuid4()).encode())
        for old, new in edits.items():
            message = message.replace(old, new)
        wait_for_statuses(cluster, 1, message, expected)


def check_statements(cluster: Cluster) -> None:
    """Each statement is valid, adds up, and closes at what the samples moved."""
    for reference in ("", "<&>\ufffe", f"{'x' * 40} [pacs.008 digest=0 uetr={uuid.UUID(int=1)}]"):
        for payer, payee in (("sg:1:1", "sg:2:1"), ("sg:2:1", "sg:1:1")):
            cluster.run_command(
                "transfer", "send", payer, payee, "1", "EUR", "--reference", reference
            )
    for bank in BICS:
        for currency in CURRENCIES:
            account = get_account(bank, currency)
            statement = cluster.read_statement(bank, account)
            opening, closing = map(read_signed_amount, statement.findall("{*}Bal"))
            total = sum(map(read_signed_amount, statement.findall("{*}Ntry")))
            expected = OPENING_BALANCE + Decimal(BALANCE_CHANGES.get((bank, currency), 0))
            check_equal(f"the balance of {account}", (opening + total, closing), (expected,) * 2)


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
        check_statements(cluster)
    print(f"{len(samples)} samples passed; {cluster.validated_count} messages are valid")


if __name__ == "__main__":
    main()
