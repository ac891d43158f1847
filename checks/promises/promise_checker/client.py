"""An HTTP/1.1 client that records each exchange and never retries by itself."""

import asyncio
import json
import random
import ssl
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias
from urllib.parse import urlsplit

from . import iso20022
from .formats import LATEST_VERSION
from .record import NO_REPLY, NOT_SENT, Exchange, Json, Record, get_unix_ms

# Longer than a typical pause, so that a resumed replica answers the requests that it buffered.
REQUEST_TIMEOUT_SECONDS = 8.0
MAX_IDLE_CONNECTIONS = 4

Connection: TypeAlias = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass(frozen=True)
class Call:
    """A request, without the replica that receives it."""

    credential: str
    region: str
    path: str
    body: Json = None
    method: str = "GET"
    expected_status: int | None = None
    is_first_attempt: bool = False
    certificate: str | None = None


class Client:
    """Sends calls to the replicas in `cluster.json`."""

    def __init__(self, directory: Path, record: Record, period_seconds: int) -> None:
        """Load the URLs and credentials of the cluster in `directory`."""
        self.record = record
        self.period_seconds = period_seconds  # The length of the statements' periods.
        self.is_final = False
        self.is_latest_version_active = record.trust_root["version"] == LATEST_VERSION
        self._directory = directory
        self._start_time = time.monotonic()
        self._idle: defaultdict[tuple[str, str], list[Connection]] = defaultdict(list)
        manifest = self.reload_urls()
        self.banks = {name: region["banks"][:-1] for name, region in manifest["regions"].items()}
        self.padding_banks = {name: r["banks"][-1] for name, r in manifest["regions"].items()}
        self.regions: list[str] = [region["name"] for region in record.trust_root["regions"]]
        self.replica_count = len(record.trust_root["regions"][0]["replica_keys"])
        # The indexes of each region's voters. `cluster.json` also lists a spare.
        self.members = {region: list(range(self.replica_count)) for region in self.regions}
        self._authority = directory / manifest["ca_certificate"]
        self._contexts: dict[str, ssl.SSLContext] = {}
        for name, files in manifest["credentials"].items():
            self.load_certificate(name, directory / files["certificate"], directory / files["key"])

    def load_certificate(self, name: str, certificate: Path, key: Path) -> None:
        """Make a client certificate available to calls under `name`."""
        self._contexts[name] = ssl.create_default_context(cafile=self._authority)
        self._contexts[name].load_cert_chain(certificate, key)

    def unload_certificate(self, name: str) -> None:
        """Forget the certificate `name`, and close its idle connections."""
        del self._contexts[name]
        for key in [key for key in self._idle if key[1] == name]:
            for _reader, writer in self._idle.pop(key):
                writer.transport.abort()

    def get_url(self, region: str, replica: int) -> str:
        """Return the URL of a replica or a spare."""
        return self._urls[region][replica]

    def draw_replica(self, region: str, generator: random.Random) -> int:
        """Return the index of a random voter of `region`."""
        return generator.choice(self.members[region])

    def reload_urls(self) -> Json:
        """Read `cluster.json`, whose ports may change when the cluster resumes, and return it."""
        manifest = json.loads((self._directory / "cluster.json").read_text())
        self._urls: dict[str, list[str]] = {
            name: [replica["url"] for replica in region["replicas"]]
            for name, region in manifest["regions"].items()
        }
        return manifest

    def get_time(self) -> float:
        """Return the time of the record's clock."""
        return time.monotonic() - self._start_time

    def close_connections(self) -> None:
        """Close every idle connection."""
        for connections in self._idle.values():
            while connections:
                connections.pop()[1].transport.abort()

    async def send_call(
        self, call: Call, replica: int, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> Exchange:
        """Send `call` once to `replica`, and record the exchange."""
        start = self.get_time()
        exchange = Exchange(
            start, start, replica=replica, status=NOT_SENT, is_final=self.is_final, **vars(call)
        )
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._perform_exchange(exchange)
        except (OSError, EOFError) as error:
            if not exchange.is_truncated:
                exchange.reply = {"transport_error": repr(error)}
        finally:
            exchange.end, exchange.end_unix_ms = self.get_time(), get_unix_ms()
            self.record.exchanges.append(exchange)
        return exchange

    async def _perform_exchange(self, exchange: Exchange) -> None:
        url = self.get_url(exchange.region, exchange.replica)
        certificate = exchange.certificate or exchange.credential
        reader, writer = await self._get_connection(url, certificate)
        if exchange.path.startswith(iso20022.PATH):
            content_type, body = "xml", iso20022.encode_message(exchange.body)
        else:
            content_type = "json"
            body = b"" if exchange.body is None else json.dumps(exchange.body).encode()
        head = (
            f"{exchange.method} {exchange.path} HTTP/1.1\r\nHost: {urlsplit(url).netloc}\r\n"
            f"Content-Type: application/{content_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        exchange.start, exchange.status = self.get_time(), NO_REPLY
        try:
            writer.write(head.encode() + body)
            await _read_response(reader, exchange)
        finally:
            idle = self._idle[url, certificate]
            is_complete = exchange.status != NO_REPLY and not exchange.is_truncated
            if is_complete and len(idle) < MAX_IDLE_CONNECTIONS:
                idle.append((reader, writer))
            else:
                writer.transport.abort()

    async def _get_connection(self, url: str, credential: str) -> Connection:
        idle = self._idle[url, credential]
        while idle:
            reader, writer = idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        address = urlsplit(url)
        context = self._contexts[credential]
        return await asyncio.open_connection(address.hostname, address.port, ssl=context)


async def _read_response(reader: asyncio.StreamReader, exchange: Exchange) -> None:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = dict(line.lower().split(": ", 1) for line in lines)
    status = int(status_line.split()[1])
    if "content-length" in headers:
        body = await reader.readexactly(int(headers["content-length"]))
        content_type = headers.get("content-type", "")
        text = body.hex() if content_type == "application/octet-stream" else body.decode()
        is_json = content_type.endswith(("/json", "+json"))
        exchange.status, exchange.reply = status, json.loads(text) if is_json else text
        return
    exchange.status, exchange.is_truncated, chunks = status, True, []
    try:
        while size := int(await reader.readuntil(b"\r\n"), 16):
            chunks.append((await reader.readexactly(size + 2))[:size])
        await reader.readexactly(2)
        exchange.is_truncated = False
    finally:
        exchange.reply = b"".join(chunks).decode(errors="replace")
