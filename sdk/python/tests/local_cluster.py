"""A cluster of real processes under `zledger dev up`."""

import itertools
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from uuid import uuid4

from zledger import Client, Config, Status, SupplyRequest, TransferRequest

BINARY = Path(os.environ["ZLEDGER_BINARY"]).resolve()
TIMEOUT_SECONDS = 90
"""The limit on any one wait. Only a failing test reaches it."""


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)


def run_zledger(*arguments: str | Path) -> str:
    result = subprocess.run(
        [BINARY, *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def build_transfer(debit_account: str, credit_account: str, amount: str) -> TransferRequest:
    return TransferRequest(
        id=uuid4(),
        debit_account=debit_account,
        credit_account=credit_account,
        amount=Decimal(amount),
        currency="EUR",
    )


class LocalCluster:
    """The regions `sg`, with banks 1 and 2, and `fra`, with banks 3 and 4."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._account_numbers = itertools.count(1)
        self._clients: list[Client] = []

    def create_client(self, credential: str, receipt_file: Path | None = None) -> Client:
        config = Config.load(self.directory, credential)
        self._clients.append(Client(config, timeout=TIMEOUT_SECONDS, receipt_file=receipt_file))
        return self._clients[-1]

    def load_pinned_config(self, credential: str, region: str, index: int) -> Config:
        """Return a configuration that knows only one replica."""
        config = Config.load(self.directory, credential)
        return replace(config, regions={region: [config.regions[region][index]]})

    def open_account(self, region: str, bank: int, balance: str = "0") -> str:
        """Open and fund a euro account that no other test uses."""
        account = f"{region}:{bank}:{next(self._account_numbers)}"
        outcomes = [self.create_client(f"bank-{bank}").open_account(account, "EUR")]
        if amount := Decimal(balance):
            request = SupplyRequest(id=uuid4(), account=account, amount=amount, currency="EUR")
            outcomes.append(self.create_client("treasury").issue_money(request))
        assert {outcome.status for outcome in outcomes} == {Status.SETTLED}
        return account

    def run_command(self, name: str, *arguments: str | int) -> str:
        return run_zledger("dev", name, "--dir", self.directory, *map(str, arguments))

    @contextmanager
    def inject_fault(self, start: str, end: str, *arguments: str | int) -> Iterator[None]:
        self.run_command(start, *arguments)
        try:
            yield
        finally:
            self.run_command(end, *arguments)

    def wait_for_leader(self, region: str) -> int:
        """Wait until every replica of `region` is ready, and return the index of its leader."""
        leaders: list[int] = []

        def find_leader() -> bool:
            status = json.loads(run_zledger("status", "--json", "--cluster", self.directory))
            replicas = status["regions"][region]
            leaders[:] = [it["replica"] for it in replicas if it.get("role") == "leader"]
            return len(leaders) == 1 and all(replica.get("ready") for replica in replicas)

        wait_until(f"every replica of {region} is ready", find_leader)
        return leaders[0]

    def close_clients(self) -> None:
        for client in self._clients:
            client.close()


@contextmanager
def run_cluster(directory: Path, replica_count: int) -> Iterator[LocalCluster]:
    """Start a cluster, and check afterwards that no replica exited by itself."""
    options = ["--regions=sg,fra", f"--replicas={replica_count}", "--banks=2"]
    cluster = LocalCluster(directory)
    with subprocess.Popen([BINARY, "dev", "up", "--dir", directory, *options]) as process:
        try:
            manifest = directory / "cluster.json"
            wait_until("`dev up` serves", lambda: manifest.exists() or process.poll() is not None)
            yield cluster
            replicas = json.loads(cluster.run_command("status", "--json"))["replicas"]
            assert not [replica for replica in replicas if replica["exits"]]
        finally:
            cluster.close_clients()
            process.send_signal(signal.SIGINT)
