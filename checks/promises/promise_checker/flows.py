"""Asks for the flows of periods, through the API and through `zledger reconcile`."""

import json
import random
from datetime import UTC, datetime
from urllib.parse import urlencode

from .client import Call, Client
from .cluster import COMMAND_TIMEOUT_SECONDS, Cluster
from .history import FLOWS_PATH
from .record import ANY_REPLICA, RECONCILE_METHOD, Exchange, get_unix_ms


def format_time(unix_ms: int) -> str:
    """Return `unix_ms` as an RFC 3339 time."""
    return datetime.fromtimestamp(unix_ms / 1000, UTC).isoformat(timespec="milliseconds")


def draw_flows_call(client: Client, region: str, first_ms: int, generator: random.Random) -> Call:
    """Return a request of any bank or the auditor, whose period's ends are from `first_ms`."""
    times = sorted(generator.randint(first_ms, get_unix_ms() + 1_000) for _ in range(2))
    query = {
        name: format_time(unix_ms + offset_ms)
        for name, unix_ms, offset_ms in zip(("from", "to"), times, (0, 1_000), strict=True)
        if generator.random() < 0.8
    }
    banks = [f"bank-{bank}" for banks in client.banks.values() for bank in banks]
    credential = generator.choice(("auditor", generator.choice(banks)))
    return Call(credential, region, f"{FLOWS_PATH}?{urlencode(query)}")


async def run_reconcile(cluster: Cluster, client: Client, timeout_seconds: int) -> None:
    """Ask whether everything that has been held so far is final, and record the answer."""
    start, end_time = client.get_time(), format_time(get_unix_ms())
    exit_code, output, error = await cluster.run_binary(
        *("reconcile", "--require-final", "--json", f"--cluster={cluster.directory}"),
        *(f"--held-before={end_time}", f"--timeout={timeout_seconds}"),
        timeout_seconds=timeout_seconds + 2 * COMMAND_TIMEOUT_SECONDS,
    )
    document = json.loads(output) if output else {}
    reply = {name: document.get(name) for name in ("flows", "verdict")}
    exchange = Exchange(start, client.get_time(), "auditor", "", ANY_REPLICA, "reconcile")
    exchange.method, exchange.body, exchange.status = RECONCILE_METHOD, {"to": end_time}, 200
    exchange.reply = reply | {"exit_code": exit_code, "error": error}
    client.record.exchanges.append(exchange)
