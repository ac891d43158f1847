"""The operator's episodes in one region, which run while its replicas and links fail.

The operator resends each command until it has an outcome before it sends the next one. Each
settings read therefore has exactly one correct answer.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import replace
from itertools import count, permutations
from uuid import UUID

from .client import Call, Client
from .cluster import Cluster, ClusterError
from .faults import Injector
from .history import ADMIN_COMMAND_PATH, SETTINGS_PATH
from .record import Json
from .workload import ANSWER_TIMEOUT_SECONDS, send_until_answered

# Small enough that the load fills a bank's share of the outbox within a round trip.
SMALL_OUTBOX_COUNT = 2
# The setting that identifies each command. Values this high have no effect within a run.
FIRST_MAX_HOLD_DOWN_MS = 300_001
SMALL_LIMITS = (
    ("--writes-per-second=1", "--write-burst=3"),
    ("--rejections-per-second=1", "--rejection-burst=3"),
)


class Administration(Injector):
    """Changes the settings and credentials of one region."""

    def __init__(self, cluster: Cluster, client: Client, region: str, stage: str = "") -> None:
        """Seed the episodes of `region` in `stage`."""
        super().__init__(cluster, client, f"{stage}operator {region} {client.record.seed}")
        self._region = region
        self._commands: list[Call] = []
        self._numbers = count()
        self._stage = stage

    async def run_episodes(self, end_time: float) -> None:
        """Run every episode in random order, and repeat until `end_time`."""
        episodes = [self._fill_outbox, self._limit_drain, self._revoke_credential]
        episodes.append(self._limit_bank)
        episodes += [self._suspend_briefly] if self.client.is_latest_version_active else []
        await self._change_settings({})
        while True:
            for episode in self.random.sample(episodes, len(episodes)):
                await episode()
                await self._resend_command()
                await asyncio.sleep(
                    self.random.uniform(0, min(8, end_time - self.client.get_time()))
                )
            if self.client.get_time() > end_time:
                return

    @asynccontextmanager
    async def override_settings(self, changes: Json) -> AsyncIterator[None]:
        """Apply `changes` to the link thresholds, and restore those after the block."""
        previous = await self._read_settings()
        await self._send_command({"set_link_settings": previous | changes})
        yield
        await self._send_command({"set_link_settings": previous})

    @asynccontextmanager
    async def suspend_bank(self, bank: int) -> AsyncIterator[None]:
        """Suspend `bank` during the block, and let it try to pay, be paid and open an account."""
        await self._send_command({"suspend_bank": {"bank": bank}})
        suspension, region = self._commands[-1], self._region
        opening = {
            "id": f"{region}:{bank}:{self.random.randrange(10**6, 10**7)}",
            "currency": "EUR",
        }
        calls = [Call(f"bank-{bank}", region, "/v1/accounts", opening, "POST")]
        for payer, payee in permutations(self.client.banks[region], 2):
            transfer = {"id": self._draw_id(), "amount": "0.01", "currency": "EUR"}
            transfer |= {"debit_account": f"{region}:{payer}:1"}
            transfer |= {"credit_account": f"{region}:{payee}:1"}
            calls.append(Call(f"bank-{payer}", region, "/v1/transfers", transfer, "POST"))
        await asyncio.gather(*(send_until_answered(self.client, call) for call in calls))
        yield
        await self._send_command({"resume_bank": {"bank": bank}})
        await send_until_answered(self.client, suspension)  # A resend must not suspend it again.

    async def _suspend_briefly(self) -> None:
        async with self.suspend_bank(self.random.choice(self.client.banks[self._region])):
            await asyncio.sleep(self.random.uniform(0.3, 1.5))

    def _draw_id(self) -> str:
        return str(UUID(int=self.random.getrandbits(128), version=4))

    async def _send_command(self, action: Json) -> None:
        body = {"id": self._draw_id(), "action": action}
        self._commands.append(Call("operator", self._region, ADMIN_COMMAND_PATH, body, "POST"))
        await send_until_answered(self.client, self._commands[-1])

    async def _read_settings(self) -> Json:
        call = Call("operator", self._region, SETTINGS_PATH)
        return (await send_until_answered(self.client, call)).reply["link"]

    async def _change_settings(self, changes: Json) -> Json:
        """Apply `changes`, and return the previous settings."""
        previous = await self._read_settings()
        marker = {"max_hold_down_ms": FIRST_MAX_HOLD_DOWN_MS + next(self._numbers)}
        await self._send_command({"set_link_settings": previous | changes | marker})
        return previous

    async def _resend_command(self) -> None:
        """Resend an earlier change of the settings, which must not undo a later one."""
        calls = [call for call in self._commands if "set_link_settings" in call.body["action"]]
        await send_until_answered(self.client, self.random.choice(calls))
        await self._send_to_all(Call("auditor", self._region, SETTINGS_PATH))

    async def _send_to_all(self, call: Call) -> None:
        members = self.client.members[self._region]
        await asyncio.gather(*(self.client.send_call(call, replica, 1) for replica in members))

    async def _fill_outbox(self) -> None:
        previous = await self._change_settings({"max_buffered_count": SMALL_OUTBOX_COUNT})
        await asyncio.sleep(self.random.uniform(1, 2))
        await self._change_settings(previous)

    async def _limit_drain(self) -> None:
        """Pause or slow the drain, and then resume it or let the limit expire."""
        rate, seconds = self.random.choice((0, 3)), self.random.randint(1, 3)
        limit = {"transfers_per_second": rate, "duration_seconds": seconds}
        await self._send_command({"limit_drain": limit})
        if self.random.random() < 0.5:
            await asyncio.sleep(self.random.uniform(0, seconds))
            await self._send_command({"resume_drain": {}})

    async def _limit_bank(self) -> None:
        """Exhaust a bank's burst, and then resend its last recorded transfer to every replica."""
        bank = self.client.banks[self._region][1]
        options = f"--bank={bank}", f"--region={self._region}"
        transfer = {"amount": "99999999.00", "currency": "EUR"}  # Counts as a rejection too.
        transfer |= {"debit_account": f"{self._region}:{bank}:1"}
        transfer |= {"credit_account": f"{self._region}:{bank}:2"}

        def build_call() -> Call:
            body = transfer | {"id": self._draw_id()}
            return Call(f"bank-{bank}", self._region, "/v1/transfers", body, "POST")

        await send_until_answered(self.client, recorded := build_call())
        limits = self.random.choice(SMALL_LIMITS)
        await self.administer("limits", "set", *options, *limits, self._draw_option())
        deadline = self.client.get_time() + ANSWER_TIMEOUT_SECONDS
        while True:
            call, replica = build_call(), self.client.draw_replica(self._region, self.random)
            exchange = await self.client.send_call(call, replica, 1)
            if exchange.status == 429 and "limit" in exchange.reply:
                break
            if self.client.get_time() > deadline:
                raise ClusterError(f"{limits} refused no write in time: {exchange}")
            recorded = call if exchange.status == 200 else recorded
            await asyncio.sleep(0.02)
        await self._send_to_all(recorded)
        await asyncio.sleep(self.random.uniform(0.5, 2))
        await self.administer("limits", "reset", *options, self._draw_option())

    async def _revoke_credential(self) -> None:
        """Use a bank's new credential on every replica, before and after its revocation."""
        bank = self.client.banks[self._region][0]
        owner, account = f"bank-{bank}", f"{self._region}:{bank}:1"
        name = f"{self._stage}{owner}-{next(self._numbers)}"
        certificate = await self.cluster.create_certificate(owner, name)
        self.client.load_certificate(name, certificate, certificate.with_suffix(".key"))
        options = str(certificate), f"--region={self._region}"
        await self.administer(
            "credential", "issue", *options, "--holder=checker", self._draw_option()
        )
        read = Call(owner, self._region, f"/v1/accounts/{account}", certificate=name)
        await send_until_answered(self.client, read)
        await self._send_to_all(read)
        await self.administer("credential", "revoke", *options, self._draw_option())
        transfer = {"id": self._draw_id(), "amount": "0.01", "currency": "EUR"}
        transfer |= {"debit_account": account, "credit_account": f"{self._region}:{bank}:2"}
        write = replace(read, path="/v1/transfers", body=transfer, method="POST")
        calls = [replace(call, expected_status=403) for call in (read, write)]
        await asyncio.gather(*map(self._send_to_all, calls))
        self.client.unload_certificate(name)

    def _draw_option(self) -> str:
        return f"--id={self._draw_id()}"
