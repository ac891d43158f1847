"""Makes holds and cancels them on every route, so that cancellations race with the faults."""

import asyncio
import random
from datetime import UTC, datetime, timedelta
from itertools import count, permutations
from uuid import UUID

from . import iso20022
from .client import Call, Client
from .flows import draw_flows_call
from .history import CANCELLATION_BATCH_PATH, get_owner, get_region
from .record import Exchange, Json, get_unix_ms

# Only this workload debits these accounts, so that an outage never exhausts them.
ACCOUNT_NUMBER = 200
MISSING_ACCOUNT_NUMBER = 201
MAX_IN_FLIGHT_PER_REGION = 100
MAX_ATTEMPT_COUNT = 3


def build_cancellation(
    credential: str, region: str, ids: list[str], generator: random.Random
) -> Call:
    """Return a batch or a camt.056 for `ids`, or a single cancellation of the first."""
    batch = {"items": [{"id": transfer_id} for transfer_id in ids]}
    path, body = generator.choice(
        [
            (f"/v1/transfers/{ids[0]}/cancel", None),
            (CANCELLATION_BATCH_PATH + generator.choice(("", "?receipts=shared")), batch),
            (iso20022.PATH, {"cancelled_ids": list(dict.fromkeys(ids))}),
        ]
    )
    return Call(credential, region, path, body, "POST")


