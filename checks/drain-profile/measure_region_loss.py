"""Times the runbook's readmission of a region that loses every disk in the middle of a drain.

`zledger bench` makes the load and the backlog of `reference.toml`. It is stopped before its own
checks, which expect no loss. The run then needs a final reconciliation and a watch with no finding.
"""

import argparse
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

REFERENCE = Path(__file__).resolve().parents[2] / "scenarios" / "reference.toml"
# The first bank of each region. The first region is lost.
BANKS = {"sg": 1, "fra": 15, "va": 29}
TIMEOUT_SECONDS = 1800
PROBE_INTERVAL_SECONDS = 0.01
# The share of the largest backlog that is left at the loss.
REMAINING_SHARE = 0.6
STEPS = """
[[step]]
action = "cut"
[[step]]
action = "backlog"
transfers = {backlog}
[[step]]
action = "run"
seconds = 3
[[step]]
action = "heal"
[[step]]
action = "run"
seconds = {seconds}
"""


def format_account(region: str, number: int) -> str:
    """Return the id of a probe's account, which the load does not use."""
    return f"{region}:{BANKS[region]}:{99_000_000_000_000 + number}"


def wait_until(description: str, is_met: Callable[[], bool]) -> None:
    """Poll `is_met`, and fail after TIMEOUT_SECONDS."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.05)


class Cluster:
    """The commands and requests of one run of `zledger dev up`."""

    def __init__(self, binary: Path, directory: Path, base_port: int) -> None:
        """`base_port` is the API port of replica 0 of the lost region."""
        self.binary, self.directory, self.base_port = binary, directory, base_port

    @contextmanager
    def keep_command(self, name: str, arguments: str) -> Iterator[subprocess.Popen[bytes]]:
        """Run a command until the block ends, with its output in `name`.log."""
        with (self.directory.parent / f"{name}.log").open("wb") as log:
            process = subprocess.Popen(
                [self.binary, *arguments.split()], cwd=self.directory, stdout=log, stderr=log
            )
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT if name == "cluster" else signal.SIGKILL)
            process.wait()

    def run_command(self, arguments: str) -> tuple[str, float]:
        """Return the command's output, and its peak memory in GiB."""
        command = [str(self.binary), *arguments.split()]
        with subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE) as process:
            output = process.stdout.read().decode() if process.stdout else ""
            _, status, usage = os.wait4(process.pid, 0)
        if status != 0:
            raise RuntimeError(f"`{arguments}` failed: {output[-1000:]}")
        return output, usage.ru_maxrss / 2**20

    def run_client(self, arguments: str) -> tuple[Any, float]:
        """Like `run_command`, for a client command with JSON output."""
        output, memory_gib = self.run_command(f"{arguments} --json --timeout {TIMEOUT_SECONDS}")
        return json.loads(output), memory_gib

    def connect(self, credential: str) -> http.client.HTTPSConnection:
        """Return a connection to replica 0 of the lost region."""
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        path = self.directory / "credentials" / credential
        context.load_cert_chain(f"{path}.pem", f"{path}.key")
        return http.client.HTTPSConnection("127.0.0.1", self.base_port, context=context, timeout=60)


def send_request(
    connection: http.client.HTTPSConnection, path: str, body: object = None
) -> dict[str, Any]:
    """Return the JSON reply to a GET, or to a POST of `body`."""
    method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
    connection.request(method, path, content, {"Content-Type": "application/json"})
    reply: dict[str, Any] = json.loads(connection.getresponse().read())
    return reply


def send_probes(cluster: Cluster, acknowledged: list[tuple[str, float]]) -> None:
    """Append the id and the time of each settled local transfer, until the region is lost."""
    connection = cluster.connect("bank-1")
    accounts = {"debit_account": format_account("sg", 0), "credit_account": format_account("sg", 1)}
    with suppress(OSError, http.client.HTTPException):
        while True:
            transfer = {"id": str(uuid.uuid4()), "amount": "1", "currency": "JPY", **accounts}
            if send_request(connection, "/v1/transfers", transfer).get("status") == "settled":
                acknowledged.append((transfer["id"], time.monotonic()))
            time.sleep(PROBE_INTERVAL_SECONDS)


def lose_region(cluster: Cluster, replica_count: int, backlog: int) -> list[tuple[str, float]]:
    """Kill the region in its drain. Return the probes that it has acknowledged."""
    connection, peak_count = cluster.connect("operator"), 0

    def read_backlog() -> int:
        nonlocal peak_count
        links = send_request(connection, "/v1/status")["links"].values()
        count: int = sum(link["buffered_count"] for link in links)
        peak_count = max(peak_count, count)
        return count

    wait_until("the backlog is stored", lambda: read_backlog() > 0.9 * backlog)
    for region in BANKS:
        for number in (0, 1):
            cluster.run_client(f"account open {format_account(region, number)} JPY")
        cluster.run_client(f"account issue {format_account(region, 0)} 1000000 JPY")
    replicas = [entry for entry in cluster.directory.glob("replicas/sg-*") if entry.is_dir()]
    acknowledged: list[tuple[str, float]] = []
    wait_until("the drain starts", lambda: read_backlog() < 0.99 * peak_count)
    prober = threading.Thread(target=send_probes, args=(cluster, acknowledged), daemon=True)
    prober.start()
    wait_until("the drain is half done", lambda: read_backlog() < REMAINING_SHARE * peak_count)
    with ThreadPoolExecutor(replica_count) as pool:
        commands = [f"dev kill --dir . sg {index}" for index in range(replica_count)]
        list(pool.map(cluster.run_command, commands))
    prober.join()
    for replica in replicas:
        shutil.rmtree(replica / "data")
    return acknowledged


