"""Calls the Python SDK, and records each call as the exchange that its result claims.

The SDK retries on any replica, so one exchange stands for many requests. `UnavailableError` and
`RefusedError` claim that none of them had an effect, which the checks then require.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit
from uuid import UUID

import zledger
from zledger.models import Reply

from . import iso20022
from .client import Call, Client
from .history import get_owner, get_region
from .record import ANY_REPLICA, SDK_BATCH_METHOD, Exchange, Json

# Shorter than most faults, so that calls time out.
TIMEOUT_SECONDS = 2
THREAD_COUNT = 32


class SdkCaller:
    """One SDK client for each bank. All of them append their receipts to `receipt_file`."""

    def __init__(self, client: Client, directory: Path, receipt_file: Path) -> None:
        """Create the clients for the cluster in `directory`."""
        self._client = client
        self._executor = ThreadPoolExecutor(THREAD_COUNT)
        names = [f"bank-{bank}" for banks in client.banks.values() for bank in banks]
        self._sdk_clients = {
            name: zledger.Client(
                zledger.Config.load(directory, name),
                timeout=TIMEOUT_SECONDS,
                receipt_file=receipt_file,
            )
            for name in names
        }
        self._cursors = dict.fromkeys(names, "")

    def close_clients(self) -> None:
        """Wait for the running calls, and close the connections."""
        self._executor.shutdown()
        for sdk_client in self._sdk_clients.values():
            sdk_client.close()

    async def send_write(self, call: Call) -> Exchange:
        """Send the transfer, cancellation, return or ISO 20022 message in `call`."""
        return await self._record_call(call, partial(_send_write, call))

    async def send_transfers(self, transfers: list[Json]) -> None:
        """Send a batch of one bank. Its results have no receipts, like an import's rows."""
        account, body = transfers[0]["debit_account"], {"items": transfers}
        call = Call(get_owner(account), get_region(account), "batch", body, SDK_BATCH_METHOD)

        def send_batch(sdk: zledger.Client) -> Json:
            results = sdk.send_transfers([zledger.TransferRequest(**item) for item in transfers])
            return {"results": list(map(_dump_reply, results))}

        await self._record_call(call, send_batch)

    async def read_account(self, account: str, region: str) -> None:
        """Read `account` through `region`."""
        call = Call(get_owner(account), region, f"/v1/accounts/{account}")
        await self._record_call(
            call, lambda sdk: _dump_reply(sdk.get_account(account, region=region))
        )

    async def read_feed(self, region: str, owner: str) -> None:
        """Read the events of `owner` since its last read."""
        cursor = self._cursors[owner]

        def read_events(sdk: zledger.Client) -> Json:
            events = list(map(_dump_reply, sdk.iterate_events(region, cursor)))
            next_cursor = events[-1]["cursor"] if events else cursor
            return {"events": events, "next_cursor": next_cursor, "has_more": False}

        call = Call(owner, region, f"/v1/events?cursor={cursor}")
        if (exchange := await self._record_call(call, read_events)).status == 200:
            self._cursors[owner] = exchange.reply["next_cursor"]

    async def _record_call(
        self, call: Call, function: Callable[[zledger.Client], Json]
    ) -> Exchange:
        start = self._client.get_time()
        status, reply = await asyncio.get_running_loop().run_in_executor(
            self._executor, _run_function, function, self._sdk_clients[call.credential]
        )
        fields: Json = vars(call) | {"status": status, "reply": reply, "is_by_sdk": True}
        exchange = Exchange(start, self._client.get_time(), replica=ANY_REPLICA, **fields)
        self._client.record.exchanges.append(exchange)
        return exchange


def _send_write(call: Call, sdk: zledger.Client) -> Json:
    url = urlsplit(call.path)
    query = dict(parse_qsl(url.query))
    if url.path == iso20022.PATH:
        message = iso20022.encode_message(call.body)
        return sdk.submit_iso20022(call.region, message).xml.decode()
    if url.path == "/v1/transfers":
        return _dump_reply(sdk.send_transfer(zledger.TransferRequest(**call.body)))
    *_, transfer_id, action = url.path.split("/")
    if action == "cancel":
        return _dump_reply(sdk.cancel_transfer(call.region, UUID(transfer_id)))
    outcome = sdk.return_transfer(
        call.region,
        UUID(transfer_id),
        zledger.ReturnRequest(**call.body),
        bank=int(query["bank"]),
        source_region=query["source_region"],
    )
    return _dump_reply(outcome)


def _dump_reply(reply: Reply | zledger.FeedEvent) -> Json:
    return reply.model_dump(mode="json", exclude_none=True)


def _run_function(
    function: Callable[[zledger.Client], Json], sdk: zledger.Client
) -> tuple[int, Json]:
    """Return the status and reply that have the meaning of the call's result or error."""
    try:
        return 200, function(sdk)
    except zledger.RefusedError as error:
        return error.problem.status, _dump_reply(error.problem)
    except zledger.ZledgerError as error:
        if isinstance(error.__cause__ or error, zledger.InvalidReplyError):
            return 500, {"code": "invalid_reply", "detail": str(error)}
        code = "unavailable" if isinstance(error, zledger.UnavailableError) else "outcome_unknown"
        return 503, {"code": code, "detail": str(error)}