class CancellationWorkload:
    """Sends cross-region transfers from one account of each bank, and cancels most of them."""

    def __init__(self, client: Client) -> None:
        """Choose the accounts without opening them."""
        self.is_stopped = False
        self._client = client
        self._random = random.Random(f"cancellations {client.record.seed}")
        self._start_ms = get_unix_ms()
        self._accounts = {
            region: [f"{region}:{bank}:{ACCOUNT_NUMBER}" for bank in banks]
            for region, banks in client.banks.items()
        }
        self._transfers: dict[str, list[Json]] = {region: [] for region in client.regions}

    def list_setup_calls(self, region: str) -> list[Call]:
        """Return the calls that open and fund the accounts of `region`, in order."""
        calls = []
        for account in self._accounts[region]:
            opening = {"id": account, "currency": "EUR"}
            issuance = opening | {"id": self._draw_id(), "account": account, "amount": "100000.00"}
            calls.append(Call(get_owner(account), region, "/v1/accounts", opening, "POST"))
            calls.append(Call("treasury", region, "/v1/issuances", issuance, "POST"))
        return calls

    def list_resends(self, region: str, transfer_count: int) -> list[Call]:
        """Return a resend, a conflict and a cancellation for each of some earlier transfers."""
        calls = []
        for transfer in self._random.choices(self._transfers[region], k=transfer_count):
            owner = get_owner(transfer["debit_account"])
            calls += [
                Call(owner, region, "/v1/transfers", transfer, "POST"),
                Call(owner, region, "/v1/transfers", transfer | {"amount": "1.00"}, "POST"),
                build_cancellation(owner, region, [transfer["id"]], self._random),
            ]
        return calls

    def list_holds(self, region: str, bank: int) -> list[Call]:
        """Return a cross-region transfer from `bank` and one to it, which are never cancelled."""
        peer = self._random.choice([name for name in self._accounts if name != region])
        calls = []
        for payer, payee in permutations(
            (f"{region}:{bank}:{ACCOUNT_NUMBER}", self._accounts[peer][0])
        ):
            transfer = {"id": self._draw_id(), "amount": "0.01", "currency": "EUR"}
            transfer |= {"debit_account": payer, "credit_account": payee}
            calls.append(
                Call(get_owner(payer), get_region(payer), "/v1/transfers", transfer, "POST")
            )
        return calls

    async def run_region(self, region: str, holds_per_second: float) -> None:
        """Start holds in `region` at Poisson arrivals until `is_stopped` is set."""
        in_flight: set[asyncio.Task[None]] = set()
        async with asyncio.TaskGroup() as group:
            while not self.is_stopped:
                if len(in_flight) < MAX_IN_FLIGHT_PER_REGION:
                    task = group.create_task(self._race_hold(region))
                    in_flight.add(task)
                    task.add_done_callback(in_flight.discard)
                await asyncio.sleep(self._random.expovariate(holds_per_second))

    def _draw_id(self) -> str:
        return str(UUID(int=self._random.getrandbits(128), version=4))

    def _draw_transfer(self, region: str) -> Json:
        destination = self._random.choice([name for name in self._accounts if name != region])
        bank = self._random.choice(self._client.banks[destination])
        number = MISSING_ACCOUNT_NUMBER if self._random.random() < 0.1 else ACCOUNT_NUMBER
        transfer = {
            "id": self._draw_id(),
            "debit_account": self._random.choice(self._accounts[region]),
            "credit_account": f"{destination}:{bank}:{number}",
            "amount": f"0.{self._random.randint(1, 99):02}",
            "currency": "EUR",
        }
        if self._random.random() < 0.4:
            deadline = datetime.now(UTC) + timedelta(seconds=self._random.uniform(0, 2))
            transfer["deadline"] = deadline.isoformat(timespec="milliseconds")
        self._transfers[region].append(transfer)
        return transfer

    async def _send_call(self, call: Call) -> Exchange:
        replica = self._client.draw_replica(call.region, self._random)
        return await self._client.send_call(call, replica)

    async def _race_hold(self, region: str) -> None:
        """Send a transfer, cancel it up to twice or as another bank, and read an earlier one."""
        transfer = self._draw_transfer(region)
        owner = get_owner(transfer["debit_account"])
        call = Call(owner, region, "/v1/transfers", transfer, "POST", is_first_attempt=True)
        cancellers = [self._cancel_transfer] * self._random.choice((0, 0, 1, 1, 2))
        cancellers += [self._cancel_as_other_bank] if self._random.random() < 0.2 else []
        await asyncio.gather(self._send_call(call), *(cancel(transfer) for cancel in cancellers))
        window_size = self._random.choice((10, 40, 1_000))
        earlier = self._random.choice(self._transfers[region][-window_size:])
        owner = get_owner(earlier["debit_account"])
        await self._send_call(Call(owner, region, f"/v1/transfers/{earlier['id']}"))
        if self._random.random() < 0.2:
            await self._send_call(Call(owner, region, "/v1/transfers", earlier, "POST"))
        if self._random.random() < 0.1:
            await self._send_call(
                draw_flows_call(self._client, region, self._start_ms, self._random)
            )

    async def _cancel_transfer(self, transfer: Json) -> None:
        """Cancel `transfer` with some recent ones, and read the balance as soon as that is done."""
        account = transfer["debit_account"]
        owner, region = get_owner(account), get_region(account)
        await asyncio.sleep(self._random.uniform(0, self._random.choice((0.02, 0.3, 2))))
        others = self._random.choices(self._transfers[region][-30:], k=self._random.randrange(2))
        ids = [item["id"] for item in (transfer, *others)]
        call = build_cancellation(owner, region, ids, self._random)
        for attempt in count(1):
            exchange = await self._send_call(call)
            if exchange.status in (200, 404, 409) or attempt == MAX_ATTEMPT_COUNT:
                break
        await self._send_call(Call(owner, region, f"/v1/accounts/{account}"))

    async def _cancel_as_other_bank(self, transfer: Json) -> None:
        """Cancel `transfer` as its payee or any other bank, in either of its regions."""
        accounts = transfer["debit_account"], transfer["credit_account"]
        others = [a for a in self._accounts[get_region(accounts[0])] if a != accounts[0]]
        credential = get_owner(self._random.choice((accounts[1], *others)))
        region = get_region(self._random.choice((accounts[0], *accounts)))
        await asyncio.sleep(self._random.uniform(0.05, 0.3))
        await self._send_call(
            build_cancellation(credential, region, [transfer["id"]], self._random)
        )
