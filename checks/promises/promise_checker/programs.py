"""Sends a write through the CLI or the SDK, and records it as the exchange that its result claims.

Both programs retry on any replica, so one exchange stands for many requests. The checks treat it
like a direct request with the same path and body.
"""

import asyncio
import json
import random
import re
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import parse_qsl, urlsplit

from . import iso20022
from .client import Call, Client
from .cluster import Cluster
from .record import ANY_REPLICA, Exchange, Json
from .sdk import TIMEOUT_SECONDS, SdkCaller

WRITE_PATH_PATTERN = re.compile(rf"/v1/transfers(/[^/]+/(cancel|returns))?|{iso20022.PATH}")


class Programs:
    """The CLI and the SDK, as each bank runs them."""

    def __init__(self, cluster: Cluster, client: Client, sdk: SdkCaller) -> None:
        """Call the cluster of `client`."""
        self._cluster = cluster
        self._client = client
        self._sdk = sdk

    def is_supported(self, call: Call) -> bool:
        """Return whether `call` is a transfer, cancellation, return or ISO 20022 message."""
        is_write = call.method == "POST" and WRITE_PATH_PATTERN.fullmatch(urlsplit(call.path).path)
        return bool(is_write) and self._client.is_latest_version_active

    async def send_write(self, call: Call, generator: random.Random) -> Exchange:
        """Send a supported `call` through either program."""
        return await generator.choice((self._sdk.send_write, self._run_command))(call)

    async def _run_command(self, call: Call) -> Exchange:
        start = self._client.get_time()
        with TemporaryDirectory(dir=self._cluster.directory.parent) as directory:
            message, report = Path(directory, "message.xml"), Path(directory, "report.xml")
            is_message = call.path.startswith(iso20022.PATH)
            if is_message:
                await asyncio.to_thread(message.write_bytes, iso20022.encode_message(call.body))
            exit_code, output, error = await self._cluster.run_client(
                *_list_arguments(call, message, report),
                *("--json", f"--credential={call.credential}", f"--timeout={TIMEOUT_SECONDS}"),
            )
            if not output:
                status, reply = _parse_error(call, error)
            elif is_message:
                status, reply = 200, await asyncio.to_thread(report.read_text)
            else:
                status, reply = 200, json.loads(output)
        fields: Json = vars(call) | {"status": status, "reply": reply, "exit_code": exit_code}
        exchange = Exchange(start, self._client.get_time(), replica=ANY_REPLICA, **fields)
        self._client.record.exchanges.append(exchange)
        return exchange


def _list_arguments(call: Call, message: Path, report: Path) -> list[str]:
    url, body, region = urlsplit(call.path), call.body, f"--region={call.region}"
    query = dict(parse_qsl(url.query))
    if url.path == iso20022.PATH:
        return ["iso20022", "submit", str(message), f"--output={report}", region]
    if url.path == "/v1/transfers":
        values = [body[name] for name in ("debit_account", "credit_account", "amount", "currency")]
        names = sorted(body.keys() & {"id", "reference", "details", "deadline", "min_available"})
        options = [f"--{name.replace('_', '-')}={body[name]}" for name in names]
        return ["transfer", "send", *values, *options]
    *_, transfer_id, action = url.path.split("/")
    if action == "cancel":
        return ["transfer", "cancel", transfer_id, region]
    return [
        *("transfer", "return", transfer_id, body["amount"], body["currency"], region),
        *(f"--sender={query['bank']}", f"--source-region={query['source_region']}"),
        f"--return-id={body['return_id']}",
    ]


def _parse_error(call: Call, error: str) -> tuple[int, Json]:
    """Return the status and problem document that have the meaning of an error message."""
    match = re.search(r"\(HTTP (\d+)\)", error)
    if "outcome unknown" in error:
        status, code = 503, "outcome_unknown"
    elif "region unavailable" in error or (match and match[1] == "429"):
        status, code = 503, "unavailable"
    else:
        status = int(match[1]) if match else 500
        conflict = "too_late" if call.path.endswith("/cancel") else "id_conflict"
        code = {400: "invalid_request", 404: "not_found", 409: conflict}.get(status, "unexpected")
    return status, {"code": code, "detail": error}
