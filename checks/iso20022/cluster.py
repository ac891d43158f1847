"""A local cluster, and the comparisons that the checks share."""

import http.client
import json
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit
from xml.etree import ElementTree as ET

TIMEOUT_SECONDS = 60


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


class Cluster:
    """A running local cluster. With `schema_directory`, every XML reply is validated."""

    def __init__(self, binary: Path, directory: Path, schema_directory: Path | None) -> None:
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
        report = self.parse_document(
            self.send_request(bank, "/v1/iso20022", message), "pacs.002.001.10"
        )
        return [
            " ".join(
                it.text or "" for it in item.iter() if it.tag.endswith(("GrpSts", "TxSts", "}Cd"))
            )
            for item in report[0][1:]
            if not item.tag.endswith("SplmtryData")
        ]

    def read_statement(self, bank: int, account: str, query: str = "") -> ET.Element:
        """Return the `Stmt` of `account`, by default for its whole history."""
        reply = self.send_request(bank, f"/v1/accounts/{account}/statement?format=camt053{query}")
        return self.parse_document(reply, "camt.053.001.08")[0][1]

    def parse_document(self, document: bytes, name: str) -> ET.Element:
        """Parse `document`, which must match the schema `name`."""
        if self._schema_directory is None:
            return ET.fromstring(document)
        command = ["xmllint", "--noout", "--schema", f"{self._schema_directory / name}.xsd", "-"]
        result = subprocess.run(command, input=document, capture_output=True, check=False)
        if result.returncode:
            raise CheckError(f"invalid {name}: {result.stderr.decode()}{document.decode()}")
        self.validated_count += 1
        return ET.fromstring(document)


@contextmanager
def start_cluster(binary: Path, schema_directory: Path | None = None) -> Iterator[Cluster]:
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
