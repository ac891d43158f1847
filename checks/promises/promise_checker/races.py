"""Races cancellations and expiries against detours, leader changes, installations and heals."""

import asyncio
from collections.abc import Callable
from contextlib import AsyncExitStack

from .administration import Administration
from .cancellations import CancellationWorkload
from .client import Call, Client
from .cluster import Cluster, ClusterError, format_load
from .faults import PROGRESS_TIMEOUT_SECONDS, Injector, RegionFaults
from .flows import run_reconcile
from .history import STATE_PATH
from .record import Fault, Json, Window
from .workload import send_until_answered

# Short times give many mode changes a minute. Every other stage has the default thresholds.
THRESHOLDS = {"silence_timeout_ms": 800, "hold_down_ms": 300, "max_hold_down_ms": 1_200}
RESEND_COUNT = 10


class RaceFaults(Injector):
    """The faults of the stage in which `CancellationWorkload` runs."""

    def __init__(self, cluster: Cluster, client: Client) -> None:
        """Seed the faults."""
        super().__init__(cluster, client, f"races {client.record.seed}")
        self._workload = CancellationWorkload(client)
        self._regions = [RegionFaults(cluster, client, name, "races") for name in client.regions]

    async def run_races(self, round_count: int, holds_per_second: float) -> None:
        """Cut one link, then all, then change the paths `round_count` times, and reconcile."""
        for region in self.client.regions:
            for call in self._workload.list_setup_calls(region):
                await send_until_answered(self.client, call)
        async with AsyncExitStack() as settings, asyncio.TaskGroup() as group:
            for region in self.client.regions:
                operator = Administration(self.cluster, self.client, region, "races")
                await settings.enter_async_context(operator.override_settings(THRESHOLDS))
                group.create_task(self._workload.run_region(region, holds_per_second))
            try:
                await self._run_detours()
                await self._run_outage()
                for _ in range(round_count):
                    await self._change_paths()
                await self._heal_during_suspension()
            finally:
                self._workload.is_stopped = True

    async def _run_detours(self) -> None:
        """Cut a link one way and then both ways. New transfers must settle in both directions."""
        link = self.random.sample(self.client.regions, 2)
        for options in (["--one-way"], []):
            await self.run_command("cut", *link, *options)
            await asyncio.gather(
                self.hold_window("detour", link[0], peer=link[1]),
                self.hold_window("detour", link[1], peer=link[0]),
            )

    async def _run_outage(self) -> None:
        """Cut all links. Each region has another fault while its banks cancel holds."""
        regions = self.client.regions
        await self.run_command("cut")
        await asyncio.gather(*map(self._wait_until_cut_off, regions))
        start = self.client.get_time()
        await asyncio.sleep(1)  # So that the installed state has cancelled holds.
        first, second, third = self.random.sample(self._regions, 3)
        await asyncio.gather(
            self._kill_minority(first),
            self._restart_leader(second),
            self._wipe_leader(third),
            run_reconcile(self.cluster, self.client, 1),
        )
        end = self.client.get_time()
        for kind in ("cut_off", "no_path"):
            self.client.record.windows += [Window(start, end, kind, name) for name in regions]

    async def _wait_until_cut_off(self, region: str) -> None:
        def is_cut_off(status: Json) -> bool:
            states = {(link["mode"], link["route"]) for link in status["links"].values()}
            return states == {("autonomous", "none")}

        await self._wait_for_status(region, is_cut_off)

    async def _wait_for_status(self, region: str, matches: Callable[[Json], bool]) -> None:
        deadline = self.client.get_time() + PROGRESS_TIMEOUT_SECONDS
        while self.client.get_time() < deadline:
            status = await send_until_answered(self.client, Call("auditor", region, "/v1/status"))
            if status.reply["leader"] == status.replica and matches(status.reply):
                return
            await asyncio.sleep(0.03)
        raise ClusterError(f"{matches.__name__} stays false in {region} at {format_load()}")

    async def _kill_minority(self, faults: RegionFaults) -> None:
        """Kill a largest minority. Remote reads must continue."""
        minority = (self.client.replica_count - 1) // 2
        targets = faults.random.sample(self.client.members[faults.region], minority)
        await faults.apply_fault("kill", targets)
        await self.hold_window("outage_minority_down", faults.region)
        await faults.apply_fault("restart", targets)

    async def _restart_leader(self, faults: RegionFaults) -> None:
        await faults.apply_fault("restart", (await faults.list_leader_first())[:1])
        await self.hold_window("cancellations", faults.region)

    async def _wipe_leader(self, faults: RegionFaults) -> None:
        """Wipe the leader, and let it lead again and answer resends from its new state."""
        region, start = faults.region, self.client.get_time()
        if "state_roots" in self.client.record.options:
            call = Call("auditor", region, STATE_PATH, None, "POST")
            await send_until_answered(self.client, call)
        target = (await faults.list_leader_first())[0]
        installation_count = self.cluster.count_installations(region, target)
        await faults.apply_fault("wipe", [target])
        await self.hold_window("recovery", region, target)
        if self.cluster.count_installations(region, target) > installation_count:
            arguments = ["installed-snapshot", region, str(target)]
            self.client.record.faults.append(Fault(start, self.client.get_time(), arguments))
        await self.transfer_leadership(region, target)
        calls = self._workload.list_resends(region, RESEND_COUNT)
        voter = self.client.members[region].index(target)
        await asyncio.gather(*(send_until_answered(self.client, call, voter) for call in calls))

    async def _change_paths(self) -> None:
        """Heal all links or enough for a detour, and cut them again, while a leader restarts."""
        faults = self.random.choice(self._regions)

        async def restart_leader() -> None:
            await asyncio.sleep(self.random.uniform(0, 2))
            await faults.apply_fault("restart", (await faults.list_leader_first())[:1])

        async def flap_links() -> None:
            await self.run_command("heal")
            if self.random.random() < 0.5:
                link = self.random.sample(self.client.regions, 2)
                await self.run_command("cut", *link, *self.random.choice(([], ["--one-way"])))
            await asyncio.sleep(self.random.uniform(0, 2.5))
            await self.run_command("cut")
            await asyncio.sleep(self.random.uniform(0.5, 2.5))

        await asyncio.gather(flap_links(), restart_leader())

    async def _heal_during_suspension(self) -> None:
        """Suspend a bank that has open holds in both directions. All of them must end."""
        region = self.random.choice(self.client.regions)
        bank = self.random.choice(self.client.banks[region])
        for call in self._workload.list_holds(region, bank):
            await send_until_answered(self.client, call)
        operator = Administration(self.cluster, self.client, region, "suspension")
        async with operator.suspend_bank(bank):
            await self.run_command("heal")
            await asyncio.gather(*(faults.wait_until_ready() for faults in self._regions))
            await self._reconcile_until_final()

    async def _reconcile_until_final(self) -> None:
        start = self.client.get_time()
        await run_reconcile(self.cluster, self.client, PROGRESS_TIMEOUT_SECONDS)
        self.client.record.windows.append(Window(start, self.client.get_time(), "healed", ""))
