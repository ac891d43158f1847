"""An open-loop mix of every kind of request, each to a random replica.

There are few accounts and their balances are small, so that requests contend and both acceptance
and rejection depend on their order.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import count
from uuid import UUID

from . import imports, iso20022
from .cancellations import build_cancellation
from .client import Call, Client
from .cluster import Cluster, ClusterError, format_load
from .flows import draw_flows_call, run_reconcile
from .formats import STATUS_CHANGES
from .history import get_owner, get_region
from .listings import draw_listing_call, read_pages
from .money import format_amount
from .programs import Programs
from .readers import pull_statement
from .record import Exchange, Json, get_unix_ms
from .sdk import SdkCaller

STABLE_ACCOUNT_COUNT = 6  # For each bank. The first of each currency is hot.
VOLATILE_ACCOUNT_COUNT = 4  # For each region. These are frozen, closed and replaced.
GUEST_ACCOUNT_NUMBER = 100
UNKNOWN_ACCOUNT_NUMBER = 99_999_999
OPENING_BALANCE = 4_000
MAX_AMOUNT = 1_000
MAX_IN_FLIGHT_PER_REGION = 300
PROGRAM_FRACTION = 0.04  # Of the writes that the CLI and the SDK support.
# In seconds from now. A paused ledger time has not reached some of the second range.
DEADLINE_RANGES = ((-0.5, 3), (-4, -2))
# In bytes. The last is the limit, and enough for the log and the outbox to compress the details.
DETAILS_LENGTHS = (80, 1_000, 4_096)
MAX_PAGE_COUNT = 4
ANSWER_TIMEOUT_SECONDS = 60
RECONCILE_TIMEOUT_SECONDS = 5


def get_currency(account: str) -> str:
    """Return the currency in which the workload opens `account`."""
    return "JPY" if int(account.split(":")[2]) % 3 == 0 else "EUR"


async def send_until_answered(client: Client, call: Call, voter: int | None = None) -> Exchange:
    """Resend `call` until it has a definite answer, to `members[voter]` or to each in turn."""
    deadline = client.get_time() + ANSWER_TIMEOUT_SECONDS
    for attempt in count(len(client.record.exchanges)):
        index = attempt % client.replica_count if voter is None else voter
        exchange = await client.send_call(call, client.members[call.region][index])
        if exchange.status in (200, 404, 409, call.expected_status) and not exchange.is_truncated:
            return exchange
        if client.get_time() > deadline:
            break
        await asyncio.sleep(0.2)
    message = f"no answer in {ANSWER_TIMEOUT_SECONDS} s at {format_load()}"
    raise ClusterError(f"{message}: {exchange}: {exchange.reply}")


class Workload:
    """Generates the requests of all banks, the treasury and the auditor."""

    def __init__(self, cluster: Cluster, client: Client, sdk: SdkCaller, seed: int) -> None:
        """Choose the accounts without opening them."""
        self.is_stopped = False
        self.rate_factor = 1.0  # Lower while another workload runs too.
        self._cluster = cluster
        self._client = client
        self._sdk = sdk
        self._programs = Programs(cluster, client, sdk)
        self._random = random.Random(f"workload {seed}")
        self._first_flows_ms = 0  # Only from protocol version 4 does a period cut exactly.
        self._numbers = count(1_000)
        self._highest_checkpoints: Counter[str] = Counter()
        self._stable = {
            region: [
                f"{region}:{bank}:{number}"
                for number in range(1, STABLE_ACCOUNT_COUNT + 1)
                for bank in banks
            ]
            for region, banks in client.banks.items()
        }
        # One bank also has an account in each other region, where it is a guest.
        self._guest_bank = client.banks[client.regions[0]][0]
        self._volatile: dict[str, list[str]] = {region: [] for region in client.regions}
        self._transfers: dict[str, list[Json]] = {region: [] for region in client.regions}
        # A JSON transfer cannot have a payment's digest, so it never resends one of these.
        self._payments: dict[str, list[Json]] = {region: [] for region in client.regions}

    async def open_accounts(self, region: str) -> None:
        """Open and fund the stable accounts of `region`, and send its first transfer."""
        accounts = self._stable[region]
        calls = []
        for bank in self._client.banks[region]:
            owner = f"bank-{bank}"
            items = [
                {"id": a, "currency": get_currency(a)} for a in accounts if get_owner(a) == owner
            ]
            calls.append(Call(owner, region, "/v1/accounts/batch", {"items": items}, "POST"))
        calls += self._build_funding_calls(region)
        guest = f"{region}:{self._guest_bank}:{GUEST_ACCOUNT_NUMBER}"
        opening = {"id": guest, "currency": "EUR"}
        issuance = {"id": self._draw_id(), "account": guest, "amount": "1000.00", "currency": "EUR"}
        calls.append(Call(get_owner(guest), region, "/v1/accounts", opening, "POST"))
        calls.append(Call("treasury", region, "/v1/issuances", issuance, "POST"))
        transfer = self._draw_transfer(accounts[0]) | {"credit_account": accounts[1]}
        for call in [*calls, self._build_transfer_call(transfer)]:
            await send_until_answered(self._client, call)

    async def fund_accounts(self, region: str) -> None:
        """Try to issue the opening balance again to each stable account of `region`."""
        await asyncio.gather(*map(self._send_with_retries, self._build_funding_calls(region)))

    async def run_region(self, region: str, requests_per_second: float) -> None:
        """Start operations in `region` at Poisson arrivals until `is_stopped` is set."""
        weights: dict[Callable[[str], Awaitable[None]], float] = {
            self._send_transfer: 24,
            self._send_batch: 2,
            self._send_racing_copies: 2,
            self._resend_transfer: 4,
            self._reuse_id: 0.7,
            self._cancel_transfers: 2,
            self._send_payments: 4,
            self._query_payments: 2,
            self._import_transfers: 0.5,
            self._send_with_sdk: 1.5,
            self._send_batch_with_sdk: 0.5,
            self._read_account_with_sdk: 2.5,
            self._read_feed_with_sdk: 0.3,
            self._change_supply: 2,
            self._change_account: 3,
            self._send_invalid_request: 1,
            self._read_local_account: 20,
            self._look_up_accounts: 4,
            self._read_transfer: 12,
            self._read_remote_account: 14,
            self._read_proof: 3,
            self._read_report: 7,
            self._read_bank_report: 1,
            self._read_flows: 0.7,
            self._run_reconcile: 0.02,
            self._read_statement: 2,
            self._read_listing: 2,
            self._read_as_other_bank: 5,
        }
        in_flight: set[asyncio.Task[None]] = set()

        async def run_operation() -> None:
            await self._random.choices(list(weights), list(weights.values()))[0](region)

        async with asyncio.TaskGroup() as group:
            while not self.is_stopped:
                if len(in_flight) < MAX_IN_FLIGHT_PER_REGION:
                    task = group.create_task(run_operation())
                    in_flight.add(task)
                    task.add_done_callback(in_flight.discard)
                await asyncio.sleep(
                    self._random.expovariate(requests_per_second) / self.rate_factor
                )

    def _build_funding_calls(self, region: str) -> Iterator[Call]:
        for currency in ("EUR", "JPY"):
            amount = format_amount(OPENING_BALANCE, currency)
            accounts = [a for a in self._stable[region] if get_currency(a) == currency]
            items = [{"account": account, "amount": amount} for account in accounts]
            body = {"id": self._draw_id(), "currency": currency, "items": items}
            yield Call("treasury", region, "/v1/issuances/bulk", body, "POST")

    def _draw_chance(self, probability: float) -> bool:
        return self._random.random() < probability

    def _draw_id(self) -> str:
        return str(UUID(int=self._random.getrandbits(128), version=4))

    def _draw_other_region(self, region: str) -> str:
        return self._random.choice([other for other in self._client.regions if other != region])

    def _draw_account(self, region: str, currency: str | None = None) -> str:
        if self._draw_chance(0.03):
            return f"{region}:{self._client.banks[region][0]}:{UNKNOWN_ACCOUNT_NUMBER}"
        if self._volatile[region] and self._draw_chance(0.15):
            return self._random.choice(self._volatile[region])
        accounts = [a for a in self._stable[region] if currency in (None, get_currency(a))]
        return accounts[0] if self._draw_chance(0.3) else self._random.choice(accounts)

    def _draw_bank_accounts(self, region: str) -> list[str]:
        owner = get_owner(self._draw_account(region))
        return [account for account in self._stable[region] if get_owner(account) == owner]

    def _draw_content(self, debit_account: str) -> Json:
        region, currency = get_region(debit_account), get_currency(debit_account)
        destination = self._draw_other_region(region) if self._draw_chance(0.4) else region
        credit_account = debit_account
        while credit_account == debit_account:
            credit_account = self._draw_account(destination, currency)
        amount = 10**12 if self._draw_chance(0.03) else self._random.randint(1, MAX_AMOUNT)
        return {
            "id": self._draw_id(),
            "debit_account": debit_account,
            "credit_account": credit_account,
            "amount": format_amount(amount, currency),
            "currency": currency,
        }

    def _draw_transfer(self, debit_account: str) -> Json:
        transfer = self._draw_content(debit_account)
        if self._draw_chance(0.2):
            transfer["reference"] = f"Rechnung Nº {self._random.getrandbits(20)}"
        if self._draw_chance(0.15):
            seconds = self._random.uniform(*self._random.choices(DEADLINE_RANGES, (3, 1))[0])
            deadline = datetime.now(UTC) + timedelta(seconds=seconds)
            transfer["deadline"] = deadline.isoformat(timespec="milliseconds")
        self._transfers[get_region(debit_account)].append(transfer)
        return transfer

    def _add_details(self, transfer: Json) -> Json:
        """Sometimes add details to `transfer`, which its resends then have too."""
        if self._client.is_latest_version_active and self._draw_chance(0.1):
            text = f'{{"payer": "Müller <{transfer["id"]}>"}}\n'
            length = self._random.choices(DETAILS_LENGTHS, (2, 1, 2))[0]
            transfer["details"] = text + "x" * (length - len(text.encode()))
        return transfer

    def _draw_earlier_transfer(self, region: str) -> Json:
        window_size = self._random.choice((3, 30, 300, 100_000))
        return self._random.choice(self._transfers[region][-window_size:])

    @staticmethod
    def _build_transfer_call(transfer: Json) -> Call:
        account = transfer["debit_account"]
        return Call(get_owner(account), get_region(account), "/v1/transfers", transfer, "POST")

    async def _send_call(self, call: Call) -> Exchange:
        return await self._client.send_call(
            call, self._client.draw_replica(call.region, self._random)
        )

    async def _send_with_retries(self, call: Call) -> None:
        if self._programs.is_supported(call) and self._draw_chance(PROGRAM_FRACTION):
            exchange = await self._programs.send_write(call, self._random)
        else:
            exchange = await self._send_call(call)
        while exchange.status not in (200, 409) and not self.is_stopped and self._draw_chance(0.6):
            exchange = await self._send_call(replace(call, is_first_attempt=False))

    async def _send_transfer(self, region: str) -> None:
        transfer = self._add_details(self._draw_transfer(self._draw_account(region)))
        if self._client.is_latest_version_active and self._draw_chance(0.3):
            floor = 10 ** self._random.randint(0, 10)
            transfer["min_available"] = format_amount(floor, transfer["currency"])
        call = self._build_transfer_call(transfer)
        await self._send_with_retries(replace(call, is_first_attempt=True))

    async def _send_batch(self, region: str) -> None:
        """Send new transfers, mixed with resends and conflicts, also of the batch's own items."""
        accounts = self._draw_bank_accounts(region)
        owner, items = get_owner(accounts[0]), []
        for _ in range(self._random.randint(1, 12)):
            items.append(self._add_details(self._draw_transfer(self._random.choice(accounts))))
            earlier = self._draw_earlier_transfer(region)
            if get_owner(earlier["debit_account"]) == owner and self._draw_chance(0.4):
                name = "details" if "details" in earlier else "reference"
                items.append(earlier | ({name: "batch"} if self._draw_chance(0.3) else {}))
        path = "/v1/transfers/batch" + self._random.choice(("", "?receipts=shared"))
        await self._send_with_retries(Call(owner, region, path, {"items": items}, "POST"))

    async def _send_racing_copies(self, region: str) -> None:
        """Send one id with two bodies, twice each, at once."""
        transfer = self._draw_transfer(self._draw_account(region))
        rival = transfer | {"amount": format_amount(MAX_AMOUNT + 1, transfer["currency"])}
        calls = [self._build_transfer_call(body) for body in (transfer, rival, rival, transfer)]
        await asyncio.gather(*map(self._send_with_retries, calls))

    async def _resend_transfer(self, region: str) -> None:
        """Resend a transfer, or reuse its id for another one of the same or another bank."""
        transfer = self._draw_earlier_transfer(region)
        if self._draw_chance(0.3):
            transfer_id = transfer["id"]
            transfer = self._draw_transfer(self._draw_account(region))
            transfer["id"] = transfer_id
        await self._send_call(self._build_transfer_call(transfer))

    async def _reuse_id(self, region: str) -> None:
        """Pay into `region` from every region under one id, and read each transfer there."""
        transfer = {"id": self._draw_id(), "credit_account": self._draw_account(region, "EUR")}
        path = f"/v1/transfers/{transfer['id']}?bank={self._guest_bank}&source_region="

        async def send_from(source: str) -> None:
            account = f"{source}:{self._guest_bank}:{GUEST_ACCOUNT_NUMBER}"
            body = transfer | {"debit_account": account, "amount": "0.01", "currency": "EUR"}
            await self._send_with_retries(self._build_transfer_call(body))
            await asyncio.sleep(self._random.uniform(0, 1))
            await self._send_call(Call("auditor", region, path + source))

        await asyncio.gather(*map(send_from, self._client.regions))

    async def _cancel_transfers(self, region: str) -> None:
        """Cancel earlier transfers or payments of any kind, some of which are another bank's."""
        if not self._client.is_latest_version_active:
            return
        transfers = [self._draw_earlier_transfer(region), *self._payments[region][-2:]]
        self._random.shuffle(transfers)
        owner, ids = get_owner(transfers[0]["debit_account"]), [item["id"] for item in transfers]
        await self._send_with_retries(build_cancellation(owner, region, ids, self._random))

    async def _send_payments(self, region: str) -> None:
        """Send a pacs.008 with new payments, mixed with resends and conflicts."""
        accounts, payments = self._draw_bank_accounts(region), self._payments[region]
        items = []
        for _ in range(self._random.randint(1, 3)):
            payment = self._draw_content(self._random.choice(accounts))
            payments.append(payment | {"reference": iso20022.format_reference(payment["id"])})
            items.append(payments[-1])
            earlier = self._random.choice(payments[-self._random.choice((1, 20, 20)) :])
            if earlier["debit_account"] in accounts and self._draw_chance(0.4):
                amount = format_amount(MAX_AMOUNT + 1, earlier["currency"])
                items.append(earlier | ({"amount": amount} if self._draw_chance(0.3) else {}))
        owner = get_owner(accounts[0])
        await self._send_with_retries(Call(owner, region, iso20022.PATH, {"items": items}, "POST"))

    async def _query_payments(self, region: str) -> None:
        """Send a pacs.028 for recent payments, also for those of the region's other bank."""
        owner, payments = get_owner(self._draw_account(region)), self._payments[region][-30:]
        if payments:
            body = {"ids": [payment["id"] for payment in self._random.choices(payments, k=3)]}
            await self._send_call(Call(owner, region, iso20022.PATH, body, "POST"))

    async def _import_transfers(self, region: str) -> None:
        """Import a file, and sometimes run the import again, in a format drawn anew."""
        accounts = self._draw_bank_accounts(region)
        transfers = list(map(self._draw_transfer, self._random.choices(accounts, k=5)))
        for _ in range(self._random.randint(1, 2)):
            if not self.is_stopped:
                content = imports.encode_file(transfers, self._random)
                await imports.run_import(self._cluster, self._client, transfers, content)

    async def _send_with_sdk(self, region: str) -> None:
        """Send a new transfer, or resend one of any route."""
        is_resend = self._draw_chance(0.2)
        transfer = (
            self._draw_earlier_transfer(region)
            if is_resend
            else self._draw_transfer(self._draw_account(region))
        )
        await self._sdk.send_write(self._build_transfer_call(transfer))

    async def _send_batch_with_sdk(self, region: str) -> None:
        accounts = self._random.choices(self._draw_bank_accounts(region), k=3)
        await self._sdk.send_transfers(list(map(self._draw_transfer, accounts)))

    async def _read_account_with_sdk(self, region: str) -> None:
        """Read through any region, so that one client alternates between their checkpoints."""
        account = self._draw_account(region)
        await self._sdk.read_account(account, self._random.choice(self._client.regions))

    async def _read_feed_with_sdk(self, region: str) -> None:
        await self._sdk.read_feed(region, get_owner(self._draw_account(region)))

    async def _change_supply(self, region: str) -> None:
        account = self._draw_account(region)
        currency = get_currency(account)
        amount = format_amount(self._random.randint(1, 2 * MAX_AMOUNT), currency)
        body: Json = {
            "id": self._draw_id(),
            "account": account,
            "amount": amount,
            "currency": currency,
        }
        path = self._random.choice(("/v1/issuances", "/v1/issuances/batch", "/v1/redemptions"))
        body = {"items": [body]} if path.endswith("batch") else body
        await self._send_with_retries(Call("treasury", region, path, body, "POST"))

    async def _change_account(self, region: str) -> None:
        accounts = self._volatile[region]
        if len(accounts) < VOLATILE_ACCOUNT_COUNT:
            await self._open_volatile_account(region)
            return
        account = self._random.choice(accounts)
        if self._draw_chance(0.2):
            accounts.remove(account)
        credential = "operator" if self._draw_chance(0.3) else get_owner(account)
        path = f"/v1/accounts/{account}/{self._random.choice(STATUS_CHANGES)}"
        await self._send_with_retries(
            Call(credential, region, path, {"id": self._draw_id()}, "POST")
        )

    async def _open_volatile_account(self, region: str) -> None:
        """An opening has no id, so the position of one with an unknown outcome stays unknown.

        Such an account is never used.
        """
        bank = self._random.choice(self._client.banks[region])
        account = f"{region}:{bank}:{next(self._numbers)}"
        body = {"id": account, "currency": get_currency(account)}
        exchange = await self._send_call(Call(f"bank-{bank}", region, "/v1/accounts", body, "POST"))
        if exchange.status == 200:
            self._volatile[region].append(account)

    async def _send_invalid_request(self, region: str) -> None:
        call = self._build_transfer_call(self._draw_transfer(self._draw_account(region)))
        invalid_item = call.body | {"id": self._draw_id()}
        invalid_item["credit_account"] = invalid_item["debit_account"]
        other_region = self._draw_other_region(region)
        other_bank = f"bank-{self._client.banks[other_region][0]}"
        batch = {"items": [call.body, invalid_item]}
        choices = [
            replace(call, credential=credential, expected_status=403)
            for credential in (other_bank, "auditor", "operator")
        ] + [
            replace(call, region=other_region, expected_status=400),
            replace(call, path="/v1/transfers/batch", body=batch, expected_status=400),
        ]
        await self._send_call(self._random.choice(choices))

    async def _read_local_account(self, region: str) -> None:
        account = self._draw_account(region)
        await self._send_call(Call(get_owner(account), region, f"/v1/accounts/{account}"))

    async def _look_up_accounts(self, region: str) -> None:
        ids = self._random.sample(self._stable[region] + self._volatile[region], 6)
        await self._send_call(Call("auditor", region, "/v1/accounts/lookup", {"ids": ids}, "POST"))

    async def _read_remote_account(self, region: str) -> None:
        account = self._draw_account(self._draw_other_region(region))
        owner, path = get_owner(account), f"/v1/accounts/{account}"
        if self._draw_chance(0.3):
            path += f"?min_checkpoint={self._highest_checkpoints[owner]}"
        exchange = await self._send_call(Call(owner, region, path))
        if exchange.status in (200, 404):
            number = exchange.reply.get("checkpoint", 0)
            self._highest_checkpoints[owner] = max(self._highest_checkpoints[owner], number)

    async def _read_transfer(self, region: str, suffix: str = "") -> None:
        """Read a transfer at its source, or sometimes at its destination."""
        transfer = self._draw_earlier_transfer(region)
        side = transfer["credit_account" if self._draw_chance(0.3) else "debit_account"]
        bank = transfer["debit_account"].split(":")[1]
        path = f"/v1/transfers/{transfer['id']}{suffix}?bank={bank}"
        await self._send_call(Call("auditor", get_region(side), path))

    async def _read_proof(self, region: str) -> None:
        await self._read_transfer(region, "/proof")

    async def _read_statement(self, region: str) -> None:
        await pull_statement(self._client, self._draw_bank_accounts(region)[0], self._random)

    async def _read_listing(self, region: str) -> None:
        if self._client.is_latest_version_active:
            transfer = self._random.choice(
                [self._draw_earlier_transfer(region), *self._payments[region][-1:]]
            )
            call = draw_listing_call(self._client, transfer, self._random)
            await read_pages(self._send_call, call, MAX_PAGE_COUNT)

    async def _read_bank_report(self, region: str) -> None:
        owner = get_owner(self._draw_account(region))
        await self._send_call(Call(owner, region, "/v1/reconciliation"))

    async def _read_flows(self, region: str) -> None:
        if self._client.is_latest_version_active:
            self._first_flows_ms = self._first_flows_ms or get_unix_ms()
            call = draw_flows_call(self._client, region, self._first_flows_ms, self._random)
            await self._send_call(call)

    async def _run_reconcile(self, _region: str) -> None:
        if self._client.is_latest_version_active:
            await run_reconcile(self._cluster, self._client, RECONCILE_TIMEOUT_SECONDS)

    async def _read_as_other_bank(self, region: str) -> None:
        """Ask for the data of a transfer's payer, as its payee's bank or as any other."""
        transfer = self._draw_earlier_transfer(region)
        account, payee = transfer["debit_account"], transfer["credit_account"]
        other = (
            payee if self._draw_chance(0.6) else self._draw_account(self._draw_other_region(region))
        )
        credential, query = get_owner(other), f"?bank={account.split(':')[1]}"
        if credential == get_owner(account):
            return
        if self._draw_chance(0.6):
            path = f"/v1/transfers/{transfer['id']}{self._random.choice(('', '/proof'))}{query}"
            side = self._random.choice((account, payee))
            await self._send_call(Call(credential, get_region(side), path))
            return
        paths = [f"/v1/accounts/{account}{suffix}" for suffix in ("", "/statement")]
        paths += [f"/v1/{name}{query}" for name in ("events", "reconciliation")]
        await self._send_call(
            Call(credential, region, self._random.choice(paths), expected_status=403)
        )

    async def _read_report(self, region: str) -> None:
        paths = ("/v1/checkpoints/latest", "/v1/reconciliation", "/v1/status")
        await self._send_call(Call("auditor", region, self._random.choices(paths, (4, 1, 2))[0]))
