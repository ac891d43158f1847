"""Sends transfers with `zledger transfer import`, and records each run as one exchange."""

import csv
import io
import json
import random
from tempfile import NamedTemporaryFile

from .client import Client
from .cluster import Cluster
from .history import get_owner, get_region
from .record import ANY_REPLICA, IMPORT_METHOD, Exchange, Json

COLUMNS = ("id", "debit_account", "credit_account", "amount", "currency", "reference", "deadline")
# Shorter than most faults, so that imports are interrupted.
TIMEOUT_SECONDS = 2


def encode_file(transfers: list[Json], generator: random.Random) -> bytes:
    """Return a clean CSV file, or one as a German spreadsheet saves it."""
    output = io.StringIO()
    if generator.random() < 0.5:
        writer = csv.DictWriter(output, COLUMNS, lineterminator="\n")
        writer.writeheader()
        writer.writerows(transfers)
        return output.getvalue().encode()
    columns = generator.sample(COLUMNS, len(COLUMNS))
    writer = csv.DictWriter(output, columns, delimiter=";")
    writer.writerow({columns[0]: "Überweisungen"})
    writer.writerow({name: name.replace("_", " ").title() for name in columns})
    for transfer in transfers:
        writer.writerows([transfer | {"amount": transfer["amount"].replace(".", ",")}, {}])
    return output.getvalue().encode("utf-8-sig")


async def run_import(
    cluster: Cluster, client: Client, transfers: list[Json], content: bytes
) -> Exchange:
    """Import `content`, which lists `transfers` of one bank and region."""
    account, start = transfers[0]["debit_account"], client.get_time()
    with NamedTemporaryFile(dir=cluster.directory.parent, suffix=".csv") as file:
        file.write(content)
        file.flush()
        arguments = "transfer", "import", file.name, "--json", f"--timeout={TIMEOUT_SECONDS}"
        exit_code, output, error = await cluster.run_client(*arguments)
    exchange = Exchange(
        start,
        client.get_time(),
        get_owner(account),
        get_region(account),
        ANY_REPLICA,
        "transfer import",
        body={"items": transfers},
        method=IMPORT_METHOD,
        status=200 if output else 400,
        reply=(json.loads(output) if output else {"error": error}) | {"exit_code": exit_code},
    )
    client.record.exchanges.append(exchange)
    return exchange