def readmit_region(cluster: Cluster, replica_count: int, report: Callable[[str], None]) -> None:
    """Run the runbook's commands, and start the replicas."""
    request, memory_gib = cluster.run_client("backup request-readmission backup --attestation lost")
    report(f"requested after height {request['base_height']}, in {memory_gib:.1f} GiB")
    cluster.run_client("admin approve-readmission backup/readmission-request.json")
    report("approved")
    plan, memory_gib = cluster.run_client(
        "backup readmit backup --indeterminate deliver --justification measurement"
    )
    counts = {name: count for name, count in plan.items() if name.endswith("_count")}
    report(f"planned {counts}, in {memory_gib:.1f} GiB")
    restores = [
        f"backup restore backup --config replicas/sg-{index}/server.toml"
        for index in range(replica_count)
    ]
    with ThreadPoolExecutor(replica_count) as pool:
        memory_gib = max(memory for _, memory in pool.map(cluster.run_command, restores))
        report(f"restored, in {memory_gib:.1f} GiB each")
        restarts = [f"dev restart --dir . sg {index}" for index in range(replica_count)]
        list(pool.map(cluster.run_command, restarts))
    command = f"region recover sg --statement lost --timeout {TIMEOUT_SECONDS}"
    remedies: list[str] = []

    def read_remedy() -> bool:
        """The recovery names the loss to accept once every replica answers."""
        arguments = [str(cluster.binary), *command.split()]
        refusal = subprocess.run(arguments, cwd=cluster.directory, capture_output=True, check=False)
        remedies.extend(re.findall(r"--accept-loss-above \d+", refusal.stderr.decode()))
        return bool(remedies)

    wait_until("the replicas run", read_remedy)
    cluster.run_command(f"{command} {remedies[-1]}")
    report("recovered")


def settle_transfer(cluster: Cluster, source: str, destination: str) -> None:
    """Send one transfer until it is settled."""
    accounts = f"{format_account(source, 0)} {format_account(destination, 1)}"
    command = f"transfer send {accounts} 1 JPY --id {uuid.uuid4()}"
    wait_until(command, lambda: cluster.run_client(command)[0]["status"] == "settled")


def measure_loss(cluster: Cluster, replica_count: int, backlog: int) -> None:
    """Lose the region under load, readmit it, and print the time of each step."""
    with ExitStack() as load:
        load.enter_context(
            cluster.keep_command("bench", "bench ../loss.toml --cluster cluster.json")
        )
        with cluster.keep_command("follower", "backup follow backup --region sg") as follower:
            probes = lose_region(cluster, replica_count, backlog)
            follower.terminate()
            follower.wait()

        def report(event: str) -> None:
            print(f"{time.monotonic() - probes[-1][1]:6.1f} s: {event}", flush=True)

        readmit_region(cluster, replica_count, report)
        settle_transfer(cluster, "sg", "sg")
        report("the region settles locally")
        for source in BANKS:
            for destination in BANKS:
                settle_transfer(cluster, source, destination)
        report("every direction has settled")
    ids = {"ids": [transfer_id for transfer_id, _ in probes[-8192:]]}
    results = send_request(cluster.connect("bank-1"), "/v1/transfers/lookup", ids)["results"]
    lost_count = results.count(None)
    if lost_count == len(results):
        raise RuntimeError(f"all {lost_count} probes are lost, so they do not bound the loss")
    lost_seconds = probes[-1][1] - probes[-1 - lost_count][1]
    report(f"lost {lost_count} of {len(probes)} probes, or the last {lost_seconds:.2f} s")
    totals = cluster.run_client("reconcile --require-final")[0]["totals"]
    report(f"reconciled; shortfalls: {[total.get('shortfall') for total in totals.values()]}")
    watch = cluster.run_client("audit watch --once --state watch.json")[0]
    report(f"watched: {len(watch['incidents'])} incident, {len(watch['findings'])} findings")


def main() -> None:
    """Start a cluster, measure one loss, and delete the cluster."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the logs")
    parser.add_argument("--replicas", type=int, default=7)
    parser.add_argument("--accounts", type=int, default=18_000_000, help="per region")
    parser.add_argument("--backlog", type=int, default=6_550_000, help="per region")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve() / "cluster"
    directory.mkdir(parents=True)
    scenario = REFERENCE.read_text().partition("[[step]]")[0]
    for key, value in (("replica", arguments.replicas), ("account", arguments.accounts)):
        scenario = re.sub(rf"(?m)^{key}_count = \S+", f"{key}_count = {value}", scenario)
    scenario += STEPS.format(backlog=arguments.backlog, seconds=TIMEOUT_SECONDS)
    (directory.parent / "loss.toml").write_text(scenario)
    cluster = Cluster(arguments.binary.resolve(), directory, arguments.base_port)
    start = f"dev up --dir . --replicas {arguments.replicas} --base-port {arguments.base_port}"
    try:
        with cluster.keep_command("cluster", start):
            wait_until("the cluster is ready", (directory / "cluster.json").exists)
            measure_loss(cluster, arguments.replicas, arguments.backlog)
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
