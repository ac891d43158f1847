"""Races returns of one transfer against each other."""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from uuid import UUID

from . import iso20022
from .cancellations import build_cancellation
from .client import Call, Client
from .history import get_owner, get_region
from .linked_writes import parse_linked_write
from .money import format_amount
from .programs import Programs
from .record import Exchange, Json

# Only this workload uses these accounts. One sequence of requests at a time debits each payer.
PAYEE_NUMBER, PAYER_NUMBER = 300, 301
CURRENCY = "EUR"
ORIGINAL_AMOUNT = 100
RETURN_AMOUNTS = (25, 40, 50, 60, ORIGINAL_AMOUNT)
PROGRAM_FRACTION = 0.15
POLL_COUNT = 8
TIMEOUT_SECONDS = 1.5


class _StoppedError(Exception):
    """The load ended before a request had an answer."""


class ReturnWorkload:
    """Sends more returns than an original allows."""

    def __init__(
        self, client: Client, programs: Programs, is_stopped: Callable[[], bool], index: int = 0
    ) -> None:
        """Seed the requests, which continue until `is_stopped`. Each `index` has own accounts."""
        self._client = client
        self._programs = programs
        self._index = index
        self._is_stopped = is_stopped
        self._random = random.Random(f"returns {index} {client.record.seed}")

    def list_setup_calls(self, region: str) -> list[Call]:
        """Return the calls that open and fund the accounts of `region`, in order."""
        calls = []
        for number in (PAYEE_NUMBER, PAYER_NUMBER):
            account = self._get_account(region, number)
            opening = {"id": account, "currency": CURRENCY}
            calls.append(Call(get_owner(account), region, "/v1/accounts", opening, "POST"))
            calls.append(self._build_issuance(account, 10**7))
        return calls

    async def run_region(self, region: str, interval_seconds: float) -> None:
        """Repeat the race in `region`, with a mean pause of `interval_seconds`."""
        with suppress(_StoppedError):
            while not self._is_stopped():
                if self._client.is_latest_version_active:
                    await self._race_returns(region)
                await asyncio.sleep(self._random.uniform(0, 2 * interval_seconds))

    def _get_account(self, region: str, number: int) -> str:
        bank = self._client.banks[region][number == PAYEE_NUMBER]
        return f"{region}:{bank}:{number + 10 * self._index}"

    def _draw_id(self) -> str:
        return str(UUID(int=self._random.getrandbits(128), version=4))

    def _draw_transfer(self, payer: str, amount: int) -> Json:
        payee = self._get_account(self._random.choice(self._client.regions), PAYEE_NUMBER)
        accounts = {"debit_account": payer, "credit_account": payee}
        return {"id": self._draw_id()} | accounts | _format_money(amount)

    def _build_issuance(self, account: str, amount: int) -> Call:
        body = {"id": self._draw_id(), "account": account} | _format_money(amount)
        return Call("treasury", get_region(account), "/v1/issuances", body, "POST")

    async def _send_call(self, call: Call) -> Exchange:
        """Resend `call` to random replicas, without waiting long for one that is paused."""
        while not self._is_stopped():
            if self._programs.is_supported(call) and self._random.random() < PROGRAM_FRACTION:
                exchange = await self._programs.send_write(call, self._random)
            else:
                replica = self._client.draw_replica(call.region, self._random)
                exchange = await self._client.send_call(call, replica, TIMEOUT_SECONDS)
            if exchange.status in (200, 400, 404, 409):
                return exchange
            await asyncio.sleep(0.2)
        raise _StoppedError

    async def _send_calls(self, calls: list[Call]) -> list[Exchange]:
        """Send `calls` at once. Each is recorded before this returns or raises."""
        tasks = [asyncio.create_task(self._send_call(call)) for call in calls]
        await asyncio.wait(tasks)
        return await asyncio.gather(*tasks)

    async def _race_returns(self, region: str) -> None:
        """Return a transfer in two rounds. A freeze or a cancellation refunds some of the first."""
        payer = self._get_account(region, PAYER_NUMBER)
        original = self._draw_transfer(payer, ORIGINAL_AMOUNT)
        await self._send_call(_build_write(payer, "/v1/transfers", original))
        for _ in range(POLL_COUNT):
            if (await self._send_call(_build_read(original))).reply["status"] == "settled":
                break
            await asyncio.sleep(0.2)
        else:
            return
        changes = ("freeze", "unfreeze") if self._random.random() < 0.3 else (None, None)
        for round_number, change in enumerate(changes):
            if change:
                path = f"/v1/accounts/{payer}/{change}"
                await self._send_call(_build_write(payer, path, {"id": self._draw_id()}))
            # The rounds share one `return_id`, and each has another one twice.
            numbers = [2 * round_number + offset for offset in (0, 1, 1, 2)]
            calls = [self._draw_return(original, f"R{number}") for number in numbers]
            exchanges = await self._send_calls([*calls, calls[0]])
            write = parse_linked_write(self._random.choice(exchanges))
            if write and write.transfer_id:
                sender = calls[0].credential, calls[0].region
                await self._send_call(
                    build_cancellation(*sender, [write.transfer_id], self._random)
                )
            await asyncio.sleep(self._random.uniform(0, 1))
            await self._send_call(_build_read(original, "/returns"))

    def _draw_return(self, original: Json, return_id: str) -> Call:
        body = {"return_id": return_id} | _format_money(self._random.choice(RETURN_AMOUNTS))
        path = _build_read(original, "/returns").path
        if self._random.random() < 0.4:
            bank = original["debit_account"].split(":")[1]
            path, body = iso20022.PATH, body | {"original_id": original["id"], "bank": bank}
        return _build_write(original["credit_account"], path, body)


def _format_money(amount: int) -> Json:
    return {"amount": format_amount(amount, CURRENCY), "currency": CURRENCY}


def _build_write(account: str, path: str, body: Json) -> Call:
    return Call(get_owner(account), get_region(account), path, body, "POST")


def _build_read(transfer: Json, suffix: str = "") -> Call:
    return build_payee_read(
        transfer["id"], transfer["debit_account"], transfer["credit_account"], suffix
    )


def build_payee_read(transfer_id: str, payer: str, payee: str, suffix: str) -> Call:
    """Return the request of the bank of `payee` for a transfer, or for its `suffix`."""
    region, bank, _number = payer.split(":")
    path = f"/v1/transfers/{transfer_id}{suffix}?bank={bank}&source_region={region}"
    return Call(get_owner(payee), get_region(payee), path)
