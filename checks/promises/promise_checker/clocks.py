"""Steps the replicas' wall clocks. The checker's own clock stays correct, and is the reference."""

import asyncio

from .client import Client
from .cluster import Cluster
from .faults import Injector, RegionFaults
from .record import Fault

# A certificate is valid from a day before its creation, so a clock may also be this far behind.
MAX_OFFSET_SECONDS = 20 * 3_600
OFFSET_RANGES = ((10, 50), (100, MAX_OFFSET_SECONDS))
PAUSE_SECONDS = 6  # Long enough that deadlines pass while ledger time is paused.


class ClockFaults(Injector):
    """The clocks of every region."""

    def __init__(self, cluster: Cluster, client: Client) -> None:
        """Seed the episodes."""
        super().__init__(cluster, client, f"clocks {client.record.seed}")
        self._minority = (client.replica_count - 1) // 2
        self._regions = [RegionFaults(cluster, client, region) for region in client.regions]

    async def run_stages(self) -> None:
        """Run the rows of docs/operators/time.md that need working links and other replicas."""
        first, second, third = self.random.sample(self._regions, 3)
        majority = self.client.replica_count - self._minority
        await self._step_clocks(first, self._minority, 1)
        await self._step_clocks(second, self._minority, -1)
        await self._step_clocks(third, self.random.choice((majority, self.client.replica_count)), 1)
        await self.hold_regions("wrong_clocks", self.client.regions)
        await third.apply_fault("restart", (await third.list_leader_first())[:1])
        await self.hold_window("wrong_clocks", third.region)
        self._correct_clocks()
        await self._restart_with_clocks_ahead(third)
        await self._step_successive_minorities(first)
        # Ledger time pauses in both regions, and their writes continue.
        await self._step_clocks(first, majority, -1)
        for replica in self.client.members[second.region]:
            self._set_offset(second.region, replica, -10 * replica)
        await asyncio.gather(
            self.hold_regions("minority_down", self.client.regions), asyncio.sleep(PAUSE_SECONDS)
        )
        self._correct_clocks()
        await third.wait_until_ready()

    async def run_episodes(self, end_time: float) -> None:
        """Keep stepping a minority in each region, whatever else fails, until `end_time`."""
        while self.client.get_time() < end_time:
            for faults in self._regions:
                count = self.random.choice((1, self._minority))
                await self._step_clocks(faults, count, self.random.choice((1, -1)))
            await asyncio.sleep(self.random.uniform(1, 4))
            self._correct_clocks()

    async def _restart_with_clocks_ahead(self, faults: RegionFaults) -> None:
        """Restart a whole region with a small and with a large lead."""
        for offset_range in OFFSET_RANGES:
            replicas = await faults.list_leader_first()
            await faults.apply_fault("kill", replicas)
            offset_seconds = self.random.randint(*offset_range)
            for replica in replicas:
                self._set_offset(faults.region, replica, offset_seconds)
            await faults.apply_fault("restart", replicas)
            await faults.wait_until_ready()
            await self.hold_window("wrong_clocks", faults.region)
        self._correct_clocks()

    async def _step_successive_minorities(self, faults: RegionFaults) -> None:
        """Give one offset to a minority of followers, and right after them to the leader's."""
        replicas = await faults.list_leader_first()
        offset_seconds = self.random.randint(*self.random.choice(OFFSET_RANGES))
        for minority in (replicas[::-1][: self._minority], replicas[: self._minority]):
            for replica in minority:
                self._set_offset(faults.region, replica, offset_seconds)
            await self.hold_window("wrong_clocks", faults.region)
            self._correct_clocks()

    async def _step_clocks(self, faults: RegionFaults, count: int, sign: int) -> None:
        """Give one offset to `count` replicas, the leader among them."""
        offset_seconds = sign * self.random.randint(*self.random.choice(OFFSET_RANGES))
        for replica in (await faults.list_leader_first())[:count]:
            self._set_offset(faults.region, replica, offset_seconds)

    def _set_offset(self, region: str, replica: int, offset_seconds: int) -> None:
        self.cluster.replace_link(region, replica, "clock-offset", str(offset_seconds))
        time, arguments = self.client.get_time(), [region, str(replica), str(offset_seconds)]
        self.client.record.faults.append(Fault(time, time, ["step-clock", *arguments]))

    def _correct_clocks(self) -> None:
        for region in self.client.regions:
            for replica in range(self.client.replica_count + 1):
                self.cluster.replace_link(region, replica, "clock-offset", "0")
